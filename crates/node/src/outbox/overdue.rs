//! What a source may truthfully say when a lifetime ends with no word from the destination.
//!
//! A missing receipt proves nothing. So the source says only `overdue`, and asks the destination, which alone can make
//! `expired` true by promising never to deliver. The exception is a message of which no copy has left.

use std::time::Duration;

use embermesh_api::{Outcome, Report, Warning};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges};
use embermesh_vault::{NoRoom, Origin};
use embermesh_wire::{Errand, Tally};

use super::CONCLUDED;
use super::Reporter;
use super::fate::{AWAITED_BYTES, Awaited, Happening, Told};
use super::reports::PER_BATCH;
use crate::flow::{Held, Proof};
use crate::log::MARKS_BYTES;

/// A receipt that is only just late needs no question.
const ASK_AFTER: Duration = Duration::from_secs(2);

impl Reporter<'_> {
    /// The lifetimes of `pieces` are over by the best guess, though perhaps not by the lower bound. Returns false
    /// if that guess is too young to act on, or there is no room.
    pub fn raise_overdue(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let Some(flow) = self.io.flows.get(&id) else { return true };
        let unreported = pieces.without(flow.source.warned(Warning::Overdue));
        if !unreported.is_empty() && !self.io.clock.guess_stands() {
            return false;
        }
        let (warned, finished) = self.for_each_batch(id, &unreported, |core, batch| core.warn_of(id, batch));
        if !warned.is_empty() {
            let flow = self.io.flow_mut(id);
            flow.source.warn(Warning::Overdue, &warned, flow.holdings.kept());
            self.fates.warnings.save(id, Warning::Overdue, &mut self.io);
        }
        finished.is_ok()
    }

    /// The lifetimes of `pieces` are surely over.
    pub fn expire_own(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        let mut never_left = self.never_left(id, pieces);
        if !never_left.is_empty() && self.fates.unsent.note(id, &never_left, self.io.clock, self.io.vault).is_err() {
            never_left = Ranges::default();
        }
        self.end_each(id, &never_left, |reporter, batch| reporter.expire_at_source(id, batch, pieces))?;
        self.end_each(id, &pieces.without(&never_left), |reporter, batch| reporter.await_outcomes(id, batch))?;
        if let Some(flow) = self.io.flows.get_mut(&id) {
            flow.release(pieces, Proof::Expiry(self.io.clock), self.io.vault);
        }
        Ok(())
    }

    /// Warns of messages of which a copy may have left, and notes that their destination is to be asked.
    fn await_outcomes(&mut self, id: FlowId, firsts: &[Held]) -> Result<(), NoRoom> {
        let permit = self.io.vault.permit_to_settle(firsts.len() * AWAITED_BYTES)?;
        self.warn_of(id, firsts)?;
        for held in firsts {
            let told = match held.origin {
                Origin::Received if self.io.is_surely_ending(id.class, held) => Told::Unknown,
                Origin::Received | Origin::Quarantined => Told::Hearsay,
                Origin::Accepted | Origin::AcceptedWithReceipt | Origin::Adopted => Told::Overdue,
            };
            self.note_awaited(&permit, id, held, told, ASK_AFTER);
        }
        Ok(())
    }

    /// A message that was cancelled with no answer, or given up in doubt, is `overdue` when its lifetime would have ended.
    /// What has no room is left for the flow's next review.
    pub(super) fn warn_of_cancelled(&mut self, id: FlowId) {
        let clock = self.io.clock;
        let is_due = |one: &&Awaited| {
            one.told.is_owed_a_warning()
                && (clock.guess_stands() || !clock.is_unsure_of(one.stamp))
                && clock.until_overdue_ms(one.stamp, one.lifetime_ms) == 0
        };
        let due: Vec<Awaited> = self.fates.awaited_in(id).filter(is_due).cloned().collect();
        for batch in due.chunks(PER_BATCH / 4) {
            let Ok(permit) = self.io.vault.permit_to_note(batch.len() * AWAITED_BYTES) else { return };
            let reports = batch.iter().flat_map(|one| {
                // No answer will follow this warning, so the last one is repeated.
                let outcome = (one.told == Told::GivenUp).then_some(Outcome::InDoubt);
                [Outcome::Overdue].into_iter().chain(outcome).map(|outcome| Report::new(one.id, outcome))
            });
            if self.report(reports.collect()).is_err() {
                return;
            }
            for one in batch {
                match one.told.after(Happening::Warned) {
                    Some(told) => self.save_awaited(&permit, Awaited { told, ..one.clone() }),
                    None => self.retire(one.id, false),
                }
            }
        }
    }

    /// The whole messages among `pieces` of which no copy has left. Only this start can vouch for that, since an
    /// old disk would not know. Nor can it vouch for an errand that an earlier start may have sent.
    fn never_left(&mut self, id: FlowId, pieces: &Ranges) -> Ranges {
        let Some(flow) = self.io.flows.get(&id).filter(|_| id.epoch == self.io.epoch) else { return Ranges::default() };
        let firsts = Vec::from_iter(flow.whole_messages(&pieces.intersection(flow.relay.sole_copy())).copied());
        let is_new = |first: &&Held| match self.shared_errand(id, first) {
            Some(Errand::Key { is_order, .. }) => is_order,
            Some(Errand::Booking { epoch, .. }) => epoch == id.epoch,
            None => true,
        };
        firsts.iter().filter(is_new).map(Held::onward).collect()
    }

    /// Reports `expired` for messages that never left, out of all the pieces that are `ending` with them.
    fn expire_at_source(&mut self, id: FlowId, firsts: &[Held], ending: &Ranges) -> Result<(), NoRoom> {
        let reports = firsts.iter().map(|held| Report::new(MessageId { flow: id, seq: held.seq }, Outcome::Expired));
        let permit = self.io.vault.permit_to_settle(firsts.len() * AWAITED_BYTES + MARKS_BYTES)?;
        self.report(reports.collect())?;
        self.fates.remember(id, &Tally { expired: firsts.iter().map(Held::onward).collect(), ..Tally::default() });
        // A later task lists these as its predecessors, so the device is told that they expired. It may be unable to
        // tell by itself when to stop waiting.
        let last_task = self.io.flows.get(&id).filter(|_| id.class == Class::Task);
        let last_task = last_task.and_then(|flow| flow.held().without(ending).last());
        for held in firsts.iter().filter(|held| Some(held.seq) < last_task) {
            self.note_awaited(&permit, id, held, Told::Expired, Duration::ZERO);
        }
        Ok(())
    }

    /// Raises `overdue` where it is news. A copy that has come back is of a message that was settled long ago, unless a
    /// disk has been lost since. Then nobody here can tell, so its warning is marked.
    fn warn_of(&mut self, id: FlowId, firsts: &[Held]) -> Result<(), NoRoom> {
        let overdue = self.io.flow_mut(id).source.warned(Warning::Overdue).clone();
        let was_lost =
            |held: &Held| id.epoch != self.io.epoch && self.inbox.may_predate_loss(held.stamp, self.io.clock);
        let may_be_open = |held: &&Held| held.origin != Origin::Received || was_lost(held);
        let news: Vec<&Held> = firsts.iter().filter(may_be_open).filter(|held| !overdue.contains(held.seq)).collect();
        if news.iter().any(|held| held.origin == Origin::Received) {
            self.reports.note_outdated_start(id.epoch, self.io.vault)?;
        }
        let reports = news.iter().map(|held| Report::new(MessageId { flow: id, seq: held.seq }, Outcome::Overdue));
        let reports = reports.collect();
        self.report(reports)
    }

    /// Calls `step` for the messages in `pieces`, and drops those that it has dealt with.
    ///
    /// They are dropped together, since each by itself would shift the rest of a long flow. In a tight store that
    /// makes room for more.
    fn end_each(
        &mut self,
        id: FlowId,
        pieces: &Ranges,
        mut step: impl FnMut(&mut Self, &[Held]) -> Result<(), NoRoom>,
    ) -> Result<(), NoRoom> {
        loop {
            let (done, finished) = self.for_each_batch(id, pieces, &mut step);
            if !done.is_empty() {
                self.io.flows.open(id).discard(&done, Proof::Concluded(CONCLUDED), self.io.vault);
                self.io.out.replan(id);
            }
            if finished.is_ok() || done.is_empty() {
                return finished;
            }
        }
    }

    /// Calls `step` with the first pieces of the messages in `pieces`, a batch at a time, until it fails. Returns the
    /// pieces for which it worked, and the failure.
    fn for_each_batch(
        &mut self,
        id: FlowId,
        pieces: &Ranges,
        mut step: impl FnMut(&mut Self, &[Held]) -> Result<(), NoRoom>,
    ) -> (Ranges, Result<(), NoRoom>) {
        let firsts =
            self.io.flows.get(&id).map(|flow| flow.among(pieces).filter(|held| held.is_first).copied().collect());
        let firsts: Vec<Held> = firsts.unwrap_or_default();
        let mut done = 0;
        let finished =
            firsts.chunks(PER_BATCH / 4).try_for_each(|batch| step(self, batch).map(|()| done += batch.len()));
        (firsts[..done].iter().map(Held::onward).collect(), finished)
    }
}
