//! A durable log that an application reads by position. The inbox is one and the reports are another.

use std::collections::VecDeque;
use std::ops::Range;

use embermesh_bundle::{Epoch, Instant, Wire, wire_struct};

use crate::api::{Page, Position, Read, RequestId};
use crate::notes::Note;
use crate::position::Place;
use crate::vault::{Ticket, Twins, Vault};

const MOST_STARTS: usize = 24;
/// Room for the marks at their largest.
pub const MARKS_BYTES: usize = MOST_STARTS * 26 + 64;
const MOST_PER_PAGE: usize = 10_000;

/// One or more consecutive items, stored as one note.
pub trait Batch: Clone {
    fn len(&self) -> u64;
    fn to_note(&self, index: u64) -> Note;
    fn marks_note(marks: Marks) -> Note;
}

#[derive(Clone, Debug, Default)]
pub struct Marks {
    acknowledged: u64,
    end: u64,
    revision: u64,
    /// For each start that has served a reader, the furthest position that it can have handed out.
    starts: Vec<Place>,
    /// The last of those is over too, so the log's present end says nothing about it.
    is_sealed: bool,
    /// A position from a lost disk, which has been dealt with and now only means "from the beginning".
    forgiven: Option<Place>,
}
wire_struct!(Marks { acknowledged, end, revision, starts, is_sealed, forgiven });

#[derive(Debug)]
pub struct Stored<B> {
    pub index: u64,
    pub batch: B,
    twins: Twins,
    written: Ticket,
}

impl<B: Batch> Stored<B> {
    fn end(&self) -> u64 {
        self.index + self.batch.len()
    }
}

#[derive(Debug)]
pub struct Waiter {
    pub request: RequestId,
    pub max_entries: usize,
    pub until: Instant,
    revision: u64,
}

#[derive(Debug)]
pub struct Log<B> {
    epoch: Epoch,
    marks: Marks,
    marks_twins: Twins,
    is_seal_unsaved: bool,
    batches: VecDeque<Stored<B>>,
    /// No position is handed out before this is synced.
    ready: Ticket,
    pub waiter: Option<Waiter>,
}

impl<B: Batch> Log<B> {
    pub fn new(epoch: Epoch) -> Self {
        let (marks, marks_twins, batches, ready) = Default::default();
        Self { epoch, marks, marks_twins, is_seal_unsaved: false, batches, ready, waiter: None }
    }

    /// Damage can bring older marks back, and batches that were acknowledged.
    pub fn recover_marks(&mut self, marks: Marks, twins: Twins, vault: &mut Vault) {
        let progress = |marks: &Marks| (marks.acknowledged, marks.revision, marks.starts.len());
        if progress(&marks) < progress(&self.marks) {
            return vault.erase(twins);
        }
        self.marks = Marks { end: self.marks.end.max(marks.end), ..marks };
        vault.erase(std::mem::replace(&mut self.marks_twins, twins));
    }

    pub fn recover_batch(&mut self, index: u64, batch: B, twins: Twins) {
        self.marks.end = self.marks.end.max(index + batch.len());
        self.batches.push_back(Stored { index, batch, twins, written: Ticket::default() });
    }

    pub fn finish_recovery(&mut self, vault: &mut Vault) {
        self.batches.make_contiguous().sort_unstable_by_key(|stored| stored.index);
        self.drop_acknowledged(vault);
        if let Some(last) = self.marks.starts.last_mut().filter(|_| !self.marks.is_sealed) {
            (last.index, last.revision) = (self.marks.end, self.marks.revision);
            (self.marks.is_sealed, self.is_seal_unsaved) = (true, true);
        }
    }

    /// Whether the application has presented a position, or said that it has none, since this start.
    pub fn is_open(&self) -> bool {
        self.marks.starts.last().is_some_and(|start| start.epoch == self.epoch)
    }

    /// Whether an application read this log in an earlier start, and has not in this one.
    pub fn awaits_its_reader(&self) -> bool {
        !self.marks.starts.is_empty() && !self.is_open()
    }

    /// Room for the marks after one more change.
    pub fn marks_bytes(&self) -> usize {
        self.marks.to_bytes().len() + 80
    }

    pub fn unread(&self) -> u64 {
        self.unacknowledged().map(|(_, items)| items.end - items.start).sum()
    }

    /// Whether `position` is one that this disk cannot have handed out, and that has not been seen before.
    pub fn is_foreign(&self, position: Position) -> bool {
        self.marks.forgiven != Some(position.place) && !self.recognises(position.place)
    }

    /// Starts a read, and returns the index before which everything is acknowledged by it.
    pub fn present(&mut self, read: &Read, vault: &mut Vault) -> u64 {
        let place = read.from.map(|position| position.place);
        let foreign = place.filter(|_| read.from.is_some_and(|position| self.is_foreign(position)));
        let own = place.filter(|_| foreign.is_none() && self.marks.forgiven != place);
        if foreign.is_some() || !self.is_open() {
            self.marks.forgiven = foreign.or(self.marks.forgiven);
            if !self.is_open() {
                self.begin_start(own);
            }
            self.save_marks(vault);
            self.ready = vault.sync();
        }
        own.map_or(0, |position| position.index).max(self.marks.acknowledged)
    }

