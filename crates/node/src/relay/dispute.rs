//! Only a destination can check a seal, so a relay may hold a forgery under the number of a real piece.
//!
//! The destination's refusal travels back along the chain of custody. Each relay gives up its copy if the one
//! before it can send another, so the chain is filled afresh from its head. A keeper's copy only rests, so a false
//! refusal loses nothing.

use std::time::Duration;

use embermesh_bundle::{Backoff, FlowId, Instant, NodeId, Ranges};
use embermesh_keyring::Standing;
use embermesh_wire::piece::Piece;
use embermesh_wire::{MOST_RANGES, Purpose, Record};

use super::chain::Holder;
use super::seals::{is_outdated, revoked_among};
use crate::flow::Proof;
use crate::neighbour::lane_of;

/// A real piece is refused for as long as its destination has not heard of its source's keys.
const RESEND_AFTER: Duration = Duration::from_secs(30);
/// A keeper leaves its predecessor this long to send a better copy.
const RESTS_FOR: Duration = Duration::from_secs(60);
/// A revoked node's pieces are most likely refused for good, but it may have new keys that this node has not heard of.
const RESTS_IF_REVOKED: Duration = Duration::from_secs(1800);

impl Holder<'_> {
    /// `accuser` says that the seals of `pieces`, which it had from this node, are false. If they `are_turned_away`,
    /// it cannot check them yet or its quarantine is full, and these may be their only copies.
    pub(super) fn dispute(&mut self, id: FlowId, accuser: NodeId, pieces: &Ranges, are_turned_away: bool) {
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        self.common.dirty.insert(id);
        flow.relay.seals_refused_at = Some(self.common.clock.now());
        if let Some(exchange) = flow.relay.exchanges.iter_mut().find(|one| one.peer == accuser && !id.class.is_urgent())
        {
            let unproven = exchange.refusals.unproven.get_or_insert_default();
            unproven.add(pieces, flow.holdings.held(), self.common.clock.now());
        }
        let is_revoked = are_turned_away || self.common.keyring.may_have_outdated_seals(&id);
        // These pieces will rest or have new seals, so the others need not wait.
        if is_revoked && (id.source != self.common.me || flow.relay.outdated.extract(pieces) == *pieces) {
            flow.exchange_mut(accuser)
                .into_iter()
                .for_each(|exchange| exchange.refusals.pause_all(self.common.clock.now()));
        }
        if id.source == self.common.me {
            flow.relay.reseals = true;
            self.common.keyring.fall_back(id.destination);
            // What came back under a revoked key cannot be sealed again, so only the quarantine has a use for it.
            if !are_turned_away {
                let dropped = self.ends.drop_revoked_pieces(self.common, id, pieces);
                return self.copies.forget_seen(&id, &dropped);
            }
            let resting = revoked_among(self.common, id, pieces).iter().map(|held| held.seq).collect();
            let now = self.common.now();
            return self.common.flow_mut(id).rest(&resting, now);
        }
        let (mut replaceable, mut disowned) = (Ranges::default(), Vec::new());
        for exchange in flow.relay.exchanges.iter_mut().filter(|exchange| exchange.peer != accuser) {
            let mut theirs = exchange.precedes.intersection(pieces);
            exchange.forget(&theirs);
            replaceable.add(&theirs);
            while !theirs.is_empty() {
                disowned.push((exchange.peer, theirs.split_lowest(MOST_RANGES)));
            }
        }
        let condemned = match self.common.keyring.ends_at(id, accuser) {
            // What is only in memory is still in its giver's custody, and would stand in the way of other flows.
            _ if are_turned_away => &replaceable.intersection(&self.common.vault.escape_buffer.pieces_of(id)),
            true => pieces,
            false => &replaceable,
        };
        flow.discard(&condemned.without(flow.kept()), Proof::Unusable, &mut self.common.vault);
        let resting = if is_revoked { pieces } else { &replaceable }.intersection(flow.held());
        flow.relay.outdated.add(&resting);
        flow.rest(&resting, self.common.clock.now());
        for (peer, pieces) in disowned {
            self.common.tell(peer, lane_of(id.class), Record::Disowned { flow: id, pieces });
        }
    }

    /// Returns when the pieces that rest are to be tried again.
    pub(super) fn review_disowned(&mut self, id: FlowId) -> Option<Instant> {
        let flow = self.common.flows.get_mut(&id).filter(|flow| !flow.relay.disowned.pieces.is_empty())?;
        let rest = match self.common.keyring.may_have_outdated_seals(&id) {
            true if self.common.keyring.has_revoked_end(&id) => RESTS_IF_REVOKED,
            // The old keys of a node that has a successor are refused for good too.
            true => Backoff { first: RESTS_FOR, longest: RESTS_IF_REVOKED }.wait(flow.relay.rests),
            false => RESTS_FOR,
        };
        if flow.relay.disowned.at + rest <= self.common.clock.now() {
            (flow.relay.disowned.pieces, flow.relay.rests) = (Ranges::default(), flow.relay.rests.saturating_add(1));
            return None;
        }
        Some(flow.relay.disowned.at + rest)
    }

    /// Returns whether to store `piece`. It may be older than the outdated copy that is here.
    ///
    /// If it replaces a copy with another seal, those who have that one need this one.
    pub(super) fn review_replacement(&mut self, id: FlowId, piece: &Piece) -> bool {
        let is_outdated = is_outdated(self.common, id, &piece.head);
        let Some(flow) = self.common.flows.get_mut(&id).filter(|flow| flow.relay.outdated.contains(piece.seq)) else {
            return true;
        };
        let one = Ranges::from(piece.seq..piece.seq + 1);
        flow.relay.disowned.pieces.subtract(&one);
        let old = flow.get(piece.seq).and_then(|held| self.common.vault.get_piece(held.record));
        let standing = |piece: &Piece| self.common.keyring.standing(&id, &piece.head);
        if is_outdated && old.as_ref().is_some_and(|old| standing(&old.piece) > standing(piece)) {
            return false;
        }
        if old.is_none_or(|old| old.piece.seal() != piece.seal()) {
            // One that names no keys and yet differs was sealed again by an earlier release.
            if !(is_outdated && standing(piece) > Standing::Unnamed) {
                flow.relay.outdated.subtract(&one);
            }
            for exchange in &mut flow.relay.exchanges {
                [&mut exchange.has, &mut exchange.succeeds].into_iter().for_each(|set| set.subtract(&one));
            }
        }
        true
    }

    pub(super) fn hear_disowned(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        let now = self.common.now();
        // Only the neighbour that was given these pieces has a say, and they may have been taken back since.
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let Some(exchange) = flow.relay.exchanges.iter_mut().find(|one| one.peer == from) else { return };
        let given = exchange.handed_on().intersection(pieces);
        if given.is_empty() {
            return;
        }
        exchange.forget(&given);
        exchange.refusals.pause(Purpose::Forward, now + RESEND_AFTER);
        // So they are asked about, and a destination that lacks their keys signs for that.
        exchange.refusals.handle_no_room(&given, flow.holdings.held());
        flow.take_custody(&given.intersection(flow.held()), || self.rounds.begin());
        self.dispute(id, from, &given, false);
    }

    pub(super) fn hear_turned_away(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        if let Some(flow) = self.common.flows.get(&id).filter(|_| self.common.keyring.ends_at(id, from)) {
            self.dispute(id, from, &pieces.intersection(flow.held()), true);
        }
    }
}
