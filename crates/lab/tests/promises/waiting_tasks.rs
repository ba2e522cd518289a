//! A task that waits for a file runs only after that file, and in its place among its issuer's tasks.

use std::time::Duration;

use embermesh_api::{AwaitedFile, Group, Outcome, Read, Record, Reply, Request};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_lab::faults::Action::{Erase, Kill, SetClock, Start, StartApplication, StopApplication};
use embermesh_lab::sim::Harness;

use crate::Field;

const DAY_S: f64 = 86_400.0;

/// Node 1 is the issuer and node 3 its neighbour. Node 2, the member, is away.
fn mesh() -> Harness {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Truck]);
    mesh.connect(1, 3);
    mesh.run_for(30.0);
    mesh
}

/// It takes far longer to arrive than a task.
fn send_file(mesh: &mut Harness, lifetime_s: f64) -> MessageId {
    mesh.send(1, 2, Class::Bulk, &vec![7; 200_000], lifetime_s).unwrap()
}

fn send_after(mesh: &mut Harness, file: MessageId) -> MessageId {
    send_body_after(mesh, file, b"install".into())
}

fn send_body_after(mesh: &mut Harness, file: MessageId, body: Vec<u8>) -> MessageId {
    let after = [(NodeId(2), AwaitedFile { id: file, has_ended: false })].into();
    let group = Group { after, ..Group::new([NodeId(2)], Class::Task, Duration::from_secs_f64(DAY_S)) };
    match mesh.call(1, Request::SubmitGroup { group, body }) {
        Reply::Submitted(results) => results[0].clone().unwrap().id,
        other => panic!("{other:?}"),
    }
}

/// The ids of a file, the task that waits for it, and a later task.
fn rollout(mesh: &mut Harness, file_lifetime_s: f64) -> [MessageId; 3] {
    let file = send_file(mesh, file_lifetime_s);
    [file, send_after(mesh, file), mesh.send(1, 2, Class::Task, b"rollback", DAY_S).unwrap()]
}

/// The member gets both tasks, and only the beginning of the file.
fn meet_briefly(mesh: &mut Harness, [file, _, rollback]: [MessageId; 3]) {
    mesh.connect(1, 2);
    assert!(mesh.run_until(60.0, |mesh| mesh.holds(2, rollback)));
    mesh.cut(1, 2);
    mesh.run_for(20.0);
    assert!(!mesh.delivered(2).contains(&file));
}

#[test]
fn a_later_task_does_not_pass_it_whoever_restarts() {
    for restarted in [&[][..], &[1], &[2], &[1, 2]] {
        let mut mesh = mesh();
        let ids = rollout(&mut mesh, DAY_S);
        meet_briefly(&mut mesh, ids);
        restarted.iter().for_each(|&node| mesh.act(node, [Kill, Start]));
        mesh.run_for(600.0);
        assert_eq!(mesh.delivered(2), []);
        mesh.connect(1, 2);
        assert!(mesh.run_until(600.0, |mesh| !mesh.delivered(2).is_empty()));
        mesh.run_for(1.0);
        assert_eq!(mesh.delivered(2), ids, "{restarted:?}");
    }
}

#[test]
fn its_issuer_is_told_that_it_holds_up_others_and_can_free_them() {
    let mut mesh = mesh();
    let lost = MessageId { seq: 1000, ..mesh.send(1, 2, Class::Bulk, b"other", DAY_S).unwrap() };
    let install = send_after(&mut mesh, lost);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!((mesh.status(1).blocking_tasks, mesh.status(2).tasks_behind_a_gap), (vec![], 0));
    let evacuate = mesh.send(1, 2, Class::Task, b"evacuate", DAY_S).unwrap();
    mesh.run_for(30.0);
    assert_eq!(mesh.status(1).blocking_tasks, [install]);
    mesh.call(1, Request::Cancel(install));
    mesh.run_for(5.0);
    assert_eq!([install, evacuate].map(|id| mesh.outcomes(id).pop()), [Outcome::Expired, Outcome::Delivered].map(Some));
}

#[test]
fn it_expires_with_its_file_and_the_later_one_runs() {
    for has_begun in [false, true] {
        let mut mesh = mesh();
        mesh.cut(1, 3);
        let ids @ [_, install, rollback] = rollout(&mut mesh, 300.0);
        has_begun.then(|| meet_briefly(&mut mesh, ids));
        mesh.run_for(400.0);
        mesh.connect(1, 2);
        mesh.run_for(30.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(install).pop()), (vec![rollback], Some(Outcome::Expired)));
    }
}

