//! The application's record is the ledger's second copy.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt};
use embermesh_api::Record;
use embermesh_bundle::Role::{Drone, Post, Sensor};

use crate::bookings::{booked, try_once};
use crate::*;

/// Presents all that the node's application has been served, as a record that reaches back `covers_s`.
pub fn present(mesh: &mut Harness, node: u32, covers_s: Option<f64>) {
    let mut record = Record { covers: covers_s.map(Duration::from_secs_f64), ..Record::default() };
    mesh.inbox(node).iter().for_each(|entry| record.note(entry));
    assert!(matches!(mesh.call(node, Request::PresentRecord(Box::new(record))), Reply::Done));
}

#[test]
fn a_record_settles_what_is_in_doubt_and_what_comes_later() {
    for is_presented_first in [true, false] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let had = mesh.readings(2, 1, 3);
        mesh.meet(2, 3, 30.0);
        mesh.meet(1, 3, 30.0);
        let lacks = mesh.readings(2, 1, 4);
        mesh.act(1, WIPE);
        mesh.meet(1, 2, if is_presented_first { 0.0 } else { 30.0 });
        present(&mut mesh, 1, None);
        mesh.meet(1, 2, 30.0);
        let all = [had, lacks].concat();
        assert_eq!((mesh.received(1), mesh.in_doubt(1), mesh.holdings(2)), (all.clone(), vec![], vec![]));
        assert!(all.iter().all(|&id| mesh.outcomes(id).last() == Some(&Delivered)));
    }
}

#[test]
fn a_record_settles_nothing_from_before_it_began() {
    let mut mesh = pair();
    let old = mesh.reading(2, 1, DAY_S);
    mesh.run_for(600.0);
    let young = mesh.reading(2, 1, DAY_S);
    mesh.run_for(100.0);
    mesh.act(1, WIPE);
    mesh.run_for(1.0);
    present(&mut mesh, 1, Some(300.0));
    mesh.run_for(HOUR_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(1), mesh.in_doubt(1)), (vec![young], vec![old]));
}

#[test]
fn with_a_record_tasks_go_on_in_order_with_no_word_from_their_issuer() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone, Drone]);
    let ran = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 30.0);
    mesh.meet(2, 3, 30.0);
    let second = mesh.task(1, 2, DAY_S);
    mesh.act(1, POWER_CUT);
    let third = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 4, 30.0);
    mesh.act(2, WIPE);
    mesh.run_for(1.0);
    present(&mut mesh, 2, None);
    mesh.meet(2, 4, 30.0);
    assert_eq!((mesh.delivered(2), mesh.inbox(2).len()), (vec![ran, second, third], 3));
}

#[test]
fn a_record_keeps_a_task_from_before_its_issuers_loss_from_running_after_a_later_one() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(1, WIPE);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, WIPE);
    mesh.run_for(1.0);
    present(&mut mesh, 2, None);
    mesh.meet(2, 3, 90.0);
    mesh.meet(1, 2, 30.0);
    assert!(mesh.delivered(2) == [new] && mesh.was_skipped(old));
}

#[test]
fn a_record_lets_a_replaced_node_say_truly_how_lifetimes_ended() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let had = mesh.reading(2, 1, 200.0);
    mesh.meet(2, 3, 30.0);
    let never_came = mesh.reading(2, 1, 200.0);
    mesh.act(2, POWER_CUT);
    mesh.meet(1, 3, 30.0);
    mesh.act(1, WIPE);
    mesh.run_for(300.0);
    present(&mut mesh, 1, None);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.outcomes(had).pop(), mesh.outcomes(never_came).pop()), (Some(Delivered), Some(Expired)));
}

#[test]
fn a_retry_under_an_old_id_does_not_make_a_record_forget_that_a_later_start_has_run_a_task() {
    let mut mesh = unpacked_pair();
    let [one, other] = [(); 2].map(|()| booked(&mut mesh, Class::Task, 300, DAY_S));
    mesh.act(1, POWER_CUT);
    let (new, retried) = (mesh.task(1, 2, DAY_S), try_once(&mut mesh, &one));
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    mesh.act(2, WIPE);
    mesh.run_for(1.0);
    present(&mut mesh, 2, None);
    let old = try_once(&mut mesh, &other);
    mesh.meet(1, 2, 30.0);
    crate::holdups::release(&mut mesh, &[old]);
    assert!(mesh.delivered(2) == [new] && mesh.was_skipped(retried) && mesh.was_skipped(old), "{:?}", mesh.inbox(2));
}

