//! A relay carries pieces whose seals may be of revoked keys, and takes better copies in their place when it can.

use embermesh_bundle::{Class, FlowId, Port, Ranges};
use embermesh_clock::Age;
use embermesh_keyring::{Keyring, Standing};
use embermesh_vault::Origin;
use embermesh_wire::piece::{Head, Piece};
use embermesh_wire::{MOST_RANGES, Purpose, Record, RunWriter, Terms};

use crate::common::Common;
use crate::flow::{Held, port_of};
use crate::neighbour::lane_of;

/// Whether a message of this class is worth keeping when nobody can vouch for it. A task must never run then.
pub fn may_be_quarantined(class: Class, port: Option<Port>) -> bool {
    port.is_none() && matches!(class, Class::Reading | Class::Alert | Class::Bulk)
}

/// The pieces of a run that this node's revoked keys sealed, and whose way to the quarantine leads through it. Stored here,
/// they would pass for its own. So they go on inside a control message, and their giver keeps them.
#[derive(Default)]
pub(super) struct Enclosure {
    pub pieces: Ranges,
    pub run: Vec<u8>,
    writer: RunWriter,
}

impl Enclosure {
    pub fn includes(common: &mut Common, Terms { flow: id, purpose, .. }: Terms, piece: &Piece) -> bool {
        (id.source, purpose) == (common.me, Purpose::Forward)
            && may_be_quarantined(id.class, piece.head.port())
            && common.keyring.has_revoked_seal(&id, piece)
    }

    pub fn push(&mut self, piece: Piece, age: Age) {
        self.pieces.insert_one(piece.seq);
        self.writer.push(piece, age, &mut self.run);
    }
}

/// Whether the flow passes through this node with seals that may be revoked, and that it carries all the same.
pub fn relays_revocable_seals(common: &Common, id: FlowId) -> bool {
    let has_tags = id.class != Class::Task && common.keyring.is_post(id.destination);
    (has_tags || may_be_quarantined(id.class, port_of(&common.flows, id)))
        && ![id.source, id.destination].contains(&common.me)
        && common.keyring.may_have_outdated_seals(&id)
}

/// Whether a relay should take another copy in place of the one with this head.
pub fn is_outdated(common: &Common, id: FlowId, head: &Head) -> bool {
    relays_revocable_seals(common, id) && common.keyring.standing(&id, head) != Standing::InForce
}

pub fn mark_outdated_seals(common: &mut Common, id: FlowId) {
    let Some(flow) = common.flows.get(&id).filter(|_| relays_revocable_seals(common, id)) else { return };
    let is_outdated = |held: &&Held| {
        let stored = common.vault.get_piece(held.record);
        stored.is_some_and(|one| common.keyring.standing(&id, &one.piece.head) != Standing::InForce)
    };
    let outdated: Ranges = flow.all().filter(is_outdated).map(|held| held.seq).collect();
    common.flow_mut(id).mark_outdated(&outdated);
}

/// A revocation drops a task wherever it is. So once its issuer has later keys, a mirror in earshot fetches it anew.
pub fn renew_mirrored_tasks(common: &mut Common, id: FlowId) {
    let newest = common.neighbours.get(&id.source).map(|issuer| issuer.certificate.generation);
    let Some(flow) =
        common.flows.get(&id).filter(|_| id.class == Class::Task && id.destination != common.me && newest > Some(0))
    else {
        return;
    };
    let has_old_seal = |held: &&Held| {
        common
            .vault
            .get_piece(held.record)
            .is_some_and(|one| common.keyring.sources_generation(&id, &one.piece) < newest)
    };
    let outdated: Ranges = flow.among(flow.kept()).filter(has_old_seal).map(|held| held.seq).collect();
    common.flow_mut(id).mark_outdated(&outdated);
    return_outdated(common, id, &outdated);
}

/// Asks those who brought the outdated pieces `among` these to send them again.
pub fn return_outdated(common: &mut Common, id: FlowId, among: &Ranges) {
    let Some(flow) = common.flows.get(&id) else { return };
    let mut returns = Vec::new();
    for exchange in &flow.relay.exchanges {
        let given = if exchange.peer == id.source { &exchange.has } else { &exchange.precedes };
        let mut pieces = given.intersection(&flow.relay.outdated).intersection(among);
        while !pieces.is_empty() {
            returns.push((exchange.peer, Record::Returned { flow: id, pieces: pieces.split_lowest(MOST_RANGES) }));
        }
    }
    returns.into_iter().for_each(|(peer, record)| common.tell(peer, lane_of(id.class), record));
}

/// Those `among` some pieces that came from elsewhere with a seal of their source's revoked keys. At their destination, its own
/// revoked keys count too, since either end's can make a tag.
pub fn revoked_among(common: &mut Common, id: FlowId, among: &Ranges) -> Vec<Held> {
    let ends_here = common.keyring.is_for_me(id);
    let may_have_some =
        common.keyring.revoked_up_to(id.source).is_some() || (ends_here && common.keyring.may_have_outdated_seals(&id));
    let Some(flow) = common.flows.get(&id).filter(|_| may_have_some) else { return Vec::new() };
    let has_revoked_seal = if ends_here { Keyring::was_genuine_until_revoked } else { Keyring::has_revoked_seal };
    let is_revoked = |held: &&Held| {
        held.origin == Origin::Received
            && common
                .vault
                .get_piece(held.record)
                .is_some_and(|one| has_revoked_seal(&mut common.keyring, &id, &one.piece))
    };
    flow.among(among).filter(is_revoked).copied().collect()
}
