//! What a leaf keeps in flash: its messages, its books, its calendar, and the decrees about posts.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::ControlFlow;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, Epoch, Instant, MessageId, NodeId, Now, Ranges, Reader, Role, Seq, Wire, wire_struct};
use embermesh_clock::{Age, Calendar, Clock, Past, Stamp, TimeReport, Timekeeping};
use embermesh_keyring::{Keyring, Timing};
use embermesh_trust::{Decree, Image, Ruling};
use embermesh_wire::Hello;

use crate::books::Books;
use crate::log::{Log, Unwritten};

const BOOKS: u8 = 0;
const CALENDAR: u8 = 1;
const MESSAGE: u8 = 2;
const DECREE: u8 = 3;
/// A page each for notes, control messages and alerts.
const RESERVED_FROM_READINGS: usize = 3;
/// They must fit in a page beside the longest calendar and one message.
const MOST_BOOKS_BYTES: usize = 1500;
/// An announcement and a revocation for each of twelve posts.
const MOST_DECREES: usize = 24;
/// What the application has read is written with the next change, or after this long.
const READS_SAVED_WITHIN: Duration = Duration::from_secs(30);

/// One of the leaf's own messages. It is sealed as it is sent, under the keys that are then in force.
pub struct Message {
    pub id: MessageId,
    /// How far its flow's floor was below it.
    pub above_floor: Seq,
    /// The steady time of its acceptance.
    pub at: u64,
    pub lifetime_s: u32,
    /// An alert's.
    pub timing: Option<Timing>,
    pub body: Vec<u8>,
}
wire_struct!(Message { id, above_floor, at, lifetime_s, timing, body });

impl Message {
    pub fn stamp(&self) -> Stamp {
        Stamp::first_hand(self.at)
    }

    pub fn lifetime_ms(&self) -> u32 {
        self.lifetime_s.saturating_mul(1000)
    }
}

pub struct Store<F> {
    log: Log<F>,
    /// Change them through [`Self::amend`], unless a power cut may take the change.
    pub books: Books,
    pub clock: Clock,
    pub keyring: Keyring,
    pub epoch: Epoch,
    /// The flash held no books at this start.
    pub was_blank: bool,
    /// The latest of each kind about each post.
    decrees: Vec<Ruling>,
    /// When the books are to be written, if they have changes that can wait.
    save_at: Option<Instant>,
    /// The wall clock less the monotonic one. It stands still while the leaf is off, and is 0 until a parent has given a date.
    wall_lead_ms: i64,
}

impl<F: NorFlash> Store<F> {
    pub fn open(mut log: Log<F>, keyring: Keyring, epoch: Epoch, now: Instant) -> Result<Self, Unwritten> {
        let mut books: Option<Books> = log.note(BOOKS).and_then(|note| content(BOOKS, &note));
        let calendar: Option<(Calendar, i64)> = log.note(CALENDAR).and_then(|note| content(CALENDAR, &note));
        let (mut latest_stamp, mut decrees) = (books.as_ref().map_or(0, |books| books.saved_at), Vec::new());
        let mut found = Vec::from_iter(books.iter().flat_map(|it| &it.flows).map(|it| (it.next, Ranges::default())));
        log.scan(&mut |record| {
            decrees.extend(content::<Decree>(DECREE, record));
            if let Some(Message { id, at, .. }) = content(MESSAGE, record) {
                latest_stamp = latest_stamp.max(at);
                let mut flows = books.iter_mut().flat_map(|books| &mut books.flows).zip(&mut found);
                if let Some((flow, (saved_next, found))) = flows.find(|(flow, _)| flow.id == id.flow) {
                    (id.seq >= *saved_next).then(|| flow.stored.insert_one(id.seq));
                    flow.next = flow.next.max(id.seq + 1);
                    flow.stored.contains(id.seq).then(|| found.insert_one(id.seq));
                }
            }
            ControlFlow::Continue(true)
        });
        for (flow, (saved_next, found)) in books.iter_mut().flat_map(|books| &mut books.flows).zip(found) {
            // Damage has taken these. Their destination may have them, and can say.
            let lost = flow.stored.union(&(saved_next..flow.next).into()).without(&found);
            match flow.id.class {
                _ if lost.is_empty() => {}
                Class::Control => flow.close(&lost),
                _ => flow.give_up(&lost, 0),
            }
        }
        let saved_wall_ms = calendar.as_ref().map_or(0, |(_, wall_ms)| *wall_ms);
        let wall_lead_ms = if saved_wall_ms == 0 { 0 } else { saved_wall_ms - now.as_millis() as i64 };
        let past = Past { calendar: calendar.map(|it| it.0), lacks_battery: true, latest_stamp, ..Past::default() };
        let (clock, _) = Clock::start(past, epoch, Now { mono: now, wall_ms: wall_lead_ms + now.as_millis() as i64 });
        let (was_blank, books) = (
            books.is_none(),
            books.unwrap_or_else(|| Books::blank(clock.start_stamp(), log.begins_with(Image::NEW_STORE))),
        );
        let mut store =
            Self { log, books, clock, keyring, epoch, was_blank, decrees: Vec::new(), save_at: None, wall_lead_ms };
        let enrolled = store.keyring.decrees_at_enrolment().to_vec();
        // Flash that has moved to another fleet brings the old fleet's decrees.
        decrees.retain(|decree| store.keyring.is_genuine_decree(decree));
        enrolled.into_iter().for_each(|decree| obey(&mut store.keyring, decree));
        decrees.into_iter().for_each(|decree| store.keep_decree(decree));
        store.save_calendar()?;
        store.save_books()?;
        Ok(store)
    }

