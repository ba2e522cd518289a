//! Live routes: gradients to the nearest posts, carrier and sensors, and trails to everyone else.

mod finding;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use crate::gossip::{Advert, Distance, Gossip, MAX_ENTRIES, Serial};
use crate::gradient::{Candidate, Gradient};
use crate::search::Search;
use crate::trails::Trails;

/// How many of each kind a node passes on. These bound a sensor's table whatever the size of the fleet.
const NEAREST_POSTS: usize = 16;
const NEAREST_CARRIERS: usize = 2;
const NEAREST_SENSORS: usize = 32;
/// Far more than honest neighbours can advertise.
const MOST_GRADIENTS: usize = 8192;
const MOST_QUEUED_GOSSIP: usize = 4096;
const REFRESH_HOPS: u8 = 200;
/// Long enough for every advert that relied on a lost route to have been retracted.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// A way toward a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hop {
    pub via: NodeId,
    pub cost: u32,
}

#[derive(Debug)]
struct Neighbour {
    role: Role,
    cost: u32,
    told: BTreeMap<NodeId, Distance>,
    /// Destinations whose advert may be out of date. What to say is decided only when there is air to say it.
    stale: BTreeSet<NodeId>,
    queue: VecDeque<Gossip>,
}

/// One node's view of the paths that exist now.
///
/// After any change call [`Router::settle`], then drain [`Router::take_changed`] and [`Router::take_talkative`].
#[derive(Debug)]
pub struct Router {
    me: NodeId,
    role: Role,
    serial: Serial,
    neighbours: BTreeMap<NodeId, Neighbour>,
    gradients: BTreeMap<NodeId, Gradient>,
    nearest_carriers: [Option<NodeId>; NEAREST_CARRIERS],
    trails: Trails,
    /// The neighbours that have been told that this node is next to them.
    told_of_me: BTreeSet<NodeId>,
    search: Search,
    unsettled: BTreeSet<NodeId>,
    changed: BTreeSet<NodeId>,
    talkative: BTreeSet<NodeId>,
    retry_at: Option<Instant>,
}

impl Router {
    pub fn new(me: NodeId, role: Role, seed: u16) -> Self {
        Self {
            me,
            role,
            serial: Serial::default(),
            neighbours: BTreeMap::new(),
            gradients: BTreeMap::new(),
            nearest_carriers: Default::default(),
            trails: Trails::new(if role == Role::Sensor { 1024 } else { 16_384 }),
            told_of_me: BTreeSet::new(),
            search: Search::new(seed),
            unsettled: BTreeSet::new(),
            changed: BTreeSet::new(),
            talkative: BTreeSet::new(),
            retry_at: None,
        }
    }

    /// The best way to `destination`, if a path exists now.
    pub fn route(&self, destination: NodeId) -> Option<Hop> {
        let gradient = self.gradients.get(&destination).and_then(|gradient| gradient.selected);
        let along_trail = || self.trails.get(destination).map(|trail| Hop { via: trail.via, cost: trail.cost });
        gradient.as_ref().map(hop).or_else(along_trail)
    }

    /// The neighbours that are worth using toward `destination` and cannot loop, the best first.
    pub fn downhill(&self, destination: NodeId) -> SmallVec<[NodeId; 4]> {
        match self.gradients.get(&destination).filter(|gradient| gradient.selected.is_some()) {
            Some(gradient) => SmallVec::from_slice(&gradient.downhill),
            None => self.trails.get(destination).map(|trail| trail.via).into_iter().collect(),
        }
    }

    /// The next hops toward this sensor's nearest carriers, the nearest first. Its island drains that way.
    pub fn uplinks(&self) -> [Option<NodeId>; NEAREST_CARRIERS] {
        self.nearest_carriers.map(|carrier| Some(self.route(carrier?)?.via))
    }

