//! A *glimpse* is a look at a reading or an alert that this node has no room for, so that a post's rules see a fire all the same.
//!
//! The message is refused like any other, so its giver keeps it. Nothing here is on disk, or is a promise to anyone.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::Delivery;
use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq};

/// An application that has taken a reading within this time is making room, and a glimpse would only cost air.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// Nothing is glimpsed once nobody has come for it in this time.
const ASKED_WITHIN: Duration = Duration::from_secs(10);
const MOST_WAITING: usize = 2000;
/// To forget a flow, or a range of its pieces, only costs another look.
const MOST_FLOWS: usize = 65_536;
const MOST_RANGES: usize = 64;

#[derive(Default)]
pub struct Glimpses {
    /// Each with when it came.
    waiting: Vec<(Delivery, Instant)>,
    seen: BTreeMap<FlowId, Ranges>,
    asked_at: Option<Instant>,
    /// How many readings the application had taken at the last ask, and since when.
    taken: (u64, Instant),
}

impl Glimpses {
    /// Those of `pieces` that are worth a look now.
    pub fn wanted(&self, id: FlowId, pieces: &Ranges, now: Instant) -> Ranges {
        let is_shut_out = id.class == Class::Alert || (id.class == Class::Reading && now - self.taken.1 >= STUCK_AFTER);
        if !is_shut_out || self.asked_at.is_none_or(|at| now - at > ASKED_WITHIN) {
            return Ranges::default();
        }
        let unseen = self.seen.get(&id).map_or_else(|| pieces.clone(), |seen| pieces.without(seen));
        unseen.iter().flatten().take(MOST_WAITING.saturating_sub(self.waiting.len())).collect()
    }

    /// Piece `seq` has come, and is that whole `message` unless it is a part or a forgery.
    pub fn add(&mut self, id: FlowId, seq: Seq, message: Option<Delivery>, now: Instant) {
        if self.seen.len() >= MOST_FLOWS && !self.seen.contains_key(&id) {
            self.seen.pop_first();
        }
        let seen = self.seen.entry(id).or_default();
        if seen.iter().len() >= MOST_RANGES {
            seen.split_lowest(1);
        }
        seen.insert_one(seq);
        self.waiting.extend(message.map(|message| (message, now)));
    }

    pub fn take(&mut self, readings_taken: u64, now: Instant) -> Vec<Delivery> {
        if self.asked_at.replace(now).is_none() || readings_taken != self.taken.0 {
            self.taken = (readings_taken, now);
        }
        let aged = |(message, came): (Delivery, _)| Delivery { age: message.age + (now - came), ..message };
        std::mem::take(&mut self.waiting).into_iter().map(aged).collect()
    }
}
