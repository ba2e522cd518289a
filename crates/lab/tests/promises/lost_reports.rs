//! Reports that the application has not read outlive the node's disk.

use std::collections::BTreeSet;

use embermesh_api::{Outcome, TaskResult, Warning};

use super::*;

/// Post 1 and devices 2 and 3. The post's application has read its reports, and has stopped.
fn unattended() -> Harness {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor]);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(1, [Action::StopApplication]);
    mesh
}

#[test]
fn every_kind_of_unread_report_comes_back_to_an_empty_or_old_disk() {
    for loss in [Action::Erase, Action::Restore(0)] {
        let mut mesh = unattended();
        mesh.act(1, [Action::Snapshot(0)]);
        // The second lives long enough to be copied, so only its device could call it expired.
        let (done, unreachable) = (mesh.task(1, 2, HOUR_S), mesh.task(1, 3, 30.0));
        mesh.run_for(40.0);
        mesh.act(2, [Action::StopApplication]);
        let expired = mesh.task(1, 2, 3.0);
        let result = TaskResult { succeeded: false, text: "lens fogged".into() };
        mesh.call(2, Request::Finish { task: done, result: result.clone() });
        mesh.run_for(10.0);
        mesh.act(1, [Action::Kill, loss, Action::Start, Action::StartApplication]);
        mesh.run_for(60.0);
        assert_eq!(mesh.outcomes(done), [Outcome::Delivered, Outcome::Finished(result)]);
        assert_eq!(mesh.outcomes(expired).last(), Some(&Outcome::Expired));
        assert_eq!(mesh.outcomes(unreachable), [Outcome::Overdue]);
    }
}

#[test]
fn a_neighbour_keeps_reports_only_until_they_are_read_and_none_repeats() {
    let mut mesh = unattended();
    let tasks: Vec<_> = (0..300).map(|_| mesh.task(1, 2, HOUR_S)).collect();
    for _ in 0..20 {
        mesh.run_for(30.0);
        mesh.act(1, POWER_CUT);
    }
    mesh.run_for(30.0);
    assert_ne!(mesh.holdings(2), []);
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!((mesh.holdings(1), mesh.holdings(2)), (vec![], vec![]));
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    assert_eq!(mesh.reports(1).iter().map(|report| report.id).collect::<Vec<_>>(), tasks);
}

#[test]
fn reports_pass_over_a_silent_neighbour_within_seconds() {
    let mut mesh = unattended();
    mesh.connect(1, 3);
    mesh.run_for(70.0);
    mesh.act(2, [Action::Pause]);
    let task = mesh.task(1, 3, HOUR_S);
    mesh.run_for(15.0);
    mesh.act(1, WIPE);
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
}

#[test]
fn reports_outlive_two_disks_in_a_row() {
    let mut mesh = unattended();
    let task = mesh.task(1, 2, HOUR_S);
    for _ in 0..2 {
        mesh.run_for(60.0);
        mesh.act(1, WIPE);
    }
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
}

#[test]
fn unread_reports_outlive_the_disk_of_a_full_node() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = with_small_stores(&[Role::Post, Role::Sensor, Role::Sensor], &[1]);
        mesh.connect(1, 2);
        mesh.run_for(10.0);
        let stranded = (0..1000).map_while(|_| mesh.send(1, 3, class, &READING, DAY_S).ok()).count();
        assert!(stranded < 1000, "the node never filled");
        mesh.act(1, [Action::StopApplication]);
        let mut done = Vec::new();
        for _ in 0..5 {
            done.push(accepted(mesh.call(1, submit(envelope(2, Class::Reading, None)))));
            mesh.run_for(2.0);
        }
        mesh.run_for(20.0);
        mesh.act(1, WIPE);
        mesh.act(1, [Action::StartApplication]);
        mesh.run_for(60.0);
        assert!(done.iter().all(|&id| mesh.outcomes(id) == [Outcome::Delivered]), "{class:?}: {:?}", mesh.reports(1));
    }
}

#[test]
fn a_small_node_refuses_messages_before_it_has_more_unread_reports_than_a_small_neighbour_can_keep() {
    for every_s in [0.1, 2.0, 45.0] {
        let mut mesh = with_small_stores(&[Role::Sensor, Role::Sensor, Role::Post, Role::Post], &[1, 2]);
        [(1, 2), (2, 3), (2, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        mesh.act(1, [Action::StopApplication]);
        let mut sent = Vec::new();
        let send = |mesh: &mut Harness, to| match mesh.call(1, submit(envelope(to, Class::Reading, None))) {
            Reply::Submitted(mut results) => results.remove(0).ok(),
            _ => None,
        };
        while let Some(accepted) = send(&mut mesh, 3 + sent.len() as u32 % 2) {
            sent.push(accepted.id);
            mesh.run_for(every_s);
            assert!(sent.len() < 20_000, "the node never refuses");
        }
        mesh.run_for(60.0);
        mesh.act(1, WIPE);
        mesh.act(1, [Action::StartApplication]);
        mesh.run_for(120.0);
        let reported = sorted(mesh.reports(1).iter().map(|report| report.id));
        assert!(
            sent.len() > 1000 && reported == sorted(sent.clone()),
            "{every_s}: {} of {}",
            reported.len(),
            sent.len()
        );
    }
}

#[test]
fn reports_that_found_no_room_go_to_a_new_neighbour_within_a_minute() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor], &[2]);
    mesh.fill(2, 4);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(1, [Action::StopApplication]);
    let task = mesh.task(1, 2, DAY_S);
    mesh.run_for(2500.0);
    mesh.connect(1, 3);
    mesh.run_for(60.0);
    mesh.act(1, WIPE);
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
}

