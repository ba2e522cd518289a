//! The root of trust. It stays off the mesh: no node ever holds it.

use embermesh_bundle::{NodeId, Role, Wire};

use crate::credentials::Issued;
use crate::keys::{KeyPair, Secret, Signature, derive};
use crate::{Certificate, Credentials, Decree, RevocationPage, Revocations, Roster, Ruling};

/// Every key in the fleet derives from the authority's seed, so a replacement for a burnt node gets the same keys.
#[derive(Debug)]
pub struct Authority {
    pub(crate) seed: Secret,
    keys: KeyPair,
    pub(crate) admits_old_releases: bool,
}

impl Authority {
    pub fn generate() -> Self {
        Self::from_seed(rand::random())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            seed: Secret(seed),
            keys: KeyPair::new(&Secret(derive("embermesh 1 authority key", &seed))),
            admits_old_releases: false,
        }
    }

    /// The same, for a fleet that release 0.4.0 or an earlier one founded. See [`Credentials::admit_old_releases`].
    #[must_use]
    pub fn admitting_old_releases(self) -> Self {
        Self { admits_old_releases: true, ..self }
    }

    pub fn certify(&self, node: NodeId, role: Role, issuer: bool, generation: u16) -> Certificate {
        let key = KeyPair::new(&self.node_secret(node, generation)).public();
        let unsigned = Certificate { node, role, issuer, generation, key, signature: Signature([0; 64]) };
        Certificate { signature: self.keys.sign(&unsigned.digest()), ..unsigned }
    }

    /// Makes a node's credentials from a roster of this authority's certificates. A post gets all of the roster,
    /// and so does an issuer, which encrypts tasks for any node. Any other node gets only the posts.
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
            roster: if role == Role::Post || issuer { roster.clone() } else { roster.only_posts() },
        };
        Credentials::new(issued, Vec::new(), self.admits_old_releases)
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
