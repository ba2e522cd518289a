//! The default scheme: copies run downhill, to whoever expects a shorter wait for their post.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};

use super::news::{HORIZON_S, News};
use super::roaming::Roaming;
use super::timetable::Timetable;
use super::{Appetite, Encounter, GATHERED_MARGIN_S, GATHERED_UP_TO, Profile, Reach, Scheme, Selection, Visit};

/// Sensors pass messages to the posts around them, and are told of no others.
const POSTS_TOLD_TO_SENSORS: usize = 3;
const POSTS_TOLD_TO_HUBS: usize = 16;
/// A carrier leaves copies on an island whose wait is up to this share of its own.
const LEFT_UP_TO: f32 = 0.8;
/// Waits are rough, so with air to spare a hub gets copies if its wait is up to this many times the giver's.
const SWAPPED_UP_TO: f32 = 1.3;
/// Each sensor between two hubs sends a copy once more, so the taker's wait must be shorter by this much for each.
const TOLL_S: f32 = 30.0;
/// While a reading has few copies, any other place is a real further chance, however it ranks.
const FREE_UP_TO_DEPTH: u8 = 4;
/// Where the wait is shorter than this, a copy has too little to gain for a field radio to carry it.
const SHORT_WAIT_S: f32 = 100.0;
/// With nothing to go by, a reading first gets this long to find a route.
const BLIND_AFTER: Duration = Duration::from_secs(30);
/// A file has too few copies to cross the fleet by halving, so its last moves on to a wait this much shorter.
const HANDED_OVER_UP_TO: f32 = 0.85;
const WIDE_SLACK_S: f32 = 75.0;

/// Tasks and alerts are few, and may have to cross the whole fleet, which no halving reaches. Their bound is one
/// copy for each hub and each island.
pub(super) fn depth_limit(class: Class, age: Duration) -> Option<u8> {
    let (at_first, doubling_s, at_last) = match class {
        Class::Task | Class::Alert => return None,
        Class::Reading => return Some(12),
        Class::Control => (3, 300, 5),
        Class::Bulk => (0, 600, 2),
    };
    Some((at_first + age.as_secs() / doubling_s).min(at_last) as u8)
}

