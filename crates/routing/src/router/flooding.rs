//! Asking the mesh for a route: where a search or a roll call goes next, and who answers it.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};

use super::outlets::Outlet;
use super::{Neighbour, Router};
use crate::floods::{Call, Reach, Wave};
use crate::gossip::{Gossip, MAX_ENTRIES, Nodes, Seek, SeekId};
use crate::quests::{Stage, Zeal};
use crate::table::Kind;

/// A roll call waits this long at each hop. Calls merge meanwhile, and an answer catches up with its call.
const HOLD: Duration = Duration::from_millis(80);
/// A roll call keeps to the hubs until it is this old. If they can answer, the sensors hear neither call nor answer.
const HUBS_FIRST: Duration = Duration::from_millis(2000);
/// Calls whose ages are this close go in one record.
const SAME_AGE_WITHIN: Duration = Duration::from_secs(1);
/// Floods get one part in this many of a link's time. Without a limit, a mesh that they slow down loses routes and
/// floods the more.
const SHARE: u64 = 50;
/// How much of that share may be used ahead.
const BURST: Duration = Duration::from_secs(15);
/// What a record costs beyond its own bytes, as most go alone in a frame.
const FRAME_BYTES: u64 = 40;
/// No flood is queued behind more gossip than this.
const MOST_QUEUED: usize = 32;
/// How often at most a node looks for better routes than those that it has.
const DOUBTS_APART: Duration = Duration::from_secs(30);

impl Router {
    /// Asks for a route to `destination`, until one is found or it is no longer wanted.
    pub fn seek(&mut self, destination: NodeId, is_post: bool, zeal: Zeal, now: Instant) {
        let is_vast = self.reachable_posts().count() >= Kind::Post.places();
        // Every reachable post advertises itself, unless nearer ones crowd it out.
        if !is_post || is_vast {
            // A roll call stops once it is answered, but the answer is a second flood, so it pays only in a vast mesh.
            let may_search = !is_vast && self.route(destination).is_none();
            self.quests.begin(destination, zeal, may_search, now);
        }
    }

    /// An urgent message for `destination` has been accepted, and should not wait for a roll call.
    pub fn renew_search(&mut self, destination: NodeId) {
        self.quests.hurry(destination, self.now);
    }

    /// There is reason to think that `destination` can now be found.
    pub fn renew_call(&mut self, destination: NodeId) {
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
        let may_doubt = now >= self.next_doubt_at;
        // A sensor with no hub in reach has a route to all of a small island, so there is nobody to call.
        let is_marooned = self.role == Role::Sensor
            && self.hubs().next().is_none()
            && (1..Kind::Sensor.places()).contains(&self.island().count());
        let is_loud = self.floods.is_loud(now);
        for (stage, destination) in self.quests.take_due(now, still_wanted) {
            match stage {
                Stage::Everywhere if is_loud => self.call(destination, self.me, 0, now),
                Stage::RollCall if is_marooned => {}
                Stage::AmongHubs => among_hubs.push(destination),
                Stage::Everywhere => everywhere.push(destination),
                Stage::RollCall if self.route(destination).is_none() => self.call(destination, self.me, 0, now),
                // The quest is for a better route, and a roll call would be content with any.
                Stage::RollCall if may_doubt && !is_loud => {
                    self.next_doubt_at = now + DOUBTS_APART;
                    everywhere.push(destination);
                }
                Stage::RollCall => {}
            }
        }
        for (hubs_only, destinations) in [(true, among_hubs), (false, everywhere)] {
            for wanted in destinations.chunks(MAX_ENTRIES).map(<[_]>::to_vec) {
                self.searches_made = self.searches_made.wrapping_add(1);
                let id = SeekId { seeker: self.me, number: self.searches_made };
                self.hear_seek(self.me, Seek { id, hubs_only, age_ms: 0, wanted }, now);
            }
        }
    }

    pub(super) fn hear_seek(&mut self, from: NodeId, seek: Seek, now: Instant) {
        let id = seek.id;
        if self.floods.admit_search(seek, from, self.reachable_posts().count(), now) {
            self.spread_search(id, &self.outlets(self.floods.searches[&id].reach), now);
        }
    }

    pub(super) fn hear_call(&mut self, from: NodeId, wanted: Nodes, age_ms: u16, now: Instant) {
        for destination in wanted.0 {
            if !(self.is_sure_of(destination) && self.answer(from, destination, None, now)) {
                self.call(destination, from, age_ms, now);
            }
        }
    }

    /// Has the floods that stand here looked at again, since a neighbour or a route has changed.
    pub(super) fn review_floods(&mut self, now: Instant) {
        if self.floods.any_stand(now) {
            (now + HOLD).bring_forward(&mut self.spread_at);
        }
    }

