//! Routes to nodes that no gradient covers: the trails that traffic leaves, and that answer a lookup.

use embermesh_bundle::{Instant, NodeId};

use super::{Hop, Neighbour, Router};
use crate::cost;
use crate::gossip::{Gossip, MAX_ENTRIES, Way};

/// Twice the trails that any node keeps.
const MOST_WITHDRAWALS: usize = 32_768;

impl Router {
    /// Something from `source` is going to `next`, which can then learn the way back.
    pub fn leave_trail(&mut self, source: NodeId, next: NodeId) {
        if if source == self.me { self.told_of_me.insert(next) } else { self.trails.tell(source, next) } {
            self.tell_of_trail(next, source, true);
        } else if self.neighbours.get(&next).is_some_and(|one| one.pace.is_modem && !one.trails_found.is_empty()) {
            self.talkative.insert(next);
        }
    }

    /// Whether a lookup for `destination` has lately come here.
    pub fn was_sought(&self, destination: NodeId) -> bool {
        self.lookups.was_heard(destination)
    }

    /// `from` sent something this way for `destination`. If that was a wrong turn, it is told so.
    pub fn check_turn(&mut self, from: NodeId, destination: NodeId) {
        if self.trails.get(destination).is_some_and(|trail| trail.via == from) {
            self.drop_trail(destination);
        }
        if destination != self.me && self.gradient_or_trail(destination).is_none() {
            self.tell_of_trail(from, destination, false);
        }
    }

    /// Tells `asker` the way to `destination`. Returns whether this node knows one that does not lead back there.
    pub(super) fn answer(&mut self, asker: NodeId, destination: NodeId, now: Instant) -> bool {
        if destination != self.me {
            let Some(hop) = self.gradient_or_trail(destination).filter(|hop| hop.via != asker) else { return false };
            // A gradient is not withdrawn from the asker when it ends, but a trail is.
            self.learn_trail(destination, hop, now);
            if asker != self.me {
                self.trails.tell(destination, asker);
            }
        }
        self.tell_of_trail(asker, destination, true);
        true
    }

    pub(super) fn hear_trail(&mut self, hop: Hop, destination: NodeId, now: Instant) {
        if destination == self.me || (!self.lookups.is_wanted(destination) && self.trails.is_full()) {
            return;
        }
        if self.is_on_modems() && self.trails.is_circling(destination, hop.cost, now) {
            return;
        }
        self.learn_trail(destination, hop, now);
        if self.neighbours.get(&hop.via).is_some_and(|one| one.pace.is_modem) {
            self.trails.note_report(destination, hop.via);
        }
        self.answer_lookups(destination, now);
    }

    /// The next record of what `peer` has yet to hear of trails. Withdrawals go first, since a trail that has been
    /// found again may be dearer than the one that the neighbour knows.
    pub(super) fn next_trails(&mut self, peer: NodeId) -> Option<Gossip> {
        let Neighbour { trails_lost, trails_found, .. } = self.neighbours.get_mut(&peer)?;
        if !trails_lost.is_empty() {
            return Some(Gossip::TrailsLost(
                std::iter::from_fn(|| trails_lost.pop_first()).take(MAX_ENTRIES).collect(),
            ));
        }
        let way = |destination| {
            let cost = if destination == self.me { 0 } else { self.trails.get(destination)?.cost };
            Some(Way { destination, cost })
        };
        let ways: Vec<Way> =
            std::iter::from_fn(|| trails_found.pop_first()).filter_map(way).take(MAX_ENTRIES).collect();
        (!ways.is_empty()).then_some(Gossip::Trails(ways))
    }

