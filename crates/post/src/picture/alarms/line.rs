//! In what order one outlet gets its alarms, and how fast. A new fire waits for no repeat and for no other node's backlog.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::NodeId;

use super::{Backlog, Outcome, Turn};
use crate::clock::Moment;

const SORT_EVERY: Duration = Duration::from_millis(500);
/// Repeats may be half of these, so tries that hang leave room for a new fire.
const MOST_AT_ONCE: usize = 8;
/// After a failure, one alarm in this time finds out whether the outlet works again.
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// The wait before a repeat doubles from the first of these, up to one of the others.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_WAIT_AFTER_FAILURE: Duration = Duration::from_secs(10);
const LONGEST_WAIT_FOR_ANSWER: Duration = Duration::from_secs(300);
/// Nothing can overtake in a recipient's queue, so it gets no more until it answers, or for [`FIRST_WAIT`].
const MOST_QUEUED: u64 = 32;
/// A recipient that has answered nothing for this long may have lost its queue.
const QUEUE_LOST_AFTER: Duration = Duration::from_secs(30);

/// What has become of one alarm in this start.
#[derive(Clone, Copy, Default)]
pub struct Tries {
    count: u32,
    unanswered: u32,
    last: Last,
    queued: Option<Queued>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Last {
    #[default]
    None,
    OnItsWay,
    Failed(Moment),
    Queued(Moment),
}

/// An alarm's copies in the recipient's queue. Their places count all that has gone into that.
#[derive(Clone, Copy)]
struct Queued {
    copies: u32,
    first_place: u64,
    last_place: u64,
}

impl Tries {
    /// Returns how many have had no answer.
    pub fn begin(&mut self) -> u32 {
        (self.count, self.last) = (self.count + 1, Last::OnItsWay);
        self.unanswered
    }

    pub fn forget_the_last(&mut self) {
        (self.last, self.queued) = (Last::None, None);
    }
}

fn wait_after(tries: u32, longest: Duration) -> Duration {
    FIRST_WAIT.saturating_mul(1 << tries.saturating_sub(1).min(20)).min(longest)
}

pub struct Candidate {
    pub turn: Turn,
    pub source: NodeId,
    pub acknowledged: bool,
    /// It has been tried, if only in an earlier start.
    pub is_repeat: bool,
    pub tries: Tries,
}

/// Which alarms go only as probes.
#[derive(Clone, Copy, Default, PartialEq)]
enum Slowed {
    #[default]
    None,
    Repeats,
    All,
}

#[derive(Default)]
pub struct Line {
    due: VecDeque<Candidate>,
    pub backlog: Backlog,
    /// The first time, and the latest unless alerts have come since.
    first_sorted: Option<Moment>,
    sorted: Option<Moment>,
    /// Each with whether it is a repeat.
    on_their_way: BTreeMap<Turn, bool>,
    /// How many tries have begun, and which of them was each node's last.
    begun: u64,
    served: BTreeMap<NodeId, u64>,
    slowed: Slowed,
    next_probe: Moment,
    left_alone_until: Moment,
    queue: RecipientsQueue,
}

/// What is known of a recipient that takes alarms from a queue of its own, in order.
#[derive(Default)]
struct RecipientsQueue {
    last_place: u64,
    queued_at: Moment,
    answered_at: Moment,
    /// It has surely read up to the first of these places, and nothing waits for it to read up to the second.
    read: u64,
    unawaited: u64,
}

impl Line {
    pub fn is_sorted(&self, now: Moment) -> bool {
        self.sorted.is_some_and(|at| now.since(at) < SORT_EVERY)
    }

    pub fn unsort(&mut self) {
        self.sorted = None;
    }

    /// Whether what was due `since` has waited for `span` in this start.
    pub fn has_kept(&self, since: Moment, span: Duration, now: Moment) -> bool {
        self.first_sorted.is_some_and(|opened| now.since(since.max(opened)) >= span)
    }

    /// `candidates` come with the oldest alert first.
    pub fn sort(&mut self, mut candidates: Vec<Candidate>, backlog: Backlog, now: Moment) {
        (self.backlog, self.sorted, self.first_sorted) = (backlog, Some(now), self.first_sorted.or(Some(now)));
        let last_in_queue = candidates.iter().filter_map(|it| Some(it.tries.queued?.last_place)).max();
        candidates.retain(|it| self.may_go_from(it.tries, last_in_queue).is_some_and(|from| from <= now));
        let mut ahead = BTreeMap::<_, u32>::new();
        let ranked = candidates.into_iter().map(|it| {
            let kind = (it.acknowledged, it.tries.count.max(it.is_repeat.into()), it.turn.reminder > 0);
            let ahead = ahead.entry((it.source, kind)).and_modify(|count| *count += 1).or_default();
            ((kind, *ahead, self.served.get(&it.source).copied(), Reverse(it.turn.number)), it)
        });
        let mut ranked = Vec::from_iter(ranked);
        ranked.sort_unstable_by_key(|(rank, _)| *rank);
        self.due = ranked.into_iter().map(|(_, it)| it).collect();
    }

