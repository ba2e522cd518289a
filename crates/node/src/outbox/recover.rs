//! Rebuilding the outbox from its notes.

use embermesh_api::Warning;
use embermesh_vault::{NoteSlot, note_kinds};
use embermesh_wire::control::in_log_order;

use super::Outbox;
use super::devices::Tasked;
use super::fate::{Awaited, AwaitedOnErrand};
use super::fates::{DoubtedNote, Ended, Fold, Unsent, WarnedNote};
use super::holds::{HoldNote, MemberNote, ToldStartsNote};
use super::holdups::HeldUpNote;
use super::identity::refill::DamagedNote;
use super::lineage::{LineageNote, UnbrokenNote};
use super::reports::{OutdatedNote, PackedReportsNote, ReportMarksNote, ReportsNote, UnreadSinceNote};
use super::retries::Guessed;
use super::unused::Unused;
use crate::io::Io;
use crate::keys::KeyBatch;

note_kinds! {
    /// The outbox's notes.
    pub enum OutboxNote {
        Lineage(LineageNote),
        Unbroken(UnbrokenNote),
        Unsent(Unsent),
        Ended(Ended),
        Unused(Unused),
        Damaged(DamagedNote),
        GuessedRetries(Guessed),
        Tasked(Tasked),
        Hold(HoldNote),
        HeldMember(MemberNote),
        ToldStarts(ToldStartsNote),
        HeldUp(HeldUpNote),
        Keys(KeyBatch),
        Awaited(Awaited),
        AwaitedOnErrand(AwaitedOnErrand),
        Fold(Fold),
        PackedReports(PackedReportsNote),
        ReportMarks(ReportMarksNote),
        Reports(ReportsNote),
        Outdated(OutdatedNote),
        UnreadSince(UnreadSinceNote),
        Warned(WarnedNote),
        Doubted(DoubtedNote),
    }
}

impl Outbox {
    pub(super) fn recover_note(&mut self, note: OutboxNote, slot: NoteSlot, io: &mut Io) {
        match note {
            OutboxNote::Lineage(LineageNote(starts)) => self.lineage.recover(starts, slot),
            OutboxNote::Unbroken(UnbrokenNote(starts)) => self.lineage.recover_unbroken(starts, slot, io.vault),
            OutboxNote::Unsent(unsent) => self.fates.recover_unsent(unsent, slot, io.vault),
            OutboxNote::Ended(ended) => {
                self.devices.handle_receipts(ended.flow, &ended.tally().delivered, io.vault);
                self.fates.remember(ended.flow, &ended.tally());
                self.fates.ended.recover(ended, slot, io.vault);
            }
            OutboxNote::Unused(unused) => self.unused.recover(unused, slot, io.vault),
            OutboxNote::GuessedRetries(guessed) => self.recover_guessed_retries(guessed, slot, io),
            OutboxNote::Damaged(DamagedNote) => self.has_noted_damage = true,
            OutboxNote::Tasked(tasked) => self.devices.recover(tasked, slot, io.vault),
            OutboxNote::Hold(note) => self.holds.recover_task(note, slot, io.vault),
            OutboxNote::HeldMember(note) => self.holds.recover_member(note, slot, io.vault),
            OutboxNote::ToldStarts(_) => io.vault.erase(slot),
            OutboxNote::HeldUp(HeldUpNote { device, holdup }) => self.holdups.recover_holdup(device, holdup, slot, io),
            OutboxNote::Keys(batch) => self.keys.recover(&batch, slot),
            OutboxNote::Awaited(awaited) => {
                self.inquiries.inquire_by(awaited.id.flow, io.now());
                self.fates.recover_awaited(awaited, slot);
            }
            OutboxNote::AwaitedOnErrand(AwaitedOnErrand(awaited, errand)) => {
                self.recover_note(OutboxNote::Awaited(Awaited { errand: Some(errand), ..awaited }), slot, io)
            }
            OutboxNote::Fold(fold) => {
                let flow = self.fates.folds.push(fold, slot);
                self.inquiries.inquire_by(flow, io.now());
            }
            OutboxNote::PackedReports(PackedReportsNote(packed)) => {
                let (indexes, reports): (Vec<u64>, _) = in_log_order(&packed).into_iter().unzip();
                self.reports.log.recover_batch(indexes.first().copied().unwrap_or(0), reports, slot);
            }
            OutboxNote::ReportMarks(ReportMarksNote(marks)) => self.reports.log.recover_marks(marks, slot, io.vault),
            OutboxNote::Reports(ReportsNote { index, reports }) => self.reports.log.recover_batch(index, reports, slot),
            OutboxNote::Outdated(OutdatedNote(starts)) => self.reports.recover_outdated(starts, slot, io.vault),
            OutboxNote::UnreadSince(UnreadSinceNote(at)) => self.reports.recover_unread_since(at, slot, io.vault),
            OutboxNote::Warned(WarnedNote { flow, pieces }) => {
                self.fates.warnings.recover(flow, Warning::Overdue, &pieces, slot, io)
            }
            OutboxNote::Doubted(DoubtedNote { flow, pieces }) => {
                self.fates.warnings.recover(flow, Warning::InDoubt, &pieces, slot, io)
            }
        }
    }

    pub(super) fn note_damage(&mut self, io: &mut Io) {
        if !self.has_noted_damage
            && io.vault.store().damaged_records() > 0
            && let Ok(permit) = io.vault.permit_to_note(0)
        {
            self.has_noted_damage = true;
            io.vault.write_note(&permit, &DamagedNote);
            io.vault.sync();
        }
    }

    pub(super) fn finish_recovery(&mut self, io: &mut Io) {
        self.fates.fold_awaited(io);
        self.reports.finish_recovery(io);
        self.reports.log.last_served_in().into_iter().for_each(|start| self.lineage.follow(start));
        if io.vault.store().damaged_records() > 0 {
            // Damage may have taken a task and its outline together.
            self.lineage.handle_old_disk(&[], io.vault);
            self.note_damage(io);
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
