//! Noting the loss of a disk, and judging which messages a lost disk may have delivered.

use std::time::Duration;

use embermesh_api::{Read, Reader};
use embermesh_bundle::{Class, FlowId, Ranges};
use embermesh_clock::{Age, Stamp};
use embermesh_vault::Permit;
use embermesh_wire::piece::Piece;

use super::Clerk;
use super::doubt::parts_in;
use crate::flow::Held;
use crate::inbox::books::milestone::MilestoneNote;
use crate::inbox::books::record::Recall;

/// Every question can seem this slow on a link with a delay of a second, so asking again would gain nothing.
const PROMPT_MS: u64 = 3000;

impl Clerk<'_> {
    /// The stamp by which to judge whether a message came before a loss. A captured relay can make one that was delivered
    /// look new, but cannot change the date under its seal.
    pub fn dated(&self, held: &Held) -> Stamp {
        self.allow_for_date(held.stamp, held.date_s)
    }

    pub fn allow_for_date(&self, stamp: Stamp, date_s: u32) -> Stamp {
        let start = self.io.clock.start_stamp();
        let is_just_lost = self.books.lost_at().is_some_and(|lost_at| lost_at.at.min(stamp.at) >= start.at);
        self.io.clock.allow_for_date(stamp, date_s, is_just_lost)
    }

    /// Whether a former self may have seen it, at a time that the application's record does not reach.
    pub fn may_have_delivered(&self, id: FlowId, stamp: Stamp, earlier_s: u32) -> bool {
        (self.may_predate_loss(stamp, earlier_s) && !self.books.recall.covers(stamp, earlier_s, self.io.clock))
            || self.may_be_forgotten(id, stamp, earlier_s)
    }

    /// Whether a former self may have given an entry to the message that begins with `first`.
    pub fn is_doubtful(&self, id: FlowId, first: &Held) -> bool {
        let is_cleared = || self.books.ledgers.get(&id).is_some_and(|ledger| ledger.cleared(id).contains(first.seq));
        let stamp = self.dated(first);
        (self.may_have_delivered(id, stamp, first.retried.earlier_s()) && !is_cleared())
            || self.may_be_forgotten(id, stamp, first.retried.earlier_s())
            || self.books.recall.seen(id).contains(first.seq)
    }

    /// Judges a piece that has arrived by its flow's [milestone](crate::inbox::books::milestone), or makes it that.
    pub fn compare_with_milestone(&mut self, id: FlowId, piece: &Piece, age: Age) -> Option<()> {
        let (lost_at, head) = (self.books.lost_at()?.at, &piece.head);
        // A relay can make a message with no date look new.
        let may_be_old = head.retry.is_some()
            || head.date_s() == 0
            || self.may_predate_loss(self.allow_for_date(self.io.clock.stamp(age), head.date_s()), 0);
        let (ledger, vault) = self.ledger_and_vault(id);
        match ledger.milestone.as_mut().filter(|one| one.note.lost_at == lost_at) {
            Some(milestone) if head.floor > milestone.note.seq => {
                milestone.newer.remove(0..head.floor);
                milestone.newer.insert(head.message(piece.seq));
            }
            None if !may_be_old && id.class != Class::Control => {
                let note = MilestoneNote { flow: id, seq: piece.seq, lost_at };
                let slot = vault.write_note(&vault.permit_to_note(0).ok()?, &note);
                ledger.set_milestone(note, slot, vault);
            }
            _ => {}
        }
        Some(())
    }

    /// Returns the read as it is to be served. After a loss, the first of a start is answered at once, so that the
    /// application can present its record.
    pub fn note_read(&mut self, reader: &Reader, read: &Read) -> Read {
        let (log, has_lost) = (&self.books.log, self.books.lost_at().is_some());
        let follows_on = match read.from {
            Some(position) => log.follows_on(position),
            None => log.acknowledged() == 0 && !has_lost,
        };
        let (was_awaited, is_first) = (self.awaits_a_record() || self.books.keeper.is_awaited, !log.is_open());
        let has_had_a_page = read.from.is_some_and(|position| position.start() == self.io.epoch);
        self.books.recall.handle_read(&reader.name, read.from, follows_on, has_had_a_page);
        let own = read.from.filter(|&from| !log.is_foreign(from) && log.lost_position() != Some(from.reach()));
        self.books.recall.revision = self.books.recall.revision.max(own.map(|from| from.place.revision));
        if !self.books.recall.may_come() && !self.books.recall.is_presented() {
            if self.books.keeper.is_awaited {
                // A cancellation that has waited goes before the page.
                self.books.log.hold_until_synced(self.io.vault);
            }
            self.books.keeper.handle_no_record(self.io.vault);
        }
        if was_awaited && !self.books.recall.may_come() {
            self.io.out.replan_all(self.io.flows.ending_here().map(|(&id, _)| id));
        }
        let is_urgent = (has_lost && is_first) || self.awaits_a_record();
        Read { wait: if is_urgent { Duration::ZERO } else { read.wait }, ..*read }
    }

    /// Only a page tells the application that its record is wanted. Until it can have answered, nothing is closed in doubt.
    pub fn awaits_a_record(&self) -> bool {
        self.books.lost_at().is_some() && self.books.recall.may_come()
    }

    /// Records that this start is the first on an empty or old disk.
    pub fn note_loss(&mut self, permit: &Permit) {
        tracing::warn!("the data folder is empty, old or badly damaged; messages from before this start are in doubt");
        // An application that has been served by this start may have had anything that arrived until now.
        let has_served = self.books.log.is_open();
        let clock = self.io.clock;
        let lost_at = if has_served { clock.stamp(Age::default()) } else { clock.start_stamp() };
        // Withdrawn entries and issuers' answers date from before the loss was known, so neither shows what a lost disk
        // delivered.
        self.books.ledgers.iter_mut().for_each(|(_, ledger)| (ledger.withdrawn, ledger.vouching) = Default::default());
        let milestones = self.books.ledgers.iter_mut().filter_map(|(_, ledger)| ledger.milestone.take());
        milestones.for_each(|milestone| self.io.vault.erase(milestone.slot));
        self.books.issuers.forget(self.io.vault);
        self.books.fresh_files.forget(self.io.vault);
        self.forget_lacked();
        self.books.recall = Recall::default();
        self.books.set_lost_at(lost_at, permit, self.io.vault);
    }

    /// Drops the unfinished messages on a disk that has turned out to be old, since a lost disk may have signed for
    /// them. If it did not, their keepers send them again.
    pub fn drop_old_parts(&mut self) {
        let started_at = self.io.clock.start_stamp().at;
        for id in self.io.flows.ending_here().map(|(&id, _)| id).collect::<Vec<_>>() {
            let flow = self.io.flows.open(id);
            let is_old = |held: &&Held| held.stamp.at < started_at;
            let parts: Ranges = flow.among(&parts_in(flow)).filter(is_old).map(|held| held.seq).collect();
            self.drop_for_resending(id, &parts);
        }
    }

    /// The entries of an old disk are about to go, and with them the proof that these tasks were served ahead of one that
    /// may have run. With no room to note that, they need their issuer's word.
    pub fn note_served_ahead(&mut self) {
        let tasks = self.books.ledgers.iter().filter(|(id, _)| id.class == Class::Task);
        let ahead = tasks.filter_map(|(&id, ledger)| {
            Some((id, ledger.queued.intersection(&(0..ledger.may_have_run()?.last()?).into())))
        });
        for (id, pieces) in ahead.collect::<Vec<_>>() {
            if let Ok(permit) = self.permit_to_amend(id, pieces.iter().len()) {
                self.note_may_have_run(&permit, id, &pieces.intersection(&self.served_in(id)));
            }
        }
    }

    /// Entries that were made for watchers before the loss showed are no reason to doubt what is newer than it.
    /// Nor is one whose body is gone, which could never be settled. Its next copy is judged afresh.
    pub fn unqueue_since_loss(&mut self) {
        for id in Vec::from_iter(self.books.ledgers.iter().map(|(&id, _)| id)) {
            let queued = std::mem::take(&mut self.ledger_mut(id).queued);
            let whole = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.whole_messages(&queued));
            let older = whole.filter(|held| self.may_predate_loss(held.stamp, held.retried.earlier_s()));
            self.ledger_mut(id).queued = older.map(Held::onward).collect();
        }
    }

    /// Whether what may predate the loss would be shown to be newer, had its `stamp` come promptly.
    pub fn is_doubted_for_slowness(&self, stamp: Stamp, earlier_s: u32) -> bool {
        self.books.lost_at().is_some_and(|lost_at| {
            let (loss, message) = self.io.clock.ages_together(lost_at, stamp);
            let message = message.plus(u64::from(earlier_s) * 1000);
            let if_prompt = Age { most: message.least.saturating_add(PROMPT_MS), ..message };
            !loss.is_surely_older_than(message) && loss.is_surely_older_than(if_prompt)
        })
    }

    pub fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32) -> bool {
        self.books.may_predate_loss(stamp, earlier_s, self.io.clock)
    }
}