    pub(super) fn spread_floods(&mut self, now: Instant) {
        let [to_hubs, everywhere] = [Reach::Hubs, Reach::Everywhere].map(|reach| self.outlets(reach));
        let wait = if to_hubs.is_empty() { Duration::ZERO } else { HUBS_FIRST };
        for (outlets, least_age) in [(&to_hubs, Duration::ZERO), (&everywhere, wait)] {
            for outlet in outlets {
                while self.spread_calls(outlet, least_age, now).is_some() {}
            }
        }
        let open = self.floods.calls.values().filter(|call| !call.is_answered);
        let oldest_waiting = open.map(|call| call.wave.age(now)).filter(|&age| age < wait).max();
        if let Some(age) = oldest_waiting {
            (now + (wait - age).max(HOLD)).bring_forward(&mut self.spread_at);
        }
        let standing = self.floods.searches.iter().filter(|(_, search)| search.wave.stands(now));
        for (id, reach) in standing.map(|(&id, search)| (id, search.reach)).collect::<Vec<_>>() {
            self.spread_search(id, if reach == Reach::Hubs { &to_hubs } else { &everywhere }, now);
        }
    }

    fn call(&mut self, destination: NodeId, from: NodeId, age_ms: u16, now: Instant) {
        let known = self.floods.calls.get(&destination);
        let is_latecomer = known.is_some_and(|call| {
            call.is_answered && !self.ways_into_island(from).chain([from]).any(|one| call.wave.reached.contains(&one))
        });
        let call =
            Call { wave: Wave::new(from, age_ms, now), is_unheard: self.neighbours.is_empty(), is_answered: false };
        if self.floods.admit_call(destination, call) {
            self.review_floods(now);
        } else if is_latecomer {
            self.answer(from, destination, None, now);
        }
    }

    /// Sends one record of calls, if any are due and the link can take it.
    fn spread_calls(&mut self, outlet: &Outlet, least_age: Duration, now: Instant) -> Option<()> {
        let is_due = |call: &Call| {
            !call.is_answered && call.wave.age(now) >= least_age && outlet.awaits(&call.wave, call.is_unheard, now)
        };
        let age = self.floods.calls.values().filter(|call| is_due(call)).map(|call| call.wave.age(now)).min()?;
        if !self.may_flood(outlet.peer, now) {
            return None;
        }
        let calls =
            self.floods.calls.iter_mut().filter(|(_, call)| is_due(call) && call.wave.age(now) < age + SAME_AGE_WITHIN);
        let wanted = calls.take(MAX_ENTRIES).map(|(&destination, call)| {
            call.wave.reached.push(outlet.peer);
            destination
        });
        let gossip = Gossip::RollCall { wanted: Nodes(wanted.collect()), age_ms: age.as_millis() as u16 };
        self.flood(outlet.peer, gossip, now)
    }

    /// Answers what this node can of a search, and passes the rest on.
    fn spread_search(&mut self, id: SeekId, outlets: &[Outlet], now: Instant) -> Option<()> {
        let search = self.floods.searches.get_mut(&id)?;
        let (from, hubs_only, mut wanted) = (search.from, search.hubs_only, std::mem::take(&mut search.wanted));
        if from != self.me {
            wanted.retain(|&destination| {
                let may_answer = hubs_only || self.is_sure_of(destination);
                !(may_answer && self.answer(from, destination, Some(id), now))
            });
        }
        if wanted.is_empty() {
            return None;
        }
        self.floods.searches.get_mut(&id)?.wanted.clone_from(&wanted);
        for outlet in outlets.iter().filter(|outlet| outlet.peer != id.seeker) {
            if outlet.awaits(&self.floods.searches.get(&id)?.wave, true, now) && self.may_flood(outlet.peer, now) {
                let wave = &mut self.floods.searches.get_mut(&id)?.wave;
                wave.reached.push(outlet.peer);
                let seek = Seek { id, hubs_only, age_ms: wave.age(now).as_millis() as u16, wanted: wanted.clone() };
                self.flood(outlet.peer, Gossip::Seek(seek), now);
            }
        }
        Some(())
    }

    /// A trail may be broken further on, and one that answered floods would spread faster than it was withdrawn.
    fn is_sure_of(&self, destination: NodeId) -> bool {
        destination == self.me || self.gradients.get(destination).is_some_and(|gradient| gradient.selected.is_some())
    }

    /// A flood that a link cannot take now goes on standing, and is never left to grow old in a queue.
    fn may_flood(&mut self, peer: NodeId, now: Instant) -> bool {
        let is_free = |one: &Neighbour| one.floods_paid_at <= now + BURST && one.queue.len() < MOST_QUEUED;
        let may_flood = self.neighbours.get(&peer).is_some_and(is_free);
        if !may_flood {
            self.review_floods(now);
        }
        may_flood
    }

    fn flood(&mut self, peer: NodeId, gossip: Gossip, now: Instant) -> Option<()> {
        let neighbour = self.neighbours.get_mut(&peer)?;
        let airtime_us = (gossip.to_bytes().len() as u64 + FRAME_BYTES) * u64::from(neighbour.airtime_us) / 1000;
        neighbour.floods_paid_at = neighbour.floods_paid_at.max(now) + Duration::from_micros(airtime_us * SHARE);
        self.say(peer, gossip);
        Some(())
    }
}
