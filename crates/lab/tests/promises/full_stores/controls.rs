//! Results, cancellations and lodged reports leave room for what matters more.

use embermesh_api::TaskResult;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::StopApplication;

use super::batch;
use crate::*;

fn finish(mesh: &mut Harness, task: MessageId) -> bool {
    let result = TaskResult { succeeded: true, text: format!("{task:x<500}", task = task.seq) };
    matches!(mesh.call(task.flow.destination.0, Request::Finish { task, result }), Reply::Done)
}

#[test]
fn cancelling_takes_little_room_and_still_outlives_the_sources_disk() {
    let mut mesh = with_small_stores(&[Post, Post, Sensor], &[3]);
    mesh.connect(2, 3);
    let ids = batch(&mut mesh, 3, 1, Class::Reading, 8, DAY_S, 400);
    mesh.run_for(30.0);
    let free_bytes = mesh.status(3).store_free_bytes;
    ids.iter().for_each(|&id| _ = mesh.call(3, Request::Cancel(id)));
    mesh.run_for(30.0);
    assert!(mesh.status(3).store_free_bytes + 5000 > free_bytes);
    mesh.act(3, [Action::Kill]);
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(1).is_empty() && ids.iter().all(|&id| mesh.was_skipped(id)));
}

#[test]
fn unread_results_that_a_small_neighbour_cannot_keep_hold_up_no_cancellation() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    mesh.connect(1, 2);
    mesh.act(1, [StopApplication]);
    for _ in 0..400 {
        let task = mesh.task(1, 2, DAY_S);
        assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2).last() == Some(&task)));
        mesh.run_for(0.2);
        assert!(finish(&mut mesh, task));
    }
    mesh.run_for(600.0);
    let controls = mesh.status(1).owed.iter().find(|owed| owed.class == Class::Control).map_or(0, |owed| owed.bytes);
    assert!(controls < 50_000, "{controls}");
    mesh.act(2, [StopApplication]);
    let task = mesh.task(1, 2, DAY_S);
    mesh.run_for(5.0);
    mesh.call(1, Request::Cancel(task));
    mesh.run_for(30.0);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(5.0);
    assert!(mesh.was_skipped(task));
}

#[test]
fn results_for_a_post_that_is_away_leave_room_for_messages_to_another() {
    let mut mesh = with_small_stores(&[Post, Post, Sensor], &[3]);
    let tasks = batch(&mut mesh, 1, 3, Class::Task, 20, DAY_S, 300);
    mesh.meet(1, 3, 30.0);
    assert!(!tasks.into_iter().all(|task| finish(&mut mesh, task)));
    mesh.connect(2, 3);
    mesh.run_for(30.0);
    let sent = [Class::Alert, Class::Reading].map(|class| mesh.send(3, 2, class, &READING, DAY_S).unwrap());
    mesh.run_for(30.0);
    assert_eq!(mesh.received(2), sorted(sent));
}

/// Each comes too late to share a message with the one before.
#[test]
fn slow_cancellations_leave_room_for_an_alert() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Truck, Role::Sensor], &[1]);
    mesh.connect(1, 2);
    let readings = Vec::from_iter((0..130).map(|_| mesh.send(1, 3, Class::Reading, &[7; 20], DAY_S).unwrap()));
    while mesh.send(1, 3, Class::Reading, &READING, DAY_S).is_ok() {}
    for id in readings {
        mesh.call(1, Request::Cancel(id));
        mesh.run_for(3.0);
    }
    mesh.send(1, 3, Class::Alert, &[7; 1000], DAY_S).unwrap();
}
