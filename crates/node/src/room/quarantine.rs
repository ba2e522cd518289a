//! Room for the [quarantine](crate::decrees::Quarantine). A captor can fill it, so it gets a small share.

use std::ops::{Add, Sub};

use embermesh_store::Full;

use super::memory::RECORD_BYTES;
use super::{IN_TRANSIT, Room};

/// In percent of the store, and of the budget of memory.
const QUARANTINE_SHARE: u64 = 10;

/// What some pieces take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub bytes: u64,
    pub pieces: u64,
}

impl Add for Footprint {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, pieces: self.pieces + other.pieces }
    }
}

impl Sub for Footprint {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { bytes: self.bytes - other.bytes, pieces: self.pieces - other.pieces }
    }
}

impl Room<'_> {
    /// Whether a quarantine that holds `all` may take `more` from a source that has `its_own` there. A source leaves as
    /// much free as it takes, so one captured key cannot shut out the others.
    pub fn is_within_quarantine_share(&self, all: Footprint, its_own: Footprint, more: Footprint) -> bool {
        let (store, needed) = (self.vault.store(), all + more + its_own + more);
        // A disk can be short of room before the cap is.
        let on_the_disk = if store.limit() == Full::Disk { (store.free_bytes() + all.bytes) / 4 } else { u64::MAX };
        needed.bytes <= self.share(QUARANTINE_SHARE).min(on_the_disk)
            && needed.pieces * RECORD_BYTES <= self.memory_bytes / 100 * QUARANTINE_SHARE
    }

    /// The quarantine stops growing before any message for this node, or of its own, would be refused.
    pub fn may_grow_quarantine(&self, bytes: u64) -> bool {
        self.fits(IN_TRANSIT, bytes).is_ok()
    }
}
