//! Whether a relay's radio favours taking a backlog in, or passing it on.

use crate::channel::{MILLISECOND, Nanos};

/// A relay fills up to this much airtime of records, to have something to send while its supply is cut.
const STOCK: Nanos = 1800 * MILLISECOND;
/// The phase turns this far either side of the stock. Each spell is then long enough for neighbours to fall into step.
const SWING: Nanos = 500 * MILLISECOND;
/// Not all that comes in is for passing on, so the count of it stops here.
const MOST_INTAKE: Nanos = 8000 * MILLISECOND;

#[derive(Default)]
pub struct RelayPhase {
    /// Data received less data passed on.
    intake: Nanos,
    is_draining: bool,
}

impl RelayPhase {
    /// Whether sending comes first.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn holds_more_than(&self, airtime: Nanos) -> bool {
        self.intake > airtime
    }

    pub fn took_in(&mut self, airtime: Nanos) {
        self.intake = (self.intake + airtime).min(MOST_INTAKE);
        self.is_draining |= self.intake > STOCK + SWING;
    }

    pub fn passed_on(&mut self, airtime: Nanos) {
        self.intake = self.intake.saturating_sub(airtime);
        self.is_draining &= self.intake > STOCK - SWING;
    }
}
