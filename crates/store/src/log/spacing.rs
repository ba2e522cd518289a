//! Ends a commit so that one bad page cannot take both copies of anything: by padding, or by an [echo](super::echo).

use std::collections::BTreeMap;

use super::LogStore;
use super::batch::Batch;
use super::commit::{Holder, append_tombstones};
use super::echo::{self, BLOCK_HEADER_BYTES, Tail};
use super::entry::{Address, HEADER_BYTES, Kind, MARK_BYTES, MAX_TOMBSTONE_BYTES, Tombstone};
use super::index::Place;
use super::reader::Reader;
use super::recovery::Unspaced;
use super::segments::merge_tombstones;
use super::twins::{Partner, Twins};
use crate::RecordId;

/// The most that a tail takes beside its records and tombstones, if it spans two segments.
const TAIL_FRAMING_BYTES: u64 = (2 * BLOCK_HEADER_BYTES + 6 * HEADER_BYTES) as u64 + MARK_BYTES;

/// Where the records and tombstones at the end of a commit went.
#[derive(Default)]
pub struct Ending {
    pub placed: Vec<(RecordId, Address)>,
    /// Those of the commit's own tombstones come first.
    pub holders: Vec<Holder>,
}

impl LogStore {
    /// Appends the second copies, the tombstones, and whatever earlier commits left to be set apart. The other copies of
    /// the tombstones end at `spares_end`.
    pub(super) fn append_ending(
        &mut self,
        twins: Twins,
        mut tombstones: Vec<Tombstone>,
        spares_end: Option<Address>,
        apart_bytes: u64,
        batch: &mut Batch,
    ) -> Ending {
        let far = self.tails.partition_point(|tail| tail.start.plus(apart_bytes) <= batch.head().address);
        let moves: usize = self.tails[..far].iter().map(|tail| tail.seconds.len()).sum();
        let echo_bytes = self.tails[far..].iter().map(|tail| tail.echo.len() as u64).sum::<u64>()
            + twins.held_back_bytes()
            + (tombstones.len() + moves) as u64 * MAX_TOMBSTONE_BYTES
            + TAIL_FRAMING_BYTES
            + self.summary.noted_bytes();
        let is_echoed = apart_bytes >= self.disk.page_bytes() && echo_bytes <= self.budget.echo_bytes();
        let due = match apart_bytes {
            0 => 0,
            _ if is_echoed => far,
            _ => self.tails.len(),
        };
        let due: Vec<Tail> = self.tails.drain(..due).collect();
        let (mut ending, vacated) = self.set_apart(&due, if is_echoed { 0 } else { apart_bytes }, batch);

        let start = batch.head().address;
        let seconds = twins.finish(if is_echoed { 0 } else { apart_bytes }, batch);
        ending.placed.extend(&seconds);
        if let Some(far) =
            spares_end.map(|end| end.plus(apart_bytes)).filter(|&far| !is_echoed && far > batch.head().address)
        {
            batch.pad(far.0 - batch.head().address.0);
        }
        ending.holders.splice(..0, append_tombstones(&tombstones, batch));
        ending.holders.extend(append_tombstones(&vacated, batch));
        if is_echoed && batch.head().address > start {
            let mut echo = Vec::new();
            batch.entries_from(start).for_each(|(address, entries)| echo::write_block(address, entries, &mut echo));
            tombstones.extend(vacated);
            self.tails.push(Tail { start, seconds, tombstones, echo });
        }
        batch.echo = self.tails.iter().map(|tail| tail.echo.as_slice()).collect::<Vec<_>>().concat();
        ending
    }

