//! How much the modems' delay varies in fact.
//!
//! No data sheet gives that, and a host that is short of processors adds to it. A child uses its turn at an exact time or
//! not at all, so the first frame of each round shows it.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_hop::timing::{LAG, Timing};

const SAMPLES: usize = 24;
const LEAST_SAMPLES: usize = 8;

#[derive(Default)]
pub struct Jitter {
    /// The latest first.
    round_trips: VecDeque<Duration>,
    stated: Option<Duration>,
    /// Zero, unless it is clearly more than the settings say.
    pub measured: Duration,
}

impl Jitter {
    /// Takes the time from a call to its first frame, airtime apart.
    pub fn handle_round_trip(&mut self, time: Duration, timing: &mut Timing) {
        let stated = *self.stated.get_or_insert(timing.jitter);
        self.round_trips.truncate(SAMPLES - 1);
        self.round_trips.push_front(time);
        let (count, mut sorted) = (self.round_trips.len(), Vec::from(self.round_trips.clone()));
        sorted.sort_unstable();
        let (lower, upper) = (sorted[count / 4], sorted[count * 3 / 4]);
        // The sum of two even delays has its quartiles at 0.7 and 1.3 times their jitter. A busy channel raises only the upper
        // one, and a far link raises both alike.
        let is_clear = count >= LEAST_SAMPLES && lower > 2 * (stated + LAG);
        self.measured = if is_clear { (lower * 10 / 7).min((upper - lower) * 10 / 6) } else { Duration::ZERO };
        timing.jitter = stated.max(self.measured);
    }
}
