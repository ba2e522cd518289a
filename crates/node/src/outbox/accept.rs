//! Accepting a message: it is numbered, sealed and stored, and stays under embargo until it is synced.

use std::ops::Range;
use std::time::Duration;

use embermesh_api::{
    Accepted, Address, Booking, Envelope, Fingerprint, MAX_LIFETIME, Refusal, Reply, RequestId, Submission, Warning,
};
use embermesh_bundle::{Class, FlowId, LEAFS_BODY_BYTES, MessageId, NodeId, PIECE_BYTES, Ranges, Role, Seq, pieces_in};
use embermesh_clock::{Age, Stamp};
use embermesh_vault::{OUTLINE_BYTES, Origin, Permit, StoredPiece};
use embermesh_wire::piece::{Extension, Head};
use embermesh_wire::{LEAFS_SPANS, prior_age_extensions};

use super::identity::refill::Repeat;
use super::identity::relist::list_in_later;
use super::identity::{IdSource, Identity, Refused};
use super::posts;
use super::secrecy::{is_for_a_gateway, make_piece, require_key_of};
use super::siblings::{AlertName, Raised};
use super::{Outbox, Source};
use crate::flow::{Held, Proof};
use crate::inbox::largest_of;
use crate::io::Effect;
use crate::keys::{Digest, Keyed, digest, errand_of_booking};
use crate::relay::part::OwnPiece;
use crate::relay::{may_split, mirrors_for};
use crate::room::PIECE_OVERHEAD;

/// The room that a message takes, with `extra_bytes` in the head of each piece.
pub(super) fn stored_bytes(len: u64, extra_bytes: u64) -> u64 {
    len + pieces_in(len) * (PIECE_OVERHEAD + extra_bytes)
}

pub(super) fn check_lifetime(lifetime: Duration) -> Result<(), Refusal> {
    (Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime).then_some(()).ok_or(Refusal::BadLifetime)
}

/// A message that has its numbers, and whose pieces are being written.
#[derive(Debug)]
pub struct Draft {
    pub id: MessageId,
    pub mirrors: u8,
    pub head: Head,
    pub(super) next_seq: Seq,
    place: IdSource,
    origin: Origin,
    pub(super) stamp: Stamp,
    /// Room for its key. Only the application's messages have one.
    pub(super) key_permit: Option<Permit>,
    has_brief_key: bool,
    /// When an earlier copy of the same alert was accepted.
    raised: Option<Raised>,
}

impl Draft {
    pub fn pieces(&self) -> Range<Seq> {
        self.head.message(self.id.seq)
    }
}

pub(super) fn origin_of(envelope: &Envelope) -> Origin {
    if envelope.receipt || envelope.class == Class::Task { Origin::AcceptedWithReceipt } else { Origin::Accepted }
}

