//! Which nodes are the ends of a flow, and under which keys. Every post is the destination of a flow for any post.

use alloc::boxed::Box;
use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, NodeId};
use embermesh_trust::{Certificate, Credentials};
use embermesh_wire::piece::Head;

use crate::Keyring;

/// Names the keys that this node shares with another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pairing {
    pub peer: NodeId,
    /// This node's half is the posts' joint key, and not its own.
    pub is_joint: bool,
}

impl Pairing {
    pub fn with(peer: NodeId) -> Self {
        Self { peer, is_joint: false }
    }
}

/// Every post can make the joint key's tags and signatures, so they vouch for nothing but an application's messages to any post.
pub(crate) fn misuses_joint_key(flow: &FlowId, head: &Head) -> bool {
    let is_for_application = matches!(flow.class, Class::Alert | Class::Reading | Class::Bulk) && head.port().is_none();
    flow.source == NodeId::ANY_POST || (flow.is_for_any_post() && !is_for_application)
}

impl Keyring {
    /// Whether this node delivers the flow's messages.
    pub fn is_for_me(&self, flow: FlowId) -> bool {
        flow.ends_at(self.me().node, self.me().role)
    }

    /// Whether `node` delivers the flow's messages.
    pub fn ends_at(&self, flow: FlowId, node: NodeId) -> bool {
        flow.destination == node || (flow.is_for_any_post() && self.is_post(node))
    }

    /// The nodes that can now answer for a flow from this one.
    pub fn destinations_of(&self, flow: FlowId) -> Vec<NodeId> {
        if flow.is_for_any_post() { self.other_posts() } else { vec![flow.destination] }
    }

    /// Whether this post has heard of a later joint key than its credentials have.
    pub fn lacks_joint_key(&self) -> bool {
        let own = self.credentials.as_any_post().map(|joint| joint.certificate().generation);
        self.certificates(NodeId::ANY_POST).map(|one| one.generation).max() > own
    }

    /// `None` at a relay.
    pub(crate) fn pairing(&self, flow: &FlowId) -> Option<Pairing> {
        let as_destination = Pairing { peer: flow.source, is_joint: flow.is_for_any_post() };
        let as_source = (flow.source == self.me().node).then_some(Pairing::with(flow.destination));
        as_source.or(self.is_for_me(*flow).then_some(as_destination))
    }

    pub(crate) fn own_half(&self, pairing: Pairing) -> Option<&Credentials> {
        if pairing.is_joint { self.credentials.as_any_post() } else { Some(&self.credentials) }
    }

    /// The credentials that sign this node's notices of a flow, and their certificate unless every node has it.
    pub(crate) fn notary(&self, flow: FlowId) -> (&Credentials, Option<Box<Certificate>>) {
        match self.credentials.as_any_post().filter(|_| flow.is_for_any_post()) {
            Some(joint) => (joint, (joint.certificate().generation > 0).then(|| Box::new(joint.certificate().clone()))),
            None => (&self.credentials, self.introduction()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use embermesh_bundle::{Epoch, Role, Wire};
    use embermesh_trust::Authority;
    use embermesh_wire::{SharedNotice, Tally};

    use super::*;
    use crate::{Body, plain_body};

    /// Posts 1 and 2, sensor 3, and truck 4, which is an issuer.
    fn fleet() -> [Keyring; 4] {
        let authority = Authority::from_seed([7; 32]);
        let members = [(1, Role::Post), (2, Role::Post), (3, Role::Sensor), (4, Role::Truck)];
        let roster = members.iter().map(|&(node, role)| authority.certify(NodeId(node), role, node == 4, 0)).collect();
        members.map(|(node, role)| Keyring::new(authority.enrol(NodeId(node), role, node == 4, 0, &roster)))
    }

    fn flow(class: Class) -> FlowId {
        FlowId { destination: NodeId::ANY_POST, source: NodeId(3), class, epoch: Epoch::new(1) }
    }

    #[test]
    fn every_post_and_no_other_node_can_check_and_read_a_reading_and_none_takes_a_control_message() {
        let (mut fleet, head) = (fleet(), Head::from_bytes(&[0, 9, 0, 4]).unwrap());
        for (class, reader, takes_it) in [
            (Class::Reading, 0, true),
            (Class::Reading, 1, true),
            (Class::Reading, 3, false),
            (Class::Control, 0, false),
        ] {
            let mut buffer = Vec::new();
            let mut piece = fleet[2].make_piece(&flow(class), 0, head.clone(), Body::Plain(b"41 C"), &mut buffer);
            piece.coding.key = None;
            fleet[reader].find_key(&flow(class), &mut piece);
            assert_eq!(fleet[reader].is_genuine(&flow(class), &piece), takes_it);
            assert_eq!(plain_body(&piece).as_deref() == Some(b"41 C"), takes_it || class == Class::Control);
        }
    }

    #[test]
    fn only_a_post_can_sign_for_a_message() {
        let fleet = fleet();
        let is_believed = fleet.each_ref().map(|signer| {
            let notice = signer.sign_notice(flow(Class::Reading), Tally::default(), 0);
            fleet[2].verify_notice(&SharedNotice(Arc::new(notice))).is_some()
        });
        assert_eq!(is_believed, [true, true, false, false]);
    }
}
