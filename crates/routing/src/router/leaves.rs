//! A leaf says and hears no gossip. Its parent keeps a trail to it, and so answers the lookups for it.

use embermesh_bundle::{Instant, NodeId};

use super::{Hop, Router};
use crate::company::link_cost;
use crate::cost::{self, Terms};

impl Router {
    /// Adds a leaf or changes its cost, which is given as to [`Self::meet`].
    pub fn meet_leaf(&mut self, leaf: NodeId, airtime_us: u32, now: Instant) {
        if !self.leaves.remove(&leaf) {
            // A trail to its last parent may be no dearer.
            self.drop_trail(leaf);
        }
        let cost = cost::new(Terms::default(), link_cost(airtime_us));
        self.learn_trail(leaf, Hop { via: leaf, cost }, now);
        self.leaves.insert(leaf);
        self.answer_lookups(leaf, now);
        self.report_those_behind(now);
        // No table lists it, so no hub may take this island for one that it knows whole.
        self.note_narrow_link();
    }
}
