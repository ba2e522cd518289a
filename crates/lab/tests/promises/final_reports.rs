//! Nothing follows a final report but a delivered task's result, and what a node has forgotten is unknown.

use embermesh_api::Outcome::{Delivered, Expired, Finished, InDoubt, Overdue};
use embermesh_api::TaskResult;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{
    Kill, Pause, Restore, Resume, SetClock, Snapshot, Start, StartApplication, StopApplication,
};

use crate::bookings::{book, booked, try_once};
use crate::*;

/// Lets time pass without playing each second of it.
pub fn sleep_for_days(mesh: &mut Harness, days: f64) {
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Pause]));
    mesh.run_for(days * DAY_S);
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Resume]));
    mesh.run_for(60.0);
}

#[test]
fn an_old_disk_does_not_take_back_delivered_when_its_device_is_in_doubt() {
    let mut mesh = pair();
    let task = mesh.task(1, 2, HOUR_S);
    mesh.act(1, [Kill, Snapshot(0), Start]);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, WIPE);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 120.0);
    assert_eq!(mesh.outcomes(task), [Delivered]);
}

#[test]
fn a_copy_that_a_carrier_brings_back_is_not_reported_again() {
    for restart in [&[][..], &POWER_CUT] {
        let mut mesh = Harness::new(&[Post, Sensor, Truck]);
        let task = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 3, 30.0);
        mesh.meet(1, 2, 30.0);
        mesh.run_for(3.0 * HOUR_S);
        mesh.act(1, restart.to_vec());
        mesh.connect(1, 2);
        mesh.meet(1, 3, 60.0);
        assert_eq!((mesh.outcomes(task), mesh.holdings(3)), (vec![Delivered], vec![]));
    }
}

#[test]
fn a_retry_after_a_final_report_and_a_restart_is_neither_sent_nor_reported() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.act(2, [StopApplication]);
    let message = booked(&mut mesh, Class::Reading, 300, 20.0);
    let id = try_once(&mut mesh, &message);
    mesh.run_for(30.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(600.0);
    mesh.act(1, POWER_CUT);
    mesh.act(2, WIPE);
    assert_eq!(answer(&mut mesh, &message), Ok(Accepted { id, is_repeat: true, outcome: Some(Expired) }));
    mesh.run_for(120.0);
    assert_eq!((mesh.outcomes(id), mesh.delivered(2)), (vec![Overdue, Expired], vec![]));
}

#[test]
fn a_task_whose_booking_lapsed_before_a_restart_is_refused() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    let passed = booked(&mut mesh, Class::Task, 300, 20.0);
    for _ in 0..2 {
        mesh.task(1, 2, HOUR_S);
        mesh.run_for(20.0);
    }
    mesh.act(1, POWER_CUT);
    assert_eq!(answer(&mut mesh, &passed), Err(Refusal::BookingLapsed));
}

#[test]
fn what_was_delivered_is_reported_so_after_a_month_apart() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = pair();
        let id = mesh.send(1, 2, class, &READING, DAY_S).unwrap();
        mesh.connect(1, 2);
        assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2) == [id]));
        mesh.cut(1, 2);
        mesh.run_for(60.0);
        sleep_for_days(&mut mesh, 32.0);
        mesh.act(2, POWER_CUT);
        let new = mesh.send(1, 2, class, &READING, DAY_S).unwrap();
        mesh.meet(1, 2, 90.0);
        assert_eq!((mesh.outcomes(id), mesh.outcomes(new)), (vec![Overdue, Delivered], vec![Delivered]), "{class}");
    }
}

#[test]
fn a_source_whose_clock_stood_still_for_a_month_has_nothing_delivered_twice() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = Harness::new(&[Post, Sensor, Truck]);
        let id = mesh.send(1, 2, class, &READING, DAY_S).unwrap();
        mesh.connect(1, 2);
        assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2) == [id]));
        mesh.cut(1, 2);
        [1, 3].into_iter().for_each(|node| mesh.act(node, [Kill]));
        mesh.run_for(60.0);
        mesh.act(2, [Pause]);
        mesh.run_for(32.0 * DAY_S);
        mesh.act(2, [Resume]);
        mesh.run_for(60.0);
        mesh.act(2, POWER_CUT);
        [1, 3].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: -32.0 * DAY_S }, Start]));
        mesh.meet(1, 3, 60.0);
        mesh.meet(2, 3, 60.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![id], vec![Delivered]), "{class}");
    }
}

