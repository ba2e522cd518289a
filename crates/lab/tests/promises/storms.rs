//! A mesh's own talk does not fill the air that its messages need.

use std::path::Path;
use std::sync::Arc;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{EventKind, Record, Script, Summary};
use embermesh_workload::{Contact, Radio, Workload};

fn play(scenario: &Path) -> (Record, Summary) {
    let script = Arc::new(Script::new(Workload::load(scenario).unwrap()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    (record, summary)
}

#[test]
fn the_heal_storm_keeps_every_promise() {
    let (_, summary) = play(Path::new("../../scenarios/heal-storm.toml"));
    assert!(summary.is_flawless(), "{summary}");
}

#[test]
fn every_message_has_arrived_by_the_end_of_copy_pressure() {
    let (record, summary) = play(Path::new("../../scenarios/copy-pressure.toml"));
    let count = |kind| record.events.iter().filter(|event| event.kind == kind).count();
    let (accepted, delivered) = (count(EventKind::Accepted), count(EventKind::Delivered));
    assert!(accepted > 24_000 && delivered == accepted, "{delivered} delivered, {accepted} accepted");
    let are_few_late_readings = summary.failings().all(|one| one.what.starts_with("reading late") && one.count < 2000);
    assert!(are_few_late_readings, "{summary}");
}

/// A hundred lone sensors hear a mast, which is the post or a truck beside it. The post has tasks for 300 devices that are
/// out of reach, and a truck comes by.
#[test]
fn tasks_that_have_no_route_do_not_delay_the_readings_under_a_mast() {
    let (post, parked, passing, sensors) = (1, 2, 3, 4..104);
    for mast in [post, parked] {
        let mut workload =
            Harness::workload(&[vec![Role::Post, Role::Truck, Role::Truck], vec![Role::Sensor; 400]].concat());
        workload.radios[0] = Radio { shared: true, overhead_us: 1000.0, ..Radio::ideal("field", 250_000, 5.0, 1200) };
        let mut mesh = Harness::of(workload, Options::default());
        mesh.connect(post, parked);
        sensors.clone().for_each(|sensor| mesh.connect(mast, sensor));
        mesh.run_for(60.0);
        (104..404).for_each(|device| _ = mesh.send(post, device, Class::Task, &[7; 100], 7200.0).unwrap());
        mesh.connect(mast, passing);
        mesh.run_for(90.0);
        for sensor in sensors.clone().cycle().take(300) {
            mesh.send(sensor, post, Class::Reading, &[7; 300], 3600.0).unwrap();
            mesh.run_for(0.3);
        }
        mesh.run_for(10.0);
        assert_eq!(mesh.delivered(post).len(), 300, "under node {mast}");
        let stock: usize = sensors.clone().map(|sensor| mesh.holdings(sensor).len()).sum();
        assert!(mast != post || stock < 600, "the post has stocked its sensors with {stock} flows");
    }
}

#[test]
fn readings_keep_to_the_clean_links_of_a_grid_whose_longer_ones_lose_most_frames() {
    const SIDE: u32 = 5;
    let nodes = 1..=SIDE * SIDE;
    let mut workload = Harness::workload(&[vec![Role::Post], vec![Role::Sensor; 24]].concat());
    workload.radios[0] = Radio::ideal("field", 50_000, 20.0, 240);
    let mut mesh = Harness::of(workload, Options::default());
    for (a, b) in nodes.clone().flat_map(|a| (1..a).map(move |b| (a, b))) {
        let (across, down) = (((a - 1) % SIDE).abs_diff((b - 1) % SIDE), (a - 1) / SIDE - (b - 1) / SIDE);
        match across.pow(2) + down.pow(2) {
            1 => mesh.connect_with_loss(a, b, 0.02),
            2..=5 => mesh.connect_with_loss(a, b, 0.6),
            _ => {}
        }
    }
    mesh.run_for(60.0);
    let mut sent = 0;
    for sensor in nodes.skip(1).cycle().take(24 * 6) {
        mesh.send(sensor, 1, Class::Reading, &[7; 300], 86_400.0).unwrap();
        sent += 1;
        mesh.run_for(1.25);
    }
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(1).len(), sent);
}

/// Sensors share a channel with trucks, each of which has a trunk to the post. The first truck has 3 MB of its own.
/// Returns how many of the sensors' readings are missing 90 s after the heal.
fn missing_beside_a_full_truck(trucks: u32, sensors: u32, each: usize) -> usize {
    let first_sensor = 2 + trucks;
    let roles = [vec![Role::Post], vec![Role::Truck; trucks as usize], vec![Role::Sensor; sensors as usize]].concat();
    let mut workload = Harness::workload(&roles);
    let trunk = Radio::ideal("trunk", 250_000, 5.0, 1200);
    let field = Radio { shared: true, overhead_us: 1000.0, ..Radio::ideal("field", 250_000, 5.0, 1200) };
    workload.radios = vec![field, trunk];
    workload.nodes[0].radios = vec![1];
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 64_000_000);
    workload.nodes[1..=trucks as usize].iter_mut().for_each(|truck| truck.radios = vec![0, 1]);
    let contact =
        |start_s, (a, b), radio| Contact { start_s, end_s: 200.0, a: NodeId(a), b: NodeId(b), radio, loss: 0.01 };
    workload.contacts.extend((2..first_sensor).map(|truck| contact(30.0, (1, truck), 1)));
    let pairs = (2..first_sensor + sensors).flat_map(|a| (2..a).map(move |b| (a, b)));
    let is_among_sensors = |&(_, b): &(u32, u32)| b >= first_sensor;
    workload.contacts.extend(pairs.map(|pair| contact(if is_among_sensors(&pair) { 0.0 } else { 35.0 }, pair, 0)));
    let mut mesh = Harness::of(workload, Options::default());
    let senders = (first_sensor..first_sensor + sensors).flat_map(|sensor| vec![sensor; each]).chain([2; 10_000]);
    let sent: Vec<_> = senders.map(|from| mesh.send(from, 1, Class::Reading, &[7; 300], 86_400.0).unwrap()).collect();
    let left_s = 125.0 - mesh.mesh().now_s();
    mesh.run_for(left_s);
    let delivered = mesh.delivered(1);
    sent.iter().filter(|id| id.flow.source != NodeId(2) && !delivered.contains(id)).count()
}

