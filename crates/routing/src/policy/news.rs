//! How long a message waits here for each post, learnt from how long the post's news takes to get here.
//!
//! Played backward, a patrol is just as likely a patrol. So the mean age of the freshest news from a post estimates the
//! mean wait of the quickest journey to it, over any number of carriers and sensors, without anyone having to try one.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId};

/// Old habits fade with this time constant, so that a change of shift is learnt.
const MEMORY_S: f32 = 3600.0;
/// A post that is further off than this is as good as unknown.
pub(super) const HORIZON_S: f32 = 7200.0;
/// How old the news is taken to have been at the start, until some has come.
const UNHEARD_S: f32 = 1000.0;
/// Anything less is not worth passing on by itself.
const FRESHER_BY_S: f32 = 45.0;
/// How far a carrier's wait follows where it is now, and not where it usually is.
const WEIGHT_OF_PLACE: f32 = 0.3;
/// Where it is now is the mean of about this many sensors.
const SENSORS_AVERAGED: f32 = 4.0;
/// Where it has come from is the mean of about this many.
const SENSORS_BEHIND: f32 = 16.0;
/// Carriers hold a course, so a wait that is falling from sensor to sensor will fall further.
const WEIGHT_OF_TREND: f32 = 0.4;
/// Between sensors, a smaller gain may be this node's own news, which has lost some age on its way back.
const ECHO_S: f32 = 5.0;
/// Among more, the freshest are kept.
const MOST_POSTS: usize = 64;

/// The age of the news from one post, and its history.
#[derive(Debug)]
struct Bearing {
    /// `None` while there is a route to the post.
    age_s: Option<f32>,
    at: Instant,
    /// The integral of the age over the time watched.
    area_s2: f32,
    watched_s: f32,
    track: Option<Track>,
    /// The sensor that the freshest news came from, and when.
    informant: Option<(NodeId, Instant)>,
    /// How much fresher the news is than when it was last worth passing on.
    untold_s: f32,
}

/// The waits that the sensors which a carrier has passed expect.
#[derive(Clone, Copy, Debug)]
struct Track {
    around_s: f32,
    behind_s: f32,
}

impl Bearing {
    fn age_s(&self, now: Instant) -> f32 {
        self.age_s.map_or(0.0, |then_s| then_s + (now - self.at).as_secs_f32())
    }

    fn totals(&self, now: Instant) -> (f32, f32) {
        let span_s = (now - self.at).as_secs_f32();
        let fade = (-span_s / MEMORY_S).exp();
        let weight_s = MEMORY_S * (1.0 - fade);
        let mean_age_s = f32::midpoint(self.age_s.unwrap_or(0.0), self.age_s(now));
        (self.area_s2 * fade + mean_age_s * weight_s, self.watched_s * fade + weight_s)
    }

    fn set(&mut self, age_s: Option<f32>, now: Instant) {
        (self.area_s2, self.watched_s) = self.totals(now);
        (self.age_s, self.at, self.informant) = (age_s, now, None);
    }

    fn wait_s(&self, now: Instant) -> f32 {
        let (area_s2, watched_s) = self.totals(now);
        let own_s = area_s2 / watched_s.max(1.0);
        self.track.map_or(own_s, |Track { around_s, behind_s }| {
            (own_s + WEIGHT_OF_PLACE * (around_s - own_s) + WEIGHT_OF_TREND * (around_s - behind_s)).max(0.0)
        })
    }
}

#[derive(Debug)]
pub(super) struct News {
    started: Instant,
    by_post: BTreeMap<NodeId, Bearing>,
    /// When news last came that the neighbours should hear too.
    pub freshened_at: Instant,
}

impl News {
    pub fn new(now: Instant) -> Self {
        Self { started: now, by_post: BTreeMap::new(), freshened_at: now }
    }

    /// There are live routes to `posts`, and to no others.
    pub fn reach(&mut self, posts: &[NodeId], now: Instant) {
        for &post in posts {
            self.bearing(post);
        }
        for (post, bearing) in &mut self.by_post {
            let is_reached = posts.contains(post);
            if is_reached != bearing.age_s.is_none() {
                bearing.set((!is_reached).then_some(0.0), now);
            }
        }
    }

    /// `informant` is the teller, if both are sensors.
    pub fn hear(&mut self, ages_s: &[(NodeId, u16)], informant: Option<NodeId>, now: Instant) {
        self.by_post.retain(|_, bearing| bearing.age_s(now) < 2.0 * HORIZON_S);
        for &(post, age_s) in ages_s {
            let age_s = f32::from(age_s);
            if age_s >= HORIZON_S || !(self.by_post.contains_key(&post) || self.make_room(age_s, now)) {
                continue;
            }
            let bearing = self.bearing(post);
            let gain_s = bearing.age_s(now) - age_s;
            if gain_s > if informant.is_some() { ECHO_S } else { 0.0 } {
                bearing.set(Some(age_s), now);
                bearing.informant = informant.map(|sensor| (sensor, now));
                bearing.untold_s += gain_s;
            }
            if bearing.untold_s >= FRESHER_BY_S {
                bearing.untold_s = 0.0;
                self.freshened_at = now;
            }
        }
    }

