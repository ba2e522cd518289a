//! How busy a radio has lately been. It is promised to be so for no more than 90% of any 10 s.

use core::time::Duration;

use embermesh_bundle::Instant;

const STEP_US: u64 = 125_000;
const STEPS: usize = 80;
/// The rest of the 90% is for the step that is partly forgotten.
const MOST_US: u64 = 9_000_000 - STEP_US;

/// The microseconds of airtime in each of the last steps of time.
pub struct Busy {
    steps: [u32; STEPS],
    total: u32,
    last: u64,
    /// Datagrams that overlap count once.
    until_us: u64,
}

impl Default for Busy {
    fn default() -> Self {
        Self { steps: [0; STEPS], total: 0, last: 0, until_us: 0 }
    }
}

impl Busy {
    /// Counts a datagram that has been heard or sent, and that `ends` then.
    pub fn count(&mut self, ends: Instant, airtime: Duration) {
        let end = ends.as_micros();
        let mut from = end.saturating_sub(airtime.as_micros() as u64).max(self.until_us);
        while from < end {
            let step = from / STEP_US;
            for stale in (self.last + 1..=step).take(STEPS) {
                self.total -= core::mem::take(&mut self.steps[stale as usize % STEPS]);
            }
            let until = end.min((step + 1) * STEP_US);
            self.steps[step as usize % STEPS] += (until - from) as u32;
            self.total += (until - from) as u32;
            (self.last, self.until_us, from) = (step, until, until);
        }
    }

    /// When a datagram of this airtime may begin, if so much has been `unheard`.
    pub fn has_room_at(&self, airtime: Duration, unheard: Duration) -> Instant {
        let mut total = (airtime + unheard).as_micros() as u64;
        if total + u64::from(self.total) <= MOST_US {
            return Instant::ZERO;
        }
        let first = (self.last + 1).saturating_sub(STEPS as u64);
        let too_old = (first..=self.last).rev().find(|step| {
            total += u64::from(self.steps[*step as usize % STEPS]);
            total > MOST_US
        });
        too_old.map_or(Instant::ZERO, |step| {
            Instant::from_micros(((step + STEPS as u64) * STEP_US).saturating_sub(airtime.as_micros() as u64))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_that_heeds_it_is_busy_for_nearly_nine_tenths_of_any_ten_seconds() {
        let (mut busy, mut now, frame) = (Busy::default(), Instant::ZERO, Duration::from_millis(390));
        let ends = [(); 200].map(|()| {
            now = now.max(busy.has_room_at(frame, Duration::ZERO)) + frame;
            busy.count(now, frame);
            now.as_micros()
        });
        let within = |from: u64| -> u64 {
            ends.iter().map(|end| (*end).min(from + 10_000_000).saturating_sub((end - 390_000).max(from))).sum()
        };
        assert!((0..700).all(|tenth| within(100_000 * tenth) <= 9_000_000));
        assert!(now < Instant::from_micros(200 * 390_000 * 100 / 86));
    }
}
