//! The giving side: offers and runs go out, and answers come back.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, NodeId, Ranges, Wire};
use embermesh_link::{Lane, Outbound};

use super::outlook::{Outlook, Step};
use super::plan::may_split;
use crate::core::{Core, LinkCall};
use crate::flow::Flow;
use crate::neighbour::{Errand, Tier, lane_of};
use crate::piece::{NO_SHARE, Travel};
use crate::wire::{Answer, MOST_RANGES, Offer, Purpose, Reason, Record, RunHeader, RunWriter, Terms};

/// A turn is short, so that flows share a link finely and a break loses little.
const RUN_AIRTIME: Duration = Duration::from_millis(40);
/// On a slow radio a header and an answer for every reading would take a fifth of the air.
const LEAST_RUN_BYTES: u64 = 1400;
const MOST_RUN_BYTES: u64 = 12 << 10;
const OFFER_AIRTIME: Duration = Duration::from_millis(150);
const LEAST_OFFER_BYTES: u64 = 4 << 10;
const MOST_OFFER_BYTES: u64 = 256 << 10;

const FULL_FOR: Duration = Duration::from_secs(60);

impl Outbound for Core {
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let control = match lane {
            Lane::Urgent => {
                self.hello_for(peer).map(Record::Hello).or_else(|| self.router.next_advice(peer).map(Record::Gossip))
            }
            Lane::Normal => None,
        };
        if let Some(record) = control.or_else(|| self.neighbours.get_mut(&peer)?.next_record(lane)) {
            return record.encode(out);
        }
        let start = out.len();
        while out.len() == start
            && let Some((tier, id)) = self.neighbours.get_mut(&peer).and_then(|neighbour| neighbour.next_turn(lane))
        {
            self.take_turn(peer, tier, id, out);
        }
        if out.len() == start
            && lane == Lane::Urgent
            && let Some(gossip) = self.router.next_gossip(peer)
        {
            Record::Gossip(gossip).encode(out);
        }
    }
}

impl Core {
    fn take_turn(&mut self, peer: NodeId, tier: Tier, id: FlowId, out: &mut Vec<u8>) -> Option<()> {
        let (flow, neighbour) = (self.flows.get(&id)?, self.neighbours.get(&peer)?);
        self.dirty.insert(id);
        let step = Outlook::new(self, id, flow).step(neighbour, tier)?;
        let most_bytes = match step.errand {
            Errand::Send => neighbour.bytes_in(RUN_AIRTIME).clamp(LEAST_RUN_BYTES, MOST_RUN_BYTES),
            Errand::Offer => neighbour.bytes_in(OFFER_AIRTIME).clamp(LEAST_OFFER_BYTES, MOST_OFFER_BYTES),
        };
        let (pieces, bytes) = self.portion(flow, &step, most_bytes);
        let mirrors = flow.get(pieces.first()?)?.mirrors.saturating_sub(1);
        let dealing = self.flows.get_mut(&id)?.deal(peer, self.relay.rounds);
        dealing.transfer(step.purpose).open.add(&pieces);
        let terms = Terms { flow: id, purpose: step.purpose, round: dealing.round };
        if step.purpose == Purpose::Forward {
            self.router.leave_trail(id.source, peer);
        }
        if step.errand == Errand::Offer {
            self.neighbours.get_mut(&peer)?.note_offered(tier, bytes);
            Record::Offer(Offer { terms, pieces, bytes: bytes as u32, mirrors }).encode(out);
        } else {
            self.neighbours.get_mut(&peer)?.note_sent(tier, bytes);
            self.write_run(peer, terms, &pieces, out);
        }
        Some(())
    }

    /// The first pieces of a step that fit in `most_bytes`, and always at least one.
    fn portion(&self, flow: &Flow, step: &Step, most_bytes: u64) -> (Ranges, u64) {
        let (mut pieces, mut bytes) = (Ranges::default(), 0);
        // A pass may be too short for everything, and the oldest pieces are the likeliest to have a copy abroad.
        let newest_first = step.purpose == Purpose::Lift && step.errand == Errand::Offer;
        let mut candidates = flow.among(&step.pieces);
        while let Some(held) = if newest_first { candidates.next_back() } else { candidates.next() } {
            let too_young = || Duration::from_millis(self.clock.age(held.stamp).least) < step.min_age;
            let is_full = bytes + u64::from(held.bytes) > most_bytes || pieces.iter().len() == MOST_RANGES;
            if bytes > 0 && (is_full || (!step.min_age.is_zero() && too_young())) {
                break;
            }
            pieces.insert_one(held.seq);
            bytes += u64::from(held.bytes);
        }
        (pieces, bytes)
    }

