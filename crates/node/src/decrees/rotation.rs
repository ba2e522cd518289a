//! A node's own pieces that a mirror has given back are known only by their seals, and a revocation would drop them. So
//! the first start with new keys on the same disk seals them again.
//!
//! A successor never ran on its disk with the old keys. What it is given under them may be a captor's, and stays as it is.

use embermesh_bundle::{FlowId, Wire, wire_struct};
use embermesh_store::Full;
use embermesh_trust::Generations;
use embermesh_vault::{Note, NoteSlot, Origin, StoredPiece};
use embermesh_wire::piece::Piece;

use super::Registrar;
use crate::common::Common;
use crate::flow::Held;

/// The generation of the keys that the node last ran with. There is none for the first.
#[derive(Clone, Debug)]
pub struct GenerationNote(pub u16);
wire_struct!(GenerationNote { 0 });

impl Note for GenerationNote {
    const TAG: u8 = 111;
}

/// The keys of posts that the node first ran with on this disk. There is none if no post had been rotated by then.
///
/// Later credentials can list keys that a post has yet to be given, so after a refusal the node falls back as far as these.
#[derive(Clone, Debug)]
pub struct FirstKeysNote(pub Generations);
wire_struct!(FirstKeysNote { 0 });

impl Note for FirstKeysNote {
    const TAG: u8 = 117;
}

impl Registrar<'_> {
    /// For a disk that has no [`FirstKeysNote`]. A new one has missed the decrees of past rotations, so it takes the newest keys.
    pub fn settle_first_keys(&mut self, would_have_note: bool) {
        let note = FirstKeysNote(self.common.keyring.first_keys().clone());
        if would_have_note {
            self.common.keyring.keep_to(Generations::default());
        } else if note.0 != Generations::default()
            && let Ok(permit) = self.common.vault.permit_to_free(note.to_bytes().len())
        {
            self.common.vault.write_note(&permit, &note);
        }
    }

    pub fn recover_generation(&mut self, generation: u16, slot: NoteSlot) {
        let (known, kept) = &mut self.decrees.generation;
        *known = generation.max(*known);
        self.common.vault.erase(std::mem::replace(kept, slot));
    }

    /// Which pieces are its own is decided now, since the revocation may come before all have their new seals.
    pub(super) fn take_up_new_keys(&mut self) {
        let Common { flows, vault, keyring, me, .. } = self.common;
        let used_here = self.decrees.generation.0..keyring.me().generation;
        if used_here.is_empty() {
            return;
        }
        let own = flows.iter().filter(|(id, _)| id.source == *me);
        let pieces = own.flat_map(|(&id, flow)| flow.all().map(move |&held| (id, held)));
        let returned = pieces.filter(|(_, held)| held.origin == Origin::Received);
        let was_sealed_here = |(id, held): &(FlowId, Held)| {
            vault.get_piece(held.record).is_some_and(|StoredPiece { piece, .. }| {
                keyring.sources_generation(id, &piece).is_some_and(|one| used_here.contains(&one))
                    && keyring.is_own(id, &piece)
            })
        };
        self.decrees.to_reseal = Some(returned.filter(was_sealed_here).collect());
        self.reseal_returned();
    }

    /// Writes as many as there is room for. The next commit frees their old records, and so makes room for more.
    pub(super) fn reseal_returned(&mut self) {
        let Some(mut left) = self.decrees.to_reseal.take() else { return };
        while left.pop_if(|&mut (id, held)| self.store_resealed(id, held).is_ok()).is_some() {
            self.common.vault.sync();
        }
        match self.common.vault.permit_to_free(8) {
            Ok(permit) if left.is_empty() => {
                let (generation, slot) = &mut self.decrees.generation;
                *generation = self.common.keyring.me().generation;
                self.common.vault.rewrite_note(&permit, slot, &GenerationNote(*generation));
            }
            _ => self.decrees.to_reseal = Some(left),
        }
    }

    fn store_resealed(&mut self, id: FlowId, chosen: Held) -> Result<(), Full> {
        let present = self.common.flows.get(&id).and_then(|flow| flow.get(chosen.seq));
        let Some(&held) = present.filter(|held| held.record == chosen.record) else { return Ok(()) };
        let Some(StoredPiece { piece: Piece { seq, head, travel, coding, sealed }, .. }) =
            self.common.vault.get_piece(held.record)
        else {
            return Ok(());
        };
        let (sealed, mut buffer) = (sealed.to_vec(), Vec::new());
        let piece = self.common.keyring.reseal(&id, Piece { seq, head, travel, coding, sealed: &sealed }, &mut buffer);
        let stored = StoredPiece { flow: id, stamp: held.stamp, origin: held.origin, piece };
        let (record, bytes) = self.common.vault.put_piece(&stored)?;
        let old = self.common.flow_mut(id).holdings.replace(Held::new(&stored, record, bytes));
        old.into_iter().for_each(|old| self.common.vault.remove(old));
        Ok(())
    }
}
