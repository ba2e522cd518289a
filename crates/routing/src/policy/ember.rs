//! The default scheme: the fewer copies a reading has, the less a further one must promise.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};

use super::news::{HORIZON_S, News};
use super::roaming::Roaming;
use super::timetable::Timetable;
use super::worth::Chance;
use super::{CopyRule, Encounter, GATHERED_MARGIN_S, GATHERED_UP_TO, LATE, Profile, Reach, Scheme, Selection, Visit};

/// Sensors pass messages to the posts around them, and are told of no others.
const POSTS_TOLD_TO_SENSORS: usize = 3;
const POSTS_TOLD_TO_HUBS: usize = 16;
const READING_DEPTH: u8 = 12;
/// A sensor whose wait is shorter than this has too little to gain from a carrier beyond its neighbours.
const SHORT_WAIT_S: f32 = 200.0;
/// Nor does it call on one over a dearer link than this, in µs for 1,000 bytes.
const DEAREST_CALL: u32 = 40_000;
/// With nothing to go by, a reading first gets this long to find a route.
const BLIND_AFTER: Duration = Duration::from_secs(30);
/// A hub whose wait is this share of the giver's, less the margin, is worth a copy at any price.
const MUCH_BETTER: f32 = 0.5;
const MUCH_BETTER_MARGIN_S: f32 = 30.0;
/// A file has too few copies to cross the fleet by halving, so its last moves on to a wait this much shorter.
const HANDED_OVER_UP_TO: f32 = 0.85;

/// Tasks and alerts are few, and may have to cross the whole fleet, which no halving reaches. Their bound is one
/// copy for each hub and each island.
pub(super) fn depth_limit(class: Class, age: Duration) -> Option<u8> {
    let (at_first, doubling_s, at_last) = match class {
        Class::Task | Class::Alert => return None,
        Class::Reading => return Some(READING_DEPTH),
        Class::Control => (3, 300, 5),
        Class::Bulk => (0, 600, 2),
    };
    Some((at_first + age.as_secs() / doubling_s).min(at_last) as u8)
}

/// How freely readings are copied, which trades waits against bytes on air.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Breadth {
    /// Only between hubs that hear each other.
    Lean,
    Usual,
    Wide,
}

pub(super) struct Ember {
    role: Role,
    breadth: Breadth,
    roaming: Roaming,
    news: News,
    timetable: Timetable,
}

impl Ember {
    pub fn new(role: Role, breadth: Breadth, now: Instant) -> Self {
        Self { role, breadth, roaming: Roaming::new(now), news: News::new(now), timetable: Timetable::default() }
    }

    /// How long something for `post` can expect to wait here.
    fn wait_s(&self, post: NodeId, now: Instant) -> Option<f32> {
        if post != NodeId::ANY_POST {
            return self.wait_for_one_s(post, now);
        }
        let posts = self.news.posts().chain(self.timetable.posts());
        posts.filter_map(|post| self.wait_for_one_s(post, now)).reduce(f32::min)
    }

    fn wait_for_one_s(&self, post: NodeId, now: Instant) -> Option<f32> {
        let learnt_s = self.news.wait_s(post, now);
        let planned_s = self.timetable.wait_s(post, learnt_s.unwrap_or(HORIZON_S), now);
        planned_s.into_iter().chain(learnt_s).reduce(f32::min).filter(|&wait_s| wait_s < HORIZON_S)
    }

