//! Keys that follow from the nodes' numbers, so that one node can encrypt for another of which it knows nothing else.
//!
//! This is Sakai, Ohgishi and Kasahara's key agreement, on the curve BLS12-381. The authority multiplies the hash of each identity by its
//! secret `s`. A source pairs its `s H1(source)` with `H2(destination)`, and the destination pairs `H1(source)` with its
//! `s H2(destination)`. No number of captured nodes gives anyone else that value. See journal/keys-from-numbers.md.

use std::sync::{Arc, LazyLock};

use blst::{blst_fp12, min_pk, min_sig};
use embermesh_bundle::{Malformed, Reader, Wire};

use crate::Identity;
use crate::keys::{PairKey, Secret, derive};

/// The two hashes are those of RFC 9380, and these tags keep them apart from any other use.
const SOURCE_TAG: &[u8] = b"EMBERMESH-V01-CS01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_";
const DESTINATION_TAG: &[u8] = b"EMBERMESH-V01-CS02-with-BLS12381G2_XMD:SHA-256_SSWU_RO_";
/// The library multiplies a hash by a scalar when it signs, so signing with this gives the hash itself.
const ONE: [u8; 32] = {
    let mut big_endian = [0; 32];
    big_endian[31] = 1;
    big_endian
};

impl Identity {
    fn as_source(self, scalar: &[u8; 32]) -> min_sig::Signature {
        min_sig::SecretKey::from_bytes(scalar).expect("it is a scalar").sign(&self.to_bytes(), SOURCE_TAG, &[])
    }

    fn as_destination(self, scalar: &[u8; 32]) -> min_pk::Signature {
        min_pk::SecretKey::from_bytes(scalar).expect("it is a scalar").sign(&self.to_bytes(), DESTINATION_TAG, &[])
    }
}

/// The secrets of one identity.
struct Halves {
    as_source: min_sig::Signature,
    as_destination: min_pk::Signature,
}

impl Wire for Halves {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.as_source.compress(), self.as_destination.compress()).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (source, destination): ([u8; 48], [u8; 96]) = input.get()?;
        match (min_sig::Signature::uncompress(&source), min_pk::Signature::uncompress(&destination)) {
            (Ok(as_source), Ok(as_destination)) => Ok(Self { as_source, as_destination }),
            _ => Err(Malformed("an identity key is not on its curve")),
        }
    }
}

type Issuing = Box<dyn FnOnce() -> Vec<Halves> + Send>;

/// A node's secrets, by generation. They are computed on first use, so that enrolling a simulated fleet is only hashing.
#[derive(Clone)]
pub struct IdentityKeys(Arc<LazyLock<Vec<Halves>, Issuing>>);

impl IdentityKeys {
    /// Those of `newest` and of its earlier generations.
    pub(crate) fn issue(seed: &Secret, newest: Identity) -> Self {
        let material = derive("embermesh 1 identity authority", &seed.0);
        Self(Arc::new(LazyLock::new(Box::new(move || {
            let scalar = min_pk::SecretKey::key_gen(&material, &[]).expect("32 bytes are enough").to_bytes();
            let identities = (0..=newest.generation).map(|generation| Identity { generation, ..newest });
            identities
                .map(|one| Halves { as_source: one.as_source(&scalar), as_destination: one.as_destination(&scalar) })
                .collect()
        }))))
    }

    /// The key for what this node sends to `destination` under that `generation` of its own. It costs a pairing, so keep it.
    pub fn to(&self, destination: Identity, generation: u16) -> Option<PairKey> {
        Some(pair(self.0.get(usize::from(generation))?.as_source, destination.as_destination(&ONE)))
    }

    /// The same key, at its destination.
    pub fn from(&self, source: Identity, generation: u16) -> Option<PairKey> {
        let own = self.0.get(usize::from(generation))?;
        Some(pair(source.as_source(&ONE), own.as_destination))
    }
}

fn pair(source: min_sig::Signature, destination: min_pk::Signature) -> PairKey {
    let shared = blst_fp12::miller_loop(&destination.into(), &source.into()).final_exp();
    PairKey(Secret(derive("embermesh 1 identity pair key", &shared.to_bendian())))
}

/// Only the credentials' file has these.
pub(crate) struct FiledIdentityKeys(pub IdentityKeys);

impl Wire for FiledIdentityKeys {
    fn encode(&self, out: &mut Vec<u8>) {
        LazyLock::force(&self.0.0).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let halves: Vec<Halves> = input.get()?;
        Ok(Self(IdentityKeys(Arc::new(LazyLock::new(Box::new(move || halves))))))
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::NodeId;

    use super::*;

    fn identity(node: u32, generation: u16) -> Identity {
        Identity { node: NodeId(node), generation }
    }

    #[test]
    fn only_the_two_identities_of_one_fleet_get_their_key() {
        let identities = [identity(1, 0), identity(1, 1), identity(2, 0), identity(2, 1), identity(300, 0)];
        let mut seen = Vec::new();
        for seed in [Secret([1; 32]), Secret([2; 32])] {
            for (source, destination) in identities.iter().flat_map(|&one| identities.map(|other| (one, other))) {
                let sent = IdentityKeys::issue(&seed, source).to(destination, source.generation).unwrap().0.0;
                let successor = IdentityKeys::issue(&seed, Identity { generation: 2, ..destination });
                assert_eq!(successor.from(source, destination.generation).unwrap().0.0, sent);
                assert!(!seen.contains(&sent), "{source:?} to {destination:?}");
                seen.push(sent);
            }
        }
        assert!(IdentityKeys::issue(&Secret([1; 32]), identity(2, 0)).from(identity(1, 0), 1).is_none());
    }

    /// Stored messages depend on it, so no later version of the library may change it.
    #[test]
    fn a_key_is_the_one_that_it_has_always_been() {
        let key = IdentityKeys::issue(&Secret([1; 32]), identity(1, 0)).to(identity(2, 0), 0).unwrap();
        assert_eq!(key.0.0[..8], [225, 15, 81, 206, 253, 15, 3, 195]);
    }
}
