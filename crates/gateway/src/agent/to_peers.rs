//! What goes out to peers.

use super::{Agent, describe, expired};
use crate::bp::custody::CUSTODY_BLOCK;
use crate::bp::{Bundle, HopInfo, ReasonCode, Type, Unacceptable};
use crate::routes::PeerIndex;
use crate::spool::{Lane, Parcel, Ticket};

/// How long a peer is left alone after it refuses for lack of room, and how long the refused bundle waits.
const PEER_REST_MS: u64 = 1_000;
const REFUSED_RETRY_MS: u64 = 5_000;
/// A peer's limit changes only when its operator changes it.
const TOO_LARGE_RETRY_MS: u64 = 600_000;

/// One bundle, as one transfer or as several fragments.
pub struct Outgoing {
    pub ticket: Ticket,
    pub transfers: Vec<Vec<u8>>,
}

/// How the transfers of an [`Outgoing`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transferred {
    Acknowledged,
    /// The session ended first.
    Interrupted,
    RefusedForNow,
    RefusedForGood,
}

impl Agent {
    /// The next bundle for a peer that takes transfers of up to `limit_bytes`. Tell [`Self::transferred`] how it went.
    pub fn next_for_peer(&mut self, peer: PeerIndex, limit_bytes: usize) -> Option<Outgoing> {
        loop {
            let (parcel, bundle) = self.take(Lane::Peer(peer))?;
            let (ticket, name) = (parcel.ticket, describe(&bundle));
            match self.prepare(peer, &parcel, bundle, limit_bytes) {
                Ok(Some(transfers)) => return Some(Outgoing { ticket, transfers }),
                Ok(None) => {
                    tracing::warn!("{name} waits: it is over its peer's {limit_bytes} bytes, and cannot be fragmented");
                    self.queues.release_at(ticket, self.clock_ms + TOO_LARGE_RETRY_MS);
                }
                Err(cause) => self.delete(ticket, &cause),
            }
        }
    }

    pub fn transferred(&mut self, peer: PeerIndex, ticket: Ticket, how: Transferred) {
        let custody_retry_ms = self.settings.peers[peer].custody_retry_s * 1000;
        match how {
            // Only a signal or the end of its lifetime releases custody.
            Transferred::Acknowledged | Transferred::RefusedForGood if self.custodians[peer].has_claimed(ticket) => {
                self.queues.release_at(ticket, self.clock_ms + custody_retry_ms);
            }
            Transferred::Acknowledged => self.complete(ticket, None),
            Transferred::Interrupted => self.queues.release(ticket),
            Transferred::RefusedForNow => {
                self.queues.release_at(ticket, self.clock_ms + REFUSED_RETRY_MS);
                self.queues.pause(Lane::Peer(peer), self.clock_ms + PEER_REST_MS);
            }
            Transferred::RefusedForGood => {
                self.delete(
                    ticket,
                    &Unacceptable::new(ReasonCode::TransmissionCanceled, "the peer will never take it"),
                );
            }
        }
    }

    /// Brings up to date the blocks that change with every hop.
    pub(super) fn stamp(&self, parcel: &Parcel, bundle: &mut Bundle) -> Result<(), Unacceptable> {
        let age = self.age(parcel);
        if age >= bundle.primary.lifetime {
            return Err(expired());
        }
        if let Some(HopInfo { limit, count }) = bundle.hops() {
            if count >= limit {
                return Err(Unacceptable::new(ReasonCode::HopLimitExceeded, "it has reached its hop limit"));
            }
            bundle.set(Type::HopCount, &HopInfo { limit, count: count + 1 });
        }
        bundle.set_age(age);
        bundle.set(Type::PreviousNode, &self.own);
        Ok(())
    }

    fn prepare(
        &mut self,
        index: PeerIndex,
        parcel: &Parcel,
        mut bundle: Bundle,
        limit_bytes: usize,
    ) -> Result<Option<Vec<Vec<u8>>>, Unacceptable> {
        self.stamp(parcel, &mut bundle)?;
        let peer = &self.settings.peers[index];
        let flags = &bundle.primary.flags;
        // A signal under custody would need a signal in turn.
        let with_custody = peer.custody && !flags.is_fragment && !flags.is_admin_record;
        if with_custody {
            bundle.set(CUSTODY_BLOCK, &self.custodians[index].claim(parcel.ticket, self.own.clone()));
        }
        let bundle = peer.keys.protect(bundle, &self.own)?;
        let whole = bundle.encode();
        if whole.len() <= limit_bytes {
            return Ok(Some(vec![whole]));
        }
        drop(whole);
        Ok(if with_custody { None } else { bundle.encode_fragments(limit_bytes) })
    }
}
