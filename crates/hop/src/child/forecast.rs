//! When a child will next have something to send, and how much. Most sensors read at a fixed period, with other records
//! now and then in between.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::Instant;

use crate::timing::steps_in;

const REMEMBERED: usize = 8;
/// Wakes that are no further apart count as one, and a period may vary by as much.
const TOLERANCE: Duration = Duration::from_millis(300);
/// A turn that comes a little late loses that much, and one that comes too soon is lost.
const MARGIN: Duration = Duration::from_millis(60);

#[derive(Default)]
pub struct Forecast {
    /// The latest first, in both.
    wakes: VecDeque<Instant>,
    sizes: VecDeque<usize>,
    began_at: Instant,
}

impl Forecast {
    pub fn new(now: Instant) -> Self {
        Self { began_at: now, ..Self::default() }
    }

    pub fn handle_pulled(&mut self, bytes: usize, now: Instant) {
        match self.wakes.front().zip(self.sizes.front_mut()) {
            _ if bytes == 0 => {}
            Some((last, size)) if now - *last <= TOLERANCE => *size += bytes,
            _ => {
                self.wakes.push_front(now);
                self.sizes.push_front(bytes);
                self.wakes.truncate(REMEMBERED);
                self.sizes.truncate(REMEMBERED);
            }
        }
    }

    /// Whether it has seen too few wakes to have found a beat.
    pub fn is_new(&self) -> bool {
        self.wakes.len() <= 3
    }

    /// Enough for most. A turn that is too short needs another, and one that is too long wastes only the difference.
    pub fn bytes(&self) -> usize {
        let mut sizes = Vec::from_iter(self.sizes.iter().copied());
        sizes.sort_unstable();
        let usual = sizes.get(sizes.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        sizes.into_iter().rfind(|size| *size <= usual + usual / 4).unwrap_or(0)
    }

    /// What the beats within a span will bring.
    pub fn bytes_within(&self, now: Instant, span: Duration) -> usize {
        let beats = self.beat(now).and_then(|(at, period)| Some(1 + steps_in(span.checked_sub(at - now)?, period)));
        self.bytes() * beats.unwrap_or(0).min(REMEMBERED as u32) as usize
    }

    pub fn next_beat(&self, now: Instant) -> Option<Instant> {
        self.beat(now).map(|(at, _)| at)
    }

    /// The next beat of the shortest period that three wakes have kept, unless two beats have since gone by without one.
    fn beat(&self, now: Instant) -> Option<(Instant, Duration)> {
        let is_wake = |at: Instant| self.wakes.iter().any(|wake| (*wake - at).max(at - *wake) <= TOLERANCE);
        let pairs = self.wakes.iter().flat_map(|&first| self.wakes.iter().map(move |&second| (first, second)));
        let beats = pairs.filter(|(first, second)| first < second).filter_map(|(first, second)| {
            let (period, third) = (second - first, second + (second - first));
            let gone = steps_in(now - third, period);
            (gone < 2 && is_wake(third)).then(|| (period, third + period * (gone + 1) + MARGIN + period / 1000))
        });
        beats.min().map(|(period, at)| (at, period))
    }

    /// The usual time between wakes, or the time since the last if that is longer.
    pub fn lull(&self, now: Instant) -> Duration {
        let (Some(&last), Some(&first)) = (self.wakes.front(), self.wakes.back()) else { return now - self.began_at };
        ((last - first) / self.wakes.len() as u32).max(now - last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next_beat(wakes_s: &[u64], now_s: u64) -> Option<u64> {
        let (mut forecast, at) = (Forecast::default(), |seconds| Instant::ZERO + Duration::from_secs(seconds));
        wakes_s.iter().for_each(|&wake| forecast.handle_pulled(40, at(wake)));
        forecast.next_beat(at(now_s)).map(|beat| beat.as_millis() / 1000)
    }

    #[test]
    fn a_period_is_found_among_other_wakes_and_dropped_when_it_stops() {
        assert_eq!(next_beat(&[10, 40], 41), None);
        assert_eq!(next_beat(&[10, 40, 47, 70, 73], 74), Some(100));
        assert_eq!(next_beat(&[10, 40, 70], 101), Some(130));
        assert_eq!(next_beat(&[10, 40, 70], 131), None);
    }

    /// It would otherwise book a turn every few seconds for ever.
    #[test]
    fn a_meeting_that_has_never_had_a_record_is_in_a_lull() {
        let [began_at, now] = [10, 100].map(|seconds| Instant::ZERO + Duration::from_secs(seconds));
        assert_eq!(Forecast::new(began_at).lull(now), Duration::from_secs(90));
    }

    #[test]
    fn one_long_record_does_not_lengthen_the_bookings() {
        let mut forecast = Forecast::default();
        for (bytes, second) in [40, 38, 200, 44, 41].into_iter().zip(0..) {
            forecast.handle_pulled(bytes, Instant::from_micros(second * 1_000_000));
        }
        assert_eq!(forecast.bytes(), 44);
    }
}
