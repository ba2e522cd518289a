//! One commit's bytes: laid out on the node's thread, and written on any other.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use super::entry::{self, Address, HEADER_BYTES, Kind, MARK_BYTES, Mark};
use crate::{AnnexWrite, Disk, Synced};

/// A sync that does not lengthen its file spares the file system a journal commit, so small commits write over zeros.
const ZEROS_AHEAD_BYTES: u64 = 32 << 10;
const SMALL_COMMIT_BYTES: u64 = ZEROS_AHEAD_BYTES / 4;

/// Longer than a mark, so that padding is never read as one.
const LEAST_PADDING_BYTES: u64 = 16;

/// Where the next entry goes.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    /// At offset zero, the segment does not exist yet.
    pub address: Address,
    /// The length of the segment's file, zeros included.
    pub file_bytes: u64,
}

impl Head {
    pub fn new_segment(number: u64) -> Self {
        Self { address: Address::start_of(number), file_bytes: 0 }
    }

    pub fn zeros_ahead_bytes(self) -> u64 {
        self.file_bytes.saturating_sub(self.address.offset())
    }
}

/// The part of a batch that goes to one segment.
#[derive(Debug)]
struct Chunk {
    address: Address,
    bytes: Range<usize>,
    /// Zeros are cut from a finished segment, and added to an unfinished one.
    resize_to: Option<u64>,
}

#[derive(Debug)]
pub struct Batch {
    start: Address,
    head: Head,
    split_bytes: u64,
    bytes: Vec<u8>,
    chunks: Vec<Chunk>,
    /// The segments to delete once the batch is durable.
    pub retired: Vec<u64>,
    pub retired_bytes: u64,
    /// The length of the segments that are left then.
    pub log_bytes: u64,
    /// The most that the cap leaves for the reserve while the batch is written.
    pub most_reserve_bytes: u64,
    /// See [`super::echo`].
    pub echo: Vec<u8>,
    pub annex: Option<AnnexWrite>,
    pub has_annex_failed: AtomicBool,
}

impl Batch {
    pub fn new(head: Head, split_bytes: u64, expected_bytes: usize) -> Self {
        let (bytes, chunks) = (Vec::with_capacity(expected_bytes), Vec::new());
        Self {
            start: head.address,
            head,
            split_bytes,
            bytes,
            chunks,
            retired: Vec::new(),
            retired_bytes: 0,
            log_bytes: 0,
            most_reserve_bytes: u64::MAX,
            echo: Vec::new(),
            annex: None,
            has_annex_failed: AtomicBool::new(false),
        }
    }

