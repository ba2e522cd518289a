//! Room at a stalled post for what is only on its way to another.

use embermesh_bundle::{FlowId, NodeId, PIECE_BYTES};

use super::Room;
use crate::flow::flows_to;

/// They stay if the way onward ends, so they get only one part in this many of the store.
const STORE_PARTS: u64 = 8;

impl Room<'_> {
    /// Whether the flow goes on from this post to another.
    pub fn has_passage(&self, id: FlowId) -> bool {
        id.is_for_any_post() && self.ends_here(id) && self.router.nearest_post_for(id.class).is_some()
    }

    /// How many more pieces of messages that this post cannot deliver may pass through to another.
    pub fn passage(&self, id: FlowId) -> u64 {
        if !self.has_passage(id) {
            return 0;
        }
        let flows = self.flows.range(flows_to(NodeId::ANY_POST));
        let passing: u64 = flows.map(|(_, flow)| flow.destination.passing().intersection(flow.held()).count()).sum();
        self.vault.store().capacity_bytes().div_ceil(STORE_PARTS * PIECE_BYTES as u64).saturating_sub(passing)
    }
}
