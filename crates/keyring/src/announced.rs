//! The certificates that decrees have announced. Each stays inside its decree, which the node keeps anyway to pass it on.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::sync::Arc;

use embermesh_bundle::{NodeId, Role};
use embermesh_trust::{Certificate, Decree, Ruling};

#[derive(Default)]
pub struct Announced {
    by_generation: BTreeMap<(NodeId, u16), Arc<Decree>>,
    /// The nodes that are a post in any generation.
    pub posts: BTreeSet<NodeId>,
}

impl Announced {
    pub fn insert(&mut self, decree: Arc<Decree>) {
        let Some(&Certificate { node, role, generation, .. }) = certificate_in(&decree) else { return };
        self.posts.extend((role == Role::Post).then_some(node));
        self.by_generation.insert((node, generation), decree);
    }

    /// Keeps the node's newest.
    pub fn forget_up_to(&mut self, node: NodeId, generation: u16) {
        let newest = self.get(node).map(|one| one.generation);
        self.by_generation.retain(|&(other, its), _| other != node || its > generation || Some(its) == newest);
    }

    /// The node's newest certificate.
    pub fn get(&self, node: NodeId) -> Option<&Certificate> {
        self.generations(node).next()
    }

    /// Newest first.
    pub fn generations(&self, node: NodeId) -> impl Iterator<Item = &Certificate> {
        self.by_generation.range((node, 0)..=(node, u16::MAX)).rev().filter_map(|(_, decree)| certificate_in(decree))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Certificate> {
        self.by_generation.values().filter_map(|decree| certificate_in(decree))
    }
}

fn certificate_in(decree: &Decree) -> Option<&Certificate> {
    if let Ruling::Announce(certificate) = &decree.ruling { Some(certificate) } else { None }
}
