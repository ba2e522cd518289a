//! A destination that has lost its disk may have no room for all that is in doubt, until its operator acts. What was
//! accepted since must not wait behind that, here or on a relay that it has filled. Nor must anything wait behind a large
//! message that its destination has no room for.
//!
//! So a refusal says how far those pieces are known to reach. A giver offers what lies beyond first, and a relay does not
//! count the rest as a queue. This changes only the order of offers, so a lie does no more than a refusal.

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Seq};

use super::exchange::Exchange;
use super::receive::Taker;
use crate::flow::{Flow, Held};

/// About what the smallest relay lets pass when it is full.
const OVERTAKING_BYTES: u64 = 4 << 10;

impl Exchange {
    fn blocked(&self, now: Instant) -> Ranges {
        self.refusals.blocked(now).union(&self.refusals.aside.stuck(now))
    }
}

impl Flow {
    pub fn blocked(&self, now: Instant) -> Ranges {
        self.relay.exchanges.iter().fold(Ranges::default(), |all, exchange| all.union(&exchange.blocked(now)))
    }

    /// The part of `pieces` to offer ahead of those that are set `aside`.
    ///
    /// A relay has room for few, and the newest are the least likely to be in doubt. If they are, so are all.
    pub(super) fn overtaking(&self, id: FlowId, exchange: &Exchange, pieces: &Ranges, aside: &Ranges) -> Ranges {
        let others = pieces.without(aside);
        if exchange.is_with_destination(id) {
            return others;
        }
        let open = exchange.open(|purpose| purpose.moves_custody()).without(aside);
        // A relay that passes part of a message through its memory signals nothing until the rest has come.
        let begun = self.among(&open).map(Held::onward).collect::<Ranges>().intersection(&others);
        let mut bytes = self.bytes_of(&open);
        let newest = self.among(&others).rev().take_while(|held| {
            let has_room = bytes < OVERTAKING_BYTES || held.to_end > 1;
            bytes += u64::from(held.bytes);
            has_room
        });
        newest.fold(begun, |mut all, held| {
            all.insert_one(held.seq);
            all
        })
    }
}

impl Taker<'_> {
    /// How far the pieces that the destination has no room for are known to reach, for a refusal to `peer`.
    pub(super) fn blocked_below(&self, peer: NodeId, id: FlowId) -> Option<Seq> {
        let last = if self.common.keyring.is_for_me(id) {
            self.ends.last_turned_away_in_doubt(self.common, id)
        } else {
            let onward = self.common.router.route_of(id).filter(|hop| hop.via != peer)?;
            self.common.flows.get(&id)?.exchange(onward.via)?.blocked(self.common.now()).last()
        };
        last.map(|last| last.saturating_add(1))
    }
}
