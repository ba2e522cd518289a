//! What is known of all flows together, so that no question about them takes a scan.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{Class, FlowId, NodeId, Port, Ranges, Role};

use super::{Flow, flows_to};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub bytes: u64,
    pub urgent_bytes: u64,
    /// Of what is bound for other nodes.
    pub urgent_spare_bytes: u64,
    /// Of other nodes' pieces that are kept here and may make no mirror: those that are not urgent, and those that are.
    pub last_kept_bytes: [u64; 2],
    /// The pieces of a file count as one.
    pub own_messages: u64,
    /// The flows to other nodes that have pieces which are not owed.
    pub with_spares: BTreeSet<FlowId>,
    /// The flows to other nodes that have pieces of readings or files.
    pub not_urgent: BTreeSet<FlowId>,
    /// This node's own flows of which the destination has pieces in doubt.
    pub own_in_doubt: BTreeSet<FlowId>,
    /// The flows that wait for word through a neighbour.
    pub stalled: BTreeSet<FlowId>,
    /// The bytes of the pieces, and how many they are, by [`Traffic`].
    stored: [(u64, u64); 4],
    own_bytes_by_port: BTreeMap<Port, u64>,
    exchanges: BTreeSet<(NodeId, FlowId)>,
}

/// What a flow is to this node.
#[derive(Clone, Copy)]
enum Traffic {
    Control,
    Own,
    Arrived,
    Carried,
}

impl Traffic {
    fn of(id: FlowId, (me, role): (NodeId, Role)) -> Self {
        match id.class {
            Class::Control => Self::Control,
            _ if id.source == me => Self::Own,
            _ if id.ends_at(me, role) => Self::Arrived,
            _ => Self::Carried,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Count {
    In,
    Out,
}

impl Count {
    fn sum(self, total: &mut u64, part: u64) {
        match self {
            Self::In => *total += part,
            Self::Out => *total -= part,
        }
    }

    fn list<T: Ord>(self, set: &mut BTreeSet<T>, member: T) {
        match self {
            Self::In => set.insert(member),
            Self::Out => set.remove(&member),
        };
    }
}

impl Census {
    pub fn own_bytes_on(&self, port: Port) -> u64 {
        self.own_bytes_by_port.get(&port).copied().unwrap_or(0)
    }

    /// The room that control messages, this node's own, those that have arrived and those that it carries take, if
    /// each piece has `overhead`. `in_memory` names the pieces that are not in the store.
    pub fn room_taken<'a>(
        &self,
        me: (NodeId, Role),
        overhead: u64,
        in_memory: impl Iterator<Item = (FlowId, &'a Flow, Ranges)>,
    ) -> [u64; 4] {
        let mut room = self.stored.map(|(bytes, pieces)| bytes + pieces * overhead);
        for (id, flow, pieces) in in_memory {
            let room_of = |set: &Ranges| flow.bytes_of(set) + set.count() * overhead;
            room[Traffic::of(id, me) as usize] -= room_of(flow.held()) - room_of(&flow.held().without(&pieces));
        }
        room
    }

    /// The flows that have an exchange with `peer`.
    pub fn exchanging_with(&self, peer: NodeId) -> impl Iterator<Item = FlowId> {
        let onward = self.exchanges.range((peer, *flows_to(NodeId(0)).start())..);
        onward.map_while(move |&(other, id)| (other == peer).then_some(id))
    }

    /// A flow must be counted out in the state in which it was counted in.
    pub(super) fn count(&mut self, count: Count, id: FlowId, flow: &Flow, me: (NodeId, Role)) {
        let (ends_here, is_own) = (id.ends_at(me.0, me.1), id.source == me.0);
        count.sum(&mut self.bytes, flow.bytes());
        let (bytes, pieces) = &mut self.stored[Traffic::of(id, me) as usize];
        count.sum(bytes, flow.bytes());
        count.sum(pieces, flow.piece_count() as u64);
        if id.class.is_urgent() {
            count.sum(&mut self.urgent_bytes, flow.bytes());
        } else if !ends_here && !flow.held().is_empty() {
            count.list(&mut self.not_urgent, id);
        }
        let spares = flow.held().without(&flow.owed());
        if !ends_here && !spares.is_empty() {
            count.list(&mut self.with_spares, id);
            if id.class.is_urgent() {
                count.sum(&mut self.urgent_spare_bytes, flow.bytes_of(&spares));
            }
        }
        flow.relay.exchanges().iter().for_each(|exchange| count.list(&mut self.exchanges, (exchange.peer, id)));
        if flow.is_stalled() {
            count.list(&mut self.stalled, id);
        }
        if !is_own {
            count.sum(&mut self.last_kept_bytes[usize::from(id.class.is_urgent())], flow.last_kept_bytes());
            return;
        }
        let messages = match id.class {
            Class::Bulk => flow.whole_messages(flow.held()).count(),
            _ => flow.piece_count(),
        };
        count.sum(&mut self.own_messages, messages as u64);
        if !flow.in_doubt().is_empty() {
            count.list(&mut self.own_in_doubt, id);
        }
        if let Some(port) = flow.port() {
            count.sum(self.own_bytes_by_port.entry(port).or_default(), flow.bytes());
            self.own_bytes_by_port.retain(|_, bytes| *bytes > 0);
        }
    }
}