    pub fn head(&self) -> Head {
        self.head
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// How many bytes go to each segment.
    pub fn growth(&self) -> impl Iterator<Item = (u64, u64)> {
        self.chunks.iter().map(|chunk| (chunk.address.segment(), chunk.bytes.len() as u64))
    }

    pub fn append(&mut self, kind: Kind, body: &[u8]) -> Address {
        if self.head.address.offset() + (HEADER_BYTES + body.len()) as u64 + MARK_BYTES > self.split_bytes {
            self.end_segment();
        }
        self.push(kind, body)
    }

    pub fn pad(&mut self, bytes: u64) {
        self.append(Kind::Mark, &vec![0xFF; bytes.max(LEAST_PADDING_BYTES) as usize]);
    }

    /// The bytes from `start` on, by segment.
    pub fn entries_from(&self, start: Address) -> impl Iterator<Item = (Address, &[u8])> {
        self.chunks.iter().filter_map(move |chunk| {
            let from = start.max(chunk.address);
            let bytes = self.bytes[chunk.bytes.clone()].get((from.0 - chunk.address.0) as usize..)?;
            (!bytes.is_empty()).then_some((from, bytes))
        })
    }

    /// Moves on to a new segment, in the middle of the commit.
    pub fn end_segment(&mut self) {
        if self.head.address.offset() > 0 {
            self.mark(false, true);
        }
    }

    /// Ends the commit, and its segment if that has reached `segment_bytes`. Zeros take no more than `spare_bytes`.
    pub fn finish(&mut self, segment_bytes: u64, spare_bytes: u64) {
        let end = self.head.address.offset() + MARK_BYTES;
        let ends_segment = end >= segment_bytes;
        self.mark(true, ends_segment);
        if !ends_segment && end > self.head.file_bytes {
            let wanted = if self.bytes() <= SMALL_COMMIT_BYTES { ZEROS_AHEAD_BYTES } else { 0 };
            self.head.file_bytes = segment_bytes.min(end + wanted.min(spare_bytes.saturating_sub(MARK_BYTES))).max(end);
            self.last_chunk().resize_to = Some(self.head.file_bytes).filter(|&length| length > end);
        }
    }

    /// The body of one of this batch's entries, if `address` is in it.
    pub fn body(&self, address: Address, length: usize) -> Option<&[u8]> {
        let chunk = self.chunks[..self.chunks.partition_point(|chunk| chunk.address <= address)].last()?;
        Some(&self.bytes[chunk.bytes.start + (address.0 - chunk.address.0) as usize + HEADER_BYTES..][..length])
    }

    /// Each chunk is durable before the next is begun. Recovery relies on it: only the last file can be torn.
    ///
    /// The note is synced after them. Without it, a commit whose last page goes bad would pass for one that never ended.
    pub fn write(&self, disk: &dyn Disk, reserve_bytes: u64) -> io::Result<()> {
        if disk.reserve_bytes() > self.most_reserve_bytes {
            disk.set_reserve(self.most_reserve_bytes)?;
        }
        for chunk in &self.chunks {
            let (file, offset) = (chunk.address.segment(), chunk.address.offset());
            if offset == 0 {
                drawing_on_reserve(disk, || disk.create(file))?;
            }
            drawing_on_reserve(disk, || disk.write(file, offset, &self.bytes[chunk.bytes.clone()]))?;
            if let Some(length) = chunk.resize_to {
                unless_full(disk.resize(file, length))?;
            }
            disk.sync(file)?;
            if offset == 0 {
                disk.sync_folder()?;
            }
        }
        if let Some(last) = self.chunks.last() {
            let synced = Synced { end: self.head.address.0, bytes: self.log_bytes };
            // As with the rest of the note, the commit is safe without it.
            let has_failed = self.annex.as_ref().is_some_and(|write| disk.write_annex(write).is_err());
            self.has_annex_failed.store(has_failed, Ordering::Relaxed);
            if !disk.sync_note(synced, &self.echo, last.address.segment())? {
                disk.note_synced(synced, &self.echo);
            }
        }
        for &file in &self.retired {
            disk.remove(file)?;
        }
        if !self.retired.is_empty() {
            // The tombstones for their records may now be dropped, so these files must never come back.
            disk.sync_folder()?;
        }
        keep_reserve(disk, reserve_bytes)
    }

    fn mark(&mut self, ends_commit: bool, ends_segment: bool) {
        self.push(Kind::Mark, &Mark { commit_start: self.start, ends_commit, ends_segment }.encode());
        if ends_segment {
            let Head { address: end, file_bytes } = self.head;
            self.last_chunk().resize_to = (file_bytes > end.offset()).then_some(end.offset());
            self.head = Head::new_segment(end.segment() + 1);
        }
    }

    fn push(&mut self, kind: Kind, body: &[u8]) -> Address {
        let (address, start) = (self.head.address, self.bytes.len());
        if self.chunks.is_empty() || address.offset() == 0 {
            self.chunks.push(Chunk { address, bytes: start..start, resize_to: None });
        }
        entry::write(address, kind, body, &mut self.bytes);
        self.last_chunk().bytes.end = self.bytes.len();
        self.head.address = address.plus((self.bytes.len() - start) as u64);
        address
    }

    fn last_chunk(&mut self) -> &mut Chunk {
        self.chunks.last_mut().expect("an entry was pushed")
    }
}

/// Brings the reserve as near to `wanted_bytes` as the disk allows.
pub fn keep_reserve(disk: &dyn Disk, wanted_bytes: u64) -> io::Result<()> {
    let held = disk.reserve_bytes();
    if held == wanted_bytes {
        return Ok(());
    }
    unless_full(disk.set_reserve(wanted_bytes.min(held.saturating_add(disk.available_bytes()))))
}

/// Runs `step`. If the disk is full, gives up the reserve and tries once more.
pub fn drawing_on_reserve(disk: &dyn Disk, step: impl Fn() -> io::Result<()>) -> io::Result<()> {
    match step() {
        Err(error) if is_full(&error) => disk.set_reserve(0).and_then(|()| step()),
        result => result,
    }
}

/// For steps that the store can do without.
fn unless_full(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}
