//! What a leaf asks of its child, to know when its radio may be off.

use embermesh_bundle::Instant;

use super::Child;
use crate::station::Station;
use crate::wire::Call;

impl Child {
    /// Whether a call of its parent's has an entry for it.
    pub fn is_named_in(&self, call: &Call) -> bool {
        call.entries.iter().any(|entry| Some(entry.seat) == self.seat)
    }

    /// When the answer to the datagram that it has just sent is overdue, in a turn or not. A parent answers all of a leaf's.
    pub fn last_answer_due_by(&self, station: &Station) -> Instant {
        self.answer_due_by(station).unwrap_or_else(|| self.overdue_at(station.floor.free_at(), station))
    }
}
