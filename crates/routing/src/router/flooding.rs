//! Looking up a route: where a lookup goes next, and who answers it.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};

use super::Router;
use super::outlets::{Outlets, ways_to_unknown_sensors};
use crate::company::scatter;
use crate::discoveries::{Demand, Occasion};
use crate::gossip::{Gossip, Lookup, Name, Nodes};
use crate::lookups::{Heard, Key, LIFE, Peers, Pending};
use crate::table::Kind;

/// Lookups and answers go on in batches this far apart. One that follows no tree waits a whole batch at each hop, so
/// that its answer catches up with it and ends it.
const BATCH: Duration = Duration::from_millis(80);
/// How long the hubs have to answer before the sensors are asked too: for an urgent message, and for any other.
const HUBS_FIRST_MS: [u16; 2] = [250, 2000];
/// How often at most a node looks for better routes than those that it has.
const DOUBTS_APART: Duration = Duration::from_secs(30);
const GREETS_WITHIN: Duration = Duration::from_secs(3);
/// A carrier that has begun no meeting for this long has stopped.
const MOVING_FOR: Duration = Duration::from_secs(30);

impl Router {
    /// Asks for a route to `destination`, until one is found or it is no longer wanted.
    pub fn seek(&mut self, destination: NodeId, is_post: bool, demand: Demand, now: Instant) {
        // Every reachable post advertises itself, unless nearer ones crowd it out.
        if !is_post || (self.is_vast() && destination != NodeId::ANY_POST) {
            // The issuer may have lost its disk or handed the task on, so it counts only if it has been heard to look.
            let is_alone = demand == Demand::Backup && !self.lookups.is_wanted(destination);
            let demand = if is_alone { Demand::Spare } else { demand };
            self.discoveries.begin(destination, demand, now);
        }
    }

    /// An urgent message for `destination` has been accepted, and should not wait for a beat.
    pub fn expedite_lookup(&mut self, destination: NodeId) {
        self.discoveries.expedite(destination, self.now);
    }

    /// There is reason to think that `destination` can now be found.
    pub fn retry_lookup(&mut self, destination: NodeId) {
        self.discoveries.retry(destination, self.now);
    }

    /// Keeps the beat in step with the other nodes'. A wrong clock costs only bytes.
    pub fn set_wall_clock(&mut self, now: Instant, unix_ms: i64) {
        self.discoveries.set_wall_clock(now, unix_ms);
    }

    /// The destinations that [`Router::handle_timeout`] will now ask about.
    pub fn sought(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        self.discoveries.sought(now)
    }

    pub(super) fn look_up(&mut self, now: Instant, still_wanted: impl FnMut(NodeId) -> bool) {
        let mut lookups = BTreeMap::<_, Vec<NodeId>>::new();
        let may_doubt = now >= self.next_doubt_at;
        // A sensor with no hub in reach has a route to all of a small island, so there is nobody to ask.
        let is_marooned = self.role == Role::Sensor
            && self.hubs().next().is_none()
            && self.island().next().is_some()
            && self.knows_whole_island();
        // A hub has a route to all of each small island that it touches, and the hubs beyond have their own copies.
        let is_passing = self.discoveries.due().is_some_and(|due| due <= now)
            && self.neighbours.values().any(|one| now - one.met_at < MOVING_FOR)
            && ways_to_unknown_sensors(&self.gradients).is_empty();
        for (occasion, destination) in self.discoveries.take_due(now, is_passing, still_wanted) {
            let way = match (occasion, self.route(destination)) {
                (Occasion::Beat, None) if is_marooned => continue,
                // A task that cannot be delivered changes hands often, and its new custodian can wait for the beat.
                (Occasion::Repair, None) if self.lookups.went_unanswered(destination, now) => continue,
                // Each lookup would open another lap to an answer that may be going round.
                (Occasion::Repair, _) if self.is_on_modems() && self.trails.is_circling(destination, u32::MAX, now) => {
                    continue;
                }
                (_, None) => (self.root_for(occasion), HUBS_FIRST_MS[usize::from(occasion == Occasion::Beat)]),
                (Occasion::Beat, Some(_)) if !may_doubt => continue,
                // Full modems make many neighbours suspect, and each new trail through one would start another flood.
                (Occasion::Repair, Some(_)) if !may_doubt && self.is_on_modems() => continue,
                // The discovery is for a better route, and a tree has only one.
                (_, Some(_)) => {
                    self.next_doubt_at = now + DOUBTS_APART;
                    (None, 0)
                }
            };
            lookups.entry(way).or_default().push(destination);
        }
        for ((root, hubs_ms), wanted) in lookups {
            self.begin_lookup(root, hubs_ms, wanted, now);
        }
    }

    pub(super) fn begin_lookup(&mut self, root: Option<NodeId>, hubs_ms: u16, mut wanted: Vec<NodeId>, now: Instant) {
        self.last_name = Name(self.last_name.0.wrapping_add(1));
        // If there is no room for all, it must not be the same ones that are left out each time.
        let first = scatter(self.me, self.last_name.0.into()) as usize % wanted.len();
        wanted.rotate_left(first);
        let (life_ms, wanted) = (LIFE.as_millis() as u16, vec![(self.last_name, Nodes(wanted))]);
        self.hear_lookup(self.me, &Lookup { root, life_ms, hubs_ms, wanted }, now);
    }

