//! The layout of a modem's datagrams. Each is a broadcast, so each names its sender and its receiver.
//!
//! ```text
//! frame: cue and number (1) | sender (1) | receiver (1) | parcel, lanes and ack (1) | urgent? | normal? | tag (8)
//!                                                         \_________________ encrypted _______________/
//! ```

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};

use crate::wire::{Incarnation, Level, Proof, ROLES, TAG_BYTES};

/// The length of a frame without data.
pub const BARE_BYTES: usize = Header::BYTES + 1 + TAG_BYTES;
/// The usual length of a call that holds no handshake.
pub const CALL_BYTES: usize = 24;
/// Frame numbers go on air modulo this.
pub const NUMBERS: u64 = 32;

/// Stands for a node in frames. Nodes can share one, and the tag then tells them apart.
pub type Handle = u8;

/// About how many of a radio's hops away the nearest post is.
pub type Depth = u8;
/// The depth of a node with no route to one.
pub const CUT_OFF: Depth = u8::MAX;

pub const MOST_FOLLOWERS: usize = 3;

/// What follows a frame on air. All who hear the frame leave room for that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cue {
    /// A reply, which nothing follows.
    Done,
    /// A reply that invites a full frame.
    Go,
    /// It wants a reply.
    Ask,
    /// It wants a reply, and to be invited.
    More,
    /// The same, for urgent bytes or for a first frame, which a relay's own backlog is no reason to put off.
    Knock,
    /// It wants a reply, and invites a full one.
    Trade,
}

impl Cue {
    const ALL: [Self; 6] = [Self::Done, Self::Go, Self::Ask, Self::More, Self::Knock, Self::Trade];
    /// Lower values of the top three bits begin calls.
    const FIRST: u8 = 2;

    pub fn asks(self) -> bool {
        !matches!(self, Self::Done | Self::Go)
    }

    pub fn invites(self) -> bool {
        matches!(self, Self::Go | Self::Trade)
    }
}

/// The part of a frame that is authenticated but not encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub cue: Cue,
    pub number: u8,
    pub from: Handle,
    pub to: Handle,
}

impl Header {
    pub const BYTES: usize = 3;

    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[first, from, to] = datagram.first_chunk().filter(|_| datagram.len() >= BARE_BYTES)?;
        let cue = *Cue::ALL.get(usize::from((first >> 5).checked_sub(Cue::FIRST)?))?;
        Some(Self { cue, number: low_bits(first.into()), from, to })
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        [(self.cue as u8 + Cue::FIRST) << 5 | self.number, self.from, self.to]
    }
}

pub fn low_bits(number: u64) -> u8 {
    (number % NUMBERS) as u8
}

/// The first number from `floor` on that has these low bits.
pub fn at_least(floor: u64, low: u8) -> u64 {
    floor + u64::from(low).wrapping_sub(floor) % NUMBERS
}

/// The decrypted content of a frame.
#[derive(Debug, PartialEq, Eq)]
pub struct Body<'a> {
    /// The low bits of the last frame that the sender has heard.
    pub ack: u8,
    /// It alternates from one parcel to the next.
    pub is_odd: bool,
    /// The sender is short of airtime, so the peer's normal lane should gather more for each frame.
    /// A frame with urgent bytes has no room to say so.
    pub is_short: bool,
    /// By lane.
    pub parcel: [&'a [u8]; 2],
}

impl<'a> Body<'a> {
    /// The most that it takes to say where the urgent bytes end, in a frame with both lanes.
    pub const SPLIT_BYTES: usize = 2;

    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let first: u8 = input.get()?;
        let urgent_bytes = match first >> 5 & 3 {
            1 => input.rest().len(),
            2 => input.get()?,
            _ => 0,
        };
        let parcel = [input.take(urgent_bytes)?, input.rest()];
        Ok(Self { ack: low_bits(first.into()), is_odd: first >> 7 == 1, is_short: first >> 5 & 3 == 3, parcel })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let [urgent, normal] = self.parcel;
        let lanes = if urgent.is_empty() { 3 * u8::from(self.is_short) } else { 1 + u8::from(!normal.is_empty()) };
        out.push(u8::from(self.is_odd) << 7 | lanes << 5 | self.ack);
        if lanes == 2 {
            urgent.len().encode(out);
        }
        out.extend(urgent.iter().chain(normal));
    }
}

