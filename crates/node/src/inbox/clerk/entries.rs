//! Giving a message its entry, ending one as expired, and handing a page to the owner.

use std::ops::Range;

use embermesh_api::{Continuity, Entry, Page, Reply};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};
use embermesh_vault::{NoRoom, Permit};

use super::Clerk;
use crate::inbox::books::entry::EntryRange;
use crate::inbox::deferred::Deferred;
use crate::log::Batch;

impl Clerk<'_> {
    /// Gives each message an entry.
    pub fn enter(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Result<(), NoRoom> {
        for run in EntryRange::covering(id, messages) {
            // Entries leave enough room for the acknowledgement that will free them.
            let permit = self.permit_to_amend(id, 16)?;
            self.books.log.append(run, &permit, self.io.vault);
            self.allow_next_page();
            let (ledger, pieces) = (self.ledger_mut(id), Ranges::from(run.pieces(0..run.len())));
            ledger.note_entries(run);
            ledger.withdrawn.subtract(&pieces);
            self.books.arrivals.reconsider(id);
            if id.class == Class::Bulk && self.books.lost_at().is_some() && self.io.keyring.is_post(id.source) {
                self.note_fresh_files(id, &pieces);
            }
        }
        Ok(())
    }

    fn note_fresh_files(&mut self, id: FlowId, pieces: &Ranges) {
        let files = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.whole_messages(pieces));
        for seq in files.map(|file| file.seq).collect::<Vec<_>>() {
            self.books.fresh_files.add(MessageId { flow: id, seq }, self.io.vault);
        }
    }

    /// Expires `pieces` that have entries, which then read as `skipped`.
    pub fn expire_entered(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let permit = self.record_expiry(id, pieces, self.messages_among(id, pieces).len())?;
        self.books.log.revise(&permit, self.io.vault);
        self.books.ahead.expired_in = self.io.vault.ticket();
        Ok(())
    }

    /// Whether the owner waits for the commit that is under way, because entries expire in it.
    pub fn page_awaits_an_expiry(&self) -> bool {
        let (commit, vault) = (self.books.ahead.expired_in, &self.io.vault);
        self.books.log.waiter.is_some() && !vault.is_synced(commit) && commit != vault.ticket()
    }

    /// Has those of `pieces` end in doubt that the application's record shows it to have been handed.
    fn keep_from_expiring(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        if self.asks_for_the_record(|clerk| clerk.any_may_be_alive(id, pieces)) {
            return Err(Deferred::ForOwner);
        }
        let unsure = self.books.recall.unsure(id).union(&self.books.recall.had(id)).intersection(pieces);
        if !unsure.is_empty() {
            let permit = self.permit_to_amend(id, unsure.iter().len())?;
            self.note_may_have_run(&permit, id, &unsure);
        }
        Ok(())
    }

    /// Answers the waiting read with an empty page. Only a page can ask for the record, and it must not hold a task whose
    /// cancellation is waiting for that.
    pub fn ask_for_the_record(&mut self) -> Option<()> {
        self.prepare_page()?;
        self.hand_over(self.books.log.empty_page(), 0)
    }

    /// Returns the end of the synced entries, if the owner is waiting and may be answered now.
    pub fn prepare_page(&mut self) -> Option<u64> {
        self.books.log.waiter.as_ref()?;
        self.allow_next_page();
        self.books.log.readable(self.io.vault).map(|_| self.books.log.synced_end(self.io.vault))
    }

    /// Whether the owner keeps a record, and has yet to present it. If so, its waiting read will be answered, to ask for it.
    pub fn asks_for_the_record(&mut self, could_be_served: impl FnOnce(&Self) -> bool) -> bool {
        let is_due = self.books.keeper.is_known() && self.books.recall.may_come();
        if is_due {
            self.books.keeper.is_awaited = true;
            self.books.keeper.holds_back_entries |= could_be_served(self);
        }
        is_due
    }

    pub fn any_may_be_alive(&self, id: FlowId, pieces: &Ranges) -> bool {
        self.io.flows.get(&id).is_some_and(|flow| {
            flow.among(pieces).any(|held| self.io.clock.age(held.stamp).least < held.lifetime_ms.into())
        })
    }

    pub fn expire(&mut self, id: FlowId, pieces: &Ranges, messages: usize) -> Result<(), Deferred> {
        if pieces.is_empty() { Ok(()) } else { self.record_expiry(id, pieces, messages).map(drop) }
    }

    /// Returns its permit, for the rest of the step.
    fn record_expiry(&mut self, id: FlowId, pieces: &Ranges, messages: usize) -> Result<Permit, Deferred> {
        self.keep_from_expiring(id, pieces)?;
        let permit = self.permit_to_amend(id, pieces.iter().len())?;
        self.io.counters.expired += messages as u64;
        self.amend(&permit, id, |tally| tally.expired.add(pieces));
        Ok(permit)
    }

    pub fn continuity(&self) -> Continuity {
        let recall = &self.books.recall;
        Continuity {
            follows_on: recall.reader_follows_on,
            uptime: self.io.clock.uptime(),
            waited: self.books.log.waiter.as_ref().map(|waiter| self.io.now() - waiter.since).unwrap_or_default(),
            wants_record: !recall.is_presented(),
            has_lost_a_disk: self.books.lost_at().is_some(),
        }
    }

    /// Tells the application that those of `messages` that have no entry never will, and promises their source the same.
    pub fn skip(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Result<(), Deferred> {
        let placed = self.ledger_mut(id).placed();
        let missing: Vec<_> = messages.into_iter().filter(|message| !placed.contains(message.start)).collect();
        for batch in missing.chunks(16) {
            self.keep_from_expiring(id, &batch.iter().cloned().collect())?;
            let permit = self.permit_to_amend(id, 20 * batch.len())?;
            self.enter(id, batch.iter().cloned())?;
            self.io.counters.expired += batch.len() as u64;
            self.amend(&permit, id, |tally| batch.iter().for_each(|message| tally.expired.insert(message.clone())));
        }
        Ok(())
    }

    /// Has the disk say that the waiting owner's next page may have been served. If a stale entry holds that page up, the
    /// disk says that it was not, since a crash meanwhile would leave the whole page in doubt.
    pub fn allow_next_page(&mut self) -> Option<()> {
        let most = self.books.log.waiter.as_ref()?.max_entries as u64;
        let (stored, items) = self.books.log.unacknowledged().next()?;
        let (first, id, seq) = (stored.index + items.start, stored.batch.flow, stored.batch.pieces(items).start);
        let is_open = self.books.ledgers.get(&id).is_some_and(|ledger| ledger.queued.contains(seq));
        if is_open && self.piece_here(id, seq).is_some_and(|held| !held.is_in_time(id.class, self.io.clock)) {
            self.take_back_prelude();
            return None;
        }
        let page_end = self.books.ahead.end_of_page(first, most);
        if most > 0 && !self.has_a_record() {
            // A prelude would mark entries as served, although the next read will bring the record and need none.
            let is_due = self.books.recall.has_a_position() && self.books.log.end() > self.servable_end();
            if is_due && self.asks_for_the_record(|_| false) {
                return None;
            }
            return self.prepare_prelude(page_end);
        }
        let log = &mut self.books.log;
        let is_needed = most > 0 && self.books.served.allowed() < log.end().min(page_end);
        if is_needed && self.books.served.allow(page_end, self.io.vault).is_ok() {
            log.hold_until_synced(self.io.vault);
        }
        Some(())
    }

    pub fn hand_over(&mut self, page: Page<Entry>, served_end: u64) -> Option<()> {
        let page = Page { continuity: self.continuity(), ..page };
        self.books.served.handle_page(served_end);
        self.advance_prelude(page.items.last().map(|(_, next)| next.place.index));
        self.books.settle_served(self.io.vault);
        self.io.out.reply(self.books.log.waiter.take()?.request, Reply::Inbox(page));
        Some(())
    }
}
