//! A message's id, obtained before the message is submitted.
//!
//! The application keeps the booking, so it outlives the node's disk. Every try under it is the same pieces of the same
//! flow, and the destination's ledger drops all but one. A booking fits only the body that it was made for, since
//! that ledger would drop any other just the same.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, MessageId, NodeId, Seq, Wire};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::piece::pieces_in;

/// The start of a body's SHA-256. It guards against mistakes; an application gains nothing by deceiving its own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(pub [u8; 8]);
embermesh_bundle::wire_struct!(Fingerprint { 0 });

impl Fingerprint {
    pub fn of(body: &[u8]) -> Self {
        Self::from(Sha256::new_with_prefix(body))
    }
}

impl From<Sha256> for Fingerprint {
    fn from(hasher: Sha256) -> Self {
        let digest = hasher.finalize();
        Self(std::array::from_fn(|index| digest[index]))
    }
}

/// What a node must know of a message to book its id.
#[derive(Clone, Debug)]
pub struct Intent {
    pub to: NodeId,
    pub class: Class,
    pub len: u64,
    pub body: Fingerprint,
    /// If the node has accepted this message under this key, the booking is for that id.
    pub key: Option<String>,
}

/// An id for one message. Applications treat its text form as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Booking {
    pub(super) id: MessageId,
    pub(super) len: u64,
    pub(super) body: Fingerprint,
    /// Unix time. It can widen a destination's doubt, and decides nothing else.
    pub(super) booked_s: u32,
    /// It is left out of the text form, since what has been stored may have been tried.
    is_first_try: bool,
}

impl Booking {
    pub(super) fn new(id: MessageId, len: u64, body: Fingerprint, booked_s: u32) -> Self {
        Self { id, len, body, booked_s, is_first_try: false }
    }

    /// Says whether every earlier try, if there was any, is known to have been refused. A node that has restarted since
    /// then asks for a new booking, where otherwise it must take the message for one that may have been sent.
    #[must_use]
    pub fn for_first_try(self, is_first_try: bool) -> Self {
        Self { is_first_try, ..self }
    }

    pub fn is_first_try(&self) -> bool {
        self.is_first_try
    }

    pub fn id(&self) -> MessageId {
        self.id
    }

    pub(super) fn pieces(&self) -> Range<Seq> {
        self.id.seq..self.id.seq + pieces_in(self.len)
    }

    /// A booking that was mistyped or cut short could name another message's pieces.
    fn checksum(&self) -> u32 {
        let digest = blake3::hash(&((self.id, self.len), (self.body, self.booked_s)).to_bytes());
        u32::from_be_bytes(std::array::from_fn(|index| digest.as_bytes()[index]))
    }
}

impl fmt::Display for Booking {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let body = u64::from_be_bytes(self.body.0);
        write!(f, "{}.{}.{body:016x}{:08x}{:08x}", self.id, self.len, self.booked_s, self.checksum())
    }
}

impl FromStr for Booking {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let mut parts = text.splitn(3, '.');
            let (id, len): (MessageId, u32) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let bits = u128::from_str_radix(parts.next()?, 16).ok()?;
            let body = Fingerprint(((bits >> 64) as u64).to_be_bytes());
            let booking = Self::new(id, len.into(), body, (bits >> 32) as u32);
            (booking.checksum() == bits as u32 && id.seq < crate::piece::MAX_SEQ / 2).then_some(booking)
        };
        parse().ok_or_else(|| BadName { found: text.to_owned(), expected: "a booking, exactly as the node gave it" })
    }
}

impl From<Booking> for String {
    fn from(booking: Booking) -> Self {
        booking.to_string()
    }
}

impl TryFrom<String> for Booking {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applications store this form, so it must be read by every later release.
    const TEXT: &str = "41-1-reading-00c0ffee1234-7.5.04d588cb41b8022d6b49d20069a0e02d";

    #[test]
    fn a_booking_keeps_its_text_form_and_one_with_any_character_wrong_is_refused() {
        let id = "41-1-reading-00c0ffee1234-7".parse().unwrap();
        let booking = Booking::new(id, 5, Fingerprint::of(b"smoke"), 1_800_000_000);
        assert_eq!((booking.to_string(), TEXT.parse().ok()), (TEXT.to_owned(), Some(booking)));
        for at in 0..TEXT.len() {
            let other = if &TEXT[at..=at] == "2" { "3" } else { "2" };
            assert!([&TEXT[..at], other, &TEXT[at + 1..]].concat().parse::<Booking>().is_err(), "{at}");
            assert!(TEXT[..at].parse::<Booking>().is_err(), "{at}");
        }
    }
}
