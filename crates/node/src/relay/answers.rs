//! What a giver makes of the answers to its offers and runs.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Ranges};

use crate::core::{Core, LinkCall};
use crate::neighbour::lane_of;
use crate::wire::{Answer, Purpose, Reason, Terms};

const FULL_FOR: Duration = Duration::from_secs(60);

impl Core {
    pub(super) fn hear_answer(&mut self, from: NodeId, answer: Answer) -> Option<()> {
        let (Terms { flow: id, purpose, round }, now) = (answer.terms, self.now());
        let (neighbour, lane) =
            (self.neighbours.get_mut(&from).expect("records come only within a meeting"), lane_of(id.class));
        neighbour.mirror_asked_at = None;
        neighbour.turns.note_answered(lane, answer.offered_bytes.into());
        self.link_calls.push(LinkCall::Wake(from, lane));
        let flow = self.flows.get_mut(&id)?;
        let held = answer.refused.as_ref().map(|_| flow.held().clone()).unwrap_or_default();
        let exchange = flow.exchange_mut(from)?;
        if let Some((Reason::Blocked(below), _)) = answer.refused {
            exchange.handle_blocked(below, now);
        }
        if purpose.moves_custody() && round != exchange.round {
            return None;
        }
        self.dirty.insert(id);
        let stale_below = if matches!(purpose, Purpose::Forward | Purpose::Mirror) { 0 } else { answer.stale_below };
        exchange.stale_below = exchange.stale_below.max(stale_below);
        let transfer = exchange.transfer(purpose);
        transfer.open.remove(0..stale_below);
        transfer.wanted.add(&answer.wanted.intersection(&transfer.open));
        let taken = transfer.open.extract(&answer.taken);
        let refused = answer.refused.map(|(reason, pieces)| (reason, transfer.open.extract(&pieces)));
        let refused = refused.filter(|(_, pieces)| !pieces.is_empty());
        transfer.wanted = transfer.wanted.intersection(&transfer.open);
        if purpose.moves_custody() {
            exchange.refused.subtract(&answer.wanted);
            if let Some((_, pieces)) = refused.as_ref().filter(|(reason, _)| reason.is_full()) {
                exchange.refused = exchange.refused.intersection(&held).union(pieces);
            }
        }
        if let Some((reason, pieces)) = &refused {
            let (reason, is_full) = (*reason, reason.is_full());
            let is_aside = is_full && purpose == Purpose::Forward && pieces.without(&exchange.blocked(now)).is_empty();
            let retry_at = &mut exchange.retry_at[purpose as usize];
            let retry_at = if is_aside {
                *retry_at = now.max(*retry_at);
                &mut exchange.retry_aside_at
            } else {
                retry_at
            };
            // Only a refusal that comes after the last wait has ended lengthens the next. The others are of pieces that
            // were already in flight.
            exchange.refusals = exchange.refusals.saturating_add(u8::from(now >= *retry_at)).max(1);
            *retry_at = now + backoff(purpose, reason, exchange.refusals);
            self.counters.custody_refused_by_neighbours += u64::from(is_full);
            if is_full && purpose == Purpose::Copy && id.class == Class::Reading {
                neighbour.full_until = now + FULL_FOR;
            }
        }
        if !taken.is_empty() {
            (exchange.refusals, neighbour.last_progress) = (0, Some(now));
            self.note_taken(from, answer.terms, &taken);
        }
        if let Some((Reason::Invalid, pieces)) = refused {
            self.dispute(id, from, &pieces);
        }
        Some(())
    }

    fn note_taken(&mut self, from: NodeId, Terms { flow: id, purpose, .. }: Terms, taken: &Ranges) {
        let flow = self.flows.get_mut(&id).expect("pieces were open in this flow");
        let exchange = flow.exchange_mut(from).expect("pieces were open with this neighbour");
        exchange.has.add(taken);
        match purpose {
            Purpose::Forward | Purpose::Lift => exchange.succeeds.add(taken),
            Purpose::Move => exchange.answers_for.add(taken),
            Purpose::Mirror | Purpose::Copy => {}
        }
        // The neighbour had them from elsewhere or has them from here; either way a copy is abroad.
        flow.sole_copy.subtract(taken);
        if purpose.moves_custody() {
            flow.holdings.hand_over_to_neighbour(taken);
        } else if purpose == Purpose::Mirror {
            self.gain_mirror(id, from, taken);
        }
    }
}

/// A live route is retried within seconds, since a relay that is full is also draining.
fn backoff(purpose: Purpose, reason: Reason, refusals: u8) -> Duration {
    let (first_ms, longest_ms): (u64, u64) = match (purpose, reason) {
        (_, Reason::Invalid) => (5000, 60_000),
        (Purpose::Forward, _) => (100, 4000),
        (_, Reason::Needless) => (1000, 8000),
        (Purpose::Mirror, _) => (5000, 15_000),
        _ => (15_000, 120_000),
    };
    Duration::from_millis((first_ms << refusals.saturating_sub(1).min(10)).min(longest_ms))
}
