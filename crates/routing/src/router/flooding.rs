//! Asking the mesh for a route: where a search or a roll call goes next, and who answers it.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use super::Router;
use crate::floods::{Reached, STANDS_FOR};
use crate::gossip::{Gossip, MAX_ENTRIES, Nodes, Seek, SeekId};
use crate::quests::{Stage, Zeal};
use crate::table::Kind;

/// A roll call waits this long at each hop. Calls merge meanwhile, and an answer catches up with its call.
const HOLD: Duration = Duration::from_millis(80);

/// A neighbour that a flood must go to, unless it has reached one that leads to the same place.
struct Outlet {
    peer: NodeId,
    is_hub: bool,
    met_at: Instant,
    same_island: SmallVec<[NodeId; 4]>,
}

impl Outlet {
    /// Returns whether the flood still had to go here.
    fn claim(&self, reached: &mut Reached) -> bool {
        let is_new = !reached.iter().any(|one| *one == self.peer || self.same_island.contains(one));
        reached.extend(is_new.then_some(self.peer));
        is_new
    }
}

impl Router {
    /// Asks for a route to `destination`, until one is found or it is no longer wanted.
    pub fn seek(&mut self, destination: NodeId, is_post: bool, zeal: Zeal, now: Instant) {
        // Every reachable post advertises itself, unless nearer ones crowd it out.
        if !is_post || self.reachable_posts().count() >= Kind::Post.places() {
            self.quests.begin(destination, zeal, now);
        }
    }

    /// A new urgent message for `destination` should not wait for the roll call.
    pub fn renew_search(&mut self, destination: NodeId) {
        self.quests.renew(destination, self.now);
    }

    /// Keeps the roll calls in step with the other nodes'. A wrong clock costs only bytes.
    pub fn set_wall_clock(&mut self, now: Instant, unix_ms: i64) {
        self.quests.set_wall_clock(now, unix_ms);
    }

    /// The destinations that [`Router::handle_timeout`] will now ask about.
    pub fn sought(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        self.quests.sought(now)
    }

    pub(super) fn ask(&mut self, now: Instant, still_wanted: impl FnMut(NodeId) -> bool) {
        let (mut among_hubs, mut everywhere) = (Vec::new(), Vec::new());
        for (stage, destination) in self.quests.take_due(now, still_wanted) {
            match stage {
                Stage::AmongHubs => among_hubs.push(destination),
                // With a route, the quest is for a better one, and a roll call would be content with any.
                Stage::RollCall if self.route(destination).is_none() => self.call(destination, u8::MAX, self.me, now),
                Stage::RollCall | Stage::Everywhere => everywhere.push(destination),
            }
        }
        for (hubs_only, destinations) in [(true, among_hubs), (false, everywhere)] {
            for wanted in destinations.chunks(MAX_ENTRIES).map(<[_]>::to_vec) {
                self.searches_made = self.searches_made.wrapping_add(1);
                let id = SeekId { seeker: self.me, number: self.searches_made };
                self.hear_seek(self.me, Seek { id, hubs_only, young_ms: STANDS_FOR.as_millis() as u16, wanted }, now);
            }
        }
    }

    pub(super) fn hear_seek(&mut self, from: NodeId, seek: Seek, now: Instant) {
        let id = seek.id;
        if self.floods.admit_search(seek, from, now) {
            self.spread_search(id, &self.outlets(), now);
        }
    }

    pub(super) fn hear_call(&mut self, from: NodeId, wanted: Nodes, hops_left: u8, now: Instant) {
        for destination in wanted.0 {
            if !self.answer(from, destination, None, now) {
                self.call(destination, hops_left, from, now);
            }
        }
    }

    /// Has the floods that stand here looked at again, since a neighbour or a route has changed.
    pub(super) fn review_floods(&mut self, now: Instant) {
        if self.floods.any_stand(now) {
            self.spread_at.get_or_insert(now + HOLD);
        }
    }

