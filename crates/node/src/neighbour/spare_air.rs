//! How much of the air to a neighbour is free for copies that will probably not be needed.
//!
//! A node cannot hear all that fills a shared channel, but the link slows a radio whose answers come late.

use std::time::Duration;

use embermesh_link::RadioReport;

/// A radio that may send for less than this share of the time is congested.
const LEAST_PACE: f32 = 0.1;
/// A radio that carries a backlog has less than this to spare.
const SCARCE: f32 = 0.25;
/// The pace recovers in seconds, and copies that came back as soon would only fill the channel again.
const RECOVERS_IN: Duration = Duration::from_secs(10);

/// A share of the time. It is below zero for a while after congestion.
#[derive(Clone, Copy, Debug)]
pub struct SpareAir(f32);

impl SpareAir {
    pub const ALL: Self = Self(1.0);
    pub const SAMPLED_EVERY: Duration = Duration::from_secs(1);

    pub fn sample(&mut self, radio: &RadioReport, since_last: Duration) {
        let free = if radio.pace < LEAST_PACE { -1.0 } else { 1.0 - radio.load };
        self.0 = free.min(self.0 + since_last.div_duration_f32(RECOVERS_IN));
    }

    /// How long `airtime` takes if it gets only what is spare, or a tenth of the time if that is more.
    pub fn stretch(self, airtime: Duration) -> Duration {
        airtime.div_f32(self.0.max(LEAST_PACE))
    }

    pub fn is_scarce(self) -> bool {
        self.0 < SCARCE
    }

    pub fn is_none(self) -> bool {
        self.0 <= 0.0
    }

    /// What a link of this cost comes to, if there is any air to spare.
    pub fn price(self, cost: u32) -> Option<u32> {
        (!self.is_none()).then(|| (cost as f32 / self.0) as u32)
    }
}
