//! Several tasks of one line cross to another gateway before it has acknowledged the first, so that one that meets its
//! peers in turn can carry them all.
//!
//! Such a task names the one before it, in a block that only gateways read. A gateway that spools it answers with a
//! refusal of its own kind, and the sender then offers the next. The sender keeps each until it is acknowledged.

use embermesh_bundle::Wire;

use super::arrivals::origin_of;
use super::handover::put_private;
use super::{Agent, Rejection, SHORT_TRANSFER_BYTES, Sender, Taken, expired, identity};
use crate::bp::{Bundle, Type};
use crate::routes::PeerIndex;
use crate::spool::{Digest, Lane, Origin, Parcel, Seen, Ticket};

/// It is in the range that RFC 9171 leaves for private use, and goes only one hop.
const PLACE_BLOCK: Type = Type::Unrecognised(234);

/// A task's place in its sender's line.
#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Another program may pass the block on, and would not understand the answer.
    sender: Origin,
    after: Option<Digest>,
}

impl Place {
    pub fn of(bundle: &Bundle) -> Option<Self> {
        let block = bundle.block(PLACE_BLOCK).filter(|block| !block.is_protected())?;
        Wire::from_bytes(&block.data).ok().map(|(sender, after)| Self { sender, after })
    }

    pub fn put_on(self, bundle: &mut Bundle) {
        put_private(bundle, PLACE_BLOCK, (self.sender, self.after).to_bytes());
    }

    pub fn take_from(bundle: &mut Bundle) -> Option<Self> {
        let place = Self::of(bundle)?;
        bundle.extensions.retain(|block| block.kind != PLACE_BLOCK || block.is_protected());
        Some(place)
    }
}

/// What the spool remembers of a task that has ended here, so that the next need not wait for it.
fn ended(name: Digest) -> Digest {
    Digest::of(&(name, String::from("ended")).to_bytes())
}

impl Agent {
    /// Names the place of a task that is not alone in its line. Returns false if it must wait until it is the first.
    pub(super) fn name_place(&mut self, peer: PeerIndex, ticket: Ticket, task: &mut Bundle, room_bytes: usize) -> bool {
        let before = self.queues.before(ticket);
        if before.is_none() && self.queues.behind(ticket).next().is_none() {
            return true;
        }
        let goes_whole = !task.primary.flags.is_fragment && task.encode().len() <= room_bytes.min(SHORT_TRANSFER_BYTES);
        if !goes_whole || self.settings.peers[peer].custody || task.block(PLACE_BLOCK).is_some() {
            return before.is_none();
        }
        let sender = Origin::Peer(Digest::of(self.own.to_string().as_bytes()));
        Place { sender, after: before.map(|before| self.sent_as[&before]) }.put_on(task);
        self.sent_as.insert(ticket, identity(task));
        true
    }

    /// The place that this sender gave the bundle.
    pub(super) fn place_from(&self, sender: Sender, bundle: &Bundle) -> Option<Place> {
        Place::of(bundle).filter(|it| it.sender == self.origin(sender) && !bundle.primary.flags.is_fragment)
    }

    /// A task gets into its line only behind the one before it, and only once.
    pub(super) fn check_place(&self, sender: Sender, task: &Bundle) -> Result<(), Rejection> {
        let (name, after) = (identity(task), self.place_from(sender, task).and_then(|place| place.after));
        if self.spool.knows(&name) {
            Ok(())
        } else if self.spool.knows(&ended(name)) {
            Err(expired().into())
        } else {
            after.is_none_or(|after| self.has_had(after)).then_some(()).ok_or(Rejection::Full)
        }
    }

    /// Whether the sender of a bundle that is refused for now should be told that it may offer the next.
    pub fn keeps_in_line(&self, taken: Taken) -> bool {
        let ticket = taken.name.filter(|_| taken.has_a_place).and_then(|name| self.spool.ticket_of(&name));
        ticket.and_then(|ticket| self.queues.slot(ticket)).is_some_and(|slot| slot.line.is_some())
    }

    /// Whether damage has taken the task before this one. Their sender has both, and will offer them again in order.
    pub(super) fn has_lost_its_place(&self, parcel: &Parcel, lane: Lane, place: Place) -> bool {
        let is_missing =
            |after| self.spool.ticket_of(&after).map_or(!self.has_had(after), |before| before > parcel.ticket);
        let may_be_acknowledged = matches!(lane, Lane::Peer(_))
            && self.settings.peers.iter().any(|peer| peer.one_disk && origin_of(peer) == parcel.origin);
        place.after.is_some_and(is_missing) && !may_be_acknowledged && !self.may_have_left(parcel.ticket)
    }

    /// Call it before a bundle is given up.
    pub(super) fn give_place_to_the_next(&mut self, ticket: Ticket) {
        let next = self.queues.behind(ticket).next();
        let after = next.and_then(|next| Place::of(&self.load(next)?.1)?.after);
        if let Some(name) =
            after.filter(|&name| self.spool.name_of(ticket) == Some(name) && !self.spool.knows(&ended(name)))
        {
            self.spool.remember(Seen { digest: ended(name), until_ms: self.clock_ms, awaits: None }, false);
        }
    }

    fn has_had(&self, name: Digest) -> bool {
        self.spool.knows(&name) || self.spool.knows(&ended(name))
    }
}
