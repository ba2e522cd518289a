//! Outsiders, replays, damage and revoked nodes achieve nothing.

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::RadioId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::*;

/// Two nodes that have met three times, across a cut and a restart, and all that they have sent.
fn history() -> (Mesh, Vec<Datagram>) {
    let mut mesh = Mesh::new(1);
    let [a, b] = [Role::Truck, Role::Sensor].map(|role| mesh.add(role, &[FIELD]));
    mesh.connect(a, b, 0.0..10.0, 0.0);
    mesh.connect(a, b, 30.0..FOREVER, 0.0);
    mesh.tape = Some(Vec::new());
    for start in [5.0, 35.0, 45.0] {
        mesh.run_until(start);
        mesh.send(a, b, Lane::Urgent, 100, 3);
        mesh.send(b, a, Lane::Normal, 3000, 5);
        mesh.run_until(start + 4.0);
        if start == 35.0 {
            mesh.restart(b);
        }
    }
    let tape = mesh.tape.take().unwrap();
    (mesh, tape)
}

pub fn events(mesh: &Mesh) -> Vec<[usize; 3]> {
    mesh.nodes.iter().map(|node| [node.ups.len(), node.downs.len(), node.received.len()]).collect()
}

/// Checks that nothing came of `meddle`, and that the meeting still works.
fn survives(meddle: impl Fn(&mut Mesh, &[Datagram])) {
    let (mut mesh, tape) = history();
    let mut expected = events(&mesh);
    meddle(&mut mesh, &tape);
    mesh.send(0, 1, Lane::Normal, 100, 1);
    mesh.run_until(mesh.seconds() + 30.0);
    expected[1][2] += 1;
    assert_eq!(events(&mesh), expected);
}

#[test]
fn replayed_datagrams_do_nothing() {
    // From the sender's address, from a third one, and reflected to the sender.
    let routes: [fn(u32) -> [u32; 2]; 3] = [|from| [from, 1 - from], |from| [9, 1 - from], |from| [1 - from, from]];
    for route in routes {
        survives(|mesh, tape| {
            for datagram in tape.iter().chain(tape.iter().rev()) {
                let [from, to] = route(datagram.from.0).map(RadioId);
                mesh.inject(from, to, &mut datagram.bytes.clone());
                mesh.run_until(mesh.seconds() + 0.02);
            }
        });
    }
}

#[test]
fn a_replay_neither_keeps_a_departed_peer_nor_brings_it_back() {
    let (mut mesh, tape) = history();
    let mut expected = events(&mesh)[0];
    mesh.pause(1);
    for datagram in tape.iter().filter(|datagram| datagram.from.0 == 1).cycle().take(2000) {
        mesh.inject(RadioId(1), RadioId(0), &mut datagram.bytes.clone());
        mesh.run_until(mesh.seconds() + 0.1);
    }
    expected[1] += 1;
    assert_eq!(events(&mesh)[0], expected);
}

pub fn damage(bytes: &mut Vec<u8>, dice: &mut impl Rng) {
    let place = dice.random_range(0..bytes.len());
    match dice.random_range(0..4) {
        0 => bytes[place] ^= 1 << dice.random_range(0..8),
        1 => bytes.truncate(place),
        2 => bytes.resize(bytes.len() + dice.random_range(1..300), 0),
        _ => dice.fill(&mut bytes[place..]),
    }
}

#[test]
fn damaged_datagrams_and_noise_do_nothing() {
    survives(|mesh, tape| {
        let mut dice = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let Datagram { from, mut bytes, .. } = tape.choose(&mut dice).unwrap().clone();
            damage(&mut bytes, &mut dice);
            mesh.inject(from, RadioId(1 - from.0), &mut bytes);
            mesh.run_until(mesh.seconds() + 0.02);
        }
    });
}

#[test]
fn a_radio_of_another_fleet_is_never_answered() {
    let mut mesh = Mesh::new(1);
    let ours = mesh.add(Role::Truck, &[FIELD]);
    let theirs = mesh.add_enrolled(enrol(1, 1, Role::Truck, 0), &[FIELD]);
    mesh.connect(ours, theirs, 0.0..FOREVER, 0.0);
    mesh.tape = Some(Vec::new());
    mesh.run_until(30.0);
    assert!(mesh.tape.unwrap().iter().all(|datagram| datagram.to.is_none()));
}

#[test]
fn records_and_certificates_are_not_readable_on_air() {
    use embermesh_bundle::Wire;
    let (_, tape) = history();
    let certificate = enrol(0, 0, Role::Truck, 0).certificate().to_bytes();
    // The body of a record is one byte repeated.
    let readable = |window: &[u8]| window.iter().all(|byte| *byte == window[0]) || certificate.ends_with(window);
    assert!(!tape.iter().any(|datagram| datagram.bytes.windows(8).any(readable)));
}

#[test]
fn a_banned_node_is_dropped_and_refused_but_its_replacement_is_not() {
    // Either end may be the one that offers the handshake.
    for (keeper, lost) in [(0, 1), (1, 0)] {
        let mut mesh = Mesh::pair(FIELD, 0.0);
        mesh.run_until(5.0);
        mesh.nodes[keeper].link.ban(id(lost), 0);
        mesh.serve(keeper);
        assert!(mesh.nodes[keeper].met.is_empty());
        mesh.run_until(30.0);
        mesh.restart(lost);
        mesh.run_until(60.0);
        assert_eq!(mesh.nodes[keeper].ups.len(), 1);
        assert!(mesh.nodes[lost].met.is_empty());

        mesh.restart_as(lost, enrol(0, lost, Role::Truck, 1));
        mesh.run_until(62.0);
        assert!(mesh.nodes.iter().all(|node| node.met.len() == 1));
    }
}
