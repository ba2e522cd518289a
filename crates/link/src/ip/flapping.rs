//! Contacts can be too short to begin a meeting and use it too. Each would then start afresh, and nothing would ever cross.
//!
//! So a meeting with a peer whose last ones were that short waits out longer cuts, and carries on where it was.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rustc_hash::FxHashMap;

use crate::ip::meeting::PATIENCE;

/// Opening, hellos, routes, an offer and a run take about this many exchanges of a full frame and its answer.
pub const EXCHANGES_TO_BE_OF_USE: u32 = 8;
/// One brief meeting may be a carrier that has only passed by.
const FLAPS_FROM: u32 = 2;
/// Routes go on leading to the peer meanwhile, so this must end within the 60 s after which a new path is to be used.
const MOST_DOUBLINGS: u32 = 4;
/// A path through another neighbour may be old already, and then has only 30 s.
const MOST_DOUBLINGS_IN_COMPANY: u32 = 2;
const FORGOTTEN_AFTER: Duration = Duration::from_secs(300);

/// For each peer, how many meetings lately were too brief to be of use, and when the last one ended.
#[derive(Default)]
pub struct Flapping(FxHashMap<NodeId, (u32, Instant)>);

impl Flapping {
    pub fn note_brief_meeting(&mut self, peer: NodeId, now: Instant) {
        self.0.insert(peer, (MOST_DOUBLINGS.min(self.count(peer, now) + 1), now));
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    /// Whether to go on waiting for a peer that has not answered for this long. Anyone was last heard at `heard_at`.
    pub fn excuses(&self, peer: NodeId, silence: Duration, heard_at: Instant, now: Instant) -> bool {
        let hears_others = now - heard_at + PATIENCE < silence;
        let count = self.count(peer, now).min(if hears_others { MOST_DOUBLINGS_IN_COMPANY } else { MOST_DOUBLINGS });
        count >= FLAPS_FROM && silence < PATIENCE * (1 << count)
    }

    fn count(&self, peer: NodeId, now: Instant) -> u32 {
        self.0.get(&peer).filter(|&&(_, ended_at)| now - ended_at < FORGOTTEN_AFTER).map_or(0, |&(count, _)| count)
    }
}
