//! A destination that has lost its disk may have no room for all that is in doubt, until its operator acts. What was
//! accepted since must not wait behind that, here or on a relay that it has filled.
//!
//! So a refusal says how far the doubt is known to reach. A giver offers what lies beyond first, and a relay does not
//! count the rest as a queue. This changes only the order of offers, so a lie does no more than a refusal.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Seq};

use super::arrivals::ATTEST_EVERY;
use crate::core::Core;
use crate::flow::{Exchange, Flow};
use crate::neighbour::lane_of;
use crate::timers::CHORES_EVERY;
use crate::wire::Record;

/// It lasts until the destination next signs for its [arrivals](super::arrivals), which waits for the node's chores.
const BELIEVED_FOR: Duration = ATTEST_EVERY.saturating_add(CHORES_EVERY).saturating_add(Duration::from_secs(5));
/// About what the smallest relay lets pass when it is full.
const OVERTAKING_BYTES: u64 = 4 << 10;

impl Exchange {
    /// The pieces that this neighbour has lately said their destination has no room to doubt.
    fn blocked(&self, now: Instant) -> Ranges {
        Ranges::from(0..if now < self.blocked_until { self.blocked_below } else { 0 })
    }

    /// The pieces that others may overtake, since this neighbour is likely to refuse only these.
    pub fn set_aside(&self, id: FlowId, now: Instant) -> Ranges {
        match id.class {
            Class::Task => Ranges::default(),
            _ if self.peer == id.destination => self.blocked(now).union(&self.refused),
            _ => self.blocked(now),
        }
    }
}

impl Flow {
    pub fn blocked(&self, now: Instant) -> Ranges {
        self.exchanges.iter().fold(Ranges::default(), |all, exchange| all.union(&exchange.blocked(now)))
    }

    /// The part of `pieces` to offer ahead of those that are set `aside`.
    ///
    /// A relay has room for few, and the newest are the least likely to be in doubt. If they are, so are all.
    pub(super) fn overtaking(&self, id: FlowId, exchange: &Exchange, pieces: &Ranges, aside: &Ranges) -> Ranges {
        let others = pieces.without(aside);
        if exchange.peer == id.destination {
            return others;
        }
        let mut bytes = self.bytes_of(&exchange.open(|purpose| purpose.moves_custody()).without(aside));
        let newest = self.among(&others).rev().take_while(|held| {
            let has_room = bytes < OVERTAKING_BYTES;
            bytes += u64::from(held.bytes);
            has_room
        });
        newest.fold(Ranges::default(), |mut all, held| {
            all.insert_one(held.seq);
            all
        })
    }
}

impl Core {
    /// Goes ahead of a refusal for want of room, and of the destination's word, which also reaches those who were not refused.
    pub(super) fn tell_of_blockage(&mut self, peer: NodeId, id: FlowId) {
        let last = if id.destination == self.me {
            self.inbox.last_turned_away_in_doubt(id, self.room())
        } else {
            let onward = self.router.route(id.destination).filter(|hop| hop.via != peer);
            onward.and_then(|hop| self.flows.get(&id)?.exchange(hop.via)?.blocked(self.now()).last())
        };
        if let Some(last) = last {
            self.tell(peer, lane_of(id.class), Record::Blocked { flow: id, below: last.saturating_add(1) });
        }
    }

    pub(super) fn hear_blocked(&mut self, from: NodeId, id: FlowId, below: Seq) {
        let until = self.now() + BELIEVED_FOR;
        if let Some(exchange) = self.flows.get_mut(&id).and_then(|flow| flow.exchange_mut(from)) {
            (exchange.blocked_below, exchange.blocked_until) = (below, until);
        }
    }
}
