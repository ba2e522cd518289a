//! A durable log that an application reads by position. The inbox is one and the reports are another.
//!
//! Its [owner] acknowledges. Watchers only look, and what the owner has acknowledged is kept for them while there is
//! room. The latest reports are kept in any case, to answer retries.

mod history;
mod owner;
mod packing;
mod watchers;

use std::collections::VecDeque;
use std::ops::Range;

use embermesh_api::position::{Kind, Origin, Place, Stretch};
use embermesh_api::{Continuity, Page, Position, Read, Reader, Refusal, RequestId, Watch};
use embermesh_bundle::{Epoch, Instant, NodeId, Ranges, Wire, wire_struct};
use embermesh_store::RECORD_OVERHEAD;
use embermesh_vault::{Encoded, NoRoom, Note, NoteSlot, Permit, Ticket, Vault, note_kinds};
use embermesh_wire::control::Trailing;

pub use history::History;
use owner::{LogOwnerNote, Ownership};
use watchers::{LogHistoryNote, Watchers};
pub use watchers::{Shown, Watcher};

const MOST_STARTS: usize = 24;
/// The first start is never forgotten, and nor is the second while its position is presented. All from here on are recent.
const ELDER: usize = 2;
/// Room for the marks at their largest.
pub const MARKS_BYTES: usize = MOST_STARTS * 26 + 64;
const MOST_PER_PAGE: usize = 10_000;

/// One or more consecutive items, stored as one note.
pub trait Batch: Clone + Wire {
    const KIND: Kind;

    fn len(&self) -> u64;
    /// Whether its items must be found quickly behind any backlog.
    fn is_urgent(&self) -> bool {
        false
    }
    fn to_note(&self, index: u64) -> Encoded;
    fn marks_note(marks: Marks) -> Encoded;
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
    /// No read has presented anything else since that was dealt with, so nothing more has been acknowledged.
    is_forgiven_last: Trailing<bool>,
}
wire_struct!(Marks { acknowledged, end, revision, starts, is_sealed, forgiven, is_forgiven_last });

/// How many starts a log has forgotten.
#[derive(Clone, Debug)]
pub struct ForgottenStartsNote {
    pub log: Kind,
    pub count: u32,
}
wire_struct!(ForgottenStartsNote { log, count });

impl Note for ForgottenStartsNote {
    const TAG: u8 = 112;
}

note_kinds! {
    /// The notes that both logs write. Each names its log.
    pub enum LogNote {
        Owner(LogOwnerNote),
        History(LogHistoryNote),
        ForgottenStarts(ForgottenStartsNote),
    }
}

impl LogNote {
    pub fn log(&self) -> Kind {
        match self {
            Self::Owner(note) => note.log,
            Self::History(note) => note.log,
            Self::ForgottenStarts(note) => note.log,
        }
    }
}

#[derive(Debug)]
pub struct Stored<B> {
    pub index: u64,
    pub batch: B,
    slot: NoteSlot,
    written: Ticket,
}

impl<B: Batch> Stored<B> {
    fn end(&self) -> u64 {
        self.index + self.batch.len()
    }

    fn bytes(&self) -> u64 {
        2 * (self.batch.to_note(self.index).record().len() as u64 + RECORD_OVERHEAD)
    }
}

#[derive(Debug)]
pub struct Waiter {
    pub request: RequestId,
    pub max_entries: usize,
    pub since: Instant,
    pub until: Instant,
    revision: u64,
}

#[derive(Debug)]
pub struct Log<B> {
    node: NodeId,
    epoch: Epoch,
    marks: Marks,
    marks_slot: NoteSlot,
    /// How many starts have been dropped from the marks.
    forgotten: (u32, NoteSlot),
    is_seal_unsaved: bool,
    began_empty: bool,
    batches: VecDeque<Stored<B>>,
    /// The indexes of the urgent items. It may have some that have been taken out since.
    urgent: Ranges,
    /// The first item that watchers can still see.
    retained_from: u64,
    /// What the batches that are wholly acknowledged take in the store.
    retained_bytes: u64,
    /// No position is handed out before this is synced.
    ready: Ticket,
    pub waiter: Option<Waiter>,
    pub ownership: Ownership,
    pub watchers: Watchers,
}

impl<B: Batch> Log<B> {
    pub fn new(node: NodeId, epoch: Epoch) -> Self {
        let (marks, marks_slot, batches, ready, ownership) = Default::default();
        Self {
            node,
            epoch,
            marks,
            marks_slot,
            forgotten: Default::default(),
            is_seal_unsaved: false,
            began_empty: true,
            batches,
            urgent: Ranges::default(),
            retained_from: 0,
            retained_bytes: 0,
            ready,
            waiter: None,
            ownership,
            watchers: Watchers::new(B::KIND, epoch),
        }
    }

