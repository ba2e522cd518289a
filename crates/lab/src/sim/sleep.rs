//! A simulated machine's sleep, and the drift of its clock.

use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_radio::Profile;
use embermesh_workload::{Node, Workload};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxBuildHasher;

/// In this time a machine is neither asleep nor able to do anything.
const WAKING: Duration = Duration::from_millis(50);
const BILLION: i128 = 1_000_000_000;
const MOST_DRIFT_PPB: i64 = 40_000;

/// A clock that runs fast or slow by so many parts in a billion. Only a workload with sleep has any that do.
#[derive(Clone, Copy, Default)]
pub struct Drift(i64);

impl Drift {
    pub fn of(workload: &Workload, node: NodeId) -> Self {
        let mut dice = SmallRng::seed_from_u64(FxBuildHasher.hash_one((workload.seed, node)));
        Self(workload.wake_every_s.map_or(0, |_| dice.random_range(-MOST_DRIFT_PPB..=MOST_DRIFT_PPB)))
    }

    /// What the clock counts in this much true time.
    pub fn count(self, span: Duration) -> Duration {
        match self.0 {
            0 => span,
            ppb => Duration::from_micros((span.as_micros() as i128 * (BILLION + i128::from(ppb)) / BILLION) as u64),
        }
    }

    /// The true time in which it has counted so much.
    pub fn time_to_count(self, span: Duration) -> Duration {
        match self.0 {
            0 => span,
            ppb => {
                let micros = (span.as_micros() * BILLION as u128).div_ceil((BILLION + i128::from(ppb)) as u128);
                Duration::from_micros(micros.try_into().unwrap_or(u64::MAX))
            }
        }
    }
}

/// One sleep, and the waking that follows it.
#[derive(Clone, Copy)]
pub struct Nap {
    from: Instant,
    pub running_at: Instant,
}

impl Nap {
    /// `None` if the waking would take all the time.
    pub fn new(from: Instant, running_at: Instant) -> Option<Self> {
        (from + WAKING < running_at).then_some(Self { from, running_at })
    }

    pub fn interrupt(&mut self, now: Instant) {
        self.running_at = self.running_at.min(now + WAKING);
    }

    /// When it has been asleep, up to `now`.
    pub fn asleep(self, now: Instant) -> Range<Instant> {
        self.from..now.min(self.from + (self.running_at - self.from).saturating_sub(WAKING))
    }
}

/// A machine's radios, which hear only the datagrams that begin while it runs.
pub struct Ears {
    radios: Vec<Profile>,
    pub open_since: Option<Instant>,
}

impl Ears {
    pub fn of(workload: &Workload, node: &Node) -> Self {
        let radios = node.radios.iter().map(|&channel| crate::airspace::profile(&workload.radios[channel]));
        Self { radios: radios.collect(), open_since: None }
    }

    pub fn have_heard(&self, radio: usize, bytes: usize, lands_at: Instant) -> bool {
        let radio = &self.radios[radio];
        self.open_since.is_none_or(|since| since + radio.airtime(bytes) + radio.delay <= lands_at)
    }
}
