//! A destination signs for what has arrived and brings no notice yet: an unread message, part of a file, or what it
//! has no room for.
//!
//! Without that word, an application that is down or a store that is full would make every relay
//! [suspect](super::suspicion), and a file would start again whenever its route changed.

use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges};

use super::suspicion::SILENCE;
use crate::core::{Core, Effect, flows_to};
use crate::flow::{DatedRanges, Exchange, Flow};
use crate::neighbour::lane_of;
use crate::status::PIECE_BYTES;
use crate::timers::CHORES_EVERY;
use crate::wire::{MOST_RANGES, Notice, Purpose, Record, SharedNotice};

/// Every second round of the node's chores, even if that comes a little early.
pub(super) const ATTEST_EVERY: Duration = CHORES_EVERY.saturating_mul(2).saturating_sub(Duration::from_secs(5));
const _: () = assert!(2 * CHORES_EVERY.as_secs() < SILENCE.as_secs(), "an honest relay would become a suspect");
/// Word that comes sooner than this after the last goes only to those who asked, so it cannot go round a loop.
const NEWS_AFTER: Duration = Duration::from_secs(ATTEST_EVERY.as_secs() / 2);
/// With no route to ask along, the arrived part of a file is kept off carriers for this long.
const BELIEVED_UNASKED_FOR: Duration = Duration::from_secs(600);
/// Longer than the waits of a giver that is refused.
const OFFERED_AGAIN_WITHIN: Duration = Duration::from_secs(15);
/// An application that is running has read a message by now.
const UNREAD_AFTER_MS: u64 = 10_000;

impl Flow {
    /// The pieces that may be sent, less those that the destination has lately signed for.
    pub(super) fn unattested(&self, now: Instant) -> Ranges {
        let DatedRanges { pieces, at } = &self.attested;
        if now - *at < SILENCE + ATTEST_EVERY { self.sendable().without(pieces) } else { self.sendable() }
    }

    /// These pieces of a file are synced at its destination, which is as good as a custody signal from there.
    fn note_at_destination(&mut self, pieces: &Ranges) {
        self.at_destination.add(&pieces.intersection(self.held()));
        self.holdings.hand_over_to_destination(pieces);
        self.sole_copy.subtract(pieces);
        if let Some(asked) = &mut self.asked {
            asked.is_overtaken |= !asked.pieces.extract(pieces).is_empty();
        }
    }
}

impl Core {
    /// Signs for what has waited here unread or is still being refused, to those who brought it.
    pub fn attest_arrivals(&mut self) {
        let now = self.now();
        let waiting = self.flows.range(flows_to(self.me)).filter(|&(&id, flow)| {
            let is_unread =
                flow.all().next().is_some_and(|held| held.stamp.at + UNREAD_AFTER_MS <= self.clock.steady_ms());
            now - flow.attested.at >= ATTEST_EVERY && (is_unread || !self.still_refused(id).is_empty())
        });
        for id in waiting.map(|(&id, _)| id).collect::<Vec<_>>() {
            let (pieces, refused) = (self.attestable(id), self.still_refused(id));
            let Some(flow) = self.flows.get_mut(&id) else { continue };
            flow.attested.at = now;
            if !refused.is_empty() || flow.exchanges.iter().any(|exchange| has_brought(exchange, &pieces)) {
                self.shared().after_sync(Effect::Attest(id, pieces));
            }
        }
    }

    /// If `pieces` end here, the next word covers them, as long as `from` goes on offering the flow.
    pub(super) fn note_refusal(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        let (now, round) = (self.now(), self.relay.rounds);
        if id.destination == self.me && !self.is_crowded() {
            self.flow_mut(id).open_exchange(from, round).awaits_notice.add(pieces, now, OFFERED_AGAIN_WITHIN);
        }
    }

    /// What neighbours are waiting to bring, and there is no room for. The sizes in an offer may be lies, so they play
    /// no part.
    fn still_refused(&self, id: FlowId) -> Ranges {
        let exchanges = self.flows.get(&id).into_iter().flat_map(|flow| &flow.exchanges);
        let mut offered = exchanges.fold(Ranges::default(), |all, one| all.union(&one.awaits_notice.at(self.now())));
        if offered.is_empty() {
            return offered;
        }
        offered.subtract(&self.already_here(id));
        if offered
            .first()
            .is_some_and(|first| self.room().admit(id, Purpose::Forward, first, PIECE_BYTES as u64).is_ok())
        {
            offered = self.inbox.turned_away(id, self.room()).fold(Ranges::default(), |all, (_, one)| all.union(&one));
        }
        offered.split_lowest(MOST_RANGES)
    }

