//! Rebuilding the outbox from its notes.

use embermesh_wire::control::in_log_order;

use super::Outbox;
use crate::io::Io;
use crate::notes::Note;
use crate::vault::NoteSlot;

impl Outbox {
    /// Takes a note from the disk if it is the outbox's, and otherwise gives it back.
    pub(super) fn recover_note(&mut self, note: Note, slot: NoteSlot, io: &mut Io) -> Option<(Note, NoteSlot)> {
        match note {
            Note::Lineage(starts) => self.lineage.recover(starts, slot),
            Note::Unbroken(starts) => self.lineage.recover_unbroken(starts, slot, io.vault),
            Note::Unsent(unsent) => self.fates.recover_unsent(unsent, slot, io.vault),
            Note::Ended(ended) => {
                self.devices.handle_receipts(ended.flow, &ended.tally().delivered, io.vault);
                self.fates.remember(ended.flow, &ended.tally());
                self.fates.ended.recover(ended, slot, io.vault);
            }
            Note::Unused(unused) => self.unused.recover(unused, slot, io.vault),
            Note::GuessedRetries(guessed) => self.recover_guessed_retries(guessed, slot, io),
            Note::Tasked(tasked) => self.devices.recover(tasked, slot, io.vault),
            Note::HeldUp { device, holdup } => self.holdups.recover_holdup(device, holdup, slot, io),
            Note::Keys(batch) => self.keys.recover(&batch, slot),
            Note::Awaited(awaited) => {
                self.inquiries.inquire_by(awaited.id.flow, io.now());
                self.fates.recover_awaited(awaited, slot);
            }
            Note::Fold(fold) => {
                let flow = self.fates.folds.push(fold, slot);
                self.inquiries.inquire_by(flow, io.now());
            }
            Note::PackedReports(packed) => {
                let (indexes, reports): (Vec<u64>, _) = in_log_order(&packed).into_iter().unzip();
                self.reports.log.recover_batch(indexes.first().copied().unwrap_or(0), reports, slot);
            }
            Note::ReportMarks(marks) => self.reports.log.recover_marks(marks, slot, io.vault),
            Note::Reports { index, reports } => self.reports.log.recover_batch(index, reports, slot),
            Note::LogOwner { owner, .. } => self.reports.log.ownership.recover(owner, slot, io.vault),
            Note::ForgottenStarts { count, .. } => self.reports.log.recover_forgotten(count, slot, io.vault),
            Note::LogHistory { history, .. } => self.reports.log.watchers.recover(history, slot, io.vault),
            Note::Outdated(starts) => self.reports.recover_outdated(starts, slot, io.vault),
            Note::UnreadSince(at) => self.reports.recover_unread_since(at, slot, io.vault),
            Note::Warned { flow, pieces } => self.fates.warnings.recover_overdue(flow, &pieces, slot, io),
            Note::Doubted { flow, pieces } => self.fates.warnings.recover_in_doubt(flow, &pieces, slot, io),
            note => return Some((note, slot)),
        }
        None
    }

    pub(super) fn finish_recovery(&mut self, io: &mut Io) {
        self.fates.fold_awaited(io);
        self.reports.finish_recovery(io);
        self.reports.log.last_served_in().into_iter().for_each(|start| self.lineage.follow(start));
        if io.vault.store().damaged_records() > 0 {
            // Damage may have taken a task and its outline together.
            self.lineage.handle_old_disk(&[], io.vault);
        }
        self.reports
            .log
            .items_from(0)
            .flat_map(|(stored, _)| &stored.batch)
            .for_each(|report| self.fates.recover_report(report));
        self.reports.mark_outdated(&self.fates, &mut self.lineage, io);
        self.fates.warnings.forget_ended(io);
    }
}
