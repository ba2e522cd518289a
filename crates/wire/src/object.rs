//! What nodes say about *objects*. An object is the body of a group's file, which travels once for all the members.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Ranges, Reader, Wire, wire_enum, wire_struct};
use embermesh_trust::{Certificate, Signature};

/// With its [`Symbols`] header and the link's seal, one fills the smallest datagram.
pub const SYMBOL_BYTES: usize = 224;

pub type PartHash = [u8; 20];
/// The start of a [`Content`]'s root. It stands for the object between neighbours.
pub type ShortName = [u8; 4];
/// The start of the hash of a [`Charter`].
pub type CharterName = [u8; 8];
/// What an issuer reveals to end a [`Charter`].
pub type EndSecret = [u8; 16];

/// Names an object, and is enough to check each of its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Content {
    /// The hash of its first part.
    pub root: PartHash,
    /// The length of the file.
    pub len: u64,
}
wire_struct!(Content { root, len });

impl Content {
    pub fn short_name(&self) -> ShortName {
        core::array::from_fn(|index| self.root[index])
    }
}

/// An issuer's request that the mesh carry an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Charter {
    pub issuer: NodeId,
    pub content: Content,
    /// The members' numbers, and others too if they are very scattered.
    pub members: Ranges,
    pub lifetime_ms: u32,
    /// The hash of its [`EndSecret`].
    pub lock: [u8; 16],
}
wire_struct!(Charter { issuer, content, members, lifetime_ms, lock });

impl Charter {
    pub fn name(&self) -> CharterName {
        let hash = blake3::derive_key("embermesh charter name", &self.to_bytes());
        core::array::from_fn(|index| hash[index])
    }

    pub fn lock_of(secret: &EndSecret) -> [u8; 16] {
        let hash = blake3::derive_key("embermesh charter lock", secret);
        core::array::from_fn(|index| hash[index])
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedCharter {
    pub charter: Charter,
    pub certificate: Option<Box<Certificate>>,
    pub signature: Signature,
}
wire_struct!(SignedCharter { charter, certificate, signature });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CharterTalk {
    /// The sender has these, and they are in force.
    Known(Vec<CharterName>),
    Ask(CharterName),
    Text {
        signed: Box<SignedCharter>,
        age_ms: u32,
    },
    End {
        name: CharterName,
        secret: EndSecret,
    },
}
wire_enum!(CharterTalk { 0 => Known(names), 1 => Ask(name), 2 => Text { signed, age_ms }, 3 => End { name, secret } });

/// How far the nearest whole copy of an object is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Remoteness {
    /// Microseconds of airtime for one symbol.
    pub cost: u32,
    pub hops: u8,
}
wire_struct!(Remoteness { cost, hops });

/// Where a node stands with an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stock {
    /// It has every part, or can get them. `is_filling` says that it keeps them whether or not anybody asks.
    Supplied { remoteness: Remoteness, is_filling: bool },
    /// It knows of no whole copy, and has so many parts, among them all before `first_missing`.
    CutOff { first_missing: u32, parts: u32, is_in_need: bool },
}
wire_enum!(Stock { 0 => Supplied { remoteness, is_filling }, 1 => CutOff { first_missing, parts, is_in_need } });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PartTalk {
    /// `asks` says that the sender has not heard the receiver's.
    Stock {
        stock: Stock,
        asks: bool,
    },
    /// The sender knows no such object.
    Unknown,
    Want(Ranges),
    Unwant(Ranges),
    /// These have been sent or cast, and count as wanted no more.
    Sent(Ranges),
    /// Answers `Sent` with the parts that are wanted still, and how many symbols each lacks.
    Lack(Vec<(u64, u8)>),
    /// The sender hears more casts than its radio should bear, from nodes that may not hear each other.
    Crowded,
}
wire_enum!(PartTalk {
    0 => Stock { stock, asks },
    1 => Unknown,
    2 => Want(parts),
    3 => Unwant(parts),
    4 => Sent(parts),
    5 => Lack(parts),
    6 => Crowded,
});

/// What it costs a node to be an object's second disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Burden {
    #[default]
    Light,
    /// A large file for the node would not fit. This is the percentage of the store that is taken.
    Heavy(u8),
    /// One is waiting for the room.
    Blocking,
}
wire_enum!(Burden { 0 => Light, 1 => Heavy(percent), 2 => Blocking });

/// Word of a node that needs an object, and has no whole copy in reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shortfall {
    /// How many nodes have passed the word on.
    pub hops: u8,
    pub first_missing: u32,
}
wire_struct!(Shortfall { hops, first_missing });

/// What nodes that are short of room say about an object. Release 0.5.0 skips it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeepingTalk {
    /// To the issuer.
    Burden(Burden),
    /// From the issuer: whether another of its neighbours is the second disk.
    Relieved(bool),
    /// The sender has no room for all of it, so what it lacks is no need of its own.
    Ferries(Option<Shortfall>),
    /// It has room after all.
    HasRoom,
}
wire_enum!(KeepingTalk { 0 => Burden(burden), 1 => Relieved(is_relieved), 2 => Ferries(shortfall), 3 => HasRoom });

/// Consecutive symbols of one part, in a record or a cast.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Symbols {
    pub object: ShortName,
    pub part: u64,
    pub first: u16,
    pub bytes: Vec<u8>,
}

impl Symbols {
    pub const MOST_HEADER_BYTES: usize = size_of::<ShortName>() + 5;
}

impl Wire for Symbols {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.object, (self.part, self.first)).encode(out);
        out.extend_from_slice(&self.bytes);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (object, (part, first)) = input.get()?;
        Ok(Self { object, part, first, bytes: input.take(input.rest().len())?.to_vec() })
    }
}

/// Where a modem's round of casts has got to: two bits for the sender's turn, two for its supplier's, and four for how much
/// of the sender's has gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Beat {
    pub bits: u8,
}
wire_struct!(Beat { bits });

impl Beat {
    pub const TURNS: u8 = 4;
    const TICKS: f32 = 16.0;

    pub fn new([own, suppliers]: [u8; 2], gone: f32) -> Self {
        Self { bits: own << 6 | suppliers << 4 | (gone * Self::TICKS).min(Self::TICKS - 1.0) as u8 }
    }

    /// The sender's turn, and its supplier's.
    pub fn turns(self) -> [u8; 2] {
        [self.bits >> 6, self.bits >> 4 & 3]
    }

    /// How far into the round the cast began.
    pub fn turns_gone(self) -> f32 {
        f32::from(self.turns()[0]) + (f32::from(self.bits & 15) + 0.5) / Self::TICKS
    }
}

/// Symbols for all in earshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cast {
    /// See [`Cast::handle_of`].
    pub sender: u8,
    pub beat: Beat,
    pub symbols: Symbols,
}
wire_struct!(Cast { sender, beat, symbols });

impl Cast {
    /// What it adds to its symbols.
    pub const HEADER_BYTES: usize = 2;

    /// Nodes can share one, which only costs them some collisions.
    pub fn handle_of(node: NodeId) -> u8 {
        (node.0 % 251) as u8
    }
}
