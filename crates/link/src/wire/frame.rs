//! Frames: the datagrams of a meeting.
//!
//! ```text
//! flags (1) | number (1 to 3) | ack? | urgent segment? | normal segment? | tag (8)
//!                              \_____________ encrypted ________________/
//! ```

use embermesh_bundle::{Malformed, Reader, Wire};
use smallvec::SmallVec;

use super::{Ack, FIRST_FRAME, Truncated};
use crate::Lane;

pub use embermesh_hop::cipher::TAG_BYTES;
/// The length of a probe.
pub const FRAME_OVERHEAD: usize = 2 + TAG_BYTES;

/// How soon the sender of a frame wants it acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It is a bare acknowledgement itself.
    Never,
    /// With the next grant of credit.
    AtGrant,
    /// With whatever goes the other way next, unless that is long in coming.
    AtLeisure,
    Soon,
    /// It is a probe.
    Now,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AckForm {
    Absent,
    Brief,
    Detailed,
}

impl AckForm {
    pub fn of(ack: Option<&Ack>) -> Self {
        ack.map_or(Self::Absent, |ack| if ack.detail.is_some() { Self::Detailed } else { Self::Brief })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags {
    pub reply: Reply,
    /// The most urgent lane for which the sender wants credit. With `None` it gives up what credit it has.
    pub wants: Option<Lane>,
    pub ack: AckForm,
    /// By lane.
    pub has_segment: [bool; 2],
    /// It is the probe that follows a padded frame.
    pub follows: bool,
}

/// Every reply that can go with a wish for credit: the first six in frames without data, the rest in frames with it.
const TERMS: [(Reply, Option<Lane>); 12] = {
    let [urgent, normal] = [Some(Lane::Urgent), Some(Lane::Normal)];
    use Reply::*;
    [
        (Never, None),
        (Never, urgent),
        (Never, normal),
        (Now, None),
        (Now, urgent),
        (Now, normal),
        (AtGrant, urgent),
        (AtGrant, normal),
        (AtLeisure, None),
        (Soon, None),
        (Soon, urgent),
        (Soon, normal),
    ]
};

impl Flags {
    /// The segments, the terms, the acknowledgement and `follows` are digits in bases 4, 6, 3 and 2.
    pub fn to_byte(self) -> u8 {
        let terms = TERMS.iter().position(|terms| *terms == (self.reply, self.wants)).expect("the terms go together");
        let [urgent, normal] = self.has_segment.map(u8::from);
        FIRST_FRAME + 36 * (2 * normal + urgent) + 6 * (terms as u8 % 6) + 2 * self.ack as u8 + u8::from(self.follows)
    }

    pub fn from_byte(byte: u8) -> Option<Self> {
        let digits = usize::from(byte.checked_sub(FIRST_FRAME).filter(|digits| *digits < 4 * 36)?);
        let segments = digits / 36;
        let (reply, wants) = TERMS[digits / 6 % 6 + if segments == 0 { 0 } else { 6 }];
        let ack = [AckForm::Absent, AckForm::Brief, AckForm::Detailed][digits / 2 % 3];
        Some(Self { reply, wants, ack, has_segment: [segments & 1 != 0, segments & 2 != 0], follows: digits & 1 != 0 })
    }
}

/// The part of a frame that is authenticated but not encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub flags: Flags,
    pub number: Truncated,
}

impl Header {
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let mut input = Reader::new(datagram);
        Some(Self { flags: Flags::from_byte(input.get().ok()?)?, number: input.get().ok()? })
    }

    pub fn bytes(self) -> usize {
        1 + self.number.bytes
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
    /// It has no data, and is filled with zeros to see whether a full frame passes.
    pub is_padded: bool,
}

impl<'a> Frame<'a> {
    pub fn parse(flags: Flags, body: &'a [u8]) -> Result<Self, Malformed> {
        let mut input = Reader::new(body);
        let ack = match flags.ack {
            AckForm::Absent => None,
            AckForm::Brief => Some(Ack { largest: input.get()?, detail: None }),
            AckForm::Detailed => Some(Ack { largest: input.get()?, detail: Some(input.get()?) }),
        };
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
        let is_padded = !input.is_empty();
        if input.rest().iter().any(|byte| *byte != 0) {
            return Err(Malformed("bytes after the end"));
        }
        Ok(Self { flags, ack, segments, is_padded })
    }
}
