//! On modems too, outsiders, replays, damage and revoked nodes achieve nothing.

use embermesh_bundle::Wire;
use embermesh_link::{Lane, Oddity};
use embermesh_radio::RadioId;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::security::{damage, events};

/// Two nodes that have met five times, across a cut and three restarts, and all that they have sent.
fn history() -> (Mesh, Vec<Datagram>) {
    let mut mesh = Mesh::new(1);
    let [a, b] = [Role::Truck, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.connect(a, b, 0.0..30.0, 0.0);
    mesh.connect(a, b, 70.0..FOREVER, 0.0);
    mesh.tape = Some(Vec::new());
    for start in [20.0, 90.0, 120.0, 150.0, 180.0] {
        mesh.run_until(start);
        mesh.send(a, b, Lane::Urgent, 100, 3);
        mesh.send(b, a, Lane::Normal, 3000, 3);
        mesh.run_until(start + 9.0);
        if (90.0..180.0).contains(&start) {
            mesh.restart(b);
        }
    }
    assert_eq!(events(&mesh)[a], [5, 4, 15]);
    let tape = mesh.tape.take().unwrap();
    (mesh, tape)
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
fn replayed_and_reflected_datagrams_do_nothing() {
    for reflection in [0, 1] {
        survives(|mesh, tape| {
            for datagram in tape.iter().chain(tape.iter().rev()) {
                mesh.inject(datagram.from, RadioId(datagram.from.0 ^ 1 ^ reflection), &mut datagram.bytes.clone());
                mesh.run_until(mesh.seconds() + 0.3);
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
        mesh.run_until(mesh.seconds() + 0.2);
    }
    expected[1] += 1;
    assert_eq!(events(&mesh)[0], expected);
}

#[test]
fn damaged_datagrams_and_noise_do_nothing() {
    survives(|mesh, tape| {
        let mut dice = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..20_000 {
            let Datagram { from, mut bytes, .. } = tape.choose(&mut dice).unwrap().clone();
            damage(&mut bytes, &mut dice);
            mesh.inject(from, RadioId(1 - from.0), &mut bytes);
            mesh.run_until(mesh.seconds() + 0.2);
        }
    });
}

#[test]
fn records_and_certificates_are_not_readable_on_air() {
    let (_, tape) = history();
    let certificate = enrol(0, 0, Role::Truck, 0).certificate().to_bytes();
    let readable = |window: &[u8]| window.iter().all(|byte| *byte == window[0]) || certificate.ends_with(window);
    assert!(!tape.iter().any(|datagram| datagram.bytes.windows(8).any(readable)));
}

#[test]
fn a_modem_of_another_fleet_is_reported_and_never_met() {
    let mut mesh = Mesh::new(1);
    let ours = mesh.add(Role::Truck, &[SUB_GHZ]);
    let theirs = mesh.add_enrolled(enrol(1, 1, Role::Truck, 0), &[SUB_GHZ]);
    mesh.connect(ours, theirs, 0.0..FOREVER, 0.0);
    mesh.run_until(30.0);
    assert!(mesh.nodes[ours].ups.is_empty());
    assert_eq!(mesh.nodes[ours].link.strangers(mesh.now).next().unwrap().oddity, Oddity::OtherFleet);
}

#[test]
fn a_banned_node_is_dropped_and_refused_but_its_replacement_is_not() {
    for (keeper, lost) in [(0, 1), (1, 0)] {
        let mut mesh = Mesh::pair(SUB_GHZ, 0.0);
        mesh.run_until(10.0);
        mesh.nodes[keeper].link.ban(id(lost), 0);
        mesh.serve(keeper);
        assert!(mesh.nodes[keeper].met.is_empty());
        mesh.run_until(30.0);
        mesh.restart(lost);
        mesh.run_until(60.0);
        assert_eq!(mesh.nodes[keeper].ups.len(), 1);
        assert!(mesh.nodes[lost].met.is_empty());

        mesh.restart_as(lost, enrol(0, lost, Role::Truck, 1));
        mesh.run_until(70.0);
        assert!(mesh.nodes.iter().all(|node| node.met.len() == 1));
    }
}
