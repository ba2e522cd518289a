//! Packs a body as its difference from a *pattern*: the text that recent bodies share, and the usual values of the
//! numbers in it. A [`Packer`] learns patterns from one flow's bodies, and [`unpack`] restores the very bytes.
//!
//! Unpacking needs only the packed bytes, the pattern and the body's number in its flow. So whoever keeps or sends a
//! packed body keeps or sends its pattern with it, and no body depends on another. See docs/internals/packing.md.

mod block;
mod difference;
mod field;
mod layout;
mod learn;
mod noise;
mod notation;
mod packer;
mod pattern;
mod symbols;

use std::cell::RefCell;

use embermesh_bundle::Malformed;

pub use self::packer::{Packed, Packer};
use self::pattern::Pattern;

/// Nothing longer is packed, and nothing unpacks to more.
pub const MAX_BODY_BYTES: usize = 2048;
pub const MAX_PATTERN_BYTES: usize = 1280;

/// Restores the body that was packed with this `number`. Any input takes bounded time and memory.
pub fn unpack(pattern: Option<&[u8]>, packed: &[u8], number: u64) -> Result<Vec<u8>, Malformed> {
    thread_local! {
        /// Bodies are mostly read a flow at a time, and parsing a pattern takes longer than using it.
        static LAST: RefCell<Option<(Vec<u8>, Pattern)>> = const { RefCell::new(None) };
    }
    if packed.len() > MAX_BODY_BYTES {
        return Err(Malformed("a packed body is too long"));
    }
    let Some(bytes) = pattern else { return block::decompress(packed) };
    LAST.with_borrow_mut(|last| {
        let (_, pattern) = match last {
            Some(known) if known.0 == bytes => known,
            _ => last.insert((bytes.to_vec(), Pattern::from_bytes(bytes)?)),
        };
        difference::read(pattern, packed, number)
    })
}

/// Packs a body with no pattern, if that makes it shorter.
pub fn pack_alone(body: &[u8]) -> Option<Packed> {
    block::compress(body).map(|bytes| Packed { pattern: None, bytes })
}
