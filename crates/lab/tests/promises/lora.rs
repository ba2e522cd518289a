//! A valley of 24 sensors on one LoRa channel recovers from each fault, and ends quiet with everything delivered.

use std::sync::{Arc, LazyLock};

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::check::Promise;
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Script, Summary};
use embermesh_workload::{Contact, Fault, FaultKind, Radio, Traffic, Workload};
use rayon::prelude::*;

const POST: NodeId = NodeId(13);
/// It is a corner's only way to the post in two hops.
const RELAY: NodeId = NodeId(7);
const FAULT_S: f64 = 900.0;
const BACK_S: f64 = FAULT_S + 1800.0;
/// After the last reading there is time for the receipts that were held back, and then a spell that must be quiet.
const SETTLING_S: f64 = 1200.0;
const QUIET_S: f64 = 300.0;
/// Beacons alone take about half of this.
const QUIET_BYTES_A_NODE_S: f64 = 0.5;

/// A square of five by five with the post at its centre. Each node hears the eight around it.
fn valley(seed: u64, readings_s: f64) -> Workload {
    let nodes = || (1..=25).map(NodeId);
    let sensors = || nodes().filter(|&node| node != POST);
    let roles: Vec<_> = nodes().map(|node| if node == POST { Role::Post } else { Role::Sensor }).collect();
    let duration_s = readings_s + SETTLING_S + QUIET_S;
    let in_earshot = |&(a, b): &(NodeId, NodeId)| {
        a < b && ((a.0 - 1) % 5).abs_diff((b.0 - 1) % 5) <= 1 && ((a.0 - 1) / 5).abs_diff((b.0 - 1) / 5) <= 1
    };
    let pairs = nodes().flat_map(|a| nodes().map(move |b| (a, b))).filter(in_earshot);
    let contacts = pairs.map(|(a, b)| Contact { start_s: 0.0, end_s: duration_s, a, b, radio: 0, loss: 0.05 });
    let readings = sensors().map(|from| Traffic {
        at_s: f64::from(from.0 * from.0) * 7.3 % 30.0,
        from,
        to: POST,
        kind: Class::Reading,
        bytes: 30,
        lifetime_s: 86_400.0,
        count: (readings_s / 30.0) as u64,
        every_s: 30.0,
        group: None,
    });
    let tasks = sensors().filter(|&to| to != RELAY).step_by(2).map(|to| Traffic {
        at_s: f64::from(to.0) / 26.0 * readings_s,
        from: POST,
        to,
        kind: Class::Task,
        bytes: 60,
        lifetime_s: 86_400.0,
        count: 1,
        every_s: 0.0,
        group: None,
    });
    let lora = Radio {
        shared: true,
        collisions: true,
        loss_by_length: true,
        overhead_us: 20_000.0,
        duty_cycle: 0.1,
        ..Radio::ideal("field", 5470, 20.0, 240)
    };
    let (contacts, traffic) = (contacts.collect(), readings.chain(tasks).collect());
    Workload { seed, duration_s, radios: vec![lora], contacts, traffic, ..Harness::workload(&roles) }
}

fn first_start() -> Workload {
    valley(1, 1800.0)
}

/// Unlike a first start, this one finds readings on the disks and no airtime saved.
fn power_cut() -> Workload {
    let cut = |node| Fault { at_s: FAULT_S, node: NodeId(node), kind: FaultKind::PowerLoss, for_s: 10.0, value: 0.0 };
    Workload { faults: (1..=25).map(cut).collect(), ..valley(2, 3000.0) }
}

fn dead_relay() -> Workload {
    let mut workload = valley(3, 2400.0);
    workload.traffic.retain(|row| row.from != RELAY);
    workload.faults = vec![Fault { at_s: FAULT_S, node: RELAY, kind: FaultKind::Destroy, for_s: 0.0, value: 0.0 }];
    workload
}

fn absent_post() -> Workload {
    let mut workload = valley(4, 5400.0);
    let with_post = workload.contacts.iter_mut().filter(|one| [one.a, one.b].contains(&POST));
    let resume =
        |one: &mut Contact| Contact { start_s: BACK_S, end_s: std::mem::replace(&mut one.end_s, FAULT_S), ..*one };
    let again: Vec<_> = with_post.map(resume).collect();
    workload.contacts.extend(again);
    workload
}

/// Returns when each message was accepted and delivered.
fn assert_ends_quiet_with_all_delivered(workload: Workload) -> Vec<(f64, f64)> {
    let (duration_s, script) = (workload.duration_s, Arc::new(Script::new(workload)));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.verdicts.iter().all(|one| one.kept || one.promise == Promise::Prompt), "{summary}");
    assert!(summary.lives.len() > 1000 && summary.lives.iter().all(|life| life.delivered_s < duration_s), "{summary}");
    let closing = record.air.iter().filter(|row| f64::from(row.start_s) >= duration_s - QUIET_S);
    let rate = closing.map(|row| row.sent_bytes).sum::<u64>() as f64 / QUIET_S / 25.0;
    assert!(rate < QUIET_BYTES_A_NODE_S, "each node still sends {rate:.2} bytes a second");
    summary.lives.iter().map(|life| (life.accepted_s, life.delivered_s)).collect()
}

