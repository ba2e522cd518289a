//! Leaving a neighbour that has stalled, without waiting out the cut.
//!
//! That saves a moving carrier seconds at each hand-over. But congestion also looks like a stall, and each parting
//! changes routes and so adds to it. A node that has been wrong once therefore waits out every cut for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A neighbour that is back this soon had never gone.
const FALSE_ALARM_WITHIN: Duration = Duration::from_secs(30);
const PATIENT_FOR: Duration = Duration::from_secs(600);
/// Time for the last one to come back, so that one burst of loss does not cost every link.
const APART: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Partings {
    abandoned_at: BTreeMap<NodeId, Instant>,
    patient_until: Instant,
}

impl Partings {
    pub fn note_meeting(&mut self, peer: NodeId, now: Instant) {
        if self.abandoned_at.remove(&peer).is_some_and(|at| now - at < FALSE_ALARM_WITHIN) {
            self.patient_until = now + PATIENT_FOR;
        }
    }

    /// Returns whether `peer` may be abandoned now, and if so takes it that it is.
    pub fn allow(&mut self, peer: NodeId, now: Instant) -> bool {
        let is_allowed = now >= self.patient_until;
        if is_allowed {
            self.abandoned_at.retain(|_, at| now - *at < FALSE_ALARM_WITHIN);
            self.abandoned_at.insert(peer, now);
            self.patient_until = now + APART;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn a_carrier_that_is_really_leaving_abandons_one_neighbour_after_another() {
        let mut partings = Partings::default();
        assert!((1..20).all(|peer| partings.allow(NodeId(peer), at(4 * u64::from(peer)))));
    }

    #[test]
    fn one_false_alarm_stops_a_node_abandoning_anyone_for_ten_minutes() {
        let mut partings = Partings::default();
        assert!(partings.allow(NodeId(1), at(10)) && !partings.allow(NodeId(2), at(10)));
        partings.note_meeting(NodeId(1), at(11));
        assert!(!partings.allow(NodeId(2), at(600)));
        assert!(partings.allow(NodeId(2), at(611)));
    }
}
