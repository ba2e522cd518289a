//! Tasks keep their order when the issuer, the device or both lose a disk.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::Request;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{
    Erase, Kill, Restore, SetClock, Snapshot, Start, StartApplication, StopApplication,
};
use embermesh_lab::sim::Harness;

use crate::holdups::release;
use crate::*;

/// Device 2 meets `holder` until it lists `task`.
fn bring_into_doubt(mesh: &mut Harness, holder: u32, task: MessageId) {
    mesh.connect(2, holder);
    mesh.await_doubt(task, 90.0);
    mesh.run_for(5.0);
    mesh.cut(2, holder);
}

#[test]
fn no_task_from_before_its_issuers_loss_runs_after_one_from_after_it() {
    for has_position in [true, false] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        mesh.run_for(if has_position { 70.0 } else { 0.0 });
        let old = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 40.0);
        assert!(mesh.holds(3, old));
        mesh.act(1, WIPE);
        mesh.run_for(10.0);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        mesh.meet(2, 3, 60.0);
        // The application's position names the lost start. Without that, the device must ask.
        assert_eq!((mesh.delivered(2), mesh.was_skipped(old)), (vec![new], has_position));
        mesh.meet(1, 2, 30.0);
        assert!(mesh.delivered(2) == [new] && mesh.was_skipped(old));
    }
}

#[test]
fn a_task_needs_no_round_trip_after_its_issuer_has_restarted_or_lost_its_disk_whatever_the_clocks() {
    for loses_disk in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let first = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        for _ in 0..if loses_disk { 0 } else { 7 } {
            mesh.act(1, POWER_CUT);
            mesh.task(1, 3, DAY_S);
        }
        mesh.act(1, [Kill, SetClock { offset_s: -HOUR_S }].into_iter().chain(loses_disk.then_some(Erase)));
        mesh.act(1, [Start]);
        mesh.run_for(1.0);
        let second = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 30.0);
        mesh.meet(2, 3, 30.0);
        assert_eq!(mesh.delivered(2), [first, second], "{loses_disk}");
    }
}

#[test]
fn no_task_from_before_its_issuers_loss_runs_after_one_that_the_device_has_forgotten() {
    for copy_returns in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let old = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 40.0);
        mesh.act(1, WIPE);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        mesh.act(2, WIPE);
        if copy_returns {
            mesh.meet(1, 3, 120.0);
            assert!(mesh.holds(1, old));
        }
        bring_into_doubt(&mut mesh, 3, old);
        assert_eq!(mesh.in_doubt(2), [old]);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
        mesh.meet(1, 2, 30.0);
        let last = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        release(&mut mesh, &[old]);
        assert!(mesh.delivered(2) == [new, last] && mesh.was_skipped(old), "{:?}", mesh.inbox(2));
    }
}

#[test]
fn no_task_that_its_issuer_lost_and_got_back_with_an_old_disk_runs_after_one_from_between() {
    for (hears_receipt, reads_late) in [(true, false), (true, true), (false, false)] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let old = mesh.task(1, 2, DAY_S);
        mesh.act(1, [Snapshot(0)]);
        mesh.act(1, WIPE);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, if hears_receipt { 2 } else { 3 }, 20.0);
        mesh.act(1, [Kill, Restore(0)]);
        mesh.meet(2, 3, 30.0);
        mesh.act(2, WIPE);
        mesh.act(1, reads_late.then_some(StopApplication).into_iter().chain([Start]));
        bring_into_doubt(&mut mesh, 1, old);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
        mesh.meet(1, 2, 30.0);
        mesh.act(1, reads_late.then_some(StartApplication));
        let last = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 60.0);
        release(&mut mesh, &[old]);
        assert!(mesh.delivered(2) == [new, last] && mesh.was_skipped(old), "{:?}", mesh.inbox(2));
    }
}

#[test]
fn a_task_in_doubt_runs_once_its_issuer_says_that_it_still_has_it() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let id = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(1, POWER_CUT);
    mesh.act(2, WIPE);
    bring_into_doubt(&mut mesh, 3, id);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
    mesh.run_for(3.0 * HOUR_S);
    assert_eq!(mesh.inbox(2), []);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [id]);
}

