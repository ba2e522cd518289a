//! The layout of datagrams. The first byte says which kind follows.

mod ack;
mod call;
mod frame;
mod number;
#[cfg(test)]
mod tests;

pub use ack::{Ack, Detail, Pair, Runs};
pub use call::{CALL_BYTES, COUNTER_LIFE, Call, CallSeal, Incarnation, Intent, Level, Proof, Purpose};
pub use frame::{AckForm, FRAME_OVERHEAD, Flags, Frame, Header, Reply, Segment, TAG_BYTES};
pub use number::Truncated;

/// The oldest version that this build speaks, in which it calls and shakes hands. The handshake may agree on a later one.
pub const VERSION: u8 = embermesh_hop::handshake::DIALECT;
/// What the calls of modems bore in its place up to release 0.6.0.
pub const OLD_MODEM_VERSION: u8 = 8;

pub const HANDSHAKE_OFFER: u8 = VERSION << 2 | 1;
pub const HANDSHAKE_ANSWER: u8 = VERSION << 2 | 2;
const MARK: u8 = VERSION << 2 | 3;
/// It is the same on both kinds of radio.
pub const CAST: u8 = 0x3f;
/// The same holds for the [rota](crate::rota)'s datagram.
pub const REVEILLE: u8 = 0x3e;
/// From here on, the first byte is the [`Flags`] of a frame.
pub const FIRST_FRAME: u8 = 0x40;

/// The version of a datagram that starts with this byte, if it is a call.
pub fn call_version(first: u8) -> Option<u8> {
    (first < FIRST_FRAME && first.is_multiple_of(4)).then_some(first >> 2)
}

/// The datagram that goes just ahead of one that is to be timed. It names that one by the end of its tag.
pub type Mark = [u8; 3];

pub fn mark_for(datagram: &[u8]) -> Option<Mark> {
    datagram.last_chunk().map(|[one, other]| [MARK, *one, *other])
}
