//! Changing sides within a meeting.
//!
//! Two sensors may meet before either has a route, and routes change. A parent that finds its child nearer to a post sends it a
//! frame in place of a call. Only the parent of the meeting could have sealed that, so the child takes over, and gives it a seat.
//! The keys, the lanes and all that the nodes have told each other stay.

use embermesh_bundle::{NodeId, Role};
use embermesh_hop::child::Child;
use embermesh_hop::wire::FrameHead;

use super::Cell;

impl Cell {
    pub(super) fn change_sides(&mut self) {
        if self.station.role != Role::Sensor {
            return;
        }
        for (node, it) in self.meetings.keys().filter_map(|node| self.neighbours.all.get_key_value(node)) {
            if it.depth < self.depth
                && !self.children.contains_key(node)
                && let Some((meeting, vigil)) = self.parent.hand_over(*node, &self.station)
            {
                tracing::debug!(peer = %node, "changing sides");
                self.children
                    .insert(*node, Child::take_over(&self.station, (it.party, it.role, it.terms), meeting, vigil));
            }
        }
    }

    /// Takes over from a parent that has sent a frame. Returns `None` if the frame is not to be read.
    pub(super) fn follow_sides(&mut self, head: FrameHead, frame: &[u8]) -> Option<()> {
        let is_sender = |(_, child): &(&NodeId, &mut Child)| child.is_parents_frame(head, frame);
        let Some((&node, child)) = self.children.iter_mut().find(is_sender) else { return Some(()) };
        if child.is_changing_sides() {
            child.hear_former_child(self.station.now);
            return None;
        }
        let (meeting, vigil) = self.children.remove(&node)?.hand_over()?;
        let seated = self.parent.take_over(node, meeting, vigil, &self.station);
        seated.is_none().then(|| self.end_meeting(node));
        seated
    }
}
