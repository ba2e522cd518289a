//! Routes to nodes that no gradient covers: the trails that traffic leaves, and that answer a flood.

use embermesh_bundle::{Instant, NodeId};

use super::{Hop, Router};
use crate::gossip::{Gossip, SeekId, Way};

impl Router {
    /// Something from `source` is going to `next`, which can then learn the way back.
    pub fn leave_trail(&mut self, source: NodeId, next: NodeId) {
        let cost = if source == self.me {
            self.told_of_me.insert(next).then_some(0)
        } else {
            self.trails.tell(source, next).then(|| self.trails.get(source).map_or(0, |trail| trail.cost))
        };
        if let Some(cost) = cost {
            self.say(next, Gossip::Trails { ways: vec![Way { destination: source, cost }], answers: None });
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

    /// Tells `asker` the way to `destination`. Returns whether this node knows one that does not lead back there.
    pub(super) fn answer(&mut self, asker: NodeId, destination: NodeId, answers: Option<SeekId>, now: Instant) -> bool {
        let cost = match self.route(destination) {
            _ if destination == self.me => 0,
            Some(hop) if hop.via != asker => {
                // A gradient is not withdrawn from the asker when it ends, but a trail is.
                self.learn_trail(destination, hop, now);
                self.trails.tell(destination, asker);
                hop.cost
            }
            _ => return false,
        };
        self.say(asker, Gossip::Trails { ways: vec![Way { destination, cost }], answers });
        true
    }

    pub(super) fn hear_trail(&mut self, hop: Hop, destination: NodeId, answers: Option<SeekId>, now: Instant) {
        let was_asked_for = answers.is_some() || self.floods.is_called(destination);
        if destination == self.me || (!was_asked_for && self.trails.is_full()) {
            return;
        }
        let search = answers.and_then(|id| self.floods.searches.get_mut(&id)).map(|search| {
            let is_first = search.wanted.extract_if(.., |wanted| *wanted == destination).count() > 0;
            (search.from, search.wave.age(now), is_first)
        });
        if let Some((back, age, _)) = search
            && self.trails.get(destination).is_some_and(|trail| trail.via == back && now - trail.learnt_at >= age)
        {
            // The search came from there, and began later than the trail, so that way leads nowhere.
            self.drop_trail(destination);
        }
        let is_better = self.learn_trail(destination, hop, now);
        if let Some((back, _, is_first)) = search
            && (is_first || is_better)
        {
            self.answer(back, destination, answers, now);
        }
        self.floods.answer_calls(destination, hop.via, now);
    }

    /// Nobody knows who made a roll call, so its answer goes wherever it went, and overtakes it.
    pub(super) fn pass_answers(&mut self, now: Instant) {
        for (destination, waiting) in self.floods.take_answers(now) {
            let mut told = Vec::new();
            for peer in waiting {
                if self.ways_into_island(peer).all(|one| !told.contains(&one))
                    && self.answer(peer, destination, None, now)
                {
                    told.push(peer);
                }
            }
        }
    }

    /// Returns whether it is better than any that was known.
    fn learn_trail(&mut self, destination: NodeId, hop: Hop, now: Instant) -> bool {
        if self.trails.is_full()
            && self.trails.get(destination).is_none()
            && let Some(oldest) = self.trails.oldest()
        {
            self.drop_trail(oldest);
        }
        let is_better = self.trails.learn(destination, hop.via, hop.cost, now);
        if is_better {
            self.quests.end(destination);
            self.changed.insert(destination);
        }
        is_better
    }

    /// If the trail to `destination` has broken, by when a search should have mended it. That may be past.
    pub fn mended_by(&self, destination: NodeId) -> Option<Instant> {
        self.trails.mended_by(destination)
    }

    pub(super) fn break_trail(&mut self, destination: NodeId, now: Instant) {
        self.trails.note_break(destination, now);
        self.drop_trail(destination);
    }

    pub(super) fn drop_trail(&mut self, destination: NodeId) {
        for peer in self.trails.remove(destination).into_iter().flat_map(|trail| trail.told) {
            self.say(peer, Gossip::TrailsLost(vec![destination]));
        }
        self.changed.insert(destination);
    }
}
