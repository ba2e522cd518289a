//! The notices that travel as logs. They are those of flows whose pieces did, and which so left no chain to follow back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_wire::logs::MOST_RANGES_MARKED;
use smallvec::SmallVec;

use crate::flow::flows_to;

/// A source that has not had its notice by then marks its pieces again, which brings another.
const KEPT_FOR: Duration = Duration::from_secs(7200);
const MOST_ASKERS: usize = 4;
const MOST_KEPT: usize = 16_384;

#[derive(Default)]
pub struct Receipt {
    /// What the notice at hand says need go no further.
    pub arrived: Ranges,
    /// What holders here or further back owe, and have asked for a notice of.
    pub owed: Ranges,
    /// The last few nodes that brought the flow or asked about it, the latest first. Its notices go back to them.
    askers: SmallVec<[NodeId; MOST_ASKERS]>,
    /// When one was last requested.
    pub requested_at: Option<Instant>,
    needed_at: Instant,
}

impl Receipt {
    pub fn note_asker(&mut self, peer: NodeId) {
        self.askers.retain(|other| *other != peer);
        self.askers.truncate(MOST_ASKERS - 1);
        self.askers.insert(0, peer);
    }

    pub fn is_awaited_by(&self, peer: NodeId) -> bool {
        self.askers.contains(&peer)
    }

    pub fn owe(&mut self, pieces: Ranges) {
        let all = self.owed.union(&pieces);
        self.owed = if all.iter().len() <= MOST_RANGES_MARKED { all } else { pieces };
    }
}

#[derive(Default)]
pub struct Receipts {
    by_source: BTreeMap<(NodeId, FlowId), Receipt>,
    /// Their notices are to be looked at again.
    pub changed: BTreeSet<FlowId>,
}

impl Receipts {
    pub fn get(&self, id: FlowId) -> Option<&Receipt> {
        self.by_source.get(&(id.source, id))
    }

    pub fn get_mut(&mut self, id: FlowId) -> Option<&mut Receipt> {
        self.by_source.get_mut(&(id.source, id))
    }

    /// The flow's notices are needed across a gap.
    pub fn open(&mut self, id: FlowId, now: Instant) -> Option<&mut Receipt> {
        if self.by_source.len() >= MOST_KEPT && self.get(id).is_none() {
            return None;
        }
        self.changed.insert(id);
        let receipt = self.by_source.entry((id.source, id)).or_default();
        receipt.needed_at = now;
        Some(receipt)
    }

    pub fn review_all(&mut self) {
        self.changed.extend(self.by_source.keys().map(|&(_, id)| id));
    }

    pub fn review_those_awaited_by(&mut self, peer: NodeId) {
        let awaited = self.by_source.iter().filter(|(_, receipt)| receipt.is_awaited_by(peer));
        self.changed.extend(awaited.map(|(&(_, id), _)| id));
    }

    pub fn review_those_for(&mut self, source: NodeId) {
        let onward = self.by_source.range((source, *flows_to(NodeId(0)).start())..);
        self.changed.extend(onward.map_while(|(&(other, id), _)| (other == source).then_some(id)));
    }

    pub fn forget_old(&mut self, now: Instant, is_in_use: impl Fn(FlowId) -> bool) {
        self.by_source.retain(|&(_, id), receipt| now - receipt.needed_at < KEPT_FOR || is_in_use(id));
    }
}
