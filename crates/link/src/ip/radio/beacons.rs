//! When one radio beacons.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use rand::Rng;

use super::recent::RecentMax;
use crate::channel::Channel;
use crate::ip::earshot::FEW;
use crate::rota::Hours;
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
/// Two such beacons, with their IP headers, come to under 4 MB a month.
const METERED_INTERVAL: Duration = Duration::from_secs(80);
const SENSOR_INTERVAL: Duration = Duration::from_secs(5);
/// A sensor that hears nobody has the most to gain, and two of its beacons then fall within any 8 s.
const LONE_SENSOR_INTERVAL: Duration = Duration::from_millis(3600);
/// All the beacons that any radio hears take a twentieth of its time at most.
const CROWD_STRETCH: u32 = 20;
/// A beacon is put off for a crowd that calls for an interval this many times as long.
const DEFERRAL_RATIO: u32 = 4;
/// Beacons that are sent early, to slow those of a crowd, take a fortieth at most.
const CORRECTION_STRETCH: u32 = 40;
/// A crowd that has lately been told its size by somebody else is not told again, as in Trickle (RFC 6206).
const TOLD_FOR: Duration = Duration::from_secs(2);
/// Everybody waits for a post, so the posts in earshot share a hundredth of the radio, however large the crowd.
const POST_STRETCH: u32 = 100;
/// The carriers in earshot of one another send this much between them at most.
const CARRIER_BYTES_PER_S: u32 = 250;
/// What a real radio adds to each frame, whether or not it has been measured yet.
const FRAME_PRICE: Duration = Duration::from_millis(1);
/// Sensors among themselves keep to 0.06% of a radio, or to this much on a slow one.
const SENSOR_STRETCH: u32 = 1667;
const SENSOR_BYTES_PER_S: u32 = 35;

/// A neighbour is met in time by beacons that are no further apart than this, even if several are lost.
const TIMELY_INTERVAL: Duration = Duration::from_secs(10);
/// One who hears few of a crowd for this long is at its edge. In its midst, it would have heard more by then.
const EDGE_AFTER: Duration = Duration::from_secs(8);
/// It may be deaf, so beacons for its sake are this part apart of the time for which it has been heard.
const BECKONS: u32 = 8;

pub struct Beacons {
    pub due: Instant,
    /// When the next is due unless it goes early.
    regular: Instant,
    sent_at: Instant,
    /// When the last beacon went out with somebody in earshot.
    had_company_at: Instant,
    /// What the last beacon promised.
    pub interval: Level,
    role: Role,
    is_metered: bool,
    /// The length of the last beacon.
    bytes: usize,
    /// How many of the crowd are posts, and how many carriers.
    pub hubs: [u32; 2],
    /// Where there is no broadcast: how many need a copy, and how many beacons it takes to go round them.
    pub listeners: u32,
    pub turns: u32,
    /// When a beacon last spoke of a crowd like this node's.
    crowd_told_at: Option<Instant>,
    /// The next interval, while it is shorter than the settled one. It doubles each time.
    hurried: Option<Duration>,
    /// The largest crowds that neighbours have reported: their radios have to bear these beacons too.
    any_crowd: RecentMax<u32>,
    sensor_crowd: RecentMax<u32>,
    /// If this node sleeps: its period, and when the beacon that is due can first be heard.
    period: Duration,
    pub held_until: Instant,
    jitter: f32,
}

impl Beacons {
    pub fn new(role: Role, channel: &Channel, is_metered: bool, now: Instant) -> Self {
        let is_sensor = role == Role::Sensor;
        Self {
            due: now,
            regular: now,
            sent_at: now,
            had_company_at: now,
            interval: Level::tenths(if is_sensor { SENSOR_INTERVAL } else { quick_interval(channel) }),
            role,
            is_metered,
            bytes: CALL_BYTES,
            hubs: [0; 2],
            listeners: 0,
            turns: 1,
            crowd_told_at: None,
            // Nothing is known of the crowd yet, and all of it may be starting too.
            hurried: Some((QUICK_INTERVAL / 2).max(Duration::from_nanos(channel.airtime(CALL_BYTES)) * 200)),
            any_crowd: RecentMax::default(),
            sensor_crowd: RecentMax::default(),
            period: Duration::ZERO,
            held_until: Instant::ZERO,
            jitter: 0.0,
        }
    }

