//! What has been dropped from the quarantine on purpose, so that its keeper does not bring it back.
//!
//! It is remembered by its bytes, since a forgery can have a real message's id. Forgetting only lets it come again.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, MessageId, Seq, Wire, wire_struct};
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
    /// The last of their messages in each flow.
    last: Vec<MessageId>,
}
wire_struct!(Dropped { serial, pieces, last });

impl Note for Dropped {
    const TAG: u8 = 131;
}

#[derive(Default)]
pub struct DroppedPieces {
    notes: BTreeMap<u64, (Dropped, NoteSlot)>,
    /// For each place, the serial of the latest note that has it, and the digest there.
    latest: BTreeMap<PieceDigest, (u64, PieceDigest)>,
    /// The last dropped message of each flow that the notes name.
    last: BTreeMap<FlowId, Seq>,
}

impl DroppedPieces {
    pub fn has(&self, place: PieceDigest, digest: PieceDigest) -> bool {
        self.latest.get(&place).is_some_and(|&(_, dropped)| dropped == digest)
    }

    pub fn may_have_forgotten(&self, id: MessageId) -> bool {
        !self.notes.contains_key(&0) && self.last.get(&id.flow).is_some_and(|&last| id.seq <= last)
    }

    /// Damage can bring back an older version of a note, and either is true.
    pub fn insert(&mut self, note: Dropped, slot: NoteSlot, vault: &mut Vault) {
        for &(place, digest) in &note.pieces {
            if self.latest.get(&place).is_none_or(|&(serial, _)| serial <= note.serial) {
                self.latest.insert(place, (note.serial, digest));
            }
        }
        raise(&mut self.last, &note.last);
        self.notes.insert(note.serial, (note, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Dropping is what frees a full store, so this does not wait for room.
    pub fn add(&mut self, mut pieces: &[(MessageId, (PieceDigest, PieceDigest))], vault: &mut Vault) {
        let most_pieces = (vault.store().capacity_bytes() / STORE_BYTES_A_PIECE).min(MOST_PIECES) as usize;
        while !pieces.is_empty() {
            let mut note = self.note_with_room();
            let (these, rest) = pieces.split_at(pieces.len().min(PIECES_A_NOTE - note.pieces.len()));
            pieces = rest;
            note.pieces.extend(these.iter().map(|&(_, piece)| piece));
            note.last.extend(these.iter().map(|&(id, _)| id));
            note.last.sort_by(|one, other| other.cmp(one));
            note.last.dedup_by_key(|id| id.flow);
            let permit = vault.permit_to_note(note.to_bytes().len());
            let slot = permit.map(|permit| vault.write_note(&permit, &note)).unwrap_or_default();
            self.insert(note, slot, vault);
            while self.notes.len() > most_pieces.div_ceil(PIECES_A_NOTE) + 1 {
                self.forget_oldest(vault);
            }
        }
        self.last.clear();
        self.notes.values().for_each(|(note, _)| raise(&mut self.last, &note.last));
    }

    fn note_with_room(&self) -> Dropped {
        match self.notes.values().next_back().map(|(note, _)| note) {
            Some(note) if note.pieces.len() < PIECES_A_NOTE => note.clone(),
            full => Dropped { serial: full.map_or(0, |note| note.serial + 1), pieces: Vec::new(), last: Vec::new() },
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

fn raise(last: &mut BTreeMap<FlowId, Seq>, ids: &[MessageId]) {
    for id in ids {
        let seq = last.entry(id.flow).or_default();
        *seq = id.seq.max(*seq);
    }
}
