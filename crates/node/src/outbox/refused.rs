//! Messages that were refused for want of room. Their application is taken to be trying again.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Outbox;
use super::Source;

/// How long a refused message is taken to be waiting.
const RETRIED_WITHIN: Duration = Duration::from_secs(30);
const MOST_SOUGHT: usize = 16;

impl Outbox {
    pub fn seeks(&self, destination: NodeId, now: Instant) -> bool {
        self.refused_until.get(&destination).is_some_and(|&until| until > now)
    }
}

impl Source<'_> {
    /// Only a lookup shows whether a device can be reached, and otherwise only what is in the store starts one.
    pub fn seek_for_refused(&mut self, destination: NodeId) {
        let (now, sought) = (self.io.now(), &mut self.outbox.refused_until);
        sought.retain(|_, until| *until > now);
        if self.io.mesh.router().route(destination).is_none()
            && (sought.len() < MOST_SOUGHT || sought.contains_key(&destination))
        {
            sought.insert(destination, now + RETRIED_WITHIN);
            self.io.mesh.seek(destination, self.io.keyring.is_post(destination), now);
        }
    }
}
