//! What a leaf keeps in flash: its messages, its books, its calendar, and the decrees about posts.
//!
//! Each part of the books is written twice, so that no one damaged record brings an older part back.

mod records;
mod recover;

use alloc::vec::Vec;
use core::ops::ControlFlow;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Now, Role, Wire};
use embermesh_clock::{Age, Clock, Stamp, TimeReport, Timekeeping};
use embermesh_keyring::Keyring;
use embermesh_trust::{Decree, RevocationPage, Ruling};
use embermesh_wire::Hello;

pub use self::records::Message;
use self::records::*;
use crate::books::{Books, SLOTS};
use crate::decrees::Decrees;
use crate::errands::{Batch, SpentErrand};
use crate::flow::OwnFlow;
use crate::issuer::Issuer;
use crate::log::{Log, Tier, Unwritten};
use crate::medium::Medium;

/// What the application has read is written after this long, unless its part changes sooner.
const READS_SAVED_WITHIN: Duration = Duration::from_secs(30);
const SLOTS_FOR_ALERTS: u8 = 4;

pub struct Store<F> {
    log: Log<F>,
    /// Change them through [`Self::amend_flow`] and [`Self::amend_issuer`], unless a power cut may take the change.
    pub books: Books,
    pub clock: Clock,
    pub keyring: Keyring,
    pub epoch: Epoch,
    /// The flash held no books at this start.
    pub was_blank: bool,
    decrees: Decrees,
    /// The number of the last batch of errands.
    last_batch: u32,
    /// When to write the changes that can wait, or that have found no room.
    save_at: Option<Instant>,
    is_general_unsaved: bool,
    are_revocations_unsaved: bool,
    /// The wall clock less the monotonic one. It stands still while the leaf is off, and is 0 until a parent has given a date.
    wall_lead_ms: i64,
}

impl<F: NorFlash> Store<F> {
    #[cfg(feature = "sim")]
    pub fn flash(&mut self) -> &mut F {
        self.log.flash()
    }

    pub fn is_broken(&self) -> bool {
        self.log.is_broken()
    }

    pub fn is_filling(&self) -> bool {
        self.log.is_filling()
    }

    pub fn me(&self) -> NodeId {
        self.keyring.me().node
    }

