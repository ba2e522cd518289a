//! A truck that has stayed *stands*, as a mast does.
//!
//! A carrier's silence usually means that it has left, so it is given up in seconds. But on a busy channel collisions make the
//! same silence, and a new meeting takes the air that is short. There a truck that stands is watched as a fixed node is.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};

use crate::cell::Cell;

const STANDS_AFTER: Duration = Duration::from_secs(60);

impl Cell {
    /// Whether silence between this node and a neighbour is likely to mean that one of them has moved on.
    pub(super) fn may_drift_from(&self, node: NodeId) -> bool {
        let Some(peer) = self.neighbours.all.get(&node) else { return self.station.role.is_carrier() };
        let is_busy = self.station.floor.was_contended(self.station.now);
        match (self.station.role, peer.role) {
            (Role::Sensor | Role::Post, Role::Truck) => !(is_busy && self.has_stayed(peer.came_at)),
            (Role::Truck, Role::Sensor | Role::Post) => !(is_busy && self.stands()),
            (own, other) => own.is_carrier() || other.is_carrier(),
        }
    }

    /// Sensors seldom beacon, so a truck goes by its meetings with them.
    fn stands(&self) -> bool {
        let is_fixed = |role: Role| !role.is_carrier();
        self.meetings.values().any(|met| is_fixed(met.certificate.role) && self.has_stayed(met.opened_at))
    }

    /// What a node finds as it starts is taken to have been there all along.
    fn has_stayed(&self, since: Instant) -> bool {
        since < self.started_at + STANDS_AFTER || since + STANDS_AFTER < self.station.now
    }
}
