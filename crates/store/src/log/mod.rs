//! The store: an append-only log of records, tombstones and commit marks, cut into segment files.
//!
//! Changes wait in memory. `begin_commit` gives them their addresses and updates every table at once, as if the commit
//! had already ended; until it does, its records are read from the batch. A commit that fails ends the store's life,
//! so nothing is ever rolled back in memory.

mod bad_sectors;
mod batch;
mod budget;
mod commit;
mod echo;
mod entry;
mod index;
mod origin;
mod reader;
mod recovery;
mod redo;
mod segments;
mod space;
mod spacing;
mod summary;
mod twins;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bad_sectors::BadSectors;
use batch::{Batch, Head};
use budget::Budget;
pub use budget::MIN_CAP_BYTES;
pub(crate) use entry::Address;
pub use entry::FORMAT_VERSION;
use entry::{HEADER_BYTES, Tombstone};
use index::{Index, Place, Slot};
use reader::{Found, Reader};
use segments::{Segments, push_tombstone};
pub use summary::{AnnexWrite, SUMMARY_LINE_BYTES, Summary};

use crate::{
    Commit, Committed, Damaged, Disk, Failed, Full, MAX_RECORD_BYTES, OpenError, RECORD_OVERHEAD, RecordId, Reserve,
    Store,
};

/// With this much waiting, the store asks for a commit.
const LARGE_BUFFER_BYTES: usize = 1 << 20;

/// The changes since the last `begin_commit`.
#[derive(Debug, Default)]
struct Pending {
    bytes: Vec<u8>,
    /// Each put, with its offset in `bytes`. One whose slot no longer points there was removed, and is never written.
    puts: Vec<(RecordId, usize)>,
    /// What the remaining puts will take in the log.
    entry_bytes: u64,
    tombstones: Vec<Tombstone>,
    removed_records: u64,
}

impl Pending {
    fn push(&mut self, id: RecordId, record: &[u8]) {
        self.puts.push((id, self.bytes.len()));
        self.bytes.extend_from_slice(record);
        self.entry_bytes += (HEADER_BYTES + record.len()) as u64;
    }
}

/// The [`Store`] that nodes run on.
pub struct LogStore {
    disk: Arc<dyn Disk>,
    /// That of the cap.
    limit: Budget,
    /// The same, unless the store is still shrinking to a lowered cap.
    budget: Budget,
    index: Index,
    segments: Segments,
    head: Head,
    used_bytes: u64,
    pending: Pending,
    in_flight: Option<Arc<Batch>>,
    /// That of `get`. It is dropped when a commit ends, since it may have read ahead to where that was writing.
    reader: Option<Reader>,
    /// Oldest first.
    tails: Vec<echo::Tail>,
    summary: Summary,
    former_summary: Vec<u8>,
    /// Where the tails may have been when the store was opened.
    unspaced: Option<Range<Address>>,
    /// The disk's free space when `free_bytes` last looked. `put` honours it, even if the disk has filled since.
    promised_available_bytes: Cell<u64>,
    /// The most that the disk has had for the reserve since the store was opened.
    peak_spare_bytes: u64,
    /// The segments with lower numbers are to be written again.
    renew_below: u64,
    /// The next commit begins a segment, so that what it adds can be compacted without copying older records.
    starts_afresh: bool,
    bad_sectors: BadSectors,
    lost: u64,
    was_overlaid: bool,
    /// Kept so that a record which is repaired at every read is counted once.
    repaired: BTreeSet<Address>,
    /// Once set, every commit fails.
    failure: Option<io::Error>,
}