    #[cfg(feature = "sim")]
    pub fn flash(&mut self) -> &mut F {
        self.log.flash()
    }

    pub fn is_broken(&self) -> bool {
        self.log.is_broken()
    }

    /// Whether a third of the pages that readings may take are in use.
    pub fn is_filling(&self) -> bool {
        3 * self.log.laden_pages() >= self.log.page_count() - 1 - RESERVED_FROM_READINGS
    }

    pub fn me(&self) -> NodeId {
        self.keyring.me().node
    }

    pub fn now(&self) -> Instant {
        self.clock.now()
    }

    pub fn tick(&mut self, now: Instant) {
        let mono = now.max(self.now());
        self.clock.tick(Now { mono, wall_ms: self.wall_lead_ms + mono.as_millis() as i64 });
    }

    /// Writes what has waited long enough, and returns when to call it again.
    pub fn save_what_is_due(&mut self) -> Instant {
        if self.clock.save_due_at() <= self.now() {
            self.clock.handle_save_due();
            _ = self.save_calendar();
        }
        if self.save_at.is_some_and(|at| at <= self.now()) {
            _ = self.save_books();
        }
        self.save_at.map_or(self.clock.save_due_at(), |at| at.min(self.clock.save_due_at()))
    }

    /// Takes the time from a parent's hello, which was heard up to `delay` late.
    pub fn hear_time(&mut self, from: (NodeId, Role), hello: &Hello, timekeeping: Timekeeping, delay: Duration) {
        let TimeReport { is_confirmed, .. } = hello.time;
        let is_first_date = self.wall_lead_ms == 0 && (is_confirmed || timekeeping == Timekeeping::Battery);
        if is_first_date {
            self.wall_lead_ms = hello.time.unix_ms().saturating_sub(self.now().as_millis() as i64);
            self.tick(self.now());
        }
        self.clock.hear_former_runs(from, &hello.former_runs);
        if self.clock.hear(from, (hello.time, timekeeping), hello.monotonic_ms, delay) || is_first_date {
            _ = self.save_calendar();
        }
    }

    /// Changes the books, in flash too, or else leaves them as they were.
    pub fn amend<T>(&mut self, change: impl FnOnce(&mut Books, Stamp) -> T) -> Result<T, Unwritten> {
        let before = self.books.to_bytes();
        let result = change(&mut self.books, self.clock.stamp(Age::default()));
        self.save_amended(&before).map(|()| result)
    }

    fn save_amended(&mut self, before: &[u8]) -> Result<(), Unwritten> {
        let after = self.books.to_bytes();
        let saved = match after.len() {
            _ if after == before => Ok(()),
            len if len > MOST_BOOKS_BYTES.max(before.len()) => Err(Unwritten::Full),
            _ => self.save_books(),
        };
        if saved.is_err()
            && let Ok(before) = Books::from_bytes(before)
        {
            self.books = before;
        }
        saved
    }

