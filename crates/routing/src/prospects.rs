//! What nodes tell each other of their chances across gaps.

use alloc::vec::Vec;

use embermesh_bundle::{NodeId, wire_struct};

/// What a node says about its prospects when it meets another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Profile {
    /// It keeps meeting new neighbours.
    pub roaming: bool,
    /// A figure for each destination, whose meaning is the scheme's, sorted by destination.
    pub prospects: Vec<(NodeId, u16)>,
    /// How many seconds ago the freshest news that it has from each of those posts set out.
    pub news: Vec<(NodeId, u16)>,
}
wire_struct!(Profile { roaming, prospects, news });

impl Profile {
    /// That of any post is the least of all, which suits a scheme whose figures are waits.
    pub fn prospect(&self, destination: NodeId) -> Option<u16> {
        if destination == NodeId::ANY_POST {
            return self.prospects.iter().map(|&(_, figure)| figure).min();
        }
        let found = self.prospects.binary_search_by_key(&destination, |&(node, _)| node);
        found.ok().map(|index| self.prospects[index].1)
    }
}

/// A spell in reach of a post, in seconds from when the plan was published, so that no two clocks need agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visit {
    pub post: NodeId,
    pub from_s: u32,
    pub until_s: u32,
}
wire_struct!(Visit { post, from_s, until_s });
