//! Finds the pieces of a flow whose [lifetimes](crate::expiry) are over, and hands them to the part that must end them.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Ranges};

use super::Core;
use crate::inbox::SKIP_MARGIN_MS;
use crate::io::STALL;

/// A sweep reads the whole flow, so sweeps of a large one are spaced out.
const PIECES_SWEPT_A_SECOND: u64 = 200_000;
/// A source writes a report for each message that ends, and serves its radios and its application between so many.
const MOST_ENDED_AT_ONCE: u64 = 16_384;
/// From the start of one such sweep to the next, which is several times as long as one takes.
const ENDINGS_APART: Duration = Duration::from_millis(200);
/// A lifetime with less than this left ends by itself about as soon as a witness could answer.
const WORTH_PROVING_MS: u64 = 10_000;

impl Core {
    pub fn sweep(&mut self, id: FlowId) {
        let now = self.common.now();
        let Some(flow) = self.common.flows.get(&id) else { return };
        let is_own = id.source == self.common.me && id.class != Class::Control && flow.port().is_none();
        let promised = self.parts.inbox.ledgers().get(&id).map(|ledger| ledger.queued.union(&ledger.tally.in_doubt));
        let (mut over, mut maybe_over, mut next_ms) = (Ranges::default(), Ranges::default(), None);
        let (mut ended, mut unproven_ms) = (0, 0);
        let mut said_to_be_over = Vec::new();
        let mut wake_in = |ms: u64| next_ms = Some(ms.min(next_ms.unwrap_or(u64::MAX)));
        for held in flow.all() {
            let left_ms = u64::from(held.lifetime_ms).saturating_sub(self.common.clock.age(held.stamp).least);
            let warning_in_ms = self.common.clock.until_overdue_ms(held.stamp, held.lifetime_ms);
            match (left_ms, warning_in_ms) {
                (0, _) if promised.as_ref().is_some_and(|pieces| pieces.contains(held.seq)) => {
                    said_to_be_over.push(*held);
                }
                (0, _) => {
                    ended += u64::from(is_own && held.is_first);
                    if ended <= MOST_ENDED_AT_ONCE {
                        over.insert_one(held.seq);
                    }
                }
                (_, 0) => {
                    wake_in(left_ms);
                    maybe_over.insert_one(held.seq);
                    unproven_ms = unproven_ms.max(left_ms);
                }
                _ => wake_in(warning_in_ms),
            }
        }
        for held in said_to_be_over {
            // Later tasks pass one in doubt as soon as it is dropped.
            let is_doubted =
                id.class == Class::Task && self.common.flows[&id].destination.in_doubt().contains(held.seq);
            let margin_ms = if is_doubted { SKIP_MARGIN_MS } else { 0 };
            match (u64::from(held.lifetime_ms) + margin_ms)
                .saturating_sub(self.common.io().proven_age_ms(id.class, &held))
            {
                0 => over.insert_one(held.seq),
                left_ms => wake_in(left_ms),
            }
        }
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let pause_ms = (flow.held().count() * 1000 / PIECES_SWEPT_A_SECOND).max(100);
        flow.sweep_at = next_ms.map(|ms| now + Duration::from_millis(ms.max(pause_ms)));
        // A message that is still being accepted has no lifetime to speak of yet.
        let mut finished = over.extract(flow.embargoed()).union(&maybe_over.extract(flow.embargoed())).is_empty();
        // A destination takes a control message of any age.
        flow.too_old = if id.class == Class::Control { Ranges::default() } else { maybe_over.clone() };
        if is_own {
            finished &= self.source().reporter().raise_overdue(id, &maybe_over);
            finished &= self.source().reporter().expire_own(id, &over).is_ok();
            if id.class == Class::Task && unproven_ms > WORTH_PROVING_MS {
                self.ask_witnesses();
            }
        } else if self.common.keyring.is_for_me(id) {
            finished &= self.destination().expire_arrivals(id, &over).is_ok();
        } else {
            self.common.io().release_expired(id, &over);
        }
        if let Some(flow) = self.common.flows.get_mut(&id).filter(|_| !finished) {
            flow.sweep_by(now + STALL + Duration::from_millis(pause_ms));
        } else if ended > MOST_ENDED_AT_ONCE {
            self.common.flow_mut(id).sweep_by(now + ENDINGS_APART);
        }
    }
}
