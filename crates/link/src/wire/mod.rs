//! The layout of datagrams. The first byte says which kind follows.

mod call;
mod frame;
#[cfg(test)]
mod tests;

pub use call::{CALL_BYTES, Call, CallSeal, Incarnation, Level, Proof, Purpose};
pub use frame::{Ack, FRAME_OVERHEAD, Flags, Frame, HEADER_BYTES, Reply, Runs, Segment, TAG_BYTES, expand};

/// Nodes of different versions ignore each other. Frames carry none, since their keys are bound to it.
pub const VERSION: u8 = 1;

pub const CALL: u8 = VERSION << 2;
pub const HANDSHAKE_OFFER: u8 = VERSION << 2 | 1;
pub const HANDSHAKE_ANSWER: u8 = VERSION << 2 | 2;
/// Set in every frame of a meeting. The other seven bits are its [`Flags`].
pub const FRAME_BIT: u8 = 0x80;
