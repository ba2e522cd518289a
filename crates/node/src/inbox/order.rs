//! Task order. Each task lists the earlier ones whose outcome its issuer did not know, and runs when each of those
//! has its place in the inbox, as a message or as skipped.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Ranges, Seq};

use super::issuers::{Descent, Precedence};
use crate::context::Destination;
use crate::core::{STALL, every_epoch_of};
use crate::flow::Held;
use crate::outbox::LOST_TASK_AWAITED_S;
use crate::piece::{Order, Span};

/// By this long after a deadline, the issuer has raised `overdue`.
pub const SKIP_MARGIN_MS: u64 = 1500;
/// The issuer's question says exactly how old a missing task is, which can spare it from doubt. It may never come,
/// and the tasks behind are due within 30 s.
const QUESTION_AWAITED_MS: u64 = 20_000;
/// An issuer gives a task that it had lost only a short time to arrive. If that ran out on the way, it may be just behind.
const EARLIER_START_AWAITED_MS: u64 = 3000;

enum Turn {
    Taken,
    /// Try again at this time, or when something arrives.
    Waits(Option<Instant>),
}

impl Destination<'_> {
    pub(super) fn admit_tasks(&mut self, id: FlowId) -> Option<Instant> {
        let mut wake_at = None;
        while let Some(first) = self.waiting(id, 1).pop() {
            let Turn::Waits(until) = self.try_task(id, &first) else {
                self.wake_other_epochs(id);
                continue;
            };
            // A task from doubt may wait long for its issuer's word, but holds up newer ones only for the minute.
            let lacked = self.ledger_mut(id).lacked.clone();
            let newer = if lacked.contains(first.seq) { self.waiting(id, usize::MAX) } else { Vec::new() };
            match newer.iter().find(|task| !lacked.contains(task.seq)).map(|task| self.try_task(id, task)) {
                Some(Turn::Taken) => self.wake_other_epochs(id),
                Some(Turn::Waits(also)) => {
                    wake_at = until.into_iter().chain(also).min();
                    break;
                }
                None => {
                    wake_at = until;
                    break;
                }
            }
        }
        wake_at.into_iter().chain(self.review_tasks_in_doubt(id)).min()
    }

    /// The same issuer's tasks from other epochs may have been waiting for this flow.
    pub(super) fn wake_other_epochs(&mut self, id: FlowId) {
        self.dirty.extend(self.flows.range(every_epoch_of(id)).map(|(&other, _)| other).filter(|&other| other != id));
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
            || self.is_past(id, span)
    }

    /// Whether none of `span` can still take its turn.
    pub(super) fn is_past(&self, id: FlowId, span: &Span) -> bool {
        self.still_to_come(id, span).next().is_none()
    }

    /// The tasks of `span` that can still take their turn. Each is known by its first piece.
    fn still_to_come(&self, id: FlowId, span: &Span) -> impl Iterator<Item = Range<Seq>> + use<> {
        let doubted = self.flows.get(&id).map(|flow| flow.in_doubt.clone()).unwrap_or_default();
        let placed = self.inbox.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let open = Ranges::from(span.pieces()).without(&placed.without(&doubted).union(&self.inbox.recall.seen(id)));
        let most = if open.is_empty() { 0 } else { usize::MAX };
        span.each_message().take(most).filter(move |message| open.contains(message.start))
    }

    fn try_task(&mut self, id: FlowId, task: &Held) -> Turn {
        let now = self.now();
        let taken_if = |done| if done { Turn::Taken } else { Turn::Waits(Some(now + STALL)) };
        let (is_lacked, is_doubtful) = (self.ledger_mut(id).lacked.contains(task.seq), self.is_doubtful(id, task));
        if is_doubtful && !is_lacked {
            return taken_if(self.cast_doubt(id, &task.onward().into()));
        }
        let head = self.vault.get_piece(task.record).map(|stored| stored.piece.head);
        let Some((order, retry)) = head.and_then(|head| Some((head.order?, head.retry))) else {
            self.lose_to_damage(id, &(task.seq..task.seq + 1).into());
            return Turn::Taken;
        };
        let mut descent = Descent::of(id, &order, retry.is_some());
        let may_run = match (self.precedence(id, task, &descent), retry) {
            _ if self.has_run_a_later_one(id, task) => Ok(false),
            (Precedence::SameOrLater, _) if !is_doubtful => Ok(true),
            (Precedence::SameOrLater, _) => self.issuers_word(id, task.seq, None),
            // Its issuer would not vouch for these, so the tasks behind need not wait for a round trip.
            (Precedence::Earlier, None) => Ok(false),
            (_, Some(retry)) if retry.start == id.epoch => Ok(false),
            _ => self.issuers_word(id, task.seq, self.inbox.issuers.last_start(id.source)),
        };
        self.ledger_mut(id).vouching.retry_of(task.seq).into_iter().for_each(|retry| descent.move_to(retry));
        match may_run {
            Ok(true) => {}
            Ok(false) => return taken_if(self.skip(id, [task.onward()])),
            Err(ask_again_at) => return Turn::Waits(Some(ask_again_at)),
        }
        for span in &order.after {
            if let Turn::Waits(until) = self.pass_predecessors(id, task, span) {
                return Turn::Waits(until.into_iter().chain(self.pass_forgotten(id, task, &order, span)).min());
            }
        }
        if !self.can_amend(id, 32) {
            return taken_if(false);
        }
        self.inbox.issuers.note_run(&descent, self.vault);
        taken_if(if is_lacked { self.enter_from_doubt(id, &[*task]) } else { self.enter(id, [task.onward()]) })
    }

    /// Where `task` stands beside the last that the application had from its issuer, on this disk or a lost one.
    fn precedence(&self, id: FlowId, task: &Held, descent: &Descent) -> Precedence {
        let is_old = self.may_predate_loss(task.stamp, task.retried.earlier_s());
        self.inbox.issuers.precedence(descent, self.inbox.recall.last_start(id.source).filter(|_| is_old))
    }

    /// Whether the application has had, or is about to have, a later task of the same flow.
    fn has_run_a_later_one(&mut self, id: FlowId, task: &Held) -> bool {
        let had = self.inbox.recall.had(id);
        self.ledger_mut(id).handed_over().union(&had).last() > Some(task.seq)
    }

    /// Lets `task` past the tasks of `span`, if each has had its turn or can be waited for no longer.
    fn pass_predecessors(&mut self, id: FlowId, task: &Held, span: &Span) -> Turn {
        let (flow, now) = (span.flow(id), self.now());
        let after = |ms| now + Duration::from_millis(ms);
        if self.is_past(flow, span) {
            return Turn::Taken;
        }
        let may_have_run = !self.doubtful_among(id, task, span).is_empty();
        if self.may_predate_loss(task.stamp, span.oldest_s) {
            let settled = self.ledger_mut(id).vouching.settled(task.seq, flow.epoch, span.pieces().into());
            if !self.stop_awaiting(flow, &settled) {
                return Turn::Waits(Some(now + STALL));
            } else if self.is_past(flow, span) {
                return Turn::Taken;
            }
        }
        let margin_ms = if may_have_run { QUESTION_AWAITED_MS } else { SKIP_MARGIN_MS };
        let to_end_ms =
            (u64::from(span.ends_in_s) * 1000 + margin_ms).saturating_sub(self.proven_age_ms(id.class, task));
        let least_ms = if span.epoch.is_some() && span.ends_in_s > 0 { EARLIER_START_AWAITED_MS } else { 0 };
        let wait_ms = to_end_ms.max(least_ms.saturating_sub(self.clock.held_for_ms(task.stamp)));
        if wait_ms > 0 && !may_have_run {
            return Turn::Waits(Some(after(wait_ms)));
        } else if wait_ms > 0 {
            let held_up = self.waiting(id, usize::MAX);
            let wait_ms = self.grace_left_ms(id, &held_up).map_or(wait_ms, |left_ms| left_ms.min(wait_ms));
            if wait_ms > 0 {
                // The lost disk's receipt may have reached the issuer since, and then nobody will send these again.
                let ask_again_at = self.issuers_word(id, task.seq, None).err();
                return Turn::Waits(ask_again_at.into_iter().chain([after(wait_ms)]).min());
            }
        }
        let passed =
            if may_have_run { self.doubtful_among(id, task, span) } else { self.still_to_come(flow, span).collect() };
        let each = span.each_message().filter(|message| passed.contains(message.start));
        let done = self.end_doubt(flow, &passed)
            && if may_have_run { self.pass_in_doubt(flow, each) } else { self.skip(flow, each) };
        if done && to_end_ms > margin_ms {
            self.tell_when_read(flow, &passed);
        }
        match done {
            true if may_have_run && self.doubtful_among(id, task, span) != passed => {
                self.pass_predecessors(id, task, span)
            }
            true if !may_have_run => Turn::Taken,
            _ => Turn::Waits(Some(now + STALL)),
        }
    }

    /// `task` waits for `span`, which may in turn wait for tasks that `task` does not list. Their issuer has lost those,
    /// and nobody else may have them. This skips them after a short time, and returns when that is.
    fn pass_forgotten(&mut self, id: FlowId, task: &Held, order: &Order, span: &Span) -> Option<Instant> {
        let flow = span.flow(id);
        let is_listed = |flow, seq| order.after.iter().any(|one| one.flow(id) == flow && one.pieces().contains(&seq));
        let is_earlier = |held: &Held| is_listed(flow, held.seq) || (held.seq < span.first && !held.retried.is_one());
        let may_be_long = flow != id && span.ends_in_s > LOST_TASK_AWAITED_S;
        let blocked = self.waiting(flow, 1).pop().filter(|held| may_be_long && is_earlier(held))?;
        let wait_ms = (u64::from(LOST_TASK_AWAITED_S) * 1000).saturating_sub(self.clock.held_for_ms(task.stamp));
        if wait_ms > 0 {
            return Some(self.now() + Duration::from_millis(wait_ms));
        }
        let mut done = true;
        for gap in self.order_of(&blocked)?.after {
            let of = gap.flow(flow);
            let lost: Vec<_> = self.still_to_come(of, &gap).filter(|one| !is_listed(of, one.start)).collect();
            if !lost.is_empty() && self.doubtful_among(flow, &blocked, &gap).is_empty() {
                done &= self.end_doubt(of, &lost.iter().cloned().collect()) && self.skip(of, lost);
                self.dirty.extend(done.then_some(flow));
            }
        }
        self.unless_done(done)
    }

    /// The tasks of `span` that are still to come and that a lost disk may have run. A span gives only its oldest age, so
    /// this leaves out those that their issuer, or their own age, shows to be newer.
    fn doubtful_among(&mut self, id: FlowId, task: &Held, span: &Span) -> Ranges {
        let flow = span.flow(id);
        if !self.may_have_delivered(id, task.stamp, span.oldest_s) {
            return Ranges::default();
        }
        let since_loss = self.ledger_mut(id).vouching.since_loss(flow.epoch);
        let here = |seq| self.flows.get(&flow).and_then(|pieces| pieces.get(seq));
        let is_newer = |seq| since_loss.contains(seq) || here(seq).is_some_and(|first| !self.is_doubtful(flow, first));
        self.still_to_come(flow, span).filter(|message| !is_newer(message.start)).collect()
    }
}