    /// Delays the first beacon on a radio too slow for a crowd that starts together. `spread` is from 0 to 1.
    pub fn stagger(&mut self, channel: &Channel, spread: f32) {
        self.set(self.due + (quick_interval(channel) - QUICK_INTERVAL).mul_f32(spread));
    }

    pub fn heard(&mut self, now: Instant, call: &Call, channel: &Channel, crowd: u32, dice: &mut impl Rng) {
        if call.is_beacon() && call.crowd() > FEW.max(crowd / 2) {
            (self.crowd_told_at, self.due) = (Some(now), self.regular);
        }
        let is_hasty =
            call.purpose != Purpose::Beacon(Role::Post) && 2 * call.interval() < self.bearable(channel, crowd);
        let is_told = self.crowd_told_at.is_some_and(|at| now - at < TOLD_FOR);
        if is_hasty && !is_told && self.due == self.regular {
            let pause = beacon_airtime(channel, CALL_BYTES) * CORRECTION_STRETCH;
            self.due = self.due.min(now.max(self.sent_at + pause) + pause.mul_f32(dice.random()));
        }
        let until = now + (3 * call.interval()).min(Duration::from_secs(1800));
        self.any_crowd.raise(now, call.crowd(), until);
        if call.purpose == Purpose::Beacon(Role::Sensor) {
            self.sensor_crowd.raise(now, call.crowd(), until);
        }
    }

    /// Puts off the next beacon if this node turns out to be one of a large crowd, and spreads that crowd's beacons out.
    /// It breaks the last beacon's promise, so it is for a radio without meetings.
    pub fn defer(&mut self, now: Instant, call: &Call, channel: &Channel, dice: &mut impl Rng) {
        let bearable = self.bearable(channel, call.crowd());
        if self.role != Role::Post && Level::tenths(bearable).get() > DEFERRAL_RATIO * self.interval.get() {
            self.interval = Level::tenths(bearable);
            self.set(self.due.max(now + bearable.mul_f32(dice.random())));
        }
    }

    /// Beacons sooner for a neighbour that hears few and is not met. It calls whoever it hears, and this node may be the
    /// only one of a slow crowd in its reach.
    pub fn beckon(&mut self, now: Instant, heard_for: Duration, channel: &Channel, crowd: u32, dice: &mut impl Rng) {
        if heard_for >= EDGE_AFTER && self.regular - self.sent_at > TIMELY_INTERVAL {
            let pause = self.shortest(now, channel, crowd).max(heard_for / BECKONS);
            self.set(self.due.min(now.max(self.sent_at + pause) + (pause / 2).mul_f32(dice.random())));
        }
    }

    /// Looks for a neighbour that was lost and is as slow to beacon as this node.
    pub fn hurry(&mut self, now: Instant, channel: &Channel, crowd: u32) {
        if self.role == Role::Sensor && self.hurried.is_none() {
            let first = QUICK_INTERVAL.max(self.shortest(now, channel, crowd));
            self.set(self.due.min(now + first));
            self.hurried = Some(2 * first);
        }
    }

    /// Beacons for a neighbour that may soon be asleep.
    pub fn answer(&mut self, now: Instant, channel: &Channel, crowd: u32) {
        self.set(self.due.min(now.max(self.sent_at + self.shortest(now, channel, crowd) / 2)));
    }

    pub fn keep_hours(&mut self, hours: &Hours, now: Instant) {
        (self.period, self.held_until) = (hours.period, hours.beacon_at(self.due, now, self.jitter));
    }

