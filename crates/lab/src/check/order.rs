//! Tasks from one issuer run on a device in order, and past a missing one only once that is reported expired.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};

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
        for (place, &task) in queue.iter().enumerate() {
            let example = |earlier| format!("{}; issued after {}", task.describe(), case.story(earlier).describe());
            let Some(&turn) = turns.get(&task.msg) else {
                let closed_s = gap_closed_s(case, &task, &queue[place + 1..]);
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

/// Rows decide, since the entries of one page have one time.
pub(super) fn overtaken(case: &Case) -> FxHashSet<Msg> {
    let mut rows: FxHashMap<(Msg, bool), usize> = FxHashMap::default();
    for (row, event) in case.record.events.iter().enumerate() {
        if let (EventKind::Delivered | EventKind::Skipped, Some(msg)) = (event.kind, event.msg) {
            rows.entry((msg, event.kind == EventKind::Delivered)).or_insert(row);
        }
    }
    let mut overtaken = FxHashSet::default();
    for queue in case.task_queues() {
        let mut later_ran = usize::MAX;
        for task in queue.iter().rev() {
            overtaken.extend(rows.get(&(task.msg, false)).filter(|&&skipped| later_ran < skipped).map(|_| task.msg));
            later_ran = later_ran.min(rows.get(&(task.msg, true)).copied().unwrap_or(usize::MAX));
        }
    }
    overtaken
}

/// Whether its issuer or its device had `task` when `next` was issued, and kept that disk until `next` ran.
fn was_known_to_an_end(case: &Case, task: &Story, next: &Story) -> bool {
    let mut sightings =
        case.inside.known_tasks.iter().filter(|one| one.msg == task.msg && one.t_s < next.life.offered_s);
    sightings.any(|one| {
        let until_s = next.life.delivered_s;
        !case.troubles.disk_losses.iter().any(|&(at_s, node)| node == one.holder && (one.t_s..=until_s).contains(&at_s))
    })
}

fn is_task(story: &Story) -> bool {
    story.sent.kind == Class::Task
}

/// From when a device may run past a task that never ran.
fn gap_closed_s(case: &Case, task: &Story, later: &[Story]) -> f64 {
    let troubles = &case.troubles;
    if troubles.source_lost_s(task).is_finite() {
        let is_known =
            later.iter().find(|next| next.delivered()).is_some_and(|next| was_known_to_an_end(case, task, next));
        // An issuer that lost its disk may never report it.
        let ended_s = task.life.skipped_s.min(task.life.receipt_s).min(task.earliest_end_s());
        return if is_known { ended_s } else { f64::NEG_INFINITY };
    }
    if troubles.doubted_from_s(task).is_finite() && (task.life.in_doubt || task.life.receipt_s.is_finite()) {
        // An issuer that knows this outcome no longer lists the task, so the device cannot name it.
        return task.life.skipped_s.min(task.earliest_end_s());
    }
    let issuer_knew_s = troubles.written_as_early_as(task.sent.from, task.life.expired_s).max(task.earliest_end_s());
    task.life.skipped_s.min(task.life.expired_s).min(issuer_knew_s)
}
