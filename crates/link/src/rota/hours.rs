//! When one sleeper listens, on this node's clock.

use std::time::Duration;

use embermesh_bundle::Instant;

/// A datagram is taken to get from one node to the next in this part of a window.
const TRANSIT_PART: u32 = 6;
/// The part of its stay that a sleeper keeps from one waking to the next, so that neighbours need not hear of each.
const STAY_KEPT: f32 = 0.97;
/// In the rush of a waking, a relay lingers for this part of its stay. Its frames are then further apart.
const BUSY_LINGER: f32 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hours {
    /// A window opens whenever its rota time is a multiple of this.
    pub period: Duration,
    pub window: Duration,
    /// How long its wakings last, as of `stay_at`. That can shrink only by a [part](STAY_KEPT) in each period.
    pub stay: Duration,
    pub stay_at: Instant,
    /// How far its rota time is ahead of this node's monotonic clock.
    pub lead_us: i64,
    /// It stays awake until then, whatever its windows.
    pub awake_until: Instant,
    pub heard_at: Instant,
}

impl Hours {
    pub fn transit(&self) -> Duration {
        self.window / TRANSIT_PART
    }

    /// How long it stays awake after each frame or call that it sends.
    pub fn linger(&self, at: Instant) -> Duration {
        let while_busy = self.least_stay(at).mul_f32(BUSY_LINGER);
        (self.window * 2 / 3).max(if self.phase(at) < 2 * self.least_stay(at) { while_busy } else { Duration::ZERO })
    }

    /// How long before `at` its latest window opened.
    pub fn phase(&self, at: Instant) -> Duration {
        let phase_us =
            (i128::from(at.as_micros()) + i128::from(self.lead_us)).rem_euclid(self.period.as_micros() as i128);
        Duration::from_micros(phase_us as u64)
    }

    pub fn next_window(&self, after: Instant) -> Instant {
        after + (self.period - self.phase(after))
    }

    /// When the waking that `at` falls in ends. It is no later than `at` if there is none.
    pub fn sleeps_at(&self, at: Instant) -> Instant {
        self.awake_until.max(at + self.least_stay(at).saturating_sub(self.phase(at)))
    }

    /// Whether there is only just time to ask it to stay.
    pub fn is_about_to_sleep(&self, now: Instant) -> bool {
        self.sleeps_at(now) < now + self.transit() * 5 / 2
    }

    pub fn least_stay(&self, at: Instant) -> Duration {
        let wakings = (at - self.stay_at + self.phase(self.stay_at)).as_millis() / self.period.as_millis();
        self.window.max(self.stay.mul_f32(STAY_KEPT.powi(wakings.min(1000) as i32)))
    }

    /// When a beacon that is due `at` that time should go. `lot`, from 0 to 1, spreads those that have waited for a window.
    pub fn beacon_at(&self, at: Instant, now: Instant, lot: f32) -> Instant {
        let at = reach(Some(self), at, now, None).max(now);
        at + (self.window / 2).mul_f32(lot).saturating_sub(self.phase(at))
    }

    /// Whether a frame that has waited for its answer since `asked_at` has had a new window to get one in.
    ///
    /// One silent window may be a short cut. After that the peer is tried as if it never slept, and so is soon given up.
    pub fn is_missing(&self, at: Instant, asked_at: Instant) -> bool {
        let phase = self.phase(at);
        let is_silent = at - self.heard_at > phase + self.transit() && phase >= self.window / 2;
        at - asked_at > if is_silent { phase } else { phase + self.period }
    }
}

/// The first moment from `at` on at which to send to a peer with these hours, or with none.
pub fn reach(hours: Option<&Hours>, at: Instant, now: Instant, asked_at: Option<Instant>) -> Instant {
    let (Some(hours), from) = (hours, at.max(now)) else { return at };
    let is_missing = asked_at.is_some_and(|asked_at| hours.is_missing(from, asked_at));
    if is_missing || from + hours.transit() < hours.sleeps_at(from) { at } else { hours.next_window(from) }
}
