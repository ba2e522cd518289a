//! The numbers of the nodes that are no posts.

use embermesh_bundle::{NodeId, Ranges, Role, wire_struct};

/// A node that is given no roster has this list, by which it tells a device from a post that was enrolled after it.
///
/// A number never changes its role, so an old list stays true. It has a file of its own, since release 0.5.0 could not read
/// credentials that had it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Devices(Ranges);
wire_struct!(Devices { 0 });

impl Devices {
    pub fn among(members: impl Iterator<Item = (NodeId, Role)>) -> Self {
        Self(members.filter(|&(_, role)| role != Role::Post).map(|(node, _)| u64::from(node.0)).collect())
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.contains(node.0.into())
    }
}
