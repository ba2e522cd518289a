//! No timer gives up a live task. Later ones wait, the issuer is told what they wait for, and cancelling that frees them.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::Read;
use embermesh_api::status::Trace;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};

use crate::*;

/// Demands that issuer 1 names just these tasks. Then it cancels them, and meets device 2 for 30 s.
pub fn release(mesh: &mut Harness, blockers: &[MessageId]) {
    assert_eq!(sorted(mesh.status(1).blocking_tasks), sorted(blockers.iter().copied()));
    for &task in blockers {
        assert!(!mesh.was_skipped(task) && matches!(mesh.call(1, Request::Cancel(task)), Reply::Done));
    }
    mesh.meet(1, 2, 30.0);
    assert!(blockers.iter().all(|&task| mesh.was_skipped(task)), "{:?}", mesh.inbox(2));
    assert_eq!(mesh.status(1).blocking_tasks, []);
}

fn trace(mesh: &mut Harness, id: MessageId) -> Trace {
    let Reply::Trace(trace) = mesh.call(1, Request::Trace(id)) else { panic!() };
    trace
}

fn lacks(mesh: &mut Harness, task: MessageId) {
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![task] });
}

/// Device 2 has lost its disk between two tasks, and has just listed the first.
fn behind_a_doubt(lifetime_s: f64) -> (Harness, [MessageId; 2]) {
    let mut mesh = unpacked_pair();
    let old = mesh.task(1, 2, lifetime_s);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.connect(1, 2);
    mesh.await_doubt(old, 30.0);
    (mesh, [old, new])
}

#[test]
fn a_task_in_doubt_holds_up_the_next_until_it_is_cancelled_and_ends_in_doubt() {
    for restarted in [&[][..], &[1], &[2], &[1, 2]] {
        let (mut mesh, [old, new]) = behind_a_doubt(4.0 * HOUR_S);
        mesh.run_for(30.0);
        assert_eq!(*trace(&mut mesh, new).blocked_by, [old]);
        assert!(trace(&mut mesh, new).waiting_for.unwrap().contains(&old.to_string()));
        mesh.run_for(2.0 * HOUR_S);
        mesh.cut(1, 2);
        restarted.iter().for_each(|&node| mesh.act(node, POWER_CUT));
        assert!(mesh.inbox(2).is_empty() && mesh.holds(1, old));
        release(&mut mesh, &[old]);
        assert_eq!((&mesh.inbox(2)[0], mesh.delivered(2)), (&Entry::Skipped(old), vec![new]));

        lacks(&mut mesh, old);
        mesh.meet(1, 2, 3.0 * HOUR_S);
        // The second `in_doubt` answers the cancellation.
        assert_eq!(mesh.outcomes(old), [InDoubt, InDoubt, Overdue, InDoubt], "{restarted:?}");
        assert!(mesh.delivered(2) == [new] && mesh.holdings(1).is_empty());
    }
}

#[test]
fn an_issuer_awaits_a_cancelled_doubt_until_its_skip_is_read_and_asks_again_if_it_missed_the_word() {
    for misses_the_word in [false, true] {
        let (mut mesh, [old, new]) = behind_a_doubt(4.0 * HOUR_S);
        mesh.run_for(30.0);
        mesh.act(2, [StopApplication]);
        mesh.call(1, Request::Cancel(old));
        mesh.run_for(300.0);
        mesh.act(2, POWER_CUT);
        mesh.run_for(30.0);
        assert!(trace(&mut mesh, old).waiting_for.is_some() && mesh.outcomes(old) == [InDoubt]);
        mesh.act(1, misses_the_word.then_some(Action::Kill));
        mesh.act(2, [StartApplication]);
        if misses_the_word {
            // The device's own answer lives an hour.
            mesh.run_for(2.0 * HOUR_S);
            mesh.act(1, [Action::Start]);
        }
        mesh.run_for(30.0);
        assert!(mesh.was_skipped(old) && mesh.delivered(2) == [new] && mesh.holdings(1).is_empty());
        assert_eq!((trace(&mut mesh, old).waiting_for, mesh.outcomes(old)), (None, vec![InDoubt, InDoubt]));
        mesh.run_for(5.0 * HOUR_S);
        assert_eq!(mesh.outcomes(old), [InDoubt, InDoubt, Overdue, InDoubt]);
    }
}

