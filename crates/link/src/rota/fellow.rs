//! What the rota knows of one neighbour that keeps it.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::hours::Hours;
use super::summons::Summons;
use crate::strangers::Starts;

#[derive(Default)]
pub struct Fellow {
    /// `None` if it never sleeps, or has yet to say.
    pub hours: Option<Hours>,
    /// When its last reveille came, and on which radio.
    pub heard: Option<(Instant, usize)>,
    pub starts: Starts,
    /// As its last reveille had them.
    pub way_out: Option<NodeId>,
    pub height: Duration,
    /// It has answered this node in the present meeting, and so knows this node's hours.
    pub knows_me: bool,
    /// How often it has been asked for that.
    pub introductions: u8,
    /// What it has yet to answer, and the last that it has.
    pub summons: Option<Summons>,
    pub granted: Option<Summons>,
    /// When it was last asked for either, if it has not answered.
    pub asked_at: Option<Instant>,
    pub is_owed_an_answer: bool,
    /// When it may next be told that its rota time is behind.
    pub corrected_until: Instant,
    /// When this node may next stay awake in the hope of meeting it.
    pub welcomed_until: Instant,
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
