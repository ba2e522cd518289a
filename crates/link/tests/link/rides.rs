//! Records that wait for a ride, on both kinds of radio.

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::Profile;

use crate::mesh::*;

fn star(profile: Profile, sensors: usize) -> Mesh {
    let mut mesh = Mesh::star(profile, [Role::Post, Role::Sensor], sensors, 0.0);
    mesh.run_until(100.0);
    mesh
}

#[test]
fn a_patient_record_goes_when_its_time_is_up() {
    for profile in [FIELD, SUB_GHZ] {
        let mut mesh = star(profile, 1);
        mesh.send_within(0, 1, 20, 20.0);
        mesh.send_within(0, 1, 20, 10.0);
        mesh.run_until(130.0);
        assert_eq!(mesh.nodes[1].received.len(), 2);
        mesh.nodes[1].received.iter().for_each(|record| within("wait", record.wait, 10.0..10.2));
    }
}

#[test]
fn a_patient_record_rides_with_another_or_with_an_acknowledgement() {
    for (profile, sender) in [(FIELD, 0), (FIELD, 1), (SUB_GHZ, 0), (SUB_GHZ, 1)] {
        let mut mesh = star(profile, 1);
        mesh.tape = Some(Vec::new());
        mesh.send_within(0, 1, 20, 20.0);
        mesh.run_until(105.0);
        mesh.send(sender, 1 - sender, Lane::Urgent, 50, 1);
        mesh.run_until(130.0);
        within("wait", mesh.nodes[1].waits(Lane::Normal)[0], 5.0..5.2);
        let frames = mesh.tape.iter().flatten().filter(|datagram| datagram.from.0 == 0 && datagram.is_of_a_meeting());
        assert_eq!(frames.count(), 1);
    }
}

#[test]
fn the_free_air_falls_under_a_backlog() {
    for profile in [SLOW, SUB_GHZ] {
        let mut mesh = star(profile, 1);
        let idle = mesh.nodes[1].link.air_to(id(0), mesh.now).unwrap();
        assert_eq!(idle.is_modem, profile.collisions);
        within("frame", idle.frame.div_duration_f64(profile.airtime(240)), 0.95..1.05);
        within("free when idle", idle.free.into(), 0.95..);
        mesh.flood(1, 0, Lane::Normal);
        mesh.run_until(130.0);
        within("free under a backlog", mesh.nodes[1].link.air(0, mesh.now).free.into(), ..0.3);
    }
}

/// Node 0 is a hub with 30 sensors, the first two of which fill its radio if it `is_busy`.
fn throng(hub: Role, is_busy: bool) -> Mesh {
    let mut mesh = Mesh::star(FIELD, [hub, Role::Sensor], 30, 0.0);
    mesh.run_until(100.0);
    (1..=2).filter(|_| is_busy).for_each(|sensor| mesh.flood(sensor, 0, Lane::Normal));
    mesh.run_until(110.0);
    mesh
}

#[test]
fn only_a_busy_radio_among_carriers_keeps_a_record_waiting_for_a_ride() {
    for (hub, is_busy, wait) in
        [(Role::Drone, true, 2.0..2.2), (Role::Drone, false, 0.0..0.2), (Role::Post, true, 0.0..0.2)]
    {
        let mut mesh = throng(hub, is_busy);
        mesh.send_thriftily(0, 9, 20, 2.0);
        mesh.run_until(115.0);
        within("wait", mesh.nodes[9].received[0].wait, wait);
    }
}

/// When node `from` sent its datagrams that begin with such a byte.
fn taped(mesh: &Mesh, from: u32, first: impl Fn(u8) -> bool) -> Vec<f64> {
    mesh.tape.iter().flatten().filter(|one| one.from.0 == from && first(one.bytes[0])).map(|one| one.at).collect()
}

/// A calm crowd of drones, whose first two expect queues if they `are_warned`.
fn calm_swarm(are_warned: bool) -> Mesh {
    let mut mesh = Mesh::star(FIELD, [Role::Drone; 2], 12, 0.0);
    mesh.run_until(200.0);
    let now = mesh.now;
    mesh.nodes[..2].iter_mut().filter(|_| are_warned).for_each(|node| node.link.expect_queues(now));
    mesh.tape = Some(Vec::new());
    mesh
}

#[test]
fn a_radio_that_expects_queues_is_contested_for_a_minute() {
    let mut mesh = calm_swarm(true);
    mesh.send_thriftily(0, 1, 20, 2.0);
    mesh.run_until(261.0);
    mesh.send_thriftily(0, 1, 20, 2.0);
    mesh.run_until(270.0);
    within("wait", mesh.nodes[1].received[0].wait, 2.0..2.2);
    within("wait a minute later", mesh.nodes[1].received[1].wait, ..0.2);
}

#[test]
fn among_busy_carriers_an_acknowledgement_waits_a_second_and_draws_no_probe() {
    let mut mesh = calm_swarm(true);
    mesh.send(0, 1, Lane::Normal, 20, 1);
    mesh.run_until(205.0);
    let [sent, acknowledged] = [0, 1].map(|node| taped(&mesh, node, |first| first >= 0x40));
    assert_eq!((sent.len(), acknowledged.len()), (1, 1));
    within("delay", acknowledged[0] - sent[0], 0.9..1.1);
}

#[test]
fn a_hub_that_knows_its_rate_sends_few_marks_as_a_fast_crowd_comes_by() {
    const MARK: u8 = 0x0b;
    let mut mesh = calm_swarm(false);
    mesh.flood(0, 1, Lane::Normal);
    for second in 205..225 {
        let passer = mesh.add(Role::Drone, &[FIELD]);
        mesh.connect(0, passer, f64::from(second)..FOREVER, 0.0);
    }
    mesh.run_until(230.0);
    within("marks", taped(&mesh, 0, |first| first == MARK).len() as f64, 20.0..80.0);
}