    pub(super) fn hear_lookup(&mut self, from: NodeId, lookup: &Lookup, now: Instant) {
        let wanted = lookup.wanted.iter().flat_map(|(name, Nodes(nodes))| nodes.iter().map(|&node| (*name, node)));
        for (name, destination) in wanted {
            // A trail may be broken further on. One that answered a flood would spread faster than it was withdrawn.
            let trusts_trail = lookup.root.is_some() && lookup.hubs_ms > 0;
            let may_answer = from != self.me && (trusts_trail || self.is_sure_of(destination));
            if may_answer && self.answer(from, destination, now) && !self.pays_to_reach(destination) {
                continue;
            }
            let has_route = self.gradient_or_trail(destination).is_some();
            match self.lookups.hear(from, lookup, (name, destination), has_route, now) {
                Heard::Nothing => {}
                Heard::Waiting if lookup.root.is_some() => {
                    now.max(self.spread_last + BATCH).bring_forward(&mut self.spread_at)
                }
                Heard::Waiting => self.review_lookups(now),
                Heard::Answered if lookup.root.is_some() || !self.has_told_island_of(from, destination) => {
                    _ = self.answer(from, destination, now)
                }
                Heard::Answered => {}
            }
        }
    }

    /// Has the lookups that stand here looked at again, since a neighbour or a route has changed.
    pub(super) fn review_lookups(&mut self, now: Instant) {
        let parent =
            |root| Some(self.gradients.get(root)?.selected?.via).filter(|via| self.neighbours.contains_key(via));
        for (parent, destination) in self.lookups.adopt_orphans(parent, now) {
            self.answer(parent, destination, now);
        }
        if self.lookups.any_stand(now) {
            (now + BATCH).bring_forward(&mut self.spread_at);
        }
    }

    /// Answers the lookups that a gradient has come for, and passes on the rest.
    pub(super) fn spread_lookups(&mut self, now: Instant) {
        let outlets = Outlets::new(self.role, &self.neighbours, &self.gradients, self.me, self.exits());
        let (mut found, mut asks) = (Vec::new(), Vec::new());
        for (key, pending) in self.lookups.standing(now) {
            if self.is_sure_of(key.destination) && !pending.askers.contains(&self.me) {
                found.push(key.destination);
                if !self.pays_to_reach(key.destination) {
                    continue;
                }
            }
            // A neighbour advertises itself as a meeting begins, which on a modem takes a few frames.
            let met = self.neighbours.get(&key.destination).filter(|one| one.pace.is_modem);
            if let Some(at) = met.map(|one| one.met_at + GREETS_WITHIN).filter(|at| now < *at) {
                at.bring_forward(&mut self.spread_at);
                continue;
            }
            let (peers, hubs_only) = outlets.next_for(key, pending, now);
            asks.extend(peers.into_iter().map(|peer| (peer, key, hubs_only)));
            if hubs_only {
                pending.widens_at.bring_forward(&mut self.spread_at);
            }
        }
        for (peer, key, hubs_only) in asks {
            self.lookups.ask(peer, key, hubs_only);
            self.talkative.insert(peer);
            self.spread_last = now;
        }
        found.into_iter().for_each(|destination| self.answer_lookups(destination, now));
    }

    pub(super) fn next_lookup(&mut self, peer: NodeId, now: Instant) -> Option<Gossip> {
        let neighbour = self.neighbours.get_mut(&peer).filter(|_| self.lookups.has_unsent(peer))?;
        // One that has waited has its turn whatever the others have spent since, or the last of many would never have one.
        let ready_at = *neighbour.lookups_at.get_or_insert(neighbour.pace.lookups_at);
        if ready_at > now {
            ready_at.bring_forward(&mut self.tell_at);
            return None;
        }
        neighbour.lookups_at = None;
        self.lookups.poll_record(peer, self.me, now).map(Gossip::Lookup)
    }

    /// Tells those who wait for a route to `destination` that this node has one.
    pub(super) fn answer_lookups(&mut self, destination: NodeId, now: Instant) {
        if self.pays_to_reach(destination) {
            for asker in self.lookups.askers(destination) {
                if self.trails.get(destination).is_none_or(|trail| !trail.told.contains(&asker)) {
                    self.answer(asker, destination, now);
                }
            }
            return;
        }
        let is_hub = |peer: &NodeId| self.neighbours.get(peer).is_some_and(|one| one.role != Role::Sensor);
        // Off a tree, a neighbour that was asked does not ask back, so it may be waiting too. A hub is told so that
        // it does not go on to ask the sensors.
        let owed = |(key, pending): (Key, &Pending)| {
            let asked =
                pending.asked.iter().filter(|&peer| key.root.is_none() || (self.role != Role::Sensor && is_hub(peer)));
            pending.askers.iter().chain(asked).map(|&peer| (peer, key.root.is_some())).collect::<Vec<_>>()
        };
        let mut told = Peers::new();
        for (peer, is_on_tree) in self.lookups.answer(destination).flat_map(owed).collect::<Vec<_>>() {
            let island = || Outlets::same_island(self.role, &self.gradients, peer);
            let has_heard = told.contains(&peer) || (!is_on_tree && island().any(|one| told.contains(&one)));
            if !has_heard && self.answer(peer, destination, now) {
                told.push(peer);
            }
        }
    }

