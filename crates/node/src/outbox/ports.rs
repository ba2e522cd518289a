//! Sending for a built-in service.
//!
//! Each port has flows of its own, so a message that is stuck there holds up nothing of the application's. Such a message
//! has no fate: it is kept until a notice or the end of its lifetime, and neither is reported.

use std::collections::BTreeMap;

use embermesh_api::{MAX_PORT_MESSAGE_BYTES, PortSubmission, Refusal};
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Port, Wire};
use embermesh_wire::piece::Extension;

use super::accept::{Draft, check_lifetime, stored_bytes};
use super::identity::IdSource;
use super::source::Source;
use crate::flow::{Flow, flows_to};

/// A destination that is gone, or takes nothing, may have one part in so many of a port's share.
const DESTINATIONS_PER_SHARE: u64 = 4;

pub fn send_on_port(source: &mut Source, port: Port, message: &PortSubmission) -> Result<(), Refusal> {
    let draft = draft_on_port(source, port, message)?;
    source.send_unreported(draft, &message.body).map(drop)
}

pub fn draft_on_port(source: &mut Source, port: Port, message: &PortSubmission) -> Result<Draft, Refusal> {
    let (&PortSubmission { to, class, lifetime, is_mirrored, .. }, len) = (message, message.body.len() as u64);
    if !Port::carries(class) || to == NodeId::ANY_POST {
        return Err(Refusal::NotForPorts);
    }
    source.check_address(to, class, len.min(MAX_PORT_MESSAGE_BYTES))?;
    if len > MAX_PORT_MESSAGE_BYTES {
        return Err(Refusal::TooLarge { limit_bytes: MAX_PORT_MESSAGE_BYTES });
    }
    check_lifetime(lifetime)?;
    admit_on_port(source, port, to, class, len)?;
    let flow = FlowId { destination: to, source: source.io.me, class, epoch: epoch_of(source.io.epoch, port) };
    let id = MessageId { flow, seq: source.outbox.numbers.next_seq(flow) };
    let mut draft = source.number(id, IdSource::Next, lifetime, len);
    draft.head.extensions.push(Extension::naming(port));
    // A date only serves to put a message in doubt.
    draft.head.accepted_s = None;
    if !is_mirrored {
        draft.mirrors = 0;
    }
    Ok(draft)
}

/// How many of this node's messages on the port each destination has yet to acknowledge.
pub fn backlog_on_port(source: &Source, port: Port) -> BTreeMap<NodeId, u64> {
    let mut backlog = BTreeMap::new();
    for (id, flow) in sent_on(port, source.io.me, source.io.flows.iter()) {
        *backlog.entry(id.destination).or_default() += flow.all().filter(|held| held.is_first).count() as u64;
    }
    backlog
}

/// Files that are stuck on their way to a node leave room for an alert to it.
fn admit_on_port(source: &mut Source, port: Port, to: NodeId, class: Class, len: u64) -> Result<(), Refusal> {
    let (for_all, bytes) = (source.io.flows.census().own_bytes_on(port), stored_bytes(len, 0));
    let flows = source.io.flows.range(flows_to(to)).filter(|(id, _)| id.class == class || class == Class::Bulk);
    let for_it: u64 = sent_on(port, source.io.me, flows).map(|(_, flow)| flow.bytes()).sum();
    let room = source.room();
    if room.fills_port_share(for_all) || room.fills_port_share(DESTINATIONS_PER_SHARE * for_it) {
        return Err(Refusal::PortFull);
    }
    if room.fits_on_port(class, bytes).is_err() {
        source.clearing().evict_spares(bytes);
    }
    source.room().fits_on_port(class, bytes).map_err(|full| source.room().refusal_for(full, len))
}

fn sent_on<'a>(
    port: Port,
    me: NodeId,
    flows: impl Iterator<Item = (&'a FlowId, &'a Flow)>,
) -> impl Iterator<Item = (&'a FlowId, &'a Flow)> {
    flows.filter(move |(id, flow)| id.source == me && flow.port() == Some(port))
}

/// To other nodes, the flows on a port look like those of another start. Only the pieces say which port they are on.
fn epoch_of(start: Epoch, port: Port) -> Epoch {
    let key = blake3::derive_key("embermesh 1 port", &(start, port.number()).to_bytes());
    Epoch::new(u64::from_le_bytes(std::array::from_fn(|index| key[index])))
}
