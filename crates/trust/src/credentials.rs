//! What one node holds to prove itself and to check others.

use std::fmt;
use std::iter;
use std::sync::{Arc, OnceLock};

use embermesh_bundle::{NodeId, Role, wire_struct};

use crate::keys::{KeyPair, PairKey, PublicKey, Secret, Signature};
use crate::{Certificate, Decree, Roster};

/// What the authority hands over. It is private, so that no caller can put secrets on the air by encoding them.
pub(crate) struct Issued {
    pub certificate: Certificate,
    pub secret: Secret,
    /// Newest first.
    pub earlier_secrets: Vec<Secret>,
    pub authority: PublicKey,
    pub fleet_key: Secret,
    pub roster: Roster,
}
wire_struct!(Issued { certificate, secret, earlier_secrets, authority, fleet_key, roster });

/// A node's secrets and what it knows of the fleet. Clones share their memory.
#[derive(Clone)]
pub struct Credentials(Arc<Shared>);

struct Shared {
    issued: Issued,
    /// Expanded on first use, so that enrolling a whole fleet is only hashing.
    keys: OnceLock<KeyPair>,
}

impl Credentials {
    pub(crate) fn new(issued: Issued) -> Self {
        Self(Arc::new(Shared { issued, keys: OnceLock::new() }))
    }

    pub fn certificate(&self) -> &Certificate {
        &self.issued().certificate
    }

    /// A post knows the whole fleet. Any other node knows itself and the posts.
    pub fn known(&self, node: NodeId) -> Option<&Certificate> {
        Some(self.certificate()).filter(|own| own.node == node).or_else(|| self.roster().get(node))
    }

    /// The whole fleet on a post, and only the posts elsewhere.
    pub fn roster(&self) -> &Roster {
        &self.issued().roster
    }

    pub fn is_post(&self, node: NodeId) -> bool {
        let own = self.certificate();
        if own.node == node { own.role == Role::Post } else { self.roster().is_post(node) }
    }

    /// The roster's posts, in order of node number.
    pub fn posts(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.roster().posts()
    }

    /// Tells this fleet from any other, by its authority's public key.
    pub fn fleet_name(&self) -> String {
        blake3::hash(&self.issued().authority.0).to_hex()[..16].into()
    }

    /// Whether our authority signed `other`. It says nothing of revocation.
    pub fn vouches_for(&self, other: &Certificate) -> bool {
        self.known(other.node) == Some(other) || other.is_signed_by(&self.issued().authority)
    }

    /// Whether our authority signed `decree`.
    pub fn obeys(&self, decree: &Decree) -> bool {
        self.issued().authority.verifies(&decree.ruling.digest(), &decree.signature)
    }

    /// The digest must cover what kind of thing is being signed, as well as the thing.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        self.keys().sign(digest)
    }

    /// Whether this node signed `digest`, under any of its generations.
    pub fn has_signed(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        let earlier = self.issued().earlier_secrets.iter().map(|secret| KeyPair::new(secret).public());
        iter::once(self.certificate().key).chain(earlier).any(|key| key.verifies(digest, signature))
    }

    /// The key shared with `other`. It costs a curve multiplication, so keep it.
    pub fn pair_key(&self, other: &Certificate) -> PairKey {
        self.keys().pair_key(&other.key)
    }

    /// The keys shared with `other` under each of our generations, newest first, computed as they are asked for.
    ///
    /// A message may have been tagged before its source heard that our key had changed.
    pub fn pair_keys<'a>(&'a self, other: &'a Certificate) -> impl Iterator<Item = PairKey> + 'a {
        let earlier = self.issued().earlier_secrets.iter().map(|secret| KeyPair::new(secret).pair_key(&other.key));
        iter::once_with(|| self.pair_key(other)).chain(earlier)
    }

    /// A secret that every member holds. It keeps outsiders from reading beacons, and proves nothing between members.
    pub fn fleet_key(&self) -> [u8; 32] {
        self.issued().fleet_key.0
    }

    /// The node's X25519 private key, before clamping, for use as a Noise static key.
    pub fn exchange_secret(&self) -> [u8; 32] {
        self.keys().exchange_secret()
    }

    pub(crate) fn issued(&self) -> &Issued {
        &self.0.issued
    }

    fn keys(&self) -> &KeyPair {
        self.0.keys.get_or_init(|| KeyPair::new(&self.issued().secret))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").field("certificate", self.certificate()).finish_non_exhaustive()
    }
}
