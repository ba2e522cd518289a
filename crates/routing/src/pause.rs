//! How long a node gathers lesser news of routes before it tells its neighbours.
//!
//! As in Trickle (RFC 6206), the pause doubles while news keeps coming, and shrinks in a lull. So a settled mesh hears of
//! a change at once, and one that churns or is overloaded sends no more for it.

use std::time::Duration;

use embermesh_bundle::Instant;

const SHORTEST: Duration = Duration::from_millis(100);
const LONGEST: Duration = Duration::from_secs(4);
/// Each lull of this length halves the next pause.
const LULL: Duration = Duration::from_secs(5);

/// What the node's budget for talk allows toward one neighbour.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// The least time between two records of lesser news.
    pub lesser: Duration,
    /// The same for news of sensors that a message may be waiting for.
    pub pressing: Duration,
    /// No lookup goes before then.
    pub lookups_at: Instant,
    /// There is never air for news of other sensors.
    pub is_narrow: bool,
    /// The neighbour may take the link for a wide one all the same, so it must be told that there are more sensors.
    pub may_seem_wide: bool,
    /// Records can wait for seconds there, so an answer may be long out of date. Its link is priced by how faint it is, in whole hops.
    pub is_modem: bool,
}

impl Pace {
    pub(crate) fn tells_of_stand_in(self) -> bool {
        !self.is_narrow || self.may_seem_wide
    }
}

/// How much it matters that a record goes at once. On a contested channel the others wait for a frame to share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Haste {
    AtOnce,
    /// A message may be waiting for it.
    Awaited,
    Routine,
    Lesser,
}

impl Haste {
    /// How long it waits there.
    pub fn patience(self) -> Duration {
        Duration::from_millis(match self {
            Self::AtOnce => 0,
            Self::Awaited => 200,
            Self::Routine => 1200,
            Self::Lesser => 3000,
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Pause {
    length: Duration,
    /// When the present one ends, or the last one did.
    ends_at: Instant,
}

impl Pause {
    /// Begins one, unless one is running. Returns when it ends.
    pub fn begin(&mut self, now: Instant) -> Instant {
        if self.ends_at <= now {
            let lulls = ((now - self.ends_at).as_secs() / LULL.as_secs()).min(16);
            self.length = (2 * self.length / (1 << lulls)).clamp(SHORTEST, LONGEST);
            self.ends_at = now + self.length;
        }
        self.ends_at
    }
}
