//! A message's id, obtained before the message is submitted.
//!
//! The application keeps the booking, so it outlives the node's disk. Every try under it is the same pieces of the same
//! flow, and the destination's ledger drops all but one. A booking fits only the body that it was made for, since
//! that ledger would drop any other just the same.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, Epoch, MAX_SEQ, MessageId, Seq, Wire, pieces_in};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::Address;

/// How many of its earlier starts an issuer names, in a booking or in a task.
pub const STARTS_NAMED: usize = 8;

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
    pub to: Address,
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
    pub id: MessageId,
    pub len: u64,
    pub body: Fingerprint,
    /// No try was accepted before this second of steady time, in the start that gave the id. It can narrow a
    /// destination's doubt, and decides nothing else. Releases up to 0.4.0 put a date here, which is never read, since
    /// no disk knows their starts by name.
    pub booked_s: u32,
    /// For a task, the starts that came before the one that booked it. A lost disk cannot take its place from it.
    /// For a member's share in a group's file, the start that booked it.
    follows: [Epoch; STARTS_NAMED],
    named: u8,
    /// It is left out of the text form, since what has been stored may have been tried.
    is_first_try: bool,
    /// It is left out of the text form too.
    has_brief_key: bool,
    /// So are these.
    errand: Option<MessageId>,
    is_replaceable: bool,
}

impl Booking {
    pub fn new(id: MessageId, len: u64, body: Fingerprint, booked_s: u32, starts: &[Epoch]) -> Self {
        let follows = std::array::from_fn(|index| starts.get(index).copied().unwrap_or_default());
        Self {
            id,
            len,
            body,
            booked_s,
            follows,
            named: starts.len().min(STARTS_NAMED) as u8,
            is_first_try: false,
            has_brief_key: false,
            errand: None,
            is_replaceable: false,
        }
    }

    pub fn follows(&self) -> &[Epoch] {
        &self.follows[..self.named.into()]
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

    /// A booked task's key lasts as long as the task. With this it lasts only its hour, as a sender expects for whom a
    /// service in the node has booked unasked.
    #[must_use]
    pub fn with_brief_key(self) -> Self {
        Self { has_brief_key: true, ..self }
    }

    pub fn has_brief_key(&self) -> bool {
        self.has_brief_key
    }

    /// For a task that may come to have several bookings, of which this id was the `first`. A device runs only one of the
    /// tasks that name it. They must all be for that device, and have one body.
    #[must_use]
    pub fn on_errand(self, first: MessageId) -> Self {
        Self { errand: Some(first), ..self }
    }

    pub fn errand(&self) -> Option<MessageId> {
        self.errand
    }

    /// Says whether every earlier try has named its errand. A node that has lost its disk since then gives the task a
    /// new id, since it cannot tell whether a later task has passed this one.
    #[must_use]
    pub fn replaceable(self, is_replaceable: bool) -> Self {
        Self { is_replaceable, ..self }
    }

    pub fn is_replaceable(&self) -> bool {
        self.is_replaceable
    }

    pub fn id(&self) -> MessageId {
        self.id
    }

    pub fn pieces(&self) -> Range<Seq> {
        self.id.seq..self.id.seq + pieces_in(self.len)
    }

    /// A booking that was mistyped or cut short could name another message's pieces.
    fn checksum(&self) -> u32 {
        let mut bytes = ((self.id, self.len), (self.body, self.booked_s)).to_bytes();
        self.follows().iter().for_each(|start| start.encode(&mut bytes));
        let digest = blake3::hash(&bytes);
        u32::from_be_bytes(std::array::from_fn(|index| digest.as_bytes()[index]))
    }
}

impl fmt::Display for Booking {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let body = u64::from_be_bytes(self.body.0);
        write!(f, "{}.{}.{body:016x}{:08x}{:08x}", self.id, self.len, self.booked_s, self.checksum())?;
        self.follows().iter().try_for_each(|start| write!(f, ".{start}"))
    }
}

impl FromStr for Booking {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let mut parts = text.split('.');
            let (id, len): (MessageId, u32) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let bits = u128::from_str_radix(parts.next()?, 16).ok()?;
            let body = Fingerprint(((bits >> 64) as u64).to_be_bytes());
            let follows: Vec<Epoch> = parts.map(|name| name.parse().ok()).collect::<Option<_>>()?;
            let booking = Self::new(id, len.into(), body, (bits >> 32) as u32, &follows);
            (booking.checksum() == bits as u32 && id.seq < MAX_SEQ / 2).then_some(booking)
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
    const WITH_NAMES: &str = "41-1-reading-00c0ffee1234-7.5.04d588cb41b8022d6b49d200b2533842.000000000abc.000000000def";

    #[test]
    fn a_booking_keeps_its_text_form_and_one_with_any_character_wrong_is_refused() {
        let id = "41-1-reading-00c0ffee1234-7".parse().unwrap();
        for (text, follows) in [(TEXT, &[][..]), (WITH_NAMES, &[Epoch::new(0xabc), Epoch::new(0xdef)])] {
            let booking = Booking::new(id, 5, Fingerprint::of(b"smoke"), 1_800_000_000, follows);
            assert_eq!((booking.to_string(), text.parse().ok()), (text.to_owned(), Some(booking)));
            for at in 0..text.len() {
                let other = if &text[at..=at] == "2" { "3" } else { "2" };
                assert!([&text[..at], other, &text[at + 1..]].concat().parse::<Booking>().is_err(), "{at}");
                assert!(text[..at].parse::<Booking>().is_err(), "{at}");
            }
        }
    }
}
