//! A route over a metered link is only a fallback, and ends no search.
//!
//! Narrow links carry no gradients to sensors. So a paid gradient can be the only one where a free path exists too, and
//! only a trail can show that path. A post's gradient crosses every link, and needs none of this.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};

use super::Router;
use crate::cost::is_paid;
use crate::gradient::Gradient;

/// The search crosses every link, the metered ones too. A sensor's own messages show a new path meanwhile.
const SEARCHES_APART: Duration = Duration::from_secs(1800);

impl Router {
    /// This node is about to pay for a message to `destination`.
    pub fn seek_free_way(&mut self, destination: NodeId, now: Instant) {
        self.free_ways_sought.retain(|_, at| now - *at < SEARCHES_APART);
        let is_sensor = self.gradients.get(destination).is_some_and(|gradient| gradient.role == Role::Sensor);
        let has_free_link = || self.neighbours.values().any(|neighbour| !is_paid(neighbour.cost));
        if is_sensor && !self.free_ways_sought.contains_key(&destination) && has_free_link() {
            self.free_ways_sought.insert(destination, now);
            self.begin_lookup(None, 0, vec![destination], now);
        }
    }

    /// The gradient, if it has a route that no free trail displaces.
    pub(super) fn gradient_in_use(&self, destination: NodeId) -> Option<&Gradient> {
        let gradient = self.gradients.get(destination)?;
        let is_displaced = is_paid(gradient.selected?.distance().cost)
            && gradient.role != Role::Post
            && self
                .trails
                .get(destination)
                .is_some_and(|trail| !is_paid(trail.cost) && Some(trail.cost) < gradient.cost());
        (!is_displaced).then_some(gradient)
    }

    /// Whether this node's way to `destination` is only a fallback. It answers lookups with that, and passes them on too.
    pub(super) fn pays_to_reach(&self, destination: NodeId) -> bool {
        destination != NodeId::ANY_POST && self.gradient_or_trail(destination).is_some_and(|hop| is_paid(hop.cost))
    }
}
