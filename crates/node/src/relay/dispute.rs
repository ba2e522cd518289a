//! Only a destination can check a seal, so a relay may hold a forgery under the number of a real piece.
//!
//! The destination's refusal travels back along the chain of custody. Each relay gives up its copy if the one
//! before it can send another, so the chain is filled afresh from its head, and a false refusal loses nothing.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};

use crate::core::Core;
use crate::flow::{DatedRanges, Proof};
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Purpose, Record};

/// A real piece is refused for as long as its destination has not heard of its source's keys.
const RESEND_AFTER: Duration = Duration::from_secs(30);
/// After a revocation it is most likely refused for good, but a relay cannot check a tag, and so tries now and then.
const DISOWNED_FOR: Duration = Duration::from_secs(1800);

impl Core {
    /// `accuser` says that the seals of `pieces`, which it had from this node, are false.
    pub(super) fn dispute(&mut self, id: FlowId, accuser: NodeId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        self.dirty.insert(id);
        if id.source == self.me {
            flow.reseals = true;
            return;
        }
        let (mut replaceable, mut disowned) = (Ranges::default(), Vec::new());
        for exchange in flow.exchanges.iter_mut().filter(|exchange| exchange.peer != accuser) {
            let mut theirs = exchange.precedes.intersection(pieces);
            exchange.forget(&theirs);
            replaceable.add(&theirs);
            while !theirs.is_empty() {
                disowned.push((exchange.peer, theirs.split_lowest(MOST_RANGES)));
            }
        }
        flow.holdings.mark_damaged(&replaceable.intersection(flow.kept()));
        let condemned = if accuser == id.destination { pieces } else { &replaceable };
        flow.discard(&condemned.without(flow.kept()), Proof::Unusable, &mut self.vault);
        if self.keyring.may_have_outdated_seals(&id) {
            let pieces = flow.disowned.pieces.union(&pieces.intersection(flow.held()));
            flow.disowned = DatedRanges { pieces, at: self.clock.now() };
        }
        for (peer, pieces) in disowned {
            self.tell(peer, lane_of(id.class), Record::Disowned { flow: id, pieces });
        }
    }

    /// Returns when the pieces that rest are to be tried again.
    pub(super) fn review_disowned(&mut self, id: FlowId) -> Option<Instant> {
        let disowned = &mut self.flows.get_mut(&id)?.disowned;
        if disowned.at + DISOWNED_FOR <= self.clock.now() {
            disowned.pieces = Ranges::default();
        }
        (!disowned.pieces.is_empty()).then_some(disowned.at + DISOWNED_FOR)
    }

    pub(super) fn hear_disowned(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        let now = self.now();
        // Only the neighbour that was given these pieces has a say, and they may have been taken back since.
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let Some(exchange) = flow.exchange_mut(from) else { return };
        let given = exchange.handed_on().intersection(pieces);
        if given.is_empty() {
            return;
        }
        exchange.forget(&given);
        exchange.refusals.pause(Purpose::Forward, now + RESEND_AFTER);
        flow.take_custody(&given.intersection(flow.held()), || self.relay.new_round());
        self.dispute(id, from, &given);
    }
}
