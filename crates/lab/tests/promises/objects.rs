//! A group's file travels once for all its members.

use std::time::Duration;

use embermesh_api::{Entry, Group, Outcome, Reply, Request};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_lab::faults::Action::{Erase, Kill, LoseUnsynced, Start, StartApplication, StopApplication};
use embermesh_lab::sim::{Harness, Options};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FILE_BYTES: usize = 600_000;

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

fn send(mesh: &mut Harness, members: impl IntoIterator<Item = u32>, len: usize) -> Vec<MessageId> {
    let group = Group::new(members.into_iter().map(NodeId), Class::Bulk, Duration::from_secs(3600));
    match mesh.call(1, Request::SubmitGroup { group, body: noise(len) }) {
        Reply::Submitted(results) => results.into_iter().map(|result| result.unwrap().id).collect(),
        other => panic!("a group was answered with {other:?}"),
    }
}

fn join(mesh: &mut Harness, links: &[(u32, u32)]) {
    links.iter().for_each(|&(a, b)| mesh.connect(a, b));
}

fn with_store(roles: &[Role], node: usize, storage_bytes: u64) -> Harness {
    let mut workload = Harness::workload(roles);
    workload.nodes[node - 1].storage_bytes = storage_bytes;
    Harness::of(workload, Options::default())
}

fn has_arrived(mesh: &Harness, ids: &[MessageId]) -> bool {
    ids.iter().all(|&id| mesh.delivered(id.flow.destination.0).contains(&id))
}

fn stored(mesh: &mut Harness, node: u32) -> usize {
    mesh.mesh().node(NodeId(node)).unwrap().status().store_use.group_files as usize
}

fn run_until_stored(mesh: &mut Harness, node: u32, bytes: usize) {
    assert!(mesh.run_until(300.0, |mesh| stored(mesh, node) >= bytes), "node {node} never had {bytes} bytes");
}

/// How many times over each node has sent the file.
fn copies_sent<const N: usize>(mesh: Harness, len: usize, nodes: [u32; N]) -> [f64; N] {
    let air = mesh.into_mesh().finish().unwrap().0.air;
    let bytes = |node| air.iter().filter(|row| row.node.0 == node).map(|row| row.sent_bytes).sum::<u64>();
    nodes.map(|node| bytes(node) as f64 / len as f64)
}

#[test]
fn each_member_gets_the_bytes_and_the_issuer_stores_them_once_until_all_have_them() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
    let ids = send(&mut mesh, 2..=4, 60_000);
    assert!((60_000..63_000).contains(&stored(&mut mesh, 1)) && mesh.status(1).store_use.own_messages < 1000);
    join(&mut mesh, &[(1, 2), (2, 3), (3, 4)]);
    mesh.run_for(60.0);
    for id in ids {
        let [Entry::Message(delivery)] = mesh.inbox(id.flow.destination.0) else { panic!("{id} did not come once") };
        assert!((delivery.id, delivery.len) == (id, 60_000) && delivery.body == Some(noise(60_000)));
        assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
    }
    assert_eq!([1, 2, 3, 4].map(|node| stored(&mut mesh, node)), [0; 4]);
}

#[test]
fn one_cast_serves_all_who_hear_it_on_a_modem_and_on_an_ip_radio() {
    for is_modem in [false, true] {
        let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor, Sensor]);
        let radio = &mut workload.radios[0];
        (radio.shared, radio.collisions) = (true, is_modem);
        if is_modem {
            (radio.rate_bps, radio.mtu) = (50_000, 240);
        }
        let mut mesh = Harness::of(workload, Options::default());
        (2..=7).for_each(|member| mesh.connect_with_loss(1, member, 0.03));
        mesh.run_for(60.0);
        let ids = send(&mut mesh, 2..=7, 300_000);
        assert!(mesh.run_until(1000.0, |mesh| has_arrived(mesh, &ids)));
        let [copies] = copies_sent(mesh, 300_000, [1]);
        assert!(copies < 1.8, "six members took {copies} copies");
    }
}

#[test]
fn it_crosses_each_link_once_and_passes_by_those_who_have_no_use_for_it() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor]);
    join(&mut mesh, &[(1, 2), (2, 3), (3, 4), (4, 5), (3, 6)]);
    mesh.act(5, [StopApplication]);
    let ids = send(&mut mesh, 4..=5, FILE_BYTES);
    mesh.run_for(200.0);
    assert!(has_arrived(&mesh, &ids[..1]) && stored(&mut mesh, 5) > FILE_BYTES);
    assert_eq!(stored(&mut mesh, 6), 0);
    let copies = copies_sent(mesh, FILE_BYTES, [1, 2, 3, 4]);
    assert!(copies.iter().all(|copies| (1.0..1.1).contains(copies)), "{copies:?}");
}