    pub fn keeps_hours(&self) -> bool {
        !self.period.is_zero()
    }

    /// Sets the time of the next beacon. `jitter` is from 0 to 1; it keeps neighbours out of step.
    pub fn schedule(&mut self, now: Instant, channel: &Channel, crowd: u32, banner_bytes: usize, jitter: f32) {
        self.bytes = CALL_BYTES + banner_bytes;
        if crowd > 0 {
            self.had_company_at = now;
        }
        let shortest = self.shortest(now, channel, crowd).max(self.solitary(now, channel));
        let settled = shortest.max(match self.role {
            _ if self.is_metered => METERED_INTERVAL,
            Role::Sensor => self.thrifty(now, channel, crowd),
            Role::Post => quick_interval(channel),
            Role::Drone | Role::Truck => quick_interval(channel).max(self.time_at(CARRIER_BYTES_PER_S) * self.hubs[1]),
        });
        let hurried = self.hurried.map(|hurried| hurried.max(shortest)).filter(|hurried| *hurried < settled);
        self.hurried = hurried.map(|hurried| 2 * hurried);
        (self.sent_at, self.interval, self.jitter) = (now, Level::tenths(settled + self.period), jitter);
        let usual = if crowd == 0 && settled == SENSOR_INTERVAL { LONE_SENSOR_INTERVAL.max(shortest) } else { settled };
        self.set(now + hurried.unwrap_or(settled).min(usual).mul_f32(0.95 + 0.1 * jitter) / self.turns);
    }

    /// The most that any neighbour has lately said that it hears.
    pub fn largest_crowd(&self, now: Instant) -> u32 {
        self.any_crowd.get(now)
    }

    fn set(&mut self, due: Instant) {
        (self.due, self.regular) = (due, due);
    }

    fn shortest(&self, now: Instant, channel: &Channel, crowd: u32) -> Duration {
        let leading = beacon_airtime(channel, self.bytes) * POST_STRETCH * (self.hubs[0] + 1);
        let (own, theirs) = (self.bearable(channel, crowd), self.bearable(channel, self.any_crowd.get(now)));
        let copied = beacon_airtime(channel, self.bytes) * CROWD_STRETCH * self.listeners;
        copied.max(match self.role {
            Role::Post => leading.min(own.max(theirs)),
            // The hub of a crowd that cannot hear one another is like a post to them.
            _ => leading.min(own).max(theirs),
        })
    }

    fn bearable(&self, channel: &Channel, crowd: u32) -> Duration {
        beacon_airtime(channel, self.bytes) * CROWD_STRETCH * (crowd + 1)
    }

    fn time_at(&self, bytes_per_s: u32) -> Duration {
        Duration::from_secs(self.bytes as u64) / bytes_per_s
    }

    fn solitary(&self, now: Instant, channel: &Channel) -> Duration {
        let solitudes = (now - self.had_company_at).div_duration_f32(SOLITUDE).min(MOST_SOLITUDES);
        (Duration::from_nanos(channel.airtime(CALL_BYTES)) * QUICK_STRETCH).mul_f32(solitudes)
    }

    fn thrifty(&self, now: Instant, channel: &Channel, crowd: u32) -> Duration {
        let by_share = Duration::from_nanos(channel.airtime(self.bytes)) * SENSOR_STRETCH;
        let by_bytes = self.time_at(SENSOR_BYTES_PER_S);
        SENSOR_INTERVAL.max(by_share.min(by_bytes) * (crowd.max(self.sensor_crowd.get(now)) + 1))
    }
}

fn quick_interval(channel: &Channel) -> Duration {
    QUICK_INTERVAL.max(Duration::from_nanos(channel.airtime(CALL_BYTES)) * QUICK_STRETCH)
}

pub fn beacon_airtime(channel: &Channel, bytes: usize) -> Duration {
    Duration::from_nanos(channel.airtime(bytes)) + FRAME_PRICE
}
