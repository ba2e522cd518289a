//! Measures how long a radio really takes over a datagram.
//!
//! A datagram that was queued behind another arrives one airtime after it, whatever the delay of the path: a *packet
//! pair*. So a sender puts a *mark* ahead of a datagram that it wants timed. Short datagrams show the price of a
//! frame, and long ones the rate. Other traffic lengthens a gap and a late mark shortens it, each by a different amount,
//! so the gauge believes the gaps that agree best.

use std::time::Duration;

use embermesh_bundle::Instant;

use crate::RadioSpec;
use crate::channel::{Channel, MILLISECOND, Nanos, SECOND};
use crate::wire::Pair;

const MEMORY: usize = 16;
const RUN: usize = 6;
/// A datagram of this length is long enough to show the rate.
const LONG_BYTES: usize = 64;
const SAMPLES_OWED: u8 = 6;
/// With pairs of one length only, up to this much of their excess is taken for the price of a frame.
const USUAL_PRICE: Nanos = 2 * MILLISECOND;
/// The slowest radio that is supported. A gap that is a quarter longer had another cause, as when a handshake is lost
/// and its repeat follows its mark.
const SLOWEST_BYTE: Nanos = 400_000;
const HIGHEST_PRICE: Nanos = 20 * MILLISECOND;
/// How far a radio of unknown rate may run ahead of the slowest: two handshakes.
const BLIND_BURST: Duration = Duration::from_millis(300);

/// The latest pairs of one kind, short or long, and when to send the next.
#[derive(Default)]
struct Samples {
    /// The length of each datagram, and by how much its gap exceeded its airtime at the configured rate.
    ring: [(u16, f32); MEMORY],
    count: usize,
    /// The airtime sent since the last mark.
    unmarked: Nanos,
    /// The marks sent since the last sample came.
    unreported: u8,
    /// The samples that a new peer may need, however many this radio has.
    owed: u8,
}

impl Samples {
    fn add(&mut self, bytes: u16, excess: f32) {
        self.ring[self.count % MEMORY] = (bytes, excess);
        (self.count, self.unreported, self.owed) = (self.count + 1, 0, self.owed.saturating_sub(1));
        // Samples that agree several times running mean a radio that has changed its rate, so the older ones must go.
        let latest: [_; RUN] = std::array::from_fn(|back| self.ring[(self.count + MEMORY - 1 - back) % MEMORY]);
        if self.count > MEMORY && latest.iter().all(|one| one.0 == bytes && (one.1 - excess).abs() < excess / 32.0) {
            self.ring = std::array::from_fn(|place| latest[place % RUN]);
        }
    }

    /// Those that are not much shorter than `bytes`. A short one magnifies the error of the host's timers.
    fn as_long_as(&self, bytes: usize) -> impl Iterator<Item = (f64, f64)> {
        let samples = self.ring.into_iter().take(self.count).filter(move |(own, _)| 2 * usize::from(*own) >= bytes);
        samples.map(|(bytes, excess)| (bytes.into(), excess.into()))
    }

    /// The middle of the three samples whose `key` agrees best. Failing agreement it is the median, erring on the slow side.
    /// Long ones that were wrongly timed may have shortened the frames, so a full frame's length always counts.
    fn mode(&self, frame_bytes: usize, key: impl Fn((f64, f64)) -> f64) -> Option<(f64, f64)> {
        let mut lengths = self.ring.map(|(bytes, _)| bytes);
        lengths.sort_unstable();
        let mut sorted: Vec<_> = self.as_long_as(frame_bytes.min(lengths[MEMORY - 2].into())).collect();
        sorted.sort_by(|one, other| key(*one).total_cmp(&key(*other)));
        let spread = |three: &[(f64, f64)]| key(three[2]) - key(three[0]);
        let closest = sorted.windows(3).min_by(|one, other| spread(one).total_cmp(&spread(other)));
        let agrees = |three: &&[(f64, f64)]| spread(three) <= key(three[1]).abs() / 32.0;
        closest.filter(agrees).map(|three| three[1]).or(sorted.get(sorted.len() / 2).copied())
    }

    /// Marks come often until there are enough samples, and then just often enough to follow a radio that changes its
    /// rate. They thin out while none is reported. A lost one takes air that nobody counts, so not every frame has one.
    fn wants(&mut self, bytes: usize, channel: &Channel, is_in_a_crowd: bool) -> bool {
        self.unmarked += channel.airtime(bytes);
        // In a crowd new peers come all the time, and have others to learn the rate from.
        let is_settled =
            self.as_long_as(bytes).count() > MEMORY / 2 && self.owed == 0 || is_in_a_crowd && self.count >= MEMORY;
        let soonest = channel.frame.max(2 * channel.airtime(bytes));
        let is_due = self.unmarked >= if is_settled { SECOND } else { SECOND.min(soonest << self.unreported) };
        if is_due {
            (self.unmarked, self.unreported) = (0, (self.unreported + 1).min(20));
        }
        is_due
    }
}

