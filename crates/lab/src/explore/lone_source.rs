//! Cases in which whole pages go bad at a source that is alone, whose application may then submit everything again.
//!
//! What a retry is told is accepted must arrive. With no retry, only what lay in those pages may be lost, and one page must
//! leave a report of it.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::{Envelope, MAX_INLINE_BYTES, Outcome, Reply, Request, Submission};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_node::Tuning;
use embermesh_store::{LogStore, SimDisk, Store};
use embermesh_workload::{Contact, Fault, FaultKind, Traffic, Workload};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::case::{Case, Demand, Twist};
use crate::check::{Findings, Promise};
use crate::faults::{self, Action, Step};
use crate::sim::{Harness, Mesh, Options};

const SOURCE: NodeId = NodeId(1);
const DESTINATION: NodeId = NodeId(2);
const PAGE_BYTES: usize = 4096;
/// No piece takes less room in the store.
const LEAST_PIECE_BYTES: usize = 48;
const HEAL_S: f64 = 120.0;
const LIFETIME_S: f64 = 300.0;
/// Each task outlives the one before it by this much, so that it can run once a lost one has expired.
const TASKS_END_APART_S: u64 = 30;
const END_S: f64 = 1200.0;

pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let (dice, mut case) =
        (&mut ChaCha8Rng::seed_from_u64(seed), Case::empty(Options { tuning, ..Options::default() }));
    let mut workload = Workload { seed, duration_s: END_S, ..Harness::workload(&[Role::Post; 2]) };
    let rows = [
        (Class::Reading, 40, 400),
        (Class::Reading, 300, 200),
        (Class::Reading, 5000, 5),
        (Class::Alert, 100, 2),
        (Class::Task, 300, 3),
        (Class::Task, 9000, 2),
        (Class::Bulk, 20_000, 2),
        (Class::Bulk, 100_000, 1),
    ];
    for _ in 0..dice.random_range(1..=6) {
        let &(kind, bytes, most) = rows.choose(dice).expect("not empty");
        let (at_s, count) = (f64::from(dice.random_range(1..60)), dice.random_range(1..=most));
        let (from, to, lifetime_s) = (SOURCE, DESTINATION, LIFETIME_S);
        workload.traffic.push(Traffic { at_s, from, to, kind, bytes, lifetime_s, count, every_s: 0.0, group: None });
    }
    let damaged_s = f64::from(dice.random_range(30..90));
    case.twists.push((damaged_s, Twist::SpoilPages { place: dice.random(), pages: dice.random_range(1..=2) }));
    case.twists.extend(dice.random_bool(0.6).then_some((HEAL_S - 10.0, Twist::RetryAll)));
    for at_s in [f64::from(dice.random_range(1..60)), damaged_s, HEAL_S - 5.0] {
        let restart = Fault { at_s: at_s + 0.5, node: SOURCE, kind: FaultKind::PowerLoss, for_s: 0.0, value: 0.0 };
        workload.faults.extend(dice.random_bool(0.6).then_some(restart));
    }
    workload.contacts.push(Contact { start_s: HEAL_S, end_s: END_S, a: SOURCE, b: DESTINATION, radio: 0, loss: 0.0 });
    Case { workload, heal_s: HEAL_S, settled_s: END_S, demand: Demand::Salvage, is_packable: dice.random(), ..case }
}

enum Turn<'a> {
    Fault(Step),
    Twist(Twist),
    Send(&'a Traffic),
}

struct Sent {
    id: MessageId,
    message: Submission,
    /// How many pages have gone bad since its first try.
    bad_pages: usize,
    is_retried: bool,
}

pub(super) fn play(case: &Case) -> (Mesh, Findings) {
    let start = if case.is_packable { Harness::packing } else { Harness::of };
    let mut mesh = start(Workload { faults: Vec::new(), ..case.workload.clone() }, case.options);
    mesh.act(SOURCE.0, [Action::Kill]);
    mesh.disk(SOURCE.0).use_real_pages();
    mesh.act(SOURCE.0, [Action::Start]);
    let (mut sent, mut most_lost) = (Vec::<Sent>::new(), 0);
    for (at_s, turn) in agenda(case) {
        let wait_s = at_s - mesh.mesh().now_s();
        mesh.run_for(wait_s.max(0.0));
        match turn {
            Turn::Fault(step) => mesh.act(step.node.0, [step.action]),
            Turn::Send(row) => send(&mut mesh, row, case.workload.seed, &mut sent),
            Turn::Twist(Twist::SpoilPages { place, pages }) => {
                let disk = mesh.disk(SOURCE.0);
                let (before, page) =
                    (records_on(disk), u64::from(place) % disk.data_bytes().div_ceil(PAGE_BYTES as u64));
                disk.scramble_at(page * PAGE_BYTES as u64, pages * PAGE_BYTES);
                // Two pages can take the shared note of a backlog that reaches only a little beyond them.
                most_lost += before.saturating_sub(records_on(disk)) + (pages - 1) * PAGE_BYTES / LEAST_PIECE_BYTES;
                sent.iter_mut().for_each(|one| one.bad_pages += pages);
            }
            Turn::Twist(Twist::RetryAll) => {
                for one in &mut sent {
                    // Damage can take a key too, and its retry is then a new message.
                    one.is_retried = submit(&mut mesh, &one.message) == Some(one.id);
                }
            }
            Turn::Twist(twist) => unreachable!("such a case is drawn without {twist:?}"),
        }
    }
    let wait_s = case.settled_s - mesh.mesh().now_s();
    mesh.run_for(wait_s);
    let findings = check(&mesh, &sent, most_lost);
    (mesh.into_mesh(), findings)
}

