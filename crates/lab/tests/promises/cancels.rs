//! A cancellation is as durable as a message.

use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start, StopApplication};

use crate::*;

#[test]
fn a_cancelled_task_does_not_run_though_its_issuer_loses_its_disk() {
    for (cancel_after_s, away_s) in [(5.0, 15.0), (32.0, 15.0), (32.0, 3.0 * HOUR_S)] {
        for loss in [WIPE, [Kill, Restore(0), Start]] {
            let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
            mesh.connect(1, 3);
            mesh.run_for(20.0);
            let cancelled = mesh.task(1, 2, DAY_S);
            mesh.act(1, [Snapshot(0)]);
            mesh.run_for(cancel_after_s);
            let before = mesh.task(1, 2, DAY_S);
            mesh.call(1, Request::Cancel(cancelled));
            mesh.run_for(30.0);
            mesh.act(1, loss);
            mesh.run_for(away_s);
            let after = mesh.task(1, 2, DAY_S);
            mesh.connect(2, 3);
            mesh.meet(1, 2, 30.0);
            let case = format!("{cancel_after_s} {away_s} {loss:?}");
            assert_eq!((mesh.delivered(2), mesh.was_skipped(cancelled)), (vec![before, after], true), "{case}");
            assert_eq!(mesh.outcomes(cancelled), [Expired], "{case}");
        }
    }
}

#[test]
fn a_mirror_delivers_nothing_that_a_source_cancelled_before_it_burnt() {
    for (source, destination, class) in [(1, 2, Class::Task), (2, 1, Class::Reading), (2, 1, Class::Bulk)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        mesh.connect(source, 3);
        // More than one question can name.
        let sent: Vec<_> = (0..70)
            .map(|n| mesh.send(source, destination, class, &vec![7; 10 + n % 2 * 3000], DAY_S).unwrap())
            .collect();
        mesh.run_for(40.0);
        assert!(sent.iter().all(|&id| mesh.holds(3, id)));
        sent[1..].iter().for_each(|&id| _ = mesh.call(source, Request::Cancel(id)));
        mesh.run_for(30.0);
        mesh.act(source, [Kill]);
        mesh.run_for(2.0 * HOUR_S);
        mesh.meet(destination, 3, 120.0);
        assert_eq!(mesh.delivered(destination), sent[..1], "{class}");
    }
}

/// Node 1 has `count` tasks for node 2, which node 3 mirrors. A cancellation waits already, so no usual question is due.
fn with_mirrored_tasks(mut mesh: Harness, count: usize) -> (Harness, Vec<MessageId>) {
    mesh.connect(1, 3);
    let first = mesh.task(1, 2, DAY_S);
    let tasks = Vec::from_iter((0..count).map(|_| mesh.task(1, 2, DAY_S)));
    mesh.call(1, Request::Cancel(first));
    mesh.run_for(40.0);
    assert_eq!(mesh.status(1).on_one_disk, 0);
    (mesh, tasks)
}

fn assert_cancellations_outlive_their_issuer(mut mesh: Harness, tasks: &[MessageId]) {
    assert!(mesh.status(1).on_one_disk > 0);
    mesh.run_for(30.0);
    assert_eq!(mesh.status(1).on_one_disk, 0);
    mesh.act(1, [Kill]);
    mesh.meet(2, 3, 120.0);
    assert!(tasks.iter().all(|&id| mesh.was_skipped(id)), "{} ran", mesh.delivered(2).len());
}

#[test]
fn a_cancellation_at_an_issuer_that_has_rebooted_alone_gets_its_second_copy() {
    let (mut mesh, tasks) = with_mirrored_tasks(Harness::new(&[Post, Sensor, Sensor]), 1);
    mesh.cut(1, 3);
    mesh.act(1, POWER_CUT);
    mesh.call(1, Request::Cancel(tasks[0]));
    mesh.run_for(100.0);
    mesh.connect(1, 3);
    assert_cancellations_outlive_their_issuer(mesh, &tasks);
}

#[test]
fn so_do_those_that_were_being_gathered_at_a_crash() {
    let (mut mesh, tasks) = with_mirrored_tasks(Harness::new(&[Post, Sensor, Sensor]), 150);
    tasks.iter().for_each(|&id| _ = mesh.call(1, Request::Cancel(id)));
    mesh.act(1, [Kill, Start]);
    assert_cancellations_outlive_their_issuer(mesh, &tasks);
}

