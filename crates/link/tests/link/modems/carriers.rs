//! Drones that pass over sensors, and loads that cross a chain of them.

use super::*;

const ARRIVES_S: f64 = 100.0;

fn with_drones(drones: usize) -> Mesh {
    let mut mesh = Mesh::new(1);
    mesh.meets_few = false;
    (0..drones).for_each(|_| _ = mesh.add(Role::Drone, &[SUB_GHZ]));
    mesh
}

fn bytes_at(mesh: &Mesh, node: usize) -> f64 {
    mesh.nodes[node].received.iter().map(|one| one.bytes as f64).sum()
}

/// A drone comes to a new sensor every 7 s. Returns how long after that each had the drone's task, in order.
fn waits_of_tasks(has_backlog: bool, hops: Option<u64>) -> Vec<f64> {
    let mut mesh = with_drones(1);
    let arrival = |sensor: usize| ARRIVES_S + 7.13 * sensor as f64;
    for sensor in 1..=20 {
        mesh.add(Role::Sensor, &[SUB_GHZ]);
        mesh.connect(0, sensor, arrival(sensor)..arrival(sensor) + 70.0, 0.02);
        mesh.send(0, sensor, Lane::Urgent, 60, 1);
        has_backlog.then(|| mesh.flood(sensor, 0, Lane::Normal));
        hops.into_iter().for_each(|hops| mesh.set_hops(sensor, hops));
    }
    mesh.run_until(arrival(20) + 70.0);
    let wait = |sensor: usize| mesh.nodes[sensor].received.first().map_or(FOREVER, |one| one.at - arrival(sensor));
    let mut waits = Vec::from_iter((1..=20).map(wait));
    waits.sort_by(f64::total_cmp);
    waits
}

#[test]
fn a_contact_begins_within_a_second_whether_or_not_the_sensor_has_a_route() {
    for hops in [None, Some(3)] {
        let waits = waits_of_tasks(false, hops);
        within("the median", quantile(&waits, 0.5), ..1.0);
        within("the slowest", quantile(&waits, 1.0), ..2.5);
    }
}

#[test]
fn and_within_a_few_seconds_while_others_fill_the_channel() {
    let waits = waits_of_tasks(true, None);
    within("the median", quantile(&waits, 0.5), ..4.0);
    within("nine in ten", quantile(&waits, 0.9), ..6.0);
    within("the slowest", quantile(&waits, 1.0), ..30.0);
}

/// Sensors with 4 kB for each drone, which passes over all of them for a minute.
fn under_drones(drones: usize, sensors: usize) -> Mesh {
    let mut mesh = with_drones(drones);
    for _ in 0..sensors {
        let sensor = mesh.add(Role::Sensor, &[SUB_GHZ]);
        for drone in 0..drones {
            mesh.connect(drone, sensor, ARRIVES_S..ARRIVES_S + 60.0, 0.05);
            mesh.send(sensor, drone, Lane::Normal, 500, 8);
        }
    }
    mesh
}

#[test]
fn a_minute_over_a_hundred_sensors_fills_most_of_the_channel() {
    let mut mesh = under_drones(1, 100);
    mesh.run_until(ARRIVES_S + 70.0);
    within("the bytes", bytes_at(&mesh, 0), 140_000.0..);
    within("the busiest window", busiest_window_s(&mut mesh), ..9.0);
}

#[test]
fn two_drones_that_cannot_hear_each_other_take_turns() {
    let mut mesh = under_drones(2, 10);
    mesh.run_until(ARRIVES_S + 60.0);
    assert_eq!([0, 1].map(|drone| bytes_at(&mesh, drone)), [40_000.0; 2]);
}

