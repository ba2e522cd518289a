//! The end of a lifetime. A piece is deleted only once the lower bound on its age has passed it.
//!
//! That bound has been in relays' hands. It is enough for dropping a copy, but an outcome needs a *proven* age.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Ranges};

use crate::clock::{Clock, Stamp};
use crate::core::{Core, STALL};
use crate::flow::{Held, Proof};
use crate::inbox::SKIP_MARGIN_MS;
use crate::io::Io;
use crate::piece::Order;

/// A sweep reads the whole flow, so sweeps of a large one are spaced out.
const PIECES_SWEPT_A_SECOND: u64 = 200_000;
/// A source writes a report for each message that ends, and serves its radios and its application between so many.
const MOST_ENDED_AT_ONCE: u64 = 16_384;
/// From the start of one such sweep to the next, which is several times as long as one takes.
const ENDINGS_APART: Duration = Duration::from_millis(200);
/// A proven age leaves out the time on the way, which on a live path is less than this.
const PROOF_FOLLOWS_WITHIN_MS: u64 = 2000;
/// A lifetime with less than this left ends by itself about as soon as a witness could answer.
const WORTH_PROVING_MS: u64 = 10_000;

impl Held {
    /// Whether it may be handed to an application: even the upper bound on its age is within its lifetime.
    pub fn is_in_time(&self, class: Class, clock: &Clock) -> bool {
        // A board with no clock of its own resumes from the time at which it stopped, however long ago that was.
        let may_be_stale = class == Class::Task && clock.may_undercount(self.stamp);
        class == Class::Control || (!may_be_stale && clock.age(self.stamp).most < self.lifetime_ms.into())
    }
}

impl Io<'_> {
    /// A lower bound on an age that no relay can have raised. A wrong clock can only make it smaller.
    pub fn proven_age_ms(&mut self, class: Class, held: &Held) -> u64 {
        let order = (class == Class::Task).then(|| self.order_of(held)).flatten();
        self.proven_age_of(held.stamp, order.map(|order| order.issued_s))
    }

    /// The same, given the date that a task has under its seal.
    pub fn proven_age_of(&self, stamp: Stamp, issued_s: Option<u32>) -> u64 {
        let dated_ms =
            issued_s.map_or(0, |date_s| self.clock.date_ms().start().saturating_sub(i64::from(date_s) * 1000));
        self.clock.held_for_ms(stamp).max(dated_ms.max(0).unsigned_abs()).min(self.clock.age(stamp).least)
    }

    /// Whether a lifetime is over or about to be, on more than a relay's word.
    pub fn is_surely_ending(&mut self, class: Class, held: &Held) -> bool {
        self.proven_age_ms(class, held) + PROOF_FOLLOWS_WITHIN_MS >= held.lifetime_ms.into()
    }

    pub fn release_expired(&mut self, id: FlowId, pieces: &Ranges) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.release(pieces, Proof::Expiry(self.clock), self.vault);
            self.out.replan(id);
        }
    }

    pub fn order_of(&mut self, task: &Held) -> Option<Box<Order>> {
        self.vault.get_piece(task.record)?.piece.head.order
    }
}

impl Core {
    pub fn sweep(&mut self, id: FlowId) {
        let now = self.now();
        let Some(flow) = self.flows.get(&id) else { return };
        let is_own = id.source == self.me && id.class != Class::Control;
        let promised = self.inbox.ledgers().get(&id).map(|ledger| ledger.queued.union(&ledger.tally.in_doubt));
        let (mut over, mut maybe_over, mut next_ms) = (Ranges::default(), Ranges::default(), None);
        let (mut ended, mut unproven_ms) = (0, 0);
        let mut said_to_be_over = Vec::new();
        let mut wake_in = |ms: u64| next_ms = Some(ms.min(next_ms.unwrap_or(u64::MAX)));
        for held in flow.all() {
            let left_ms = u64::from(held.lifetime_ms).saturating_sub(self.clock.age(held.stamp).least);
            let warning_in_ms = self.clock.until_overdue_ms(held.stamp, held.lifetime_ms);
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
            let is_doubted = id.class == Class::Task && self.flows[&id].destination.in_doubt().contains(held.seq);
            let margin_ms = if is_doubted { SKIP_MARGIN_MS } else { 0 };
            match (u64::from(held.lifetime_ms) + margin_ms).saturating_sub(self.shared().proven_age_ms(id.class, &held))
            {
                0 => over.insert_one(held.seq),
                left_ms => wake_in(left_ms),
            }
        }
        let Some(flow) = self.flows.get_mut(&id) else { return };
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
        } else if id.destination == self.me {
            finished &= self.destination().expire_arrivals(id, &over).is_ok();
        } else {
            self.shared().release_expired(id, &over);
        }
        if let Some(flow) = self.flows.get_mut(&id).filter(|_| !finished) {
            flow.sweep_by(now + STALL + Duration::from_millis(pause_ms));
        } else if ended > MOST_ENDED_AT_ONCE {
            self.flow_mut(id).sweep_by(now + ENDINGS_APART);
        }
    }
}
