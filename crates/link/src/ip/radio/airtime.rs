//! Keeps one radio below saturation and its queue nearly empty.
//!
//! Four clocks run ahead of real time as airtime is spent, and each gate waits for some of them to be caught up:
//!
//! - `queue` estimates when the radio will have sent all that it was given.
//! - `used` counts what was sent and heard against the radio's share. With `RecentAirtime`, it enforces the limit.
//! - `feared` adds a guess at what was on air but lost. Only acknowledgements and probes may ignore it.
//! - `booked` counts credit when it is granted, which makes senders take turns. It is against the whole radio, not
//!   the share, so that credit which goes unused does not leave the radio idle.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::governor::Governor;
use super::recent::RecentMax;
use super::recent_airtime::RecentAirtime;
use super::relay_phase::RelayPhase;
use crate::Lane;
use crate::channel::{Channel, MILLISECOND, Nanos};
use crate::wire::CALL_BYTES;

/// No radio may be busy for more than 90% of any such span.
const WINDOW: Duration = Duration::from_secs(10);
/// The part of the time for which a radio may be busy, before the margins for large frames and long delays.
const SHARE: f64 = 0.885;
/// Radios that share a channel with others as busy are busy for half of the time at most.
const FULL: f32 = 0.65;
/// Acknowledgements alone take less of a radio than this.
const ONE_WAY: f32 = 0.12;
/// How much unused airtime can be made up later. The larger sum is for radios that can be stopped quickly.
const SAVINGS: Nanos = 120 * MILLISECOND;
const DEEP_SAVINGS: Nanos = 1000 * MILLISECOND;
/// How early a frame is handed to the radio. It covers the lateness of real timers.
const QUEUE_AHEAD: Nanos = 3 * MILLISECOND;
/// How far urgent frames, and acknowledgements, may overdraw.
const URGENT_OVERDRAFT: Nanos = 30 * MILLISECOND;
const CONTROL_OVERDRAFT: Nanos = 60 * MILLISECOND;
/// A socket can hand over at once what took long to arrive, as after a pause. That is no reason to fall silent.
const MOST_DEBT: Nanos = 1000 * MILLISECOND;
/// Calls that take over a quarter of the radio, by more than this burst, come from a crowd that is not paced yet.
const CALL_STRETCH: u64 = 4;
const CALL_BURST: Nanos = 300 * MILLISECOND;

/// While sending comes first, a relay sends this many batches for each that it grants.
const DRAINING_TURNS: u64 = 36;
/// And a hub with urgent data this many for each that it grants to a normal lane.
const URGENT_TURNS: u64 = 4;
/// Over a longer round trip `used` learns too late to steer by, and grants would come in waves.
pub const LONG_ROUND_TRIP: Duration = Duration::from_millis(160);

pub struct Airtime {
    channel: Channel,
    queue: Nanos,
    used: Nanos,
    feared: Nanos,
    booked: Nanos,
    /// Counts the calls that were heard against their own share.
    calls: Nanos,
    calls_paced_at: Instant,
    recent_airtime: RecentAirtime,
    savings: Nanos,
    /// Time that seemed idle since the last frame came, beyond what could be saved.
    forfeited: Nanos,
    /// The inverses of the shares that `used` and `booked` count against, in 1,024ths.
    stretch: u64,
    booking_stretch: u64,
    longest_round_trip: RecentMax<Duration>,
    /// When the last datagram came in, and the one before it.
    pub heard_at: Instant,
    pub heard_before: Instant,
    pub relay_phase: RelayPhase,
    pub governor: Governor,
    /// When this node's backlog will have stalled, unless another frame of it follows.
    stalls_at: Nanos,
    sent_since_grant: Nanos,
    /// No frame of a backlog goes sooner.
    spaced_until: Nanos,
    /// Urgent airtime that has gone ahead of its turn since anything else had one.
    rushed: Nanos,
}

impl Airtime {
    pub fn new(channel: Channel, now: Instant) -> Self {
        let mut airtime = Self {
            channel,
            queue: 0,
            used: nanos(now),
            feared: nanos(now),
            booked: nanos(now),
            calls: 0,
            calls_paced_at: now,
            recent_airtime: RecentAirtime::new(),
            savings: 0,
            forfeited: 0,
            stretch: 0,
            booking_stretch: 0,
            longest_round_trip: RecentMax::default(),
            heard_at: now,
            heard_before: now,
            relay_phase: RelayPhase::default(),
            governor: Governor::new(now),
            stalls_at: 0,
            sent_since_grant: 0,
            spaced_until: 0,
            rushed: 0,
        };
        airtime.allow_for(now, Duration::ZERO);
        airtime
    }

