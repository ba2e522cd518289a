//! How a source learns the end of each message, and what it may truthfully say meanwhile.
//!
//! A missing receipt proves nothing. So when a lifetime ends the source says only `overdue`, and asks the
//! destination, which alone can make `expired` true by promising never to deliver.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, wire_struct};

use super::reports::PER_BATCH;
use crate::api::{Outcome, Refusal, Report};
use crate::clock::Stamp;
use crate::control::Control;
use crate::core::Core;
use crate::flow::Held;
use crate::notes::{Note, Origin};
use crate::piece::Span;
use crate::tally::Tally;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A receipt that is only just late needs no question.
const ASK_AFTER: Duration = Duration::from_secs(2);
const SPANS_PER_QUESTION: usize = 60;
/// Spans stay this narrow, so that a destination can tell which side of a lost disk they fall on.
const SPAN_WIDTH_S: u32 = 3;
/// After a start, a neighbour gets this long to correct the clock before a guess raises `overdue`.
const GUESS_STANDS_AFTER: Duration = Duration::from_secs(25);
const MOST_FLOWS_REMEMBERED: usize = 8192;
const MOST_RANGES_REMEMBERED: usize = 256;

/// All that is kept of a message once its lifetime is over.
#[derive(Clone, Debug)]
pub struct Awaited {
    pub id: MessageId,
    pub pieces: u32,
    pub stamp: Stamp,
}
wire_struct!(Awaited { id, pieces, stamp });

#[derive(Debug)]
pub struct Inquiry {
    question: Option<MessageId>,
    due: Instant,
}

impl Core {
    /// Reports what `tally` settles. The caller then releases the pieces, unless there was no room for that.
    pub fn conclude(&mut self, id: FlowId, tally: &Tally) -> bool {
        if id.class == Class::Control {
            return true;
        }
        let outcome_of = |seq, wants_receipt: bool| match () {
            () if tally.delivered.contains(seq) => wants_receipt.then_some(Outcome::Delivered),
            () if tally.expired.contains(seq) => Some(Outcome::Expired),
            // Anything else is below the floor: a former self of this node has reported it already.
            () => tally.in_doubt.contains(seq).then_some(Outcome::InDoubt),
        };
        let (closed, arrived) = (tally.closed(), tally.arrived());
        let mut reports = Vec::new();
        if let Some(flow) = self.flows.get(&id) {
            let news = closed.union(&tally.in_doubt.without(&flow.in_doubt));
            for held in flow.among(&news).filter(|held| held.is_first) {
                // Whoever was told `overdue` or `in doubt` is owed the end of the story, receipts or not.
                let was_warned = flow.overdue.contains(held.seq) || flow.in_doubt.contains(held.seq);
                let asked = held.origin == Origin::AcceptedWithReceipt || id.class == Class::Task;
                let outcome = outcome_of(held.seq, asked || was_warned);
                reports.extend(outcome.map(|outcome| Report { id: MessageId { flow: id, seq: held.seq }, outcome }));
            }
        }
        let answered: Vec<_> = self.outbox.awaited_in(id).filter(|one| arrived.contains(one.id.seq)).cloned().collect();
        for awaited in &answered {
            let outcome = outcome_of(awaited.id.seq, true);
            reports.extend(outcome.map(|outcome| Report { id: awaited.id, outcome }));
        }
        // In a tight store each batch makes room for the next, so progress is kept batch by batch.
        for batch in reports.chunks(PER_BATCH) {
            if !self.report(batch.to_vec()) {
                return false;
            }
            batch.iter().for_each(|report| self.retire(report.id, report.outcome == Outcome::InDoubt));
        }
        answered.iter().for_each(|awaited| self.retire(awaited.id, false));
        self.remember(id, tally);
        true
    }

    pub fn hear_outcomes(&mut self, id: FlowId, tally: &Tally) -> bool {
        if !self.conclude(id, tally) {
            return false;
        }
        self.release(id, &tally.closed());
        if let Some(inquiry) = self.outbox.inquiries.get_mut(&id) {
            *inquiry = Inquiry { question: None, due: self.clock.now() };
            self.outbox.close_at = Some(self.clock.now());
        }
        true
    }

    /// The lifetimes of `pieces` are over by the best guess, though perhaps not by the lower bound.
    pub fn raise_overdue(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let Some(flow) = self.flows.get(&id) else { return true };
        let unreported = pieces.without(&flow.overdue).without(&flow.in_doubt);
        if !unreported.is_empty() && self.clock.is_guessing() && self.clock.uptime() < GUESS_STANDS_AFTER {
            return false;
        }
        self.for_each_batch(id, &unreported, |core, batch| {
            let raised = core.report(reports_of(id, batch, &Outcome::Overdue));
            batch.iter().filter(|_| raised).for_each(|held| core.flow_mut(id).overdue.insert(held.onward()));
            raised
        })
    }

    /// The lifetimes of `pieces` are surely over.
    pub fn expire_own(&mut self, id: FlowId, pieces: &Ranges) -> bool {
        let Some(flow) = self.flows.get(&id).filter(|_| !pieces.is_empty()) else { return true };
        let mut abroad = pieces.without(&flow.in_doubt);
        // Only this start can vouch that no copy ever left: an old disk would not know.
        let unshared = if id.epoch == self.epoch { abroad.intersection(&flow.unshared) } else { Ranges::default() };
        let never_left =
            flow.whole_messages(&unshared).fold(Ranges::default(), |all, held| all.union(&held.onward().into()));
        abroad.subtract(&never_left);
        let finished = self.for_each_batch(id, &never_left, |core, batch| {
            let expired = batch.iter().fold(Ranges::default(), |all, held| all.union(&held.onward().into()));
            core.conclude(id, &Tally { expired, ..Tally::default() })
        }) && self.for_each_batch(id, &abroad, |core, batch| {
            let overdue = &core.flow_mut(id).overdue;
            let unreported: Vec<Held> = batch.iter().filter(|held| !overdue.contains(held.seq)).copied().collect();
            let fits =
                core.vault.can_note(batch.len() * 128) && core.report(reports_of(id, &unreported, &Outcome::Overdue));
            batch.iter().filter(|_| fits).for_each(|held| core.await_outcome(id, held, ASK_AFTER));
            fits
        });
        if finished {
            self.release(id, pieces);
        }
        finished
    }

