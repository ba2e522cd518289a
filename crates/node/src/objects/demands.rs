//! The objects that a neighbour has needed when this node could not fetch them. A carrier that restarts between an island
//! and the nearest copy would otherwise never bring one.

use std::collections::BTreeMap;

use embermesh_bundle::wire_struct;
use embermesh_vault::{Note, NoteSlot, Vault};
use embermesh_wire::object::Content;

#[derive(Clone, Debug)]
pub struct DemandNote(Content);
wire_struct!(DemandNote { 0 });

impl Note for DemandNote {
    const TAG: u8 = 212;
}

#[derive(Default)]
pub struct Demands(BTreeMap<Content, NoteSlot>);

impl Demands {
    pub fn recover(&mut self, DemandNote(content): DemandNote, slot: NoteSlot, vault: &mut Vault) {
        self.0.insert(content, slot).into_iter().for_each(|slot| vault.erase(slot));
    }

    pub fn contents(&self) -> impl Iterator<Item = Content> {
        self.0.keys().copied()
    }

    pub fn contains(&self, content: Content) -> bool {
        self.0.contains_key(&content)
    }

    pub fn note(&mut self, content: Content, vault: &mut Vault) {
        if !self.contains(content)
            && let Ok(permit) = vault.permit_to_note(0)
        {
            self.0.insert(content, vault.write_note(&permit, &DemandNote(content)));
            vault.sync();
        }
    }

    pub fn retain(&mut self, stays: impl Fn(&Content) -> bool, vault: &mut Vault) {
        self.0.extract_if(.., |content, _| !stays(content)).for_each(|(_, slot)| vault.erase(slot));
    }
}
