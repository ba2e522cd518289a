//! Converts between the machine's monotonic clock and the time that code free of I/O is given.

use std::time::Instant;

use embermesh_bundle::Instant as ModelTime;

#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
}

impl From<Instant> for Clock {
    fn from(origin: Instant) -> Self {
        Self { origin }
    }
}

impl Clock {
    pub fn now(self) -> ModelTime {
        self.at(Instant::now())
    }

    pub fn at(self, real: Instant) -> ModelTime {
        ModelTime::ZERO + real.saturating_duration_since(self.origin)
    }

    pub fn real(self, at: ModelTime) -> Instant {
        self.origin + (at - ModelTime::ZERO)
    }
}
