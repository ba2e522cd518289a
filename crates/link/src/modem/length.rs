//! How long a meeting's frames may be. Some modems drop those over a length of their own, whatever the `mtu` says.

use super::wire::{BARE_BYTES, Body, Header};
use crate::MIN_MTU;

/// A frame with no more data than this is one that every radio takes.
const SHORT_LOAD_BYTES: usize = MIN_MTU - BARE_BYTES - Header::COUNTS_BYTES;
/// Frames are kept short after so many replies in a row have told only of lost long ones.
const MOST_FAILURES: u8 = 3;
/// Long ones are tried again after so many replies. A trial can cost a whole burst, so each that fails doubles that.
const TRIALS_APART: u16 = 32;
const MOST_DOUBLINGS: u8 = 4;

#[derive(Default)]
pub struct Length {
    failures: u8,
    until_trial: u16,
}

impl Length {
    pub fn limit(&self) -> Option<usize> {
        (self.until_trial > 0).then_some(MIN_MTU)
    }

    /// The most that a frame may hold beyond a bare one.
    pub fn room(&self) -> usize {
        self.limit().map_or(usize::MAX, |limit| limit - BARE_BYTES)
    }

    /// The most of a lane that a frame may hold in a burst.
    pub fn burst_room(&self) -> usize {
        self.room() - Header::COUNTS_BYTES - Body::BURST_EXTRA_BYTES
    }

    /// A reply has told of frames with data. These are the largest loads among those that arrived, and those that did not.
    pub fn settle(&mut self, arrived_bytes: usize, lost_bytes: usize) {
        self.until_trial = self.until_trial.saturating_sub(1);
        if arrived_bytes > SHORT_LOAD_BYTES {
            *self = Self::default();
        } else if lost_bytes > SHORT_LOAD_BYTES {
            self.failures = (MOST_FAILURES + MOST_DOUBLINGS).min(self.failures + 1);
            self.until_trial =
                self.failures.checked_sub(MOST_FAILURES).map_or(0, |doublings| TRIALS_APART << doublings);
        }
    }
}
