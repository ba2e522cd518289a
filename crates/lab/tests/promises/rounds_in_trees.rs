//! Rounds on LoRa meshes of several hops.

use std::collections::BTreeMap;
use std::sync::Arc;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::check::Promise;
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Script, Summary};
use embermesh_workload::{Contact, Fault, FaultKind, Radio, Traffic, Workload};

const POST: NodeId = NodeId(1);

/// The first place is the post's. Each sensor sends a reading every 30 s, and hears those within `reach`.
pub fn mesh(places: &[(i32, i32)], reach: f64, sending_s: f64) -> Workload {
    let roles = Vec::from_iter((0..places.len()).map(|index| if index == 0 { Role::Post } else { Role::Sensor }));
    let (duration_s, nodes) = (sending_s + 600.0, || (1..).map(NodeId).zip(places));
    let pairs = nodes().flat_map(|one| nodes().map(move |other| (one, other)));
    let contacts = pairs
        .filter(|((a, one), (b, other))| a < b && f64::from(one.0 - other.0).hypot((one.1 - other.1).into()) <= reach)
        .map(|((a, _), (b, _))| Contact { start_s: 0.0, end_s: duration_s, a, b, radio: 0, loss: 0.05 });
    let traffic = nodes().skip(1).map(|(from, _)| Traffic {
        at_s: f64::from(from.0 * from.0) * 7.3 % 30.0,
        from,
        to: POST,
        kind: Class::Reading,
        bytes: 12,
        lifetime_s: 86_400.0,
        count: (sending_s / 30.0) as u64,
        every_s: 30.0,
        group: None,
    });
    let lora = Radio {
        shared: true,
        collisions: true,
        loss_by_length: true,
        overhead_us: 20_000.0,
        jitter_ms: 5.0,
        ..Radio::ideal("field", 5470, 20.0, 240)
    };
    let (contacts, traffic) = (contacts.collect(), traffic.collect());
    Workload { duration_s, radios: vec![lora], contacts, traffic, ..Harness::workload(&roles) }
}

/// Every message must arrive. Returns the waits of those that are accepted from `from_s` on, the shortest first.
pub fn waits_s(workload: Workload, from_s: f64) -> Vec<f64> {
    play(workload, from_s).0
}

/// The same, with the bytes on air by kind.
fn play(workload: Workload, from_s: f64) -> (Vec<f64>, BTreeMap<String, i64>) {
    let script = Arc::new(Script::new(workload));
    let mut mesh = Mesh::new(Arc::clone(&script), Options { counts_kinds: true, ..Options::default() }).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let bytes = mesh.spending().bytes_by_kind().into_iter().collect();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.verdicts.iter().all(|one| one.kept || one.promise == Promise::Prompt), "{summary}");
    assert!(summary.lives.iter().all(|life| life.delivered_s.is_finite()), "some have not arrived: {summary}");
    let lives = summary.lives.iter().filter(|life| life.accepted_s >= from_s);
    let mut waits_s = Vec::from_iter(lives.map(|life| life.delivered_s - life.accepted_s));
    waits_s.sort_by(f64::total_cmp);
    (waits_s, bytes)
}

#[test]
fn a_road_of_twelve_hops_passes_each_reading_straight_on() {
    let waits_s = waits_s(mesh(&Vec::from_iter((0..=12).map(|x| (x, 0))), 1.0, 1200.0), 300.0);
    let (usual_s, longest_s) = (waits_s[waits_s.len() / 2], waits_s[waits_s.len() - 1]);
    assert!(usual_s < 5.0 && longest_s < 30.0, "readings take {usual_s:.1} s, and up to {longest_s:.1} s");
}

fn assert_grid_recovers_from_its_cold_start(sensors: usize) {
    let mut places = Vec::from_iter((-4..=4).flat_map(|x| (-4..=4).map(move |y| (x, y))));
    places.sort_by_key(|(x, y)| x * x + y * y);
    let waits_s = waits_s(mesh(&places[..=sensors], 2.5, 1500.0), 1000.0);
    let usual_s = waits_s[waits_s.len() / 2];
    assert!(usual_s < 30.0, "readings still take {usual_s:.1} s");
}

#[test]
fn a_grid_of_fifty_recovers_from_its_cold_start() {
    assert_grid_recovers_from_its_cold_start(50);
}

#[test]
fn a_grid_of_sixty_recovers_from_its_cold_start() {
    assert_grid_recovers_from_its_cold_start(60);
}

fn road(sensors: i32) -> Vec<(i32, i32)> {
    (0..=sensors).map(|x| (x, 0)).collect()
}

/// Each sensor sends a reading this often, up to the same end.
fn slow_down(workload: &mut Workload, every_s: f64) {
    for row in &mut workload.traffic {
        (row.at_s, row.count) = (row.at_s * every_s / row.every_s, (row.count as f64 * row.every_s / every_s) as u64);
        row.every_s = every_s;
    }
}

#[test]
fn routes_leave_the_faint_links_that_would_save_a_hop() {
    let mut workload = mesh(&road(12), 3.0, 2400.0);
    workload.contacts.iter_mut().filter(|one| one.b.0 - one.a.0 == 3).for_each(|one| one.loss = 0.6);
    let waits_s = waits_s(workload, 1500.0);
    let late_s = waits_s[waits_s.len() * 9 / 10];
    assert!(late_s < 15.0, "a tenth of the readings take over {late_s:.1} s");
}

#[test]
fn a_receipt_covers_many_readings_however_seldom_they_come() {
    let mut workload = mesh(&road(3), 1.0, 18_000.0);
    slow_down(&mut workload, 450.0);
    let bytes = play(workload, 0.0).1;
    let [receipts, readings] = ["Notice reading", "Run Forward reading"].map(|kind| bytes[kind]);
    assert!(receipts < readings / 2, "{receipts} bytes of receipts for {readings} of readings");
}

/// Each hears the post and the two beside it.
fn bowl(sensors: i32, sending_s: f64) -> Workload {
    let mut workload = mesh(&road(sensors), f64::INFINITY, sending_s);
    workload.contacts.retain(|one| one.a == POST || one.b.0 - one.a.0 == 1);
    workload
}

#[test]
fn sensors_that_first_hear_each_other_late_do_not_take_that_for_movement() {
    let mut workload = bowl(12, 1200.0);
    workload.faults = vec![Fault { at_s: 600.0, node: POST, kind: FaultKind::PowerLoss, for_s: 300.0, value: 0.0 }];
    assert_eq!(play(workload, 0.0).1.get("Run Copy reading"), None);
}

#[test]
fn a_post_finds_devices_that_send_nothing_without_asking_each_sensor() {
    let mut workload = mesh(&road(4), 1.0, 300.0);
    let task = |to| Traffic { at_s: 300.0, from: POST, to, kind: Class::Task, count: 1, ..workload.traffic[0] };
    workload.traffic = [3, 5].map(|to| task(NodeId(to))).into();
    assert_eq!(play(workload, 0.0).1.get("Gossip Lookup"), None);
}

#[test]
fn a_call_that_welcomes_many_to_far_seats_keeps_to_the_mtu() {
    let mut workload = mesh(&road(300), f64::INFINITY, 0.0);
    workload.radios[0] = Radio { rate_bps: 50_000, overhead_us: 2000.0, ..workload.radios[0].clone() };
    let script = Arc::new(Script::new(workload));
    Mesh::new(script, Options::default()).unwrap().run_until(12.0).unwrap();
}
