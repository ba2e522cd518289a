//! Named groups of devices, and orders: one task or file for each member of a group, with one combined state.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use embermesh_api::{AwaitedFile, MAX_LIFETIME, Refusal};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_client::json::Base64;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use utoipa::ToSchema;

use super::Excerpt;
use super::tasks::{Counts, MOST_TASKS, TaskState, Tasks};
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_GROUPS: usize = 1000;
pub const MOST_MEMBERS: usize = 10_000;
const MOST_ORDERS: usize = 1000;
/// An order that is needed is never forgotten, so this many members in all bound the post's memory.
pub const MOST_IN_ORDERS: usize = 500_000;

#[derive(Debug)]
pub struct TooManyOrders {
    pub most_members: usize,
}

pub struct Groups {
    pub members: Table<String, BTreeSet<NodeId>>,
    /// By key.
    pub orders: Table<String, Order>,
    /// It is lower than [`MOST_IN_ORDERS`] where memory is short.
    pub most_in_orders: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub number: u64,
    pub group: String,
    pub sent: Moment,
    /// When the lifetimes of its tasks end. 0.3.0 did not save it.
    pub ends: Option<Moment>,
    pub body: Excerpt,
    /// Of the body and the lifetime, to tell a retry from a new order under an old key.
    pub digest: String,
    pub cancelled: bool,
    /// The group as it was at the first try, with what the node has answered for each member.
    pub members: BTreeMap<NodeId, Option<Result<MessageId, Refusal>>>,
    /// Its name, if it is a file and not a task.
    pub file: Option<String>,
    /// The key of the order for a file that each member must have read first.
    pub awaits: Option<String>,
    /// The same, in an order that 0.5.0 or 0.6.0 took.
    pub after: Option<After>,
    /// The members that will not be sent it.
    #[serde(default)]
    pub given_up: BTreeSet<NodeId>,
}

/// A task that an earlier release held back until each member had a file.
#[derive(Serialize, Deserialize)]
pub struct After {
    /// The key of the file's order.
    pub order: String,
    /// The end of the task's lifetime.
    pub until: Moment,
    /// The same as a Unix time, by the node's calendar.
    pub ends_ms: Option<i64>,
    pub task: Base64,
    /// The members that are given up because the node has lost the task, and may have sent it to them.
    #[serde(default)]
    pub unsure: BTreeSet<NodeId>,
    /// What is shown in place of `expired`, until the member has said that it never had the task from a start that is lost.
    #[serde(default)]
    pub not_yet_expired: BTreeMap<NodeId, TaskState>,
    /// The node still holds it, though every clock says that its lifetime is over.
    #[serde(skip)]
    pub is_overdue: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    /// Some member's message is held, accepted, handed on or overdue.
    Waiting,
    /// Every member has it.
    Delivered,
    /// Every member has reported success.
    Done,
    /// None waits, and some member failed, was refused, or is not known to have it.
    Incomplete,
}

impl Groups {
    pub fn load(saved: &[Row]) -> Result<Self> {
        let (members, orders) = (Table::load("groups", saved)?, Table::load("orders", saved)?);
        Ok(Self { members, orders, most_in_orders: MOST_IN_ORDERS })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.members.take_rows(which, out);
        self.orders.take_rows(which, out);
    }

    /// Sets all of these groups, or says why it sets none.
    pub fn set(&mut self, given: BTreeMap<String, BTreeSet<NodeId>>) -> Result<(), String> {
        // An accent can be stored in two ways that nobody can tell apart.
        let mut groups: BTreeMap<String, BTreeSet<NodeId>> = BTreeMap::new();
        for (name, members) in given {
            let known = self.members.keys().find(|known| **known == name || known.nfc().eq(name.nfc()));
            groups.entry(known.cloned().unwrap_or_else(|| name.nfc().collect())).or_default().extend(members);
        }
        let mut names: BTreeMap<_, _> = self.members.keys().map(|name| (fold(name), name)).collect();
        let new: Vec<_> = groups.keys().filter(|&name| !self.members.contains_key(name)).collect();
        if self.members.len() + new.len() > MOST_GROUPS {
            return Err(format!("there may be only {MOST_GROUPS} groups"));
        }
        for name in new {
            if let Some(other) = names.insert(fold(name), name) {
                return Err(format!(
                    "the groups {other:?} and {name:?} differ only in case or spacing; use one spelling"
                ));
            }
        }
        groups.into_iter().for_each(|(name, members)| self.members.insert(name, members));
        Ok(())
    }

