//! Finds the flows that the changes of a [survey](crate::survey) concern.

use std::ops::Bound;

use embermesh_bundle::FlowId;

use super::outlook::Outlook;
use super::plan::Planner;
use super::view::View;
use crate::flow::Flow;
use crate::survey::{Change, flows_a_slice};

impl Planner<'_> {
    /// Marks for planning those of the next slice of flows that are concerned, if a slice is due.
    pub fn survey(&mut self) {
        let (view, now) = (self.view(), self.common.now());
        if view.survey.deadline().is_none_or(|at| at > now) {
            return;
        }
        let from = view.survey.last_seen().map_or(Bound::Unbounded, Bound::Excluded);
        let (most_seen, most_planned) = (flows_a_slice(view.survey.changes().len()), view.flows_a_slice());
        let (mut concerned, mut last) = (Vec::new(), None);
        for (seen, (&id, flow)) in (1..).zip(view.flows.range((from, Bound::Unbounded))) {
            concerned.extend(is_concerned(&view, id, flow).then_some(id));
            if seen == most_seen || concerned.len() == most_planned {
                last = Some(id);
                break;
            }
        }
        self.common.dirty.extend(concerned);
        self.common.survey.advance(last, now);
    }
}

fn is_concerned(view: &View, id: FlowId, flow: &Flow) -> bool {
    let mut outlook = None;
    view.survey.changes().any(|change| match change {
        Change::Any => true,
        Change::NearestPosts => !view.keyring.is_post(id.destination),
        Change::Hello(peer) => {
            view.neighbours.get(&peer).filter(|_| !flow.held().is_empty()).is_some_and(|neighbour| {
                view.flows.count_work(1);
                let outlook = outlook.get_or_insert_with(|| Outlook::new(view, id, flow));
                // The neighbour may be of no use yet, and become so before the flow's alarm.
                outlook.may_concern(neighbour)
                    || outlook.wake_at().is_some_and(|at| flow.relay.alarm.is_none_or(|alarm| at < alarm))
            })
        }
    })
}
