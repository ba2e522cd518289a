//! Ceasing to be the parent in a meeting, and becoming it in one that began the other way round.

use embermesh_bundle::NodeId;
use embermesh_hop::meeting::Meeting;
use embermesh_hop::station::Station;
use embermesh_hop::vigil::Vigil;

use super::Parent;
use super::member::Member;

impl Member {
    /// Whether it has changed sides, and may not yet know its seat.
    pub fn lacks_seat(&self) -> bool {
        let mut since = self.meeting.iter().zip(self.taken_over_at);
        since.any(|(meeting, number)| meeting.sent() - meeting.unacknowledged() <= number)
    }

    fn can_change_sides(&self, station: &Station) -> bool {
        let is_waiting = self.owed.is_some() || self.asked.is_some_and(|asked| asked.due <= station.now);
        // Only a join tells of a modem's jitter, so the new parent will allow for no more than its own.
        let is_timely = station.timing.jitter <= self.jitter;
        let is_due = self.due().iter().any(|at| *at <= station.now);
        is_due && is_timely && !is_waiting && self.joining.is_none() && !self.lacks_seat()
    }
}

impl Parent {
    /// Gives up the meeting with a child, if it is about to begin something there and nothing else is going on.
    pub fn hand_over(&mut self, node: NodeId, station: &Station) -> Option<(Box<Meeting>, Vigil)> {
        let is_idle = self.round.is_none() && self.tail.is_none();
        let member = self.member_mut(node).filter(|member| is_idle && member.can_change_sides(station))?;
        let meeting = member.meeting.take()?;
        member.unseat();
        Some((meeting, member.vigil))
    }

    /// Seats the node that was the parent in this meeting, if a seat is free.
    pub fn take_over(&mut self, node: NodeId, meeting: Box<Meeting>, vigil: Vigil, station: &Station) -> Option<()> {
        let seat = self.seat(node, station)?;
        let taken_over_at = Some(meeting.sent());
        let member = &mut self.members[usize::from(seat)];
        *member = Member::new(node, station);
        (member.meeting, member.vigil, member.taken_over_at) = (Some(meeting), vigil, taken_over_at);
        Some(())
    }
}
