//! Accepting one body for many nodes: for all of them in one commit, or for none.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_api::{
    Accepted, AwaitedFile, Booking, Envelope, Fingerprint, Group, MAX_GROUP_BYTES, MAX_GROUP_MEMBERS, MAX_LIFETIME,
    Refusal, Reply, RequestId, is_file_name,
};
use embermesh_bundle::{Class, FlowId, LEAFS_BODY_BYTES, MessageId, NodeId, PIECE_BYTES, Ranges};
use embermesh_store::SUMMARY_LINE_BYTES;
use embermesh_wire::piece::{Extension, SKIP_MARGIN_MS};
use embermesh_wire::{AfterFile, name_extension};

use super::accept::{check_lifetime, stored_bytes};
use super::holds::seconds;
use super::identity::refill::Repeat;
use super::identity::{IdSource, Identity};
use super::object::{self, Keying, STUB_BYTES, Stub, is_spreadable, takers_of_stubs};
use super::{Draft, Fate, Source};
use crate::keys::{MOST_KEY_BYTES, digest};
use crate::objects::is_whole;

/// One member's message, before it is accepted.
enum Portion {
    Repeat(MessageId),
    Written(Box<Draft>),
}

/// Gives the message to each member an id, for a body of `len` bytes.
pub fn book(
    source: &mut Source,
    request: RequestId,
    group: &Group,
    len: u64,
    body: Fingerprint,
) -> Result<Option<Reply>, Refusal> {
    check(source, group, len)?;
    let (lens, body) = (carried_lens(source, group, len), group.fingerprint(body));
    let intents: Vec<_> =
        group.envelopes().iter().zip(lens.values()).map(|(one, &len)| one.intent(len, body)).collect();
    // A group that is refused should leave no unused ids behind.
    let mut new = Vec::new();
    for intent in &intents {
        let known = source.id_under(intent.key.as_deref().map(digest), intent.to, group.class, Some(body))?;
        new.extend(intent.to.destination().filter(|_| known.is_none()));
    }
    admit(source, group.class, &new, &lens)?;
    if let Some(&member) = new.iter().find(|to| lens[to] < len) {
        object::admit(source, member, len, len)?;
    }
    let mut results = source.book_each(&intents);
    if let Err(refusal) = blame(group.members.iter().zip(results.iter().map(|result| result.clone().err()))) {
        results.iter().flatten().for_each(|one| source.outbox.numbers.of(one.id.flow).note_refused(one.pieces()));
        return Err(refusal);
    }
    for stub in results.iter_mut().flatten().filter(|booking| booking.len < len) {
        object::mark_booking(stub);
        object::skip_numbers(source, stub.id, len);
    }
    Ok(source.reply_booked(request, results))
}

pub fn submit(source: &mut Source, request: RequestId, group: &Group, body: &[u8]) -> Result<Option<Reply>, Refusal> {
    let mut written = Vec::new();
    let mark = |(&member, &file): (_, &AwaitedFile)| (member, AfterFile::new(file.id).extensions(wait_s(source, file)));
    let marks = group.after.iter().map(mark).collect();
    let results = accept_all(source, group, body, &marks, &mut written)
        .map_err(|refusal| group.envelopes().iter().fold(refusal, |refusal, one| source.refusal_of(one, refusal)))?;
    Ok(source.confirm(request, results, written))
}

/// For how long a `file` may still reach its member. One that this disk has lost may be on its way for any time.
pub(super) fn wait_s(source: &Source, AwaitedFile { id, has_ended }: AwaitedFile) -> u32 {
    let left_s = |stamp, lifetime_ms: u32| {
        seconds(u64::from(lifetime_ms).saturating_sub(source.io.clock.age(stamp).least) + SKIP_MARGIN_MS)
    };
    let held = source.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq));
    match (held, source.outbox.fate(id, source.io.flows)) {
        (_, Fate::Ended(_)) => 0,
        (Some(held), _) => left_s(held.stamp, held.lifetime_ms),
        _ if has_ended => 0,
        (None, Fate::Awaited(one)) => left_s(one.stamp, one.lifetime_ms),
        (None, _) => MAX_LIFETIME.as_secs() as u32,
    }
}

