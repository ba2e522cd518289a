//! Whether a task may still run, and which tasks that it does not list must go first.
//!
//! A live task is refused only on proof: a later one has run, or its issuer knows how it ended. Without proof either
//! way, it waits.

use embermesh_bundle::{Epoch, FlowId, MessageId, Ranges, Seq};
use embermesh_vault::Vault;
use embermesh_wire::piece::Order;
use embermesh_wire::{AfterFile, Errand};

use crate::flow::{Held, every_epoch_of};
use crate::inbox::books::issuers::{Descent, Precedence};
use crate::inbox::clerk::Clerk;

/// A task that asks for its turn, with what it says of its own place.
pub struct Candidate {
    flow: FlowId,
    task: Held,
    pub order: Box<Order>,
    pub descent: Descent,
    pub errand: Option<Errand>,
    pub after_file: Option<AfterFile>,
    /// For how long after its acceptance that file may still come.
    pub file_wait_s: u32,
    pub is_retry: bool,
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

impl Candidate {
    pub fn lists(&self, id: FlowId, flow: FlowId) -> Ranges {
        self.order.after.iter().filter(|span| span.flow(id) == flow).map(|span| span.pieces()).collect()
    }

    /// `None` if the task is damaged.
    pub fn read(vault: &mut Vault, id: FlowId, task: &Held) -> Option<Self> {
        let head = vault.get_piece(task.record)?.piece.head;
        let errand = Errand::of(MessageId { flow: id, seq: task.seq }, &head);
        let (after_file, file_wait_s) = (AfterFile::of(&head), AfterFile::wait_s(&head));
        let (order, is_retry) = (head.order?, head.retry.is_some());
        Some(Self {
            flow: id,
            task: *task,
            descent: Descent::of(id, &order, is_retry),
            order,
            errand,
            after_file,
            file_wait_s,
            is_retry,
        })
    }

    pub fn leave(&self, clerk: &mut Clerk) -> Leave {
        let (id, task) = (self.flow, &self.task);
        if clerk.is_overtaken(id, task.seq) {
            // The record may yet be unsure of it.
            return if clerk.awaits_a_record() { Leave::AwaitsReader } else { Leave::Refused };
        } else if clerk.may_be_overtaken(id, task.seq) {
            let is_over = clerk.ledger_mut(id).vouching.over().contains(task.seq);
            return if is_over { Leave::Refused } else { Leave::AwaitsIssuer };
        } else if clerk.ledger_mut(id).queued.last() > Some(task.seq) {
            return Leave::AwaitsReader;
        }
        let (last, precedence) = self.precedence(clerk);
        let is_doubtful = clerk.is_doubtful(id, task);
        let must_follow = clerk.books.issuers.last_start(id.source).filter(|_| precedence != Precedence::SameOrLater);
        let vouching = &clerk.ledger_mut(id).vouching;
        let (word, is_over) = (vouching.may_run(task.seq, must_follow), vouching.over().contains(task.seq));
        let overtaken_by = last.filter(|&last| match precedence {
            Precedence::SameOrLater => false,
            Precedence::Earlier => true,
            Precedence::Unknown => vouching.is_before(last),
        });
        match (precedence, overtaken_by) {
            (Precedence::SameOrLater, _) if !is_doubtful => Leave::Given,
            _ if is_over => Leave::Refused,
            (_, None) if word == Some(true) => Leave::Given,
            (Precedence::Unknown, _) if word == Some(true) && !self.is_retry => Leave::Given,
            (_, Some(later)) => match self.leave_behind(clerk, later) {
                Leave::GivenBehind if is_doubtful => Leave::AwaitsIssuer,
                leave => leave,
            },
            _ => Leave::AwaitsIssuer,
        }
    }

    /// A task of the `later` start has had an entry, which is not yet to have run.
    fn leave_behind(&self, clerk: &Clerk, later: Epoch) -> Leave {
        let later = FlowId { epoch: later, ..self.flow };
        match clerk.books.ledgers.get(&later) {
            Some(ledger) if clerk.has_run(later).is_empty() && clerk.books.issuers.follows_the_rest(&self.descent) => {
                match ledger.queued.is_empty() {
                    true if ledger.tally.expired.is_empty() => Leave::Refused,
                    true => Leave::GivenBehind,
                    false => Leave::AwaitsReader,
                }
            }
            Some(ledger) if clerk.has_run(later).is_empty() && !ledger.queued.is_empty() => Leave::AwaitsReader,
            _ => Leave::Refused,
        }
    }

    /// The start of the last task that the application had from this issuer, on this disk or a lost one, and where `task`
    /// stands beside it.
    fn precedence(&self, clerk: &Clerk) -> (Option<Epoch>, Precedence) {
        let Self { flow: id, task, descent, .. } = self;
        let is_old = clerk.may_predate_loss(clerk.dated(task), task.retried.earlier_s());
        let before_loss = clerk.books.recall.last_start(id.source).filter(|_| is_old);
        let issuers = &clerk.books.issuers;
        (issuers.last_start(id.source).or(before_loss), issuers.precedence(descent, before_loss))
    }

    /// An issuer lists no task that it has lost, but the device may hold one.
    pub fn unlisted_before(&self, clerk: &mut Clerk) -> Vec<Unlisted> {
        let (id, task) = (self.flow, self.task.seq);
        let others =
            clerk.io.flows.range(every_epoch_of(id)).filter(|(flow, held)| **flow != id && !held.held().is_empty());
        let others: Vec<FlowId> = others.map(|(&flow, _)| flow).collect();
        let first_open = |flow| {
            let tasks = clerk.open_tasks(flow, &self.lists(id, flow));
            Some((flow, Candidate::read(clerk.io.vault, flow, tasks.first()?)?, tasks))
        };
        let mut others: Vec<(FlowId, Candidate, Vec<Held>)> = others.into_iter().filter_map(first_open).collect();
        others.retain(|(flow, other, _)| !other.lists(*flow, id).contains(task));
        // A start that names a later one is later too.
        let mut later = vec![id.epoch];
        while let Some(start) = later.pop() {
            let vouching = &clerk.ledger_mut(id).vouching;
            let is_later = |(flow, other, _): &mut (FlowId, Candidate, _)| {
                !self.descent.names(flow.epoch) && (other.descent.names(start) || vouching.is_before(flow.epoch))
            };
            later.extend(others.extract_if(.., is_later).map(|(flow, ..)| flow.epoch));
        }
        let holds_it_up = |(flow, other, tasks): (FlowId, Candidate, Vec<Held>)| {
            let is_overtaken = other.precedence(clerk).1 == Precedence::Earlier
                && clerk.waiting(flow, 1).first().is_none_or(|next| next.seq != tasks[0].seq);
            let are_earlier = self.descent.names(flow.epoch) || clerk.ledger_mut(flow).vouching.is_before(id.epoch);
            (!is_overtaken).then_some(Unlisted { flow, tasks, are_earlier })
        };
        let mut unlisted: Vec<Unlisted> = others.into_iter().filter_map(holds_it_up).collect();
        if self.is_retry {
            // It was sealed by a later start, which may have lost the tasks of its own flow too.
            let tasks = clerk.open_tasks(id, &self.lists(id, id).union(&(task..Seq::MAX).into()));
            unlisted.extend((!tasks.is_empty()).then_some(Unlisted { flow: id, tasks, are_earlier: true }));
        }
        unlisted
    }
}
