//! What goes into the mesh, and what the mesh reports of it.

use std::collections::HashSet;
use std::time::Duration;

use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_node::api::{Envelope, MAX_LIFETIME, Outcome, Refusal, Report, Submission};

use super::{Agent, expired};
use crate::bp::status::{Event, Subject};
use crate::bp::{Bundle, ReasonCode, Unacceptable};
use crate::spool::{Lane, Parcel, Ticket};

const MOST_IN_A_BATCH: usize = 256;
const BATCH_BYTES: usize = 256 << 10;
const NODE_REST_MS: u64 = 1_000;
const SHORTEST_LIFETIME: Duration = Duration::from_secs(1);

impl Agent {
    /// Messages for the node, in order, taking the lanes in turn. A file goes alone. Tell [`Self::submitted`] how
    /// they went.
    pub fn next_for_mesh(&mut self) -> Vec<(Ticket, Submission)> {
        let batch = self.fill_batch();
        if batch.is_empty() { self.fill_batch() } else { batch }
    }

    /// The node's answer to each message of a batch, in order.
    pub fn submitted(&mut self, results: impl IntoIterator<Item = (Ticket, Result<MessageId, Refusal>)>) {
        let mut stopped = HashSet::new();
        for (ticket, result) in results {
            let Some(lane) = self.queues.slot(ticket).map(|slot| slot.lane) else { continue };
            match result {
                Ok(message) => self.complete(ticket, Some(message)),
                // To keep their order, the node refuses all that follow a refusal, whatever their own merits.
                Err(_) if !stopped.insert(lane) => self.queues.release(ticket),
                Err(refusal) if refusal.is_temporary() => {
                    self.queues.release(ticket);
                    self.queues.pause(lane, self.clock_ms + NODE_REST_MS);
                }
                Err(refusal) => self.delete(ticket, &Unacceptable::new(ReasonCode::TrafficPared, refusal)),
            }
        }
    }

    /// The node gave no answer. The keys make it safe to ask again.
    pub fn unanswered(&mut self, tickets: impl IntoIterator<Item = Ticket>) {
        tickets.into_iter().for_each(|ticket| self.queues.release(ticket));
    }

    pub fn handle_report(&mut self, report: &Report) {
        let event = match report.outcome {
            // Another gateway is not the bundle's destination, and sends reports of its own.
            Outcome::Delivered if !self.is_gateway(report.id.flow.destination) => Event::Delivered,
            Outcome::Expired => Event::Deleted(ReasonCode::LifetimeExpired),
            _ => return,
        };
        if let Some((_, subject)) = self.spool.take_awaited(report.id).and_then(|seen| seen.awaits) {
            self.report(&subject, event);
        }
    }

    /// Goes on from the last lane served to the end of the lanes, or until the batch is full.
    fn fill_batch(&mut self) -> Vec<(Ticket, Submission)> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        loop {
            self.last_mesh_lane = self.queues.mesh_lane_after(self.last_mesh_lane);
            let Some(lane @ Lane::Mesh(to, class)) = self.last_mesh_lane else { return batch };
            while let Some((parcel, bundle)) = self.take(lane) {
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

    fn submission(
        &self,
        parcel: &Parcel,
        mut bundle: Bundle,
        to: NodeId,
        class: Class,
    ) -> Result<Submission, Unacceptable> {
        let mut age = self.age(parcel);
        if class == Class::Task {
            // A stale task must not run, so for tasks the time that the gateway was off counts too.
            let by_date_ms = u64::try_from(self.wall_ms - parcel.arrived_wall_ms).unwrap_or(0);
            age = age.max(Duration::from_millis(parcel.age_on_arrival_ms.saturating_add(by_date_ms)));
        }
        let left =
            bundle.primary.lifetime.checked_sub(age).filter(|&left| left >= SHORTEST_LIFETIME).ok_or_else(expired)?;
        let envelope = Envelope {
            to,
            class,
            lifetime: left.min(MAX_LIFETIME),
            key: Some(format!("bundle-{:032x}", parcel.digest.bits())),
            booking: None,
            receipt: self.settings.status_reports && Subject::of(&bundle).wants_outcome(),
        };
        if !self.is_gateway(to) {
            return Ok(Submission { envelope, body: bundle.payload.data });
        }
        self.stamp(parcel, &mut bundle)?;
        Ok(Submission { envelope, body: bundle.encode() })
    }
}
