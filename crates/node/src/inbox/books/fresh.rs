//! Posts' files that are older than this node's loss of a disk, and that it has first handed over since.
//!
//! A task that waits for such a file cannot have been sent before the loss.

use embermesh_bundle::{MessageId, Wire, wire_struct};
use embermesh_vault::{Note, NoteSlot, Vault};

/// To forget one only leaves its task in doubt.
const MOST_FILES: usize = 32;

#[derive(Clone, Debug, Default)]
pub struct FreshFilesNote(Vec<MessageId>);
wire_struct!(FreshFilesNote { 0 });

impl Note for FreshFilesNote {
    const TAG: u8 = 143;
}

#[derive(Default)]
pub struct FreshFiles(FreshFilesNote, NoteSlot);

impl FreshFiles {
    pub fn recover(&mut self, note: FreshFilesNote, slot: NoteSlot, vault: &mut Vault) {
        vault.erase(std::mem::replace(self, Self(note, slot)).1);
    }

    pub fn contains(&self, file: MessageId) -> bool {
        self.0.0.contains(&file)
    }

    pub fn add(&mut self, file: MessageId, vault: &mut Vault) {
        let Self(note, slot) = self;
        note.0.insert(0, file);
        note.0.truncate(MOST_FILES);
        if let Ok(permit) = vault.permit_to_note(note.to_bytes().len()) {
            vault.rewrite_note(&permit, slot, &*note);
        }
    }

    pub fn forget(&mut self, vault: &mut Vault) {
        vault.erase(std::mem::take(self).1);
    }
}