#[test]
fn so_it_does_if_its_file_ends_unread_or_is_cancelled() {
    for is_cancelled in [false, true] {
        let mut mesh = mesh();
        mesh.connect(1, 2);
        mesh.run_for(30.0);
        mesh.act(2, [StopApplication]);
        let [file, install, rollback] = rollout(&mut mesh, if is_cancelled { DAY_S } else { 600.0 });
        mesh.run_for(500.0);
        is_cancelled.then(|| mesh.call(1, Request::Cancel(file)));
        mesh.run_for(200.0);
        mesh.act(2, [StartApplication]);
        mesh.run_for(30.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(install).pop()), (vec![rollback], Some(Outcome::Expired)));
    }
}

#[test]
fn a_fast_clock_does_not_end_its_wait() {
    let mut mesh = mesh();
    let ids = rollout(&mut mesh, 3600.0);
    meet_briefly(&mut mesh, ids);
    mesh.act(2, [Kill, SetClock { offset_s: 7200.0 }, Start]);
    mesh.run_for(60.0);
    mesh.connect(1, 2);
    mesh.run_for(600.0);
    assert_eq!(mesh.delivered(2), ids);
}

#[test]
fn it_outlives_its_issuer() {
    let mut mesh = mesh();
    let ids = rollout(&mut mesh, DAY_S);
    mesh.run_for(600.0);
    mesh.act(1, [Kill]);
    mesh.connect(2, 3);
    mesh.run_for(600.0);
    assert_eq!(mesh.delivered(2), ids);
}

#[test]
fn a_record_clears_a_member_that_loses_its_disk_however_often_the_issuer_has_restarted() {
    let mut mesh = mesh();
    mesh.connect(1, 2);
    let file = send_file(&mut mesh, DAY_S);
    for _ in 0..4 {
        mesh.act(1, [Kill, Start]);
        mesh.send(1, 2, Class::Task, b"report", DAY_S).unwrap();
        mesh.run_for(200.0);
    }
    assert!(mesh.delivered(2).contains(&file));
    mesh.cut(1, 2);
    let install = send_after(&mut mesh, file);
    mesh.act(1, [Kill, Start]);
    mesh.act(2, [Kill, Erase, Start]);
    let mut record = Record::default();
    mesh.inbox(2).iter().for_each(|entry| record.note(entry));
    mesh.run_for(20.0);
    mesh.call(2, Request::PresentRecord(Box::new(record)));
    mesh.connect(1, 2);
    mesh.run_for(90.0);
    assert_eq!(mesh.outcomes(install).pop(), Some(Outcome::Delivered));
}

#[test]
fn its_issuer_is_told_if_its_file_is_in_doubt() {
    let mut mesh = mesh();
    let file = send_file(&mut mesh, DAY_S);
    mesh.act(2, [Kill, Erase, Start]);
    mesh.run_for(30.0);
    mesh.connect(1, 2);
    mesh.run_for(600.0);
    assert_eq!(mesh.in_doubt(2), [file]);
    let install = send_after(&mut mesh, file);
    mesh.run_for(30.0);
    assert_eq!(mesh.status(1).blocking_tasks, [install]);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![file] });
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(2), [file, install]);
}

/// A ledger keeps only its last few stretches of deliveries, so it cannot say how an earlier file ended.
#[test]
fn many_later_files_do_not_change_whether_it_runs() {
    for (is_expired, issuer) in [(true, Post), (false, Post), (false, Truck)] {
        let mut workload = Harness::workload(&[Post, Sensor, Post]);
        workload.nodes[0].role = issuer;
        let mut mesh = Harness::of(workload, Default::default());
        if issuer == Truck {
            // That gives it the member's key.
            mesh.meet(1, 2, 30.0);
        }
        let send = |mesh: &mut Harness, lifetime_s| mesh.send(1, 2, Class::Bulk, b"file", lifetime_s).unwrap();
        let file = send(&mut mesh, if is_expired { 5.0 } else { DAY_S });
        for lifetime_s in [5.0, DAY_S].repeat(1000) {
            send(&mut mesh, lifetime_s);
        }
        mesh.run_for(10.0);
        mesh.connect(1, 2);
        for _ in 0..3 {
            mesh.run_for(60.0);
            send(&mut mesh, DAY_S);
        }
        mesh.run_for(60.0);
        let after = [(NodeId(2), AwaitedFile { id: file, has_ended: true })].into();
        let group = Group { after, ..Group::new([NodeId(2)], Class::Task, Duration::from_secs_f64(DAY_S)) };
        let Reply::Submitted(results) = mesh.call(1, Request::SubmitGroup { group, body: b"install".into() }) else {
            panic!("the task is refused")
        };
        mesh.run_for(60.0);
        let outcome = if is_expired { Outcome::Expired } else { Outcome::Delivered };
        assert_eq!(mesh.outcomes(results[0].clone().unwrap().id).pop(), Some(outcome), "{issuer:?}");
    }
}

