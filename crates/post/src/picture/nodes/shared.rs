//! What other posts know of nodes. The ledger has settled which version stands, so each replaces what is here.

use embermesh_api::Health;
use embermesh_bundle::{MessageId, NodeId};

use super::{Checkup, Heard, Nodes, Place};
use crate::clock::Moment;

impl Nodes {
    pub fn changed(&self) -> Vec<NodeId> {
        self.sightings.changed()
    }

    pub fn adopt_reading(&mut self, node: NodeId, reading: Heard) {
        self.adopt_alive(node, reading.sent());
        self.sightings.edit_or_default(node).reading = Some(reading);
    }

    pub fn adopt_place(&mut self, node: NodeId, place: Place) {
        self.note_stay(node, place);
        self.sightings.edit_or_default(node).place = Some(place);
    }

    pub fn adopt_health(&mut self, node: NodeId, id: MessageId, at: Moment, health: Health) {
        self.adopt_alive(node, at);
        self.sightings.edit_or_default(node).health = Some(Checkup { id, at, health });
    }

    pub fn adopt_alive(&mut self, node: NodeId, at: Moment) {
        let sighting = self.sightings.edit_or_default(node);
        sighting.alive = sighting.alive.max(Some(at));
    }
}
