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
        let frames = mesh.tape.iter().flatten().filter(|datagram| datagram.from.0 == 0 && datagram.bytes[0] >= 0x40);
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
