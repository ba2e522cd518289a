//! Whom a node meets when it hears too many to meet them all.
//!
//! Each beacon in a crowd carries a [`Banner`], which names the nearest posts that its sender can reach, or else the
//! highest-ranking node that it has met: its *leader*. A node needs a way to each post, and to each leader that outranks
//! its own. So any two that hear each other are joined by some chain of meetings, though a crowd holds about one for each node.
//!
//! A banner can be forged. It only ever leads to a meeting, and routes are taken from what is said there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, wire_struct};

use crate::cost::price;
use crate::policy::{GATHERED_MARGIN_S, GATHERED_UP_TO};
use crate::{Router, Scheme};

pub const FOLLOWING: usize = 8;
const POSTS_ON_A_BANNER: usize = 2;
/// A neighbour that was of use is called at once if it comes back within this time.
const MISSED_FOR: Duration = Duration::from_secs(30);
/// A call is given this long, and a few rounds, before another neighbour is tried.
const ANSWER_WITHIN: Duration = Duration::from_secs(6);
const SHUNNED_FOR: Duration = Duration::from_secs(60);
/// A single link between two crowds must be found well within the 60 s after which a path is promised to be used.
const LONGEST_ROUND: Duration = Duration::from_secs(12);
/// After a jam a whole crowd lacks mirrors, and its receipts would only be held up by the calls.
const RECEIPTS_WITHIN: Duration = Duration::from_secs(4);
const LOSS_REMEMBERED_FOR: Duration = Duration::from_secs(300);
const ADVERTS_WITHIN_ROUNDS: u32 = 10;
/// Posts all meet on a link that carries 1,000 bytes this fast. In a tree, a few would pass the picture on for the rest.
const TRUNK_US: u32 = 4000;
const MOST_SETBACKS: u32 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Banner {
    /// The nearest posts to which there is a route, and what those routes cost.
    pub posts: Vec<(NodeId, u32)>,
    /// Only from a node with no route to a post.
    pub leader: Option<Rank>,
    /// From such a hub: the posts that it expects to reach soonest, and in how many seconds.
    pub waits: Vec<(NodeId, u16)>,
}
wire_struct!(Banner { posts, leader, waits });

/// Hubs come first. Then one that has a following, so that a newcomer joins a crowd's leader and does not replace it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rank {
    pub role: Role,
    /// It holds more than [`FOLLOWING`] meetings.
    pub is_followed: bool,
    pub node: NodeId,
}
wire_struct!(Rank { role, is_followed, node });

impl Rank {
    fn key(self) -> impl Ord {
        (self.role != Role::Sensor, self.is_followed, self.role != Role::Drone, Reverse(self.node))
    }
}

/// A node in earshot.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub node: NodeId,
    pub role: Role,
    pub banner: Banner,
    /// Of the link, in the units of a route.
    pub cost: u32,
    pub is_met: bool,
    pub beaconed_at: Instant,
    /// How long its radio would be busy if each node on it began one meeting.
    pub round: Duration,
}

impl Candidate {
    fn rank(&self) -> Rank {
        let own = self.banner.leader.filter(|leader| leader.node == self.node);
        Rank { role: self.role, is_followed: own.is_some_and(|own| own.is_followed), node: self.node }
    }

    fn follows_a_hub(&self) -> bool {
        self.role == Role::Sensor && self.banner.leader.is_some_and(|leader| leader.role != Role::Sensor)
    }

    /// What it says that its route to `destination` costs.
    fn distance(&self, destination: NodeId) -> Option<u32> {
        let listed = self.banner.posts.iter().find(|(post, _)| *post == destination).map(|&(_, cost)| cost);
        (self.node == destination).then_some(0).or(listed)
    }

    fn wait_s(&self, post: NodeId) -> Option<f32> {
        self.banner.waits.iter().find(|(listed, _)| *listed == post).map(|&(_, wait_s)| wait_s.into())
    }

    /// Whether it offers a way to `destination` that is better than `route` by enough to pay for a meeting.
    fn improves_on(&self, destination: NodeId, route: Option<u32>) -> bool {
        let offer = self.distance(destination).map(|cost| cost.saturating_add(self.cost));
        offer.is_some_and(|offer| {
            route.is_none_or(|cost| offer.saturating_add((self.cost / 2).max(price(cost) / 8)) < cost)
        })
    }
}

/// All that a choice rests on.
pub struct Situation<'a> {
    pub now: Instant,
    pub me: Rank,
    pub router: &'a Router,
    pub scheme: &'a dyn Scheme,
    /// The highest-ranking of this node and those that it has met.
    pub leader: Rank,
    pub candidates: &'a [Candidate],
    /// Whether this node has something to send to a destination.
    pub holds_for: &'a dyn Fn(NodeId) -> bool,
    /// Something needs a second disk, and no neighbour that is met will do.
    pub lacks_mirror: bool,
}