#[test]
fn a_cancelled_task_does_not_run_though_its_device_lost_the_cancellation_and_the_application_asks_for_it() {
    for was_read in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let cancelled = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 40.0);
        mesh.call(1, Request::Cancel(cancelled));
        mesh.act(2, (!was_read).then_some(StopApplication));
        mesh.meet(1, 2, 30.0);
        let told = if was_read { (vec![Expired], 1) } else { (vec![], 0) };
        assert_eq!((mesh.outcomes(cancelled), mesh.inbox(2).len()), told);
        mesh.act(2, [Kill, Erase, Start, StartApplication]);
        bring_into_doubt(&mut mesh, 3, cancelled);
        assert_eq!(mesh.in_doubt(2), [cancelled]);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![cancelled] });
        mesh.meet(1, 2, 30.0);
        let next = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(2), mesh.holdings(2)), (vec![next], vec![]));
        assert_eq!((mesh.outcomes(cancelled).pop(), mesh.was_skipped(cancelled)), (Some(Expired), true), "{was_read}");
    }
}

#[test]
fn a_task_in_doubt_does_not_run_while_a_lost_disks_word_that_it_expired_is_on_its_way() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Drone]);
    let cancelled = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.call(1, Request::Cancel(cancelled));
    mesh.act(2, [StopApplication]);
    mesh.meet(1, 4, 30.0);
    mesh.meet(2, 4, 30.0);
    mesh.act(2, [Kill, Erase, Start, StartApplication]);
    bring_into_doubt(&mut mesh, 3, cancelled);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![cancelled] });
    mesh.meet(1, 2, 30.0);
    mesh.meet(1, 4, 30.0);
    assert!(mesh.delivered(2).is_empty() && mesh.was_skipped(cancelled));
}

#[test]
fn an_old_disk_at_the_issuer_reruns_nothing_and_stalls_nothing() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, DAY_S);
    mesh.act(1, [Snapshot(0)]);
    let forgotten = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, [Kill, Restore(0), Start]);
    let last = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [first, forgotten, last]);
}

#[test]
fn tasks_that_were_in_doubt_run_in_the_order_issued() {
    let mut mesh = pair();
    let mut tasks = Vec::new();
    for _ in 0..6 {
        tasks.extend([mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)]);
        mesh.act(1, POWER_CUT);
    }
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    let lacks = mesh.in_doubt(2);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks });
    mesh.run_for(1.0);
    assert_eq!(mesh.delivered(2), tasks);
}

/// Device 2 has lost its disk between two tasks, and has been sent both.
fn with_the_first_in_doubt(lifetime_s: f64, issuer_restarts: bool) -> (Harness, [MessageId; 2]) {
    let mut mesh = unpacked_pair();
    let old = mesh.task(1, 2, lifetime_s);
    mesh.act(2, WIPE);
    mesh.act(1, POWER_CUT.into_iter().filter(|_| issuer_restarts));
    mesh.meet(1, 2, 20.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 20.0);
    assert_eq!((mesh.in_doubt(2), mesh.inbox(2).len(), mesh.status(2).tasks_behind_a_gap), (vec![old], 0, 1));
    (mesh, [old, new])
}

#[test]
fn later_tasks_wait_for_one_in_doubt_until_it_is_settled() {
    for (was_had, issuer_restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut mesh, [old, new]) = with_the_first_in_doubt(DAY_S, issuer_restarts);
        let (had, lacks) = if was_had { (vec![old], vec![]) } else { (vec![], vec![old]) };
        mesh.call(2, Request::SettleDoubt { had, lacks: lacks.clone() });
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(old)), ([lacks, vec![new]].concat(), vec![InDoubt, Delivered]));
    }
}

