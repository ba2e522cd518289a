//! The authority's word on what a node is and which key it holds.

use embermesh_bundle::{NodeId, Role, Wire, wire_struct};

use crate::keys::{PublicKey, Signature, derive};

/// Anyone can decode one from any bytes; it counts only once [`crate::Credentials::vouches_for`] it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub node: NodeId,
    pub role: Role,
    /// Whether the node may issue tasks.
    pub issuer: bool,
    /// Goes up each time the node's key is replaced.
    pub generation: u16,
    pub(crate) key: PublicKey,
    pub(crate) signature: Signature,
}
wire_struct!(Certificate { node, role, issuer, generation, key, signature });

impl Certificate {
    /// Whether this node signed `digest`. Good signatures are remembered, so asking again is cheap.
    pub fn verifies(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        self.key.verifies(digest, signature)
    }

    /// The X25519 public key that matches the node's [`crate::Credentials::exchange_secret`].
    pub fn exchange_key(&self) -> [u8; 32] {
        self.key.exchange_key()
    }

    pub(crate) fn is_signed_by(&self, authority: &PublicKey) -> bool {
        authority.verifies(&self.digest(), &self.signature)
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        let Self { node, role, issuer, generation, key, signature: _ } = *self;
        derive("embermesh 1 certificate", &(((node, role), (issuer, generation)), key).to_bytes())
    }
}
