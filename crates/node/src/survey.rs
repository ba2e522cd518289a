//! Planning is bounded between polls, so that a node with a large store goes on serving its radios.
//!
//! A change that may concern any flow starts a *survey*, which goes round the flows a slice at a time. Changes that come
//! meanwhile share it, and it ends once each has had a whole round.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId};

/// A few milliseconds of work.
const VISITS_A_SLICE: usize = 16_384;
/// What a flow costs before any neighbour is considered.
const VISITS_A_FLOW: usize = 16;
const LEAST_FLOWS_A_SLICE: usize = 64;
const SLICES_APART: Duration = Duration::from_millis(5);

/// How many flows may be planned between polls, against so many neighbours.
pub fn flows_a_slice(neighbours: usize) -> usize {
    (VISITS_A_SLICE / (VISITS_A_FLOW + neighbours)).max(LEAST_FLOWS_A_SLICE)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Change {
    Any,
    /// The posts in reach, which concern only what is bound for devices.
    NearestPosts,
    Hello(NodeId),
}

/// How far a survey has come: the rounds that it has finished, and the last flow that it saw in this one.
type Progress = (u64, Option<FlowId>);

#[derive(Default)]
pub struct Surveyor {
    progress: Progress,
    /// Each with the point at which every flow will have been seen since.
    changes: BTreeMap<Change, Progress>,
    next_slice_at: Instant,
}

impl Surveyor {
    pub fn begin(&mut self, change: Change, now: Instant) {
        self.changes.insert(change, (self.progress.0 + 1, self.progress.1));
        self.next_slice_at = self.next_slice_at.max(now);
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.changes.is_empty()).then_some(self.next_slice_at)
    }

    pub fn changes(&self) -> impl ExactSizeIterator<Item = Change> {
        self.changes.keys().copied()
    }

    pub fn last_seen(&self) -> Option<FlowId> {
        self.progress.1
    }

    /// A slice has ended at the flow `last`, or at the end of the table.
    pub fn advance(&mut self, last: Option<FlowId>, now: Instant) {
        self.progress = (self.progress.0 + u64::from(last.is_none()), last);
        self.changes.retain(|_, until| *until > self.progress);
        self.next_slice_at = now + SLICES_APART;
    }
}
