//! Leaves among real nodes. The fault search has storms for them from [`embermesh_lab::explore::FIRST_LEAF`].

use std::sync::Arc;

use embermesh_api::{Group, Outcome};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::check::Promise;
use embermesh_lab::explore::Case;
use embermesh_lab::sim::Mesh;
use embermesh_lab::{Record, Script, Summary};
use embermesh_node::Tuning;
use embermesh_trust::Ruling;
use embermesh_workload::{Contact, Radio, Traffic, Workload};

use crate::*;

mod trials;

/// The leaves come after the nodes, on a modem of 50 kbit/s.
fn field(nodes: &[Role], leaves: usize, flash_bytes: u64, duration_s: f64) -> Workload {
    let mut workload = Harness::workload(&[nodes, &vec![Sensor; leaves]].concat());
    for leaf in &mut workload.nodes[nodes.len()..] {
        leaf.storage_bytes = flash_bytes;
        workload.leaves.insert(leaf.id);
    }
    let ideal = Radio::ideal("field", 50_000, 2.0, 240);
    let radio = Radio { shared: true, collisions: true, loss_by_length: true, overhead_us: 2000.0, ..ideal };
    Workload { radios: vec![radio], duration_s, ..workload }
}

fn link(a: u32, b: u32, start_s: f64, end_s: f64) -> Contact {
    Contact { start_s, end_s, a: NodeId(a), b: NodeId(b), radio: 0, loss: 0.02 }
}

fn row(from: u32, to: u32, kind: Class, (at_s, count, every_s): (f64, u64, f64)) -> Traffic {
    let (from, to) = (NodeId(from), NodeId(to));
    Traffic { at_s, from, to, kind, bytes: 40, lifetime_s: 2.0 * DAY_S, count, every_s, group: None }
}

fn play(workload: Workload) -> (Record, Summary) {
    let script = Arc::new(Script::new(workload));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(script.workload.duration_s).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    (record, summary)
}

/// Every promise but the `excused` must be kept, and every message must arrive.
fn delivers_all(workload: Workload, excused: Option<Promise>) -> (Record, Summary) {
    let (record, summary) = play(workload);
    assert!(summary.verdicts.iter().all(|one| one.kept || Some(one.promise) == excused), "{summary}");
    assert!(summary.lives.iter().all(|life| life.delivered_s.is_finite() && life.receipt_s.is_finite()), "{summary}");
    (record, summary)
}

/// Node 1 is a post, and the last is a leaf that runs its tasks. Each hears the next.
fn chain(nodes: &[Role]) -> Harness {
    let (mut mesh, leaf) =
        (Harness::packing(field(nodes, 1, 64 << 10, 0.0), Options::default()), nodes.len() as u32 + 1);
    mesh.mesh().act(NodeId(leaf), Action::StartApplication).unwrap();
    (1..leaf).for_each(|node| mesh.connect(node, node + 1));
    mesh.run_for(60.0);
    mesh
}

fn runs_a_task(mesh: &mut Harness, leaf: u32) {
    let task = mesh.send(1, leaf, Class::Task, &[7; 512], HOUR_S).unwrap();
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
}

#[test]
fn readings_alerts_and_a_burst_of_tasks_cross_two_sensors_in_time() {
    let contacts = (1..4).map(|node| link(node, node + 1, 0.0, 900.0)).collect();
    let traffic = vec![
        row(4, 1, Class::Reading, (0.0, 20, 30.0)),
        row(4, 1, Class::Alert, (100.0, 3, 50.0)),
        row(1, 4, Class::Task, (200.0, 12, 0.0)),
    ];
    delivers_all(Workload { contacts, traffic, ..field(&[Post, Sensor, Sensor], 1, 64 << 10, 900.0) }, None);
}