    /// Signs for a file if any of `pieces` are here, and returns those.
    pub(super) fn answer_with_arrival(&mut self, id: FlowId, pieces: &Ranges) -> Ranges {
        let here = if id.class == Class::Bulk { self.attestable(id) } else { Ranges::default() };
        let answered = here.intersection(pieces);
        if !answered.is_empty() {
            self.shared().after_sync(Effect::Attest(id, here));
        }
        answered
    }

    pub fn sign_for(&mut self, id: FlowId, pieces: Ranges) {
        let word = self.keyring.sign_arrival(id, pieces, self.still_refused(id));
        self.pass_arrival(&SharedNotice(Arc::new(word)), self.me, true);
    }

    pub(super) fn hear_arrival(&mut self, from: NodeId, word: &SharedNotice) {
        let (Notice { flow: id, tally, .. }, now) = (&*word.0, self.now());
        let Some(flow) = self.flows.get_mut(id).filter(|_| id.destination != self.me) else { return };
        if !self.keyring.is_genuine_arrival(&word.0) {
            self.counters.rejected += 1;
            return;
        }
        let is_news = now - flow.attested.at >= NEWS_AFTER;
        if is_news {
            flow.attested = DatedRanges { pieces: tally.delivered.union(&tally.in_doubt), at: now };
            flow.at_destination = Ranges::default();
        }
        if id.class == Class::Bulk {
            flow.note_at_destination(&tally.delivered);
        }
        self.dirty.insert(*id);
        self.pass_arrival(word, from, is_news);
        self.acquit(from);
    }

    /// Has a file's pieces asked about again, in case their destination has lost them. Returns when that is due.
    pub(super) fn review_at_destination(&mut self, id: FlowId) -> Option<Instant> {
        let (now, flow) = (self.now(), self.flows.get_mut(&id).filter(|flow| !flow.at_destination.is_empty())?);
        let due = flow.attested.at + self.router.route(id.destination).map_or(BELIEVED_UNASKED_FOR, |_| NEWS_AFTER);
        if due <= now {
            flow.still_wanted.subtract(&std::mem::take(&mut flow.at_destination));
        }
        (due > now).then_some(due)
    }

    /// Gives the word to those who asked for it, and to those who brought the pieces if it `is_news`.
    fn pass_arrival(&mut self, word: &SharedNotice, except: NodeId, is_news: bool) {
        let (id, pieces, now) = (word.0.flow, &word.0.tally.delivered, self.now());
        let (refused, mut peers) = (&word.0.tally.in_doubt, Vec::new());
        for exchange in self.flows.get_mut(&id).into_iter().flat_map(|flow| &mut flow.exchanges) {
            let has_asked = id.class == Class::Bulk && !exchange.awaits_notice.at(now).intersection(pieces).is_empty();
            if has_asked {
                exchange.awaits_notice.subtract(pieces);
            }
            let is_kept_waiting =
                has_brought(exchange, refused) || !exchange.awaits_notice.at(now).intersection(refused).is_empty();
            if exchange.peer != except && (has_asked || (is_news && (has_brought(exchange, pieces) || is_kept_waiting)))
            {
                peers.push(exchange.peer);
            }
        }
        for peer in peers {
            self.tell(peer, lane_of(id.class), Record::Arrived(word.clone()));
        }
    }

    fn attestable(&mut self, id: FlowId) -> Ranges {
        let too_old = self.looks_too_old(id);
        let Some(flow) = self.flows.get_mut(&id) else { return Ranges::default() };
        // A relay may have lied about the age, so a copy that comes by another way takes the place of these.
        flow.holdings.mark_damaged(&too_old);
        let mut pieces = flow.held().without(flow.damaged());
        if id.class == Class::Bulk {
            // The signature ends the relays' custody of a file, so it covers only what is on disk.
            pieces.subtract(&self.vault.escape_buffer.pieces_of(id));
        }
        pieces.split_lowest(MOST_RANGES)
    }

    /// The pieces for this node that can never be delivered, though their lifetimes may not be over.
    fn looks_too_old(&self, id: FlowId) -> Ranges {
        let flow = self.flows.get(&id).filter(|_| !self.clock.is_guessing());
        let is_queued = |seq| self.inbox.ledgers().get(&id).is_some_and(|ledger| ledger.queued.contains(seq));
        let late = flow.into_iter().flat_map(|flow| flow.all().filter(|held| !flow.in_doubt.contains(held.seq)));
        late.filter(|held| !is_queued(held.seq) && !held.is_in_time(id.class, &self.clock))
            .map(|held| held.seq)
            .collect()
    }
}

fn has_brought(exchange: &Exchange, pieces: &Ranges) -> bool {
    !exchange.precedes.intersection(pieces).is_empty()
}
