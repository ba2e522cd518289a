//! Other fleets, other versions and clones are reported, and a node that only restarts is not.

use embermesh_bundle::{Role, Wire};
use embermesh_link::{MAX_PEERS, Oddity};
use embermesh_radio::{Contact, RadioId};

use crate::mesh::*;

fn oddities(mesh: &Mesh, node: usize) -> Vec<Oddity> {
    mesh.nodes[node].link.strangers(mesh.now).map(|stranger| stranger.oddity).collect()
}

#[test]
fn a_neighbour_of_another_fleet_is_listed_while_it_is_heard() {
    let mut mesh = Mesh::new(1);
    let ours = mesh.add(Role::Post, &[FIELD]);
    let theirs = mesh.add_enrolled(enrol(1, 1, Role::Sensor, 0), &[FIELD]);
    mesh.connect(ours, theirs, 0.0..60.0, 0.0);
    mesh.run_until(30.0);
    assert_eq!(oddities(&mesh, ours), [Oddity::OtherFleet]);
    mesh.run_until(400.0);
    assert_eq!(oddities(&mesh, ours), []);
}

#[test]
fn a_neighbour_that_is_heard_and_never_answers_is_listed_until_it_does() {
    let mut mesh = Mesh::new(1);
    let (speaker, hearer) = (mesh.add(Role::Post, &[FIELD]), mesh.add(Role::Sensor, &[FIELD]));
    mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(speaker, hearer, 0, 0.0..90.0, 0.0) });
    mesh.connect(speaker, hearer, 90.0..FOREVER, 0.0);
    mesh.run_until(85.0);
    assert_eq!(oddities(&mesh, hearer), [Oddity::Unanswering { node: id(speaker) }]);
    mesh.run_until(120.0);
    assert_eq!(oddities(&mesh, hearer), []);
}

/// A call as any version writes it: its first byte, its seal, and the node number at its start.
fn frozen_call(version: u8, body: &[u8]) -> Vec<u8> {
    let key = [&enrol(0, 0, Role::Post, 0).fleet_key()[..], &[4 * version]].concat();
    let hash = |context, input: &[u8]| *blake3::keyed_hash(&blake3::derive_key(context, &key), input).as_bytes();
    let tag = &hash("embermesh link call tag", body)[..4];
    let mask = (0..).flat_map(|block| hash("embermesh link call mask", &[tag, &[block]].concat()));
    let masked = body.iter().zip(mask).map(|(byte, mask)| byte ^ mask);
    [4 * version].into_iter().chain(masked).chain(tag.iter().copied()).collect()
}

#[test]
fn a_neighbour_of_any_other_version_is_named_and_never_answered() {
    let as_in_0_2_0 = vec![7, 1, 2, 3, 1, 10, 1];
    for (version, body) in [(1, as_in_0_2_0), (3, vec![7]), (15, vec![7; 200])] {
        let mut mesh = Mesh::star(FIELD, [Role::Post; 2], 0, 0.0);
        mesh.tape = Some(Vec::new());
        for second in 1..10 {
            mesh.inject(RadioId(9), RadioId(0), &mut frozen_call(version, &body));
            mesh.run_until(second.into());
        }
        assert_eq!(oddities(&mesh, 0), [Oddity::OtherVersion { node: id(6), version }]);
        assert!(mesh.tape.unwrap().iter().all(|datagram| datagram.to.is_none()));
    }
}

#[test]
fn a_clone_is_noticed_by_a_common_neighbour_and_by_its_twin() {
    for witness in [0, 1] {
        let mut mesh = Mesh::star(FIELD, [Role::Post, Role::Sensor], 1, 0.02);
        let clone = mesh.add_enrolled(enrol(0, 1, Role::Sensor, 0), &[FIELD]);
        mesh.connect(witness, clone, 20.0..FOREVER, 0.02);
        mesh.run_until(60.0);
        assert_eq!(oddities(&mesh, witness), [Oddity::Clone { node: id(1) }]);
    }
}

#[test]
fn a_node_that_keeps_restarting_is_no_clone() {
    let mut mesh = Mesh::pair(profile(1_000_000, 300, 1200), 0.1);
    for start in 1..100 {
        mesh.run_until(f64::from(start) * 1.7);
        mesh.restart(1);
    }
    assert!(oddities(&mesh, 0).is_empty() && oddities(&mesh, 1).is_empty());
}

#[test]
fn callers_beyond_the_most_neighbours_are_reported() {
    let mut mesh = Mesh::star(FIELD, [Role::Post; 2], 0, 0.0);
    let call = |mesh: &mut Mesh, node: usize| {
        let beacon = [id(node).to_bytes(), vec![1, 2, 3, 1, 10, 1]].concat();
        mesh.nodes[0].link.handle_datagram(mesh.now, 0, address(RadioId(node as u32)), &mut frozen_call(2, &beacon));
    };
    (1..=MAX_PEERS).for_each(|node| call(&mut mesh, node));
    assert_eq!(oddities(&mesh, 0), []);
    (1..=3).for_each(|more| call(&mut mesh, MAX_PEERS + more));
    assert_eq!(oddities(&mesh, 0), [Oddity::TooMany]);
}
