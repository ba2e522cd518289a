//! Certificates that other nodes have shown this one. The authority has signed them, so they serve here as an announcement
//! does, though they are passed on only to a node that asks.

use alloc::boxed::Box;

use embermesh_bundle::{NodeId, Role};
use embermesh_trust::Certificate;

use crate::Keyring;

impl Keyring {
    /// The certificate to give a node that asks for the key of a device. That has its oldest keys in force, even if it has
    /// yet to be given later ones.
    pub fn certificate_to_tell(&self, node: NodeId) -> Option<&Certificate> {
        let own = Some(self.me()).filter(|me| me.node == node);
        let rank = |one: &&Certificate| match self.is_revoked(node, one.generation) {
            true => (true, u16::MAX - one.generation),
            false => (false, one.generation),
        };
        own.or_else(|| self.certificates(node).min_by_key(rank)).filter(|one| one.role != Role::Post)
    }

    /// A device's newest certificate, if this node needs it, and would lose it with its announcement.
    pub fn known_only_by_announcement(&self, node: NodeId) -> Option<&Certificate> {
        let is_kept =
            |one: &Certificate| self.was_enrolled_with(one) || self.introduced.contains_key(&(node, one.generation));
        self.announced.get(node).filter(|one| !self.is_post(node) && !is_kept(one) && !self.encrypts_by_number())
    }

    /// Only an announcement makes a node a post, since the whole mesh must agree on the posts.
    pub fn would_learn_from(&self, certificate: &Certificate) -> bool {
        let &Certificate { node, role, .. } = certificate;
        (role == Role::Post) == self.is_post(node)
            && !self.certificates(node).any(|known| known == certificate)
            && self.credentials.vouches_for(certificate)
    }

    /// Returns whether it is of this fleet, and missing from the credentials.
    pub fn introduce(&mut self, certificate: Certificate) -> bool {
        let is_of_use = self.credentials.vouches_for(&certificate) && !self.was_enrolled_with(&certificate);
        if is_of_use {
            self.forget_derived_keys(certificate.node);
            self.introduced.insert((certificate.node, certificate.generation), Box::new(certificate));
        }
        is_of_use
    }

    pub fn forget_introduction(&mut self, node: NodeId, generation: u16) {
        self.introduced.remove(&(node, generation));
        self.forget_derived_keys(node);
    }

    pub(crate) fn introduced(&self, node: NodeId) -> impl Iterator<Item = &Certificate> {
        self.introduced.range((node, 0)..=(node, u16::MAX)).map(|(_, certificate)| &**certificate)
    }
}
