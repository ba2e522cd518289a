//! Pieces of which something holds only for a short while.

use std::time::Duration;

use embermesh_bundle::{Instant, Ranges};
use embermesh_wire::MOST_RANGES;

/// Pieces of which something was found to be true, and when.
#[derive(Debug, Default)]
pub struct DatedRanges {
    pub pieces: Ranges,
    pub at: Instant,
}

impl DatedRanges {
    /// Adds `pieces`. The set begins afresh once it is a `period` old.
    pub fn gather(&mut self, pieces: &Ranges, now: Instant, period: Duration) {
        if self.pieces.is_empty() || now >= self.at + period {
            *self = Self { pieces: Ranges::default(), at: now };
        }
        self.pieces.add(pieces);
    }
}

#[derive(Debug, Default)]
pub struct ExpiringRanges {
    pieces: Ranges,
    until: Instant,
}

impl ExpiringRanges {
    pub fn at(&self, now: Instant) -> Ranges {
        if now < self.until { self.pieces.clone() } else { Ranges::default() }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until || self.pieces.is_empty()
    }

    /// Adds pieces for `span`, and renews the rest if they still hold.
    pub fn add(&mut self, pieces: &Ranges, now: Instant, span: Duration) {
        if self.is_over(now) || self.is_in_scraps() {
            self.pieces = Ranges::default();
        }
        self.pieces.add(pieces);
        self.until = now + span;
    }

    pub fn subtract(&mut self, pieces: &Ranges) {
        self.pieces.subtract(pieces);
        if self.is_in_scraps() {
            self.pieces = Ranges::default();
        }
    }

    /// A neighbour must not be able to fill the memory with scraps.
    fn is_in_scraps(&self) -> bool {
        self.pieces.iter().len() > 4 * MOST_RANGES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_cannot_be_cut_without_end() {
        let mut set = ExpiringRanges::default();
        set.add(&(0..u64::MAX).into(), Instant::ZERO, Duration::from_secs(1));
        (0..10_000).step_by(2).for_each(|seq| set.subtract(&(seq..seq + 1).into()));
        assert!(set.at(Instant::ZERO).iter().len() <= 4 * MOST_RANGES);
    }
}
