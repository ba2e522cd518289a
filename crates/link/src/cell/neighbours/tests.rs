//! Certificates travel apart from a modem's handshake, and must still bind it.

use embermesh_hop::handshake::Own;
use embermesh_trust::{Authority, Roster};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use super::*;

fn identity(fleet: u8, node: u32) -> Identity {
    let credentials = Authority::from_seed([fleet; 32]).enrol(NodeId(node), Role::Sensor, false, 0, &Roster::default());
    Identity::new(credentials, ChaCha20Rng::seed_from_u64(node.into()))
}

/// A node's own side of a handshake, and what others know of it.
fn ends(node: u32) -> (Own, Known) {
    let identity = identity(1, node);
    (identity.own(ChaCha20Rng::seed_from_u64(node.into())), known(identity.party, identity.credentials.certificate()))
}

#[test]
fn a_shown_certificate_counts_only_if_it_is_its_senders_and_of_this_fleet() {
    let (me, victim, now) = (identity(1, 2), identity(1, 3).party, Instant::ZERO);
    let is_taken = [identity(1, 1), identity(2, 3), identity(1, 3)].map(|shown| {
        let mut neighbours = Neighbours::default();
        neighbours.admit(me.party, (victim, Role::Sensor), ([127, 0, 0, 1], 1).into(), Duration::ZERO, now);
        neighbours.hear_certificate(victim.node, &shown.credentials.certificate().to_bytes(), &me);
        neighbours.certificate(victim.node, &me).is_some()
    });
    assert_eq!(is_taken, [false, false, true]);
}

#[test]
fn a_captured_node_cannot_pass_for_another_whose_certificate_it_shows() {
    let [(mut captured, _), (mut honest, of_honest), (mut victim, of_victim)] = [1, 2, 3].map(ends);
    (captured.party, captured.certificate) = (victim.party, victim.certificate.clone());
    assert!(honest.answer(&of_victim, &captured.offer(&of_honest).message).is_none());

    let mut offer = honest.offer(&of_victim);
    assert!(captured.answer(&of_honest, &offer.message).is_none());
    let (answer, _) = victim.answer(&of_honest, &offer.message).unwrap();
    assert!(honest.conclude(&mut offer, &answer).is_some());
}

/// A node that is enrolled again in the same generation keeps its key.
#[test]
fn nobody_can_swap_a_certificate_for_another_with_the_same_key() {
    let [(mut a, of_a), (mut b, of_b)] = [1, 2].map(ends);
    let former = known(a.party, &Authority::from_seed([1; 32]).certify(NodeId(1), Role::Post, true, 0));
    assert_eq!(former.exchange_key, of_a.exchange_key);
    assert!(b.answer(&former, &a.offer(&of_b).message).is_none());
    assert!(a.answer(&of_b, &b.offer(&former).message).is_none());
}
