//! A neighbour can lie about its routes and about custody, but it cannot sign for a destination. So one through
//! which no signed word comes back is routed around, and what it was given is sent again.
//!
//! An application that is down brings no notices either. Its node therefore signs for what has arrived unread.

use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Seq};

use crate::core::{Core, flows_to};
use crate::flow::{Dealing, Flow};
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Notice, Purpose, Record, SharedNotice};

/// A neighbour on a live route that brings no word at all for this long may be discarding what it takes.
const SILENCE: Duration = Duration::from_secs(120);
/// One that brings word of other pieces may sit on this one for longer, as an honest relay does when overloaded.
const NEGLECT: Duration = Duration::from_secs(600);
/// No piece is held against a neighbour sooner.
const LEAST_WAIT: Duration = Duration::from_secs(20);
const ATTEST_EVERY: Duration = Duration::from_secs(55);
/// An application that is running has read a message by now.
const UNREAD_AFTER_MS: u64 = 10_000;

/// A flow's oldest unsettled piece, and whose move it has been since when.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    seq: Seq,
    with: NodeId,
    since: Instant,
}

impl Flow {
    /// The pieces that may be sent, less those that the destination has lately signed for.
    pub(super) fn unattested(&self, now: Instant) -> Ranges {
        let (attested, at) = &self.attested;
        if now - *at < SILENCE + ATTEST_EVERY { self.sendable().without(attested) } else { self.sendable() }
    }
}

impl Core {
    /// Looks for a neighbour that sits on the flow. Returns when to look again.
    pub(super) fn review_successors(&mut self, id: FlowId) -> Option<Instant> {
        let (now, route) = (self.now(), self.router.route(id.destination));
        let flow = self.flows.get_mut(&id)?;
        let earlier = flow.stall.take();
        let (via, is_own) = (route?.via, id.source == self.me);
        let seq = flow.unattested(now).first()?;
        let (with, given) =
            match flow.dealings.iter().map(|one| (one.peer, entrusted(one, is_own))).find(|one| one.1.contains(seq)) {
                Some(found) => found,
                None => flow.active().contains(seq).then(|| (via, Ranges::default()))?,
            };
        let neighbour = self.neighbours.get_mut(&with).filter(|_| with != id.destination)?;
        if neighbour.suspect {
            if via != with {
                self.take_up_again(id, &given);
            }
            return None;
        }
        let since = earlier.filter(|old| (old.seq, old.with) == (seq, with)).map_or(now, |old| old.since);
        flow.stall = Some(Stall { seq, with, since });
        let mut due = since + NEGLECT;
        if !given.is_empty() || !neighbour.holds.contains(&(id.destination, id.class)) {
            // If that time passed with nothing waiting on it, the count starts again.
            neighbour.unanswered_since.take_if(|silent| now - *silent > SILENCE + LEAST_WAIT);
            due = due.min((*neighbour.unanswered_since.get_or_insert(now) + SILENCE).max(since + LEAST_WAIT));
        }
        if due > now {
            return Some(due);
        }
        tracing::warn!(neighbour = %with, destination = %id.destination, "nothing comes back through a neighbour");
        neighbour.suspect = true;
        if now >= since + NEGLECT {
            // Its next notice would clear it before another route had been found.
            neighbour.on_probation_until = now + SILENCE;
        }
        self.price_link(with);
        self.router.distrust(with);
        self.dirty.extend(self.flows.keys());
        None
    }

    /// Signed word has come back through `peer`.
    pub(super) fn acquit(&mut self, peer: NodeId) {
        let now = self.now();
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        (neighbour.last_progress, neighbour.unanswered_since) = (Some(now), None);
        if now >= neighbour.on_probation_until && std::mem::take(&mut neighbour.suspect) {
            self.price_link(peer);
        }
    }

    /// Whether a flow waits on a suspect, or on its route through one, so that a search may find a better way.
    pub fn doubts_route(&self, id: FlowId, flow: &Flow) -> bool {
        let is_suspect = |peer| self.neighbours.get(&peer).is_some_and(|neighbour| neighbour.suspect);
        match self.router.route(id.destination) {
            Some(hop) => !flow.held.is_empty() && is_suspect(hop.via),
            None => flow.dealings.iter().any(|one| is_suspect(one.peer) && !entrusted(one, false).is_empty()),
        }
    }

    /// Signs for what has waited here unread, to those who brought it.
    pub fn attest_arrivals(&mut self) {
        let now = self.now();
        let waiting = self.flows.range(flows_to(self.me)).filter(|(_, flow)| {
            let is_unread =
                flow.all().next().is_some_and(|held| held.stamp.at + UNREAD_AFTER_MS <= self.clock.steady_ms());
            is_unread && now - flow.attested.1 >= ATTEST_EVERY
        });
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            let too_old = self.looks_too_old(id);
            let Some(flow) = self.flows.get_mut(&id) else { continue };
            // A relay may have lied about the age, so a copy that comes by another way takes the place of these.
            flow.damaged.add(&too_old);
            flow.attested = (flow.held.without(&flow.damaged).split_lowest(MOST_RANGES), now);
            if bringers(flow).next().is_some() {
                let word = self.keyring.sign_arrival(id, flow.attested.0.clone());
                self.pass_arrival(&SharedNotice(Arc::new(word)), self.me);
            }
        }
    }

    pub(super) fn hear_arrival(&mut self, from: NodeId, word: &SharedNotice) {
        let (Notice { flow: id, tally, .. }, now) = (&*word.0, self.now());
        let Some(flow) = self.flows.get_mut(id).filter(|_| id.destination != self.me) else { return };
        if !self.keyring.is_genuine_arrival(&word.0) {
            self.counters.rejected += 1;
            return;
        }
        if now - flow.attested.1 >= ATTEST_EVERY / 2 {
            flow.attested = (tally.delivered.clone(), now);
            self.dirty.insert(*id);
            self.pass_arrival(word, from);
        }
        self.acquit(from);
    }

    fn pass_arrival(&mut self, word: &SharedNotice, except: NodeId) {
        let id = word.0.flow;
        let peers: Vec<NodeId> = self.flows.get(&id).into_iter().flat_map(|flow| bringers(flow)).collect();
        for peer in peers.into_iter().filter(|&peer| peer != except) {
            self.tell(peer, lane_of(id.class), Record::Arrived(word.clone()));
        }
    }

    /// The pieces for this node that can never be delivered, though their lifetimes may not be over.
    fn looks_too_old(&self, id: FlowId) -> Ranges {
        let flow = self.flows.get(&id).filter(|_| !self.clock.is_guessing());
        let is_queued = |seq| self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.queued.contains(seq));
        let late = flow.into_iter().flat_map(|flow| flow.all().filter(|held| !flow.in_doubt.contains(held.seq)));
        late.filter(|held| !is_queued(held.seq) && !self.is_in_time(id.class, held)).map(|held| held.seq).collect()
    }
}

/// The pieces that a neighbour answers for, or has been asked to.
fn entrusted(dealing: &Dealing, is_own: bool) -> Ranges {
    let given = dealing.open(Purpose::moves_custody).union(&dealing.succeeds);
    // Only at a source does a shadow always mean that this node handed the piece over.
    if is_own { given.union(&dealing.shadows) } else { given }
}

fn bringers(flow: &Flow) -> impl Iterator<Item = NodeId> {
    flow.dealings.iter().filter(|one| !one.precedes.intersection(&flow.attested.0).is_empty()).map(|one| one.peer)
}
