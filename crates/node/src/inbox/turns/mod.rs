//! Task order. Each task lists the earlier ones whose outcome its issuer did not know, and runs when each of those
//! has its place in the inbox, as a message or as skipped. No timer ends the wait for one that is alive.

pub mod awaited;
mod blockers;
pub mod called_off;
pub mod errands;
pub mod listed;
mod precedence;
pub mod spent;

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Ranges};
use embermesh_wire::Errand;
pub use embermesh_wire::piece::SKIP_MARGIN_MS;
use embermesh_wire::piece::Span;

use super::clerk::Clerk;
use super::deferred::Deferred;
use crate::flow::Held;
use crate::io::STALL;
use awaited::{awaits_the_application, has_had, may_have_run_before_loss, wait_for_file};
use blockers::Blockers;
use called_off::CalledOff;
use errands::Errands;
use listed::Listings;
use precedence::{Candidate, Leave};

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

/// What task order must remember beyond the books.
#[derive(Default)]
pub struct Turns {
    pub listings: Listings,
    pub blockers: Blockers,
    pub errands: Errands,
    pub called_off: CalledOff,
}

impl Turns {
    pub fn admit_tasks(&mut self, clerk: &mut Clerk, id: FlowId) -> Option<Instant> {
        let mut waits = None;
        while let Some(first) = clerk.waiting(id, 1).pop() {
            clerk.io.flows.open(id).destination.awaits_a_file = false;
            let stalled = Turn::stalled(clerk.io.clock.now());
            if let Turn::Waits(until) = self.try_task(clerk, id, &first).unwrap_or(stalled) {
                waits = Some(until.into_iter().chain(self.doubt_those_behind(clerk, id, &first)).min());
                break;
            }
            clerk.wake_other_epochs(id);
        }
        clerk.expire_rest_of_skipped(id);
        clerk.tidy_lacked(id);
        if clerk.books.ledgers.get(&id).is_none_or(|ledger| ledger.queued.is_empty()) {
            clerk.books.issuers.forget_move(id, clerk.io.vault);
        }
        self.listings.tidy_listed(clerk, id.source);
        let wake_at = [
            waits.flatten(),
            clerk.review_tasks_in_doubt(id),
            self.blockers.name_blockers(clerk, &self.listings, id, waits.is_some()),
        ];
        wake_at.into_iter().flatten().min()
    }

    /// A task from doubt may wait long for its issuer's word. The application can settle the later ones meanwhile.
    fn doubt_those_behind(&mut self, clerk: &mut Clerk, id: FlowId, first: &Held) -> Option<Instant> {
        let lacked = clerk.ledger_mut(id).lacked.clone();
        let behind = if lacked.contains(first.seq) { clerk.waiting(id, usize::MAX) } else { Vec::new() };
        let doubtful = behind.iter().filter(|task| !lacked.contains(task.seq) && clerk.is_doubtful(id, task));
        let done = clerk.cast_doubt(id, &doubtful.map(Held::onward).collect());
        clerk.unless_done(done)
    }

    fn try_task(&mut self, clerk: &mut Clerk, id: FlowId, task: &Held) -> Result<Turn, Deferred> {
        let (is_lacked, is_doubtful) = (clerk.ledger_mut(id).lacked.contains(task.seq), clerk.is_doubtful(id, task));
        if is_doubtful && !is_lacked {
            clerk.cast_doubt(id, &task.onward().into())?;
            return Ok(Turn::Taken);
        }
        let Some(claim) = Candidate::read(clerk.io.vault, id, task) else {
            clerk.io.lose_to_damage(id, &(task.seq..task.seq + 1).into());
            return Ok(Turn::Taken);
        };
        let leave = claim.leave(clerk);
        tracing::debug!(?id, task.seq, ?leave, "a task asks for its turn");
        match leave {
            Leave::Given | Leave::GivenBehind => {}
            Leave::Refused => return self.refuse(clerk, id, task, &claim),
            Leave::AwaitsReader => return Err(Deferred::ForOwner),
            Leave::AwaitsIssuer => return Ok(Turn::Waits(Some(clerk.ask_issuer(id)))),
        }
        for span in &claim.order.after {
            if let Turn::Waits(until) = self.pass_predecessors(clerk, id, task, span)? {
                return Ok(Turn::Waits(until));
            }
        }
        for span in &self.listings.listed_before(clerk, id, task, &claim) {
            let stalled = Turn::stalled(clerk.io.clock.now());
            if let Turn::Waits(until) = self.pass_predecessors(clerk, id, task, span).unwrap_or(stalled) {
                // Its issuer may know that it is the earlier.
                return Ok(Turn::Waits(until.into_iter().chain([clerk.ask_issuer(id)]).min()));
            }
        }
        let unlisted = claim.unlisted_before(clerk);
        if !unlisted.is_empty() {
            return Ok(Turn::Waits(unlisted.iter().any(|other| !other.are_earlier).then(|| clerk.ask_issuer(id))));
        }
        if let Some(wait) = wait_for_file(clerk, id, task, &claim) {
            clerk.io.flows.open(id).destination.awaits_a_file = true;
            return Ok(wait);
        }
        let (sent, held_s) = (clerk.dated(task), claim.after_file.as_ref().and_then(|mark| mark.held_s));
        let may_have_run =
            claim.after_file.as_ref().is_some_and(|mark| may_have_run_before_loss(clerk, id, sent, mark));
        let lacks_its_file = claim.after_file.as_ref().is_some_and(|mark| !has_had(clerk, mark.file_id(id)));
        let is_called_off = matches!(claim.errand, Some(Errand::Key { digest, .. })
            if self.called_off.bars(id.source, digest, sent, held_s, &clerk.io));
        let needs_the_record = claim.errand.is_some_and(|errand| errands::may_predate_loss(clerk, errand, sent));
        if (may_have_run || lacks_its_file || needs_the_record) && awaits_the_application(clerk) {
            return Err(Deferred::ForOwner);
        } else if self.errands.bars(clerk, id, task, claim.errand) || is_called_off || may_have_run {
            // `expired` would tell the operator that the order has not run here.
            clerk.skip_in_doubt(id, vec![task.onward()])?;
            clerk.tell_when_read(id, &task.onward().into());
            return Ok(Turn::Taken);
        } else if lacks_its_file {
            clerk.skip(id, [task.onward()])?;
            clerk.tell_when_read(id, &task.onward().into());
            return Ok(Turn::Taken);
        }
        let permit = clerk.permit_to_amend(id, if claim.errand.is_some() { 96 } else { 32 })?;
        match leave {
            Leave::GivenBehind => clerk.books.issuers.note_run_behind(&claim.descent, &permit, clerk.io.vault),
            _ => clerk.books.issuers.note_run(&claim.descent, &permit, clerk.io.vault),
        }
        if is_lacked {
            clerk.enter_from_doubt(&permit, id, &[*task])?
        } else {
            clerk.enter(id, [task.onward()])?
        }
        if let Some(errand) = claim.errand {
            self.errands.note_turn(clerk, id, task, errand, &permit);
        }
        Ok(Turn::Taken)
    }

