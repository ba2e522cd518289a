//! What the audit found when a lost disk was followed by slow disks and a backlog.

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start, StartApplication, StopApplication};

use crate::*;

#[test]
fn a_message_that_the_application_lacked_and_did_not_read_in_time_is_reported_expired() {
    for class in [Class::Reading, Class::Alert] {
        let mut mesh = pair();
        let id = mesh.send(2, 1, class, &READING, 200.0).unwrap();
        mesh.run_for(20.0);
        mesh.act(1, WIPE);
        mesh.meet(1, 2, 30.0);
        mesh.act(1, [StopApplication]);
        // This ends the read that was left waiting.
        mesh.run_for(70.0);
        mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
        mesh.run_for(85.0);
        mesh.act(1, [StartApplication]);
        mesh.run_for(1.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!((mesh.outcomes(id).last(), mesh.was_skipped(id)), (Some(&Expired), true), "{class}");
    }
}

#[test]
fn a_retry_of_a_task_that_has_run_does_not_overtake_an_earlier_task_in_doubt() {
    let mut mesh = pair();
    let message = bookings::booked(&mut mesh, Class::Task, 300, DAY_S);
    let first_try = bookings::try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    // For a month after its receipt, the issuer would know the retry for a repeat.
    mesh.run_for(100.0);
    final_reports::sleep_for_days(&mut mesh, 32.0);
    // After a lost disk, the issuer would give the retry up.
    mesh.act(1, POWER_CUT);
    let next = mesh.task(1, 2, DAY_S);
    mesh.act(1, POWER_CUT);
    let retry = bookings::try_once(&mut mesh, &message);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    assert_eq!(sorted(mesh.in_doubt(2)), sorted([next, retry]));
    mesh.call(2, Request::SettleDoubt { had: vec![retry], lacks: vec![next] });
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(retry).pop()), (vec![first_try, next], Some(Delivered)));
}

#[test]
fn a_new_task_does_not_wait_for_one_that_a_lost_disk_ran_once_its_issuer_has_heard_so() {
    for restarts in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let old = mesh.task(1, 2, DAY_S);
        mesh.act(1, [Snapshot(0)]);
        mesh.connect(1, 3);
        mesh.meet(2, 3, 30.0);
        mesh.cut(1, 3);
        mesh.act(2, WIPE);
        mesh.run_for(60.0);
        mesh.act(1, [Kill, Restore(0), Start]);
        let new = mesh.task(1, 2, DAY_S);
        // The drone still has the notice.
        mesh.meet(1, 3, 30.0);
        assert!(!mesh.holds(1, old));
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), [old, new]);
    }
}

#[test]
fn an_old_disk_lets_go_of_a_task_that_it_had_since_told_its_wiped_device_was_settled() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let ran = mesh.task(1, 2, DAY_S);
    mesh.act(1, [Snapshot(0)]);
    mesh.meet(1, 3, 30.0);
    mesh.meet(2, 3, 30.0);
    let next = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.meet(1, 3, 30.0);
    mesh.meet(1, 2, 30.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![next] });
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [ran, next]);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.outcomes(ran), mesh.holdings(1)), (vec![Delivered], vec![]));
}
