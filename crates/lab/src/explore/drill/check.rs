//! Holds what the post shows against what the devices were handed.

use std::collections::BTreeSet;

use embermesh_api::{Entry, Outcome};
use embermesh_bundle::NodeId;
use embermesh_post::orders::Desk;
use embermesh_post::picture::groups::{OrderState, combine};
use embermesh_post::picture::tasks::{Counts, TaskState};

use super::Drill;
use super::device::{Device, Run, result_of};
use super::post::Errand;
use crate::check::{Promise, Troubles, had_a_path};

impl Drill<'_> {
    /// Whatever the post shows is true, at every moment.
    pub(super) fn check_picture(&mut self) {
        let Some(desk) = self.post.desk.clone() else { return };
        desk.with(|picture, _| {
            self.check_files(picture);
            for (key, order) in picture.groups.orders.iter() {
                let Ok(number) = key.parse::<usize>() else { continue };
                let mut counts = Counts::new();
                for (&member, state) in order.members.keys().zip(order.states(&picture.tasks)) {
                    *counts.entry(state).or_default() += 1;
                    let has_run = self.has_run(number, member);
                    let is_true = match state {
                        TaskState::Delivered => has_run,
                        TaskState::Done | TaskState::Failed => {
                            has_run && result_of(number, member).succeeded == (state == TaskState::Done)
                        }
                        TaskState::Expired => {
                            self.shown_expired.insert((number, member));
                            !has_run
                        }
                        TaskState::Refused => !has_run || !self.case.kept_its_disk(self.post.node),
                        _ => true,
                    };
                    self.demand(is_true, Promise::TrueReports, "a member's state is false", number, member);
                }
                let all_have_it = order.members.keys().all(|&member| self.has_run(number, member));
                let claims_so = matches!(combine(&counts), OrderState::Delivered | OrderState::Done);
                let is_true = order.counts(&picture.tasks) == counts && (all_have_it || !claims_so);
                self.demand(
                    is_true,
                    Promise::TrueReports,
                    "an order's combined state is false",
                    number,
                    self.post.node,
                );
            }
        });
    }

    pub(super) fn check_end(&mut self) {
        let devices = std::mem::take(&mut self.devices);
        devices.iter().for_each(|device| self.check_runs(device));
        self.devices = devices;
        self.operator.check_release(self.harness.mesh(), &mut self.findings);
        for (number, member) in self.shown_expired.clone() {
            self.demand(
                !self.has_run(number, member),
                Promise::TrueReports,
                "shown expired, and then run",
                number,
                member,
            );
        }
        if self.case.kept_its_disk(self.post.node) {
            let numbers: BTreeSet<usize> = self.post.tried_s.keys().map(|&(_, number)| number).collect();
            numbers.into_iter().for_each(|number| self.check_settled(number));
        }
    }

    fn check_runs(&mut self, device: &Device) {
        let node = device.node;
        self.check_files_came_once(device);
        if device.presents_record && self.case.kept_its_disk(self.post.node) {
            self.check_releases(node);
        }
        for (turn, run) in device.runs.iter().enumerate() {
            let earlier = &device.runs[..turn];
            self.demand(
                self.orders[run.order].members.contains(&node),
                Promise::AtMostOnce,
                "run by no member",
                run.order,
                node,
            );
            self.demand(
                earlier.iter().all(|one| one.order != run.order),
                Promise::AtMostOnce,
                "an order ran twice",
                run.order,
                node,
            );
            if self.orders[run.order].file.is_some() {
                self.check_held_run(device, run);
            }
            self.demand(
                earlier.iter().all(|one| one.order <= run.order),
                Promise::TaskOrder,
                "orders out of order",
                run.order,
                node,
            );
            let was_passed = |number: usize| {
                self.orders[number].members.contains(&node)
                    && earlier.iter().all(|one| one.order != number)
                    && run.at_s < self.earliest_end_s(number)
                    && !self.was_released(node, number, run)
            };
            let is_in_turn = !(0..run.order).any(was_passed) || !self.case.kept_its_disk(self.post.node);
            self.demand(is_in_turn, Promise::TaskOrder, "an order passed one within its lifetime", run.order, node);
        }
        let reports = self.harness.reports(self.post.node.0).iter().filter(|report| report.id.flow.destination == node);
        let is_true = reports.clone().all(|report| match &report.outcome {
            Outcome::Finished(result) => {
                device.runs.iter().any(|run| run.id == report.id && *result == result_of(run.order, node))
            }
            _ => true,
        });
        let is_told =
            |id| reports.clone().any(|report| report.id == id && matches!(report.outcome, Outcome::Finished(_)));
        let untold = device.runs.iter().find(|run| !is_told(run.id));
        self.demand(is_true, Promise::TrueReports, "a result that no device gave", 0, node);
        if let Some(run) = untold.filter(|_| self.case.kept_its_disk(node) && self.case.kept_its_disk(self.post.node)) {
            self.demand(false, Promise::Kept, "a result never reaches the issuer", run.order, node);
        }
    }

    /// A record and the word of a sound issuer settle every doubt, so given a path the operator has nothing to cancel.
    fn check_releases(&mut self, node: NodeId) {
        let script = self.case.with_crashes(self.harness.mesh());
        let losses = Troubles::new(&script.workload.faults).disk_losses;
        for (task, at_s) in self.operator.cancelled_s.clone() {
            let Some(number) = self.post.order_of(task).filter(|_| task.flow.destination == node) else { continue };
            let lost_s = losses.iter().filter(|&&(lost_s, loser)| loser == node && lost_s < at_s).map(|loss| loss.0);
            let since_s = lost_s.fold(self.post.tried_s[&(Errand::Send, number)], f64::max);
            let is_needless = at_s < self.earliest_end_s(number)
                && self.harness.inbox(node.0).contains(&Entry::Skipped(task))
                && had_a_path(&script, self.post.node, node, since_s..at_s);
            self.demand(
                !is_needless,
                Promise::TaskOrder,
                "an order had to be cancelled despite a record",
                number,
                node,
            );
        }
    }

    /// Each member that kept its disk has its last state.
    fn check_settled(&mut self, number: usize) {
        let desk = self.post.desk.clone().expect("a post that kept its disk is up after the heal");
        let case = self.case;
        for member in self.orders[number].members.clone().into_iter().filter(|&member| case.kept_its_disk(member)) {
            let is_settled = desk.with(|picture, _| {
                let Some(Ok(id)) = picture.groups.orders.get(&number.to_string())?.members.get(&member)? else {
                    return None;
                };
                let is_final =
                    matches!(picture.tasks.get(id)?.state, TaskState::Done | TaskState::Failed | TaskState::Expired);
                let lost_its_page = self.harness.mesh().may_have_served(*id)
                    && picture.tasks.get(id)?.state == TaskState::InDoubt
                    && self.harness.inbox(member.0).contains(&Entry::Skipped(*id));
                Some(is_final || lost_its_page)
            });
            self.demand(is_settled == Some(true), Promise::Settles, "an order never comes to an end", number, member);
        }
    }

    fn has_run(&self, number: usize, member: NodeId) -> bool {
        self.devices
            .iter()
            .filter(|device| device.node == member)
            .flat_map(|device| &device.runs)
            .any(|run| run.order == number)
    }

    /// Whether the operator had cancelled the order's task for this device, which was told before `run` that it is skipped.
    fn was_released(&self, node: NodeId, number: usize, run: &Run) -> bool {
        let is_before = |entry: &&Entry| !matches!(entry, Entry::Message(task) if task.id == run.id);
        self.harness.inbox(node.0).iter().take_while(is_before).any(|entry| {
            matches!(entry, Entry::Skipped(task)
                if self.operator.cancelled_s.get(task).is_some_and(|&at_s| at_s <= run.at_s) && self.post.order_of(*task) == Some(number))
        })
    }

    fn earliest_end_s(&self, number: usize) -> f64 {
        let tried_s = |errand| self.post.tried_s.get(&(errand, number)).copied().unwrap_or(f64::INFINITY);
        let order = &self.orders[number];
        let file_ends_s = order.file.map_or(f64::INFINITY, |file| tried_s(Errand::SendFile) + file.lifetime_s);
        let cancelled_s = tried_s(Errand::Cancel).min(tried_s(Errand::CancelFile));
        (tried_s(Errand::Send) + order.lifetime_s).min(file_ends_s).min(cancelled_s)
    }

    pub(super) fn demand(&mut self, holds: bool, promise: Promise, what: &'static str, number: usize, node: NodeId) {
        if !holds {
            let now_s = self.harness.mesh().now_s();
            self.findings.add(promise, what, || format!("order {number} on node {node}, seen at {now_s:.1} s"));
        }
    }
}
