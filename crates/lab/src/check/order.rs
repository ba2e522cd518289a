//! Tasks from one issuer run on a device in order, and past a missing one only once that is reported expired.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, NodeId};
use rustc_hash::FxHashMap;

use super::history::Story;
use super::{Case, Findings, Promise};
use crate::{EventKind, Msg};

/// Two applications may write down one moment this far apart.
const SKEW_S: f64 = 1.0;

pub(super) fn check(case: &Case, findings: &mut Findings) {
    let mut turns: FxHashMap<Msg, usize> = FxHashMap::default();
    for (turn, task) in case.in_order_of(EventKind::Delivered).filter(is_task).enumerate() {
        turns.entry(task.msg).or_insert(turn);
    }
    for queue in case.task_queues() {
        let mut last_run: Option<(usize, Msg)> = None;
        let mut gap: Option<(f64, Msg)> = None;
        for task in queue {
            let example = |earlier| format!("{}; issued after {}", task.describe(), case.story(earlier).describe());
            let Some(&turn) = turns.get(&task.msg) else {
                let closed_s = gap_closed_s(case, &task);
                if gap.is_none_or(|(latest_s, _)| closed_s > latest_s) {
                    gap = Some((closed_s, task.msg));
                }
                continue;
            };
            match last_run {
                Some((last_turn, earlier)) if turn < last_turn => {
                    findings.add(Promise::TaskOrder, "task out of order", || example(earlier));
                }
                _ => last_run = Some((turn, task.msg)),
            }
            if let Some((closed_s, missing)) = gap
                && task.life.delivered_s + SKEW_S < closed_s
            {
                findings.add(Promise::TaskOrder, "task ran before its predecessor was reported expired", || {
                    example(missing)
                });
            }
        }
    }
}

impl Case<'_> {
    /// The accepted tasks of each issuer and device, in the order issued.
    pub(super) fn task_queues(&self) -> impl Iterator<Item = Vec<Story<'_>>> {
        let mut queues: BTreeMap<(NodeId, NodeId), Vec<Story>> = BTreeMap::new();
        for task in self.in_order_of(EventKind::Accepted).filter(is_task) {
            queues.entry((task.sent.from, task.sent.to)).or_default().push(task);
        }
        queues.into_values()
    }
}

fn is_task(story: &Story) -> bool {
    story.sent.kind == Class::Task
}

/// From when a device may run past a task that never ran.
fn gap_closed_s(case: &Case, task: &Story) -> f64 {
    let troubles = &case.troubles;
    if troubles.source_lost_s(task).is_finite() {
        return f64::NEG_INFINITY;
    }
    if troubles.destination_lost_s(task).is_finite() && (task.life.in_doubt || task.life.receipt_s.is_finite()) {
        // An issuer that knows this outcome no longer lists the task, so the device cannot name it.
        return task.life.skipped_s.min(task.earliest_end_s());
    }
    let issuer_knew_s = troubles.written_as_early_as(task.sent.from, task.life.expired_s).max(task.earliest_end_s());
    task.life.skipped_s.min(task.life.expired_s).min(issuer_knew_s)
}
