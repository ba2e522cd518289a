//! What one source may make its destination remember. A ledger outlives its messages by a month, so the levels
//! of the store do not bound it, and a captured node's seals are as true as anyone's.

use std::time::Duration;

use embermesh_api::{MAX_INLINE_BYTES, MAX_LIFETIME, MAX_MESSAGE_BYTES};
use embermesh_bundle::{Class, FlowId, PIECE_BYTES, Ranges, Seq};
use embermesh_clock::{Age, Stamp};
use embermesh_wire::piece::{Piece, Retried};
use embermesh_wire::rules::may_predate;

use super::Clerk;
use crate::flow::every_epoch_of;
use crate::inbox::books::ledger::Ledger;
use crate::inbox::books::ledgers::LOOSE_BYTES;

/// By now no copy of anything in the flow is alive.
const RETIRE_AFTER: Duration = MAX_LIFETIME.saturating_add(Duration::from_secs(86_400));
/// The part of the store, or of the memory, in which ledgers are kept after that.
const ROOM_FOR_RETIRED: u64 = 16;
/// The part of the store, or of the memory, that all finished starts may take.
const ROOM_FOR_PACKS: u64 = 3;
/// The part of the store that the ledgers of one source's starts may take, for each class, loose and again packed.
const STORE_PER_SOURCE: u64 = 12;
const LEAST_LOOSE_BYTES: u64 = 24 << 10;
const LEAST_PACKED_BYTES: u64 = 48 << 10;
const STORE_FOR_DOUBT: u64 = 100;
const MOST_RANGES: u64 = 16_384;
/// Well beyond what a source lets its floor rise before it says so.
const FRONT_PIECES: u64 = 256;
const STORE_BYTES_PER_RANGE: u64 = 256;
/// The part of the store that each copy of a ledger may take, however many ranges that is.
const STORE_PER_LEDGER: u64 = 24;
const MOST_LEDGER_BYTES: u64 = 512 << 10;
/// The part of that which questions about what has expired may use.
const LEDGER_PER_EXPIRY: u64 = 4;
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

/// It takes no scan. Gaps and lengths are varints, which are longest when they are all alike.
fn most_encoded_bytes(set: &Ranges) -> u64 {
    let (numbers, span) = (2 * set.iter().len() as u64, set.last().unwrap_or(0) - set.first().unwrap_or(0));
    let bits = u64::BITS - (span / numbers.max(1)).leading_zeros();
    numbers * (7 + u64::from(bits)) / 7
}

