//! Keeps one radio below saturation and its queue nearly empty.
//!
//! Three clocks run ahead of real time as airtime is spent, and each gate waits for some of them to be caught up:
//!
//! - `queue` estimates when the radio will have sent all that it was given.
//! - `used` counts what was sent and heard against the radio's share. It alone enforces the limit.
//! - `booked` counts credit when it is granted, which makes senders take turns. It is against the whole radio, not
//!   the share, so that credit which goes unused does not leave the radio idle.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::channel::{Channel, MILLISECOND, Nanos};
use super::recent::RecentMax;

/// No radio may be busy for more than 90% of any such span.
const WINDOW: Duration = Duration::from_secs(10);
/// The part of the time for which a radio may be busy, before the margins for large frames and long delays.
const SHARE: f64 = 0.875;
/// How much unused airtime can be made up later.
const SAVINGS: Nanos = 120 * MILLISECOND;
/// How early a frame is handed to the radio. It covers the lateness of real timers.
const QUEUE_AHEAD: Nanos = 3 * MILLISECOND;
/// How far urgent frames, and acknowledgements, may overdraw.
const URGENT_OVERDRAFT: Nanos = 30 * MILLISECOND;
const CONTROL_OVERDRAFT: Nanos = 60 * MILLISECOND;

/// A relay fills up to this much airtime of records, to have something to send while its supply is cut.
const STOCK: Nanos = 1500 * MILLISECOND;
/// Not all that comes in is for passing on, so the count of it stops here.
const MOST_INTAKE: Nanos = 6 * STOCK;
/// Over a longer round trip `used` learns too late to steer by, and grants would come in waves.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(160);

pub struct Airtime {
    channel: Channel,
    queue: Nanos,
    used: Nanos,
    booked: Nanos,
    /// The inverses of the shares that `used` and `booked` count against, in 1,024ths.
    stretch: u64,
    booking_stretch: u64,
    longest_round_trip: RecentMax<Duration>,
    /// Data received less data passed on. A relay favours receiving below its stock, and sending above it.
    intake: Nanos,
    /// What this node may send before it grants again.
    owed_to_sending: Nanos,
    /// Urgent airtime that has gone ahead of its turn since anything else had one.
    rushed: Nanos,
}

impl Airtime {
    pub fn new(channel: Channel, now: Instant) -> Self {
        let mut airtime = Self {
            channel,
            queue: 0,
            used: nanos(now),
            booked: nanos(now),
            stretch: 0,
            booking_stretch: 0,
            longest_round_trip: RecentMax::default(),
            intake: 0,
            owed_to_sending: 0,
            rushed: 0,
        };
        airtime.allow_for(now, Duration::ZERO);
        airtime
    }

    /// Lowers the share by what can still arrive after the gates have closed.
    pub fn allow_for(&mut self, now: Instant, round_trip: Duration) {
        self.longest_round_trip.raise(now, round_trip.min(Duration::from_secs(3)), now + WINDOW);
        let round_trip = self.longest_round_trip.get(now);
        let overshoot = Duration::from_nanos(3 * self.channel.frame) + round_trip.mul_f64(1.0 - SHARE);
        self.stretch = (1024.0 / (SHARE - overshoot.div_duration_f64(WINDOW)).max(0.5)).ceil() as u64;
        self.booking_stretch = if round_trip > LONG_ROUND_TRIP { self.stretch } else { 1024 };
    }

    pub fn sent(&mut self, now: Instant, airtime: Nanos) {
        self.queue = self.queue.max(nanos(now)) + airtime;
        self.spend(now, airtime);
        self.book(now, airtime);
        self.owed_to_sending = self.owed_to_sending.saturating_sub(airtime);
    }

    /// Whatever was queued while a datagram came in had to wait for it.
    pub fn heard(&mut self, now: Instant, airtime: Nanos) {
        if self.queue > nanos(now) {
            self.queue = (self.queue + airtime).min(nanos(now) + 2 * self.channel.frame + QUEUE_AHEAD).max(self.queue);
        }
        self.spend(now, airtime);
        self.book(now, airtime);
    }

    pub fn spend(&mut self, now: Instant, airtime: Nanos) {
        self.used = self.used.max(nanos(now).saturating_sub(SAVINGS)) + self.stretched(airtime);
    }

    pub fn book(&mut self, now: Instant, airtime: Nanos) {
        self.booked = self.booked.max(nanos(now).saturating_sub(2 * self.channel.frame + QUEUE_AHEAD))
            + airtime * self.booking_stretch / 1024;
    }

    pub fn refund(&mut self, airtime: Nanos) {
        self.booked = self.booked.saturating_sub(airtime * self.booking_stretch / 1024);
    }

    pub fn granted(&mut self, now: Instant, airtime: Nanos) {
        self.book(now, airtime);
        self.owed_to_sending = self.sending_for(airtime);
        self.rushed = 0;
    }

    pub fn took_in(&mut self, airtime: Nanos) {
        self.intake = (self.intake + airtime).min(MOST_INTAKE);
    }

    pub fn passed_on(&mut self, airtime: Nanos) {
        self.intake = self.intake.saturating_sub(airtime);
        self.owed_to_sending = self.owed_to_sending.min(self.sending_for(self.channel.batch_airtime()));
    }

    pub fn owes_sending(&self) -> bool {
        self.owed_to_sending > 0
    }

    pub fn sent_data(&mut self, airtime: Nanos, in_turn: bool) {
        self.rushed = if in_turn { 0 } else { self.rushed + airtime };
    }

    pub fn control_gate(&self) -> Instant {
        instant(self.queue.max(self.used).saturating_sub(CONTROL_OVERDRAFT))
    }

    pub fn urgent_gate(&self) -> Instant {
        if self.rushed >= self.channel.batch_airtime() {
            return self.normal_gate();
        }
        instant(self.queue.saturating_sub(QUEUE_AHEAD).max(self.used.saturating_sub(URGENT_OVERDRAFT)))
    }

    pub fn normal_gate(&self) -> Instant {
        let booked = if self.intake > STOCK { 0 } else { self.booked };
        instant(self.queue.saturating_sub(QUEUE_AHEAD).max(self.used).max(booked))
    }

    pub fn grant_gate(&self) -> Instant {
        instant(self.used.max(self.booked))
    }

    /// When a grant can be expected with `turns` others ahead of it.
    pub fn wait(&self, now: Instant, turns: usize, also_sending: bool) -> Duration {
        let turn = self.stretched(self.channel.batch_airtime());
        let turns = turns as u64;
        let sending = if also_sending { (turns + 1) * turn } else { 0 };
        (self.grant_gate() - now) + Duration::from_nanos(turns * turn + sending)
    }

    fn sending_for(&self, granted: Nanos) -> Nanos {
        if self.intake > STOCK { granted * 8 } else { granted / 8 }
    }

    fn stretched(&self, airtime: Nanos) -> Nanos {
        airtime * self.stretch / 1024
    }
}

fn nanos(at: Instant) -> Nanos {
    at.as_micros().saturating_mul(1000)
}

fn instant(at: Nanos) -> Instant {
    Instant::from_micros(at / 1000)
}
