//! A post shares its process's memory with its node. Each has a fixed part, since either can fill first.

use std::sync::LazyLock;

use crate::picture::Picture;
use crate::picture::alerts::{MOST_ALERTS, MOST_WAITING_ALERTS};
use crate::picture::groups::MOST_IN_ORDERS;
use crate::picture::tasks::MOST_TASKS;

/// With its fact, and the names and places of both on the shelf.
const TASK_BYTES: u64 = 2048;
/// The rest is for alerts, nodes, the history's buffers and the replies that are being written.
const PERCENT_FOR_TASKS: u64 = 80;
const LEAST_TASKS: usize = 2000;
/// An alert's words take about six times their length while the post starts, with its fact and the rows of both.
const PERCENT_FOR_ALERTS_WORDS: u64 = 4;
const LEAST_FOR_ALERTS_WORDS_BYTES: u64 = 500_000;
/// An alert takes under half of this, with its fact, its alarms and the rows of each.
const SHARE_FOR_A_WAITING_ALERT_BYTES: u64 = 8192;

/// What the node must leave to the post: half, or all that the post can use.
pub fn share_bytes() -> u64 {
    const MOST_BYTES: u64 = (MOST_TASKS + MOST_IN_ORDERS) as u64 * TASK_BYTES * 100 / PERCENT_FOR_TASKS;
    static BYTES: LazyLock<u64> = LazyLock::new(|| MOST_BYTES.min(embermesh_daemon::memory_budget_bytes() / 2));
    *BYTES
}

impl Picture {
    /// Has it forget tasks and alerts, and refuse orders, before it outgrows a share of so many bytes.
    pub(crate) fn fit_in(&mut self, share_bytes: u64) {
        let all = ((share_bytes * PERCENT_FOR_TASKS / 100 / TASK_BYTES) as usize).max(LEAST_TASKS);
        let loose = (all / 2).min(MOST_TASKS);
        (self.tasks.most_loose, self.ledger.most_tasks) = (loose, Some(loose));
        self.groups.most_in_orders = (all - loose).min(MOST_IN_ORDERS);
        self.alerts.most_waiting =
            ((share_bytes / SHARE_FOR_A_WAITING_ALERT_BYTES) as usize).clamp(MOST_ALERTS, MOST_WAITING_ALERTS);
        self.alerts.most_text_bytes =
            (share_bytes * PERCENT_FOR_ALERTS_WORDS / 100).max(LEAST_FOR_ALERTS_WORDS_BYTES) as usize;
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::{Outcome, Report};
    use embermesh_bundle::{NodeId, Role};

    use super::*;
    use crate::clock::Moment;
    use crate::shelf::Which;

    #[test]
    fn the_tasks_that_it_keeps_and_shares_stay_within_its_share() {
        let share_bytes = 16 << 20;
        let mut picture = Picture::load([(NodeId(1), Role::Post)].into_iter(), &[], &[]).unwrap();
        picture.fit_in(share_bytes);
        picture.begin_sharing(NodeId(1), [0; 4], Moment(0));
        for seq in 0..20_000 {
            picture.learn(&Report::new(format!("1-7-task-00c0ffee1234-{seq}").parse().unwrap(), Outcome::Delivered));
            if seq % 100 == 0 {
                picture.publish(Moment(seq));
                picture.take_rows(Which::Changed);
            }
        }
        let rows = picture.take_rows(Which::All);
        for table in ["tasks ", "facts "] {
            let kept = rows.iter().filter(|row| row.name.starts_with(table)).count() as u64;
            assert!((1000..share_bytes / TASK_BYTES / 2).contains(&kept), "{kept} {table}");
        }
    }
}
