//! A reply can be lost, and then the disk with its key, so that a retry is accepted as a second message. Only the
//! destination sees both, and it knows them by a mark that is made from the key.
//!
//! A mark costs 8 bytes and a note at the destination, so a small reading has one only at either side of a restart.

use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Ranges};

use super::Draft;
use super::predecessors::LISTED_SINGLY;
use crate::core::Core;
use crate::flow::Held;
use crate::keys::{Digest, KeyBatch, Keyed};
use crate::notes::StoredPiece;
use crate::piece::{Mark, Marked, Piece, Span};

/// An application retries before it sends much else. A request that begins within this many counts whole.
const SUSPECTS_IN_A_FLOW: u64 = 64;

/// The content is part of it, since an application that was lost with the disk may number its keys afresh.
pub fn mark_of(key: &Digest, len: u64, first_piece: &[u8]) -> Mark {
    let mut mark = Mark::default();
    blake3::Hasher::new().update(key).update(&len.to_le_bytes()).update(first_piece).finalize_xof().fill(&mut mark);
    mark
}

/// What the last commit before this start had accepted. No other reply can have died with the node, and if one of
/// these did, no copy had left.
pub fn unanswered(mut batches: Vec<&KeyBatch<MessageId>>) -> Vec<(Digest, MessageId)> {
    batches.sort_by_key(|batch| batch.steady_ms);
    let last_ms = batches.last().map(|batch| batch.steady_ms);
    // The next commit can begin within the same millisecond.
    let commits: Vec<u8> = batches.iter().filter(|one| Some(one.steady_ms) == last_ms).map(|one| one.commit).collect();
    let latest = batches.iter().rev().take_while(|batch| commits.contains(&batch.commit));
    latest.flat_map(|batch| batch.keys.iter().copied()).collect()
}

impl Core {
    /// `place` is the number of messages before this one in its request.
    pub(super) fn consider_marking(&mut self, draft: &mut Draft, key: Option<Digest>, place: u64) {
        let is_early = self.outbox.has_a_past && self.clock.uptime().as_millis() < MessageId::KEPT_FOR_MS.into();
        let suspects = &mut self.outbox.outflows.entry(draft.id.flow).or_default().suspects;
        let is_suspect = key.is_some() && is_early && suspects.count() < SUSPECTS_IN_A_FLOW + place;
        if is_suspect {
            suspects.insert_one(draft.id.seq);
        }
        let is_small_reading = draft.id.flow.class == Class::Reading && draft.head.first.is_none();
        draft.marked_key = key.filter(|_| is_suspect || !is_small_reading);
    }

    /// The first pieces of those that may have been delivered under another id, whether or not they have left.
    pub(super) fn suspects(&self, id: FlowId) -> Ranges {
        self.outbox.outflows.get(&id).map(|outflow| outflow.suspects.clone()).unwrap_or_default()
    }

    /// Describes those of the `open` tasks that may be retries, so that a device does not skip one that it has run,
    /// and the latest, so that it does not run the retry of one that it has skipped.
    pub(super) fn suspects_among(&mut self, flow: FlowId, open: &[Span]) -> Vec<(Option<Epoch>, Marked)> {
        let suspects = self.suspects(flow);
        let mut marked = |id: MessageId| {
            if let Some((awaited, _)) = self.outbox.awaited.get(&id) {
                return awaited.marked(&self.clock);
            }
            let held = self.flows.get(&id.flow)?.get(id.seq)?;
            let mark = self.vault.get_piece(held.record)?.piece.head.mark?;
            Some(Marked { first: id.seq, pieces: held.to_end, mark, age_ms: self.clock.age(held.stamp).least })
        };
        // An earlier start's suspects are no longer known, but they come first in its flow.
        let (earlier, latest) = open.split_at(open.len().saturating_sub(LISTED_SINGLY));
        let tasks = earlier.iter().filter(|task| task.epoch.is_some() || suspects.contains(task.first));
        let describe = |task: &Span| Some((task.epoch, marked(MessageId { flow: task.flow(flow), seq: task.first })?));
        tasks.take(SUSPECTS_IN_A_FLOW as usize).chain(latest).filter_map(describe).collect()
    }

    /// Marks messages that were accepted before this start, and so may not have been sealed with a mark.
    pub fn mark_all(&mut self, keys: &[(Digest, MessageId)]) {
        keys.iter().for_each(|(key, id)| _ = self.mark_stored(*id, key));
    }

    fn mark_stored(&mut self, id: MessageId, key: &Digest) -> Option<()> {
        let old = *self.flows.get(&id.flow)?.get(id.seq).filter(|held| self.vault.can_note(held.bytes.into()))?;
        let Piece { seq, mut head, travel, sealed: old_sealed } = self.vault.get_piece(old.record)?.piece;
        if head.mark.is_some() {
            return None;
        }
        let (body, mut sealed) = (&old_sealed[..old_sealed.len() - head.seal_len()], Vec::new());
        (head.mark, head.seal) = (Some(mark_of(key, head.len, body)), self.keyring.seal_kind(&id.flow));
        self.keyring.seal(&id.flow, seq, &head, body, &mut sealed);
        let piece = Piece { seq, head, travel, sealed: &sealed };
        let stored = StoredPiece { flow: id.flow, stamp: old.stamp, origin: old.origin, piece };
        let (record, bytes) = self.vault.put_piece(&stored).ok()?;
        let replaced = self.flow_mut(id.flow).mend(Held::new(&stored, record, bytes))?;
        self.vault.remove(replaced);
        Some(())
    }
}
