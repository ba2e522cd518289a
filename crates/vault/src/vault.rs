//! Writing and reading records, and the commits that make them durable.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Seq, Wire};
use embermesh_clock::Dater;
use embermesh_store::{Commit, Committed, Failed, Full, RECORD_OVERHEAD, RecordId, Reserve, Store};
use embermesh_wire::object::Content;

use crate::objects::{HeldStub, ObjectIndex, PartNote};
use crate::permit::STEP_BYTES;
use crate::shelf::{Name, Shelf, Use};
use crate::summary::Summary;
use crate::{
    Checksum, Encoded, EscapeBuffer, FormerSummary, Held, NoRoom, Note, Origin, Outline, Permit, Placeholder,
    StoredPiece, fingerprint,
};

/// A removal that a crash undoes costs only an offer, so it can wait for a sync that is needed anyway.
const TIDY_WITHIN: Duration = Duration::from_secs(45);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// The number of the commit that makes a write durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Where a note is. It is written twice, because a damaged piece can be fetched again and a note cannot.
#[derive(Debug, Default)]
pub struct NoteSlot {
    records: [Option<RecordId>; 2],
    /// Its [`fingerprint`] if it is vital, and otherwise zero.
    pub fingerprint: u32,
}

impl NoteSlot {
    /// Returns the record that it displaces, if there were two already.
    pub fn adopt(&mut self, record: RecordId) -> Option<RecordId> {
        self.records.rotate_right(1);
        self.records[0].replace(record)
    }

    /// Writes the second copy again, if damage has taken it and a start would still have room.
    pub fn mend(&mut self, note: &[u8], store: &mut dyn Store) {
        let is_lone = self.records[1].is_none() && store.damaged_records() > 0;
        if is_lone && store.free_bytes() >= (note.len() + 2 * STEP_BYTES) as u64 {
            self.records[1] = store.put(note).ok();
        }
    }

    pub fn is_written(&self) -> bool {
        self.records[0].is_some()
    }

    fn records(&self) -> impl Iterator<Item = RecordId> {
        self.records.into_iter().flatten()
    }

    /// Returns false if both copies are damaged.
    fn read(&self, store: &mut dyn Store, out: &mut Vec<u8>) -> bool {
        self.records().any(|record| store.get(record, out).is_ok())
    }
}

pub struct Vault {
    store: Box<dyn Store>,
    pub escape_buffer: EscapeBuffer,
    /// The pieces of large messages that are in the quarantine. Each makes way for a copy with a seal in force.
    pub quarantined: BTreeMap<MessageId, Ranges>,
    /// The records that both a flow and the quarantine have, each with its message and piece.
    shared: BTreeMap<RecordId, (MessageId, Seq)>,
    pub dater: Dater,
    pub objects: ObjectIndex,
    summary: Summary,
    shelf: Shelf,
    begun: Ticket,
    begun_at: Instant,
    synced: Ticket,
    /// The latest commit that something waits for.
    demanded: Ticket,
    untidy: bool,
    tidy_at: Option<Instant>,
    buffer: Vec<u8>,
    /// The sum of all notes' fingerprints.
    notes_checksum: u32,
    saved_notes_checksum: (Option<u32>, NoteSlot),
}

impl Vault {
    pub fn new(store: Box<dyn Store>, notes_checksum: u32) -> Self {
        let none = Ticket::default();
        Self {
            store,
            escape_buffer: EscapeBuffer::default(),
            quarantined: BTreeMap::new(),
            shared: BTreeMap::new(),
            dater: Dater::default(),
            objects: ObjectIndex::default(),
            summary: Summary::default(),
            shelf: Shelf::default(),
            begun: none,
            begun_at: Instant::ZERO,
            synced: none,
            demanded: none,
            untidy: false,
            tidy_at: None,
            buffer: Vec::new(),
            notes_checksum,
            saved_notes_checksum: Default::default(),
        }
    }

    pub fn store(&self) -> &dyn Store {
        &*self.store
    }

    /// Covers everything written so far.
    pub fn ticket(&self) -> Ticket {
        Ticket(self.begun.0 + 1)
    }

    pub fn is_synced(&self, ticket: Ticket) -> bool {
        ticket <= self.synced
    }

    /// Whether the disk has this start's first commit, and so its name.
    pub fn has_committed(&self) -> bool {
        self.is_synced(Ticket(1))
    }

    pub fn is_committing(&self) -> bool {
        self.begun > self.synced
    }

    pub fn demand(&mut self, ticket: Ticket) {
        self.demanded = self.demanded.max(ticket);
    }

    /// Asks for everything written so far to be synced as soon as possible.
    pub fn sync(&mut self) -> Ticket {
        self.demand(self.ticket());
        self.ticket()
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.tidy_at.filter(|_| self.begun == self.synced)
    }

