//! Whether a task may still run, and which tasks that it does not list must go first.
//!
//! A live task is refused only on proof: a later one has run, or its issuer knows how it ended. Without proof either
//! way, it waits.

use embermesh_bundle::{Class, Epoch, FlowId, Ranges, Seq};

use super::Destination;
use super::issuers::{Descent, Precedence};
use crate::core::every_epoch_of;
use crate::flow::Held;
use crate::piece::{Order, Retry};

/// What a task says of its own place.
pub struct Claim {
    pub order: Box<Order>,
    pub descent: Descent,
    retry: Option<Retry>,
}

impl Claim {
    pub fn is_retry(&self) -> bool {
        self.retry.is_some()
    }

    pub fn lists(&self, id: FlowId, flow: FlowId) -> Ranges {
        self.order.after.iter().filter(|span| span.flow(id) == flow).map(|span| span.pieces()).collect()
    }

    /// Whether its issuer may yet give it the place of the start that retried it.
    fn may_move(&self, id: FlowId) -> bool {
        self.retry.is_some_and(|retry| retry.start != id.epoch)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leave {
    Given,
    /// A later start has had tasks in the inbox, but they all expired unread.
    GivenBehind,
    Refused,
    /// A later task is in the inbox, and may run or expire.
    AwaitsReader,
    AwaitsIssuer,
}

/// Open tasks of another start, which a task must wait for though it does not list them.
pub struct Unlisted {
    pub flow: FlowId,
    pub tasks: Vec<Held>,
    /// Otherwise neither start is known to be the earlier.
    pub are_earlier: bool,
}

impl Destination<'_> {
    /// `None` if the task is damaged.
    pub(super) fn claim_of(&mut self, id: FlowId, task: &Held) -> Option<Claim> {
        let head = self.io.vault.get_piece(task.record)?.piece.head;
        let (order, retry) = (head.order?, head.retry);
        Some(Claim { descent: Descent::of(id, &order, retry.is_some()), order, retry })
    }

    pub(super) fn leave_for(&mut self, id: FlowId, task: &Held, claim: &Claim) -> Leave {
        if self.is_overtaken(id, task.seq) {
            // The record may yet be unsure of it.
            return if self.awaits_a_record() { Leave::AwaitsReader } else { Leave::Refused };
        } else if self.may_be_overtaken(id, task.seq) {
            let is_over = self.ledger_mut(id).vouching.over().contains(task.seq);
            return if is_over { Leave::Refused } else { Leave::AwaitsIssuer };
        } else if self.ledger_mut(id).queued.last() > Some(task.seq) {
            return Leave::AwaitsReader;
        }
        let (last, precedence) = self.precedence(id, task, &claim.descent);
        let is_doubtful = self.is_doubtful(id, task);
        let must_follow = self.inbox.issuers.last_start(id.source).filter(|_| precedence != Precedence::SameOrLater);
        let vouching = &self.ledger_mut(id).vouching;
        let (word, is_over) = (vouching.may_run(task.seq, must_follow), vouching.over().contains(task.seq));
        let overtaken_by = last.filter(|&last| match precedence {
            Precedence::SameOrLater => false,
            Precedence::Earlier => true,
            Precedence::Unknown => vouching.is_before(last),
        });
        match (precedence, overtaken_by) {
            (Precedence::SameOrLater, _) if !is_doubtful => Leave::Given,
            _ if is_over => Leave::Refused,
            (Precedence::SameOrLater | Precedence::Unknown, _) if word == Some(true) => Leave::Given,
            _ if claim.may_move(id) && word == Some(true) => Leave::Given,
            (_, Some(later)) if !claim.may_move(id) || word.is_some() => match self.leave_behind(id, later, claim) {
                Leave::GivenBehind if is_doubtful => Leave::AwaitsIssuer,
                leave => leave,
            },
            _ => Leave::AwaitsIssuer,
        }
    }

    /// Whether a later task of its flow has run.
    fn is_overtaken(&mut self, id: FlowId, task: Seq) -> bool {
        self.ledger_mut(id).tally.delivered.last().max(self.inbox.recall.had(id).last()) > Some(task)
    }

    /// Whether a later task of its flow may have run without it. None can have if this one was served too, or if its issuer
    /// has listed it in every later one.
    fn may_be_overtaken(&mut self, id: FlowId, task: Seq) -> bool {
        let (unsure, later) = (self.inbox.recall.unsure(id), self.has_run(id));
        let ledger = self.ledger_mut(id);
        let was_served = unsure.contains(task) || ledger.may_have_run().is_some_and(|served| served.contains(task));
        later.without(&ledger.lacked.without(&unsure)).last() > Some(task)
            && !was_served
            && ledger.vouching.may_run(task, None) != Some(true)
    }

    /// The entries of an old disk are about to go, and with them the proof that these tasks were served ahead of one that
    /// may have run. With no room to note that, they need their issuer's word.
    pub(super) fn note_served_ahead(&mut self) {
        let tasks = self.inbox.ledgers.iter().filter(|(id, _)| id.class == Class::Task);
        let ahead = tasks.filter_map(|(&id, ledger)| {
            Some((id, ledger.queued.intersection(&(0..ledger.may_have_run()?.last()?).into())))
        });
        for (id, pieces) in ahead.collect::<Vec<_>>() {
            if let Ok(permit) = self.permit_to_amend(id, pieces.iter().len()) {
                self.note_may_have_run(&permit, id, &pieces.intersection(&self.served_in(id)));
            }
        }
    }

    /// A task of the `later` start has had an entry, which is not yet to have run.
    fn leave_behind(&self, id: FlowId, later: Epoch, claim: &Claim) -> Leave {
        let later = FlowId { epoch: later, ..id };
        match self.inbox.ledgers.get(&later) {
            Some(ledger) if self.has_run(later).is_empty() && self.inbox.issuers.follows_the_rest(&claim.descent) => {
                match ledger.queued.is_empty() {
                    true if ledger.tally.expired.is_empty() => Leave::Refused,
                    true => Leave::GivenBehind,
                    false => Leave::AwaitsReader,
                }
            }
            Some(ledger) if self.has_run(later).is_empty() && !ledger.queued.is_empty() => Leave::AwaitsReader,
            _ => Leave::Refused,
        }
    }

    /// The start of the last task that the application had from this issuer, on this disk or a lost one, and where `task`
    /// stands beside it.
    fn precedence(&self, id: FlowId, task: &Held, descent: &Descent) -> (Option<Epoch>, Precedence) {
        let is_old = self.may_predate_loss(self.dated(task), task.retried.earlier_s());
        let before_loss = self.inbox.recall.last_start(id.source).filter(|_| is_old);
        let issuers = &self.inbox.issuers;
        (issuers.last_start(id.source).or(before_loss), issuers.precedence(descent, before_loss))
    }

    /// The tasks of a flow that the application has had, or may have had.
    fn has_run(&self, id: FlowId) -> Ranges {
        let ledger = self.inbox.ledgers.get(&id);
        let handed = ledger.map(|ledger| ledger.handed_over().without(&ledger.queued)).unwrap_or_default();
        handed.union(&self.inbox.recall.had(id))
    }

    /// An issuer lists no task that it has lost, but the device may hold one.
    pub(super) fn unlisted_before(&mut self, id: FlowId, task: Seq, claim: &Claim) -> Vec<Unlisted> {
        let others =
            self.io.flows.range(every_epoch_of(id)).filter(|(flow, held)| **flow != id && !held.held().is_empty());
        let others: Vec<FlowId> = others.map(|(&flow, _)| flow).collect();
        let first_open = |flow| {
            let tasks = self.open_tasks(flow, &claim.lists(id, flow));
            Some((flow, self.claim_of(flow, tasks.first()?)?, tasks))
        };
        let mut others: Vec<(FlowId, Claim, Vec<Held>)> = others.into_iter().filter_map(first_open).collect();
        others.retain(|(flow, other, _)| !other.lists(*flow, id).contains(task));
        // A start that names a later one is later too.
        let mut later = vec![id.epoch];
        while let Some(start) = later.pop() {
            let vouching = &self.ledger_mut(id).vouching;
            let is_later = |(flow, other, _): &mut (FlowId, Claim, _)| {
                !claim.descent.names(flow.epoch) && (other.descent.names(start) || vouching.is_before(flow.epoch))
            };
            later.extend(others.extract_if(.., is_later).map(|(flow, ..)| flow.epoch));
        }
        let holds_it_up = |(flow, other, tasks): (FlowId, Claim, Vec<Held>)| {
            let is_overtaken = !other.may_move(flow)
                && self.precedence(flow, &tasks[0], &other.descent).1 == Precedence::Earlier
                && self.waiting(flow, 1).first().is_none_or(|next| next.seq != tasks[0].seq);
            let are_earlier = claim.descent.names(flow.epoch) || self.ledger_mut(flow).vouching.is_before(id.epoch);
            (!is_overtaken).then_some(Unlisted { flow, tasks, are_earlier })
        };
        let mut unlisted: Vec<Unlisted> = others.into_iter().filter_map(holds_it_up).collect();
        if claim.is_retry() {
            // It was sealed by a later start, which may have lost the tasks of its own flow too.
            let tasks = self.open_tasks(id, &claim.lists(id, id).union(&(task..Seq::MAX).into()));
            unlisted.extend((!tasks.is_empty()).then_some(Unlisted { flow: id, tasks, are_earlier: true }));
        }
        unlisted
    }

    /// The first pieces of the live tasks of a flow that have yet to take their turn, `except` for some.
    fn open_tasks(&mut self, id: FlowId, except: &Ranges) -> Vec<Held> {
        let ledger = self.ledger_mut(id);
        let (placed, over) = (ledger.placed(), ledger.vouching.over());
        let flow = &self.io.flows[&id];
        let closed = placed.without(&flow.destination.in_doubt).union(&over).union(&self.inbox.recall.seen(id));
        let open = flow.held().without(&closed).without(except);
        let is_live = |held: &&Held| held.is_first && self.io.clock.age(held.stamp).least < held.lifetime_ms.into();
        flow.among(&open).filter(is_live).copied().collect()
    }
}