    pub(super) fn tell_of_trail(&mut self, peer: NodeId, destination: NodeId, exists: bool) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        if exists {
            neighbour.trails_found.insert(destination);
        } else {
            neighbour.trails_found.remove(&destination);
            // A neighbour can name any number of destinations, and hears of a wrong turn again if it repeats it.
            if neighbour.trails_lost.len() < MOST_WITHDRAWALS {
                neighbour.trails_lost.insert(destination);
            }
        }
        self.talkative.insert(peer);
    }

    pub(super) fn learn_trail(&mut self, destination: NodeId, hop: Hop, now: Instant) {
        if self.leaves.contains(&destination) {
            return;
        }
        if self.trails.is_full()
            && self.trails.get(destination).is_none()
            && let Some(oldest) = self.trails.oldest_but(&self.leaves)
        {
            self.drop_trail(oldest);
        }
        let terms = |cost| (cost::bar(cost), cost::is_paid(cost));
        let other_terms = self.trails.get(destination).filter(|old| terms(old.cost) != terms(hop.cost));
        let misinformed = other_terms.map(|old| old.told.clone()).unwrap_or_default();
        if self.trails.learn(destination, hop.via, hop.cost, now) {
            for peer in misinformed.into_iter().filter(|&peer| peer != hop.via) {
                self.tell_of_trail(peer, destination, true);
            }
            self.discoveries.end(destination);
            self.changed.insert(destination);
        }
    }

    /// If the trail to `destination` has broken, by when a lookup should have mended it. That may be past.
    pub fn mended_by(&self, destination: NodeId) -> Option<Instant> {
        self.trails.mended_by(destination)
    }

    pub(super) fn break_trail(&mut self, destination: NodeId, now: Instant) {
        self.trails.note_break(destination, now);
        self.drop_trail(destination);
    }

    pub(super) fn drop_trail(&mut self, destination: NodeId) {
        if self.leaves.contains(&destination) {
            return;
        }
        for peer in self.trails.remove(destination, self.now).into_iter().flat_map(|trail| trail.told) {
            self.tell_of_trail(peer, destination, false);
        }
        self.changed.insert(destination);
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::Role;

    use super::*;
    use crate::gossip::{Lookup, Name, Nodes};

    #[test]
    fn a_trail_that_keeps_coming_back_dearer_is_refused_for_a_while() {
        let (peer, destination) = (NodeId(2), NodeId(9));
        let mut router = Router::new(NodeId(1), Role::Sensor, 0);
        router.meet(peer, Role::Sensor, 200_000);
        router.set_pace(peer, crate::Pace { is_modem: true, ..Default::default() });
        let laps = [(0, 2000), (5, 12_000), (10, 22_000), (11, 2000), (30, 22_000)];
        let taken = laps.map(|(second, cost)| {
            let now = Instant::ZERO + std::time::Duration::from_secs(second);
            router.hear(peer, Gossip::Trails(vec![Way { destination, cost }]), now);
            let is_taken = router.route(destination).is_some();
            router.hear(peer, Gossip::TrailsLost(vec![destination]), now);
            is_taken
        });
        assert_eq!(taken, [true, true, false, true, true]);
    }

    #[test]
    fn a_trail_that_was_reported_in_rounds_outlasts_the_gradient() {
        let (peer, destination, now) = (NodeId(2), NodeId(9), Instant::ZERO);
        let mut router = Router::new(NodeId(1), Role::Sensor, 0);
        router.meet(peer, Role::Sensor, 200_000);
        router.set_pace(peer, crate::Pace { is_modem: true, ..Default::default() });
        let distance = crate::gossip::Distance { serial: Default::default(), cost: 2000 };
        let advert = crate::gossip::Advert { destination, role: Role::Sensor, distance };
        router.hear(peer, Gossip::Adverts(vec![advert]), now);
        router.handle_timeout(now + std::time::Duration::from_secs(1), |_| false);
        assert!(router.route(destination).is_some());
        router.hear(peer, Gossip::Retractions(vec![destination]), now);
        router.hear(peer, Gossip::Trails(vec![Way { destination, cost: 2000 }]), now);
        router.handle_timeout(now + std::time::Duration::from_secs(2), |_| false);
        assert!(router.route(destination).is_some());
    }

    #[test]
    fn the_echo_of_an_answer_does_not_turn_a_trail_round() {
        let (ahead, behind, destination) = (NodeId(2), NodeId(3), NodeId(9));
        let mut router = Router::new(NodeId(1), Role::Sensor, 0);
        [ahead, behind].into_iter().for_each(|peer| router.meet(peer, Role::Sensor, 8000));
        let trail = |cost| Gossip::Trails(vec![Way { destination, cost }]);
        // A node that has only a trail passes lookups on, so this one does not show that `ahead` has none.
        let wanted = vec![(Name(7), Nodes(vec![destination]))];
        let lookup = Gossip::Lookup(Lookup { root: None, life_ms: 20_000, hubs_ms: 0, wanted });
        for (from, gossip) in [(ahead, trail(100)), (ahead, lookup), (behind, trail(276))] {
            router.hear(from, gossip, Instant::ZERO);
        }
        assert_eq!(router.route(destination), Some(Hop { via: ahead, cost: 188 }));
    }
}
