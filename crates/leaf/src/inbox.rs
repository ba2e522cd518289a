//! The leaf as a device. Tasks wait in memory, and no custody is signalled for them: only their outcomes are written.
//!
//! A task is written down as running before the application has it. If the power fails then, only the application can
//! tell whether it ran.

use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Seq};
use embermesh_clock::Stamp;
use embermesh_hop::timing::NEVER;
use embermesh_wire::Errand;
use embermesh_wire::piece::Span;

use crate::Event;
use crate::errands::{self, is_repeat};
use crate::holdups::{Held, Holdups, STALL};
use crate::issuer::Issuer;
use crate::log::Unwritten;
use crate::outbox::Outbox;
use crate::store::Store;
use crate::turns::{Task, Turn, may_have_run};

/// The memory of the tasks that wait, and about what each takes beside its body and its list.
const WAITING_BYTES: usize = 3600;
const TASK_BYTES: usize = 200;
/// With so many ranges in an issuer's ledgers, its tasks wait until it has raised their floors. Skips have a little more room.
const MOST_RANGES: usize = 320;
const RANGES_FOR_SKIPS: usize = 16;
const MOST_NEWS: usize = 32;

/// What the leaf has yet to tell its parent.
#[derive(Default)]
pub struct News {
    /// Their ledgers have changed or been asked about, each from that number on.
    pub flows: Vec<(FlowId, Seq)>,
    /// It has dropped these unrun.
    pub returned: Vec<MessageId>,
}

impl News {
    /// What does not fit is asked for again.
    pub fn add(&mut self, flow: FlowId, first: Seq) {
        let known = self.flows.extract_if(.., |(id, _)| *id == flow).map(|(_, first)| first).min();
        self.flows.truncate(MOST_NEWS - 1);
        self.flows.push((flow, known.map_or(first, |known| known.min(first))));
    }
}

#[derive(Default)]
pub struct Inbox {
    /// Each flow's are in order.
    waiting: Vec<Task>,
    /// The task that was running at the last reset, and whether the application has been told.
    interrupted: Option<(MessageId, bool)>,
    pub holdups: Holdups,
    pub news: News,
}