#[test]
fn a_drone_carries_readings_out_and_tasks_and_receipts_back() {
    let visits = (0..8).map(|visit| (f64::from(visit) * 200.0, if visit % 2 == 0 { 1 } else { 3 }));
    let contacts = visits.map(|(at_s, host)| link(2, host, at_s, at_s + 90.0)).collect();
    let traffic = vec![row(3, 1, Class::Reading, (0.0, 20, 10.0)), row(1, 3, Class::Task, (0.0, 3, 5.0))];
    delivers_all(Workload { contacts, traffic, ..field(&[Post, Drone], 1, 64 << 10, 1600.0) }, None);
}

#[test]
fn a_day_of_readings_waits_in_256_kb_and_then_arrives() {
    let (contacts, traffic) =
        (vec![link(1, 2, DAY_S, 2.0 * DAY_S)], vec![row(2, 1, Class::Reading, (0.0, 2880, 30.0))]);
    let workload = Workload { contacts, traffic, ..field(&[Post], 1, 256 << 10, DAY_S + 900.0) };
    let (_, summary) = delivers_all(workload, Some(Promise::Prompt));
    assert!(summary.lives.iter().all(|life| life.accepted_s < DAY_S), "{summary}");
}

#[test]
fn full_flash_refuses_readings_but_takes_an_alert_and_loses_nothing() {
    let traffic = vec![row(2, 1, Class::Reading, (0.0, 900, 0.1)), row(2, 1, Class::Alert, (90.0, 1, 0.0))];
    let workload = Workload { contacts: vec![link(1, 2, 100.0, 600.0)], traffic, ..field(&[Post], 1, 64 << 10, 600.0) };
    let (_, summary) = delivers_all(workload, Some(Promise::Prompt));
    let (alert, readings) = summary.lives.split_last().unwrap();
    assert!((600..800).contains(&readings.iter().filter(|life| life.accepted_s < 100.0).count()));
    assert!(alert.accepted_s < 91.0 && alert.delivered_s < readings[50].delivered_s);
}

#[test]
fn what_expires_on_either_side_is_reported_and_later_tasks_run() {
    let brief = |row| Traffic { lifetime_s: 20.0, ..row };
    let traffic = vec![
        brief(row(2, 1, Class::Reading, (0.0, 1, 0.0))),
        brief(row(1, 2, Class::Task, (1.0, 1, 0.0))),
        row(1, 2, Class::Task, (2.0, 1, 0.0)),
    ];
    let (_, summary) =
        play(Workload { contacts: vec![link(1, 2, 99.0, 400.0)], traffic, ..field(&[Post], 1, 32 << 10, 400.0) });
    assert!(summary.verdicts.iter().all(|one| one.kept), "{summary}");
    assert_eq!(Vec::from_iter(summary.lives.iter().map(|life| life.expired_s.is_finite())), [true, true, false]);
    assert!(summary.lives[2].receipt_s.is_finite());
}

#[test]
fn the_radio_is_on_for_under_one_percent_in_a_quiet_cell() {
    let (leaves, duration_s) = (2..=11, 2.0 * HOUR_S);
    let contacts = leaves.clone().flat_map(|b| (1..b).map(move |a| link(a, b, 0.0, duration_s))).collect();
    let readings = leaves.clone().map(|leaf| row(leaf, 1, Class::Reading, (f64::from(leaf) * 7.0, 110, 60.0)));
    let traffic =
        readings.chain(leaves.clone().map(|leaf| row(1, leaf, Class::Task, (f64::from(leaf) * 300.0, 1, 0.0))));
    let workload = Workload { contacts, traffic: traffic.collect(), ..field(&[Post], 10, 64 << 10, duration_s) };
    let (record, _) = delivers_all(workload, None);
    for leaf in leaves {
        let asleep_s: f64 = record.air.iter().filter(|row| row.node == NodeId(leaf)).map(|row| row.asleep_s).sum();
        assert!(asleep_s > 0.99 * duration_s, "leaf {leaf} slept for {asleep_s} s");
    }
}

