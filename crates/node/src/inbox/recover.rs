//! Rebuilding the inbox from its notes.

use embermesh_bundle::{Class, FlowId, Ranges};
use embermesh_vault::{NoteSlot, Permit, note_kinds};
use embermesh_wire::Tally;

use super::books::EnrolmentNote;
use super::books::ahead::OutOfTurn;
use super::books::entry::{InboxMarksNote, InboxRunNote, by_flow};
use super::books::fresh::FreshFilesNote;
use super::books::handed_files::HandedFilesNote;
use super::books::issuers::{Issuer, MovedNote};
use super::books::ledger::{Ledger, LedgerNote, MayHaveRunNote, TaskLedgerNote, ThinnedLedgerNote};
use super::books::ledgers::Pack;
use super::books::milestone::MilestoneNote;
use super::books::record::KeepsRecordNote;
use super::books::served::{AlertsServedNote, ServedNote};
use super::border::Destination;
use super::clerk::lacks::LackedNote;
use super::desk::named::NamedNote;
use super::turns::called_off::CalledOffNote;
use super::turns::errands::ErrandNote;
use super::turns::listed::ListedNote;
use super::turns::spent::SpentNote;
use crate::flow::{Held, Proof};
use crate::log::LogNote;

note_kinds! {
    /// The inbox's notes.
    pub enum InboxNote {
        Enrolment(EnrolmentNote),
        Lacked(LackedNote),
        Listed(ListedNote),
        Ledger(LedgerNote),
        ThinnedLedger(ThinnedLedgerNote),
        TaskLedger(TaskLedgerNote),
        Issuer(Issuer),
        Moved(MovedNote),
        InboxMarks(InboxMarksNote),
        InboxRun(InboxRunNote),
        Pack(Pack),
        OutOfTurn(OutOfTurn),
        KeepsRecord(KeepsRecordNote),
        Named(NamedNote),
        Served(ServedNote),
        AlertsServed(AlertsServedNote),
        MayHaveRun(MayHaveRunNote),
        Milestone(MilestoneNote),
        Errand(ErrandNote),
        Spent(SpentNote),
        CalledOff(CalledOffNote),
        FreshFiles(FreshFilesNote),
        HandedFiles(HandedFilesNote),
    }
}

