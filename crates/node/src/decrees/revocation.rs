//! A seal is checked when its piece arrives, and the key may be revoked long before the piece is used. So a revocation
//! also takes out what is already here.
//!
//! Nobody but the source can tell a rotation from a capture. If it still has the message, it sends it with a new seal.
//! Otherwise a reading, alert or file goes on as it is, for its destination's [quarantine](super::quarantine).

use embermesh_bundle::{FlowId, NodeId, Seq};

use super::Registrar;
use crate::flow::port_of;
use crate::relay::seals::{
    mark_outdated_seals, may_be_quarantined, relays_revocable_seals, renew_mirrored_tasks, return_outdated,
};

impl Registrar<'_> {
    pub(super) fn handle_revocation(&mut self, node: NodeId) {
        self.relay.forget_word_of(node, &self.common.keyring);
        self.source().review_lodgings(node);
        self.itinerary.drop_plan_if_post(self.common, node);
        for id in self.flows_of(node) {
            // The destination sets aside what it has signed for.
            self.common.flows.get_mut(&id).into_iter().for_each(|flow| flow.forget_at_destination());
            self.review_seals(id);
            if id.source == self.common.me {
                self.relay.send_afresh(self.common, id);
            } else if relays_revocable_seals(self.common, id) {
                // It asks those before it to send the pieces again, and meanwhile goes on with the copies that it has.
                mark_outdated_seals(self.common, id);
                return_outdated(self.common, id, &(0..Seq::MAX).into());
            }
        }
    }

    /// `node` has new keys, so what was refused may now be taken.
    pub(super) fn handle_announcement(&mut self, node: NodeId) {
        for id in self.flows_of(node) {
            self.common.flow_mut(id).end_rests();
            renew_mirrored_tasks(self.common, id);
            if id.source == self.common.me && self.common.keyring.revoked_up_to(node).is_some() {
                self.relay.send_afresh(self.common, id);
            }
        }
    }

    /// A neighbour has shown that it now has the announcement of `node`, so it may take what it refused.
    pub(super) fn handle_announcement_at(&mut self, peer: NodeId, node: NodeId) {
        if self.common.keyring.is_post(peer) {
            self.flows_of(node).into_iter().for_each(|id| self.common.flow_mut(id).end_rests());
        }
    }

    /// Which seals were outdated is not written down.
    pub(super) fn recover_revocations(&mut self, id: FlowId) {
        self.review_seals(id);
        if id.source != self.common.me {
            mark_outdated_seals(self.common, id);
        } else if self.common.keyring.may_have_outdated_seals(&id) {
            self.common.flows.get_mut(&id).into_iter().for_each(|flow| flow.mark_outdated(&flow.sendable()));
        }
    }

    /// The flows to and from `node`.
    fn flows_of(&self, node: NodeId) -> Vec<FlowId> {
        self.common.flows.keys().copied().filter(|id| [id.source, id.destination].contains(&node)).collect()
    }

    fn review_seals(&mut self, id: FlowId) {
        if self.common.keyring.is_for_me(id) || !may_be_quarantined(id.class, port_of(&self.common.flows, id)) {
            let dropped = self.warden().drop_revoked_pieces(id, &(0..Seq::MAX).into());
            self.relay.forget_seen(id, &dropped);
        }
    }
}
