//! How many repeats a topic may have.
//!
//! While they do not suffice for all, items take turns. Otherwise those that nobody ever answers would use them up.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, MessageId, Ranges};
use tokio::time::Instant;

const PERIOD: Duration = Duration::from_secs(10);
/// A topic on which nobody answers gets this many repeats in each [`PERIOD`]. Each acknowledgement allows two more.
pub const LEAST_REPEATS: u32 = 16;
const MOST_REPEATS: u32 = 1000;

pub struct Allowance {
    left: u32,
    renewed_at: Instant,
    /// Whether an item was denied its turn since the last renewal, and whether one was just before that.
    has_denied: bool,
    is_scarce: bool,
    have_had_turn: BTreeMap<FlowId, Ranges>,
    answered_at: Option<Instant>,
    /// Nothing has been acknowledged since a while before the last repeat.
    pub is_silent: bool,
}

impl Allowance {
    pub fn new(now: Instant) -> Self {
        Self {
            left: LEAST_REPEATS,
            renewed_at: now,
            has_denied: false,
            is_scarce: false,
            have_had_turn: BTreeMap::new(),
            answered_at: None,
            is_silent: false,
        }
    }

    pub fn allows(&mut self, id: MessageId, now: Instant) -> bool {
        if now >= self.renewed_at + PERIOD {
            let kept_back = if self.is_scarce { self.left.min(LEAST_REPEATS) } else { 0 };
            (self.left, self.renewed_at) = (self.left.max(LEAST_REPEATS + kept_back), now);
            self.is_scarce = std::mem::take(&mut self.has_denied);
            (!self.is_scarce).then(|| self.have_had_turn.clear());
        }
        if self.have_had_turn.get(&id.flow).is_some_and(|seqs| seqs.contains(id.seq)) {
            return self.left > if self.is_scarce { LEAST_REPEATS } else { 0 };
        }
        self.has_denied |= self.left == 0;
        self.left > 0
    }

    pub fn spend(&mut self, id: MessageId, now: Instant) {
        self.left = self.left.saturating_sub(1);
        self.have_had_turn.entry(id.flow).or_default().insert_one(id.seq);
        self.is_silent = self.answered_at.is_none_or(|at| now >= at + PERIOD);
    }

    pub fn handle_answer(&mut self, now: Instant) {
        (self.left, self.answered_at, self.is_silent) = (MOST_REPEATS.min(self.left + 2), Some(now), false);
    }
}
