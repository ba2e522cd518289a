//! What goes into the mesh, and what the mesh reports of it.

use std::collections::HashSet;
use std::time::Duration;

use embermesh_api::{Booking, Envelope, MAX_LIFETIME, Outcome, Refusal, Report, Submission, Warning};
use embermesh_bundle::{Class, MessageId, NodeId, PIECE_BYTES};

use super::handover::{Mark, mark_as_task, mark_in_transit};
use super::labels::is_export;
use super::{Agent, dating, expired};
use crate::bp::status::{Event, Subject};
use crate::bp::{Bundle, ReasonCode, Unacceptable, millis};
use crate::spool::{Booked, Lane, Moment, Parcel, Ticket};

const MOST_IN_A_BATCH: usize = 256;
/// A message of this size goes alone.
pub const BATCH_BYTES: usize = 256 << 10;
const NODE_REST_MS: u64 = 1_000;
const RESUBMIT_AFTER_MS: u64 = 60_000;
const SLOWEST_RESUBMIT_MS: u64 = 3_600_000;
/// More than a bundle gains as it is stamped and marked.
const STAMPS_BYTES: usize = 192;
const SHORTEST_LIFETIME: Duration = Duration::from_secs(1);

pub type Batch = Vec<(Ticket, Submission)>;

impl Agent {
    /// Messages for the node, in order, taking the lanes in turn. A file goes alone.
    ///
    /// Book those that have no booking and tell [`Self::booked`]; then submit, and tell [`Self::submitted`].
    pub fn next_for_mesh(&mut self) -> Batch {
        self.stamped.clear();
        self.batch_made_ms = self.clock_ms;
        let batch = self.fill_batch();
        if batch.is_empty() { self.fill_batch() } else { batch }
    }

    /// Takes the node's answer to each message of the batch that had no booking. Returns the messages that may be
    /// submitted once their bookings are on disk.
    pub fn booked(&mut self, mut batch: Batch, answers: impl IntoIterator<Item = Result<Booking, Refusal>>) -> Batch {
        let (mut answers, mut stopped) = (answers.into_iter(), HashSet::new());
        batch.retain_mut(|(ticket, Submission { envelope, .. })| {
            let (ticket, at) = (*ticket, self.stamped.get(ticket).copied().unwrap_or(self.now()));
            // The key finds what 0.2.0 submitted. Only a task's is worth the node's room, in case the spool is restored.
            envelope.key.take_if(|_| envelope.class != Class::Task);
            if envelope.booking.is_none() {
                let kept = answers.next().expect("each has an answer").and_then(|booking| {
                    self.spool
                        .book(Booked { ticket, booking: booking.to_string(), at })
                        .map(|()| booking)
                        .map_err(Refusal::from)
                });
                match kept {
                    Ok(booking) => envelope.booking = Some(booking),
                    Err(refusal) => {
                        self.refused(ticket, refusal, &mut stopped);
                        return false;
                    }
                }
            }
            let is_held_up = self.queues.slot(ticket).is_none_or(|slot| stopped.contains(&slot.lane));
            if is_held_up {
                self.queues.release(ticket);
            }
            !is_held_up
        });
        batch
    }

    /// Takes the time since the batch was made up off the lifetimes of its messages.
    pub fn age_batch(&mut self, batch: &mut Batch) {
        let waited = Duration::from_millis(self.clock_ms - self.batch_made_ms);
        batch.retain_mut(|(ticket, Submission { envelope, .. })| {
            envelope.lifetime = envelope.lifetime.saturating_sub(waited);
            if envelope.to.destination().is_some_and(|to| !self.is_gateway(to)) {
                envelope.age = (envelope.age + waited).min(MAX_LIFETIME);
            }
            let is_over = envelope.lifetime < SHORTEST_LIFETIME || self.queues.slot(*ticket).is_none();
            is_over.then(|| self.queues.release(*ticket));
            !is_over
        });
    }