    fn rule_toward_post(&self, flow: &FlowId, other: Encounter, now: Instant) -> Option<CopyRule> {
        let after = |seconds: u64| Some(CopyRule { min_age: Duration::from_secs(seconds), hand_over_after: None });
        let mine = self.wait_s(flow.destination, now);
        let theirs = other.profile.prospect(flow.destination).map(f32::from);
        let much_better = theirs.is_some_and(|theirs| mine.is_none_or(|mine| 2.0 * theirs + 120.0 < mine));
        let hand_over_after =
            |age| Some(CopyRule { min_age: Duration::ZERO, hand_over_after: other.role.is_carrier().then_some(age) });
        match (mine, theirs) {
            _ if much_better => hand_over_after(Duration::ZERO),
            _ if !other.profile.roaming => None,
            _ if self.role == Role::Sensor => after(0).filter(|_| !self.roaming.is_gathered()),
            (Some(mine), Some(theirs)) if theirs < mine * HANDED_OVER_UP_TO => hand_over_after(Duration::ZERO),
            (Some(mine), Some(theirs)) if theirs < mine => hand_over_after(LATE),
            (Some(mine), Some(theirs)) if theirs < 2.0 * mine + 600.0 => after(60),
            (None, _) => after(60),
            _ => after(300),
        }
    }
}

impl Scheme for Ember {
    fn meet(&mut self, other: Encounter, heard_since: Instant, _now: Instant) {
        // A sensor is not roaming just because carriers pass it or jamming lifts, but it may stand by a link that
        // comes and goes.
        if self.role != Role::Sensor || (other.role == Role::Sensor && !self.roaming.is_resident(other.peer)) {
            self.roaming.meet(other.peer, heard_since);
        }
    }

    fn note_crowd(&mut self, is_in_a_crowd: bool) {
        self.roaming.set_anchored(self.role == Role::Sensor && is_in_a_crowd);
    }

    fn count_carriers(&mut self, count: usize) {
        self.roaming.carriers_in_earshot = count;
    }

    fn hear(&mut self, other: Encounter, now: Instant) {
        // A sensor's news came from carriers that have gone, so it tells one that moves only what kind of place this is.
        let stays = |role: Role, roaming: bool| role == Role::Sensor || (role.is_carrier() && !roaming);
        let is_fixed = stays(self.role, self.is_roaming(now));
        if is_fixed || other.role != Role::Sensor {
            let informant = (is_fixed && stays(other.role, other.profile.roaming)).then_some(other.peer);
            self.news.hear(&other.profile.news, informant, now);
        } else if self.role.is_carrier() {
            self.news.pass(&other.profile.prospects);
        }
    }

    fn has_news_since(&self, told_at: Instant) -> bool {
        self.news.freshened_at > told_at
    }

    fn reach(&mut self, posts: &[NodeId], now: Instant) {
        self.timetable.reach(posts, now);
        self.news.reach(posts, now);
    }

    fn follow_plan(&mut self, visits: &[Visit], age: Duration, now: Instant) {
        if self.role.is_carrier() {
            self.timetable.follow(visits, age, now);
        }
    }

    fn profile(&mut self, listener: Role, now: Instant) -> Profile {
        self.timetable.review(now);
        let posts = self.news.posts().chain(self.timetable.posts());
        let mut prospects: Vec<_> = posts.filter_map(|post| Some((post, self.wait_s(post, now)? as u16))).collect();
        prospects.sort_unstable_by_key(|&(post, wait_s)| (wait_s, post));
        prospects.dedup();
        let among_hubs = self.role != Role::Sensor && listener != Role::Sensor;
        prospects.truncate(if among_hubs { POSTS_TOLD_TO_HUBS } else { POSTS_TOLD_TO_SENSORS });
        prospects.sort_unstable();
        // Rounding up keeps news from growing younger as it is passed around.
        let age_of = |&(post, _): &(NodeId, u16)| Some((post, self.news.age_s(post, now)?.ceil() as u16));
        Profile { roaming: self.is_roaming(now), news: prospects.iter().filter_map(age_of).collect(), prospects }
    }

    fn informant(&self, post: NodeId) -> Option<(NodeId, Instant)> {
        self.news.informant(post)
    }

    fn is_roaming(&self, now: Instant) -> bool {
        self.roaming.has_lately(now) || self.timetable.is_in_force()
    }

    fn is_resident(&self, peer: NodeId) -> bool {
        self.roaming.is_resident(peer)
    }

