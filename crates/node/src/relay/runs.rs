//! Writing pieces into a run, for a neighbour or for a parcel, and bounding how long one has been on its way.

use std::time::Duration;

use embermesh_bundle::{Backoff, Class, FlowId, NodeId, Ranges};
use embermesh_routing::LATE;
use embermesh_vault::Origin;
use embermesh_wire::piece::{NO_SHARE, Travel};
use embermesh_wire::{Purpose, RunWriter};

use super::parcels::Courier;
use super::shares::{divide, may_split};
use super::weighing::reseals;
use crate::neighbour::Neighbour;

const FAIR_TRANSIT: Duration = Duration::from_millis(700);
/// About one batch of a slow radio's frames.
const TURN_BYTES: u64 = 1000;
const HELLOS_APART: Backoff = Backoff::from_secs(2, 128);
/// A correction only narrows the bounds on ages, so it gets one turn in this many of those that the budget has for news.
const NEWS_A_CORRECTION: u32 = 8;
/// A turn is short, so that flows share a link finely and a break loses little.
const RUN_AIRTIME: Duration = Duration::from_millis(40);
/// On a slow radio a header and an answer for every reading would take a fifth of the air. This holds four that do not pack.
pub(super) const LEAST_RUN_BYTES: u64 = 1500;
pub(super) const MOST_RUN_BYTES: u64 = 12 << 10;

/// Each run brings back an answer and a notice. Across a long round trip nobody notices the wait behind a longer one.
pub(super) fn run_bytes(neighbour: &Neighbour) -> u64 {
    neighbour.bytes_in(RUN_AIRTIME.max(neighbour.round_trip / 8)).clamp(LEAST_RUN_BYTES, MOST_RUN_BYTES)
}

impl Courier<'_> {
    /// Writes pieces with their share of the copies, and returns those that could not go.
    pub(super) fn pack(&mut self, id: FlowId, purpose: Purpose, pieces: &Ranges, out: &mut Vec<u8>) -> Option<Ranges> {
        let reseals = reseals(self.common, id);
        let outlives_shares = self.view().outlives_shares(id);
        let is_last_resort = purpose == Purpose::Copy
            && (self.common.keyring.is_for_me(id)
                || self.view().lists_without_share(id)
                || self.common.neighbours.values().any(|one| self.view().last_resort(id, one).is_some()));
        let (flow, policy) = (self.common.flows.get_mut(&id)?, self.common.tuning.policy);
        flow.relay.sole_copy.subtract(pieces);
        let unshared = flow.needing_no_share(id);
        let (mut writer, mut unreadable, mut withheld) = (RunWriter::default(), Ranges::default(), Ranges::default());
        for seq in pieces.iter().flatten() {
            let held = *flow.get(seq)?;
            let mut age = held.age(id.class, &self.common.clock);
            if id.class == Class::Task && self.common.clock.is_sole_judge_of(held.stamp) {
                // It may be stale whatever the guess, so this copy must not run.
                age.most = age.most.max(held.lifetime_ms.into());
            }
            let is_late = outlives_shares && Duration::from_millis(age.least) >= LATE;
            let shareless = (is_late || is_last_resort || unshared.contains(seq)).then_some((held.depth, NO_SHARE));
            let Some((mine, theirs)) = divide(policy, id.class, purpose, held.depth, age.least).or(shareless) else {
                // Its share went to another neighbour while this one was answering.
                withheld.insert_one(seq);
                continue;
            };
            let Some(mut stored) = self.common.vault.get_piece(held.record) else {
                unreadable.insert_one(seq);
                continue;
            };
            let mirrors = flow.mirrors_to_give(id, &held, purpose, (self.common.me, self.common.role));
            stored.piece.travel = Travel { hops: stored.piece.travel.hops.saturating_add(1), depth: theirs, mirrors };
            let mut resealed = Vec::new();
            // What came back from a neighbour may be the work of whoever captured this node's predecessor.
            if reseals && (held.origin != Origin::Received || self.common.keyring.is_own(&id, &stored.piece)) {
                stored.piece = self.common.keyring.reseal(&id, stored.piece, &mut resealed);
            }
            self.common.counters.body_bytes_sent += stored.piece.body().len() as u64;
            writer.push(stored.piece, age, out);
            flow.set_share(seq, mine, may_split(policy, id.class, mine, age.least));
            self.common.counters.pieces_sent += 1;
        }
        self.common.io().lose_to_damage(id, &unreadable);
        Some(withheld.union(&unreadable))
    }

    /// The longest that a run can have been on its way. If that is implausibly long, the sender's idea of this
    /// node's clock is out of date, and a new hello corrects it.
    pub(super) fn bound_transit(&mut self, from: NodeId, takers_ms: u64) -> u64 {
        let now = self.common.now();
        let transit_ms = now.as_millis().saturating_sub(takers_ms);
        let others = self.common.neighbours.len().saturating_sub(1);
        if let Some(neighbour) = self.common.neighbours.get_mut(&from) {
            let run_airtime = Duration::from_micros(4 * u64::from(neighbour.cost));
            let turn = self.common.talk.air_to(from).map_or(Duration::ZERO, |air| air.turn_within);
            let fair = FAIR_TRANSIT + 2 * (neighbour.round_trip + turn) + run_airtime;
            // On a busy radio the rest of a run waits while the others have their turns. No hello would mend that.
            let queued = if transit_ms > 0 { neighbour.round(others, TURN_BYTES) } else { Duration::ZERO };
            let is_off = Duration::from_millis(now.as_millis().abs_diff(takers_ms)) > fair + queued;
            if !is_off && now - neighbour.greeted_at > HELLOS_APART.longest {
                neighbour.corrections = 0;
            } else if is_off
                && now - neighbour.greeted_at
                    > HELLOS_APART
                        .wait(neighbour.corrections)
                        .max(self.common.talk.pace(from, now).lesser * NEWS_A_CORRECTION)
            {
                // If runs stay late, the air is short, and more hellos would only make it shorter.
                neighbour.corrections = neighbour.corrections.saturating_add(3);
                self.common.link_calls.push(neighbour.greet_again(&self.common.talk, now));
            }
        }
        transit_ms
    }
}
