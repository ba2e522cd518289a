//! When a parent calls, and the gaps that it leaves for those who have no turn.
//!
//! A call costs much the same for one child as for ten. So a parent that has a crowd, or is short of airtime, lets claims
//! gather. With few children and air to spare it calls at once, and its call is then a plain reply.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::station::Station;
use embermesh_hop::timing::{SYNC, Timing, steps_in};
use embermesh_hop::wire::{Level, PLAIN_CALL_BYTES, Terms};

use crate::Lane;
use crate::duty::Duty;

/// A parent of fewer than this never takes bookings.
pub const CROWD: u32 = 8;
/// The frames of so many would collide, if one from each takes this long, or the floor and the air are so many thousandths taken.
const COLLIDING_CROWD: u32 = 12;
const CROWDS_FRAMES: Duration = Duration::from_secs(3);
const CROWDS_LOAD: u32 = 500;
const CROWDS_AIR: u32 = 300;
/// A few backlogs keep a quick channel busy, and a carrier's too, many of whose children have gone.
const BUSY_CROWD: u32 = 32;
/// The fixed part of its calls then takes one part in this many of the time, at most.
const CALLS_PART: u32 = 20;
/// Every child hears every call, so a large crowd is called less often even on a quick radio.
const PAUSE_FOR_EACH: Duration = Duration::from_millis(4);
/// When it is frugal, that takes one part in this many of what a duty cycle earns. A reading still meets the 30 s.
const EARNINGS_PART: f32 = 10.0;
pub const LONGEST_PAUSE: Duration = Duration::from_secs(22);
/// It pauses for that long once this share of its savings is gone. The rest is for a burst, and for turns that must be repeated.
const FRUGAL_FROM: f32 = 0.75;
/// Savings are ample that would pay for so many calls to each child.
const AMPLE_CALLS: u32 = 10;
const THRIFTY_FROM: Duration = Duration::from_secs(1);
/// An alert waits for a round to end, so none is longer than the first, unless calls are further apart anyway.
pub const ROUND: Duration = Duration::from_secs(3);
const LONGEST_ROUND: Duration = Duration::from_secs(6);
const LONGEST_GAP: Duration = Duration::from_millis(1700);
/// The gap after a round is so many slots at least.
const LEAST_GAP: u32 = 2;
/// In frames, a few tries at passing a task on.
const TASKS_HOP: u32 = 8;
/// At best, one slot in about this many brings a knock.
const SLOTS_A_KNOCK: u32 = 3;

#[derive(Default)]
pub struct Pace {
    /// By lane, how long after the round the next call may come, and when that is once the round has ended.
    after_round: [Duration; 2],
    pub free_at: [Instant; 2],
    /// Whatever has been heard is on disk by then.
    pub synced_at: Instant,
    /// The longest that a claim has lately waited, and when that was.
    longest_wait: (Duration, Instant),
    gap: u32,
    /// It gives no turns for readings before then.
    pub yields_until: Instant,
    /// The pause that its duty cycle asked for at the last call.
    pub for_duty: Duration,
    pub was_frugal: bool,
    /// It has an only copy, few children, and the airtime for more tries.
    pub is_eager: bool,
    /// It takes bookings. If it neither does that nor pauses, it [replies](super::reply).
    pub books: bool,
    pub replies: bool,
    /// How many calls in a row have been for something urgent.
    pub urgent_calls: u8,
    /// The last call had no room for all claims, so others are as old as any that has failed.
    pub is_behind: bool,
    unasked: u32,
    /// The same two for joins.
    join_gap: u32,
    joiners: u32,
    /// The time that frames have left unused in their turns, since the last call.
    pub slack: Duration,
}

impl Pace {
    pub fn heard(&mut self, is_in_turn: bool, synced_at: Instant) {
        (self.unasked, self.synced_at) = (self.unasked + u32::from(!is_in_turn), synced_at);
    }