    fn has_told_island_of(&self, peer: NodeId, destination: NodeId) -> bool {
        let told = self.trails.get(destination).map_or(&[][..], |trail| &trail.told);
        Outlets::same_island(self.role, &self.gradients, peer).chain([peer]).any(|one| told.contains(&one))
    }

    /// The post whose gradient a lookup follows. The nearest gives the shortest trail, but on a beat all choose the
    /// same, so that their lookups merge.
    fn root_for(&self, occasion: Occasion) -> Option<NodeId> {
        let others = self.gradients.reachable(Kind::Post).map(|(post, selected)| (selected.distance().cost, post));
        let posts = others.chain((self.role == Role::Post).then_some((0, self.me)));
        let root = posts.min_by_key(|&(cost, post)| (if occasion == Occasion::Beat { 0 } else { cost }, post));
        root.map(|(_, post)| post).filter(|_| !self.is_vast())
    }

    /// Whether there may be nodes that know none of the posts that this one knows.
    fn is_vast(&self) -> bool {
        // A post takes one of its neighbours' places, and is not told of itself.
        self.reachable_posts().count() + usize::from(self.role == Role::Post) >= Kind::Post.places()
    }

    fn is_sure_of(&self, destination: NodeId) -> bool {
        destination == self.me
            || self.leaves.contains(&destination)
            || self.gradients.get(destination).is_some_and(|gradient| gradient.selected.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a drone looks up a device, if it meets another hub every 20 s for the first 200.
    fn looks_up_at(demands: &[Demand]) -> Vec<u64> {
        let (mut router, mut times) = (Router::new(NodeId(1), Role::Drone, 0), Vec::new());
        demands.iter().for_each(|&demand| router.seek(NodeId(999), false, demand, Instant::ZERO));
        for second in 0..310 {
            let now = Instant::ZERO + Duration::from_secs(second);
            router.handle_timeout(now, |_| true);
            if second % 20 == 0 && second <= 200 {
                router.meet(NodeId(2 + second as u32), Role::Truck, 8000);
            }
            times.extend(router.next_lookup(NodeId(2), now).map(|_| second));
        }
        times
    }

    #[test]
    fn what_is_stranded_is_looked_up_on_the_next_quarter_and_not_at_once() {
        assert_eq!(looks_up_at(&[Demand::Owed])[0], 2);
        assert_eq!(looks_up_at(&[Demand::Shared, Demand::Stranded])[..2], [16, 61]);
    }

    #[test]
    fn a_route_that_stays_in_doubt_on_modems_starts_a_flood_only_twice_a_minute() {
        let (mut router, peer, device) = (Router::new(NodeId(1), Role::Sensor, 0), NodeId(2), NodeId(9));
        router.meet(peer, Role::Sensor, 200_000);
        router.set_pace(peer, crate::Pace { is_modem: true, ..Default::default() });
        let floods = (0..60).filter(|&second| {
            let now = Instant::ZERO + Duration::from_secs(second.into());
            router.hear(
                peer,
                Gossip::Trails(vec![crate::gossip::Way { destination: device, cost: 9000 - second / 6 }]),
                now,
            );
            router.seek(device, false, Demand::Owed, now);
            let before = router.last_name;
            router.handle_timeout(now, |_| true);
            router.last_name != before
        });
        assert_eq!(floods.count(), 2);
    }

    #[test]
    fn a_trail_that_keeps_breaking_on_modems_is_mended_at_once_only_the_first_time() {
        let (mut router, peer, device) = (Router::new(NodeId(1), Role::Sensor, 0), NodeId(2), NodeId(9));
        router.meet(peer, Role::Sensor, 200_000);
        router.set_pace(peer, crate::Pace { is_modem: true, ..Default::default() });
        let floods = [3, 13].map(|second| {
            let (now, before) = (Instant::ZERO + Duration::from_secs(second), router.last_name);
            router.hear(peer, Gossip::Trails(vec![crate::gossip::Way { destination: device, cost: 9000 }]), now);
            router.hear(peer, Gossip::TrailsLost(vec![device]), now);
            router.seek(device, false, Demand::Owed, now);
            router.handle_timeout(now, |_| true);
            router.last_name != before
        });
        assert_eq!(floods, [true, false]);
    }

    #[test]
    fn a_carrier_looks_up_shared_copies_only_once_it_has_stopped() {
        assert_eq!(looks_up_at(&[Demand::Shared]), [241, 301]);
        assert_eq!(looks_up_at(&[Demand::Shared, Demand::Spare]), [61, 121, 181, 241, 301]);
    }
}
