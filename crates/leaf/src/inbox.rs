//! The leaf as a device. Tasks wait in memory, and no custody is signalled for them: only their outcomes are written.
//!
//! A task is written down as running before the application has it. If the power fails then, only the application can
//! tell whether it ran.

use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Backoff, FlowId, Instant, MessageId, NodeId, Ranges};
use embermesh_clock::Stamp;
use embermesh_hop::timing::NEVER;
use embermesh_wire::Errand;
use embermesh_wire::control::{Control, Holdup, Query, Trailing};
use embermesh_wire::piece::Span;

use crate::Event;
use crate::log::Unwritten;
use crate::outbox::Outbox;
use crate::store::Store;
use crate::turns::{Task, Turn, Word, is_repeat, may_have_run};

/// The memory of the tasks that wait, and about what each takes beside its body and its list.
const WAITING_BYTES: usize = 3000;
const TASK_BYTES: usize = 200;
const MOST_SKIPS_UNREAD: usize = 4;
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(20, 640);
/// A task that has waited so long has its issuer told what for.
const NAMED_AFTER: Duration = Duration::from_secs(8);
/// An issuer forgets that after a day, or with its disk.
const NAMED_AGAIN_AFTER: Backoff = Backoff::from_secs(60, 3600);
const STALL: Duration = Duration::from_secs(5);

/// What the leaf has yet to tell its parent.
#[derive(Default)]
pub struct News {
    /// Their ledgers have changed.
    pub flows: Vec<FlowId>,
    /// It has dropped these unrun.
    pub returned: Vec<MessageId>,
}

/// The question to the issuer of the first task that needs its word.
struct Asking {
    query: Query,
    message: Option<MessageId>,
    times: u8,
    again_at: Instant,
}

/// What the issuer of a task that is held up has been told of that.
struct Naming {
    issuer: NodeId,
    told: Holdup,
    /// When it was last told, or else when the wait began.
    since: Instant,
    message: Option<MessageId>,
    repeats: u8,
}

#[derive(Default)]
pub struct Inbox {
    /// Each flow's are in order.
    waiting: Vec<Task>,
    /// The task that was running at the last reset, and whether the application has been told.
    interrupted: Option<(MessageId, bool)>,
    asking: Option<Asking>,
    word: Option<Word>,
    naming: Option<Naming>,
    pub news: News,
}

fn weight(task: &Task) -> usize {
    TASK_BYTES + task.body.len() + size_of::<Span>() * task.order.after.len()
}

impl Inbox {
    pub fn new(interrupted: Option<MessageId>) -> Self {
        Self { interrupted: interrupted.map(|task| (task, false)), ..Self::default() }
    }

    /// The tasks of a flow that wait or are running.
    pub fn here<F>(&self, store: &Store<F>, flow: FlowId) -> Ranges {
        let all = self.waiting.iter().map(|task| task.id).chain(store.books.running);
        all.filter(|id| id.flow == flow).map(|id| id.seq).collect()
    }

    /// How many small tasks to ask for. There is always room for one, since it may be what the others wait for.
    pub fn room(&self) -> usize {
        (WAITING_BYTES.saturating_sub(self.waiting.iter().map(weight).sum()) / TASK_BYTES).max(1)
    }

    /// Returns whether there was room. A task makes room by pushing out those that come after it.
    pub fn hold(&mut self, task: Task) -> bool {
        let id = task.id;
        let follows = |other: &Task| {
            other.id.flow == id.flow && other.id.seq > id.seq
                || other
                    .order
                    .after
                    .iter()
                    .any(|span| span.flow(other.id.flow) == id.flow && span.pieces().contains(&id.seq))
        };
        // One issuer's tasks must not keep out another's first.
        let is_issuers_first = self.waiting.iter().all(|other| other.id.flow.source != id.flow.source);
        let place =
            self.waiting.iter().position(follows).unwrap_or(if is_issuers_first { 0 } else { self.waiting.len() });
        self.waiting.insert(place, task);
        while self.waiting.len() > 1 && self.waiting.iter().map(weight).sum::<usize>() > WAITING_BYTES {
            let last = self.waiting.pop().map(|last| last.id);
            if last == Some(id) {
                return false;
            }
            self.news.returned.extend(last);
        }
        true
    }

    /// Gives back the waiting tasks that `is_unfit` picks.
    pub fn give_back(&mut self, is_unfit: impl Fn(&Task) -> bool) {
        self.news.returned.extend(self.waiting.extract_if(.., |task| is_unfit(task)).map(|task| task.id));
    }

