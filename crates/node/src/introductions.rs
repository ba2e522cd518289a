//! The certificates that this node has learnt since its enrolment, and keeps for its own use.
//!
//! None is used before it is written. What is sealed under it must be known by its seal at a revocation, even after a restart.

use std::collections::{BTreeMap, VecDeque};

use embermesh_bundle::{Backoff, Instant, NodeId, Role, wire_struct};
use embermesh_trust::Certificate;
use embermesh_vault::{Note, NoteSlot};

use crate::flow::flows_to;
use crate::io::Io;

/// A device's notes take about a fifteenth of its store. Beyond that it forgets the oldest key that it is not using.
const STORE_BYTES_A_KEY: u64 = 2 << 10;
/// A question can end with no key, as one for an unannounced post does.
const ASKED_AGAIN_AFTER: Backoff = Backoff::from_secs(20, 640);

#[derive(Clone, Debug)]
pub struct IntroducedNote(Box<Certificate>);
wire_struct!(IntroducedNote { 0 });

impl Note for IntroducedNote {
    const TAG: u8 = 116;
}

#[derive(Default)]
pub struct Introductions {
    /// Each note's node and generation, the oldest first.
    stored: VecDeque<(NodeId, u16, NoteSlot)>,
    /// The nodes whose keys this one lacks and needs, with how often it has asked for each, and when it may again.
    sought: BTreeMap<NodeId, (u32, Instant)>,
}

/// Notes that the key of `node` is needed. Returns whether it is time to ask for it.
pub fn seek_key(io: &mut Io, node: NodeId) -> bool {
    let now = io.now();
    io.introductions.sought.entry(node).or_insert((0, now)).1 <= now
}

pub fn note_asked(io: &mut Io, node: NodeId) {
    let now = io.now();
    if let Some((tries, next)) = io.introductions.sought.get_mut(&node) {
        (*tries, *next) = (*tries + 1, now + ASKED_AGAIN_AFTER.wait(*tries));
    }
}

/// A post takes any neighbour's. It may be the only second disk that an unannounced one has, and it stores only what it can check.
pub fn learn_key_of_neighbour(io: &mut Io, peer: NodeId) {
    if (io.role == Role::Post || io.introductions.sought.contains_key(&peer))
        && let Some(certificate) = io.mesh.certificate_of(peer).cloned()
    {
        learn_key(io, &certificate);
    }
}

/// Anyone can show this node the whole fleet's certificates, so it takes only those that it has asked for.
pub fn learn_sought_key(io: &mut Io, certificate: &Certificate) {
    if io.introductions.sought.contains_key(&certificate.node) {
        learn_key(io, certificate);
    }
}

pub fn learn_key(io: &mut Io, certificate: &Certificate) {
    if io.keyring.would_learn_from(certificate) {
        store(io, certificate.clone());
    }
}

/// A device stores only a few announcements, and must still have the keys that it uses after a restart.
pub fn keep_announced_key(io: &mut Io, node: NodeId) {
    if let Some(certificate) = io.keyring.known_only_by_announcement(node).filter(|_| io.role != Role::Post).cloned() {
        store(io, certificate);
    }
}

pub fn has_room_for_a_key(io: &Io) -> bool {
    io.role == Role::Post
        || (io.introductions.stored.len() as u64) < io.vault.store().capacity_bytes() / STORE_BYTES_A_KEY
}

pub fn recover(io: &mut Io, IntroducedNote(certificate): IntroducedNote, slot: NoteSlot) {
    let Certificate { node, generation, .. } = *certificate;
    match io.keyring.introduce(*certificate) {
        true => io.introductions.stored.push_back((node, generation, slot)),
        false => io.vault.erase(slot),
    }
}

fn store(io: &mut Io, certificate: Certificate) {
    let Ok(permit) = io.vault.permit_to_note(0) else { return };
    if !has_room_for_a_key(io) {
        forget_an_idle_key(io);
    }
    io.introductions.sought.remove(&certificate.node);
    let note = IntroducedNote(Box::new(certificate));
    let slot = io.vault.write_note(&permit, &note);
    io.vault.sync();
    recover(io, note, slot);
}

/// A message that is still here may have to be sealed again.
fn forget_an_idle_key(io: &mut Io) {
    let is_idle = |node| io.flows.range(flows_to(node)).all(|(id, flow)| id.source != io.me || flow.held().is_empty());
    let oldest = io.introductions.stored.iter().position(|&(node, ..)| is_idle(node));
    if let Some((node, generation, slot)) = oldest.and_then(|place| io.introductions.stored.remove(place)) {
        io.keyring.forget_introduction(node, generation);
        io.vault.erase(slot);
    }
}