impl Source<'_> {
    pub fn submit(&mut self, request: RequestId, batch: Vec<Submission>) -> Option<Reply> {
        let batch = self.outbox.reserving.hold(request, batch, &mut self.outbox.exposures, &mut self.io)?;
        self.accept_batch(request, batch)
    }

    pub fn hear_reserved(&mut self, from: NodeId, bytes: u32, good_for_ms: u16) {
        if self.outbox.reserving.hear_answer(from, bytes, good_for_ms, self.io.now()) {
            self.accept_held_batches(1);
        }
    }

    pub(super) fn give_up_reservation(&mut self) {
        self.outbox.reserving.give_up(&self.io);
        self.accept_held_batches(usize::MAX);
    }

    /// The first `count` wait no longer. Those behind them may need a reservation of their own.
    fn accept_held_batches(&mut self, count: usize) {
        for (place, (request, batch)) in self.outbox.reserving.release().into_iter().enumerate() {
            let reply = if place < count { self.accept_batch(request, batch) } else { self.submit(request, batch) };
            reply.into_iter().for_each(|reply| self.io.out.reply(request, reply));
        }
    }

    fn accept_batch(&mut self, request: RequestId, batch: Vec<Submission>) -> Option<Reply> {
        self.outbox.listed_in_batch = Some(Default::default());
        let mut refused = Refused::default();
        let mut written: Vec<(FlowId, Ranges)> = Vec::new();
        let alert = AlertName::of(&batch);
        let mut submit = |Submission { envelope, body }: &Submission| {
            let (to, class, len) = (envelope.to, envelope.class, body.len() as u64);
            let key = envelope.key.as_deref().map(digest);
            let fingerprint = (key.is_some() || envelope.booking.is_some()).then(|| Fingerprint::of(body));
            let place = match refused.note(to, class, self.identify(envelope, key, len, fingerprint))? {
                Identity::Repeat(id) => {
                    refused.note(to, class, self.refill_from(&Repeat { id, envelope, len, extensions: &[] }, body))?;
                    return refused.note(to, class, self.repeat(id, envelope));
                }
                Identity::New(place) => place,
            };
            match refused.holds_up(to, class) {
                // That refusal says that the message was never sent, and this one may have been.
                Err(Refusal::BookingLapsed) if matches!(place, IdSource::Retried(..)) => {}
                verdict => verdict?,
            }
            // Damage may have left only its key.
            let is_repeat =
                matches!(place, IdSource::Retried(..)) && matches!(self.id_under(key, to, class, None), Ok(Some(_)));
            if let Address::Node(node) = to
                && node != self.io.me
                && class == Class::Alert
                && is_for_a_gateway(body)
            {
                // Its tries must not use up the limit on alerts.
                refused.note(to, class, require_key_of(self, node))?;
            }
            let mut draft = refused.note(to, class, self.check_envelope(envelope, len, place))?;
            if let Some(raised) = alert.and_then(|name| self.outbox.siblings.raised(name, self.io.clock)) {
                (draft.head.accepted_s, draft.raised) = (raised.date_s, Some(raised));
            }
            refused.note(to, class, self.write_whole(&mut draft, body))?;
            let accepted = refused.note(to, class, self.accept(&draft, key, fingerprint))?;
            alert.into_iter().for_each(|name| self.outbox.siblings.note(name, self.io.clock));
            match written.last_mut().filter(|(flow, _)| *flow == draft.id.flow) {
                Some((_, pieces)) => pieces.insert(draft.pieces()),
                None => written.push((draft.id.flow, draft.pieces().into())),
            }
            Ok(Accepted { is_repeat, ..accepted })
        };
        let results: Vec<_> = batch.iter().map(&mut submit).collect();
        let answer =
            |(one, result): (&Submission, Result<_, _>)| result.map_err(|it| self.refusal_of(&one.envelope, it));
        let results: Vec<_> = batch.iter().zip(results).map(answer).collect();
        self.outbox.listed_in_batch = None;
        let failed = batch.iter().zip(&results).filter(|(_, result)| result.is_err());
        failed.for_each(|(submission, _)| self.note_refused(&submission.envelope));
        self.confirm(request, results, written)
    }

    /// Any other refusal says that the message was not accepted, which is false of a repeat that cannot be stored again.
    pub(super) fn refusal_of(&mut self, envelope: &Envelope, refusal: Refusal) -> Refusal {
        let key = envelope.key.as_deref().filter(|_| refusal.is_temporary()).map(digest);
        let Ok(Some(id)) = self.id_under(key, envelope.to, envelope.class, None) else { return refusal };
        tracing::debug!(%id, %refusal, "a repeat is put off");
        Refusal::Unavailable
    }

    /// Accepts a message whose pieces are all written.
    pub(super) fn accept(
        &mut self,
        draft: &Draft,
        key: Option<Digest>,
        body: Option<Fingerprint>,
    ) -> Result<Accepted, Refusal> {
        let id @ MessageId { flow, seq } = draft.id;
        if let IdSource::Retried(..) = draft.place {
            self.place_retry(draft).inspect_err(|_| self.abandon(draft))?;
        } else if flow.class == Class::Task {
            // A device takes a flow's tasks in the order of their numbers.
            self.outbox.numbers.of(flow).lapse_below(seq);
        }
        self.save_lapses(flow);
        if flow.class == Class::Task {
            let end = if flow.epoch == self.io.epoch { draft.pieces().end } else { 0 };
            self.outbox.devices.handle_task(FlowId { epoch: self.io.epoch, ..flow }, end, self.io.vault);
        }
        self.io.counters.accepted += 1;
        if let Some(bytes) = self.outbox.exposures.note_exposed(flow, draft.pieces(), &self.io) {
            self.outbox.reserving.charge(draft.head.len, bytes, self.io.now());
        }
        if flow.class.is_urgent() {
            self.io.mesh.expedite_lookup(flow.destination);
        }
        if let Some((key, permit)) = key.zip(draft.key_permit.as_ref()) {
            let is_lasting = flow.class == Class::Task && draft.place != IdSource::Next && !draft.has_brief_key;
            let at_least_ms = if is_lasting { draft.head.lifetime_ms.into() } else { 0 };
            self.outbox.keys.insert(key, Keyed::new(id, body, at_least_ms), self.io.clock, permit, self.io.vault);
        }
        Ok(Accepted { id, is_repeat: false, outcome: None })
    }

    /// Gives up a message that may have been reported expired, or a task that a later one of its flow has passed. Only
    /// its destination can say whether its first try was delivered.
    fn place_retry(&mut self, draft: &Draft) -> Result<(), Refusal> {
        let MessageId { flow: id, seq } = draft.id;
        self.adopt(id, draft.pieces(), draft.origin)?;
        if id.class == Class::Task {
            self.outbox.lineage.learn(id.epoch);
        }
        let is_spent = self.outbox.fates.unsent.may_include(draft.id) && !self.outbox.unused.pieces(id).contains(seq);
        let flow = self.io.flow_mut(id);
        if is_spent {
            // `overdue` would take that report back.
            flow.source.warn(Warning::Overdue, &draft.pieces().into(), flow.holdings.kept());
        }
        let beyond = Ranges::from(if id.class == Class::Task { seq + 1..Seq::MAX } else { 0..0 });
        let later = || flow.among(&beyond).filter(|one| one.is_first && one.origin == Origin::AcceptedWithReceipt);
        // A later retry has passed nothing, since it was sealed in ignorance of this one.
        let is_passed = is_spent || later().any(|one| !one.retried.is_one());
        let next = later().next().copied();
        match flow.get(seq).copied() {
            Some(first) if is_passed => Ok(self.give_up(id, &first)?),
            Some(first) => {
                list_in_later(self, (id, first), next, draft.head.order.as_ref().map_or(&[], |it| &it.follows))
            }
            None => Ok(()),
        }
    }

    /// Takes back what has been written of a message that is not accepted. None of that has left.
    pub(super) fn abandon(&mut self, draft: &Draft) {
        let written = self.io.flow_mut(draft.id.flow).embargoed().intersection(&draft.pieces().into());
        self.io.release(draft.id.flow, &written, Proof::NeverAccepted);
        if let IdSource::Booked(id) = draft.place {
            self.outbox.numbers.of(id.flow).give_back(draft.pieces());
        }
    }

    /// The reply goes before the embargo lifts, so that no copy leaves before the application can know its id.
    pub(super) fn confirm(
        &mut self,
        request: RequestId,
        results: Vec<Result<Accepted, Refusal>>,
        written: Vec<(FlowId, Ranges)>,
    ) -> Option<Reply> {
        let refusals = results.iter().filter(|result| result.is_err()).count();
        self.io.counters.submissions_refused += refusals as u64;
        if refusals == results.len() {
            return Some(Reply::Submitted(results));
        }
        self.outbox.keys.save(self.io.clock, self.io.vault);
        for &(flow, _) in &written {
            self.outbox.save_passed_bookings(flow, &mut self.io);
            self.outbox.save_guessed_retries(flow, &mut self.io);
        }
        let reply = self.io.reply_when_synced(request, Reply::Submitted(results));
        written.into_iter().for_each(|(flow, pieces)| self.io.after_sync(Effect::LiftEmbargo(flow, pieces)));
        reply
    }

    /// The refusals that no later try can overcome, unless the fleet changes or a key comes.
    pub(super) fn check_address(&mut self, to: NodeId, class: Class, len: u64) -> Result<(), Refusal> {
        let limit_bytes = match class {
            Class::Control => return Err(Refusal::ReservedClass),
            Class::Task if !self.io.keyring.me().issuer => return Err(Refusal::NotAnIssuer),
            _ if self.io.keyring.is_leaf(to) && to != self.io.me => {
                let is_taken = class == Class::Task && self.io.role == Role::Post;
                is_taken.then_some(LEAFS_BODY_BYTES as u64).ok_or(Refusal::NotForALeaf)?
            }
            class => largest_of(class).min(self.room().largest_message()),
        };
        match class {
            _ if len > limit_bytes => Err(Refusal::TooLarge { limit_bytes }),
            _ if to == self.io.me => Err(Refusal::ToSelf),
            Class::Task => self.io.keyring.check_device(to),
            _ => Ok(()),
        }?;
        let flow = FlowId { destination: to, source: self.io.me, class, epoch: self.io.epoch };
        if self.io.keyring.awaits_key(&flow) { require_key_of(self, to) } else { Ok(()) }
    }

    /// Checks an application's envelope, and gives the message its numbers.
    pub(super) fn check_envelope(&mut self, envelope: &Envelope, len: u64, place: IdSource) -> Result<Draft, Refusal> {
        let (&Envelope { to, class, lifetime, .. }, now) = (envelope, self.io.now());
        let to = match place {
            IdSource::Next => posts::resolve(to, class, &self.io)?,
            IdSource::Booked(id) | IdSource::Retried(Booking { id, .. }, _) => id.flow.destination,
        };
        self.check_address(to, class, len)?;
        check_lifetime(lifetime)?;
        self.outbox.alert_limit.check(to, class, &self.io)?;
        if envelope.key.is_some() && !self.outbox.keys.has_room_for(class, self.io.vault) {
            return Err(Refusal::TooManyKeys);
        }
        let origin = origin_of(envelope);
        self.room().check_lodged(to, class, origin == Origin::AcceptedWithReceipt)?;
        let has_brief_key = envelope.booking.is_some_and(|booking| booking.has_brief_key());
        let mut draft = Draft { origin, has_brief_key, ..self.draft_at(place, to, class, lifetime, len)? };
        if class == Class::Alert {
            self.outbox.alert_limit.charge(self.io.keyring.is_post(to).then_some(to), now);
        }
        if self.io.keyring.is_post(to) {
            draft.head.extensions.extend(self.outbox.pulse.health_for(to, class, len, &self.io));
        }
        draft.head.extensions.extend(self.extensions_for(draft.id, envelope));
        Ok(draft)
    }

    /// What an envelope puts into the head of the message `id`.
    pub(super) fn extensions_for(&self, id: MessageId, envelope: &Envelope) -> Vec<Extension> {
        let first = envelope.booking.and_then(|booking| booking.errand()).filter(|_| id.flow.class == Class::Task);
        let errand = first.map(|first| Extension::naming_booking(id, first, self.has_lost_start_of(first)));
        // A device of 0.6.0 reads only this, and must know a first try that goes out again under a new id. A later one
        // goes by the first of the two.
        let digest = first.map(|first| Extension::naming_key(errand_of_booking(first)));
        prior_age_extensions(envelope.age, envelope.may_be_older).chain(errand).chain(digest).collect()
    }

    pub fn draft(&mut self, to: NodeId, class: Class, lifetime: Duration, len: u64) -> Result<Draft, Refusal> {
        self.draft_at(IdSource::Next, to, class, lifetime, len)
    }

    fn draft_at(
        &mut self,
        place: IdSource,
        to: NodeId,
        class: Class,
        lifetime: Duration,
        len: u64,
    ) -> Result<Draft, Refusal> {
        let flow = FlowId { destination: to, source: self.io.me, class, epoch: self.io.epoch };
        let (id @ MessageId { flow, .. }, booking) = match place {
            IdSource::Next => (MessageId { flow, seq: self.outbox.numbers.next_seq(flow) }, None),
            IdSource::Booked(id) => (id, None),
            IdSource::Retried(booking, _) => (booking.id, Some(booking)),
        };
        let order =
            (class == Class::Task).then(|| self.outbox.order_for(id, booking, &mut self.io)).transpose()?.map(Box::new);
        if order.as_ref().is_some_and(|order| order.after.len() > LEAFS_SPANS) && self.io.keyring.is_leaf(to) {
            return Err(Refusal::TooManyUnsettled);
        }
        let extra =
            order.as_ref().map_or(0, |order| (8 * order.follows.len() + 12 * order.after.len()) as u64 + OUTLINE_BYTES);
        self.admit_own(flow, stored_bytes(len, extra)).map_err(|full| self.room().refusal_for(full, len))?;
        if class == Class::Reading {
            let Outbox { exposures, reserving, .. } = self.outbox;
            let verdict = exposures.check_air(flow, &self.io);
            let waiting_bytes = || exposures.waiting(&self.io).waiting_bytes.into();
            let verdict = verdict.and_then(|()| reserving.check(len, waiting_bytes, self.io.now()));
            verdict.inspect_err(|_| self.io.flow_mut(flow).send_oldest_first())?;
        }
        let ask = || self.io.vault.permit_to_note(self.outbox.keys.note_bytes());
        let key_permit = (class != Class::Control).then(ask).transpose()?;
        let mut draft = self.number(id, place, lifetime, len);
        (draft.head.order, draft.key_permit) = (order, key_permit);
        Ok(draft)
    }

    /// Takes the numbers of a message that has been admitted, and makes its head.
    pub(super) fn number(&mut self, id: MessageId, place: IdSource, lifetime: Duration, len: u64) -> Draft {
        let MessageId { flow: flow @ FlowId { class, .. }, seq } = id;
        let retry = if let IdSource::Retried(_, retry) = place { Some(retry) } else { None };
        // Only the start that numbered a flow knows which of its ids may still be used.
        let (floor, now) = (if retry.is_some() { 0 } else { self.outbox.floor(flow, self.io.flows) }, self.io.now());
        if retry.is_none() {
            self.outbox.numbers.of(flow).take(seq..seq + pieces_in(len), now);
        }
        let (lifetime_ms, first) = (lifetime.as_millis() as u32, (pieces_in(len) > 1).then_some(seq));
        let accepted_s = self.io.clock.plausible_date_s().filter(|_| ![Class::Task, Class::Control].contains(&class));
        Draft {
            id,
            key_permit: None,
            has_brief_key: false,
            raised: None,
            mirrors: mirrors_for(class),
            head: Head {
                extensions: Vec::new(),
                lifetime_ms,
                floor,
                len,
                first,
                order: None,
                mark: None,
                retry,
                accepted_s,
                seal: self.io.keyring.seal_kind(&flow),
            },
            next_seq: seq,
            place,
            origin: Origin::Accepted,
            stamp: self.io.clock.stamp(Age::default()),
        }
    }

    /// Sends a message of which the application knows nothing.
    pub fn send_unreported(&mut self, mut draft: Draft, body: &[u8]) -> Result<MessageId, Refusal> {
        self.write_whole(&mut draft, body)?;
        self.io.after_sync(Effect::LiftEmbargo(draft.id.flow, draft.pieces().into()));
        Ok(draft.id)
    }

    pub fn write_whole(&mut self, draft: &mut Draft, body: &[u8]) -> Result<(), Refusal> {
        let mut chunks = body.chunks(PIECE_BYTES).chain(body.is_empty().then_some(body));
        chunks.try_for_each(|chunk| self.write_piece(draft, chunk))
    }

    /// Writes the draft's next piece. On failure the whole draft is abandoned.
    pub(super) fn write_piece(&mut self, draft: &mut Draft, body: &[u8]) -> Result<(), Refusal> {
        let (id, seq, now) = (draft.id.flow, draft.next_seq, self.io.now());
        if draft.head.retry.is_some() && self.io.flows.get(&id).is_some_and(|flow| flow.held().contains(seq)) {
            // This piece of the first try has come back, and may be its only copy.
            draft.next_seq += 1;
            return Ok(());
        }
        let mut sealed = Vec::with_capacity(body.len() + draft.head.seal_len());
        let mut piece = make_piece(self, (id, seq), (draft.head.clone(), draft.raised), body, &mut sealed)
            .inspect_err(|_| self.abandon(draft))?;
        piece.travel.mirrors = draft.mirrors;
        let stored = StoredPiece { flow: id, stamp: draft.stamp, origin: draft.origin, piece };
        let (record, bytes) = self.io.vault.put_piece(&stored).inspect_err(|_| self.abandon(draft))?;
        draft.next_seq += 1;
        let is_fresh = self.outbox.exposures.take_fresh(id, body.len() as u64, &self.io);
        let (written, splits) = (self.io.vault.ticket(), may_split(self.io.tuning.policy, id.class, 0, 0));
        let age = self.io.clock.least_age(draft.stamp);
        let flow = self.io.flow_mut(id);
        flow.holdings.insert_own(Held::new(&stored, record, bytes));
        let (may_be_mirrored, is_retry) = (draft.mirrors > 0, draft.head.retry.is_some());
        flow.note_own_piece(seq, OwnPiece { may_split: splits, may_be_mirrored, is_fresh, is_retry });
        flow.written = written;
        flow.sweep_by(now + Duration::from_millis(draft.head.lifetime_ms.into()).saturating_sub(age));
        Ok(())
    }
}
