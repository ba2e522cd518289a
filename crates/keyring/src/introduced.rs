//! Certificates that their owners have shown this node, in a handshake or with a receipt. The authority has signed them,
//! so they serve here as an announcement does, though they are not passed on.

use embermesh_bundle::{NodeId, Role};
use embermesh_trust::Certificate;

use crate::Keyring;

impl Keyring {
    /// Returns whether a key of `node` is known and in force. If not, it [is sought](Self::is_sought).
    pub fn seek_key(&mut self, node: NodeId) -> bool {
        let is_known = self.has_valid_keys(node);
        self.sought.extend((!is_known).then_some(node));
        is_known
    }

    pub fn is_sought(&self, node: NodeId) -> bool {
        self.sought.contains(&node)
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
            self.sought.remove(&certificate.node);
            self.forget_derived_keys(certificate.node);
            self.introduced.insert((certificate.node, certificate.generation), Box::new(certificate));
        }
        is_of_use
    }

    pub(crate) fn introduced(&self, node: NodeId) -> impl Iterator<Item = &Certificate> {
        self.introduced.range((node, 0)..=(node, u16::MAX)).map(|(_, certificate)| &**certificate)
    }
}
