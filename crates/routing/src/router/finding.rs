//! Routes to nodes that no gradient covers: the trails that traffic leaves, and searches.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Role};

use super::{Hop, NEAREST_POSTS, NEAREST_SENSORS, Neighbour, Router};
use crate::gossip::{Gossip, MAX_ENTRIES, Seek, SeekId};
use crate::search::Zeal;

impl Router {
    /// Asks for a route to `destination`, until one is found or it is no longer wanted.
    pub fn seek(&mut self, destination: NodeId, is_post: bool, zeal: Zeal, now: Instant) {
        // Every reachable post advertises itself, unless nearer ones crowd it out.
        if !is_post || self.reachable_posts().count() >= NEAREST_POSTS {
            self.search.begin(destination, zeal, now);
        }
    }

    /// A new urgent message for `destination` should not wait for an old search's slow rhythm.
    pub fn renew_search(&mut self, destination: NodeId) {
        self.search.renew(destination);
    }

    /// Something from `source` is going to `next`, which can then learn the way back.
    pub fn leave_trail(&mut self, source: NodeId, next: NodeId) {
        let cost = if source == self.me {
            self.told_of_me.insert(next).then_some(0)
        } else {
            self.trails.tell(source, next).then(|| self.trails.get(source).map_or(0, |trail| trail.cost))
        };
        if let Some(cost) = cost {
            self.say(next, Gossip::Trail { destination: source, cost, answers: None });
        }
    }

    /// `from` sent something this way for `destination`. If that was a wrong turn, it is told so.
    pub fn check_turn(&mut self, from: NodeId, destination: NodeId) {
        if self.trails.get(destination).is_some_and(|trail| trail.via == from) {
            self.drop_trail(destination);
        }
        if destination != self.me && self.route(destination).is_none() {
            self.say(from, Gossip::TrailsLost(vec![destination]));
        }
    }

    pub(super) fn hear_seek(&mut self, from: NodeId, mut seek: Seek, now: Instant) {
        if seek.id.seeker == self.me || !self.search.admit(&seek, from, now) {
            return;
        }
        let answers = Some(seek.id);
        seek.wanted.truncate(MAX_ENTRIES);
        seek.wanted.retain(|&destination| {
            // The full search exists to get past wrong trails, so it ends only at a gradient.
            let has_gradient = self.gradients.get(&destination).is_some_and(|gradient| gradient.selected.is_some());
            let known = self.route(destination).filter(|hop| (seek.hubs_only || has_gradient) && hop.via != from);
            if let Some(Hop { via, cost }) = known {
                self.learn_trail(destination, Hop { via, cost }, now);
                self.trails.tell(destination, from);
            }
            let cost = if destination == self.me { Some(0) } else { known.map(|hop| hop.cost) };
            cost.map(|cost| self.say(from, Gossip::Trail { destination, cost, answers })).is_none()
        });
        if !seek.wanted.is_empty() {
            self.flood(seek, from);
        }
    }

    pub(super) fn hear_trail(&mut self, hop: Hop, destination: NodeId, answers: Option<SeekId>, now: Instant) {
        if destination == self.me || (answers.is_none() && self.trails.is_full()) {
            return;
        }
        let back = answers.and_then(|id| self.search.way_back(id));
        if back.is_some() && self.trails.get(destination).map(|trail| trail.via) == back {
            // The search came from there, so that way leads nowhere.
            self.drop_trail(destination);
        }
        self.learn_trail(destination, hop, now);
        if let (Some(back), Some(cost)) = (back, self.trails.get(destination).map(|trail| trail.cost)) {
            self.trails.tell(destination, back);
            self.say(back, Gossip::Trail { destination, cost, answers });
        }
    }

    fn learn_trail(&mut self, destination: NodeId, hop: Hop, now: Instant) {
        if self.trails.is_full()
            && self.trails.get(destination).is_none()
            && let Some(oldest) = self.trails.oldest()
        {
            self.drop_trail(oldest);
        }
        if self.trails.learn(destination, hop.via, hop.cost, now) {
            self.search.end(destination);
            self.changed.insert(destination);
        }
    }

    pub(super) fn drop_trail(&mut self, destination: NodeId) {
        for peer in self.trails.remove(destination).into_iter().flat_map(|trail| trail.told) {
            match self.neighbours.get_mut(&peer).and_then(|neighbour| neighbour.queue.back_mut()) {
                Some(Gossip::TrailsLost(others)) if others.len() < MAX_ENTRIES => others.push(destination),
                _ => self.say(peer, Gossip::TrailsLost(vec![destination])),
            }
        }
        self.changed.insert(destination);
    }

    pub(super) fn flood(&mut self, seek: Seek, except: NodeId) {
        let is_hub = |neighbour: &Neighbour| neighbour.role != Role::Sensor;
        let everyone = self.role == Role::Sensor && !seek.hubs_only;
        let direct = self.neighbours.iter().filter(|(_, neighbour)| everyone || is_hub(neighbour));
        let mut peers: Vec<NodeId> = direct.map(|(&peer, _)| peer).collect();
        if !everyone && !seek.hubs_only {
            peers.extend(self.doors_to_islands(except));
        }
        for peer in peers.into_iter().filter(|&peer| peer != except) {
            self.say(peer, Gossip::Seek(seek.clone()));
        }
    }

    /// One sensor of each island that a hub must search: those that lead to another hub, or are too large to be
    /// known whole. The island of `searched` has been entered already.
    fn doors_to_islands(&self, searched: NodeId) -> Vec<NodeId> {
        let mut advertised: BTreeMap<NodeId, usize> = BTreeMap::new();
        for gradient in self.gradients.values() {
            let weight = if gradient.role == Role::Sensor { 1 } else { NEAREST_SENSORS };
            gradient.candidates.iter().for_each(|one| *advertised.entry(one.via).or_default() += weight);
        }
        let is_sensor = |peer: &NodeId| self.neighbours.get(peer).is_some_and(|one| one.role == Role::Sensor);
        let mut doors = vec![searched];
        for (peer, _) in advertised.into_iter().filter(|(peer, weight)| *weight > NEAREST_SENSORS && is_sensor(peer)) {
            let mut ways_in = self.gradients.get(&peer).into_iter().flat_map(|gradient| &gradient.candidates);
            if !ways_in.any(|one| doors.contains(&one.via)) {
                doors.push(peer);
            }
        }
        doors
    }
}
