//! Rebuilding the inbox from its notes.

use embermesh_bundle::{Class, Ranges};

use super::Destination;
use super::Ledger;
use super::named::Call;
use super::serve::by_flow;
use crate::core::flows_to;
use crate::flow::{Held, Proof};
use crate::log::Kind;
use crate::notes::Note;
use crate::tally::Tally;
use crate::vault::{NoteSlot, Permit};

impl Destination<'_> {
    /// Takes a note from the disk if it is the inbox's, and otherwise gives it back.
    pub fn recover_note(&mut self, note: Note, slot: NoteSlot) -> Option<(Note, NoteSlot)> {
        match note {
            Note::Enrolment { lost_at, .. } => {
                self.inbox.lost_at = lost_at.into_iter().chain(self.inbox.lost_at).max_by_key(|stamp| stamp.at);
                self.inbox.enrolment_slot = slot;
            }
            Note::Grace(_) => self.io.vault.erase(slot),
            Note::Lacked { flow, pieces } => self
                .inbox
                .lacks
                .insert(flow, (pieces, slot))
                .into_iter()
                .for_each(|(_, other)| self.io.vault.erase(other)),
            Note::Listed(listings) => self.recover_listed(listings, slot),
            Note::Ledger { flow, tally, touched } => self.recover_ledger(flow, Ledger::new(tally, touched, slot)),
            Note::ThinnedLedger { flow, tally, touched, forgotten } => {
                self.recover_ledger(flow, Ledger::new(Tally { forgotten, ..tally }, touched, slot))
            }
            Note::Issuer(issuer) => self.inbox.issuers.recover(issuer, slot),
            Note::Moved(flow) => self.inbox.issuers.recover_move(flow, slot, self.io.vault),
            Note::InboxMarks(marks) => self.inbox.log.recover_marks(marks, slot, self.io.vault),
            Note::InboxRun { index, run } => self.inbox.log.recover_batch(index, run, slot),
            Note::LogOwner { log: Kind::Inbox, owner } => self.inbox.log.ownership.recover(owner, slot, self.io.vault),
            Note::ForgottenStarts { log: Kind::Inbox, count } => {
                self.inbox.log.recover_forgotten(count, slot, self.io.vault)
            }
            Note::LogHistory { log: Kind::Inbox, history } => {
                self.inbox.log.watchers.recover(history, slot, self.io.vault)
            }
            Note::Pack(pack) => self.inbox.ledgers.shelve(pack, slot),
            Note::OutOfTurn(entries) => self.inbox.ahead.recover(entries, slot, self.io.vault),
            Note::KeepsRecord => self.inbox.keeper.recover(slot, self.io.vault),
            Note::Named { revision, flow, pieces, are_skipped } => {
                self.inbox.named.recover(revision, flow, Call { pieces, are_skipped, slot })
            }
            Note::Served(index) => self.inbox.served.recover(index, slot, self.io.vault),
            Note::MayHaveRun { flow, pieces } => self.recover_may_have_run(flow, &pieces, slot),
            note => return Some((note, slot)),
        }
        None
    }

    pub fn finish_recovery(&mut self) {
        self.inbox.log.finish_recovery(self.io.vault);
        for id in self.io.flows.range(flows_to(self.io.me)).map(|(&id, _)| id).collect::<Vec<_>>() {
            self.ledger_mut(id);
        }
        self.recover_readers();
        self.inbox.recover_erased();
        let entries =
            self.inbox.log.unacknowledged().map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)));
        for (id, pieces) in entries.collect::<Vec<_>>() {
            self.ledger_mut(id).queued.insert(pieces);
        }
        for (id, ledger) in self.inbox.ledgers.iter_mut() {
            ledger.untold = ledger.queued.intersection(&ledger.tally.expired.union(&ledger.tally.in_doubt));
            ledger.queued.subtract(&ledger.tally.arrived());
            if let Some(flow) = self.io.flows.get_mut(id) {
                flow.discard(&ledger.tally.closed(), Proof::Ledger(&ledger.tally), self.io.vault);
                flow.destination.in_doubt = ledger.tally.in_doubt.intersection(flow.held());
            }
        }
        self.recover_lacked();
        self.recover_questions();
    }

    /// The disk is empty, or some notes are gone. Entries may be among them, and the order of issuers' starts is forgotten.
    /// So no task keeps its entry: each is in doubt, and takes its turn afresh.
    pub fn recover_from_loss(&mut self, permit: &Permit) {
        self.note_loss(permit);
        for (id, pieces) in by_flow(self.entries_before(u64::MAX).filter(|(id, _)| id.class == Class::Task)) {
            self.withdraw(id, pieces);
            // That they had entries does not show that they never ran.
            self.ledger_mut(id).withdrawn = Ranges::default();
        }
    }

    /// A source may have asked about what the application has in hand, and asks ever more rarely. So it is told
    /// unasked of whatever may be stale, which after a start is every task.
    fn recover_questions(&mut self) {
        for (id, pieces) in self.entries_before(self.inbox.served.end()).collect::<Vec<_>>() {
            let Some(flow) = self.io.flows.get(&id) else { continue };
            let may_be_asked = |held: &&Held| !held.is_in_time(id.class, self.io.clock);
            let asked: Ranges = flow.whole_messages(&pieces.into()).filter(may_be_asked).map(Held::onward).collect();
            self.ledger_mut(id).untold.add(&asked);
        }
    }
}
