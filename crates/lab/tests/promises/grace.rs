//! No lost disk holds up a device's tasks for more than a minute.

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};
use embermesh_node::api::Outcome::{InDoubt, Overdue};
use embermesh_node::api::Read;

use crate::*;

/// Device 2 has lost its disk between two tasks, and has just listed the first.
fn behind_a_doubt(lifetime_s: f64) -> (Harness, [MessageId; 2]) {
    let mut mesh = pair();
    let old = mesh.task(1, 2, lifetime_s);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.connect(1, 2);
    mesh.await_doubt(old, 30.0);
    (mesh, [old, new])
}

#[test]
fn an_unsettled_task_is_skipped_after_a_minute_and_its_issuer_hears_in_doubt_and_then_overdue() {
    for restarts in [false, true] {
        let (mut mesh, [old, new]) = behind_a_doubt(600.0);
        mesh.run_for(57.0);
        assert!(mesh.inbox(2).is_empty() && mesh.holds(1, old));
        mesh.run_for(5.0);
        assert_eq!((&mesh.inbox(2)[0], mesh.delivered(2)), (&Entry::Skipped(old), vec![new]));
        assert_eq!((mesh.outcomes(old), mesh.holdings(1)), (vec![InDoubt], vec![]));

        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
        mesh.run_for(500.0);
        assert_eq!(mesh.outcomes(old), [InDoubt]);
        mesh.run_for(HOUR_S);
        assert_eq!((mesh.outcomes(old), mesh.delivered(2)), (vec![InDoubt, Overdue], vec![new]));
    }
}

#[test]
fn the_minute_begins_with_the_first_read_that_could_list_the_task() {
    let mut mesh = pair();
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.run_for(1.0);
    mesh.act(2, [StopApplication]);
    // This ends the read that was left waiting.
    mesh.run_for(70.0);
    mesh.meet(1, 2, 300.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(58.0);
    assert_eq!(mesh.in_doubt(2), [old]);
    mesh.run_for(4.0);
    assert!(mesh.was_skipped(old));
}

#[test]
fn the_issuer_keeps_its_copy_until_the_skipped_entry_is_read() {
    let (mut mesh, [old, _]) = behind_a_doubt(DAY_S);
    mesh.act(2, [StopApplication]);
    mesh.run_for(300.0);
    mesh.act(2, POWER_CUT);
    mesh.run_for(30.0);
    assert!(mesh.holds(1, old));
    mesh.act(2, [StartApplication]);
    mesh.run_for(30.0);
    assert!(mesh.was_skipped(old) && !mesh.holds(1, old));
}

#[test]
fn an_issuer_that_missed_the_word_of_a_skip_lets_go_when_it_asks_again() {
    // An old disk raises no `overdue`, since its application may have had a final report.
    for (has_old_disk, outcomes) in [(false, &[InDoubt, Overdue][..]), (true, &[InDoubt])] {
        let (mut mesh, [old, _]) = behind_a_doubt(4.0 * HOUR_S);
        mesh.run_for(5.0);
        if has_old_disk {
            mesh.act(1, [Action::Snapshot(0)]);
            mesh.run_for(90.0);
            mesh.act(1, [Action::Kill, Action::Restore(0)]);
        } else {
            // The device's own answer lives an hour.
            mesh.act(1, [Action::Kill]);
            mesh.run_for(2.0 * HOUR_S);
        }
        mesh.act(1, [Action::Start]);
        assert!(mesh.was_skipped(old) && mesh.holds(1, old));
        mesh.run_for(30.0);
        assert!(!mesh.holds(1, old));
        mesh.run_for(5.0 * HOUR_S);
        let mut heard = mesh.outcomes(old);
        // An old disk may repeat a report.
        heard.dedup_by(|one, other| has_old_disk && one == other);
        assert_eq!(heard, outcomes);
    }
}

#[test]
fn a_mirror_keeps_a_task_until_its_skip_is_read_and_no_longer_whatever_became_of_the_issuer() {
    for fate in [&[][..], &[Action::Kill], &WIPE] {
        for unread_s in [1.0, 400.0] {
            let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
            let task = mesh.task(1, 2, DAY_S);
            mesh.connect(1, 3);
            mesh.run_for(40.0);
            mesh.act(2, WIPE);
            mesh.connect(2, 3);
            mesh.await_doubt(task, 30.0);
            mesh.run_for(50.0);
            mesh.act(1, fate.iter().cloned());
            mesh.act(2, [StopApplication]);
            mesh.run_for(unread_s);
            assert!(mesh.holds(3, task));
            mesh.act(2, [StartApplication]);
            mesh.run_for(60.0);
            assert!(mesh.was_skipped(task) && !mesh.holds(3, task), "{fate:?} {unread_s}");
            assert!(fate.len() == 1 || !mesh.holds(1, task), "{fate:?} {unread_s}");
            assert!(mesh.outcomes(task).iter().all(|outcome| *outcome == InDoubt));
        }
    }
}

#[test]
fn the_minute_adds_up_across_restarts() {
    let (mut mesh, [old, new]) = behind_a_doubt(DAY_S);
    for _ in 0..4 {
        mesh.run_for(25.0);
        mesh.act(2, POWER_CUT);
    }
    assert!(mesh.was_skipped(old) && mesh.delivered(2) == [new]);
}

#[test]
fn a_task_that_waits_for_its_issuers_word_holds_up_a_newer_one_only_for_the_minute() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.connect(2, 3);
    mesh.await_doubt(old, 90.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
    mesh.run_for(62.0);
    assert!(mesh.was_skipped(old) && mesh.delivered(2) == [new]);
}

#[test]
fn a_new_task_is_not_held_up_by_one_that_came_back_to_its_issuer_and_waits_for_one_that_nobody_has() {
    for device_loses_disk in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let before = mesh.disk(1).data_bytes();
        mesh.send(1, 2, Class::Task, &[0; 2000], DAY_S).unwrap();
        mesh.disk(1).scramble_at(before + 1000, 16);
        let returned = mesh.task(1, 2, DAY_S);
        mesh.connect(1, 3);
        mesh.run_for(40.0);
        mesh.act(2, WIPE.into_iter().filter(|_| device_loses_disk));
        mesh.act(1, WIPE);
        assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, returned)));
        mesh.run_for(20.0);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, if device_loses_disk { 60.0 } else { 30.0 });
        assert!(mesh.delivered(2) == [new] && mesh.was_skipped(returned), "{:?}", mesh.inbox(2));
    }
}

#[test]
fn a_task_that_came_back_to_its_issuer_runs_before_a_new_one() {
    for away_s in [0.0, 600.0] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let returned = mesh.task(1, 2, DAY_S);
        mesh.connect(1, 3);
        mesh.run_for(40.0);
        mesh.act(1, WIPE);
        assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, returned)));
        let new = mesh.task(1, 2, DAY_S);
        mesh.run_for(away_s);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), [returned, new]);
    }
}

#[test]
fn a_new_task_does_not_wait_for_an_issuers_application_that_reads_no_reports() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 10.0);
    mesh.act(1, [StopApplication]);
    mesh.act(1, WIPE);
    // Nothing has told this start of the last, so the device must ask about its task.
    let unnamed = mesh.task(1, 2, DAY_S);
    mesh.call(1, Request::ReadReports(Read { from: None, max_entries: 0, wait: Duration::ZERO }));
    mesh.act(1, POWER_CUT);
    mesh.meet(1, 2, 300.0);
    assert_eq!(mesh.inbox(2).len(), 1);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(2) == [first, new] && mesh.was_skipped(unnamed), "{:?}", mesh.inbox(2));
}
