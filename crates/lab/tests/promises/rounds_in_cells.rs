//! One post and its sensors under rounds, where a duty cycle makes airtime dear.

use std::sync::Arc;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::check::Promise;
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Script, Summary};
use embermesh_workload::{Contact, Fault, FaultKind, Radio, Traffic, Workload};

const POST: NodeId = NodeId(1);
const SENDING_S: f64 = 2400.0;
const HALFWAY_S: f64 = SENDING_S / 2.0;
/// In bit/s, and µs for each frame.
const LORA: (u64, f64) = (5470, 20_000.0);
const SUB_GHZ: (u64, f64) = (50_000, 2000.0);

/// Each sensor sends a reading every 30 s. In a camp all hear each other, and otherwise only the post.
fn cell(sensors: u32, is_camp: bool, (rate_bps, overhead_us): (u64, f64), duty_cycle: f64) -> Workload {
    let (roles, duration_s) = (Vec::from_iter((0..=sensors).map(role)), SENDING_S + 300.0);
    let pairs = (2..=sensors + 1).flat_map(|b| (1..if is_camp { b } else { 2 }).map(move |a| (NodeId(a), NodeId(b))));
    let contacts = pairs.map(|(a, b)| Contact { start_s: 0.0, end_s: duration_s, a, b, radio: 0, loss: 0.05 });
    let readings = (2..=sensors + 1).map(|node| Traffic {
        at_s: f64::from(node * node) * 7.3 % 30.0,
        count: (SENDING_S / 30.0) as u64,
        from: NodeId(node),
        to: POST,
        kind: Class::Reading,
        bytes: 20,
        lifetime_s: 86_400.0,
        every_s: 30.0,
        group: None,
    });
    let radio = Radio {
        shared: true,
        collisions: true,
        loss_by_length: true,
        overhead_us,
        jitter_ms: 5.0,
        duty_cycle,
        ..Radio::ideal("field", rate_bps, 20.0, 240)
    };
    let (contacts, traffic) = (contacts.collect(), readings.collect());
    Workload { duration_s, radios: vec![radio], contacts, traffic, ..Harness::workload(&roles) }
}

fn role(index: u32) -> Role {
    if index == 0 { Role::Post } else { Role::Sensor }
}

/// Returns when each message was accepted, and how long it took. All must arrive, and only the 30 s may be broken.
fn play(workload: Workload) -> Vec<(f64, f64)> {
    let script = Arc::new(Script::new(workload));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.verdicts.iter().all(|one| one.kept || one.promise == Promise::Prompt), "{summary}");
    assert!(summary.lives.iter().all(|life| life.delivered_s.is_finite()), "{summary}");
    summary.lives.iter().map(|life| (life.accepted_s, life.delivered_s - life.accepted_s)).collect()
}

fn assert_on_time_from(from_s: f64, waits: &[(f64, f64)]) {
    let waits = Vec::from_iter(waits.iter().filter(|(accepted_s, _)| *accepted_s >= from_s));
    let late = waits.iter().filter(|(_, wait_s)| *wait_s > 30.0).count();
    assert!(waits.len() > 100 && late * 100 <= waits.len(), "{late} of {} are late", waits.len());
}

/// Every reading must be on a second disk within 30 s, although the post is not there to take it.
fn assert_second_disks_when_the_post_dies(sensors: u32, radio: (u64, f64), duty_cycle: f64) {
    assert_second_disks_at_timings(3, sensors, radio, duty_cycle);
}

fn assert_second_disks_at_timings(timings: u64, sensors: u32, radio: (u64, f64), duty_cycle: f64) {
    for (seed, at_s) in (0..timings).map(|timing| (timing + 1, 600.0 + 11.0 * timing as f64)) {
        let death = Fault { at_s, node: POST, kind: FaultKind::Kill, for_s: 200.0, value: 0.0 };
        let mut workload = Workload { seed, faults: vec![death], ..cell(sensors, true, radio, duty_cycle) };
        workload.traffic.iter_mut().for_each(|row| (row.at_s, row.count) = (row.at_s + 300.0, 16));
        let script = Arc::new(Script::new(workload));
        let options = Options { demands_second_disks: true, ..Options::default() };
        let mut mesh = Mesh::new(Arc::clone(&script), options).unwrap();
        mesh.run_until(script.workload.duration_s).unwrap();
        let (record, mut inside) = mesh.finish().unwrap();
        inside.demands_second_disks = true;
        let summary = Summary::new(&script, &record, Some(&inside));
        assert!(summary.verdicts.iter().all(|one| one.kept || one.promise == Promise::Prompt), "{summary}");
    }
}

#[test]
fn readings_get_their_second_disks_in_time_when_a_post_dies() {
    assert_second_disks_when_the_post_dies(12, SUB_GHZ, 1.0);
}

#[test]
fn so_they_do_under_a_duty_cycle() {
    assert_second_disks_when_the_post_dies(4, LORA, 0.1);
    assert_second_disks_when_the_post_dies(30, SUB_GHZ, 0.01);
}

/// An open bug.
#[test]
#[should_panic(expected = "second copy late")]
fn so_they_do_in_a_lora_camp_of_thirty() {
    assert_second_disks_when_the_post_dies(30, LORA, 0.1);
}

/// An open bug, at some timings.
#[test]
#[should_panic(expected = "second copy late")]
fn so_they_do_in_a_lora_camp_of_twelve() {
    assert_second_disks_at_timings(40, 12, LORA, 0.1);
}

#[test]
fn a_lora_post_at_one_percent_serves_twelve() {
    assert_on_time_from(HALFWAY_S, &play(cell(12, false, LORA, 0.01)));
}

#[test]
fn a_post_at_one_percent_catches_up_with_sixty_after_a_power_cut() {
    let cut = Fault { at_s: 900.0, node: POST, kind: FaultKind::PowerLoss, for_s: 15.0, value: 0.0 };
    assert_on_time_from(1800.0, &play(Workload { faults: vec![cut], ..cell(60, false, SUB_GHZ, 0.01) }));
}

#[test]
fn a_camp_at_one_percent_spends_its_airtime_on_delivery_and_not_on_mirrors() {
    assert_on_time_from(HALFWAY_S, &play(cell(10, true, LORA, 0.01)));
}
