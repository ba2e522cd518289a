//! The way to another post may lead through this one, which then relays the messages for any post that it cannot deliver.
//!
//! Without the joint key, it cannot tell them from forgeries. Such a piece is *unchecked*, and neither the ledger nor the
//! application learns of it.

use embermesh_bundle::{FlowId, NodeId, Seq};
use embermesh_keyring::Keyring;
use embermesh_wire::Reason;
use embermesh_wire::piece::Piece;

use super::border::Destination;
use crate::flow::{Held, flows_to};
use crate::relay::ends::Unwelcome;

/// Whether a stored piece was checked as it came, or would pass now. Only one that passed is stored with its key.
fn is_proven(keyring: &mut Keyring, id: FlowId, piece: &Piece) -> bool {
    match piece.coding.is_encrypted {
        true => piece.coding.key.is_some(),
        false => keyring.is_genuine(&id, piece) || keyring.was_genuine_until_revoked(&id, piece),
    }
}

impl Destination<'_> {
    /// Takes a piece of a message that has no room here.
    pub(super) fn let_pass(&mut self, id: FlowId, seq: Seq) -> Option<()> {
        (self.clerk.room().passage(id) > 0).then(|| {
            self.clerk.io.flows.open(id).destination.passing.insert_one(seq);
            self.standstill.stay_full(self.clerk.io.now());
        })
    }

    /// Takes a piece that this post cannot check yet, if that may be for want of the joint key.
    pub(super) fn let_pass_unchecked(&mut self, id: FlowId, piece: &Piece) -> Result<(), Unwelcome> {
        let has_a_checked_copy = self
            .clerk
            .io
            .flows
            .get(&id)
            .is_some_and(|flow| flow.held().contains(piece.seq) && !flow.destination.unchecked.contains(piece.seq));
        let is_placed = self.clerk.books.ledgers.get(&id).is_some_and(|ledger| ledger.placed().contains(piece.seq));
        let room = self.clerk.room();
        if has_a_checked_copy
            || is_placed
            || !(self.clerk.io.keyring.lacks_joint_key() && piece.coding.key.is_none() && room.has_passage(id))
        {
            return Err(Unwelcome::NotYet);
        }
        if room.passage(id) == 0 {
            return Err(Reason::StoreFull.into());
        }
        let part = &mut self.clerk.io.flows.open(id).destination;
        part.passing.insert_one(piece.seq);
        part.unchecked.insert_one(piece.seq);
        Ok(())
    }

    pub(super) fn recover_unchecked(&mut self) {
        let io = &mut self.clerk.io;
        let ids = io.flows.range(flows_to(NodeId::ANY_POST)).map(|(&id, _)| id);
        for id in Vec::from_iter(ids.filter(|&id| io.keyring.is_for_me(id))) {
            let placed = self.clerk.books.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
            let flow = io.flows.open(id);
            let is_unchecked =
                |held: &&Held| io.vault.get_piece(held.record).is_some_and(|it| !is_proven(io.keyring, id, &it.piece));
            let unplaced = flow.held().without(&placed);
            flow.destination.unchecked = flow.among(&unplaced).filter(is_unchecked).map(|held| held.seq).collect();
            flow.destination.passing = flow.destination.unchecked.clone();
        }
    }
}
