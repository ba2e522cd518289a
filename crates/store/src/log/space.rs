//! How much room there is, under the cap and on the disk, and when garbage has to go.

use super::LogStore;
use super::entry::HEADER_BYTES;
use super::origin::MOST_SEGMENTS_BEHIND;
use super::segments::Goal;
use crate::disk::SECTOR_BYTES;
use crate::{Full, RECORD_OVERHEAD, Reserve};

/// Each record pays for its tombstone when it is put, so that it can always be removed.
const PREPAID_BYTES: u64 = RECORD_OVERHEAD - HEADER_BYTES as u64;
/// For the file system's own blocks, and its rounding of ours.
const DISK_MARGIN_BYTES: u64 = 8 << 10;

impl LogStore {
    pub(super) fn admit(&self, cost_bytes: u64) -> Result<(), Full> {
        if cost_bytes > self.free_under_cap() {
            return Err(Full::Cap);
        }
        let fits = |available| cost_bytes <= self.free_on_disk(available);
        if fits(self.promised_available_bytes.get()) || fits(self.look_at_disk()) { Ok(()) } else { Err(Full::Disk) }
    }

    pub(super) fn look_at_disk(&self) -> u64 {
        self.promised_available_bytes.set(self.disk.available_bytes());
        self.promised_available_bytes.get()
    }

    pub(super) fn free_under_cap(&self) -> u64 {
        self.free_below(self.limit.capacity_bytes())
    }

    pub(super) fn free_below(&self, capacity_bytes: u64) -> u64 {
        if self.index.is_full() {
            return 0;
        }
        let for_records = capacity_bytes.saturating_sub(self.used_bytes + self.summary.used_bytes());
        for_records.min(self.budget.log_bytes().saturating_sub(self.in_log_bytes()))
    }

    /// The segments and the annex.
    pub(super) fn files_bytes(&self) -> u64 {
        self.segments.total_bytes() + self.summary.file_bytes()
    }

    fn in_log_bytes(&self) -> u64 {
        let prepaid = (self.index.live() as u64 + self.pending.removed_records) * PREPAID_BYTES;
        self.files_bytes() + self.pending.entry_bytes + prepaid
    }

    /// What a commit may spend on writing its tombstones twice. Like its marks, they may go beyond the log's share.
    pub(super) fn room_for_tombstones(&self, available_bytes: u64) -> u64 {
        let under_cap = (self.budget.log_bytes() + self.budget.marks_bytes() / 2).saturating_sub(self.in_log_bytes());
        under_cap.min(self.free_on_disk(available_bytes).max(self.free_in_reserve(Reserve::Freeing)))
    }

    /// What the log may still grow by.
    pub(super) fn spare_bytes(&self, available_bytes: u64) -> u64 {
        self.free_below(u64::MAX).min(self.free_on_disk(available_bytes))
    }

    /// How far apart to keep two copies. Padding is garbage, and where room is short compaction must gain from every commit.
    pub(super) fn apart_bytes(&self, spare_bytes: u64) -> u64 {
        let most_bytes = (spare_bytes / 32).min(self.budget.most_garbage_bytes(self.used_bytes) / 8);
        [self.disk.worst_fault_bytes(), self.disk.page_bytes(), SECTOR_BYTES]
            .into_iter()
            .find(|&bytes| bytes <= most_bytes)
            .unwrap_or(0)
    }

    /// Leaves an eighth of what the disk has, since the reserve must grow with the log.
    pub(super) fn free_on_disk(&self, available_bytes: u64) -> u64 {
        let in_flight = self.in_flight.as_ref().map_or(0, |batch| batch.bytes());
        let pending = self.pending.entry_bytes + self.summary.growth_bytes();
        (available_bytes / 8 * 7).saturating_sub(in_flight + pending + DISK_MARGIN_BYTES)
    }

    /// Part of the reserve stays for tombstones and compaction, which are what win the space back.
    pub(super) fn free_in_reserve(&self, reserve: Reserve) -> u64 {
        let in_flight = self.in_flight.as_ref().map_or(0, |batch| batch.bytes().saturating_sub(batch.retired_bytes));
        let eighths_kept = match reserve {
            Reserve::Bookkeeping => 6,
            Reserve::Settling => 5,
            Reserve::Freeing => 3,
        };
        // A store that opens short of its reserve can win that back only by freeing room, so it shares out what it has.
        let full_bytes = self.full_reserve_bytes();
        let shared_bytes = match reserve {
            Reserve::Bookkeeping => full_bytes,
            Reserve::Settling | Reserve::Freeing => self.peak_spare_bytes.clamp(full_bytes / 4, full_bytes),
        };
        let kept = shared_bytes / 8 * eighths_kept + in_flight + self.pending.entry_bytes;
        self.disk.available_bytes().saturating_add(self.disk.reserve_bytes()).saturating_sub(kept)
    }

    pub(super) fn full_reserve_bytes(&self) -> u64 {
        self.budget.reserve_bytes(self.segments.largest_bytes())
    }

    /// Whether there is garbage that is worth a commit of its own.
    pub(super) fn must_compact(&self) -> bool {
        let available_bytes = self.disk.available_bytes();
        let goal_bytes = self.garbage_goal_bytes(available_bytes);
        // That commit has padding of its own, which must not call for another.
        let margin_bytes = (goal_bytes / 3).max(2 * self.apart_bytes(self.spare_bytes(available_bytes)));
        (self.segments.garbage_bytes() > goal_bytes + margin_bytes || self.is_renewing(available_bytes))
            && !self.segments.choose(self.compaction_goal()).is_empty()
    }

    fn is_renewing(&self, available_bytes: u64) -> bool {
        self.segments.has_any_below(self.renew_below) && self.apart_bytes(self.spare_bytes(available_bytes)) > 0
    }

    /// Aims below the garbage that may stay, so that compaction mostly rides on commits that are made anyway.
    fn garbage_goal_bytes(&self, available_bytes: u64) -> u64 {
        let mut allowed = self.budget.garbage_bytes(self.used_bytes);
        if self.free_on_disk(available_bytes) < self.budget.segment_bytes(self.used_bytes) {
            allowed = allowed.min((self.used_bytes / 16).max(self.budget.floor_bytes / 4));
        }
        // Only compaction wins back what has been taken from the reserve, however little garbage there is.
        let reserve_bytes = self.full_reserve_bytes();
        let taken = reserve_bytes.saturating_sub(available_bytes.saturating_add(self.disk.reserve_bytes()));
        if taken > reserve_bytes / 8 {
            allowed = allowed.min(self.segments.garbage_bytes().saturating_sub(taken));
        }
        allowed / 4 * 3
    }

    pub(super) fn compaction_goal(&self) -> Goal {
        let (available, head) = (self.disk.available_bytes(), self.head.address.segment());
        let renew_below = if self.is_renewing(available) { self.renew_below } else { 0 };
        Goal {
            garbage_bytes: self.garbage_goal_bytes(available),
            copy_bytes: self.budget.max_segment_bytes(),
            disk_bytes: available
                .saturating_add(self.disk.reserve_bytes() / 4 * 3)
                .saturating_sub(self.pending.entry_bytes + self.pending.removed_records * PREPAID_BYTES),
            floor_bytes: self.budget.floor_bytes,
            renew_below: renew_below.max(head.saturating_sub(MOST_SEGMENTS_BEHIND)),
            head,
        }
    }
}
