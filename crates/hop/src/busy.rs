//! How busy a radio has lately been. It is promised to be so for no more than 90% of any 10 s.

use core::time::Duration;

use embermesh_bundle::Instant;

const STEP_US: u64 = 125_000;
const STEPS: usize = 80;
/// The rest of the 90% is for the step that is partly forgotten.
const MOST_US: u64 = 9_000_000 - STEP_US;
/// Airtime is *known* if it was sent or heard, and *feared* if it may have been lost or have collided.
const KNOWN: usize = 0;
const FEARED: usize = 1;

/// The microseconds of airtime in each of the last steps of time.
pub struct Busy {
    steps: [[u32; 2]; STEPS],
    total: u32,
    last: u64,
    /// Datagrams that overlap count once.
    until_us: u64,
    /// What the last one has added.
    latest_us: u32,
}

impl Default for Busy {
    fn default() -> Self {
        Self { steps: [[0; 2]; STEPS], total: 0, last: 0, until_us: 0, latest_us: 0 }
    }
}

impl Busy {
    /// Counts a datagram that has been heard or sent, and that `ends` then.
    pub fn count(&mut self, ends: Instant, airtime: Duration) {
        self.add(ends, airtime, KNOWN);
    }

    /// Counts a silence that may have been a datagram.
    pub fn fear_loss(&mut self, ends: Instant, silence: Duration) {
        self.add(ends, silence, FEARED);
    }

    fn add(&mut self, ends: Instant, airtime: Duration, kind: usize) {
        let end = ends.as_micros();
        let mut from = end.saturating_sub(airtime.as_micros() as u64).max(self.until_us);
        self.latest_us = end.saturating_sub(from) as u32;
        while from < end {
            let step = from / STEP_US;
            for stale in (self.last + 1..=step).take(STEPS) {
                self.total -= core::mem::take(&mut self.steps[stale as usize % STEPS]).iter().sum::<u32>();
            }
            let until = end.min((step + 1) * STEP_US);
            self.steps[step as usize % STEPS][kind] += (until - from) as u32;
            self.total += (until - from) as u32;
            (self.last, self.until_us, from) = (step, until, until);
        }
    }

    /// When the last datagram ended.
    pub fn until(&self) -> Instant {
        Instant::from_micros(self.until_us)
    }

    /// The last datagram stands for so many `others` like it, which have collided.
    pub fn fear_collisions(&mut self, others: u32) {
        let feared = others * core::mem::take(&mut self.latest_us);
        self.steps[self.last as usize % STEPS][FEARED] += feared;
        self.total += feared;
    }

    /// When so much airtime may begin. What is feared counts only if the caller says how much more is `feared` by now.
    pub fn has_room_at(&self, airtime: Duration, feared: Option<Duration>) -> Instant {
        let mut total = (airtime + feared.unwrap_or_default()).as_micros() as u64;
        if total + u64::from(self.total) <= MOST_US {
            return Instant::ZERO;
        }
        let first = (self.last + 1).saturating_sub(STEPS as u64);
        let too_old = (first..=self.last).rev().find(|step| {
            let airtimes = self.steps[*step as usize % STEPS];
            total += u64::from(airtimes[KNOWN] + feared.map_or(0, |_| airtimes[FEARED]));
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
            now = now.max(busy.has_room_at(frame, None)) + frame;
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
