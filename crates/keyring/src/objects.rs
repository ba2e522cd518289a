//! The keys of objects, and the signatures on their charters.

use alloc::boxed::Box;

use embermesh_bundle::{Role, Wire};
use embermesh_trust::{Certificate, FlowKey};
use embermesh_wire::object::{Charter, SignedCharter};

use crate::{Keyring, digest};

const CHARTER_DOMAIN: u8 = 24;
const OBJECT_SECRET_DOMAIN: u8 = 25;

/// An object takes room and air all over the fleet, so a captured sensor must not be able to start one.
fn may_charter(certificate: &Certificate) -> bool {
    certificate.issuer || certificate.role == Role::Post
}

impl Keyring {
    pub fn may_charter(&self) -> bool {
        may_charter(self.me())
    }

    /// The same file in the same `order` always gets the same key here, so a retry names the same object even after a lost disk.
    pub fn object_key(&self, order: &[u8], file: &[u8]) -> FlowKey {
        let subject = [&digest(OBJECT_SECRET_DOMAIN, file), order].concat();
        FlowKey::from_bytes(&self.object_secret(&subject)).expect("any 16 bytes are a key")
    }

    /// Bytes that only this node can derive from `subject`.
    pub fn object_secret(&self, subject: &[u8]) -> [u8; 16] {
        let signature = self.credentials.sign(&digest(OBJECT_SECRET_DOMAIN, subject));
        let secret = blake3::derive_key("embermesh object secret", &signature.to_bytes());
        core::array::from_fn(|index| secret[index])
    }

    /// It always has the certificate, since it is offered once in a meeting and can overtake a new post's announcement.
    pub fn sign_charter(&self, charter: Charter) -> SignedCharter {
        let signature = self.credentials.sign(&digest(CHARTER_DOMAIN, &charter.to_bytes()));
        SignedCharter { charter, certificate: Some(Box::new(self.me().clone())), signature }
    }

    /// The generation of its issuer's keys that signed it, if those are in force and may.
    pub fn charter_generation(&self, SignedCharter { charter, certificate, signature }: &SignedCharter) -> Option<u16> {
        let digest = digest(CHARTER_DOMAIN, &charter.to_bytes());
        let signer = self.signer(charter.issuer, certificate.as_deref(), &digest, signature)?;
        may_charter(signer).then_some(signer.generation)
    }
}