/// Sensor 2 sends `reading` twice a second, up to 20,000 times. Returns how many were accepted.
fn send_until_refused_for_reports(mesh: &mut Harness, reading: &Envelope) -> usize {
    let is_accepted = |_: &u32| {
        mesh.run_for(0.5);
        let Reply::Submitted(results) = mesh.call(2, submit(reading.clone())) else { panic!() };
        assert!(matches!(results[0], Ok(_) | Err(Refusal::ReportsUnread)), "{results:?}");
        results[0].is_ok()
    };
    (0..20_000).take_while(is_accepted).count()
}

/// Sensor 2, which has never read its reports, sends up to 20,000 readings of 2 s and then loses its disk.
fn lose_reports_that_were_never_read(post_is_in_reach: bool, receipt: bool) {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor, Role::Sensor], &[2, 3]);
    mesh.act(2, [Action::StopApplication]);
    mesh.connect(2, if post_is_in_reach { 1 } else { 3 });
    mesh.run_for(20.0);
    let reading = Envelope { receipt, lifetime: Duration::from_secs(2), ..envelope(1, Class::Reading, None) };
    let sent = send_until_refused_for_reports(&mut mesh, &reading);
    assert!(sent > 5000, "only {sent} were accepted");
    mesh.run_for(60.0);
    mesh.act(2, WIPE);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(300.0);
    let reported: BTreeSet<_> = mesh.reports(2).iter().map(|report| report.id).collect();
    assert_eq!(reported.len(), sent, "some reports were on one disk");
}

#[test]
fn receipts_that_have_never_been_read_outlive_the_disk_however_many_are_asked_for() {
    lose_reports_that_were_never_read(true, true);
}

#[test]
fn expiries_that_have_never_been_read_outlive_the_disk_however_many_they_are() {
    lose_reports_that_were_never_read(false, false);
}

#[test]
fn an_unread_warning_comes_back_though_the_application_last_read_in_an_earlier_start() {
    let mut mesh = unattended();
    // The application takes a position from this start, and reads in no later one.
    mesh.act(1, [Action::StartApplication]);
    mesh.task(1, 2, HOUR_S);
    mesh.run_for(10.0);
    mesh.act(1, [Action::StopApplication]);
    // It is over before it can be copied, so only its report has a second disk.
    let task = mesh.task(1, 3, 3.0);
    mesh.act(1, POWER_CUT);
    mesh.run_for(90.0);
    assert_eq!((mesh.outcomes(task), mesh.status(1).reports_unread), (vec![], 1));
    mesh.act(1, WIPE);
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(task), [Outcome::MayBeOutdated(Warning::Overdue)]);
}

#[test]
fn a_sensor_that_wants_no_expiry_reports_never_stops_for_them_and_still_gets_the_others() {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]);
    workload.nodes[1..].iter_mut().for_each(|node| node.storage_bytes = 128_000);
    let mut mesh = Harness::of(workload, Options { expiry_reports: false, ..Options::default() });
    mesh.act(2, [Action::StopApplication]);
    mesh.connect(2, 3);
    let reading = Envelope { receipt: false, lifetime: Duration::from_secs(2), ..envelope(1, Class::Reading, None) };
    assert_eq!(send_until_refused_for_reports(&mut mesh, &reading), 20_000);
    let alert = mesh.send(2, 1, Class::Alert, b"fire", 2.0).unwrap();
    let with_receipt = mesh.reading(2, 1, DAY_S);
    mesh.run_for(30.0);
    mesh.act(2, [Action::StartApplication]);
    mesh.meet(1, 2, 60.0);
    let reported: BTreeSet<_> = mesh.reports(2).iter().map(|report| report.id).collect();
    assert_eq!(reported, [alert, with_receipt].into());
}

#[test]
fn a_sensor_that_never_reads_its_reports_stops_for_them_only_while_it_has_no_route() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor, Role::Sensor], &[2, 3]);
    mesh.act(2, [Action::StopApplication]);
    mesh.connect(2, 3);
    let reading = Envelope { receipt: false, lifetime: Duration::from_secs(2), ..envelope(1, Class::Reading, None) };
    assert!(send_until_refused_for_reports(&mut mesh, &reading) < 20_000);
    mesh.connect(1, 3);
    mesh.run_for(60.0);
    let reading = Envelope { lifetime: Duration::from_secs(60), ..reading };
    assert!(send_until_refused_for_reports(&mut mesh, &Envelope { receipt: true, ..reading.clone() }) < 20_000);
    assert_eq!(send_until_refused_for_reports(&mut mesh, &reading), 20_000);
    mesh.run_for(10.0);
    assert!(mesh.delivered(1).len() >= 20_000 && mesh.status(2).on_one_disk == 0);
}