    pub fn poll_commit(&mut self, now: Instant) -> Option<Commit> {
        if self.untidy && self.tidy_at.is_none() {
            self.tidy_at = Some(now + TIDY_WITHIN);
        }
        let due = self.demanded > self.begun || self.tidy_at.is_some_and(|at| at <= now);
        if self.begun > self.synced || !(due || self.store.wants_commit()) {
            return None;
        }
        self.save_notes_checksum();
        (self.begun, self.untidy, self.tidy_at) = (self.ticket(), false, None);
        self.begun_at = now;
        Some(self.store.begin_commit())
    }

    /// A disk that hangs returns no error, so only the wait shows it. Returns how long that has lasted.
    pub fn hung_for(&self, now: Instant) -> Option<Duration> {
        Some(now - self.begun_at).filter(|&waited| self.begun > self.synced && waited >= HUNG_AFTER)
    }

    pub fn handle_committed(&mut self, done: Committed) -> Result<(), Failed> {
        self.store.end_commit(done)?;
        self.synced = self.begun;
        Ok(())
    }

    /// Returns the record and the room that it takes.
    pub fn put_piece(&mut self, stored: &StoredPiece) -> Result<(RecordId, usize), Full> {
        self.buffer.clear();
        stored.encode(&mut self.buffer);
        debug_assert!(StoredPiece::decode(&self.buffer).is_ok(), "{stored:?} could not be read again");
        self.untidy = true;
        if !self.escape_buffer.pieces_of(stored.flow).contains(stored.piece.seq) {
            let most_bytes = (self.buffer.len() + size_of::<u32>()).max(least_bytes(stored));
            let is_worth_sharing = stored.piece.coding.key.is_some() || stored.piece.coding.pattern.is_some();
            let its_use =
                is_worth_sharing.then(|| self.shelf.place(&stored.shared_part(), most_bytes, &mut *self.store));
            if let Some(Use::Names(name)) = its_use {
                self.buffer.clear();
                stored.encode_naming(Some(name), &mut self.buffer);
            }
            let date_s = Some(self.dater.date_s(stored.stamp)).filter(|&date_s| Some(date_s) != stored.own_date_s());
            self.buffer.extend(date_s.into_iter().flat_map(u32::to_be_bytes));
            let bytes = self.buffer.len();
            self.buffer.resize(bytes.max(least_bytes(stored)), 0);
            let record = put(&mut *self.store, stored.flow.class, &self.buffer)?;
            its_use.into_iter().for_each(|its_use| self.shelf.add(record, its_use));
            let held = Held::new(stored, record, bytes);
            self.outline(stored.flow, held);
            if held.to_end == 1 {
                self.summary.add(stored.flow, stored.piece.head.message(held.seq), &held, self.dater, &mut *self.store);
            }
            self.objects.add_piece(record, HeldStub::of(stored));
            return Ok((record, bytes));
        }
        let record = put_placeholder(&mut *self.store, stored.flow.class)?;
        self.escape_buffer.records.insert(record, self.buffer.clone());
        self.objects.add_piece(record, HeldStub::of(stored));
        Ok((record, self.buffer.len()))
    }

    /// Like [`Vault::put_piece`], for a piece that never waits in memory and needs no outline.
    pub fn put_quarantined(&mut self, stored: &StoredPiece) -> Result<(RecordId, usize), Full> {
        self.buffer.clear();
        stored.encode(&mut self.buffer);
        self.buffer.extend(self.dater.date_s(stored.stamp).to_be_bytes());
        self.untidy = true;
        let record = self.store.put(&self.buffer)?;
        self.objects.add_piece(record, HeldStub::of(stored));
        Ok((record, self.buffer.len()))
    }

    /// Like [`Vault::put_piece`], for a piece that passes through the escape buffer by itself.
    pub fn put_lone_piece(&mut self, stored: &StoredPiece) -> Result<(RecordId, usize), Full> {
        self.buffer.clear();
        stored.encode(&mut self.buffer);
        self.untidy = true;
        let record = put_placeholder(&mut *self.store, stored.flow.class)?;
        self.objects.add_piece(record, HeldStub::of(stored));
        self.escape_buffer.let_in_lone(
            MessageId { flow: stored.flow, seq: stored.piece.seq },
            record,
            self.buffer.clone(),
        );
        Ok((record, self.buffer.len()))
    }

