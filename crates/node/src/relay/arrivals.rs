//! Asked about pieces that have no outcome yet, a destination signs for what it has stored and what it has no room or no keys for.
//!
//! Without that, an application that is down or a store that is full would make every relay
//! [suspect](super::suspicion), and a file would start again whenever its route changed.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, PIECE_BYTES, Ranges};
use embermesh_wire::{MOST_RANGES, Patience, Pending, Purpose, Query, Record, SharedNotice};

use super::queries::{LONGEST_WAIT, Outgoing};
use super::receive::Taker;
use crate::expiring::DatedRanges;
use crate::flow::{Flow, flows_to};
use crate::neighbour::SILENCE;

const _: () = assert!(2 * LONGEST_WAIT.as_secs() < SILENCE.as_secs(), "an honest relay would become a suspect");
/// If no query is answered, the stored part of a file is sent nowhere for this long.
const STORED_BELIEVED_FOR: Duration = Duration::from_secs(600);

impl Flow {
    /// The pieces that may be sent, less those that the destination has lately signed for.
    pub(super) fn unattested(&self, now: Instant, stretch: u32) -> Ranges {
        let DatedRanges { pieces, at } = &self.relay.attested;
        if now - *at < (SILENCE + LONGEST_WAIT) * stretch { self.sendable().without(pieces) } else { self.sendable() }
    }

    /// Takes in a verified notice of what is `pending`.
    pub(super) fn handle_pending(&mut self, from: NodeId, notice: &SharedNotice, pending: &Pending, now: Instant) {
        // Those that wait behind the refused ones are never offered, so nothing else would be signed for them.
        let named = pending.stored.union(&pending.no_room).union(&(0..pending.blocked_below.unwrap_or(0)).into());
        self.relay.attested = DatedRanges { pieces: named.intersection(self.held()), at: now };
        self.relay.receipt.handle_signed_word();
        if let Some((exchange, below)) = self.exchange_mut(from).zip(pending.blocked_below) {
            exchange.refusals.handle_blocked(below, now);
        }
        if notice.0.flow.class == Class::Bulk {
            // It is as good as a custody signal from the destination.
            self.relay.at_destination.add(&pending.stored.intersection(self.held()));
            self.holdings.hand_over_to_destination(&pending.stored);
            self.relay.sole_copy.subtract(&pending.stored);
            if let Some(asked) = &mut self.relay.asked {
                asked.is_overtaken |= !asked.pieces.extract(&pending.stored).is_empty();
            }
        }
    }

    /// Passes it only once for each asking, so it cannot go round a loop.
    pub(super) fn pass_pending(&mut self, notice: &SharedNotice, pending: &Pending, now: Instant, out: &mut Outgoing) {
        let named = pending.stored.union(&pending.no_room);
        for exchange in &mut self.relay.exchanges {
            let asked = exchange.awaits_notice.at(now).intersection(&named);
            if !asked.is_empty() {
                // It will need their outcome too, without asking again.
                exchange.has.add(&asked.intersection(&pending.stored));
                exchange.awaits_notice.subtract(&named);
                // The next to ask must not be kept waiting for a go-ahead that will never come.
                exchange.awaits_go_ahead.subtract(&named);
                out.push((exchange.peer, Record::Notice(notice.clone())));
            }
        }
    }

    /// Stops believing that the destination has part of a file, if that is due. Otherwise returns when it will be.
    pub(super) fn review_at_destination(&mut self, now: Instant) -> Option<Instant> {
        let due = self.relay.attested.at + STORED_BELIEVED_FOR;
        if due <= now {
            self.forget_at_destination();
        }
        (!self.relay.at_destination.is_empty()).then_some(due)
    }

    pub fn forget_at_destination(&mut self) {
        self.relay.still_wanted.subtract(&std::mem::take(&mut self.relay.at_destination));
    }
}

impl Taker<'_> {
    /// What this destination has to sign in answer to `query`, of which `missing` are not here.
    pub(super) fn pending(&self, query: &Query, missing: &Ranges) -> Option<Pending> {
        let (id, flow) = (query.flow, self.common.flows.get(&query.flow)?);
        let mut stored = flow.held().without(flow.damaged()).without(flow.destination.unchecked());
        if id.class == Class::Bulk {
            // The signature ends the relays' custody of a file, so it covers only what is on disk.
            stored.subtract(&self.common.vault.escape_buffer.pieces_of(id));
        }
        let is_refused = |&first: &u64| {
            let is_relayed = self.common.keyring.lacks_joint_key() && self.ends.room(self.common).passage(id) > 0;
            (self.common.keyring.lacks_keys_for_tags(&id) && !is_relayed)
                || self.ends.room(self.common).admit(id, Purpose::Forward, first, PIECE_BYTES as u64).is_err()
        };
        let mut no_room =
            missing.first().filter(is_refused).map_or(Ranges::default(), |first| (first..u64::MAX).into());
        self.ends.turned_away(self.common, id).into_iter().for_each(|(_, pieces)| no_room.add(&pieces));
        // One who is about to send a whole message needs no signature: its offer will be answered.
        let wants_stored = query.is_entrusted || id.class == Class::Bulk;
        let answers = |set: &Ranges| !set.intersection(&query.pieces).is_empty();
        ((wants_stored && answers(&stored)) || answers(&no_room)).then(|| Pending {
            stored: stored.split_lowest(MOST_RANGES),
            no_room: no_room.split_lowest(MOST_RANGES),
            blocked_below: self.blocked_below(self.common.me, id),
        })
    }

    /// A source in earshot counts this post as a second disk until it hears that its messages wait unread, and does not ask
    /// while their receipt is held back. So a stalled post says it unasked.
    pub(super) fn tell_of_unread(&mut self) {
        if !self.common.router.is_stalled() {
            return;
        }
        for id in Vec::from_iter(self.common.flows.range(flows_to(NodeId::ANY_POST)).map(|(&id, _)| id)) {
            let flow = &self.common.flows[&id];
            let (receipt, pieces) = (flow.relay.receipt, flow.sendable());
            let is_due = receipt.patience() > Patience::NONE
                && self.common.neighbours.contains_key(&id.source)
                && receipt.told_unread.is_none_or(|seq| !pieces.contains(seq));
            if let Some(last) = is_due.then(|| flow.whole_messages(&pieces).last().map(|held| held.seq)).flatten() {
                self.common.flow_mut(id).relay.receipt.told_unread = Some(last);
                self.hear_query(id.source, Query { flow: id, pieces, is_entrusted: true, hops: 0 });
            }
        }
    }

    /// A relay may have lied about the age of a piece that looks too old to deliver, so another copy may take its place.
    pub(super) fn distrust_ages(&mut self, id: FlowId) {
        let Some(flow) = self.common.flows.get_mut(&id).filter(|_| !self.common.clock.is_guessing()) else { return };
        let queued = self.ends.queued(id);
        let waiting = flow.held().without(flow.destination.in_doubt()).without(&queued);
        let late =
            flow.among(&waiting).filter(|held| !held.is_in_time(id.class, &self.common.clock)).map(|held| held.seq);
        flow.holdings.mark_damaged(&late.collect());
    }
}
