//! The pieces whose seals one neighbour has refused again and again, most likely because their destination lacks a key.
//!
//! That can last for days, so one piece is sent for all. The others follow as soon as the refusals stop.

use std::time::Duration;

use embermesh_bundle::{Instant, Ranges, Seq};

use crate::flow::Flow;

/// Longer than any pause before a refused piece is sent again, so each refusal of the probe renews it.
const HELD_FOR: Duration = Duration::from_secs(75);
/// A new probe may go at once, so without this its refusal would bring on the next.
const TURN: Duration = Duration::from_secs(100);

#[derive(Debug, Default)]
pub struct Unproven {
    /// These go again in full, since they may have new seals or replace a forgery.
    once: Ranges,
    twice: Ranges,
    probe: Seq,
    next_turn_at: Instant,
    pub(super) held_until: Instant,
}

impl Unproven {
    pub(super) fn add(&mut self, refused: &Ranges, held: &Ranges, now: Instant) {
        self.twice = self.twice.union(&self.once.intersection(refused)).intersection(held);
        self.once = self.once.union(refused).intersection(held);
        // They take turns, or one that is refused for good would hold back the others.
        if now >= self.next_turn_at || !self.twice.contains(self.probe) {
            let earlier = self.twice.intersection(&(0..self.probe).into());
            (self.probe, self.next_turn_at) = (earlier.last().or(self.twice.last()).unwrap_or(0), now + TURN);
        }
        self.held_until = now + HELD_FOR;
    }

    /// Takes them out of what is to be `offered`, unless the probe has ended, as it does at its receipt.
    pub(super) fn hold_back(&self, offered: &mut Ranges, flow: &Flow, has_come: impl Fn(Instant) -> bool) {
        let mut others = self.twice.without(&(self.probe..self.probe + 1).into());
        // What has come anew since its refusal is another node's probe, and that node awaits the verdict.
        flow.relay.exchanges.iter().for_each(|exchange| others.subtract(&exchange.precedes));
        if !others.is_empty() && flow.held().contains(self.probe) && !has_come(self.held_until) {
            offered.subtract(&others);
        }
    }
}