    /// `None` if the record is damaged.
    pub fn get_piece(&mut self, record: RecordId) -> Option<StoredPiece<'_>> {
        match self.escape_buffer.records.get(&record) {
            Some(bytes) => self.buffer.clone_from(bytes),
            None => self.store.get(record, &mut self.buffer).ok()?,
        }
        let mut stored = StoredPiece::decode(&self.buffer).ok()?;
        if let Some(name) = self.shelf.name_in(record) {
            stored.set_shared_part(self.shelf.get(name, &mut *self.store)?).ok()?;
        }
        Some(stored)
    }

    pub fn put_part(&mut self, content: Content, part: u64, bytes: &[u8]) -> Result<(), Full> {
        let note = PartNote { content, part, bytes: bytes.to_vec() }.to_record();
        let displaced = self.objects.add_part(content, part, self.store.put(&note)?, note.len());
        displaced.into_iter().for_each(|record| self.store.remove(record));
        self.untidy = true;
        Ok(())
    }

    /// A part that is damaged is removed.
    pub fn get_part(&mut self, content: Content, part: u64) -> Option<Vec<u8>> {
        if let Some(bytes) = self.objects.in_memory(content, part) {
            return Some(bytes.clone());
        }
        let read = self.store.get(self.objects.record_of(content, part)?, &mut self.buffer);
        let note = read.ok().and_then(|()| PartNote::from_record(&self.buffer).ok());
        if note.is_none() {
            self.objects.remove_part(content, part).into_iter().for_each(|record| self.remove(record));
        }
        Some(note?.bytes)
    }

    pub fn remove_object(&mut self, content: Content) {
        self.remove_parts(content, &self.objects.held(content));
    }

    pub fn remove_parts(&mut self, content: Content, parts: &Ranges) {
        for part in parts.iter().flatten() {
            self.objects.remove_part(content, part).into_iter().for_each(|record| self.remove(record));
        }
    }

    /// The name and the length of the shared part that a piece's record leaves out.
    pub fn shelved_part(&self, record: RecordId) -> Option<(Name, usize)> {
        self.shelf.name_in(record).map(|name| (name, self.shelf.bytes_for(record)))
    }

    /// It must come before any piece is read or removed.
    pub fn recover_shelf(&mut self, shelf: Shelf) {
        self.shelf = shelf;
        self.shelf.finish_recovery(&mut *self.store);
    }

    /// A note's record. `None` if both copies are damaged.
    pub fn read(&mut self, slot: &NoteSlot) -> Option<&[u8]> {
        slot.read(&mut *self.store, &mut self.buffer).then_some(&self.buffer)
    }

    /// Lets the quarantine have a piece that is also in its flow. The record stays until both have removed it, and
    /// makes way for no other until one has.
    pub fn share(&mut self, id: MessageId, held: &Held) {
        self.shared.insert(held.record, (id, held.seq));
        self.quarantined.entry(id).and_modify(|pieces| pieces.remove(held.seq..held.seq + 1));
    }

    pub fn remove(&mut self, record: RecordId) {
        if let Some((id, seq)) = self.shared.remove(&record) {
            self.quarantined.entry(id).or_default().insert_one(seq);
            return;
        }
        self.escape_buffer.remove(record);
        self.objects.remove_piece(record);
        self.shelf.remove(record, &mut *self.store);
        self.store.outline_of(record).into_iter().chain([record]).for_each(|record| self.store.remove(record));
        self.untidy = true;
    }

    /// Writes the [`Outline`] of a piece, if it needs one and has none.
    pub fn outline(&mut self, flow: FlowId, held: Held) {
        let outline = Outline::of(flow, held).filter(|_| self.store.outline_of(held.record).is_none());
        if let Some(Ok(outline)) = outline.map(|outline| self.store.put(&outline.to_dated_record(self.dater))) {
            self.attach_outline(held.record, outline);
        }
    }

    /// At a start, lists in the summary what was there and is still `held`.
    pub fn resume_summary<'a>(&mut self, former: FormerSummary, held: impl Fn(FlowId) -> &'a [Held]) {
        self.summary.resume(former, held, &mut *self.store);
    }

    /// At a start, lists a whole message that the summary lacks.
    pub fn list_again(&mut self, flow: FlowId, first: &Held, last: &Held) {
        self.summary.add_again(flow, first.onward(), last, &mut *self.store);
    }

    /// These pieces have been deleted, so damage must not bring their messages back.
    pub fn unlist(&mut self, flow: FlowId, pieces: &Ranges) {
        pieces.iter().for_each(|range| self.summary.remove(flow, range, &mut *self.store));
    }

    /// The last piece of each message that the summary lists.
    pub fn listed(&self) -> impl Iterator<Item = MessageId> {
        self.summary.listed(&*self.store)
    }

    pub fn attach_outline(&mut self, piece: RecordId, outline: RecordId) {
        self.store.outline_of(piece).into_iter().for_each(|other| self.store.remove(other));
        self.store.keep_apart(piece, outline);
    }

    /// Room for one step of bookkeeping, along with `extra_bytes` of notes whose size varies.
    pub fn permit_to_note(&self, extra_bytes: usize) -> Result<Permit, NoRoom> {
        Permit::ask(self.store(), Reserve::Bookkeeping, STEP_BYTES / 2 + extra_bytes)
    }

    /// The same, for a step that frees room or leads to one that does. Other bookkeeping leaves room for these.
    pub fn permit_to_settle(&self, extra_bytes: usize) -> Result<Permit, NoRoom> {
        Permit::ask(self.store(), Reserve::Settling, STEP_BYTES / 2 + extra_bytes)
    }

    /// The very last of the room, for just `note_bytes`. It is for the steps by which a full store empties.
    pub fn permit_to_free(&self, note_bytes: usize) -> Result<Permit, NoRoom> {
        Permit::ask(self.store(), Reserve::Freeing, note_bytes)
    }

    /// A permit that is never refused, and so may take the store beyond its cap. The caller must say what bounds its notes.
    pub fn overdraft(&self) -> Permit {
        Permit::overdraft()
    }

    pub fn write_note(&mut self, _: &Permit, note: impl Into<Encoded>) -> NoteSlot {
        let Encoded { record, is_vital } = note.into();
        self.untidy = true;
        let records = [(); 2].map(|()| Some(self.store.put_reserved(&record)));
        let fingerprint = if is_vital { fingerprint(&record) } else { 0 };
        self.notes_checksum = self.notes_checksum.wrapping_add(fingerprint);
        NoteSlot { records, fingerprint }
    }

    /// Writes `note` in place of whatever `slot` held.
    pub fn rewrite_note(&mut self, permit: &Permit, slot: &mut NoteSlot, note: impl Into<Encoded>) {
        let old = std::mem::replace(slot, self.write_note(permit, note));
        self.erase(old);
    }

    pub fn erase(&mut self, slot: NoteSlot) {
        self.notes_checksum = self.notes_checksum.wrapping_sub(slot.fingerprint);
        slot.records.into_iter().flatten().for_each(|record| self.remove(record));
    }

    pub fn recover_notes_checksum(&mut self, notes_checksum: u32, slot: NoteSlot) {
        let (_, replaced) = std::mem::replace(&mut self.saved_notes_checksum, (Some(notes_checksum), slot));
        self.erase(replaced);
    }

    /// Keeps the notes' checksum on disk true, or absent if there is no room for it.
    fn save_notes_checksum(&mut self) {
        if self.saved_notes_checksum.0 != Some(self.notes_checksum) {
            let (_, old) = std::mem::take(&mut self.saved_notes_checksum);
            self.erase(old);
            if let Ok(permit) = self.permit_to_free(8) {
                self.saved_notes_checksum =
                    (Some(self.notes_checksum), self.write_note(&permit, &Checksum(self.notes_checksum)));
            }
        }
    }
}