    /// The node's answer to each message of a batch, in order.
    pub fn submitted(&mut self, results: impl IntoIterator<Item = (Ticket, Result<MessageId, Refusal>)>) {
        self.node_is_away = false;
        let mut stopped = HashSet::new();
        for (ticket, result) in results {
            match result {
                Ok(message) => self.accepted(ticket, message),
                Err(refusal) => self.refused(ticket, refusal, &mut stopped),
            }
        }
    }

    fn accepted(&mut self, ticket: Ticket, message: MessageId) {
        if self.last_reports_due_ms.contains_key(&ticket) {
            self.handle_node_has(ticket);
        } else if self.awaits_receipt(ticket) {
            // Its booking makes that the same message, and a node that has lost its disk then reports it again.
            let booked_ms = self.spool.booked(ticket).filter(|_| !self.is_task(ticket)).map(|it| it.at.clock_ms);
            let waited_ms = booked_ms.map_or(0, |booked_ms| self.clock_ms.saturating_sub(booked_ms));
            self.queues.release_at(ticket, self.clock_ms + waited_ms.clamp(RESUBMIT_AFTER_MS, SLOWEST_RESUBMIT_MS));
            self.handle_node_has(ticket);
        } else {
            self.complete(ticket, Some(message));
        }
    }

    /// Bundles reach another gateway in no order, so a task keeps its place in line until that has passed it on. An
    /// export stays until then too, since only then may the node let its message go.
    pub(super) fn awaits_receipt(&self, ticket: Ticket) -> bool {
        self.queues.slot(ticket).is_some_and(|it| {
            (it.is_task || it.is_export) && matches!(it.lane, Lane::Mesh(to, _) if self.is_gateway(to))
        })
    }

    /// The node gave no answer. The bookings make it safe to ask again.
    pub fn unanswered(&mut self, tickets: impl IntoIterator<Item = Ticket>) {
        self.node_is_away = true;
        tickets.into_iter().for_each(|ticket| self.queues.release(ticket));
    }

    /// `stopped` has the lanes that were refused earlier in the batch.
    fn refused(&mut self, ticket: Ticket, refusal: Refusal, stopped: &mut HashSet<Lane>) {
        let Some(lane) = self.queues.slot(ticket).map(|slot| slot.lane) else { return };
        // Those behind it may cross in another class.
        if refusal.is_temporary() && matches!(lane, Lane::Mesh(to, Class::Alert) if self.is_gateway(to)) {
            return self.queues.release_at(ticket, self.clock_ms + NODE_REST_MS);
        }
        let is_first = stopped.insert(lane);
        match refusal {
            // The key names this bundle, which was submitted when its age block read otherwise.
            Refusal::KeyInUse { id } => _ = self.complete(ticket, Some(id)),
            // A lapsed booking was never used. A wrong one was made under settings that gave another route.
            Refusal::BookingLapsed | Refusal::WrongBooking => {
                (refusal == Refusal::WrongBooking).then(|| self.note_offer(ticket));
                self.spool.unbook(ticket);
                self.queues.release(ticket);
            }
            // To keep their order, the node refuses all that follow a refusal, whatever their own merits.
            _ if !is_first => self.queues.release(ticket),
            _ if refusal.is_temporary() => {
                self.queues.release(ticket);
                self.queues.pause(lane, self.clock_ms + NODE_REST_MS);
            }
            _ => self.set_aside(ticket, refusal),
        }
    }

    /// Returns false if it must be handed in again, when there is room for a status report.
    pub fn handle_report(&mut self, report: &Report) -> bool {
        if let Some(ticket) = self.spool.booked_as(report.id) {
            // It may be one whose acceptance was lost in a crash.
            if report.outcome == Outcome::Delivered || !self.awaits_receipt(ticket) {
                // A node that its inbox has filled takes a few messages at a time, and this has made room for the next.
                if let Some(slot) = self.queues.slot(ticket).filter(|slot| slot.is_export) {
                    self.queues.pause(slot.lane, self.clock_ms);
                }
                if !self.complete(ticket, Some(report.id)) {
                    return false;
                }
            } else if !self.unreported.contains_key(&ticket) {
                self.handle_undelivered(ticket, &report.outcome);
            }
        }
        let event = match report.outcome {
            // Another gateway is not the bundle's destination, and sends reports of its own.
            Outcome::Delivered if !self.is_gateway(report.id.flow.destination) => Event::Delivered,
            Outcome::Expired => Event::Deleted(ReasonCode::LifetimeExpired),
            _ => return true,
        };
        let subject = self.spool.awaiting(report.id).and_then(|seen| seen.awaits);
        let is_reported = subject.is_none_or(|(_, subject)| self.report(&subject, event));
        is_reported.then(|| self.spool.stop_awaiting(report.id)).is_some()
    }

