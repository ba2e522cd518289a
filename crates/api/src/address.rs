//! Whom an application sends a message to.

use embermesh_bundle::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Node(NodeId),
    /// The node chooses one post for good, and the message's id names it.
    BestPost,
    /// It goes to whichever post can be reached. Its id has [`NodeId::ANY_POST`] for its destination.
    AnyPost,
}

impl Address {
    /// The destination that the message's id will name, unless the node has yet to choose it.
    pub fn destination(self) -> Option<NodeId> {
        match self {
            Self::Node(node) => Some(node),
            Self::BestPost => None,
            Self::AnyPost => Some(NodeId::ANY_POST),
        }
    }
}

impl From<NodeId> for Address {
    fn from(destination: NodeId) -> Self {
        if destination == NodeId::ANY_POST { Self::AnyPost } else { Self::Node(destination) }
    }
}