    pub fn cancel(&mut self, id: MessageId) -> Result<(), Refusal> {
        if self.outbox.awaited.contains_key(&id) {
            return Ok(());
        }
        let is_own = id.flow.source == self.me && id.flow.class != Class::Control;
        let flow = self.flows.get(&id.flow).filter(|flow| is_own && !flow.embargoed.contains(id.seq));
        let held = flow.and_then(|flow| flow.get(id.seq)).filter(|held| held.is_first);
        let held = *held.ok_or(Refusal::UnknownMessage)?;
        self.room_to_note(0)?;
        self.await_outcome(id.flow, &held, Duration::ZERO);
        self.outbox.inquiries.insert(id.flow, Inquiry { question: None, due: self.now() });
        Ok(())
    }

    /// Asks each destination about what is awaited from it, one question at a time.
    pub fn ask_for_outcomes(&mut self) {
        let now = self.now();
        let due = self.outbox.inquiries.iter().filter(|(_, inquiry)| inquiry.due <= now);
        for (id, asked) in due.map(|(&id, inquiry)| (id, inquiry.question)).collect::<Vec<_>>() {
            if self.outbox.awaited_in(id).next().is_none() {
                self.outbox.inquiries.remove(&id);
                continue;
            }
            let is_held = |one: &MessageId| self.flows.get(&one.flow).is_some_and(|flow| flow.held.contains(one.seq));
            let question = asked.filter(is_held).or_else(|| {
                let spans = self.spans_to_close(id);
                self.send_control(id.destination, &Control::Close { flow: id, spans }).ok()
            });
            self.outbox.inquiries.insert(id, Inquiry { question, due: now + ASK_AGAIN_AFTER });
        }
        self.outbox.close_at = self.outbox.inquiries.values().map(|inquiry| inquiry.due).min();
    }

    pub fn inquire_within(&mut self, id: FlowId, delay: Duration) {
        let due = self.now() + delay;
        self.outbox.inquiries.entry(id).or_insert(Inquiry { question: None, due });
        self.outbox.close_at = Some(self.outbox.close_at.map_or(due, |planned| planned.min(due)));
    }

    fn spans_to_close(&self, id: FlowId) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        for span in self.outbox.awaited_in(id).map(|awaited| self.span_of_awaited(id, awaited)) {
            let is_close = |last: &&mut Span| last.oldest_s.abs_diff(span.oldest_s) <= SPAN_WIDTH_S;
            if !spans.last_mut().filter(is_close).is_some_and(|last| last.absorb(&span)) {
                if spans.len() == SPANS_PER_QUESTION {
                    break;
                }
                spans.push(span);
            }
        }
        spans
    }

    /// Swaps a message for a short note of it.
    fn await_outcome(&mut self, flow: FlowId, first: &Held, ask_after: Duration) {
        let id = MessageId { flow, seq: first.seq };
        let awaited = Awaited { id, pieces: first.to_end, stamp: first.stamp };
        let twins = self.vault.write(&Note::Awaited(awaited.clone()));
        if let Some((_, replaced)) = self.outbox.awaited.insert(id, (awaited, twins)) {
            self.vault.erase(replaced);
        }
        self.flows.entry(flow).or_default().discard(&first.onward().into(), &mut self.vault);
        self.dirty.insert(flow);
        self.inquire_within(flow, ask_after);
    }

    /// Drops a message whose outcome has been reported. One in doubt keeps its pieces.
    fn retire(&mut self, id: MessageId, in_doubt: bool) {
        if let Some((_, twins)) = self.outbox.awaited.remove(&id) {
            self.vault.erase(twins);
        }
        let Some(flow) = self.flows.get_mut(&id.flow) else { return };
        let pieces = flow.get(id.seq).map(|held| Ranges::from(held.onward())).unwrap_or_default();
        if in_doubt {
            flow.in_doubt.add(&pieces.intersection(&flow.held));
        } else {
            flow.discard(&pieces, &mut self.vault);
        }
        self.dirty.insert(id.flow);
    }

    fn remember(&mut self, id: FlowId, tally: &Tally) {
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

    /// Calls `step` with the first pieces of the messages in `pieces`, a batch at a time, until it fails.
    fn for_each_batch(
        &mut self,
        id: FlowId,
        pieces: &Ranges,
        mut step: impl FnMut(&mut Self, &[Held]) -> bool,
    ) -> bool {
        let firsts = self.flows.get(&id).map(|flow| flow.among(pieces).filter(|held| held.is_first).copied().collect());
        let firsts: Vec<Held> = firsts.unwrap_or_default();
        firsts.chunks(PER_BATCH / 4).all(|batch| step(self, batch))
    }
}

fn reports_of(flow: FlowId, firsts: &[Held], outcome: &Outcome) -> Vec<Report> {
    firsts.iter().map(|held| Report { id: MessageId { flow, seq: held.seq }, outcome: outcome.clone() }).collect()
}