/// All that was sent before `recovered_s` must have arrived 30 s after it, and 99% of the rest within 30 s.
fn recovery(workload: Workload, recovered_s: f64) -> Result<(), String> {
    let (earlier, later): (Vec<(f64, f64)>, Vec<_>) =
        assert_ends_quiet_with_all_delivered(workload).into_iter().partition(|&(sent_s, _)| sent_s < recovered_s);
    let drained_s = earlier.iter().map(|&(_, delivered_s)| delivered_s).fold(0.0, f64::max);
    let late = later.iter().filter(|(sent_s, delivered_s)| delivered_s - sent_s > 30.0).count();
    let is_in_time = drained_s <= recovered_s + 30.0 && late <= later.len() / 100;
    let figures = format!("drained at {drained_s:.0} s, and {late} of {} later ones are late", later.len());
    is_in_time.then_some(()).ok_or(figures)
}

#[test]
fn after_all_its_nodes_start_for_the_first_time() {
    assert_ends_quiet_with_all_delivered(first_start());
}

/// Each sensor in turn burns 36 s after its first reading, at five timings.
static LOST_FIRST_READINGS: LazyLock<usize> = LazyLock::new(|| {
    let is_lost = |&(timing, node): &(u64, NodeId)| {
        let mut workload = Workload { duration_s: 600.0, ..valley(timing, 60.0) };
        workload.traffic.retain(|row| row.kind == Class::Reading);
        let own = workload.traffic.iter_mut().find(|row| row.from == node).unwrap();
        own.count = 1;
        workload.faults = vec![Fault { at_s: own.at_s + 36.0, node, kind: FaultKind::Destroy, for_s: 0.0, value: 0.0 }];
        let script = Arc::new(Script::new(workload));
        let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
        mesh.run_until(script.workload.duration_s).unwrap();
        let (record, inside) = mesh.finish().unwrap();
        Summary::new(&script, &record, Some(&inside)).lives.iter().any(|life| life.delivered_s.is_infinite())
    };
    let fires = (0..5).flat_map(|timing| (1..=25).map(move |node| (timing, NodeId(node))));
    Vec::from_iter(fires.filter(|&(_, node)| node != POST)).into_par_iter().filter(is_lost).count()
});

#[test]
fn nine_first_readings_in_ten_have_a_second_disk_while_it_starts() {
    assert!(*LOST_FIRST_READINGS <= 12, "{} of 120 are lost", *LOST_FIRST_READINGS);
}

#[test]
#[should_panic(expected = "are lost")]
fn all_first_readings_have_a_second_disk_while_it_starts() {
    assert!(*LOST_FIRST_READINGS == 0, "{} of 120 are lost", *LOST_FIRST_READINGS);
}

#[test]
fn after_all_its_nodes_lose_power_together() {
    assert_ends_quiet_with_all_delivered(power_cut());
}

#[test]
fn after_a_relay_dies() {
    assert_ends_quiet_with_all_delivered(dead_relay());
}

#[test]
fn after_its_post_was_away_for_half_an_hour() {
    assert_ends_quiet_with_all_delivered(absent_post());
}

/// Sensors notice the loss one after another, and the last to do so is no nearer to the post for that.
#[test]
fn readings_do_not_wander_while_their_post_is_away() {
    let mut mesh = Mesh::new(Arc::new(Script::new(absent_post())), Options::default()).unwrap();
    mesh.run_until(BACK_S).unwrap();
    let (record, _) = mesh.finish().unwrap();
    let sent_from = |start_s: f64| {
        let rows = record.air.iter().filter(|row| (start_s..start_s + 600.0).contains(&f64::from(row.start_s)));
        rows.map(|row| row.sent_bytes).sum::<u64>()
    };
    let (away, before) = (sent_from(BACK_S - 600.0), sent_from(FAULT_S - 600.0));
    assert!(away < before, "{away} bytes in ten minutes without the post, and {before} with it");
}

#[test]
fn readings_are_on_time_again_soon_after_a_start_a_power_cut_or_a_dead_relay() {
    recovery(first_start(), 300.0).unwrap();
    recovery(power_cut(), FAULT_S + 900.0).unwrap();
    recovery(dead_relay(), FAULT_S + 300.0).unwrap();
}

#[test]
fn and_within_half_an_hour_after_the_post_is_back() {
    let workload = |timing| Workload { seed: absent_post().seed + timing, ..absent_post() };
    let failure = |timing| Some((timing, recovery(workload(timing), BACK_S + 1800.0).err()?));
    let failures: Vec<(u64, String)> = (0..16).into_par_iter().filter_map(failure).collect();
    assert_eq!(failures, []);
}

#[test]
fn readings_for_any_post_take_no_more_air_than_those_for_its_number() {
    let [to_any, to_one] = [NodeId::ANY_POST, POST].map(|to| {
        let mut workload = Workload { is_for_any_post: true, ..first_start() };
        workload.traffic.iter_mut().filter(|row| row.to == POST).for_each(|row| row.to = to);
        let duration_s = workload.duration_s;
        let mut mesh = Mesh::new(Arc::new(Script::new(workload)), Options::default()).unwrap();
        mesh.run_until(duration_s).unwrap();
        mesh.finish().unwrap().0.air.iter().map(|row| row.sent_bytes).sum::<u64>()
    });
    assert!(to_any <= to_one, "{to_any} bytes for any post, and {to_one} for one");
}
