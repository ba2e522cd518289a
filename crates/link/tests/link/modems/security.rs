//! Replays, damage and calls that a captured sensor forges may cost time, but never a record.

use embermesh_bundle::Wire;
use embermesh_hop::wire::{Answer, Call, Entry};
use embermesh_link::Oddity;
use embermesh_radio::RadioId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::security::{damage, events};

/// Two nodes that have met three times, across a restart of each, and all that they have sent.
fn history() -> (Mesh, Vec<Datagram>) {
    let mut mesh = star(SUB_GHZ, 1.0, 1, 0.0);
    mesh.tape = Some(Vec::new());
    for restart in [Some(0), Some(1), None] {
        mesh.run_until(mesh.seconds() + 200.0);
        mesh.send(0, 1, Lane::Urgent, 100, 3);
        mesh.send(1, 0, Lane::Normal, 3000, 3);
        mesh.run_until(mesh.seconds() + 10.0);
        restart.into_iter().for_each(|node| mesh.restart(node));
    }
    assert_eq!(events(&mesh), [[3, 1, 9], [3, 1, 9]]);
    let tape = mesh.tape.take().unwrap();
    (mesh, tape)
}

/// Each end sends a record before every tenth step of `meddle`. All must arrive, in one meeting.
fn survives(steps: usize, mut meddle: impl FnMut(&mut Mesh, &[Datagram], usize)) {
    let (mut mesh, tape) = history();
    let expected =
        Vec::from_iter(events(&mesh).into_iter().map(|[ups, downs, records]| [ups, downs, records + steps / 10]));
    for step in 0..steps {
        if step % 10 == 0 {
            [0, 1].into_iter().for_each(|from| mesh.send(from, 1 - from, Lane::Normal, 100, 1));
        }
        meddle(&mut mesh, &tape, step);
        mesh.run_until(mesh.seconds() + 0.3);
    }
    mesh.run_until(mesh.seconds() + 120.0);
    assert_eq!(events(&mesh), expected);
}

#[test]
fn replayed_and_reflected_datagrams_lose_nothing() {
    for reflection in [0, 1] {
        survives(1000, |mesh, tape, step| {
            let datagram = &tape[step % tape.len()];
            mesh.inject(datagram.from, RadioId(datagram.from.0 ^ 1 ^ reflection), &mut datagram.bytes.clone());
        });
    }
}

#[test]
fn damaged_datagrams_and_noise_lose_nothing() {
    let mut dice = ChaCha8Rng::seed_from_u64(1);
    survives(10_000, |mesh, tape, _| {
        let Datagram { from, mut bytes, .. } = tape.choose(&mut dice).unwrap().clone();
        damage(&mut bytes, &mut dice);
        mesh.inject(from, RadioId(1 - from.0), &mut bytes);
    });
}

#[test]
fn a_forged_acknowledgement_frees_nothing_and_is_not_believed_again_for_an_hour() {
    let (mut mesh, tape) = history();
    let (genuine, mut dice) = (
        tape.iter().filter(|it| it.from.0 == 0).filter_map(Datagram::call).next_back().unwrap(),
        ChaCha8Rng::seed_from_u64(1),
    );
    mesh.filter = Some(Box::new(|_| false));
    mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
    for guess in 0..=u16::MAX {
        let answer = if guess % 16 == 15 {
            Answer::Long(dice.random::<[u8; 11]>().into())
        } else {
            Answer::Short(guess.to_le_bytes(), Default::default())
        };
        let (counter, entries) =
            (genuine.counter.wrapping_add(1).wrapping_add(guess as u8), vec![Entry { seat: 0, answer, turn: None }]);
        mesh.inject(
            RadioId(0),
            RadioId(1),
            &mut fleet_seal().seal(&Call { counter, entries, ..genuine.clone() }.to_bytes()),
        );
    }
    mesh.filter = None;
    let began = mesh.seconds();
    for (from_s, is_short) in [(60.0, false), (3700.0, true)] {
        mesh.run_until(began + from_s);
        mesh.tape = Some(Vec::new());
        mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
        mesh.run_until(mesh.seconds() + 1.0);
        let call = mesh.tape.take().unwrap().iter().find_map(Datagram::call).unwrap();
        assert_eq!(matches!(call.entries[0].answer, Answer::Short { .. }), is_short);
    }
    assert_eq!(events(&mesh)[0], [3, 1, 12]);
}

#[test]
fn records_and_certificates_are_not_readable_on_air() {
    let (_, tape) = history();
    let certificate = enrol(0, 0, Role::Post, 0).certificate().to_bytes();
    let readable = |window: &[u8]| window.iter().all(|byte| *byte == window[0]) || certificate.ends_with(window);
    assert!(!tape.iter().any(|datagram| datagram.bytes.windows(8).any(readable)));
}

#[test]
fn a_banned_node_is_dropped_and_refused_but_its_replacement_is_not() {
    for (keeper, lost, role) in [(0, 1, Role::Sensor), (1, 0, Role::Post)] {
        let mut mesh = star(SUB_GHZ, 1.0, 1, 0.0);
        mesh.run_until(10.0);
        mesh.nodes[keeper].link.ban(id(lost), 0);
        mesh.serve(keeper);
        assert!(mesh.nodes[keeper].met.is_empty());
        mesh.restart(lost);
        mesh.run_until(300.0);
        assert_eq!(mesh.nodes[keeper].ups.len(), 1);
        assert!(mesh.nodes[lost].met.is_empty());

        mesh.restart_as(lost, enrol(0, lost, role, 1));
        mesh.run_until(360.0);
        assert!(mesh.nodes.iter().all(|node| node.met.len() == 1));
    }
}

#[test]
fn the_largest_node_numbers_meet_within_the_smallest_mtu() {
    let spec = data_sheet(&SUB_GHZ);
    let mut links = [(1, Role::Post), (2, Role::Drone)].map(|(end, role)| {
        embermesh_link::Link::new(enrol(0, u32::MAX as usize - end, role, u16::MAX), &[spec], at(0.0), [end as u8; 32])
    });
    let mut datagram = Vec::new();
    for step in 0..2000 {
        let (now, from) = (at(step as f64 / 200.0), step % 2);
        while links[from].poll_transmit(now, &mut Outbox::default(), &mut datagram).is_some() {
            assert!(datagram.len() <= 240);
            links[1 - from].handle_datagram(now, 0, address(RadioId(0)), &mut datagram);
        }
    }
    assert!(links.iter_mut().all(|link| matches!(link.poll_event(), Some(embermesh_link::Event::Up { .. }))));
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
fn a_modem_of_another_fleet_is_reported_and_never_met() {
    let mut mesh = Mesh::new(1);
    let ours = mesh.add(Role::Truck, &[SUB_GHZ]);
    let theirs = mesh.add_enrolled(enrol(1, 1, Role::Truck, 0), &[SUB_GHZ]);
    mesh.connect(ours, theirs, 0.0..FOREVER, 0.0);
    mesh.run_until(30.0);
    assert!(mesh.nodes[ours].ups.is_empty());
    assert_eq!(mesh.nodes[ours].link.strangers(mesh.now).next().unwrap().oddity, Oddity::OtherFleet);
}