    pub(super) fn spread_floods(&mut self, now: Instant) {
        let outlets = self.outlets();
        let standing = self.floods.searches.iter().filter(|(_, search)| now - search.heard_at < STANDS_FOR);
        for id in standing.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.spread_search(id, &outlets, now);
        }
        for outlet in &outlets {
            // A moving hub would otherwise carry a call from island to island for ever.
            let stands = |heard_at| outlet.met_at <= heard_at && now - heard_at < STANDS_FOR;
            let (mut wanted, mut most_hops) = (Vec::new(), 0);
            for (&destination, call) in &mut self.floods.calls {
                if call.hops_left > 0 && stands(call.heard_at) && outlet.claim(&mut call.reached) {
                    wanted.push(destination);
                    most_hops = call.hops_left.max(most_hops);
                }
            }
            for wanted in wanted.chunks(MAX_ENTRIES) {
                self.say(outlet.peer, Gossip::RollCall { wanted: Nodes(wanted.to_vec()), hops_left: most_hops - 1 });
            }
        }
    }

    fn call(&mut self, destination: NodeId, hops_left: u8, from: NodeId, now: Instant) {
        if self.floods.admit_call(destination, hops_left, from, now) {
            self.review_floods(now);
        }
    }

    /// Answers what this node can of a search, and passes the rest on.
    fn spread_search(&mut self, id: SeekId, outlets: &[Outlet], now: Instant) -> Option<()> {
        let search = self.floods.searches.get_mut(&id)?;
        let (from, hubs_only, mut wanted) = (search.from, search.hubs_only, std::mem::take(&mut search.wanted));
        if from != self.me {
            // The full search exists to get past wrong trails, so it ends only at a gradient.
            wanted.retain(|&destination| {
                let may_answer = hubs_only || destination == self.me || self.has_gradient(destination);
                !(may_answer && self.answer(from, destination, Some(id), now))
            });
        }
        wanted.first()?;
        let search = self.floods.searches.get_mut(&id)?;
        let young_ms = (search.young_until - now).as_millis() as u16;
        let is_open =
            |outlet: &&Outlet| (outlet.is_hub || !hubs_only) && (young_ms > 0 || outlet.met_at <= search.heard_at);
        let due = outlets.iter().filter(is_open).filter(|outlet| outlet.claim(&mut search.reached));
        let peers: Vec<NodeId> = due.map(|outlet| outlet.peer).collect();
        search.wanted.clone_from(&wanted);
        for peer in peers {
            self.say(peer, Gossip::Seek(Seek { id, hubs_only, young_ms, wanted: wanted.clone() }));
        }
        Some(())
    }

    /// A sensor floods to all its neighbours. A hub floods to hubs, and through one sensor into each island that
    /// leads to another hub or is too large to be known whole.
    fn outlets(&self) -> Vec<Outlet> {
        let whole_island = Kind::Sensor.places();
        let mut advertised: BTreeMap<NodeId, usize> = BTreeMap::new();
        for (_, gradient) in self.gradients.all().take_while(|_| self.role != Role::Sensor) {
            let weight = if gradient.role == Role::Sensor { 1 } else { whole_island };
            gradient.candidates.iter().for_each(|one| *advertised.entry(one.via).or_default() += weight);
        }
        let outlets = self.neighbours.iter().filter_map(|(&peer, neighbour)| {
            let is_hub = neighbour.role != Role::Sensor;
            let mut outlet = Outlet { peer, is_hub, met_at: neighbour.met_at, same_island: SmallVec::new() };
            if !is_hub && self.role != Role::Sensor {
                advertised.get(&peer).filter(|&&weight| weight > whole_island)?;
                outlet.same_island.extend(self.gradients.get(peer)?.candidates.iter().map(|one| one.via));
            }
            Some(outlet)
        });
        outlets.collect()
    }
}