    /// A knock has come after so many tries, which stand for others that are still colliding.
    pub fn heard_repeat(&mut self, lost: u32) {
        self.unasked += lost.saturating_sub(1).min(3);
    }

    /// A joiner has knocked, after so many `failures`.
    pub fn heard_join(&mut self, failures: u8, synced_at: Instant) {
        (self.joiners, self.synced_at) = (self.joiners + 1 + u32::from(failures.min(3)), synced_at);
    }

    /// Whether a duty cycle makes the bytes of its calls dearer than the channel's time.
    pub fn is_thrifty(&self) -> bool {
        self.for_duty >= THRIFTY_FROM
    }

    pub fn is_answering(&self, now: Instant) -> bool {
        self.unasked + self.joiners > 0 && now <= self.synced_at + SYNC
    }

    /// It fades more slowly than time passes, since what was pulled before a wait is sent after it.
    pub fn longest_wait(&self, now: Instant) -> Duration {
        self.longest_wait.0.saturating_sub((now - self.longest_wait.1) / 8)
    }

    pub fn note_wait(&mut self, wait: Duration, now: Instant) {
        self.longest_wait = (self.longest_wait(now).max(wait), now);
    }

    /// Bookings cost a call for each turn and make readings wait, so they are only for a crowd whose frames would collide, or
    /// whose answers a duty cycle could not pay for one by one.
    pub fn follow_crowd(&mut self, crowd: u32, duty: &Duty, station: &Station) {
        let (now, timing) = (station.now, &station.timing);
        let is_busy = station.floor.load(now) >= CROWDS_LOAD && station.floor.use_of_air(now) >= CROWDS_AIR;
        let is_busy = is_busy && (crowd >= BUSY_CROWD || !(station.role.is_carrier() || timing.is_quick()));
        let would_collide = crowd >= COLLIDING_CROWD && (timing.frame() * crowd >= CROWDS_FRAMES || is_busy);
        let is_thrifty = Self::pause_for_duty(crowd, duty, now, timing) >= THRIFTY_FROM;
        let is_dear = is_thrifty || duty.time_to_earn(plain_call(timing)) * crowd >= LONGEST_PAUSE;
        self.books = would_collide && !timing.is_erratic() || crowd >= CROWD && is_dear;
        self.replies = !self.books && !is_thrifty && !station.role.is_carrier();
    }

    /// How long claims gather, from the start of one call to the next.
    pub fn pause(crowd: u32, duty: &Duty, now: Instant, timing: &Timing) -> Duration {
        let call = plain_call(timing);
        let for_crowd = if crowd >= CROWD {
            (call * CALLS_PART).max((PAUSE_FOR_EACH * crowd).min(ROUND / 3))
        } else {
            Duration::ZERO
        };
        for_crowd.max(Self::pause_for_duty(crowd, duty, now, timing))
    }

    /// A pause gathers little among few children.
    pub fn pause_for_duty(crowd: u32, duty: &Duty, now: Instant, timing: &Timing) -> Duration {
        let call = plain_call(timing);
        let longest = duty.time_to_earn(call).mul_f32(EARNINGS_PART).min(LONGEST_PAUSE) * crowd.min(CROWD) / CROWD;
        longest.mul_f32((Self::scarcity(crowd, duty, now, timing) / FRUGAL_FROM).min(1.0).powi(2))
    }

    /// Whether it has so little airtime saved that it spends that only on turns, and on what is urgent.
    pub fn is_frugal(crowd: u32, duty: &Duty, now: Instant, timing: &Timing) -> bool {
        crowd >= CROWD && Self::scarcity(crowd, duty, now, timing) >= FRUGAL_FROM
    }

    /// The share of its savings that is gone. A new node has under half of all that it could save, which may still be ample.
    fn scarcity(crowd: u32, duty: &Duty, now: Instant, timing: &Timing) -> f32 {
        let ample = plain_call(timing) * AMPLE_CALLS * crowd.max(1);
        duty.spent_share(now).min(1.0 - duty.in_hand(now)[Lane::Normal as usize].min(ample).div_duration_f32(ample))
    }