    /// News of the message that was to take a bundle to another gateway.
    fn handle_undelivered(&mut self, ticket: Ticket, outcome: &Outcome) {
        let (is_task, is_over) = (self.is_task(ticket), self.last_reports_due_ms.contains_key(&ticket));
        match outcome {
            Outcome::Expired => {}
            // A task stays one message while it lives, so that no later one passes it.
            Outcome::InDoubt | Outcome::MayBeOutdated(Warning::InDoubt) if !is_task => self.note_offer(ticket),
            _ => return,
        }
        self.spool.unbook(ticket);
        if is_over || (is_task && !self.spool.is_cached(ticket)) {
            self.give_up(ticket, &expired());
        } else {
            // The other gateway drops a repeat.
            self.queues.release(ticket);
        }
    }

    /// A device takes tasks in the order of their bookings, whatever their sources, so no new one may pass a retry.
    pub(super) fn take_first_booked(&mut self, lane: Lane) -> Option<Ticket> {
        let place = |&ticket: &Ticket| {
            let booked_ms = self.spool.booked(ticket).map_or(u64::MAX, |booked| booked.at.clock_ms);
            (booked_ms, self.spool.booked_id(ticket).map(|id| id.seq), ticket)
        };
        let first = self.queues.ready_in(lane).map(|(_, ticket)| ticket).min_by_key(place)?;
        self.queues.take_this(lane, first)
    }

    /// Goes on from the last lane served to the end of the lanes, or until the batch is full.
    fn fill_batch(&mut self) -> Batch {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        loop {
            self.last_mesh_lane = self.queues.mesh_lane_after(self.last_mesh_lane);
            let Some(lane @ Lane::Mesh(to, class)) = self.last_mesh_lane else { return batch };
            while let Some((parcel, bundle)) = self.take(lane) {
                // Its booking would take the room that the reports of those before it wait for.
                if !self.unreported.is_empty() && !self.can_report(&Subject::of(&bundle), Event::Forwarded) {
                    self.queues.release(parcel.ticket);
                    self.queues.pause(lane, self.clock_ms + NODE_REST_MS);
                    break;
                }
                let is_large = bundle.payload.data.len() >= BATCH_BYTES;
                if is_large && !batch.is_empty() {
                    self.queues.release(parcel.ticket);
                    // The next batch must start with this lane, or busy lanes before it would starve it.
                    self.last_mesh_lane =
                        batch.last().and_then(|&(ticket, _)| self.queues.slot(ticket)).map(|it| it.lane);
                    return batch;
                }
                match self.submission(&parcel, bundle, to, class) {
                    Ok(submission) => {
                        bytes += submission.body.len();
                        batch.push((parcel.ticket, submission));
                    }
                    Err(cause) => self.delete(parcel.ticket, &cause),
                }
                if bytes >= BATCH_BYTES || batch.len() == MOST_IN_A_BATCH {
                    return batch;
                }
            }
        }
    }

    fn class_to_cross_as(&mut self, ticket: Ticket, urgent: &Bundle, may_repeat: bool) -> Class {
        let booked = self.spool.booked_id(ticket).map(|id| id.flow.class);
        // An alert may be caught in a backlog, so it goes again. A task must stay one message, for its report to be true.
        let may_change = booked.is_none_or(|class| may_repeat && class == Class::Reading);
        if may_change && urgent.encode().len() + STAMPS_BYTES <= PIECE_BYTES && self.crosses_as_an_alert(ticket) {
            booked.inspect(|_| self.note_offer(ticket));
            self.spool.unbook(ticket);
            return Class::Alert;
        }
        booked.unwrap_or(Class::Reading)
    }

