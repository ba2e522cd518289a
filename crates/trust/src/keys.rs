//! Keys, signatures and tags. No other file touches the curve.

use core::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use embermesh_bundle::{FlowId, Wire, wire_struct};
use subtle::ConstantTimeEq;

use crate::FlowKey;
#[cfg(feature = "std")]
use crate::verified::Claim;

/// Hashes `bytes` so that the result means nothing under any other `purpose`.
pub(crate) fn derive(purpose: &'static str, bytes: &[u8]) -> [u8; 32] {
    blake3::derive_key(purpose, bytes)
}

/// 32 bytes that never show in `Debug` output.
#[derive(Clone)]
pub(crate) struct Secret(pub [u8; 32]);
wire_struct!(Secret { 0 });

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// A secret expanded for use, which costs one curve multiplication.
pub(crate) struct KeyPair(SigningKey);

impl fmt::Debug for KeyPair {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("KeyPair").field(&self.public()).finish()
    }
}

impl KeyPair {
    pub fn new(secret: &Secret) -> Self {
        Self(SigningKey::from_bytes(&secret.0))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        let signature = Signature(self.0.sign(digest).to_bytes());
        #[cfg(feature = "std")]
        Claim::new(&self.public(), digest, &signature).remember();
        signature
    }

    pub fn exchange_secret(&self) -> [u8; 32] {
        self.0.to_scalar_bytes()
    }

    pub fn pair_key(&self, other: &PublicKey) -> PairKey {
        let Some(point) = other.point() else {
            // A key that is no key shares nothing: nobody else can compute this one.
            return PairKey(Secret(derive("embermesh 1 unshared pair key", &self.exchange_secret())));
        };
        // This is X25519. Only on the Edwards curve does the library use vector instructions.
        let shared = point.to_edwards().mul_clamped(self.exchange_secret()).to_montgomery().to_bytes();
        let own = self.public().0;
        let material = [shared, own.min(other.0), own.max(other.0)];
        PairKey(Secret(derive("embermesh 1 pair key", material.as_flattened())))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PublicKey(pub [u8; 32]);
wire_struct!(PublicKey { 0 });

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_start_in_hex(f, &self.0)
    }
}

impl PublicKey {
    #[cfg(not(feature = "std"))]
    pub fn verifies(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        self.checks_out(digest, signature)
    }

    #[cfg(feature = "std")]
    pub fn verifies(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        let claim = Claim::new(self, digest, signature);
        if claim.is_known() {
            return true;
        }
        let good = self.checks_out(digest, signature);
        if good {
            claim.remember();
        }
        good
    }

    fn checks_out(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        self.point().is_some_and(|key| key.verify_strict(digest, &signature).is_ok())
    }

    pub fn exchange_key(&self) -> [u8; 32] {
        self.point().map_or([0; 32], |key| key.to_montgomery().to_bytes())
    }

    fn point(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0).ok().filter(|key| !key.is_weak())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signature(pub(crate) [u8; 64]);
wire_struct!(Signature { 0 });

impl Signature {
    /// Stands where one is left out. It is valid under no key.
    pub const NONE: Self = Self([0; 64]);
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_start_in_hex(f, &self.0)
    }
}

fn write_start_in_hex(f: &mut fmt::Formatter, bytes: &[u8]) -> fmt::Result {
    bytes.iter().take(4).try_for_each(|byte| write!(f, "{byte:02x}"))?;
    f.write_str("..")
}

/// A key that only two nodes hold. It is the same in both directions, so tagged bytes must name their sender.
#[derive(Clone, Debug)]
pub struct PairKey(pub(crate) Secret);

impl PairKey {
    pub fn flow_key(&self, flow: &FlowId) -> FlowKey {
        let key = derive("embermesh 1 flow key", &(self.0.0, *flow).to_bytes());
        FlowKey(core::array::from_fn(|index| key[index]))
    }

    pub fn tag(&self, bytes: &[u8]) -> Tag {
        let mut tag = Tag([0; 12]);
        tag.0.copy_from_slice(&blake3::keyed_hash(&self.0.0, bytes).as_bytes()[..12]);
        tag
    }
}

/// A message authentication code. Comparing two takes constant time.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Tag([u8; 12]);
wire_struct!(Tag { 0 });

impl PartialEq for Tag {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pair_key_comes_from_x25519_as_in_earlier_releases() {
        for seed in 0..50 {
            let [own, other] = [seed, seed + 100].map(|seed| KeyPair::new(&Secret([seed; 32])));
            let shared = other.0.verifying_key().to_montgomery().mul_clamped(own.exchange_secret()).to_bytes();
            let material = [shared, own.public().0.min(other.public().0), own.public().0.max(other.public().0)];
            assert_eq!(own.pair_key(&other.public()).0.0, derive("embermesh 1 pair key", material.as_flattened()));
        }
    }

    /// Every other test signs and checks in one process, and so is answered from memory.
    #[test]
    fn a_signature_checks_out_on_the_curve() {
        let keys = KeyPair::new(&Secret([1; 32]));
        let signature = keys.sign(&[2; 32]);
        assert!(keys.public().checks_out(&[2; 32], &signature));
        assert!(!keys.public().verifies(&[3; 32], &signature));
    }
}
