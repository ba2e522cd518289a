//! How long a meeting's frames may be. Some modems drop those over a length of their own, whatever the `mtu` says.

use super::wire::{BARE_BYTES, Body, Header};
use crate::MIN_MTU;

/// A frame with no more data than this is one that every radio takes.
const SHORT_LOAD_BYTES: usize = MIN_MTU - BARE_BYTES - Header::COUNTS_BYTES;
/// Frames are kept short after so many replies in a row have told only of lost long ones.
const MOST_FAILURES: u8 = 3;
/// Or once so many are missing. A few bursts of which nothing arrives would use up the meeting's frame numbers.
const MOST_MISSING: u8 = 8;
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

    /// A frame has come from the peer. These are the loads of the frames that it acknowledges, and of the others on air.
    pub fn settle(&mut self, arrived: &[usize], missing: &[usize]) {
        let long = |loads: &[usize]| loads.iter().filter(|&&bytes| bytes > SHORT_LOAD_BYTES).count() as u8;
        if long(arrived) > 0 {
            *self = Self::default();
        } else if self.until_trial > 0 {
            self.until_trial -= u16::from(!arrived.is_empty());
        } else if long(missing) > 0 {
            self.failures = self.failures.saturating_add(1);
            if self.failures >= MOST_FAILURES || long(missing) >= MOST_MISSING {
                self.until_trial = TRIALS_APART << self.failures.saturating_sub(MOST_FAILURES).min(MOST_DOUBLINGS);
            }
        }
    }
}
