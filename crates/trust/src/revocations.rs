//! The list of all revoked keys, which goes with each revocation.
//!
//! A signature for each revocation would fill a small store. One for a page of them fits, so any node can prove to a
//! neighbour that has lost its disk which keys are revoked.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Wire, wire_struct};

use crate::keys::{Signature, derive};

/// A page has at most about this many nodes.
const NODES_PER_PAGE: usize = 256;

/// Some nodes, each with the highest generation of its keys that is meant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Generations(pub BTreeMap<NodeId, u16>);

impl Generations {
    pub fn covers(&self, node: NodeId, generation: u16) -> bool {
        self.0.get(&node) >= Some(&generation)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, u16)> {
        self.0.iter().map(|(&node, &generation)| (node, generation))
    }
}

impl FromIterator<(NodeId, u16)> for Generations {
    fn from_iter<T: IntoIterator<Item = (NodeId, u16)>>(entries: T) -> Self {
        Self(entries.into_iter().collect())
    }
}

/// Each node is written as its distance from the one before.
impl Wire for Generations {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut last = 0;
        let step = |(node, up_to): (NodeId, u16)| (node.0 - core::mem::replace(&mut last, node.0), up_to);
        self.iter().map(step).collect::<Vec<_>>().encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (steps, mut node): (Vec<(u32, u16)>, u32) = (input.get()?, 0);
        let entry = |(step, up_to)| {
            node = node.checked_add(step).ok_or(Malformed("a node's number is out of range"))?;
            Ok((NodeId(node), up_to))
        };
        steps.into_iter().map(entry).collect()
    }
}

/// The keys for which the authority has signed revocations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revocations {
    /// These were ended outright.
    pub ended: Generations,
    /// A rotation has replaced these. They work until that rotation's revocation is published, and the authority cannot
    /// tell when that is. So the list alone does not end them.
    pub rotated: Generations,
}
wire_struct!(Revocations { ended, rotated });

impl Revocations {
    /// A node's page goes by a hash of its number, so one more revocation changes one page.
    pub(crate) fn into_pages(self) -> impl Iterator<Item = Self> {
        let count = (self.ended.0.len() + self.rotated.0.len()).div_ceil(NODES_PER_PAGE).next_power_of_two();
        let page_of = |node: NodeId| {
            let [a, b, ..] = derive("embermesh 1 page of revocations", &node.to_bytes());
            usize::from(u16::from_le_bytes([a, b])) % count
        };
        let mut pages = vec![Self::default(); count];
        self.ended.iter().for_each(|(node, up_to)| _ = pages[page_of(node)].ended.0.insert(node, up_to));
        self.rotated.iter().for_each(|(node, up_to)| _ = pages[page_of(node)].rotated.0.insert(node, up_to));
        pages.into_iter().filter(|page| *page != Self::default())
    }

    /// Whether `others` say between them all that this does.
    pub fn is_within<'a>(&self, others: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let is_ended = |node, up_to| others.clone().any(|other| other.ended.covers(node, up_to));
        let is_rotated = |node, up_to| others.clone().any(|other| other.rotated.covers(node, up_to));
        self.ended.iter().all(|(node, up_to)| is_ended(node, up_to))
            && self.rotated.iter().all(|(node, up_to)| is_rotated(node, up_to) || is_ended(node, up_to))
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        derive("embermesh 1 revocations", &self.to_bytes())
    }
}

/// A signed part of the list. It counts only once [`crate::Credentials::believes`] it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevocationPage {
    pub keys: Revocations,
    pub(crate) signature: Signature,
}
wire_struct!(RevocationPage { keys, signature });
