//! What the gateway keeps on disk: bundles on their way, a memory of those passed on, and its place in the node's logs.

mod queues;
mod records;
mod seen;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use embermesh_api::Booking;
use embermesh_bundle::{Class, MessageId, Wire};
use embermesh_store::{Commit, Committed, Failed, Full, MAX_RECORD_BYTES, RECORD_OVERHEAD, RecordId, Reserve, Store};

pub use self::queues::{Lane, Queues, Slot};
pub use self::records::{Booked, BootTimer, Digest, Moment, Origin, Parcel, Part, Seen, SinceBoot, State, Ticket};
use self::records::{Memory, Record};
use self::seen::SeenIndex;

/// Added to what each record counts against a share, so that tiny bundles cannot fill memory with their index.
const INDEX_BYTES: u64 = 1 << 10;
const LEAST_MEMORY_BYTES: u64 = 48;
const BYTES_PER_RECORD: usize = MAX_RECORD_BYTES / 2;
/// Kept free of bundles, for the bookings, memories and positions without which none could leave.
const MOST_RESERVE_BYTES: u64 = 256 << 10;

/// The bundles of one origin that are most likely to be stuck together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Kind {
    pub origin: Origin,
    pub class: Option<Class>,
    /// Two gateways whose shares are full of exports for each other must still take each other's.
    pub is_export: bool,
}

struct Held {
    parcel: Parcel,
    records: Vec<RecordId>,
    charge_bytes: u64,
    booked: Option<(RecordId, Booked)>,
    turn: Option<(RecordId, u64)>,
    part: Option<Part>,
    earlier_date_ms: Option<i64>,
    since_boot: Option<SinceBoot>,
    task: Option<MessageId>,
    is_cached: bool,
    kind: Option<Kind>,
}

pub struct Spool {
    store: Box<dyn Store>,
    held: HashMap<Ticket, Held>,
    names: HashMap<Digest, Ticket>,
    booked_ids: HashMap<MessageId, Ticket>,
    /// Each bundle that has been cut, with each of its parts.
    parts: BTreeSet<(Ticket, Ticket)>,
    used_bytes: HashMap<Origin, u64>,
    bytes_by_kind: HashMap<Kind, u64>,
    share_bytes: u64,
    next_ticket: Ticket,
    seen: SeenIndex,
    /// Exports that have left, and whose messages the node has yet to let go. `None` if the disk had no room.
    left: HashMap<Digest, Option<RecordId>>,
    abandoned: BTreeMap<MessageId, Option<RecordId>>,
    /// Written with every commit.
    pub state: State,
    state_record: Option<RecordId>,
    /// The creation time of each message that goes in fragments.
    dates: HashMap<MessageId, (Option<u64>, Option<RecordId>)>,
    /// One for each boot.
    timers: HashMap<Digest, (BootTimer, Option<RecordId>)>,
    expired_exports: u64,
    expired_exports_record: Option<RecordId>,
    dirty: bool,
}

