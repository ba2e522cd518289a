//! The one question that a device asks of an issuer: which of these tasks may still run?
//!
//! An issuer that has had a task ever since accepting it has listed it in every later one, so none can have passed it
//! unseen. It *vouches* for such a task. It cannot for one that came back from a mirror or with an old disk, since it may
//! have issued others while that one was lost. Nor can it for a retry, if it has lost a disk since the booking.
//! Such a task is not over for that. It waits, unless the answer shows that it has ended or been overtaken.
//!
//! A device needs that word if the task does not name the last start that ran, or if it has lost its disk
//! and has no record of what ran. A source also knows its messages' ages best, and so can clear a doubt that came of a
//! guess or a slow path, whatever their class.

use embermesh_bundle::{Backoff, Class, Epoch, FlowId, Instant, MessageId, Ranges, Seq, wire_struct};

use super::Destination;
use crate::clock::Age;
use crate::control::{Control, Trailing};
use crate::core::every_epoch_of;
use crate::piece::Retry;
use crate::wire::MOST_RANGES;

pub const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(10, 640);
/// Over the minutes that these take, either end may confirm its clock, which can clear a doubt.
const MOST_ANSWERS: u32 = 5;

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
    /// Release 0.3.0 skips the other tasks that it asked about.
    pub may_run: Ranges,
    /// The issuer's tasks for this device that have no outcome yet, by start.
    pub open: Vec<(Epoch, Ranges)>,
    /// Those of them that were surely accepted after the device's loss.
    pub since_loss: Vec<(Epoch, Ranges)>,
    /// The retries that may run. Each takes the place of the start that accepted it, whichever try the device has.
    pub retries: Vec<(Seq, Retry)>,
}
wire_struct!(Voucher { may_run, open, since_loss, retries });

/// What an issuer can prove of the tasks that it does not vouch for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hindsight {
    /// It knows how these ended.
    pub over: Ranges,
    /// These starts came after the one that was asked about.
    pub later: Vec<Epoch>,
}
wire_struct!(Hindsight { over, later });

/// How far a device has come with its question about one flow.
#[derive(Debug, Default)]
pub struct Vouching {
    answer: Option<Box<(Query, Voucher, Hindsight)>>,
    /// The issuer's start that gave it.
    answered_in: Option<Epoch>,
    asked: Option<Asked>,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    question: MessageId,
    times: u32,
    at: Instant,
    is_answered: bool,
}

impl Vouching {
    /// Whether `task` may run, if its issuer has said. The word does not place it after a task that has run since, so
    /// if `must_follow` a start, the question must have named that one.
    pub fn may_run(&self, task: Seq, must_follow: Option<Epoch>) -> Option<bool> {
        let (query, voucher, _) = &**self.answer.as_ref()?;
        let is_current = must_follow.is_none() || query.last_run == must_follow;
        (is_current && query.tasks.contains(task)).then(|| voucher.may_run.contains(task))
    }

    /// Those of the `listed` predecessors of `task`, from `start`, whose outcomes the issuer has learnt since.
    pub fn settled(&self, task: Seq, start: Epoch, listed: Ranges) -> Ranges {
        let Some((_, voucher, _)) = self.answer.as_deref().filter(|(_, voucher, _)| voucher.may_run.contains(task))
        else {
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

    pub fn over(&self) -> Ranges {
        self.answer.as_ref().map(|answer| answer.2.over.clone()).unwrap_or_default()
    }

    /// Whether the issuer has said that this flow's start came before `start`.
    pub fn is_before(&self, start: Epoch) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.2.later.contains(&start))
    }

    pub fn answered_in(&self) -> Option<Epoch> {
        self.answered_in
    }

    /// Whether the issuer has answered about all of `pieces`, and so often that asking again is unlikely to tell more.
    pub fn is_exhausted(&self, pieces: &Ranges) -> bool {
        self.asked.is_some_and(|asked| asked.is_answered && asked.times >= MOST_ANSWERS) && self.covers(pieces)
    }

    fn covers(&self, pieces: &Ranges) -> bool {
        let pieces = pieces.clone().split_lowest(MOST_RANGES);
        self.answer.as_ref().is_some_and(|answer| pieces.without(&answer.0.tasks).is_empty())
    }
}

impl Destination<'_> {
    pub fn hear_voucher(&mut self, from: Epoch, query: Query, voucher: Voucher, hindsight: Hindsight) {
        let id = query.flow;
        let is_same_loss = query.loss.map(|(at, _)| at) == self.inbox.lost_at.map(|lost_at| lost_at.at);
        // A carrier may bring the answer many starts later. If this disk then shows as old, the answer is dropped.
        let is_own = query.start == self.io.epoch || self.inbox.log.served_in().any(|start| start == query.start);
        if is_own && is_same_loss && self.io.flows.contains_key(&id) {
            let vouching = &mut self.ledger_mut(id).vouching;
            vouching.answer = Some(Box::new((query, voucher, hindsight)));
            vouching.asked.iter_mut().for_each(|asked| asked.is_answered = true);
            vouching.answered_in = Some(from);
            // An earlier start of the issuer could not place this one.
            for other in self.io.flows.range(every_epoch_of(id)).map(|(&other, _)| other).collect::<Vec<_>>() {
                let vouching = &mut self.ledger_mut(other).vouching;
                vouching.asked.take_if(|asked| asked.is_answered && vouching.answered_in != Some(from));
                self.io.out.replan(other);
            }
        }
    }

    /// Asks, if it is time, and returns when to ask again. The same question is repeated ever more slowly.
    pub(super) fn ask_issuer(&mut self, id: FlowId) -> Instant {
        let (now, last_run) = (self.io.now(), self.inbox.issuers.last_start(id.source));
        let Some(flow) = self.io.flows.get(&id) else { return now + ASK_AGAIN_AFTER.first };
        let is_task = id.class == Class::Task;
        let mut open = if is_task { flow.held().clone() } else { flow.destination.in_doubt.clone() };
        let vouching = &self.ledger_mut(id).vouching;
        let is_same = vouching.covers(&open)
            && vouching.answer.as_ref().is_some_and(|one| !is_task || one.0.last_run == last_run);
        let asked = vouching.asked;
        let times = asked.filter(|asked| is_same || !asked.is_answered).map_or(0, |asked| asked.times);
        match asked.map(|asked| (asked.question, asked.at + ASK_AGAIN_AFTER.wait(times.saturating_sub(1)))) {
            Some((_, due)) if now < due => return due,
            Some((question, _)) if self.io.is_holding(question) => return now + ASK_AGAIN_AFTER.first,
            _ => {}
        }
        let age_of = |lost_at| self.io.clock.ages_together(lost_at, self.io.clock.stamp(Age::default())).0;
        let loss = self.inbox.lost_at.map(|lost_at| (lost_at.at, age_of(lost_at).least));
        let query = Query { flow: id, tasks: open.split_lowest(MOST_RANGES), start: self.io.epoch, last_run, loss };
        let control = Control::Vouch { query, can_wait: Trailing(Some(true)) };
        if let Ok(question) = self.send_control(id.source, &control) {
            self.ledger_mut(id).vouching.asked =
                Some(Asked { question, times: times + 1, at: now, is_answered: false });
        }
        now + ASK_AGAIN_AFTER.wait(times)
    }
}