#[test]
fn an_issuer_refuses_what_a_leaf_cannot_take_and_says_why() {
    let mut mesh = chain(&[Post]);
    assert_eq!(mesh.send(1, 2, Class::Task, &[7; 513], HOUR_S), Err(Refusal::TooLarge { limit_bytes: 512 }));
    for class in [Class::Reading, Class::Alert, Class::Bulk] {
        assert_eq!(mesh.send(1, 2, class, b"hello", HOUR_S), Err(Refusal::NotForALeaf));
    }
    let group = Group::new([NodeId(2)], Class::Bulk, Duration::from_secs(3600));
    let refusal = Refusal::MembersRefused { nodes: [NodeId(2)].into(), refusal: Box::new(Refusal::NotForALeaf) };
    assert!(
        matches!(mesh.call(1, Request::SubmitGroup { group, body: vec![7; 9] }), Reply::Refused(it) if it == refusal)
    );
    runs_a_task(&mut mesh, 2);
}

#[test]
fn a_group_that_is_refused_an_order_too_long_for_its_leaf_is_told_which_member_that_is() {
    let mut mesh = chain(&[Post, Sensor, Sensor]);
    let group = Group::new([2, 3, 4].map(NodeId), Class::Task, Duration::from_secs(3600));
    let Reply::Refused(said) = mesh.call(1, Request::SubmitGroup { group, body: vec![7; 513] }) else { panic!() };
    let refusal = Box::new(Refusal::TooLarge { limit_bytes: 512 });
    assert_eq!(said, Refusal::MembersRefused { nodes: [NodeId(4)].into(), refusal });
}

#[test]
fn an_order_to_a_group_reaches_its_leaf_and_its_sensors() {
    let mut mesh = chain(&[Post, Sensor, Sensor]);
    let group = Group::new([2, 3, 4].map(NodeId), Class::Task, Duration::from_secs(3600));
    let Reply::Submitted(tasks) = mesh.call(1, Request::SubmitGroup { group, body: vec![7; 300] }) else { panic!() };
    mesh.run_for(90.0);
    tasks.into_iter().for_each(|task| assert_eq!(mesh.outcomes(task.unwrap().id), [Outcome::Delivered]));
}

#[test]
fn a_leaf_and_its_post_can_each_change_their_keys() {
    let mut mesh = chain(&[Post, Sensor]);
    for node in [1, 3].map(NodeId) {
        mesh.mesh().rotate(node).unwrap();
        let certificate = mesh.mesh().fleet().certificate(node);
        for ruling in [Ruling::Announce(certificate), Ruling::Revoke { node, up_to_generation: 0 }] {
            let decree = mesh.mesh().fleet().decree(ruling);
            mesh.call(2, Request::Publish(Box::new(decree)));
            mesh.run_for(60.0);
        }
        runs_a_task(&mut mesh, 3);
    }
}

#[test]
fn a_parent_takes_no_silence_for_death_but_gives_up_a_leaf_that_has_moved() {
    let mut mesh = chain(&[Post, Sensor]);
    let has_leaf = |mesh: &mut Harness, node| mesh.status(node).neighbours.iter().any(|one| one.node == NodeId(3));
    assert!(!mesh.run_until(HOUR_S, |mesh| mesh.mesh().leaf(NodeId(3)).unwrap().parent() != Some(NodeId(2))));
    mesh.cut(2, 3);
    mesh.connect(1, 3);
    assert!(mesh.run_until(120.0, |mesh| mesh.mesh().leaf(NodeId(3)).unwrap().parent() == Some(NodeId(1))));
    // Its former parent overhears it again.
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    assert!(has_leaf(&mut mesh, 1) && !has_leaf(&mut mesh, 2));
    runs_a_task(&mut mesh, 3);
}

#[test]
fn a_leaf_confirms_the_clock_of_a_post_that_has_no_other_neighbour() {
    let mut mesh = chain(&[Post]);
    mesh.cut(1, 2);
    let task = mesh.send(1, 2, Class::Task, b"open the valve", HOUR_S).unwrap();
    mesh.act(1, [Action::Kill]);
    mesh.run_for(300.0);
    mesh.act(1, [Action::Start]);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
}

