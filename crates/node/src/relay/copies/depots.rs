//! The lowest-numbered sensor of an island is its *depot*. Passing hubs leave urgent pieces there and collect what
//! others have left, so a task crosses from one carrier to another that comes by later.

use std::time::Duration;

use embermesh_bundle::{NodeId, Ranges, Role};
use embermesh_wire::parcel::Lot;

use super::partners::Partners;
use crate::flow::Held;
use crate::relay::view::View;

/// On a slower link, in µs for 1,000 bytes, the copies would cost the readings more than they gain the tasks.
const DEAREST_LINK: u32 = 40_000;
/// By now every hub has a copy, and tasks for a device that has burnt would otherwise fill the depots for weeks.
const STOCKED_FOR: Duration = Duration::from_secs(7200);
/// About what waits in a fleet of 4,000. Without a limit, a sensor's memory would grow with the fleet.
const MOST_FLOWS: usize = 256;

/// For a sensor, the depot of its island.
pub fn own(view: &View) -> Option<NodeId> {
    (view.role == Role::Sensor).then(|| view.router.island().fold(view.me, NodeId::min))
}

/// For a hub, the depots of the islands that it touches, each with the neighbour that leads there.
///
/// One that stays put needs none, since whoever passes those islands can reach the hub itself.
pub fn in_reach<'a>(view: &'a View, partners: &'a Partners) -> impl Iterator<Item = (NodeId, NodeId)> + 'a {
    let is_way_in = |peer: &NodeId| {
        view.neighbours.get(peer).is_some_and(|one| one.role == Role::Sensor && one.cost <= DEAREST_LINK)
    };
    let uses_depots = view.role.is_carrier()
        && view.scheme.uses_depots()
        && view.scheme.is_roaming(view.now)
        && !view.scheme.is_gathered();
    partners.iter().filter(move |sensor| uses_depots && is_way_in(&sensor.node())).filter_map(move |sensor| {
        let depot = sensor.island?;
        Some((depot, view.router.route(depot).map(|hop| hop.via).filter(is_way_in).unwrap_or(sensor.node())))
    })
}

/// There are too many depots for anything large or old.
pub fn suits(view: &View, held: &Held) -> bool {
    held.is_first && held.to_end == 1 && view.clock.least_age(held.stamp) < STOCKED_FOR
}

pub fn old_stock(view: &View) -> Vec<Lot> {
    let census = view.flows.census();
    let stock = census
        .with_spares
        .iter()
        .map(|id| (id, &view.flows[id]))
        .filter(|(id, flow)| id.class.is_urgent() && !flow.relay.cached.is_empty());
    let old = stock.map(|(&id, flow)| {
        (id, flow.among(&flow.only_cached()).filter(|held| !suits(view, held)).map(|held| held.seq).collect::<Ranges>())
    });
    old.filter(|(_, old)| !old.is_empty()).collect()
}

/// How many more urgent flows this node will take copies of.
pub fn room(view: &View) -> usize {
    let stock = view.flows.iter().filter(|(id, flow)| id.class.is_urgent() && !flow.held().is_empty());
    if view.role == Role::Sensor { MOST_FLOWS.saturating_sub(stock.count()) } else { usize::MAX }
}