#[test]
fn so_do_those_at_an_issuer_that_is_full() {
    let (mut mesh, tasks) = with_mirrored_tasks(with_small_stores(&[Post, Sensor, Sensor], &[1]), 30);
    while mesh.send(1, 2, Class::Reading, &READING, DAY_S).is_ok() {}
    (0..5).for_each(|_| _ = mesh.task(1, 2, DAY_S));
    for &id in &tasks {
        mesh.run_for(40.0);
        mesh.call(1, Request::Cancel(id));
    }
    assert_cancellations_outlive_their_issuer(mesh, &tasks);
}

#[test]
fn an_issuer_can_cancel_a_task_that_it_lost_with_its_disk() {
    for bytes in [20, 9000] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        let ran = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 10.0);
        let lost = mesh.send(1, 2, Class::Task, &vec![7; bytes], DAY_S).unwrap();
        let next = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 40.0);
        mesh.act(1, WIPE);
        assert!([ran, lost].iter().all(|&id| matches!(mesh.call(1, Request::Cancel(id)), Reply::Done)));
        mesh.meet(1, 2, 30.0);
        mesh.meet(2, 3, 90.0);
        assert_eq!((mesh.delivered(2), mesh.was_skipped(lost)), (vec![ran, next], true));
        assert_eq!((mesh.outcomes(ran), mesh.outcomes(lost)), (vec![Delivered, Delivered], vec![]));
    }
}

#[test]
fn an_issuer_can_cancel_a_lost_task_though_nothing_has_shown_that_its_disk_is_old() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    mesh.run_for(1.0);
    mesh.act(1, [StopApplication, Snapshot(0)]);
    let lost = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(1, [Kill, Restore(0), Start]);
    assert!(matches!(mesh.call(1, Request::Cancel(lost)), Reply::Refused(Refusal::UnknownMessage)));
    mesh.call(1, Request::CancelIfLost(lost));
    assert!(matches!(mesh.call(1, Request::Cancel(lost)), Reply::Done));
    mesh.meet(1, 2, 30.0);
    mesh.meet(2, 3, 90.0);
    assert_eq!(mesh.delivered(2), []);
}

#[test]
fn a_cancelled_task_is_overdue_on_time_though_its_issuer_has_just_rebooted_alone() {
    let mut mesh = pair();
    mesh.act(1, POWER_CUT);
    let id = mesh.task(1, 2, 8.0);
    mesh.call(1, Request::Cancel(id));
    mesh.run_for(9.0);
    assert_eq!(mesh.outcomes(id), [Overdue]);
}

/// An open bug.
#[test]
#[should_panic(expected = "its mirror still owes it")]
fn a_mirror_that_restarts_lets_go_of_an_alert_that_was_cancelled_once_served() {
    use embermesh_api::Outcome::InDoubt;
    use embermesh_api::Read;
    let mut mesh = Harness::new(&[Post, Post, Sensor]);
    [1, 2].into_iter().for_each(|post| mesh.connect(post, 3));
    mesh.run_for(70.0);
    mesh.act(2, [StopApplication]);
    let id = mesh.send(1, 2, Class::Alert, &READING, DAY_S).unwrap();
    mesh.run_for(20.0);
    mesh.call(2, Request::ReadInbox(Read { from: None, max_entries: 5, wait: Duration::from_secs(5) }));
    mesh.call(1, Request::Cancel(id));
    mesh.run_for(1.0);
    mesh.act(3, POWER_CUT);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(600.0);
    assert_eq!(mesh.outcomes(id), [InDoubt]);
    assert!(!mesh.holds(3, id), "its mirror still owes it");
}

#[test]
fn a_task_that_expired_before_a_cancelled_one_holds_up_no_later_one_that_a_mirror_brings() {
    for cancel_after_s in [3.0, 40.0] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        mesh.connect(1, 3);
        let [_, cancelled, .., live] = [15.0, DAY_S, 15.0, 15.0, 15.0, 15.0, DAY_S].map(|it| mesh.task(1, 2, it));
        mesh.run_for(cancel_after_s);
        mesh.call(1, Request::Cancel(cancelled));
        mesh.run_for(60.0);
        mesh.act(1, [Kill]);
        mesh.meet(2, 3, 120.0);
        assert_eq!(mesh.delivered(2), [live], "{cancel_after_s}");
    }
}
