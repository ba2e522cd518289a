//! The head of a [chain of holders](super::chain) that has brought no notice sends a *probe* along it.
//!
//! A probe costs a few bytes, stops at the first node that acts, and moves no piece unless the chain is broken, so a
//! slow drain is never mistaken for a loss.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, wire_struct};

use crate::core::Core;
use crate::flow::Exchange;
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Purpose, Record};

/// A piece is probed once it has been with others at two checks running, so a stall lasts twice this at most.
const CHECK_EVERY: Duration = Duration::from_secs(8);
/// A chain that is longer is taken for a loop, which at worst costs an offer.
const MOST_HOPS: u8 = 48;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Probe {
    flow: FlowId,
    pub(crate) pieces: Ranges,
    head: NodeId,
    hops: u8,
}
wire_struct!(Probe { flow, pieces, head, hops });

/// What was with others at the last check, and when the next is due.
#[derive(Debug)]
pub struct ChainCheck {
    pieces: Ranges,
    due: Instant,
}

impl Core {
    /// Probes the chains that begin here and have been silent on a live route. Returns when to check again.
    pub(super) fn check_chains(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        let flow = self.flows.get_mut(&id)?;
        if flow.held().is_empty() || self.router.route(id.destination).is_none() {
            flow.chain_check = None;
            return None;
        }
        if let Some(chain_check) = flow.chain_check.as_ref().filter(|chain_check| chain_check.due > now) {
            return Some(chain_check.due);
        }
        // Relays may drop the part of a file that its destination has signed for. Once that signature is stale, no
        // relay may have the part, so the chain is probed again.
        let unconfirmed =
            if id.class == Class::Bulk { flow.sendable().without(&flow.at_destination) } else { flow.unattested(now) };
        // Their destination would only ask for them again and again.
        let unconfirmed = unconfirmed.without(&flow.too_old);
        let mut pieces = unconfirmed.without(&flow.active());
        if id.source != self.me {
            pieces.subtract(&flow.counted_on());
        }
        let silent = flow.chain_check.take().map(|last| last.pieces.intersection(&pieces).split_lowest(MOST_RANGES));
        if pieces.is_empty() {
            return None;
        }
        flow.chain_check = Some(Box::new(ChainCheck { pieces, due: now + CHECK_EVERY }));
        if let Some(pieces) = silent {
            self.pass_probe(Probe { flow: id, pieces, head: self.me, hops: 0 });
        }
        Some(now + CHECK_EVERY)
    }

    pub(super) fn hear_probe(&mut self, from: NodeId, mut probe: Probe) {
        let id = probe.flow;
        let settled = self.answer_with_notice(from, id, &probe.pieces);
        probe.pieces.subtract(&settled);
        if id.destination != self.me {
            self.end_probe_here(from, &mut probe);
        }
        let mut unknown = self.pass_probe(Probe { hops: probe.hops.saturating_add(1), ..probe });
        unknown.subtract(&self.already_here(id));
        if !unknown.is_empty() {
            self.tell(
                from,
                lane_of(id.class),
                Record::Returned { flow: id, pieces: unknown.split_lowest(MOST_RANGES) },
            );
        }
    }

    /// Takes from a probe the pieces that this node is seeing to, and takes up those that have come round in a loop.
    fn end_probe_here(&mut self, from: NodeId, probe: &mut Probe) {
        let (id, now) = (probe.flow, self.now());
        let Some(flow) = self.flows.get(&id) else { return };
        if self.router.route(id.destination).is_none() {
            // The head has a route. Either it wrongly leads here, or a lookup will now find it.
            self.router.check_turn(from, id.destination);
            self.router.renew_call(id.destination);
            self.dirty.insert(id);
        }
        probe.pieces.subtract(&flow.active());
        probe.pieces.subtract(&flow.in_doubt);
        let exchange = flow.exchange(from);
        if let Some(exchange) = exchange {
            // A transfer between the two may have crossed the probe.
            probe.pieces.subtract(&exchange.expected.at(now));
            probe.pieces.subtract(&exchange.open(Purpose::moves_custody));
        }
        let looped = if probe.head == self.me || probe.hops >= MOST_HOPS {
            std::mem::take(&mut probe.pieces)
        } else {
            probe.pieces.extract(&exchange.map(left_to).unwrap_or_default())
        };
        if id.source == self.me && flow.chain_check.is_some() {
            // The source probes for itself.
            probe.pieces.subtract(flow.held());
        }
        if !looped.is_empty() {
            tracing::warn!(?id, "holders were waiting for one another");
            self.take_up_again(id, &looped);
        }
    }

    /// Passes each piece's probe to whoever it was left to, and returns those that were left to nobody.
    fn pass_probe(&mut self, mut probe: Probe) -> Ranges {
        let exchanges = self.flows.get(&probe.flow).into_iter().flat_map(|flow| &flow.exchanges);
        let shares: Vec<_> =
            exchanges.map(|exchange| (exchange.peer, probe.pieces.extract(&left_to(exchange)))).collect();
        for (peer, mut pieces) in shares.into_iter().filter(|(_, pieces)| !pieces.is_empty()) {
            let pieces = pieces.split_lowest(MOST_RANGES);
            self.tell(peer, lane_of(probe.flow.class), Record::Probe(Probe { pieces, ..probe }));
        }
        probe.pieces
    }
}

/// The pieces for which the next move is this neighbour's.
fn left_to(exchange: &Exchange) -> Ranges {
    let unsent = exchange.transfers.iter().fold(Ranges::default(), |all, transfer| all.union(&transfer.wanted));
    exchange.open(Purpose::moves_custody).without(&unsent).union(&exchange.succeeds).union(&exchange.answers_for)
}
