//! The head of a [chain of holders](super::chain) that has brought no notice sends a *probe* along it.
//!
//! A probe costs a few bytes, stops at the first node that acts, and moves no piece unless the chain is broken, so a
//! slow drain is never mistaken for a loss.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, wire_struct};

use crate::core::Core;
use crate::flow::Dealing;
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
pub struct Vigil {
    pieces: Ranges,
    due: Instant,
}

impl Core {
    /// Probes the chains that begin here and have been silent on a live route. Returns when to check again.
    pub(super) fn check_chains(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        let flow = self.flows.get_mut(&id)?;
        if flow.held().is_empty() || self.router.route(id.destination).is_none() {
            flow.vigil = None;
            return None;
        }
        if let Some(vigil) = flow.vigil.as_ref().filter(|vigil| vigil.due > now) {
            return Some(vigil.due);
        }
        // Word of a file lets relays drop it, so once that word has lapsed the chain may end in nobody.
        let unconfirmed =
            if id.class == Class::Bulk { flow.sendable().without(&flow.landed) } else { flow.unattested(now) };
        // Their destination would only ask for them again and again.
        let unconfirmed = unconfirmed.without(&flow.withheld);
        let mut pieces = unconfirmed.without(&flow.active());
        if id.source != self.me {
            pieces.subtract(&flow.counted_on());
        }
        let silent = flow.vigil.take().map(|last| last.pieces.intersection(&pieces).split_lowest(MOST_RANGES));
        if pieces.is_empty() {
            return None;
        }
        flow.vigil = Some(Box::new(Vigil { pieces, due: now + CHECK_EVERY }));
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
            // The head has a route. Either it wrongly leads here, or a roll call will now find it.
            self.router.check_turn(from, id.destination);
            self.router.renew_call(id.destination);
            self.dirty.insert(id);
        }
        probe.pieces.subtract(&flow.active());
        probe.pieces.subtract(&flow.in_doubt);
        let dealing = flow.dealing(from);
        if let Some(dealing) = dealing {
            // A transfer between the two may have crossed the probe.
            probe.pieces.subtract(&dealing.expected.at(now));
            probe.pieces.subtract(&dealing.open(Purpose::moves_custody));
        }
        let looped = if probe.head == self.me || probe.hops >= MOST_HOPS {
            std::mem::take(&mut probe.pieces)
        } else {
            probe.pieces.extract(&dealing.map(left_to).unwrap_or_default())
        };
        if id.source == self.me && flow.vigil.is_some() {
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
        let dealings = self.flows.get(&probe.flow).into_iter().flat_map(|flow| &flow.dealings);
        let shares: Vec<_> = dealings.map(|dealing| (dealing.peer, probe.pieces.extract(&left_to(dealing)))).collect();
        for (peer, mut pieces) in shares.into_iter().filter(|(_, pieces)| !pieces.is_empty()) {
            let pieces = pieces.split_lowest(MOST_RANGES);
            self.tell(peer, lane_of(probe.flow.class), Record::Probe(Probe { pieces, ..probe }));
        }
        probe.pieces
    }
}

/// The pieces for which the next move is this neighbour's.
fn left_to(dealing: &Dealing) -> Ranges {
    let unsent = dealing.transfers.iter().fold(Ranges::default(), |all, transfer| all.union(&transfer.wanted));
    dealing.open(Purpose::moves_custody).without(&unsent).union(&dealing.succeeds).union(&dealing.shadows)
}