fn fits(store: &dyn Store, reserve: Reserve, note_bytes: usize) -> bool {
    Permit::ask(store, reserve, note_bytes).is_ok()
}

/// A question or its answer is how a full store empties, so one that has been admitted may draw on the reserve.
fn put(store: &mut dyn Store, class: Class, record: &[u8]) -> Result<RecordId, Full> {
    store.put(record).or_else(|full| {
        let is_freeing = class == Class::Control && fits(store, Reserve::Settling, (STEP_BYTES + record.len()) / 2);
        if is_freeing { Ok(store.put_reserved(record)) } else { Err(full) }
    })
}

/// It is bookkeeping, so it fits on a full disk and over a lowered cap, which is when pieces must pass through memory.
fn put_placeholder(store: &mut dyn Store, class: Class) -> Result<RecordId, Full> {
    let record = Placeholder.to_record();
    match fits(store, Reserve::Bookkeeping, STEP_BYTES / 2) {
        true => Ok(store.put_reserved(&record)),
        false => put(store, class, &record),
    }
}

/// A short message of this node's own is padded to the size of the two notes that may take its place, so that cancelling
/// it or its expiry never needs more room.
fn least_bytes(stored: &StoredPiece) -> usize {
    /// The tag and the small fields of such a note.
    const REST_BYTES: usize = 4;
    if stored.origin == Origin::Received || stored.flow.class == Class::Control || stored.piece.sealed.len() > 128 {
        return 0;
    }
    let shared = ((stored.flow, stored.piece.seq), (stored.stamp, stored.piece.head.lifetime_ms));
    2 * (shared.to_bytes().len() + REST_BYTES) + RECORD_OVERHEAD as usize
}