    fn write_run(&mut self, peer: NodeId, terms: Terms, pieces: &Ranges, out: &mut Vec<u8>) -> Option<()> {
        let (id, now) = (terms.flow, self.now());

        let flow = self.flows.get_mut(&id)?;
        let greeting = self.neighbours.get(&peer)?.greeting.as_ref()?;
        let header = RunHeader {
            terms,
            unshared: flow.unshared.extract(pieces) == *pieces && terms.purpose.moves_custody(),
            fresh: pieces.without(&flow.fresh).is_empty(),
            takers_ms: greeting.clock_ms(now),
        };
        flow.deal(peer, terms.round).transfer(terms.purpose).wanted.subtract(pieces);
        flow.cleared.subtract(pieces);
        Record::Run(header).encode(out);
        let left_out = self.pack(id, terms.purpose, pieces, out)?;
        self.flows.get_mut(&id)?.deal(peer, terms.round).transfer(terms.purpose).open.subtract(&left_out);
        Some(())
    }

    /// Writes pieces with their share of the copies, and returns those that could not go.
    pub(super) fn pack(&mut self, id: FlowId, purpose: Purpose, pieces: &Ranges, out: &mut Vec<u8>) -> Option<Ranges> {
        let (flow, policy) = (self.flows.get_mut(&id)?, self.tuning.policy);
        flow.unshared.subtract(pieces);
        let (mut writer, mut unreadable, mut withheld) = (RunWriter::default(), Ranges::default(), Ranges::default());
        let reseals = flow.reseals;
        let hands_over = purpose == Purpose::Move || (purpose == Purpose::Lift && id.class == Class::Bulk);
        for seq in pieces.iter().flatten() {
            let held = flow.get_mut(seq)?;
            let age = self.clock.age(held.stamp);
            let splits = may_split(policy, id.class, held.depth, age.least);
            let (mine, theirs) = match purpose {
                _ if splits => (deeper(held.depth), deeper(held.depth)),
                _ if hands_over && held.depth != NO_SHARE => (NO_SHARE, held.depth),
                Purpose::Forward | Purpose::Mirror => (held.depth, NO_SHARE),
                // Its share went to another neighbour while this one was answering.
                _ => {
                    withheld.insert_one(seq);
                    continue;
                }
            };
            let Some(mut stored) = self.vault.get_piece(held.record) else {
                unreadable.insert_one(seq);
                continue;
            };
            let mirrors = if purpose == Purpose::Mirror { held.mirrors.saturating_sub(1) } else { 0 };
            stored.piece.travel = Travel { hops: stored.piece.travel.hops.saturating_add(1), depth: theirs, mirrors };
            let mut resealed = Vec::new();
            if reseals {
                let body = stored.piece.body();
                stored.piece.head.seal = self.keyring.seal_kind(&id);
                self.keyring.seal(&id, seq, &stored.piece.head, body, &mut resealed);
                stored.piece.sealed = &resealed;
            }
            self.counters.body_bytes_sent += stored.piece.body().len() as u64;
            writer.push(stored.piece, age, out);
            held.depth = mine;
            flow.note_share(seq, mine, may_split(policy, id.class, mine, age.least));
            self.counters.pieces_sent += 1;
        }
        self.lose_to_damage(id, &unreadable);
        Some(withheld.union(&unreadable))
    }

