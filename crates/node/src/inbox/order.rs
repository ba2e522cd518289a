//! Task order. Each task lists the earlier ones whose outcome its issuer did not know, and runs when each of those
//! has its place in the inbox, as a message or as skipped. No timer ends the wait for one that is alive.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Ranges, Seq};

use super::Destination;
use super::deferred::Deferred;
use super::precedence::Leave;
use crate::core::{STALL, every_epoch_of};
use crate::flow::Held;
use crate::piece::Span;

/// By this long after a deadline, the issuer has raised `overdue`.
pub const SKIP_MARGIN_MS: u64 = 1500;
/// The issuer's question says exactly how old a missing task is, which can spare it from doubt. It may never come,
/// and the tasks behind are due within 30 s.
const QUESTION_AWAITED_MS: u64 = 20_000;

enum Turn {
    Taken,
    /// Try again at this time, or when something arrives.
    Waits(Option<Instant>),
}

impl Turn {
    /// A step that was put off is tried again soon.
    fn stalled(now: Instant) -> Self {
        Self::Waits(Some(now + STALL))
    }
}

impl Destination<'_> {
    pub(super) fn admit_tasks(&mut self, id: FlowId) -> Option<Instant> {
        let mut waits = None;
        while let Some(first) = self.waiting(id, 1).pop() {
            let stalled = Turn::stalled(self.io.clock.now());
            if let Turn::Waits(until) = self.try_task(id, &first).unwrap_or(stalled) {
                waits = Some(until.into_iter().chain(self.doubt_those_behind(id, &first)).min());
                break;
            }
            self.wake_other_epochs(id);
        }
        self.expire_rest_of_skipped(id);
        self.tidy_lacked(id);
        if self.inbox.ledgers.get(&id).is_none_or(|ledger| ledger.queued.is_empty()) {
            self.inbox.issuers.forget_move(id, self.io.vault);
        }
        self.tidy_listed(id.source);
        let wake_at = [waits.flatten(), self.review_tasks_in_doubt(id), self.name_blockers(id, waits.is_some())];
        wake_at.into_iter().flatten().min()
    }

    /// A task from doubt may wait long for its issuer's word. The application can settle the later ones meanwhile.
    fn doubt_those_behind(&mut self, id: FlowId, first: &Held) -> Option<Instant> {
        let lacked = self.ledger_mut(id).lacked.clone();
        let behind = if lacked.contains(first.seq) { self.waiting(id, usize::MAX) } else { Vec::new() };
        let doubtful = behind.iter().filter(|task| !lacked.contains(task.seq) && self.is_doubtful(id, task));
        let done = self.cast_doubt(id, &doubtful.map(Held::onward).collect());
        self.unless_done(done)
    }

    /// The same issuer's tasks from other epochs may have been waiting for this flow.
    pub(super) fn wake_other_epochs(&mut self, id: FlowId) {
        self.io
            .out
            .replan_all(self.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other).filter(|&other| other != id));
    }

    /// Tells the application that those of `messages` that have no entry never will, and promises their source the same.
    pub(super) fn skip(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Result<(), Deferred> {
        let placed = self.ledger_mut(id).placed();
        let missing: Vec<_> = messages.into_iter().filter(|message| !placed.contains(message.start)).collect();
        for batch in missing.chunks(16) {
            self.keep_from_expiring(id, &batch.iter().cloned().collect())?;
            let permit = self.permit_to_amend(id, 20 * batch.len())?;
            self.enter(id, batch.iter().cloned())?;
            self.io.counters.expired += batch.len() as u64;
            self.amend(&permit, id, |tally| batch.iter().for_each(|message| tally.expired.insert(message.clone())));
        }
        Ok(())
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
    pub(super) fn still_to_come(&self, id: FlowId, span: &Span) -> impl Iterator<Item = Range<Seq>> + use<> {
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let placed = self.inbox.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let open = Ranges::from(span.pieces()).without(&placed.without(&doubted).union(&self.inbox.recall.seen(id)));
        let most = if open.is_empty() { 0 } else { usize::MAX };
        span.each_message().take(most).filter(move |message| open.contains(message.start))
    }

    fn try_task(&mut self, id: FlowId, task: &Held) -> Result<Turn, Deferred> {
        let (is_lacked, is_doubtful) = (self.ledger_mut(id).lacked.contains(task.seq), self.is_doubtful(id, task));
        if is_doubtful && !is_lacked {
            self.cast_doubt(id, &task.onward().into())?;
            return Ok(Turn::Taken);
        }
        let Some(mut claim) = self.claim_of(id, task) else {
            self.io.lose_to_damage(id, &(task.seq..task.seq + 1).into());
            return Ok(Turn::Taken);
        };
        let leave = self.leave_for(id, task, &claim);
        tracing::debug!(?id, task.seq, ?leave, "a task asks for its turn");
        match leave {
            Leave::Given | Leave::GivenBehind => {}
            Leave::Refused => return self.skip(id, [task.onward()]).map(|()| Turn::Taken),
            Leave::AwaitsReader => return Err(Deferred::ForOwner),
            Leave::AwaitsIssuer => return Ok(Turn::Waits(Some(self.ask_issuer(id)))),
        }
        for span in &claim.order.after {
            if let Turn::Waits(until) = self.pass_predecessors(id, task, span)? {
                return Ok(Turn::Waits(until));
            }
        }
        for span in &self.listed_before(id, task, &claim) {
            let stalled = Turn::stalled(self.io.clock.now());
            if let Turn::Waits(until) = self.pass_predecessors(id, task, span).unwrap_or(stalled) {
                // Its issuer may know that it is the earlier.
                return Ok(Turn::Waits(until.into_iter().chain([self.ask_issuer(id)]).min()));
            }
        }
        let unlisted = self.unlisted_before(id, task.seq, &claim);
        if !unlisted.is_empty() {
            return Ok(Turn::Waits(unlisted.iter().any(|other| !other.are_earlier).then(|| self.ask_issuer(id))));
        }
        let permit = self.permit_to_amend(id, 32)?;
        if let Some(retry) = self.ledger_mut(id).vouching.retry_of(task.seq) {
            claim.descent.move_to(retry);
            self.inbox.issuers.note_move(id, &permit, self.io.vault);
        }
        match leave {
            Leave::GivenBehind => self.inbox.issuers.note_run_behind(&claim.descent, &permit, self.io.vault),
            _ => self.inbox.issuers.note_run(&claim.descent, &permit, self.io.vault),
        }
        if is_lacked {
            self.enter_from_doubt(&permit, id, &[*task])?
        } else {
            self.enter(id, [task.onward()])?
        }
        Ok(Turn::Taken)
    }

    /// Lets `task` past the tasks of `span`, if each has had its turn or can be waited for no longer.
    fn pass_predecessors(&mut self, id: FlowId, task: &Held, span: &Span) -> Result<Turn, Deferred> {
        let (flow, now) = (span.flow(id), self.io.now());
        if self.is_past(flow, span) {
            return Ok(Turn::Taken);
        }
        let may_have_run = !self.doubtful_among(id, task, span).is_empty();
        if self.may_predate_loss(self.dated(task), span.oldest_s) {
            let settled = self.ledger_mut(id).vouching.settled(task.seq, flow.epoch, span.pieces().into());
            self.stop_awaiting(flow, &settled)?;
            if self.is_past(flow, span) {
                return Ok(Turn::Taken);
            }
        }
        let margin_ms = if may_have_run { QUESTION_AWAITED_MS } else { SKIP_MARGIN_MS };
        let wait_ms =
            (u64::from(span.ends_in_s) * 1000 + margin_ms).saturating_sub(self.io.proven_age_ms(id.class, task));
        if wait_ms > 0 {
            // The lost disk's receipt may have reached the issuer since, and then nobody will send these again.
            let ask_again_at = may_have_run.then(|| self.ask_issuer(id));
            return Ok(Turn::Waits(ask_again_at.into_iter().chain([now + Duration::from_millis(wait_ms)]).min()));
        } else if may_have_run && self.awaits_a_record() {
            return Ok(Turn::Waits(None));
        }
        let passed =
            if may_have_run { self.doubtful_among(id, task, span) } else { self.still_to_come(flow, span).collect() };
        let each = span.each_message().filter(|message| passed.contains(message.start));
        self.end_doubt(flow, &passed)?;
        if !may_have_run {
            return self.skip(flow, each).map(|()| Turn::Taken);
        }
        self.pass_in_doubt(flow, each)?;
        if self.doubtful_among(id, task, span) == passed {
            return Ok(Turn::Waits(Some(now + STALL)));
        }
        self.pass_predecessors(id, task, span)
    }

    /// The tasks of `span` that are still to come and that a lost disk may have run. A span gives only its oldest age, so
    /// this leaves out those that their issuer, or their own age, shows to be newer.
    fn doubtful_among(&mut self, id: FlowId, task: &Held, span: &Span) -> Ranges {
        let flow = span.flow(id);
        if !self.may_have_delivered(id, self.dated(task), span.oldest_s) {
            return Ranges::default();
        }
        let since_loss = self.ledger_mut(id).vouching.since_loss(flow.epoch);
        let here = |seq| self.io.flows.get(&flow).and_then(|pieces| pieces.get(seq));
        let is_newer = |seq| since_loss.contains(seq) || here(seq).is_some_and(|first| !self.is_doubtful(flow, first));
        self.still_to_come(flow, span).filter(|message| !is_newer(message.start)).collect()
    }
}