impl Spool {
    /// A record that cannot be read is left alone, since a later version may have written it.
    pub fn open(mut store: Box<dyn Store>, shares: u64) -> Self {
        let mut records = Vec::new();
        store.scan(&mut |id, bytes| match Record::split(bytes) {
            Ok((record, part)) => records.push((id, record, part.len(), bytes.len() as u64 + RECORD_OVERHEAD)),
            Err(error) => tracing::warn!("a record in the spool cannot be read: {error}"),
        });
        let memory_bytes = store.capacity_bytes() / 8;
        let mut spool = Self {
            share_bytes: (store.capacity_bytes() - memory_bytes) / shares,
            store,
            held: HashMap::new(),
            names: HashMap::new(),
            booked_ids: HashMap::new(),
            parts: BTreeSet::new(),
            used_bytes: HashMap::new(),
            bytes_by_kind: HashMap::new(),
            next_ticket: Ticket(0),
            seen: SeenIndex::new(memory_bytes),
            left: HashMap::new(),
            abandoned: BTreeMap::new(),
            state: State::default(),
            state_record: None,
            dates: HashMap::new(),
            timers: HashMap::new(),
            expired_exports: 0,
            expired_exports_record: None,
            dirty: false,
        };
        records.sort_by_key(|(_, record, ..)| match record {
            Record::Parcel(parcel) | Record::Cached(parcel) => (parcel.ticket.0, 0),
            Record::Continued { ticket, index } => (ticket.0, *index),
            Record::Seen(seen) => (seen.until_ms, 0),
            _ => (u64::MAX, 0),
        });
        // Their numbers are below any that has been given since, because no more of them are ever written.
        let mut earlier_numbers = 0..;
        for (id, record, len, record_bytes) in records {
            match record {
                Record::State(state) => (spool.state, spool.state_record) = (state, Some(id)),
                Record::Parcel(parcel) => spool.index(parcel, false, id, len),
                Record::Cached(parcel) => spool.index(parcel, true, id, len),
                Record::Continued { ticket, .. } => spool.extend(ticket, id, len),
                Record::Seen(seen) => {
                    let memory = Memory { number: earlier_numbers.next().unwrap_or_default(), is_task: false, seen };
                    spool.seen.insert(Some(id), record_bytes, memory);
                }
                Record::Memory(memory) => spool.seen.insert(Some(id), record_bytes, memory),
                Record::Booked(booked) => spool.index_booking(id, booked),
                Record::Part(Part { ticket, .. })
                | Record::EarlierDate { ticket, .. }
                | Record::SinceBoot { ticket, .. }
                | Record::Offered(ticket)
                | Record::Task { ticket, .. } => spool.index_attached(id, ticket, record),
                Record::Turn { ticket, due_ms } => spool.index_turn(id, ticket, due_ms),
                Record::Timer(timer) => _ = spool.timers.insert(timer.set_by.boot, (timer, Some(id))),
                Record::Left(digest) => _ = spool.left.insert(digest, Some(id)),
                Record::Abandoned(task) => _ = spool.abandoned.insert(task, Some(id)),
                Record::Exporting { id: message, created_ms } => {
                    _ = spool.dates.insert(message, (created_ms, Some(id)))
                }
                Record::ExpiredExports(count) => {
                    (spool.expired_exports, spool.expired_exports_record) = (count, Some(id))
                }
            }
        }
        spool
    }

    /// In order of arrival.
    pub fn tickets(&self) -> BTreeSet<Ticket> {
        self.held.keys().copied().collect()
    }

    pub fn parcel(&self, ticket: Ticket) -> Option<Parcel> {
        Some(self.held.get(&ticket)?.parcel)
    }

    pub fn name_of(&self, ticket: Ticket) -> Option<Digest> {
        Some(self.parcel(ticket)?.digest)
    }

    pub fn ticket_of(&self, name: &Digest) -> Option<Ticket> {
        self.names.get(name).copied()
    }

    /// Whether the node holds the message that the bundle was made of.
    pub fn is_cached(&self, ticket: Ticket) -> bool {
        self.held.get(&ticket).is_some_and(|held| held.is_cached)
    }

    pub fn is_damaged(&self) -> bool {
        self.store.damaged_records() > 0
    }

    pub fn has_room_to_remember_a_task(&self) -> bool {
        self.seen.has_room_for_a_task()
    }

    pub fn has_room_to_remember_a_task_in_transit(&self) -> bool {
        self.seen.has_room_for_a_task_in_transit()
    }

    pub fn next_ticket(&self) -> Ticket {
        self.next_ticket
    }

    /// Leaves the next ticket to something that is not stored.
    pub fn skip_ticket(&mut self) {
        self.next_ticket.0 += 1;
    }

    /// A share can be overrun by one bundle, so that no bundle is too large for it.
    pub fn has_room_for(&self, origin: Origin) -> bool {
        self.used_bytes.get(&origin).is_none_or(|&used| used < self.share_bytes)
    }

    /// Each kind has a little room beyond a share, however far others have overrun it.
    pub fn has_room_of_its_own(&self, kind: Kind) -> bool {
        self.bytes_by_kind.get(&kind).is_none_or(|&used| used < self.share_bytes / 16)
    }

    /// Call it once for each bundle that may use such room.
    pub fn count_as(&mut self, ticket: Ticket, kind: Kind) {
        if let Some(held) = self.held.get_mut(&ticket) {
            held.kind = Some(kind);
            *self.bytes_by_kind.entry(kind).or_default() += held.charge_bytes;
        }
    }

