//! A node's starts, and what is known of the time that it spent switched off before each.
//!
//! Times off are kept as running totals since the first start. A wrong clock in one start then cancels out of every
//! span that only passes through that start.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use embermesh_bundle::{wire_enum, wire_struct};
use smallvec::{SmallVec, smallvec};

use crate::TOLERANCE_MS;
use crate::merged::{MergedStarts, Total};

pub(super) const MOST_STARTS: usize = 40;
/// Their totals then share one note.
const MERGED_AT_ONCE: usize = 8;
/// So many brief starts in a row are a habit.
const BRIEF_STARTS: usize = 4;
/// The `latest_ms` of a start in which no clock gave a possible time. Later starts bound it.
pub(super) const UNBOUNDED: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Basis {
    /// A second clock has agreed.
    #[default]
    Confirmed,
    /// It waits for a second clock.
    Guessed,
    /// The date was settled, and says nothing of the time off.
    Unknown,
    /// Later starts have been timed without it. The date that was confirmed before it still waits for a second clock.
    Postponed,
}
wire_enum!(Basis { 0 => Confirmed, 1 => Guessed, 2 => Unknown, 3 => Postponed });

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Start {
    /// The steady time at which it began.
    pub at: u64,
    /// Time off through which some monotonic clock ran: before this start, and before any others up to `proven_to`.
    pub proven_ms: u64,
    pub proven_to: u64,
    /// Bounds on the total time off up to this start, by wall clocks.
    pub earliest_ms: u64,
    pub latest_ms: u64,
    /// The part of the time off before this start that one clock counts and another does not.
    pub disputed_ms: u64,
    pub basis: Basis,
}
wire_struct!(Start { at, proven_ms, proven_to, earliest_ms, latest_ms, disputed_ms, basis });

impl Start {
    fn is_postponed(&self) -> bool {
        self.basis == Basis::Postponed
    }
}

/// The time off between two moments, from the surest figure to the most cautious.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct TimeOff {
    /// It rests on no wall clock, so it alone may delete.
    pub proven_ms: u64,
    /// Two clocks have agreed on at least this.
    pub agreed_ms: u64,
    /// No clock that has been heard says less.
    pub likely_ms: u64,
    pub most_ms: u64,
    /// So much of the most may have passed before the span began.
    pub unplaced_ms: u64,
    pub is_guessed: bool,
}

/// In order. The last is the present one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Starts {
    first: Start,
    later: Vec<Start>,
}
wire_struct!(Starts { first, later });

impl Starts {
    pub fn new(later: Vec<Start>) -> Self {
        Self { first: Start::default(), later }
    }

    pub(super) fn present(&self) -> &Start {
        self.get(self.later.len())
    }

    /// The start in which steady time `at` fell.
    pub(super) fn holding(&self, at: u64) -> &Start {
        self.get(self.index_of(at))
    }

    /// Whether each of the last few starts ended within `ms`, with its guess unconfirmed.
    pub(super) fn last_were_brief(&self, ms: u64) -> bool {
        let is_brief = |pair: &&[Start]| pair[0].basis == Basis::Guessed && pair[1].at - pair[0].at < ms;
        self.later.windows(2).rev().take(BRIEF_STARTS).filter(is_brief).count() == BRIEF_STARTS
    }

    /// The least that the present total can be, if the start before had it right.
    pub(super) fn floor_ms(&self) -> u64 {
        self.get(self.later.len().saturating_sub(1)).earliest_ms.saturating_add(self.present().proven_ms)
    }

    /// The same, if only confirmed starts are believed.
    pub(super) fn confirmed_floor_ms(&self) -> u64 {
        let settled = self.settled_up_to(self.later.len());
        self.get(settled).earliest_ms.saturating_add(proven_ms(&self.later[settled..]))
    }

    /// Returns each two starts that it has made one, as they were.
    pub(super) fn begin(&mut self, at: u64, precious: &BTreeSet<u64>) -> Vec<[Total; 2]> {
        let merges = if self.later.len() >= MOST_STARTS { MERGED_AT_ONCE } else { 0 };
        let merged = (0..merges).filter_map(|_| self.merge_two(at, precious)).collect();
        let earliest_ms = self.present().earliest_ms;
        self.later.push(Start { at, earliest_ms, latest_ms: earliest_ms, basis: Basis::Guessed, ..Start::default() });
        merged
    }

    /// Takes the present total to lie between two readings, until a second clock settles it.
    pub(super) fn guess(&mut self, earliest_ms: u64, latest_ms: u64) {
        if let Some(present) = self.later.last_mut() {
            (present.earliest_ms, present.latest_ms) = (earliest_ms, latest_ms);
        }
    }

