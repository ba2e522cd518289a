//! The cipher of every meeting: AES-128-CCM-8, as in RFC 6655.
//!
//! Unlike Poly1305 and GHASH, CCM's tag is as strong as it is long when cut short.

use aes::Aes128Enc;
use ccm::aead::{AeadInPlace, KeyInit};
use ccm::consts::{U8, U12};

pub const TAG_BYTES: usize = 8;
pub type Tag = [u8; TAG_BYTES];

/// The key of one direction. No meeting and number may be sealed twice under it.
#[derive(Clone, Copy)]
pub struct Key([u8; 16]);

impl Key {
    /// From one half of what a handshake leaves.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(core::array::from_fn(|index| secret[index]))
    }

    pub fn seal(self, meeting: u32, number: u64, header: &[u8], body: &mut [u8]) -> Tag {
        let tag = self.cipher().encrypt_in_place_detached(&nonce(meeting, number).into(), header, body);
        tag.expect("a frame is far below the cipher's limit").into()
    }

    /// Returns whether the body is genuine. Any other is left garbled.
    pub fn open(self, meeting: u32, number: u64, header: &[u8], body: &mut [u8], tag: Tag) -> bool {
        self.cipher().decrypt_in_place_detached(&nonce(meeting, number).into(), header, body, &tag.into()).is_ok()
    }

    /// Made for each use, since an expanded key takes 700 bytes and a carrier has a thousand sessions.
    fn cipher(self) -> ccm::Ccm<Aes128Enc, U8, U12> {
        ccm::Ccm::new(&self.0.into())
    }
}

fn nonce(meeting: u32, number: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..4].copy_from_slice(&meeting.to_le_bytes());
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    bytes
}
