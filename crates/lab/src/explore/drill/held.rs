//! What must be true of a drill's files, and of the tasks that wait for them.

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
        for number in 0..self.orders.len() {
            let Some(file) = picture.groups.orders.get(&key_of(number, true)) else { continue };
            for (&member, state) in file.members.keys().zip(file.states(&picture.tasks)) {
                let devices = self.devices.iter().filter(|device| device.node == member);
                let has_it = devices.flat_map(|device| &device.files).any(|file| file.order == number);
                let is_true = state != if has_it { TaskState::Expired } else { TaskState::Delivered };
                self.demand(is_true, Promise::TrueReports, "a file's state is false", number, member);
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
        // A post that has lost its disk cannot tell how old the first try is, so a repeat has a lifetime of its own.
        let repeat =
            self.post.done_s.get(&(Errand::Repeat, number)).filter(|_| !self.case.kept_its_disk(self.post.node));
        let ordered_s = repeat.or(self.post.done_s.get(&(Errand::Send, number))).unwrap_or(&f64::INFINITY);
        let is_in_time = run.at_s <= ordered_s + self.orders[number].lifetime_s + SERVING_S;
        self.demand(is_in_time, Promise::TrueReports, "a held task ran after its lifetime", number, node);
    }
}