/// A datagram that needs only the fleet key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call<'a> {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Rises with each call, so that a replay shows.
    pub counter: u32,
    pub role: Role,
    pub depth: Depth,
    /// It has no route yet, and will have that depth once it has met the node that it is greeting.
    pub is_joining: bool,
    /// How many it has met that are further from a post, up to [`MOST_FOLLOWERS`].
    pub followers: u8,
    /// How many the caller hears.
    pub crowd: Level,
    pub purpose: Purpose<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose<'a> {
    /// It gives the tenths of a second until the next, and ends with a banner and broadcast records.
    Beacon {
        interval: Level,
        /// A peer whose meeting has ended at this end, and which may not know.
        parted: Option<Handle>,
        tail: &'a [u8],
    },
    Greeting {
        to: NodeId,
        word: Word<'a>,
    },
}

/// Names an offer by the start of its hash.
pub type OfferName = [u8; 2];
/// Names a certificate in the same way, so that a caller can say which it has. Zero is none.
pub type CertificateName = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word<'a> {
    /// "I have this certificate of yours. Answer that offer again, or else let me make it."
    Hello(CertificateName, Option<OfferName>),
    /// "I have this certificate of yours, and here is mine if you lack it. Make your offer."
    Proceed(CertificateName, &'a [u8]),
    /// The caller's certificate if the peer lacks it, and its half of the handshake.
    Offer(&'a [u8], &'a [u8]),
    Answer(&'a [u8]),
    /// "Let us start this meeting of our session."
    Open(u32, Proof),
    /// "The meetings before this one are over."
    Close(u32, Proof),
}

impl<'a> Call<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let (node, incarnation, counter, crowd) = (input.get()?, input.get()?, input.get()?, input.get()?);
        let (depth, packed): (Depth, u8) = input.get()?;
        let purpose = match packed >> 2 & 7 {
            0 => Purpose::Beacon { interval: input.get()?, parted: None, tail: input.rest() },
            7 => Purpose::Beacon { interval: input.get()?, parted: Some(input.get()?), tail: input.rest() },
            code => {
                let to = input.get()?;
                let word = match code {
                    1 => Word::Hello(input.get()?, input.get().ok()),
                    2 => Word::Offer(input.get().and_then(|len| input.take(len))?, input.rest()),
                    3 => Word::Proceed(input.get()?, input.rest()),
                    4 => Word::Answer(input.rest()),
                    5 => Word::Open(input.get()?, input.get()?),
                    6 => Word::Close(input.get()?, input.get()?),
                    _ => return Err(Malformed("unknown call")),
                };
                Purpose::Greeting { to, word }
            }
        };
        let role = ROLES[usize::from(packed & 3)];
        let (is_joining, followers) = (packed >> 5 & 1 == 1, packed >> 6);
        Ok(Self { node, incarnation, counter, role, depth, is_joining, followers, crowd, purpose })
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let (code, head, tail): (u8, _, &[u8]) = match self.purpose {
            Purpose::Beacon { interval, parted: None, tail } => (0, interval.to_bytes(), tail),
            Purpose::Beacon { interval, parted: Some(parted), tail } => (7, (interval, parted).to_bytes(), tail),
            Purpose::Greeting { to, ref word } => match *word {
                Word::Hello(known, ref offer) => (1, (to, known).to_bytes(), offer.as_slice().as_flattened()),
                Word::Offer(certificate, offer) => (2, (to, certificate.to_vec()).to_bytes(), offer),
                Word::Proceed(known, certificate) => (3, (to, known).to_bytes(), certificate),
                Word::Answer(answer) => (4, to.to_bytes(), answer),
                Word::Open(meeting, proof) => (5, (to, (meeting, proof)).to_bytes(), &[]),
                Word::Close(meeting, proof) => (6, (to, (meeting, proof)).to_bytes(), &[]),
            },
        };
        let role = ROLES.iter().take_while(|role| **role != self.role).count() as u8;
        let mut out = ((self.node, self.incarnation), (self.counter, self.crowd)).to_bytes();
        out.extend([self.depth, self.followers << 6 | u8::from(self.is_joining) << 5 | code << 2 | role]);
        out.extend(head.iter().chain(tail));
        out
    }
}