impl LogStore {
    /// Recovers what is on the disk, and syncs it. The store's files will never add up to more than `cap_bytes`.
    ///
    /// A store that is already larger, because its cap was lowered, takes only bookkeeping until it has shrunk.
    pub fn open(disk: impl Disk, cap_bytes: u64) -> Result<Self, OpenError> {
        if cap_bytes < MIN_CAP_BYTES {
            return Err(OpenError::CapTooSmall(cap_bytes));
        }
        let limit = Budget::new(cap_bytes, disk.segment_floor_bytes());
        let recovered = recovery::recover(&disk)?;
        let used_bytes = recovered.slots.iter().map(|slot| cost_bytes(slot.length())).sum();
        let budget = if limit.is_exceeded_by(used_bytes) { limit.stretched_to(used_bytes) } else { limit };
        let reserve_bytes = budget.reserve_bytes(recovered.segments.largest_bytes());
        let summary = Summary::after(&disk, budget.noted_bytes());
        let files_bytes = recovered.segments.total_bytes() + summary.file_bytes();
        batch::keep_reserve(&disk, reserve_bytes.min(budget.left_beside(files_bytes)))?;
        let mut store = Self {
            peak_spare_bytes: disk.available_bytes().saturating_add(disk.reserve_bytes()),
            renew_below: 0,
            starts_afresh: disk.reserve_bytes() < reserve_bytes / 4 * 3,
            disk: Arc::new(disk),
            limit,
            budget,
            index: Index::new(recovered.slots),
            segments: recovered.segments,
            head: recovered.head,
            used_bytes,
            pending: Pending::default(),
            in_flight: None,
            reader: None,
            tails: Vec::new(),
            summary,
            former_summary: recovered.summary.text,
            unspaced: None,
            promised_available_bytes: Cell::new(0),
            bad_sectors: recovered.bad_sectors,
            lost: recovered.gaps,
            was_overlaid: recovered.was_overlaid,
            repaired: recovered.repairs.into_iter().collect(),
            failure: None,
        };
        store.take_over(recovered.unspaced);
        Ok(store)
    }

    /// How many of `damaged_records` had one flipped bit, and so lost nothing.
    pub fn repaired_records(&self) -> u64 {
        self.repaired.len() as u64
    }

    /// Hands a record to `take`, from wherever it is.
    fn read<T>(&mut self, id: RecordId, reader: &mut Reader, take: impl FnOnce(&[u8]) -> T) -> Result<T, Damaged> {
        let slot = self.index.get(id);
        let address = match slot.place() {
            Place::Logged(address) => address,
            Place::Pending(offset) => return Ok(take(&self.pending.bytes[offset..][..slot.length()])),
            Place::Lost => return Err(Damaged),
        };
        let in_batch = self.in_flight.as_ref().and_then(|batch| batch.body(address, slot.length()));
        if let Some(body) = in_batch.or_else(|| echo::body_in(&self.tails, address)) {
            return Ok(take(body));
        }
        match reader.read(&*self.disk, &self.bad_sectors, address, slot.length()) {
            Ok(Found::Intact(body)) => return Ok(take(body)),
            Ok(Found::Repaired(body)) => {
                self.repaired.insert(address);
                return Ok(take(body));
            }
            Ok(Found::Lost) => {
                self.lost += 1;
                self.bury(address, slot);
                self.index.set_place(id, Place::Lost);
            }
            // The error may pass, so the removal that the caller will now ask for must not reach the disk.
            Err(error) => self.failure = Some(error),
        }
        Err(Damaged)
    }

    fn append(&mut self, record: &[u8]) -> RecordId {
        let id = self.index.insert(Slot::new(Place::Pending(self.pending.bytes.len()), record.len()));
        self.used_bytes += cost_bytes(record.len());
        self.pending.push(id, record);
        id
    }

    fn bury(&mut self, address: Address, slot: Slot) {
        self.segments.remove_live(address, slot.entry_bytes());
        self.pending.removed_records += 1;
        push_tombstone(&mut self.pending.tombstones, address..address.plus(slot.entry_bytes()));
    }
}