    /// Counts `ms` as time off before the first unsettled start in which no clock was believed. Returns whether there is one.
    pub(super) fn count_gap(&mut self, ms: u64) -> bool {
        let is_disbelieved = |start: &Start| start.basis == Basis::Guessed && start.latest_ms == UNBOUNDED;
        let Some(first) = self.later.iter().position(is_disbelieved) else { return false };
        for start in &mut self.later[first..] {
            start.earliest_ms = start.earliest_ms.saturating_add(ms);
            start.latest_ms = start.latest_ms.saturating_add(ms);
        }
        true
    }

    /// Settles the present total. Earlier guesses stand, unless they are above it.
    pub(super) fn settle(&mut self, total_ms: u64, disputed_ms: u64, basis: Basis) {
        self.guess(total_ms, total_ms);
        self.later.last_mut().into_iter().for_each(|present| present.disputed_ms = disputed_ms);
        let mut before_ms = self.first.earliest_ms;
        for start in &mut self.later {
            if start.earliest_ms > total_ms.saturating_add(TOLERANCE_MS) {
                start.earliest_ms = before_ms;
            }
            start.latest_ms = start.latest_ms.min(total_ms);
            start.basis = if start.basis == Basis::Guessed { basis } else { start.basis };
            before_ms = start.earliest_ms;
        }
    }

    /// The present total is about to be settled, by a clock that has run on. If this node's has stood still, what it missed may
    /// lie before any of the starts that are still guessed after steady time `since`.
    pub(super) fn allow_for_missed(&mut self, since: u64, total_ms: u64) {
        let missed_ms = total_ms.saturating_sub(self.present().earliest_ms);
        let guessed = self.later.iter_mut().filter(|start| start.at > since && start.basis == Basis::Guessed);
        for start in guessed.filter(|_| missed_ms > TOLERANCE_MS) {
            start.latest_ms = start.latest_ms.max(start.earliest_ms.saturating_add(missed_ms));
        }
    }

    /// Whether some time off has been given up as unknown.
    pub(super) fn has_unknown(&self) -> bool {
        self.later.iter().any(|start| matches!(start.basis, Basis::Unknown | Basis::Postponed))
    }

    /// Gives up waiting for a second clock for the starts up to steady time `at`.
    pub(super) fn give_up_to(&mut self, at: u64, had_a_date: bool) {
        let had_a_date = had_a_date || self.later.iter().any(Start::is_postponed);
        let guessed = self.later.iter_mut().filter(|start| start.at <= at && start.basis == Basis::Guessed);
        guessed.for_each(|start| start.basis = if had_a_date { Basis::Postponed } else { Basis::Unknown });
    }

    /// A second clock shows that the postponed starts left out `ms` between them.
    pub(super) fn time_postponed(&mut self, ms: u64) -> Option<()> {
        let first = self.later.iter().position(Start::is_postponed)?;
        let last = self.later.iter().rposition(Start::is_postponed)?;
        self.later[last].disputed_ms = self.later[last].disputed_ms.saturating_add(ms);
        self.later[last..].iter_mut().for_each(|start| start.earliest_ms = start.earliest_ms.saturating_add(ms));
        self.later[first..].iter_mut().for_each(|start| start.latest_ms = start.latest_ms.saturating_add(ms));
        self.end_postponement(Basis::Confirmed);
        Some(())
    }

    pub(super) fn end_postponement(&mut self, basis: Basis) {
        self.later.iter_mut().filter(|start| start.is_postponed()).for_each(|start| start.basis = basis);
    }

    /// Records that the node has been off for `total_ms` since steady time `since`. If it has started several times,
    /// only what is older than all of those starts is sure to have aged by that much. Returns how much of it is news.
    pub(super) fn prove(&mut self, since: u64, total_ms: u64) -> u64 {
        let (index, present_at) = (self.index_of(since), self.present().at);
        let gain_ms = total_ms.saturating_sub(proven_ms(&self.later[index..]));
        if let Some(next) = self.later.get_mut(index).filter(|_| gain_ms > 0) {
            (next.proven_ms, next.proven_to) = (total_ms, present_at);
        }
        gain_ms
    }