    /// Returns whether there is room for one more post, whose news is so old.
    fn make_room(&mut self, age_s: f32, now: Instant) -> bool {
        if self.by_post.len() < MOST_POSTS {
            return true;
        }
        let ages = self.by_post.iter().map(|(&post, bearing)| (bearing.age_s(now), post));
        let stalest = ages.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|&(stalest_s, _)| age_s < stalest_s);
        stalest.and_then(|(_, post)| self.by_post.remove(&post)).is_some()
    }

    /// A carrier passes a sensor that expects these waits. It lists only the shortest, so the others are no shorter.
    pub fn pass(&mut self, waits_s: &[(NodeId, u16)]) {
        let longest_s = waits_s.iter().map(|&(_, wait_s)| wait_s).max().unwrap_or(0);
        for (post, bearing) in &mut self.by_post {
            let listed = waits_s.iter().find(|(listed, _)| listed == post).map(|&(_, wait_s)| f32::from(wait_s));
            let own_s = bearing.area_s2 / bearing.watched_s.max(1.0);
            let here_s = listed.unwrap_or(own_s.max(longest_s.into()));
            let track = bearing.track.get_or_insert(Track { around_s: here_s, behind_s: here_s });
            track.around_s += (here_s - track.around_s) / SENSORS_AVERAGED;
            track.behind_s += (here_s - track.behind_s) / SENSORS_BEHIND;
        }
    }

    pub fn informant(&self, post: NodeId) -> Option<(NodeId, Instant)> {
        if post != NodeId::ANY_POST {
            return self.by_post.get(&post)?.informant;
        }
        let latest = self.by_post.values().map(|bearing| bearing.at).max()?;
        self.by_post.values().min_by(|a, b| a.age_s(latest).total_cmp(&b.age_s(latest)))?.informant
    }

    pub fn posts(&self) -> impl Iterator<Item = NodeId> {
        self.by_post.keys().copied()
    }

    pub fn age_s(&self, post: NodeId, now: Instant) -> Option<f32> {
        Some(self.by_post.get(&post)?.age_s(now))
    }

    pub fn wait_s(&self, post: NodeId, now: Instant) -> Option<f32> {
        Some(self.by_post.get(&post)?.wait_s(now))
    }

    fn bearing(&mut self, post: NodeId) -> &mut Bearing {
        let unheard = Bearing {
            age_s: Some(UNHEARD_S),
            at: self.started,
            area_s2: 0.0,
            watched_s: 0.0,
            track: None,
            informant: None,
            untold_s: 0.0,
        };
        self.by_post.entry(post).or_insert(unheard)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const POST: NodeId = NodeId(1);

    fn at(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn assert_near(wait_s: Option<f32>, expected_s: f32) {
        assert!(wait_s.is_some_and(|wait_s| (wait_s / expected_s - 1.0).abs() < 0.05), "{wait_s:?}");
    }

    /// Touches the post every 400 s for 20,000 s.
    fn courier() -> News {
        let mut news = News::new(at(0));
        for round in 0..=50 {
            news.reach(&[POST], at(400 * round));
            news.reach(&[], at(400 * round));
        }
        news
    }

    #[test]
    fn a_regular_visitor_expects_half_its_round() {
        assert_near(courier().wait_s(POST, at(20_000)), 200.0);
    }

    #[test]
    fn a_node_that_only_hears_of_a_post_adds_the_age_of_what_it_hears() {
        let mut news = News::new(at(0));
        (0..=50).for_each(|round| news.hear(&[(POST, 300)], None, at(400 * round)));
        assert_near(news.wait_s(POST, at(20_000)), 500.0);
    }

    #[test]
    fn a_near_post_is_learnt_however_many_far_ones_are_known() {
        let mut news = News::new(at(0));
        news.hear(&Vec::from_iter((100..220).map(|post| (NodeId(post), 900))), None, at(0));
        news.hear(&[(POST, 30), (NodeId(2), 950)], None, at(0));
        assert_eq!([POST, NodeId(2)].map(|post| news.age_s(post, at(0))), [Some(30.0), None]);
        assert_eq!(news.posts().count(), MOST_POSTS);
    }

    #[test]
    fn a_courier_that_has_parked_soon_stops_looking_quick() {
        assert!(courier().wait_s(POST, at(21_800)) > Some(450.0));
    }

    #[test]
    fn a_carrier_expects_longer_while_it_is_among_remote_sensors() {
        let mut news = courier();
        news.pass(&[(POST, 1200)]);
        assert_near(news.wait_s(POST, at(20_000)), 500.0);
    }

    #[test]
    fn of_two_carriers_at_one_place_the_one_that_is_heading_for_the_post_expects_less() {
        let [inbound, outbound] = [-20, 20].map(|step: i32| {
            let mut news = courier();
            (-15..=0).for_each(|back| news.pass(&[(POST, (500 + back * step) as u16)]));
            news.wait_s(POST, at(20_000))
        });
        assert!(inbound < outbound, "{inbound:?} {outbound:?}");
    }
}
