//! What is kept only for the watchers of the inbox.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};
use embermesh_vault::Vault;

use crate::flow::{Flow, Flows, Held, Proof};
use crate::inbox::part::RECORDED;

/// The pieces of acknowledged entries. They keep the records that they arrived in.
#[derive(Debug, Default)]
pub struct Retained {
    pieces: BTreeMap<MessageId, Held>,
    bytes: u64,
}

impl Retained {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn get(&self, flow: FlowId, seq: Seq) -> Option<&Held> {
        self.pieces.get(&MessageId { flow, seq })
    }

    /// Takes `pieces` out of `flow`. Of a message that is over `largest_bytes`, only the first piece is kept.
    pub fn take(&mut self, id: FlowId, flow: &mut Flow, pieces: &Ranges, largest_bytes: u64, vault: &mut Vault) {
        let mut is_too_large = false;
        flow.discard_with(pieces, Proof::Recorded(RECORDED), vault, |held, vault| {
            if held.is_first {
                is_too_large = u64::from(held.to_end) * u64::from(held.bytes) > largest_bytes;
            }
            let key = MessageId { flow: id, seq: held.seq };
            let is_in_memory = vault.escape_buffer.records.contains_key(&held.record);
            if (is_too_large && !held.is_first) || is_in_memory || self.pieces.contains_key(&key) {
                return vault.remove(held.record);
            }
            vault.objects.give_up_claim(held.record);
            self.bytes += u64::from(held.bytes);
            self.pieces.insert(key, held);
        });
    }

    pub fn give_up(&mut self, flow: FlowId, pieces: Range<Seq>, vault: &mut Vault) {
        let keys = MessageId { flow, seq: pieces.start }..MessageId { flow, seq: pieces.end };
        for (_, held) in self.pieces.extract_if(keys, |_, _| true) {
            self.bytes -= u64::from(held.bytes);
            vault.remove(held.record);
        }
    }

    /// A half at a time, since finding the oldest takes a look at all.
    pub fn give_up_older_half(&mut self, vault: &mut Vault) {
        let mut by_age: Vec<_> = self.pieces.iter().map(|(&id, held)| (held.stamp.at, id)).collect();
        by_age.sort_unstable();
        by_age.truncate(by_age.len().div_ceil(2));
        by_age.into_iter().for_each(|(_, id)| self.give_up(id.flow, id.seq..id.seq + 1, vault));
    }
}

/// The indexes of tasks whose entries were moved, or taken back with an earlier one's. A watcher may have seen those entries,
/// so every watcher is shown them, and not the ones that take their places.
pub type Requeued = BTreeMap<MessageId, u64>;

/// What has been put in doubt since this start, with its pieces counted in that order. It has no entries to follow.
#[derive(Debug, Default)]
pub struct Doubts {
    runs: VecDeque<(u64, FlowId, Range<Seq>)>,
    count: u64,
}

impl Doubts {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn add(&mut self, id: FlowId, pieces: &Ranges) {
        for range in pieces.iter() {
            self.runs.push_back((self.count, id, range.clone()));
            self.count += range.end - range.start;
        }
    }

    pub fn forget_settled(&mut self, flows: &Flows) {
        self.runs.retain(|(_, id, range)| {
            flows.get(id).is_some_and(|flow| !flow.destination.in_doubt.intersection(&range.clone().into()).is_empty())
        });
    }

    /// The pieces after the first `seen`, each with the count that passes it.
    pub fn after(&self, seen: u64) -> impl Iterator<Item = (u64, MessageId)> {
        let at = self.runs.partition_point(|(first, _, range)| first + (range.end - range.start) <= seen);
        self.runs.range(at..).flat_map(move |&(first, flow, ref range)| {
            let pieces = range.start + seen.saturating_sub(first)..range.end;
            pieces.map(move |seq| (first + (seq - range.start) + 1, MessageId { flow, seq }))
        })
    }
}
