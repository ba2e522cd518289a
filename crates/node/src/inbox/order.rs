//! Task order. Each task lists the earlier ones whose outcome its issuer did not know, and runs when each of those
//! has its place in the inbox, as a message or as skipped. One in doubt is waited for like one that is missing.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Ranges, Seq};

use super::vouching::Word;
use crate::core::{Core, STALL, every_epoch_of};
use crate::flow::Held;
use crate::piece::{Order, Span};

/// By this long after a deadline, the issuer has raised `overdue`.
pub const SKIP_MARGIN_MS: u64 = 1500;
/// The issuer's question says exactly how old a missing task is, which can spare it from doubt. It may never come,
/// and the tasks behind are due within 30 s.
const QUESTION_AWAITED_MS: u64 = 20_000;
const UNCLEAR_RETRY: Duration = Duration::from_secs(10);

enum Turn {
    Taken,
    /// Try again at this time, or when something arrives.
    Waits(Option<Instant>),
}

impl Core {
    pub(super) fn admit_tasks(&mut self, id: FlowId) -> Option<Instant> {
        while let Some(task) = self.waiting(id, 1).pop() {
            if let Turn::Waits(until) = self.try_task(id, &task) {
                return until;
            }
            self.wake_other_epochs(id);
        }
        None
    }

    /// The same issuer's tasks from other epochs may have been waiting for this flow.
    pub(super) fn wake_other_epochs(&mut self, id: FlowId) {
        self.dirty.extend(self.flows.range(every_epoch_of(id)).map(|(&other, _)| other).filter(|&other| other != id));
    }

    pub fn order_of(&mut self, task: &Held) -> Option<Box<Order>> {
        self.vault.get_piece(task.record)?.piece.head.order
    }

    /// Tells the application that those of `messages` that have no entry never will, and promises their source the same.
    pub(super) fn skip(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> bool {
        let placed = self.ledger_mut(id).placed();
        let missing: Vec<_> = messages.into_iter().filter(|message| !placed.contains(message.start)).collect();
        missing.chunks(16).all(|batch| {
            let fits = self.can_amend(id, 20 * batch.len()) && self.enter(id, batch.iter().cloned());
            if fits {
                self.counters.expired += batch.len() as u64;
                self.amend(id, |tally| batch.iter().for_each(|message| tally.expired.insert(message.clone())));
            }
            fits
        })
    }

    pub(super) fn has_placed(&self, id: FlowId, span: &Span) -> bool {
        self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.placed().covers(span.pieces()))
    }

    /// Whether none of `span` can still take its turn.
    pub(super) fn is_past(&self, id: FlowId, span: &Span) -> bool {
        let doubted = self.flows.get(&id).map(|flow| flow.in_doubt.intersection(&span.pieces().into()));
        let placed = self.inbox.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let open = Ranges::from(span.pieces()).without(&placed).union(&doubted.unwrap_or_default());
        open.without(&self.forsaken(id)).is_empty()
    }

    fn try_task(&mut self, id: FlowId, task: &Held) -> Turn {
        let now = self.now();
        let taken_if = |done| if done { Turn::Taken } else { Turn::Waits(Some(now + STALL)) };
        let is_lacked = self.ledger_mut(id).lacked.contains(task.seq);
        if !is_lacked && self.may_predate_loss(task.stamp, 0) {
            return taken_if(self.cast_doubt(id, &task.onward().into()));
        }
        let Some(order) = self.order_of(task) else {
            self.lose_to_damage(id, &(task.seq..task.seq + 1).into());
            return Turn::Taken;
        };
        let word = if is_lacked { self.issuers_word(id, task.seq) } else { Word::Open };
        if word == Word::Settled {
            self.drop_from_doubt(id, &task.onward().into());
            return Turn::Taken;
        }
        let ledger = self.ledger_mut(id);
        let is_overtaken = is_lacked && ledger.tally.delivered.union(&ledger.queued).last() > Some(task.seq);
        if is_overtaken || word == Word::GivenUp || self.epoch_is_newest(id, &order, task.stamp) == Some(false) {
            // It is cancelled, or a later task has run: on a disk that this node lost, or after its issuer lost one.
            return taken_if(self.skip(id, [task.onward()]));
        }
        if word == Word::None {
            return Turn::Waits(None);
        }
        for span in &order.after {
            if let Turn::Waits(until) = self.pass_predecessors(id, task, span) {
                return Turn::Waits(until);
            }
        }
        if self.epoch_is_newest(id, &order, task.stamp).is_none() && !self.is_vouched_newest(id, task.seq) {
            return Turn::Waits(Some(now + UNCLEAR_RETRY));
        }
        if !(order.after.iter().all(|span| self.skip_forsaken(span.flow(id), span)) && self.can_amend(id, 32)) {
            return taken_if(false);
        }
        self.note_issuer(id, task, &order);
        taken_if(if is_lacked { self.enter_from_doubt(id, &[*task]) } else { self.enter(id, [task.onward()]) })
    }

    /// Lets `task` past the tasks of `span`, if each has had its turn or has come to the end of its lifetime.
    fn pass_predecessors(&mut self, id: FlowId, task: &Held, span: &Span) -> Turn {
        let (flow, now) = (span.flow(id), self.now());
        if self.is_past(flow, span) {
            return Turn::Taken;
        }
        let may_have_run = self.may_predate_loss(task.stamp, span.oldest_s);
        let margin_ms = if may_have_run { QUESTION_AWAITED_MS } else { SKIP_MARGIN_MS };
        let wait_ms = (u64::from(span.ends_in_s) * 1000 + margin_ms).saturating_sub(self.proven_age_ms(id.class, task));
        if wait_ms > 0 {
            let end = now + Duration::from_millis(wait_ms);
            let may_never_come = may_have_run && !self.has_placed(flow, span);
            return Turn::Waits(Some(if may_never_come { end.min(self.say_held_up(id, task.seq)) } else { end }));
        }
        let passed = self.end_doubt(flow, &span.pieces().into())
            && if may_have_run {
                self.pass_in_doubt(flow, span.each_message())
            } else {
                self.skip(flow, span.each_message())
            };
        if passed { Turn::Taken } else { Turn::Waits(Some(now + STALL)) }
    }

    fn skip_forsaken(&mut self, id: FlowId, span: &Span) -> bool {
        let forsaken = self.forsaken(id).intersection(&span.pieces().into());
        forsaken.is_empty() || self.skip(id, self.messages_among(id, &forsaken))
    }
}
