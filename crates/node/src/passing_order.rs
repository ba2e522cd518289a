//! While a node passes the tasks of a group on over a modem, receipts and queries make way for them.
//!
//! A receipt takes more air than its member's task, so the first members' receipts would hold up the last members' tasks.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_wire::SharedNotice;

/// More are expected for this long for each task that has passed, so a small group's receipts hardly wait.
const PAUSE_A_TASK: Duration = Duration::from_secs(1);
/// Any longer, and receipts from the end of a long chain miss their 30 s.
const LONGEST_HOLD: Duration = Duration::from_secs(15);
/// It covers an issuer's first query, and ends before its second.
const UNDER_WAY_FOR: Duration = Duration::from_secs(20);
/// Orders that follow one another must not hold receipts back again and again.
const GIVEN_WAY_EVERY: Duration = Duration::from_secs(60);
const MOST_HELD: usize = 256;

#[derive(Debug, Default)]
pub struct PassingOrder {
    /// When its first task and its latest were sent.
    tasks_at: Option<(Instant, Instant)>,
    tasks: u32,
    held: Vec<(NodeId, SharedNotice)>,
}

impl PassingOrder {
    pub fn handle_task_sent(&mut self, now: Instant) {
        let first = self.tasks_at.map(|(first, _)| first).filter(|&first| now < first + GIVEN_WAY_EVERY);
        self.tasks = first.map_or(1, |_| self.tasks.saturating_add(1));
        self.tasks_at = Some((first.unwrap_or(now), now));
    }

    pub fn is_under_way(&self, now: Instant) -> bool {
        self.tasks_at.is_some_and(|(first, _)| now < first + UNDER_WAY_FOR)
    }

    /// Returns whether it has taken the notice.
    pub fn hold(&mut self, peer: NodeId, notice: &SharedNotice, now: Instant) -> bool {
        let holds = self.held.len() < MOST_HELD && self.passed_at().is_some_and(|at| now < at);
        self.held.extend(holds.then(|| (peer, notice.clone())));
        holds
    }

    pub fn poll_deadline(&self) -> Option<Instant> {
        self.passed_at().filter(|_| !self.held.is_empty())
    }

    /// The notices that are now to be sent, each with its neighbour.
    pub fn take_due(&mut self, now: Instant) -> Vec<(NodeId, SharedNotice)> {
        if self.poll_deadline().is_some_and(|at| at <= now) { std::mem::take(&mut self.held) } else { Vec::new() }
    }

    fn passed_at(&self) -> Option<Instant> {
        self.tasks_at.map(|(first, latest)| (latest + PAUSE_A_TASK * self.tasks).min(first + LONGEST_HOLD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_task_holds_receipts_for_a_second_and_endless_ones_for_a_quarter_of_the_time() {
        let (mut order, at) = (PassingOrder::default(), |second| Instant::ZERO + Duration::from_secs(second));
        order.handle_task_sent(at(0));
        assert_eq!(order.passed_at(), Some(at(1)));
        let holds_at = |&second: &u64| {
            order.handle_task_sent(at(second));
            order.passed_at() > Some(at(second))
        };
        assert_eq!((0..600).filter(holds_at).count(), 150);
    }
}
