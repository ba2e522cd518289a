//! Accepting a message: it is numbered, sealed and stored, and stays under embargo until it is synced.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Seq};

use crate::api::{Envelope, MAX_LIFETIME, Refusal, Reply, RequestId, Submission};
use crate::clock::{Age, Stamp};
use crate::core::{Core, Effect};
use crate::flow::Held;
use crate::inbox::largest_of;
use crate::keys::{BATCH_BYTES, Digest, digest};
use crate::notes::{Origin, StoredPiece};
use crate::piece::{Head, Piece, Travel, pieces_in};
use crate::relay::{may_split, mirrors_for};
use crate::status::PIECE_BYTES;

/// What a flow sends beyond this rate is backlog, however new it is.
const FRESH_BYTES: u64 = 6 << 10;
const FRESH_WINDOW: Duration = Duration::from_secs(5);
const ALERTS_APART: Duration = Duration::from_secs(1);
const ALERT_BURST: u32 = 30;
/// What storing a piece adds to its body, apart from a certificate or a list of predecessors.
pub const PIECE_OVERHEAD: u64 = 128;

/// A message that has its numbers, and whose pieces are being written.
#[derive(Debug)]
pub struct Draft {
    pub id: MessageId,
    pub mirrors: u8,
    pub head: Head,
    pub(super) next_seq: Seq,
    origin: Origin,
    stamp: Stamp,
}

impl Draft {
    pub fn pieces(&self) -> Range<Seq> {
        self.head.message(self.id.seq)
    }
}

impl Core {
    pub fn submit(&mut self, request: RequestId, batch: Vec<Submission>) -> Option<Reply> {
        let mut results = Vec::with_capacity(batch.len());
        let mut refused: Vec<(NodeId, Class, Refusal)> = Vec::new();
        let mut accepted: Vec<(FlowId, Ranges)> = Vec::new();
        for Submission { envelope, body } in batch {
            let key = envelope.key.as_deref().map(digest);
            if let Some(id) = key.and_then(|key| self.outbox.keys.get(&key)) {
                results.push(Ok(id));
                continue;
            }
            let behind = refused.iter().find(|(to, class, _)| (*to, *class) == (envelope.to, envelope.class));
            let outcome = behind.map_or(Ok(()), |(.., refusal)| Err(refusal.clone())).and_then(|()| {
                let mut draft = self.vet(&envelope, body.len() as u64)?;
                self.write_whole(&mut draft, &body).map(|()| draft)
            });
            match &outcome {
                Ok(draft) => {
                    self.note_accepted(draft, key);
                    match accepted.last_mut().filter(|(flow, _)| *flow == draft.id.flow) {
                        Some((_, pieces)) => pieces.insert(draft.pieces()),
                        None => accepted.push((draft.id.flow, draft.pieces().into())),
                    }
                }
                Err(refusal) => {
                    self.counters.submissions_refused += 1;
                    if behind.is_none() && refusal.is_temporary() {
                        refused.push((envelope.to, envelope.class, refusal.clone()));
                    }
                }
            }
            results.push(outcome.map(|draft| draft.id));
        }
        if results.iter().all(Result::is_err) {
            return Some(Reply::Submitted(results));
        }
        self.confirm(request, results, accepted)
    }

    pub(super) fn note_accepted(&mut self, draft: &Draft, key: Option<Digest>) {
        self.counters.accepted += 1;
        if draft.id.flow.class.is_urgent() {
            self.router.renew_search(draft.id.flow.destination);
        }
        if let Some(key) = key {
            self.outbox.keys.insert(key, draft.id, &self.clock, &mut self.vault);
        }
    }

    /// The reply goes before the embargo lifts, so that no copy leaves before the application can know its id.
    pub(super) fn confirm(
        &mut self,
        request: RequestId,
        results: Vec<Result<MessageId, Refusal>>,
        accepted: Vec<(FlowId, Ranges)>,
    ) -> Option<Reply> {
        self.outbox.keys.flush(&self.clock, &mut self.vault);
        let reply = self.reply_when_synced(request, Reply::Submitted(results));
        accepted.into_iter().for_each(|(flow, pieces)| self.after_sync(Effect::LiftEmbargo(flow, pieces)));
        reply
    }

