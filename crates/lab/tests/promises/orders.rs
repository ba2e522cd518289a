//! What one task for a whole chain of sensors costs on modems.

use std::collections::BTreeMap;
use std::sync::Arc;

use embermesh_bundle::{NodeId, Role};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{EventKind, Script, Summary};
use embermesh_workload::{Contact, Radio, Traffic, Workload};

const SENSORS: u32 = 20;
const HOPS: i64 = (SENSORS * (SENSORS + 1) / 2) as i64;

fn chain() -> Workload {
    let roles = [vec![Role::Post], vec![Role::Sensor; SENSORS as usize]].concat();
    let (workload, sensors) = (Harness::workload(&roles), || (2..=SENSORS + 1).map(NodeId));
    let link = |b: NodeId| Contact { start_s: 0.0, end_s: 300.0, a: NodeId(b.0 - 1), b, radio: 0, loss: 0.02 };
    let task = Traffic { at_s: 200.0, bytes: 300, lifetime_s: 3600.0, count: 1, group: Some(0), ..workload.traffic[0] };
    let modem =
        Radio { shared: true, collisions: true, overhead_us: 2000.0, ..Radio::ideal("field", 50_000, 20.0, 240) };
    let (contacts, traffic) = (sensors().map(link).collect(), sensors().map(|to| Traffic { to, ..task }).collect());
    Workload { duration_s: 300.0, radios: vec![modem], contacts, traffic, ..workload }
}

#[test]
fn a_tasks_body_crosses_each_link_once_and_its_custody_signals_are_short() {
    let script = Arc::new(Script::new(chain()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options { counts_kinds: true, ..Options::default() }).unwrap();
    mesh.run_until(300.0).unwrap();
    let bytes = BTreeMap::from_iter(mesh.spending().bytes_by_kind());
    let (record, inside) = mesh.finish().unwrap();
    assert!(Summary::new(&script, &record, Some(&inside)).kept());
    assert!(bytes["Abridged"] < 150 * HOPS && !bytes.contains_key("Run Forward task"), "{bytes:?}");
    assert!(bytes["Answer task"] < 8 * HOPS, "{bytes:?}");
}

#[test]
fn most_receipts_make_way_until_the_last_member_has_the_task() {
    let mut mesh = Mesh::new(Arc::new(Script::new(chain())), Options::default()).unwrap();
    mesh.run_until(300.0).unwrap();
    let events = mesh.finish().unwrap().0.events;
    let after_the_last = events.iter().rev().take_while(|event| event.kind != EventKind::Delivered);
    let receipts = after_the_last.filter(|event| event.kind == EventKind::ReportDelivered).count() as u32;
    assert!(receipts >= SENSORS - 3, "only {receipts} came after the last delivery");
}