/// Returns a result for each member, whose head gets its own of `extras`. The caller must confirm what is `written`.
pub(super) fn accept_all(
    source: &mut Source,
    group: &Group,
    body: &[u8],
    extras: &BTreeMap<NodeId, Vec<Extension>>,
    written: &mut Vec<(FlowId, Ranges)>,
) -> Result<Vec<Result<Accepted, Refusal>>, Refusal> {
    check(source, group, body.len() as u64)?;
    let (envelopes, fingerprint) = (group.envelopes(), group.fingerprint(Fingerprint::of(body)));
    let mut portions = Vec::new();
    if let Err(refusal) = write_portions(source, group, &envelopes, (body, fingerprint), extras, &mut portions) {
        for portion in &portions {
            if let Portion::Written(draft) = portion {
                source.abandon(draft);
            }
        }
        envelopes.iter().for_each(|envelope| source.note_refused(envelope));
        source.io.counters.submissions_refused += 1;
        return Err(refusal);
    }
    // From here on only a retry can fail, and its first try may have been accepted for all.
    let accept = |(portion, envelope): (&Portion, &Envelope)| match portion {
        &Portion::Repeat(id) => source.repeat(id, envelope),
        Portion::Written(draft) => source
            .accept(draft, envelope.key.as_deref().map(digest), Some(fingerprint))
            .inspect(|_| written.push((draft.id.flow, draft.pieces().into()))),
    };
    Ok(portions.iter().zip(&envelopes).map(accept).collect())
}

/// The length of what each member's flow carries, for a body of `len` bytes.
fn carried_lens(source: &Source, group: &Group, len: u64) -> BTreeMap<NodeId, u64> {
    let booked_as_stubs = group.bookings.iter().filter(|booking| booking.len == STUB_BYTES);
    let takers = match &group.bookings[..] {
        _ if !is_spreadable(group.class, len) => BTreeSet::new(),
        [] => takers_of_stubs(source, &group.members),
        _ => booked_as_stubs.map(|booking| booking.id.flow.destination).collect(),
    };
    group.members.iter().map(|to| (*to, if takers.contains(to) { STUB_BYTES } else { len })).collect()
}

