//! Publishes the flight plans that the workload gives this node.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_api::{MAX_PLAN_SPAN, MAX_PLAN_VISITS, Reply, Request, RequestId, Visit};
use embermesh_bundle::{Instant, NodeId};
use embermesh_workload::PlannedVisit;

use crate::{Script, after};

const RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Planner {
    /// Each plan's rows, by when it is due and whose it is.
    plans: VecDeque<((Instant, NodeId), Vec<PlannedVisit>)>,
    zero: Option<Instant>,
    call: Option<RequestId>,
    retry_at: Instant,
}

impl Planner {
    pub fn new(script: &Script, node: NodeId) -> Self {
        let mut plans: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &row in script.workload.plans.iter().filter(|row| row.by == node) {
            plans.entry((after(Instant::ZERO, row.at_s), row.carrier)).or_default().push(row);
        }
        Self { plans: plans.into_iter().collect(), zero: None, call: None, retry_at: Instant::ZERO }
    }

    pub fn start_clock(&mut self, zero: Instant) {
        self.zero = Some(zero);
    }

    pub fn deadline(&self) -> Option<Instant> {
        let ((due, _), _) = self.plans.front().filter(|_| self.call.is_none())?;
        Some(self.retry_at.max(self.zero? + (*due - Instant::ZERO)))
    }

    /// Like an operator, it publishes as much of a long schedule as one plan can hold.
    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        self.deadline().filter(|&at| at <= now)?;
        let (zero, ((_, carrier), rows)) = (self.zero?, self.plans.front()?);
        let ahead_s = |at_s| (after(zero, at_s) - now).min(MAX_PLAN_SPAN).as_secs() as u32;
        let visit =
            |row: &PlannedVisit| Visit { post: row.post, from_s: ahead_s(row.from_s), until_s: ahead_s(row.until_s) };
        let mut visits: Vec<_> = rows.iter().map(visit).filter(|visit| visit.from_s < visit.until_s).collect();
        visits.sort_by_key(|visit| visit.from_s);
        visits.truncate(MAX_PLAN_VISITS);
        self.call = Some(id);
        Some(Request::Plan { carrier: *carrier, visits })
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.call == Some(id)
    }

    pub fn handle_reply(&mut self, now: Instant, reply: &Reply) {
        if matches!(reply, Reply::Refused(refusal) if refusal.is_temporary()) {
            return self.retry_later(now);
        }
        self.call = None;
        self.plans.pop_front();
    }

    pub fn retry_later(&mut self, now: Instant) {
        (self.call, self.retry_at) = (None, now + RETRY_AFTER);
    }
}
