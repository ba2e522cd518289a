//! Narrow links, which carry no news of other sensors.
//!
//! Over one, a table of sensors costs as much air as several readings, and tasks find their devices by trails and lookups
//! instead. A hub does not look in an island that it knows whole, so a sensor with such a link says that there is more. It
//! advertises a *stand-in* for all that lie beyond, which any release passes on as one more sensor.

use embermesh_bundle::{NodeId, Role};

use super::{Neighbour, Router};
use crate::gradient::Gradient;

/// A real node with such a number only draws a few more lookups.
const STAND_IN_BITS: u32 = 0xfff0_0000;

pub(super) fn is_stand_in(node: NodeId) -> bool {
    node.0 >= STAND_IN_BITS
}

impl Neighbour {
    pub(super) fn is_narrow(&self) -> bool {
        self.pace.is_narrow
    }

    pub(super) fn hears_of(&self, gradient: &Gradient) -> bool {
        gradient.role != Role::Sensor || !self.is_narrow()
    }
}

impl Router {
    /// The stand-in outlasts the meeting, since those of a modem come and go.
    pub(super) fn note_narrow_link(&mut self) {
        let stand_in = NodeId(self.me.0 | STAND_IN_BITS);
        if self.role == Role::Sensor && self.stand_in.replace(stand_in).is_none() {
            self.tell_all_of(stand_in);
        }
    }

    /// Each neighbour is spoken to, which shows whether its link has widened too. The last withdraws the stand-in.
    pub(super) fn note_widened_link(&mut self) {
        if let Some(stand_in) = self.stand_in {
            self.stand_in.take_if(|_| self.leaves.is_empty() && !self.neighbours.values().any(Neighbour::is_narrow));
            self.tell_all_of(stand_in);
        }
    }

    fn tell_all_of(&mut self, stand_in: NodeId) {
        for (&peer, neighbour) in &mut self.neighbours {
            neighbour.stale.insert(stand_in);
            self.talkative.insert(peer);
        }
    }

    /// Whether this node is where the gradient to `destination` begins.
    pub(super) fn speaks_for(&self, destination: NodeId) -> bool {
        destination == self.me || Some(destination) == self.stand_in
    }

    pub(super) fn has_narrows_in_reach(&self) -> bool {
        !self.leaves.is_empty() || self.neighbours.values().any(Neighbour::is_narrow) || self.island().any(is_stand_in)
    }
}
