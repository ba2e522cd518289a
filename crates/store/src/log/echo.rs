//! Padding would make each small commit write two pages. So such a commit leaves its second copies next to their firsts,
//! and a later one moves them once the log has grown by a page.
//!
//! Until then they and the commit's tombstones are *echoed* in the `synced` note, which is written anyway.
//!
//! The [summary](super::summary) ends the echo. It is an entry at the address after its commit, and so is valid
//! for no other.

use std::ops::Range;

use super::entry::{self, Address, HEADER_BYTES, Kind, Tombstone};
use crate::RecordId;

/// An address and a length.
pub const BLOCK_HEADER_BYTES: usize = 10;

pub const SUMMARY_FRAMING_BYTES: usize = BLOCK_HEADER_BYTES + HEADER_BYTES;

/// The end of one commit, from its first second copy on.
#[derive(Debug)]
pub struct Tail {
    pub start: Address,
    pub seconds: Vec<(RecordId, Address)>,
    pub tombstones: Vec<Tombstone>,
    /// Its entries, as a block for each segment that they are in.
    pub echo: Vec<u8>,
}

pub fn write_block(address: Address, entries: &[u8], echo: &mut Vec<u8>) {
    echo.extend(address.0.to_le_bytes());
    echo.extend((entries.len() as u16).to_le_bytes());
    echo.extend_from_slice(entries);
}

pub fn write_summary(end: Address, summary: &[u8], echo: &mut Vec<u8>) {
    let mut entry = Vec::new();
    entry::write(end, Kind::Record, summary, &mut entry);
    write_block(end, &entry, echo);
}

/// Cuts the echo short at the summary of the commit before `end`, if it has that.
pub fn take_summary(end: Address, echo: &mut Vec<u8>) -> Option<Vec<u8>> {
    let summary = entries_in(echo).find(|(place, ..)| place.start == end)?.2.to_vec();
    let mut block = Vec::new();
    write_summary(end, &summary, &mut block);
    echo.truncate(echo.windows(block.len()).position(|bytes| bytes == block)?);
    Some(summary)
}

/// The entries of an echo, up to the first that is not sound. What an earlier, longer echo left behind may follow.
pub fn entries_in(mut echo: &[u8]) -> impl Iterator<Item = (Range<Address>, Kind, &[u8])> {
    let (mut address, mut block) = (Address(0), &echo[..0]);
    std::iter::from_fn(move || {
        if block.is_empty() {
            let (start, rest) = echo.split_first_chunk()?;
            let (length, rest) = rest.split_first_chunk()?;
            address = Address(u64::from_le_bytes(*start));
            (block, echo) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        }
        let found = entry::read(address, block)?;
        let (place, body) = (address..address.plus(found.body().end as u64), &block[found.body()]);
        (address, block) = (place.end, &block[HEADER_BYTES + body.len()..]);
        Some((place, found.kind, body))
    })
}

/// The body of the second copy at `address`, if it is in one of the tails.
pub fn body_in(tails: &[Tail], address: Address) -> Option<&[u8]> {
    let tail = tails.iter().rfind(|tail| tail.start <= address)?;
    tail.seconds.iter().find(|second| second.1 == address)?;
    entries_in(&tail.echo).find(|(place, ..)| place.start == address).map(|(.., body)| body)
}
