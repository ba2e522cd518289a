//! Lays out a commit: tombstones, the survivors of the segments that it retires, the new records, second copies, the same
//! tombstones again, and a mark.

use std::mem;

use super::LogStore;
use super::batch::Batch;
use super::entry::{self, Address, Kind, MAX_TOMBSTONE_BYTES, Tombstone};
use super::index::Place;
use super::reader::Reader;
use super::segments::merge_tombstones;
use super::spacing::Ending;
use super::twins::Twins;
use crate::RecordId;

/// Few enough to fit the smallest segment, and to bound what comes back if one entry is destroyed.
const TOMBSTONES_PER_ENTRY: usize = 128;
/// Room for a mark and a few tombstones, so that the usual batch is allocated once.
const FRAMING_BYTES: usize = 64;

impl LogStore {
    pub(super) fn lay_out_commit(&mut self) -> Batch {
        let expected_bytes = self.pending.entry_bytes as usize + FRAMING_BYTES;
        let available_bytes = self.disk.available_bytes();
        let mut batch =
            Batch::new(self.head, self.budget.split_bytes(self.used_bytes, available_bytes), expected_bytes);
        if self.failure.is_some() {
            return batch;
        }

        let retired = self.segments.choose(self.compaction_goal());
        if mem::take(&mut self.starts_afresh) || retired.contains(&self.head.address.segment()) {
            batch.end_segment();
        }
        let spare_bytes = self.spare_bytes(available_bytes);
        let has_survivors = retired.iter().any(|&segment| self.segments.has_live_records(segment));
        if has_survivors {
            self.take_back_seconds();
        }
        let spare_holders = self.append_spare_tombstones(&retired, available_bytes, &mut batch);
        // The tombstones for a retiring segment are needed only until it is deleted.
        let outlasts = |dead: &Tombstone| retired.binary_search(&dead.start.segment()).is_err();
        let spares_end = spare_holders.iter().flat_map(|holder| &holder.1).any(outlasts).then(|| batch.head().address);
        let mut twins = Twins::default();
        let mut placed = if has_survivors { self.copy_survivors(&retired, &mut twins, &mut batch) } else { Vec::new() };
        if self.failure.is_some() {
            return Batch::new(self.head, 0, 0);
        }
        let pending = mem::take(&mut self.pending);
        for (id, offset) in pending.puts {
            if let Some(slot) = self.index.find(id).filter(|slot| slot.place() == Place::Pending(offset)) {
                let partner = self.partner_of(id, &retired, &batch);
                let address = twins.append(id, &pending.bytes[offset..][..slot.length()], partner, &mut batch);
                // At once: an empty record can share both its id and its offset with an earlier put.
                self.index.set_place(id, address.map_or(Place::Lost, Place::Logged));
                placed.extend(address.map(|address| (id, address)));
            }
        }
        let apart_bytes = self.apart_bytes(spare_bytes.saturating_sub(batch.bytes()));
        let tombstones = self.tombstones_for(&retired, pending.tombstones);
        let Ending { placed: seconds, holders } =
            self.append_ending(twins, tombstones, spares_end, apart_bytes, &mut batch);
        placed.extend(seconds);
        // A commit can span segments, and either copy must be written again when its segment goes.
        let apart =
            spare_holders.into_iter().zip(&holders).filter(|(spare, last)| spare.0.segment() != last.0.segment());
        let spare_holders: Vec<Holder> = apart.map(|(spare, _)| spare).collect();
        if batch.bytes() == 0 {
            return batch;
        }
        let room = self.budget.left_beside(self.files_bytes()).saturating_sub(self.full_reserve_bytes());
        let room = room.min(self.budget.files_bytes().saturating_sub(self.files_bytes()));
        let spare_bytes = room.min(available_bytes / 2).saturating_sub(batch.bytes());
        batch.retired.clone_from(&retired);
        batch.finish(self.budget.segment_bytes(self.used_bytes), spare_bytes);
        batch.annex = self.summary.lay_out(batch.head().address, self.budget.noted_bytes(), &mut batch.echo);

        batch.growth().for_each(|(segment, bytes)| self.segments.grow(segment, bytes));
        let grown_bytes = self.segments.total_bytes();
        let zeros_bytes = self.head.zeros_ahead_bytes() + batch.head().zeros_ahead_bytes();
        batch.most_reserve_bytes = self.budget.left_beside(self.files_bytes() + zeros_bytes);
        self.segments.retire(&retired);
        batch.log_bytes = self.segments.total_bytes();
        batch.retired_bytes = grown_bytes - batch.log_bytes;
        for (id, address) in placed {
            self.index.set_place(id, Place::Logged(address));
            self.segments.add_live(address, self.index.get(id).entry_bytes());
        }
        for (address, group) in spare_holders.into_iter().chain(holders) {
            group.into_iter().for_each(|tombstone| self.segments.add_tombstone(address, tombstone));
        }
        self.index.shrink();
        self.head = batch.head();
        batch
    }