impl Banner {
    pub fn new(router: &Router, leader: Rank, waits: impl FnOnce() -> Vec<(NodeId, u16)>) -> Self {
        let cost = |post| Some((post, router.route(post)?.cost));
        let mut posts: Vec<_> = router.reachable_posts().filter_map(cost).collect();
        if posts.is_empty() {
            let mut waits = waits();
            waits.sort_unstable_by_key(|&(post, wait_s)| (wait_s, post));
            waits.truncate(POSTS_ON_A_BANNER);
            return Self { posts, leader: Some(leader), waits };
        }
        posts.sort_unstable_by_key(|&(post, cost)| (cost, post));
        posts.truncate(POSTS_ON_A_BANNER);
        Self { posts, ..Self::default() }
    }
}

/// What a link adds to a route, given its airtime for 1,000 bytes. Even the fastest hop costs bytes on air.
pub fn link_cost(airtime_us: u32) -> u32 {
    airtime_us / 100 + 8
}

/// The highest-ranking of a node and those that it has met.
pub fn leader(me: Rank, candidates: &[Candidate]) -> Rank {
    let met = candidates.iter().filter(|one| one.is_met).map(Candidate::rank);
    met.chain([me]).max_by_key(|rank| rank.key()).unwrap_or(me)
}

/// A node calls one neighbour at a time, each after a wait of about one round, so a whole crowd cannot ask for more
/// meetings than its radio can make. A call that goes unanswered doubles the wait. On a radio with air to spare it
/// doubles the number that are called at once, too.
#[derive(Debug, Default)]
pub struct Company {
    /// Those that there is a use for, and when there last was.
    useful: BTreeMap<NodeId, Instant>,
    /// The posts to which there is a route, and since when there has been none to each of the others.
    lost: BTreeMap<NodeId, Option<Instant>>,
    pace: Pace,
    setbacks: u32,
    /// Those that did not answer, and when. Each is passed over for a while, and then comes after all that were tried
    /// before it or never, so no number of deaf neighbours can hide one that hears.
    unanswered: BTreeMap<NodeId, Instant>,
}

#[derive(Debug, Default)]
enum Pace {
    #[default]
    Content,
    /// Whoever is the best choice by then will be called.
    Waiting {
        until: Instant,
    },
    Calling {
        peers: Vec<NodeId>,
        until: Instant,
    },
}

impl Company {
    /// The neighbours with which there should be a meeting.
    pub fn wanted(&self) -> BTreeSet<NodeId> {
        let called = if let Pace::Calling { peers, .. } = &self.pace { &peers[..] } else { &[] };
        self.useful.keys().chain(called).copied().collect()
    }

    /// When to review again even if nothing is heard.
    pub fn deadline(&self) -> Option<Instant> {
        match self.pace {
            Pace::Content => None,
            Pace::Waiting { until } | Pace::Calling { until, .. } => Some(until),
        }
    }

    /// A crowd that has lost a post goes on offering it until each has noticed and beaconed. Nobody should act on that.
    pub fn drop_stale_offers(&mut self, now: Instant, router: &Router, candidates: &mut [Candidate]) {
        self.lost.values_mut().for_each(|since| _ = since.get_or_insert(now));
        self.lost.extend(router.reachable_posts().map(|post| (post, None)));
        self.lost.retain(|_, since| since.is_none_or(|since| now - since < LOSS_REMEMBERED_FOR));
        for one in candidates {
            let noticed_by = |post| Some((*self.lost.get(&post)?)? + LONGEST_ROUND.min(4 * one.round));
            one.banner.posts.retain(|&(post, _)| noticed_by(post).is_none_or(|by| one.beaconed_at > by));
        }
    }

