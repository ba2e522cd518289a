//! The root of trust. It stays off the mesh: no node ever holds it.

use std::sync::OnceLock;

use embermesh_bundle::{NodeId, Role, Wire};

use crate::credentials::Issued;
use crate::joint::Joint;
use crate::keys::{KeyPair, Secret, Signature, derive};
use crate::{Certificate, Credentials, Decree, Identity, IdentityKeys, RevocationPage, Revocations, Roster, Ruling};

/// Every key in the fleet derives from the authority's seed, so a replacement for a burnt node gets the same keys.
#[derive(Debug)]
pub struct Authority {
    pub(crate) seed: Secret,
    keys: KeyPair,
    first_joint_certificate: OnceLock<Certificate>,
    pub(crate) admits_old_releases: bool,
    pub(crate) gives_identity_keys: bool,
}

impl Authority {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed: Secret(seed),
            keys: KeyPair::new(&Secret(derive("embermesh 1 authority key", &seed))),
            first_joint_certificate: OnceLock::new(),
            admits_old_releases: false,
            gives_identity_keys: true,
        }
    }

    /// The same, for a fleet that release 0.4.0 or an earlier one founded. See [`Credentials::admit_old_releases`].
    #[must_use]
    pub fn admitting_old_releases(self) -> Self {
        Self { admits_old_releases: true, ..self.without_identity_keys() }
    }

    /// The same, for a fleet that a release before 0.7.0 founded. A source could not tell which of its nodes have them.
    #[must_use]
    pub fn without_identity_keys(self) -> Self {
        Self { gives_identity_keys: false, ..self }
    }

    pub fn admits_old_releases(&self) -> bool {
        self.admits_old_releases
    }

    pub fn certify(&self, node: NodeId, role: Role, issuer: bool, generation: u16) -> Certificate {
        self.sign_certificate(node, role, (issuer, false), generation)
    }

    /// [`Self::enrol`] makes a leaf's credentials from a roster that has this.
    pub fn certify_leaf(&self, node: NodeId, generation: u16) -> Certificate {
        self.sign_certificate(node, Role::Sensor, (false, true), generation)
    }

    /// The same node with the same rights, under its next keys.
    pub fn certify_successor(&self, of: &Certificate) -> Certificate {
        self.sign_certificate(of.node, of.role, (of.issuer, of.is_leaf), of.generation + 1)
    }

    fn sign_certificate(
        &self,
        node: NodeId,
        role: Role,
        (issuer, is_leaf): (bool, bool),
        generation: u16,
    ) -> Certificate {
        let key = KeyPair::new(&self.node_secret(node, generation)).public();
        let unsigned = Certificate { node, role, issuer, is_leaf, generation, key, signature: Signature::NONE };
        Certificate { signature: self.keys.sign(&unsigned.digest()), ..unsigned }
    }

    /// Makes a node's credentials from a roster of this authority's certificates. A node that is not
    /// [given the whole roster](Roster::is_given_to) gets only the posts.
    ///
    /// If the roster already lists the node in this form, no curve arithmetic is needed.
    pub fn enrol(&self, node: NodeId, role: Role, issuer: bool, generation: u16, roster: &Roster) -> Credentials {
        let listed = roster.get(node).filter(|it| (it.role, it.issuer, it.generation) == (role, issuer, generation));
        let issued = Issued {
            certificate: listed.cloned().unwrap_or_else(|| self.certify(node, role, issuer, generation)),
            secret: self.node_secret(node, generation),
            earlier_secrets: (0..generation).rev().map(|earlier| self.node_secret(node, earlier)).collect(),
            authority: self.keys.public(),
            fleet_key: Secret(derive("embermesh 1 fleet key", &self.seed.0)),
            roster: if Roster::is_given_to(role, issuer) { roster.clone() } else { roster.only_posts() },
        };
        let mut credentials = Credentials::new(issued, None, Vec::new(), self.admits_old_releases);
        credentials.identity_keys =
            self.gives_identity_keys.then(|| IdentityKeys::issue(&self.seed, Identity { node, generation }));
        // Older releases could not read the file of credentials that have it.
        if self.admits_old_releases { credentials } else { self.give_joint_key(&credentials, 0) }
    }

    /// Its role is not that of a post, or release 0.4.0 would count it among the posts.
    pub fn certify_joint_key(&self, generation: u16) -> Certificate {
        let certify = || self.certify(NodeId::ANY_POST, Role::Truck, false, generation);
        if generation == 0 { self.first_joint_certificate.get_or_init(certify).clone() } else { certify() }
    }

    /// The same credentials, with this generation of the posts' joint key. Only a post gets its secrets.
    pub fn give_joint_key(&self, credentials: &Credentials, generation: u16) -> Credentials {
        let generations = (0..=generation).rev().filter(|_| credentials.certificate().role == Role::Post);
        let secrets = generations.map(|one| self.node_secret(NodeId::ANY_POST, one)).collect();
        let joint = Some(Joint { certificate: self.certify_joint_key(generation), secrets });
        let mut issued = credentials.issued().clone();
        // The posts may still have only an earlier key.
        let earlier = (0..generation).filter(|_| issued.certificate.role != Role::Post);
        earlier.for_each(|one| issued.roster.insert(self.certify_joint_key(one)));
        credentials.with(issued, joint, credentials.decrees().to_vec())
    }

    pub fn decree(&self, ruling: Ruling) -> Decree {
        Decree { signature: self.keys.sign(&ruling.digest()), ruling }
    }

    pub fn list(&self, all: Revocations) -> Vec<RevocationPage> {
        all.into_pages().map(|keys| RevocationPage { signature: self.keys.sign(&keys.digest()), keys }).collect()
    }

    fn node_secret(&self, node: NodeId, generation: u16) -> Secret {
        Secret(derive("embermesh 1 node key", &(self.seed.0, (node, generation)).to_bytes()))
    }
}
