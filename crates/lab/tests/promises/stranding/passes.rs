//! A carrier's pass over an island on a narrow radio, which has time for little more than one copy of each reading.

use std::ops::RangeInclusive;

use embermesh_bundle::{Class, MessageId, Role};
use embermesh_lab::sim::{Harness, Options};
use embermesh_workload::Radio;

const DRONES: [u32; 2] = [2, 3];
const CHAIN: RangeInclusive<u32> = WEST..=EAST;
const WEST: u32 = 4;
const EAST: u32 = 9;

fn readings(mesh: &mut Harness, each: usize) -> Vec<MessageId> {
    let mut sent = Vec::new();
    for _ in 0..each {
        sent.extend(CHAIN.map(|sensor| mesh.send(sensor, 1, Class::Reading, &[7; 100], 86_400.0).unwrap()));
        mesh.run_for(5.0);
    }
    mesh.run_for(30.0);
    sent
}

fn pass(mesh: &mut Harness, drone: u32, sensor: u32, for_s: f64) {
    mesh.connect(drone, sensor);
    mesh.run_for(for_s);
    mesh.cut(drone, sensor);
    mesh.run_for(60.0);
}

fn aboard(mesh: &Harness, drone: u32, sent: &[MessageId]) -> usize {
    let holdings = mesh.holdings(drone);
    sent.iter().filter(|id| holdings.iter().any(|one| one.flow == id.flow && one.held.contains(id.seq))).count()
}

/// The first drone has taken a backlog from the west end, and no receipt has come.
fn after_one_pass() -> (Harness, Vec<MessageId>) {
    let roles = [vec![Role::Post, Role::Drone, Role::Drone], vec![Role::Sensor; CHAIN.count()]].concat();
    let mut workload = Harness::workload(&roles);
    let ideal = Radio::ideal("field", 50_000, 20.0, 240);
    workload.radios[0] = Radio { shared: true, collisions: true, overhead_us: 2000.0, ..ideal };
    let mut mesh = Harness::of(workload, Options::default());
    (WEST..EAST).for_each(|sensor| mesh.connect(sensor, sensor + 1));
    mesh.run_for(120.0);
    let old = readings(&mut mesh, 40);
    pass(&mut mesh, DRONES[0], WEST, 120.0);
    assert_eq!(aboard(&mesh, DRONES[0], &old), old.len());
    (mesh, old)
}

#[test]
fn a_short_pass_takes_the_readings_that_no_carrier_has_had() {
    let (mut mesh, _) = after_one_pass();
    let new = readings(&mut mesh, 8);
    pass(&mut mesh, DRONES[1], EAST, 20.0);
    assert_eq!(aboard(&mesh, DRONES[1], &new), new.len());
}

#[test]
fn a_long_pass_at_the_far_end_takes_further_copies_too() {
    let (mut mesh, old) = after_one_pass();
    pass(&mut mesh, DRONES[1], EAST, 180.0);
    assert_eq!(aboard(&mesh, DRONES[1], &old), old.len());
}