fn weight(task: &Task) -> usize {
    TASK_BYTES + task.body.as_ref().map_or(0, Vec::len) + size_of::<Span>() * task.order.after.len()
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

    /// How many small tasks of a flow to ask for, from `first` on. One that comes before all that wait always has room, since it
    /// may be what they wait for.
    pub fn room(&self, flow: FlowId, first: Option<Seq>) -> usize {
        let follows = self.waiting.iter().any(|task| task.id.flow == flow && Some(task.id.seq) < first);
        (WAITING_BYTES.saturating_sub(self.bytes()) / TASK_BYTES).max((!follows).into())
    }

    fn bytes(&self) -> usize {
        self.waiting.iter().map(weight).sum()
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
        while self.waiting.len() > 1 && self.bytes() > WAITING_BYTES {
            if let Some(held) = self.waiting.iter_mut().rfind(|task| task.is_held && task.body.is_some()) {
                held.body = None;
                continue;
            }
            // An issuer's first goes last, or issuers would push out each other's for ever.
            let source = |index: usize| self.waiting[index].id.flow.source;
            let later = (0..self.waiting.len()).rfind(|&index| (0..index).any(|it| source(it) == source(index)));
            let own = || self.waiting.iter().position(|task| task.id == id);
            let last = self.waiting.remove(later.or_else(own).unwrap_or(0)).id;
            if last == id {
                return false;
            }
            self.news.returned.push(last);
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
        let (mut index, mut deadline, mut held) = (0, NEVER, Vec::new());
        while let Some(task) = self.waiting.get(index) {
            let (id, issuer) = (task.id, store.books.issuer(task.id.flow.source));
            let left_ms = u64::from(task.lifetime_ms).saturating_sub(store.clock.age(task.stamp).most);
            let itself = Ranges::from(id.seq..id.seq + 1);
            let wait = match task.turn(&issuer, &store.clock, self.holdups.word_of(issuer.node)) {
                // `expired` would tell the operator that the errand has not run.
                Turn::Runs if task.errand.is_some_and(|errand| is_repeat(store, id, errand, 0)) => {
                    self.skip(store, id.flow, &itself, true).err().map(|_| None)
                }
                Turn::Runs if !has_room(store, task, issuer) => Some(None),
                Turn::Runs if task.body.is_some() => return Ok(index),
                Turn::Runs => {
                    self.give_back(|task| task.id.flow.source == id.flow.source && task.body.is_none());
                    None
                }
                Turn::Skips { flow, tasks, is_in_doubt } => {
                    self.skip(store, flow, &tasks, is_in_doubt).err().map(|_| None)
                }
                Turn::HasEnded => self.pass(store, id.flow, &itself, true, false).err().map(|_| None),
                Turn::Waits { flow, tasks, most, needs_word } => Some(Some((flow, tasks, most, needs_word))),
            };
            let Some(wait) = wait else {
                (index, held) = (0, Vec::new());
                continue;
            };
            // One that the books have no room for is named like any other.
            let (flow, blocking, most, needs_word) = wait.unwrap_or((id.flow, itself, STALL, false));
            deadline = deadline.min(now + most.min(Duration::from_millis(left_ms)));
            held.push(Held { task: id, start: flow.epoch, blocking, needs_word });
            self.waiting[index].is_held = true;
            index += 1;
        }
        Err(deadline.min(self.holdups.review(store, outbox, &held)))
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
        if let Some(skip) = next_skip(store) {
            return Some(skip);
        }
        let index = next.ok()?;
        let task = &self.waiting[index];
        let left_ms = u64::from(task.lifetime_ms).saturating_sub(store.clock.age(task.stamp).least);
        store.amend_issuer(task.id.flow.source, |issuer, now| task.begin(issuer, now, left_ms)).ok()?;
        let Task { id, body, .. } = self.waiting.remove(index);
        Some(Event::Task { id, body: body? })
    }

    /// The running task is over.
    pub fn end<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        MessageId { flow, seq }: MessageId,
        is_in_doubt: bool,
    ) -> Result<(), Unwritten> {
        store.amend_issuer(flow.source, |issuer, now| {
            issuer.end_run();
            let tally = &mut issuer.ledger_mut(flow.epoch, now).tally;
            if is_in_doubt { &mut tally.in_doubt } else { &mut tally.delivered }.insert_one(seq);
        })?;
        self.news.add(flow, seq);
        Ok(())
    }

    pub fn disclaim<F: NorFlash>(&mut self, store: &mut Store<F>, task: MessageId) -> Result<(), Unwritten> {
        store.amend_issuer(task.flow.source, |issuer, _| (issuer.running, issuer.running_errand) = (None, None))?;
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
            let issuer = store.books.issuer(flow.source);
            let mut tasks = Ranges::from(span.pieces()).without(&issuer.passed(flow.epoch));
            store
                .books
                .running
                .filter(|it| it.flow == flow)
                .into_iter()
                .for_each(|it| tasks.remove(it.seq..it.seq + 1));
            let (first, ago_ms) =
                (MessageId { flow, seq: span.first }, store.clock.age(asked).most + u64::from(span.oldest_s) * 1000);
            let mut of_span = errands.iter().filter(|(at, _)| usize::from(*at) == index);
            let is_in_doubt = may_have_run(issuer.horizon_of(flow.epoch), &store.clock, asked, span.oldest_s)
                || of_span.any(|&(_, errand)| is_repeat(store, first, errand, ago_ms));
            if !tasks.is_empty() {
                self.skip(store, flow, &tasks, is_in_doubt)?;
            }
        }
        Ok(())
    }

    fn skip<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        flow: FlowId,
        tasks: &Ranges,
        is_in_doubt: bool,
    ) -> Result<(), Unwritten> {
        self.pass(store, flow, tasks, is_in_doubt, true)
    }

    /// Records that these tasks will never run. If it `tells` the application, that outlasts a reset.
    fn pass<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        flow: FlowId,
        tasks: &Ranges,
        is_in_doubt: bool,
        tells: bool,
    ) -> Result<(), Unwritten> {
        let issuer = store.books.issuer(flow.source);
        // The first gap may be what holds the floor down.
        let is_first_gap = || tasks.first().is_some_and(|first| issuer.passed(flow.epoch).covers(0..first));
        if issuer.ranges() >= MOST_RANGES + RANGES_FOR_SKIPS * (1 + usize::from(is_first_gap())) {
            return Err(Unwritten::Full);
        }
        drop(issuer);
        store.amend_issuer(flow.source, |issuer, now| {
            let ledger = issuer.ledger_mut(flow.epoch, now);
            if is_in_doubt { &mut ledger.tally.in_doubt } else { &mut ledger.tally.expired }.add(tasks);
            tells.then(|| ledger.skipped.add(tasks));
        })?;
        self.waiting.retain(|task| task.id.flow != flow || !tasks.contains(task.id.seq));
        self.news.add(flow, tasks.first().unwrap_or(0));
        Ok(())
    }
}

/// Whether its issuer's books can take a task whose turn has come.
fn has_room<F: NorFlash>(store: &mut Store<F>, task: &Task, mut issuer: Issuer) -> bool {
    issuer
        .ledgers
        .iter_mut()
        .filter(|it| it.start == task.id.flow.epoch)
        .for_each(|it| it.tally.raise_floor(task.floor));
    issuer.ranges() < MOST_RANGES
        && store.books.slot_of(issuer.node).is_some()
        && (task.errand.is_none() || errands::make_room(store, &issuer).is_ok())
}

/// The next tasks of which the application has yet to hear that they will never run.
fn next_skip<F: NorFlash>(store: &mut Store<F>) -> Option<Event> {
    let (slot, source) = store.books.issuers.iter().find(|it| it.has_unread_skips).map(|it| (it.slot, it.node))?;
    let mut issuer = store.books.issuer(source);
    let ledger = issuer.ledgers.iter_mut().find(|it| !it.skipped.is_empty())?;
    let range = ledger.skipped.split_lowest(1).iter().next()?;
    let flow = FlowId { destination: store.me(), source, class: Class::Task, epoch: ledger.start };
    store.books.shelve(slot, &issuer, true);
    store.save_later();
    Some(Event::Skipped { first: MessageId { flow, seq: range.start }, count: range.end - range.start })
}