#[test]
fn a_drone_brings_it_to_an_island_once_over_several_short_visits() {
    let mut mesh = Harness::new(&[Post, Drone, Sensor, Sensor, Sensor]);
    join(&mut mesh, &[(1, 2), (3, 4), (4, 5)]);
    let ids = send(&mut mesh, 4..=5, FILE_BYTES);
    mesh.run_for(90.0);
    mesh.cut(1, 2);
    for share in 1..=3 {
        mesh.connect(2, 3);
        run_until_stored(&mut mesh, 3, if share < 3 { FILE_BYTES * share / 3 } else { FILE_BYTES });
        mesh.run_for(if share < 3 { 0.0 } else { 30.0 });
        mesh.cut(2, 3);
        mesh.run_for(200.0);
        assert_eq!(stored(&mut mesh, 5), stored(&mut mesh, 3), "what the drone left was not passed on");
    }
    assert!(has_arrived(&mesh, &ids));
    assert!(copies_sent(mesh, FILE_BYTES, [2])[0] < 1.25);
}

#[test]
fn a_member_resumes_after_a_restart_and_starts_again_from_a_neighbour_after_a_wipe() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
    join(&mut mesh, &[(1, 2), (2, 3), (3, 4)]);
    let ids = send(&mut mesh, 2..=4, FILE_BYTES);
    run_until_stored(&mut mesh, 4, FILE_BYTES / 2);
    mesh.act(2, [Kill, LoseUnsynced, Start]);
    mesh.act(4, [Kill, Erase, Start]);
    mesh.run_for(300.0);
    assert!(has_arrived(&mesh, &ids[..2]));
    // Its lost disk may have delivered the file, for all that it knows.
    assert_eq!(mesh.outcomes(ids[2]), [Outcome::InDoubt]);
    let body = mesh.call(4, Request::ReadBody { id: ids[2], offset: 0, max_bytes: FILE_BYTES });
    assert!(matches!(body, Reply::Body(body) if body == noise(FILE_BYTES)));
    assert!(copies_sent(mesh, FILE_BYTES, [1])[0] < 1.25);
}

#[test]
fn it_outlasts_the_loss_of_its_issuer_or_of_its_second_disk() {
    for (lost, left) in [(1, 2), (2, 1)] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
        join(&mut mesh, &[(1, 2), (3, 4)]);
        let ids = send(&mut mesh, 3..=4, FILE_BYTES);
        mesh.run_for(36.0);
        mesh.act(lost, [Kill, Erase]);
        mesh.act(left, [Kill, LoseUnsynced, Start]);
        mesh.connect(left, 3);
        assert!(mesh.run_until(300.0, |mesh| has_arrived(mesh, &ids)), "it went with node {lost}");
    }
}

#[test]
fn it_gets_past_a_relay_that_is_too_small_to_keep_it() {
    let mut mesh = with_store(&[Post, Sensor, Sensor, Sensor], 2, 128 << 10);
    join(&mut mesh, &[(1, 2), (2, 3), (3, 4)]);
    let ids = send(&mut mesh, 3..=4, 1_500_000);
    assert!(mesh.run_until(120.0, |mesh| has_arrived(mesh, &ids)));
    assert!(copies_sent(mesh, 1_500_000, [1])[0] < 1.1);
}

#[test]
fn a_copy_that_is_kept_for_others_takes_no_room_from_a_nodes_own_messages() {
    let readings_accepted = |has_a_copy: bool| {
        let mut mesh = with_store(&[Post, Sensor, Sensor, Sensor], 3, 1_500_000);
        join(&mut mesh, &[(1, 2), (2, 3)]);
        send(&mut mesh, 3..=4, if has_a_copy { FILE_BYTES } else { 10 });
        mesh.run_for(90.0);
        assert_eq!(stored(&mut mesh, 3) > FILE_BYTES, has_a_copy);
        mesh.cut(2, 3);
        mesh.run_for(120.0);
        (0..).take_while(|_| mesh.send(3, 1, Class::Reading, &[7; 2000], 3600.0).is_ok()).count()
    };
    assert!(readings_accepted(true) + 1 >= readings_accepted(false));
}

#[test]
fn two_files_that_do_not_fit_together_come_one_after_the_other() {
    let mut mesh = with_store(&[Post, Sensor, Sensor], 2, 1_200_000);
    let ids = [FILE_BYTES, FILE_BYTES + 1].map(|len| send(&mut mesh, 2..=3, len)[0]);
    mesh.act(2, [StopApplication]);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    mesh.act(2, [StartApplication]);
    assert!(mesh.run_until(30.0, |mesh| has_arrived(mesh, &ids)));
}

