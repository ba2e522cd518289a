//! Several hubs hear the same sensors. Neither the hubs nor the sensors hear one another.

use super::*;

const SENSORS: usize = 10;
const TRUCKS: [usize; 2] = [SENSORS + 1, SENSORS + 2];

/// The sensors have had a post for a minute, and two trucks for most of another.
fn around_a_post(hops_of_trucks: u64) -> Mesh {
    let mut mesh = Mesh::star(SUB_GHZ, [Role::Post, Role::Sensor], SENSORS, 0.02);
    for truck in TRUCKS {
        mesh.add(Role::Truck, &[SUB_GHZ]);
        mesh.set_hops(truck, hops_of_trucks);
        (1..=SENSORS).for_each(|sensor| mesh.connect(truck, sensor, 70.0..FOREVER, 0.02));
    }
    mesh.run_until(60.0);
    (1..=SENSORS).for_each(|sensor| mesh.set_hops(sensor, 1));
    mesh.run_until(120.0);
    mesh
}

#[test]
fn urgent_backlogs_under_three_hubs_do_not_drown_one_another() {
    let mut mesh = around_a_post(2);
    let pairs = || [0].into_iter().chain(TRUCKS).flat_map(|hub| (1..=SENSORS).map(move |sensor| (hub, sensor)));
    let ways = || pairs().flat_map(|(hub, sensor)| [(hub, sensor), (sensor, hub)]);
    ways().for_each(|(from, to)| mesh.flood(from, to, Lane::Urgent));
    mesh.run_until(420.0);
    let bits = 8 * ways().map(|(from, to)| mesh.nodes[to].bytes_from(from, 120.0..420.0)).sum::<usize>();
    within("share of the rate", bits as f64 / 300.0 / SUB_GHZ.rate_bps as f64, 0.4..);
}

#[test]
fn a_posts_own_sensors_meet_the_carriers_that_come_and_their_readings_still_go_at_once() {
    for hops_of_trucks in [0, 1] {
        let mut mesh = around_a_post(hops_of_trucks);
        assert_eq!(TRUCKS.map(|truck| mesh.nodes[truck].met.len()), [SENSORS; 2]);
        for sensor in 1..=SENSORS {
            mesh.send(sensor, 0, Lane::Normal, 55, 1);
            mesh.run_until(mesh.seconds() + 3.0);
            assert_eq!(mesh.nodes[0].received.len(), sensor);
        }
    }
}
