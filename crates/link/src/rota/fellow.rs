//! What the rota knows of one neighbour that keeps it.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::hours::Hours;
use crate::strangers::Starts;

/// A wish that neighbours stay awake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summons {
    pub until: Instant,
    /// How many hops further it is to go.
    pub hops: u8,
    /// It follows the route to this node, or else goes to all neighbours.
    pub toward: Option<NodeId>,
}

impl Summons {
    /// Whether it does most of what `other` would.
    fn covers(&self, other: &Self, now: Instant) -> bool {
        let goes_as_far = self.toward == other.toward && self.hops >= other.hops.div_ceil(2);
        (other.hops == 0 || goes_as_far) && self.until - now >= (other.until - now) / 2
    }
}

#[derive(Default)]
pub struct Fellow {
    /// `None` if it never sleeps, or has yet to say.
    pub hours: Option<Hours>,
    /// When its last reveille came, and on which radio.
    pub heard: Option<(Instant, usize)>,
    pub starts: Starts,
    /// It has answered this node in the present meeting, and so knows this node's hours.
    pub knows_me: bool,
    /// How often it has been asked for that.
    pub introductions: u8,
    /// What it has yet to answer, and the last that it has.
    pub summons: Option<Summons>,
    pub granted: Option<Summons>,
    pub is_owed_an_answer: bool,
    /// When it may next be told that its rota time is behind.
    pub corrected_until: Instant,
}

impl Fellow {
    pub fn summon(&mut self, summons: Summons, now: Instant) {
        if ![self.summons, self.granted].into_iter().flatten().any(|known| known.covers(&summons, now)) {
            // One that goes on to others matters more than one that is only for this neighbour.
            let further = self.summons.filter(|open| open.hops > 0 && summons.hops == 0);
            self.summons = Some(Summons { until: summons.until, ..further.unwrap_or(summons) });
        }
    }

    pub fn has_been_silent_for(&self, span: Duration, now: Instant) -> bool {
        self.heard.is_none_or(|(at, _)| now - at > span)
    }
}