    /// The posts and nearby carriers that can be reached now.
    pub fn hubs(&self) -> impl Iterator<Item = (NodeId, Hop)> + '_ {
        let hubs = self.gradients.iter().filter(|(_, gradient)| gradient.role != Role::Sensor);
        hubs.filter_map(|(&hub, gradient)| Some((hub, hop(gradient.selected.as_ref()?))))
    }

    pub fn reachable_posts(&self) -> impl Iterator<Item = NodeId> + '_ {
        let live_post = |gradient: &Gradient| gradient.role == Role::Post && gradient.selected.is_some();
        self.gradients.iter().filter(move |(_, gradient)| live_post(gradient)).map(|(&post, _)| post)
    }

    /// Adds a neighbour or changes its cost, given in µs of airtime for 1,000 bytes.
    pub fn meet(&mut self, peer: NodeId, role: Role, airtime_us: u32) {
        // Even the fastest hop has a price, since every hop costs bytes on air.
        let cost = airtime_us / 100 + 8;
        if let Some(known) = self.neighbours.get_mut(&peer) {
            known.cost = cost;
            for (&destination, gradient) in &mut self.gradients {
                for candidate in gradient.candidates.iter_mut().filter(|one| one.via == peer) {
                    candidate.link_cost = cost;
                    self.unsettled.insert(destination);
                }
            }
            return;
        }
        let exported = self.gradients.iter().filter(|(_, gradient)| gradient.exported).map(|(&node, _)| node);
        let stale = exported.chain([self.me]).collect();
        self.neighbours.insert(peer, Neighbour { role, cost, told: BTreeMap::new(), stale, queue: VecDeque::new() });
        self.talkative.insert(peer);
    }

    /// Forgets the trails through `peer`, since nothing but a cheaper one would ever replace them.
    pub fn distrust(&mut self, peer: NodeId) {
        for destination in self.trails.through(peer) {
            self.drop_trail(destination);
        }
    }

    pub fn part(&mut self, peer: NodeId) {
        self.neighbours.remove(&peer);
        self.told_of_me.remove(&peer);
        for (&destination, gradient) in &mut self.gradients {
            if gradient.forget(peer) {
                self.unsettled.insert(destination);
            }
        }
        for destination in self.trails.part_with(peer) {
            self.drop_trail(destination);
        }
    }

    pub fn hear(&mut self, from: NodeId, gossip: Gossip, now: Instant) {
        let Some(link_cost) = self.neighbours.get(&from).map(|neighbour| neighbour.cost) else { return };
        match gossip {
            Gossip::Adverts(adverts) => {
                for Advert { destination, role, distance } in adverts {
                    if destination == self.me || self.gradients.len() >= MOST_GRADIENTS {
                        continue;
                    }
                    let gradient = self.gradients.entry(destination).or_insert_with(|| Gradient::new(role, now));
                    gradient.forget(from);
                    gradient.candidates.push(Candidate { via: from, advertised: distance, link_cost });
                    self.unsettled.insert(destination);
                }
            }
            Gossip::Retractions(destinations) => {
                for destination in destinations {
                    if self.gradients.get_mut(&destination).is_some_and(|gradient| gradient.forget(from)) {
                        self.unsettled.insert(destination);
                    }
                }
            }
            Gossip::Refresh { destination, serial, hops_left } => {
                self.hear_refresh(from, destination, serial, hops_left, now);
            }
            Gossip::Seek(seek) => self.hear_seek(from, seek, now),
            Gossip::Trail { destination, cost, answers } => {
                self.hear_trail(Hop { via: from, cost: cost.saturating_add(link_cost) }, destination, answers, now);
            }
            Gossip::TrailsLost(destinations) => {
                for destination in destinations {
                    if self.trails.get(destination).is_some_and(|trail| trail.via == from) {
                        self.drop_trail(destination);
                    }
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.retry_at.into_iter().chain(self.search.due()).min()
    }

    /// The destinations that [`Router::handle_timeout`] will now ask about.
    pub fn sought(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        self.search.quests_due(now)
    }

    pub fn handle_timeout(&mut self, now: Instant, still_wanted: impl FnMut(NodeId) -> bool) {
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            let starved = self.gradients.iter().filter(|(_, gradient)| gradient.starved().is_some());
            self.unsettled.extend(starved.map(|(&destination, _)| destination));
        }
        if self.search.due().is_some_and(|due| due <= now) {
            for seek in self.search.take_due(self.me, now, still_wanted) {
                self.flood(seek, self.me);
            }
        }
    }

    /// Selects routes anew where something has changed.
    pub fn settle(&mut self, now: Instant) {
        if self.unsettled.is_empty() {
            return;
        }
        let unsettled = std::mem::take(&mut self.unsettled);
        for &destination in &unsettled {
            let Some(gradient) = self.gradients.get_mut(&destination) else { continue };
            let had_route = gradient.selected.is_some();
            gradient.select();
            gradient.changed_at = now;
            let has_route = gradient.selected.is_some();
            if let Some((via, serial)) = gradient.starved() {
                let due = gradient.should_request(serial, now);
                self.retry_at = self.retry_at.into_iter().chain(gradient.retry_at()).min();
                if due {
                    self.say(via, Gossip::Refresh { destination, serial, hops_left: REFRESH_HOPS });
                }
            }
            if has_route {
                self.search.end(destination);
            } else if had_route {
                // A search may have been answered from this gradient.
                self.drop_trail(destination);
            }
        }
        self.gradients.retain(|_, one| !one.candidates.is_empty() || now - one.changed_at < FORGET_AFTER);
        self.choose_exports(&unsettled);
        for destination in unsettled {
            let Some(gradient) = self.gradients.get_mut(&destination) else { continue };
            let downhill: SmallVec<_> = gradient.ways().map(|one| one.via).collect();
            if gradient.downhill != downhill {
                gradient.downhill = downhill;
                self.changed.insert(destination);
            }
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

    pub fn next_gossip(&mut self, peer: NodeId) -> Option<Gossip> {
        let neighbour = self.neighbours.get_mut(&peer)?;
        let (mut adverts, mut retractions) = (Vec::new(), Vec::new());
        while adverts.len() + retractions.len() < MAX_ENTRIES
            && let Some(destination) = neighbour.stale.pop_first()
        {
            let (current, urgent) = match self.gradients.get_mut(&destination) {
                _ if destination == self.me => (Some((self.role, Distance { serial: self.serial, cost: 0 })), true),
                Some(gradient) => (advert_for(peer, destination, gradient), gradient.refresh_owed.contains(&peer)),
                None => (None, false),
            };
            let Some((role, distance)) = current else {
                retractions.extend(neighbour.told.remove(&destination).map(|_| destination));
                continue;
            };
            let news = |told: &Distance| {
                (urgent && told.serial != distance.serial) || told.cost.abs_diff(distance.cost) > told.cost / 8
            };
            if neighbour.told.get(&destination).is_none_or(news) {
                neighbour.told.insert(destination, distance);
                adverts.push(Advert { destination, role, distance });
                if let Some(gradient) = self.gradients.get_mut(&destination) {
                    gradient.refresh_owed.retain(|owed| *owed != peer);
                }
            }
        }
        if !retractions.is_empty() {
            neighbour.queue.push_front(Gossip::Retractions(retractions));
        }
        if adverts.is_empty() { neighbour.queue.pop_front() } else { Some(Gossip::Adverts(adverts)) }
    }

    /// Sensors pass on the nearest of every kind. Hubs pass on only posts, so that their movement does not
    /// churn the tables of the islands that they touch.
    fn choose_exports(&mut self, unsettled: &BTreeSet<NodeId>) {
        let is_sensor = self.role == Role::Sensor;
        let mut ranked: SmallVec<[(u32, NodeId, Role); 64]> = SmallVec::new();
        for (&destination, gradient) in &self.gradients {
            let eligible = gradient.selected.filter(|_| is_sensor || gradient.role == Role::Post);
            // A little loyalty keeps two carriers at the same distance from trading places.
            let loyalty = u32::from(gradient.exported) * 4;
            ranked
                .extend(eligible.map(|one| (one.distance().cost.saturating_sub(loyalty), destination, gradient.role)));
        }
        ranked.sort_unstable();
        let mut places = [NEAREST_SENSORS, NEAREST_CARRIERS, NEAREST_POSTS];
        ranked.retain(|(_, _, role)| {
            let left = &mut places[usize::from(role.is_carrier()) + 2 * usize::from(*role == Role::Post)];
            left.checked_sub(1).map(|fewer| *left = fewer).is_some()
        });
        let mut carriers = ranked.iter().filter(|(_, _, role)| role.is_carrier()).map(|&(_, node, _)| node);
        self.nearest_carriers = std::array::from_fn(|_| carriers.next());
        for (&destination, gradient) in &mut self.gradients {
            if !gradient.exported && !is_sensor && gradient.role != Role::Post {
                continue;
            }
            let exported = ranked.iter().any(|&(_, node, _)| node == destination);
            if exported != gradient.exported || (exported && unsettled.contains(&destination)) {
                gradient.exported = exported;
                for (&peer, neighbour) in &mut self.neighbours {
                    neighbour.stale.insert(destination);
                    self.talkative.insert(peer);
                }
            }
            if let Some(selected) = gradient.selected.filter(|_| exported) {
                gradient.note_advertised(selected.distance());
            }
        }
    }

    fn hear_refresh(&mut self, from: NodeId, destination: NodeId, serial: Serial, hops_left: u8, now: Instant) {
        if destination == self.me {
            if serial.is_after(self.serial) {
                self.serial = serial;
            }
        } else if let Some(gradient) = self.gradients.get_mut(&destination) {
            if !gradient.refresh_owed.contains(&from) {
                gradient.refresh_owed.push(from);
            }
            let behind = |selected: &Candidate| serial.is_after(selected.advertised.serial) && selected.via != from;
            if let (Some(selected), Some(hops_left)) = (gradient.selected.filter(behind), hops_left.checked_sub(1))
                && gradient.should_request(serial, now)
            {
                self.say(selected.via, Gossip::Refresh { destination, serial, hops_left });
            }
        }
        if let Some(neighbour) = self.neighbours.get_mut(&from) {
            neighbour.stale.insert(destination);
            self.talkative.insert(from);
        }
    }

    fn say(&mut self, peer: NodeId, gossip: Gossip) {
        if let Some(neighbour) = self.neighbours.get_mut(&peer).filter(|one| one.queue.len() < MOST_QUEUED_GOSSIP) {
            neighbour.queue.push_back(gossip);
            self.talkative.insert(peer);
        }
    }
}

fn hop(candidate: &Candidate) -> Hop {
    Hop { via: candidate.via, cost: candidate.distance().cost }
}

/// Nothing is advertised to the neighbour that it was learnt from, or to the destination itself.
fn advert_for(peer: NodeId, destination: NodeId, gradient: &Gradient) -> Option<(Role, Distance)> {
    let selected = gradient.selected.filter(|one| gradient.exported && one.via != peer && destination != peer)?;
    Some((gradient.role, selected.distance()))
}
