//! A position shows nothing of the page that follows it, so a copy of the disk from before that page would call its
//! entries expired. An owner with no record therefore gets an empty page first, the *prelude*, whose position is from the
//! commit that marks the entries as served. Every copy of the disk then either has that mark, or shows as old.

use embermesh_api::{Entry, Position};
use embermesh_bundle::Class;
use embermesh_vault::NoRoom;

use super::Clerk;
use crate::inbox::books::served::SERVED_BYTES;

impl Clerk<'_> {
    /// Whether the owner's record would tell an old disk what it has served. One that an earlier start was shown may
    /// have been another program's.
    pub fn has_a_record(&self) -> bool {
        self.books.keeper.is_known() && self.books.recall.is_presented()
    }

    /// No entry from this index on may be served yet.
    pub fn servable_end(&self) -> u64 {
        let served = &self.books.served;
        if self.has_a_record() { served.allowed() } else { served.end().max(served.prelude.end) }
    }

    /// Has the next position stand for the entries before `page_end`, unless those of the last prelude are still to come.
    pub fn prepare_prelude(&mut self, page_end: u64) -> Option<()> {
        // A reader that does not wait may take an empty page for the end, and must not be left a page further behind each time.
        let page_end = if self.is_polled() { self.books.log.end() } else { page_end };
        let end = self.books.log.end().min(page_end);
        let is_in_this_commit = self.books.served.prelude.written == self.io.vault.ticket();
        if end <= self.servable_end() || (!is_in_this_commit && self.prelude_has_entries_from(self.books.served.end()))
        {
            return None;
        }
        let permit = self.io.vault.permit_to_free(0).ok()?;
        if self.books.served.allowed() < end {
            self.books.served.allow(page_end, self.io.vault).ok()?;
        }
        if !is_in_this_commit {
            self.books.log.revise(&permit, self.io.vault);
        }
        self.books.served.prelude.begin(end, self.books.log.revision(), self.io.vault.ticket());
        Some(())
    }

    /// Lets the alerts before `end` be served ahead of their turn, once this is synced. The next position stands for them.
    pub fn allow_alerts(&mut self, end: u64) -> Result<(), NoRoom> {
        let permit = self.io.vault.permit_to_free(SERVED_BYTES)?;
        self.books.served.allow_alerts(end, &permit, self.io.vault);
        self.books.log.revise(&permit, self.io.vault);
        self.books.served.prelude.revision = self.books.log.revision();
        Ok(())
    }

    /// Whether the owner must first store a newer position. One that has none gets readings at once, as a mere look does.
    pub fn needs_a_prelude(&self, items: &[(Entry, Position)]) -> bool {
        let recall = &self.books.recall;
        let is_current = recall.revision >= Some(self.books.served.prelude.revision);
        let is_guarded = |(entry, _): &(Entry, Position)| match entry {
            Entry::Message(message) => recall.has_a_position() || message.id.flow.class == Class::Task,
            Entry::Skipped(_) => false,
        };
        !is_current && !self.has_a_record() && !recall.ignores_preludes() && items.iter().any(is_guarded)
    }

    pub fn give_prelude(&mut self) -> Option<()> {
        self.books.recall.handle_prelude();
        self.hand_over(self.books.log.empty_page(), 0)
    }

    /// Has the disk say that no more was served than the pages held.
    pub fn take_back_prelude(&mut self) {
        self.books.served.prelude.is_given = false;
        self.books.settle_served(self.io.vault);
    }

    /// The owner is handed a page, which ends at `entries_end` if it has any entries.
    pub(super) fn advance_prelude(&mut self, entries_end: Option<u64>) {
        let is_spent = entries_end.is_some_and(|end| !(self.is_polled() && self.prelude_has_entries_from(end)));
        self.books.served.prelude.is_given = !is_spent;
    }

    fn prelude_has_entries_from(&self, first: u64) -> bool {
        let end = self.books.served.prelude.end;
        first < end && self.books.waiting().take_while(|&(index, ..)| index < end).any(|(index, ..)| index >= first)
    }

    /// A read with no position is a mere look, and no poll.
    fn is_polled(&self) -> bool {
        let waits = self.books.log.waiter.as_ref().is_some_and(|waiter| waiter.until > waiter.since);
        !waits && self.books.recall.has_a_position()
    }
}
