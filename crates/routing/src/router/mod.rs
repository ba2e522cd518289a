//! Live routes: gradients to the nearest posts, carrier and sensors, and trails to everyone else.

mod advertising;
mod flooding;
mod leaves;
mod narrows;
mod nearest;
mod outlets;
mod paying;
mod reporting;
mod trailing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Bar, Class, FlowId, Instant, NodeId, Role};
use smallvec::SmallVec;

use crate::company::link_cost;
use crate::cost::{self, Terms};
use crate::discoveries::Discoveries;
use crate::gossip::{Distance, Gossip, Name, Serial, Way};
use crate::gradient::Candidate;
use crate::lookups::Lookups;
use crate::pause::{Haste, Pace, Pause};
use crate::table::{Kind, Table};
use crate::trails::Trails;

/// However short the air is, lesser news crosses a link this often.
const LONGEST_REST: Duration = Duration::from_secs(20);

/// A way toward a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub via: NodeId,
    pub cost: u32,
}

impl Hop {
    /// About how much airtime `bytes` take over all the hops.
    pub fn airtime(self, bytes: u64) -> Duration {
        Duration::from_micros(bytes.saturating_mul(cost::price(self.cost).into()) / 10)
    }

    /// Whether it crosses a metered link.
    pub fn is_paid(self) -> bool {
        cost::is_paid(self.cost)
    }

    pub fn terms(self) -> Terms {
        cost::terms(self.cost)
    }

    pub fn bar(self) -> Bar {
        cost::bar(self.cost)
    }
}

#[derive(Debug)]
struct Neighbour {
    role: Role,
    cost: u32,
    met_at: Instant,
    told: BTreeMap<NodeId, Distance>,
    /// Destinations whose advert may be out of date. What to say is decided only when there is air to say it.
    stale: BTreeSet<NodeId>,
    /// Those that become stale at `gathers_until`, or sooner if something else must be said.
    gathering: BTreeSet<NodeId>,
    gathers_until: Option<Instant>,
    /// When what had gathered last went.
    gathered_at: Instant,
    pace: Pace,
    /// When its lookups, which wait for the budget, are next tried.
    lookups_at: Option<Instant>,
    /// Routes that it has been told of, and that have gone.
    retractions: Vec<NodeId>,
    /// For each destination, the serial to ask it for.
    refreshes: BTreeMap<NodeId, Serial>,
    /// The same, for those that wait with what is gathering.
    lesser_refreshes: BTreeMap<NodeId, Serial>,
    /// The destinations whose trails it has yet to hear of.
    trails_found: BTreeSet<NodeId>,
    trails_lost: BTreeSet<NodeId>,
    /// It has told of a trail to another node, and it has been told of one. See [`reporting`].
    is_relay: bool,
    takes_me_for_relay: bool,
    /// The posts that it calls stalled, and those that it has been told are.
    stalled: Vec<NodeId>,
    told_stalled: Vec<NodeId>,
}

impl Neighbour {
    /// Has what is gathering go once it is `soonest`, and `rest` has passed since the last. Returns when that is.
    fn gather(&mut self, soonest: Instant, rest: Duration) -> Instant {
        let at = soonest.max(self.gathered_at + rest.min(LONGEST_REST));
        at.bring_forward(&mut self.gathers_until);
        at
    }

    fn release_gathered(&mut self, now: Instant) {
        if self.gathers_until.take().is_some() {
            self.stale.append(&mut self.gathering);
            self.refreshes.append(&mut self.lesser_refreshes);
            self.gathered_at = now;
        }
    }
}

