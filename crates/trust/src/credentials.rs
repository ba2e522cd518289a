//! What one node holds to prove itself and to check others.

use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use core::iter;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_struct};
use once_cell::race::OnceBox;

use crate::joint::Joint;
use crate::keys::{KeyPair, PairKey, PublicKey, Secret, Signature};
use crate::{Certificate, Decree, RevocationPage, Roster};

/// What the authority hands over. It is private, so that no caller can put secrets on the air by encoding them.
#[derive(Clone)]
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

/// Credentials as their file has them. Decrees come last, and only if there are any.
pub(crate) struct Filed(pub Credentials);

impl Wire for Filed {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.issued().encode(out);
        self.0.decrees().iter().for_each(|decree| decree.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let issued = input.get()?;
        let decrees = iter::from_fn(|| (!input.is_empty()).then(|| input.get())).collect::<Result<_, _>>()?;
        Ok(Self(Credentials::new(issued, None, decrees, true)))
    }
}

/// The same for credentials that have the joint key.
pub(crate) struct FiledWithJoint(pub Credentials);

impl Wire for FiledWithJoint {
    fn encode(&self, out: &mut Vec<u8>) {
        ((self.0.admit_old_releases(), self.0.shared.joint.clone()), Filed(self.0.clone())).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((admit_old_releases, joint), Filed(rest)) = input.get()?;
        Ok(Self(Credentials::new(rest.issued().clone(), joint, rest.decrees().to_vec(), admit_old_releases)))
    }
}

/// A node's secrets and what it knows of the fleet. Clones share their memory.
#[derive(Clone)]
pub struct Credentials {
    shared: Arc<Shared>,
    pub(crate) identity_keys: Option<crate::IdentityKeys>,
}

struct Shared {
    issued: Issued,
    joint: Option<Joint>,
    as_any_post: Option<Credentials>,
    decrees: Vec<Decree>,
    admit_old_releases: bool,
    /// Expanded on first use, so that enrolling a whole fleet is only hashing.
    keys: OnceBox<KeyPair>,
}

impl Credentials {
    pub(crate) fn new(issued: Issued, joint: Option<Joint>, decrees: Vec<Decree>, admit_old_releases: bool) -> Self {
        let as_any_post = joint.clone().and_then(|Joint { certificate, secrets }| {
            let (secret, earlier) = secrets.split_first()?;
            let (secret, earlier_secrets, roster) = (secret.clone(), earlier.to_vec(), issued.roster.only_posts());
            let issued = Issued { certificate, secret, earlier_secrets, roster, ..issued.clone() };
            Some(Self::new(issued, None, Vec::new(), admit_old_releases))
        });
        Self {
            shared: Arc::new(Shared { issued, joint, as_any_post, decrees, admit_old_releases, keys: OnceBox::new() }),
            identity_keys: None,
        }
    }

    /// The same, for a node that is to obey `decrees` from its first start.
    pub fn with_decrees(&self, decrees: Vec<Decree>) -> Self {
        self.with(self.issued().clone(), self.shared.joint.clone(), decrees)
    }

    /// Other credentials for the same node and generation.
    pub(crate) fn with(&self, issued: Issued, joint: Option<Joint>, decrees: Vec<Decree>) -> Self {
        let mut changed = self.clone();
        changed.shared = Self::new(issued, joint, decrees, self.admit_old_releases()).shared;
        changed
    }

    /// Every node has them in a fleet that 0.7.0 or a later release founded, and none in any other.
    pub fn identity_keys(&self) -> Option<&crate::IdentityKeys> {
        self.identity_keys.as_ref()
    }

    /// The certificate of the posts' joint key, if the fleet had one when this node was enrolled.
    pub fn joint_certificate(&self) -> Option<&Certificate> {
        self.shared.joint.as_ref().map(|joint| &joint.certificate)
    }

    /// The credentials with which a post acts as [`NodeId::ANY_POST`].
    pub fn as_any_post(&self) -> Option<&Self> {
        self.shared.as_any_post.as_ref()
    }

    /// Whether some member may run release 0.4.0 or an earlier one. Those refuse the files of a fleet that was founded later.
    pub fn admit_old_releases(&self) -> bool {
        self.shared.admit_old_releases
    }

    pub fn decrees(&self) -> &[Decree] {
        &self.shared.decrees
    }

    pub fn certificate(&self) -> &Certificate {
        &self.issued().certificate
    }

    /// A post, a truck or an issuer knows the whole fleet. Any other node knows itself and the posts.
    pub fn known(&self, node: NodeId) -> Option<&Certificate> {
        Some(self.certificate()).filter(|own| own.node == node).or_else(|| self.roster().get(node))
    }

    /// The whole fleet on a post, a truck or an issuer, and only the posts elsewhere.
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
    pub fn fleet_id(&self) -> [u8; 8] {
        let hash = blake3::hash(&self.issued().authority.0);
        core::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub fn fleet_name(&self) -> String {
        format!("{:016x}", u64::from_be_bytes(self.fleet_id()))
    }

    /// Whether our authority signed `other`. It says nothing of revocation.
    pub fn vouches_for(&self, other: &Certificate) -> bool {
        self.known(other.node) == Some(other) || other.is_signed_by(&self.issued().authority)
    }

    /// Whether our authority signed `decree`.
    pub fn obeys(&self, decree: &Decree) -> bool {
        self.issued().authority.verifies(&decree.ruling.digest(), &decree.signature)
    }

    /// Whether our authority signed `page`.
    pub fn believes(&self, page: &RevocationPage) -> bool {
        self.issued().authority.verifies(&page.keys.digest(), &page.signature)
    }

    /// The digest must cover what kind of thing is being signed, as well as the thing.
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        self.keys().sign(digest)
    }

    /// The generation under which this node signed `digest`, if it did.
    pub fn signing_generation(&self, digest: &[u8; 32], signature: &Signature) -> Option<u16> {
        let earlier = self.issued().earlier_secrets.iter().map(|secret| KeyPair::new(secret).public());
        let mut keys = iter::once(self.certificate().key).chain(earlier).zip((0..=self.certificate().generation).rev());
        keys.find(|(key, _)| key.verifies(digest, signature)).map(|(_, generation)| generation)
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

    /// A key for these bytes alone, which only this node can derive.
    pub fn key_for_body(&self, date_s: u32, body: &[u8]) -> crate::FlowKey {
        let key = crate::keys::derive(
            "embermesh 1 group body",
            &[&self.exchange_secret()[..], &date_s.to_le_bytes(), body].concat(),
        );
        crate::FlowKey(core::array::from_fn(|index| key[index]))
    }

    /// Keys for what only this node is to read, perhaps on another disk. There is one for each generation, newest first.
    pub fn keys_for_itself(&self) -> impl Iterator<Item = crate::FlowKey> {
        iter::once(&self.issued().secret).chain(&self.issued().earlier_secrets).map(|secret| {
            let key = crate::keys::derive("embermesh 1 key for itself", &secret.0);
            crate::FlowKey(core::array::from_fn(|index| key[index]))
        })
    }

    pub(crate) fn issued(&self) -> &Issued {
        &self.shared.issued
    }

    fn keys(&self) -> &KeyPair {
        self.shared.keys.get_or_init(|| Box::new(KeyPair::new(&self.issued().secret)))
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").field("certificate", self.certificate()).finish_non_exhaustive()
    }
}
