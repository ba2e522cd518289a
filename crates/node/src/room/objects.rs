//! Room for [objects](crate::objects). One that is spare counts toward no level, and is evicted before it is in the way.

use embermesh_store::Full;
use embermesh_wire::object::Burden;

use super::{COPIES, Clearing, OWN, PASSING, Room};

/// A spare object is taken while it leaves the store under this level, and is evicted from [`OWN`] on.
const SPARE_OBJECTS: u64 = 76;

/// Why a node keeps an object. The first has the best right to room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenure {
    /// A stub from or for this node names it.
    Claimed,
    /// This node may be its second disk: it has met the issuer, or has promised to keep a stub.
    Guarded,
    Spare,
}

impl Room<'_> {
    pub fn fits_object(&self, tenure: Tenure, bytes: u64) -> bool {
        match tenure {
            Tenure::Claimed => self.fits(PASSING, bytes).is_ok(),
            // It may stay for weeks, so it must leave the room that messages in transit need.
            Tenure::Guarded => self.fits(COPIES, bytes).is_ok(),
            Tenure::Spare => self.is_really_under(SPARE_OBJECTS, bytes),
        }
    }

    /// Whether an object of this size would not fit at its member even if the store were empty.
    pub fn is_too_small_for(&self, bytes: u64) -> bool {
        bytes > self.share(PASSING)
    }

    /// It is light while the largest file that this node may be sent still fits.
    pub fn burden_of_guarding(&self, bytes: u64) -> Burden {
        let percent = bytes / self.share(1).max(1);
        if percent < PASSING - OWN { Burden::Light } else { Burden::Heavy(percent.min(100) as u8) }
    }

    /// What some parts of an object that does not fit may take, if those that are here take `held_bytes`. They leave as
    /// much for other objects.
    pub fn room_to_ferry(&self, held_bytes: u64) -> u64 {
        (self.share(SPARE_OBJECTS) + held_bytes)
            .saturating_sub(self.vault.store().used_bytes())
            .min(self.free_on_disk(SPARE_OBJECTS).unwrap_or(0).saturating_add(held_bytes))
            / 2
    }

    /// Whether `bytes` more leave the store under `level` with everything counted, and leave as much free on its disk.
    fn is_really_under(&self, level: u64, bytes: u64) -> bool {
        self.vault.store().used_bytes() + bytes <= self.share(level) && self.free_on_disk(level) >= Some(bytes)
    }

    /// How far the disk is under `level`, if it is.
    fn free_on_disk(&self, level: u64) -> Option<u64> {
        let store = self.vault.store();
        if store.limit() == Full::Cap {
            return Some(u64::MAX);
        }
        store.free_bytes().checked_sub(self.graded_bytes() / 100 * (100 - level))
    }
}

impl Clearing<'_> {
    /// Deletes spare objects, if the store is getting full or `needed` bytes must fit.
    pub fn evict_objects(&mut self, needed: u64) {
        while let Some(content) = self.io.vault.objects.next_to_evict(self.io.me)
            && !self.room().is_really_under(OWN, needed)
        {
            self.io.vault.remove_object(content);
            self.io.vault.objects.evicted.insert(content);
            // Only a commit gives the room back.
            self.io.vault.sync();
        }
    }
}