    fn submission(
        &mut self,
        parcel: &Parcel,
        mut bundle: Bundle,
        to: NodeId,
        class: Class,
    ) -> Result<Submission, Unacceptable> {
        let age = self.age(parcel, self.now());
        let (is_export, is_task) = (is_export(parcel.origin, &bundle), self.is_task(parcel.ticket));
        let message = self.cache.message_of(&parcel.digest).filter(|_| self.spool.is_cached(parcel.ticket));
        let mut left = bundle.primary.lifetime.saturating_sub(age).min(MAX_LIFETIME);
        if let Some((ends_ms, _)) = message {
            left = left.min(Duration::from_millis(ends_ms.saturating_sub(self.clock_ms)));
        }
        if left < SHORTEST_LIFETIME {
            return Err(expired());
        } else if is_export && is_task {
            left = left.min(self.settings.export.lifetime());
        }
        let is_urgent = class == Class::Alert && self.is_gateway(to);
        let class =
            if is_urgent { self.class_to_cross_as(parcel.ticket, &bundle, is_export && !is_task) } else { class };
        let booked = self.spool.booked(parcel.ticket).cloned();
        let envelope = Envelope {
            to: to.into(),
            class,
            lifetime: left,
            key: Some(format!("bundle-{:032x}", parcel.digest.bits())),
            booking: booked.as_ref().and_then(|booked| booked.booking.parse().ok()),
            receipt: self.awaits_receipt(parcel.ticket)
                || (self.settings.status_reports && Subject::of(&bundle).wants_outcome()),
            age: Duration::ZERO,
            may_be_older: false,
        };
        let guess = self.unmeasured(parcel, &bundle);
        if !self.is_gateway(to) {
            let on_arrival = Duration::from_millis(parcel.age_on_arrival_ms);
            let (measured, is_in_doubt) = dating::measured(&bundle, on_arrival, is_task);
            let age = measured + (age - on_arrival);
            let (age, may_be_older) = (age.min(MAX_LIFETIME), is_in_doubt || guess.is_some() || age > MAX_LIFETIME);
            return Ok(Submission { envelope: Envelope { age, may_be_older, ..envelope }, body: bundle.payload.data });
        }
        // A task's time off is added to the clock, so that no later start need work it out the same.
        let clock_ms = parcel.arrived_ms + (millis(age) - parcel.age_on_arrival_ms);
        let at = booked.as_ref().map_or(Moment { clock_ms, ..self.now() }, |booked| booked.at);
        self.stamped.insert(parcel.ticket, at);
        let task = message.map(|(_, id)| id).filter(|_| is_task).or(self.spool.task(parcel.ticket));
        let mark = is_export.then_some(Mark { task });
        let held_ms = at.clock_ms.saturating_sub(parcel.arrived_ms);
        self.stamp(parcel, &mut bundle, at, Duration::from_millis(parcel.age_on_arrival_ms + held_ms))?;
        mark.into_iter().for_each(|mark| mark.put_on(&mut bundle));
        if is_urgent {
            mark_in_transit(&mut bundle);
        }
        // What 0.5.0 booked has no such mark, and must stay the same message.
        if is_task && envelope.booking.is_none_or(|booking| booking.len != bundle.encode().len() as u64) {
            mark_as_task(&mut bundle);
        }
        // So must what was booked before its age came into doubt.
        let doubted = guess.map(|guess| {
            let mut bundle = bundle.clone();
            bundle.set_unmeasured_age(guess);
            bundle.encode()
        });
        let doubted = doubted.filter(|body| envelope.booking.is_none_or(|booking| booking.len == body.len() as u64));
        Ok(Submission { envelope, body: doubted.unwrap_or_else(|| bundle.encode()) })
    }
}
