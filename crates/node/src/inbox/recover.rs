//! Rebuilding the inbox from its notes.

use embermesh_api::position::Kind;
use embermesh_bundle::{Class, FlowId, Ranges};
use embermesh_wire::Tally;

use super::books::EnrolmentNote;
use super::books::entry::by_flow;
use super::books::ledger::Ledger;
use super::border::Destination;
use super::desk::named::NamedNote;
use crate::flow::{Held, Proof, flows_to};
use crate::notes::Note;
use crate::vault::{NoteSlot, Permit};

impl Destination<'_> {
    fn recover_ledger(&mut self, id: FlowId, ledger: Ledger) {
        if let Some(other) = self.clerk.books.ledgers.replace(id, ledger) {
            let (ledger, vault) = self.clerk.ledger_and_vault(id);
            ledger.recover_beside(other, vault);
        }
    }

    fn recover_may_have_run(&mut self, id: FlowId, pieces: &Ranges, slot: NoteSlot) {
        let (ledger, vault) = self.clerk.ledger_and_vault(id);
        ledger.recover_may_have_run(pieces, slot, vault);
    }

    /// Takes a note from the disk if it is the inbox's, and otherwise gives it back.
    pub fn recover_note(&mut self, note: Note, slot: NoteSlot) -> Option<(Note, NoteSlot)> {
        match note {
            Note::Enrolment { version, lost_at } => {
                self.clerk.books.recover_enrolment(EnrolmentNote { version, lost_at }, slot)
            }
            Note::Grace(_) => self.clerk.io.vault.erase(slot),
            Note::Lacked { flow, pieces } => self
                .clerk
                .books
                .lacks
                .insert(flow, (pieces, slot))
                .into_iter()
                .for_each(|(_, other)| self.clerk.io.vault.erase(other)),
            Note::Listed(listings) => self.turns.listings.recover_listed(&mut self.clerk, listings, slot),
            Note::Ledger { flow, tally, touched } => self.recover_ledger(flow, Ledger::new(tally, touched, slot)),
            Note::ThinnedLedger { flow, tally, touched, forgotten } => {
                self.recover_ledger(flow, Ledger::new(Tally { forgotten, ..tally }, touched, slot))
            }
            Note::Issuer(issuer) => self.clerk.books.issuers.recover(issuer, slot),
            Note::Moved(flow) => self.clerk.books.issuers.recover_move(flow, slot, self.clerk.io.vault),
            Note::InboxMarks(marks) => self.clerk.books.log.recover_marks(marks, slot, self.clerk.io.vault),
            Note::InboxRun { index, run } => self.clerk.books.log.recover_batch(index, run, slot),
            Note::LogOwner { log: Kind::Inbox, owner } => {
                self.clerk.books.log.ownership.recover(owner, slot, self.clerk.io.vault)
            }
            Note::ForgottenStarts { log: Kind::Inbox, count } => {
                self.clerk.books.log.recover_forgotten(count, slot, self.clerk.io.vault)
            }
            Note::LogHistory { log: Kind::Inbox, history } => {
                self.clerk.books.log.watchers.recover(history, slot, self.clerk.io.vault)
            }
            Note::Pack(pack) => self.clerk.books.ledgers.shelve(pack, slot),
            Note::OutOfTurn(entries) => self.clerk.books.ahead.recover(entries, slot, self.clerk.io.vault),
            Note::KeepsRecord => self.clerk.books.keeper.recover(slot, self.clerk.io.vault),
            Note::Named { revision, flow, pieces, are_skipped } => {
                self.desk.recover_named(NamedNote { revision, flow, pieces, are_skipped }, slot)
            }
            Note::Served(index) => self.clerk.books.served.recover(index, slot, self.clerk.io.vault),
            Note::MayHaveRun { flow, pieces } => self.recover_may_have_run(flow, &pieces, slot),
            note => return Some((note, slot)),
        }
        None
    }

    pub fn finish_recovery(&mut self) {
        self.clerk.books.log.finish_recovery(self.clerk.io.vault);
        for id in self.clerk.io.flows.range(flows_to(self.clerk.io.me)).map(|(&id, _)| id).collect::<Vec<_>>() {
            self.clerk.ledger_mut(id);
        }
        self.recover_readers();
        self.clerk.books.recover_erased();
        let entries = self
            .clerk
            .books
            .log
            .unacknowledged()
            .map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)));
        for (id, pieces) in entries.collect::<Vec<_>>() {
            self.clerk.ledger_mut(id).queued.insert(pieces);
        }
        for (id, ledger) in self.clerk.books.ledgers.iter_mut() {
            ledger.untold = ledger.queued.intersection(&ledger.tally.expired.union(&ledger.tally.in_doubt));
            ledger.queued.subtract(&ledger.tally.arrived());
            if let Some(flow) = self.clerk.io.flows.get_mut(id) {
                flow.discard(&ledger.tally.closed(), Proof::Ledger(&ledger.tally), self.clerk.io.vault);
                flow.destination.in_doubt = ledger.tally.in_doubt.intersection(flow.held());
            }
        }
        self.clerk.recover_lacked();
        self.recover_questions();
    }

    /// The disk is empty, or some notes are gone. Entries may be among them, and the order of issuers' starts is forgotten.
    /// So no task keeps its entry: each is in doubt, and takes its turn afresh.
    pub fn recover_from_loss(&mut self, permit: &Permit) {
        self.clerk.note_loss(permit);
        for (id, pieces) in by_flow(self.clerk.entries_before(u64::MAX).filter(|(id, _)| id.class == Class::Task)) {
            self.desk.withdraw(&mut self.clerk, id, pieces);
            // That they had entries does not show that they never ran.
            self.clerk.ledger_mut(id).withdrawn = Ranges::default();
        }
    }

    /// A source may have asked about what the application has in hand, and asks ever more rarely. So it is told
    /// unasked of whatever may be stale, which after a start is every task.
    fn recover_questions(&mut self) {
        for (id, pieces) in self.clerk.entries_before(self.clerk.books.served.end()).collect::<Vec<_>>() {
            let Some(flow) = self.clerk.io.flows.get(&id) else { continue };
            let may_be_asked = |held: &&Held| !held.is_in_time(id.class, self.clerk.io.clock);
            let asked: Ranges = flow.whole_messages(&pieces.into()).filter(may_be_asked).map(Held::onward).collect();
            self.clerk.ledger_mut(id).untold.add(&asked);
        }
    }

    /// Sets aside what was kept for watchers, before the rest of the inbox is recovered.
    fn recover_readers(&mut self) {
        let log = &self.clerk.books.log;
        self.clerk.books.served.finish_recovery(log.end(), log.awaits_its_reader());
        self.clerk.books.served.settle(self.clerk.io.vault);
        self.clerk.books.ahead.finish_recovery(log.end(), self.clerk.io.vault);
        let entries = log.items_from(0).map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)));
        for (id, pieces) in entries.collect::<Vec<_>>() {
            let closed = self.clerk.ledger_mut(id).tally.closed().intersection(&pieces.into());
            self.desk.retain_for_watchers(&mut self.clerk, id, &closed);
        }
        for (id, flow) in self.clerk.io.flows.range(flows_to(self.clerk.io.me)) {
            let doubted =
                self.clerk.books.ledgers.get(id).map(|ledger| ledger.tally.in_doubt.intersection(flow.held()));
            self.clerk.books.doubts.add(*id, &doubted.unwrap_or_default());
        }
    }
}