    fn may_go_from(&self, tries: Tries, last_in_queue: Option<u64>) -> Option<Moment> {
        match tries.last {
            Last::None => Some(Moment(0)),
            Last::OnItsWay => None,
            Last::Failed(at) => Some(at.plus(wait_after(tries.count, LONGEST_WAIT_AFTER_FAILURE))),
            Last::Queued(at) => {
                let Queued { copies, last_place, .. } = tries.queued?;
                let (wait, idle_since) = (wait_after(copies, LONGEST_WAIT_FOR_ANSWER), at.max(self.queue.answered_at));
                Some(match last_place {
                    place if place < self.queue.read => at.plus(wait),
                    // Its answer will show that all the others have been read or lost.
                    place if Some(place) == last_in_queue => idle_since.plus(wait),
                    _ => idle_since.plus(wait.max(QUEUE_LOST_AFTER)),
                })
            }
        }
    }

    pub fn next(&mut self, is_wanted: impl Fn(Turn) -> bool, now: Moment) -> Option<Turn> {
        while self.due.pop_front_if(|it| !is_wanted(it.turn)).is_some() {}
        let is_repeat = self.due.front()?.is_repeat;
        let is_a_probe = self.slowed == Slowed::All || (self.slowed == Slowed::Repeats && is_repeat);
        let may_repeat = self.on_their_way.values().filter(|&&is_repeat| is_repeat).count() < MOST_AT_ONCE / 2;
        if now < self.left_alone_until
            || (is_a_probe && now < self.next_probe)
            || self.on_their_way.len() >= MOST_AT_ONCE
            || (is_repeat && !may_repeat)
            || !self.queue.has_room(now)
        {
            return None;
        }
        // Probes are few, and a fire that has failed once or twice must not wait for all that always do.
        let newest = || {
            let first_alarms = self.due.iter().enumerate().filter(|(_, it)| it.turn.reminder == 0 && !it.acknowledged);
            first_alarms.max_by_key(|(_, it)| it.turn.number).filter(|(_, it)| is_wanted(it.turn)).map(|it| it.0)
        };
        let index = (is_a_probe && may_repeat && self.begun.is_multiple_of(2)).then(newest).flatten();
        let Candidate { turn, source, is_repeat, .. } = self.due.remove(index.unwrap_or(0))?;
        (self.begun, self.next_probe) = (self.begun + 1, now.plus(PROBE_EVERY));
        self.served.insert(source, self.begun);
        self.on_their_way.insert(turn, is_repeat);
        Some(turn)
    }

    /// `tries` is absent if the turn is over.
    pub fn handle_outcome(&mut self, turn: Turn, tries: Option<&mut Tries>, outcome: Outcome, now: Moment) {
        self.on_their_way.remove(&turn);
        self.slowed = match outcome {
            Outcome::Taken | Outcome::Queued => Slowed::None,
            Outcome::Refused => Slowed::Repeats,
            Outcome::Unanswered | Outcome::Down(_) => Slowed::All,
        };
        if let Outcome::Down(rest) = outcome {
            self.left_alone_until = self.left_alone_until.max(now.plus(rest));
        }
        let Some(tries) = tries else { return };
        tries.unanswered += u32::from(outcome == Outcome::Unanswered);
        tries.last = Last::Failed(now);
        if outcome == Outcome::Queued {
            let last_place = self.queue.last_place + 1;
            (self.queue.last_place, self.queue.queued_at) = (last_place, now);
            let (copies, first_place) = tries.queued.map_or((1, last_place), |it| (it.copies + 1, it.first_place));
            (tries.last, tries.queued) = (Last::Queued(now), Some(Queued { copies, first_place, last_place }));
        }
    }

    /// `tries` is absent if the turn is over, as when the recipient answers a second copy.
    pub fn handle_answer(&mut self, tries: Option<Tries>, now: Moment) {
        self.queue.answered_at = now;
        if let Some(Queued { first_place, last_place, .. }) = tries.and_then(|tries| tries.queued) {
            self.queue.read = self.queue.read.max(first_place);
            self.queue.unawaited = self.queue.unawaited.max(last_place);
        }
    }

    /// One alarm goes first, since a broker may hang up on a topic that it refuses.
    pub fn begin_again(&mut self) {
        (self.on_their_way, self.queue) = Default::default();
        (self.slowed, self.sorted) = (Slowed::All, None);
    }
}

impl RecipientsQueue {
    fn has_room(&mut self, now: Moment) -> bool {
        if now.since(self.queued_at.max(self.answered_at)) >= FIRST_WAIT {
            self.unawaited = self.last_place;
        }
        self.last_place - self.unawaited < MOST_QUEUED
    }
}
