//! Whether a node moves, as far as its own meetings show.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// Those met this soon after a start were there all along.
const SETTLING: Duration = Duration::from_secs(15);
const MEMORY: Duration = Duration::from_secs(900);
const YOUTH: Duration = Duration::from_secs(60);
const MOST_RESIDENTS: usize = 512;
/// A node that has met nobody new for this long has parked.
const PARKED_AFTER: Duration = Duration::from_secs(120);
/// So many carriers in one place have gathered there, whatever they did before.
const GATHERING: usize = 8;

#[derive(Debug)]
pub(super) struct Roaming {
    started: Instant,
    residents: Vec<NodeId>,
    last_encounter: Option<Instant>,
    is_anchored: bool,
    pub carriers_in_earshot: usize,
}

impl Roaming {
    pub fn new(now: Instant) -> Self {
        Self { started: now, residents: Vec::new(), last_encounter: None, is_anchored: false, carriers_in_earshot: 0 }
    }

    /// Only a neighbour's coming into earshot shows movement, and not when or how often a meeting with it begins.
    pub fn meet(&mut self, peer: NodeId, heard_since: Instant) {
        if heard_since - self.started > SETTLING {
            self.last_encounter = self.last_encounter.max(Some(heard_since)).filter(|_| !self.is_anchored);
        } else if self.residents.len() < MOST_RESIDENTS && !self.is_resident(peer) {
            self.residents.push(peer);
        }
    }

    /// A sensor in a crowd is *anchored*. It hears some of the crowd late after any jam, overload or power cut, and if all
    /// took that for movement, each would be given a copy of whatever has no route.
    pub fn set_anchored(&mut self, is_anchored: bool) {
        self.is_anchored = is_anchored;
        self.last_encounter.take_if(|_| is_anchored);
    }

    pub fn is_resident(&self, peer: NodeId) -> bool {
        self.residents.contains(&peer)
    }

    /// It has not been running long enough to tell.
    pub fn is_young(&self, now: Instant) -> bool {
        now - self.started < YOUTH
    }

    pub fn is_gathered(&self) -> bool {
        self.carriers_in_earshot >= GATHERING
    }

    /// Those that stand together share their chances, so a copy on each would gain nothing.
    pub fn is_parked(&self, now: Instant) -> bool {
        self.is_gathered() || now - self.last_encounter.unwrap_or(self.started) >= PARKED_AFTER
    }

    pub fn has_lately(&self, now: Instant) -> bool {
        self.last_encounter.is_some_and(|met| now - met < MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchored_node_takes_no_late_neighbour_for_movement() {
        let (mut roaming, late) = (Roaming::new(Instant::ZERO), Instant::ZERO + 2 * SETTLING);
        roaming.meet(NodeId(2), late);
        assert!(roaming.has_lately(late));
        roaming.set_anchored(true);
        roaming.meet(NodeId(3), late);
        roaming.set_anchored(false);
        assert!(!roaming.has_lately(late));
    }
}
