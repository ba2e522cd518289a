//! The tasks that the posts have issued, the files that they have sent to groups, and what is known of each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::status;
use embermesh_api::status::Trace;
use embermesh_api::{Outcome, Report, Warning};
use embermesh_bundle::{Class, MessageId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Excerpt;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

/// A day's worth at 2,000 an hour. The tasks of the orders that are kept do not count.
pub const MOST_TASKS: usize = 50_000;
const FORGOTTEN_AT_ONCE: usize = 500;
/// A draft that no task has taken up after this long in one run is of a task that was never accepted.
const DRAFT_LIFE: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TaskState {
    /// Only in an order: this member's task waits until its file has arrived.
    Held,
    /// On this post's disk, and no other node is known to have taken it on.
    Accepted,
    HandedOn,
    /// Its lifetime is over, or it was cancelled, and the device has not yet said whether it had it.
    Overdue,
    /// The device lost its disk, and cannot tell whether it had it.
    InDoubt,
    /// The node no longer holds it, and the post did not see its report.
    Unknown,
    Delivered,
    /// Delivered, and the device has reported success.
    Done,
    /// Delivered, and the device has reported failure.
    Failed,
    /// It was not delivered and never will be.
    Expired,
    /// Only in an order: the node did not accept this member's task.
    Refused,
}

impl TaskState {
    /// Whether it is still unknown if the device has it or ever will.
    pub fn is_open(self) -> bool {
        self <= Self::Unknown
    }

    pub fn has_it(self) -> bool {
        matches!(self, Self::Delivered | Self::Done | Self::Failed)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Task {
    number: u64,
    pub state: TaskState,
    /// The number of the order that it is part of. The orders say so at each start.
    #[serde(skip)]
    order: Option<u64>,
    /// Absent, like the next two, if the post saw only its report.
    pub sent: Option<Moment>,
    pub lifetime_s: Option<f64>,
    pub body: Option<Excerpt>,
    pub cancelled: bool,
    pub result: Option<String>,
    /// Another post issued it, so this post's node knows nothing of it.
    #[serde(default)]
    pub is_foreign: bool,
}

impl Task {
    /// Whether this post's node may have more to say of it.
    pub fn is_open_here(&self) -> bool {
        self.state.is_open() && !self.is_foreign
    }
}

pub struct Tasks {
    tasks: Table<MessageId, Task>,
    /// It repeats each state, so that a search by state looks nothing up.
    oldest_first: BTreeMap<u64, (MessageId, TaskState)>,
    census: Census,
    /// The words of tasks that the node is about to accept. They are not shown, since a crash may yet prevent that.
    drafts: Table<MessageId, (Excerpt, Duration, Moment)>,
    drafts_swept: Option<Moment>,
    /// When this folder or the node's last went back to a backup, or was lost. Tasks from before then may be missing.
    setback: Table<(), Moment>,
    /// Of those that are in no order. It is lower where memory is short.
    pub most_loose: usize,
}

pub type Counts = BTreeMap<TaskState, u64>;

/// How many tasks of each order are in each state. The console asks too often for them to be counted afresh.
#[derive(Default)]
struct Census {
    counts: BTreeMap<(Option<u64>, TaskState), u64>,
    /// The numbers of the tasks that are in no order. Only those can be forgotten.
    loose: BTreeSet<u64>,
}

impl Census {
    fn add(&mut self, task: &Task) {
        *self.counts.entry((task.order, task.state)).or_default() += 1;
        self.loose.extend(task.order.is_none().then_some(task.number));
    }

    fn remove(&mut self, task: &Task) {
        if let Some(count @ 2..) = self.counts.remove(&(task.order, task.state)) {
            self.counts.insert((task.order, task.state), count - 1);
        }
        self.loose.remove(&task.number);
    }
}

impl Tasks {
    pub fn load(saved: &[Row]) -> Result<Self> {
        let tasks: Table<MessageId, Task> = Table::load("tasks", saved)?;
        let mut census = Census::default();
        tasks.values().for_each(|task| census.add(task));
        let oldest_first = tasks.iter().map(|(&id, task)| (task.number, (id, task.state))).collect();
        Ok(Self {
            tasks,
            oldest_first,
            census,
            drafts: Table::load("drafts", saved)?,
            drafts_swept: None,
            setback: Table::load("setback", saved)?,
            most_loose: MOST_TASKS,
        })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.tasks.take_rows(which, out);
        self.drafts.take_rows(which, out);
        self.setback.take_rows(which, out);
    }

    pub fn get(&self, id: &MessageId) -> Option<&Task> {
        self.tasks.get(id)
    }

    pub fn state(&self, id: &MessageId) -> TaskState {
        self.get(id).map_or(TaskState::Unknown, |task| task.state)
    }

    pub fn follows(&self, id: &MessageId) -> bool {
        id.flow.class == Class::Task || self.tasks.contains_key(id) || self.drafts.contains_key(id)
    }

    pub fn newest_first(&self) -> impl Iterator<Item = (MessageId, TaskState)> {
        self.oldest_first.values().rev().copied()
    }

    pub fn counts(&self) -> Counts {
        let mut counts = Counts::new();
        self.census.counts.iter().for_each(|(&(_, state), count)| *counts.entry(state).or_default() += count);
        counts
    }

    pub fn counts_in_order(&self, order: u64) -> Counts {
        let own = self.census.counts.range((Some(order), TaskState::Accepted)..(Some(order + 1), TaskState::Accepted));
        own.map(|(&(_, state), &count)| (state, count)).collect()
    }

    pub fn open(&self) -> impl Iterator<Item = MessageId> {
        self.tasks.iter().filter(|(_, task)| task.is_open_here()).map(|(&id, _)| id)
    }

    /// Returns whether any of them is new.
    pub fn draft(&mut self, tasks: impl Iterator<Item = (MessageId, (Excerpt, Duration))>, now: Moment) -> bool {
        let swept = *self.drafts_swept.get_or_insert(now);
        if now.since(swept) > DRAFT_LIFE {
            let unused: Vec<_> = self.drafts.iter().filter(|(_, draft)| draft.2 <= swept).map(|(&id, _)| id).collect();
            unused.iter().for_each(|id| _ = self.drafts.remove(id));
            self.drafts_swept = Some(now);
        }
        let new = tasks.filter(|(id, _)| !self.tasks.contains_key(id));
        new.map(|(id, (body, lifetime))| self.drafts.insert(id, (body, lifetime, now))).count() > 0
    }

    pub fn drafted(&self) -> impl Iterator<Item = MessageId> {
        self.drafts.keys().copied()
    }

    /// A retry under the same key comes here again, and changes nothing.
    pub fn accept(&mut self, id: MessageId, about: Option<(Excerpt, Duration)>, now: Moment) {
        if let Some(task) = self.add(id, TaskState::Accepted) {
            task.sent = Some(now);
            (task.body, task.lifetime_s) = about.map(|(body, lifetime)| (body, lifetime.as_secs_f64())).unzip();
        }
    }

    /// Lists a task that the node has named, and that this folder never saw accepted.
    pub fn find(&mut self, id: MessageId) {
        self.add(id, TaskState::Unknown);
    }

    pub fn describe(&mut self, id: MessageId, body: Excerpt, lifetime: Duration, sent: Moment) {
        if let Some(task) = self.tasks.edit(&id) {
            (task.body, task.lifetime_s, task.sent) = (Some(body), Some(lifetime.as_secs_f64()), Some(sent));
        }
    }

    /// How many more it can list before it forgets any.
    pub fn room(&self) -> usize {
        self.most_loose.saturating_sub(self.census.loose.len())
    }

    pub fn setback(&self) -> Option<Moment> {
        self.setback.get(&()).copied()
    }

    pub fn note_setback(&mut self, at: Moment, same_within: Duration) {
        if self.setback().is_none_or(|last| at.since(last) > same_within) {
            self.setback.insert((), at);
        }
    }

    pub fn cancel(&mut self, id: MessageId) {
        if let Some(task) = self.tasks.edit(&id) {
            task.cancelled = true;
        }
    }

    /// Whether it may have forgotten tasks on purpose.
    pub fn is_nearly_full(&self) -> bool {
        self.census.loose.len() >= self.most_loose - FORGOTTEN_AT_ONCE
    }

    pub fn changed(&self) -> Vec<MessageId> {
        self.tasks.changed()
    }

    /// Takes in what another post knows of a task.
    pub fn adopt(&mut self, id: MessageId, change: impl FnOnce(&mut Task)) {
        self.add(id, TaskState::Unknown);
        self.reclassify(id, change);
    }

    pub fn join_order(&mut self, id: MessageId, order: u64) {
        self.add(id, TaskState::Unknown);
        self.set_order(id, Some(order));
    }

    pub fn set_order(&mut self, id: MessageId, order: Option<u64>) {
        if let Some(task) = self.tasks.edit_unsaved(&id) {
            self.census.remove(task);
            task.order = order;
            self.census.add(task);
        }
    }

    pub fn report(&mut self, report: &Report) {
        // A task that is no longer shown may have ended, so a warning from an old disk does not bring it back.
        if !matches!(report.outcome, Outcome::MayBeOutdated(_)) {
            self.add(report.id, TaskState::Unknown);
        }
        match &report.outcome {
            Outcome::Delivered => self.advance(report.id, TaskState::Delivered),
            Outcome::Overdue | Outcome::MayBeOutdated(Warning::Overdue) => self.advance(report.id, TaskState::Overdue),
            Outcome::Expired => self.advance(report.id, TaskState::Expired),
            Outcome::InDoubt | Outcome::MayBeOutdated(Warning::InDoubt) => self.advance(report.id, TaskState::InDoubt),
            // A device of an earlier release takes a result for a task that it has skipped.
            Outcome::Finished(_) if self.get(&report.id).is_some_and(|task| task.state == TaskState::Expired) => {}
            Outcome::Finished(result) => self.reclassify(report.id, |task| {
                task.state = if result.succeeded { TaskState::Done } else { TaskState::Failed };
                task.result = Some(result.text.clone());
            }),
        }
    }

    pub fn trace(&mut self, trace: &Trace) {
        if trace.state != status::State::Unknown && self.drafts.contains_key(&trace.id) {
            self.add(trace.id, TaskState::Accepted);
        }
        let Some(known) = self.get(&trace.id).filter(|task| !task.is_foreign).map(|task| task.state) else { return };
        let state = match trace.state {
            // A node that restarts forgets who has copies, so only a confirmed copy moves a task on, and none back.
            status::State::HandedOn if !trace.copies_on.is_empty() => TaskState::HandedOn,
            status::State::Accepted | status::State::HandedOn | status::State::Arrived => match known {
                TaskState::Unknown => TaskState::Accepted,
                _ => known,
            },
            status::State::Delivered => TaskState::Delivered,
            status::State::Overdue => TaskState::Overdue,
            status::State::Expired => TaskState::Expired,
            status::State::InDoubt => TaskState::InDoubt,
            status::State::Unknown if known == TaskState::InDoubt => known,
            status::State::Unknown => TaskState::Unknown,
        };
        self.advance(trace.id, state);
    }

    /// Reports are served again after a crash, and a result can overtake its receipt, so an outcome is never undone.
    fn advance(&mut self, id: MessageId, state: TaskState) {
        if self.get(&id).is_some_and(|task| task.state.is_open() && task.state != state) {
            self.reclassify(id, |task| task.state = state);
        }
    }

    fn reclassify(&mut self, id: MessageId, change: impl FnOnce(&mut Task)) {
        if let Some(task) = self.tasks.edit(&id) {
            self.census.remove(task);
            change(task);
            self.oldest_first.insert(task.number, (id, task.state));
            self.census.add(task);
        }
    }

    /// Returns the task unless it was known already.
    fn add(&mut self, id: MessageId, state: TaskState) -> Option<&mut Task> {
        if self.tasks.contains_key(&id) {
            return None;
        }
        let number = self.oldest_first.last_key_value().map_or(0, |(last, _)| last + 1);
        if self.census.loose.len() >= self.most_loose {
            self.forget_some();
        }
        self.oldest_first.insert(number, (id, state));
        let draft =
            self.drafts.remove(&id).map(|(body, span, sent)| (Some(body), Some(span.as_secs_f64()), Some(sent)));
        let ((body, lifetime_s, sent), (order, cancelled, result)) = (draft.unwrap_or_default(), Default::default());
        let task = Task { number, state, order, sent, lifetime_s, body, cancelled, result, is_foreign: false };
        self.census.add(&task);
        self.tasks.insert(id, task);
        self.tasks.edit(&id)
    }

    /// The oldest go first, and those that the node still works on go last.
    fn forget_some(&mut self) {
        let loose = self.census.loose.iter().map(|number| self.oldest_first[number]);
        let among = |live| loose.clone().filter(move |(_, state)| (*state < TaskState::Unknown) == live);
        let old: Vec<_> = among(false).chain(among(true)).take(FORGOTTEN_AT_ONCE).collect();
        old.iter().for_each(|(id, _)| self.forget(id));
    }

    pub fn forget(&mut self, id: &MessageId) {
        if let Some(task) = self.tasks.remove(id) {
            self.oldest_first.remove(&task.number);
            self.census.remove(&task);
        }
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::TaskResult;

    use super::*;

    fn id(seq: usize) -> MessageId {
        format!("1-7-task-00c0ffee1234-{seq}").parse().unwrap()
    }

    fn state_after(outcomes: &[Outcome]) -> TaskState {
        let mut tasks = Tasks::load(&[]).unwrap();
        tasks.accept(id(0), None, Moment(0));
        outcomes.iter().for_each(|outcome| tasks.report(&Report::new(id(0), outcome.clone())));
        tasks.accept(id(0), None, Moment(1));
        tasks.get(&id(0)).unwrap().state
    }

    #[test]
    fn an_outcome_is_not_undone_by_a_repeated_report_or_a_retry() {
        let failed = Outcome::Finished(TaskResult { succeeded: false, text: "lens".into() });
        assert_eq!(state_after(&[Outcome::Overdue]), TaskState::Overdue);
        assert_eq!(state_after(&[Outcome::Overdue, Outcome::Delivered, Outcome::Overdue]), TaskState::Delivered);
        assert_eq!(state_after(&[Outcome::InDoubt, Outcome::Expired, Outcome::InDoubt]), TaskState::Expired);
        assert_eq!(state_after(&[Outcome::Expired, failed.clone()]), TaskState::Expired);
        assert_eq!(state_after(&[failed, Outcome::Delivered]), TaskState::Failed);
    }

    #[test]
    fn a_task_that_still_waits_outlasts_newer_ones_that_have_ended() {
        let mut tasks = Tasks::load(&[]).unwrap();
        tasks.accept(id(0), None, Moment(0));
        (1..2 * MOST_TASKS).for_each(|seq| tasks.report(&Report::new(id(seq), Outcome::Delivered)));
        let kept = tasks.newest_first().count();
        assert!(kept <= MOST_TASKS);
        assert_eq!(tasks.counts(), [(TaskState::Accepted, 1), (TaskState::Delivered, kept as u64 - 1)].into());
        assert_eq!(tasks.open().collect::<Vec<_>>(), [id(0)]);
    }
}