    /// Skips what can be waited for no longer, and asks about what is unclear. Returns the task that may run, or when to look again.
    pub fn review<F: NorFlash>(&mut self, store: &mut Store<F>, outbox: &mut Outbox) -> Result<usize, Instant> {
        let now = store.now();
        // Its giver may know a better bound on its age by now, and only its issuer can end it.
        self.give_back(|task| store.clock.age(task.stamp).most >= task.lifetime_ms.into());
        if store.books.running.is_some() {
            return Err(NEVER);
        }
        let (mut index, mut deadline, mut first_held) = (0, NEVER, None);
        while let Some(task) = self.waiting.get(index) {
            let id = task.id;
            let left_ms = u64::from(task.lifetime_ms).saturating_sub(store.clock.age(task.stamp).most);
            match task.turn(&store.books, &store.clock, self.word.as_ref()) {
                Turn::Runs => return Ok(index),
                Turn::Skips { flow, tasks, is_in_doubt } => {
                    self.skip(store, flow, &tasks, is_in_doubt).map_err(|_| now + STALL)?;
                    (index, first_held) = (0, None);
                }
                Turn::HasEnded => {
                    let ended =
                        store.amend(|books, now| books.ledger_mut(id.flow, now).tally.in_doubt.insert_one(id.seq));
                    ended.map_err(|_| now + STALL)?;
                    self.waiting.remove(index);
                    self.news.flows.push(id.flow);
                    (index, first_held) = (0, None);
                }
                Turn::Waits { flow, tasks, most, needs_word } => {
                    deadline = deadline.min(now + most.min(Duration::from_millis(left_ms)));
                    first_held.get_or_insert((id, flow, tasks, needs_word));
                    index += 1;
                }
            }
        }
        let asks_at =
            first_held.as_ref().filter(|held| held.3).map_or(NEVER, |held| self.ask_issuer(store, outbox, held.0.flow));
        let names_at = self.name_blockers(store, outbox, first_held.map(|(id, flow, tasks, _)| (id, flow, tasks)));
        Err(deadline.min(asks_at).min(names_at))
    }

    pub fn poll_event<F: NorFlash>(&mut self, store: &mut Store<F>, outbox: &mut Outbox) -> Option<Event> {
        match self.interrupted.as_mut().filter(|(task, _)| store.books.running == Some(*task)) {
            Some((id, is_told @ false)) => {
                *is_told = true;
                return Some(Event::Interrupted { id: *id });
            }
            Some(&mut (task, true)) => _ = self.end(store, task, true),
            None => self.interrupted = None,
        }
        let next = self.review(store, outbox);
        if let Some((flow, tasks)) = store.books.skipped.first_mut() {
            let (flow, range) = (*flow, tasks.split_lowest(1).iter().next());
            store.books.skipped.retain(|(_, tasks)| !tasks.is_empty());
            store.save_later();
            return range.map(|range| Event::Skipped {
                first: MessageId { flow, seq: range.start },
                count: range.end - range.start,
            });
        }
        let index = next.ok()?;
        store.amend(|books, now| self.waiting[index].begin(books, now)).ok()?;
        let Task { id, body, .. } = self.waiting.remove(index);
        Some(Event::Task { id, body })
    }

