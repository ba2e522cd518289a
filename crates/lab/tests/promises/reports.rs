//! Every message ends in a report, and every report is true.

use embermesh_api::Outcome::{Delivered, Expired, Finished, Overdue};
use embermesh_api::{Refusal, Reply, Request, TaskResult};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start, StartApplication, StopApplication};
use embermesh_lab::sim::Harness;

use crate::*;

/// A reading of sensor 2 for post 1, of which drone 3 has flown off with a copy.
fn with_a_copy_abroad(lifetime_s: f64) -> (Harness, MessageId) {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let id = mesh.reading(2, 1, lifetime_s);
    mesh.meet(2, 3, 30.0);
    assert!(mesh.holds(3, id));
    (mesh, id)
}

#[test]
fn what_never_left_its_source_expires_there() {
    let mut mesh = pair();
    let id = mesh.reading(2, 1, 20.0);
    mesh.run_for(19.0);
    assert_eq!(mesh.outcomes(id), []);
    mesh.run_for(2.0);
    assert_eq!(mesh.outcomes(id), [Expired]);
}

#[test]
fn what_expires_on_a_relay_is_overdue_at_once_and_expired_when_its_destination_says_so() {
    let (mut mesh, id) = with_a_copy_abroad(60.0);
    mesh.run_for(HOUR_S + 600.0);
    assert_eq!((mesh.outcomes(id), mesh.holds(3, id)), (vec![Overdue], false));
    mesh.act(2, POWER_CUT);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.outcomes(id), mesh.delivered(1)), (vec![Overdue, Expired], vec![]));
}

#[test]
fn what_expires_in_flight_is_not_delivered() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.radios[0].delay_ms = 1000.0;
    let mut mesh = Harness::of(workload, Default::default());
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    let id = mesh.reading(2, 1, 1.0);
    mesh.run_for(60.0);
    assert_eq!((mesh.outcomes(id), mesh.delivered(1)), (vec![Overdue, Expired], vec![]));
}

#[test]
fn a_file_counts_as_one_expired_message_wherever_it_expires() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Drone]);
    let abroad = mesh.send(2, 1, Class::Bulk, &[7; 20_000], 60.0).unwrap();
    mesh.meet(2, 3, 30.0);
    mesh.run_for(60.0);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert_eq!((mesh.outcomes(abroad), mesh.status(1).counters.expired), (vec![Overdue, Expired], 1));

    mesh.act(1, [StopApplication]);
    let first = mesh.reading(2, 1, DAY_S);
    mesh.run_for(5.0);
    let unread = mesh.send(2, 1, Class::Bulk, &[7; 20_000], 20.0).unwrap();
    mesh.run_for(60.0);
    mesh.act(1, [StartApplication]);
    mesh.run_for(30.0);
    assert!(mesh.was_skipped(unread));
    assert_eq!((mesh.delivered(1), mesh.status(1).counters.expired), (vec![first], 2));
}

#[test]
fn what_expires_in_the_inbox_is_served_as_skipped() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.run_for(20.0);
    mesh.act(1, [StopApplication]);
    let id = mesh.reading(2, 1, 20.0);
    mesh.run_for(10.0);
    mesh.act(1, POWER_CUT);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(id), [Overdue], "only the application's position can show that it was not had");
    mesh.act(1, [StartApplication]);
    mesh.run_for(30.0);
    assert!(mesh.was_skipped(id) && mesh.delivered(1).is_empty());
    assert_eq!(mesh.outcomes(id), [Overdue, Expired]);
}

#[test]
fn what_expires_while_its_source_is_off_is_overdue_without_any_neighbour() {
    let mut mesh = pair();
    let id = mesh.reading(2, 1, 60.0);
    mesh.act(2, [Kill]);
    mesh.run_for(300.0);
    mesh.act(2, [Start]);
    mesh.run_for(30.0);
    assert_eq!(mesh.outcomes(id), [Overdue]);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.outcomes(id), mesh.delivered(1)), (vec![Overdue, Expired], vec![]));
}

#[test]
fn what_arrived_is_never_reported_expired_however_late_its_receipt() {
    let (mut mesh, id) = with_a_copy_abroad(100.0);
    mesh.meet(1, 3, 30.0);
    mesh.run_for(300.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.outcomes(id), mesh.delivered(1)), (vec![Overdue, Delivered], vec![id]));
}

#[test]
fn receipts_come_for_a_backlog_with_more_holes_than_one_notice_can_tell() {
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    let lasting: Vec<_> = (0..500).map(|_| (mesh.reading(2, 1, 5.0), mesh.reading(2, 1, DAY_S)).1).collect();
    mesh.run_for(10.0);
    mesh.connect(1, 3);
    mesh.meet(2, 3, 60.0);
    assert_eq!(lasting.iter().filter(|&&id| mesh.outcomes(id) == [Delivered]).count(), lasting.len());
    assert_eq!((mesh.holdings(2), mesh.holdings(3)), (vec![], vec![]));
}

