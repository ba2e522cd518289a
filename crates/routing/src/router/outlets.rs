//! Which neighbours a flood must go to.
//!
//! A hub knows the small islands that it touches, so it floods only into those that lead to another hub or are too
//! large to be known whole. It deals with each of them through one sensor.

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use super::Router;
use crate::floods::{Reach, Wave};
use crate::table::Kind;

/// A neighbour that a flood must go to, unless it has reached one that leads to the same place.
pub(super) struct Outlet {
    pub peer: NodeId,
    met_at: Instant,
    same_island: SmallVec<[NodeId; 4]>,
}

impl Outlet {
    pub fn awaits(&self, wave: &Wave, takes_newcomers: bool, now: Instant) -> bool {
        wave.stands(now)
            && (self.met_at <= wave.heard_at || (takes_newcomers && wave.is_young(now)))
            && !wave.reached.iter().any(|one| *one == self.peer || self.same_island.contains(one))
    }
}

impl Router {
    pub(super) fn outlets(&self, reach: Reach) -> Vec<Outlet> {
        let is_sensor = self.role == Role::Sensor;
        let doors = match (reach, is_sensor) {
            (Reach::Hubs, true) => {
                self.hubs().map(|(_, hop)| hop).min_by_key(|hop| hop.cost).map(|hop| hop.via).into_iter().collect()
            }
            (Reach::Everywhere, false) => self.doors(),
            _ => SmallVec::new(),
        };
        let outlets = self.neighbours.iter().filter_map(|(&peer, neighbour)| {
            let is_hub = neighbour.role != Role::Sensor;
            let is_outlet = match (reach, is_sensor) {
                (Reach::Everywhere, true) => !(is_hub && self.defers_for(peer, neighbour.cost)),
                (_, false) if is_hub => true,
                _ => doors.contains(&peer),
            };
            let same_island = || self.ways_into_island(peer).collect();
            is_outlet.then(|| Outlet { peer, met_at: neighbour.met_at, same_island: same_island() })
        });
        outlets.collect()
    }

    /// For a hub, the neighbours that are on the same island as `sensor`, and so pass floods to it.
    pub(super) fn ways_into_island(&self, sensor: NodeId) -> impl Iterator<Item = NodeId> {
        let gradient = (self.role != Role::Sensor).then(|| self.gradients.get(sensor)).flatten();
        let gradient = gradient.filter(|gradient| gradient.role == Role::Sensor);
        gradient.into_iter().flat_map(|gradient| gradient.candidates.iter().map(|one| one.via))
    }

    /// The neighbours that lead to a hub, or that know more sensors than they have room to advertise.
    fn doors(&self) -> SmallVec<[NodeId; 16]> {
        let ways_to = |kind| self.gradients.of(kind).flat_map(|(_, gradient)| &gradient.candidates).map(|one| one.via);
        let mut doors: SmallVec<_> = ways_to(Kind::Post).chain(ways_to(Kind::Carrier)).collect();
        let mut ways: Vec<NodeId> = ways_to(Kind::Sensor).collect();
        ways.sort_unstable();
        let crowded = ways.chunk_by(NodeId::eq).filter(|same| same.len() > Kind::Sensor.places());
        doors.extend(crowded.map(|same| same[0]));
        doors
    }

    /// Whether a sensor next to this one, with a lower number, is as near to `hub`, and so will tell it.
    fn defers_for(&self, hub: NodeId, link_cost: u32) -> bool {
        let is_sensor = |node| self.neighbours.get(&node).is_some_and(|one| one.role == Role::Sensor);
        let candidates = self.gradients.get(hub).into_iter().flat_map(|gradient| &gradient.candidates);
        // One that is even slightly farther may be a few hops of a faster radio away, and behind this node.
        let is_as_near = |cost: u32| cost <= link_cost && link_cost - cost < link_cost / 5;
        let mut as_near = candidates.filter(|one| is_as_near(one.advertised.cost));
        as_near.any(|one| one.via < self.me && is_sensor(one.via))
    }
}
