//! A carrier's pass over modems is short, so it is spent on what no other carrier has.

use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_workload::Radio;

use crate::*;

const POST: u32 = 1;
const DRONE: u32 = 2;
const OTHER_DRONE: u32 = 3;
/// Two lone sensors, and a chain that begins at the post.
const FAR: u32 = 4;
const NEAR: u32 = 5;
const CHAIN: [u32; 4] = [6, 7, 8, 9];

fn modem() -> Radio {
    Radio { shared: true, collisions: true, overhead_us: 2000.0, ..Radio::ideal("field", 50_000, 20.0, 240) }
}

fn ground() -> Harness {
    let mut workload = Harness::workload(&[Post, Drone, Drone, Sensor, Sensor, Sensor, Sensor, Sensor, Sensor]);
    workload.radios = vec![modem()];
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect(POST, CHAIN[0]);
    CHAIN.windows(2).for_each(|pair| mesh.connect(pair[0], pair[1]));
    mesh.run_for(120.0);
    mesh
}

/// It has come straight from the post.
fn drone_with_a_load(count: usize) -> (Harness, Vec<MessageId>) {
    let mut mesh = ground();
    mesh.meet(DRONE, POST, 20.0);
    let load = mesh.readings(FAR, POST, count);
    mesh.meet(DRONE, FAR, 120.0);
    assert!(load.iter().all(|&id| mesh.holds(DRONE, id)));
    (mesh, load)
}

#[test]
fn a_heavy_load_is_not_strewn_along_a_brief_route_and_takes_one_that_lasts() {
    let (mut mesh, load) = drone_with_a_load(300);
    mesh.meet(DRONE, CHAIN[3], 40.0);
    assert!(!load.iter().any(|&id| mesh.holds(CHAIN[2], id)));
    mesh.run_for(60.0);
    mesh.connect(DRONE, CHAIN[3]);
    assert!(mesh.run_until(90.0, |mesh| !mesh.delivered(POST).is_empty()));
    assert!(mesh.run_until(600.0, |mesh| mesh.delivered(POST).len() == load.len()));
}

#[test]
fn a_ferry_that_has_only_brief_routes_uses_them() {
    let (mut mesh, _) = drone_with_a_load(300);
    mesh.run_for(1800.0);
    mesh.meet(DRONE, CHAIN[3], 40.0);
    assert!(mesh.delivered(POST).len() > 20);
}

#[test]
fn a_light_load_takes_a_brief_route() {
    let (mut mesh, load) = drone_with_a_load(10);
    mesh.meet(DRONE, CHAIN[3], 30.0);
    assert_eq!(mesh.delivered(POST).len(), load.len());
}

#[test]
fn a_loaded_carrier_with_a_slow_route_leaves_nothing_behind() {
    let (mut mesh, _) = drone_with_a_load(300);
    let waiting = mesh.readings(NEAR, POST, 100);
    mesh.run_for(60.0);
    mesh.connect(DRONE, CHAIN[3]);
    mesh.run_for(5.0);
    mesh.meet(DRONE, NEAR, 35.0);
    assert!(waiting.iter().all(|&id| mesh.holds(DRONE, id)));
}

/// A sensor that has a mirror already gives nothing for a second disk, so a hold would stop it after a dozen readings.
#[test]
fn a_loaded_carrier_with_a_slow_route_asks_no_sensor_to_hold() {
    let (mut mesh, _) = drone_with_a_load(300);
    mesh.connect(NEAR, FAR);
    let waiting = mesh.readings(NEAR, POST, 100);
    mesh.run_for(120.0);
    mesh.connect(DRONE, CHAIN[3]);
    mesh.run_for(5.0);
    mesh.meet(DRONE, NEAR, 35.0);
    assert!(waiting.iter().filter(|&&id| mesh.holds(DRONE, id)).count() > 30);
}

#[test]
fn a_new_route_first_takes_the_readings_that_no_carrier_has_had() {
    let (mut mesh, carried) = drone_with_a_load(20);
    let waiting = mesh.readings(FAR, POST, 20);
    mesh.run_for(60.0);
    mesh.connect(FAR, POST);
    mesh.run_for(90.0);
    let delivered = mesh.delivered(POST);
    assert_eq!(delivered.chunks(20).map(|half| sorted(half.to_vec())).collect::<Vec<_>>(), [waiting, carried]);
}

