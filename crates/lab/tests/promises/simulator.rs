use std::sync::Arc;

use embermesh_api::Outcome;
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::explore::search;
use embermesh_lab::faults::Action::{Kill, LoseUnsynced, Start};
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Record, Script, Summary};
use embermesh_node::Tuning;
use embermesh_workload::{Contact, Fault, FaultKind, Traffic, Workload};

const POST: NodeId = NodeId(1);
const TRUCK: NodeId = NodeId(2);
const SENSOR: NodeId = NodeId(3);

/// A sensor with a backlog, whose truck reaches the post after 20 s.
fn line(seed: u64) -> Workload {
    let contact = |start_s, a, b| Contact { start_s, end_s: 240.0, a, b, radio: 0, loss: 0.1 };
    let row = |at_s, from, to, kind, bytes, count| Traffic {
        at_s,
        from,
        to,
        kind,
        bytes,
        lifetime_s: 3600.0,
        count,
        every_s: 2.0,
        group: None,
    };
    Workload {
        seed,
        duration_s: 240.0,
        contacts: vec![contact(0.0, SENSOR, TRUCK), contact(20.0, TRUCK, POST)],
        traffic: vec![
            row(-10.0, SENSOR, POST, Class::Reading, 300, 30),
            row(1.0, POST, SENSOR, Class::Task, 2, 10),
            row(5.0, SENSOR, POST, Class::Bulk, 300_000, 1),
        ],
        ..Harness::workload(&[Role::Post, Role::Truck, Role::Sensor])
    }
}

fn play(workload: Workload, meddle: impl FnOnce(&mut Mesh)) -> (Record, Summary) {
    let script = Arc::new(Script::new(workload));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    meddle(&mut mesh);
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    (record, summary)
}

#[test]
fn the_same_seed_gives_the_same_record() {
    let record = |seed| play(line(seed), |_| {}).0;
    assert_eq!(record(1), record(1));
    assert_ne!(record(1), record(2));
}

#[test]
fn a_mesh_that_is_run_in_parts_gives_the_same_record_on_any_number_of_threads() {
    let mut workload = line(1);
    for index in 4..130 {
        let (id, start_s) = (NodeId(index), f64::from(index));
        workload.nodes.push(embermesh_workload::Node { id, ..workload.nodes[2].clone() });
        workload.contacts.push(Contact { start_s, end_s: start_s + 25.0, a: id, ..workload.contacts[0] });
        workload.traffic.push(Traffic { from: id, count: 2, ..workload.traffic[0] });
    }
    play_on_one_thread_and_three(&workload);
}

#[test]
fn a_large_connected_mesh_gives_the_same_record_on_any_number_of_threads() {
    let mut workload = line(1);
    let (contact, reading) = (workload.contacts[0], workload.traffic[0]);
    (workload.duration_s, workload.traffic) = (12.0, Vec::new());
    workload.contacts = vec![contact, Contact { a: POST, ..contact }];
    for index in 4..2100 {
        let id = NodeId(index);
        workload.nodes.push(embermesh_workload::Node { id, ..workload.nodes[2].clone() });
        workload.contacts.push(Contact { a: id, b: NodeId(index / 2), loss: 0.0, ..contact });
        workload.traffic.extend((index % 50 == 0).then_some(Traffic { at_s: 0.0, from: id, count: 1, ..reading }));
    }
    play_on_one_thread_and_three(&workload);
}

#[test]
fn collisions_are_the_same_on_any_number_of_threads() {
    let mut workload = line(1);
    (workload.radios[0].shared, workload.radios[0].collisions) = (true, true);
    for index in 4..130 {
        let id = NodeId(index);
        workload.nodes.push(embermesh_workload::Node { id, ..workload.nodes[2].clone() });
        let hub = NodeId(index - index % 4);
        workload.contacts.extend((hub != id).then_some(Contact { a: id, b: hub, ..workload.contacts[0] }));
    }
    let (record, _) = play_on(1, &workload);
    assert!(record.air.iter().any(|row| row.overheard_s > 0.0 && (1e-6..row.busy_s).contains(&row.sending_s)));
    assert!(record == play_on(3, &workload).0);
}

fn play_on(threads: usize, workload: &Workload) -> (Record, Summary) {
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| play(workload.clone(), |_| {}))
}

fn play_on_one_thread_and_three(workload: &Workload) {
    let (record, summary) = play_on(1, workload);
    assert!(summary.is_flawless() && summary.kinds.values().all(|kind| kind.delivered == kind.due), "{summary}");
    assert!(record == play_on(3, workload).0);
}

#[test]
fn everything_arrives_through_each_fault_of_a_relay() {
    for kind in FaultKind::ALL {
        let mut workload = line(1);
        workload.faults = vec![Fault { at_s: 21.0, node: TRUCK, kind, for_s: 10.0, value: 15.0 }];
        workload.contacts.push(Contact { start_s: 100.0, a: SENSOR, b: POST, ..workload.contacts[0] });
        let (_, summary) = play(workload, |_| {});
        assert!(
            summary.is_flawless() && summary.kinds.values().all(|kind| kind.delivered == kind.due),
            "{kind}: {summary}"
        );
    }
}

#[test]
fn a_disk_that_ignores_syncs_is_seen_without_any_power_loss() {
    let (_, summary) = play(line(1), |mesh| mesh.disk(POST).ignore_syncs(true));
    assert!(summary.failings().any(|finding| finding.what == "owed by no synced disk"), "{summary}");
}

#[test]
fn an_accepted_reading_survives_a_power_loss_only_because_it_was_synced() {
    for syncs in [true, false] {
        let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor]);
        mesh.disk(2).ignore_syncs(!syncs);
        let ids: Vec<_> = (0..20).map(|_| mesh.send(2, 1, Class::Reading, &[7; 300], 600.0).unwrap()).collect();
        mesh.act(2, [Kill, LoseUnsynced, Start]);
        mesh.connect(1, 2);
        mesh.run_for(90.0);
        assert_eq!(mesh.delivered(1) == ids, syncs);
        assert_eq!(ids.iter().all(|&id| mesh.outcomes(id) == [Outcome::Delivered]), syncs);
    }
}

#[test]
fn the_first_seeds_of_the_fault_search_find_nothing() {
    let found = search(0..400, Tuning::default(), |_| {});
    assert_eq!((found.tried, found.failed()), (400, 0), "{:#?}", found.failures);
}

#[test]
fn groups_are_played_in_their_places_among_other_messages() {
    let mut workload = line(1);
    let (task, file) = (Traffic { at_s: 3.0, bytes: 50, count: 1, ..workload.traffic[1] }, workload.traffic[2]);
    let (backlog, file) = (Traffic { at_s: -1.0, ..task }, Traffic { from: POST, ..file });
    for (group, row) in [(0, task), (1, task), (2, backlog), (3, file)] {
        workload.traffic.insert(0, Traffic { to: SENSOR, group: Some(group), ..row });
        workload.traffic.push(Traffic { to: TRUCK, group: Some(group), ..row });
    }
    workload.traffic.push(Traffic { at_s: -2.0, ..backlog });
    let sent = workload.message_count() as usize;
    let (record, summary) = play(workload, |_| {});
    assert!(summary.kept(), "{:?}", Vec::from_iter(summary.failings()));
    assert_eq!(record.events.iter().filter(|event| event.kind == embermesh_lab::EventKind::Delivered).count(), sent);
}
