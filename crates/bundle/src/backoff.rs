//! Waits that double.

use core::time::Duration;

/// A schedule for trying again: each wait is twice the last, up to the longest.
///
/// It has no state, since each user has its own idea of which tries count and of when to start afresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    pub first: Duration,
    pub longest: Duration,
}

impl Backoff {
    pub const fn from_secs(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_secs(first), longest: Duration::from_secs(longest) }
    }

    pub const fn from_millis(first: u64, longest: u64) -> Self {
        Self { first: Duration::from_millis(first), longest: Duration::from_millis(longest) }
    }

    /// The first wait, doubled so many times.
    pub fn wait(self, doublings: impl Into<u32>) -> Duration {
        let factor = 1u32.checked_shl(doublings.into());
        factor.map_or(self.longest, |factor| self.first.saturating_mul(factor).min(self.longest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_double_up_to_the_longest_and_stay_there() {
        let waits_s = [0, 1, 2, 3, 31, 32, u32::MAX].map(|times| Backoff::from_secs(8, 40).wait(times).as_secs());
        assert_eq!(waits_s, [8, 16, 32, 40, 40, 40, 40]);
    }
}
