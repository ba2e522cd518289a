//! How much of a modem's time goes to the datagrams that it sends and hears. Those that collide go uncounted.

use std::time::Duration;

use embermesh_bundle::Instant;

/// The load is averaged over this many frames, within these bounds.
const SPAN_FRAMES: u32 = 64;
const SPANS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(8)];
/// Its peak fades over this many frames.
const PEAK_FRAMES: u32 = 400;
/// Once bursts have taken this share of the time, more are expected for so long.
const MANY_BURSTS: f32 = 0.15;
const BURSTS_REMEMBERED: Duration = Duration::from_secs(60);
/// Casts need no back-offs and no waits for replies, so they fill a channel only this much as fast as frames do.
const WEIGHT_OF_CASTS: f32 = 0.4;
/// A radio keeps to this share of the time, and so under 90% of any 10 s.
const FULL: f32 = 0.82;

pub struct Load {
    frame: Duration,
    /// These four are as of `counted_at`.
    share: f32,
    peak: f32,
    /// The part of the share that went to bursts.
    reserved: f32,
    /// The share that went to casts, and has been left out.
    casts: f32,
    counted_at: Instant,
    bursts_until: Instant,
    /// When the pause that the last datagrams call for is over.
    pub eased_at: Instant,
}

impl Load {
    pub fn new(frame: Duration, now: Instant) -> Self {
        Self {
            frame,
            share: 0.0,
            peak: 0.0,
            reserved: 0.0,
            casts: 0.0,
            counted_at: now,
            bursts_until: now,
            eased_at: now,
        }
    }

    pub fn at(&self, now: Instant) -> f32 {
        self.share * self.fading(now)
    }

    /// The load by which casts and the node's talk are paced.
    pub fn with_casts(&self, now: Instant) -> f32 {
        ((self.share + WEIGHT_OF_CASTS * self.casts) * self.fading(now)).min(1.0)
    }

    /// When it will be below `share`, if nothing more is heard.
    pub fn below_at(&self, share: f32) -> Instant {
        self.counted_at + self.span().mul_f32((self.share / share).max(1.0).ln())
    }

    /// Whether bursts had lately been taking the air, as of the last datagram.
    pub fn has_bursts(&self) -> bool {
        self.counted_at < self.bursts_until
    }

    /// The highest of late.
    pub fn peak(&self, now: Instant) -> f32 {
        self.peak * (-(now - self.counted_at).div_duration_f32(self.frame * PEAK_FRAMES)).exp()
    }

    pub fn count(&mut self, now: Instant, began: Instant, airtime: Duration) {
        let share = (self.at(now) + airtime.div_duration_f32(self.span())).min(1.0);
        self.reserved *= self.fading(now);
        self.casts *= self.fading(now);
        (self.share, self.peak, self.counted_at) = (share, self.peak(now).max(share), now);
        // Datagrams that were held up arrive in a bunch, and must not run up a long pause.
        self.eased_at = self.eased_at.clamp(began, began + 2 * self.frame) + airtime.div_f32(FULL);
    }

    /// The datagram that has just been counted was a cast. Casts make way for frames, which need not wait longer for them.
    pub fn leave_out(&mut self, airtime: Duration) {
        let part = airtime.div_duration_f32(self.span()).min(self.share);
        (self.share, self.casts) = (self.share - part, self.casts + part);
    }

    /// The datagram that has just been counted was in a burst.
    pub fn count_as_reserved(&mut self, airtime: Duration) {
        self.reserved = (self.reserved + airtime.div_duration_f32(self.span())).min(self.share);
        if self.reserved > MANY_BURSTS {
            self.bursts_until = self.counted_at + BURSTS_REMEMBERED;
        }
    }

    fn fading(&self, now: Instant) -> f32 {
        (-(now - self.counted_at).div_duration_f32(self.span())).exp()
    }

    fn span(&self) -> Duration {
        (self.frame * SPAN_FRAMES).clamp(SPANS[0], SPANS[1])
    }
}
