//! The wall-clock totals of starts that have been merged, for as long as something that was stamped in them is kept.
//!
//! They are stored apart from the calendar, which is rewritten at every start.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use embermesh_bundle::{Malformed, Reader, Wire};

/// Bounds on the total time off, from steady time `at` until `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Total {
    pub at: u64,
    pub end: u64,
    pub earliest_ms: u64,
    pub latest_ms: u64,
}

impl Total {
    fn holds_any(&self, stamps: &BTreeSet<u64>) -> bool {
        stamps.range(self.at..).next().is_some_and(|&at| at < self.end)
    }
}

/// Those that one start has merged, in order.
#[derive(Clone, Debug, Default)]
pub struct Totals(Vec<Total>);

impl Totals {
    pub fn holds_any(&self, stamps: &BTreeSet<u64>) -> bool {
        self.0.iter().any(|total| total.holds_any(stamps))
    }
}

/// Each figure is written as its step from the last of its kind, which makes a start about six bytes.
impl Wire for Totals {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut last = Total::default();
        let step = |&total: &Total| {
            let last = core::mem::replace(&mut last, total);
            let off_ms = total.earliest_ms.wrapping_sub(last.earliest_ms);
            ((total.at - last.end, total.end - total.at), (off_ms, total.latest_ms.wrapping_sub(total.earliest_ms)))
        };
        self.0.iter().map(step).collect::<Vec<_>>().encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut last = Total::default();
        let total = |((gap_ms, ran_ms), (off_ms, width_ms))| {
            let (at, earliest_ms) = (last.end.saturating_add(gap_ms), last.earliest_ms.wrapping_add(off_ms));
            last = Total {
                at,
                end: at.saturating_add(ran_ms),
                earliest_ms,
                latest_ms: earliest_ms.wrapping_add(width_ms),
            };
            last
        };
        Ok(Self(input.get::<Vec<_>>()?.into_iter().map(total).collect()))
    }
}

/// By the steady time at which each begins. None overlaps another.
#[derive(Debug, Default)]
pub(super) struct MergedStarts(BTreeMap<u64, Total>);

impl MergedStarts {
    pub fn recover(&mut self, totals: &Totals) {
        self.0.extend(totals.0.iter().map(|&total| (total.at, total)));
    }

    /// Keeps those of the `merged` that hold one of `stamps`, and returns them. One that was merged before is known better.
    pub fn keep(&mut self, merged: Vec<Total>, stamps: &BTreeSet<u64>) -> Option<Totals> {
        let mut kept = Vec::new();
        for total in merged {
            if total.holds_any(stamps) && self.0.range(total.at..total.end).next().is_none() {
                self.0.insert(total.at, total);
                kept.push(total);
            }
        }
        kept.sort_unstable_by_key(|total| total.at);
        (!kept.is_empty()).then_some(Totals(kept))
    }

    pub fn holding(&self, at: u64) -> Option<&Total> {
        self.0.range(..=at).next_back().map(|(_, total)| total).filter(|total| at < total.end)
    }
}
