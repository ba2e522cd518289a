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

use super::channel::{Channel, MILLISECOND, Nanos, SECOND};

/// The part of the time for which a radio may be busy, before the margins for large frames and long delays.
const SHARE: f64 = 0.875;
/// How much unused airtime can be made up later.
const SAVINGS: Nanos = 80 * MILLISECOND;
/// How early a frame is handed to the radio. It covers the lateness of real timers.
const QUEUE_AHEAD: Nanos = 3 * MILLISECOND;
/// How far urgent frames, and acknowledgements, may overdraw.
const URGENT_OVERDRAFT: Nanos = 30 * MILLISECOND;
const CONTROL_OVERDRAFT: Nanos = 60 * MILLISECOND;

pub struct Airtime {
    channel: Channel,
    queue: Nanos,
    used: Nanos,
    booked: Nanos,
    /// The inverse of the share, in 1,024ths.
    stretch: u64,
    longest_round_trip: Duration,
    /// What this node may send before it grants again. A relay must be able to pass on what it takes in.
    owed_to_sending: Nanos,
    /// Urgent airtime that has gone ahead of its turn since anything else had one.
    rushed: Nanos,
}

impl Airtime {
    pub fn new(channel: Channel, now: Instant) -> Self {
        let (queue, longest_round_trip) = (0, Duration::ZERO);
        let (used, booked) = (nanos(now), nanos(now));
        let mut airtime =
            Self { channel, queue, used, booked, stretch: 0, longest_round_trip, owed_to_sending: 0, rushed: 0 };
        airtime.allow_for(Duration::ZERO);
        airtime
    }

    /// Lowers the share by what can still arrive after the gates have closed.
    pub fn allow_for(&mut self, round_trip: Duration) {
        self.longest_round_trip = self.longest_round_trip.max(round_trip.min(Duration::from_secs(3)));
        let overshoot_s =
            3.0 * self.channel.frame as f64 / SECOND as f64 + 0.15 * self.longest_round_trip.as_secs_f64();
        self.stretch = (1024.0 / (SHARE - overshoot_s / 10.0).max(0.5)).ceil() as u64;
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
        self.booked = self.booked.max(nanos(now).saturating_sub(SAVINGS)) + airtime;
    }

    pub fn refund(&mut self, airtime: Nanos) {
        self.booked = self.booked.saturating_sub(airtime);
    }

    pub fn granted(&mut self, now: Instant, airtime: Nanos) {
        self.book(now, airtime);
        self.owed_to_sending = airtime * 5 / 4;
        self.rushed = 0;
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
        instant(self.queue.saturating_sub(QUEUE_AHEAD)).max(self.grant_gate())
    }

    pub fn grant_gate(&self) -> Instant {
        instant(self.used.max(self.booked))
    }

    /// When a grant can be expected with `turns` others ahead of it.
    pub fn wait(&self, now: Instant, turns: usize, also_sending: bool) -> Duration {
        let turn = self.stretched(self.channel.batch_airtime());
        let turns = turns as u64;
        let sending = if also_sending { (turns + 1) * turn * 5 / 4 } else { 0 };
        (self.grant_gate() - now) + Duration::from_nanos(turns * turn + sending)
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
