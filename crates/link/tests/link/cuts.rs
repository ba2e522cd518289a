//! Meetings outlast short cuts, and end soon after long ones, restarts and pauses.

use embermesh_bundle::Role;
use embermesh_link::Lane;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::*;

/// Up for 2 to 5 s, then cut for 0.5 to 2 s. Returns when each cut ends.
fn flap(mesh: &mut Mesh, a: usize, b: usize, until: f64, loss: f64) -> Vec<f64> {
    let mut dice = ChaCha8Rng::seed_from_u64(a as u64);
    let mut starts = vec![0.0];
    while let Some(&start) = starts.last().filter(|start| **start < until) {
        let end = start + dice.random_range(2.0..5.0);
        mesh.connect(a, b, start..end, loss);
        starts.push(end + dice.random_range(0.5..2.0));
    }
    starts[1..starts.len() - 1].to_vec()
}

fn apart(roles: [Role; 2]) -> Mesh {
    let mut mesh = Mesh::new(1);
    roles.into_iter().for_each(|role| _ = mesh.add(role, &[FIELD]));
    mesh
}

#[test]
fn a_backlog_resumes_within_a_tenth_of_a_second_of_a_cut() {
    let mut mesh = apart([Role::Truck; 2]);
    let ends = flap(&mut mesh, 0, 1, 300.0, 0.0);
    mesh.flood(0, 1, Lane::Normal);
    mesh.run_until(300.0);
    let received = &mesh.nodes[1].received;
    let pause = |end: &f64| Some(received.iter().find(|one| one.at > *end)?.at - end);
    within("longest pause", ends.iter().filter_map(pause).fold(0.0, f64::max), ..0.11);
    within("bytes for each one", mesh.sent_bytes as f64 / (315 * received.len()) as f64, ..1.07);
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty()));
}

fn files_across_four_flapping_hops() -> Mesh {
    let mut mesh = Mesh::new(1);
    (0..5).for_each(|_| _ = mesh.add(Role::Truck, &[FIELD]));
    (0..4).for_each(|node| _ = flap(&mut mesh, node, node + 1, 400.0, 0.02));
    (1..4).for_each(|node| _ = mesh.nodes[node].relays.insert(node - 1, node + 1));
    mesh.send(0, 1, Lane::Normal, 2000, 6000);
    mesh.run_until(380.0);
    assert_eq!(mesh.nodes[4].received.len(), 6000);
    mesh
}

/// Each relay needs 192 s to hear and send the bytes alone, and perfect scheduling would take about 265 s.
#[test]
fn files_cross_four_flapping_hops_near_the_limit() {
    within("last delivery", files_across_four_flapping_hops().nodes[4].received[5999].at, ..270.0);
}

#[test]
fn files_cross_four_flapping_hops_with_little_waste() {
    let mut mesh = files_across_four_flapping_hops();
    within("bytes for each one on each hop", mesh.sent_bytes as f64 / 48e6, ..1.12);
    assert!(mesh.usage().iter().all(|window| window.busy.as_secs_f64() < 9.0 && window.dropped == 0));
}

#[test]
fn an_idle_meeting_outlasts_flapping() {
    for roles in [[Role::Truck, Role::Sensor], [Role::Sensor; 2], [Role::Post, Role::Drone]] {
        for watched in [false, true] {
            let mut mesh = apart(roles);
            flap(&mut mesh, 0, 1, 1000.0, 0.02);
            mesh.run_until(10.0);
            mesh.nodes[0].link.watch(id(1), watched);
            mesh.run_until(990.0);
            assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1 && node.downs.is_empty()), "{roles:?}");
        }
    }
}

#[test]
fn unanswered_traffic_ends_a_meeting_in_about_three_seconds() {
    let mut mesh = apart([Role::Sensor; 2]);
    mesh.connect(0, 1, 0.0..20.0, 0.0);
    mesh.run_until(20.0);
    let before = mesh.sent_bytes;
    mesh.send(0, 1, Lane::Normal, 100, 1);
    mesh.run_until(23.5);
    within("seconds", mesh.nodes[0].downs[0].0 - 20.0, 2.5..3.5);
    within("bytes", (mesh.sent_bytes - before) as f64, ..400.0);
}