    /// The name of the one group that `typed` can mean, or else `typed` itself.
    pub fn spelling_of(&self, typed: String) -> String {
        let folded = fold(&typed);
        match self.members.keys().filter(|name| fold(name) == folded).collect::<Vec<_>>()[..] {
            [name] => name.clone(),
            _ => typed,
        }
    }

    pub fn named(&self, typed: &str) -> Option<&BTreeSet<NodeId>> {
        self.members.get(&self.spelling_of(typed.to_owned()))
    }

    /// The state of the file for which one member's task waits, unless the post has forgotten that file's order.
    pub fn file_for(&self, order: &Order, member: NodeId, tasks: &Tasks) -> Option<TaskState> {
        Some(self.orders.get(order.awaited()?)?.state_of(member, tasks))
    }

    /// The same file as a message, or why the member has not been sent it.
    pub fn awaited_file(
        &self,
        key: &String,
        member: NodeId,
        tasks: &Tasks,
        now: Moment,
    ) -> Result<AwaitedFile, Refusal> {
        let answer = self.orders.get(key).and_then(|file| file.members.get(&member)?.clone());
        let id = answer.unwrap_or(Err(Refusal::FileNotSent))?;
        let state = tasks.state(&id);
        let is_over = self.orders.get(key).and_then(|file| file.ends).is_some_and(|ends| ends <= now);
        Ok(AwaitedFile { id, has_ended: is_over || state.has_it() || state == TaskState::Expired })
    }