#[test]
fn a_late_retry_is_not_delivered_again_after_a_month() {
    for is_forgotten in [false, true] {
        let mut mesh = with_small_stores(&[Post, Sensor, Truck], &[2]);
        let mut message = booked(&mut mesh, Class::Reading, 300, 7.0 * DAY_S);
        message.envelope.receipt = false;
        let id = try_once(&mut mesh, &message);
        mesh.meet(1, 2, 120.0);
        if is_forgotten {
            crowd_out_the_ledgers(&mut mesh);
        }
        sleep_for_days(&mut mesh, 29.0);
        mesh.act(1, POWER_CUT);
        try_once(&mut mesh, &message);
        sleep_for_days(&mut mesh, 3.0);
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.delivered(2).into_iter().filter(|one| one.flow.source.0 == 1).collect::<Vec<_>>(), [id]);
    }
}

/// Node 3 starts so often that node 2, whose store is small, must forget its oldest ledgers after a month.
fn crowd_out_the_ledgers(mesh: &mut Harness) {
    mesh.connect(2, 3);
    for _ in 0..600 {
        mesh.act(3, POWER_CUT);
        let reading = mesh.reading(3, 2, DAY_S);
        assert!(mesh.run_until(60.0, |mesh| mesh.outcomes(reading) == [Delivered]));
    }
    mesh.act(3, [Kill]);
}

#[test]
fn refused_messages_that_are_abandoned_do_not_stop_later_ones() {
    for (class, lifetime_s, is_linked) in [(Class::Alert, DAY_S, false), (Class::Reading, 0.5, true)] {
        let mut mesh = Harness::new(&[Sensor, Post]);
        if is_linked {
            mesh.connect(1, 2);
        }
        let mut send = |lifetime_s: f64| {
            let envelope = Envelope { lifetime: Duration::from_secs_f64(lifetime_s), ..envelope(2, class, None) };
            let mut message = Submission { envelope, body: vec![7] };
            mesh.run_for(0.5);
            message.envelope.booking = Some(book(&mut mesh, &message)?);
            answer(&mut mesh, &message)
        };
        let accepted = (0..600).flat_map(|_| [lifetime_s, DAY_S]).filter(|&lifetime_s| send(lifetime_s).is_ok());
        assert!(accepted.count() >= 590, "{class}");
    }
}

#[test]
fn a_result_for_a_task_that_ran_is_taken_by_an_old_disk_before_the_first_read() {
    let mut mesh = pair();
    let task = mesh.task(1, 2, DAY_S);
    mesh.act(2, [Snapshot(0)]);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, [StopApplication, Kill, Restore(0), Start]);
    let result = TaskResult { succeeded: true, text: String::new() };
    let unproven = mesh.call(2, Request::Finish { task, result: result.clone() });
    assert!(matches!(unproven, Reply::Refused(Refusal::NotKnownServed)));
    assert!(matches!(mesh.call(2, Request::FinishServed { task, result: result.clone() }), Reply::Done));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(task), [Delivered, Finished(result)]);
}

#[test]
fn a_result_is_taken_after_a_lost_disk_once_the_record_has_the_task() {
    let mut mesh = pair();
    let task = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, WIPE);
    let result = TaskResult { succeeded: true, text: String::new() };
    let finish = |mesh: &mut Harness, task| mesh.call(2, Request::Finish { task, result: result.clone() });
    assert!(matches!(finish(&mut mesh, task), Reply::Refused(Refusal::NotKnownServed)));
    records::present(&mut mesh, 2, None);
    assert!(matches!(finish(&mut mesh, MessageId { seq: 1, ..task }), Reply::Refused(Refusal::UnknownMessage)));
    assert!(matches!(finish(&mut mesh, task), Reply::Done));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(task), [Delivered, Finished(result)]);
}

/// The device has the same disk and gets the same call as one that was restored.
#[test]
fn a_result_for_a_task_that_never_came_is_refused_before_the_first_read_too() {
    let mut mesh = pair();
    let task = mesh.task(1, 2, DAY_S);
    mesh.act(2, [Action::StopApplication]);
    mesh.act(2, POWER_CUT);
    let result = TaskResult { succeeded: true, text: String::new() };
    assert!(matches!(mesh.call(2, Request::Finish { task, result }), Reply::Refused(_)), "it was never served");
}

