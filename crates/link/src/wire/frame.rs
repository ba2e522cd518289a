//! Frames: the datagrams of a meeting.
//!
//! ```text
//! flags (1) | number (2) | ack? | urgent segment? | normal segment? | tag (16)
//!                         \_____________ encrypted ________________/
//! ```

use embermesh_bundle::{Malformed, Reader, Wire};
use smallvec::SmallVec;

use super::{FRAME_BIT, Level};
use crate::Lane;

pub const HEADER_BYTES: usize = 3;
pub const TAG_BYTES: usize = 16;
pub const FRAME_OVERHEAD: usize = HEADER_BYTES + TAG_BYTES;

/// How soon the sender of a frame wants it acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reply {
    /// It is a bare acknowledgement itself.
    #[default]
    Never,
    /// With the next grant of credit.
    AtGrant,
    Soon,
    /// It is a probe.
    Now,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flags {
    pub reply: Reply,
    /// The most urgent lane for which the sender wants credit. With `None` it gives up what credit it has.
    pub wants: Option<Lane>,
    pub has_ack: bool,
    /// By lane.
    pub has_segment: [bool; 2],
}

impl Flags {
    pub fn to_byte(self) -> u8 {
        let wants = self.wants.map_or(0, |lane| lane as u8 + 1);
        let [urgent, normal] = self.has_segment.map(u8::from);
        FRAME_BIT | (self.reply as u8) << 5 | wants << 3 | u8::from(self.has_ack) << 2 | normal << 1 | urgent
    }

    pub fn from_byte(byte: u8) -> Self {
        Self {
            reply: [Reply::Never, Reply::AtGrant, Reply::Soon, Reply::Now][usize::from(byte >> 5 & 3)],
            wants: [None, Some(Lane::Urgent), Some(Lane::Normal), None][usize::from(byte >> 3 & 3)],
            has_ack: byte & 4 != 0,
            has_segment: [byte & 1 != 0, byte & 2 != 0],
        }
    }
}

/// The frame number nearest to `near` that has these low bits.
pub fn expand(low: u16, near: u64) -> u64 {
    let ahead = low.wrapping_sub(near as u16) as i16;
    near.checked_add_signed(ahead.into()).unwrap_or(low.into())
}

/// What has arrived, and on what terms more may be sent.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// The low bits of the largest frame number received, little-endian.
    pub largest: [u8; 2],
    pub runs: Runs,
    /// How long ago the largest arrived.
    pub delay_ms: Level,
    /// How many frames past the largest are granted.
    pub credit: u16,
    /// When to expect the next grant.
    pub wait_ms: Level,
    /// How many neighbours share the receiver's radio.
    pub crowd: Level,
    /// The receiver has airtime to spare, so frames need no credit.
    pub open: bool,
    /// The receiver has seen frames pass each other.
    pub reordering: bool,
}

impl Wire for Ack {
    fn encode(&self, out: &mut Vec<u8>) {
        let Self { largest, runs, delay_ms, credit, wait_ms, crowd, open, reordering } = self;
        let terms = u32::from(*credit) << 2 | u32::from(*reordering) << 1 | u32::from(*open);
        largest.encode(out);
        runs.encode(out);
        [delay_ms, wait_ms, crowd].iter().for_each(|level| level.encode(out));
        terms.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (largest, runs) = (input.get()?, input.get()?);
        let (delay_ms, wait_ms, crowd) = (input.get()?, input.get()?, input.get()?);
        let terms: u32 = input.get()?;
        let credit = u16::try_from(terms >> 2).map_err(|_| Malformed("too much credit"))?;
        Ok(Self { largest, runs, delay_ms, credit, wait_ms, crowd, open: terms & 1 != 0, reordering: terms & 2 != 0 })
    }
}

/// Which recent frames arrived: bit `n` stands for the frame `n` before the largest.
///
/// On air it is the lengths of its runs, received and missing by turns. A set top bit means that another follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Runs(pub u128);

impl Runs {
    /// How far back an acknowledgement can reach.
    pub const DEPTH: u64 = 127;

    pub fn has(self, frames_back: u64) -> bool {
        frames_back < Self::DEPTH && self.0 >> frames_back & 1 != 0
    }
}

impl Wire for Runs {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut bits = self.0 & u128::MAX >> 1;
        let mut received = true;
        loop {
            let run = if received { bits.trailing_ones() } else { bits.trailing_zeros() };
            bits >>= run;
            out.push(run as u8 | u8::from(bits != 0) << 7);
            if bits == 0 {
                return;
            }
            received = !received;
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (mut bits, mut depth, mut received) = (0, 0, true);
        loop {
            let byte: u8 = input.get()?;
            let run = u64::from(byte & 0x7f);
            if depth + run > Self::DEPTH {
                return Err(Malformed("acknowledgement reaches too far back"));
            }
            if received {
                bits |= ((1 << run) - 1) << depth;
            }
            if byte < 0x80 {
                return Ok(Self(bits));
            }
            (depth, received) = (depth + run, !received);
        }
    }
}

/// A stretch of a lane's bytes: its offset, its length if another segment follows, and the bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Segment<'a> {
    pub lane: Lane,
    pub offset: u64,
    pub bytes: &'a [u8],
}

impl Segment<'_> {
    pub const LENGTH_BYTES: usize = 2;

    pub fn offset_bytes(offset: u64) -> usize {
        (offset | 1).ilog2() as usize / 7 + 1
    }

    /// `len` is `None` for the last segment of a frame.
    pub fn encode_head(offset: u64, len: Option<usize>, out: &mut Vec<u8>) {
        offset.encode(out);
        if let Some(len) = len {
            (len as u16).to_le_bytes().encode(out);
        }
    }
}

/// The decrypted content of a frame.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub flags: Flags,
    pub ack: Option<Ack>,
    pub segments: SmallVec<[Segment<'a>; 2]>,
}

impl<'a> Frame<'a> {
    pub fn parse(flags: Flags, body: &'a [u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(body);
        let ack = flags.has_ack.then(|| input.get()).transpose()?;
        let mut segments = SmallVec::new();
        for lane in Lane::ALL.into_iter().filter(|lane| flags.has_segment[*lane as usize]) {
            let offset: u64 = input.get()?;
            if offset > u64::MAX / 2 {
                return Err(Malformed("offset too large"));
            }
            let shared = lane == Lane::Urgent && flags.has_segment[Lane::Normal as usize];
            let len = if shared { u16::from_le_bytes(input.get()?).into() } else { input.rest().len() };
            segments.push(Segment { lane, offset, bytes: input.take(len)? });
        }
        if input.is_empty() { Ok(Self { flags, ack, segments }) } else { Err(Malformed("bytes after the end")) }
    }
}