    /// Writes what is still needed of some tails again, after `padding_bytes`. Returns also the places that it vacates.
    fn set_apart(&mut self, tails: &[Tail], padding_bytes: u64, batch: &mut Batch) -> (Ending, Vec<Tombstone>) {
        let (mut ending, mut vacated, mut moving) = (Ending::default(), Vec::new(), Vec::new());
        for &(id, address) in tails.iter().flat_map(|tail| &tail.seconds) {
            if let Some(slot) = self.index.find(id).filter(|slot| slot.place() == Place::Logged(address)) {
                self.segments.remove_live(address, slot.entry_bytes());
                vacated.push(address..address.plus(slot.entry_bytes()));
                moving.push((id, echo::body_in(tails, address).expect("a tail echoes each of its second copies")));
            }
        }
        // A tombstone for a segment that has gone would pass for proof that its commit was synced.
        let mut repeated: Vec<_> = tails.iter().flat_map(|tail| tail.tombstones.iter().cloned()).collect();
        repeated.retain(|dead| self.segments.contains(dead.start.segment()));
        [&mut vacated, &mut repeated].into_iter().for_each(merge_tombstones);
        ending.holders = append_tombstones(&vacated, batch);
        if padding_bytes > 0 && !(vacated.is_empty() && repeated.is_empty()) {
            batch.pad(padding_bytes);
        }
        ending.placed.extend(moving.into_iter().map(|(id, record)| (id, batch.append(Kind::Record, record))));
        ending.holders.extend(append_tombstones(&repeated, batch));
        (ending, vacated)
    }

    pub(super) fn partner_of(&self, id: RecordId, retired: &[u64], batch: &Batch) -> Partner {
        let Some(slot) = self.index.partner(id).map(|partner| self.index.get(partner)) else { return Partner::None };
        let is_near = |end: &Address| {
            end.plus(self.disk.worst_fault_bytes()) > batch.head().address
                && retired.binary_search(&end.segment()).is_err()
        };
        slot.address()
            .map(|start| start.plus(slot.entry_bytes()))
            .filter(is_near)
            .map_or(Partner::Elsewhere, Partner::EndsAt)
    }

    /// Compaction may copy a first to where its second is about to move, so the tails' seconds are placed afresh.
    pub(super) fn take_back_seconds(&mut self) {
        let seconds: Vec<_> = self.tails.iter().flat_map(|tail| &tail.seconds).copied().collect();
        for (id, address) in seconds {
            if self.index.find(id).is_some_and(|slot| slot.address() == Some(address)) {
                self.put_again(id);
            }
        }
    }

    /// A second copy may have moved to the next segment, and compaction must not copy its first to just beside it.
    pub(super) fn note_last_page(&mut self, twins: &mut Twins, head: Address) {
        let near_bytes = self.disk.worst_fault_bytes();
        for id in self.index.ids() {
            let end = self.index.find(id).and_then(|slot| Some(slot.address()?.plus(slot.entry_bytes())));
            if let Some(end) = end.filter(|end| end.plus(near_bytes) > head) {
                _ = self.read(id, &mut Reader::new(0), |record| twins.note(record, end));
            }
        }
    }

    /// Has the first commit write the copies at the end of the log again, since only memory knew which were yet to move.
    pub(super) fn take_over(&mut self, Unspaced { from, rescued, tombstones }: Unspaced) {
        let has_room = self.apart_bytes(self.spare_bytes(self.disk.available_bytes())) >= self.disk.page_bytes();
        let from = from.filter(|_| has_room && self.budget.echo_bytes() > 0);
        for (address, dead, is_rescued) in tombstones {
            if (is_rescued || from.is_some_and(|from| address >= from)) && self.segments.contains(dead.start.segment())
            {
                self.pending.tombstones.push(dead);
            }
        }
        self.unspaced = from.map(|from| from..self.head.address);
        let mut firsts = BTreeMap::new();
        for id in self.index.ids() {
            if self.may_be_unspaced(id)
                && let Ok(record) = self.read(id, &mut Reader::new(0), <[u8]>::to_vec)
                && let Some(first) = firsts.insert(record, id)
            {
                [first, id].into_iter().for_each(|id| self.put_again_if_unspaced(id));
            }
        }
        rescued.iter().for_each(|record| _ = self.append(record));
    }

    fn may_be_unspaced(&self, id: RecordId) -> bool {
        self.index.get(id).address().zip(self.unspaced.as_ref()).is_some_and(|(address, all)| all.contains(&address))
    }

    pub(super) fn put_again_if_unspaced(&mut self, id: RecordId) {
        if self.may_be_unspaced(id) {
            self.put_again(id);
        }
    }

    fn put_again(&mut self, id: RecordId) {
        let slot = self.index.get(id);
        if let Some(address) = slot.address()
            && let Ok(record) = self.read(id, &mut Reader::new(0), <[u8]>::to_vec)
        {
            self.bury(address, slot);
            self.index.set_place(id, Place::Pending(self.pending.bytes.len()));
            self.pending.push(id, &record);
        }
    }
}
