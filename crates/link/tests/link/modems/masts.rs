//! Trucks that stand, and links that pass only short datagrams.

use embermesh_radio::Contact;

use super::*;

const CUT_S: f64 = 200.0;

/// A truck that has come at `came_s`, and a sensor. Their link is cut for `cut_s`, just as each has something for the other.
/// If the channel `is_busy`, another sensor that both hear keeps it so.
fn under_a_truck(came_s: f64, cut_s: f64, is_busy: bool) -> Mesh {
    let mut mesh = Mesh::new(1);
    mesh.meets_few = false;
    let [truck, sensor, busy] = [Role::Truck, Role::Sensor, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.connect(truck, sensor, came_s..CUT_S, 0.0);
    mesh.connect(truck, sensor, CUT_S + cut_s..FOREVER, 0.0);
    mesh.connect(truck, busy, came_s..FOREVER, 0.0);
    mesh.connect(sensor, busy, 0.0..FOREVER, 0.0);
    is_busy.then(|| mesh.flood(busy, truck, Lane::Normal));
    mesh.run_until(CUT_S);
    assert!(are_met(&mesh) == [true; 2]);
    mesh.send(sensor, truck, Lane::Normal, READING_BYTES, 1);
    mesh.send(truck, sensor, Lane::Urgent, READING_BYTES, 1);
    mesh
}

fn are_met(mesh: &Mesh) -> [bool; 2] {
    [mesh.nodes[0].met.contains(&1), mesh.nodes[1].met.contains(&0)]
}

/// How long after the cut each end has given the other up.
fn partings_s(mut mesh: Mesh) -> [f64; 2] {
    let mut partings_s = [FOREVER; 2];
    for second in (1..120).map(f64::from) {
        mesh.run_until(CUT_S + second);
        let ends = partings_s.iter_mut().zip(are_met(&mesh));
        ends.filter(|(_, is_met)| !is_met).for_each(|(at, _)| *at = second.min(*at));
    }
    partings_s
}

#[test]
fn a_meeting_with_a_truck_that_stands_outlasts_half_a_minute_of_silence_on_a_busy_channel() {
    for came_s in [0.0, 100.0] {
        assert_eq!(partings_s(under_a_truck(came_s, 30.0, true)), [FOREVER; 2], "it came at {came_s} s");
    }
}

#[test]
fn a_truck_that_drives_off_is_given_up_in_seconds_unless_it_had_stood_on_a_busy_channel() {
    for (came_s, is_busy, within_s) in [(0.0, false, 10.0), (170.0, true, 30.0), (0.0, true, 70.0)] {
        let partings_s = partings_s(under_a_truck(came_s, FOREVER, is_busy));
        assert!(partings_s.iter().all(|&at| at <= within_s), "{partings_s:?} after {came_s} s, busy: {is_busy}");
    }
}

#[test]
#[should_panic(expected = "it is given up late")]
fn a_truck_that_drives_off_from_a_busy_channel_is_given_up_in_time_for_another_way() {
    assert!(partings_s(under_a_truck(0.0, FOREVER, true)).iter().all(|&at| at < 30.0), "it is given up late");
}

/// The joins that a sensor sends in an hour, if it hears a truck that does not hear it.
fn sent_beside_a_deaf_truck(hops: Option<u64>) -> usize {
    let mut mesh = Mesh::new(1);
    mesh.meets_few = false;
    let [truck, sensor] = [Role::Truck, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(truck, sensor, 0, 0.0..FOREVER, 0.0) });
    mesh.need_only_a_route(sensor);
    hops.into_iter().for_each(|hops| mesh.set_hops(sensor, hops));
    mesh.tape = Some(Vec::new());
    mesh.run_until(3600.0);
    mesh.tape.unwrap().iter().filter(|datagram| datagram.bytes[0] == embermesh_hop::wire::JOIN).count()
}

#[test]
fn a_sensor_that_has_a_route_soon_leaves_alone_a_truck_that_it_cannot_join() {
    let [with_a_route, with_none] = [Some(3), None].map(sent_beside_a_deaf_truck);
    assert!(3 * with_a_route < 2 * with_none, "{with_a_route} joins, against {with_none}");
}