    pub fn retune(&mut self, now: Instant, channel: Channel) {
        let [was, is] = [self.channel, channel].map(|channel| channel.airtime(self.channel.frame_bytes));
        if 4 * is > 5 * was {
            // What the radio has lately carried took longer than was counted, and some of it is still queued.
            self.recent_airtime.stretch(is, was);
            self.queue = nanos(now) + (self.queue.saturating_sub(nanos(now)) * is / was).min(MOST_DEBT);
        }
        self.channel = channel;
        self.allow_for(now, Duration::ZERO);
    }

    /// The share of the last `span` for which the radio has sent or received.
    pub fn load(&self, now: Instant, span: Duration) -> f32 {
        self.recent_airtime.load(nanos(now), span.as_nanos() as Nanos)
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.recent_load(now) > FULL
    }

    /// Whether the radio is both sending and receiving data.
    pub fn goes_both_ways(&self, now: Instant) -> bool {
        let sending = self.governor.usage(now);
        sending.min(self.recent_load(now) - sending) > ONE_WAY
    }

    fn recent_load(&self, now: Instant) -> f32 {
        self.load(now, Duration::from_nanos((16 * self.channel.frame).max(150 * MILLISECOND)))
    }

    /// When the radio will have sent all that it was given.
    pub fn clear_at(&self) -> Instant {
        instant(self.queue)
    }

    /// Lowers the share by what can still arrive after the gates have closed.
    pub fn allow_for(&mut self, now: Instant, round_trip: Duration) {
        self.longest_round_trip.raise(now, round_trip.min(Duration::from_secs(3)), now + WINDOW);
        let round_trip = self.longest_round_trip.get(now);
        let frames = if self.channel.is_slow() { self.channel.batch } else { 3 };
        let overshoot = Duration::from_nanos(frames * self.channel.frame) + round_trip.mul_f64(1.0 - SHARE);
        self.stretch = (1024.0 / (SHARE - overshoot.div_duration_f64(WINDOW)).max(0.5)).ceil() as u64;
        let is_long = round_trip > LONG_ROUND_TRIP;
        self.booking_stretch = if is_long { self.stretch } else { 1024 };
        self.savings = if is_long || self.channel.is_slow() { SAVINGS } else { DEEP_SAVINGS };
    }

    pub fn sent(&mut self, now: Instant, airtime: Nanos) {
        self.queue = self.queue.max(nanos(now)) + airtime;
        self.spend(now, airtime);
        self.book(now, airtime);
        self.sent_since_grant += airtime;
    }

    /// Whatever was queued while a datagram came in had to wait for it.
    pub fn heard(&mut self, now: Instant, airtime: Nanos) {
        self.heard_before = std::mem::replace(&mut self.heard_at, now);
        if self.queue > nanos(now) {
            self.queue = (self.queue + airtime).min(nanos(now) + 2 * self.channel.frame + QUEUE_AHEAD).max(self.queue);
        }
        self.spend(now, airtime);
        self.book(now, airtime);
    }

    /// No gate holds back a crowd that is not paced yet, so each of its calls books room for two more. That stops
    /// after a while, or a crowd that cannot hear this node would keep it from ever sending.
    pub fn heard_call(&mut self, now: Instant) {
        let airtime = self.channel.airtime(CALL_BYTES);
        self.calls = charge(self.calls, now, CALL_BURST * CALL_STRETCH, airtime * CALL_STRETCH);
        if self.calls <= nanos(now) {
            self.calls_paced_at = now;
        } else if now < self.calls_paced_at + WINDOW {
            self.book(now, 2 * airtime);
            self.fear(now, airtime);
        }
    }

    pub fn is_full_of_calls(&self, now: Instant) -> bool {
        self.calls > nanos(now)
    }

    pub fn spend(&mut self, now: Instant, airtime: Nanos) {
        self.fear(now, airtime);
        self.used = charge(self.used, now, self.savings, self.stretched(airtime));
    }

    /// A frame has shown that others went missing before it. The radio seemed idle while they were on air, and that
    /// time is not paid for again.
    pub fn backdate(&mut self, airtime: Nanos) {
        let paid = std::mem::take(&mut self.forfeited).min(self.stretched(airtime));
        (self.used, self.feared) = (self.used.saturating_sub(paid), self.feared.saturating_sub(paid));
    }

    /// Counts airtime that may have been taken. A datagram that is lost occupies its receiver all the same.
    pub fn fear(&mut self, now: Instant, airtime: Nanos) {
        if self.recent_airtime.advance(nanos(now)) {
            // Savings that would overfill a window are given up, and a burst that has done so is paid back.
            let limit = WINDOW.as_nanos() as Nanos * 1024 / self.stretch;
            self.feared = self.feared.max((nanos(now) + self.recent_airtime.committed()).saturating_sub(limit));
        }
        self.recent_airtime.add(airtime);
        self.forfeited += nanos(now).saturating_sub(self.savings + self.feared);
        self.feared = charge(self.feared, now, self.savings, self.stretched(airtime));
    }

