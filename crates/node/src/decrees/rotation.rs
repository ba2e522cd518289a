//! A node's own pieces that a mirror has given back are known only by their seals, and a revocation would drop them. So
//! the first start with new keys on the same disk seals them again.
//!
//! A successor never ran on its disk with the old keys. What it is given under them may be a captor's, and stays as it is.

use embermesh_bundle::{FlowId, wire_struct};
use embermesh_store::Full;
use embermesh_vault::{Note, NoteSlot, Origin, StoredPiece};
use embermesh_wire::piece::Piece;

use super::Registrar;
use crate::flow::Held;

/// The generation of the keys that the node last ran with. There is none for the first.
#[derive(Clone, Debug)]
pub struct GenerationNote(pub u16);
wire_struct!(GenerationNote { 0 });

impl Note for GenerationNote {
    const TAG: u8 = 111;
}

impl Registrar<'_> {
    pub fn recover_generation(&mut self, generation: u16, slot: NoteSlot) {
        let (known, kept) = &mut self.decrees.generation;
        *known = generation.max(*known);
        self.common.vault.erase(std::mem::replace(kept, slot));
    }

    /// What finds no room is left for the next start.
    pub(super) fn take_up_new_keys(&mut self) {
        let generation = self.common.keyring.me().generation;
        if generation <= self.decrees.generation.0 {
            return;
        }
        let own = self.common.flows.iter().filter(|(id, _)| id.source == self.common.me);
        let pieces = own.flat_map(|(&id, flow)| flow.all().map(move |&held| (id, held)));
        let returned: Vec<_> = pieces.filter(|(_, held)| held.origin == Origin::Received).collect();
        if returned.into_iter().all(|(id, held)| self.store_resealed(id, held).is_ok())
            && let Ok(permit) = self.common.vault.permit_to_free(8)
        {
            self.decrees.generation.0 = generation;
            self.common.vault.rewrite_note(&permit, &mut self.decrees.generation.1, &GenerationNote(generation));
        }
    }

    fn store_resealed(&mut self, id: FlowId, held: Held) -> Result<(), Full> {
        let Some(StoredPiece { piece: Piece { seq, head, travel, coding, sealed }, .. }) =
            self.common.vault.get_piece(held.record)
        else {
            return Ok(());
        };
        let (sealed, mut buffer) = (sealed.to_vec(), Vec::new());
        let piece = Piece { seq, head, travel, coding, sealed: &sealed };
        let used_here = self.decrees.generation.0..self.common.keyring.me().generation;
        let was_used_here =
            self.common.keyring.sources_generation(&id, &piece).is_some_and(|one| used_here.contains(&one));
        if was_used_here && self.common.keyring.is_own(&id, &piece) {
            let piece = self.common.keyring.reseal(&id, piece, &mut buffer);
            let stored = StoredPiece { flow: id, stamp: held.stamp, origin: held.origin, piece };
            let (record, bytes) = self.common.vault.put_piece(&stored)?;
            let old = self.common.flow_mut(id).holdings.replace(Held::new(&stored, record, bytes));
            old.into_iter().for_each(|old| self.common.vault.remove(old));
        }
        Ok(())
    }
}
