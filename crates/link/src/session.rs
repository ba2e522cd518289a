//! The keys that two running nodes share. They outlive meetings, so that meeting again is cheap.

use embermesh_hop::cipher::Key;
pub use embermesh_hop::handshake::Dialect;
use embermesh_trust::Certificate;

use crate::wire::{Incarnation, Proof};

/// No meeting lives to send this frame, so its nonce is free for the proof.
const PROOF_NUMBER: u64 = u64::MAX;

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
        secrets: [[u8; 32]; 2],
    ) -> Self {
        let [send_key, receive_key] = secrets.each_ref().map(Key::new);
        Self { certificate, dialect, incarnation, meeting: 0, send_key, receive_key }
    }

    /// Moves on to the next meeting. A meeting's number must never be used again under the same keys.
    pub fn into_next(self) -> Option<Self> {
        Some(Self { meeting: self.meeting.checked_add(1)?, ..self })
    }

    /// Encrypts what follows the header, and appends the tag.
    pub fn seal(&self, number: u64, header_bytes: usize, frame: &mut Vec<u8>) {
        let (header, body) = frame.split_at_mut(header_bytes);
        let tag = self.send_key.seal(self.meeting, number, header, body);
        frame.extend_from_slice(&tag);
    }

    /// Returns the body of a genuine frame of this meeting. Any other is left garbled.
    pub fn open<'a>(&self, number: u64, header_bytes: usize, frame: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = frame.split_at_mut_checked(header_bytes)?;
        let (body, tag) = sealed.split_last_chunk_mut()?;
        self.receive_key.open(self.meeting, number, header, body, *tag).then_some(body)
    }

    pub fn prove(&self) -> Proof {
        self.send_key.seal(self.meeting, PROOF_NUMBER, &[], &mut [])
    }

    pub fn accepts(&self, meeting: u32, proof: Proof) -> bool {
        self.receive_key.open(meeting, PROOF_NUMBER, &[], &mut [], proof)
    }
}
