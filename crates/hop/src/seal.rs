//! What the fleet key protects.

use alloc::vec::Vec;

use subtle::ConstantTimeEq;

const SEAL_BYTES: usize = 4;
/// A call that finds neighbours fits the smallest MTU.
const LONGEST_CALL: usize = 240;

/// Encrypts and authenticates calls in the SIV manner: the tag of the plaintext is also the nonce.
///
/// A cipher with a nonce and a full tag would more than double a beacon. A forged call can only cause a greeting.
pub struct CallSeal {
    first: u8,
    longest_bytes: usize,
    fleet_key: [u8; 32],
    tag_key: [u8; 32],
    mask_key: [u8; 32],
}

impl CallSeal {
    /// What it adds to a body.
    pub const OVERHEAD: usize = 1 + SEAL_BYTES;

    pub fn new(fleet_key: &[u8; 32], version: u8) -> Self {
        Self::of_kind(fleet_key, version << 2, LONGEST_CALL)
    }

    /// For datagrams that begin with `first`, and whose bodies are shorter than `longest_bytes`.
    pub fn of_kind(fleet_key: &[u8; 32], first: u8, longest_bytes: usize) -> Self {
        let derive = |context| blake3::derive_key(context, &[&fleet_key[..], &[first]].concat());
        Self {
            first,
            longest_bytes,
            fleet_key: *fleet_key,
            tag_key: derive("embermesh link call tag"),
            mask_key: derive("embermesh link call mask"),
        }
    }

    pub fn version(&self) -> u8 {
        self.first >> 2
    }

    pub fn with_version(&self, version: u8) -> Self {
        Self::new(&self.fleet_key, version)
    }

    pub fn seal(&self, body: &[u8]) -> Vec<u8> {
        let tag = self.tag(body);
        let mut datagram = [&[self.first], body, &tag].concat();
        self.mask(&tag, &mut datagram[1..=body.len()]);
        datagram
    }

    /// Returns the body of a call that was sealed with this key and version.
    pub fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (body, tag) =
            datagram.get_mut(1..)?.split_last_chunk_mut().filter(|(body, _)| body.len() < self.longest_bytes)?;
        self.mask(tag, body);
        bool::from(self.tag(body).ct_eq(tag)).then_some(body)
    }

    fn tag(&self, body: &[u8]) -> [u8; SEAL_BYTES] {
        let hash = blake3::keyed_hash(&self.tag_key, body);
        core::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn mask(&self, tag: &[u8; SEAL_BYTES], body: &mut [u8]) {
        for (chunk, index) in body.chunks_mut(blake3::OUT_LEN).zip(0..) {
            let mut input = [index; SEAL_BYTES + 1];
            input[..SEAL_BYTES].copy_from_slice(tag);
            let mask = blake3::keyed_hash(&self.mask_key, &input);
            chunk.iter_mut().zip(mask.as_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}
