//! What must be true of a drill's files, and of the tasks that wait for them.

use embermesh_bundle::NodeId;
use embermesh_post::picture::Picture;
use embermesh_post::picture::tasks::TaskState;

use super::Drill;
use super::device::{Device, Run};
use super::post::{Errand, key_of};
use crate::check::Promise;

/// A page can be this long on its way to the application.
const SERVING_S: f64 = 2.0;

impl Drill<'_> {
    /// Whatever the post shows of a file is true.
    pub(super) fn check_files(&mut self, picture: &Picture) {
        let now_s = self.harness.mesh().now_s();
        for number in 0..self.orders.len() {
            let Some(file) = picture.groups.orders.get(&key_of(number, true)) else { continue };
            for (&member, state) in file.members.keys().zip(file.states(&picture.tasks)) {
                let devices = self.devices.iter().filter(|device| device.node == member);
                let has_it = devices.flat_map(|device| &device.files).any(|file| file.order == number);
                let is_true = state != if has_it { TaskState::Expired } else { TaskState::Delivered };
                self.demand(is_true, Promise::TrueReports, "a file's state is false", number, member);
            }
            for &member in picture.groups.orders.get(&key_of(number, false)).iter().flat_map(|task| &task.given_up) {
                self.given_up_s.entry((number, member)).or_insert(now_s);
            }
        }
    }

    pub(super) fn check_files_came_once(&mut self, device: &Device) {
        for (turn, file) in device.files.iter().enumerate() {
            let is_first = device.files[..turn].iter().all(|earlier| earlier.id != file.id);
            self.demand(is_first, Promise::AtMostOnce, "a file came twice", file.order, device.node);
        }
    }

    pub(super) fn check_held_run(&mut self, device: &Device, run: &Run) {
        let (number, node) = (run.order, device.node);
        let file_s = device.files.iter().find(|file| file.order == number).map_or(f64::INFINITY, |file| file.at_s);
        self.demand(file_s <= run.at_s, Promise::TaskOrder, "a task ran before its file", number, node);
        let done_s = |errand| self.post.done_s.get(&(errand, number)).copied();
        let repeated_s = self.ordered_anew_s(number);
        let ordered_s = repeated_s.or(done_s(Errand::Send)).unwrap_or(f64::INFINITY);
        let mut cancelled_s = [Errand::Cancel, Errand::CancelFile].into_iter().filter_map(done_s);
        let was_called_off = cancelled_s.any(|at_s| at_s < file_s)
            || self
                .given_up_s
                .get(&(number, node))
                .is_some_and(|&at_s| at_s < file_s || self.case.kept_its_disk(self.post.node));
        let is_in_time = run.at_s <= ordered_s + self.orders[number].lifetime_s + SERVING_S;
        self.demand(is_in_time, Promise::TrueReports, "a held task ran after its lifetime", number, node);
        self.demand(
            !was_called_off || repeated_s.is_some(),
            Promise::TrueReports,
            "a held task ran though it was called off",
            number,
            node,
        );
    }

    /// A held task has no booking, so a post that has lost its order takes the repeat for a new one.
    pub(super) fn ordered_anew_s(&self, number: usize) -> Option<f64> {
        let may_be_lost = self.orders[number].file.is_some() && !self.case.kept_its_disk(self.post.node);
        self.post.done_s.get(&(Errand::Repeat, number)).copied().filter(|_| may_be_lost)
    }

    /// Whether a task was never sent because it or its file was cancelled or has outlived its lifetime.
    pub(super) fn was_rightly_given_up(&self, picture: &Picture, number: usize, member: NodeId) -> bool {
        let (order, shown) = (&self.orders[number], picture.groups.orders.get(&key_of(number, false)));
        let has_cause = order.file.is_some_and(|file| {
            order.cancel_s.or(file.cancel_s).is_some()
                || order.at_s + order.lifetime_s.min(file.lifetime_s) <= self.case.settled_s
        });
        let state =
            shown.and_then(|it| it.members.keys().zip(it.states(&picture.tasks)).find(|(one, _)| **one == member));
        tracing::info!(number, ?state, "an order at the end");
        has_cause
            && shown.is_some_and(|shown| shown.given_up.contains(&member))
            && matches!(state, Some((_, TaskState::Expired)))
    }
}