/// Node 0 sends to node 1 from 20 s, when their contact ends, and hears a third node until `third_until`.
fn sending_into_a_cut(third_until: f64) -> Mesh {
    let mut mesh = apart([Role::Drone, Role::Sensor]);
    let third = mesh.add(Role::Sensor, &[FIELD]);
    mesh.connect(0, 1, 0.0..20.0, 0.0);
    mesh.connect(0, third, 0.0..third_until, 0.0);
    mesh.run_until(19.0);
    mesh.flood(third, 0, Lane::Normal);
    mesh.run_until(20.0);
    mesh.send(0, 1, Lane::Urgent, 100, 1);
    mesh.run_until(22.0);
    mesh
}

#[test]
fn a_stall_is_reported_once_within_a_second_unless_nobody_at_all_is_heard() {
    let mesh = sending_into_a_cut(FOREVER);
    assert_eq!((mesh.nodes[0].stalls.len(), mesh.nodes[0].downs.len()), (1, 0));
    within("seconds", mesh.nodes[0].stalls[0] - 20.0, 0.4..1.0);
    assert!(sending_into_a_cut(20.0).nodes[0].stalls.is_empty());
}

#[test]
fn loss_is_not_taken_for_a_stall() {
    for loss in [0.02, 0.3] {
        let mut mesh = Mesh::star(FIELD, [Role::Truck; 2], 4, loss);
        for second in 10..300 {
            mesh.run_until(second.into());
            (1..=4).for_each(|other| mesh.send(0, other, Lane::Urgent, 100, 1));
        }
        within(&format!("stalls in 1,160 records at {loss}"), mesh.nodes[0].stalls.len() as f64, ..=10.0 * loss);
    }
}

#[test]
fn an_abandoned_meeting_starts_again_when_the_cut_ends() {
    let mut mesh = sending_into_a_cut(FOREVER);
    mesh.nodes[0].link.abandon(id(1));
    mesh.serve(0);
    mesh.connect(0, 1, 22.0..FOREVER, 0.0);
    mesh.run_until(26.0);
    assert!(mesh.nodes[0].met.contains(&1) && mesh.nodes[1].met.contains(&0));
    assert_eq!((mesh.nodes[0].downs.len(), mesh.nodes[1].downs.len()), (1, 1));
}

#[test]
fn silence_ends_a_meeting() {
    for (roles, watched, longest) in [
        ([Role::Sensor, Role::Drone], false, 4.1),
        ([Role::Drone, Role::Sensor], false, 11.0),
        ([Role::Sensor, Role::Sensor], false, 16.5),
        ([Role::Sensor, Role::Sensor], true, 7.8),
    ] {
        let delay = |end: f64| {
            let mut mesh = apart(roles);
            mesh.connect(0, 1, 0.0..end, 0.0);
            mesh.run_until(20.0);
            mesh.nodes[0].link.watch(id(1), watched);
            mesh.run_until(60.0);
            mesh.nodes[0].downs[0].0 - end
        };
        let worst = (0..50).map(|tenths| delay(30.0 + f64::from(tenths) / 10.0)).fold(0.0, f64::max);
        within(&format!("{roles:?}, watched {watched}"), worst, 2.0..longest);
    }
}

#[test]
fn a_peer_that_is_waited_on_is_found_to_have_stalled_within_two_seconds_though_nothing_is_sent() {
    let stalls = |is_waited_on: bool| {
        let mut mesh = apart([Role::Drone, Role::Sensor]);
        let third = mesh.add(Role::Sensor, &[FIELD]);
        mesh.connect(0, 1, 0.0..23.0, 0.0);
        mesh.connect(0, third, 0.0..FOREVER, 0.0);
        mesh.run_until(20.0);
        mesh.flood(third, 0, Lane::Normal);
        if is_waited_on {
            mesh.nodes[0].link.wait_on(id(1), at(20.0));
        }
        mesh.run_until(25.0);
        mesh.nodes[0].stalls.clone()
    };
    assert!(stalls(false).is_empty());
    within("seconds", stalls(true)[0] - 23.0, 0.0..2.0);
}

