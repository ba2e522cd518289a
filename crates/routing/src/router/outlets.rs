//! Which neighbours a lookup must go to.
//!
//! A hub knows the small islands that it touches, so it asks only in those that lead to another hub or are too large
//! or too narrow to be known whole. With no tree to follow, it deals with each of them through one sensor.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Role};

use super::Neighbour;
use super::narrows::is_stand_in;
use crate::cost::is_paid;
use crate::lookups::{Key, Peers, Pending};
use crate::table::{Kind, Table};

pub(super) struct Outlets<'a> {
    role: Role,
    neighbours: &'a BTreeMap<NodeId, Neighbour>,
    gradients: &'a Table,
    me: NodeId,
    /// A hub's fellow hubs, or a sensor's next hop toward the nearest.
    to_hubs: Vec<NodeId>,
    all: Vec<NodeId>,
}

impl<'a> Outlets<'a> {
    pub fn new(role: Role, neighbours: &'a BTreeMap<NodeId, Neighbour>, gradients: &'a Table, me: NodeId) -> Self {
        let (to_hubs, all) = if role == Role::Sensor {
            let hubs = gradients.reachable(Kind::Post).chain(gradients.reachable(Kind::Carrier));
            let nearest = hubs.map(|(_, selected)| selected).min_by_key(|selected| selected.distance().cost);
            (nearest.map(|selected| selected.via).into_iter().collect(), neighbours.keys().copied().collect())
        } else {
            let hubs = neighbours.iter().filter(|(_, one)| one.role != Role::Sensor).map(|(&peer, _)| peer);
            let narrow = neighbours.iter().filter(|(_, one)| one.is_narrow()).map(|(&peer, _)| peer);
            let mut all: Vec<NodeId> = hubs.clone().chain(narrow).chain(doors(gradients)).collect();
            all.sort_unstable();
            all.dedup();
            (hubs.collect(), all)
        };
        Self { role, neighbours, gradients, me, to_hubs, all }
    }

    /// Those that have yet to be asked, and whether the lookup is still keeping to the hubs.
    pub fn next_for(&self, key: Key, pending: &Pending, now: Instant) -> (Peers, bool) {
        let hubs_only = now < pending.widens_at && !self.to_hubs.is_empty();
        let mut next = Peers::new();
        for &peer in if hubs_only { &self.to_hubs } else { &self.all } {
            let Some(neighbour) = self.neighbours.get(&peer).filter(|_| !pending.asked.contains(&peer)) else {
                continue;
            };
            // A sensor's way to its nearest hub may be on no post's tree.
            let is_lift = hubs_only && self.role == Role::Sensor;
            let is_due = match key.root {
                Some(root) => {
                    pending.askers.iter().any(|&asker| asker != peer)
                        && (is_lift
                            || self.is_on_tree(peer, root)
                                && (peer == key.destination || !self.ends_tree(peer, neighbour)))
                }
                None => {
                    let has_it =
                        |one| [&pending.askers, &pending.asked, &next].iter().any(|peers| peers.contains(&one));
                    !Self::same_island(self.role, self.gradients, peer).chain([peer]).any(has_it)
                        && (is_lift || !self.defers_for(peer, neighbour))
                }
            };
            if is_due && (neighbour.met_at <= pending.heard_at || pending.is_young(now)) {
                next.push(peer);
            }
        }
        (next, hubs_only)
    }

    /// For a hub, the neighbours that are on the same island as `sensor`, and so pass lookups to it.
    pub fn same_island(role: Role, gradients: &Table, sensor: NodeId) -> impl Iterator<Item = NodeId> {
        let gradient = (role != Role::Sensor).then(|| gradients.get(sensor)).flatten();
        let gradient = gradient.filter(|gradient| gradient.role == Role::Sensor);
        let candidates = gradient.into_iter().flat_map(|gradient| &gradient.candidates);
        candidates.filter(|one| !is_paid(one.distance().cost)).map(|one| one.via)
    }

    /// Whether either end may be the other's next hop to `root`. A neighbour advertises no route that it has through
    /// this node, so one that does advertise `root` is served by another.
    fn is_on_tree(&self, peer: NodeId, root: NodeId) -> bool {
        let Some(gradient) = self.gradients.get(root) else { return true };
        gradient.selected.is_none_or(|next| next.via == peer) || gradient.candidates.iter().all(|one| one.via != peer)
    }

    /// Whether it would have [reported](super::reporting) anybody who is behind it, and leads to no hub.
    fn ends_tree(&self, peer: NodeId, link: &Neighbour) -> bool {
        let mut ways = ways_to(self.gradients, Kind::Post).chain(ways_to(self.gradients, Kind::Carrier));
        link.pace.is_in_rounds && link.role == Role::Sensor && !link.is_relay && ways.all(|via| via != peer)
    }

    /// Whether a sensor next to this one, with a lower number, is as near to `hub`, and so will tell it.
    fn defers_for(&self, hub: NodeId, link: &Neighbour) -> bool {
        let is_sensor = |node| self.neighbours.get(&node).is_some_and(|one| one.role == Role::Sensor);
        let candidates = self.gradients.get(hub).into_iter().flat_map(|gradient| &gradient.candidates);
        // One that is even slightly farther may be a few hops of a faster radio away, and behind this node.
        let is_as_near = |cost: u32| cost <= link.cost && link.cost - cost < link.cost / 5;
        let mut as_near = candidates.filter(|one| is_as_near(one.advertised.cost));
        self.role == Role::Sensor
            && link.role != Role::Sensor
            && as_near.any(|one| one.via < self.me && is_sensor(one.via))
    }
}

/// The neighbours beyond which a lookup may find something.
fn doors(gradients: &Table) -> Vec<NodeId> {
    let to_hubs = ways_to(gradients, Kind::Post).chain(ways_to(gradients, Kind::Carrier));
    to_hubs.chain(ways_to_unknown_sensors(gradients)).collect()
}

/// The neighbours that lead to a narrow link, or that know more sensors than they have room to advertise.
pub(super) fn ways_to_unknown_sensors(gradients: &Table) -> Vec<NodeId> {
    let mut ways: Vec<NodeId> = ways_to(gradients, Kind::Sensor).collect();
    ways.sort_unstable();
    let crowded = ways.chunk_by(NodeId::eq).filter(|same| same.len() > Kind::Sensor.places());
    let stand_ins = gradients.of(Kind::Sensor).filter(|&(node, _)| is_stand_in(node));
    let to_narrows = stand_ins.flat_map(|(_, gradient)| &gradient.candidates).map(|one| one.via);
    to_narrows.chain(crowded.map(|same| same[0])).collect()
}

fn ways_to(gradients: &Table, kind: Kind) -> impl Iterator<Item = NodeId> {
    gradients.of(kind).flat_map(|(_, gradient)| &gradient.candidates).map(|one| one.via)
}