    pub(super) fn time_off(&self, from: u64, to: u64, merged: &MergedStarts, has_battery: bool) -> TimeOff {
        if from >= to.min(self.present().at) {
            return TimeOff::default();
        }
        let (first, last) = (self.index_of(from), self.index_of(to));
        let (mut from_earliest_ms, mut from_latest_ms) = (self.get(first).earliest_ms, self.get(first).latest_ms);
        // A total that lies above its start's was overturned when that was settled.
        let stands = |total: &&Total| first < last && total.earliest_ms <= from_latest_ms.saturating_add(TOLERANCE_MS);
        if let Some(total) = merged.holding(from).filter(stands) {
            // It may have been set aside before anybody told what a clock with no battery had missed.
            let latest_ms = if has_battery { total.latest_ms } else { UNBOUNDED };
            (from_earliest_ms, from_latest_ms) = (total.earliest_ms, latest_ms.min(from_latest_ms));
        }
        let present_ms = self.present().latest_ms;
        let undisputed_ms = |last: usize| {
            let total_ms = self.get(last).earliest_ms.saturating_sub(from_latest_ms.min(present_ms));
            self.later[first..last].iter().fold(total_ms, |ms, start| ms.saturating_sub(start.disputed_ms))
        };
        // A proof may cover starts after its own, so it holds only for a span that ends in the present one.
        let proven_ms = if last == self.later.len() { proven_ms(&self.later[first..]) } else { 0 };
        let most_ms = self.get(last).latest_ms.min(present_ms).saturating_sub(from_earliest_ms).max(proven_ms);
        TimeOff {
            proven_ms,
            agreed_ms: undisputed_ms(self.settled_up_to(last).max(first)).max(proven_ms),
            likely_ms: undisputed_ms(last).max(proven_ms),
            most_ms,
            unplaced_ms: from_latest_ms.saturating_sub(from_earliest_ms).min(most_ms - proven_ms),
            is_guessed: self.later[first..last].iter().any(|start| start.basis != Basis::Confirmed),
        }
    }

    fn get(&self, index: usize) -> &Start {
        index.checked_sub(1).map_or(&self.first, |index| &self.later[index])
    }

    fn index_of(&self, at: u64) -> usize {
        self.later.partition_point(|start| start.at <= at)
    }

    fn settled_up_to(&self, index: usize) -> usize {
        self.later[..index].iter().rposition(|start| start.basis != Basis::Guessed).map_or(0, |found| found + 1)
    }

    /// Makes one start of two, whose bounds cover both. It picks those whose messages it ages least, in proportion,
    /// and spares those with a `precious` time if it can.
    fn merge_two(&mut self, now: u64, precious: &BTreeSet<u64>) -> Option<[Total; 2]> {
        let present_ms = self.present().earliest_ms;
        let blur = |&index: &usize| {
            let (kept, merged) = (self.get(index), &self.later[index]);
            let age_ms = (now.saturating_sub(merged.at)).saturating_add(present_ms.saturating_sub(merged.earliest_ms));
            let width_ms = merged.latest_ms.min(present_ms).saturating_sub(kept.earliest_ms);
            let is_precious = precious.range(kept.at..self.later[index + 1].at).next().is_some();
            // What is learnt of the guessed starts must reach all that was stamped in them.
            let hides_a_guess = kept.basis != Basis::Guessed && merged.basis == Basis::Guessed;
            (hides_a_guess, is_precious, (u128::from(width_ms) << 20) / (u128::from(age_ms) + 1))
        };
        let index = (0..self.later.len() - 1).min_by_key(blur)?;
        if self.later[..=index].iter().any(Start::is_postponed) {
            // The totals that are set aside here could not be corrected later.
            self.end_postponement(Basis::Unknown);
        }
        let totals = [index, index + 1].map(|index| {
            let &Start { at, earliest_ms, latest_ms, .. } = self.get(index);
            Total { at, end: self.later[index].at, earliest_ms, latest_ms }
        });
        let merged = self.later.remove(index);
        let next = &mut self.later[index];
        next.disputed_ms = next.disputed_ms.saturating_add(merged.disputed_ms);
        if (merged.basis, next.basis) == (Basis::Unknown, Basis::Confirmed) {
            next.basis = Basis::Unknown;
        }
        let kept = index.checked_sub(1).map_or(&mut self.first, |index| &mut self.later[index]);
        kept.latest_ms = kept.latest_ms.max(merged.latest_ms);
        kept.proven_ms = proven_ms(&[*kept, merged]);
        kept.proven_to = kept.proven_to.max(merged.proven_to);
        Some(totals)
    }
}

/// The most time off that the proofs of `starts` add up to. Two that cover the same start never both count.
fn proven_ms(starts: &[Start]) -> u64 {
    // The usual case, which runs for every piece after a restart.
    if let [only] = starts {
        return only.proven_ms;
    }
    let mut from_ms: SmallVec<[u64; 64]> = smallvec![0; starts.len() + 1];
    for (index, start) in starts.iter().enumerate().rev() {
        let covered = starts[index + 1..].iter().take_while(|later| later.at <= start.proven_to).count();
        from_ms[index] = start.proven_ms.saturating_add(from_ms[index + 1 + covered]).max(from_ms[index + 1]);
    }
    from_ms[0]
}
