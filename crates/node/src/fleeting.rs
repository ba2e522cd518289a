//! Pieces of which something holds only for a short while.

use std::time::Duration;

use embermesh_bundle::{Instant, Ranges};

use crate::wire::MOST_RANGES;

#[derive(Debug, Default)]
pub struct Fleeting {
    pieces: Ranges,
    until: Instant,
}

impl Fleeting {
    pub fn at(&self, now: Instant) -> Ranges {
        if now < self.until { self.pieces.clone() } else { Ranges::default() }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        now >= self.until || self.pieces.is_empty()
    }

    /// Adds pieces for `span`, and renews the rest if they still hold.
    pub fn add(&mut self, pieces: &Ranges, now: Instant, span: Duration) {
        // A neighbour must not be able to fill the memory with scraps.
        if self.is_over(now) || self.pieces.iter().len() > 4 * MOST_RANGES {
            self.pieces = Ranges::default();
        }
        self.pieces.add(pieces);
        self.until = now + span;
    }

    pub fn subtract(&mut self, pieces: &Ranges) {
        self.pieces.subtract(pieces);
    }
}
