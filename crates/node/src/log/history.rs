//! Which starts wrote a log. It tells an index of this disk from the same index of one that was lost.

use embermesh_bundle::{Epoch, wire_struct};

const MOST_STARTS: usize = 16;
/// Room for a history at its largest.
pub const HISTORY_BYTES: usize = MOST_STARTS * 16 + 8;

/// It is empty, and costs nothing, until the log is watched or a neighbour keeps some of it.
#[derive(Clone, Debug, Default)]
pub struct History {
    /// Each start, with the end of the log as that start found it.
    starts: Vec<(Epoch, u64)>,
    pub is_watched: bool,
}
wire_struct!(History { starts, is_watched });

impl History {
    pub fn is_kept(&self) -> bool {
        !self.starts.is_empty()
    }

    pub fn has(&self, epoch: Epoch) -> bool {
        self.starts.last().is_some_and(|&(last, _)| last == epoch)
    }

    pub fn begin(&mut self, epoch: Epoch, end: u64) {
        if !self.has(epoch) {
            self.starts.push((epoch, end));
            self.starts.drain(..self.starts.len().saturating_sub(MOST_STARTS));
        }
    }

    /// Whether this log, which has reached `end`, had reached `index` in the start `epoch`.
    pub fn reached(&self, epoch: Epoch, index: u64, end: u64) -> bool {
        let at = self.starts.iter().position(|&(one, _)| one == epoch);
        at.is_some_and(|at| index <= self.starts.get(at + 1).map_or(end, |&(_, next)| next))
    }
}
