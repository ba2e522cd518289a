//! The numbers that this start has given out in one flow, and which of them have been used.
//!
//! A booked number that is still unused holds the flow's floor down, or its destination would take the message for
//! one that is long over. Each is also a hole in that destination's ledger until the floor passes it. So a booking
//! that later messages have passed *lapses* in the end, and the number of holes is bounded.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, Ranges, Seq};

const LAPSES_AFTER: Duration = Duration::from_secs(3600);
/// Bookings that are made within this of one another lapse together.
const LAPSE_STEP: Duration = Duration::from_secs(60);
/// Well within what the ledger of the smallest store takes.
const MOST_HOLES: usize = 256;
const MOST_LAPSED_REMEMBERED: usize = 2 * MOST_HOLES;

/// What has become of a booked number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookingState {
    Unused,
    Used,
    /// It was never used, and no longer can be.
    Lapsed,
    /// It may have been used or not.
    Forgotten,
    NeverGiven,
}

#[derive(Debug, Default)]
pub struct Numbering {
    next: Seq,
    unused: Ranges,
    lapsed: Ranges,
    forgotten_below: Seq,
    /// When the bookings below each number may lapse, soonest first.
    lapse_times: VecDeque<(Instant, Seq)>,
    may_lapse_below: Seq,
}

impl Numbering {
    pub fn next(&self) -> Seq {
        self.next
    }

    /// The lowest number that a message may still be given.
    pub fn lowest_open(&self) -> Seq {
        self.unused.first().unwrap_or(self.next)
    }

    pub fn standing(&self, seq: Seq) -> BookingState {
        match seq {
            _ if seq >= self.next => BookingState::NeverGiven,
            _ if self.unused.contains(seq) => BookingState::Unused,
            _ if self.lapsed.contains(seq) => BookingState::Lapsed,
            _ if seq < self.forgotten_below => BookingState::Forgotten,
            _ => BookingState::Used,
        }
    }

    /// Whether one more hole is allowed, beside those that the flow's `floor` has still to pass.
    pub fn may_book(&mut self, floor: Seq, now: Instant) -> bool {
        self.lapse_old(now);
        self.unused.iter().len() + self.lapsed.iter().rev().take_while(|hole| hole.end > floor).count() < MOST_HOLES
    }

    pub fn book(&mut self, pieces: u64, now: Instant) -> Seq {
        let first = self.next;
        self.next += pieces;
        self.unused.insert(first..self.next);
        match self.lapse_times.back_mut().filter(|(at, _)| *at >= now + LAPSES_AFTER) {
            Some((_, below)) => *below = self.next,
            None => self.lapse_times.push_back((now + LAPSES_AFTER + LAPSE_STEP, self.next)),
        }
        first
    }

    /// Gives a message the numbers from `first`, which are either booked for it or the next.
    pub fn take(&mut self, pieces: Range<Seq>, now: Instant) {
        assert!(pieces.start == self.next || self.unused.covers(pieces.clone()), "a number is used once");
        self.next = self.next.max(pieces.end);
        self.unused.remove(pieces);
        self.lapse_old(now);
    }

    /// The message that took these booked numbers was not accepted after all.
    pub fn give_back(&mut self, pieces: Range<Seq>) {
        self.unused.insert(pieces);
    }

    pub fn lapse_below(&mut self, seq: Seq) {
        if self.lowest_open() < seq {
            self.lapsed.add(&self.unused.extract(&(0..seq).into()));
            let excess = self.lapsed.iter().len().saturating_sub(MOST_LAPSED_REMEMBERED);
            let forgotten = self.lapsed.split_lowest(excess).last();
            self.forgotten_below = self.forgotten_below.max(forgotten.map_or(0, |last| last + 1));
        }
    }

    /// Those above every used number are in nobody's way, and stay.
    fn lapse_old(&mut self, now: Instant) {
        while let Some((_, below)) = self.lapse_times.pop_front_if(|(at, _)| *at <= now) {
            self.may_lapse_below = below;
        }
        let topmost = self.unused.iter().next_back().filter(|last| last.end == self.next);
        self.lapse_below(self.may_lapse_below.min(topmost.map_or(self.next, |last| last.start)));
    }
}