    pub(super) fn hear_answer(&mut self, from: NodeId, answer: Answer) -> Option<()> {
        let (Terms { flow: id, purpose, round }, now) = (answer.terms, self.now());
        let (neighbour, lane) = (self.neighbours.get_mut(&from)?, lane_of(id.class));
        let offered_bytes = &mut neighbour.offered_bytes[lane as usize];
        *offered_bytes = offered_bytes.saturating_sub(answer.offered_bytes.into());
        self.link_calls.push(LinkCall::Wake(from, lane));
        let flow = self.flows.get_mut(&id)?;
        let dealing = flow.dealings.iter_mut().find(|dealing| dealing.peer == from)?;
        if purpose.moves_custody() && round != dealing.round {
            return None;
        }
        self.dirty.insert(id);
        let stale_below = if matches!(purpose, Purpose::Forward | Purpose::Mirror) { 0 } else { answer.stale_below };
        dealing.stale_below = dealing.stale_below.max(stale_below);
        let transfer = dealing.transfer(purpose);
        transfer.open.remove(0..stale_below);
        transfer.wanted.add(&answer.wanted.intersection(&transfer.open));
        let taken = transfer.open.extract(&answer.taken);
        let refused = answer.refused.map(|(reason, pieces)| (reason, transfer.open.extract(&pieces)));
        let refused = refused.filter(|(_, pieces)| !pieces.is_empty());
        transfer.wanted = transfer.wanted.intersection(&transfer.open);
        if let Some((reason, _)) = refused {
            dealing.refusals = dealing.refusals.saturating_add(1);
            dealing.retry_at[purpose as usize] = now + backoff(purpose, reason, dealing.refusals);
            let is_full = matches!(reason, Reason::StoreFull | Reason::DiskFull);
            self.counters.custody_refused_by_neighbours += u64::from(is_full);
            if is_full && purpose == Purpose::Copy && id.class == Class::Reading {
                neighbour.full_until = now + FULL_FOR;
            }
        }
        if !taken.is_empty() {
            (dealing.refusals, neighbour.last_progress) = (0, Some(now));
            self.note_taken(from, answer.terms, &taken);
        }
        if let Some((Reason::Invalid, pieces)) = refused {
            self.dispute(id, from, &pieces);
        }
        Some(())
    }

    fn note_taken(&mut self, from: NodeId, Terms { flow: id, purpose, .. }: Terms, taken: &Ranges) -> Option<()> {
        let flow = self.flows.get_mut(&id)?;
        let dealing = flow.dealings.iter_mut().find(|dealing| dealing.peer == from)?;
        dealing.has.add(taken);
        match purpose {
            Purpose::Forward | Purpose::Lift => dealing.succeeds.add(taken),
            Purpose::Move => dealing.shadows.add(taken),
            Purpose::Mirror | Purpose::Copy => {}
        }
        // The neighbour had them from elsewhere or has them from here; either way a copy is abroad.
        flow.unshared.subtract(taken);
        if purpose.moves_custody() {
            flow.custody.subtract(taken);
        } else if purpose == Purpose::Mirror {
            self.gain_mirror(id, from, taken);
        }
        Some(())
    }

    /// The successor for `pieces` is gone. Those that were evicted since go back to whoever handed them over.
    pub(super) fn take_up_again(&mut self, id: FlowId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id) else { return };
        flow.take_custody(&pieces.intersection(&flow.held), || self.relay.new_round());
        flow.vetted.subtract(pieces);
        flow.cleared.subtract(pieces);
        let evicted = pieces.without(&flow.held);
        self.dirty.insert(id);
        self.give_back(id, &evicted);
    }

    pub(super) fn hear_returned(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) -> Option<()> {
        let dealing = self.flows.get_mut(&id)?.dealings.iter_mut().find(|dealing| dealing.peer == from)?;
        let (succeeded, mirrored) = (dealing.succeeds.intersection(pieces), dealing.mirrors.intersection(pieces));
        let shadowed = dealing.shadows.intersection(pieces);
        dealing.forget(pieces);
        self.mend_chain(id, &succeeded, &shadowed);
        self.miss_partner(id, from, mirrored);
        Some(())
    }

    /// Tells every neighbour that counts on this node for `pieces` that it does not have them.
    fn give_back(&mut self, id: FlowId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id).filter(|_| !pieces.is_empty()) else { return };
        let mut returns = Vec::new();
        for dealing in &mut flow.dealings {
            let mut lost = dealing.has.intersection(pieces);
            while !lost.is_empty() {
                returns.push((dealing.peer, Record::Returned { flow: id, pieces: lost.split_lowest(MOST_RANGES) }));
            }
            dealing.forget(pieces);
        }
        for (peer, record) in returns {
            self.tell(peer, lane_of(id.class), record);
        }
    }

    /// These records cannot be read. A keeper leaves their place open for its partner to fill.
    pub fn lose_to_damage(&mut self, id: FlowId, pieces: &Ranges) {
        let Some(flow) = self.flows.get_mut(&id).filter(|_| !pieces.is_empty()) else { return };
        tracing::warn!(?id, count = pieces.count(), "stored pieces are damaged; asking the neighbours for them");
        flow.damaged.add(&pieces.intersection(&flow.kept));
        flow.discard(&pieces.without(&flow.kept), &mut self.vault);
        self.dirty.insert(id);
        self.give_back(id, pieces);
    }
}

/// Schemes without a bound never reach the value that means no share.
fn deeper(depth: u8) -> u8 {
    (depth + 1).min(NO_SHARE - 1)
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
