//! The [errands](super::errands) that their issuers have called off. An issuer that is restored may send their tasks.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{NoRoom, Note, NoteSlot, Vault};
use embermesh_wire::control::CallOff;

use crate::io::Io;
use crate::keys::Digest;

/// Any node can send such word, so beyond this many only a post's is kept.
const MOST_FROM_ANYBODY: usize = 32;

#[derive(Clone, Debug)]
pub struct CalledOffNote {
    issuer: NodeId,
    errand: Digest,
    stamp: Stamp,
    lifetime_s: u32,
    /// How far the issuer's keys were revoked. After a further revocation, this may have been a captor's word.
    revoked: Option<u16>,
}
wire_struct!(CalledOffNote { issuer, errand, stamp, lifetime_s, revoked });

impl Note for CalledOffNote {
    const TAG: u8 = 144;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

#[derive(Default)]
pub struct CalledOff(BTreeMap<(NodeId, Digest), (CalledOffNote, NoteSlot)>);

impl CalledOff {
    pub fn insert(&mut self, note: CalledOffNote, slot: NoteSlot, vault: &mut Vault) {
        self.0.insert((note.issuer, note.errand), (note, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Word from before a revocation may be a captor's, so it bars no order that was given later. A `task` that a restored
    /// issuer has sent says for how long it was held.
    pub fn bars(&self, issuer: NodeId, errand: Digest, task: Stamp, held_s: Option<u32>, io: &Io) -> bool {
        let may_be_older = |((note, _), held_s): (&(CalledOffNote, _), u32)| {
            let (word, task) = io.clock.ages_together(note.stamp, task);
            !word.is_surely_older_than(task.plus(u64::from(held_s) * 1000))
        };
        self.contains(issuer, errand, io) || self.0.get(&(issuer, errand)).zip(held_s).is_some_and(may_be_older)
    }

    fn contains(&self, issuer: NodeId, errand: Digest, io: &Io) -> bool {
        self.0.get(&(issuer, errand)).is_some_and(|(note, _)| note.revoked == revoked(issuer, io))
    }

    pub fn hear(&mut self, issuer: NodeId, call: &CallOff, stamp: Stamp, io: &mut Io) -> Result<(), NoRoom> {
        let (errand, lifetime_s) = (call.errand, call.left_s);
        let has_room = io.keyring.is_post(issuer) || self.0.len() < MOST_FROM_ANYBODY;
        if has_room && lifetime_s > 0 && !self.contains(issuer, errand, io) {
            let note = CalledOffNote { issuer, errand, stamp, lifetime_s, revoked: revoked(issuer, io) };
            let slot = io.vault.write_note(&io.vault.permit_to_note(0)?, &note);
            self.insert(note, slot, io.vault);
        }
        Ok(())
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let over =
            self.0.extract_if(.., |_, (note, _)| clock.least_age(note.stamp).as_secs() >= note.lifetime_s.into());
        over.for_each(|(_, (_, slot))| vault.erase(slot));
    }
}

fn revoked(issuer: NodeId, io: &Io) -> Option<u16> {
    io.keyring.revocations().into_iter().find(|one| one.node == issuer).map(|one| one.up_to_generation)
}
