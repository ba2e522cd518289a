//! How a source reports what a destination says of its messages.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Wire};

use super::CONCLUDED;
use super::Source;
use super::awaited::{AWAITED_BYTES, Awaited, MOST_UNFOLDED_AT_ONCE, Told};
use super::reports::PER_BATCH;
use crate::api::{Outcome, Report};
use crate::clock::Clock;
use crate::flow::{Held, Proof};
use crate::notes::{Note, Origin};
use crate::piece::Retried;
use crate::tally::Tally;

const MOST_FLOWS_REMEMBERED: usize = 8192;
const MOST_RANGES_REMEMBERED: usize = 256;

impl Source<'_> {
    /// Reports what a notice settles. The caller then releases the pieces, unless there was no room for that.
    ///
    /// A notice does not show that the destination's application knows of an early end, so only an answer settles that.
    /// Nor does it settle a doubt, which the exact age in a question may clear.
    pub fn conclude_from_notice(&mut self, id: FlowId, tally: &Tally) -> bool {
        let ended = tally.expired.without(&tally.known_to_source());
        if id.class == Class::Control || (ended.is_empty() && tally.in_doubt.is_empty()) {
            return self.conclude(id, tally);
        }
        let is_alive = |clock: &Clock, stamp, lifetime_ms: u32| clock.age(stamp).least < lifetime_ms.into();
        let held = self.io.flows.get(&id).into_iter().flat_map(|flow| flow.among(&ended));
        let early = held.filter(|held| held.is_first && is_alive(self.io.clock, held.stamp, held.lifetime_ms));
        if !early.copied().collect::<Vec<_>>().iter().all(|held| self.give_up(id, held).is_ok()) {
            return false;
        }
        let mut tally = tally.clone();
        // A task may have been cancelled on a disk that its device then lost, and have run on the next.
        let may_be_early =
            |one: &&Awaited| id.class == Class::Task || is_alive(self.io.clock, one.stamp, one.lifetime_ms);
        let early = self.outbox.awaited_in(id).filter(may_be_early);
        early.filter(|one| ended.contains(one.id.seq)).for_each(|one| tally.expired.remove(one.pieces()));
        self.outbox.awaited_in(id).for_each(|one| tally.in_doubt.remove(one.pieces()));
        tally.in_doubt.subtract(&self.outbox.folds.pieces(id));
        self.conclude(id, &tally)
    }

    /// Reports what an answer to a question settles. Returns whether there was room.
    pub fn conclude(&mut self, id: FlowId, tally: &Tally) -> bool {
        if id.class == Class::Control {
            return true;
        }
        // Below the floor, a former self of this node has reported the outcome, and nobody need remember it now.
        // But a retry's booking may have lapsed unused, and then no report was ever made.
        let outcome_of = |seq, wants_receipt: bool, tells_doubt: bool, retried: Retried| {
            if tally.delivered.contains(seq) {
                wants_receipt.then_some(Outcome::Delivered)
            } else if tally.expired.contains(seq) {
                Some(Outcome::Expired)
            } else {
                (tells_doubt && (tally.in_doubt.contains(seq) || retried.is_one())).then_some(Outcome::InDoubt)
            }
        };
        let (closed, arrived) = (tally.closed(), tally.arrived());
        let told_in_doubt = self.outbox.doubted.get(&id).map(|(pieces, _)| pieces.clone()).unwrap_or_default();
        // This start lets go of a message only with its last report, so a copy that has come back is owed none.
        let has_ended = |seq| id.epoch == self.io.epoch && self.outbox.knows_outcome(MessageId { flow: id, seq });
        let mut reports = Vec::new();
        if let Some(flow) = self.io.flows.get(&id) {
            let news = closed.union(&tally.in_doubt.without(&flow.in_doubt()));
            let is_awaited = |seq| self.outbox.awaiting(MessageId { flow: id, seq }).is_some();
            for held in flow.among(&news).filter(|held| held.is_first && !is_awaited(held.seq)) {
                // Whoever was told `overdue` or `in doubt` is owed the end of the story, receipts or not.
                let was_warned = flow.source.overdue.contains(held.seq) || told_in_doubt.contains(held.seq);
                let asked = held.origin == Origin::AcceptedWithReceipt || id.class == Class::Task;
                // A copy that has come back may be of a message that has had its final report.
                let tells_doubt = held.origin != Origin::Received && !told_in_doubt.contains(held.seq);
                let outcome = outcome_of(held.seq, asked || was_warned, tells_doubt, held.retried);
                let outcome = outcome.filter(|_| !(held.origin == Origin::Received && has_ended(held.seq)));
                reports.extend(outcome.map(|outcome| Report { id: MessageId { flow: id, seq: held.seq }, outcome }));
            }
        }
        let is_answered = |one: &&Awaited| match one.told {
            Told::GivenUp => tally.delivered.contains(one.id.seq),
            _ => arrived.contains(one.id.seq),
        };
        let folded = self.outbox.folds.among(id, &arrived).take(MOST_UNFOLDED_AT_ONCE);
        let answered: Vec<_> = folded.chain(self.outbox.awaited_in(id).filter(is_answered).cloned()).collect();
        for awaited in answered.iter().filter(|awaited| awaited.told != Told::Expired) {
            let outcome = outcome_of(
                awaited.id.seq,
                true,
                matches!(awaited.told, Told::Nothing | Told::Overdue),
                awaited.retried,
            );
            let outcome = outcome.filter(|outcome| awaited.told != Told::Forgotten || *outcome == Outcome::Delivered);
            let has_come_back = matches!(awaited.told, Told::Hearsay | Told::Unknown);
            let outcome = outcome.filter(|_| !(has_come_back && has_ended(awaited.id.seq)));
            reports.extend(outcome.map(|outcome| Report { id: awaited.id, outcome }));
        }
        // In a tight store each batch makes room for the next, so progress is kept batch by batch.
        let is_reported = reports.chunks(PER_BATCH).all(|batch| {
            let fits = self.report(batch.to_vec());
            let outcomes = batch.iter().filter(|_| fits);
            outcomes.for_each(|report| self.retire(report.id, report.outcome == Outcome::InDoubt));
            fits
        });
        self.save_doubted(id, &told_in_doubt);
        if !is_reported {
            return false;
        }
        // These had nothing to report.
        for awaited in answered {
            if self.outbox.awaiting(awaited.id).is_some_and(|one| one.told == awaited.told) {
                self.retire(awaited.id, awaited.told == Told::InDoubtEarly && !closed.contains(awaited.id.seq));
            }
        }
        self.remember(id, tally);
        true
    }

    /// Their device has signed that it skipped these tasks for good, so their copies are no more use.
    pub fn let_go_of_skipped(&mut self, id: FlowId, given_up: &Ranges) {
        let Some(flow) = self.io.flows.get(&id) else { return };
        let is_unwarned = |held: &&Held| held.origin != Origin::Received && !flow.source.overdue.contains(held.seq);
        let unwarned = flow.among(given_up).filter(|held| held.is_first).filter(is_unwarned);
        let mut pieces = flow.held().intersection(given_up);
        for first in unwarned.copied().collect::<Vec<_>>() {
            if self.io.vault.can_note(AWAITED_BYTES) {
                self.note_awaited(id, &first, Told::GivenUp, Duration::ZERO);
            } else {
                pieces.remove(first.onward());
            }
        }
        self.io.flows.entry(id).or_default().discard(&pieces, Proof::Concluded(CONCLUDED), self.io.vault);
    }

    /// Drops a message whose outcome has been reported. One in doubt keeps its pieces.
    pub(super) fn retire(&mut self, id: MessageId, in_doubt: bool) {
        if let Some(folded) = self.outbox.folds.remove(id, self.io.vault) {
            // A doubt that a second question may clear needs a note of its own, and only so many have one.
            if in_doubt && self.outbox.awaited.len() < 2 * self.most_unfolded() && self.io.vault.can_note(AWAITED_BYTES)
            {
                let slot = self.io.vault.write(&Note::Awaited(folded.clone()));
                self.outbox
                    .awaited
                    .insert(id, (folded, slot))
                    .into_iter()
                    .for_each(|(_, old)| self.io.vault.erase(old));
            }
            self.note_more_to_ask(id.flow);
        }
        if let Some((mut awaited, mut slot)) = self.outbox.awaited.remove(&id) {
            let may_be_cleared = in_doubt && id.flow.epoch != self.io.epoch && awaited.told != Told::InDoubtEarly;
            if may_be_cleared {
                // This is not written down, so a restart repeats the report.
                awaited.told = if awaited.told == Told::Nothing { Told::InDoubtEarly } else { Told::InDoubt };
                self.outbox.awaited.insert(id, (awaited, slot));
            } else if in_doubt && matches!(awaited.told, Told::Nothing | Told::InDoubtEarly) {
                // It was given up early, and is `overdue` only when its lifetime ends.
                awaited.told = Told::GivenUp;
                if self.io.vault.can_note(AWAITED_BYTES) {
                    self.io.vault.rewrite(&mut slot, &Note::Awaited(awaited.clone()));
                }
                self.outbox.awaited.insert(id, (awaited, slot));
            } else {
                self.io.vault.erase(slot);
            }
            self.note_more_to_ask(id.flow);
        }
        let Some(flow) = self.io.flows.get_mut(&id.flow) else { return };
        let pieces = flow.get(id.seq).map(|held| Ranges::from(held.onward())).unwrap_or_default();
        if in_doubt {
            flow.source.in_doubt.add(&pieces.intersection(flow.held()));
            self.outbox.doubted.entry(id.flow).or_default().0.add(&pieces);
        } else {
            flow.discard(&pieces, Proof::Concluded(CONCLUDED), self.io.vault);
        }
        self.io.out.replan(id.flow);
    }

    /// If there is no room to write it down, a restart repeats some `in_doubt` reports.
    fn save_doubted(&mut self, id: FlowId, before: &Ranges) {
        let Some((pieces, slot)) = self.outbox.doubted.get_mut(&id) else { return };
        *pieces = self.io.flows.get(&id).map(|flow| flow.held().intersection(pieces)).unwrap_or_default();
        if pieces.is_empty() {
            self.io.vault.erase(std::mem::take(slot));
            self.outbox.doubted.remove(&id);
        } else if pieces != before && self.io.vault.can_note(pieces.to_bytes().len()) {
            self.io.vault.rewrite(slot, &Note::Doubted { flow: id, pieces: pieces.clone() });
        }
    }

    pub(super) fn remember(&mut self, id: FlowId, tally: &Tally) {
        if id.class == Class::Task && !tally.delivered.is_empty() {
            self.outbox.devices.handle_receipt(id, self.io.vault);
        }
        if self.outbox.remembered.len() >= MOST_FLOWS_REMEMBERED && !self.outbox.remembered.contains_key(&id) {
            self.outbox.remembered.pop_first();
        }
        let known = self.outbox.remembered.entry(id).or_default();
        let sets = [
            (&mut known.delivered, &tally.delivered),
            (&mut known.expired, &tally.expired),
            (&mut known.in_doubt, &tally.in_doubt),
        ];
        for (set, news) in sets {
            set.add(news);
            let excess = set.iter().len().saturating_sub(MOST_RANGES_REMEMBERED);
            set.split_lowest(excess);
        }
    }
}