    /// The books have a change that a power cut may take, at the cost of a repeated report.
    pub fn save_later(&mut self) {
        self.save_at.get_or_insert(self.now() + READS_SAVED_WITHIN);
    }

    /// Its flow is in the books, and it has that flow's next number.
    pub fn put(&mut self, message: &Message) -> Result<(), Unwritten> {
        let reserved = match message.id.flow.class {
            Class::Control => 1,
            Class::Alert => 2,
            _ => RESERVED_FROM_READINGS,
        };
        self.append(MESSAGE, &message.to_bytes(), reserved)?;
        if let Some(flow) = self.books.flow_mut(message.id.flow) {
            flow.stored.insert_one(message.id.seq);
            flow.next = message.id.seq + 1;
        }
        Ok(())
    }

    /// Shows `visit` the stored messages, mostly from the oldest, until it returns false.
    pub fn each_message(&mut self, visit: &mut dyn FnMut(Message, &Clock) -> bool) {
        let Self { log, books, clock, decrees, .. } = self;
        log.scan(&mut |record| match content::<Message>(MESSAGE, record).filter(|it| is_stored(books, it.id)) {
            Some(message) => {
                visit(message, clock).then_some(true).map_or(ControlFlow::Break(()), ControlFlow::Continue)
            }
            None => ControlFlow::Continue(counts(books, decrees, record)),
        });
    }

    /// What a hello says of the decrees that the leaf has been sent.
    pub fn digest_of_decrees(&self) -> u64 {
        self.decrees.iter().fold(0, |digest, ruling| digest ^ ruling.hash())
    }

    pub fn hear_decree(&mut self, decree: Decree) {
        let is_news = match self.decrees.iter().find(|known| known.subject() == decree.ruling.subject()) {
            Some(known) => known.generation() < decree.ruling.generation(),
            None => self.decrees.len() < MOST_DECREES,
        };
        if is_news && self.keyring.is_genuine_decree(&decree) {
            // With no room for it, the next parent sends it again after a restart.
            _ = self.append(DECREE, &decree.to_bytes(), 1);
            self.keep_decree(decree);
        }
    }

    fn keep_decree(&mut self, decree: Decree) {
        let ruling = decree.ruling.clone();
        match self.decrees.iter_mut().find(|known| known.subject() == ruling.subject()) {
            Some(known) if known.generation() < ruling.generation() => *known = ruling,
            Some(_) => {}
            None => self.decrees.push(ruling),
        }
        obey(&mut self.keyring, decree);
    }

    fn save_books(&mut self) -> Result<(), Unwritten> {
        (self.books.saved_at, self.save_at) = (self.clock.steady_ms(), None);
        self.append(BOOKS, &self.books.to_bytes(), 0)
    }

    fn save_calendar(&mut self) -> Result<(), Unwritten> {
        let Some(calendar) = self.clock.unsaved() else { return Ok(()) };
        self.clock.mark_saved();
        let wall_ms = if self.wall_lead_ms == 0 { 0 } else { self.wall_lead_ms + self.now().as_millis() as i64 };
        self.append(CALENDAR, &(calendar, wall_ms).to_bytes(), 0)
    }

    fn append(&mut self, kind: u8, content: &[u8], reserved: usize) -> Result<(), Unwritten> {
        self.log.append(&[&[kind], content].concat(), reserved, &|record| counts(&self.books, &self.decrees, record))
    }
}

fn obey(keyring: &mut Keyring, decree: Decree) {
    match decree.ruling {
        Ruling::Revoke { node, up_to_generation } => keyring.revoke(node, up_to_generation),
        Ruling::Announce(_) => keyring.announce(Arc::new(decree)),
    }
}

fn content<T: Wire>(kind: u8, record: &[u8]) -> Option<T> {
    Reader::new(record.strip_prefix(&[kind])?).get().ok()
}

fn is_stored(books: &Books, id: MessageId) -> bool {
    books.flow(id.flow).is_some_and(|flow| flow.stored.contains(id.seq))
}

fn counts(books: &Books, decrees: &[Ruling], record: &[u8]) -> bool {
    content(MESSAGE, record).is_some_and(|id| is_stored(books, id))
        || content(DECREE, record).is_some_and(|ruling| decrees.contains(&ruling))
}