    /// Whether the bundle is here now, or was passed on.
    pub fn knows(&self, digest: &Digest) -> bool {
        self.names.contains_key(digest) || self.seen.contains(digest) || self.left.contains_key(digest)
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether the cap and the disk leave room for it, whatever the shares say.
    pub fn fits(&self, origin: Origin, len: u64) -> bool {
        let reserve_bytes = MOST_RESERVE_BYTES.min(self.store.capacity_bytes() / 16);
        // Reports tell of what has been taken already, so they may use half of the reserve.
        self.store.free_bytes() >= len + if origin == Origin::Gateway { reserve_bytes / 2 } else { reserve_bytes }
    }

    /// Stores all of the bundle or none of it.
    pub fn put(&mut self, parcel: Parcel, bundle: &[u8]) -> Result<(), Full> {
        let (ticket, is_cached) = (parcel.ticket, parcel.origin == Origin::Mesh);
        if !self.fits(parcel.origin, bundle.len() as u64) {
            return Err(self.store.limit());
        }
        for (index, part) in (0..).zip(bundle.chunks(BYTES_PER_RECORD)) {
            let head = match index {
                0 if is_cached => Record::Cached(parcel),
                0 => Record::Parcel(parcel),
                _ => Record::Continued { ticket, index },
            };
            let record = self.store.put(&[&head.to_bytes(), part].concat()).inspect_err(|_| self.remove(ticket))?;
            if index == 0 {
                self.index(parcel, is_cached, record, part.len())
            } else {
                self.extend(ticket, record, part.len())
            }
        }
        self.dirty = true;
        Ok(())
    }

    pub fn put_part(&mut self, parcel: Parcel, part: Part, fragment: &[u8]) -> Result<(), Full> {
        self.put(parcel, fragment)?;
        self.attach(part.ticket, Record::Part(part))
    }

    pub fn put_earlier_date(&mut self, ticket: Ticket, wall_ms: i64) -> Result<(), Full> {
        self.attach(ticket, Record::EarlierDate { ticket, wall_ms })
    }

    pub fn put_since_boot(&mut self, ticket: Ticket, reading: SinceBoot) -> Result<(), Full> {
        self.attach(ticket, Record::SinceBoot { ticket, reading })
    }

    /// Adds a record to a bundle that has just been put. With no room, the bundle goes too.
    fn attach(&mut self, ticket: Ticket, record: Record) -> Result<(), Full> {
        let id = self.store.put(&record.to_bytes()).inspect_err(|_| self.remove(ticket))?;
        self.index_attached(id, ticket, record);
        Ok(())
    }

    pub fn since_boot(&self, ticket: Ticket) -> Option<SinceBoot> {
        self.held.get(&ticket)?.since_boot
    }

    pub fn timers(&self) -> impl Iterator<Item = BootTimer> {
        self.timers.values().map(|&(timer, _)| timer)
    }

    /// Keeps the first timer of the node's latest start, and forgets those of earlier boots whose tasks have all gone.
    pub fn put_timer(&mut self, new: BootTimer) {
        let boot = new.set_by.boot;
        if self.timers.get(&boot).is_some_and(|(old, record)| old.timer.epoch == new.timer.epoch && record.is_some()) {
            return;
        }
        let (timer, record) = self.timers.entry(boot).or_insert((new, None));
        *timer = new;
        replace(&mut *self.store, record, &Record::Timer(new));
        let in_use: HashSet<_> = self.held.values().filter_map(|it| Some(it.since_boot?.boot)).chain([boot]).collect();
        let unused = self.timers.extract_if(|boot, _| !in_use.contains(boot));
        unused.filter_map(|(_, (_, record))| record).for_each(|record| self.store.remove(record));
        self.dirty = true;
    }

    /// The mesh task that 0.4.0 made the bundle of.
    pub fn task(&self, ticket: Ticket) -> Option<MessageId> {
        self.held.get(&ticket)?.task
    }

    /// Notes that an exported task will never be passed on.
    pub fn abandon(&mut self, task: MessageId) {
        let put = || put_freeing(&mut *self.store, &Record::Abandoned(task).to_bytes(), 0).ok();
        self.abandoned.entry(task).or_insert_with(put);
        self.dirty = true;
    }

    pub fn abandoned(&self) -> impl Iterator<Item = MessageId> {
        self.abandoned.keys().copied()
    }

    pub fn forget_abandoned(&mut self, task: MessageId) {
        self.abandoned.remove(&task).flatten().into_iter().for_each(|record| self.store.remove(record));
        self.dirty = true;
    }

    pub fn earlier_date_ms(&self, ticket: Ticket) -> Option<i64> {
        self.held.get(&ticket)?.earlier_date_ms
    }

    pub fn part(&self, ticket: Ticket) -> Option<Part> {
        self.held.get(&ticket)?.part
    }

    pub fn parts_of(&self, whole: Ticket) -> impl Iterator<Item = Ticket> {
        self.parts.range((whole, Ticket(0))..=(whole, Ticket(u64::MAX))).map(|&(_, part)| part)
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

    pub fn booked_id(&self, ticket: Ticket) -> Option<MessageId> {
        booked_id(self.booked(ticket)?)
    }

    pub fn booked_as(&self, message: MessageId) -> Option<Ticket> {
        self.booked_ids.get(&message).copied()
    }

    pub fn book(&mut self, booked: Booked) -> Result<(), Full> {
        // Each booked bundle will need a memory in its turn.
        let owed_bytes = (self.booked_ids.len() as u64 + 1) * 2 * LEAST_MEMORY_BYTES;
        let record = put_freeing(&mut *self.store, &Record::Booked(booked.clone()).to_bytes(), owed_bytes)?;
        self.index_booking(record, booked);
        self.dirty = true;
        Ok(())
    }

    pub fn unbook(&mut self, ticket: Ticket) {
        if let Some((record, booked)) = self.held.get_mut(&ticket).and_then(|held| held.booked.take()) {
            booked_id(&booked).and_then(|id| self.booked_ids.remove(&id));
            self.store.remove(record);
            self.dirty = true;
        }
    }

    pub fn turn_ms(&self, ticket: Ticket) -> Option<u64> {
        self.held.get(&ticket)?.turn.map(|(_, due_ms)| due_ms)
    }

    /// With no room, the older turn stands.
    pub fn put_turn(&mut self, ticket: Ticket, due_ms: u64) {
        if let Ok(record) = self.store.put(&Record::Turn { ticket, due_ms }.to_bytes()) {
            self.index_turn(record, ticket, due_ms);
            self.dirty = true;
        }
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.unbook(ticket);
        let Some(Held { parcel, records, charge_bytes, part, kind, turn, .. }) = self.held.remove(&ticket) else {
            return;
        };
        kind.map(|kind| self.bytes_by_kind.entry(kind).and_modify(|used| *used -= charge_bytes));
        part.map(|part| self.parts.remove(&(part.whole, ticket)));
        records.into_iter().chain(turn.map(|(record, _)| record)).for_each(|record| self.store.remove(record));
        if self.ticket_of(&parcel.digest) == Some(ticket) {
            self.names.remove(&parcel.digest);
        }
        self.used_bytes.entry(parcel.origin).and_modify(|used| *used -= charge_bytes);
        self.dirty = true;
    }

    /// Remembers a bundle that was passed on. If even the reserve is used up, it does so only until the gateway stops.
    pub fn remember(&mut self, seen: Seen, is_task: bool) {
        let memory = Memory { number: self.seen.next_number(), is_task, seen };
        let bytes = Record::Memory(memory.clone()).to_bytes();
        self.seen.insert(put_freeing(&mut *self.store, &bytes, 0).ok(), bytes.len() as u64 + RECORD_OVERHEAD, memory);
        self.dirty = true;
    }

    pub fn remember_left(&mut self, name: Digest) {
        self.left.insert(name, put_freeing(&mut *self.store, &Record::Left(name).to_bytes(), 0).ok());
        self.dirty = true;
    }

    pub fn forget_left(&mut self, name: &Digest) {
        if let Some(Some(record)) = self.left.remove(name) {
            self.store.remove(record);
            self.dirty = true;
        }
    }

    /// Forgets how far the exports of other messages had come. What has left becomes an ordinary memory, since a node
    /// that has lost its disk can be sent the message again.
    pub fn forget_progress_except(&mut self, names: &HashSet<&Digest>, is_open: impl Fn(MessageId) -> bool) {
        for digest in self.left.keys().filter(|name| !names.contains(name)).copied().collect::<Vec<_>>() {
            self.forget_left(&digest);
            self.remember(Seen { digest, until_ms: self.state.clock_ms, awaits: None }, false);
        }
        let others: Vec<_> = self.dates.keys().copied().filter(|&message| !is_open(message)).collect();
        others.into_iter().for_each(|message| self.forget_date(message));
    }

    /// The creation time of the fragments that a release before 0.5.0 made of this message, if it made any.
    pub fn date_of(&self, id: MessageId) -> Option<Option<u64>> {
        self.dates.get(&id).map(|&(created_ms, _)| created_ms)
    }

    pub fn forget_date(&mut self, id: MessageId) {
        if let Some((_, Some(record))) = self.dates.remove(&id) {
            self.store.remove(record);
            self.dirty = true;
        }
    }

    pub fn expired_exports(&self) -> u64 {
        self.expired_exports
    }

    pub fn count_expired_export(&mut self) {
        self.expired_exports += 1;
        replace(&mut *self.store, &mut self.expired_exports_record, &Record::ExpiredExports(self.expired_exports));
    }

    /// The bundle that went into the mesh as `message`, if it asked to hear the outcome.
    pub fn awaiting(&mut self, message: MessageId) -> Option<Seen> {
        let mut bytes = Vec::new();
        self.store.get(self.seen.awaiting(message)?, &mut bytes).ok()?;
        let Ok((Record::Memory(Memory { seen, .. }) | Record::Seen(seen), _)) = Record::split(&bytes) else {
            return None;
        };
        Some(seen)
    }

    pub fn stop_awaiting(&mut self, message: MessageId) {
        self.seen.stop_awaiting(message);
    }

    pub fn forget_old(&mut self, clock_ms: u64) {
        for record in self.seen.trim(clock_ms) {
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
        replace(&mut *self.store, &mut self.state_record, &Record::State(self.state.clone()));
        self.dirty = false;
        self.store.begin_commit()
    }

    pub fn end_commit(&mut self, done: Committed) -> Result<(), Failed> {
        self.store.end_commit(done)
    }

    fn index(&mut self, parcel: Parcel, is_cached: bool, record: RecordId, len: usize) {
        let records = Vec::with_capacity(1);
        self.held.insert(
            parcel.ticket,
            Held {
                parcel,
                records,
                charge_bytes: 0,
                booked: None,
                turn: None,
                part: None,
                earlier_date_ms: None,
                since_boot: None,
                task: None,
                is_cached,
                kind: None,
            },
        );
        self.names.insert(parcel.digest, parcel.ticket);
        self.next_ticket = self.next_ticket.max(Ticket(parcel.ticket.0 + 1));
        self.extend(parcel.ticket, record, len);
    }

    fn index_booking(&mut self, record: RecordId, booked: Booked) {
        self.unbook(booked.ticket);
        match self.held.get_mut(&booked.ticket) {
            Some(held) => {
                self.booked_ids.extend(booked_id(&booked).map(|id| (id, booked.ticket)));
                held.booked = Some((record, booked));
            }
            None => self.store.remove(record),
        }
    }

    fn index_turn(&mut self, record: RecordId, ticket: Ticket, due_ms: u64) {
        let unused = match self.held.get_mut(&ticket) {
            Some(held) => held.turn.replace((record, due_ms)).map(|(older, _)| older),
            None => Some(record),
        };
        unused.into_iter().for_each(|record| self.store.remove(record));
    }

    fn index_attached(&mut self, id: RecordId, ticket: Ticket, record: Record) {
        self.extend(ticket, id, 0);
        let Some(held) = self.held.get_mut(&ticket) else { return };
        match record {
            Record::Part(part) => {
                held.part = Some(part);
                self.parts.insert((part.whole, ticket));
            }
            Record::EarlierDate { wall_ms, .. } => held.earlier_date_ms = Some(wall_ms),
            Record::SinceBoot { reading, .. } => held.since_boot = Some(reading),
            Record::Task { id, .. } => held.task = Some(id),
            _ => {}
        }
    }

    fn extend(&mut self, ticket: Ticket, record: RecordId, len: usize) {
        // Its first record was damaged.
        let Some(held) = self.held.get_mut(&ticket) else { return self.store.remove(record) };
        let charge_bytes = len as u64 + INDEX_BYTES;
        held.records.push(record);
        held.charge_bytes += charge_bytes;
        held.kind.map(|kind| self.bytes_by_kind.entry(kind).and_modify(|used| *used += charge_bytes));
        *self.used_bytes.entry(held.parcel.origin).or_default() += charge_bytes;
    }
}

fn booked_id(booked: &Booked) -> Option<MessageId> {
    booked.booking.parse().ok().map(|booking: Booking| booking.id())
}

/// For the records without which no bundle could leave, even when another program has filled the disk.
fn put_freeing(store: &mut dyn Store, record: &[u8], leave_bytes: u64) -> Result<RecordId, Full> {
    let has_room = store.free_bytes_for(Reserve::Freeing) >= record.len() as u64 + RECORD_OVERHEAD + leave_bytes;
    if has_room { Ok(store.put_reserved(record)) } else { Err(store.limit()) }
}

/// With no room, the older record stands.
fn replace(store: &mut dyn Store, place: &mut Option<RecordId>, record: &Record) {
    if let Some(older) = put_freeing(store, &record.to_bytes(), 0).ok().and_then(|id| place.replace(id)) {
        store.remove(older);
    }
}
