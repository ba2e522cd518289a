//! A piece that is owed goes only on a proof that covers it.

use std::sync::Arc;

use embermesh_bundle::Class::Reading;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{MessageId, NodeId, Ranges};
use embermesh_keyring::Verified;
use embermesh_wire::{Notice, Pending, SharedNotice, Tally};

use super::mesh::Mesh;
use crate::flow::Proof;

/// Sensor 2 keeps one reading, and has never met post 1.
fn stranded_reading() -> (Mesh, MessageId, Ranges) {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let id = mesh.send(2, 1, Reading, b"fire");
    mesh.run_for(1);
    (mesh, id, (id.seq..id.seq + 1).into())
}

fn notice(mesh: &mut Mesh, signer: u32, id: MessageId, tally: Tally) -> Option<Verified> {
    let notice = SharedNotice(Arc::new(mesh.core(signer).common_mut().keyring.sign_notice(id.flow, tally, 0)));
    mesh.core(2).common_mut().keyring.verify_notice(&notice)
}

#[test]
fn a_keeper_is_released_only_by_an_end_of_that_very_piece() {
    let (mut mesh, id, piece) = stranded_reading();
    let other: Ranges = (id.seq + 1..id.seq + 2).into();
    let [delivered, of_another, in_doubt] = [
        Tally { delivered: piece.clone(), ..Tally::default() },
        Tally { delivered: other.clone(), ..Tally::default() },
        Tally { in_doubt: piece.clone(), ..Tally::default() },
    ]
    .map(|tally| notice(&mut mesh, 1, id, tally).unwrap());
    let core = mesh.core(2);
    let releases = |proof| core.common().flows[&id.flow].still_owed(&piece, proof).is_empty();

    assert!(releases(Proof::Notice(&delivered)) && !releases(Proof::Notice(&of_another)));
    assert!(releases(Proof::Cancellation(&piece)) && !releases(Proof::Cancellation(&other)));
    assert!(releases(Proof::Floor(id.seq + 1)) && !releases(Proof::Floor(id.seq)));
    assert!(!releases(Proof::Notice(&in_doubt)));
    assert!(!releases(Proof::Expiry(&core.common().clock)));
    assert!(!releases(Proof::NeverAccepted));
    assert!(!releases(Proof::Unusable));
    assert!(!releases(Proof::Spare));
}

#[test]
fn word_that_a_piece_is_stored_releases_no_keeper_and_cannot_be_altered() {
    let (mut mesh, id, piece) = stranded_reading();
    let pending = Pending { stored: piece.clone(), no_room: Ranges::default(), blocked_below: None };
    let signed = mesh.core(1).common_mut().keyring.sign_pending(id.flow, pending);
    let core = mesh.core(2);
    let verify = |notice: Notice| core.common().keyring.verify_notice(&SharedNotice(Arc::new(notice)));

    let verified = verify(signed.clone()).unwrap();
    assert_eq!(core.common().flows[&id.flow].still_owed(&piece, Proof::Notice(&verified)), piece);
    let tally = Tally { delivered: piece, ..Tally::default() };
    assert!(verify(Notice { pending: None, ..signed.clone() }).is_none());
    assert!(verify(Notice { tally, ..signed }).is_none());
}

#[test]
fn only_the_destination_can_sign_a_proof() {
    let (mut mesh, id, delivered) = stranded_reading();
    assert!(notice(&mut mesh, 2, id, Tally { delivered, ..Tally::default() }).is_none());
}

#[test]
fn a_promise_about_a_piece_that_is_not_here_breaks_an_invariant() {
    let (mut mesh, id, _) = stranded_reading();
    let core = mesh.core(2);
    core.common_mut().flows.get_mut(&id.flow).unwrap().holdings.keep(&(id.seq + 1..id.seq + 2).into());
    let broken = core.check().unwrap_err().to_string();
    assert!(broken.contains("`kept` lies within `held`"), "{broken}");
}

#[test]
fn an_unsigned_receipt_counts_only_from_the_post_to_the_source_and_from_the_source_to_others() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Post], &[]);
    let id = mesh.send(2, 1, Reading, b"fire");
    mesh.run_for(1);
    let tally = Tally { delivered: (id.seq..id.seq + 1).into(), ..Tally::default() };
    let word = SharedNotice(Arc::new(mesh.core(1).common_mut().keyring.sign_notice(id.flow, tally, 0))).in_person();
    let pairs = (1..=4).flat_map(|teller| (1..=4).map(move |hearer| (teller, hearer))).filter(|(a, b)| a != b);
    let is_taken = |&(teller, hearer): &(u32, u32)| {
        mesh.core(hearer).common().keyring.take_in_person(&word, NodeId(teller)).is_some()
    };
    assert_eq!(Vec::from_iter(pairs.filter(is_taken)), [(1, 2), (2, 3), (2, 4)]);

    // A parcel or a control message may come from anybody.
    mesh.core(2).relaying().herald().hear_notice(NodeId(1), word.clone(), None);
    mesh.core(2).relaying().herald().hear_in_person(NodeId(3), word.clone());
    assert!(mesh.owes(2, id));
    mesh.core(2).relaying().herald().hear_in_person(NodeId(1), word);
    assert!(!mesh.owes(2, id));
}
