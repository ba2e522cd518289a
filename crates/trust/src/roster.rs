//! The list of the fleet's certificates.

use std::collections::BTreeMap;
use std::sync::Arc;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};

use crate::Certificate;

type Certificates = Arc<BTreeMap<NodeId, Certificate>>;

/// One certificate for each node. Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    all: Certificates,
    /// Kept apart, so that every node that is not a post can share it.
    posts: Certificates,
}

impl Roster {
    /// Replaces any certificate that the roster holds for the same node.
    pub fn insert(&mut self, certificate: Certificate) {
        self.remove(certificate.node);
        if certificate.role == Role::Post {
            Arc::make_mut(&mut self.posts).insert(certificate.node, certificate.clone());
        }
        Arc::make_mut(&mut self.all).insert(certificate.node, certificate);
    }

    pub fn remove(&mut self, node: NodeId) -> Option<Certificate> {
        Arc::make_mut(&mut self.posts).remove(&node);
        Arc::make_mut(&mut self.all).remove(&node)
    }

    pub fn get(&self, node: NodeId) -> Option<&Certificate> {
        self.all.get(&node)
    }

    /// In order of node number.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Certificate> {
        self.all.values()
    }

    pub(crate) fn posts(&self) -> &BTreeMap<NodeId, Certificate> {
        &self.posts
    }

    pub(crate) fn only_posts(&self) -> Self {
        Self { all: self.posts.clone(), posts: self.posts.clone() }
    }
}

impl FromIterator<Certificate> for Roster {
    fn from_iter<I: IntoIterator<Item = Certificate>>(certificates: I) -> Self {
        let mut roster = Self::default();
        certificates.into_iter().for_each(|certificate| roster.insert(certificate));
        roster
    }
}

impl Wire for Roster {
    fn encode(&self, out: &mut Vec<u8>) {
        self.all.len().encode(out);
        self.iter().for_each(|certificate| certificate.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        (0..input.get::<usize>()?).map(|_| input.get()).collect()
    }
}
