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
/// A few radios fill a channel when each is this busy.
const BUSY_FROM: f32 = 0.25;
const HELD_BACK_BELOW: f32 = 0.5;
/// Longer than the lulls of a full channel.
const FULL_FOR: Duration = Duration::from_secs(30);
/// In µs for 1,000 bytes, which is about 80 kbit/s.
const NARROW_ABOVE: u32 = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct SpareAir {
    /// Of the time. It is below zero for a while after congestion.
    share: f32,
    /// How long since the radio was busy, or held back by others.
    since_full: Duration,
    is_uncontested: bool,
    clean_cost: Option<u32>,
}

impl SpareAir {
    pub const ALL: Self = Self { share: 1.0, since_full: Duration::MAX, is_uncontested: false, clean_cost: None };
    pub const SAMPLED_EVERY: Duration = Duration::from_secs(1);

    /// A new meeting on a modem has its radio's clean cost, and a carrier's pass cannot wait for the first sample to know that.
    pub fn on_a_modem(cost: u32) -> Self {
        Self { clean_cost: Some(cost), ..Self::ALL }
    }

    pub fn sample(&mut self, radio: &RadioReport, since_last: Duration) {
        let is_full = radio.load > BUSY_FROM || radio.pace < HELD_BACK_BELOW;
        self.since_full = if is_full { Duration::ZERO } else { self.since_full.saturating_add(since_last) };
        self.is_uncontested = radio.contenders == 0;
        self.clean_cost = Some(radio.clean_cost);
        let free = if radio.pace < LEAST_PACE { -1.0 } else { 1.0 - radio.load };
        self.share = free.min(self.share + since_last.div_duration_f32(RECOVERS_IN));
    }

    /// How long `airtime` takes if it gets only what is spare, or a tenth of the time if that is more.
    pub fn stretch(self, airtime: Duration) -> Duration {
        airtime.div_f32(self.share.max(LEAST_PACE))
    }

    /// Whether this radio is known to share its channel with no crowd, whatever the node's others do.
    pub fn is_uncontested(self) -> bool {
        self.is_uncontested
    }

    /// The most that the radio could carry in `span`, with no loss and nobody else on air. It is unknown until sampled.
    pub fn most_bytes_in(self, span: Duration) -> Option<u64> {
        Some(span.as_micros() as u64 * 1000 / u64::from(self.clean_cost?.max(1)))
    }

    /// Whether the radio is so slow that a carrier's pass has time for little more than one copy of what waits.
    pub fn is_narrow(self) -> bool {
        self.clean_cost.is_some_and(|cost| cost > NARROW_ABOVE)
    }

    pub fn was_full_lately(self) -> bool {
        self.since_full < FULL_FOR
    }

    pub fn is_scarce(self) -> bool {
        self.share < SCARCE
    }

    pub fn is_none(self) -> bool {
        self.share <= 0.0
    }

    /// What a link of this cost comes to, if there is any air to spare.
    pub fn price(self, cost: u32) -> Option<u32> {
        (!self.is_none()).then(|| (cost as f32 / self.share) as u32)
    }
}
