//! What a source may truthfully say when a lifetime ends with no word from the destination.
//!
//! A missing receipt proves nothing. So the source says only `overdue`, and asks the destination, which alone can make
//! `expired` true by promising never to deliver. The exception is a message of which no copy has left.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Wire};

use super::CONCLUDED;
use super::Source;
use super::awaited::{AWAITED_BYTES, Told};
use super::reports::PER_BATCH;
use crate::api::{Outcome, Report};
use crate::flow::{Held, Proof};
use crate::log::MARKS_BYTES;
use crate::notes::{Note, Origin};
use crate::tally::Tally;
use crate::vault::NoteSlot;

/// A receipt that is only just late needs no question.
const ASK_AFTER: Duration = Duration::from_secs(2);

impl Source<'_> {
    /// The lifetimes of `pieces` are over by the best guess, though perhaps not by the lower bound.
    pub fn raise_overdue(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let Some(flow) = self.io.flows.get(&id) else { return true };
        let unreported = pieces.without(&flow.source.overdue);
        if !unreported.is_empty() && !self.io.clock.guess_stands() {
            return false;
        }
        let (warned, finished) = self.for_each_batch(id, &unreported, |core, batch| core.warn_of(id, batch));
        if !warned.is_empty() {
            // Part of a message may have come back after a lost disk.
            let flow = self.io.flow_mut(id);
            flow.source.overdue.add(&warned.intersection(flow.kept()));
            self.save_warned(id);
        }
        finished
    }

    /// What only wall clocks call stale can stay through thousands of starts. If there is no room, the next repeats it.
    fn save_warned(&mut self, id: FlowId) {
        let flow = &self.io.flows[&id];
        let told = flow.among(&flow.source.overdue).filter(|held| held.is_first && held.origin != Origin::Received);
        let pieces: Ranges = told.map(Held::onward).collect();
        if !pieces.is_empty() && self.io.vault.can_note(pieces.to_bytes().len()) {
            self.io.vault.rewrite(self.outbox.warned.entry(id).or_default(), &Note::Warned { flow: id, pieces });
        }
    }

    pub(super) fn recover_warned(&mut self, id: FlowId, pieces: &Ranges, slot: NoteSlot) {
        if let Some(flow) = self.io.flows.get_mut(&id) {
            flow.source.overdue.add(&pieces.intersection(flow.kept()));
        }
        self.outbox.warned.insert(id, slot).into_iter().for_each(|replaced| self.io.vault.erase(replaced));
    }

    pub fn forget_warnings(&mut self) {
        let is_over =
            |id: &FlowId, _: &mut NoteSlot| self.io.flows.get(id).is_none_or(|flow| flow.source.overdue.is_empty());
        self.outbox.warned.extract_if(.., is_over).for_each(|(_, slot)| self.io.vault.erase(slot));
    }

    /// The lifetimes of `pieces` are surely over.
    pub fn expire_own(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let mut never_left = self.never_left(id, pieces);
        if !(never_left.is_empty() || self.outbox.unsent.note(id, &never_left, self.io.clock, self.io.vault)) {
            never_left = Ranges::default();
        }
        let finished = self.end_each(id, &never_left, |core, batch| core.expire_at_source(id, batch, pieces))
            && self.end_each(id, &pieces.without(&never_left), |core, batch| {
                let fits = core.io.vault.can_settle(batch.len() * AWAITED_BYTES) && core.warn_of(id, batch);
                for held in batch.iter().filter(|_| fits) {
                    let told = match held.origin {
                        Origin::Received if core.io.is_surely_ending(id.class, held) => Told::Unknown,
                        Origin::Received | Origin::Quarantined => Told::Hearsay,
                        Origin::Accepted | Origin::AcceptedWithReceipt | Origin::Adopted => Told::Overdue,
                    };
                    core.note_awaited(id, held, told, ASK_AFTER);
                }
                fits
            });
        if finished && let Some(flow) = self.io.flows.get_mut(&id) {
            flow.release(pieces, Proof::Expiry(self.io.clock), self.io.vault);
        }
        finished
    }

    /// The whole messages among `pieces` of which no copy has left. Only this start can vouch for that, since an
    /// old disk would not know.
    fn never_left(&self, id: FlowId, pieces: &Ranges) -> Ranges {
        let Some(flow) = self.io.flows.get(&id).filter(|_| id.epoch == self.io.epoch) else { return Ranges::default() };
        flow.whole_messages(&pieces.intersection(flow.relay.sole_copy())).map(Held::onward).collect()
    }

    /// Reports `expired` for messages that never left, out of all the pieces that are `ending` with them.
    fn expire_at_source(&mut self, id: FlowId, firsts: &[Held], ending: &Ranges) -> bool {
        let reports =
            firsts.iter().map(|held| Report { id: MessageId { flow: id, seq: held.seq }, outcome: Outcome::Expired });
        let done =
            self.io.vault.can_settle(firsts.len() * AWAITED_BYTES + MARKS_BYTES) && self.report(reports.collect());
        if done {
            self.remember(id, &Tally { expired: firsts.iter().map(Held::onward).collect(), ..Tally::default() });
        }
        // A later task lists these as its predecessors, so the device is told that they expired. It may be unable to
        // tell by itself when to stop waiting.
        let last_task = self.io.flows.get(&id).filter(|_| done && id.class == Class::Task);
        let last_task = last_task.and_then(|flow| flow.held().without(ending).last());
        for held in firsts.iter().filter(|held| Some(held.seq) < last_task) {
            self.note_awaited(id, held, Told::Expired, Duration::ZERO);
        }
        done
    }

    /// Raises `overdue` where it is news. A copy that has come back is of a message that was settled long ago, unless a
    /// disk has been lost since. Then nobody here can tell, so its warning is marked.
    fn warn_of(&mut self, id: FlowId, firsts: &[Held]) -> bool {
        let overdue = self.io.flow_mut(id).source.overdue.clone();
        let was_lost =
            |held: &Held| id.epoch != self.io.epoch && self.inbox.may_predate_loss(held.stamp, self.io.clock);
        let may_be_open = |held: &&Held| held.origin != Origin::Received || was_lost(held);
        let news: Vec<&Held> = firsts.iter().filter(may_be_open).filter(|held| !overdue.contains(held.seq)).collect();
        if news.iter().any(|held| held.origin == Origin::Received) && !self.note_outdated_start(id.epoch) {
            return false;
        }
        let reports =
            news.iter().map(|held| Report { id: MessageId { flow: id, seq: held.seq }, outcome: Outcome::Overdue });
        let reports = reports.collect();
        self.report(reports)
    }

    /// Calls `step` for the messages in `pieces`, and drops those that it has dealt with. Returns whether that was all.
    ///
    /// They are dropped together, since each by itself would shift the rest of a long flow. In a tight store that
    /// makes room for more.
    fn end_each(&mut self, id: FlowId, pieces: &Ranges, mut step: impl FnMut(&mut Self, &[Held]) -> bool) -> bool {
        loop {
            let (done, finished) = self.for_each_batch(id, pieces, &mut step);
            if !done.is_empty() {
                self.io.flows.entry(id).or_default().discard(&done, Proof::Concluded(CONCLUDED), self.io.vault);
                self.io.out.replan(id);
            }
            if finished || done.is_empty() {
                return finished;
            }
        }
    }

    /// Calls `step` with the first pieces of the messages in `pieces`, a batch at a time, until it fails. Returns the
    /// pieces for which it worked, and whether that was all.
    fn for_each_batch(
        &mut self,
        id: FlowId,
        pieces: &Ranges,
        mut step: impl FnMut(&mut Self, &[Held]) -> bool,
    ) -> (Ranges, bool) {
        let firsts =
            self.io.flows.get(&id).map(|flow| flow.among(pieces).filter(|held| held.is_first).copied().collect());
        let firsts: Vec<Held> = firsts.unwrap_or_default();
        let done: usize = firsts.chunks(PER_BATCH / 4).take_while(|batch| step(self, batch)).map(<[Held]>::len).sum();
        (firsts[..done].iter().map(Held::onward).collect(), done == firsts.len())
    }
}
