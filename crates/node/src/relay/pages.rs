//! What to list next for a partner: readings if it is better placed for their post, and whatever is urgent and
//! missing from its [summary vector](super::summary_vectors).

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Reach, Selection};

use super::manifests::{Cargo, Listing, MOST_FLOWS_LISTED, MOST_RANGES_LISTED, Manifest};
use super::partners::Partner;
use super::summary::Key;
use crate::core::{Core, flows_to};
use crate::flow::{Flow, Held};

/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// Urgent pieces come in bursts, and the rest of a burst shares the manifest.
const BURST: Duration = Duration::from_millis(50);

impl Core {
    pub(super) fn next_page(&self, peer: NodeId, cargo: Cargo) -> Option<Manifest> {
        let partner = self.relay.partners.get(&peer).filter(|_| self.trades_in(cargo, peer))?;
        if cargo == Cargo::Urgent {
            let stranded = self.flows.iter().filter(|(id, _)| self.is_stranded(id));
            let lacked = stranded.map(|(&id, flow)| (id, &**flow, self.lacked_by(peer, partner, id, flow)));
            return self.page_of(cargo, SEARCH_TAKES, lacked);
        }
        let is_out_of_reach = |&post: &NodeId| {
            ![self.me, peer].contains(&post) && self.keyring.is_post(post) && self.router.route(post).is_none()
        };
        let first_hop = *partner.way.get(1).filter(|&&hop| !self.relay.congestion.affects(hop))?;
        let reach = Reach { hops: partner.hops(), has_air_to_spare: self.has_air_to_spare(first_hop) };
        self.destinations().filter(is_out_of_reach).find_map(|post| {
            let Selection { min_age, most_depth } =
                self.scheme.readings_for(post, partner.encounter(peer), reach, self.now())?;
            let flows = self.flows.range(flows_to(post)).filter(|(id, _)| id.class == Class::Reading);
            let undelivered = flows.map(|(&id, flow)| {
                // What else a sensor holds goes flow by flow, to its nearest carrier and to those that it hears.
                let lists_all = self.role != Role::Sensor || (id.source == self.me && reach.hops > 1);
                let stock = if lists_all { flow.sendable() } else { flow.idle() };
                let mut pieces = self.unoffered(partner.place(peer, cargo), id, flow, stock);
                if !pieces.is_empty() {
                    pieces.remove(0..self.relay.bulletins.mark(&id));
                }
                if most_depth < u8::MAX {
                    let is_chosen = |held: &&Held| held.depth <= most_depth;
                    pieces = flow.among(&pieces).filter(is_chosen).map(|held| held.seq).collect();
                }
                (id, &**flow, pieces)
            });
            self.page_of(cargo, min_age, undelivered)
        })
    }

    /// Has a flow listed soon if it is urgent and a partner lacks it. Returns when more will be old enough.
    pub(super) fn heed_summary_vectors(&mut self, id: FlowId) -> Option<Instant> {
        let flow = self.flows.get(&id).filter(|_| self.is_stranded(&id))?;
        let ripe_in =
            |held: &Held| SEARCH_TAKES.checked_sub(self.clock.least_age(held.stamp)).filter(|left| !left.is_zero());
        let ripe_at = flow.all().rev().map_while(ripe_in).last().map(|left| self.now() + left);
        let mut partners = self.relay.partners.iter().filter(|&(&peer, _)| self.trades_in(Cargo::Urgent, peer));
        if partners.any(|(&peer, partner)| !self.lacked_by(peer, partner, id, flow).is_empty()) {
            self.review_swaps_within(Cargo::Urgent, BURST);
        }
        ripe_at
    }

    fn is_stranded(&self, id: &FlowId) -> bool {
        let awaits_meeting = || self.relay.called.get(&id.destination).is_some_and(|&until| until > self.now());
        id.class.is_urgent()
            && id.destination != self.me
            && self.router.route(id.destination).is_none()
            && !awaits_meeting()
    }

    fn lacked_by(&self, peer: NodeId, partner: &Partner, id: FlowId, flow: &Flow) -> Ranges {
        let pieces = self.unoffered(peer, id, flow, flow.sendable());
        let is_fit = |held: &&Held| partner.role != Role::Sensor || self.suits_depots(held);
        let is_lacked =
            |seq: &u64| partner.summary.as_ref().is_some_and(|summary| !summary.seen.has(Key::new(&id, *seq)));
        flow.among(&pieces).filter(is_fit).map(|held| held.seq).filter(is_lacked).collect()
    }

    /// The part of `stock` that may be copied and that the place is not known to have.
    fn unoffered(&self, place: NodeId, id: FlowId, flow: &Flow, mut stock: Ranges) -> Ranges {
        if let Some(offered) = self.relay.swaps[Cargo::of(id.class) as usize].offered(place, &id) {
            stock.subtract(offered);
        }
        stock.subtract(&flow.spent.pieces);
        stock
    }

    fn page_of<'a>(
        &self,
        cargo: Cargo,
        min_age: Duration,
        candidates: impl Iterator<Item = (FlowId, &'a Flow, Ranges)>,
    ) -> Option<Manifest> {
        let is_old_enough = |held: &&Held| self.clock.least_age(held.stamp) >= min_age;
        let mut page = Vec::new();
        for (id, flow, mut pieces) in candidates {
            let newest = flow.among(&pieces).rev().find(is_old_enough).copied();
            if let Some(newest) = newest {
                pieces.remove(newest.seq + 1..u64::MAX);
                page.push((newest, id, pieces.split_lowest(MOST_RANGES_LISTED)));
            }
        }
        // The meeting may be too short for all, so those that have been copied least go first.
        page.sort_by_key(|(newest, ..)| newest.depth);
        page.truncate(MOST_FLOWS_LISTED);
        page.sort_by_key(|&(_, id, _)| id);
        let bytes: usize = page.iter().map(|(newest, ..)| usize::from(newest.bytes)).sum();
        let bytes_each = bytes.checked_div(page.len())? as u16;
        Some(Manifest {
            cargo,
            pieces: Listing(page.into_iter().map(|(_, id, pieces)| (id, pieces)).collect()),
            bytes_each,
            ..Manifest::default()
        })
    }

    /// Every node that a flow here is bound for.
    fn destinations(&self) -> impl Iterator<Item = NodeId> {
        let first_from =
            |node: NodeId| self.flows.range(*flows_to(node).start()..).next().map(|(id, _)| id.destination);
        std::iter::successors(first_from(NodeId(0)), move |last| first_from(NodeId(last.0.checked_add(1)?)))
    }
}
