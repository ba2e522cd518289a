//! The one question that a device asks of an issuer: which of these tasks may still run?
//!
//! An issuer that has had a task ever since accepting it has listed it in every later one, so none can have passed it
//! unseen. It *vouches* for such a task. It cannot for one that came back from a mirror or with an old disk, since it may
//! have issued others while that one was lost. Nor can it for a retry, if it has lost a disk since the booking.
//!
//! A device needs that word if the task does not name the last start that ran, or if it has lost its disk
//! and has no record of what ran. A source also knows its messages' ages best, and so can clear a doubt that came of a
//! guess or a slow path, whatever their class.

use std::time::Duration;

use embermesh_bundle::{Epoch, FlowId, Instant, MessageId, Ranges, Seq, wire_struct};

use crate::clock::Age;
use crate::context::Destination;
use crate::control::Control;
use crate::piece::Retry;
use crate::wire::MOST_RANGES;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 6;

/// A device's question. The answer repeats it, and counts only while the device would still ask the same.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub flow: FlowId,
    pub tasks: Ranges,
    /// The device's start. A word that was given to a lost disk proves nothing.
    start: Epoch,
    /// The issuer's start from which the device last ran a task.
    pub last_run: Option<Epoch>,
    /// The steady time of the device's loss, and how long ago that was at least.
    pub loss: Option<(u64, u64)>,
}
wire_struct!(Query { flow, tasks, start, last_run, loss });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Voucher {
    /// The other tasks that were asked about never may run.
    pub may_run: Ranges,
    /// The issuer's tasks for this device that have no outcome yet, by start.
    pub open: Vec<(Epoch, Ranges)>,
    /// Those of them that were surely accepted after the device's loss.
    pub since_loss: Vec<(Epoch, Ranges)>,
    /// The retries that may run. Each takes the place of the start that accepted it, whichever try the device has.
    pub retries: Vec<(Seq, Retry)>,
}
wire_struct!(Voucher { may_run, open, since_loss, retries });

/// How far a device has come with its question about one flow.
#[derive(Debug, Default)]
pub struct Vouching {
    answer: Option<Box<(Query, Voucher)>>,
    asked: Option<Asked>,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    question: MessageId,
    times: u32,
    repeat_at: Instant,
}

impl Vouching {
    /// Whether `task` may run, if its issuer has said. The word does not place it after a task that has run since, so
    /// if `must_follow` a start, the question must have named that one.
    fn may_run(&self, task: Seq, must_follow: Option<Epoch>) -> Option<bool> {
        let (query, voucher) = &**self.answer.as_ref()?;
        let is_current = must_follow.is_none() || query.last_run == must_follow;
        (is_current && query.tasks.contains(task)).then(|| voucher.may_run.contains(task))
    }

    /// Those of the `listed` predecessors of `task`, from `start`, whose outcomes the issuer has learnt since.
    pub fn settled(&self, task: Seq, start: Epoch, listed: Ranges) -> Ranges {
        let Some((_, voucher)) = self.answer.as_deref().filter(|(_, voucher)| voucher.may_run.contains(task)) else {
            return Ranges::default();
        };
        voucher.open.iter().filter(|(epoch, _)| *epoch == start).fold(listed, |left, (_, open)| left.without(open))
    }

    pub fn since_loss(&self, start: Epoch) -> Ranges {
        let by_start = self.answer.iter().flat_map(|answer| &answer.1.since_loss);
        by_start.filter(|(epoch, _)| *epoch == start).flat_map(|(_, tasks)| tasks.iter()).collect()
    }

    pub fn retry_of(&self, task: Seq) -> Option<Retry> {
        self.answer.as_ref()?.1.retries.iter().find(|(seq, _)| *seq == task).map(|&(_, retry)| retry)
    }

    pub fn is_unasked(&self) -> bool {
        self.answer.is_none() && self.asked.is_none()
    }
}

impl Destination<'_> {
    pub fn hear_voucher(&mut self, query: Query, voucher: Voucher) {
        let id = query.flow;
        let is_same_loss = query.loss.map(|(at, _)| at) == self.inbox.lost_at.map(|lost_at| lost_at.at);
        if query.start == self.epoch && is_same_loss && self.flows.contains_key(&id) {
            let soon = self.now() + ASK_AGAIN_AFTER;
            let vouching = &mut self.ledger_mut(id).vouching;
            vouching.answer = Some(Box::new((query, voucher)));
            vouching.asked =
                vouching.asked.map(|asked| Asked { times: 0, repeat_at: asked.repeat_at.min(soon), ..asked });
            self.dirty.insert(id);
        }
    }

    /// Whether the issuer has said that `task` may run. If it has not spoken, this asks, and returns when to ask again.
    pub(super) fn issuers_word(&mut self, id: FlowId, task: Seq, must_follow: Option<Epoch>) -> Result<bool, Instant> {
        self.ledger_mut(id).vouching.may_run(task, must_follow).ok_or_else(|| self.ask_issuer(id))
    }

    pub(super) fn ask_issuer(&mut self, id: FlowId) -> Instant {
        let now = self.now();
        let asked = self.ledger_mut(id).vouching.asked;
        let times = match asked {
            Some(Asked { repeat_at, .. }) if now < repeat_at => return repeat_at,
            Some(Asked { question, .. }) if self.is_holding(question) => return now + ASK_AGAIN_AFTER,
            _ => asked.map_or(0, |asked| asked.times),
        };
        let repeat_at = now + ASK_AGAIN_AFTER * (1 << times.min(MOST_DOUBLINGS));
        let tasks = self.flows.get(&id).map(|flow| flow.held().clone().split_lowest(MOST_RANGES)).unwrap_or_default();
        let age_of = |lost_at| self.clock.ages_together(lost_at, self.clock.stamp(Age::default())).0;
        let loss = self.inbox.lost_at.map(|lost_at| (lost_at.at, age_of(lost_at).least));
        let query =
            Query { flow: id, tasks, start: self.epoch, last_run: self.inbox.issuers.last_start(id.source), loss };
        if let Ok(question) = self.source().send_control(id.source, &Control::Vouch(query)) {
            self.ledger_mut(id).vouching.asked = Some(Asked { question, times: times + 1, repeat_at });
        }
        repeat_at
    }
}