#[test]
fn a_task_that_may_be_stale_is_named_though_it_blocks_from_inside_the_inbox() {
    for fate in [&[][..], &[Action::Erase]] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        mesh.meet(1, 2, 20.0);
        mesh.act(2, [StopApplication]);
        // This ends the read that was left waiting.
        mesh.run_for(70.0);
        let old = mesh.task(1, 2, HOUR_S);
        mesh.meet(1, 2, 20.0);
        mesh.act(1, POWER_CUT);
        let second = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 20.0);
        (1..=3).for_each(|node| mesh.act(node, [Action::Kill]));
        mesh.act(1, fate.iter().cloned());
        mesh.run_for(2.0 * HOUR_S);
        (1..=3).for_each(|node| mesh.act(node, [Action::Start]));
        mesh.act(2, [StartApplication]);
        mesh.connect(2, 3);
        mesh.meet(1, 2, 20.0);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.inbox(2).len(), trace(&mut mesh, new).blocked_by.to_vec()), (0, vec![old]), "{fate:?}");
        let Reply::Trace(on_device) = mesh.call(2, Request::Trace(new)) else { panic!() };
        assert!(on_device.waiting_for.unwrap().contains("an earlier task") && mesh.status(2).tasks_behind_a_gap == 2);
        release(&mut mesh, &[old]);
        assert_eq!(mesh.delivered(2), [second, new]);
    }
}

#[test]
fn every_blocker_is_named_and_no_task_that_only_waits() {
    let mut mesh = unpacked_pair();
    let old = [(); 3].map(|()| mesh.send(1, 2, Class::Task, &[0; 5000], DAY_S).unwrap());
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let new = [(); 2].map(|()| mesh.task(1, 2, DAY_S));
    mesh.meet(1, 2, 30.0);
    assert_eq!(*trace(&mut mesh, new[1]).blocked_by, old);
    release(&mut mesh, &old);
    assert_eq!(mesh.delivered(2), new);
}

#[test]
fn a_doubt_that_its_issuer_has_forgotten_holds_up_new_tasks_and_is_named() {
    for (is_lacked, wait_s) in [(false, 15.0), (true, 15.0), (false, HOUR_S), (true, HOUR_S)] {
        let mut mesh = unpacked_pair();
        mesh.act(1, [StopApplication]);
        let old = mesh.send(1, 2, Class::Task, &[0; 5000], DAY_S).unwrap();
        mesh.act(2, WIPE);
        mesh.meet(1, 2, 20.0);
        mesh.act(2, POWER_CUT);
        mesh.act(1, WIPE.into_iter().chain([StartApplication]));
        is_lacked.then(|| lacks(&mut mesh, old));
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, wait_s);
        assert_eq!((mesh.inbox(2).len(), trace(&mut mesh, new).blocked_by.to_vec()), (0, vec![old]));
        // In time the device makes the issuer its mirror, which can then report how the task ends.
        let is_back = mesh.holds(1, old);
        assert_eq!(is_back, wait_s == HOUR_S);
        release(&mut mesh, &[old]);
        assert_eq!(mesh.delivered(2), [new]);
        match is_back && is_lacked {
            true => assert_eq!(mesh.outcomes(old), [InDoubt, Expired]),
            false => assert!(mesh.outcomes(old).iter().all(|outcome| *outcome == InDoubt)),
        }
    }
}

#[test]
fn a_blocker_can_be_cancelled_though_its_issuer_has_not_noticed_losing_it() {
    let mut mesh = pair();
    mesh.run_for(1.0);
    mesh.act(1, [StopApplication, Action::Snapshot(0)]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 20.0);
    mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start, StartApplication]);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.inbox(2), []);
    release(&mut mesh, &[old]);
    assert_eq!(mesh.delivered(2), [new]);
}

#[test]
fn a_stale_copy_of_a_task_with_a_receipt_holds_up_nothing_though_its_issuer_has_restarted() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.meet(1, 2, 300.0);
    mesh.act(1, POWER_CUT);
    mesh.act(2, WIPE);
    mesh.connect(2, 3);
    mesh.await_doubt(old, 90.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.inbox(2).len(), mesh.in_doubt(2)), (vec![old, new], 2, vec![]));
}