    /// The state of each member of `order`. A task is shown as held while its file is still to come.
    pub fn states<'a>(&'a self, order: &'a Order, tasks: &'a Tasks) -> impl Iterator<Item = TaskState> + 'a {
        order.members.keys().map(|&member| self.state_of(order, member, tasks))
    }

    fn state_of(&self, order: &Order, member: NodeId, tasks: &Tasks) -> TaskState {
        let state = order.state_of(member, tasks);
        let lacks_its_file = || self.file_for(order, member, tasks).is_some_and(|file| !file.has_it());
        if state < TaskState::Overdue && lacks_its_file() { TaskState::Held } else { state }
    }

    /// The counts without the retired members that do not have it, and how many those are.
    pub fn counts_in_service(
        &self,
        order: &Order,
        tasks: &Tasks,
        retired: impl Iterator<Item = NodeId>,
    ) -> (Counts, u64) {
        let mut counts = if order.awaited().is_some() { count(self.states(order, tasks)) } else { order.counts(tasks) };
        let mut left_out = 0;
        let states =
            retired.filter(|node| order.members.contains_key(node)).map(|node| self.state_of(order, node, tasks));
        for state in states.filter(|state| !state.has_it()) {
            counts.entry(state).and_modify(|count| *count = count.saturating_sub(1));
            left_out += 1;
        }
        counts.retain(|_, count| *count > 0);
        (counts, left_out)
    }

    /// The key of the earliest order whose task waits at `member` for its file, ahead of `order`'s.
    pub fn blocker_of(&self, order: &Order, member: NodeId, tasks: &Tasks) -> Option<&String> {
        let is_ahead = |other: &Order| other.awaited().is_some() && other.number < order.number && order.file.is_none();
        let held = self.orders.iter().filter(|(_, other)| is_ahead(other) && other.members.contains_key(&member));
        let held = held.filter(|(_, other)| self.state_of(other, member, tasks) == TaskState::Held);
        held.min_by_key(|(_, other)| other.number).map(|(key, _)| key)
    }

    pub fn newest_orders(&self) -> Vec<(&String, &Order)> {
        let mut orders: Vec<_> = self.orders.iter().collect();
        orders.sort_unstable_by_key(|(_, order)| std::cmp::Reverse(order.number));
        orders
    }

    /// Numbers the order, and forgets the oldest that are needed no longer.
    pub fn add_order(&mut self, key: String, mut order: Order, tasks: &mut Tasks) -> Result<(), TooManyOrders> {
        let (newest, mut members) = (self.newest_orders(), order.members.len());
        order.number = newest.first().map_or(0, |(_, last)| last.number + 1);
        let waiting =
            self.orders.values().filter(|other| other.awaited().is_some() && other.is_needed(tasks, order.sent));
        let awaited: BTreeSet<_> = waiting.chain([&order]).filter_map(Order::awaited).collect();
        let is_too_old = |&(index, (key, old)): &(usize, &(&String, &Order))| {
            members += old.members.len();
            (index + 1 >= MOST_ORDERS || members > MOST_TASKS.min(self.most_in_orders))
                && !old.is_needed(tasks, order.sent)
                && !awaited.contains(key)
        };
        let old: Vec<String> =
            newest.iter().enumerate().filter(is_too_old).map(|(_, (key, _))| (*key).clone()).collect();
        for forgotten in old.iter().filter_map(|key| self.orders.remove(key)) {
            forgotten.ids().for_each(|id| tasks.set_order(id, None));
        }
        if self.orders.values().chain([&order]).map(|kept| kept.members.len()).sum::<usize>() > self.most_in_orders {
            return Err(TooManyOrders { most_members: self.most_in_orders });
        }
        self.orders.insert(key, order);
        Ok(())
    }

    /// Tells each task its order, after a start. Those that 0.5.0 or damage has dropped come back, to be traced.
    pub fn claim_tasks(&self, tasks: &mut Tasks) {
        let all = || self.orders.values().flat_map(|order| order.ids().map(|id| (id, order.number)));
        // All are claimed before any is added, since that can push out others.
        all().for_each(|(id, number)| tasks.set_order(id, Some(number)));
        all().for_each(|(id, number)| tasks.join_order(id, number));
    }
}

impl After {
    pub fn instead_of_expired(&self, member: NodeId) -> Option<TaskState> {
        self.unsure.contains(&member).then_some(TaskState::Unknown).or(self.not_yet_expired.get(&member).copied())
    }
}

impl Order {
    /// A member that has burnt stays `overdue` for good, so that keeps no order beyond its lifetime. A file's order is
    /// needed for all of it, since a task may yet be ordered to wait for it.
    fn is_needed(&self, tasks: &Tasks, now: Moment) -> bool {
        let is_alive = now < self.ends.unwrap_or(self.sent.plus(MAX_LIFETIME));
        (is_alive && self.file.is_some())
            || self.held().next().is_some()
            || self.counts(tasks).keys().any(|&state| state < TaskState::Overdue || (state.is_open() && is_alive))
    }

    /// Whether a member's task is held, or has been stopped with no answer yet.
    pub fn awaits_its_node(&self) -> bool {
        self.held().next().is_some()
            || self.after.iter().any(|after| after.not_yet_expired.values().any(|&state| state == TaskState::Overdue))
    }

    /// The key of the order for the file that its task waits for.
    pub fn awaited(&self) -> Option<&String> {
        self.awaits.as_ref().or(self.after.as_ref().map(|after| &after.order))
    }

    pub fn is_cancelled_for(&self, member: NodeId) -> bool {
        self.cancelled || self.given_up.contains(&member)
    }

    pub fn ids(&self) -> impl Iterator<Item = MessageId> {
        self.members.values().flatten().flatten().copied()
    }

