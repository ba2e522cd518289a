//! Bundles that go to a peer as fragments.
//!
//! A bundle is protected and cut once, and its fragments, its *parts*, are spooled beside it before the first leaves. So
//! they are the same at every sending, each is sent only until it is acknowledged, and urgent bundles pass between them.
//! The bundle itself stays, to be cut anew if its peer or the keys change.

use std::time::Duration;

use embermesh_api::MAX_LIFETIME;
use embermesh_store::Full;

use super::Agent;
use crate::bp::{Bundle, millis};
use crate::routes::PeerIndex;
use crate::spool::{Digest, Lane, Origin, Parcel, Part, Slot, Ticket};

impl Agent {
    pub(super) fn has_room_to_cut(&self, ticket: Ticket) -> bool {
        self.spool.part(ticket).is_some() || self.spool.has_room_for(Origin::Parts)
    }

    /// Spools all of the `fragments`, or none. Their age blocks say `age`.
    pub(super) fn cut(
        &mut self,
        peer: PeerIndex,
        whole: Ticket,
        age: Duration,
        fragments: Vec<Vec<u8>>,
    ) -> Result<(), Full> {
        let terms = self.terms(peer);
        for fragment in fragments {
            let ticket = self.spool.next_ticket();
            let digest = Digest::of(&ticket.0.to_le_bytes());
            let parcel = self.parcel(digest, Origin::Parts, millis(age), None);
            let stored = self.spool.put_part(parcel, Part { ticket, whole, terms }, &fragment);
            let noted = stored.and_then(|()| if self.is_task(whole) { self.note_arrival(&parcel) } else { Ok(()) });
            noted.inspect_err(|_| self.discard_parts(whole))?;
            self.queue_part(&parcel, whole);
            self.uncommitted.push(ticket);
        }
        self.queues.release_at(whole, u64::MAX);
        Ok(())
    }

    /// At a start. Returns false if the part no longer suits, and its bundle is to be cut anew.
    pub(super) fn resume_part(&mut self, parcel: Parcel, part: Part, fragment: &Bundle) -> bool {
        let lane = self.queues.slot(part.whole).map(|slot| slot.lane);
        let suits = matches!(lane, Some(Lane::Peer(peer)) if self.terms(peer) == part.terms);
        let is_first = self.spool.parts_of(part.whole).next() == Some(part.ticket);
        // An export follows new settings. If its first part no longer suits, that takes all the others with it.
        let has_moved = |(_, whole): (_, Bundle)| whole.primary.destination != fragment.primary.destination;
        if is_first && self.load(part.whole).is_some_and(has_moved) {
            self.discard_parts(part.whole);
            return false;
        }
        if suits {
            self.queue_part(&parcel, part.whole);
            self.resume_turn(parcel.ticket);
            self.queues.release_at(part.whole, u64::MAX);
        }
        suits
    }

    /// The bundle that a part was cut from, through any number of cuts. Any other bundle is its own.
    pub(super) fn whole_of(&self, ticket: Ticket) -> Ticket {
        self.spool.part(ticket).map_or(ticket, |part| self.whole_of(part.whole))
    }

    /// The peer has this. Returns the whole bundle, if it now has all of that.
    pub(super) fn finish_part(&mut self, ticket: Ticket) -> Option<Ticket> {
        let Some(Part { whole, .. }) = self.spool.part(ticket) else { return Some(ticket) };
        self.discard(ticket);
        let is_last = self.spool.parts_of(whole).next().is_none();
        is_last.then(|| self.finish_part(whole))?
    }

    pub(super) fn discard_parts(&mut self, whole: Ticket) {
        for part in self.spool.parts_of(whole).collect::<Vec<_>>() {
            self.discard(part);
        }
    }

    fn queue_part(&mut self, parcel: &Parcel, whole: Ticket) {
        if let Some(slot) = self.queues.slot(whole) {
            // A peer may keep a fragment no longer than this, so after that all must go again.
            let expires_ms = slot.expires_ms.min(parcel.arrived_ms + millis(MAX_LIFETIME));
            // It goes before others of its kind, so that they are not all cut at once.
            let slot = Slot { rank: slot.rank & !1, line: None, expires_ms, ..slot };
            self.queues.insert(parcel.ticket, slot);
        }
    }

    fn terms(&self, peer: PeerIndex) -> Digest {
        let peer = &self.settings.peers[peer];
        let terms = (peer.id.to_string(), peer.custody, &peer.keys.integrity, &peer.keys.confidentiality);
        Digest::of(&serde_json::to_vec(&terms).expect("the keys were read from JSON"))
    }
}
