//! Encrypting for a node whose certificate this one lacks, under the key that follows from the two nodes' numbers.
//!
//! Such a piece is signed, and its seal has its source's certificate unless its destination has that. Nothing else marks it, so its
//! ends try this key last.

use embermesh_bundle::{FlowId, NodeId, Role};
use embermesh_trust::{Certificate, FlowKey, Identity};

use crate::Keyring;

/// Anyone can name other nodes as sources, so only so many of these keys are kept in memory.
const MOST_KEPT: usize = 256;

impl Keyring {
    /// Whether this node needs no other's certificate. A post has them all, and takes any other number for a mistake.
    pub fn encrypts_by_number(&self) -> bool {
        self.credentials.identity_keys().is_some() && self.me().role != Role::Post
    }

    /// Never for revoked keys, which a captor may have. The joint key has no identity key to stand in for it.
    pub fn can_encrypt_for(&self, node: NodeId) -> bool {
        let is_safe =
            || (self.credentials.identity_keys().is_some() && node != NodeId::ANY_POST) || self.has_valid_keys(node);
        (self.knows(node) && is_safe()) || (self.encrypts_by_number() && node != NodeId::ANY_POST)
    }

    /// Whether all the certificates of `node` that this one has are revoked, or it has none. They would give a captor the key.
    pub(crate) fn reaches_only_by_number(&self, node: NodeId) -> bool {
        self.credentials.identity_keys().is_some()
            && ![NodeId::ANY_POST, self.me().node].contains(&node)
            && self.can_encrypt_for(node)
            && !self.has_valid_keys(node)
    }

    /// It is for the destination's oldest keys in force. The destination has those, or its successor will.
    pub(crate) fn key_by_number(&mut self, flow: &FlowId) -> Option<FlowKey> {
        self.identity_key(flow, self.me().generation, self.oldest_in_force(flow.destination))
    }

    /// The one that `fits`, among those that the `source` can have used.
    pub(crate) fn find_key_by_number(
        &mut self,
        flow: &FlowId,
        source: &Certificate,
        fits: impl Fn(&FlowKey) -> bool,
    ) -> Option<FlowKey> {
        // A pairing takes as long as twenty signatures, so a made-up certificate gets none.
        if self.credentials.identity_keys().is_none()
            || source.node != flow.source
            || !self.credentials.vouches_for(source)
        {
            return None;
        }
        let me = self.me();
        let newest = if flow.destination == me.node { me.generation } else { self.oldest_in_force(flow.destination) };
        (0..=newest).rev().filter_map(|generation| self.identity_key(flow, source.generation, generation)).find(fits)
    }

    fn oldest_in_force(&self, node: NodeId) -> u16 {
        self.revoked_up_to(node).map_or(0, |revoked| revoked.saturating_add(1))
    }

    fn identity_key(
        &mut self,
        flow: &FlowId,
        sources_generation: u16,
        destinations_generation: u16,
    ) -> Option<FlowKey> {
        let source = Identity { node: flow.source, generation: sources_generation };
        let destination = Identity { node: flow.destination, generation: destinations_generation };
        if !self.identity_pairs.contains_key(&(source, destination)) {
            let (own, me) = (self.credentials.identity_keys()?, self.me().node);
            let key = match me {
                _ if me == source.node => own.to(destination, source.generation),
                _ if me == destination.node => own.from(source, destination.generation),
                _ => None,
            }?;
            if self.identity_pairs.len() >= MOST_KEPT {
                self.identity_pairs.pop_first();
            }
            self.identity_pairs.insert((source, destination), key);
        }
        Some(self.identity_pairs[&(source, destination)].flow_key(flow))
    }
}