/// How freely readings are copied, which trades waits against bytes on air.
#[derive(Clone, Copy)]
pub(super) enum Breadth {
    /// Only between hubs that hear each other.
    Lean,
    Usual,
    /// Also to hubs that are a little worse placed.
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
        let learnt_s = self.news.wait_s(post, now);
        let planned_s = self.timetable.wait_s(post, learnt_s.unwrap_or(HORIZON_S), now);
        planned_s.into_iter().chain(learnt_s).reduce(f32::min).filter(|&wait_s| wait_s < HORIZON_S)
    }

    fn appetite_toward_post(&self, flow: &FlowId, other: Encounter, now: Instant) -> Option<Appetite> {
        let after = |seconds: u64| Some(Appetite { min_age: Duration::from_secs(seconds), hand_over: false });
        let mine = self.wait_s(flow.destination, now);
        let theirs = other.profile.prospect(flow.destination).map(f32::from);
        let much_better = theirs.is_some_and(|theirs| mine.is_none_or(|mine| 2.0 * theirs + 120.0 < mine));
        match (mine, theirs) {
            _ if much_better => Some(Appetite { min_age: Duration::ZERO, hand_over: other.role.is_carrier() }),
            _ if !other.profile.roaming => None,
            _ if self.role == Role::Sensor => after(0).filter(|_| !self.roaming.is_gathered()),
            (Some(mine), Some(theirs)) if theirs < mine => Some(Appetite {
                min_age: Duration::ZERO,
                hand_over: other.role.is_carrier() && theirs < mine * HANDED_OVER_UP_TO,
            }),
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

    fn count_carriers(&mut self, count: usize) {
        self.roaming.carriers_in_earshot = count;
    }

    fn hear(&mut self, other: Encounter, now: Instant) {
        // A sensor's news came from carriers that have gone, so it tells a hub only what kind of place this is.
        if self.role == Role::Sensor || other.role != Role::Sensor {
            self.news.hear(&other.profile.news, now);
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

    fn is_roaming(&self, now: Instant) -> bool {
        self.roaming.has_lately(now) || self.timetable.is_in_force()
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
        !matches!(self.breadth, Breadth::Lean)
    }

    fn expected_wait(&self, post: NodeId, now: Instant) -> Option<Duration> {
        self.wait_s(post, now).map(Duration::from_secs_f32)
    }

    fn readings_for(&self, post: NodeId, other: Encounter, reach: Reach, now: Instant) -> Option<Selection> {
        let (to_island, is_lean) = (other.role == Role::Sensor, matches!(self.breadth, Breadth::Lean));
        let is_afar = reach.hops > 1;
        let mine_s = self.wait_s(post, now);
        let is_near_post = mine_s.is_some_and(|mine_s| mine_s < SHORT_WAIT_S);
        if (to_island || is_afar) && is_lean {
            return None;
        }
        if self.role == Role::Sensor {
            // A sensor's copy goes nowhere by itself, so any carrier is worth one.
            return (!is_afar || (reach.has_air_to_spare && !is_near_post)).then_some(Selection::ALL);
        }
        if to_island && !(self.role.is_carrier() && self.is_roaming(now)) {
            return None;
        }
        let is_free =
            reach.has_air_to_spare && !is_lean && !is_near_post && self.is_roaming(now) && !self.roaming.is_parked(now);
        let toll_s = TOLL_S * (reach.hops - 1) as f32;
        let (ratio, slack_s) = match self.breadth {
            _ if self.roaming.is_gathered() => (GATHERED_UP_TO, -GATHERED_MARGIN_S),
            _ if to_island => (LEFT_UP_TO, 0.0),
            Breadth::Wide => (SWAPPED_UP_TO, WIDE_SLACK_S),
            _ if is_free => (SWAPPED_UP_TO, -toll_s),
            _ => (1.0, -toll_s),
        };
        match (mine_s, other.profile.prospect(post)) {
            (Some(mine_s), Some(theirs_s)) if f32::from(theirs_s) < mine_s * ratio + slack_s => Some(Selection::ALL),
            (None, Some(_)) => Some(Selection::ALL),
            // Neither has heard of the post, so any hub that moves is a further chance.
            (None, None) if !to_island && other.profile.roaming && !self.roaming.is_parked(now) => {
                Some(Selection { min_age: BLIND_AFTER, ..Selection::ALL })
            }
            _ => is_free.then_some(Selection { most_depth: FREE_UP_TO_DEPTH, ..Selection::ALL }),
        }
    }

    fn drains_islands(&self) -> bool {
        true
    }

    /// Two fixed nodes that have only just met are a link in a chain that may never be whole.
    fn is_candidate(&self, other: Encounter) -> bool {
        other.role != Role::Sensor || (other.profile.roaming && !self.role.is_carrier())
    }

    fn appetite(&self, flow: &FlowId, to_post: bool, other: Encounter, now: Instant) -> Option<Appetite> {
        if other.role == Role::Sensor {
            return self.is_candidate(other).then_some(Appetite { min_age: Duration::ZERO, hand_over: true });
        }
        let is_swapped = flow.class.is_urgent() || (to_post && flow.class == Class::Reading);
        if is_swapped && self.role != Role::Sensor {
            // Hubs swap these wholesale, which costs far less than an offer for each flow.
            return None;
        }
        if to_post {
            return self.appetite_toward_post(flow, other, now);
        }
        // A search on a connected mesh takes about this long, and makes copies needless.
        let min_age = Duration::from_secs(2);
        (other.profile.roaming || self.is_roaming(now)).then_some(Appetite { min_age, hand_over: false })
    }
}
