//! The *errands* on which tasks have come here. An errand is the digest of a task's key.
//!
//! A post that is restored whole looks to itself as if it had only restarted, and sends a task that it was holding again
//! under a new id. Only the device can know better.

use std::collections::BTreeMap;

use embermesh_bundle::{MessageId, NodeId, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};

use crate::flow::Held;
use crate::keys::Digest;

/// The task that had its turn on an errand. It is remembered for its lifetime, as its issuer remembers the key.
#[derive(Clone, Debug)]
pub struct ErrandNote {
    errand: Digest,
    task: MessageId,
    stamp: Stamp,
    lifetime_ms: u32,
}
wire_struct!(ErrandNote { errand, task, stamp, lifetime_ms });

impl Note for ErrandNote {
    const TAG: u8 = 140;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

#[derive(Default)]
pub struct Errands(BTreeMap<(NodeId, Digest), (ErrandNote, NoteSlot)>);

impl Errands {
    pub fn insert(&mut self, note: ErrandNote, slot: NoteSlot, vault: &mut Vault) {
        let displaced = self.0.insert((note.task.flow.source, note.errand), (note, slot));
        displaced.into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Whether another task has had its turn on the same errand.
    pub fn is_repeat(&self, errand: Digest, task: MessageId) -> bool {
        self.0.get(&(task.flow.source, errand)).is_some_and(|(note, _)| note.task != task)
    }

    pub fn note_turn(&mut self, errand: Digest, task: MessageId, first: &Held, permit: &Permit, vault: &mut Vault) {
        let note = ErrandNote { errand, task, stamp: first.stamp, lifetime_ms: first.lifetime_ms };
        let slot = vault.write_note(permit, &note);
        self.insert(note, slot, vault);
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let over = self.0.extract_if(.., |_, (note, _)| clock.age(note.stamp).least >= note.lifetime_ms.into());
        over.for_each(|(_, (_, slot))| vault.erase(slot));
    }
}