#[test]
fn a_cancelled_message_is_not_delivered_by_a_late_copy() {
    let (mut mesh, id) = with_a_copy_abroad(DAY_S);
    assert!(matches!(mesh.call(2, Request::Cancel(id)), Reply::Done));
    mesh.meet(1, 2, 30.0);
    mesh.meet(1, 3, 30.0);
    assert_eq!((mesh.outcomes(id), mesh.inbox(1)), (vec![Expired], &[Entry::Skipped(id)][..]));
}

#[test]
fn a_cancellation_survives_an_old_disk_at_either_end() {
    for node in [1, 2] {
        let (mut mesh, id) = with_a_copy_abroad(DAY_S);
        mesh.act(node, [Snapshot(0)]);
        mesh.call(2, Request::Cancel(id));
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.outcomes(id), [Expired]);
        mesh.act(node, [Kill, Restore(0), Start]);
        mesh.meet(1, 3, 30.0);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(1), []);
    }
}

#[test]
fn a_cancellation_that_comes_too_late_ends_in_a_receipt() {
    let (mut mesh, id) = with_a_copy_abroad(DAY_S);
    mesh.call(2, Request::Cancel(id));
    mesh.meet(1, 3, 30.0);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(id), [Delivered]);
    assert!(matches!(mesh.call(2, Request::Cancel(id)), Reply::Refused(Refusal::UnknownMessage)));
}

#[test]
fn a_cancelled_message_is_overdue_only_when_it_can_no_longer_start() {
    let (mut mesh, id) = with_a_copy_abroad(100.0);
    mesh.call(2, Request::Cancel(id));
    mesh.run_for(65.0);
    assert_eq!(mesh.outcomes(id), []);
    mesh.run_for(20.0);
    assert_eq!(mesh.outcomes(id), [Overdue]);
}

#[test]
fn a_cancelled_message_is_overdue_as_its_lifetime_ends() {
    let mut mesh = pair();
    let id = mesh.task(1, 2, 12.0);
    mesh.call(1, Request::Cancel(id));
    mesh.run_for(11.0);
    assert_eq!(mesh.outcomes(id), []);
    mesh.run_for(2.0);
    assert_eq!(mesh.outcomes(id), [Overdue]);
}

#[test]
fn a_report_waits_through_a_power_cut_for_its_application() {
    let mut mesh = pair();
    let id = mesh.reading(2, 1, 5.0);
    mesh.act(2, [StopApplication]);
    mesh.run_for(10.0);
    mesh.act(2, POWER_CUT);
    mesh.act(2, [StartApplication]);
    mesh.run_for(1.0);
    assert_eq!(mesh.outcomes(id), [Expired]);
}

#[test]
fn a_result_reaches_the_issuer_once_through_power_cuts() {
    let mut mesh = pair();
    let task = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    let result = TaskResult { succeeded: false, text: "lens fogged".to_owned() };
    assert!(matches!(mesh.call(2, Request::Finish { task, result: result.clone() }), Reply::Done));
    for _ in 0..2 {
        [1, 2].into_iter().for_each(|node| mesh.act(node, POWER_CUT));
        mesh.meet(1, 2, 30.0);
    }
    assert_eq!(mesh.outcomes(task), [Delivered, Finished(result)]);
}

#[test]
fn an_alert_overtakes_a_backlog_and_a_stream_of_them_is_limited() {
    let mut mesh = unpacked_pair();
    mesh.readings(2, 1, 1000);
    let alerts: Vec<_> = (0..40).map(|_| mesh.send(2, 1, Class::Alert, b"fire", DAY_S)).collect();
    assert_eq!(alerts.last(), Some(&Err(Refusal::RateLimited)));
    mesh.meet(1, 2, 60.0);
    let alerts: Vec<_> = alerts.into_iter().flatten().collect();
    assert!(alerts.len() >= 30 && alerts.iter().all(|alert| mesh.delivered(1)[..200].contains(alert)));
    assert!(mesh.send(2, 1, Class::Alert, b"fire", DAY_S).is_ok());
}

#[test]
fn a_cancellation_is_confirmed_when_the_application_has_read_it_or_the_lifetime_is_over() {
    for restarts in [false, true] {
        let mut mesh = pair();
        mesh.run_for(1.0);
        mesh.act(2, [Action::StopApplication]);
        mesh.run_for(70.0);
        let [long, short] = [DAY_S, 700.0].map(|lifetime_s| mesh.task(1, 2, lifetime_s));
        [long, short].into_iter().for_each(|id| _ = mesh.call(1, Request::Cancel(id)));
        mesh.connect(1, 2);
        mesh.run_for(690.0);
        assert_eq!(mesh.reports(1), []);
        assert!(mesh.status(1).counters.pieces_sent < 10);
        mesh.run_for(15.0);
        assert_eq!((mesh.outcomes(long), mesh.outcomes(short)), (vec![], vec![Overdue, Expired]));
        mesh.run_for(700.0);
        let later = mesh.task(1, 2, 5.0);
        mesh.run_for(30.0);
        assert_eq!(mesh.outcomes(later).last(), Some(&Expired));
        mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts).chain([Action::StartApplication]));
        mesh.run_for(30.0);
        assert_eq!(mesh.outcomes(long), [Expired]);
    }
}
