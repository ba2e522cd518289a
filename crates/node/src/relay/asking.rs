//! Asking before forwarding. When a path appears, several holders have the same old pieces, and many of those have
//! been delivered already. A question to the destination costs far less than sending them to find out.
//!
//! The first to ask for a piece gets a go-ahead. The others hear nothing until its notice, and send it anyway if that
//! does not come, so a question can delay a piece but never stop it.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges};

use super::plan::FRESH_FOR_MS;
use crate::core::Core;
use crate::flow::Exchange;
use crate::neighbour::lane_of;
use crate::wire::{MOST_RANGES, Record};

/// After this long without an answer, the pieces go anyway.
const PATIENCE: Duration = Duration::from_millis(2500);

/// A question that waits for its answer.
#[derive(Debug)]
pub struct OpenQuestion {
    pub pieces: Ranges,
    until: Instant,
    /// Some of a file has [arrived](super::arrivals) by another way. The rest may be following, and is asked about again.
    pub is_overtaken: bool,
}

impl Core {
    /// Asks about the pieces that are ready to go and may be stale. Returns when it will stop waiting.
    pub(super) fn ask_ahead(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        let flow = self.flows.get_mut(&id).filter(|flow| !id.class.is_urgent() || !flow.stowed.is_empty())?;
        let Some(hop) = self.router.route(id.destination) else {
            (flow.still_wanted, flow.asked, flow.cleared) = Default::default();
            return None;
        };
        let ended = flow.asked.take_if(|asked| asked.until <= now || asked.pieces.is_empty());
        if let Some(unanswered) = ended.filter(|asked| !asked.is_overtaken) {
            flow.still_wanted.add(&unanswered.pieces);
        }
        let mut doubtful = flow.active().without(&flow.still_wanted).without(&flow.sole_copy);
        if id.class.is_urgent() {
            // Only a depot's copies can afford to wait, and most of those are stale.
            doubtful = doubtful.intersection(&flow.idle());
        }
        if let Some(asked) = &flow.asked {
            doubtful.subtract(&asked.pieces);
        }
        // Few copies of a young reading are abroad, and on a path that keeps changing its custodian has no time to spare.
        let owed = if id.class == Class::Bulk { Ranges::default() } else { doubtful.intersection(flow.custody()) };
        let young = flow.among(&owed).rev().take_while(|held| self.clock.age(held.stamp).least < FRESH_FOR_MS);
        let young: Ranges = young.map(|held| held.seq).collect();
        flow.still_wanted.add(&doubtful.extract(&young.union(&flow.fresh)));
        if hop.via == id.destination {
            flow.still_wanted.add(&doubtful);
        } else if !doubtful.is_empty() {
            let first = OpenQuestion { pieces: Ranges::default(), until: now + PATIENCE, is_overtaken: false };
            flow.asked.get_or_insert(first).pieces.add(&doubtful);
            self.send_question(hop.via, id, doubtful);
        }
        self.flows.get(&id)?.asked.as_ref().map(|asked| asked.until)
    }

    pub(super) fn hear_question(&mut self, from: NodeId, id: FlowId, pieces: &Ranges) {
        let (now, round) = (self.now(), self.relay.rounds);
        let open = pieces.without(&self.answer_with_notice(from, id, pieces));
        let onward = self.router.route(id.destination).map(|hop| hop.via).filter(|&via| via != from);
        let ends_here = id.destination == self.me;
        if open.is_empty() {
            return;
        }
        if self.is_crowded() || (onward.is_none() && !ends_here) {
            return self.send_go_ahead(from, id, open);
        }
        let mut theirs = open.without(&self.spoken_for(id, from));
        if ends_here {
            // Offering a reading that has arrived is what makes the asker's chain of holders end here.
            theirs.add(&open.intersection(&self.already_here(id)));
            theirs.subtract(&self.answer_with_arrival(id, &open));
        }
        let exchange = self.flow_mut(id).open_exchange(from, round);
        exchange.awaits_notice.add(&open, now, 2 * PATIENCE);
        if !theirs.is_empty() {
            exchange.awaits_go_ahead.add(&theirs, now, PATIENCE);
        }
        match onward {
            // No notice will come for part of a file, so only its destination can say what is there.
            Some(via) => self.send_question(via, id, if id.class == Class::Bulk { open } else { theirs }),
            None => self.send_go_ahead(from, id, theirs),
        }
    }

    pub(super) fn hear_go_ahead(&mut self, id: FlowId, pieces: &Ranges) -> Option<()> {
        self.hear_doubts_are_wanted(id, pieces);
        let (now, flow) = (self.now(), self.flows.get_mut(&id)?);
        let mut cleared = flow.asked.as_mut().map(|asked| asked.pieces.extract(pieces)).unwrap_or_default();
        flow.still_wanted.add(&cleared);
        let share = |exchange: &Exchange| {
            (exchange.peer, exchange.awaits_go_ahead.at(now).intersection(pieces).without(&cleared))
        };
        let shares: Vec<(NodeId, Ranges)> = flow.exchanges.iter().map(share).collect();
        shares.iter().for_each(|(_, share)| cleared.add(share));
        flow.cleared.add(&cleared, now, PATIENCE);
        self.dirty.insert(id);
        shares.into_iter().for_each(|(peer, share)| self.send_go_ahead(peer, id, share));
        Some(())
    }

    /// The pieces that this node, or a neighbour other than `asker`, is already seeing to.
    fn spoken_for(&self, id: FlowId, asker: NodeId) -> Ranges {
        let (now, Some(flow)) = (self.now(), self.flows.get(&id)) else { return Ranges::default() };
        let mut pieces = flow.active();
        for exchange in flow.exchanges.iter().filter(|exchange| exchange.peer != asker) {
            for set in [exchange.handed_on(), exchange.awaits_go_ahead.at(now), exchange.expected.at(now)] {
                pieces.add(&set);
            }
        }
        pieces
    }

    pub(super) fn send_question(&mut self, peer: NodeId, flow: FlowId, mut pieces: Ranges) {
        if !pieces.is_empty() {
            self.tell(peer, lane_of(flow.class), Record::Question { flow, pieces: pieces.split_lowest(MOST_RANGES) });
        }
    }

    fn send_go_ahead(&mut self, peer: NodeId, flow: FlowId, mut pieces: Ranges) {
        if !pieces.is_empty() {
            self.tell(peer, lane_of(flow.class), Record::GoAhead { flow, pieces: pieces.split_lowest(MOST_RANGES) });
        }
    }
}
