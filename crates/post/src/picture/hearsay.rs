//! The readings that other posts have told of, on their way to the archive.

use super::nodes::Heard;

/// Twice what a replaced post is told at once in a fleet of ten times the usual size.
const MOST_WAITING: usize = 80_000;

#[derive(Default)]
pub struct Hearsay(Vec<Heard>);

impl Hearsay {
    pub fn add(&mut self, reading: &Heard) {
        self.0.extend((self.0.len() < MOST_WAITING).then(|| reading.clone()));
    }

    pub fn take(&mut self) -> Vec<Heard> {
        std::mem::take(&mut self.0)
    }
}
