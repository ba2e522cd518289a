//! The lowest-numbered sensor of an island is its *depot*. Passing hubs leave urgent pieces there and collect what
//! others have left, so a task crosses from one carrier to another that comes by later.
//!
//! A hub sends the depot a [summary vector](super::summary_vectors), and the depot answers with a summary of its own
//! stock.

use std::time::Duration;

use embermesh_bundle::{NodeId, Ranges, Role};

use super::manifests::Listing;
use super::swaps::Lot;
use crate::core::Core;
use crate::flow::{Held, Proof};

/// By now every hub has a copy, and tasks for a device that has burnt would otherwise fill the depots for weeks.
const STOCKED_FOR: Duration = Duration::from_secs(7200);
/// About what waits in a fleet of 4,000. Without a limit, a sensor's memory would grow with the fleet.
const MOST_FLOWS: usize = 256;

impl Core {
    /// For a sensor, the depot of its island.
    pub(super) fn own_depot(&self) -> Option<NodeId> {
        (self.role == Role::Sensor).then(|| self.router.island().fold(self.me, NodeId::min))
    }

    /// For a hub, the depots of the islands that it touches, each with the neighbour that leads there.
    ///
    /// One that stays put needs none, since whoever passes those islands can reach the hub itself.
    pub(super) fn depots_in_reach(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let is_way_in = |peer: &NodeId| {
            self.neighbours.get(peer).is_some_and(|one| one.role == Role::Sensor) && self.has_air_to_spare(*peer)
        };
        let uses_depots = self.scheme.uses_depots() && self.scheme.is_roaming(self.now()) && !self.scheme.is_gathered();
        let sensors = self.relay.partners.iter().filter(move |(peer, _)| uses_depots && is_way_in(peer));
        sensors.filter_map(move |(&peer, partner)| {
            let depot = partner.island?;
            Some((depot, self.router.route(depot).map(|hop| hop.via).filter(is_way_in).unwrap_or(peer)))
        })
    }

    /// There are too many depots for anything large or old.
    pub(super) fn suits_depots(&self, held: &Held) -> bool {
        held.is_first && held.to_end == 1 && self.clock.least_age(held.stamp) < STOCKED_FOR
    }

    pub(super) fn clear_old_stock(&mut self) {
        let stock = self.flows.iter().filter(|(id, flow)| id.class.is_urgent() && !flow.stowed.is_empty());
        let old = stock.filter_map(|(&id, flow)| {
            let idle = flow.idle();
            let old: Ranges = flow.among(&idle).filter(|held| !self.suits_depots(held)).map(|held| held.seq).collect();
            (!old.is_empty()).then_some((id, old))
        });
        self.clear_from_depot(&old.collect::<Vec<_>>());
    }

    /// How many more urgent flows this node will take copies of.
    pub(super) fn room_in_depot(&self) -> usize {
        if self.role != Role::Sensor {
            return usize::MAX;
        }
        let stock = self.flows.iter().filter(|(id, flow)| id.class.is_urgent() && !flow.held().is_empty());
        MOST_FLOWS.saturating_sub(stock.count())
    }

    /// The places in a depot's manifest of the flows that it need not keep.
    pub(super) fn settled_lots(&self, listing: &Listing) -> Vec<u8> {
        let is_settled = |(id, pieces): &Lot| pieces.without(&self.known_outcomes(*id)).is_empty();
        (0..).zip(&listing.0).filter(|(_, lot)| is_settled(lot)).map(|(place, _)| place).collect()
    }

    /// Nobody was promised these, so a hub's bare word is enough, which costs a byte and not a notice.
    pub(super) fn clear_from_depot(&mut self, lots: &[Lot]) {
        for (id, pieces) in lots {
            if let Some(flow) = self.flows.get_mut(id) {
                flow.discard(
                    &pieces.intersection(&flow.idle()).without(&flow.counted_on()),
                    Proof::Spare,
                    &mut self.vault,
                );
                self.dirty.insert(*id);
            }
        }
    }
}
