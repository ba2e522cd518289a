//! What has been dropped from the quarantine on purpose, so that its keeper does not bring it back.
//!
//! It is remembered by its bytes, since a forgery can have a real message's id. Forgetting only lets it come again.

use std::collections::BTreeMap;

use embermesh_bundle::{Wire, wire_struct};
use embermesh_vault::{Note, NoteSlot, Vault};

use super::versions::PieceDigest;

const STORE_BYTES_A_PIECE: u64 = 1 << 10;
const MOST_PIECES: u64 = 1 << 18;
const PIECES_A_NOTE: usize = 32;

/// Some dropped pieces, each as a place and the digest that was last dropped there.
#[derive(Clone, Debug)]
pub struct Dropped {
    serial: u64,
    pieces: Vec<(PieceDigest, PieceDigest)>,
}
wire_struct!(Dropped { serial, pieces });

impl Note for Dropped {
    const TAG: u8 = 131;
}

#[derive(Default)]
pub struct DroppedPieces {
    notes: BTreeMap<u64, (Dropped, NoteSlot)>,
    /// For each place, the serial of the latest note that has it, and the digest there.
    latest: BTreeMap<PieceDigest, (u64, PieceDigest)>,
}

impl DroppedPieces {
    pub fn has(&self, place: PieceDigest, digest: PieceDigest) -> bool {
        self.latest.get(&place).is_some_and(|&(_, dropped)| dropped == digest)
    }

    /// Damage can bring back an older version of a note, and either is true.
    pub fn insert(&mut self, note: Dropped, slot: NoteSlot, vault: &mut Vault) {
        for &(place, digest) in &note.pieces {
            if self.latest.get(&place).is_none_or(|&(serial, _)| serial <= note.serial) {
                self.latest.insert(place, (note.serial, digest));
            }
        }
        self.notes.insert(note.serial, (note, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Dropping is what frees a full store, so this does not wait for room.
    pub fn add(&mut self, pieces: Vec<(PieceDigest, PieceDigest)>, vault: &mut Vault) {
        if pieces.is_empty() {
            return;
        }
        let (first_serial, mut all) = match self.notes.last_key_value() {
            Some((&serial, (note, _))) => (serial, note.pieces.clone()),
            None => (0, Vec::new()),
        };
        all.extend(pieces);
        let most_pieces = (vault.store().capacity_bytes() / STORE_BYTES_A_PIECE).min(MOST_PIECES) as usize;
        for (serial, pieces) in (first_serial..).zip(all.chunks(PIECES_A_NOTE)) {
            let note = Dropped { serial, pieces: pieces.to_vec() };
            let permit = vault.permit_to_note(note.to_bytes().len());
            let slot = permit.map(|permit| vault.write_note(&permit, &note)).unwrap_or_default();
            self.insert(note, slot, vault);
            while self.notes.len() > most_pieces.div_ceil(PIECES_A_NOTE) + 1 {
                self.forget_oldest(vault);
            }
        }
    }

    fn forget_oldest(&mut self, vault: &mut Vault) {
        let Some((serial, (note, slot))) = self.notes.pop_first() else { return };
        vault.erase(slot);
        for (place, _) in note.pieces {
            if self.latest.get(&place).is_some_and(|&(latest, _)| latest == serial) {
                self.latest.remove(&place);
            }
        }
    }
}