    /// Damage to a tombstone would bring its records back, so each is also written at the other end of its commit. Removal
    /// must work in a full store too, and there very many at once go without.
    fn append_spare_tombstones(&self, retired: &[u64], available_bytes: u64, batch: &mut Batch) -> Vec<Holder> {
        let tombstones = self.tombstones_for(retired, self.pending.tombstones.clone());
        let most_bytes = tombstones.len() as u64 * MAX_TOMBSTONE_BYTES + FRAMING_BYTES as u64;
        let fits = 2 * most_bytes <= self.room_for_tombstones(available_bytes);
        if fits { append_tombstones(&tombstones, batch) } else { Vec::new() }
    }

    /// Appends the live records of the retiring segments, in their old order, and returns their new addresses.
    fn copy_survivors(&mut self, retired: &[u64], twins: &mut Twins, batch: &mut Batch) -> Vec<(RecordId, Address)> {
        self.note_last_page(twins, batch.head().address);
        let logged = self.index.ids().filter_map(|id| Some((self.index.find(id)?.address()?, id)));
        let mut survivors: Vec<_> = logged.filter(|(old, _)| retired.binary_search(&old.segment()).is_ok()).collect();
        survivors.sort_unstable();

        let mut reader = Reader::new(self.budget.floor_bytes);
        let copy = |&(_, id)| {
            let partner = self.partner_of(id, retired, batch);
            let address = self.read(id, &mut reader, |record| twins.append(id, record, partner, batch)).ok()??;
            self.index.set_place(id, Place::Logged(address));
            Some((id, address))
        };
        let placed = survivors.iter().filter_map(copy).collect();
        if self.failure.is_some() {
            survivors.retain(|&(_, id)| self.index.get(id).address().is_some());
            survivors.into_iter().for_each(|(old, id)| self.index.set_place(id, Place::Logged(old)));
        }
        placed
    }

    fn tombstones_for(&self, retired: &[u64], mut tombstones: Vec<Tombstone>) -> Vec<Tombstone> {
        tombstones.extend(self.segments.tombstones_in(retired));
        // The power may fail between the commit and the deletions, and the originals must not come back as well.
        tombstones.extend(retired.iter().copied().map(entry::whole_segment));
        merge_tombstones(&mut tombstones);
        tombstones
    }
}

/// The address of an entry, and the tombstones in it.
pub type Holder = (Address, Vec<Tombstone>);

pub fn append_tombstones(tombstones: &[Tombstone], batch: &mut Batch) -> Vec<Holder> {
    let mut body = Vec::new();
    let append = |group: &[Tombstone]| {
        body.clear();
        entry::encode_tombstones(group, &mut body);
        (batch.append(Kind::Tombstones, &body), group.to_vec())
    };
    tombstones.chunks(TOMBSTONES_PER_ENTRY).map(append).collect()
}
