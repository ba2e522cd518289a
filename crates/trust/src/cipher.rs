//! End-to-end encryption, with AES-128-GCM-SIV (RFC 8452).
//!
//! A retry can seal other bytes under the same id, and a restored disk knows no counter. So no nonce could be trusted
//! to be new, and the cipher is one that then reveals only whether two whole inputs were equal.

use alloc::vec::Vec;
use core::fmt;

use aes_gcm_siv::{AeadInOut, Aes128GcmSiv, KeyInit, Nonce};
use embermesh_bundle::wire_struct;

pub const CIPHER_TAG_BYTES: usize = 16;

/// Encrypts the pieces of one flow.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FlowKey(pub(crate) [u8; 16]);
wire_struct!(FlowKey { 0 });

impl fmt::Debug for FlowKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("<secret>")
    }
}

impl FlowKey {
    /// Returns a tag that covers `bytes`, `number` and `context`. The same `number` may be used again.
    pub fn encrypt(&self, number: u64, context: &[u8], bytes: &mut [u8]) -> [u8; CIPHER_TAG_BYTES] {
        let tag = self.cipher().encrypt_inout_detached(&nonce(number), context, bytes.into());
        tag.expect("only 64 GiB is too long").into()
    }

    /// `None` unless this key gave `tag`.
    pub fn decrypt(&self, number: u64, context: &[u8], bytes: &[u8], tag: [u8; CIPHER_TAG_BYTES]) -> Option<Vec<u8>> {
        let mut plain = bytes.to_vec();
        self.cipher().decrypt_inout_detached(&nonce(number), context, (&mut plain[..]).into(), &tag.into()).ok()?;
        Some(plain)
    }

    /// Hides another key under this one, or reveals one that was hidden. `context` must have a tag that the other key made,
    /// so that no two are hidden alike, and so that a wrong one shows.
    pub fn mask(&self, number: u64, context: &[u8], other: [u8; 16]) -> Self {
        let pad = self.encrypt(number, context, &mut []);
        Self(core::array::from_fn(|index| other[index] ^ pad[index]))
    }

    pub fn into_bytes(self) -> [u8; 16] {
        self.0
    }

    fn cipher(&self) -> Aes128GcmSiv {
        Aes128GcmSiv::new(&self.0.into())
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    nonce
}
