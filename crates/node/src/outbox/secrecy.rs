//! What is secret is written only encrypted, so it is refused while this node cannot encrypt for its destination. That
//! happens at a post, and in a fleet that has no [identity keys](embermesh_trust::IdentityKeys).
//!
//! The question for a key travels toward the key's owner like any message. Whoever stores it on the way, and has the key, answers.
//! So does the nearest post.

use embermesh_api::{Delivery, Refusal};
use embermesh_bundle::{Class, FlowId, NodeId, Role, Seq};
use embermesh_wire::control::Control;
use embermesh_wire::piece::{Head, Piece};

use super::Source;
use super::siblings::Raised;
use crate::introductions::{keep_announced_key, learn_key_of_neighbour, note_asked, seek_key};

/// Crews read the alarms that they carry, and relays obey some control messages.
fn is_secret(class: Class, head: &Head, body: &[u8]) -> bool {
    match class {
        Class::Alert => head.port().is_some() || is_for_a_gateway(body),
        Class::Control => head.first.is_none() && Control::is_secret(body),
        Class::Reading | Class::Bulk | Class::Task => true,
    }
}

pub(super) fn is_for_a_gateway(body: &[u8]) -> bool {
    Delivery::is_in_transit(body) || Delivery::is_task_in_transit(body)
}

/// Every piece that this node writes is made here. Its bytes go in `buffer`, which is empty.
pub(super) fn make_piece<'a>(
    source: &mut Source,
    (flow, seq): (FlowId, Seq),
    (head, raised): (Head, Option<Raised>),
    body: &[u8],
    buffer: &'a mut Vec<u8>,
) -> Result<Piece<'a>, Refusal> {
    let is_secret = is_secret(flow.class, &head, body);
    if is_secret {
        require_key_of(source, flow.destination)?;
        keep_announced_key(&mut source.io, flow.destination);
    }
    Ok(source.outbox.packers.make_piece((flow, seq), (head, raised), body, is_secret, buffer, &mut source.io))
}

/// Only an announcement brings the posts' joint key.
pub(super) fn require_key_of(source: &mut Source, node: NodeId) -> Result<(), Refusal> {
    if !source.io.keyring.can_encrypt_for(node) && node != NodeId::ANY_POST {
        let is_time = seek_key(&mut source.io, node);
        learn_key_of_neighbour(&mut source.io, node);
        if is_time && !source.io.keyring.knows(node) && ask_for_key_of(source, node) {
            note_asked(&mut source.io, node);
        }
    }
    source.io.keyring.can_encrypt_for(node).then_some(()).ok_or(Refusal::AwaitingKey)
}

/// Returns whether a question has been sent.
fn ask_for_key_of(source: &mut Source, node: NodeId) -> bool {
    let asks_owner = !is_asking_for_key_of(source, node) && source.send_lasting_control(node, &Control::AskKey).is_ok();
    if asks_owner {
        source.io.mesh.expedite_lookup(node);
    }
    let router = source.io.mesh.router();
    let post = router.nearest_post().filter(|_| source.io.role != Role::Post && router.route(node).is_none());
    post.is_some_and(|post| source.send_lasting_control(post, &Control::AskKeyOf(node)).is_ok()) || asks_owner
}

/// The answers to an earlier start's questions are still wanted.
pub(super) fn resume_seeking_keys(source: &mut Source) {
    let is_own_control = |id: &&FlowId| (id.source, id.class) == (source.io.me, Class::Control);
    let told = source.io.flows.iter().map(|(id, _)| id).filter(is_own_control).map(|id| id.destination);
    for node in Vec::from_iter(told.filter(|&node| !source.io.keyring.can_encrypt_for(node))) {
        if is_asking_for_key_of(source, node) {
            seek_key(&mut source.io, node);
        }
    }
}

fn is_asking_for_key_of(source: &mut Source, node: NodeId) -> bool {
    source.outbox.underway.like(&Control::AskKey, node, &mut source.io).next().is_some()
}
