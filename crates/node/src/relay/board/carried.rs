//! A notice that has yet to reach its source is stored, since its carrier may be switched off on the way.
//!
//! Nothing waits for this, and pieces are released whether or not it fits. A notice that is lost costs another trip.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Wire, wire_struct};
use embermesh_store::RECORD_OVERHEAD;
use embermesh_vault::{Note, NoteSlot, Vault};
use embermesh_wire::SharedNotice;

use super::{NoticeBoard, Pinned};
use crate::common::Common;
use crate::relay::ends::Ends;

/// The notices of this long share a sync.
const SAVED_WITHIN: Duration = Duration::from_secs(2);

/// Another's notice, on its way to its source.
#[derive(Clone, Debug)]
pub struct CarriedNote {
    pub serial: u64,
    pub notice: SharedNotice,
}
wire_struct!(CarriedNote { serial, notice });

impl Note for CarriedNote {
    const TAG: u8 = 106;
}

struct Saved {
    /// The lowest makes way first.
    serial: u64,
    bytes: u64,
    slot: NoteSlot,
}

#[derive(Default)]
pub(super) struct Carried {
    stored: BTreeMap<FlowId, Saved>,
    bytes: u64,
    next_serial: u64,
    save_at: Option<Instant>,
}

impl Carried {
    pub fn save_soon(&mut self, now: Instant) {
        self.save_at.get_or_insert(now + SAVED_WITHIN);
    }

    pub fn is_empty(&self) -> bool {
        self.stored.is_empty()
    }

    fn insert(&mut self, id: FlowId, stored: Saved, vault: &mut Vault) {
        self.erase(id, vault);
        self.bytes += stored.bytes;
        self.next_serial = self.next_serial.max(stored.serial + 1);
        self.stored.insert(id, stored);
    }

    fn erase(&mut self, id: FlowId, vault: &mut Vault) {
        if let Some(stored) = self.stored.remove(&id) {
            self.bytes -= stored.bytes;
            vault.erase(stored.slot);
        }
    }

    fn trim(&mut self, most_bytes: u64, vault: &mut Vault) {
        if self.bytes > most_bytes {
            let mut by_age: Vec<_> = self.stored.iter().map(|(&id, stored)| (stored.serial, id)).collect();
            by_age.sort_unstable();
            for (_, id) in by_age {
                if self.bytes > most_bytes {
                    self.erase(id, vault);
                }
            }
        }
    }
}

/// What a notice takes in the two copies of its note.
fn stored_bytes(notice: &SharedNotice) -> u64 {
    2 * (notice.to_bytes().len() as u64 + size_of::<u64>() as u64 + RECORD_OVERHEAD)
}

impl NoticeBoard {
    pub fn save_due_at(&self) -> Option<Instant> {
        self.carried.save_at
    }

    /// Brings the disk into line with the board.
    pub fn save(&mut self, common: &mut Common, ends: &dyn Ends) {
        let most_bytes = ends.room(common).room_for_notices();
        self.carried.save_at = None;
        let is_over = |id: &FlowId| !self.by_flow.get(id).is_some_and(|pinned| pinned.is_carried);
        let over: Vec<_> = self.carried.stored.keys().copied().filter(is_over).collect();
        over.into_iter().for_each(|id| self.carried.erase(id, &mut common.vault));
        self.carried.trim(most_bytes, &mut common.vault);
        let unsaved: Vec<_> = self.by_flow.iter().filter(|(_, one)| one.is_unsaved).map(|(&id, _)| id).collect();
        for id in unsaved {
            let notice = self.by_flow[&id].notice.notice().clone();
            let bytes = stored_bytes(&notice);
            let Ok(permit) = ends.room(common).permit_for_notice(bytes) else { continue };
            let serial = self.carried.next_serial;
            let slot = common.vault.write_note(&permit, &CarriedNote { serial, notice });
            self.carried.insert(id, Saved { serial, bytes, slot }, &mut common.vault);
            self.by_flow.entry(id).and_modify(|pinned| pinned.is_unsaved = false);
            common.vault.sync();
        }
        self.carried.trim(most_bytes, &mut common.vault);
    }

    /// The revoked keys must have been recovered first.
    pub fn recover(&mut self, common: &mut Common, serial: u64, notice: &SharedNotice, slot: NoteSlot) {
        let (id, now) = (notice.0.flow, common.clock.now());
        let is_latest = self.carried.stored.get(&id).is_none_or(|other| other.serial < serial);
        let Some(verified) = common.keyring.verify_notice(notice).filter(|_| is_latest) else {
            return common.vault.erase(slot);
        };
        self.carried.insert(id, Saved { serial, bytes: stored_bytes(notice), slot }, &mut common.vault);
        // Nothing says how long the node was off, so its doubts are stale.
        let pinned = Pinned { is_carried: true, doubts_until: Instant::ZERO, ..Pinned::new(verified, now) };
        if self.by_flow.insert(id, pinned).is_none() {
            self.oldest_first.push_back(id);
        }
    }
}
