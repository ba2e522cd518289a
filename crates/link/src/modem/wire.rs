//! The layout of a modem's datagrams. Each is a broadcast, so each names its sender and its receiver.
//!
//! ```text
//! frame: cue and number (1) | sender (1) | receiver (1) | counts? | parcel, form and ack (1) | fields? | lanes | tag (8)
//!                                                                   \_______________ encrypted _______________/
//! ```

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};

use crate::wire::{Incarnation, Level, Proof, ROLES, TAG_BYTES};

/// The length of a frame without data.
pub const BARE_BYTES: usize = Header::SHORT_BYTES + 1 + TAG_BYTES;
/// The usual length of a call that holds no handshake.
pub const CALL_BYTES: usize = 24;
/// Frame numbers go on air modulo this.
pub const NUMBERS: u64 = 32;
/// The largest of a header's counts.
pub const MOST_FRAMES: u8 = 15;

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
    /// A reply that invites full frames.
    Go,
    /// It wants a reply.
    Ask,
    /// It wants a reply, and to be invited.
    More,
    /// The same, for urgent bytes or for a first frame, which a relay's own backlog is no reason to put off.
    Knock,
    /// It wants a reply, and invites full frames.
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

    fn has_counts(self) -> bool {
        !matches!(self, Self::Done | Self::Ask)
    }
}

/// The part of a frame that is authenticated but not encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub cue: Cue,
    pub number: u8,
    pub from: Handle,
    pub to: Handle,
    /// How many full frames come next: those that it invites, or else the rest of its sender's burst.
    pub follows: u8,
    /// How many its sender would be invited for, after those.
    pub wants: u8,
}

impl Header {
    const SHORT_BYTES: usize = 3;
    /// What `follows` and `wants` add. A lone frame and its reply have neither.
    pub const COUNTS_BYTES: usize = 1;

    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[first, from, to, counts] = datagram.first_chunk().filter(|_| datagram.len() >= BARE_BYTES)?;
        let cue = *Cue::ALL.get(usize::from((first >> 5).checked_sub(Cue::FIRST)?))?;
        let counts = if cue.has_counts() { counts } else { 0 };
        Some(Self { cue, number: low_bits(first.into()), from, to, follows: counts & MOST_FRAMES, wants: counts >> 4 })
    }

    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend([(self.cue as u8 + Cue::FIRST) << 5 | self.number, self.from, self.to]);
        out.extend(self.cue.has_counts().then_some(self.wants << 4 | self.follows));
    }

    pub fn bytes(self) -> usize {
        Self::SHORT_BYTES + if self.cue.has_counts() { Self::COUNTS_BYTES } else { 0 }
    }

    /// Whether its sender goes on without waiting for a reply.
    pub fn is_in_burst(self) -> bool {
        self.follows > 0 && !self.cue.invites()
    }
}

pub fn low_bits(number: u64) -> u8 {
    (number % NUMBERS) as u8
}

/// The first number from `floor` on that has these low bits.
pub fn at_least(floor: u64, low: u8) -> u64 {
    floor + u64::from(low).wrapping_sub(floor) % NUMBERS
}

/// The bytes of one lane in a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Part<'a> {
    /// The low bits of their place in the lane, unless they begin the parcel.
    pub offset: Option<u16>,
    pub bytes: &'a [u8],
}

/// The decrypted content of a frame.
#[derive(Debug, PartialEq, Eq)]
pub struct Body<'a> {
    /// The low bits of the last frame that the sender has heard.
    pub ack: u8,
    /// A bit for each frame before that one, backward, which is set if it is acknowledged too.
    pub earlier: u32,
    /// It alternates from one parcel to the next.
    pub is_odd: bool,
    /// The sender is short of airtime, so the peer's normal lane should gather more for each frame.
    /// A frame with urgent bytes does not say so.
    pub is_short: bool,
    /// By lane.
    pub parts: [Part<'a>; 2],
}

impl<'a> Body<'a> {
    /// What the fields after the first byte take in a burst, and at most.
    pub const BURST_EXTRA_BYTES: usize = 3;
    pub const MOST_EXTRA_BYTES: usize = 12;

    /// The forms that the first byte names. The long one goes on with a flag for each of its fields.
    const NORMAL: u8 = 0;
    const URGENT: u8 = 1;
    const LONG: u8 = 2;
    const NORMAL_AND_SHORT: u8 = 3;

    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(bytes);
        let first: u8 = input.get()?;
        let form = first >> 5 & 3;
        let flags: u8 = if form == Self::LONG { input.get()? } else { 0 };
        let flag = |bit: u8| flags >> bit & 1 == 1;
        let mut offset = |bit| flag(bit).then(|| input.get().map(u16::from_le_bytes)).transpose();
        let offsets = [offset(0)?, offset(1)?];
        let earlier = if flag(2) { input.get()? } else { 0 };
        let urgent_bytes =
            if flag(3) { input.get()? } else { input.rest().len() * usize::from(form == Self::URGENT || flag(4)) };
        let parts = [
            Part { offset: offsets[0], bytes: input.take(urgent_bytes)? },
            Part { offset: offsets[1], bytes: input.rest() },
        ];
        let is_short = form == Self::NORMAL_AND_SHORT || flag(5);
        Ok(Self { ack: low_bits(first.into()), earlier, is_odd: first >> 7 == 1, is_short, parts })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.encode_fields(out);
        self.parts.iter().for_each(|part| out.extend_from_slice(part.bytes));
    }

    /// What it takes beyond its first byte and the lanes' own.
    pub fn extra_bytes(&self) -> usize {
        let mut fields = Vec::with_capacity(1 + Self::MOST_EXTRA_BYTES);
        self.encode_fields(&mut fields);
        fields.len() - 1
    }

    fn encode_fields(&self, out: &mut Vec<u8>) {
        let [urgent, normal] = self.parts;
        let has_urgent = !urgent.bytes.is_empty();
        let (is_split, is_short) = (has_urgent && !normal.bytes.is_empty(), self.is_short && !has_urgent);
        let fields = [urgent.offset.is_some(), normal.offset.is_some(), self.earlier > 0, is_split];
        let form = match (fields.contains(&true), has_urgent, is_short) {
            (true, ..) => Self::LONG,
            (_, true, _) => Self::URGENT,
            (.., true) => Self::NORMAL_AND_SHORT,
            _ => Self::NORMAL,
        };
        out.push(u8::from(self.is_odd) << 7 | form << 5 | self.ack);
        if form == Self::LONG {
            let flags = fields.into_iter().chain([has_urgent, is_short]);
            out.push(flags.rev().fold(0, |bits, flag| bits << 1 | u8::from(flag)));
        }
        out.extend(self.parts.iter().filter_map(|part| part.offset).flat_map(u16::to_le_bytes));
        if self.earlier > 0 {
            self.earlier.encode(out);
        }
        if is_split {
            urgent.bytes.len().encode(out);
        }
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
        banner: &'a [u8],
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
            0 => Purpose::Beacon { interval: input.get()?, parted: None, banner: input.rest() },
            7 => Purpose::Beacon { interval: input.get()?, parted: Some(input.get()?), banner: input.rest() },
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
            Purpose::Beacon { interval, parted: None, banner } => (0, interval.to_bytes(), banner),
            Purpose::Beacon { interval, parted: Some(parted), banner } => (7, (interval, parted).to_bytes(), banner),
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
