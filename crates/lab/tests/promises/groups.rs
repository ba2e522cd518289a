//! One body for many nodes.

use std::time::Duration;

use embermesh_api::{Accepted, Entry, Fingerprint, Group, Outcome, Refusal, Reply, Request};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_lab::faults::Action::{Erase, Kill, LoseUnsynced, Start};
use embermesh_lab::sim::{Harness, Options};

const MEMBERS: [u32; 3] = [2, 3, 4];
const ROLES: [Role; 4] = [Role::Post, Role::Sensor, Role::Sensor, Role::Sensor];

fn group(class: Class) -> Group {
    Group::new(MEMBERS.map(NodeId), class, Duration::from_secs(3600))
}

fn book(mesh: &mut Harness, group: &mut Group, body: &[u8]) {
    let request = Request::BookGroup { group: group.clone(), len: body.len() as u64, body: Fingerprint::of(body) };
    let Reply::Booked(results) = mesh.call(1, request) else { panic!("the group was not booked") };
    group.bookings = results.into_iter().map(Result::unwrap).collect();
}

fn submit(mesh: &mut Harness, group: &Group, body: &[u8]) -> Result<Vec<Accepted>, Refusal> {
    match mesh.call(1, Request::SubmitGroup { group: group.clone(), body: body.to_vec() }) {
        Reply::Submitted(results) => Ok(results.into_iter().map(Result::unwrap).collect()),
        Reply::Refused(refusal) => Err(refusal),
        other => panic!("a group was answered with {other:?}"),
    }
}

fn ids(accepted: &[Accepted]) -> Vec<MessageId> {
    accepted.iter().map(|one| one.id).collect()
}

fn join_and_run(mesh: &mut Harness) {
    MEMBERS.iter().for_each(|&member| mesh.connect(member - 1, member));
    mesh.run_for(120.0);
}

#[test]
fn each_member_runs_a_task_in_its_place_and_has_its_own_outcome() {
    let mut mesh = Harness::new(&ROLES);
    let before = mesh.send(1, 3, Class::Task, b"before", 3600.0).unwrap();
    let tasks = ids(&submit(&mut mesh, &group(Class::Task), b"raise sample rate").unwrap());
    let after = mesh.send(1, 3, Class::Task, b"after", 3600.0).unwrap();
    assert!(matches!(mesh.call(1, Request::Cancel(tasks[2])), Reply::Done));
    join_and_run(&mut mesh);
    assert_eq!(MEMBERS.map(|member| mesh.delivered(member)), [vec![tasks[0]], vec![before, tasks[1], after], vec![]]);
    let last = |&task: &MessageId| mesh.outcomes(task).pop().unwrap();
    assert_eq!(Vec::from_iter(tasks.iter().map(last)), [Outcome::Delivered, Outcome::Delivered, Outcome::Expired]);
}

#[test]
fn a_member_that_is_refused_is_named_and_the_others_are_sent_nothing() {
    let (mut mesh, mut group) = (Harness::new(&ROLES), group(Class::Task));
    group.members.extend([NodeId(8), NodeId(9)]);
    let refusal =
        Refusal::MembersRefused { nodes: [NodeId(8), NodeId(9)].into(), refusal: Box::new(Refusal::UnknownNode) };
    assert_eq!(submit(&mut mesh, &group, b"go"), Err(refusal));
    join_and_run(&mut mesh);
    assert!(MEMBERS.iter().all(|&member| mesh.inbox(member).is_empty()));
}

#[test]
fn a_store_that_fills_takes_each_group_whole_or_not_at_all() {
    let mut workload = Harness::workload(&ROLES);
    workload.nodes[0].storage_bytes = 128 << 10;
    let (mut mesh, mut accepted, mut refused) = (Harness::of(workload, Options::default()), Vec::new(), 0);
    for len in (0..2000).rev().step_by(10) {
        let group = Group { key: Some(len.to_string()), ..group(Class::Task) };
        match submit(&mut mesh, &group, &vec![7; len]) {
            Ok(all) => accepted.push(ids(&all)),
            Err(refusal) => refused += u32::from(refusal.is_temporary()),
        }
    }
    assert!(accepted.len() > 5 && refused > 100, "{} were accepted, and {refused} refused", accepted.len());
    join_and_run(&mut mesh);
    for (place, member) in MEMBERS.into_iter().enumerate() {
        assert_eq!(mesh.delivered(member), Vec::from_iter(accepted.iter().map(|all| all[place])));
    }
}

#[test]
fn a_retry_under_a_key_or_bookings_sends_nothing_twice() {
    for (class, is_booked) in [(Class::Task, false), (Class::Task, true), (Class::Bulk, false), (Class::Bulk, true)] {
        let (mut mesh, mut group) = (Harness::new(&ROLES), group(class));
        let body = vec![7; if class == Class::Task { 20 } else { 30_000 }];
        if is_booked {
            book(&mut mesh, &mut group, &body);
        } else {
            group.key = Some("once".into());
        }
        let first = ids(&submit(&mut mesh, &group, &body).unwrap());
        mesh.connect(1, 2);
        mesh.run_for(90.0);
        mesh.act(1, [Kill, if is_booked { Erase } else { LoseUnsynced }, Start]);
        assert_eq!(ids(&submit(&mut mesh, &group, &body).unwrap()), first);
        join_and_run(&mut mesh);
        assert_eq!(MEMBERS.map(|member| mesh.delivered(member)).concat(), first);
    }
}

#[test]
fn a_file_arrives_with_its_name_and_another_name_is_no_retry() {
    let (mut mesh, body) = (Harness::new(&ROLES), vec![7; 100_000]);
    let named = |name: &str| Group { key: Some("image".into()), name: Some(name.into()), ..group(Class::Bulk) };
    assert_eq!(submit(&mut mesh, &named("../boot"), &body), Err(Refusal::BadName));
    submit(&mut mesh, &named("größe 2.1.bin"), &body).unwrap();
    assert!(matches!(submit(&mut mesh, &named("other.bin"), &body), Err(Refusal::KeyInUse { .. })));
    join_and_run(&mut mesh);
    for member in MEMBERS {
        let [Entry::Message(file)] = mesh.inbox(member) else { panic!("node {member} has no file") };
        assert_eq!((file.len, file.name.as_deref()), (100_000, Some("größe 2.1.bin")));
    }
}
