//! All that a leaf remembers beside its messages, its calendar and its decrees.
//!
//! Each flow and each issuer has a note of its own, and the rest is one more. So a change writes little.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{FlowId, MessageId, NodeId, Wire, wire_struct};
use embermesh_clock::Stamp;

use crate::errands::SpentErrand;
use crate::flow::OwnFlow;
use crate::issuer::Issuer;

/// How many flows, and how many issuers, can have a note.
pub const SLOTS: u8 = 64;

pub struct Books {
    /// The oldest first.
    pub flows: Vec<OwnFlow>,
    /// By slot.
    pub issuers: Vec<Shelved>,
    pub general: General,
    /// The task that one of the issuers has running.
    pub running: Option<MessageId>,
}

#[derive(Default)]
pub struct General {
    /// A task that is older may have run on flash that has been erased.
    pub horizon: Option<Stamp>,
    /// The nearest post that a parent last told of.
    pub post: Option<NodeId>,
    /// Those that release 0.7.0 kept, whose issuers are unknown.
    pub errands: Vec<SpentErrand>,
}
wire_struct!(General { horizon, post, errands });

/// An issuer's books stay encoded, in which form they take a tenth of the memory.
#[derive(Clone)]
pub struct Shelved {
    pub slot: u8,
    pub node: NodeId,
    pub bytes: Box<[u8]>,
    pub has_unread_skips: bool,
    /// They have changes that a power cut may take.
    pub is_unsaved: bool,
}

impl Books {
    pub fn new(general: General) -> Self {
        Self { flows: Vec::new(), issuers: Vec::new(), general, running: None }
    }

    pub fn flow(&self, id: FlowId) -> Option<&OwnFlow> {
        self.flows.iter().find(|flow| flow.id == id)
    }

    pub fn flow_mut(&mut self, id: FlowId) -> Option<&mut OwnFlow> {
        self.flows.iter_mut().find(|flow| flow.id == id)
    }

    /// It takes the place of any other in its slot, which is returned.
    pub fn put_flow(&mut self, flow: OwnFlow) -> Option<OwnFlow> {
        let former = self.flows.iter().position(|it| it.slot == flow.slot).map(|index| self.flows.remove(index));
        let place = self.flows.partition_point(|it| (it.begun_at, it.slot) < (flow.begun_at, flow.slot));
        self.flows.reserve_exact(1);
        self.flows.insert(place, flow);
        former
    }

    /// The most ranges in each of a flow's sets. The flows that are busy share the memory.
    pub fn most_ranges(&self) -> usize {
        (96 / self.flows.iter().filter(|it| !it.is_over()).count().max(1)).clamp(4, 40)
    }

    /// The same for the ledgers of each issuer.
    pub fn most_ledgers(&self) -> usize {
        (48 / self.issuers.len().max(1)).clamp(6, 16)
    }

    pub fn issuer(&self, node: NodeId) -> Issuer {
        let shelved = self.issuers.iter().find(|it| it.node == node).and_then(|it| Issuer::from_bytes(&it.bytes).ok());
        shelved.unwrap_or_else(|| Issuer::new(node, self.general.horizon))
    }

    /// Its own slot, or else a free one.
    pub fn slot_of(&self, node: NodeId) -> Option<u8> {
        let own = self.issuers.iter().find(|it| it.node == node).map(|it| it.slot);
        own.or_else(|| (0..SLOTS).find(|slot| self.issuers.iter().all(|it| it.slot != *slot)))
    }

    pub fn shelve(&mut self, slot: u8, issuer: &Issuer, is_unsaved: bool) {
        let (node, has_unread_skips) = (issuer.node, issuer.has_unread_skips());
        self.running = issuer.running.or(self.running.filter(|task| task.flow.source != node));
        self.issuers.retain(|it| it.slot != slot);
        let place = self.issuers.partition_point(|it| it.slot < slot);
        self.issuers
            .insert(place, Shelved { slot, node, bytes: issuer.to_bytes().into(), has_unread_skips, is_unsaved });
    }
}