    /// Damage can bring older marks back, and batches that were acknowledged.
    pub fn recover_marks(&mut self, marks: Marks, slot: NoteSlot, vault: &mut Vault) {
        let progress = |marks: &Marks| (marks.acknowledged, marks.revision, marks.starts.len());
        if progress(&marks) < progress(&self.marks) {
            return vault.erase(slot);
        }
        self.marks = Marks { end: self.marks.end.max(marks.end), ..marks };
        vault.erase(std::mem::replace(&mut self.marks_slot, slot));
    }

    pub fn recover_note(&mut self, note: LogNote, slot: NoteSlot, vault: &mut Vault) {
        match note {
            LogNote::Owner(note) => self.ownership.recover(note.owner, slot, vault),
            LogNote::History(note) => self.watchers.recover(note.history, slot, vault),
            LogNote::ForgottenStarts(note) => {
                let most = note.count.max(self.forgotten.0);
                vault.erase(std::mem::replace(&mut self.forgotten, (most, slot)).1);
            }
        }
    }

    pub fn recover_batch(&mut self, index: u64, batch: B, slot: NoteSlot) {
        self.marks.end = self.marks.end.max(index + batch.len());
        self.batches.push_back(Stored { index, batch, slot, written: Ticket::default() });
    }

    pub fn finish_recovery(&mut self, vault: &mut Vault) {
        self.batches.make_contiguous().sort_unstable_by_key(|stored| stored.index);
        let urgent = self.batches.iter().filter(|stored| stored.batch.is_urgent());
        self.urgent = urgent.map(|stored| stored.index..stored.end()).collect();
        self.retained_from = self.batches.front().map_or(u64::MAX, |first| first.index).min(self.marks.acknowledged);
        self.set_aside(0, vault);
        self.began_empty = self.marks.end == 0;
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

    /// The first index that no position from an earlier start can acknowledge.
    pub fn beyond_earlier_starts(&self) -> u64 {
        self.marks.starts.last().map_or(0, |start| start.index)
    }

    /// The position that the application brought from a lost disk.
    pub fn lost_position(&self) -> Option<Place> {
        self.marks.forgiven
    }

    /// Whether everything in this log is from this start.
    pub fn began_empty(&self) -> bool {
        self.began_empty
    }

    /// Has [`Self::had_reached`] answer for this start.
    pub fn note_start(&mut self, vault: &mut Vault) -> Result<(), NoRoom> {
        self.watchers.note_start(self.marks.end, vault)
    }

    /// Whether it is this disk, and no lost one, that had `index` items in the start `epoch`.
    pub fn had_reached(&self, epoch: Epoch, index: u64) -> bool {
        self.watchers.history().reached(epoch, index, self.marks.end)
    }

    pub fn revision(&self) -> u64 {
        self.marks.revision
    }

    pub fn acknowledged(&self) -> u64 {
        self.marks.acknowledged
    }

    /// Returns whether `reader` has just become the owner.
    pub fn admit(&mut self, reader: &Reader, read: &Read, now: Instant, vault: &mut Vault) -> Result<bool, Refusal> {
        let origin = read.from.and_then(|position| position.origin);
        if origin.is_some_and(|origin| (origin.log, origin.node) != (B::KIND, self.node)) {
            return Err(Refusal::WrongPosition);
        }
        let gets_entries = read.max_entries > 0 && self.unacknowledged().next().is_some();
        let new_owner = self.ownership.handle_read(B::KIND, reader, read, gets_entries, now, vault)?;
        self.ready = new_owner.unwrap_or(self.ready);
        Ok(new_owner.is_some())
    }

    /// A new watcher begins with what is unacknowledged, or at an `earlier` index.
    pub fn watch(
        &mut self,
        request: RequestId,
        watch: (&Watch, Shown),
        earlier: Option<u64>,
        now: Instant,
        vault: &mut Vault,
    ) -> Result<(), Refusal> {
        let first = self.marks.acknowledged.min(earlier.unwrap_or(u64::MAX));
        self.watchers.handle_watch(request, watch, first..self.marks.end, now, vault)
    }

    /// Returns whether `request` was waiting here.
    pub fn hang_up(&mut self, request: RequestId) -> bool {
        let was_the_owner = self.waiter.take_if(|waiter| waiter.request == request).is_some();
        if was_the_owner {
            self.ownership.handle_hang_up();
        }
        was_the_owner || self.watchers.hang_up(request)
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
        self.marks.forgiven != Some(position.reach())
            && !self.recognises(position.reach())
            && !self.is_from_long_ago(position)
    }

    /// Whether the reader of `position` has had all that is acknowledged. The index of a lost disk means nothing here.
    pub fn follows_on(&self, position: Position) -> bool {
        let is_repeat = self.marks.forgiven == Some(position.reach()) && self.marks.is_forgiven_last.0.is_some();
        is_repeat || self.is_foreign(position) || position.place.index >= self.marks.acknowledged
    }

    /// The last start that served a reader.
    pub fn last_served_in(&self) -> Option<Epoch> {
        self.served_in().last()
    }

    pub fn served_in(&self) -> impl Iterator<Item = Epoch> {
        self.marks.starts.iter().map(|start| start.epoch)
    }

    /// Starts a read, and returns the index before which everything is acknowledged by it.
    pub fn present(&mut self, read: &Read, permit: &Permit, vault: &mut Vault) -> u64 {
        let (place, reach) = (read.from.map(|position| position.place), read.from.map(Position::reach));
        let foreign = reach.filter(|_| read.from.is_some_and(|position| self.is_foreign(position)));
        let own = place.filter(|_| foreign.is_none() && self.marks.forgiven != reach);
        let was_last = self.marks.is_forgiven_last.0.is_some();
        let is_last = B::KIND == Kind::Inbox && (foreign.is_some() || (was_last && self.marks.forgiven == reach));
        self.marks.is_forgiven_last = Trailing(is_last.then_some(true));
        if foreign.is_some() || !self.is_open() {
            self.marks.forgiven = foreign.or(self.marks.forgiven);
            let has_forgotten = !self.is_open() && self.begin_start(own);
            self.save_marks(permit, vault);
            if has_forgotten {
                self.count_forgotten(vault);
            }
            self.ready = vault.sync();
        } else if is_last != was_last {
            self.save_marks(permit, vault);
        }
        own.map_or(0, |position| position.index).max(self.marks.acknowledged)
    }

    /// Returns the reader that the new one displaces.
    pub fn wait(&mut self, request: RequestId, read: &Read, now: Instant) -> Option<Waiter> {
        let max_entries = read.max_entries.min(MOST_PER_PAGE);
        self.waiter.replace(Waiter {
            request,
            max_entries,
            since: now,
            until: now + read.wait,
            revision: self.marks.revision,
        })
    }

    /// Each batch with the items of it that are not acknowledged, counted within the batch.
    pub fn unacknowledged(&self) -> impl Iterator<Item = (&Stored<B>, Range<u64>)> {
        self.items_from(self.marks.acknowledged)
    }

    /// The same from any index, as far back as it is kept.
    pub fn items_from(&self, from: u64) -> impl Iterator<Item = (&Stored<B>, Range<u64>)> + use<'_, B> {
        let batches = self.batches.range(self.batches.partition_point(|stored| stored.end() <= from)..);
        batches.map(move |stored| (stored, from.saturating_sub(stored.index)..stored.batch.len()))
    }