    pub fn review(&mut self, situation: &Situation) {
        let (now, candidates) = (situation.now, situation.candidates);
        let unmet: BTreeSet<_> = candidates.iter().filter(|one| !one.is_met).map(|one| one.node).collect();
        self.unanswered.retain(|peer, at| now - *at < SHUNNED_FOR || unmet.contains(peer));
        self.useful.retain(|_, at| now - *at < MISSED_FOR);
        self.follow_call(situation);

        let open =
            |one: &&Candidate| one.is_met || self.unanswered.get(&one.node).is_none_or(|&at| now - at >= SHUNNED_FOR);
        let open = candidates.iter().filter(open).collect();
        let mut choice = Choice { situation, open, unanswered: &self.unanswered, useful: Vec::new() };
        let missing = choice.make();
        self.useful.extend(choice.useful.drain(..).map(|peer| (peer, now)));

        let round = missing.map_or(Duration::ZERO, |one| one.round.min(LONGEST_ROUND));
        let most_called = 1 << self.setbacks;
        let mut call = |one: &Candidate| {
            let affordable = ANSWER_WITHIN.div_duration_f32(one.round * most_called) as u32;
            let peers = choice.with_runners_up(one.node, affordable.min(most_called) as usize);
            Pace::Calling { peers, until: now + ANSWER_WITHIN + 3 * one.round }
        };
        let is_post = |peer| candidates.iter().any(|one| one.node == peer && one.role == Role::Post);
        // A post paces its own crowd, and nothing that is heard later could be a better choice.
        let is_first_post = |one: &Candidate| is_post(one.node) && situation.nearest_post().is_none();
        self.pace = match (std::mem::take(&mut self.pace), missing) {
            (Pace::Calling { peers, .. }, Some(one)) if is_first_post(one) && !peers.iter().copied().any(is_post) => {
                call(one)
            }
            (pace @ Pace::Calling { .. }, _) => pace,
            (_, None) => Pace::Content,
            (_, Some(one)) if is_first_post(one) => call(one),
            (Pace::Waiting { until }, Some(one)) if until <= now => call(one),
            (pace @ Pace::Waiting { .. }, _) => pace,
            (Pace::Content, _) => {
                let spread = scatter(situation.me.node, now.as_micros()) as f32 / u32::MAX as f32;
                let receipts_may_come = situation.lacks_mirror && situation.nearest_post().is_some();
                // A carrier that passes the edge of an island is soon known all over it, by the meetings that it has.
                let advert_may_come = situation.leader != situation.me && missing.is_some_and(Candidate::follows_a_hub);
                let from = match (receipts_may_come, advert_may_come) {
                    (true, _) => now + RECEIPTS_WITHIN,
                    (_, true) => now + LONGEST_ROUND.min(ADVERTS_WITHIN_ROUNDS * round),
                    _ => now,
                };
                Pace::Waiting { until: from + (round * (1 << self.setbacks)).mul_f32(0.25 + spread) }
            }
        };
    }

    fn follow_call(&mut self, situation: &Situation) {
        let Pace::Calling { peers, until } = &self.pace else { return };
        if let Some(met) = situation.candidates.iter().find(|one| one.is_met && peers.contains(&one.node)) {
            self.useful.insert(met.node, situation.now);
            (self.pace, self.setbacks) = (Pace::Content, 0);
        } else if *until <= situation.now {
            self.unanswered.extend(peers.iter().map(|&peer| (peer, situation.now)));
            (self.pace, self.setbacks) = (Pace::Content, MOST_SETBACKS.min(self.setbacks + 1));
        }
    }
}

impl Situation<'_> {
    fn cost_to(&self, destination: NodeId) -> Option<u32> {
        self.router.route(destination).map(|hop| hop.cost)
    }

    fn nearest_post(&self) -> Option<NodeId> {
        let own = (self.me.role == Role::Post).then_some(self.me.node);
        own.or_else(|| self.router.reachable_posts().min_by_key(|&post| self.cost_to(post)))
    }
}

/// One pass over the uses for a meeting. Each notes the meetings that serve it, and returns whom it lacks.
struct Choice<'a> {
    situation: &'a Situation<'a>,
    /// Those that are met, or may be called.
    open: Vec<&'a Candidate>,
    unanswered: &'a BTreeMap<NodeId, Instant>,
    useful: Vec<NodeId>,
}

