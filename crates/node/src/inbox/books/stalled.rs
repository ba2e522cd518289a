//! A task that may be stale keeps its entry while a later start of its issuer has one. Those behind it wait in the inbox.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, NodeId};
use embermesh_clock::Clock;

use super::Books;
use crate::flow::{Flows, Held};

/// One issuer's open entries, from the first that may be stale on, in their order.
pub type Stalled = Vec<(FlowId, Held)>;

impl Books {
    pub fn stalled(&self, flows: &Flows, clock: &Clock) -> BTreeMap<NodeId, Stalled> {
        let mut by_issuer: BTreeMap<NodeId, Stalled> = BTreeMap::new();
        for (stored, items) in self.log.unacknowledged().filter(|(stored, _)| stored.batch.flow.class == Class::Task) {
            let id = stored.batch.flow;
            let (Some(flow), Some(ledger)) = (flows.get(&id), self.ledgers.get(&id)) else { continue };
            for task in flow.whole_messages(&ledger.queued.intersection(&stored.batch.pieces(items).into())) {
                if by_issuer.contains_key(&id.source) || task.may_be_stale(clock) {
                    by_issuer.entry(id.source).or_default().push((id, *task));
                }
            }
        }
        by_issuer
    }

    /// The first task of a flow that has an open entry.
    pub fn first_entered(&self, flows: &Flows, id: FlowId) -> Option<Held> {
        flows.get(&id)?.whole_messages(&self.ledgers.get(&id)?.queued).next().copied()
    }
}