fn agenda(case: &Case) -> Vec<(f64, Turn<'_>)> {
    let steps = faults::steps(&case.workload.faults);
    let mut agenda: Vec<_> = steps.into_iter().map(|step| (step.at_s, Turn::Fault(step))).collect();
    agenda.extend(case.workload.traffic.iter().map(|row| (row.at_s, Turn::Send(row))));
    agenda.extend(case.twists.iter().map(|&(at_s, twist)| (at_s, Turn::Twist(twist))));
    agenda.sort_by(|one, other| one.0.total_cmp(&other.0));
    agenda
}

fn records_on(disk: &SimDisk) -> usize {
    LogStore::open(disk.snapshot(), u64::from(u32::MAX)).expect("a copy has no faults").records() as usize
}

/// Every second message is booked, and the others have keys.
fn send(mesh: &mut Harness, row: &Traffic, seed: u64, sent: &mut Vec<Sent>) {
    for body in super::packing::bodies_of(row, seed) {
        let earlier_tasks =
            sent.iter().filter(|one| (one.id.flow.class, row.kind) == (Class::Task, Class::Task)).count();
        let lifetime = Duration::from_secs(row.lifetime_s as u64 + TASKS_END_APART_S * earlier_tasks as u64);
        let key = (seed + sent.len() as u64).is_multiple_of(2).then(|| sent.len().to_string());
        let (to, class, age) = (row.to.into(), row.kind, Duration::ZERO);
        let envelope = Envelope { to, class, lifetime, key, booking: None, receipt: true, age, may_be_older: false };
        let mut message = Submission { envelope, body };
        if message.envelope.key.is_none() {
            let Reply::Booked(mut results) = mesh.call(SOURCE.0, Request::Book(vec![message.intent()])) else { return };
            let Ok(booking) = results.remove(0) else { return };
            message.envelope.booking = Some(booking);
        }
        sent.extend(submit(mesh, &message).map(|id| Sent { id, message, bad_pages: 0, is_retried: false }));
    }
}

fn submit(mesh: &mut Harness, message: &Submission) -> Option<MessageId> {
    let request = match message.body.len() as u64 {
        ..=MAX_INLINE_BYTES => Request::Submit(vec![message.clone()]),
        len => Request::BeginUpload { envelope: message.envelope.clone(), len },
    };
    let mut reply = mesh.call(SOURCE.0, request);
    if let Reply::Uploading(upload) = reply {
        reply = mesh.call(SOURCE.0, Request::ContinueUpload { upload, bytes: message.body.clone() });
    }
    let Reply::Submitted(mut results) = reply else { return None };
    Some(results.remove(0).ok()?.id)
}

fn check(mesh: &Harness, sent: &[Sent], most_lost: usize) -> Findings {
    let (in_order, mut findings) = (mesh.delivered(DESTINATION.0), Findings::default());
    let delivered = BTreeSet::from_iter(in_order.iter().copied());
    if delivered.len() < in_order.len() {
        findings
            .add(Promise::AtMostOnce, "delivered twice", || format!("{} repeats", in_order.len() - delivered.len()));
    }
    let tasks = sent.iter().map(|one| one.id).filter(|id| id.flow.class == Class::Task && delivered.contains(id));
    let tasks: Vec<_> = tasks.collect();
    if !in_order.iter().filter(|id| tasks.contains(id)).eq(&tasks) {
        findings.add(Promise::TaskOrder, "tasks out of order after damage", || format!("{tasks:?}"));
    }
    let last_task = sent.iter().map(|one| one.id).rfind(|id| id.flow.class == Class::Task);
    for Sent { id, bad_pages, is_retried, .. } in sent {
        let (last, example) = (mesh.outcomes(*id).pop(), || id.to_string());
        match (delivered.contains(id), if *is_retried { 0 } else { *bad_pages }, last) {
            (true, _, Some(Outcome::Expired)) | (false, _, Some(Outcome::Delivered)) => {
                findings.add(Promise::TrueReports, "a false report after damage", example)
            }
            // With its outline gone too, a task is retried as after a lost disk, and gives way to any later one.
            (false, 0, Some(Outcome::Expired))
                if *bad_pages > 1 && id.flow.class == Class::Task && last_task != Some(*id) => {}
            (false, 0, _) => findings.add(Promise::Kept, "lost though accepted after the damage", example),
            (_, 0 | 1, None | Some(Outcome::Overdue)) => {
                findings.add(Promise::TrueReports, "no final report after one bad page", example)
            }
            _ => {}
        }
    }
    let lost = sent.iter().filter(|one| !delivered.contains(&one.id)).count();
    if lost > most_lost {
        findings.add(Promise::Kept, "damage took more than lay there", || format!("{lost}, and not {most_lost}"));
    }
    findings
}