impl Clerk<'_> {
    pub fn retire_ledgers(&mut self) {
        let is_old = |stamp| self.io.clock.least_age(stamp) > RETIRE_AFTER;
        let most_bytes = self.io.vault.store().capacity_bytes().min(self.room().memory_bytes) / ROOM_FOR_RETIRED;
        self.books.ledgers.retire(is_old, |id| self.io.flows.contains_key(&id), most_bytes, self.io.vault);
        let is_idle = |id| self.io.flows.get(&id).is_none_or(|flow| flow.held().is_empty());
        self.books.ledgers.tidy(self.io.clock.stamp(Age::default()), is_idle, self.io.vault);
        self.forget_excess_starts();
        self.books.arrivals.retain_refusals(|id| self.books.ledgers.get(id).is_some());
    }

    fn may_keep_ledger(&self, id: FlowId) -> bool {
        self.books.ledgers.loose_bytes(id) < self.most_loose_bytes() || self.books.ledgers.get(&id).is_some()
    }

    fn most_loose_bytes(&self) -> u64 {
        (self.io.vault.store().capacity_bytes() / STORE_PER_SOURCE).max(LEAST_LOOSE_BYTES)
    }

    /// Doubts wait for an operator, so they leave ledgers to their source's later starts, and enough of those to be packed.
    pub fn most_starts_in_doubt(&self) -> usize {
        ((self.most_loose_bytes() - LEAST_LOOSE_BYTES / 4) / LOOSE_BYTES) as usize
    }

    /// A backlog from many starts cannot wait for the chores to pack those that are finished.
    pub fn make_room_for_ledger(&mut self, id: FlowId) -> bool {
        if !self.may_keep_ledger(id) {
            let is_idle = |id| self.io.flows.get(&id).is_none_or(|flow| flow.held().is_empty());
            self.books.ledgers.pack_finished(id, self.io.clock.stamp(Age::default()), is_idle, self.io.vault);
            self.forget_excess_starts();
        }
        self.may_keep_ledger(id)
    }

    fn forget_excess_starts(&mut self) {
        let store_bytes = self.io.vault.store().capacity_bytes();
        let each_bytes = (store_bytes / STORE_PER_SOURCE).max(LEAST_PACKED_BYTES);
        let most_bytes = store_bytes.min(self.room().memory_bytes) / ROOM_FOR_PACKS;
        self.books.ledgers.forget_beyond(each_bytes, most_bytes, self.io.vault);
    }

    /// Whether a forgotten ledger may have had what was accepted `earlier_s` before the message with this stamp.
    pub fn may_be_forgotten(&self, id: FlowId, stamp: Stamp, earlier_s: u32) -> bool {
        let forgotten = self.books.ledgers.forgotten_up_to(id).filter(|_| id.class != Class::Control);
        forgotten.is_some_and(|forgotten| may_predate(forgotten, stamp, earlier_s, self.io.clock))
    }

    /// A source can make its own starts be forgotten, so what is then in doubt must not fill the store.
    pub fn may_doubt_forgotten(&self, id: FlowId, piece: &Piece, age: Age) -> bool {
        let of_source = self.io.flows.range(every_epoch_of(id));
        let bytes = || of_source.map(|(_, flow)| flow.bytes() + LOOSE_BYTES).sum::<u64>();
        let stamp = self.allow_for_date(self.io.clock.stamp(age), piece.head.date_s());
        !self.may_be_forgotten(id, stamp, Retried::of(piece.head.retry).earlier_s())
            || bytes() < self.io.vault.store().capacity_bytes() / STORE_FOR_DOUBT
    }

    /// Noting that a message has expired frees nothing, so it may not use the room that live ones need. Its source asks
    /// again once the front of the flow has come near.
    pub fn may_record_expiry(&self, id: FlowId, seq: Seq) -> bool {
        let is_affordable = |Ledger { tally, .. }: &Ledger| {
            most_encoded_bytes(&tally.expired) < self.most_ledger_bytes() / LEDGER_PER_EXPIRY
                || seq < tally.floor.saturating_add(FRONT_PIECES)
                // What follows on adds no range, and may join two.
                || tally.expired.contains(seq - 1)
                || tally.arrived().contains(seq)
        };
        // Live messages may have filled the ledger, and only the gaps between them let their source have them forgotten.
        let is_one_of_few = |ledger: &Ledger| (ledger.tally.expired.iter().len() as u64) < FRONT_PIECES;
        let ledger = self.books.ledgers.get(&id);
        ledger.is_some_and(is_one_of_few) || (self.may_record(id, seq) && ledger.is_none_or(is_affordable))
    }

    fn most_ledger_bytes(&self) -> u64 {
        (self.io.vault.store().capacity_bytes() / STORE_PER_LEDGER).min(MOST_LEDGER_BYTES)
    }

    /// A ledger that is full of holes takes only what follows on from something, which is how they get filled. It also
    /// takes the front of the flow, since only that lets its source raise the floor.
    pub fn may_record(&self, id: FlowId, seq: Seq) -> bool {
        let Some(ledger) = self.books.ledgers.get(&id) else { return self.may_keep_ledger(id) };
        let (tally, held) = (&ledger.tally, self.io.flows.get(&id).map(|flow| flow.held()));
        let sets = [&tally.delivered, &tally.expired, &tally.in_doubt].into_iter().chain(held);
        let ranges: u64 = sets.clone().map(|set| set.iter().len() as u64).sum();
        let follows_on = || sets.clone().any(|set| set.contains(seq - 1));
        let most = (self.io.vault.store().capacity_bytes() / STORE_BYTES_PER_RANGE).min(MOST_RANGES);
        let front_end = tally.floor.saturating_add(FRONT_PIECES);
        let extends_front = || tally.arrived().union(held.unwrap_or(&Ranges::default())).covers(front_end - 1..seq);
        // A question about what is here already adds nothing.
        let is_known = || sets.clone().any(|set| set.contains(seq)) || tally.forgotten.contains(seq);
        // Only its source can close a flow's gaps, and that may be gone for good.
        let most_bytes = self.most_ledger_bytes();
        ranges < most
            || sets.clone().map(most_encoded_bytes).sum::<u64>() < most_bytes
            || seq < front_end
            || is_known()
            || (ranges < 2 * most && follows_on())
            || (ranges < 3 * most && extends_front())
    }
}
