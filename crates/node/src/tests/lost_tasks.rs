//! Tasks that outlive their issuer's disk.

use std::time::Duration;

use embermesh_api::{Entry, Envelope, Outcome, Refusal, Report, Request};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, MessageId, NodeId};

use super::mesh::Mesh;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Kept,
    Wiped,
    Restored,
}

fn task(mesh: &mut Mesh, lifetime_s: u64, bytes: usize) -> MessageId {
    try_task(mesh, lifetime_s, bytes).unwrap()
}

fn try_task(mesh: &mut Mesh, lifetime_s: u64, bytes: usize) -> Result<MessageId, Refusal> {
    let envelope = Envelope {
        to: NodeId(3).into(),
        class: Class::Task,
        lifetime: Duration::from_secs(lifetime_s),
        key: None,
        booking: None,
        receipt: true,
        age: Duration::ZERO,
        may_be_older: false,
    };
    let mut body = vec![0; bytes];
    blake3::Hasher::new().finalize_xof().fill(&mut body);
    mesh.submit(1, envelope, &body)
}

/// Truck 2 takes a short and two long tasks from post 1 to sensor 3, and the post restarts meanwhile. The truck is back at
/// the post with their notice when this returns.
fn carry_tasks(disk: Disk, bytes: usize) -> (Mesh, [MessageId; 3]) {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2)]);
    mesh.run_for(10);
    let copy = mesh.hosts[&1].disk.snapshot();
    let ids = [20, 3600, 3600].map(|lifetime_s| task(&mut mesh, lifetime_s, bytes));
    mesh.run_for(10);
    mesh.cut(1, 2);
    match disk {
        Disk::Kept => {}
        Disk::Wiped => mesh.burn(1),
        Disk::Restored => mesh.hosts.get_mut(&1).unwrap().disk = copy,
    }
    mesh.start(1);
    mesh.run_for(30);
    mesh.connect(2, 3);
    mesh.run_for(30);
    mesh.cut(2, 3);
    mesh.connect(1, 2);
    mesh.run_for(60);
    (mesh, ids)
}

fn make_a_round_trip(mesh: &mut Mesh) {
    for (from, to) in [(1, 3), (3, 1)] {
        mesh.cut(2, from);
        mesh.connect(2, to);
        mesh.run_for(60);
    }
}

fn final_reports(mesh: &Mesh) -> Vec<(MessageId, Outcome)> {
    let finals = mesh.hosts[&1].reports.iter().filter(|report| report.outcome != Outcome::Overdue);
    let mut finals: Vec<_> = finals.map(|report| (report.id, report.outcome.clone())).collect();
    finals.sort_by_key(|&(id, _)| id);
    finals
}

#[test]
fn each_has_one_final_report_whatever_its_size_and_whoever_restarts() {
    for disk in [Disk::Kept, Disk::Wiped, Disk::Restored] {
        for (bytes, restarted) in [2, 5000].into_iter().flat_map(|bytes| [None, Some(1), Some(3)].map(|it| (bytes, it)))
        {
            let (mut mesh, ids) = carry_tasks(disk, bytes);
            restarted.into_iter().for_each(|node| mesh.start(node));
            make_a_round_trip(&mut mesh);
            let expected =
                Vec::from_iter(ids.into_iter().zip([Outcome::Expired, Outcome::Delivered, Outcome::Delivered]));
            assert_eq!(final_reports(&mesh), expected, "{disk:?}, {bytes} bytes, {restarted:?}");

            // The same notice again, at a start that has never heard it.
            mesh.start(1);
            let notice = mesh.core(3).destination().own_notice(ids[0].flow).unwrap();
            mesh.core(1).source().conclude_from_tally(ids[0].flow, &notice.0.tally).unwrap();
            make_a_round_trip(&mut mesh);
            assert_eq!(final_reports(&mesh), expected, "{disk:?}, {bytes} bytes, {restarted:?}");
        }
    }
}

#[test]
fn an_issuer_that_has_lost_nothing_repeats_no_report_of_a_start_that_it_has_forgotten() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 3)]);
    let run_in_a_new_start = |_| {
        mesh.start(1);
        let id = task(&mut mesh, 3600, 2);
        mesh.run_for(60);
        id
    };
    let ids: Vec<_> = (0..20).map(run_in_a_new_start).collect();
    mesh.start(1);
    let notice = mesh.core(3).destination().own_notice(ids[0].flow).unwrap();
    mesh.core(1).source().conclude_from_tally(ids[0].flow, &notice.0.tally).unwrap();
    mesh.run_for(60);
    assert_eq!(mesh.outcomes(ids[0]), [Outcome::Delivered]);
}

/// Sends, cancels, carries, restarts and loses disks at random. Returns what was done, and each report that is not true.
fn untrue_reports(seed: u64) -> (Vec<String>, Vec<String>) {
    let mut dice = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut roll = |sides: u8| {
        let mut byte = [0];
        dice.fill(&mut byte);
        usize::from(byte[0] % sides)
    };
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
    mesh.run_for(10);
    mesh.cut(2, 3);
    let mut copies = [1, 3].map(|node| mesh.hosts[&node].disk.snapshot());
    let (mut steps, mut sent, mut entries, mut reports) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for _ in 0..30 {
        let (step, end) = (roll(16), roll(2));
        let node = [1, 3][end];
        steps.push(format!("{step}/{node}"));
        match step {
            0..5 => sent.extend(try_task(&mut mesh, [15, 60, 3600][roll(3)], [2, 5000][roll(2)]).ok()),
            5 if !sent.is_empty() => {
                _ = mesh.call(1, Request::Cancel(sent[sent.len() - 1 - roll(sent.len() as u8).min(2)]))
            }
            6..10 => {
                mesh.cut(2, 4 - node);
                mesh.connect(2, node);
            }
            10 => [1, 3].into_iter().for_each(|node| mesh.connect(2, node)),
            11 => copies[end] = mesh.hosts[&node].disk.snapshot(),
            12 => mesh.start([1, 2, 3][roll(3)]),
            13 => {
                mesh.hosts.get_mut(&node).unwrap().disk = copies[end].snapshot();
                mesh.start(node);
            }
            14 => {
                let host = mesh.hosts.get_mut(&node).unwrap();
                entries.append(&mut host.inbox);
                reports.append(&mut host.reports);
                mesh.burn(node);
                mesh.start(node);
            }
            _ if end == 0 => mesh.set_application_stuck(3, true),
            _ => mesh.start(3),
        }
        mesh.run_for([0, 3, 10, 40][roll(4)]);
    }
    mesh.start(3);
    [1, 3].into_iter().for_each(|node| mesh.connect(2, node));
    mesh.run_for(200);
    entries.extend(mesh.hosts[&3].inbox.clone());
    reports.extend(mesh.hosts[&1].reports.clone());
    let has_run = |id| entries.iter().any(|entry| matches!(entry, Entry::Message(task) if task.id == id));
    let is_true = |report: &&Report| match report.outcome {
        _ if !sent.contains(&report.id) => false,
        Outcome::Delivered => has_run(report.id),
        Outcome::Expired => !has_run(report.id),
        _ => true,
    };
    let untrue = reports.iter().filter(|report| !is_true(report));
    (
        steps,
        untrue.map(|report| format!("{} {:?} sent={}", report.id, report.outcome, sent.contains(&report.id))).collect(),
    )
}

#[test]
fn no_report_is_untrue_or_invented_whoever_loses_a_disk() {
    for seed in 0..20 {
        let (steps, untrue) = untrue_reports(seed);
        assert_eq!(untrue, [""; 0], "seed {seed}: {steps:?}");
    }
}
