//! A child's frame. It is one [parcel](crate::meeting), whose address is its hold and the handles of both ends.

use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Malformed, Reader, Wire, wire_struct};

use super::{Handle, Hold, ShortTag, pack, unpack};
use crate::lane::Lane;
use crate::meeting::PARCEL_OVERHEAD;

/// What a frame takes beyond its note and segments.
pub const FRAME_OVERHEAD: usize = PARCEL_OVERHEAD + FrameHead::ADDRESS_BYTES;
/// The longest frame that holds no data, and the usual join that holds no offer.
pub const KNOCK_BYTES: usize = FRAME_OVERHEAD + 4;
/// The most data that rides on a reply in either direction. It is enough for a few custody signals.
pub const RIDER_BYTES: usize = 32;
const IS_FRAME: u8 = 0x80;
const IS_IN_TURN: u8 = 0x40;
/// A booking is told in steps of this. So many take two bytes, and last for over an hour.
const BOOKING_STEP_MS: u32 = 250;
const MOST_STEPS: u32 = 0x3fff;

/// What anybody can read of a frame. Only its parent can check that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameHead {
    pub is_in_turn: bool,
    pub hold: Hold,
    pub to: Handle,
    pub from: Handle,
}

impl FrameHead {
    pub const ADDRESS_BYTES: usize = 3;

    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let &[first, _, hold, to, from] = datagram.first_chunk().filter(|_| datagram.len() >= FRAME_OVERHEAD)?;
        (first & IS_FRAME != 0).then_some(Self { is_in_turn: first & IS_IN_TURN != 0, hold, to, from })
    }

    pub fn marks(self) -> u8 {
        IS_FRAME | if self.is_in_turn { IS_IN_TURN } else { 0 }
    }

    pub fn address(self) -> [u8; Self::ADDRESS_BYTES] {
        [self.hold, self.to, self.from]
    }

    /// How a parent that cannot open a frame names it.
    pub fn name(datagram: &[u8]) -> ShortTag {
        datagram.last_chunk().copied().unwrap_or_default()
    }
}

/// The order in which claims get the air.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Urgent,
    /// A message of the child's own is on no other disk.
    OnlyCopy,
    Normal,
}

impl Rank {
    const ALL: [Self; 3] = [Self::Urgent, Self::OnlyCopy, Self::Normal];

    pub fn lane(self) -> Lane {
        if self == Self::Urgent { Lane::Urgent } else { Lane::Normal }
    }
}

/// The length of all the frames of a turn, in one byte: in steps of 2 up to 256, and then of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(u8);
wire_struct!(Size { 0 });

impl Size {
    pub fn at_least(bytes: usize) -> Self {
        let code = if bytes <= 256 { bytes.div_ceil(2) } else { 128 + (bytes - 256).div_ceil(32) };
        Self(u8::try_from(code).unwrap_or(u8::MAX))
    }

    pub fn at_most(bytes: usize) -> Self {
        let size = Self::at_least(bytes);
        Self(size.0 - u8::from(size.bytes() > bytes))
    }

    pub fn bytes(self) -> usize {
        let code = usize::from(self.0);
        if code <= 128 { 2 * code } else { 256 + 32 * (code - 128) }
    }
}

/// The turn that a child needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub rank: Rank,
    pub size: Size,
    /// With a delay it is a *booking*. That is rounded up on air.
    pub after: Duration,
    /// A relay will hold its own round in it.
    pub is_lent: bool,
}

impl Need {
    pub fn bytes(self) -> usize {
        1 + if self.after.is_zero() { 0 } else { self.steps().to_bytes().len() }
    }

    fn steps(self) -> u32 {
        u32::try_from(self.after.as_micros().div_ceil((1000 * BOOKING_STEP_MS).into()))
            .map_or(MOST_STEPS, |steps| steps.min(MOST_STEPS))
    }
}

/// What a parcel says beside its lanes. A parent's says no more than that it leaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Note {
    pub need: Option<Need>,
    /// In a turn, another frame follows. Outside one, an earlier frame awaits its acknowledgement.
    pub goes_on: bool,
    /// Its data *rides* on a reply, and wants no answer. Were it lost, the parent would give the turn again.
    pub rides: bool,
    /// A wrong short tag has come lately, so it takes only long entries.
    pub is_wary: bool,
    /// The meeting is over.
    pub leaves: bool,
}

impl Note {
    /// They take the low six bits.
    pub(crate) fn flags(self) -> u8 {
        let is_booking = self.need.map_or(self.rides, |need| !need.after.is_zero());
        self.need.map_or(0, |need| 1 + need.rank as u8)
            | pack(2, [is_booking, self.goes_on, self.is_wary, self.need.map_or(self.leaves, |need| need.is_lent)])
    }

    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        if let Some(need) = self.need {
            need.size.encode(out);
            if !need.after.is_zero() {
                need.steps().encode(out);
            }
        }
    }

    pub(crate) fn decode(flags: u8, input: &mut Reader) -> Result<Self, Malformed> {
        // A child that leaves needs no turn, nor does one whose data rides, so two bits serve twice.
        let [is_booking, goes_on, is_wary, last] = unpack(2, flags);
        let need = usize::from(flags & 3).checked_sub(1).map(|rank| {
            let (size, steps) = (input.get()?, if is_booking { input.get()? } else { 0 });
            Ok(Need {
                rank: Rank::ALL[rank],
                size,
                after: Duration::from_millis(BOOKING_STEP_MS.into()) * steps,
                is_lent: last,
            })
        });
        let [rides, leaves] = [is_booking, last].map(|bit| bit && need.is_none());
        Ok(Self { rides, leaves, need: need.transpose()?, goes_on, is_wary })
    }
}
