//! How much of a modem's time goes to the datagrams that it sends and hears. Those that collide go uncounted.

use std::time::Duration;

use embermesh_bundle::Instant;

/// The load is averaged over this many frames, within these bounds.
const SPAN_FRAMES: u32 = 64;
const SPANS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];
/// Its peak fades over this many frames.
const PEAK_FRAMES: u32 = 400;
/// A radio keeps to this share of the time, and so under 90% of any 10 s.
const FULL: f32 = 0.82;

pub struct Load {
    frame: Duration,
    /// Both are as of `counted_at`.
    share: f32,
    peak: f32,
    counted_at: Instant,
    /// When the pause that the last datagrams call for is over.
    pub eased_at: Instant,
}

impl Load {
    pub fn new(frame: Duration, now: Instant) -> Self {
        Self { frame, share: 0.0, peak: 0.0, counted_at: now, eased_at: now }
    }

    pub fn at(&self, now: Instant) -> f32 {
        self.share * (-(now - self.counted_at).div_duration_f32(self.span())).exp()
    }

    /// The highest of late.
    pub fn peak(&self, now: Instant) -> f32 {
        self.peak * (-(now - self.counted_at).div_duration_f32(self.frame * PEAK_FRAMES)).exp()
    }

    pub fn count(&mut self, now: Instant, began: Instant, airtime: Duration) {
        let share = (self.at(now) + airtime.div_duration_f32(self.span())).min(1.0);
        (self.share, self.peak, self.counted_at) = (share, self.peak(now).max(share), now);
        // Datagrams that were held up arrive in a bunch, and must not run up a long pause.
        self.eased_at = self.eased_at.clamp(began, began + 2 * self.frame) + airtime.div_f32(FULL);
    }

    fn span(&self) -> Duration {
        (self.frame * SPAN_FRAMES).clamp(SPANS[0], SPANS[1])
    }
}