/// Whatever is in `portions` when this fails must be abandoned.
fn write_portions(
    source: &mut Source,
    group: &Group,
    envelopes: &[Envelope],
    (body, fingerprint): (&[u8], Fingerprint),
    extras: &BTreeMap<NodeId, Vec<Extension>>,
    portions: &mut Vec<Portion>,
) -> Result<(), Refusal> {
    let lens = carried_lens(source, group, body.len() as u64);
    // A key does not say whether its file went as a stub, and a plain copy would then take the ids of later messages.
    let may_have_been_shorter = group.bookings.is_empty() && is_spreadable(group.class, body.len() as u64);
    let identify = |(one, &len): (&Envelope, _)| {
        let identity = source.identify(one, one.key.as_deref().map(digest), len, Some(fingerprint));
        match identity {
            Ok(Identity::New(IdSource::Retried(booking, _))) if may_have_been_shorter => {
                Ok(Identity::Repeat(booking.id))
            }
            _ => identity,
        }
    };
    let identities: Vec<_> = envelopes.iter().zip(lens.values()).map(identify).collect();
    blame(group.members.iter().zip(identities.iter().map(|identity| identity.clone().err())))?;
    let identities: Vec<_> = identities.into_iter().flatten().collect();
    let new = group.members.iter().zip(&identities).filter(|(_, identity)| matches!(identity, Identity::New(_)));
    let new = Vec::from_iter(new.map(|(&to, _)| to));
    let is_stub = |len| len < body.len() as u64;
    let tried = identities.iter().filter_map(|identity| match identity {
        Identity::Repeat(id) | Identity::New(IdSource::Retried(Booking { id, .. }, _)) => Some(*id),
        Identity::New(_) => None,
    });
    let keying = Keying::of(source, group, tried.filter(|_| is_spreadable(group.class, body.len() as u64)));
    let mut stub =
        new.iter().find(|to| is_stub(lens[to])).map(|&to| object::store(source, &keying, to, body)).transpose()?;
    admit(source, group.class, &new, &lens)?;
    let errand = group.key.as_deref().filter(|_| group.is_errand).map(digest);
    for ((envelope, identity), (to, len)) in envelopes.iter().zip(identities).zip(lens) {
        let is_shared = group.class == Class::Task && group.members.len() > 1;
        let mut extensions = Vec::from_iter(is_shared.then(Extension::of_group));
        extensions.extend(errand.map(Extension::naming_key));
        extensions.extend(extras.get(&to).into_iter().flatten().cloned());
        portions.push(match identity {
            Identity::Repeat(id) => {
                extensions.extend(group.name.as_deref().map(name_extension));
                refill(source, (id, envelope), extensions, (&keying, body), &mut stub)?;
                Portion::Repeat(id)
            }
            Identity::New(place) => {
                let draft = source.check_envelope(envelope, len, place);
                blame(std::iter::once((&to, draft.as_ref().err().cloned())))?;
                let mut draft = draft?;
                draft.head.extensions.extend(extensions);
                let stub = stub.as_ref().filter(|_| is_stub(len));
                if let Some(stub) = stub {
                    draft.head.extensions.push(stub.extension.clone());
                    object::skip_numbers(source, draft.id, body.len() as u64);
                }
                write_named(source, &mut draft, group.name.as_deref(), stub.map_or(body, |stub| &stub.body))?;
                Portion::Written(Box::new(draft))
            }
        });
    }
    if group.key.is_some() {
        // Each draft has found room for its own key, but none of them is written yet.
        let drafts = portions.iter().filter(|portion| matches!(portion, Portion::Written(_)));
        _ = source.io.vault.permit_to_note(drafts.count() * MOST_KEY_BYTES)?;
    }
    Ok(())
}

/// Puts back what damage or a lost disk has taken of one member's message, be that the `body` or its `stub`.
fn refill(
    source: &mut Source,
    (id, envelope): (MessageId, &Envelope),
    mut extensions: Vec<Extension>,
    (keying, body): (&Keying, &[u8]),
    stub: &mut Option<Stub>,
) -> Result<(), Refusal> {
    let first = source.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq));
    let is_stub = is_spreadable(id.flow.class, body.len() as u64) && first.is_some_and(|first| first.to_end == 1);
    let objects = &source.io.vault.objects;
    let lacks_parts = first.and_then(|it| objects.stub_in(it.record)).is_some_and(|it| !is_whole(objects, it.content));
    let may_be_damaged = source.has_lost(id, id.seq) || source.io.vault.store().damaged_records() > 0;
    if is_stub && stub.is_none() && (lacks_parts || may_be_damaged) {
        *stub = Some(object::store(source, keying, id.flow.destination, body)?);
    }
    let body = match stub.as_ref() {
        _ if !is_stub => body,
        Some(stub) => {
            extensions.push(stub.extension.clone());
            &stub.body
        }
        None => return Ok(()),
    };
    source.refill_from(&Repeat { id, envelope, len: body.len() as u64, extensions: &extensions }, body)
}

fn write_named(source: &mut Source, draft: &mut Draft, name: Option<&str>, body: &[u8]) -> Result<(), Refusal> {
    let (first, rest) = body.split_at(body.len().min(PIECE_BYTES));
    let unnamed = draft.head.extensions.len();
    draft.head.extensions.extend(name.map(name_extension));
    source.write_piece(draft, first)?;
    draft.head.extensions.truncate(unnamed);
    rest.chunks(PIECE_BYTES).try_for_each(|chunk| source.write_piece(draft, chunk))
}