#[test]
fn a_crowd_that_one_truck_holds_drains_through_another() {
    assert_eq!(missing_beside_a_full_truck(2, 40, 40), 0);
}

#[test]
fn sensors_take_turns_with_the_backlog_of_their_only_truck() {
    assert_eq!(missing_beside_a_full_truck(1, 4, 100), 0, "starved");
}

/// An open bug. The files do not fit among a sensor's spares, so each flight evicts them and copies them again.
#[test]
#[should_panic(expected = "they circle")]
fn old_files_lie_still_on_an_island_whose_drone_has_them() {
    let (drone, sensors) = (2, 3..=10);
    let mut workload = Harness::workload(&[vec![Role::Post, Role::Drone], vec![Role::Sensor; 8]].concat());
    workload.nodes[2..].iter_mut().for_each(|sensor| sensor.storage_bytes = 4_000_000);
    workload.radios[0] = Radio::ideal("field", 8_000_000, 2.0, 1200);
    let mut mesh = Harness::of(workload, Options::default());
    (3..10).for_each(|sensor| mesh.connect(sensor, sensor + 1));
    (0..14).for_each(|_| _ = mesh.send(10, 1, Class::Bulk, &vec![7; 150_000], 86_400.0).unwrap());
    mesh.run_for(1260.0);
    let [.., before, after] = [(); 4].map(|()| {
        for sensor in sensors.clone() {
            mesh.connect(drone, sensor);
            mesh.run_for(8.0);
            mesh.cut(drone, sensor);
        }
        sensors.clone().map(|sensor| mesh.status(sensor).counters.pieces_sent).sum::<u64>()
    });
    assert!(after - before < 1000, "they circle: {} pieces in the fourth flight", after - before);
}
