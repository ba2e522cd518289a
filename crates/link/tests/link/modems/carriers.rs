//! A carrier's meetings begin and end promptly, however busy the channel is.

use embermesh_link::Lane;

use super::*;

/// How many of the sensors beneath it a drone has met, 15 s after it came. They have another way to a post.
fn met_in_a_pass(sensors: usize) -> usize {
    let mut mesh = Mesh::new(1);
    mesh.meets_few = false;
    let drone = mesh.add(Role::Drone, &[SUB_GHZ]);
    for _ in 0..sensors {
        let sensor = mesh.add(Role::Sensor, &[SUB_GHZ]);
        mesh.connect(drone, sensor, 100.0 + 3.0 * sensor as f64..FOREVER, 0.05);
        mesh.set_hops(sensor, 3);
    }
    mesh.run_until(115.0 + 3.0 * sensors as f64);
    mesh.nodes[drone].met.len()
}

#[test]
fn a_carrier_meets_a_score_of_sensors_as_it_comes_to_them_but_not_a_whole_crowd() {
    assert_eq!(met_in_a_pass(20), 20);
    assert!(met_in_a_pass(100) < 60);
}

#[test]
fn a_carrier_that_has_left_a_lossy_link_is_given_up_in_seconds() {
    for seed in 0..10 {
        let mut mesh = Mesh::new(seed);
        let [drone, sensor] = [Role::Drone, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
        mesh.connect(drone, sensor, 0.0..100.0, 0.3);
        mesh.run_until(60.0);
        mesh.send(sensor, drone, Lane::Normal, 200, 2000);
        mesh.run_until(106.5);
        assert!(mesh.nodes[sensor].met.is_empty(), "seed {seed}");
    }
}
