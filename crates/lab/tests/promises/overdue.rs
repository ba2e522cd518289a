//! `overdue` comes when a lifetime ends, once, and to every reader.

use embermesh_api::Outcome::{Expired, InDoubt, Overdue};
use embermesh_api::{Read, Watch};

use crate::*;

#[test]
fn a_task_that_is_given_up_early_and_ends_in_doubt_is_overdue_only_at_its_end() {
    for restarts in [false, true] {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        let id = mesh.task(1, 2, HOUR_S);
        mesh.act(2, WIPE);
        mesh.call(1, Request::Cancel(id));
        mesh.connect(1, 2);
        mesh.run_for(60.0);
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
        mesh.run_for(HOUR_S - 70.0);
        assert_eq!(mesh.outcomes(id), [InDoubt]);
        mesh.run_for(20.0);
        assert_eq!((mesh.outcomes(id), mesh.holdings(1)), (vec![InDoubt, Overdue, InDoubt], vec![]));
    }
}

#[test]
fn a_late_watcher_sees_the_overdue_of_a_retry_on_an_old_disk() {
    let mut mesh = pair();
    let look = |mesh: &mut Harness, from| {
        let watch = Watch { from, max_entries: 100, wait: Duration::ZERO };
        let Reply::ReportsView(view) = mesh.call(1, Request::WatchReports(watch)) else { panic!() };
        view
    };
    let retry = crate::bookings::booked(&mut mesh, Class::Reading, 300, 60.0);
    // The old disk has an open message of the start that booked the retry, and the application reads on past it.
    mesh.reading(1, 2, DAY_S);
    mesh.act(1, [Action::Kill, Action::Snapshot(0), Action::Start]);
    mesh.run_for(10.0);
    mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start]);
    mesh.run_for(10.0);
    let from = look(&mut mesh, None).next;
    let id = answer(&mut mesh, &retry).unwrap().id;
    mesh.run_for(90.0);
    mesh.meet(1, 2, 60.0);
    let seen = look(&mut mesh, Some(from)).items.into_iter().filter(|(report, _)| report.id == id);
    let seen: Vec<_> = seen.map(|(report, _)| report.outcome).collect();
    assert_eq!((seen, mesh.outcomes(id)), (vec![Overdue, Expired], vec![Overdue, Expired]));
}

#[test]
fn a_reading_that_ran_out_after_it_was_served_is_not_given_again_after_a_later_crash() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.act(2, [Action::StopApplication]);
    let id = mesh.reading(1, 2, 15.0);
    mesh.run_for(8.0);
    let read = Read { from: None, max_entries: 1, wait: Duration::from_secs(5) };
    assert!(matches!(mesh.call(2, Request::ReadInbox(read)), Reply::Inbox(page) if page.items.len() == 1));
    mesh.run_for(9.0);
    mesh.act(2, [Action::Kill, Action::LoseUnsynced]);
    mesh.run_for(40.0);
    mesh.act(2, [Action::Start, Action::StartApplication]);
    mesh.run_for(120.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![], vec![Overdue, InDoubt]));
}

/// The simulator checks after each step that only pieces which are kept are marked as overdue.
#[test]
fn part_of_a_file_that_has_come_back_to_its_source_can_go_stale() {
    let mut mesh = Harness::unpacked(&[Role::Sensor, Role::Post, Role::Sensor]);
    let envelope = Envelope { lifetime: Duration::from_secs(600), ..envelope(2, Class::Bulk, None) };
    let id = answer(&mut mesh, &Submission { envelope, body: vec![7; 1_000_000] }).unwrap().id;
    let pieces_on = |mesh: &Harness, node| mesh.holdings(node).iter().map(|one| one.held.count()).sum::<u64>();
    mesh.connect(1, 3);
    assert!(mesh.run_until(60.0, |mesh| pieces_on(mesh, 3) > 100));
    mesh.act(1, WIPE);
    mesh.run_for(120.0);
    assert!(mesh.holds(1, id) && pieces_on(&mesh, 1) < 480);
    [1, 3].into_iter().for_each(|node| mesh.act(node, [Action::Kill]));
    mesh.run_for(HOUR_S);
    [1, 3].into_iter().for_each(|node| mesh.act(node, [Action::Start]));
    mesh.run_for(HOUR_S);
    assert!(mesh.holdings(1).iter().all(|one| one.flow != id.flow));
}
