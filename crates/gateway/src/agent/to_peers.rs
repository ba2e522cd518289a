//! What goes out to peers.

use std::time::Duration;

use super::handover::Mark;
use super::labels::{SMALL_RANK, URGENT_RANK, is_export};
use super::{Agent, SHORT_TRANSFER_BYTES, dating, expired};
use crate::bp::custody::CUSTODY_BLOCK;
use crate::bp::{Bundle, HopInfo, ReasonCode, Type, Unacceptable};
use crate::routes::{Hop, PeerIndex};
use crate::spool::{Lane, Moment, Parcel, Ticket};

/// More than an export has beside its payload, with every kind of protection.
const EXPORT_HEADER_BYTES: usize = 1_000;

/// One transfer.
pub struct Outgoing {
    pub ticket: Ticket,
    pub bytes: Vec<u8>,
    /// Whether it could go as fragments.
    pub may_be_cut: bool,
    /// Later tasks wait for its acknowledgement.
    pub heads_a_line: bool,
}

/// What would go next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Waiting {
    Urgent,
    Small,
    Other,
}

/// How an [`Outgoing`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transferred {
    Acknowledged,
    /// The session ended, while an earlier transfer was still unanswered.
    Interrupted,
    /// The session ended, while this was the oldest that was unanswered.
    CutShort {
        len: usize,
    },
    /// The gateway ended the session, because something urgent was behind this.
    InTheWay {
        len: usize,
    },
    RefusedForNow,
    /// The peer's settings, or the gateway's, would have to change.
    NotAcceptable,
}

impl Agent {
    /// The peer may have come back with new settings.
    pub fn handle_new_session(&mut self, peer: PeerIndex) {
        self.sessions[peer] += 1;
        self.queues.retry(Lane::Peer(peer));
    }

    pub fn handle_end_of_session(&mut self, peer: PeerIndex) {
        self.sessions[peer] -= 1;
    }

    pub fn waiting_for(&self, peer: PeerIndex) -> Option<Waiting> {
        self.queues.ready_in(Lane::Peer(peer)).next().map(|(rank, _)| match rank {
            ..=URGENT_RANK => Waiting::Urgent,
            _ if rank <= SMALL_RANK => Waiting::Small,
            _ => Waiting::Other,
        })
    }

    /// The next bundle for a peer that takes transfers of up to `limit_bytes`. Tell [`Self::transferred`] how it went.
    ///
    /// There may be more after the next commit.
    pub fn next_for_peer(&mut self, peer: PeerIndex, limit_bytes: usize) -> Option<Outgoing> {
        loop {
            let (parcel, mut bundle) = self.take(Lane::Peer(peer))?;
            // An export's flag is meant for later nodes, which could not keep custody of fragments.
            let may_be_cut = !bundle.primary.flags.do_not_fragment || is_export(parcel.origin, &bundle);
            Mark::take_from(&mut bundle);
            let age = self.age(&parcel, self.now());
            let is_part = self.spool.part(parcel.ticket).is_some();
            let guess = self.unmeasured(&parcel, &bundle).filter(|_| !is_part);
            guess.into_iter().for_each(|guess| bundle.set_unmeasured_age(guess));
            if is_part {
                bundle.set_age(age);
            } else if let Err(cause) = self.stamp(&parcel, &mut bundle, self.now(), age) {
                self.delete(parcel.ticket, &cause);
                continue;
            }
            match self.prepare(peer, &parcel, bundle, may_be_cut, limit_bytes) {
                Ok(outgoing) => return outgoing.inspect(|_| self.note_offer(self.whole_of(parcel.ticket))),
                Err(why) => self.set_aside(parcel.ticket, why),
            }
        }
    }

    pub fn transferred(&mut self, peer: PeerIndex, ticket: Ticket, how: Transferred) {
        // A peer may keep what it refuses for now, as this gateway does.
        if how == Transferred::NotAcceptable {
            self.handle_refused_offer(self.whole_of(ticket));
        }
        match how {
            Transferred::Acknowledged => match self.finish_part(ticket) {
                // Only a signal or the end of its lifetime releases custody, and with it a task's place in line.
                Some(whole) if self.custodians[peer].has_claimed(whole) => {
                    self.queues.release_at(whole, self.clock_ms + self.settings.peers[peer].custody_retry_s * 1000);
                }
                Some(whole) => _ = self.complete(whole, None),
                None => {}
            },
            Transferred::Interrupted => self.queues.release(ticket),
            Transferred::CutShort { len } => {
                self.paces[peer].handle_cut(ticket, len, self.clock_ms);
                self.queues.release(ticket);
            }
            Transferred::InTheWay { len } => {
                self.paces[peer].shorten(len, self.clock_ms);
                self.queues.release(ticket);
            }
            Transferred::RefusedForNow => self.handle_refused_for_now(peer, ticket),
            Transferred::NotAcceptable => self.set_aside(ticket, "the peer refuses it"),
        }
    }