#[test]
fn a_task_that_is_issued_while_a_leaf_is_off_runs_soon_after_an_erasure() {
    for (nodes, up_s) in
        [&[Post][..], &[Post, Sensor]].into_iter().flat_map(|nodes| [30.0, 60.0, 95.0].map(|s| (nodes, s)))
    {
        let (mut mesh, leaf) = (chain(nodes), nodes.len() as u32 + 1);
        mesh.act(leaf, [Action::Kill, Action::Erase, Action::Start]);
        mesh.run_for(up_s);
        mesh.act(leaf, [Action::Kill]);
        mesh.run_for(20.0);
        let task = mesh.send(1, leaf, Class::Task, b"wake", HOUR_S).unwrap();
        mesh.run_for(600.0);
        mesh.act(leaf, [Action::Start]);
        mesh.run_for(180.0);
        assert_eq!(mesh.outcomes(task), [Outcome::Delivered], "{nodes:?} {up_s}");
    }
}

#[test]
fn one_that_is_older_than_the_erasure_is_still_held_back() {
    let mut mesh = chain(&[Post]);
    mesh.act(2, [Action::Kill]);
    let task = mesh.send(1, 2, Class::Task, b"wake", HOUR_S).unwrap();
    mesh.run_for(2.0);
    mesh.act(2, [Action::Erase, Action::Start]);
    mesh.run_for(60.0);
    mesh.act(2, [Action::Kill]);
    mesh.run_for(600.0);
    mesh.act(2, [Action::Start]);
    mesh.run_for(180.0);
    assert_eq!((mesh.outcomes(task), mesh.status(1).blocking_tasks), (vec![], vec![task]));
}

fn passes(name: &str) {
    let script = std::fs::read_to_string(format!("tests/promises/cases/{name}.jsonl")).unwrap();
    assert_eq!(Case::from_script(&script, Tuning::default()).unwrap().symptoms(), [], "case {name}");
}

#[test]
fn a_skip_outlasts_a_reset_and_a_stale_hello_gives_no_date() {
    ["20000000978", "20000002026"].into_iter().for_each(passes);
}

#[test]
fn a_former_parent_gets_its_receipt_when_the_leaf_does() {
    passes("20000100240");
}

#[test]
fn a_task_that_ran_before_an_erasure_is_not_shown_as_skipped() {
    passes("20000301298");
}

#[test]
fn a_sensor_that_cannot_know_a_leaf_has_its_message_reported_expired() {
    let mut mesh = chain(&[Post, Sensor]);
    let sent = mesh.send(2, 3, Class::Reading, b"41 C", 60.0).unwrap();
    mesh.run_for(900.0);
    assert_eq!((mesh.outcomes(sent), mesh.holdings(2)), (vec![Outcome::Overdue, Outcome::Expired], vec![]));
}

#[test]
fn tasks_that_wait_for_an_absent_leaf_all_run_or_are_refused_at_once() {
    let mut mesh = chain(&[Post]);
    mesh.cut(1, 2);
    let lifetimes = (0..120).map(|number| if number % 2 == 0 { HOUR_S } else { DAY_S + 5000.0 * f64::from(number) });
    let sent = Vec::from_iter(lifetimes.map(|lifetime_s| mesh.send(1, 2, Class::Task, b"open", lifetime_s)));
    mesh.connect(1, 2);
    mesh.run_for(900.0);
    for task in sent {
        match task {
            Ok(task) => assert_eq!(mesh.outcomes(task), [Outcome::Delivered]),
            Err(refusal) => assert_eq!(refusal, Refusal::TooManyUnsettled),
        }
    }
}

#[test]
fn the_shipped_scenario_keeps_every_promise() {
    delivers_all(Workload::load("../../scenarios/leaves.toml".as_ref()).unwrap(), None);
}
