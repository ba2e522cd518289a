//! Which flows hold messages for each built-in service, and which services are listening. None of it is stored.

use std::collections::BTreeMap;

use embermesh_api::RequestId;
use embermesh_bundle::{FlowId, PIECE_BYTES, Port, Ranges};
use embermesh_vault::Held;

use crate::flow::Flow;
use crate::room::Room;

#[derive(Default)]
pub struct Ports {
    /// The flows on ports that end here and have pieces here.
    pub flows: BTreeMap<FlowId, Port>,
    /// The ports on which a service has asked for messages since this node started.
    pub listeners: BTreeMap<Port, Listener>,
}

#[derive(Default)]
pub struct Listener {
    /// The request that waits for a message, and how many it takes.
    pub waiting: Option<(RequestId, usize)>,
    /// The next reply begins after this flow, so that a busy source cannot starve the others.
    pub last_served: Option<FlowId>,
}

impl Ports {
    /// A port with a service has a share of the store to itself, and all the others have one between them.
    pub fn is_full(&self, port: Port, room: Room) -> bool {
        let share_of = |port: Port| self.listeners.contains_key(&port).then_some(port);
        let sharers = self.flows.iter().filter(|&(_, &other)| share_of(other) == share_of(port));
        let mut flows = sharers.filter_map(|(id, _)| room.flows.get(id));
        // Parts of messages whose senders are gone must not stop a service that has nothing else to take.
        room.fills_port_share(flows.clone().map(bytes_when_whole).sum())
            && (share_of(port).is_none() || flows.any(|flow| flow.whole_messages(flow.held()).next().is_some()))
    }

    /// Returns whether `request` was waiting here.
    pub fn hang_up(&mut self, request: RequestId) -> bool {
        self.listeners.values_mut().any(|one| one.waiting.take_if(|(waiting, _)| *waiting == request).is_some())
    }
}

/// What a flow will take once the rest has come of each message that has begun to.
fn bytes_when_whole(flow: &Flow) -> u64 {
    let begun: Ranges = flow.held().iter().filter_map(|range| flow.get(range.end - 1)).map(Held::onward).collect();
    flow.bytes() + begun.without(flow.held()).count() * PIECE_BYTES as u64
}
