//! The bytes of the log. A segment is a run of entries, each a 12-byte header and a body:
//!
//! ```text
//! word (u32):     length (20 bits) | kind (2 bits) | a hash of those and the address (10 bits)
//! checksum (u64): CRC-64 of the body, xor a hash of the word and the address
//! ```
//!
//! An entry is valid only at the address it was written to, so a reader that has lost its place can search for the next.

use std::ops::Range;

use integer_encoding::VarInt;

use crate::MAX_RECORD_BYTES;

/// Raised by any change to the bytes on disk.
pub const FORMAT_VERSION: u32 = 1;

pub const HEADER_BYTES: usize = 12;
pub const MARK_BYTES: u64 = (HEADER_BYTES + 9) as u64;
/// The most that one range adds to a `Kind::Tombstones` body.
pub const MAX_TOMBSTONE_BYTES: u64 = 13;

const LENGTH_BITS: u32 = 20;
const FIELD_BITS: u32 = LENGTH_BITS + 2;
const OFFSET_BITS: u32 = 24;
/// CRC-64/XZ, reflected.
const POLYNOMIAL: u64 = 0xC96C_5795_D787_0F42;

/// A place in the log: a segment's number and an offset in it. No address holds two committed entries, ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub u64);

impl Address {
    pub const MAX_OFFSET: u64 = (1 << OFFSET_BITS) - 1;
    /// Leaves the top bit to the index.
    pub const MAX_SEGMENT: u64 = (1 << (63 - OFFSET_BITS)) - 1;

    pub fn start_of(segment: u64) -> Self {
        Self(segment << OFFSET_BITS)
    }

    pub fn segment(self) -> u64 {
        self.0 >> OFFSET_BITS
    }

    pub fn offset(self) -> u64 {
        self.0 & Self::MAX_OFFSET
    }

    pub fn plus(self, bytes: u64) -> Self {
        Self(self.0 + bytes)
    }
}

/// Says that the records which start in this range, all in one segment, are removed.
pub type Tombstone = Range<Address>;

/// The tombstone that retires a segment.
pub fn whole_segment(segment: u64) -> Tombstone {
    Address::start_of(segment)..Address::start_of(segment).plus(Address::MAX_OFFSET)
}

/// No kind is zero, so zeros are never an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Record = 1,
    Tombstones = 2,
    Mark = 3,
}

/// Ends a commit, a segment, or both.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    /// Everything before this address was synced before the mark's commit began.
    pub commit_start: Address,
    pub ends_commit: bool,
    pub ends_segment: bool,
}

impl Mark {
    pub fn encode(self) -> [u8; 9] {
        // The spare bits are set, or a commit torn before its last byte would pass for one with a flipped bit.
        let mut body = [0xFC | u8::from(self.ends_commit) | u8::from(self.ends_segment) << 1; 9];
        body[..8].copy_from_slice(&self.commit_start.0.to_le_bytes());
        body
    }

    pub fn decode(body: &[u8]) -> Option<Self> {
        let (start, &[flags]) = body.split_first_chunk()? else { return None };
        let commit_start = Address(u64::from_le_bytes(*start));
        Some(Self { commit_start, ends_commit: flags & 1 != 0, ends_segment: flags & 2 != 0 })
    }
}

/// Writes ascending tombstones as pairs of varints: the gap since the last, and the length.
pub fn encode_tombstones(tombstones: &[Tombstone], body: &mut Vec<u8>) {
    let mut previous = 0;
    for tombstone in tombstones {
        for edge in [tombstone.start.0, tombstone.end.0] {
            let mut varint = [0; 10];
            let length = (edge - previous).encode_var(&mut varint);
            body.extend_from_slice(&varint[..length]);
            previous = edge;
        }
    }
}

pub fn decode_tombstones(mut body: &[u8]) -> impl Iterator<Item = Tombstone> {
    let mut previous = 0_u64;
    let mut edge = move || {
        let (step, length) = u64::decode_var(body)?;
        body = &body[length..];
        previous = previous.checked_add(step)?;
        Some(Address(previous))
    };
    std::iter::from_fn(move || Some(edge()?..edge()?))
}