impl Destination<'_> {
    fn recover_ledger(&mut self, id: FlowId, ledger: Ledger) {
        if let Some(other) = self.clerk.books.ledgers.replace(id, ledger) {
            let (ledger, vault) = self.clerk.ledger_and_vault(id);
            ledger.recover_beside(other, vault);
        }
    }

    fn recover_thinned(&mut self, note: ThinnedLedgerNote, task_ids: Ranges, slot: NoteSlot) {
        let ThinnedLedgerNote { ledger: LedgerNote { flow, tally, touched }, forgotten } = note;
        let mut ledger = Ledger::new(Tally { forgotten, ..tally }, touched, slot);
        ledger.task_ids = task_ids;
        self.recover_ledger(flow, ledger);
    }

    fn recover_may_have_run(&mut self, id: FlowId, pieces: &Ranges, slot: NoteSlot) {
        let (ledger, vault) = self.clerk.ledger_and_vault(id);
        ledger.recover_may_have_run(pieces, slot, vault);
    }

    pub fn recover_note(&mut self, note: InboxNote, slot: NoteSlot) {
        let (books, vault) = (&mut *self.clerk.books, &mut *self.clerk.io.vault);
        match note {
            InboxNote::Enrolment(note) => books.recover_enrolment(note, slot),
            InboxNote::Lacked(LackedNote { flow, pieces }) => {
                books.lacks.insert(flow, (pieces, slot)).into_iter().for_each(|(_, other)| vault.erase(other))
            }
            InboxNote::Listed(ListedNote(listings)) => {
                self.turns.listings.recover_listed(&mut self.clerk, listings, slot)
            }
            InboxNote::Ledger(LedgerNote { flow, tally, touched }) => {
                self.recover_ledger(flow, Ledger::new(tally, touched, slot))
            }
            InboxNote::ThinnedLedger(note) => self.recover_thinned(note, Ranges::default(), slot),
            InboxNote::TaskLedger(TaskLedgerNote { ledger, task_ids }) => self.recover_thinned(ledger, task_ids, slot),
            InboxNote::Issuer(issuer) => books.issuers.recover(issuer, slot),
            InboxNote::Moved(MovedNote(flow)) => books.issuers.recover_move(flow, slot, vault),
            InboxNote::InboxMarks(InboxMarksNote(marks)) => books.log.recover_marks(marks, slot, vault),
            InboxNote::InboxRun(InboxRunNote { index, run }) => books.log.recover_batch(index, run, slot),
            InboxNote::Errand(note) => self.turns.errands.insert(note, slot, vault),
            InboxNote::Spent(note) => self.turns.errands.spent.recover(note, slot, vault),
            InboxNote::CalledOff(note) => self.turns.called_off.insert(note, slot, vault),
            InboxNote::FreshFiles(note) => books.fresh_files.recover(note, slot, vault),
            InboxNote::HandedFiles(note) => books.handed_files.recover(note, slot, vault),
            InboxNote::Milestone(note) => {
                let (ledger, vault) = self.clerk.ledger_and_vault(note.flow);
                ledger.set_milestone(note, slot, vault)
            }
            InboxNote::Pack(pack) => books.ledgers.shelve(pack, slot),
            InboxNote::OutOfTurn(entries) => books.ahead.recover(entries, slot, vault),
            InboxNote::KeepsRecord(KeepsRecordNote) => books.keeper.recover(slot, vault),
            InboxNote::Named(note) => self.desk.recover_named(note, slot),
            InboxNote::Served(ServedNote(index)) => books.served.recover(index, slot, vault),
            InboxNote::AlertsServed(AlertsServedNote(end)) => books.served.recover_alerts(end, slot, vault),
            InboxNote::MayHaveRun(MayHaveRunNote { flow, pieces }) => self.recover_may_have_run(flow, &pieces, slot),
        }
    }

    pub fn recover_log_note(&mut self, note: LogNote, slot: NoteSlot) {
        self.clerk.books.log.recover_note(note, slot, self.clerk.io.vault);
    }

    pub fn finish_recovery(&mut self) {
        self.clerk.books.log.finish_recovery(self.clerk.io.vault);
        for id in self.clerk.io.flows.ending_here().map(|(&id, _)| id).collect::<Vec<_>>() {
            self.clerk.ledger_mut(id);
        }
        self.recover_readers();
        self.clerk.books.recover_erased();
        let entries = self.clerk.books.log.unacknowledged().map(|(stored, items)| stored.batch.slice(items));
        for run in entries.collect::<Vec<_>>() {
            self.clerk.ledger_mut(run.flow).note_entries(run);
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
        self.recover_unchecked();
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

    /// A position that fits a backup shows nothing, since it may be as old, or its reader may have been served with no prelude.
    pub fn recover_from_backup(&mut self, permit: &Permit) {
        // With no room for this, the owner's position has it done again.
        if self.desk.doubt_every_entry(&mut self.clerk, permit).is_err() {
            self.clerk.note_loss(permit);
        }
        self.clerk.books.log.disown_positions(permit, self.clerk.io.vault);
    }

    /// A source may have asked about what the application has in hand, and asks ever more rarely. So it is told
    /// unasked of whatever may be stale, which after a start is every task.
    fn recover_questions(&mut self) {
        for (id, pieces) in self.clerk.served_entries().collect::<Vec<_>>() {
            let Some(flow) = self.clerk.io.flows.get(&id) else { continue };
            let may_be_asked = |held: &&Held| !held.is_in_time(id.class, self.clerk.io.clock);
            let asked: Ranges = flow.whole_messages(&pieces.into()).filter(may_be_asked).map(Held::onward).collect();
            self.clerk.ledger_mut(id).untold.add(&asked);
        }
    }

    /// Sets aside what was kept for watchers, before the rest of the inbox is recovered.
    fn recover_readers(&mut self) {
        let log = &self.clerk.books.log;
        self.clerk.books.served.finish_recovery(log.end(), log.revision(), log.awaits_its_reader());
        self.clerk.books.served.settle(self.clerk.io.vault);
        self.clerk.books.ahead.finish_recovery(log.end(), self.clerk.io.vault);
        let entries = log.items_from(0).map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)));
        for (id, pieces) in entries.collect::<Vec<_>>() {
            let closed = self.clerk.ledger_mut(id).tally.closed().intersection(&pieces.into());
            self.desk.retain_for_watchers(&mut self.clerk, id, &closed);
        }
        for (id, flow) in self.clerk.io.flows.ending_here() {
            let doubted =
                self.clerk.books.ledgers.get(id).map(|ledger| ledger.tally.in_doubt.intersection(flow.held()));
            self.clerk.books.doubts.add(*id, &doubted.unwrap_or_default());
        }
    }
}