#[test]
fn one_issuers_doubts_hold_up_no_others_tasks_even_in_a_small_store() {
    let mut mesh = with_small_stores(&[Post, Sensor, Post], &[2]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    (0..100).for_each(|_| _ = mesh.send(1, 2, Class::Task, &[0; 1500], DAY_S).unwrap());
    mesh.meet(1, 2, 120.0);
    let status = mesh.status(2);
    assert!(status.store_free_bytes > status.store_capacity_bytes / 4, "{}", status.store_free_bytes);
    let other = mesh.send(3, 2, Class::Task, &[0; 10_000], DAY_S).unwrap();
    mesh.meet(2, 3, 30.0);
    assert_eq!(mesh.delivered(2), [other]);
    mesh.reading(2, 3, DAY_S);
    mesh.call(1, Request::Cancel(old));
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.delivered(2).len(), 101);
}

#[test]
fn a_wait_of_days_costs_little_air() {
    let (mut mesh, _) = behind_a_doubt(7.0 * DAY_S);
    mesh.run_for(HOUR_S);
    let sent = |mesh: &mut Harness| mesh.status(1).counters.pieces_sent + mesh.status(2).counters.pieces_sent;
    let before = sent(&mut mesh);
    mesh.run_for(HOUR_S);
    assert!(sent(&mut mesh) - before <= 20);
}

#[test]
fn a_mirror_lets_go_of_a_cancelled_doubt_whatever_became_of_the_issuer() {
    for fate in [&[][..], &[Action::Kill], &WIPE] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let task = mesh.task(1, 2, DAY_S);
        mesh.connect(1, 3);
        mesh.run_for(40.0);
        mesh.act(2, WIPE);
        mesh.connect(2, 3);
        mesh.await_doubt(task, 30.0);
        mesh.run_for(600.0);
        assert!(mesh.holds(3, task) && mesh.inbox(2).is_empty());
        mesh.act(2, [StopApplication]);
        mesh.call(1, Request::Cancel(task));
        mesh.run_for(30.0);
        mesh.act(1, fate.iter().cloned());
        mesh.act(2, [StartApplication]);
        mesh.run_for(60.0);
        assert!(mesh.was_skipped(task) && !mesh.holds(3, task), "{fate:?}");
        assert!(fate.len() == 1 || !mesh.holds(1, task), "{fate:?}");
        assert!(mesh.outcomes(task).iter().all(|outcome| *outcome == InDoubt));
    }
}

#[test]
fn an_issuer_whose_old_disk_has_forgotten_cancelling_a_doubt_lets_go_of_it() {
    let (mut mesh, [old, _]) = behind_a_doubt(4.0 * HOUR_S);
    mesh.run_for(30.0);
    mesh.act(1, [Action::Snapshot(0)]);
    release(&mut mesh, &[old]);
    mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start]);
    assert!(mesh.holds(1, old));
    mesh.meet(1, 2, 30.0);
    assert!(!mesh.holds(1, old) && mesh.outcomes(old).iter().all(|outcome| *outcome == InDoubt));
}

#[test]
fn a_task_that_the_application_lacks_waits_for_its_issuers_word_through_restarts_and_then_runs() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.connect(2, 3);
    mesh.await_doubt(old, 90.0);
    lacks(&mut mesh, old);
    mesh.act(2, POWER_CUT);
    mesh.run_for(HOUR_S);
    mesh.act(2, POWER_CUT);
    assert!(mesh.inbox(2).is_empty() && mesh.in_doubt(2).is_empty());
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(old).pop()), (vec![old, new], Some(Delivered)));
}

#[test]
fn an_old_disk_does_not_run_a_task_again_that_the_application_once_lacked() {
    let (mut mesh, [old, new]) = behind_a_doubt(DAY_S);
    mesh.cut(1, 2);
    mesh.act(2, POWER_CUT);
    lacks(&mut mesh, old);
    mesh.act(2, [Action::Snapshot(0)]);
    mesh.act(1, [Action::Snapshot(1)]);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, [Action::Kill, Action::Restore(1), Action::Start]);
    mesh.act(2, [Action::Kill, Action::Restore(0), Action::Start]);
    crate::records::present(&mut mesh, 2, Some(0.0));
    mesh.meet(1, 2, 300.0);
    assert_eq!(mesh.delivered(2), [old, new]);
}