impl Store for LogStore {
    fn put(&mut self, record: &[u8]) -> Result<RecordId, Full> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(Full::Cap);
        }
        let cost = cost_bytes(record.len());
        self.admit(cost)?;
        Ok(self.append(record))
    }

    fn put_reserved(&mut self, record: &[u8]) -> RecordId {
        if record.len() > MAX_RECORD_BYTES {
            self.failure = Some(io::Error::other("a record is too long"));
            return self.append(&[]);
        }
        self.append(record)
    }

    fn keep_apart(&mut self, record: RecordId, outline: RecordId) {
        self.put_again_if_unspaced(outline);
        self.index.pair(record, outline);
    }

    fn outline_of(&self, record: RecordId) -> Option<RecordId> {
        self.index.partner(record).filter(|&partner| self.index.get(partner).is_outline())
    }

    fn summary(&self) -> &Summary {
        &self.summary
    }

    fn summary_mut(&mut self) -> &mut Summary {
        &mut self.summary
    }

    fn take_former_summary(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.former_summary)
    }

    fn renew(&mut self) {
        self.renew_below = self.head.address.segment() + 1;
    }

    fn free_bytes_for(&self, reserve: Reserve) -> u64 {
        let overdraft_bytes = if reserve == Reserve::Bookkeeping { 0 } else { self.budget.overdraft_bytes() };
        let on_disk = self.free_on_disk(self.disk.available_bytes()).max(self.free_in_reserve(reserve));
        self.free_below(self.budget.capacity_bytes() + overdraft_bytes).min(on_disk)
    }

    fn get(&mut self, id: RecordId, out: &mut Vec<u8>) -> Result<(), Damaged> {
        out.clear();
        let mut reader = self.reader.take().unwrap_or_else(|| Reader::new(0));
        self.index.get(id).address().into_iter().for_each(|address| reader.follow(address));
        let result = self.read(id, &mut reader, |record| out.extend_from_slice(record));
        self.reader = Some(reader);
        result
    }

    fn remove(&mut self, id: RecordId) {
        let slot = self.index.remove(id);
        self.used_bytes -= cost_bytes(slot.length());
        match slot.place() {
            Place::Logged(address) => self.bury(address, slot),
            Place::Pending(_) => self.pending.entry_bytes -= slot.entry_bytes(),
            Place::Lost => {}
        }
    }

    fn scan(&mut self, each: &mut dyn FnMut(RecordId, &[u8])) {
        // Ids are in the log's order after opening.
        let mut reader = Reader::new(self.budget.floor_bytes);
        for id in self.index.ids() {
            // The caller never learns a damaged record's id, so it could not remove it.
            if self.index.find(id).is_some() && self.read(id, &mut reader, |record| each(id, record)).is_err() {
                self.remove(id);
            }
        }
    }

    fn capacity_bytes(&self) -> u64 {
        self.limit.capacity_bytes()
    }

    fn free_bytes(&self) -> u64 {
        self.free_under_cap().min(self.free_on_disk(self.look_at_disk()))
    }

    fn uncommitted_bytes(&self) -> u64 {
        self.pending.bytes.len() as u64
    }

    fn records(&self) -> u64 {
        self.index.live() as u64
    }

    fn used_bytes(&self) -> u64 {
        self.used_bytes + self.summary.used_bytes()
    }

    fn limit(&self) -> Full {
        if self.free_on_disk(self.disk.available_bytes()) < self.free_under_cap() { Full::Disk } else { Full::Cap }
    }

    fn was_overlaid(&self) -> bool {
        self.was_overlaid
    }

    fn damaged_records(&self) -> u64 {
        self.lost + self.repaired_records()
    }

    fn wants_commit(&self) -> bool {
        self.in_flight.is_none()
            && (self.failure.is_some() || self.pending.bytes.len() >= LARGE_BUFFER_BYTES || self.must_compact())
    }

    fn begin_commit(&mut self) -> Commit {
        assert!(self.in_flight.is_none(), "one commit runs at a time");
        let batch = Arc::new(self.lay_out_commit());
        let files_bytes = self.files_bytes() + self.head.zeros_ahead_bytes();
        let reserve_bytes = self.full_reserve_bytes().min(self.budget.left_beside(files_bytes));
        self.in_flight = Some(batch.clone());
        self.promised_available_bytes.set(0);
        let disk = self.disk.clone();
        let failure = self.failure.as_ref().map(copy_of);
        Commit::new(move || failure.map_or_else(|| batch.write(&*disk, reserve_bytes), Err))
    }

    fn end_commit(&mut self, done: Committed) -> Result<(), Failed> {
        if let Some(batch) = self.in_flight.take()
            && let Some(write) = &batch.annex
        {
            self.summary.handle_written(write, batch.has_annex_failed.load(Ordering::Relaxed));
        }
        self.reader = None;
        self.peak_spare_bytes = self.peak_spare_bytes.max(self.disk.reserve_bytes());
        self.budget = self.budget.narrowed(self.limit, self.used_bytes());
        self.promised_available_bytes.set(0);
        done.outcome().inspect_err(|Failed(error)| self.failure = Some(copy_of(error)))
    }
}

fn cost_bytes(record_length: usize) -> u64 {
    record_length as u64 + RECORD_OVERHEAD
}

fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}