    /// Whether it is a post that has keys in force.
    pub fn can_answer(&self, post: NodeId) -> bool {
        self.keyring.is_post(post) && self.keyring.has_valid_keys(post)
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
            self.save_calendar();
        }
        if self.save_at.is_some_and(|at| at <= self.now()) {
            self.save_all();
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
            self.save_calendar();
        }
    }

    pub fn note_nearest(&mut self, post: NodeId) {
        if self.books.general.post.replace(post) != Some(post) {
            self.is_general_unsaved = true;
            self.save_later();
        }
    }

    pub fn begin_flow(&mut self, id: FlowId) -> Result<(), Unwritten> {
        // This start's own stay, since they have its next numbers.
        let is_needed = |it: &OwnFlow| !it.is_over() || it.id.epoch == id.epoch;
        let slots = if id.class == Class::Alert { SLOTS } else { SLOTS - SLOTS_FOR_ALERTS };
        let slot = (0..slots).find(|slot| !self.books.flows.iter().any(|it| it.slot == *slot && is_needed(it)));
        let new = OwnFlow { is_exact: true, ..OwnFlow::new(id, self.clock.steady_ms(), slot.ok_or(Unwritten::Full)?) };
        self.save_part(FLOWS + new.slot, &new.to_bytes())?;
        self.books.put_flow(new);
        Ok(())
    }

    /// Changes a flow's books, in flash too, or else leaves them as they were. `change` is told the limit on their ranges.
    pub fn amend_flow(&mut self, id: FlowId, change: impl FnOnce(&mut OwnFlow, usize)) -> Result<(), Unwritten> {
        let (most, Some(index)) = (self.books.most_ranges(), self.books.flows.iter().position(|it| it.id == id)) else {
            return Ok(());
        };
        let before = self.books.flows[index].clone();
        change(&mut self.books.flows[index], most);
        if self.books.flows[index].to_bytes() == before.to_bytes() {
            return Ok(());
        }
        self.save_flow(index).inspect_err(|_| self.books.flows[index] = before)
    }

    /// The same for an issuer's.
    pub fn amend_issuer(&mut self, node: NodeId, change: impl FnOnce(&mut Issuer, Stamp)) -> Result<(), Unwritten> {
        let (mut issuer, slot) = (self.books.issuer(node), self.books.slot_of(node).ok_or(Unwritten::Full)?);
        change(&mut issuer, self.clock.stamp(Age::default()));
        issuer.keep_ledgers(self.books.most_ledgers());
        self.save_part(ISSUERS + slot, &issuer.to_bytes())?;
        self.books.shelve(slot, &issuer, false);
        Ok(())
    }

    /// The books have a change that a power cut may take, at the cost of a repeated report.
    pub fn save_later(&mut self) {
        self.save_at.get_or_insert(self.now() + READS_SAVED_WITHIN);
    }

    /// Its flow is in the books, and it has that flow's next number.
    pub fn put(&mut self, message: &Message) -> Result<(), Unwritten> {
        let id = message.id;
        let mark = Mark::of(self.books.flow(id.flow).ok_or(Unwritten::Broken)?, id.seq);
        self.append(&[&record(MESSAGE, message), &record(MARK, &mark)], tier_of(id.flow.class))?;
        self.books.flow_mut(id.flow).into_iter().for_each(|flow| flow.enter(id.seq));
        Ok(())
    }

    /// Shows `visit` the open messages whose bodies are kept, mostly from the oldest, until it returns false.
    pub fn each_message(&mut self, visit: &mut dyn FnMut(Message, &Clock) -> bool) {
        let (log, judge) = self.log_and_judge();
        log.scan(&mut |record| {
            let Some(message) = content::<Message>(MESSAGE, record) else {
                return ControlFlow::Continue(judge.tier_of(record));
            };
            match message.tier_in(judge.books) {
                Some(_) if !visit(message, judge.clock) => ControlFlow::Break(()),
                tier => ControlFlow::Continue(tier),
            }
        });
    }

    /// Batches can last for a month, so they leave half of their tier's room to readings and answers.
    pub fn set_aside(&mut self, errands: Vec<SpentErrand>) -> Result<(), Unwritten> {
        let ((log, judge), mut bytes) = (self.log_and_judge(), 0);
        log.scan(&mut |record| {
            let tier = judge.tier_of(record);
            bytes += tier.filter(|_| record[0] == ERRANDS).map_or(0, |_| Medium::<F>::room_for(record.len()));
            ControlFlow::Continue(tier)
        });
        if 2 * bytes >= log.room_of(Tier::Control) {
            return Err(Unwritten::Full);
        }
        let batch = record(ERRANDS, &Batch { number: self.last_batch + 1, errands });
        self.append(&[&batch, &batch], Tier::Control)?;
        self.last_batch += 1;
        Ok(())
    }

    pub fn has_set_aside(&mut self, is_it: &dyn Fn(&SpentErrand, &Clock) -> bool) -> bool {
        let ((log, judge), mut is_found) = (self.log_and_judge(), false);
        if judge.last_batch > 0 {
            log.scan(&mut |record| {
                let batch = content::<Batch>(ERRANDS, record);
                is_found |= batch.is_some_and(|batch| batch.errands.iter().any(|it| is_it(it, judge.clock)));
                ControlFlow::Continue(judge.tier_of(record))
            });
        }
        is_found
    }

    pub fn digest_of_decrees(&self) -> u64 {
        self.decrees.digest()
    }

    pub fn hear_decree(&mut self, decree: Decree) {
        if !self.decrees.is_news(&decree.ruling, &self.keyring) || !self.keyring.is_genuine_decree(&decree) {
            return;
        }
        match decree.ruling {
            Ruling::Revoke { .. } => self.are_revocations_unsaved = true,
            // With no room for it, the next parent sends it again after a restart.
            Ruling::Announce(_) => _ = self.append(&[&record(DECREE, &decree)], Tier::Control),
        }
        self.decrees.keep(decree, &mut self.keyring);
        self.save_revocations();
    }

    pub fn hear_page(&mut self, page: &RevocationPage) {
        for (node, up_to_generation) in page.keys.ended.iter() {
            if self.keyring.is_post(node)
                && self.decrees.is_news(&Ruling::Revoke { node, up_to_generation }, &self.keyring)
                && self.keyring.is_genuine_page(page)
            {
                self.decrees.revoke(node, up_to_generation, &mut self.keyring);
                self.are_revocations_unsaved = true;
            }
        }
        self.save_revocations();
    }

    /// What finds no room is tried again later.
    fn save_all(&mut self) {
        self.save_at = None;
        self.save_calendar();
        self.save_revocations();
        let mut is_saved = true;
        for index in 0..self.books.flows.len() {
            is_saved &= !self.books.flows[index].is_unsaved || self.save_flow(index).is_ok();
        }
        for index in 0..self.books.issuers.len() {
            let shelved = self.books.issuers[index].clone();
            let is_unsaved = shelved.is_unsaved && self.save_part(ISSUERS + shelved.slot, &shelved.bytes).is_err();
            (self.books.issuers[index].is_unsaved, is_saved) = (is_unsaved, is_saved && !is_unsaved);
        }
        // It comes last, since it ends any books of release 0.7.0.
        if is_saved && self.is_general_unsaved {
            self.is_general_unsaved = self.save_part(GENERAL, &self.books.general.to_bytes()).is_err();
        }
        (!is_saved || self.is_general_unsaved).then(|| self.save_later());
    }

    fn save_flow(&mut self, index: usize) -> Result<(), Unwritten> {
        let flow = &self.books.flows[index];
        self.save_part(FLOWS + flow.slot, &flow.to_bytes())?;
        let flow = &mut self.books.flows[index];
        (flow.is_unsaved, flow.is_ahead) = (false, false);
        Ok(())
    }

    fn save_revocations(&mut self) {
        if self.are_revocations_unsaved {
            let revoked = (self.keyring.fleet_id(), self.decrees.revocations()).to_bytes();
            self.are_revocations_unsaved = self.save_part(REVOCATIONS, &revoked).is_err();
            self.are_revocations_unsaved.then(|| self.save_later());
        }
    }

    fn save_calendar(&mut self) {
        let Some(calendar) = self.clock.unsaved() else { return };
        let wall_ms = if self.wall_lead_ms == 0 { 0 } else { self.wall_lead_ms + self.now().as_millis() as i64 };
        match self.append(&[&record(CALENDAR, &(calendar, wall_ms))], Tier::Note) {
            Ok(()) => self.clock.mark_saved(),
            Err(_) => self.save_later(),
        }
    }

    fn save_part(&mut self, kind: u8, part: &[u8]) -> Result<(), Unwritten> {
        let note = [&record(kind, &(LAYOUT, self.clock.steady_ms())), part].concat();
        self.append(&[&note, &note], Tier::Note)
    }

    fn append(&mut self, records: &[&[u8]], tier: Tier) -> Result<(), Unwritten> {
        let (log, judge) = self.log_and_judge();
        log.append(records, tier, &|record| judge.tier_of(record))
    }

    fn log_and_judge(&mut self) -> (&mut Log<F>, Judge<'_>) {
        let Self { log, books, decrees, clock, last_batch, .. } = self;
        (log, Judge { books, decrees, clock, last_batch: *last_batch })
    }
}
