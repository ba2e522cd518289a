//! Reports that nobody reads must not fill the store, so they are joined into large batches, which are stored as ranges.

use embermesh_api::Report;
use embermesh_vault::{NoteSlot, Vault};

use super::{Batch, Log, Stored};

type StoredReports = Stored<Vec<Report>>;

/// A batch is copied whole for each item that is forgotten, and damage to its notes loses it whole.
const MOST_PACKED: u64 = 256;
const PACKED_EVERY: usize = 32;

impl Log<Vec<Report>> {
    pub fn unread_bytes(&self) -> u64 {
        self.unacknowledged().map(|(stored, _)| stored.bytes()).sum()
    }

    /// Call it after each append. A reader that keeps up never has so many batches waiting.
    pub fn pack_if_due(&mut self, vault: &mut Vault) {
        if self.batches.len().is_multiple_of(PACKED_EVERY) {
            self.pack(self.batches.len().saturating_sub(3 * PACKED_EVERY), vault);
        }
    }

    /// Packs the unread batches from the one at `from`, if there are many.
    pub fn pack(&mut self, from: usize, vault: &mut Vault) {
        let first = self.batches.partition_point(|stored| stored.index < self.marks.acknowledged).max(from);
        if self.batches.len() - first < PACKED_EVERY / 2 {
            return;
        }
        let mut unread = self.batches.split_off(first).into_iter().peekable();
        while let Some(first) = unread.next() {
            let mut group = vec![first];
            while let Some(next) = unread.next_if(|next| may_follow(&group, next)) {
                group.push(next);
            }
            self.batches.extend(packed(group, vault));
        }
    }

    /// Damage can bring back the batches that a packed one has replaced.
    pub fn drop_replaced(&mut self, vault: &mut Vault) {
        self.batches.make_contiguous().sort_unstable_by_key(|stored| (stored.index, u64::MAX - stored.end()));
        for stored in std::mem::take(&mut self.batches) {
            match self.batches.back() {
                Some(last) if stored.end() <= last.end() => vault.erase(stored.slot),
                _ => self.batches.push_back(stored),
            }
        }
    }
}

fn may_follow(group: &[StoredReports], next: &StoredReports) -> bool {
    group.last().is_some_and(|last| last.end() == next.index) && next.end() - group[0].index <= MOST_PACKED
}

/// The batches as one, if that saves a third of their room. Results do not shrink.
fn packed(group: Vec<StoredReports>, vault: &mut Vault) -> Vec<StoredReports> {
    let (index, written) = (group[0].index, group[group.len() - 1].written);
    let batch: Vec<Report> = group.iter().flat_map(|stored| stored.batch.iter().cloned()).collect();
    let mut joined = Stored { index, batch, slot: NoteSlot::default(), written };
    let bytes = joined.bytes();
    if 3 * bytes > 2 * group.iter().map(Stored::bytes).sum::<u64>() {
        return group;
    }
    let Ok(permit) = vault.permit_to_free(bytes as usize / 2) else { return group };
    group.into_iter().for_each(|stored| vault.erase(stored.slot));
    joined.slot = vault.write_note(&permit, joined.batch.to_note(index));
    vec![joined]
}