/// What is wrong with the call itself.
fn check(source: &Source, group: &Group, len: u64) -> Result<(), Refusal> {
    let bad = |fault: &str| Err(Refusal::BadGroup { fault: fault.to_owned() });
    let mut booked: Vec<_> = group.bookings.iter().map(|booking| booking.id.flow.destination).collect();
    booked.sort_unstable();
    if !(1..=MAX_GROUP_MEMBERS).contains(&group.members.len()) {
        bad(&format!("it must have from 1 to {MAX_GROUP_MEMBERS} members"))
    } else if group.members.contains(&NodeId(0)) {
        bad("its members must be node numbers, and those start at 1")
    } else if group.class == Class::Alert {
        bad("an alert goes to one node or to all posts")
    } else if group.is_errand && (group.class != Class::Task || group.key.is_none()) {
        bad("only a task with a key can be an errand")
    } else if group.members.contains(&source.io.me) {
        Err(Refusal::ToSelf)
    } else if group.name.as_deref().is_some_and(|name| group.class != Class::Bulk || !is_file_name(name)) {
        Err(Refusal::BadName)
    } else if !booked.is_empty() && !booked.iter().eq(&group.members) {
        Err(Refusal::WrongBooking)
    } else if len > MAX_GROUP_BYTES {
        Err(Refusal::TooLarge { limit_bytes: MAX_GROUP_BYTES })
    } else {
        check_lifetime(group.lifetime)
    }
}

/// Finds room for the messages to all of `members`, before any is written.
fn admit(source: &mut Source, class: Class, members: &[NodeId], lens: &BTreeMap<NodeId, u64>) -> Result<(), Refusal> {
    let Some(&destination) = members.first() else { return Ok(()) };
    // A post has the whole roster, so it takes a number that is not on it for a mistake.
    let check =
        |&to| source.io.keyring.check_device(to).and_then(|()| source.check_address(to, class, lens[&to])).err();
    blame(members.iter().zip(members.iter().map(check)))?;
    let longest = members.iter().map(|to| lens[to]).max().unwrap_or(0);
    let most_bytes = source.room().largest_message().min(source.room().largest_commit() / 10 * 9);
    let limit_bytes = most_bytes / members.iter().filter(|to| lens[to] == longest).count() as u64;
    if longest > limit_bytes {
        return Err(Refusal::TooLarge { limit_bytes });
    }
    let flow = FlowId { destination, source: source.io.me, class, epoch: source.io.epoch };
    let bytes = members.iter().map(|to| stored_bytes(lens[to], 0) + SUMMARY_LINE_BYTES).sum();
    if !source.room().fits_in_one_commit(bytes) {
        return Err(Refusal::MemoryFull);
    }
    source.admit_own(flow, bytes).map_err(|full| source.room().refusal_for(full, bytes))
}

/// Fails with the first refusal. If that does not concern the whole group, it names every member that has met it.
fn blame<'a>(verdicts: impl Iterator<Item = (&'a NodeId, Option<Refusal>)>) -> Result<(), Refusal> {
    use Refusal::{AwaitingKey, BookingLapsed, NotForALeaf, RevokedNode, TooManyUnsettled, TooManyUnused, UnknownNode};
    const LEAFS_LIMIT: u64 = LEAFS_BODY_BYTES as u64;
    let mut refused = verdicts.filter_map(|(&node, refusal)| Some((node, refusal?))).peekable();
    match refused.peek().map(|(_, refusal)| refusal.clone()) {
        Some(
            first @ (AwaitingKey
            | BookingLapsed
            | NotForALeaf
            | RevokedNode
            | TooManyUnsettled
            | TooManyUnused
            | UnknownNode
            | Refusal::TooLarge { limit_bytes: LEAFS_LIMIT }),
        ) => {
            let nodes = refused.filter(|(_, refusal)| *refusal == first).map(|(node, _)| node).collect();
            Err(Refusal::MembersRefused { nodes, refusal: Box::new(first) })
        }
        first => first.map_or(Ok(()), Err),
    }
}