#[test]
fn it_is_freed_when_it_is_cancelled_or_expires_also_by_a_node_that_was_away() {
    for is_cancelled in [true, false] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
        join(&mut mesh, &[(1, 2), (2, 3)]);
        let ids = send(&mut mesh, 3..=4, FILE_BYTES);
        mesh.run_for(90.0);
        assert!((1..=3).all(|node| stored(&mut mesh, node) > FILE_BYTES));
        mesh.act(3, [Kill]);
        if is_cancelled {
            mesh.call(1, Request::Cancel(ids[1]));
            mesh.run_for(100.0);
        }
        mesh.cut(1, 2);
        mesh.act(3, [Start]);
        mesh.run_for(if is_cancelled { 30.0 } else { 3700.0 });
        assert_eq!([1, 2, 3].map(|node| stored(&mut mesh, node)), [0; 3]);
    }
}

#[test]
fn casters_that_cannot_hear_each_other_do_not_saturate_a_node_between_them() {
    let mut workload = Harness::workload(&[[Post].as_slice(), &[Sensor; 13]].concat());
    workload.radios[0].rate_bps = 100_000;
    let mut mesh = Harness::of(workload, Options::default());
    join(&mut mesh, &[(1, 2), (2, 3), (2, 4), (2, 5)]);
    let ids = send(&mut mesh, 2..=14, FILE_BYTES);
    assert!(mesh.run_until(600.0, |mesh| has_arrived(mesh, &ids[..4])));
    (6..=14).for_each(|member| mesh.connect(3 + member % 3, member));
    assert!(mesh.run_until(600.0, |mesh| has_arrived(mesh, &ids)));
    let busiest_s = mesh.into_mesh().finish().unwrap().0.air.iter().map(|row| row.busy_s).fold(0.0, f64::max);
    assert!(busiest_s <= 9.0, "{busiest_s}");
}

#[test]
fn under_a_duty_cycle_it_leaves_a_relay_the_airtime_for_its_readings() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    let radio = &mut workload.radios[0];
    (radio.rate_bps, radio.mtu, radio.shared, radio.collisions, radio.duty_cycle) = (5500, 240, true, true, 0.1);
    let mut mesh = Harness::of(workload, Options::default());
    join(&mut mesh, &[(1, 2), (2, 3)]);
    mesh.run_for(600.0);
    let ids = send(&mut mesh, 2..=3, 100_000);
    while !has_arrived(&mesh, &ids) {
        assert!(mesh.mesh().now_s() < 4200.0);
        let reading = mesh.send(3, 1, Class::Reading, &[7; 100], 3600.0).unwrap();
        mesh.run_for(30.0);
        assert!(has_arrived(&mesh, &[reading]), "a reading is late at {} s", mesh.mesh().now_s());
    }
}

#[test]
#[should_panic(expected = "the post cannot tell")]
fn a_post_tells_a_member_that_lacks_room_from_one_that_has_yet_to_read() {
    let mut mesh = with_store(&[Post, Sensor, Sensor], 2, 128_000);
    join(&mut mesh, &[(1, 2), (1, 3)]);
    mesh.act(3, [StopApplication]);
    let ids = send(&mut mesh, 2..=3, FILE_BYTES);
    mesh.run_for(300.0);
    assert!(stored(&mut mesh, 3) >= FILE_BYTES);
    let [small, large] = [ids[0], ids[1]].map(|id| match mesh.call(1, Request::Trace(id)) {
        Reply::Trace(trace) => trace.waiting_for.unwrap(),
        other => panic!("a trace was answered with {other:?}"),
    });
    assert!(small.contains("room") && !large.contains("room"), "the post cannot tell: {small}; {large}");
}

#[test]
fn a_trace_gives_custody_to_no_node_that_lacks_the_file() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
    join(&mut mesh, &[(1, 2), (2, 3), (2, 4)]);
    mesh.run_for(30.0);
    let ids = send(&mut mesh, 3..=4, FILE_BYTES);
    while stored(&mut mesh, 2) < FILE_BYTES {
        let Reply::Trace(trace) = mesh.call(1, Request::Trace(ids[0])) else { panic!("there is no trace") };
        let reason = trace.waiting_for.unwrap_or_default();
        assert!(!reason.contains("has custody"), "it names a custodian: {reason}");
        assert_eq!((trace.state, trace.copies_on), (embermesh_api::status::State::Accepted, Vec::new()));
        mesh.run_for(0.01);
        assert!(mesh.mesh().now_s() < 300.0);
    }
}

#[test]
fn a_trace_names_the_neighbour_that_keeps_the_whole_file() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
    join(&mut mesh, &[(1, 2)]);
    let ids = send(&mut mesh, 3..=4, FILE_BYTES);
    mesh.run_for(120.0);
    let Reply::Trace(trace) = mesh.call(1, Request::Trace(ids[0])) else { panic!("there is no trace") };
    assert_eq!((trace.state, trace.copies_on), (embermesh_api::status::State::HandedOn, vec![NodeId(2)]));
}