    /// The running task is over.
    pub fn end<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        MessageId { flow, seq }: MessageId,
        is_in_doubt: bool,
    ) -> Result<(), Unwritten> {
        store.amend(|books, now| {
            books.end_run();
            let tally = &mut books.ledger_mut(flow, now).tally;
            if is_in_doubt { &mut tally.in_doubt } else { &mut tally.delivered }.insert_one(seq);
        })?;
        self.news.flows.push(flow);
        Ok(())
    }

    pub fn disclaim<F: NorFlash>(&mut self, store: &mut Store<F>, task: MessageId) -> Result<(), Unwritten> {
        store.amend(|books, _| (books.running, books.running_errand) = (None, None))?;
        self.news.returned.push(task);
        self.interrupted = None;
        Ok(())
    }

    /// Records that these tasks will never run, unless they have had their turn.
    pub fn close<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        flow: FlowId,
        (spans, errands): (&[Span], &[(u8, Errand)]),
        asked: Stamp,
    ) -> Result<(), Unwritten> {
        for (span, index) in spans.iter().zip(0usize..) {
            let mut tasks = Ranges::from(span.pieces()).without(&store.books.passed(flow));
            store
                .books
                .running
                .filter(|it| it.flow == flow)
                .into_iter()
                .for_each(|it| tasks.remove(it.seq..it.seq + 1));
            let (first, ago_ms) =
                (MessageId { flow, seq: span.first }, store.clock.age(asked).most + u64::from(span.oldest_s) * 1000);
            let mut of_span = errands.iter().filter(|(at, _)| usize::from(*at) == index);
            let is_in_doubt = may_have_run(&store.books, &store.clock, flow, asked, span.oldest_s)
                || of_span.any(|&(_, errand)| is_repeat(&store.books, &store.clock, first, errand, ago_ms));
            if !tasks.is_empty() {
                self.skip(store, flow, &tasks, is_in_doubt)?;
            }
        }
        Ok(())
    }

    pub fn hear_word(&mut self, word: Word) {
        // A word that was given to an earlier start may be older than an erasure.
        if self.asking.as_ref().is_some_and(|it| (it.query.flow, it.query.start) == (word.query.flow, word.query.start))
        {
            self.word = Some(word);
        }
    }

    fn skip<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        flow: FlowId,
        tasks: &Ranges,
        is_in_doubt: bool,
    ) -> Result<(), Unwritten> {
        store.amend(|books, now| {
            let tally = &mut books.ledger_mut(flow, now).tally;
            if is_in_doubt { &mut tally.in_doubt } else { &mut tally.expired }.add(tasks);
            match books.skipped.last_mut().filter(|(last, _)| *last == flow) {
                Some((_, unread)) => unread.add(tasks),
                None => books.skipped.push((flow, tasks.clone())),
            }
            books.skipped.drain(..books.skipped.len().saturating_sub(MOST_SKIPS_UNREAD));
        })?;
        self.waiting.retain(|task| task.id.flow != flow || !tasks.contains(task.id.seq));
        self.news.flows.push(flow);
        Ok(())
    }

    fn ask_issuer<F: NorFlash>(&mut self, store: &mut Store<F>, outbox: &mut Outbox, flow: FlowId) -> Instant {
        let (now, horizon) = (store.now(), store.books.horizon_of(flow));
        let ago_ms = |then| store.clock.ages_together(then, store.clock.stamp(Default::default())).0.least;
        let last_run = store.books.issuer(flow.source).map(|it| it.start);
        let query = Query {
            flow,
            tasks: self.here(store, flow),
            start: store.epoch,
            last_run,
            loss: horizon.map(|it| (it.at, ago_ms(it))),
        };
        let is_same = |it: &Asking| {
            (it.query.flow, it.query.last_run) == (flow, last_run) && it.query.tasks.first() >= query.tasks.first()
        };
        let last = self.asking.take();
        let message = last.as_ref().and_then(|it| it.message);
        let (mut times, mut again_at) = last.filter(is_same).map_or((0, now), |it| (it.times, it.again_at));
        let mut asked = None;
        if again_at <= now {
            let question =
                Control::Vouch { query: query.clone(), can_wait: Trailing(Some(true)), runs: Trailing(None) };
            asked = outbox.ask(store, flow.source, message, &question);
            again_at = now + if asked.is_some() { ASK_AGAIN_AFTER.wait(times) } else { STALL };
            times = times.saturating_add(asked.is_some().into());
        }
        self.asking = Some(Asking { query, message: asked.or(message), times, again_at });
        again_at
    }

    /// Tells an issuer which tasks hold up its others, so that an operator can cancel them, and when none do any longer.
    fn name_blockers<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        outbox: &mut Outbox,
        held: Option<(MessageId, FlowId, Ranges)>,
    ) -> Instant {
        let now = store.now();
        let is_over = |naming: &mut Naming| held.as_ref().is_none_or(|it| it.0.flow.source != naming.issuer);
        if let Some(naming) = self.naming.take_if(is_over).filter(|it| !it.told.is_empty()) {
            outbox.ask(store, naming.issuer, None, &Control::HeldUp(Holdup::default()));
        }
        let Some((task, flow, tasks)) = held else { return NEVER };
        let span = |range: core::ops::Range<u64>| {
            let messages = u16::try_from(range.end - range.start).unwrap_or(u16::MAX);
            Span { epoch: Some(flow.epoch), first: range.start, messages, pieces_each: 1, ends_in_s: 0, oldest_s: 0 }
        };
        let last = self.here(store, task.flow).last().unwrap_or(task.seq);
        let holdup =
            Holdup { blocking: tasks.iter().take(8).map(span).collect(), waiting: [(task.flow.epoch, last)].into() };
        let issuer = task.flow.source;
        let naming = self.naming.get_or_insert(Naming {
            issuer,
            told: Holdup::default(),
            since: now,
            message: None,
            repeats: 0,
        });
        let due =
            |it: &Naming| it.since + if it.told == holdup { NAMED_AGAIN_AFTER.wait(it.repeats) } else { NAMED_AFTER };
        if due(naming) <= now {
            let is_repeat = naming.told == holdup;
            let last = naming.message.filter(|_| is_repeat);
            naming.since = now;
            if let Some(message) = outbox.ask(store, issuer, last, &Control::HeldUp(holdup.clone())) {
                naming.repeats = if is_repeat { naming.repeats.saturating_add(1) } else { 0 };
                (naming.told, naming.message) = (holdup.clone(), Some(message));
            }
        }
        due(naming)
    }
}
