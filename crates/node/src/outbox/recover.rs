//! Rebuilding the outbox from its notes.

use std::time::Duration;

use embermesh_wire::control::in_log_order;

use super::Source;
use crate::notes::Note;
use crate::vault::NoteSlot;

impl Source<'_> {
    /// Takes a note from the disk if it is the outbox's, and otherwise gives it back.
    pub fn recover_note(&mut self, note: Note, slot: NoteSlot) -> Option<(Note, NoteSlot)> {
        match note {
            Note::Lineage(starts) => self.outbox.lineage.recover(starts, slot),
            Note::Unbroken(starts) => self.outbox.lineage.recover_unbroken(starts, slot, self.io.vault),
            Note::Unsent(unsent) => {
                self.outbox.remembered.entry(unsent.flow).or_default().expired.add(&unsent.pieces);
                self.outbox.unsent.recover(unsent, slot, self.io.vault);
            }
            Note::Ended(ended) => {
                self.remember(ended.flow, &ended.tally());
                self.outbox.ended.recover(ended, slot, self.io.vault);
            }
            Note::Unused(unused) => self.outbox.unused.recover(unused, slot, self.io.vault),
            Note::GuessedRetries(guessed) => self.recover_guessed_retries(guessed, slot),
            Note::Tasked(tasked) => self.outbox.devices.recover(tasked, slot, self.io.vault),
            Note::HeldUp { device, holdup } => self.recover_holdup(device, holdup, slot),
            Note::Keys(batch) => self.outbox.keys.recover(&batch, slot),
            Note::Awaited(awaited) => {
                self.inquire_within(awaited.id.flow, Duration::ZERO);
                self.outbox.awaited.insert(awaited.id, (awaited, slot));
            }
            Note::Fold(fold) => {
                let flow = self.outbox.folds.push(fold, slot);
                self.inquire_within(flow, Duration::ZERO);
            }
            Note::PackedReports(packed) => {
                let (indexes, reports): (Vec<u64>, _) = in_log_order(&packed).into_iter().unzip();
                self.outbox.reports.recover_batch(indexes.first().copied().unwrap_or(0), reports, slot);
            }
            Note::ReportMarks(marks) => self.outbox.reports.recover_marks(marks, slot, self.io.vault),
            Note::Reports { index, reports } => self.outbox.reports.recover_batch(index, reports, slot),
            Note::LogOwner { owner, .. } => self.outbox.reports.ownership.recover(owner, slot, self.io.vault),
            Note::ForgottenStarts { count, .. } => self.outbox.reports.recover_forgotten(count, slot, self.io.vault),
            Note::LogHistory { history, .. } => self.outbox.reports.watchers.recover(history, slot, self.io.vault),
            Note::Outdated(mut epochs) => {
                epochs.append(&mut self.outbox.outdated.0);
                self.io.vault.erase(std::mem::replace(&mut self.outbox.outdated, (epochs, slot)).1);
            }
            // Only damage leaves two, and then either may be out of date.
            Note::UnreadSince(_) if self.io.vault.store().damaged_records() > 0 => self.io.vault.erase(slot),
            Note::UnreadSince(at) => self.outbox.unread_since = Some((at, slot)),
            Note::Warned { flow, pieces } => self.recover_warned(flow, &pieces, slot),
            Note::Doubted { flow, pieces } => {
                let (known, kept) = self.outbox.doubted.entry(flow).or_default();
                known.add(&pieces);
                self.io.vault.erase(std::mem::replace(kept, slot));
            }
            note => return Some((note, slot)),
        }
        None
    }

    pub fn finish_recovery(&mut self) {
        self.fold_awaited();
        self.outbox.reports.drop_replaced(self.io.vault);
        self.outbox.reports.finish_recovery(self.io.vault);
        self.outbox.reports.pack(0, self.io.vault);
        self.outbox.reports.last_served_in().into_iter().for_each(|start| self.outbox.lineage.follow(start));
        if self.outbox.reports.awaits_its_reader() && self.outbox.unread_since.is_none() && self.io.vault.can_note(1024)
        {
            let at = self.io.clock.start_stamp().at;
            self.outbox.unread_since = Some((at, self.io.vault.write(&Note::UnreadSince(at))));
        }
        if self.outbox.reports.unread() > 0 {
            self.outbox.safekeeping.handle_unread(self.io.clock.now());
        }
        if self.io.vault.store().damaged_records() > 0 {
            // Damage may have taken a task and its outline together.
            self.outbox.lineage.handle_old_disk(&[], self.io.vault);
        }
        self.outbox.remember_reported_outcomes();
        self.mark_outdated();
        self.forget_warnings();
        self.recover_uploaded();
    }
}