pub struct Gauge {
    /// What the settings say. The radio is never taken to be faster.
    told: Channel,
    /// The length of a full frame, as last measured.
    frame_bytes: usize,
    short: Samples,
    long: Samples,
    /// When the slowest radio would have sent all that this one was given before it was timed.
    blind_until: Instant,
}

impl Gauge {
    pub fn new(spec: RadioSpec) -> Self {
        let (short, long) = Default::default();
        let told = Channel::new(spec);
        Self { told, frame_bytes: told.frame_bytes, short, long, blind_until: Instant::ZERO }
    }

    pub fn told(&self) -> &Channel {
        &self.told
    }

    pub fn knows_rate(&self) -> bool {
        self.long.count > 0
    }

    /// Whether enough pairs have been timed to outvote a late one.
    pub fn is_sure_of_rate(&self) -> bool {
        self.long.count >= RUN
    }

    /// A setting can be far too high, so until a radio has been timed it sends half of what the slowest could.
    pub fn gate(&self) -> Instant {
        let blind_for = if self.knows_rate() { Duration::ZERO } else { self.blind_until - Instant::ZERO };
        Instant::ZERO + blind_for.saturating_sub(BLIND_BURST)
    }

    pub fn sent(&mut self, now: Instant, bytes: usize) {
        let slowest = (bytes as u64 + Channel::FRAMING_BYTES) * SLOWEST_BYTE;
        let risk = 2 * slowest.saturating_sub(self.told.airtime(bytes));
        self.blind_until = self.blind_until.max(now) + Duration::from_nanos(risk);
    }

    /// Whether a handshake has a mark. It needs none on a radio that is set to the slowest rate.
    pub fn marks_handshakes(&self) -> bool {
        self.told.rate_bps() > 8 * SECOND / SLOWEST_BYTE
    }

    /// A new peer may have only the handshake to go by, and one sample can be wrong.
    pub fn shook_hands(&mut self) {
        self.long.owed = SAMPLES_OWED;
    }

    /// A peer that has timed so many frames seems to take the radio for far slower. Other peers' samples cannot help it.
    pub fn handle_underrated(&mut self, peers_samples: u8) {
        self.long.owed = self.long.owed.max((peers_samples < SAMPLES_OWED).into());
    }

    /// Whether to time the datagram that is about to go. Short ones say little until the rate is known.
    pub fn wants_mark(&mut self, bytes: usize, channel: &Channel, is_in_a_crowd: bool) -> bool {
        if self.knows_rate() { self.samples(bytes).wants(bytes, channel, is_in_a_crowd) } else { bytes >= LONG_BYTES }
    }

    /// Takes a pair that was timed at either end of a link, and returns the radio as it now seems.
    pub fn measure(&mut self, Pair { bytes, gap_us }: Pair) -> Channel {
        let excess = gap_us as f32 * 1000.0 - self.told.airtime(bytes.into()) as f32;
        if excess < (HIGHEST_PRICE + (Nanos::from(bytes) + Channel::FRAMING_BYTES) * SLOWEST_BYTE * 5 / 4) as f32 {
            self.samples(bytes.into()).add(bytes, excess);
        }
        let on_air = |bytes| bytes + Channel::FRAMING_BYTES as f64;
        let at_least_told = |(bytes, excess): (f64, f64)| (bytes, excess.max(0.0));
        let short = self.short.mode(self.frame_bytes, |(_, excess)| excess).map(at_least_told);
        let (short_bytes, floor) = short.unwrap_or_default();
        let per_byte = |(bytes, excess): (f64, f64)| (excess - floor) / (bytes - short_bytes);
        let (price, per_byte) = match (short, self.long.mode(self.frame_bytes, per_byte).map(at_least_told)) {
            (None, None) => (0.0, 0.0),
            (Some((bytes, excess)), None) | (None, Some((bytes, excess))) => {
                let price = excess.min(USUAL_PRICE as f64);
                (price, (excess - price) / on_air(bytes))
            }
            (Some(_), Some((bytes, excess))) => {
                let per_byte = per_byte((bytes, excess)).clamp(0.0, excess / on_air(bytes));
                (excess - per_byte * on_air(bytes), per_byte)
            }
        };
        let channel = self.told.slowed(price as Nanos, (per_byte.min(SLOWEST_BYTE as f64) * 1000.0) as u64);
        self.frame_bytes = channel.frame_bytes;
        channel
    }

    fn samples(&mut self, bytes: usize) -> &mut Samples {
        if bytes < LONG_BYTES { &mut self.short } else { &mut self.long }
    }
}

#[cfg(test)]
#[test]
fn a_radio_that_slows_down_is_followed() {
    let mut gauge = Gauge::new(RadioSpec::ip(1_000_000, 1200));
    let mut frame_after = |gap_us, count| (0..count).map(|_| gauge.measure(Pair { bytes: 1200, gap_us }).frame).last();
    assert_eq!(frame_after(9728, 40), Some(9_728_000));
    assert_eq!(frame_after(40_000, RUN - 1), Some(9_728_000));
    assert!(frame_after(40_000, 1).is_some_and(|frame| frame.abs_diff(40_000_000) < 10_000));
}
