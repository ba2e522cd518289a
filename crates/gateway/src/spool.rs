//! What the gateway keeps on disk: bundles on their way, a memory of those passed on, and its place in the node's logs.

mod queues;
mod records;
mod seen;

use std::collections::{HashMap, HashSet};

use embermesh_bundle::{MessageId, Wire};
use embermesh_store::{Commit, Committed, Failed, Full, MAX_RECORD_BYTES, RecordId, Store};

pub use self::queues::{Lane, Queues, Slot};
use self::records::Record;
pub use self::records::{Booked, Digest, Moment, Origin, Parcel, Seen, State, Ticket};
use self::seen::SeenIndex;

/// Added to what each record counts against a share, so that tiny bundles cannot fill memory with their index.
const INDEX_BYTES: u64 = 1 << 10;
const BYTES_PER_RECORD: usize = MAX_RECORD_BYTES / 2;

struct Held {
    parcel: Parcel,
    records: Vec<RecordId>,
    charge_bytes: u64,
    booked: Option<(RecordId, Booked)>,
}

pub struct Spool {
    store: Box<dyn Store>,
    held: HashMap<Ticket, Held>,
    held_digests: HashSet<Digest>,
    used_bytes: HashMap<Origin, u64>,
    share_bytes: u64,
    next_ticket: Ticket,
    seen: SeenIndex,
    /// Written with every commit.
    pub state: State,
    state_record: Option<RecordId>,
    dirty: bool,
}

impl Spool {
    /// A record that cannot be read is left alone, since a later version may have written it.
    pub fn open(mut store: Box<dyn Store>, shares: u64) -> Self {
        let mut records = Vec::new();
        store.scan(&mut |id, bytes| match Record::split(bytes) {
            Ok((record, part)) => records.push((id, record, part.len())),
            Err(error) => tracing::warn!("a record in the spool cannot be read: {error}"),
        });
        let mut spool = Self {
            share_bytes: store.capacity_bytes() / shares,
            store,
            held: HashMap::new(),
            held_digests: HashSet::new(),
            used_bytes: HashMap::new(),
            next_ticket: Ticket(0),
            seen: SeenIndex::default(),
            state: State::default(),
            state_record: None,
            dirty: false,
        };
        records.sort_by_key(|(_, record, _)| match record {
            Record::Continued { index, .. } => *index,
            Record::Booked(_) => u32::MAX,
            _ => 0,
        });
        for (id, record, len) in records {
            match record {
                Record::State(state) => (spool.state, spool.state_record) = (state, Some(id)),
                Record::Parcel(parcel) => spool.index(parcel, id, len),
                Record::Continued { ticket, .. } => spool.extend(ticket, id, len),
                Record::Seen(seen) => spool.seen.insert(id, seen),
                Record::Booked(booked) => spool.index_booking(id, booked),
            }
        }
        spool
    }

    pub fn tickets(&self) -> Vec<Ticket> {
        self.held.keys().copied().collect()
    }

    pub fn next_ticket(&self) -> Ticket {
        self.next_ticket
    }

    /// A share can be overrun by one bundle, so that no bundle is too large for it.
    pub fn has_room_for(&self, origin: Origin) -> bool {
        self.used_bytes.get(&origin).is_none_or(|&used| used < self.share_bytes)
    }