    pub fn urgent(&self) -> &Ranges {
        &self.urgent
    }

    /// Each batch with its items that are among `indexes`.
    pub fn items_at(&self, indexes: Ranges) -> impl Iterator<Item = (&Stored<B>, Range<u64>)> {
        indexes.iter().collect::<Vec<_>>().into_iter().flat_map(|Range { start, end }| {
            let batches = self.items_from(start).take_while(move |(stored, _)| stored.index < end);
            batches.map(move |(stored, items)| (stored, items.start..items.end.min(end - stored.index)))
        })
    }

    pub fn synced_from<'a>(
        &'a self,
        from: u64,
        vault: &Vault,
    ) -> impl Iterator<Item = (&'a Stored<B>, Range<u64>)> + use<'a, B> {
        let end = self.synced_end(vault);
        self.items_from(from).take_while(move |(stored, _)| stored.index < end)
    }

    /// The index of the first item that is not synced.
    pub fn synced_end(&self, vault: &Vault) -> u64 {
        let synced = self.batches.partition_point(|stored| vault.is_synced(stored.written));
        self.batches.get(synced).map_or(u64::MAX, |stored| stored.index)
    }

    /// What is unacknowledged, as far as it is synced. `None` while no position may be handed out.
    pub fn readable<'a>(
        &'a self,
        vault: &Vault,
    ) -> Option<impl Iterator<Item = (&'a Stored<B>, Range<u64>)> + use<'a, B>> {
        vault.is_synced(self.ready).then(|| self.synced_from(self.marks.acknowledged, vault))
    }

    /// The owner gets no page before everything written so far is synced.
    pub fn hold_until_synced(&mut self, vault: &mut Vault) {
        self.ready = vault.sync();
    }

    /// When a waiting reader must be answered. Until the log is ready, it is a commit that wakes it.
    pub fn deadline(&self, vault: &Vault) -> Option<Instant> {
        let owners = self.waiter.as_ref().filter(|_| vault.is_synced(self.ready)).map(|waiter| waiter.until);
        owners.into_iter().chain(self.watchers.deadline(vault)).min()
    }

    pub fn position(&self, index: u64) -> Position {
        let start = |at: usize| self.marks.starts.get(at).map_or(self.epoch, |start| start.epoch);
        let (first, elder, forgotten) = (start(0), start(ELDER), self.forgotten.0);
        let origin = Origin { log: B::KIND, node: self.node, first, elder, forgotten };
        Position {
            place: self.place(index),
            is_late: false,
            page_end: index,
            alerts: Stretch::default(),
            may_name_alerts: B::KIND == Kind::Inbox,
            origin: Some(origin),
        }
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
        (has_news || waiter.max_entries == 0 || waiter.until <= now).then_some(Page {
            items,
            next,
            continuity: Continuity::default(),
        })
    }

    /// What a displaced reader gets, once everything written so far is synced.
    pub fn empty_page<T>(&self) -> Page<T> {
        Page { items: Vec::new(), next: self.position(self.marks.acknowledged), continuity: Continuity::default() }
    }

    pub fn end(&self) -> u64 {
        self.marks.end
    }

    pub fn append(&mut self, batch: B, permit: &Permit, vault: &mut Vault) {
        if self.is_seal_unsaved {
            self.save_marks(permit, vault);
        }
        self.watchers.handle_append(self.marks.end, vault);
        let (index, slot) = (self.marks.end, vault.write_note(permit, batch.to_note(self.marks.end)));
        self.marks.end += batch.len();
        if batch.is_urgent() {
            self.urgent.insert(index..self.marks.end);
        }
        self.batches.push_back(Stored { index, batch, slot, written: vault.sync() });
    }

    pub fn acknowledge(&mut self, index: u64, permit: &Permit, vault: &mut Vault) {
        if index <= self.marks.acknowledged {
            return;
        }
        let before = std::mem::replace(&mut self.marks.acknowledged, index);
        self.set_aside(before, vault);
        self.save_marks(permit, vault);
    }

    pub fn retained_from(&self) -> u64 {
        self.retained_from
    }

    pub fn retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// Gives up the oldest acknowledged item, and returns it as a batch and a place in that.
    pub fn forget_oldest(&mut self, vault: &mut Vault) -> Option<(B, u64)> {
        let (stored, items) = self.items_from(self.retained_from).next()?;
        let (index, batch) = (stored.index + items.start, stored.batch.clone());
        (index < self.marks.acknowledged).then(|| self.forget_before(index + 1, vault))?;
        Some((batch, items.start))
    }

    /// Notes that an item now reads differently, so that a disk from before the change shows as old.
    pub fn revise(&mut self, permit: &Permit, vault: &mut Vault) {
        self.marks.revision += 1;
        self.save_marks(permit, vault);
        self.ready = vault.sync();
    }

    /// Has every position that was handed out so far count as a lost disk's.
    pub fn disown_positions(&mut self, permit: &Permit, vault: &mut Vault) {
        let Marks { acknowledged, end, revision, .. } = self.marks;
        self.marks = Marks { acknowledged, end, revision, ..Marks::default() };
        self.save_marks(permit, vault);
    }

    /// Sets `bits` in the revision of every later position. It is for a log that is never revised.
    pub fn brand(&mut self, bits: u64, permit: &Permit, vault: &mut Vault) {
        self.marks.revision |= bits;
        self.save_marks(permit, vault);
    }

    /// Whether the reader of `position` has never read from this disk, even after the state that it is in now.
    pub fn is_new_to(&self, position: Place) -> bool {
        self.marks.starts.is_empty() && self.marks.revision & !position.revision != 0
    }

    /// Takes out some items of one batch. `slice` cuts a batch down to some of its items.
    pub fn void(
        &mut self,
        indexes: Range<u64>,
        permit: &Permit,
        vault: &mut Vault,
        slice: impl Fn(&B, Range<u64>) -> B,
    ) {
        let at = self.batches.partition_point(|stored| stored.end() <= indexes.start);
        let Some(old) = self.batches.remove(at) else { return };
        for items in [indexes.end - old.index..old.batch.len(), 0..indexes.start - old.index] {
            if !items.is_empty() && old.index + items.end > self.retained_from {
                let (index, batch) = (old.index + items.start, slice(&old.batch, items));
                let slot = vault.write_note(permit, batch.to_note(index));
                let is_acknowledged = index + batch.len() <= self.marks.acknowledged;
                self.batches.insert(at, Stored { index, batch, slot, written: old.written });
                self.retained_bytes += if is_acknowledged { self.batches[at].bytes() } else { 0 };
            }
        }
        vault.erase(old.slot);
        self.revise(permit, vault);
    }

    /// Gives up the batches that lie wholly within `indexes`, and returns them. No position reads differently for it.
    pub fn forget_within(&mut self, indexes: &Ranges, vault: &mut Vault) -> Vec<(u64, B)> {
        let is_within = |stored: &Stored<B>| indexes.covers(stored.index..stored.end());
        let (gone, kept): (VecDeque<_>, _) = std::mem::take(&mut self.batches).into_iter().partition(is_within);
        self.batches = kept;
        let erase = |stored: Stored<B>| {
            vault.erase(stored.slot);
            (stored.index, stored.batch)
        };
        gone.into_iter().map(erase).collect()
    }

    fn recognises(&self, position: Place) -> bool {
        let Some(at) = self.marks.starts.iter().position(|start| start.epoch == position.epoch) else { return false };
        let furthest = if position.epoch == self.epoch { self.place(self.marks.end) } else { self.marks.starts[at] };
        position.index <= furthest.index && position.revision <= furthest.revision
    }

    /// Whether `position` is from a start of this disk that has been forgotten. One from a later start, which went with a
    /// newer copy of the disk, would have forgotten more starts, name an elder that is still remembered, or lie beyond what
    /// the oldest had reached.
    fn is_from_long_ago(&self, position: Position) -> bool {
        let (starts, reach) = (&self.marks.starts, position.reach());
        position.origin.filter(|_| starts.len() == MOST_STARTS).is_some_and(|origin| {
            origin.first == starts[0].epoch
                && origin.forgotten <= self.forgotten.0
                && starts[ELDER..].iter().all(|start| start.epoch != origin.elder)
                && reach.index <= starts[ELDER].index
                && reach.revision <= starts[ELDER].revision
        })
    }

    /// Returns whether another had to be forgotten.
    fn begin_start(&mut self, presented: Option<Place>) -> bool {
        let furthest = self.place(self.marks.end);
        self.marks.is_sealed = false;
        let starts = &mut self.marks.starts;
        starts.push(furthest);
        let is_full = starts.len() > MOST_STARTS;
        if is_full {
            starts.remove(if presented.is_some_and(|position| position.epoch == starts[1].epoch) { ELDER } else { 1 });
        }
        is_full
    }

    /// Reading is what frees a full store, so it cannot wait for room. The count then only rises later.
    fn count_forgotten(&mut self, vault: &mut Vault) {
        if let Ok(permit) = vault.permit_to_note(0) {
            let (count, slot) = &mut self.forgotten;
            *count = count.saturating_add(1);
            vault.rewrite_note(&permit, slot, &ForgottenStartsNote { log: B::KIND, count: *count });
        }
    }

    /// The items from `from` on have been acknowledged. Reports stay, and so do entries that are watched.
    fn set_aside(&mut self, from: u64, vault: &mut Vault) {
        let passed = self.items_from(from).take_while(|(stored, _)| stored.end() <= self.marks.acknowledged);
        self.retained_bytes += passed.map(|(stored, _)| stored.bytes()).sum::<u64>();
        if B::KIND == Kind::Inbox {
            self.forget_unwatched(self.marks.acknowledged, vault);
        }
    }

    /// Gives up the acknowledged items before `index`, unless the log is watched.
    pub fn forget_unwatched(&mut self, index: u64, vault: &mut Vault) {
        if !self.watchers.are_expected() {
            self.forget_before(index.max(self.retained_from), vault);
        }
    }

    fn forget_before(&mut self, index: u64, vault: &mut Vault) {
        self.retained_from = index;
        self.urgent.remove(0..index);
        while let Some(stored) = self.batches.pop_front_if(|stored| stored.end() <= index) {
            self.retained_bytes -= stored.bytes();
            vault.erase(stored.slot);
        }
    }

    fn save_marks(&mut self, permit: &Permit, vault: &mut Vault) {
        self.is_seal_unsaved = false;
        vault.rewrite_note(permit, &mut self.marks_slot, B::marks_note(self.marks.clone()));
    }
}