    pub fn book(&mut self, now: Instant, airtime: Nanos) {
        let savings = self.channel.frame + QUEUE_AHEAD;
        self.booked = charge(self.booked, now, savings, airtime * self.booking_stretch / 1024);
    }

    pub fn refund(&mut self, airtime: Nanos) {
        self.booked = self.booked.saturating_sub(airtime * self.booking_stretch / 1024);
    }

    /// A frame that was counted as missing has been heard after all, and so counted twice.
    pub fn came_late(&mut self, airtime: Nanos) {
        self.refund(airtime);
        self.recent_airtime.take_back(airtime);
        self.used = self.used.saturating_sub(self.stretched(airtime));
        self.feared = self.feared.saturating_sub(self.stretched(airtime));
    }

    pub fn granted(&mut self, now: Instant, airtime: Nanos) {
        self.book(now, airtime);
        self.sent_since_grant = 0;
        self.rushed = 0;
    }

    /// More of it waits. If its next grant is a moment late, that is no reason to start receiving.
    pub fn sent_backlog(&mut self, now: Instant) {
        self.stalls_at = nanos(now) + self.channel.frame * 3 / 2;
    }

    /// Leaves a gap after a frame that is being passed on, if round trips show `queueing` on the way to its receiver.
    ///
    /// Frames that wait for a busy receiver stand ahead of any task. A relay sends for half of the time at most, so gaps
    /// as long as a frame cost it little.
    pub fn space_out(&mut self, now: Instant, airtime: Nanos, queueing: Duration) {
        let frame = self.channel.frame;
        let excess = (queueing.as_nanos() as Nanos).saturating_sub(frame * 3 / 2).min(3 * frame);
        if excess > 0 && frame > QUEUE_AHEAD && !self.channel.is_slow() && self.relay_phase.holds_more_than(frame) {
            self.spaced_until = nanos(now) + airtime + airtime * excess / (3 * frame);
        }
    }

    /// Whether this node's own data goes before another grant for `lane`.
    pub fn owes_sending(&self, lane: Lane) -> bool {
        let batch = self.channel.batch_airtime();
        let owed = match lane {
            _ if !self.relay_phase.is_draining() => self.channel.frame,
            Lane::Urgent => batch,
            Lane::Normal => DRAINING_TURNS * batch,
        };
        self.sent_since_grant < owed
    }

    /// Whether this node's urgent data still goes before a grant for a normal lane.
    pub fn owes_urgent(&self) -> bool {
        self.sent_since_grant < URGENT_TURNS * self.channel.batch_airtime()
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
        instant(self.queue.saturating_sub(QUEUE_AHEAD).max(self.feared.saturating_sub(URGENT_OVERDRAFT)))
            .max(self.governor.urgent_gate())
    }

    pub fn normal_gate(&self) -> Instant {
        self.ungoverned_gate().max(self.governor.gate())
    }

    pub fn ungoverned_gate(&self) -> Instant {
        let booked = if self.relay_phase.is_draining() { 0 } else { self.booked };
        instant(self.queue.saturating_sub(QUEUE_AHEAD).max(self.feared).max(booked).max(self.spaced_until))
    }

    pub fn grant_gate(&self, lane: Lane) -> Instant {
        let awaits_credit = lane == Lane::Normal && self.relay_phase.is_draining() && self.owes_sending(lane);
        instant(self.feared.max(self.booked).max(if awaits_credit { self.stalls_at } else { 0 }))
    }

    /// When a grant can be expected with `turns` others ahead of it.
    pub fn wait(&self, now: Instant, turns: usize, also_sending: bool) -> Duration {
        let turn = self.stretched(self.channel.batch_airtime());
        let turns = turns as u64;
        let sending = if also_sending { (turns + 1) * turn } else { 0 };
        (self.grant_gate(Lane::Normal) - now) + Duration::from_nanos(turns * turn + sending)
    }

    fn stretched(&self, airtime: Nanos) -> Nanos {
        airtime * self.stretch / 1024
    }
}

fn charge(clock: Nanos, now: Instant, savings: Nanos, airtime: Nanos) -> Nanos {
    (clock.max(nanos(now).saturating_sub(savings)) + airtime).min(nanos(now) + MOST_DEBT)
}

fn nanos(at: Instant) -> Nanos {
    at.as_micros().saturating_mul(1000)
}

fn instant(at: Nanos) -> Instant {
    Instant::from_micros(at / 1000)
}
