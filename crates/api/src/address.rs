//! Whom an application sends a message to.

use embermesh_bundle::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Address {
    Node(NodeId),
    /// The node chooses one post for good, and the message's id names it.
    BestPost,
}

impl Address {
    /// The destination that the message's id will name, unless the node has yet to choose it.
    pub fn destination(self) -> Option<NodeId> {
        match self {
            Self::Node(node) => Some(node),
            Self::BestPost => None,
        }
    }
}

impl From<NodeId> for Address {
    fn from(destination: NodeId) -> Self {
        Self::Node(destination)
    }
}