    /// Whether the bundle is here now, or was passed on.
    pub fn knows(&self, digest: &Digest) -> bool {
        self.held_digests.contains(digest) || self.seen.contains(digest)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Stores all of the bundle or none of it.
    pub fn put(&mut self, parcel: Parcel, bundle: &[u8]) -> Result<(), Full> {
        let ticket = parcel.ticket;
        for (index, part) in (0..).zip(bundle.chunks(BYTES_PER_RECORD)) {
            let head = if index == 0 { Record::Parcel(parcel) } else { Record::Continued { ticket, index } };
            let record = self.store.put(&[&head.to_bytes(), part].concat()).inspect_err(|_| self.remove(ticket))?;
            if index == 0 { self.index(parcel, record, part.len()) } else { self.extend(ticket, record, part.len()) }
        }
        self.dirty = true;
        Ok(())
    }

    /// `None` if it has been removed, or is damaged on disk.
    pub fn get(&mut self, ticket: Ticket) -> Option<(Parcel, Vec<u8>)> {
        let held = self.held.get(&ticket)?;
        let (mut bundle, mut bytes) = (Vec::new(), Vec::new());
        for &record in &held.records {
            self.store.get(record, &mut bytes).ok()?;
            bundle.extend_from_slice(Record::split(&bytes).ok()?.1);
        }
        Some((held.parcel, bundle))
    }

    pub fn booked(&self, ticket: Ticket) -> Option<&Booked> {
        self.held.get(&ticket)?.booked.as_ref().map(|(_, booked)| booked)
    }

    pub fn book(&mut self, booked: Booked) -> Result<(), Full> {
        let record = self.store.put(&Record::Booked(booked.clone()).to_bytes())?;
        self.index_booking(record, booked);
        self.dirty = true;
        Ok(())
    }

    pub fn unbook(&mut self, ticket: Ticket) {
        if let Some((record, _)) = self.held.get_mut(&ticket).and_then(|held| held.booked.take()) {
            self.store.remove(record);
            self.dirty = true;
        }
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.unbook(ticket);
        let Some(Held { parcel, records, charge_bytes, .. }) = self.held.remove(&ticket) else { return };
        records.into_iter().for_each(|record| self.store.remove(record));
        self.held_digests.remove(&parcel.digest);
        self.used_bytes.entry(parcel.origin).and_modify(|used| *used -= charge_bytes);
        self.dirty = true;
    }

    /// Remembers a bundle that was passed on. With the store full it is forgotten, which at worst lets a copy through.
    pub fn remember(&mut self, seen: Seen) {
        if let Ok(record) = self.store.put(&Record::Seen(seen.clone()).to_bytes()) {
            self.seen.insert(record, seen);
            self.dirty = true;
        }
    }

    /// The bundle that went into the mesh as `message`, if it asked to hear the outcome.
    pub fn take_awaited(&mut self, message: MessageId) -> Option<Seen> {
        let mut bytes = Vec::new();
        self.store.get(self.seen.take_awaited(message)?, &mut bytes).ok()?;
        let Ok((Record::Seen(seen), _)) = Record::split(&bytes) else { return None };
        Some(seen)
    }

    pub fn forget_old(&mut self, clock_ms: u64) {
        while let Some(record) = self.seen.pop_stale(clock_ms) {
            self.store.remove(record);
            self.dirty = true;
        }
    }

    pub fn touch(&mut self) {
        self.dirty = true;
    }

    pub fn is_dirty(&self) -> bool {
        self.dirty
    }

    pub fn wants_commit(&self) -> bool {
        self.dirty || self.store.wants_commit()
    }

    pub fn begin_commit(&mut self) -> Commit {
        // With no room the older state stands. That repeats inbox entries after a crash, and loses none.
        if let Ok(record) = self.store.put(&Record::State(self.state.clone()).to_bytes())
            && let Some(older) = self.state_record.replace(record)
        {
            self.store.remove(older);
        }
        self.dirty = false;
        self.store.begin_commit()
    }

    pub fn end_commit(&mut self, done: Committed) -> Result<(), Failed> {
        self.store.end_commit(done)
    }

    fn index(&mut self, parcel: Parcel, record: RecordId, len: usize) {
        self.held.insert(parcel.ticket, Held { parcel, records: Vec::with_capacity(1), charge_bytes: 0, booked: None });
        self.held_digests.insert(parcel.digest);
        self.next_ticket = self.next_ticket.max(Ticket(parcel.ticket.0 + 1));
        self.extend(parcel.ticket, record, len);
    }

    fn index_booking(&mut self, record: RecordId, booked: Booked) {
        self.unbook(booked.ticket);
        match self.held.get_mut(&booked.ticket) {
            Some(held) => held.booked = Some((record, booked)),
            None => self.store.remove(record),
        }
    }

    fn extend(&mut self, ticket: Ticket, record: RecordId, len: usize) {
        // Its first record was damaged.
        let Some(held) = self.held.get_mut(&ticket) else { return self.store.remove(record) };
        let charge_bytes = len as u64 + INDEX_BYTES;
        held.records.push(record);
        held.charge_bytes += charge_bytes;
        *self.used_bytes.entry(held.parcel.origin).or_default() += charge_bytes;
    }
}