/// Appends the entry that belongs at `address`.
pub fn write(address: Address, kind: Kind, body: &[u8], out: &mut Vec<u8>) {
    let word = word(address, body.len() as u32 | (kind as u32) << LENGTH_BITS);
    out.extend_from_slice(&word.to_le_bytes());
    out.extend_from_slice(&checksum(address, word, body).to_le_bytes());
    out.extend_from_slice(body);
}

/// An entry whose checksum holds.
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub kind: Kind,
    pub length: usize,
}

impl Entry {
    /// Where the body is, in the bytes that the entry was read from.
    pub fn body(self) -> Range<usize> {
        HEADER_BYTES..HEADER_BYTES + self.length
    }
}

/// The entry at the start of `bytes`, which were read from `address`.
pub fn read(address: Address, bytes: &[u8]) -> Option<Entry> {
    unverified(address, bytes).and_then(|(entry, syndrome)| (syndrome == 0).then_some(entry))
}

/// How long the entry at the start of `bytes` says that it is, though its body may be damaged.
pub fn claimed_bytes(address: Address, bytes: &[u8]) -> Option<u64> {
    unverified(address, bytes).map(|(entry, _)| entry.body().end as u64)
}

/// Where `read` failed because of one flipped bit, flips it back. A 64-bit checksum has the strength to spare.
pub fn repair(address: Address, bytes: &mut [u8]) -> Option<Entry> {
    let suspects = match unverified(address, bytes) {
        Some((_, syndrome)) if syndrome.is_power_of_two() => Some(32 + syndrome.trailing_zeros() as usize),
        Some((entry, syndrome)) => bit_in_body(syndrome, entry.length).map(|bit| HEADER_BYTES * 8 + bit),
        None if bytes.len() < HEADER_BYTES => return None,
        None => None,
    };
    suspects.into_iter().chain(0..32).find_map(|bit| {
        bytes[bit / 8] ^= 1 << (bit % 8);
        let entry = read(address, bytes);
        if entry.is_none() {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        entry
    })
}

/// An entry with a plausible word, and the difference between its stored and its true checksum.
fn unverified(address: Address, bytes: &[u8]) -> Option<(Entry, u64)> {
    let (stored_word, rest) = bytes.split_first_chunk()?;
    let (stored_checksum, rest) = rest.split_first_chunk()?;
    let stored_word = u32::from_le_bytes(*stored_word);
    let fields = stored_word & ((1 << FIELD_BITS) - 1);
    let kind = match fields >> LENGTH_BITS {
        1 => Kind::Record,
        2 => Kind::Tombstones,
        3 => Kind::Mark,
        _ => return None,
    };
    let length = fields as usize & MAX_RECORD_BYTES;
    let body = rest.get(..length).filter(|_| stored_word == word(address, fields))?;
    Some((Entry { kind, length }, u64::from_le_bytes(*stored_checksum) ^ checksum(address, stored_word, body)))
}

/// A CRC is linear: a flipped bit changes it by the polynomial, shifted once for each bit that follows.
fn bit_in_body(syndrome: u64, length: usize) -> Option<usize> {
    let mut effect = 1;
    (0..length * 8).rev().find(|_| {
        effect = (effect >> 1) ^ (POLYNOMIAL * (effect & 1));
        effect == syndrome
    })
}

fn word(address: Address, fields: u32) -> u32 {
    fields | (mix(address, fields) as u32) << FIELD_BITS
}

fn checksum(address: Address, word: u32, body: &[u8]) -> u64 {
    let mut crc = crc64fast::Digest::new();
    crc.write(body);
    crc.sum64() ^ mix(address, word)
}

fn mix(address: Address, value: u32) -> u64 {
    let stir = |x: u64| (x ^ (x >> 32)).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_right(29);
    stir(stir(stir(address.0) ^ u64::from(value)))
}