#[test]
fn a_task_that_came_back_to_its_issuer_waits_for_one_that_nobody_has_until_that_is_cancelled() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
    let before = mesh.disk(1).data_bytes();
    let lost = mesh.send(1, 2, Class::Task, &[0; 2000], DAY_S).unwrap();
    mesh.disk(1).scramble_at(before + 1000, 16);
    let returned = mesh.task(1, 2, DAY_S);
    mesh.connect(1, 3);
    mesh.run_for(40.0);
    mesh.act(1, WIPE);
    assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, returned)));
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, HOUR_S);
    assert_eq!(mesh.inbox(2), []);
    release(&mut mesh, &[lost]);
    assert_eq!(mesh.delivered(2), [returned, new]);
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
fn a_replaced_issuers_task_waits_for_those_that_the_device_holds() {
    for has_position in [false, true] {
        let mut mesh = pair();
        mesh.run_for(if has_position { 70.0 } else { 0.0 });
        mesh.act(2, [StopApplication].into_iter().chain(POWER_CUT));
        let mut tasks = vec![mesh.task(1, 2, DAY_S)];
        for _ in 0..3 {
            mesh.meet(1, 2, 20.0);
            mesh.act(1, (!has_position).then_some(StopApplication).into_iter().chain(WIPE));
            mesh.run_for(1.0);
            tasks.push(mesh.task(1, 2, DAY_S));
            if !has_position {
                break;
            }
        }
        mesh.meet(1, 2, 20.0);
        mesh.act(2, [StartApplication]);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), tasks, "{has_position}");
    }
}

#[test]
fn a_later_task_that_expires_unread_has_overtaken_nothing() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    mesh.run_for(70.0);
    let old = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(2, [StopApplication]);
    mesh.act(1, WIPE);
    mesh.run_for(1.0);
    let brief = mesh.task(1, 2, 200.0);
    mesh.meet(1, 2, 20.0);
    mesh.meet(2, 3, 300.0);
    mesh.act(2, [StartApplication]);
    let last = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert!(mesh.delivered(2) == [old, last] && mesh.was_skipped(brief), "{:?}", mesh.inbox(2));
}

#[test]
fn a_task_waits_for_an_issuer_whose_reports_are_not_read_and_is_named_meanwhile() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 10.0);
    mesh.act(1, [StopApplication]);
    mesh.act(1, WIPE);
    // Nothing has told this start of the last, so the device must ask about its task.
    let unnamed = mesh.task(1, 2, DAY_S);
    mesh.call(1, Request::ReadReports(Read { from: None, max_entries: 0, wait: Duration::ZERO }));
    mesh.act(1, POWER_CUT);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 300.0);
    assert!(mesh.inbox(2).len() == 1 && mesh.status(1).blocking_tasks.contains(&unnamed));
    mesh.call(1, Request::ReadReports(Read { from: None, max_entries: 0, wait: Duration::ZERO }));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [first, unnamed, new]);
}

#[test]
fn a_task_needs_no_round_trip_however_often_its_issuer_has_restarted() {
    for others_expire in [false, true] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let first = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        for _ in 0..20 {
            mesh.act(1, POWER_CUT);
            mesh.task(1, if others_expire { 2 } else { 3 }, 5.0);
            mesh.run_for(10.0);
        }
        let second = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 30.0);
        mesh.meet(2, 3, 30.0);
        assert_eq!(mesh.delivered(2), [first, second], "{others_expire}");
    }
}

#[test]
fn a_receipt_that_a_carrier_brings_from_a_lost_disk_ends_the_doubt_and_frees_the_next_task() {
    for later_s in [0.0, 1500.0] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let old = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 30.0);
        mesh.meet(2, 3, 30.0);
        mesh.act(2, WIPE);
        mesh.connect(1, 2);
        mesh.await_doubt(old, 30.0);
        mesh.run_for(20.0);
        let new = mesh.task(1, 2, DAY_S);
        mesh.run_for(later_s);
        mesh.meet(1, 3, 30.0);
        assert_eq!((mesh.outcomes(old), mesh.delivered(2)), (vec![InDoubt, Delivered], vec![old, new]), "{later_s}");
        assert!(!mesh.was_skipped(old) && mesh.status(1).blocking_tasks.is_empty());
    }
}