    /// While something is urgent and many are knocking, they may be doing so for the same reason, and gaps come oftener.
    pub fn longest_round(&self, is_urgent: bool, pause: Duration, guard: Duration, timing: &Timing) -> Duration {
        let parts = if is_urgent && (self.unasked > 1 || self.gap > 4 * LEAST_GAP) { 3 } else { 1 };
        (pause.max(12 * guard).clamp(ROUND, LONGEST_ROUND) / parts)
            .max(timing.turn(timing.frame_bytes * 3 / 2 + 32) + guard)
    }

    /// The least gap after the round that is being laid out. It widens while knocks come, since more will have collided.
    pub fn take_gap(&mut self, has_crowd: bool, timing: &Timing) -> Duration {
        let unasked = std::mem::take(&mut self.unasked).saturating_sub((!has_crowd).into());
        let wanted = LEAST_GAP + unasked * (unasked + 1);
        self.gap = wanted.max(self.gap * 3 / 4).min(steps_in(LONGEST_GAP * 7 / 8, timing.slot())).max(LEAST_GAP);
        timing.slot() * self.gap
    }

    /// The gap that joiners could use.
    pub fn take_join_gap(&mut self, timing: &Timing) -> Duration {
        let wanted = SLOTS_A_KNOCK * std::mem::take(&mut self.joiners).saturating_sub(1);
        self.join_gap = wanted.max(self.join_gap * 3 / 4).min(steps_in(LONGEST_GAP * 7 / 8, timing.slot()));
        timing.slot() * self.join_gap
    }

    /// Nobody has heard its round, and so nobody waits for the gap after it.
    pub fn forgo_gap(&mut self) {
        if !self.is_thrifty() {
            self.after_round = [Duration::ZERO; 2];
        }
    }

    /// Nobody knocks during a roll call.
    pub fn narrow_gap(&mut self) {
        (self.gap, self.unasked) = (LEAST_GAP, 0);
    }

    /// The silence that the last round has had beyond its plan counts toward the next one's.
    pub fn take_rest(&mut self, rest: Duration) -> Duration {
        rest - std::mem::take(&mut self.slack).min(rest / 2)
    }

    /// Returns the gap that the call is to announce. Knocks are timed by that, so an urgent call cuts short only a long one.
    pub fn plan(&mut self, gap: Duration, timing: &Timing) -> Level {
        let slots = Level::at_least(steps_in(gap + timing.slot() - Duration::from_micros(1), timing.slot()));
        let gap = timing.slot() * slots.get();
        self.after_round = [gap.min(LONGEST_GAP), gap];
        slots
    }

    /// A task goes down in a `round`. On a slow and busy channel, a post's rounds would leave a relay no time to pass it on.
    pub fn leave_room_for_task(&mut self, round: Duration, station: &Station) {
        if station.role == Role::Post && station.is_amid_rivals() && !station.timing.is_quick() {
            self.yields_until = station.now + round + station.timing.frame() * TASKS_HOP;
        }
    }

    /// What is urgent waits only for the least of the gap that has been planned.
    pub fn let_urgent_pass(&mut self, timing: &Timing) {
        let urgent = &mut self.after_round[Lane::Urgent as usize];
        *urgent = (*urgent).min(timing.slot() * LEAST_GAP);
    }

    /// A turn that has failed cuts the gap short too, if its reading has its `last_chance` before then.
    pub fn end_round(&mut self, at: Instant, last_chance: Instant) {
        let [urgent, normal] = self.after_round.map(|gap| at + gap);
        let normal = if self.is_behind { normal } else { last_chance.clamp(urgent, normal) };
        self.free_at = [urgent, normal.max(self.yields_until)];
    }
}

fn plain_call(timing: &Timing) -> Duration {
    timing.airtime(PLAIN_CALL_BYTES + Terms::BYTES)
}