    /// Brings up to date the blocks that change with every hop.
    pub(super) fn stamp(
        &self,
        parcel: &Parcel,
        bundle: &mut Bundle,
        at: Moment,
        mut age: Duration,
    ) -> Result<(), Unacceptable> {
        if age >= bundle.primary.lifetime {
            return Err(expired());
        }
        if let Some(HopInfo { limit, count }) = bundle.hops() {
            if count >= limit {
                return Err(Unacceptable::new(ReasonCode::HopLimitExceeded, "it has reached its hop limit"));
            }
            bundle.set(Type::HopCount, &HopInfo { limit, count: count + 1 });
        }
        if self.is_task(parcel.ticket) && is_export(parcel.origin, bundle) {
            let lifetime = bundle.primary.lifetime.min(age + self.settings.export.lifetime());
            bundle.primary.readdress(bundle.primary.destination.clone(), lifetime);
        }
        if dating::is_undated(parcel, bundle) {
            // A task under a new date would be another task.
            let wall_ms = (self.witnesses.bear_out(at) && !self.is_task(parcel.ticket)).then_some(at.wall_ms);
            match dating::created_for(parcel, bundle.primary.lifetime, age, wall_ms) {
                None => age = dating::leave_undated(bundle, age),
                created => bundle.primary.set_creation_time(created),
            }
        } else if is_export(parcel.origin, bundle)
            && !(bundle.primary.flags.is_fragment || self.is_task(parcel.ticket))
            && self.witnesses.bear_out(at)
        {
            age = dating::catch_up(bundle, age, at.wall_ms);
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

    /// `None` if the bundle has been cut, and its parts wait for the disk.
    fn prepare(
        &mut self,
        index: PeerIndex,
        parcel: &Parcel,
        mut bundle: Bundle,
        may_be_cut: bool,
        limit_bytes: usize,
    ) -> Result<Option<Outgoing>, String> {
        let (settings, ticket, whole) = (self.settings.clone(), parcel.ticket, self.whole_of(parcel.ticket));
        let (peer, flags) = (&settings.peers[index], &bundle.primary.flags);
        // A signal under custody would need a signal in turn. A part carries the claim of its whole.
        let with_custody = peer.custody && !flags.is_fragment && !flags.is_admin_record;
        if with_custody || bundle.block(CUSTODY_BLOCK).is_some() {
            bundle.set(CUSTODY_BLOCK, &self.custodians[index].claim(whole, self.own.clone()));
        }
        let is_short = !bundle.primary.flags.is_fragment && bundle.payload.data.len() <= SHORT_TRANSFER_BYTES;
        let paced_bytes = if is_short { usize::MAX } else { self.paces[index].limit_bytes(self.clock_ms) };
        let wanted_bytes = limit_bytes.min(paced_bytes);
        if may_be_cut && bundle.payload.data.len() + EXPORT_HEADER_BYTES > wanted_bytes {
            bundle.primary.flags.do_not_fragment = false;
        }
        if whole == ticket {
            bundle = peer.keys.protect(bundle, &self.own).map_err(|cause| cause.why)?;
        }
        let bytes = bundle.encode();
        let mut why = "it cannot be fragmented";
        if bytes.len() > wanted_bytes {
            let age = bundle.age().unwrap_or_else(|| self.age(parcel, self.now()));
            if let Some(fragments) = bundle.encode_fragments(wanted_bytes) {
                if self.has_room_to_cut(ticket) && self.cut(index, ticket, age, fragments).is_ok() {
                    return Ok(None);
                }
                why = "the spool has no room for its fragments";
            }
        }
        if bytes.len() > limit_bytes {
            return Err(format!("it is over its peer's {limit_bytes} bytes, and {why}"));
        }
        // If it is never cut, or could not be just now, ending its transfer would only begin it again.
        let may_be_cut = may_be_cut && !is_short && bytes.len() <= wanted_bytes;
        let heads_a_line = self.queues.behind(whole).next().is_some();
        Ok(Some(Outgoing { ticket, bytes, may_be_cut, heads_a_line }))
    }
}
