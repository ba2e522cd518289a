//! Copies as logs that takers pull. `EMBERMESH_COPYING=logs` plays the other scripted meshes in that way too.

use embermesh_api::Outcome;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_node::{Copying, Tuning};
use embermesh_workload::{Radio, Workload};

use crate::*;

const POST: u32 = 1;
const DRONE: u32 = 2;
const OTHER_DRONE: u32 = 3;
const ISLAND: [u32; 4] = [4, 5, 6, 7];
const LONE: u32 = 8;

pub fn options() -> Options {
    Options { tuning: Tuning { copying: Copying::Logs, ..Tuning::default() }, ..Options::default() }
}

fn with_logs(workload: Workload) -> Harness {
    Harness::packing(workload, Options { counts_kinds: true, ..options() })
}

fn ground_on_modems() -> Harness {
    ground(Radio { shared: true, collisions: true, overhead_us: 2000.0, ..Radio::ideal("field", 50_000, 20.0, 240) })
}

fn ground(radio: Radio) -> Harness {
    let mut workload = Harness::workload(&[Post, Drone, Drone, Sensor, Sensor, Sensor, Sensor, Sensor]);
    workload.radios = vec![radio];
    let mut mesh = with_logs(workload);
    ISLAND.windows(2).for_each(|pair| mesh.connect(pair[0], pair[1]));
    mesh.run_for(120.0);
    mesh
}

fn weather(mesh: &mut Harness, from: u32, minutes: std::ops::Range<u32>) -> Vec<MessageId> {
    let text = "wind from the ridge, smoke in the valley to the north, and the road is open as far as the second ford";
    let body = |minute| format!(r#"{{"station":"em-{from:04}","minute":{minute},"remarks":"{text}"}}"#);
    minutes.map(|minute| mesh.send(from, POST, Class::Reading, body(minute).as_bytes(), DAY_S).unwrap()).collect()
}

fn bytes_of(mesh: &mut Harness, kind: &str) -> i64 {
    mesh.mesh().spending().bytes_by_kind().into_iter().filter(|(name, _)| name.contains(kind)).map(|it| it.1).sum()
}

#[test]
fn a_pass_that_touches_one_end_of_a_cut_island_collects_what_it_had_pooled() {
    let mut mesh = ground_on_modems();
    let ids = weather(&mut mesh, ISLAND[3], 0..10);
    mesh.run_for(300.0);
    mesh.cut(ISLAND[0], ISLAND[1]);
    mesh.meet(DRONE, ISLAND[0], 15.0);
    mesh.meet(DRONE, POST, 15.0);
    assert_eq!(mesh.delivered(POST), ids);
}

#[test]
fn a_load_crosses_sensors_to_another_carrier_on_fast_radios() {
    let mut mesh = ground(Radio::ideal("field", 1_000_000, 5.0, 1200));
    let ids = weather(&mut mesh, LONE, 0..50);
    mesh.meet(DRONE, LONE, 30.0);
    mesh.connect(OTHER_DRONE, ISLAND[3]);
    mesh.meet(DRONE, ISLAND[0], 60.0);
    assert!(ids.iter().all(|&id| mesh.holds(OTHER_DRONE, id)));
}

#[test]
fn a_task_waits_on_an_island_for_another_carrier_and_a_bulletin_clears_it_away() {
    let mut mesh = ground_on_modems();
    let id = mesh.task(POST, LONE, DAY_S);
    for (carrier, host) in [(DRONE, POST), (DRONE, ISLAND[0]), (OTHER_DRONE, ISLAND[3]), (OTHER_DRONE, LONE)] {
        mesh.meet(carrier, host, 30.0);
        mesh.run_for(120.0);
    }
    assert_eq!(mesh.delivered(LONE), [id]);
    mesh.meet(OTHER_DRONE, POST, 30.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
    // For so few copies, a new bulletin is worth a modem's air only every 20 minutes.
    mesh.run_for(1200.0);
    mesh.meet(DRONE, POST, 30.0);
    mesh.meet(DRONE, ISLAND[0], 60.0);
    assert!(!ISLAND.into_iter().chain([DRONE]).any(|node| mesh.holds(node, id)));
}

#[test]
fn a_pattern_crosses_to_a_carrier_once_and_not_at_each_meeting() {
    let mut mesh = ground_on_modems();
    weather(&mut mesh, LONE, 0..60);
    mesh.meet(DRONE, LONE, 30.0);
    mesh.run_for(3600.0);
    assert!(mesh.status(DRONE).neighbours.is_empty(), "the meeting has lasted, so this tests nothing");
    let (before, id) = (bytes_of(&mut mesh, "Run"), weather(&mut mesh, LONE, 60..61)[0]);
    mesh.meet(DRONE, LONE, 6.0);
    assert!(mesh.holds(DRONE, id));
    let bytes = bytes_of(&mut mesh, "Run") - before;
    assert!(bytes < 100, "{bytes}");
}

#[test]
fn a_sensor_keeps_no_more_for_the_fleet_being_larger() {
    let (sensor, devices) = (3, 4..604);
    let mut mesh = with_logs(Harness::workload(&[[Post, Drone].as_slice(), &[Sensor; 601]].concat()));
    devices.clone().for_each(|device| _ = mesh.task(POST, device, DAY_S));
    mesh.meet(POST, DRONE, 30.0);
    mesh.meet(DRONE, sensor, 30.0);
    assert_eq!([DRONE, sensor].map(|node| mesh.holdings(node).len()), [devices.len(), 512]);
}
