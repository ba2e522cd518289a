//! Sixty LoRa sensors that hear only their post, and hold rounds.

use std::sync::Arc;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::check::Promise;
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Script, Summary};
use embermesh_workload::{Contact, Fault, FaultKind, Radio, Traffic, Workload};

const POST: NodeId = NodeId(1);
const SENSORS: u32 = 60;
const SENDING_S: f64 = 2400.0;

fn sensors() -> impl Iterator<Item = NodeId> {
    (2..=SENSORS + 1).map(NodeId)
}

fn star(faults: Vec<Fault>) -> Workload {
    let (roles, duration_s) =
        (Vec::from_iter([Role::Post].into_iter().chain(sensors().map(|_| Role::Sensor))), SENDING_S + 300.0);
    let contacts = sensors().map(|b| Contact { start_s: 0.0, end_s: duration_s, a: POST, b, radio: 0, loss: 0.05 });
    let traffic = sensors().flat_map(|node| {
        let (at_s, count) = (f64::from(node.0 * node.0) * 7.3 % 30.0, (SENDING_S / 30.0) as u64);
        let readings = Traffic {
            at_s,
            from: node,
            to: POST,
            kind: Class::Reading,
            bytes: 30,
            lifetime_s: 86_400.0,
            count,
            every_s: 30.0,
            group: None,
        };
        let once = Traffic { at_s: f64::from(node.0) / f64::from(SENSORS + 2) * SENDING_S, count: 1, ..readings };
        let urgent = if node.0 % 3 == 0 {
            Traffic { kind: Class::Alert, ..once }
        } else {
            Traffic { from: POST, to: node, kind: Class::Task, ..once }
        };
        [readings, urgent]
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
    Workload { duration_s, radios: vec![lora], contacts, traffic, faults, ..Harness::workload(&roles) }
}

/// Every message must arrive, and each that is accepted from `recovered_s` on within 30 s.
fn assert_recovers(faults: Vec<Fault>, recovered_s: f64) {
    let script = Arc::new(Script::new(star(faults)));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.verdicts.iter().all(|one| one.kept || one.promise == Promise::Prompt), "{summary}");
    assert!(summary.lives.len() > 4800 && summary.lives.iter().all(|life| life.delivered_s.is_finite()), "{summary}");
    let late = summary.lives.iter().filter(|life| life.delivered_s - life.accepted_s > 30.0);
    let last_late_s = late.map(|life| life.accepted_s).fold(0.0, f64::max);
    assert!(last_late_s < recovered_s, "a message of {last_late_s:.0} s is late");
}

fn fault(at_s: f64, node: NodeId, kind: FaultKind) -> Fault {
    Fault { at_s, node, kind, for_s: 15.0, value: 0.0 }
}

#[test]
fn all_is_on_time_within_five_minutes_of_a_cold_start() {
    assert_recovers(Vec::new(), 300.0);
}

#[test]
fn nothing_is_lost_while_the_post_and_its_sensors_are_killed() {
    let kinds = [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::Pause].into_iter().cycle();
    let in_turn = sensors().zip(kinds).map(|(node, kind)| fault(400.0 + 12.0 * f64::from(node.0), node, kind));
    let of_post = [
        fault(600.0, POST, FaultKind::Kill),
        fault(640.0, POST, FaultKind::PowerLoss),
        fault(1000.0, POST, FaultKind::Pause),
    ];
    let all_at_once = sensors().chain([POST]).map(|node| fault(1500.0, node, FaultKind::PowerLoss));
    assert_recovers(in_turn.chain(of_post).chain(all_at_once).collect(), 1900.0);
}
