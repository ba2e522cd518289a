//! How the cap is shared out, so that the store can always remove and compact without passing it.
//!
//! | share | for |
//! | --- | --- |
//! | 80% | live records, with their headers and their future tombstones, and the annex of the summary |
//! | up to 1/16 | the copies that one commit makes before it deletes their originals |
//! | up to 1/32 | the reserve against a full disk |
//! | 1/64 | the marks and spare tombstones of the commit in flight |
//! | 9% or more | garbage: removed records, tombstones and old marks. Steps that free room may borrow 1/32 of the cap from it |
//!
//! The shares for copies and marks are idle between commits, so the reserve may hold those too. Its own share alone
//! would not take the copies of one segment.

use super::summary::MOST_NOTED_BYTES;
use crate::disk::{MOST_ECHO_BYTES, SMALL_FILES_BYTES};

/// Below this, the fixed costs of a commit outweigh what compaction can gain.
pub const MIN_CAP_BYTES: u64 = 96 << 10;

const ECHO_FROM_CAP_BYTES: u64 = 1_000_000;

/// Bounds the work of one compaction, and the memory that recovery needs.
const MAX_SEGMENT_BYTES: u64 = 8 << 20;

/// A commit this large may go to one segment, however small the store, rather than pay for several syncs.
const WHOLE_COMMIT_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    cap_bytes: u64,
    /// The smallest that a segment is meant to be.
    pub floor_bytes: u64,
}

impl Budget {
    pub fn new(cap_bytes: u64, floor_bytes: u64) -> Self {
        let budget = Self { cap_bytes, floor_bytes };
        Self { floor_bytes: floor_bytes.min(budget.roll_bytes()), ..budget }
    }

    pub fn capacity_bytes(self) -> u64 {
        self.cap_bytes - self.cap_bytes / 5
    }

    /// What steps that free room may add to a store that is at its capacity.
    pub fn overdraft_bytes(self) -> u64 {
        self.cap_bytes / 32
    }

    /// Whether records of `used_bytes` leave too little for the steps that would remove them.
    pub fn is_exceeded_by(self, used_bytes: u64) -> bool {
        used_bytes > self.capacity_bytes() + self.overdraft_bytes() / 2
    }

    /// The budget of a cap that records of `used_bytes` would leave some room under.
    pub fn stretched_to(self, used_bytes: u64) -> Self {
        Self { cap_bytes: self.cap_bytes.max(used_bytes / 2 * 3), ..self }
    }

    /// Follows the records down, until they are well within `limit`.
    pub fn narrowed(self, limit: Self, used_bytes: u64) -> Self {
        if used_bytes <= limit.capacity_bytes() / 16 * 15 {
            return limit;
        }
        Self { cap_bytes: self.cap_bytes.min(limit.stretched_to(used_bytes).cap_bytes), ..limit }
    }

    /// No segment is longer, unless it holds a single record.
    pub fn max_segment_bytes(self) -> u64 {
        (self.cap_bytes / 16).min(MAX_SEGMENT_BYTES)
    }

    /// The length at which a commit ends its segment. It grows with use, to keep both files and garbage few.
    pub fn segment_bytes(self, used_bytes: u64) -> u64 {
        (used_bytes / 32).clamp(self.floor_bytes, self.roll_bytes())
    }

    /// The length at which a commit is split. A segment that is large for its disk could not be compacted on it.
    pub fn split_bytes(self, used_bytes: u64, available_bytes: u64) -> u64 {
        (available_bytes / 16)
            .min(WHOLE_COMMIT_BYTES)
            .max(self.segment_bytes(used_bytes) / 7 * 8)
            .min(self.max_segment_bytes())
    }

    /// Enough to compact any segment on a full disk, and as much again for tombstones.
    pub fn reserve_bytes(self, largest_segment_bytes: u64) -> u64 {
        // It moves in steps, so that most commits leave it alone.
        let steps = (2 * largest_segment_bytes / self.floor_bytes).max(2);
        (steps * self.floor_bytes).min(self.left_beside(self.log_bytes()))
    }

    /// What the reserve may hold while the segments and the annex add up to `files_bytes`. The folder's small files come out of it.
    pub fn left_beside(self, files_bytes: u64) -> u64 {
        self.cap_bytes - files_bytes.min(self.files_bytes()) - SMALL_FILES_BYTES - self.noted_bytes()
    }

    /// The room for an echo and the first lines of the summary. The annex follows it.
    pub fn noted_bytes(self) -> u64 {
        self.echo_bytes().max(MOST_NOTED_BYTES)
    }

    /// The room for an [echo](super::echo), which a small cap cannot spare.
    pub fn echo_bytes(self) -> u64 {
        if self.cap_bytes >= ECHO_FROM_CAP_BYTES { MOST_ECHO_BYTES } else { 0 }
    }

    /// What the segments may add up to, at any moment.
    pub fn files_bytes(self) -> u64 {
        self.cap_bytes - self.max_reserve_bytes()
    }

    /// What the log may hold between commits, counting the pending records and a tombstone for every record.
    pub fn log_bytes(self) -> u64 {
        self.files_bytes() - self.max_segment_bytes() - self.marks_bytes()
    }

    pub fn marks_bytes(self) -> u64 {
        self.cap_bytes / 64
    }

    /// The garbage that may stay. It shrinks as the store empties.
    pub fn garbage_bytes(self, used_bytes: u64) -> u64 {
        (used_bytes / 2).max(self.floor_bytes * 2).min(self.most_garbage_bytes(used_bytes))
    }

    /// More would take from the records' share.
    pub fn most_garbage_bytes(self, used_bytes: u64) -> u64 {
        let for_records = self.capacity_bytes().max(used_bytes.min(self.capacity_bytes()) + self.overdraft_bytes());
        self.log_bytes() - for_records
    }

    /// Short of the limit, so that a small commit is never split over two files.
    fn roll_bytes(self) -> u64 {
        self.max_segment_bytes() / 8 * 7
    }

    fn max_reserve_bytes(self) -> u64 {
        (self.cap_bytes / 32).min(2 * MAX_SEGMENT_BYTES)
    }
}