#[test]
fn a_result_is_taken_only_for_a_task_that_may_have_run() {
    let mut mesh = pair();
    let (ran, cancelled) = (mesh.task(1, 2, HOUR_S), mesh.task(1, 2, HOUR_S));
    let not_issued = MessageId { seq: cancelled.seq + 1, ..cancelled };
    mesh.call(1, Request::Cancel(cancelled));
    mesh.connect(1, 2);
    mesh.run_for(30.0);
    let result = TaskResult { succeeded: true, text: String::new() };
    let finish = |mesh: &mut Harness, task| {
        matches!(mesh.call(2, Request::Finish { task, result: result.clone() }), Reply::Done)
    };
    assert_eq!([ran, cancelled, not_issued].map(|task| finish(&mut mesh, task)), [true, false, false]);
    mesh.run_for(30.0);
    mesh.act(2, WIPE);
    assert!(![cancelled, not_issued].into_iter().any(|task| finish(&mut mesh, task)));
    // If the application is wrong about what it was served, only the issuer can tell.
    for task in [cancelled, not_issued] {
        assert!(matches!(mesh.call(2, Request::FinishServed { task, result: result.clone() }), Reply::Done));
    }
    mesh.run_for(60.0);
    let outcomes = [ran, cancelled, not_issued].map(|task| mesh.outcomes(task));
    assert_eq!(outcomes, [vec![Delivered, Finished(result)], vec![Expired], vec![]]);
}

#[test]
fn what_was_delivered_is_not_reported_expired_after_its_ledger_is_forgotten() {
    for class in [Class::Task, Class::Reading] {
        let mut mesh = with_small_stores(&[Post, Sensor, Truck], &[2]);
        let id = mesh.send(1, 2, class, &READING, DAY_S).unwrap();
        mesh.connect(1, 2);
        assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2) == [id]));
        mesh.cut(1, 2);
        crowd_out_the_ledgers(&mut mesh);
        sleep_for_days(&mut mesh, 32.0);
        mesh.act(2, POWER_CUT);
        let new = mesh.send(1, 2, class, &READING, DAY_S).unwrap();
        mesh.meet(1, 2, 90.0);
        assert_eq!((mesh.outcomes(id), mesh.outcomes(new)), (vec![Overdue, InDoubt], vec![Delivered]), "{class}");
    }
}

#[test]
fn a_booking_that_is_made_from_a_key_is_not_taken_for_newer_than_a_loss() {
    for has_receipt in [false, true] {
        let mut mesh = pair();
        let mut message = Submission { envelope: envelope(2, Class::Reading, Some("once")), body: vec![7] };
        let id = answer(&mut mesh, &message).unwrap().id;
        mesh.connect(1, 2);
        assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2) == [id]));
        mesh.run_for(if has_receipt { 10.0 } else { 0.0 });
        mesh.cut(1, 2);
        mesh.act(2, WIPE);
        mesh.run_for(600.0);
        message.envelope.booking = Some(book(&mut mesh, &message).unwrap());
        mesh.act(1, WIPE);
        try_once(&mut mesh, &message);
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.delivered(2), [id], "{has_receipt}");
    }
}

#[test]
fn a_task_that_was_reported_expired_is_traced_so_while_its_device_has_yet_to_hear() {
    let mut mesh = pair();
    let [first, _] = [10.0, DAY_S].map(|lifetime_s| mesh.task(1, 2, lifetime_s));
    mesh.run_for(20.0);
    let Reply::Trace(trace) = mesh.call(1, Request::Trace(first)) else { panic!() };
    assert_eq!((mesh.outcomes(first), trace.state), (vec![Expired], embermesh_api::status::State::Expired));
}

#[test]
fn a_task_that_ran_and_that_both_ends_have_forgotten_is_not_traced_as_expired_once_cancelled() {
    let mut mesh = with_small_stores(&[Post, Sensor, Truck], &[2]);
    let id = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [id]);
    crowd_out_the_ledgers(&mut mesh);
    sleep_for_days(&mut mesh, 32.0);
    mesh.act(2, POWER_CUT);
    mesh.act(1, [Kill, Action::Erase]);
    mesh.run_for(31.0 * DAY_S);
    mesh.act(1, [Start]);
    mesh.meet(1, 2, 60.0);
    assert!(matches!(mesh.call(1, Request::Cancel(id)), Reply::Done));
    mesh.meet(1, 2, 300.0);
    let Reply::Trace(trace) = mesh.call(1, Request::Trace(id)) else { panic!() };
    assert_eq!((mesh.outcomes(id), trace.state), (vec![Delivered], embermesh_api::status::State::InDoubt));
}
