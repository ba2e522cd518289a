//! From a file to parts that can each be checked, and back.
//!
//! ```text
//! hashes of parts 1, 2, ... | the file, encrypted in chunks
//! ```
//!
//! Those bytes are cut into parts. Each part's hash lies in an earlier one, its *parent*, so the parts form a tree whose
//! root is part 0. Parts that hold hashes are the *index*.

use std::ops::Range;

use embermesh_bundle::Ranges;
use embermesh_trust::{CIPHER_TAG_BYTES, FlowKey};
use embermesh_wire::object::{Content, PartHash, SYMBOL_BYTES};

pub(crate) const SYMBOLS_A_PART: usize = 20;
pub const PART_BYTES: usize = SYMBOLS_A_PART * SYMBOL_BYTES;
const HASH_BYTES: usize = size_of::<PartHash>();
const HASHES_A_PART: u64 = (PART_BYTES / HASH_BYTES) as u64;
const _: () = assert!(PART_BYTES.is_multiple_of(HASH_BYTES));
const CHUNK_BYTES: u64 = 16 << 10;
const SEALED_CHUNK_BYTES: u64 = CHUNK_BYTES + CIPHER_TAG_BYTES as u64;

/// Where everything lies in an object.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub content: Content,
    parts: u64,
    bytes: u64,
}

impl Layout {
    pub fn of(content: Content) -> Self {
        let sealed = content.len + content.len.div_ceil(CHUNK_BYTES) * CIPHER_TAG_BYTES as u64;
        let parts = sealed.saturating_sub(HASH_BYTES as u64).div_ceil((PART_BYTES - HASH_BYTES) as u64).max(1);
        Self { content, parts, bytes: (parts - 1) * HASH_BYTES as u64 + sealed }
    }

    pub fn parts(&self) -> u64 {
        self.parts
    }

    pub fn all(&self) -> Ranges {
        (0..self.parts).into()
    }

    /// Whether `bytes` are that part. `read` gives its parent.
    pub fn matches(&self, part: u64, bytes: &[u8], read: impl FnOnce(u64) -> Option<Vec<u8>>) -> Option<bool> {
        let Some(parent) = parent_of(part) else { return Some(hash(bytes) == self.content.root) };
        let at = ((part - 1) % HASHES_A_PART) as usize * HASH_BYTES;
        Some(part < self.parts && read(parent)?.get(at..at + HASH_BYTES)? == hash(bytes))
    }

    /// Those bytes of the file. `None` if `read` lacks a part, or the key is another's.
    pub fn open(
        &self,
        key: &FlowKey,
        wanted: Range<u64>,
        mut read: impl FnMut(u64) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        let wanted = wanted.start.min(self.content.len)..wanted.end.min(self.content.len);
        let mut file = Vec::new();
        for chunk in wanted.start / CHUNK_BYTES..wanted.end.div_ceil(CHUNK_BYTES) {
            let start = self.index_bytes() + chunk * SEALED_CHUNK_BYTES;
            let end = self.bytes.min(start + SEALED_CHUNK_BYTES);
            let parts = (start / PART_BYTES as u64..end.div_ceil(PART_BYTES as u64)).map(&mut read);
            let around = parts.collect::<Option<Vec<_>>>()?.concat();
            let sealed = around.get(start as usize % PART_BYTES..)?.get(..(end - start) as usize)?;
            let (bytes, &tag) = sealed.split_last_chunk()?;
            file.append(&mut key.decrypt(chunk, &[], bytes, tag)?);
        }
        file.drain(..file.len().min((wanted.start % CHUNK_BYTES) as usize));
        file.truncate(wanted.count());
        Some(file)
    }

    pub(crate) fn part_bytes(&self, part: u64) -> usize {
        self.span(part).len()
    }

    pub(crate) fn index(&self) -> Ranges {
        (0..(self.parts - 1).div_ceil(HASHES_A_PART)).into()
    }

    /// The parts that can be checked by one who has `held`.
    pub(crate) fn checkable_with(&self, held: &Ranges) -> Ranges {
        let first_child = |parent: u64| self.parts.min(parent * HASHES_A_PART + 1);
        let index = held.intersection(&self.index());
        index.iter().map(|run| first_child(run.start)..first_child(run.end)).chain(Some(0..1)).collect()
    }

    fn index_bytes(&self) -> u64 {
        (self.parts - 1) * HASH_BYTES as u64
    }

    fn span(&self, part: u64) -> Range<usize> {
        let start = part as usize * PART_BYTES;
        start..(start + PART_BYTES).min(self.bytes as usize)
    }
}

/// A part, and those with which it is checked.
pub fn lineage_of(part: u64) -> impl Iterator<Item = u64> {
    std::iter::successors(Some(part), |&part| parent_of(part))
}

fn parent_of(part: u64) -> Option<u64> {
    Some(part.checked_sub(1)? / HASHES_A_PART)
}

fn hash(part: &[u8]) -> PartHash {
    let hash = blake3::derive_key("embermesh object part", part);
    std::array::from_fn(|index| hash[index])
}

/// A whole object, as its issuer makes it.
pub struct Sealed {
    pub layout: Layout,
    bytes: Vec<u8>,
}

impl Sealed {
    pub fn new(file: &[u8], key: &FlowKey) -> Self {
        let mut layout = Layout::of(Content { root: PartHash::default(), len: file.len() as u64 });
        let mut bytes = Vec::with_capacity(layout.bytes as usize);
        bytes.resize(layout.index_bytes() as usize, 0);
        for (chunk, number) in file.chunks(CHUNK_BYTES as usize).zip(0..) {
            let start = bytes.len();
            bytes.extend_from_slice(chunk);
            let tag = key.encrypt(number, &[], &mut bytes[start..]);
            bytes.extend(tag);
        }
        // A part is complete once the hashes of all later ones are in place.
        for part in (1..layout.parts).rev() {
            let hash = hash(&bytes[layout.span(part)]);
            bytes[(part as usize - 1) * HASH_BYTES..][..HASH_BYTES].copy_from_slice(&hash);
        }
        layout.content.root = hash(&bytes[layout.span(0)]);
        Self { layout, bytes }
    }

    pub fn parts(&self) -> impl Iterator<Item = (u64, &[u8])> {
        (0..).zip(self.bytes.chunks(PART_BYTES))
    }
}
