//! The authority's word on what a node is and which key it holds.

use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_struct};

use crate::keys::{PublicKey, Signature, derive};

/// In place of the byte that says whether the node is an issuer. Releases before 0.7.0 cannot read it.
const LEAF: u8 = 2;

/// A node under one generation of its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    pub node: NodeId,
    pub generation: u16,
}
wire_struct!(Identity { node, generation });

/// Anyone can decode one from any bytes; it counts only once [`crate::Credentials::vouches_for`] it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    pub node: NodeId,
    pub role: Role,
    /// Whether the node may issue tasks.
    pub issuer: bool,
    /// A sensor on a microcontroller. It holds nothing for others, and takes only small tasks from posts.
    pub is_leaf: bool,
    /// Goes up each time the node's key is replaced.
    pub generation: u16,
    pub(crate) key: PublicKey,
    pub(crate) signature: Signature,
}

impl Wire for Certificate {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.claims(), self.signature).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((((node, role), (rights, generation)), key), signature): (Claims, _) = input.get()?;
        if rights > if role == Role::Sensor { LEAF } else { 1 } {
            return Err(Malformed("a certificate gives unknown rights"));
        }
        Ok(Self { node, role, issuer: rights == 1, is_leaf: rights == LEAF, generation, key, signature })
    }
}

/// All that the authority signs.
type Claims = (((NodeId, Role), (u8, u16)), PublicKey);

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
        derive("embermesh 1 certificate", &self.claims().to_bytes())
    }

    fn claims(&self) -> Claims {
        let rights = if self.is_leaf { LEAF } else { self.issuer.into() };
        (((self.node, self.role), (rights, self.generation)), self.key)
    }
}
