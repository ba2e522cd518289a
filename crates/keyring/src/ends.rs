//! Which nodes are the ends of a flow, and under which keys. Every post is the destination of a flow for any post.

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