    /// Returns the reader that the new one displaces.
    pub fn wait(&mut self, request: RequestId, read: &Read, now: Instant) -> Option<Waiter> {
        let max_entries = read.max_entries.min(MOST_PER_PAGE);
        self.waiter.replace(Waiter { request, max_entries, until: now + read.wait, revision: self.marks.revision })
    }

    /// Each batch with the items of it that are not acknowledged, counted within the batch.
    pub fn unacknowledged(&self) -> impl Iterator<Item = (&Stored<B>, Range<u64>)> {
        let from = self.marks.acknowledged;
        self.batches.iter().map(move |stored| (stored, from.saturating_sub(stored.index)..stored.batch.len()))
    }

    /// The same, as far as it is synced. `None` while no position may be handed out.
    pub fn readable<'a>(
        &'a self,
        vault: &Vault,
    ) -> Option<impl Iterator<Item = (&'a Stored<B>, Range<u64>)> + use<'a, B>> {
        let synced = self.batches.partition_point(|stored| vault.is_synced(stored.written));
        vault.is_synced(self.ready).then(|| self.unacknowledged().take(synced))
    }

    /// When the waiting reader must be answered. Until the log is ready, it is a commit that wakes it.
    pub fn deadline(&self, vault: &Vault) -> Option<Instant> {
        self.waiter.as_ref().filter(|_| vault.is_synced(self.ready)).map(|waiter| waiter.until)
    }

    pub fn position(&self, index: u64) -> Position {
        Position { place: self.place(index) }
    }

    fn place(&self, index: u64) -> Place {
        Place { epoch: self.epoch, index, revision: self.marks.revision }
    }

    /// The waiting reader's page, unless it is empty and the reader would rather wait.
    pub fn page<T>(&self, items: Vec<(T, Position)>, now: Instant) -> Option<Page<T>> {
        let waiter = self.waiter.as_ref()?;
        let next = items.last().map_or(self.position(self.marks.acknowledged), |&(_, next)| next);
        // Only an application that has the latest revision can show a disk from before it to be old.
        let has_news = !items.is_empty() || waiter.revision < self.marks.revision;
        (has_news || waiter.max_entries == 0 || waiter.until <= now).then_some(Page { items, next })
    }

    /// What a displaced reader gets, once everything written so far is synced.
    pub fn empty_page<T>(&self) -> Page<T> {
        Page { items: Vec::new(), next: self.position(self.marks.acknowledged) }
    }

    pub fn end(&self) -> u64 {
        self.marks.end
    }

    pub fn append(&mut self, batch: B, vault: &mut Vault) {
        if self.is_seal_unsaved {
            self.save_marks(vault);
        }
        let (index, twins) = (self.marks.end, vault.write(&batch.to_note(self.marks.end)));
        self.marks.end += batch.len();
        self.batches.push_back(Stored { index, batch, twins, written: vault.sync() });
    }

    pub fn acknowledge(&mut self, index: u64, vault: &mut Vault) {
        if index <= self.marks.acknowledged {
            return;
        }
        self.marks.acknowledged = index;
        self.drop_acknowledged(vault);
        self.save_marks(vault);
    }

    /// Notes that an item now reads differently, so that a disk from before the change shows as old.
    pub fn revise(&mut self, vault: &mut Vault) {
        self.marks.revision += 1;
        self.save_marks(vault);
        self.ready = vault.sync();
    }

    /// Takes out some items of one batch. `slice` cuts a batch down to some of its items.
    pub fn void(&mut self, indexes: Range<u64>, vault: &mut Vault, slice: impl Fn(&B, Range<u64>) -> B) {
        let at = self.batches.partition_point(|stored| stored.end() <= indexes.start);
        let Some(old) = self.batches.remove(at) else { return };
        for items in [indexes.end - old.index..old.batch.len(), 0..indexes.start - old.index] {
            if !items.is_empty() && old.index + items.end > self.marks.acknowledged {
                let (index, batch) = (old.index + items.start, slice(&old.batch, items));
                let twins = vault.write(&batch.to_note(index));
                self.batches.insert(at, Stored { index, batch, twins, written: old.written });
            }
        }
        vault.erase(old.twins);
        self.revise(vault);
    }

    fn recognises(&self, position: Place) -> bool {
        let Some(at) = self.marks.starts.iter().position(|start| start.epoch == position.epoch) else { return false };
        let furthest = if position.epoch == self.epoch { self.place(self.marks.end) } else { self.marks.starts[at] };
        position.index <= furthest.index && position.revision <= furthest.revision
    }

    fn begin_start(&mut self, presented: Option<Place>) {
        let furthest = self.place(self.marks.end);
        self.marks.is_sealed = false;
        let starts = &mut self.marks.starts;
        starts.push(furthest);
        if starts.len() > MOST_STARTS {
            starts.remove(usize::from(presented.is_some_and(|position| position.epoch == starts[0].epoch)));
        }
    }

    fn drop_acknowledged(&mut self, vault: &mut Vault) {
        while let Some(stored) = self.batches.pop_front_if(|stored| stored.end() <= self.marks.acknowledged) {
            vault.erase(stored.twins);
        }
    }

    fn save_marks(&mut self, vault: &mut Vault) {
        self.is_seal_unsaved = false;
        vault.rewrite(&mut self.marks_twins, &B::marks_note(self.marks.clone()));
    }
}
