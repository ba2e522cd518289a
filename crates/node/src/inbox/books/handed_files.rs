//! The files that this disk has handed over, and that a task may yet wait for.
//!
//! A ledger lists only its last few deliveries, and every group's file is a stretch of its own. An older one may have
//! expired, or gone to a disk that is lost, and a task that waits for it must not run on a guess.

use embermesh_bundle::{FlowId, MessageId, Ranges, Wire, wire_struct};
use embermesh_keyring::Keyring;
use embermesh_vault::{Note, NoteSlot, Vault};

/// That is over 4,000 files of one start of an issuer, or about 700 if each is of another.
const MOST_BYTES: u64 = 16 << 10;
/// A store of under 1 MB has fewer.
const STORE_PARTS: u64 = 64;

/// The flow with the latest delivery comes last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HandedFilesNote(Vec<(FlowId, Ranges)>);
wire_struct!(HandedFilesNote { 0 });

impl Note for HandedFilesNote {
    const TAG: u8 = 146;
}

#[derive(Default)]
pub struct HandedFiles(HandedFilesNote, NoteSlot);

impl HandedFiles {
    pub fn recover(&mut self, note: HandedFilesNote, slot: NoteSlot, vault: &mut Vault) {
        vault.erase(std::mem::replace(self, Self(note, slot)).1);
    }

    pub fn contains(&self, file: MessageId) -> bool {
        self.0.0.iter().any(|(flow, pieces)| *flow == file.flow && pieces.contains(file.seq))
    }

    pub fn add(&mut self, id: FlowId, delivered: &Ranges, keyring: &Keyring, vault: &mut Vault) {
        let Self(note, slot) = self;
        let known = note.0.iter().find(|(flow, _)| *flow == id).map(|(_, pieces)| pieces.clone()).unwrap_or_default();
        if delivered.without(&known).is_empty() {
            return;
        }
        note.0.retain(|(flow, _)| *flow != id);
        note.0.push((id, known.union(delivered)));
        let most_bytes = MOST_BYTES.min(vault.store().capacity_bytes() / STORE_PARTS) as usize;
        while note.to_bytes().len() > most_bytes {
            // Any node can send a device files, and must not push out a post's.
            let oldest = note.0.iter().position(|(flow, _)| !keyring.is_post(flow.source)).unwrap_or(0);
            note.0[oldest].1.split_lowest(1);
            note.0.retain(|(_, pieces)| !pieces.is_empty());
        }
        if let Ok(permit) = vault.permit_to_note(note.to_bytes().len()) {
            vault.rewrite_note(&permit, slot, &*note);
        }
    }
}
