//! What a node has learnt from its own contacts: how long it usually waits for each post, and whether it roams.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Profile;
use super::timetable::Timetable;

/// Old habits fade with this time constant, so that a change of shift is learnt.
const MEMORY_S: f32 = 3600.0;
/// What it costs, on average, to go through another carrier instead of going there.
const HAND_OFF_S: f32 = 600.0;
/// A post that is further off than this is as good as unknown.
const HORIZON_S: f32 = 7200.0;
const MOST_POSTS: usize = 16;
/// Those met this soon after a start were there all along.
const SETTLING: Duration = Duration::from_secs(15);
const ROAMING_MEMORY: Duration = Duration::from_secs(900);
const YOUTH: Duration = Duration::from_secs(60);
const MOST_RESIDENTS: usize = 512;

/// The spells without a route to one post.
#[derive(Debug, Default)]
struct Spells {
    /// Half the summed squares of past spells, over the time watched, is the mean wait from a random moment.
    half_squares_s2: f32,
    watched_s: f32,
    since: Instant,
    connected: bool,
}

impl Spells {
    fn totals(&self, now: Instant) -> (f32, f32) {
        let span_s = (now - self.since).as_secs_f32();
        let fade = (-span_s / MEMORY_S).exp();
        let open_s2 = if self.connected { 0.0 } else { span_s * span_s / 2.0 };
        (self.half_squares_s2 * fade + open_s2, self.watched_s * fade + span_s)
    }

    fn set(&mut self, connected: bool, now: Instant) {
        if connected != self.connected {
            (self.half_squares_s2, self.watched_s) = self.totals(now);
            (self.since, self.connected) = (now, connected);
        }
    }

    fn mean_wait_s(&self, now: Instant) -> f32 {
        let (half_squares_s2, watched_s) = self.totals(now);
        half_squares_s2 / watched_s.max(1.0)
    }
}

#[derive(Debug)]
pub(super) struct History {
    started: Instant,
    direct: BTreeMap<NodeId, Spells>,
    /// The best wait that another node has claimed, plus a hand-off, and when that was.
    hearsay: BTreeMap<NodeId, (f32, Instant)>,
    residents: Vec<NodeId>,
    last_encounter: Option<Instant>,
    pub timetable: Timetable,
}

impl History {
    pub fn new(now: Instant) -> Self {
        let (direct, hearsay) = (BTreeMap::new(), BTreeMap::new());
        Self {
            started: now,
            direct,
            hearsay,
            residents: Vec::new(),
            last_encounter: None,
            timetable: Timetable::default(),
        }
    }

    pub fn reach(&mut self, posts: &[NodeId], now: Instant) {
        self.timetable.reach(posts, now);
        for &post in posts {
            self.direct.entry(post).or_insert(Spells { since: self.started, ..Spells::default() });
        }
        self.direct.retain(|post, spells| {
            spells.set(posts.contains(post), now);
            spells.connected || spells.mean_wait_s(now) < HORIZON_S
        });
    }

    pub fn meet(&mut self, peer: NodeId, now: Instant) {
        if now - self.started > SETTLING {
            self.last_encounter = Some(now);
        } else if self.residents.len() < MOST_RESIDENTS {
            self.residents.push(peer);
        }
    }

    pub fn is_resident(&self, peer: NodeId) -> bool {
        self.residents.contains(&peer)
    }

    /// It has not been running long enough to tell whether it roams.
    pub fn is_young(&self, now: Instant) -> bool {
        now - self.started < YOUTH
    }

    pub fn hear(&mut self, profile: &Profile, now: Instant) {
        self.hearsay.retain(|_, &mut claim| aged(claim, now) < HORIZON_S);
        for &(post, wait_s) in profile.prospects.iter().take(MOST_POSTS) {
            let claim = (f32::from(wait_s) + HAND_OFF_S, now);
            if self.hearsay.get(&post).map_or(self.hearsay.len() < 4 * MOST_POSTS, |&old| claim.0 < aged(old, now)) {
                self.hearsay.insert(post, claim);
            }
        }
    }

    pub fn is_roaming(&self, now: Instant) -> bool {
        self.last_encounter.is_some_and(|met| now - met < ROAMING_MEMORY) || self.timetable.is_in_force()
    }

    /// How long something for `post` can expect to wait here.
    pub fn wait_s(&self, post: NodeId, now: Instant) -> Option<f32> {
        let direct = self.direct.get(&post).map(|spells| spells.mean_wait_s(now));
        let direct = self.timetable.wait_s(post, direct.unwrap_or(HORIZON_S), now).or(direct);
        let hearsay = self.hearsay.get(&post).map(|&claim| aged(claim, now));
        direct.into_iter().chain(hearsay).reduce(f32::min).filter(|&wait_s| wait_s < HORIZON_S)
    }

    /// The `most` shortest waits, sorted by post.
    pub fn prospects(&self, most: usize, now: Instant) -> Vec<(NodeId, u16)> {
        let posts = self.direct.keys().chain(self.hearsay.keys()).copied().chain(self.timetable.posts());
        let mut waits: Vec<_> = posts.filter_map(|post| Some((post, self.wait_s(post, now)? as u16))).collect();
        waits.sort_unstable_by_key(|&(post, wait_s)| (wait_s, post));
        waits.dedup();
        waits.truncate(most.min(MOST_POSTS));
        waits.sort_unstable();
        waits
    }
}

fn aged((wait_s, heard): (f32, Instant), now: Instant) -> f32 {
    wait_s + (now - heard).as_secs_f32() / 2.0
}
