//! An application that is down brings no notices, which would make every relay [suspect](super::suspicion). Its node
//! therefore signs for what has arrived unread.

use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};

use super::suspicion::SILENCE;
use crate::core::{Core, flows_to};
use crate::flow::{Finding, Flow};
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Notice, Record, SharedNotice};

const ATTEST_EVERY: Duration = Duration::from_secs(55);
/// An application that is running has read a message by now.
const UNREAD_AFTER_MS: u64 = 10_000;

impl Flow {
    /// The pieces that may be sent, less those that the destination has lately signed for.
    pub(super) fn unattested(&self, now: Instant) -> Ranges {
        let Finding { pieces, at } = &self.attested;
        if now - *at < SILENCE + ATTEST_EVERY { self.sendable().without(pieces) } else { self.sendable() }
    }
}

impl Core {
    /// Signs for what has waited here unread, to those who brought it.
    pub fn attest_arrivals(&mut self) {
        let now = self.now();
        let waiting = self.flows.range(flows_to(self.me)).filter(|(_, flow)| {
            let is_unread =
                flow.all().next().is_some_and(|held| held.stamp.at + UNREAD_AFTER_MS <= self.clock.steady_ms());
            is_unread && now - flow.attested.at >= ATTEST_EVERY
        });
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            let too_old = self.looks_too_old(id);
            let Some(flow) = self.flows.get_mut(&id) else { continue };
            // A relay may have lied about the age, so a copy that comes by another way takes the place of these.
            flow.damaged.add(&too_old);
            flow.attested = Finding { pieces: flow.held.without(&flow.damaged).split_lowest(MOST_RANGES), at: now };
            if bringers(flow).next().is_some() {
                let word = self.keyring.sign_arrival(id, flow.attested.pieces.clone());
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
        if now - flow.attested.at >= ATTEST_EVERY / 2 {
            flow.attested = Finding { pieces: tally.delivered.clone(), at: now };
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

fn bringers(flow: &Flow) -> impl Iterator<Item = NodeId> {
    flow.dealings.iter().filter(|one| !one.precedes.intersection(&flow.attested.pieces).is_empty()).map(|one| one.peer)
}
