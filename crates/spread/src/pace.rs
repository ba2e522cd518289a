//! When the objects may use a radio. They slow down as the air that is free runs out.
//!
//! On a modem, a node's casts would collide at its supplier with those of the supplier's own supplier, which it cannot
//! hear. So casts go in short *turns*, and each node takes its turn straight after its supplier's. The turns run down the
//! tree as a wave, with quiet between one wave and the next. See journal/spreading-objects.md.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_link::Air;
use rand::Rng;

/// The objects' share of a radio's time is the free air times this, within these bounds. Their own casts count as load.
const SHARE_OF_FREE: f64 = 4.0;
const LEAST_SHARE: f64 = 0.001;
const MOST_SHARE: f64 = 0.5;
/// A wait is looked at again after this or so many frames, since more air may have come free.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT_FRAMES: u32 = 32;
/// An IP radio complains once the casts that it hears have exceeded this share of its time by so much.
const BEARABLE_SHARE: f64 = 0.55;
const BEARABLE_EXCESS: Duration = Duration::from_millis(200);
/// A saturated radio could not complain, so casts begin at this part of their share, which would grow from nothing to the
/// whole in so many frames. Each complaint halves it.
const FIRST_RESTRAINT: f64 = 0.35;
const RECOVERY_FRAMES: f64 = 2000.0;

/// The rest are in frames. So many may be sent before they have been earned.
const ON_CREDIT: f64 = 8.0;
const TURN_FRAMES: f64 = 10.0;
/// A cast says in such parts of a frame how much of its turn is left.
const TICKS_A_FRAME: f64 = 8.0;
/// From one wave to the next. It varies by this part, so that two trees do not stay in each other's way.
const WAVE_FRAMES: f64 = 38.0;
const JITTER: f64 = 0.15;
/// A node that has not heard its supplier for so long starts waves of its own.
const LED_FOR: f64 = 80.0;

#[derive(Debug)]
pub struct Pace {
    air: Air,
    /// Frames that have been spent and not yet earned, as of `counted_at`.
    debt: f64,
    counted_at: Instant,
    /// When the latest turn begins or began, and when this node may begin one of its own accord.
    turn_at: Instant,
    free_at: Instant,
    /// The part of its share that complaints have left it.
    restraint: f64,
    complained_at: Instant,
    /// When the casts that it has heard will have been borne.
    borne_at: Instant,
}

impl Pace {
    pub fn new(air: Air, now: Instant) -> Self {
        Self {
            air,
            debt: 0.0,
            counted_at: now,
            turn_at: Instant::ZERO,
            free_at: now,
            restraint: FIRST_RESTRAINT,
            complained_at: Instant::ZERO,
            borne_at: now,
        }
    }

    pub fn sample(&mut self, air: Air, now: Instant) {
        self.earn(now);
        self.air = air;
    }

    pub fn spend(&mut self, bytes: usize, now: Instant) {
        self.earn(now);
        self.debt += bytes as f64 / self.air.frame_bytes as f64;
    }

    /// Returns whether to complain. On a modem, casts that crowd a radio collide, and its turns keep them few.
    pub fn handle_heard(&mut self, bytes: usize, now: Instant) -> bool {
        self.borne_at =
            self.borne_at.max(now) + self.frames(bytes as f64 / self.air.frame_bytes as f64 / BEARABLE_SHARE);
        let is_crowded = self.borne_at - now > BEARABLE_EXCESS + self.frames(2.0 * ON_CREDIT);
        if is_crowded {
            self.borne_at = now;
        }
        is_crowded && !self.air.is_modem
    }

    pub fn handle_complaint(&mut self, now: Instant) {
        self.earn(now);
        // All who hear the same casts complain together.
        if now - std::mem::replace(&mut self.complained_at, now) > BEARABLE_EXCESS {
            self.restraint /= 2.0;
        }
    }

    /// The supplier has cast, and has so many `ticks` of its turn left.
    pub fn follow(&mut self, ticks: u8, now: Instant) {
        self.turn_at = now + self.frames((f64::from(ticks) / TICKS_A_FRAME).min(TURN_FRAMES));
        self.free_at = now + self.frames(LED_FOR);
    }

    /// A cast is going. Returns how many ticks of the turn will be left after it.
    pub fn take_turn(&mut self, now: Instant, dice: &mut impl Rng) -> u8 {
        if self.free_at <= now {
            let wave = self.frames(WAVE_FRAMES * dice.random_range(1.0 - JITTER..1.0 + JITTER));
            (self.turn_at, self.free_at) = (now, now + wave);
        }
        ((self.last_cast_at() - now).div_duration_f64(self.air.frame) * TICKS_A_FRAME) as u8
    }

    /// When to ask again, unless symbols may go now.
    pub fn wait(&self, is_cast: bool, now: Instant) -> Option<Instant> {
        let owed_s = (self.debt - ON_CREDIT) * self.air.frame.as_secs_f64() / self.share();
        let mut ready_at = self.counted_at + Duration::from_millis((owed_s * 1000.0).ceil() as u64);
        if is_cast && self.air.is_modem {
            let is_over = ready_at.max(now) > self.last_cast_at();
            ready_at = ready_at.max(if is_over { self.free_at } else { self.turn_at });
        }
        (ready_at > now).then(|| ready_at.min(now + LONGEST_WAIT.max(self.air.frame * LONGEST_WAIT_FRAMES)))
    }

    fn last_cast_at(&self) -> Instant {
        self.turn_at + self.frames(TURN_FRAMES - 1.0)
    }

    fn frames(&self, count: f64) -> Duration {
        self.air.frame.mul_f64(count)
    }

    fn share(&self) -> f64 {
        ((SHARE_OF_FREE * f64::from(self.air.free)).min(MOST_SHARE) * self.restraint).max(LEAST_SHARE)
    }

    fn earn(&mut self, now: Instant) {
        let earned = (now - self.counted_at).div_duration_f64(self.air.frame) * self.share();
        let change = (now - self.counted_at).div_duration_f64(self.frames(RECOVERY_FRAMES));
        self.restraint = match earned < self.debt {
            _ if self.air.is_modem => 1.0,
            true => (self.restraint + change).min(1.0),
            false => (self.restraint - change).max(self.restraint.min(FIRST_RESTRAINT)),
        };
        (self.debt, self.counted_at) = ((self.debt - earned).max(0.0), now);
    }
}
