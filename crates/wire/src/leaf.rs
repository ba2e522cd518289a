//! What a leaf can take. Its certificate says that it is one.

use embermesh_bundle::{Class, FlowId, NodeId};

use crate::Record;

/// The most spans in a task's list of its predecessors.
pub const LEAFS_SPANS: usize = 24;

impl Record {
    /// Whether a leaf has a use for it, unless it is a hello, an offer or a run.
    pub fn concerns_leaf(&self, leaf: NodeId) -> bool {
        match self {
            Self::Query(query) => leaf_takes(leaf, query.flow),
            Self::Notice(notice) => notice.0.flow.source == leaf,
            Self::Answer(_) | Self::Returned { .. } | Self::Disowned { .. } | Self::Hold { .. } => true,
            Self::Decree(_) | Self::Page { .. } => true,
            _ => false,
        }
    }
}

/// Whether a leaf is given the flow's pieces.
pub fn leaf_takes(leaf: NodeId, flow: FlowId) -> bool {
    flow.destination == leaf && matches!(flow.class, Class::Task | Class::Control)
}
