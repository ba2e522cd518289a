//! Which way the devices lie to which there is no route.
//!
//! A device sends no news, but its own messages show where it is. They lead back to it, and one that has burnt leaves
//! no track to follow.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Role};

use crate::core::{Core, flows_to};

/// The next message that comes makes the track anew.
const FOLLOWED_FOR: Duration = Duration::from_secs(600);
const MOST_TRACKS: usize = 1024;

/// For each device, the sensor that brought its latest message, and until when that counts.
#[derive(Default)]
pub(super) struct Tracks(BTreeMap<NodeId, (NodeId, Instant)>);

impl Tracks {
    pub fn leads_to(&self, device: NodeId) -> Option<NodeId> {
        self.0.get(&device).map(|&(sensor, _)| sensor)
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, &mut (_, until)| until > now);
    }
}

impl Core {
    /// Runs `receive`, which takes in pieces of a flow from `giver`, and notes the track of any that are its latest here.
    pub(super) fn tracking<R>(&mut self, giver: NodeId, id: FlowId, receive: impl FnOnce(&mut Self) -> R) -> R {
        let latest = |core: &Self| core.flows.get(&id).and_then(|flow| flow.held().last());
        let before = latest(self);
        let result = receive(self);
        let tracks = &self.relay.tracks;
        if latest(self) > before
            && self.neighbours.get(&giver).is_some_and(|giver| giver.role == Role::Sensor)
            && self.router.route(id.source).is_none()
            && !self.keyring.is_post(id.source)
            && (tracks.0.len() < MOST_TRACKS || tracks.leads_to(id.source).is_some())
        {
            self.relay.tracks.0.insert(id.source, (giver, self.clock.now() + FOLLOWED_FOR));
            self.dirty.extend(self.flows.range(flows_to(id.source)).map(|(&id, _)| id));
        }
        result
    }
}
