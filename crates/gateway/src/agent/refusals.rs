//! What a peer has refused for now. It may have no room, or be keeping the bundle for somebody who is away, so a refusal
//! says nothing of other bundles, and must not keep them back.

use super::labels::{URGENT_RANK, describe};
use super::{Agent, SHORT_TRANSFER_BYTES, SLOWEST_RETRY_MS};
use crate::routes::PeerIndex;
use crate::spool::{Lane, Ticket};

/// How long a peer gets no repeats after it has refused one.
const PEER_REST_MS: u64 = 1_000;
const FIRST_WAIT_MS: u64 = 5_000;
/// By then a bundle has waited for over a minute.
pub(super) const REFUSALS_BEFORE_A_WARNING: u32 = 5;

/// How long to wait after so many refusals.
pub(super) fn wait_ms(refusals: u32) -> u64 {
    FIRST_WAIT_MS.saturating_mul(2u64.saturating_pow(refusals - 1)).min(SLOWEST_RETRY_MS)
}

impl Agent {
    pub(super) fn handle_refused_for_now(&mut self, peer: PeerIndex, ticket: Ticket) {
        let (Some(slot), Some((_, bundle))) = (self.queues.slot(ticket), self.load(ticket)) else {
            return self.queues.release(ticket);
        };
        let refusals = self.queues.count_refusal(ticket);
        let (due_ms, is_fragment) = (self.clock_ms + wait_ms(refusals), bundle.primary.flags.is_fragment);
        if refusals == REFUSALS_BEFORE_A_WARNING {
            tracing::warn!("{} waits: the peer has no room for it, or cannot pass it on yet", describe(&bundle));
        }
        if refusals > 1 {
            self.queues.rest(Lane::Peer(peer), self.clock_ms + PEER_REST_MS);
        }
        // Even an urgent fragment goes last, since the peer may be refusing it until the rest have come.
        if slot.rank <= URGENT_RANK && !is_fragment {
            return self.queues.release_at(ticket, due_ms);
        }
        self.queues.put_last(ticket, due_ms);
        let has_made_way = is_fragment && self.make_way(self.whole_of(ticket), bundle.payload.data.len() as u64);
        if !has_made_way && (is_fragment || bundle.payload.data.len() > SHORT_TRANSFER_BYTES) {
            self.spool.put_turn(ticket, due_ms);
        }
    }

    /// At a start. Otherwise a gateway that restarts often would never get past what the peer already keeps.
    pub(super) fn resume_turn(&mut self, ticket: Ticket) {
        let is_for_a_peer = self.queues.slot(ticket).is_some_and(|slot| matches!(slot.lane, Lane::Peer(_)));
        if let Some(due_ms) = self.spool.turn_ms(ticket).filter(|_| is_for_a_peer) {
            self.queues.put_last(ticket, due_ms);
        }
        self.queues.release(ticket);
    }

    /// Whether the peer has refused the bundle, or every part of it that is left.
    pub(super) fn is_all_refused(&self, ticket: Ticket) -> bool {
        let mut parts = self.spool.parts_of(ticket).peekable();
        if parts.peek().is_none() { self.queues.was_refused(ticket) } else { parts.all(|it| self.is_all_refused(it)) }
    }
}