#[test]
fn later_tasks_pass_one_in_doubt_when_its_lifetime_is_over_with_no_word_from_the_issuer() {
    let (mut mesh, [old, new]) = with_the_first_in_doubt(50.0, false);
    mesh.run_for(5.0);
    assert_eq!(mesh.delivered(2), []);
    mesh.run_for(8.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
    mesh.run_for(1.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(old)), (vec![new], vec![InDoubt, Overdue]));
    assert_eq!(mesh.inbox(2)[0], Entry::Skipped(old));
}

#[test]
fn cancelling_a_task_in_doubt_frees_those_behind_it_and_it_never_runs() {
    let (mut mesh, [old, new]) = with_the_first_in_doubt(DAY_S, true);
    mesh.call(1, Request::Cancel(old));
    mesh.meet(1, 2, 30.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
    mesh.run_for(1.0);
    assert_eq!(mesh.delivered(2), [new]);
}

#[test]
fn tasks_in_doubt_run_in_the_order_issued_whichever_is_settled_first() {
    let mut mesh = pair();
    let tasks = [mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)];
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    for task in tasks.into_iter().rev() {
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![task] });
        mesh.run_for(10.0);
    }
    assert_eq!(mesh.delivered(2), tasks);
}

#[test]
fn a_task_in_doubt_is_skipped_if_the_application_had_a_later_one() {
    let mut mesh = pair();
    let [old, new] = [mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)];
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.call(2, Request::SettleDoubt { had: vec![new], lacks: vec![old] });
    mesh.meet(1, 2, 30.0);
    assert!(mesh.delivered(2).is_empty() && mesh.was_skipped(old));
    assert_eq!(mesh.outcomes(old), [InDoubt, Expired]);
}

#[test]
fn a_replaced_device_does_not_wait_for_a_task_whose_receipt_has_since_come() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 30.0);
    let second = mesh.task(1, 2, DAY_S);
    mesh.meet(2, 3, 30.0);
    mesh.meet(1, 3, 30.0);
    assert_eq!(mesh.outcomes(first), [Delivered]);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![second] });
    mesh.run_for(1.0);
    assert_eq!(mesh.delivered(2), [first, second]);
}

#[test]
fn a_replaced_device_passes_a_missing_task_within_thirty_seconds_of_its_end_though_its_issuer_never_asks() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Drone]);
    let before = mesh.disk(1).data_bytes();
    let missing = mesh.send(1, 2, Class::Task, &[0; 2000], 50.0).unwrap();
    mesh.disk(1).scramble_at(before + 1000, 16);
    mesh.act(2, WIPE);
    mesh.run_for(30.0);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 4.0);
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 15.0);
    assert_eq!(mesh.inbox(2), []);
    mesh.meet(1, 2, 30.0);
    assert!(mesh.delivered(2) == [next] && mesh.was_skipped(missing));
}

#[test]
fn a_cancelled_task_is_not_reported_expired_while_old_disks_could_still_run_it() {
    for (device_had_it, issuer_goes_back) in [(false, true), (true, true), (true, false)] {
        let mut mesh = pair();
        mesh.run_for(1.0);
        mesh.act(2, [StopApplication]);
        // This ends the read that was left waiting.
        mesh.run_for(70.0);
        let id = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, if device_had_it { 30.0 } else { 0.0 });
        mesh.act(1, [Snapshot(0)]);
        mesh.act(2, [Snapshot(1)]);
        mesh.call(1, Request::Cancel(id));
        mesh.meet(1, 2, 30.0);
        mesh.act(1, [Kill, Restore(0), Start].into_iter().filter(|_| issuer_goes_back));
        mesh.act(2, [Kill, Restore(1), Start, StartApplication]);
        mesh.meet(1, 2, 90.0);
        let outcome = if mesh.delivered(2) == [id] { Delivered } else { Expired };
        assert_eq!(mesh.outcomes(id), [outcome], "{device_had_it} {issuer_goes_back}");
    }
}

#[test]
fn an_issuer_that_has_forgotten_a_cancellation_does_not_report_it_on_a_notice_alone() {
    let mut mesh = pair();
    let id = mesh.task(1, 2, DAY_S);
    mesh.act(1, [Snapshot(0)]);
    mesh.call(1, Request::Cancel(id));
    mesh.act(2, [StopApplication]);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(id), []);
    mesh.act(2, [StartApplication]);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.outcomes(id), mesh.inbox(2)), (vec![Expired], &[Entry::Skipped(id)][..]));
}

