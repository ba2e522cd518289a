//! Storing a group's file once, as an [object](crate::objects). Each member's message is then a *stub*, which names the
//! object and holds its key. The object is spread, and later freed, merely because such stubs are stored.

use std::collections::BTreeSet;

use embermesh_api::{Booking, Group, Refusal};
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, PIECE_BYTES, Wire, pieces_in};
use embermesh_keyring::plain_body;
use embermesh_spread::Sealed;
use embermesh_trust::FlowKey;
use embermesh_vault::Origin;
use embermesh_wire::piece::Extension;

use super::Source;
use crate::objects::room_for_parts;

pub const STUB_BYTES: u64 = 16;
/// Up to this length, a file costs less in plain copies than the talk about an object would.
const LONGEST_PLAIN_BYTES: u64 = 2 * PIECE_BYTES as u64;
/// Every node hears of every object. Beyond so many at once, an issuer's files go as plain copies.
const MOST_OWN_OBJECTS: usize = 16;

pub struct Stub {
    pub extension: Extension,
    pub body: Vec<u8>,
}

/// Whether a message of this class and length can be an object at all.
pub fn is_spreadable(class: Class, len: u64) -> bool {
    class == Class::Bulk && len > LONGEST_PLAIN_BYTES
}

/// Those of `members` that should get a stub.
pub fn takers_of_stubs(source: &Source, members: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let own = source.io.vault.objects.stubs().filter(|stub| stub.origin != Origin::Received);
    let is_allowed = source.io.keyring.may_charter()
        && own.map(|stub| stub.content).collect::<BTreeSet<_>>().len() < MOST_OWN_OBJECTS;
    if is_allowed && members.len() > 1 { members.clone() } else { BTreeSet::new() }
}

/// What a file's key follows from. Each order has its own, or a relay would see that a file is sent again.
pub enum Keying {
    /// The key in a stub of an earlier try. It may have followed from other bookings, keys or rules.
    Begun(FlowKey),
    Named(Vec<u8>),
    /// Release 0.6.0 booked the order, and may have begun it. Its keys followed from the file alone.
    FileAlone,
}

/// A stub's booking names its own start, and those of 0.6.0 name none. So even an empty disk can tell which [`Keying`] a try had.
pub fn mark_booking(booking: &mut Booking) {
    *booking = Booking::new(booking.id, booking.len, booking.body, booking.booked_s, &[booking.id.flow.epoch]);
}

impl Keying {
    /// `tried` are the ids that earlier tries may have used.
    pub fn of(source: &mut Source, group: &Group, mut tried: impl Iterator<Item = MessageId>) -> Self {
        let key_in = |id: MessageId| {
            let stub = source.io.vault.get_piece(source.io.flows.get(&id.flow)?.get(id.seq)?.record)?.piece;
            FlowKey::from_bytes(&stub.head.object().and(plain_body(&stub))?).ok()
        };
        if let Some(key) = tried.find_map(key_in) {
            return Self::Begun(key);
        }
        if group.bookings.iter().any(|booking| booking.len == STUB_BYTES && booking.follows().is_empty()) {
            return Self::FileAlone;
        }
        // An order with neither a key nor bookings has no retry. Its first id is still unused, and names no other.
        let flows = group.members.iter().map(|&member| flow_to(source, member));
        let next = flows.map(|flow| MessageId { flow, seq: source.outbox.numbers.next_seq(flow) });
        let first =
            group.bookings.iter().map(|booking| booking.id).chain(next.filter(|_| group.bookings.is_empty())).min();
        Self::Named((group.key.clone(), first.filter(|_| group.key.is_none())).to_bytes())
    }
}

/// Writes the parts that are not here yet. They are deleted again unless a stub follows.
pub fn store(source: &mut Source, keying: &Keying, member: NodeId, file: &[u8]) -> Result<Stub, Refusal> {
    let key = match keying {
        Keying::Begun(key) => *key,
        Keying::Named(name) => source.io.keyring.object_key(name, file),
        Keying::FileAlone => {
            FlowKey::from_bytes(&source.io.keyring.object_secret(file)).expect("any 16 bytes are a key")
        }
    };
    let sealed = Sealed::new(file, &key);
    let content = sealed.layout.content;
    // What is here already must not be evicted to make room for the rest.
    source.io.vault.objects.set_spare(content, false);
    source.io.vault.objects.has_news = true;
    let missing = sealed.layout.all().without(&source.io.vault.objects.held(content));
    admit(source, member, content.len, room_for_parts(missing.count()))?;
    for (part, bytes) in sealed.parts().filter(|(part, _)| missing.contains(*part)) {
        source.io.vault.put_part(content, part, bytes)?;
    }
    Ok(Stub { extension: Extension::naming_object(content), body: key.to_bytes() })
}

/// A stub takes one number, but an application's record may enter one for each piece of the file. No later message may
/// have those, or it would pass for one that the application has had.
pub fn skip_numbers(source: &mut Source, stub: MessageId, len: u64) {
    if let Some(numbering) = source.outbox.numbers.get_mut(stub.flow) {
        numbering.skip_to(stub.seq + pieces_in(len));
    }
}

/// Finds room for `bytes` of a file of that length.
pub fn admit(source: &mut Source, member: NodeId, len: u64, bytes: u64) -> Result<(), Refusal> {
    let limit_bytes = source.room().largest_message();
    if len > limit_bytes {
        return Err(Refusal::TooLarge { limit_bytes });
    }
    source.admit_own(flow_to(source, member), bytes).map_err(|full| source.room().refusal_for(full, bytes))
}

fn flow_to(source: &Source, destination: NodeId) -> FlowId {
    FlowId { destination, source: source.io.me, class: Class::Bulk, epoch: source.io.epoch }
}
