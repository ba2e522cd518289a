//! What goes out to peers.

use super::{Agent, dating, describe, expired};
use crate::bp::custody::CUSTODY_BLOCK;
use crate::bp::{Bundle, HopInfo, ReasonCode, Type, Unacceptable};
use crate::routes::{Hop, PeerIndex};
use crate::spool::{Lane, Moment, Parcel, Ticket};

/// How long a peer is left alone after it refuses for lack of room, and how long the refused bundle waits.
const PEER_REST_MS: u64 = 1_000;
const REFUSED_RETRY_MS: u64 = 5_000;
/// A peer's limit changes only when its operator changes it.
const UNSUITED_RETRY_MS: u64 = 600_000;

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
            let (parcel, mut bundle) = self.take(Lane::Peer(peer))?;
            let (ticket, name) = (parcel.ticket, describe(&bundle));
            if let Err(cause) = self.stamp(&parcel, &mut bundle, self.now()) {
                self.delete(ticket, &cause);
                continue;
            }
            match self.prepare(peer, ticket, bundle, limit_bytes) {
                Ok(transfers) => return Some(Outgoing { ticket, transfers }),
                // The gateway has answered for it, and new settings at either end may yet let it go.
                Err(why) => {
                    if self.unsuited.insert(ticket) {
                        tracing::warn!("{name} waits: {why}");
                    }
                    self.queues.release_at(ticket, self.clock_ms + UNSUITED_RETRY_MS);
                }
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
    pub(super) fn stamp(&self, parcel: &Parcel, bundle: &mut Bundle, at: Moment) -> Result<(), Unacceptable> {
        let mut age = Self::age(parcel, at);
        if age >= bundle.primary.lifetime {
            return Err(expired());
        }
        if let Some(HopInfo { limit, count }) = bundle.hops() {
            if count >= limit {
                return Err(Unacceptable::new(ReasonCode::HopLimitExceeded, "it has reached its hop limit"));
            }
            bundle.set(Type::HopCount, &HopInfo { limit, count: count + 1 });
        }
        if dating::is_undated(parcel, bundle) {
            let wall_ms = self.witnesses.bear_out(at).then_some(at.wall_ms);
            match dating::created_for(parcel, bundle.primary.lifetime, age, wall_ms) {
                None => age = dating::leave_undated(bundle, age),
                created => bundle.primary.set_creation_time(created),
            }
        }
        bundle.set_age(age);
        if self.routes.hop(&bundle.primary.id.source) == Some(Hop::Own) {
            // RFC 9171, 4.4.1: a bundle leaves its source without one.
            bundle.extensions.retain(|block| block.kind != Type::PreviousNode || block.is_protected());
        } else {
            bundle.set(Type::PreviousNode, &self.own);
        }
        Ok(())
    }

    fn prepare(
        &mut self,
        index: PeerIndex,
        ticket: Ticket,
        mut bundle: Bundle,
        limit_bytes: usize,
    ) -> Result<Vec<Vec<u8>>, String> {
        let peer = &self.settings.peers[index];
        let flags = &bundle.primary.flags;
        // A signal under custody would need a signal in turn.
        let with_custody = peer.custody && !flags.is_fragment && !flags.is_admin_record;
        if with_custody {
            bundle.set(CUSTODY_BLOCK, &self.custodians[index].claim(ticket, self.own.clone()));
        }
        let bundle = peer.keys.protect(bundle, &self.own).map_err(|cause| cause.why)?;
        let whole = bundle.encode();
        if whole.len() <= limit_bytes {
            return Ok(vec![whole]);
        }
        drop(whole);
        let fragments = if with_custody { None } else { bundle.encode_fragments(limit_bytes) };
        fragments.ok_or_else(|| format!("it is over its peer's {limit_bytes} bytes, and cannot be fragmented"))
    }
}
