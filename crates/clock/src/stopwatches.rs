//! Monotonic clocks that may go on while this node is off: its neighbours', and its machine's.
//!
//! One that is read before a restart and again after it has timed the gap, whatever any wall clock says.

use alloc::vec::Vec;
use core::ops::RangeInclusive;

use embermesh_bundle::{NodeId, Role, wire_struct};

const MOST_STOPWATCHES: usize = 6;
/// Two crystals differ by less than one part in this.
const DRIFT_PARTS: u64 = 10_000;

/// Tells one run of a monotonic clock from the next, which starts again from anywhere.
pub type RunName = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Reading {
    /// The neighbour whose clock it is, or `None` for this machine's.
    pub owner: Option<(NodeId, Role)>,
    pub run: RunName,
    pub shown_ms: u64,
    /// This node's steady time as the reading came in, and how old it may have been by then.
    pub at: u64,
    pub late_ms: u64,
}
wire_struct!(Reading { owner, run, shown_ms, at, late_ms });

impl Reading {
    /// Bounds on how long this node was off between an earlier reading of the same run and this one.
    pub fn time_off_since(&self, earlier: &Self) -> RangeInclusive<u64> {
        let elapsed_ms = self.shown_ms.saturating_sub(earlier.shown_ms);
        // Each of the four times was rounded down.
        let error_ms = 2 + if self.owner.is_some() { elapsed_ms / DRIFT_PARTS } else { 0 };
        let least_ms = elapsed_ms.saturating_sub(earlier.late_ms).saturating_sub(error_ms);
        let most_ms = elapsed_ms.saturating_add(self.late_ms).saturating_add(error_ms);
        let ran_ms = self.at.saturating_sub(earlier.at);
        least_ms.saturating_sub(ran_ms)..=most_ms.saturating_sub(ran_ms)
    }
}

/// The latest reading of each of the clocks that are likeliest to be met again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stopwatches(Vec<Reading>);
wire_struct!(Stopwatches { 0 });

impl Stopwatches {
    pub(super) fn forget(&mut self, is_void: impl Fn(&Reading) -> bool) {
        self.0.retain(|reading| !is_void(reading));
    }

    pub(super) fn owners(&self) -> impl Iterator<Item = (NodeId, Role)> {
        self.0.iter().filter_map(|reading| reading.owner)
    }

    pub(super) fn read_at(&self, node: NodeId, runs: &[RunName]) -> Option<u64> {
        let is_of_it = |one: &&Reading| one.owner.is_some_and(|(owner, _)| owner == node) && runs.contains(&one.run);
        self.0.iter().find(is_of_it).map(|reading| reading.at)
    }

    /// The reading that is kept of the same clock.
    pub(super) fn of_run(&self, reading: &Reading) -> Option<Reading> {
        self.0.iter().copied().find(|one| (one.owner, one.run) == (reading.owner, reading.run))
    }

    /// Returns whether a restart would miss it.
    pub(super) fn note(&mut self, reading: Reading) -> bool {
        let is_new = self.of_run(&reading).is_none() && (self.0.len() < MOST_STOPWATCHES || reading.owner.is_none());
        self.forget(|one| one.owner == reading.owner);
        self.0.push(reading);
        self.0.sort_by_key(|one| {
            let stays = one.owner.map_or(3, |(_, role)| u8::from(role == Role::Post) + u8::from(!role.is_carrier()));
            core::cmp::Reverse((stays, one.at))
        });
        self.0.truncate(MOST_STOPWATCHES);
        is_new
    }
}