/// One node's view of the paths that exist now.
///
/// After any change call [`Router::settle`], then drain [`Router::take_changed`] and [`Router::take_talkative`].
#[derive(Debug)]
pub struct Router {
    me: NodeId,
    role: Role,
    serial: Serial,
    stand_in: Option<NodeId>,
    neighbours: BTreeMap<NodeId, Neighbour>,
    /// They are not among the neighbours, and their trails last for as long as their meetings.
    leaves: BTreeSet<NodeId>,
    gradients: Table,
    nearest_carrier: Option<NodeId>,
    /// For each of [`nearest::CLASSES`].
    nearest_posts: [Option<NodeId>; 3],
    /// The posts in reach that cannot now deliver messages for any post. This node can be one.
    stalled: Vec<NodeId>,
    trails: Trails,
    /// The neighbours that have been told that this node is next to them.
    told_of_me: BTreeSet<NodeId>,
    discoveries: Discoveries,
    /// It starts at random, so that a restarted node's lookups are not taken for echoes.
    last_name: Name,
    next_doubt_at: Instant,
    /// When a free way was last sought to each sensor that is reached by a metered link.
    free_ways_sought: BTreeMap<NodeId, Instant>,
    lookups: Lookups,
    /// When lookups are next passed on, and when they last were.
    spread_at: Option<Instant>,
    spread_last: Instant,
    /// As of the last call to [`Router::settle`].
    now: Instant,
    unsettled: BTreeSet<NodeId>,
    changed: BTreeSet<NodeId>,
    talkative: BTreeSet<NodeId>,
    /// When to select again for a destination whose route is being mended.
    reviews: BTreeSet<(Instant, NodeId)>,
    /// The sensors whose routes were left unmended, for as long as others can take their places.
    done_without: BTreeSet<NodeId>,
    tidied_at: Instant,
    pause: Pause,
    /// No later than the soonest that a neighbour has news or lookups waiting for.
    tell_at: Option<Instant>,
}

impl Router {
    pub fn new(me: NodeId, role: Role, seed: u16) -> Self {
        Self {
            me,
            role,
            serial: Serial::default(),
            stand_in: None,
            neighbours: BTreeMap::new(),
            leaves: BTreeSet::new(),
            gradients: Table::default(),
            nearest_carrier: None,
            nearest_posts: [None; 3],
            stalled: Vec::new(),
            trails: Trails::new(if role == Role::Sensor { 1024 } else { 16_384 }),
            told_of_me: BTreeSet::new(),
            discoveries: Discoveries::default(),
            last_name: Name(u32::from(seed) << 16 ^ me.0.wrapping_mul(0x9e37_79b9)),
            next_doubt_at: Instant::ZERO,
            free_ways_sought: BTreeMap::new(),
            lookups: Lookups::default(),
            spread_last: Instant::ZERO,
            spread_at: None,
            now: Instant::ZERO,
            unsettled: BTreeSet::new(),
            changed: BTreeSet::new(),
            talkative: BTreeSet::new(),
            reviews: BTreeSet::new(),
            done_without: BTreeSet::new(),
            tidied_at: Instant::ZERO,
            pause: Pause::default(),
            tell_at: None,
        }
    }

    /// The best way to `destination`, if a path exists now. It may [bar](Hop::bar) all but what is urgent.
    pub fn route(&self, destination: NodeId) -> Option<Hop> {
        self.gradient_or_trail(self.bound_for(Class::Alert, destination))
    }

    /// The best way that a message of `class` may take.
    pub fn route_for(&self, class: Class, destination: NodeId) -> Option<Hop> {
        self.routes(self.bound_for(class, destination)).find(|hop| hop.bar().admits(class))
    }

    pub fn route_of(&self, flow: FlowId) -> Option<Hop> {
        self.route_for(flow.class, flow.destination)
    }

    fn gradient_or_trail(&self, destination: NodeId) -> Option<Hop> {
        self.routes(destination).next()
    }

