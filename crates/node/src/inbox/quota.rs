//! What one source may make its destination remember. A ledger outlives its messages by a month, so the levels
//! of the store do not bound it, and a captured node's seals are as true as anyone's.

use embermesh_bundle::{Class, FlowId, Seq};

use crate::api::{MAX_INLINE_BYTES, MAX_MESSAGE_BYTES};
use crate::context::Destination;
use crate::status::PIECE_BYTES;

/// The part of the store that the ledgers of one source's starts may take, for each class.
const STORE_PER_SOURCE: u64 = 12;
const LEAST_BYTES_PER_SOURCE: u64 = 24 << 10;
const MOST_RANGES: u64 = 16_384;
const STORE_BYTES_PER_RANGE: u64 = 256;
/// A control message is read into memory whole.
const MOST_CONTROL_BYTES: u64 = 1 << 20;

pub fn largest_of(class: Class) -> u64 {
    match class {
        Class::Task => MAX_INLINE_BYTES,
        Class::Alert => PIECE_BYTES as u64,
        Class::Reading | Class::Bulk => MAX_MESSAGE_BYTES,
        Class::Control => MOST_CONTROL_BYTES,
    }
}

impl Destination<'_> {
    pub(super) fn may_keep_ledger(&self, id: FlowId) -> bool {
        let most_bytes = (self.vault.store().capacity_bytes() / STORE_PER_SOURCE).max(LEAST_BYTES_PER_SOURCE);
        self.inbox.ledgers.bytes_of_every_epoch(id) < most_bytes || self.inbox.ledgers.get(&id).is_some()
    }

    /// A ledger that is full of holes takes only what follows on from something, which is how they get filled.
    pub(super) fn may_record(&self, id: FlowId, seq: Seq) -> bool {
        let Some(ledger) = self.inbox.ledgers.get(&id) else { return self.may_keep_ledger(id) };
        let (tally, held) = (&ledger.tally, self.flows.get(&id).map(|flow| flow.held()));
        let sets = [&tally.delivered, &tally.expired, &tally.in_doubt].into_iter().chain(held);
        let ranges: u64 = sets.clone().map(|set| set.iter().len() as u64).sum();
        let follows_on = || seq <= tally.floor || sets.clone().any(|set| set.contains(seq - 1));
        let most = (self.vault.store().capacity_bytes() / STORE_BYTES_PER_RANGE).min(MOST_RANGES);
        ranges < most || (ranges < 2 * most && follows_on())
    }
}
