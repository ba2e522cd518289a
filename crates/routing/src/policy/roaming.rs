//! Whether a node moves, as far as its own meetings show.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// Those met this soon after a start were there all along.
const SETTLING: Duration = Duration::from_secs(15);
const MEMORY: Duration = Duration::from_secs(900);
const YOUTH: Duration = Duration::from_secs(60);
const MOST_RESIDENTS: usize = 512;

#[derive(Debug)]
pub(super) struct Roaming {
    started: Instant,
    residents: Vec<NodeId>,
    last_encounter: Option<Instant>,
}

impl Roaming {
    pub fn new(now: Instant) -> Self {
        Self { started: now, residents: Vec::new(), last_encounter: None }
    }

    pub fn meet(&mut self, peer: NodeId, now: Instant) {
        if now - self.started > SETTLING {
            self.last_encounter = Some(now);
        } else if self.residents.len() < MOST_RESIDENTS {
            self.residents.push(peer);
        }
    }

    pub fn is_resident(&self, peer: NodeId) -> bool {
        self.residents.contains(&peer)
    }

    /// It has not been running long enough to tell.
    pub fn is_young(&self, now: Instant) -> bool {
        now - self.started < YOUTH
    }

    pub fn has_lately(&self, now: Instant) -> bool {
        self.last_encounter.is_some_and(|met| now - met < MEMORY)
    }
}
