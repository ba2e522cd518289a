//! Tasks run in the order issued, and past a gap only once it is closed for good.

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_api::{Refusal, Reply, Request};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Start};
use embermesh_lab::sim::Harness;

use crate::*;

/// Post 1 has issued four tasks to sensor 2, and all have arrived but the second, which lives for 300 s.
fn with_the_second_stranded() -> (Harness, [MessageId; 4]) {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Post]);
    let first = mesh.task(1, 2, DAY_S);
    // Its only copy is spoilt on the issuer's disk, which strands it whatever the routing does.
    let before = mesh.disk(1).data_bytes();
    let second = mesh.send(1, 2, Class::Task, &[0; 2000], 300.0).unwrap();
    let tasks = [first, second, mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)];
    mesh.disk(1).scramble_at(before + 1000, 16);
    mesh.meet(1, 2, 30.0);
    (mesh, tasks)
}

#[test]
fn later_tasks_wait_visibly_for_a_stranded_one_and_run_after_its_end_with_no_word_from_the_issuer() {
    let (mut mesh, [first, second, third, fourth]) = with_the_second_stranded();
    mesh.run_for(265.0);
    assert_eq!((mesh.delivered(2), mesh.status(2).tasks_behind_a_gap), (vec![first], 2));
    mesh.run_for(15.0);
    assert_eq!(mesh.delivered(2), [first, third, fourth]);
    assert_eq!(mesh.inbox(2)[1], Entry::Skipped(second));
    mesh.act(2, POWER_CUT);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(second).last(), Some(&Expired));
}

#[test]
fn one_issuers_gap_does_not_hold_up_another() {
    let (mut mesh, [first, ..]) = with_the_second_stranded();
    let other = mesh.task(3, 2, DAY_S);
    mesh.meet(2, 3, 30.0);
    assert_eq!(mesh.delivered(2), [first, other]);
}

#[test]
fn cancelling_a_stranded_task_frees_those_behind_it() {
    let (mut mesh, [first, second, third, fourth]) = with_the_second_stranded();
    mesh.call(1, Request::Cancel(second));
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(second)), (vec![first, third, fourth], vec![Expired]));
}

#[test]
fn order_holds_across_many_restarts_of_the_issuer() {
    let mut mesh = pair();
    let mut tasks = Vec::new();
    for _ in 0..8 {
        tasks.extend([mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)]);
        mesh.act(1, POWER_CUT);
    }
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(2), tasks);
}

#[test]
fn short_tasks_that_expired_at_the_issuer_do_not_hold_up_long_ones() {
    let mut mesh = pair();
    let pairs: Vec<_> = (0..6).map(|_| (mesh.task(1, 2, 30.0 * DAY_S), mesh.task(1, 2, 5.0))).collect();
    mesh.run_for(10.0);
    mesh.meet(1, 2, 30.0);
    let (long, short): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
    assert_eq!(mesh.delivered(2), long);
    assert!(short.iter().all(|&id| mesh.outcomes(id) == [Expired]));
}

#[test]
fn large_tasks_reach_a_device_that_can_hold_only_one() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    let mut tasks = Vec::new();
    for _ in 0..4 {
        tasks.push(mesh.send(1, 2, Class::Task, &[0; 65_536], DAY_S).unwrap());
        mesh.act(1, [Kill, Start]);
    }
    mesh.meet(1, 2, 120.0);
    assert_eq!(mesh.delivered(2), tasks);
}

#[test]
fn a_task_whose_upload_was_abandoned_holds_up_nothing() {
    let mut mesh = unpacked_pair();
    let begin = || Request::BeginUpload { envelope: envelope(2, Class::Task, None), len: 5000 };
    let Reply::Uploading(abandoned) = mesh.call(1, begin()) else { panic!() };
    mesh.call(1, Request::ContinueUpload { upload: abandoned, bytes: vec![0; 4500] });
    let Reply::Uploading(slow) = mesh.call(1, begin()) else { panic!() };
    let first = mesh.task(1, 2, DAY_S);
    mesh.call(1, Request::AbortUpload(abandoned));
    let second = accepted(mesh.call(1, Request::ContinueUpload { upload: slow, bytes: vec![0; 5000] }));
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(second)), (vec![first, second], vec![Delivered]));
}

#[test]
fn only_an_issuer_can_send_a_task() {
    assert_eq!(pair().send(2, 1, Class::Task, b"stand down", DAY_S), Err(Refusal::NotAnIssuer));
}

/// They are 6 kB in all, which the link carries in 29 s when they have one lifetime.
#[test]
fn queued_tasks_of_mixed_lifetimes_cross_a_slow_link_in_time() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.radios[0].rate_bps = 20_000;
    let mut mesh = Harness::of(workload, Options::default());
    let tasks: Vec<_> = [2.0, 1.0].into_iter().cycle().take(300).map(|hours| mesh.task(1, 2, hours * HOUR_S)).collect();
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(2) == tasks, "{} arrived", mesh.delivered(2).len());
}
