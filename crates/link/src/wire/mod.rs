//! The layout of datagrams. The first byte says which kind follows.

mod ack;
mod call;
mod frame;
mod number;
#[cfg(test)]
mod tests;

pub use ack::{Ack, Detail, Runs};
pub use call::{CALL_BYTES, Call, CallSeal, Incarnation, Level, Proof, Purpose};
pub use frame::{AckForm, FRAME_OVERHEAD, Flags, Frame, Header, Reply, Segment, TAG_BYTES};
pub use number::Truncated;

/// Nodes of different versions ignore each other. Frames carry none, since their keys are bound to it.
pub const VERSION: u8 = 1;

pub const CALL: u8 = VERSION << 2;
pub const HANDSHAKE_OFFER: u8 = VERSION << 2 | 1;
pub const HANDSHAKE_ANSWER: u8 = VERSION << 2 | 2;
/// From here on, the first byte is the [`Flags`] of a frame.
pub const FIRST_FRAME: u8 = 0x40;