    fn is_gathered(&self) -> bool {
        self.roaming.is_gathered()
    }

    fn sends_summaries(&self, now: Instant) -> bool {
        self.is_roaming(now) || self.roaming.is_young(now)
    }

    fn swaps_readings(&self) -> bool {
        true
    }

    fn uses_depots(&self) -> bool {
        self.breadth != Breadth::Lean
    }

    fn expected_wait(&self, post: NodeId, now: Instant) -> Option<Duration> {
        self.wait_s(post, now).map(Duration::from_secs_f32)
    }

    fn readings_for(&self, post: NodeId, other: Encounter, reach: Reach, now: Instant) -> Option<Selection> {
        let (mine_s, theirs_s) = (self.wait_s(post, now), other.profile.prospect(post).map(f32::from));
        let (to_island, is_afar) = (other.role == Role::Sensor, reach.hops > 1);
        let leaves_copies = self.role.is_carrier() && self.is_roaming(now) && self.breadth != Breadth::Lean;
        if (to_island && !leaves_copies) || (is_afar && self.breadth == Breadth::Lean) {
            return None;
        }
        let all_if = |is_worth_it: bool| is_worth_it.then_some(READING_DEPTH);
        let is_under = |ratio: f32, margin_s: f32| {
            theirs_s.is_some_and(|theirs_s| mine_s.is_none_or(|mine_s| theirs_s < mine_s * ratio - margin_s))
        };
        let most_depth = if self.role == Role::Sensor {
            // A sensor's copy goes nowhere by itself, so any carrier is worth one.
            all_if(!is_afar || (reach.cost <= DEAREST_CALL && mine_s.is_none_or(|mine_s| mine_s >= SHORT_WAIT_S)))
        } else if self.roaming.is_gathered() {
            all_if(is_under(GATHERED_UP_TO, GATHERED_MARGIN_S))
        } else if !self.is_roaming(now) || (mine_s.is_none() && self.roaming.is_parked(now)) {
            // Where nothing moves, another holder is no further chance.
            all_if(is_under(1.0, 0.0))
        } else {
            let chance = Chance { mine_s, theirs_s, to_island, reach };
            all_if(!to_island && is_under(MUCH_BETTER, MUCH_BETTER_MARGIN_S)).or(chance.most_depth(self.breadth))
        }?;
        let is_blind = mine_s.or(theirs_s).is_none() && self.role != Role::Sensor && !to_island;
        Some(Selection { min_age: if is_blind { BLIND_AFTER } else { Duration::ZERO }, most_depth })
    }

    fn drains_islands(&self) -> bool {
        true
    }

    /// Two fixed nodes that have only just met are a link in a chain that may never be whole.
    fn is_candidate(&self, other: Encounter) -> bool {
        other.role != Role::Sensor || (other.profile.roaming && !self.role.is_carrier())
    }

    fn copy_rule(&self, flow: &FlowId, to_post: bool, other: Encounter, now: Instant) -> Option<CopyRule> {
        if other.role == Role::Sensor {
            return self
                .is_candidate(other)
                .then_some(CopyRule { min_age: Duration::ZERO, hand_over_after: Some(Duration::ZERO) });
        }
        let is_swapped = flow.class.is_urgent() || (to_post && flow.class == Class::Reading);
        if is_swapped && self.role != Role::Sensor {
            // Hubs swap these wholesale, which costs far less than an offer for each flow.
            return None;
        }
        if to_post {
            return self.rule_toward_post(flow, other, now);
        }
        // A search on a connected mesh takes about this long, and makes copies needless.
        let min_age = Duration::from_secs(2);
        // Nothing says which carrier will find a device. One that moves is better than staying, and later any other is.
        let stays = self.role == Role::Post || !self.is_roaming(now);
        let hand_over_after = other.role.is_carrier().then_some(if stays { min_age } else { LATE });
        (other.profile.roaming || self.is_roaming(now)).then_some(CopyRule { min_age, hand_over_after })
    }
}
