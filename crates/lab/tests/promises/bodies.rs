//! Workloads that give their messages bodies.

use std::sync::Arc;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::explore::{FIRST_PACKED, search};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{EventKind, Script, Summary};
use embermesh_node::Tuning;
use embermesh_workload::{Contact, Traffic, Workload};

#[test]
fn given_bodies_are_each_delivered_once_though_some_are_equal_and_some_large() {
    let (from, to) = (NodeId(2), NodeId(1));
    let large = b"smoke ".repeat(60_000);
    let bodies = [&b"41 C"[..], b"", b"42 C", b"41 C", b"x", &large, &large];
    let row = |kind, count| Traffic {
        at_s: 1.0,
        from,
        to,
        kind,
        bytes: 50,
        lifetime_s: 600.0,
        count,
        every_s: 1.0,
        group: None,
    };
    let script = Arc::new(Script::new(Workload {
        duration_s: 120.0,
        contacts: vec![Contact { start_s: 0.0, end_s: 120.0, a: from, b: to, radio: 0, loss: 0.0 }],
        traffic: vec![row(Class::Reading, 5), row(Class::Bulk, 3)],
        bodies: bodies.map(<[u8]>::to_vec).into_iter().collect(),
        ..Harness::workload(&[Role::Post, Role::Sensor])
    }));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(120.0).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let deliveries = record.events.iter().filter(|event| event.kind == EventKind::Delivered);
    let mut delivered: Vec<_> = deliveries.map(|event| event.msg).collect();
    delivered.sort_unstable();
    assert!(delivered.into_iter().eq((0..8).map(Some)));
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.is_flawless(), "{summary}");
}

#[test]
fn the_first_seeds_with_packed_bodies_find_nothing() {
    let found = search(FIRST_PACKED..FIRST_PACKED + 100, Tuning::default(), |_| {});
    assert_eq!((found.tried, found.failed()), (100, 0), "{:#?}", found.failures);
}