#[test]
fn the_tasks_behind_it_leave_room_for_its_file() {
    for (count, bytes) in [(1500, 100), (5, 60_000)] {
        let mut workload = Harness::workload(&[Post, Sensor]);
        workload.nodes[1].storage_bytes = 1 << 20;
        let mut mesh = Harness::of(workload, Default::default());
        let file = mesh.send(1, 2, Class::Bulk, &vec![7; 580_000], DAY_S).unwrap();
        let mut ids = vec![file, send_after(&mut mesh, file)];
        ids.extend((0..count).map(|_| mesh.send(1, 2, Class::Task, &vec![7; bytes], DAY_S).unwrap()));
        mesh.meet(1, 2, 90.0);
        assert!(mesh.delivered(2) == ids, "{count}: {} came", mesh.delivered(2).len());
    }
}

/// An open bug.
#[test]
#[should_panic(expected = "a task of 65000 bytes shuts out its file")]
fn so_does_a_long_task_itself() {
    for bytes in [100, 65_000] {
        let mut workload = Harness::workload(&[Post, Sensor]);
        workload.nodes[1].storage_bytes = 600_000;
        let mut mesh = Harness::of(workload, Default::default());
        let file = mesh.send(1, 2, Class::Bulk, &vec![7; 320_000], DAY_S).unwrap();
        let ids = [file, send_body_after(&mut mesh, file, vec![7; bytes])];
        mesh.meet(1, 2, 300.0);
        assert!(mesh.delivered(2) == ids, "a task of {bytes} bytes shuts out its file");
    }
}

/// An open bug. Node 3 has the copy of the waiting task, and node 4 those of the later ones.
#[test]
#[should_panic(expected = "6 later tasks shut out the file")]
fn so_do_later_tasks_that_arrive_before_it() {
    for (count, bytes) in [(1, 100), (6, 60_000)] {
        let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor]);
        (workload.nodes[1].storage_bytes, workload.nodes[2].storage_bytes) = (1 << 20, 128_000);
        let mut mesh = Harness::of(workload, Default::default());
        let file = mesh.send(1, 2, Class::Bulk, &vec![7; 580_000], DAY_S).unwrap();
        let mut ids = vec![file, send_after(&mut mesh, file)];
        mesh.connect(1, 3);
        mesh.run_for(30.0);
        ids.extend((0..count).map(|_| mesh.send(1, 2, Class::Task, &vec![7; bytes], DAY_S).unwrap()));
        mesh.meet(1, 4, 20.0);
        mesh.meet(2, 4, 20.0);
        assert!(!mesh.holds(2, ids[1]));
        mesh.meet(1, 2, 300.0);
        assert!(mesh.delivered(2) == ids, "{count} later tasks shut out the file");
    }
}

#[test]
fn it_does_not_wait_for_a_file_that_has_ended_in_doubt() {
    for issuer_forgets in [false, true] {
        let mut mesh = mesh();
        mesh.connect(1, 2);
        mesh.run_for(30.0);
        mesh.act(2, [StopApplication]);
        let file = mesh.send(1, 2, Class::Bulk, b"file", 20.0).unwrap();
        mesh.run_for(5.0);
        mesh.call(2, Request::ReadInbox(Read { from: None, max_entries: 5, wait: Duration::from_secs(5) }));
        mesh.run_for(30.0);
        mesh.act(2, [StartApplication]);
        mesh.run_for(60.0);
        assert_eq!((mesh.outcomes(file).pop(), mesh.in_doubt(2)), (Some(Outcome::InDoubt), vec![]));
        mesh.act(1, [Kill, Erase, Start].into_iter().filter(|_| issuer_forgets));
        let (install, later) = (send_after(&mut mesh, file), mesh.task(1, 2, DAY_S));
        mesh.run_for(60.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(install)), (vec![later], vec![Outcome::Expired]));
    }
}

#[test]
fn nor_for_one_that_is_overdue_at_an_issuer_that_then_burns() {
    let mut mesh = mesh();
    let file = send_file(&mut mesh, 60.0);
    mesh.run_for(100.0);
    assert_eq!(mesh.outcomes(file), [Outcome::Overdue]);
    let (_, later) = (send_after(&mut mesh, file), mesh.task(1, 2, DAY_S));
    mesh.run_for(40.0);
    mesh.act(1, [Kill]);
    mesh.meet(2, 3, 90.0);
    assert_eq!(mesh.delivered(2), [later]);
}
