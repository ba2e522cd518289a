//! What the way to each post costs, and how much of its air the picture may take.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::status::{PostRoute, RadioStatus, Status};
use embermesh_bundle::{NodeId, Role};

use crate::clock::Moment;

/// The part of a trunk's air that one post may ask for.
const TRUNK_SHARE: f64 = 0.25;
/// The part of the sensors' air that all posts together may ask for.
const SENSORS_SHARE: f64 = 0.1;
/// The status does not say what a duty cycle is, and none that is supported is less.
const LEAST_DUTY_CYCLE: f64 = 0.01;
/// The part of that cycle that all posts together may ask for alerts.
const ALERTS_SHARE_OF_A_CYCLE: f64 = 0.5;
/// However long that takes under a duty cycle, a post can save up for a few alerts.
const SAVED_FOR_ALERTS_BYTES: usize = 2000;
/// A slower radio is taken for the sensors', though none may have been met on it.
const SLOWEST_TRUNK_BPS: u64 = 256_000;
/// Any way over sensors' radios is further than any way without.
const DETOUR: u32 = 1 << 20;
/// Where bytes are paid for, all but alerts get this many a second, which is 2.6 MB a month.
const METERED_BYTES_A_SECOND: f64 = 1.0;
/// Nodes of release 0.5.0 show a last resort only by adding multiples of this to a route's airtime.
const PENALTY_MS: f64 = 50_000.0;
/// How long a post can save up its share.
const SAVED_FOR: Duration = Duration::from_secs(20);
/// An answer is as large as this much time pays for, so that the next alert need not wait long behind it.
const ANSWER_TIME: Duration = Duration::from_secs(5);
pub const LEAST_ROOM: usize = 400;
pub const MOST_ROOM: usize = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Way {
    /// Whether it may cross a radio that sensors use, or one that is metered.
    pub is_narrow: bool,
    pub is_last_resort: bool,
    airtime_s_a_byte: f64,
    share: f64,
    has_duty_cycle: bool,
}

impl Way {
    pub fn distance(self) -> u32 {
        ((self.airtime_s_a_byte * 1e7).round() as u32).min(DETOUR - 1)
            + DETOUR * (u32::from(self.is_narrow) + u32::from(self.is_last_resort))
    }

    /// Trunks that differ little count as equal, so that chance makes no post the hub of all the others.
    pub fn is_clearly_nearer_than(self, other: Self) -> bool {
        self.distance() < if other.is_narrow { other.distance() } else { other.distance() * 3 / 4 }
    }

    pub fn is_of_a_better_kind_than(self, other: Self) -> bool {
        self.distance() / DETOUR < other.distance() / DETOUR
    }

    pub fn airtime(self, bytes: usize) -> Duration {
        Duration::from_secs_f64(self.airtime_s_a_byte * bytes as f64)
    }

    /// How long the post's share of the air takes to pay for these bytes.
    pub fn price_in_air(self, bytes: usize) -> Duration {
        self.airtime(bytes).div_f64(self.share)
    }

    fn price(self, bytes: usize, is_for_alerts: bool) -> Duration {
        if is_for_alerts && self.has_duty_cycle {
            return self.price_in_air(bytes).mul_f64(SENSORS_SHARE / ALERTS_SHARE_OF_A_CYCLE);
        }
        let paid_s = if self.is_last_resort && !is_for_alerts { bytes as f64 / METERED_BYTES_A_SECOND } else { 0.0 };
        self.price_in_air(bytes).max(Duration::from_secs_f64(paid_s))
    }

    pub fn room(self) -> usize {
        ((ANSWER_TIME.as_secs_f64() * self.share / self.airtime_s_a_byte) as usize).clamp(LEAST_ROOM, MOST_ROOM)
    }
}

/// Remembers on which of this post's radios it has met sensors.
#[derive(Default)]
pub struct Survey(BTreeSet<usize>);

impl Survey {
    pub fn ways(&mut self, status: &Status) -> BTreeMap<NodeId, Way> {
        self.0.extend(status.neighbours.iter().filter(|one| one.role == Role::Sensor).map(|one| one.link.radio));
        let is_for_sensors = |&(index, radio): &(usize, &RadioStatus)| {
            self.0.contains(&index) || radio.configured_bps < SLOWEST_TRUNK_BPS || radio.airtime_left_s.is_some()
        };
        let narrow: BTreeMap<_, _> = status.radios.iter().enumerate().filter(is_for_sensors).collect();
        let way = |route: &PostRoute| {
            let first = narrow.get(&status.neighbours.iter().find(|one| one.node == route.via)?.link.radio);
            // Only the first hop can be seen. A route that costs less than one hop among sensors has no such hop.
            let may_hide = |radio: &&RadioStatus| route.airtime_ms >= 8e6 / radio.configured_bps as f64;
            let is_last_resort = route.is_last_resort || route.airtime_ms >= PENALTY_MS;
            let airtime_s_a_byte = route.airtime_ms % PENALTY_MS / 1e6;
            let is_narrow =
                is_last_resort || first.is_some() || (route.via != route.post && narrow.values().any(may_hide));
            let has_duty_cycle = first.is_some_and(|radio| radio.airtime_left_s.is_some());
            let duty = if has_duty_cycle { LEAST_DUTY_CYCLE } else { 1.0 };
            let share =
                if is_narrow { duty * SENSORS_SHARE / (status.post_routes.len() + 1) as f64 } else { TRUNK_SHARE };
            Some((route.post, Way { is_narrow, is_last_resort, airtime_s_a_byte, share, has_duty_cycle }))
        };
        status.post_routes.iter().filter_map(way).collect()
    }
}

/// A token bucket, as the moment by which all that was spent will have been earned.
#[derive(Default)]
pub struct Budget(Moment);

impl Budget {
    pub fn allows(&self, now: Moment) -> bool {
        self.0 <= now
    }

    pub fn spend(&mut self, price: Duration, now: Moment) {
        self.0 = self.0.max(now.minus(SAVED_FOR)).plus(price);
    }

    pub fn pay(&mut self, way: Way, bytes: usize, is_for_alerts: bool, now: Moment) {
        let saved_bytes = if is_for_alerts && way.has_duty_cycle { SAVED_FOR_ALERTS_BYTES } else { 0 };
        let saved_for = way.price(saved_bytes, is_for_alerts).max(SAVED_FOR);
        self.0 = self.0.max(now.minus(saved_for)).plus(way.price(bytes, is_for_alerts));
    }
}