    /// The gradient and then the trail, unless only the trail is free.
    fn routes(&self, destination: NodeId) -> impl Iterator<Item = Hop> + '_ {
        let gradient = self.gradient_in_use(destination).and_then(|gradient| gradient.selected);
        let along_trail = move || self.trails.get(destination).map(|trail| Hop { via: trail.via, cost: trail.cost });
        gradient.as_ref().map(hop).into_iter().chain(std::iter::once_with(along_trail).flatten())
    }

    /// The same as [`Self::downhill`], but only over links that take the flow's class.
    pub fn downhill_of(&self, flow: FlowId) -> SmallVec<[NodeId; 4]> {
        let destination = self.bound_for(flow.class, flow.destination);
        match self.gradient_or_trail(destination) {
            None => SmallVec::new(),
            Some(hop) if hop.bar().admits(flow.class) => self.downhill(destination),
            Some(_) => self.route_of(flow).map(|hop| hop.via).into_iter().collect(),
        }
    }

    /// The neighbours that are worth using toward `destination` and cannot loop, the best first.
    pub fn downhill(&self, destination: NodeId) -> SmallVec<[NodeId; 4]> {
        let destination = self.bound_for(Class::Alert, destination);
        match self.gradient_in_use(destination) {
            Some(gradient) => SmallVec::from_slice(&gradient.downhill),
            None => self.trails.get(destination).map(|trail| trail.via).into_iter().collect(),
        }
    }

    /// The next hop toward this sensor's nearest carrier. Its island drains that way.
    pub fn uplink(&self) -> Option<NodeId> {
        Some(self.route(self.nearest_carrier?)?.via)
    }

    /// The posts and nearby carriers that can be reached now.
    pub fn hubs(&self) -> impl Iterator<Item = (NodeId, Hop)> + '_ {
        let hubs = self.gradients.reachable(Kind::Post).chain(self.gradients.reachable(Kind::Carrier));
        hubs.map(|(hub, selected)| (hub, hop(selected)))
    }

    /// The other sensors of this sensor's island, as far as it knows them.
    pub fn island(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.gradients.reachable(Kind::Sensor).map(|(sensor, _)| sensor)
    }

    /// Whether there are so few sensors in reach that this node has a route to each.
    pub fn knows_whole_island(&self) -> bool {
        self.island().nth(Kind::Sensor.places() - 1).is_none() && !self.has_narrows_in_reach()
    }

    pub fn reachable_posts(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.gradients.reachable(Kind::Post).map(|(post, _)| post)
    }

    /// Whether another neighbour leads to `peer`, or to a post that is now reached through it.
    pub fn can_do_without(&self, peer: NodeId) -> bool {
        let posts = self.gradients.reachable(Kind::Post).filter(|(_, selected)| selected.via == peer);
        let gradients = posts.map(|(post, _)| post).chain([peer]).filter_map(|node| self.gradients.get(node));
        gradients.flat_map(|gradient| &gradient.candidates).any(|one| one.via != peer)
    }

    /// Adds a neighbour or changes its cost, given in µs of airtime for 1,000 bytes.
    pub fn meet(&mut self, peer: NodeId, role: Role, airtime_us: u32) {
        self.meet_behind(Terms::default(), peer, role, airtime_us);
    }

    /// The same, for a link that is barred, suspect or metered.
    pub fn meet_behind(&mut self, terms: Terms, peer: NodeId, role: Role, airtime_us: u32) {
        let cost = cost::new(terms, link_cost(airtime_us));
        if let Some(known) = self.neighbours.get_mut(&peer) {
            known.cost = cost;
            for (destination, gradient) in self.gradients.all_mut() {
                for candidate in gradient.candidates.iter_mut().filter(|one| one.via == peer) {
                    candidate.link_cost = cost;
                    self.unsettled.insert(destination);
                }
            }
            return;
        }
        let exported = self.gradients.all().filter(|(_, gradient)| gradient.exported).map(|(node, _)| node);
        let neighbour = Neighbour {
            role,
            cost,
            met_at: self.now,
            told: BTreeMap::new(),
            stale: exported.chain([self.me]).chain(self.stand_in).collect(),
            gathering: BTreeSet::new(),
            gathers_until: None,
            gathered_at: self.now,
            pace: Pace::default(),
            lookups_at: None,
            lesser_refreshes: BTreeMap::new(),
            retractions: Vec::new(),
            refreshes: BTreeMap::new(),
            trails_found: BTreeSet::new(),
            trails_lost: BTreeSet::new(),
            is_relay: false,
            takes_me_for_relay: false,
            stalled: Vec::new(),
            told_stalled: Vec::new(),
        };
        if self.role == Role::Post && self.neighbours.is_empty() {
            // Whatever was sought meanwhile may now be in reach.
            self.discoveries.restart(self.now);
        }
        self.neighbours.insert(peer, neighbour);
        self.review_lookups(self.now);
        self.talkative.insert(peer);
    }

    /// Call it before asking for the neighbour's gossip.
    pub fn set_pace(&mut self, peer: NodeId, pace: Pace) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        let former = std::mem::replace(&mut neighbour.pace, pace);
        if former.tells_of_stand_in() != pace.tells_of_stand_in() {
            neighbour.stale.extend(self.stand_in);
        }
        if former.is_narrow != pace.is_narrow {
            // The meeting has begun, or has moved to another radio.
            neighbour.stale.extend(self.gradients.of(Kind::Sensor).map(|(node, _)| node).chain(self.stand_in));
            if pace.is_narrow {
                self.note_narrow_link();
            } else {
                self.note_widened_link();
            }
        }
    }

    /// Narrow ones do not count, since every task depends on a trail there.
    fn is_on_modems(&self) -> bool {
        self.neighbours.values().any(|one| one.pace.is_modem && !one.is_narrow())
    }

    /// Forgets the trails through `peer`, since nothing but a cheaper one would ever replace them.
    pub fn distrust(&mut self, peer: NodeId) {
        for destination in self.trails.through(peer) {
            self.drop_trail(destination);
        }
    }

    /// The route to `destination` is through a suspect, which may also be sitting on the refresh that would unlock another.
    /// Returns when to call it again.
    pub fn look_further(&mut self, destination: NodeId, now: Instant) -> Option<Instant> {
        let destination = self.bound_for(Class::Alert, destination);
        let gradient = self.gradients.get_mut(destination)?;
        let (was_starved, again_at) = (gradient.starved().is_some(), gradient.look_further(now));
        if was_starved && gradient.starved().is_none() {
            self.unsettled.insert(destination);
        }
        again_at
    }

    pub fn part(&mut self, peer: NodeId, now: Instant) {
        self.neighbours.remove(&peer);
        self.leaves.remove(&peer);
        self.told_of_me.remove(&peer);
        self.lookups.part_with(peer);
        self.review_lookups(now);
        for (destination, gradient) in self.gradients.all_mut() {
            if gradient.forget(peer) {
                self.unsettled.insert(destination);
            }
        }
        for destination in self.trails.part_with(peer) {
            self.break_trail(destination, now);
        }
    }

    pub fn hear(&mut self, from: NodeId, gossip: Gossip, now: Instant) {
        let Some(link_cost) = self.neighbours.get(&from).map(|neighbour| neighbour.cost) else { return };
        self.now = now;
        match gossip {
            Gossip::Adverts(adverts) => self.hear_adverts(from, link_cost, adverts, now),
            Gossip::Retractions(destinations) => self.hear_retractions(from, destinations),
            Gossip::Refresh { destination, serial, .. } => self.hear_refresh(from, destination, serial),
            Gossip::Stalled(posts) => self.hear_stalled(from, posts),
            Gossip::Lookup(lookup) => self.hear_lookup(from, &lookup, now),
            Gossip::Trails(ways) => {
                let has_others = ways.iter().any(|way| way.destination != from);
                self.neighbours.entry(from).and_modify(|one| one.is_relay |= has_others);
                for Way { destination, cost } in ways {
                    self.hear_trail(Hop { via: from, cost: cost::sum(cost, link_cost) }, destination, now);
                }
                self.report_those_behind(now);
            }
            Gossip::TrailsLost(destinations) => {
                for destination in destinations {
                    if self.trails.get(destination).is_some_and(|trail| trail.via == from) {
                        self.break_trail(destination, now);
                    }
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        [
            self.reviews.first().map(|&(at, _)| at),
            self.discoveries.due(),
            self.spread_at,
            self.tell_at,
            self.lookups.deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    pub fn handle_timeout(&mut self, now: Instant, still_wanted: impl FnMut(NodeId) -> bool) {
        self.settle(now);
        self.lookups.forget_old(now);
        self.look_up(now, still_wanted);
        if self.spread_at.take_if(|at| *at <= now).is_some() {
            self.spread_lookups(now);
        }
    }

    /// Destinations whose next hops have changed.
    pub fn take_changed(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.changed)
    }

    /// Neighbours for which [`Router::next_gossip`] may now have something.
    pub fn take_talkative(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.talkative)
    }

    /// Of the most pressing gossip that there may be for `peer`.
    pub fn haste(&self, peer: NodeId) -> Haste {
        let is_post = |node: &NodeId| self.gradients.get(*node).map_or(self.role, |one| one.role) == Role::Post;
        match self.neighbours.get(&peer) {
            Some(one) if one.stale.iter().chain(one.refreshes.keys()).any(is_post) => Haste::AtOnce,
            Some(one) if self.lookups.has_unsent(peer) || !one.trails_found.is_empty() => Haste::Awaited,
            _ => Haste::Lesser,
        }
    }

    /// Any gossip at all. Lookups and trails come in bursts, so they should wait for urgent messages.
    pub fn next_gossip(&mut self, peer: NodeId, now: Instant) -> Option<Gossip> {
        self.next_advice(peer).or_else(|| self.next_trails(peer)).or_else(|| self.next_lookup(peer, now))
    }
}

fn hop(candidate: &Candidate) -> Hop {
    Hop { via: candidate.via, cost: candidate.distance().cost }
}
