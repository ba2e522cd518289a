//! A full destination asks for readings and alerts that it will refuse, so that its post can look at them once.

use embermesh_bundle::{FlowId, NodeId, PIECE_BYTES, Ranges};
use embermesh_wire::{Answer, Offer, Purpose, RunHeader, RunReader, Terms};

use super::receive::Taker;
use crate::room::Arrival;

impl Taker<'_> {
    /// Returns the part of the offer that has yet to be answered.
    pub(super) fn ask_for_glimpses(&mut self, from: NodeId, mut offer: Offer) -> Option<Offer> {
        if !self.may_glimpse(offer.terms) {
            return Some(offer);
        }
        let bytes_each = u64::from(offer.bytes) / offer.pieces.count().max(1);
        let wanted = self.shut_out_unseen(offer.terms.flow, &offer.pieces, bytes_each);
        if wanted.is_empty() {
            return Some(offer);
        }
        offer.pieces.subtract(&wanted);
        let rest_bytes = (bytes_each * offer.pieces.count()) as u32;
        let offered_bytes = std::mem::replace(&mut offer.bytes, rest_bytes) - rest_bytes;
        self.send_answer(from, Answer { wanted, offered_bytes, ..Answer::new(offer.terms) });
        Some(offer).filter(|rest| !rest.pieces.is_empty())
    }

    /// The run is heard afterwards like any other.
    pub(super) fn glimpse_run(&mut self, header: &RunHeader, mut run: RunReader) {
        if !self.may_glimpse(header.terms) {
            return;
        }
        let (id, transit_ms) = (header.terms.flow, self.common.now().as_millis().saturating_sub(header.takers_ms));
        while let Ok(Some((mut piece, mut age))) = run.next_piece() {
            let one = Ranges::from(piece.seq..piece.seq.saturating_add(1));
            if !self.shut_out_unseen(id, &one, piece.sealed.len() as u64).is_empty() {
                age.most = age.most.saturating_add(transit_ms);
                self.common.keyring.find_key(&id, &mut piece);
                self.ends.glimpse(self.common, id, &piece, age);
            }
        }
    }

    fn may_glimpse(&self, Terms { flow: id, purpose, .. }: Terms) -> bool {
        purpose == Purpose::Forward
            && self.common.keyring.is_for_me(id)
            && self.ends.room(self.common).admit_whole(Arrival::Ordinary, PIECE_BYTES as u64).is_err()
    }

    fn shut_out_unseen(&mut self, id: FlowId, pieces: &Ranges, bytes_each: u64) -> Ranges {
        let missing = pieces.without(&self.already_here(id));
        let unseen = self.ends.wanted_for_a_glimpse(self.common, id, &missing);
        let is_shut_out = |first| self.ends.room(self.common).admit(id, Purpose::Forward, first, bytes_each).is_err();
        if unseen.first().is_some_and(is_shut_out) { unseen } else { Ranges::default() }
    }
}
