//! The keys that two running nodes share. They outlive meetings, so that meeting again is cheap.

use embermesh_trust::Certificate;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::wire::{HEADER_BYTES, Incarnation, Proof, TAG_BYTES};

/// No meeting lives to send this frame, so its nonce is free for the proof.
const PROOF_NUMBER: u64 = u64::MAX;

pub struct Session {
    pub certificate: Certificate,
    pub incarnation: Incarnation,
    /// The meeting in progress, or else the next. It only rises, and is part of every nonce.
    pub meeting: u32,
    send_key: [u8; 32],
    receive_key: [u8; 32],
}

impl Session {
    pub fn new(certificate: Certificate, incarnation: Incarnation, send_key: [u8; 32], receive_key: [u8; 32]) -> Self {
        Self { certificate, incarnation, meeting: 0, send_key, receive_key }
    }

    /// Encrypts what follows the header, and appends the tag.
    pub fn seal(&self, number: u64, frame: &mut Vec<u8>) {
        let (header, body) = frame.split_at_mut(HEADER_BYTES);
        let tag = self.tag(number, header, body);
        frame.extend_from_slice(&tag);
    }

    /// Returns the body of a genuine frame of this meeting. Any other is left garbled.
    pub fn open<'a>(&self, number: u64, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = frame.split_at_mut_checked(HEADER_BYTES)?;
        let body = cipher(&self.receive_key).open_in_place(nonce(self.meeting, number), Aad::from(header), sealed);
        Some(body.ok()?)
    }

    pub fn prove(&self) -> Proof {
        self.tag(PROOF_NUMBER, &[], &mut [])
    }

    pub fn accepts(&self, meeting: u32, mut proof: Proof) -> bool {
        cipher(&self.receive_key).open_in_place(nonce(meeting, PROOF_NUMBER), Aad::empty(), &mut proof).is_ok()
    }

    fn tag(&self, number: u64, header: &[u8], body: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = cipher(&self.send_key)
            .seal_in_place_separate_tag(nonce(self.meeting, number), Aad::from(header), body)
            .expect("a frame is far below the cipher's limit");
        tag.as_ref().try_into().expect("Poly1305 tags have 16 bytes")
    }
}

/// Made for each use: that costs a copy, whereas keeping it would cost 544 bytes a key.
fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("ChaCha20 keys have 32 bytes"))
}

fn nonce(meeting: u32, number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..4].copy_from_slice(&meeting.to_le_bytes());
    bytes[4..].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}