/// Device 2 has had only the second of two tasks, which has ended there. Their issuer has lost both, and sent a third.
/// Returns the first, which sensor 3 has, and the third.
fn behind_a_task_that_was_only_listed(lifetime_s: f64, device_restarts: bool) -> (Harness, [MessageId; 2]) {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
    let before = mesh.disk(1).data_bytes();
    let first = mesh.send(1, 2, Class::Task, &[0; 2000], lifetime_s).unwrap();
    mesh.meet(1, 3, 40.0);
    mesh.disk(1).scramble_at(before + 1000, 16);
    mesh.task(1, 2, 20.0);
    mesh.meet(1, 2, 10.0);
    assert!(mesh.holds(3, first) && !mesh.holds(2, first) && mesh.status(2).tasks_behind_a_gap == 1);
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    mesh.act(2, POWER_CUT.into_iter().filter(|_| device_restarts));
    let third = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 40.0);
    assert_eq!((mesh.delivered(2), mesh.status(1).blocking_tasks), (vec![], vec![first]));
    (mesh, [first, third])
}

#[test]
fn a_new_task_waits_for_one_that_its_device_has_only_seen_listed() {
    for device_restarts in [false, true] {
        let (mut mesh, [first, third]) = behind_a_task_that_was_only_listed(DAY_S, device_restarts);
        mesh.meet(2, 3, 60.0);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), [first, third], "{device_restarts}");

        let (mut mesh, [first, third]) = behind_a_task_that_was_only_listed(DAY_S, device_restarts);
        release(&mut mesh, &[first]);
        assert_eq!(mesh.delivered(2), [third]);

        let (mut mesh, [first, third]) = behind_a_task_that_was_only_listed(300.0, device_restarts);
        let now_s = mesh.mesh().now_s();
        mesh.run_for(299.0 - now_s);
        assert_eq!(mesh.delivered(2), []);
        mesh.run_for(15.0);
        assert!(mesh.delivered(2) == [third] && mesh.was_skipped(first));
    }
}

#[test]
fn a_retry_waits_for_a_task_that_was_listed_by_one_from_its_own_start_or_a_later_one() {
    for restarts_after_booking in [false, true] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        let before = mesh.disk(1).data_bytes();
        let first = mesh.send(1, 2, Class::Task, &[0; 2000], DAY_S).unwrap();
        mesh.meet(1, 3, 40.0);
        mesh.act(1, POWER_CUT);
        let mut retry = restarts_after_booking.then(|| bookings::booked(&mut mesh, Class::Task, 300, DAY_S));
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts_after_booking));
        mesh.disk(1).scramble_at(before + 1000, 16);
        mesh.task(1, 2, 20.0);
        let retry = retry.get_or_insert_with(|| bookings::booked(&mut mesh, Class::Task, 300, DAY_S));
        mesh.meet(1, 2, 10.0);
        assert!(!mesh.holds(2, first) && mesh.status(2).tasks_behind_a_gap == 1);
        mesh.act(1, WIPE);
        mesh.run_for(60.0);
        let last = bookings::try_once(&mut mesh, retry);
        mesh.meet(1, 2, 40.0);
        mesh.meet(2, 3, 60.0);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), [first, last], "{restarts_after_booking}");
    }
}

#[test]
fn word_of_a_wait_does_not_pile_up_while_its_issuer_signs_for_none() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.act(2, WIPE);
    mesh.connect(2, 3);
    mesh.meet(1, 2, 30.0);
    for _ in 0..40 {
        mesh.act(2, POWER_CUT);
        mesh.run_for(15.0);
    }
    let controls = mesh.holdings(2).into_iter().filter(|holding| holding.flow.class == Class::Control);
    let held: u64 = controls.map(|holding| holding.held.count()).sum();
    // Each start also asks its issuer one question, which every release answers.
    assert!(held < 40 + 16, "{held}");
    mesh.meet(1, 2, 60.0);
    release(&mut mesh, &[old]);
}

#[test]
fn a_task_that_is_settled_but_lacks_its_issuers_word_does_not_ask_to_be_settled() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let task = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(2, WIPE);
    mesh.meet(2, 3, 90.0);
    assert_eq!(mesh.in_doubt(2), [task]);
    lacks(&mut mesh, task);
    mesh.run_for(10.0);
    let Reply::Trace(trace) = mesh.call(2, Request::Trace(task)) else { panic!("no trace") };
    assert!(trace.waiting_for.unwrap().contains("the word of node 1"));
}
