//! The objects that a neighbour has needed when this node could not fetch them. A carrier that restarts between an island
//! and the nearest copy would otherwise never bring one.

use std::collections::BTreeMap;

use embermesh_bundle::wire_struct;
use embermesh_vault::{Note, NoteSlot, Vault};
use embermesh_wire::object::Content;

#[derive(Clone, Debug)]
pub struct DemandNote {
    content: Content,
    /// The part with which the next load begins, if only some fit.
    load_from: Option<u64>,
}
wire_struct!(DemandNote { content, load_from });

impl Note for DemandNote {
    const TAG: u8 = 212;
}

#[derive(Default)]
pub struct Demands(BTreeMap<Content, (Option<u64>, NoteSlot)>);

impl Demands {
    pub fn recover(&mut self, note: DemandNote, slot: NoteSlot, vault: &mut Vault) {
        self.0.insert(note.content, (note.load_from, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    pub fn contents(&self) -> impl Iterator<Item = Content> {
        self.0.keys().copied()
    }

    pub fn contains(&self, content: Content) -> bool {
        self.0.contains_key(&content)
    }

    pub fn load_from(&self, content: Content) -> Option<u64> {
        self.0.get(&content)?.0
    }

    pub fn note(&mut self, content: Content, load_from: Option<u64>, vault: &mut Vault) {
        if (!self.contains(content) || load_from.is_some() && load_from != self.load_from(content))
            && let Ok(permit) = vault.permit_to_note(0)
        {
            let note = DemandNote { content, load_from };
            let slot = vault.write_note(&permit, &note);
            self.recover(note, slot, vault);
            vault.sync();
        }
    }

    pub fn retain(&mut self, stays: impl Fn(&Content) -> bool, vault: &mut Vault) {
        self.0.extract_if(.., |content, _| !stays(content)).for_each(|(_, (_, slot))| vault.erase(slot));
    }
}