impl<'a> Choice<'a> {
    /// Returns the neighbour that is most worth calling.
    fn make(&mut self) -> Option<&'a Candidate> {
        let situation = self.situation;
        let is_destination = |one: &&Candidate| {
            let route = situation.router.route(one.node);
            (situation.holds_for)(one.node) && one.improves_on(one.node, route.map(|hop| hop.cost))
        };
        self.useful.extend(situation.candidates.iter().filter(is_destination).map(|one| one.node));
        let (next_hop, leader, carrier) = (self.next_hops(), self.leaders(), self.carriers());
        let mirror = self
            .best_unmet(|one| situation.lacks_mirror.then_some((one.cost.max(1).ilog2(), one.role == Role::Sensor)));
        let wanted = [next_hop, leader, mirror, carrier, self.spare()];
        wanted.into_iter().flatten().min_by_key(|one| self.unanswered.get(&one.node))
    }

    /// `best`, and those that would be called after it, up to `count` in all.
    fn with_runners_up(&mut self, best: NodeId, count: usize) -> Vec<NodeId> {
        let mut peers = vec![best];
        while peers.len() < count {
            self.open.retain(|one| !peers.contains(&one.node));
            let Some(next) = self.make() else { break };
            peers.push(next.node);
        }
        peers
    }

    /// Any way will do to a post that nothing is sent to, except the nearest.
    fn next_hops(&mut self) -> Option<&'a Candidate> {
        let (situation, router) = (self.situation, self.situation.router);
        let nearest = situation.nearest_post();
        for post in router.reachable_posts() {
            self.useful.extend(router.downhill(post).into_iter().take(if Some(post) == nearest { 2 } else { 1 }));
        }
        let matters = |post| Some(post) == nearest || situation.cost_to(post).is_none() || (situation.holds_for)(post);
        self.best_unmet(|one| {
            let own = (one.role == Role::Post).then_some(one.node);
            let posts = own.into_iter().chain(one.banner.posts.iter().map(|&(post, _)| post));
            let is_colleague =
                |post| situation.me.role == Role::Post && own == Some(post) && one.cost <= link_cost(TRUNK_US);
            let is_gain = |&post: &NodeId| {
                one.improves_on(post, situation.cost_to(post)) && (matters(post) || is_colleague(post))
            };
            let gains = posts.filter(|&post| post != situation.me.node).filter(is_gain);
            gains.filter_map(|post| Some(one.distance(post)?.saturating_add(one.cost))).min()
        })
    }

    /// A second neighbour that is nearer to the nearest post. One that hears the post itself has none.
    fn spare(&self) -> Option<&'a Candidate> {
        let situation = self.situation;
        let post = situation
            .nearest_post()
            .filter(|&post| matches!(situation.router.downhill(post)[..], [only] if only != post))?;
        let cost = situation.cost_to(post)?;
        self.best_unmet(|one| {
            let distance = one.distance(post).filter(|distance| distance.saturating_add(one.cost / 2) < cost)?;
            Some(distance.saturating_add(one.cost)).filter(|offer| *offer <= cost.saturating_add(price(cost) / 4))
        })
    }

    fn leaders(&mut self) -> Option<&'a Candidate> {
        let (situation, own) = (self.situation, self.situation.leader);
        if situation.nearest_post().is_some() {
            return None;
        }
        self.useful.extend((own != situation.me).then_some(own.node));
        let higher =
            |one: &Candidate| Some(one.banner.leader.unwrap_or(one.rank())).filter(|leader| leader.key() > own.key());
        let mut joined = BTreeSet::from([situation.me.node, own.node]);
        for one in self.open.iter().filter(|one| one.is_met) {
            if higher(one).is_some_and(|leader| joined.insert(leader.node)) {
                self.useful.push(one.node);
            }
        }
        self.best_unmet(|one| {
            let is_apart = |node| !joined.contains(&node) && situation.cost_to(node).is_none();
            let leader = higher(one).filter(|leader| is_apart(leader.node))?;
            Some((Reverse(leader.key()), one.cost.saturating_mul(if leader.node == one.node { 1 } else { 2 })))
        })
    }

    /// For each post that something waits for here with no route, the hub that expects to get there soonest.
    fn carriers(&mut self) -> Option<&'a Candidate> {
        let situation = self.situation;
        let posts: BTreeSet<_> = self.open.iter().flat_map(|one| &one.banner.waits).map(|&(post, _)| post).collect();
        let mut missing = None;
        for post in posts.into_iter().filter(|&post| situation.cost_to(post).is_none() && (situation.holds_for)(post)) {
            // A sensor's copy goes nowhere by itself.
            let own = situation.scheme.expected_wait(post, situation.now).filter(|_| situation.me.role != Role::Sensor);
            let own_s = own.map_or(f32::INFINITY, |wait| wait.as_secs_f32());
            let met = self.open.iter().filter(|one| one.is_met).filter_map(|one| Some((one.wait_s(post)?, one.node)));
            let best = met.min_by(|a, b| a.0.total_cmp(&b.0)).filter(|&(wait_s, _)| wait_s < own_s);
            self.useful.extend(best.map(|(_, peer)| peer));
            let worth_s = best.map_or(own_s, |(wait_s, _)| wait_s) * GATHERED_UP_TO - GATHERED_MARGIN_S;
            missing = missing.or(self.best_unmet(|one| one.wait_s(post).filter(|s| *s < worth_s).map(|s| s as u16)));
        }
        missing
    }

    /// The one that scores lowest. Of equals each node picks another, so that a crowd does not fall on one.
    fn best_unmet<T: Ord>(&self, score: impl Fn(&Candidate) -> Option<T>) -> Option<&'a Candidate> {
        let scored = self
            .open
            .iter()
            .filter(|one| !one.is_met)
            .filter_map(|&one| Some(((self.unanswered.get(&one.node), score(one)?), one)));
        let lot = |one: &Candidate| scatter(self.situation.me.node, one.node.0.into());
        scored.min_by(|(a, one), (b, other)| a.cmp(b).then_with(|| lot(one).cmp(&lot(other)))).map(|(_, one)| one)
    }
}

/// Bits that differ from node to node, and for each `salt`.
pub(crate) fn scatter(node: NodeId, salt: u64) -> u32 {
    let mix = |bits: u64| (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mix(mix(mix(node.0.into()) ^ salt)) >> 32) as u32
}
