//! Which neighbours a lookup must go to.
//!
//! A hub knows the small islands that it touches, so it asks only in those that lead to another hub or are too large
//! or too narrow to be known whole. With no tree to follow, it deals with each of them through one sensor.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Role};

use super::narrows::is_stand_in;
use super::{Neighbour, Router};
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
    /// See [`Router::exits`].
    exits: Option<Vec<NodeId>>,
}

impl Router {
    /// A sensor's next hop toward each hub, if nothing but those can lead off its island. Once the places for carriers are full,
    /// a further one may lie beyond any neighbour.
    pub(super) fn exits(&self) -> Option<Vec<NodeId>> {
        let knows_all = self.role == Role::Sensor
            && (1..Kind::Carrier.places()).contains(&self.gradients.reachable(Kind::Carrier).count())
            && self.neighbours.values().all(|one| one.pace.is_modem)
            && self.knows_whole_island();
        knows_all.then(|| self.hubs().map(|(_, hop)| hop.via).collect())
    }
}

impl<'a> Outlets<'a> {
    pub fn new(
        role: Role,
        neighbours: &'a BTreeMap<NodeId, Neighbour>,
        gradients: &'a Table,
        me: NodeId,
        exits: Option<Vec<NodeId>>,
    ) -> Self {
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
        Self { role, neighbours, gradients, me, to_hubs, all, exits }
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
                    let leads_on = || match &self.exits {
                        Some(exits) => exits.contains(&peer),
                        None => {
                            self.is_on_tree(peer, root) && (peer == key.destination || !self.ends_tree(peer, neighbour))
                        }
                    };
                    pending.askers.iter().any(|&asker| asker != peer) && (is_lift || leads_on())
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

    /// Whether it would have [reported](super::reporting) anybody who is behind it, and leads to no post, and no nearer to a carrier.
    fn ends_tree(&self, peer: NodeId, link: &Neighbour) -> bool {
        let nearer = self.gradients.of(Kind::Carrier).flat_map(|(_, gradient)| {
            let cost = gradient.cost().unwrap_or(u32::MAX);
            gradient.candidates.iter().filter(move |one| one.advertised.cost < cost).map(|one| one.via)
        });
        let mut ways = ways_to(self.gradients, Kind::Post).chain(nearer);
        link.pace.is_modem && link.role == Role::Sensor && !link.is_relay && ways.all(|via| via != peer)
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Pace;
    use crate::gossip::{Advert, Distance, Gossip, Lookup, Name, Nodes, Way};

    const POST: u32 = 100;
    const DRONE: u32 = 200;
    const TRUCK: u32 = 300;

    /// The sensors, of 2 to 5, to which a sensor passes on a lookup that comes from the post's side, through 2. Of those, 3
    /// and 5 have nodes behind them. Each of the `carriers` is so many hops from one of the sensors.
    fn asked(carriers: &[(u32, u32, u32)]) -> Vec<u32> {
        let (mut router, now) = (Router::new(NodeId(1), Role::Sensor, 0), Instant::ZERO + Duration::from_secs(10));
        for peer in (2..=5).map(NodeId) {
            router.meet(peer, Role::Sensor, 200_000);
            router.set_pace(peer, Pace { is_modem: true, ..Default::default() });
        }
        for &(hub, peer, hops) in carriers.iter().chain(&[(POST, 2, 1)]) {
            let distance = Distance { serial: Default::default(), cost: hops * router.neighbours[&NodeId(2)].cost };
            let role = if hub == POST { Role::Post } else { Role::Drone };
            router.hear(NodeId(peer), Gossip::Adverts(vec![Advert { destination: NodeId(hub), role, distance }]), now);
        }
        for relay in [3, 5] {
            router.hear(NodeId(relay), Gossip::Trails(vec![Way { destination: NodeId(10 + relay), cost: 1 }]), now);
        }
        router.settle(now);
        let wanted = vec![(Name(7), Nodes(vec![NodeId(999)]))];
        let lookup = Lookup { root: Some(NodeId(POST)), life_ms: 20_000, hubs_ms: 0, wanted };
        router.hear(NodeId(2), Gossip::Lookup(lookup), now);
        router.handle_timeout(now, |_| false);
        (2..=5).filter(|&peer| router.lookups.has_unsent(NodeId(peer))).collect()
    }

    #[test]
    fn a_lookup_crosses_an_island_with_one_carrier_only_toward_that() {
        assert_eq!(asked(&[(DRONE, 3, 1), (DRONE, 4, 2)]), [3]);
    }

    #[test]
    fn among_more_carriers_it_goes_to_each_relay_but_to_no_sensor_that_is_only_as_near_to_one() {
        assert_eq!(asked(&[(DRONE, 3, 1), (TRUCK, 3, 1), (DRONE, 4, 2)]), [3, 5]);
        assert_eq!(asked(&[(DRONE, 3, 1), (TRUCK, 4, 1)]), [3, 4, 5]);
    }
}
