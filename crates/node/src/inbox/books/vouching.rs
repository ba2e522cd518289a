//! The one question that a device asks of an issuer: which of these tasks may still run?
//!
//! An issuer that has had a task ever since accepting it has listed it in every later one, so none can have passed it
//! unseen. It *vouches* for such a task. It cannot for one that came back from a mirror or with an old disk, since it may
//! have issued others while that one was lost. Nor can it for a retry, if it has lost a disk or issued a newer task since the booking.
//! Such a task is not over for that. It waits, unless the answer shows that it has ended or been overtaken.
//!
//! A device needs that word if the task does not name the last start that ran, or if it has lost its disk
//! and has no record of what ran. A source also knows its messages' ages best, and so can clear a doubt that came of a
//! guess or a slow path, whatever their class.

use std::time::Duration;

use embermesh_wire::MOST_RANGES;
use embermesh_wire::control::{Hindsight, Query, Voucher};

use embermesh_bundle::{Backoff, Class, Epoch, Instant, MessageId, Ranges, Seq};

pub const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(10, 640);
/// Over the minutes that these take, either end may confirm its clock, which can clear a doubt.
const MOST_ANSWERS: u32 = 5;
/// The time that a question waits on a link hides as much of a message's margin. So if an answer has taken this long, a few
/// more are asked for, which are far enough apart to find the links idle.
const SLOW_ANSWER: Duration = Duration::from_secs(20);
const MOST_SLOW_ANSWERS: u32 = 8;

/// How far a device has come with its question about one flow.
#[derive(Debug, Default)]
pub struct Vouching {
    answer: Option<Box<(Query, Voucher, Hindsight)>>,
    /// The issuer's start that gave it.
    answered_in: Option<Epoch>,
    asked: Option<Asked>,
    /// How many of the source's own questions have been answered with a marginal doubt left out.
    answers_put_off: u8,
}

#[derive(Clone, Copy, Debug)]
struct Asked {
    question: MessageId,
    times: u32,
    at: Instant,
    answered_after: Option<Duration>,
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

    pub fn over(&self) -> Ranges {
        self.answer.as_ref().map(|answer| answer.2.over.clone()).unwrap_or_default()
    }

    /// Whether the issuer has said that this flow's start came before `start`.
    pub fn is_before(&self, start: Epoch) -> bool {
        self.answer.as_ref().is_some_and(|answer| answer.2.later.contains(&start))
    }

    /// Returns false once the source has been left to ask again often enough.
    pub fn put_off_answer(&mut self) -> bool {
        self.answers_put_off = self.answers_put_off.saturating_add(1);
        u32::from(self.answers_put_off) <= MOST_SLOW_ANSWERS
    }

    /// Whether so many of the source's questions have seemed slow that a busy link is no longer the likely cause.
    pub fn is_always_slow(&self) -> bool {
        u32::from(self.answers_put_off) > MOST_ANSWERS
    }

    pub fn answered_in(&self) -> Option<Epoch> {
        self.answered_in
    }

    /// Whether the issuer has answered about all of `pieces`, and so often that asking again is unlikely to tell more.
    pub fn is_exhausted(&self, pieces: &Ranges, is_marginal: bool) -> bool {
        let most = |took| if is_marginal && took >= SLOW_ANSWER { MOST_SLOW_ANSWERS } else { MOST_ANSWERS };
        self.asked.is_some_and(|asked| asked.answered_after.is_some_and(|took| asked.times >= most(took)))
            && self.covers(pieces)
    }

    fn covers(&self, pieces: &Ranges) -> bool {
        let pieces = pieces.clone().split_lowest(MOST_RANGES);
        self.answer.as_ref().is_some_and(|answer| pieces.without(&answer.0.tasks).is_empty())
    }

    pub fn handle_answer(&mut self, from: Epoch, query: Query, voucher: Voucher, hindsight: Hindsight, now: Instant) {
        self.answer = Some(Box::new((query, voucher, hindsight)));
        self.asked.iter_mut().for_each(|asked| asked.answered_after = Some(now - asked.at));
        self.answered_in = Some(from);
    }

    /// The issuer is now in `start`. If an earlier one gave the answer, it could not place this one, so the device asks afresh.
    pub fn handle_start(&mut self, start: Epoch) {
        self.asked.take_if(|asked| asked.answered_after.is_some() && self.answered_in != Some(start));
    }

    /// How often the device has asked what it would now ask about `open`.
    pub fn times_asked(&self, class: Class, open: &Ranges, last_run: Option<Epoch>) -> u32 {
        let is_same = self.covers(open)
            && self.answer.as_ref().is_some_and(|one| class != Class::Task || one.0.last_run == last_run);
        self.asked.filter(|asked| is_same || asked.answered_after.is_none()).map_or(0, |asked| asked.times)
    }

    /// The last question's message, and when the next is due if the same has been asked so many `times`. A repeat leaves the
    /// path idle for as long as the answer took, or under a duty cycle each would wait for the airtime that the last has spent.
    pub fn last_question(&self, times: u32) -> Option<(MessageId, Instant)> {
        let asked = self.asked?;
        let rest = asked.answered_after.filter(|took| times > 0 && *took >= SLOW_ANSWER).unwrap_or_default();
        Some((asked.question, asked.at + ASK_AGAIN_AFTER.wait(times.saturating_sub(1)).max(2 * rest)))
    }

    pub fn handle_asked(&mut self, question: MessageId, times: u32, now: Instant) {
        self.asked = Some(Asked { question, times, at: now, answered_after: None });
    }
}
