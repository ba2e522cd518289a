//! Slows all of a radio's probes and greetings while few of them are answered in time.
//!
//! The governor needs answers to steer by, and on a channel that probes have filled there are none. So each repeated probe
//! adds to the strain, and each timely answer takes far more away. Heavy loss leaves it at rest, and congestion does not.

use std::time::Duration;

use embermesh_bundle::Instant;

const MOST_STRAIN: f32 = 2000.0;
/// What one timely answer leaves of the strain. It makes up for about nine probes.
const RELIEF: f32 = 0.7;
/// A radio that hears nobody is alone or jammed, and takes the air from nobody that it knows of.
const DEAF_AFTER: Duration = Duration::from_millis(1500);
/// The strain halves in this time without a probe.
const HALF_LIFE: Duration = Duration::from_secs(30);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Strain {
    /// How many times its usual length each pause is, less one, as of `probed_at`.
    excess: f32,
    probed_at: Instant,
}

impl Strain {
    /// What a pause of `usual` becomes.
    pub fn stretch(&self, now: Instant, usual: Duration) -> Duration {
        usual.mul_f32(self.factor(now)).min(LONGEST_PAUSE).max(usual)
    }

    /// `spacing` is the usual pause between probes. Where that is long, each probe counts for more.
    pub fn repeated_probe(&mut self, now: Instant, heard_at: Instant, spacing: Duration) {
        if now < heard_at + DEAF_AFTER {
            let most = LONGEST_PAUSE.div_duration_f32(spacing).clamp(1.0, MOST_STRAIN);
            let growth = 1.04 + (spacing.as_secs_f32() / 4.0).min(0.08);
            (self.excess, self.probed_at) = ((self.factor(now) * growth).min(most) - 1.0, now);
        }
    }

    pub fn is_high(&self, now: Instant) -> bool {
        self.factor(now) > 2.0
    }

    pub fn answered_in_time(&mut self) {
        self.excess = ((1.0 + self.excess) * RELIEF - 1.0).max(0.0);
    }

    fn factor(&self, now: Instant) -> f32 {
        1.0 + self.excess / (1.0 + (now - self.probed_at).div_duration_f32(HALF_LIFE).powi(2))
    }
}