    /// Checks an application's envelope, and gives the message its numbers.
    pub(super) fn vet(&mut self, envelope: &Envelope, len: u64) -> Result<Draft, Refusal> {
        let now = self.now();
        let limit_bytes = match envelope.class {
            Class::Control => return Err(Refusal::ReservedClass),
            Class::Task if !self.keyring.me().issuer => return Err(Refusal::NotAnIssuer),
            class => largest_of(class).min(self.largest_message()),
        };
        if len > limit_bytes {
            return Err(Refusal::TooLarge { limit_bytes });
        } else if envelope.to == self.me {
            return Err(Refusal::ToSelf);
        } else if !(Duration::from_secs(1)..=MAX_LIFETIME).contains(&envelope.lifetime) {
            return Err(Refusal::BadLifetime);
        } else if envelope.class == Class::Alert && self.outbox.alerts_paid_until - now >= ALERT_BURST * ALERTS_APART {
            return Err(Refusal::RateLimited);
        }
        let mut draft = self.draft(envelope.to, envelope.class, envelope.lifetime, len)?;
        if envelope.receipt || envelope.class == Class::Task {
            draft.origin = Origin::AcceptedWithReceipt;
        }
        if envelope.class == Class::Alert {
            self.outbox.alerts_paid_until = self.outbox.alerts_paid_until.max(now) + ALERTS_APART;
        }
        Ok(draft)
    }

    pub fn draft(&mut self, to: NodeId, class: Class, lifetime: Duration, len: u64) -> Result<Draft, Refusal> {
        let flow = FlowId { destination: to, source: self.me, class, epoch: self.epoch };
        let order = (class == Class::Task).then(|| self.order_for(flow)).transpose()?.map(Box::new);
        let extra = order.as_ref().map_or(0, |order| (8 * order.follows.len() + 12 * order.after.len()) as u64);
        self.admit_own(flow, len + pieces_in(len) * (PIECE_OVERHEAD + extra))?;
        self.room_to_note(BATCH_BYTES.min(self.outbox.keys.unwritten_bytes() + 64))?;
        let floor = self.outbox.floor(flow, self.flows.get(&flow).map(|flow| &flow.held));
        let outflow = self.outbox.outflows.entry(flow).or_default();
        let seq = outflow.next_seq;
        outflow.next_seq += pieces_in(len);
        let (lifetime_ms, first) = (lifetime.as_millis() as u32, (pieces_in(len) > 1).then_some(seq));
        Ok(Draft {
            id: MessageId { flow, seq },
            mirrors: mirrors_for(class),
            head: Head { lifetime_ms, floor, len, first, order, mark: None, seal: self.keyring.seal_kind(&flow) },
            next_seq: seq,
            origin: Origin::Accepted,
            stamp: self.clock.stamp(Age::default()),
        })
    }

    pub fn write_whole(&mut self, draft: &mut Draft, body: &[u8]) -> Result<(), Refusal> {
        let mut chunks = body.chunks(PIECE_BYTES).chain(body.is_empty().then_some(body));
        chunks.try_for_each(|chunk| self.write_piece(draft, chunk))
    }

    /// Writes the draft's next piece. On failure the whole draft is gone, and its numbers are never used.
    pub(super) fn write_piece(&mut self, draft: &mut Draft, body: &[u8]) -> Result<(), Refusal> {
        let (id, seq, now) = (draft.id.flow, draft.next_seq, self.now());
        let mut sealed = Vec::with_capacity(body.len() + draft.head.seal_len());
        let head = draft.head.clone();
        self.keyring.seal(&id, seq, &head, body, &mut sealed);
        let travel = Travel { hops: 0, depth: 0, mirrors: draft.mirrors };
        let piece = Piece { seq, head, travel, sealed: &sealed };
        let stored = StoredPiece { flow: id, stamp: draft.stamp, origin: draft.origin, piece };
        let (record, bytes) =
            self.vault.put_piece(&stored).inspect_err(|_| self.release(id, &draft.pieces().into()))?;
        draft.next_seq += 1;
        let is_fresh = id.class == Class::Reading
            && self.outbox.outflows.get_mut(&id).is_some_and(|outflow| {
                let (began, used) = if now - outflow.fresh.0 < FRESH_WINDOW { outflow.fresh } else { (now, 0) };
                outflow.fresh = (began, used + body.len() as u64);
                used < FRESH_BYTES
            });
        let (written, splits) = (self.vault.ticket(), may_split(self.tuning.policy, id.class, 0, 0));
        let age = self.clock.least_age(draft.stamp);
        let flow = self.flow_mut(id);
        flow.insert(Held::new(&stored, record, bytes));
        flow.note_share(seq, 0, splits);
        let optional = [(&mut flow.repairable, draft.mirrors > 0), (&mut flow.fresh, is_fresh)];
        let always = [&mut flow.custody, &mut flow.kept, &mut flow.embargoed, &mut flow.unshared];
        let sets = optional.into_iter().filter_map(|(set, applies)| applies.then_some(set)).chain(always);
        sets.for_each(|set| set.insert_one(seq));
        flow.written = written;
        flow.sweep_by(now + Duration::from_millis(draft.head.lifetime_ms.into()).saturating_sub(age));
        Ok(())
    }
}