    /// The members that may still be sent it.
    pub fn unsent(&self) -> impl Iterator<Item = NodeId> {
        let unsent = self.members.iter().filter(|(_, answer)| !self.cancelled && !matches!(answer, Some(Ok(_))));
        unsent.map(|(&member, _)| member).filter(|member| !self.given_up.contains(member))
    }

    /// The members whose task an earlier release held back, and that have yet to be sent it.
    pub fn held(&self) -> impl Iterator<Item = NodeId> {
        let unsent = self.after.iter().flat_map(|_| &self.members).filter(|(_, answer)| answer.is_none());
        unsent.map(|(&member, _)| member).filter(|member| !self.given_up.contains(member))
    }

    pub fn states<'a>(&'a self, tasks: &'a Tasks) -> impl Iterator<Item = TaskState> + 'a {
        self.members.keys().map(|&member| self.state_of(member, tasks))
    }

    fn state_of(&self, member: NodeId, tasks: &Tasks) -> TaskState {
        let state = match self.members.get(&member).and_then(Option::as_ref) {
            Some(Ok(id)) => tasks.state(id),
            Some(Err(_)) => TaskState::Refused,
            None if self.given_up.contains(&member) => TaskState::Expired,
            None if self.after.is_some() => TaskState::Held,
            None => TaskState::Unknown,
        };
        match (state, &self.after) {
            (TaskState::Held, Some(after)) if after.is_overdue => TaskState::Overdue,
            (TaskState::Expired, Some(after)) => after.instead_of_expired(member).unwrap_or(state),
            _ => state,
        }
    }

    /// The same as counting [`Self::states`]. Unless an earlier release held it, no task is looked up.
    pub fn counts(&self, tasks: &Tasks) -> Counts {
        if self.after.is_some() {
            return count(self.states(tasks));
        }
        let mut counts = tasks.counts_in_order(self.number);
        let without_id = self.members.iter().filter(|(_, answer)| !matches!(answer, Some(Ok(_))));
        without_id.for_each(|(&member, _)| *counts.entry(self.state_of(member, tasks)).or_default() += 1);
        *counts.entry(TaskState::Unknown).or_default() +=
            (self.members.len() as u64).saturating_sub(counts.values().sum());
        counts.retain(|_, count| *count > 0);
        counts
    }
}

fn count(states: impl Iterator<Item = TaskState>) -> Counts {
    let mut counts = Counts::new();
    states.for_each(|state| *counts.entry(state).or_default() += 1);
    counts
}

/// What is left of a name once it has been read aloud.
pub fn fold(name: &str) -> String {
    name.nfkc().collect::<String>().to_lowercase().split_whitespace().collect::<Vec<_>>().join(" ")
}

