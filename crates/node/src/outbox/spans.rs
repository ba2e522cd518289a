//! Merges a device's open tasks into the few spans that the next task lists.

use std::collections::VecDeque;

use embermesh_api::Refusal;
use embermesh_bundle::{Epoch, Seq};
use embermesh_wire::piece::Span;

/// The latest predecessors are listed one by one. Older ones are merged, since their own successors know better.
pub const LISTED_SINGLY: usize = 4;
const MOST_SPANS: usize = 256;
const MOST_UNSETTLED: usize = 10_000;

#[derive(Default)]
pub struct OpenTasks {
    count: usize,
    /// A task that shares a span with a longer one is waited for until that one's end. That costs nothing if the longer
    /// one is the later, since its own list knows better. These spans are merged only so.
    exact: Vec<Span>,
    /// The same tasks, merged whatever their ends. It is the last resort.
    coarse: Vec<Span>,
    latest: VecDeque<Span>,
}

impl OpenTasks {
    pub fn push(&mut self, task: Span) {
        self.count += 1;
        if self.latest.len() == LISTED_SINGLY
            && let Some(older) = self.latest.pop_front()
        {
            merge(&mut self.exact, older, |earlier, last| earlier.ends_in_s <= last.ends_in_s);
            merge(&mut self.coarse, older, |_, _| true);
        }
        self.latest.push_back(task);
    }

    pub fn list(&self) -> Result<Vec<Span>, Refusal> {
        let fits = |older: &&Vec<Span>| self.count < MOST_UNSETTLED && older.len() + self.latest.len() <= MOST_SPANS;
        let older = [&self.exact, &self.coarse].into_iter().find(fits).ok_or(Refusal::TooManyUnsettled)?;
        Ok(older.iter().chain(&self.latest).copied().collect())
    }
}

/// A list is sorted by this.
pub fn place_of(span: &Span) -> (bool, Option<Epoch>, Seq) {
    (span.epoch.is_none(), span.epoch, span.first)
}

fn merge(spans: &mut Vec<Span>, next: Span, may_share: impl Fn(&Span, &Span) -> bool) {
    spans.push(next);
    while let [.., earlier, last] = spans.as_mut_slice()
        && may_share(earlier, last)
        && earlier.absorb(last)
    {
        spans.pop();
    }
}
