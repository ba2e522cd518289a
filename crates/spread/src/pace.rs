//! When the objects may use a radio. They slow down as the air that is free runs out.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_link::Air;

use crate::rounds::Rounds;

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

/// So many frames may be sent before they have been earned.
const ON_CREDIT: f64 = 8.0;
/// A modem that is casting leaves so many frames between its lanes' records, or one deaf neighbour would take its whole share.
const LANE_PAUSE: f64 = 30.0;

#[derive(Debug)]
pub struct Pace {
    air: Air,
    /// Frames that have been spent and not yet earned, as of `counted_at`.
    debt: f64,
    counted_at: Instant,
    /// Only a modem keeps them.
    pub rounds: Option<Rounds>,
    /// The part of its share that complaints have left it.
    restraint: f64,
    complained_at: Instant,
    /// When the casts that it has heard will have been borne.
    borne_at: Instant,
    /// When it last sent symbols over a lane.
    lane_used_at: Instant,
}

impl Pace {
    pub fn new(air: Air, now: Instant) -> Self {
        Self {
            air,
            debt: 0.0,
            counted_at: now,
            rounds: air.is_modem.then(|| Rounds::new(air.frame)),
            restraint: FIRST_RESTRAINT,
            complained_at: Instant::ZERO,
            borne_at: now,
            lane_used_at: Instant::ZERO,
        }
    }

    pub fn sample(&mut self, air: Air, now: Instant) {
        self.earn(now);
        self.air = air;
    }

    pub fn spend(&mut self, is_cast: bool, bytes: usize, now: Instant) {
        self.lane_used_at = if is_cast { self.lane_used_at } else { now };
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

    /// When to ask again, unless symbols may go now.
    pub fn wait(&self, is_cast: bool, now: Instant) -> Option<Instant> {
        let owed_s = (self.debt - ON_CREDIT) * self.air.frame.as_secs_f64() / self.share();
        let mut ready_at = self.counted_at + Duration::from_millis((owed_s * 1000.0).ceil() as u64);
        match &self.rounds {
            Some(rounds) if is_cast => ready_at = rounds.turn_from(ready_at.max(now)),
            Some(rounds) if rounds.is_casting(now) => {
                ready_at = ready_at.max(self.lane_used_at + self.frames(LANE_PAUSE))
            }
            _ => {}
        }
        (ready_at > now).then(|| ready_at.min(now + LONGEST_WAIT.max(self.air.frame * LONGEST_WAIT_FRAMES)))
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::MODEM;

    #[test]
    fn a_lane_rests_between_its_records_only_while_the_modem_is_casting() {
        let now = Instant::ZERO + Duration::from_secs(100);
        let mut pace = Pace::new(MODEM, now);
        pace.spend(false, 900, now);
        assert_eq!(pace.wait(false, now), None);
        pace.rounds.as_mut().unwrap().beat(now);
        assert!(pace.wait(false, now).is_some() && pace.wait(true, now).is_none());
    }
}