pub fn combine(counts: &Counts) -> OrderState {
    if counts.keys().any(|&state| state <= TaskState::Overdue) {
        OrderState::Waiting
    } else if counts.is_empty() {
        OrderState::Incomplete
    } else if counts.keys().all(|&state| state == TaskState::Done) {
        OrderState::Done
    } else if counts.keys().all(|state| matches!(state, TaskState::Done | TaskState::Delivered)) {
        OrderState::Delivered
    } else {
        OrderState::Incomplete
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::{Outcome, Report};

    use super::TaskState::*;
    use super::*;

    #[test]
    fn an_order_is_only_as_far_along_as_its_slowest_member() {
        let combined = |states: &[TaskState]| combine(&states.iter().map(|&state| (state, 1)).collect());
        assert_eq!(combined(&[Done, Done]), OrderState::Done);
        assert_eq!(combined(&[Done, Delivered]), OrderState::Delivered);
        for open in [Accepted, HandedOn, Overdue] {
            assert_eq!(combined(&[Done, Expired, open]), OrderState::Waiting);
        }
        for trouble in [Expired, Failed, Refused, InDoubt, Unknown] {
            assert_eq!(combined(&[Done, trouble]), OrderState::Incomplete);
        }
    }

    #[test]
    fn an_order_does_not_count_the_tasks_of_one_whose_row_is_lost() {
        let (mut groups, mut tasks) = (Groups::load(&[]).unwrap(), Tasks::load(&[]).unwrap());
        let id = "1-2-task-00c0ffee1234-0".parse().unwrap();
        tasks.accept(id, None, Moment(0));
        tasks.join_order(id, 0);
        let mut rows = Vec::new();
        tasks.take_rows(Which::All, &mut rows);
        let mut tasks = Tasks::load(&rows).unwrap();
        groups.add_order("next".into(), order_to([(NodeId(3), None)].into(), 0), &mut tasks).unwrap();
        assert_eq!(groups.orders["next"].counts(&tasks), [(Unknown, 1)].into());
    }

    fn order_to(members: BTreeMap<NodeId, Option<Result<MessageId, Refusal>>>, now: u64) -> Order {
        let (group, digest, body, sent) = (String::new(), String::new(), Excerpt::of(b""), Moment(now));
        Order {
            number: 0,
            group,
            sent,
            ends: Some(Moment(now + 100)),
            body,
            digest,
            cancelled: false,
            members,
            file: None,
            awaits: None,
            after: None,
            given_up: BTreeSet::new(),
        }
    }

    #[test]
    fn an_order_is_kept_while_its_tasks_may_run_however_many_follow() {
        let (mut groups, mut tasks) = (Groups::load(&[]).unwrap(), Tasks::load(&[]).unwrap());
        let mut send = |key: u32, now| {
            let id: MessageId = "1-2-task-00c0ffee1234-0".parse().unwrap();
            let members = (0..MOST_MEMBERS as u32).map(|node| (NodeId(node), Some(Ok(id)))).collect();
            groups.add_order(key.to_string(), order_to(members, now), &mut tasks).unwrap();
            groups.orders.contains_key("0")
        };
        assert!((0..9).all(|key| send(key, 0)));
        assert!(!send(9, 100));
    }

    #[test]
    fn a_kept_order_keeps_its_outcomes_however_many_tasks_follow() {
        let (mut groups, mut tasks) = (Groups::load(&[]).unwrap(), Tasks::load(&[]).unwrap());
        let ids: [MessageId; 2] = [2, 3].map(|to| format!("1-{to}-bulk-00c0ffee1234-0").parse().unwrap());
        let members = ids.map(|id| (id.flow.destination, Some(Ok(id)))).into();
        groups
            .add_order("v2".into(), Order { file: Some("v2.bin".into()), ..order_to(members, 0) }, &mut tasks)
            .unwrap();
        ids.iter().for_each(|&id| tasks.accept(id, None, Moment(0)));
        groups.claim_tasks(&mut tasks);
        let delivered = |id| Report::new(id, Outcome::Delivered);
        tasks.report(&delivered(ids[0]));
        for seq in 0..2 * MOST_TASKS {
            tasks.accept(format!("1-7-task-00c0ffee1234-{seq}").parse().unwrap(), None, Moment(1));
        }
        assert_eq!(groups.orders["v2"].counts(&tasks), [(Accepted, 1), (Delivered, 1)].into());
        tasks.report(&delivered(ids[1]));
        for key in 0..MOST_ORDERS {
            groups.add_order(key.to_string(), order_to(BTreeMap::new(), 1), &mut tasks).unwrap();
        }
        assert_eq!(groups.orders["v2"].counts(&tasks), [(Delivered, 2)].into());
    }

    #[test]
    fn an_order_is_refused_if_it_would_push_out_one_that_is_needed() {
        let (mut groups, mut tasks) = (Groups::load(&[]).unwrap(), Tasks::load(&[]).unwrap());
        let mut send = |key: usize, now| {
            let members = (0..MOST_MEMBERS as u32).map(|node| (NodeId(node), None)).collect();
            groups.add_order(key.to_string(), order_to(members, now), &mut tasks).is_ok()
        };
        assert!((0..MOST_IN_ORDERS / MOST_MEMBERS).all(|key| send(key, 0)));
        assert!(!send(1000, 99) && send(1000, 100));
    }
}