#[test]
fn meeting_again_needs_no_handshake() {
    let mut mesh = apart([Role::Drone, Role::Sensor]);
    mesh.connect(0, 1, 0.0..10.0, 0.0);
    mesh.connect(0, 1, 1000.0..FOREVER, 0.0);
    mesh.run_until(1000.0);
    mesh.tape = Some(Vec::new());
    mesh.run_until(1002.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 2));
    let unicast = mesh.tape.unwrap().into_iter().filter(|datagram| datagram.to.is_some());
    within("bytes", unicast.map(|datagram| datagram.bytes.len()).sum::<usize>() as f64, ..120.0);
}

#[test]
fn a_meeting_that_ended_at_one_end_ends_at_the_other() {
    let mut mesh = apart([Role::Sensor; 2]);
    mesh.connect(0, 1, 0.0..20.0, 0.0);
    mesh.connect(0, 1, 24.0..FOREVER, 0.0);
    mesh.run_until(20.0);
    mesh.send(0, 1, Lane::Normal, 100, 1);
    mesh.run_until(24.0);
    assert_eq!((mesh.nodes[0].downs.len(), mesh.nodes[1].downs.len()), (1, 0));
    mesh.send(1, 0, Lane::Normal, 100, 1);
    mesh.run_until(24.2);
    assert!(mesh.nodes.iter().all(|node| node.downs.len() == 1 && node.ups.len() == 2 && node.received.is_empty()));
}

#[test]
fn a_restart_is_noticed_at_once() {
    let mut mesh = Mesh::star(FIELD, [Role::Sensor; 2], 1, 0.0);
    mesh.flood(0, 1, Lane::Normal);
    mesh.run_until(20.0);
    mesh.restart(1);
    mesh.run_until(20.3);
    assert_eq!((mesh.nodes[0].downs.len(), mesh.nodes[0].ups.len()), (1, 2));
    assert!(mesh.nodes[1].bytes_from(0, 20.0..21.0) > 0);
}

/// An answer waits out the pause in its socket, and must not pass for a long round trip.
#[test]
fn a_node_that_wakes_from_a_pause_soon_gives_up_a_peer_that_has_left() {
    let mut mesh = apart([Role::Truck; 2]);
    mesh.connect(0, 1, 0.0..15.0, 0.0);
    mesh.run_until(10.0);
    mesh.send(0, 1, Lane::Normal, 300, 1);
    mesh.pause(0);
    mesh.run_until(30.0);
    mesh.resume(0);
    mesh.send(0, 1, Lane::Normal, 300, 1);
    mesh.run_until(90.0);
    within("the end of the meeting", mesh.nodes[0].downs[0].0, 30.0..35.0);
}

#[test]
fn a_paused_node_recovers() {
    for (pause, meetings) in [(1.5, 1), (20.0, 2), (5000.0, 2)] {
        let mut mesh = Mesh::star(FIELD, [Role::Truck, Role::Sensor], 1, 0.0);
        mesh.flood(0, 1, Lane::Normal);
        mesh.flood(1, 0, Lane::Normal);
        mesh.run_until(10.0);
        mesh.pause(1);
        mesh.run_until(10.0 + pause);
        mesh.resume(1);
        mesh.run_until(12.0 + pause);
        for (node, other) in [(0, 1), (1, 0)] {
            assert_eq!(mesh.nodes[node].ups.len(), meetings);
            assert!(mesh.nodes[node].bytes_from(other, 11.0 + pause..FOREVER) > 30_000);
        }
    }
}

#[test]
fn a_socket_full_of_old_datagrams_does_not_silence_a_node_for_long() {
    let mut mesh = Mesh::pair(FIELD, 0.0);
    mesh.run_until(10.0);
    let [from, to] = [0, 1].map(|node| mesh.nodes[node].radios[0]);
    (0..5000).for_each(|_| mesh.inject(from, to, &mut [0xff; 1200]));
    mesh.send(1, 0, Lane::Urgent, 100, 1);
    mesh.run_until(11.1);
    assert_eq!(mesh.nodes[0].received.len(), 1);
}