#[test]
fn a_task_that_clocks_cannot_place_runs_on_its_issuers_word() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 10.0);
    mesh.act(1, [Kill, Erase, SetClock { offset_s: HOUR_S }, Start]);
    let second = mesh.task(1, 2, DAY_S);
    mesh.run_for(2.0);
    mesh.act(1, [Kill, SetClock { offset_s: 0.0 }, Start]);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [first, second]);
}

#[test]
fn a_task_that_clocks_cannot_place_does_not_run_from_an_old_disk() {
    let mut mesh = pair();
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(1, [Snapshot(0)]);
    mesh.act(1, WIPE);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, [Kill, Restore(0), SetClock { offset_s: -HOUR_S }, Start]);
    mesh.meet(1, 2, 300.0);
    release(&mut mesh, &[old]);
    assert_eq!(mesh.delivered(2), [new]);
}

#[test]
fn a_device_that_restarts_between_a_carriers_visits_takes_its_replaced_issuers_word() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    for fault in [POWER_CUT, WIPE] {
        mesh.act(1, fault);
        mesh.run_for(3.0);
    }
    let second = mesh.task(1, 2, DAY_S);
    for _ in 0..3 {
        mesh.meet(1, 3, 30.0);
        mesh.meet(2, 3, 30.0);
        mesh.act(2, POWER_CUT);
    }
    assert_eq!(mesh.delivered(2), [first, second]);
}

#[test]
fn a_task_that_the_record_is_unsure_of_does_not_shut_out_an_earlier_one_of_which_it_is_too() {
    for is_unsure in [true, false] {
        let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor]);
        let (live, brief) = (mesh.task(1, 2, DAY_S), mesh.task(1, 2, 20.0));
        mesh.meet(1, 3, 15.0);
        mesh.act(1, WIPE);
        mesh.act(2, WIPE);
        mesh.run_for(30.0);
        let mut record = embermesh_api::Record::default();
        [brief].into_iter().chain(is_unsure.then_some(live)).for_each(|id| record.note_unsure(id, 1));
        mesh.call(2, Request::PresentRecord(Box::new(record)));
        mesh.call(1, Request::Cancel(brief));
        mesh.meet(1, 2, 30.0);
        assert!(mesh.was_skipped(brief));
        [(1, 2), (1, 3), (2, 3)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(120.0);
        assert_eq!((mesh.delivered(2), mesh.was_skipped(live)), (Vec::from_iter(is_unsure.then_some(live)), false));
        if !is_unsure {
            // Nobody can tell whether the later one ran, so it neither runs nor is given up, and its issuer is told.
            let next = mesh.task(1, 2, DAY_S);
            mesh.run_for(HOUR_S);
            assert!(mesh.delivered(2).is_empty() && mesh.status(1).blocking_tasks.contains(&live));
            mesh.call(1, Request::Cancel(live));
            mesh.run_for(30.0);
            assert_eq!((mesh.delivered(2), mesh.was_skipped(live)), (vec![next], true));
        }
    }
}

#[test]
fn a_task_that_was_lacked_and_has_ended_in_doubt_is_skipped_once() {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Drone]);
    let brief = mesh.task(1, 2, 100.0);
    mesh.run_for(5.0);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let later = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 20.0);
    mesh.meet(2, 3, 20.0);
    let mut record = embermesh_api::Record { covers: Some(Duration::ZERO), ..Default::default() };
    record.note_unsure(brief, 1);
    mesh.call(2, Request::PresentRecord(Box::new(record)));
    mesh.call(2, Request::SettleDoubt { had: vec![], lacks: vec![brief] });
    mesh.run_for(200.0);
    assert_eq!(mesh.inbox(2).iter().filter(|&entry| *entry == Entry::Skipped(brief)).count(), 1);
    assert_eq!(mesh.delivered(2), [later]);
}
