//! When one radio beacons.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use rand::Rng;

use super::channel::Channel;
use super::recent::RecentMax;
use crate::wire::{CALL_BYTES, Call, Level, Purpose};

/// Carriers pass in seconds, and posts are what they look for.
const QUICK_INTERVAL: Duration = Duration::from_secs(1);
/// A hub whose radio is filled by beacons can never say so, and its callers cannot tell that from being alone. So each
/// keeps to a part of the radio that leaves gaps between 200 of them. It slows carriers below 50 kbit/s only.
const QUICK_STRETCH: u32 = 208;
/// A larger crowd than that is mended by time: one who hears nobody takes less of the radio in proportion to how many
/// of these have passed, down to a quarter.
const SOLITUDE: Duration = Duration::from_secs(90);
const MOST_SOLITUDES: f32 = 4.0;
const SENSOR_INTERVAL: Duration = Duration::from_secs(5);
/// A sensor that hears nobody has the most to gain, and two of its beacons then fall within any 8 s.
const LONE_SENSOR_INTERVAL: Duration = Duration::from_millis(3600);
/// All the beacons that any radio hears take a twentieth of its time at most.
const CROWD_STRETCH: u32 = 20;
/// A beacon is put off for a crowd that calls for an interval this many times as long.
const DEFERRAL_RATIO: u32 = 4;
/// Beacons that are sent early, to slow those of a crowd, take a fortieth at most.
const CORRECTION_STRETCH: u32 = 40;
/// Sensors among themselves keep to 0.06% of a radio, or to this much on a slow one.
const SENSOR_STRETCH: u32 = 1667;
const SENSOR_BYTES_PER_S: u32 = 35;

pub struct Beacons {
    pub due: Instant,
    sent_at: Instant,
    /// When the last beacon went out with somebody in earshot.
    had_company_at: Instant,
    /// What the last beacon promised.
    pub interval: Level,
    is_sensor: bool,
    /// The next interval, while it is shorter than the settled one. It doubles each time.
    hurried: Option<Duration>,
    /// The largest crowds that neighbours have reported: their radios have to bear these beacons too.
    any_crowd: RecentMax<u32>,
    sensor_crowd: RecentMax<u32>,
}

impl Beacons {
    pub fn new(role: Role, channel: &Channel, now: Instant) -> Self {
        let is_sensor = role == Role::Sensor;
        Self {
            due: now,
            sent_at: now,
            had_company_at: now,
            interval: tenths(if is_sensor { SENSOR_INTERVAL } else { quick_interval(channel) }),
            is_sensor,
            // Nothing is known of the crowd yet, and all of it may be starting too.
            hurried: Some((QUICK_INTERVAL / 2).max(Duration::from_nanos(channel.airtime(CALL_BYTES)) * 200)),
            any_crowd: RecentMax::default(),
            sensor_crowd: RecentMax::default(),
        }
    }

    /// Delays the first beacon on a radio too slow for a crowd that starts together. `spread` is from 0 to 1.
    pub fn stagger(&mut self, channel: &Channel, spread: f32) {
        self.due += (quick_interval(channel) - QUICK_INTERVAL).mul_f32(spread);
    }

    pub fn purpose(&self) -> Purpose {
        if self.is_sensor { Purpose::SensorBeacon } else { Purpose::Beacon }
    }

    pub fn heard(&mut self, now: Instant, call: &Call, channel: &Channel, crowd: u32) {
        if 2 * call.interval() < bearable_interval(channel, crowd) {
            // The caller has yet to learn of the crowd here.
            self.due =
                self.due.min(self.sent_at + Duration::from_nanos(channel.airtime(CALL_BYTES)) * CORRECTION_STRETCH);
        }
        let until = now + (3 * call.interval()).min(Duration::from_secs(1800));
        self.any_crowd.raise(now, call.crowd(), until);
        if call.purpose == Purpose::SensorBeacon {
            self.sensor_crowd.raise(now, call.crowd(), until);
        }
    }

    /// Puts off the next beacon if this node turns out to be one of a large crowd, and spreads that crowd's beacons out.
    /// It breaks the last beacon's promise, so it is for a radio without meetings.
    pub fn defer(&mut self, now: Instant, call: &Call, channel: &Channel, dice: &mut impl Rng) {
        let bearable = bearable_interval(channel, call.crowd());
        if tenths(bearable).get() > DEFERRAL_RATIO * self.interval.get() {
            self.interval = tenths(bearable);
            self.due = self.due.max(now + bearable.mul_f32(dice.random()));
        }
    }

    /// Looks for a neighbour that was lost and is as slow to beacon as this node.
    pub fn hurry(&mut self, now: Instant, channel: &Channel, crowd: u32) {
        if self.is_sensor && self.hurried.is_none() {
            let first = QUICK_INTERVAL.max(self.shortest(now, channel, crowd));
            self.due = self.due.min(now + first);
            self.hurried = Some(2 * first);
        }
    }

    /// Sets the time of the next beacon. `jitter` is from 0 to 1; it keeps neighbours out of step.
    pub fn schedule(&mut self, now: Instant, channel: &Channel, crowd: u32, jitter: f32) {
        if crowd > 0 {
            self.had_company_at = now;
        }
        let shortest = self.shortest(now, channel, crowd).max(self.solitary(now, channel));
        let settled =
            shortest.max(if self.is_sensor { self.thrifty(now, channel, crowd) } else { quick_interval(channel) });
        let hurried = self.hurried.map(|hurried| hurried.max(shortest)).filter(|hurried| *hurried < settled);
        self.hurried = hurried.map(|hurried| 2 * hurried);
        (self.sent_at, self.interval) = (now, tenths(settled));
        let usual = if crowd == 0 && settled == SENSOR_INTERVAL { LONE_SENSOR_INTERVAL.max(shortest) } else { settled };
        self.due = now + hurried.unwrap_or(settled).min(usual).mul_f32(0.95 + 0.1 * jitter);
    }

    fn shortest(&self, now: Instant, channel: &Channel, crowd: u32) -> Duration {
        bearable_interval(channel, crowd.max(self.any_crowd.get(now)))
    }

    fn solitary(&self, now: Instant, channel: &Channel) -> Duration {
        let solitudes = (now - self.had_company_at).div_duration_f32(SOLITUDE).min(MOST_SOLITUDES);
        (Duration::from_nanos(channel.airtime(CALL_BYTES)) * QUICK_STRETCH).mul_f32(solitudes)
    }

    fn thrifty(&self, now: Instant, channel: &Channel, crowd: u32) -> Duration {
        let by_share = Duration::from_nanos(channel.airtime(CALL_BYTES)) * SENSOR_STRETCH;
        let by_bytes = Duration::from_secs(CALL_BYTES as u64) / SENSOR_BYTES_PER_S;
        SENSOR_INTERVAL.max(by_share.min(by_bytes) * (crowd.max(self.sensor_crowd.get(now)) + 1))
    }
}

fn quick_interval(channel: &Channel) -> Duration {
    QUICK_INTERVAL.max(Duration::from_nanos(channel.airtime(CALL_BYTES)) * QUICK_STRETCH)
}

fn bearable_interval(channel: &Channel, crowd: u32) -> Duration {
    Duration::from_nanos(channel.airtime(CALL_BYTES)) * CROWD_STRETCH * (crowd + 1)
}

fn tenths(interval: Duration) -> Level {
    Level::at_least(u32::try_from(interval.as_millis().div_ceil(100)).unwrap_or(u32::MAX))
}
