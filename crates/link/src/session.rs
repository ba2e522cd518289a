//! The keys that two running nodes share. They outlive meetings, so that meeting again is cheap.

use aes::Aes128Enc;
use ccm::aead::{AeadInPlace, KeyInit};
use ccm::consts::{U8, U12};
use embermesh_trust::Certificate;

use crate::wire::{Incarnation, Proof, TAG_BYTES};

/// No meeting lives to send this frame, so its nonce is free for the proof.
const PROOF_NUMBER: u64 = u64::MAX;

/// AES-128-CCM-8, as in RFC 6655. Unlike Poly1305 and GHASH, CCM's tag is as strong as it is long when cut short.
type Cipher = ccm::Ccm<Aes128Enc, U8, U12>;
type Key = [u8; 16];

/// What both ends of a session speak. It covers the records in their lanes too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub version: u8,
    /// A bit for each optional feature that both have. Version 2 began with none.
    pub features: u64,
}

impl Dialect {
    /// A grant of credit can say that it is a poll.
    pub(crate) const POLLING: u64 = 1;
    /// A modem is preferred to a metered radio.
    pub(crate) const METERED_LAST: u64 = 1 << 6;

    pub(crate) fn ranks_metered_last(self) -> bool {
        self.features & Self::METERED_LAST != 0
    }

    pub(crate) fn has_polling(self) -> bool {
        self.features & Self::POLLING != 0
    }
}

pub struct Session {
    pub certificate: Certificate,
    pub dialect: Dialect,
    pub incarnation: Incarnation,
    /// The meeting in progress, or else the next. It only rises, and is part of every nonce.
    pub meeting: u32,
    send_key: Key,
    receive_key: Key,
}

impl Session {
    pub fn new(
        (certificate, dialect): (Certificate, Dialect),
        incarnation: Incarnation,
        send_key: [u8; 32],
        receive_key: [u8; 32],
    ) -> Self {
        let [send_key, receive_key] = [send_key, receive_key].map(|key| std::array::from_fn(|index| key[index]));
        Self { certificate, dialect, incarnation, meeting: 0, send_key, receive_key }
    }

    /// Moves on to the next meeting. A meeting's number must never be used again under the same keys.
    pub fn into_next(self) -> Option<Self> {
        Some(Self { meeting: self.meeting.checked_add(1)?, ..self })
    }

    /// Encrypts what follows the header, and appends the tag.
    pub fn seal(&self, number: u64, header_bytes: usize, frame: &mut Vec<u8>) {
        let (header, body) = frame.split_at_mut(header_bytes);
        let tag = self.tag(number, header, body);
        frame.extend_from_slice(&tag);
    }

    /// Returns the body of a genuine frame of this meeting. Any other is left garbled.
    pub fn open<'a>(&self, number: u64, header_bytes: usize, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = frame.split_at_mut_checked(header_bytes)?;
        let (body, tag) = sealed.split_last_chunk_mut()?;
        self.verify(nonce(self.meeting, number), header, body, *tag).then_some(body)
    }

    pub fn prove(&self) -> Proof {
        self.tag(PROOF_NUMBER, &[], &mut [])
    }

    pub fn accepts(&self, meeting: u32, proof: Proof) -> bool {
        self.verify(nonce(meeting, PROOF_NUMBER), &[], &mut [], proof)
    }

    fn tag(&self, number: u64, header: &[u8], body: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = cipher(self.send_key).encrypt_in_place_detached(&nonce(self.meeting, number).into(), header, body);
        tag.expect("a frame is far below the cipher's limit").into()
    }

    fn verify(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8], tag: [u8; TAG_BYTES]) -> bool {
        cipher(self.receive_key).decrypt_in_place_detached(&nonce.into(), header, body, &tag.into()).is_ok()
    }
}

/// Made for each use, since an expanded key takes 700 bytes and a carrier has a thousand sessions.
fn cipher(key: Key) -> Cipher {
    Cipher::new(&key.into())
}

fn nonce(meeting: u32, number: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[..4].copy_from_slice(&meeting.to_le_bytes());
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    bytes
}
