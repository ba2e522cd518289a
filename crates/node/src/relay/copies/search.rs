//! The search through a large store for the flows to list to one place. Each page goes on from where the last stopped.

use std::collections::BTreeSet;
use std::ops::Bound;

use embermesh_bundle::FlowId;

use crate::flow::{Flow, Flows};

/// A store of so many flows is searched afresh for each page.
const SEARCHED_WHOLE: usize = 1024;
/// In a larger one, a page is chosen from so many.
const MOST_FOUND: usize = 256;

#[derive(Default)]
pub struct Search {
    last_seen: Option<FlowId>,
    /// Those up to there that may still have something to list.
    open: BTreeSet<FlowId>,
}

impl Search {
    pub fn handle_change(&mut self, id: FlowId) {
        self.open.extend((Some(id) <= self.last_seen).then_some(id));
    }

    /// A flow for which `entry` gives nothing is not looked at again until it changes.
    pub fn find<T>(&mut self, flows: &Flows, entry: impl Fn(FlowId, &Flow) -> Option<T>) -> Vec<T> {
        if flows.len() <= SEARCHED_WHOLE {
            return flows.iter().filter_map(|(&id, flow)| entry(id, flow)).collect();
        }
        let mut unseen = flows.range((self.last_seen.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let mut found = Vec::new();
        while found.len() < MOST_FOUND
            && let Some(id) = self.open.pop_first().or_else(|| Some(*unseen.next()?.0))
        {
            self.last_seen = self.last_seen.max(Some(id));
            found.extend(flows.get(&id).and_then(|flow| entry(id, flow)).map(|one| (id, one)));
        }
        self.open.extend(found.iter().map(|&(id, _)| id));
        found.into_iter().map(|(_, one)| one).collect()
    }
}
