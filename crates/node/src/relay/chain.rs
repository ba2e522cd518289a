//! A holder that leaves a piece to a neighbour trusts that the chain of such holders ends in one that acts.
//!
//! This keeps that so when a holder goes or loses its copy. [Queries](super::queries) check it.

use embermesh_bundle::{Class, FlowId, NodeId, Ranges};
use embermesh_wire::{MOST_RANGES, Record};

use super::copies::Copies;
use super::ends::Ends;
use crate::common::Common;
use crate::flow::{Flow, Held, Proof};
use crate::io::Io;
use crate::neighbour::lane_of;

impl Flow {
    /// The pieces that neighbours in earshot have handed to this node.
    pub(super) fn counted_on(&self) -> Ranges {
        self.relay.exchanges.iter().fold(Ranges::default(), |all, exchange| all.union(&exchange.precedes))
    }
}

/// Numbers the exchanges, so that an answer to a hand-off that has been made void can be told from one to a later.
#[derive(Default)]
pub struct Rounds(u32);

impl Rounds {
    pub fn current(&self) -> u32 {
        self.0
    }

    pub fn begin(&mut self) -> u32 {
        self.0 = self.0.wrapping_add(1);
        self.0
    }
}

/// The successor for `pieces` is gone. Those that were evicted since go back to whoever handed them over.
pub fn take_up_again(common: &mut Common, rounds: &mut Rounds, id: FlowId, pieces: &Ranges) {
    let Some(flow) = common.flows.get_mut(&id) else { return };
    flow.take_custody(&pieces.intersection(flow.held()), || rounds.begin());
    flow.relay.still_wanted.subtract(pieces);
    flow.relay.cleared.subtract(pieces);
    let evicted = pieces.without(flow.held());
    common.dirty.insert(id);
    common.io().give_back(id, &evicted);
}

/// The relay as a holder of pieces: it makes, hands on and takes up again the promises about them.
pub struct Holder<'a> {
    pub(super) common: &'a mut Common,
    pub(super) ends: &'a mut dyn Ends,
    pub(super) copies: &'a mut Copies,
    pub(super) rounds: &'a mut Rounds,
}

impl Holder<'_> {
    /// A neighbour that answered for these pieces no longer does.
    ///
    /// This node takes up those of which the neighbour had taken custody. Of those that it only `answered_for`, this
    /// node has mere copies, and takes up only the ones that a predecessor in earshot still counts on it for.
    pub(super) fn mend_chain(&mut self, id: FlowId, succeeded: &Ranges, answered_for: &Ranges) {
        let counted_on = self.common.flows.get(&id).map(|flow| flow.counted_on().intersection(answered_for));
        self.take_up_again(id, &succeeded.union(&counted_on.unwrap_or_default()));
    }

    pub(super) fn take_up_again(&mut self, id: FlowId, pieces: &Ranges) {
        take_up_again(self.common, self.rounds, id, pieces);
    }

    pub(super) fn hear_returned(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        // Their notice may have come first.
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let Some(exchange) = flow.relay.exchanges.iter_mut().find(|exchange| exchange.peer == from) else { return };
        flow.relay.at_destination.subtract(&exchange.has.intersection(pieces));
        let (succeeded, mirrored) = (exchange.succeeds.intersection(pieces), exchange.mirrors.intersection(pieces));
        let answered_for = exchange.answers_for.intersection(pieces);
        exchange.forget(pieces);
        self.disown_stale(id, from, &succeeded.union(&answered_for));
        self.mend_chain(id, &succeeded, &answered_for);
        self.miss_partner(id, from, mirrored);
    }

    /// A copy keeps the age that it came with. If that rules out its delivery, only its source can send a better one.
    fn disown_stale(&mut self, id: FlowId, from: NodeId, returned: &Ranges) {
        let Some(flow) =
            self.common.flows.get(&id).filter(|_| id.source != self.common.me && id.class != Class::Control)
        else {
            return;
        };
        let is_stale =
            |held: &&Held| self.common.clock.most_age_whatever_the_date(held.stamp) >= held.lifetime_ms.into();
        let stale: Ranges = flow.among(returned).filter(is_stale).map(|held| held.seq).collect();
        if !stale.is_empty() {
            self.dispute(id, from, &stale, false);
        }
    }
}

impl Io<'_> {
    /// Tells every neighbour that counts on this node for `pieces` that it does not have them.
    pub fn give_back(&mut self, id: FlowId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id).filter(|_| !pieces.is_empty()) else { return };
        let mut returns = Vec::new();
        for exchange in &mut flow.relay.exchanges {
            let mut lost = exchange.has.intersection(pieces);
            while !lost.is_empty() {
                returns.push((exchange.peer, Record::Returned { flow: id, pieces: lost.split_lowest(MOST_RANGES) }));
            }
            exchange.forget(pieces);
        }
        for (peer, record) in returns {
            self.mesh.tell(peer, lane_of(id.class), record);
        }
    }

    /// These records cannot be read. A keeper leaves their place open for its partner to fill.
    pub fn lose_to_damage(&mut self, id: FlowId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id).filter(|_| !pieces.is_empty()) else { return };
        tracing::warn!(?id, count = pieces.count(), "stored pieces are damaged; asking the neighbours for them");
        flow.holdings.mark_damaged(&pieces.intersection(flow.kept()));
        flow.discard(&pieces.without(flow.kept()), Proof::Unusable, self.vault);
        self.out.replan(id);
        self.give_back(id, pieces);
    }
}
