//! Reports of tasks that have outlived their issuer's disk.
//!
//! Their device's notice still comes back, but it speaks of pieces, and only a task's first piece is its id. So the issuer
//! asks the device to name the tasks. It need not know of its loss, since a restore can look like a restart.

use embermesh_api::{Outcome, Report, Warning};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges};
use embermesh_vault::NoRoom;
use embermesh_wire::control::Control;
use embermesh_wire::{MOST_RANGES, Tally};

use super::reports::PER_BATCH;
use super::{Outbox, Reporter};

/// More than an issuer may have open for one device.
const MOST_NAMED: usize = 1 << 14;

impl Outbox {
    /// For any device.
    pub fn awaited_tasks_of_all(&self) -> impl Iterator<Item = MessageId> {
        self.fates.awaited_samples().filter(|id| id.flow.class == Class::Task)
    }
}

impl Reporter<'_> {
    /// The question to ask if a tally has news of tasks that this disk does not know.
    pub(super) fn question_about_lost_tasks(&self, id: FlowId, tally: &Tally) -> Option<Control> {
        if !self.may_have_lost_tasks_of(id) {
            return None;
        }
        let heard_before = self.fates.remembered(id).map(Tally::closed).unwrap_or_default();
        let news = tally.closed().without(&tally.known_to_source()).without(&heard_before);
        let pieces = self.lost_among(id, &news).split_lowest(MOST_RANGES);
        (!pieces.is_empty()).then_some(Control::NameTasks { flow: id, pieces })
    }

    pub(super) fn knows_of_a_loss(&self) -> bool {
        self.inbox.lost_at().is_some() || self.reports.show_a_loss()
    }

    /// Takes in the device's answer. A task that has been retried or has come back meanwhile is reported like any other.
    pub fn report_lost_tasks(
        &mut self,
        id: FlowId,
        delivered: &Ranges,
        expired: &Ranges,
        in_doubt: &Ranges,
    ) -> Result<(), NoRoom> {
        if !self.may_have_lost_tasks_of(id) {
            return Ok(());
        }
        let report = |seq| {
            let outcome = if delivered.contains(seq) {
                Outcome::Delivered
            } else if expired.contains(seq) {
                Outcome::Expired
            } else {
                // The lost disk may have reported it expired.
                Outcome::MayBeOutdated(Warning::InDoubt)
            };
            Report::new(MessageId { flow: id, seq }, outcome)
        };
        let lost = self.lost_among(id, &delivered.union(expired).union(in_doubt));
        let reports: Vec<Report> = lost.iter().flatten().take(MOST_NAMED).map(report).collect();
        reports.chunks(PER_BATCH).try_for_each(|batch| self.report(batch.to_vec()))
    }

    fn may_have_lost_tasks_of(&self, id: FlowId) -> bool {
        id.class == Class::Task
            && id.epoch != self.io.epoch
            && self.io.is_reported(id)
            && (self.knows_of_a_loss() || !self.fates.ended.may_have_forgotten(id, self.io.vault))
    }

    /// Those of `pieces` that are neither open here nor reported.
    fn lost_among(&self, id: FlowId, pieces: &Ranges) -> Ranges {
        let awaited: Ranges = self.fates.awaited_in(id).map(|one| one.pieces()).collect();
        let held = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.among(pieces));
        let stored: Ranges = held.filter(|held| held.is_first).map(|first| first.onward()).collect();
        pieces.without(&awaited).without(&stored).without(&self.fates.ended.reported_in(id))
    }
}
