//! The numbers that this start has given out in one flow, and which of them have been used.
//!
//! A booked number that is still unused holds the flow's floor down, or its destination would take the message for
//! one that is long over. Each is also a hole in that destination's ledger until the floor passes it. So a booking
//! that later messages have passed *lapses* in the end, and the number of holes is bounded.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, Ranges, Seq};

pub(super) const LAPSES_AFTER: Duration = Duration::from_secs(3600);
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
    /// The numbers from `next` up to this are passed over.
    resumes_at: Seq,
    unused: Ranges,
    refused: Ranges,
    lapsed: Ranges,
    /// Those of `lapsed` that were passed over, and never booked.
    skipped: Ranges,
    newly_lapsed: Ranges,
    forgotten_below: Seq,
    /// When the bookings below each number may lapse, soonest first.
    lapse_times: VecDeque<(Instant, Seq)>,
    may_lapse_below: Seq,
}

impl Numbering {
    pub fn next(&self) -> Seq {
        self.next.max(self.resumes_at)
    }

    /// No number below `seq` is given from now on.
    pub fn skip_to(&mut self, seq: Seq) {
        self.resumes_at = self.resumes_at.max(seq);
    }

    /// The numbers that are passed over are a hole, as those of a lapsed booking are.
    fn resume(&mut self) {
        self.lapsed.insert(self.next..self.next());
        self.skipped.insert(self.next..self.next());
        self.next = self.next();
        self.forget_old_holes();
    }

    pub fn has_booked(&self) -> bool {
        self.may_lapse_below > 0 || !self.lapse_times.is_empty()
    }

    /// The lowest number that a message may still be given.
    pub fn lowest_open(&self) -> Seq {
        self.unused.first().unwrap_or(self.next())
    }

    /// The unused numbers, and the next.
    pub fn open(&self) -> Ranges {
        self.unused.union(&(self.next()..self.next() + 1).into())
    }

    pub fn standing(&self, pieces: Range<Seq>) -> BookingState {
        let seq = pieces.start;
        match seq {
            _ if pieces.end > self.next => BookingState::NeverGiven,
            _ if self.unused.covers(pieces) => BookingState::Unused,
            _ if self.unused.contains(seq) => BookingState::NeverGiven,
            _ if self.lapsed.contains(seq) => BookingState::Lapsed,
            _ if seq < self.forgotten_below => BookingState::Forgotten,
            _ => BookingState::Used,
        }
    }

    /// Whether one more hole is allowed, beside those that the flow's `floor` has still to pass.
    pub fn may_book(&self, floor: Seq) -> bool {
        let lapsed = self.lapsed.without(&self.skipped);
        self.unused.iter().len() + lapsed.iter().rev().take_while(|hole| hole.end > floor).count() < MOST_HOLES
    }

    /// Lapses the old bookings. If there are too many holes, so do those under which a message was refused.
    pub fn lapse_in_the_way(&mut self, floor: Seq, now: Instant) {
        self.lapse_old(now);
        if !self.may_book(floor) {
            let refused = std::mem::take(&mut self.refused);
            self.lapse(&refused);
        }
    }

    pub fn note_refused(&mut self, pieces: Range<Seq>) {
        self.refused.insert(pieces);
        self.refused = self.refused.intersection(&self.unused);
    }

    pub fn take_newly_lapsed(&mut self) -> Ranges {
        std::mem::take(&mut self.newly_lapsed)
    }

    pub fn book(&mut self, pieces: u64, now: Instant) -> Seq {
        self.resume();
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
        if pieces.start == self.next() {
            self.resume();
        }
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
            self.lapse(&(0..seq).into());
        }
    }

    fn lapse(&mut self, pieces: &Ranges) {
        let lapsed = self.unused.extract(pieces);
        self.newly_lapsed.add(&lapsed);
        self.lapsed.add(&lapsed);
        self.forget_old_holes();
    }

    fn forget_old_holes(&mut self) {
        let excess = self.lapsed.iter().len().saturating_sub(MOST_LAPSED_REMEMBERED);
        let forgotten = self.lapsed.split_lowest(excess).last();
        self.forgotten_below = self.forgotten_below.max(forgotten.map_or(0, |last| last + 1));
        self.skipped.remove(0..self.forgotten_below);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_that_were_passed_over_bar_no_booking() {
        let mut numbering = Numbering::default();
        for _ in 0..4 * MOST_HOLES {
            assert!(numbering.may_book(0));
            let seq = numbering.book(1, Instant::ZERO);
            numbering.take(seq..seq + 1, Instant::ZERO);
            numbering.skip_to(seq + 5);
        }
    }

    #[test]
    fn a_booking_that_is_stretched_over_other_numbers_was_never_given() {
        let mut numbering = Numbering::default();
        let [first, used, last] = [(); 3].map(|()| numbering.book(1, Instant::ZERO));
        numbering.take(used..used + 1, Instant::ZERO);
        for seq in [first, last] {
            assert_eq!(numbering.standing(seq..seq + 1), BookingState::Unused);
            assert_eq!(numbering.standing(seq..seq + 2), BookingState::NeverGiven);
        }
    }
}