    /// Later tasks may list the predecessors of `task` with its own, later end. So it passes those that are over before it goes.
    fn refuse(&mut self, clerk: &mut Clerk, id: FlowId, task: &Held, claim: &Candidate) -> Result<Turn, Deferred> {
        let age_ms = clerk.io.proven_age_ms(id.class, task);
        for span in claim.order.after.iter().filter(|span| u64::from(span.ends_in_s) * 1000 <= age_ms) {
            if let Turn::Waits(until) = self.pass_predecessors(clerk, id, task, span)? {
                return Ok(Turn::Waits(until));
            }
        }
        clerk.skip(id, [task.onward()]).map(|()| Turn::Taken)
    }

    /// Lets `task` past the tasks of `span`, if each has had its turn or can be waited for no longer.
    fn pass_predecessors(&mut self, clerk: &mut Clerk, id: FlowId, task: &Held, span: &Span) -> Result<Turn, Deferred> {
        let (flow, now) = (span.flow(id), clerk.io.now());
        if clerk.is_past(flow, span) {
            return Ok(Turn::Taken);
        }
        let may_have_run = !self.doubtful_among(clerk, id, task, span).is_empty();
        if clerk.may_predate_loss(clerk.dated(task), span.oldest_s) {
            let settled = clerk.ledger_mut(id).vouching.settled(task.seq, flow.epoch, span.pieces().into());
            clerk.stop_awaiting(flow, &settled)?;
            if clerk.is_past(flow, span) {
                return Ok(Turn::Taken);
            }
        }
        let margin_ms = if may_have_run { QUESTION_AWAITED_MS } else { SKIP_MARGIN_MS };
        let wait_ms =
            (u64::from(span.ends_in_s) * 1000 + margin_ms).saturating_sub(clerk.io.proven_age_ms(id.class, task));
        if wait_ms > 0 {
            // The lost disk's receipt may have reached the issuer since, and then nobody will send these again.
            let ask_again_at = may_have_run.then(|| clerk.ask_issuer(id));
            return Ok(Turn::Waits(ask_again_at.into_iter().chain([now + Duration::from_millis(wait_ms)]).min()));
        } else if may_have_run && clerk.awaits_a_record() {
            return Ok(Turn::Waits(None));
        }
        let passed = if may_have_run {
            self.doubtful_among(clerk, id, task, span)
        } else {
            clerk.still_to_come(flow, span).collect()
        };
        let each = span.each_message().filter(|message| passed.contains(message.start));
        clerk.end_doubt(flow, &passed)?;
        if !may_have_run {
            return clerk.skip(flow, each).map(|()| Turn::Taken);
        }
        clerk.pass_in_doubt(flow, each)?;
        if self.doubtful_among(clerk, id, task, span) == passed {
            return Ok(Turn::Waits(Some(now + STALL)));
        }
        self.pass_predecessors(clerk, id, task, span)
    }

    /// The tasks of `span` that are still to come and that a lost disk may have run. A span gives only its oldest age, so
    /// this leaves out those that their issuer, or their own age, shows to be newer.
    fn doubtful_among(&mut self, clerk: &mut Clerk, id: FlowId, task: &Held, span: &Span) -> Ranges {
        let flow = span.flow(id);
        if !clerk.may_have_delivered(id, clerk.dated(task), span.oldest_s) {
            return Ranges::default();
        }
        let since_loss = clerk.ledger_mut(id).vouching.since_loss(flow.epoch);
        let here = |seq| clerk.io.flows.get(&flow).and_then(|pieces| pieces.get(seq));
        let is_newer = |seq| since_loss.contains(seq) || here(seq).is_some_and(|first| !clerk.is_doubtful(flow, first));
        clerk.still_to_come(flow, span).filter(|message| !is_newer(message.start)).collect()
    }
}
