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
/// In a crowd a pause lasts so many rounds, so that one frame to each neighbour takes a small part of the channel.
const CROWD_ROUNDS: u32 = 4;
const LONGEST_IN_A_CROWD: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(crate) struct Pause {
    length: Duration,
    /// When the present one ends, or the last one did.
    ends_at: Instant,
    is_running: bool,
    /// The node is short of air, and its pauses are as long as they can be.
    pub is_congested: bool,
}

impl Pause {
    /// Begins one, unless one is running.
    pub fn begin(&mut self, now: Instant, crowd_round: Duration) {
        if !std::mem::replace(&mut self.is_running, true) {
            let lulls = ((now - self.ends_at).as_secs() / LULL.as_secs()).min(16);
            self.length = (2 * self.length / (1 << lulls)).clamp(SHORTEST, LONGEST);
            let least = if self.is_congested { LONGEST_IN_A_CROWD } else { crowd_round * CROWD_ROUNDS };
            self.ends_at = now + self.length.max(least).min(LONGEST_IN_A_CROWD);
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.is_running.then_some(self.ends_at)
    }

    /// Returns whether a pause has just ended.
    pub fn end(&mut self, now: Instant) -> bool {
        self.ends_at <= now && std::mem::take(&mut self.is_running)
    }
}
