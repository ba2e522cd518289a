//! Keys, signatures and tags. No other file touches the curve.

use std::cell::RefCell;
use std::collections::HashSet;
use std::fmt;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use embermesh_bundle::wire_struct;
use subtle::ConstantTimeEq;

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
        Signature(self.0.sign(digest).to_bytes())
    }

    pub fn exchange_secret(&self) -> [u8; 32] {
        self.0.to_scalar_bytes()
    }

    pub fn pair_key(&self, other: &PublicKey) -> PairKey {
        let Some(point) = other.point() else {
            // A key that is no key shares nothing: nobody else can compute this one.
            return PairKey(Secret(derive("embermesh 1 unshared pair key", &self.exchange_secret())));
        };
        let shared = point.to_montgomery().mul_clamped(self.exchange_secret()).to_bytes();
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

/// How many good signatures a thread remembers before it starts afresh: 4 MiB of them at most.
const MOST_REMEMBERED: usize = 100_000;

thread_local! {
    /// A notice or certificate is shown to a node many times, and in the simulator to thousands of nodes.
    static VERIFIED: RefCell<HashSet<[u8; 32]>> = RefCell::default();
}

impl PublicKey {
    pub fn verifies(&self, digest: &[u8; 32], signature: &Signature) -> bool {
        let claim = *blake3::Hasher::new().update(&self.0).update(digest).update(&signature.0).finalize().as_bytes();
        VERIFIED.with_borrow_mut(|verified| {
            if verified.contains(&claim) {
                return true;
            }
            let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
            let good = self.point().is_some_and(|key| key.verify_strict(digest, &signature).is_ok());
            if good {
                if verified.len() >= MOST_REMEMBERED {
                    verified.clear();
                }
                verified.insert(claim);
            }
            good
        })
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
pub struct PairKey(Secret);

impl PairKey {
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