/// Four sensors flood a drone that comes and stays, and one of them floods another. Those two also hear so many `idle` ones.
/// Returns the bytes between the two in 50 s of the pass and in 50 s after it, and the wait of an alert between them.
fn sideways_under_a_drone(idle: usize) -> [f64; 3] {
    let mut mesh = with_drones(1);
    for sensor in 1..=4 {
        mesh.add(Role::Sensor, &[SUB_GHZ]);
        mesh.connect(0, sensor, ARRIVES_S..FOREVER, 0.02);
        mesh.flood(sensor, 0, Lane::Normal);
    }
    for _ in 0..idle {
        let sensor = mesh.add(Role::Sensor, &[SUB_GHZ]);
        [1, 2].into_iter().for_each(|busy| mesh.connect(busy, sensor, 0.0..FOREVER, 0.02));
    }
    mesh.connect(1, 2, 0.0..FOREVER, 0.02);
    mesh.run_until(50.0);
    mesh.nodes[1].link.want(id(2), true);
    mesh.flood(1, 2, Lane::Normal);
    mesh.run_until(ARRIVES_S + 20.0);
    mesh.send(2, 1, Lane::Urgent, 100, 1);
    mesh.run_until(ARRIVES_S + 120.0);
    let sideways = |from: f64| mesh.nodes[2].bytes_from(1, ARRIVES_S + from..ARRIVES_S + from + 50.0) as f64;
    [sideways(10.0), sideways(70.0), mesh.nodes[1].waits(Lane::Urgent)[0]]
}

#[test]
fn a_dense_island_leaves_the_channel_to_a_passing_drone_and_not_to_one_that_stays() {
    let [during, after, alert_s] = sideways_under_a_drone(4);
    within("the bytes during the pass", during, ..2000.0);
    within("the bytes after it", after, 20_000.0..);
    within("the alert", alert_s, ..10.0);
}

#[test]
fn a_sparse_one_keeps_its_lanes_open() {
    let [during, _, alert_s] = sideways_under_a_drone(0);
    within("the bytes during the pass", during, 20_000.0..);
    within("the alert", alert_s, ..10.0);
}

/// The bytes a second at which a drone's load reaches a post, over so many sensors.
fn rate_over(sensors: usize) -> f64 {
    let mut mesh = with_drones(1);
    for node in 1..=sensors + 1 {
        mesh.add(if node > sensors { Role::Post } else { Role::Sensor }, &[SUB_GHZ]);
        mesh.connect(node - 1, node, 0.0..FOREVER, 0.02);
        mesh.set_hops(node, (sensors + 1 - node) as u64);
        mesh.nodes[node].relays.extend((node <= sensors).then_some((node - 1, node + 1)));
    }
    mesh.run_until(150.0);
    (1..=sensors).for_each(|node| mesh.nodes[node].link.want(id(node + 1), true));
    mesh.run_until(200.0);
    mesh.send(0, 1, Lane::Normal, 500, 100);
    mesh.run_until(500.0);
    assert_eq!(bytes_at(&mesh, sensors + 1), 50_000.0);
    50_000.0 / mesh.nodes[sensors + 1].waits(Lane::Normal)[99]
}

#[test]
fn a_drones_load_crosses_sensors_to_a_post() {
    within("over one sensor", rate_over(1), 900.0..);
    within("over four", rate_over(4), 450.0..);
}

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

#[test]
fn a_carrier_that_has_left_a_long_queue_is_given_up_before_its_turns_were_due() {
    let mut mesh = with_drones(0);
    let drone = mesh.add(Role::Drone, &[LORA]);
    for _ in 0..120 {
        let sensor = mesh.add(Role::Sensor, &[LORA]);
        mesh.connect(drone, sensor, 0.0..900.0, 0.05);
        mesh.flood(sensor, drone, Lane::Normal);
    }
    let meeting = |mesh: &Mesh| mesh.nodes[1..].iter().filter(|sensor| !sensor.met.is_empty()).count();
    mesh.run_until(900.0);
    assert!(meeting(&mesh) >= 10);
    mesh.run_until(1050.0);
    assert_eq!(meeting(&mesh), 0);
}

#[test]
fn a_drones_task_goes_soon_after_a_jam() {
    let late = (0..20).map(|step| {
        let (mut mesh, ends) = (with_drones(1), ARRIVES_S + 2.0 + 0.07 * f64::from(step));
        let sensor = mesh.add(Role::Sensor, &[SUB_GHZ]);
        mesh.connect(0, sensor, 0.0..ARRIVES_S, 0.0);
        mesh.connect(0, sensor, ends..FOREVER, 0.0);
        mesh.run_until(ARRIVES_S);
        mesh.send(0, sensor, Lane::Urgent, 180, 1);
        mesh.run_until(ends + 30.0);
        mesh.nodes[sensor].received[0].at - ends
    });
    within("the mean wait after it", late.sum::<f64>() / 20.0, ..0.3);
}
