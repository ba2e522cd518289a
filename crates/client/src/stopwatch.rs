//! Time that goes on while the machine is suspended, as a task's lifetime does and an `Instant` does not.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// It follows tokio's clock too, which a test can set ahead.
#[derive(Clone, Copy)]
pub(crate) struct Stopwatch(Duration, Instant);

impl Stopwatch {
    pub fn start() -> Self {
        Self(since_boot(), Instant::now())
    }

    pub fn elapsed(self) -> Duration {
        (since_boot() - self.0).max(self.1.elapsed())
    }
}

fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}