#[test]
fn neither_a_retry_nor_a_copy_from_before_two_lost_disks_runs_after_a_task_in_the_record() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    try_once(&mut mesh, &message);
    let old = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(1, WIPE);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    let retried = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, WIPE);
    mesh.run_for(1.0);
    present(&mut mesh, 2, None);
    mesh.meet(2, 3, 90.0);
    mesh.meet(1, 2, 30.0);
    crate::holdups::release(&mut mesh, &[retried, old]);
    assert!(mesh.delivered(2) == [new], "{:?}", mesh.inbox(2));
}

#[test]
fn a_task_that_ran_is_not_served_as_skipped_from_a_backup_that_has_outlived_it() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(2, [Action::StopApplication]);
    let task = mesh.task(1, 2, 15.0);
    mesh.run_for(2.0);
    mesh.act(2, [Action::Kill, Action::Snapshot(0), Action::Start, Action::StartApplication]);
    mesh.run_for(60.0);
    mesh.act(2, [Action::StopApplication, Action::Kill, Action::Restore(0), Action::Start]);
    mesh.run_for(20.0);
    mesh.act(2, [Action::StartApplication]);
    // The application hears that its record is wanted, and takes a while to present it.
    assert!(mesh.run_until(1.0, |mesh| mesh.mesh().node(NodeId(2)).unwrap().status().inbox_unread == 0));
    mesh.act(2, [Action::StopApplication]);
    mesh.run_for(5.0);
    present(&mut mesh, 2, None);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!((mesh.delivered(2), mesh.inbox(2).len(), mesh.holdings(2)), (vec![task], 1, vec![]));
}

#[test]
fn what_a_record_is_unsure_of_is_delivered_again_or_ends_in_doubt() {
    for (is_task, is_in_time) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Drone]);
        let [unsure, other] =
            [(); 2].map(|()| if is_task { mesh.task(1, 2, 600.0) } else { mesh.reading(1, 2, 600.0) });
        mesh.meet(1, 3, 30.0);
        mesh.act(2, WIPE);
        mesh.run_for(1.0);
        let mut record = Record::default();
        record.note_unsure(unsure, 1);
        mesh.call(2, Request::PresentRecord(Box::new(record)));
        mesh.run_for(if is_in_time { 1.0 } else { HOUR_S });
        mesh.meet(1, 2, HOUR_S);
        let ends = if is_in_time { [Delivered, Delivered] } else { [InDoubt, Expired] };
        assert_eq!([unsure, other].map(|id| mesh.outcomes(id).pop().unwrap()), ends, "{is_task}");
    }
}

#[test]
fn a_record_does_not_take_a_later_starts_unread_task_for_the_last_that_ran() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Drone]);
    mesh.act(2, [Action::StopApplication]);
    let read = |mesh: &mut Harness, from, max_entries| {
        let read = embermesh_api::Read { from, max_entries, wait: Duration::from_secs(1) };
        mesh.page(2, read)
    };
    let start = read(&mut mesh, None, 0).next;
    let [ran, second] = [(); 2].map(|()| mesh.task(1, 2, DAY_S));
    mesh.act(1, POWER_CUT);
    let third = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 30.0);
    mesh.meet(1, 2, 30.0);
    let (page, mut record) = (read(&mut mesh, Some(start), 1), Record::default());
    assert!(matches!(&page.items[..], [(Entry::Message(task), _)] if task.id == ran));
    record.note(&page.items[0].0);
    mesh.act(2, WIPE);
    read(&mut mesh, Some(page.next), 0);
    mesh.call(2, Request::PresentRecord(Box::new(record)));
    mesh.act(2, [Action::StartApplication]);
    // Their issuer stays out of reach.
    mesh.meet(2, 3, 60.0);
    assert_eq!(mesh.delivered(2), [second, third]);
}
