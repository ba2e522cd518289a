//! The list of the fleet's certificates.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};

use crate::Certificate;

/// By node and generation.
type Certificates = Arc<BTreeMap<(NodeId, u16), Certificate>>;

/// The certificates of each node. Earlier ones stay, since messages sealed under them may still be on their way.
///
/// Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    all: Certificates,
    /// Kept apart, so that every node that is not a post can share it.
    posts: Certificates,
}

impl Roster {
    /// An issuer encrypts tasks for any node, and so does a truck that has a gateway.
    pub fn is_given_to(role: Role, issuer: bool) -> bool {
        issuer || matches!(role, Role::Post | Role::Truck)
    }

    pub fn insert(&mut self, certificate: Certificate) {
        let key = (certificate.node, certificate.generation);
        if certificate.role == Role::Post {
            Arc::make_mut(&mut self.posts).insert(key, certificate.clone());
        }
        Arc::make_mut(&mut self.all).insert(key, certificate);
    }

    /// The node's newest certificate.
    pub fn get(&self, node: NodeId) -> Option<&Certificate> {
        self.generations(node).next()
    }

    /// Newest first.
    pub fn generations(&self, node: NodeId) -> impl Iterator<Item = &Certificate> {
        self.all.range((node, 0)..=(node, u16::MAX)).rev().map(|(_, certificate)| certificate)
    }

    /// In order of node number, then of generation. The posts' earlier joint keys are no nodes, and are left out.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Certificate> {
        self.all.values().skip(self.generations(NodeId::ANY_POST).count())
    }

    pub(crate) fn is_post(&self, node: NodeId) -> bool {
        self.posts.range((node, 0)..).next().is_some_and(|(_, post)| post.node == node)
    }

    pub(crate) fn posts(&self) -> impl Iterator<Item = NodeId> {
        self.posts.values().filter(|&post| self.get(post.node) == Some(post)).map(|post| post.node)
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
        self.all.values().for_each(|certificate| certificate.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        (0..input.get::<usize>()?).map(|_| input.get()).collect()
    }
}
