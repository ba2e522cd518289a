//! How messages are cut into pieces.

use crate::Seq;

/// A message is stored and sent in pieces of this many bytes, each with its own sequence number.
pub const PIECE_BYTES: usize = 2048;
pub const MAX_MESSAGE_BYTES: u64 = 256 << 20;
/// The longest reading, alert or task at a leaf.
pub const LEAFS_BODY_BYTES: usize = 512;
/// Far beyond any real flow, and far enough below the end of the type that sums cannot overflow.
pub const MAX_SEQ: Seq = 1 << 60;

pub fn pieces_in(len: u64) -> u64 {
    len.div_ceil(PIECE_BYTES as u64).max(1)
}
