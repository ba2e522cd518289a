//! A seal is checked when its piece arrives, and the key may be revoked long before the piece is used. So a revocation
//! also takes out what is already here.
//!
//! Nobody but the source can tell a rotation from a capture. If it still has the message, it sends it with a new seal.
//! Otherwise a reading, alert or file goes on as it is, for its destination's [quarantine](super::quarantine).

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Seq};

use super::may_be_quarantined;
use crate::core::Core;
use crate::flow::{Held, Proof};
use crate::keyring::Standing;
use crate::notes::Origin;
use crate::piece::Head;

impl Core {
    pub(super) fn handle_revocation(&mut self, node: NodeId) {
        self.relay.forget_word_of(node, &self.keyring);
        self.source().review_lodgings(node);
        self.drop_plan_if_post(node);
        for id in self.flows_of(node) {
            self.review_seals(id);
            if id.source == self.me {
                self.send_afresh(id);
            } else if self.relays_revocable_seals(id) {
                // It asks those before it to send the pieces again, and meanwhile goes on with the copies that it has.
                self.mark_outdated_seals(id);
                self.return_outdated(id, &(0..Seq::MAX).into());
            }
        }
    }

    /// `node` has new keys, so what was refused may now be taken.
    pub(super) fn handle_announcement(&mut self, node: NodeId) {
        for id in self.flows_of(node) {
            self.flow_mut(id).end_rests();
            if id.source == self.me && self.keyring.revoked_up_to(node).is_some() {
                self.send_afresh(id);
            }
        }
    }

    /// Which seals were outdated is not written down.
    pub(super) fn recover_revocations(&mut self, id: FlowId) {
        self.review_seals(id);
        if id.source != self.me {
            self.mark_outdated_seals(id);
        } else if self.keyring.may_have_outdated_seals(&id) {
            self.flows.get_mut(&id).into_iter().for_each(|flow| flow.mark_outdated(&flow.sendable()));
        }
    }

    fn mark_outdated_seals(&mut self, id: FlowId) {
        let Some(flow) = self.flows.get(&id).filter(|_| self.relays_revocable_seals(id)) else { return };
        let is_outdated = |held: &&Held| {
            let stored = self.vault.get_piece(held.record);
            stored.is_some_and(|one| self.keyring.standing(&id, &one.piece.head) != Standing::InForce)
        };
        let outdated: Ranges = flow.all().filter(is_outdated).map(|held| held.seq).collect();
        self.flow_mut(id).mark_outdated(&outdated);
    }

    /// Whether a relay should take another copy in place of the one with this head.
    pub fn is_outdated(&self, id: FlowId, head: &Head) -> bool {
        self.relays_revocable_seals(id) && self.keyring.standing(&id, head) != Standing::InForce
    }

    /// Whether the flow passes through this node with seals that may be revoked, and that it carries all the same.
    fn relays_revocable_seals(&self, id: FlowId) -> bool {
        let has_tags = id.class != Class::Task && self.keyring.is_post(id.destination);
        (has_tags || may_be_quarantined(id.class))
            && ![id.source, id.destination].contains(&self.me)
            && self.keyring.may_have_outdated_seals(&id)
    }

    /// The flows to and from `node`.
    fn flows_of(&self, node: NodeId) -> Vec<FlowId> {
        self.flows.keys().copied().filter(|id| [id.source, id.destination].contains(&node)).collect()
    }

    fn review_seals(&mut self, id: FlowId) {
        if id.destination == self.me || !may_be_quarantined(id.class) {
            self.drop_revoked_pieces(id, &(0..Seq::MAX).into());
        }
    }

    /// Those `among` some pieces that came from elsewhere with a seal of their source's revoked keys.
    pub fn revoked_among(&mut self, id: FlowId, among: &Ranges) -> Vec<Held> {
        let Some(flow) = self.flows.get(&id).filter(|_| self.keyring.revoked_up_to(id.source).is_some()) else {
            return Vec::new();
        };
        let is_revoked = |held: &&Held| {
            held.origin == Origin::Received
                && self.vault.get_piece(held.record).is_some_and(|one| self.keyring.has_revoked_seal(&id, &one.piece))
        };
        flow.among(among).filter(is_revoked).copied().collect()
    }

    pub fn drop_revoked_pieces(&mut self, id: FlowId, among: &Ranges) {
        let revoked = self.revoked_among(id, among);
        if revoked.is_empty() {
            return;
        }
        let mut pieces: Ranges = revoked.iter().map(|held| held.seq).collect();
        if id.destination == self.me && self.destination().await_again(id, &pieces).is_err() {
            pieces.subtract(self.flows[&id].destination.in_doubt());
        }
        if pieces.is_empty() {
            return;
        }
        tracing::warn!(?id, count = pieces.count(), "dropping pieces that were sealed with a revoked key");
        let is_for_quarantine = id.destination == self.me && may_be_quarantined(id.class);
        let taken_over = if is_for_quarantine { self.quarantine_stored(id, &pieces) } else { Ranges::default() };
        if id.source == self.me && id.class == Class::Task {
            // This node's own tasks may already name these as their predecessors.
            for first in revoked.iter().filter(|held| held.is_first) {
                _ = self.source().cancel(MessageId { flow: id, seq: first.seq });
            }
        }
        self.relay.copies.forget_seen(&id, &pieces);
        let flow = self.flows.entry(id).or_default();
        flow.discard_with(&pieces, Proof::Revoked, &mut self.vault, |held, vault| {
            if !taken_over.contains(held.seq) {
                vault.remove(held.record);
            }
        });
        flow.relay.void_go_ahead(&pieces);
        self.dirty.insert(id);
        self.shared().give_back(id, &pieces);
    }

    /// The copies that are abroad may be of no use, so a source starts again as if there were none.
    fn send_afresh(&mut self, id: FlowId) {
        let pieces = self.flow_mut(id).start_afresh(id);
        self.take_up_again(id, &pieces);
    }
}
