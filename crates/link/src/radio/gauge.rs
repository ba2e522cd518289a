//! Measures how long a radio really takes over a datagram.
//!
//! A frame that was queued behind another arrives one airtime after it, whatever the delay of the path: a *packet
//! pair*. Other traffic can come between the two, and a host can hand them over together, so the gauge takes the lower
//! quartile. Short frames show the price of a frame, and long ones the rate.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::channel::{Channel, MILLISECOND, Nanos};
use crate::RadioSpec;
use crate::wire::Pair;

const MEMORY: usize = 9;
/// Once the gauge has its fill of long pairs, this is often enough to follow a radio that changes its rate.
const PAIRS_APART: Duration = Duration::from_secs(1);
/// With pairs of one length only, up to this much of their excess is taken for the price of a frame.
const USUAL_PRICE: Nanos = 2 * MILLISECOND;
/// No radio is slower than half the slowest that is supported, or has a higher price. A longer gap had another cause.
const SLOWEST_BYTE: Nanos = 800_000;
const HIGHEST_PRICE: Nanos = 20 * MILLISECOND;

/// The latest pairs of one length.
#[derive(Default)]
struct Samples {
    /// By how much each gap exceeded the airtime at the configured rate, and the length of its frame.
    ring: [(u32, u16); MEMORY],
    count: usize,
}

impl Samples {
    fn add(&mut self, excess: Nanos, bytes: u16) {
        self.ring[self.count % MEMORY] = (excess as u32, bytes);
        self.count += 1;
    }

    /// The sample at the lower quartile of `key`.
    fn quartile(&self, key: impl Fn(f64, f64) -> f64) -> Option<(f64, f64)> {
        let mut sorted = self.ring.map(|(excess, bytes)| (f64::from(excess), f64::from(bytes)));
        let sorted = &mut sorted[..self.count.min(MEMORY)];
        sorted.sort_unstable_by(|one, other| key(one.0, one.1).total_cmp(&key(other.0, other.1)));
        sorted.get(sorted.len().checked_sub(1)? / 4).copied().filter(|_| self.count > 1)
    }
}

pub struct Gauge {
    /// What the settings say. The radio is never taken to be faster.
    told: Channel,
    short: Samples,
    long: Samples,
    next_pair_at: Instant,
}

impl Gauge {
    pub fn new(spec: RadioSpec) -> Self {
        let (short, long) = Default::default();
        Self { told: Channel::new(spec), short, long, next_pair_at: Instant::ZERO }
    }

    pub fn told(&self) -> &Channel {
        &self.told
    }

    pub fn knows_rate(&self) -> bool {
        self.long.count > 1
    }

    pub fn wants_pair(&mut self, now: Instant) -> bool {
        let is_due = self.next_pair_at <= now;
        if is_due {
            self.next_pair_at = now + if self.long.count < MEMORY { PAIRS_APART / 8 } else { PAIRS_APART };
        }
        is_due
    }

    /// Takes a pair that was timed at either end of a link, and returns the radio as it now seems.
    pub fn measure(&mut self, Pair { bytes, gap_us }: Pair) -> Channel {
        let excess = (Nanos::from(gap_us) * 1000).saturating_sub(self.told.airtime(bytes.into()));
        if excess < HIGHEST_PRICE + Nanos::from(bytes) * SLOWEST_BYTE {
            let is_short = usize::from(bytes) * 4 < self.told.frame_bytes;
            if is_short { &mut self.short } else { &mut self.long }.add(excess, bytes);
        }
        let short = self.short.quartile(|excess, _| excess);
        let floor = short.map_or(0.0, |(excess, _)| excess);
        let long = self.long.quartile(|excess, bytes| (excess - floor) / bytes);
        let (price, per_byte) = match (short, long) {
            (None, None) => (0.0, 0.0),
            (Some((excess, bytes)), None) | (None, Some((excess, bytes))) => {
                let price = excess.min(USUAL_PRICE as f64);
                (price, (excess - price) / (bytes + Channel::FRAMING_BYTES as f64))
            }
            (Some((_, short_bytes)), Some((excess, bytes))) => {
                let per_byte = ((excess - floor) / (bytes - short_bytes)).max(0.0);
                let per_byte = per_byte.min(excess / (bytes + Channel::FRAMING_BYTES as f64));
                (excess - per_byte * (bytes + Channel::FRAMING_BYTES as f64), per_byte)
            }
        };
        self.told.slowed(price as Nanos, (per_byte.min(SLOWEST_BYTE as f64 / 2.0) * 1000.0) as u64)
    }
}