#[test]
fn a_tasks_receipt_is_carried_to_its_issuer_and_not_to_every_carrier() {
    let mut mesh = ground();
    let id = mesh.task(POST, FAR, DAY_S);
    [DRONE, OTHER_DRONE].into_iter().for_each(|drone| mesh.meet(POST, drone, 30.0));
    mesh.meet(DRONE, FAR, 30.0);
    mesh.run_for(120.0);
    mesh.meet(DRONE, OTHER_DRONE, 30.0);
    assert!(mesh.holds(OTHER_DRONE, id));
    mesh.meet(DRONE, POST, 30.0);
    assert_eq!(mesh.outcomes(id), [embermesh_api::Outcome::Delivered]);
}

#[test]
fn a_heavy_load_crosses_a_brief_route_in_parcels() {
    let (mut mesh, load) = drone_with_a_load(300);
    mesh.meet(DRONE, CHAIN[1], 45.0);
    assert!(mesh.delivered(POST).len() > 30, "{}", mesh.delivered(POST).len());
    assert!(load.iter().all(|&id| !mesh.holds(CHAIN[0], id)));
}

#[test]
fn the_first_hub_on_the_way_stores_a_load_that_is_crossing() {
    let (mut mesh, load) = drone_with_a_load(300);
    mesh.connect(OTHER_DRONE, CHAIN[3]);
    mesh.connect(OTHER_DRONE, NEAR);
    mesh.run_for(30.0);
    mesh.connect(DRONE, NEAR);
    let count = |mesh: &mut Harness| load.iter().filter(|&&id| mesh.holds(OTHER_DRONE, id)).count();
    assert!(mesh.run_until(45.0, |mesh| count(mesh) > 30));
}

#[test]
fn a_parcel_only_names_a_pattern_that_its_addressee_has() {
    let mut workload = Harness::workload(&[Post, Drone, Drone, Sensor, Sensor, Sensor]);
    workload.radios = vec![modem()];
    let mut mesh = Harness::packing(workload, Options { counts_kinds: true, ..Options::default() });
    let remarks =
        "wind from the ridge, smoke in the valley to the north, and the road is open as far as the second ford";
    let send = |mesh: &mut Harness, minute: u32| {
        let body = format!(r#"{{"minute":{minute},"remarks":"{remarks}"}}"#);
        mesh.send(FAR, POST, Class::Reading, body.as_bytes(), DAY_S).unwrap()
    };
    mesh.connect(POST, CHAIN[0]);
    mesh.run_for(120.0);
    (0..60).for_each(|minute| _ = send(&mut mesh, minute));
    mesh.meet(FAR, POST, 60.0);
    mesh.run_for(300.0);
    let id = send(&mut mesh, 60);
    mesh.meet(DRONE, FAR, 20.0);
    mesh.run_for(120.0);
    mesh.meet(DRONE, CHAIN[0], 30.0);
    assert!(mesh.delivered(POST).contains(&id));
    let kinds = mesh.mesh().spending().bytes_by_kind();
    let bytes: i64 = kinds.into_iter().filter(|(name, _)| name.contains("Pieces reading")).map(|it| it.1).sum();
    assert!((1..2 * remarks.len() as i64).contains(&bytes), "two hops took {bytes}");
}

#[test]
fn a_task_that_has_only_a_slow_route_goes_to_other_hubs_too() {
    let mut mesh = ground();
    mesh.cut(POST, CHAIN[0]);
    let id = mesh.task(POST, CHAIN[0], DAY_S);
    mesh.meet(POST, DRONE, 40.0);
    mesh.run_for(120.0);
    // The route outlasts its far end for a while.
    mesh.connect(DRONE, CHAIN[3]);
    assert!(mesh.run_until(30.0, |mesh| mesh.holds(CHAIN[3], id)));
    mesh.act(CHAIN[1], [Action::Pause]);
    mesh.connect(DRONE, OTHER_DRONE);
    assert!(mesh.run_until(8.0, |mesh| mesh.holds(OTHER_DRONE, id)));
}
