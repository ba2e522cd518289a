//! A retry whose key was lost with the disk is still one message.

use embermesh_bundle::Role::{Drone, Post};
use embermesh_lab::faults::Action::{Kill, Restore, SetClock, Snapshot, Start};
use embermesh_lab::sim::Harness;
use embermesh_node::api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_node::api::Request;

use crate::*;

/// Node 1 has synced a message for node 2 under the key "k", and died before it could reply. Node 3 has a copy.
fn with_a_reply_lost(class: Class) -> Harness {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    mesh.call(1, submit(envelope(2, class, Some("k"))));
    mesh.act(1, POWER_CUT);
    mesh.meet(1, 3, 40.0);
    mesh
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn a_retry_after_the_key_was_lost_is_delivered_once_whichever_arrives_first() {
    for (class, order) in [Class::Reading, Class::Task].into_iter().flat_map(|class| [(class, [1, 3]), (class, [3, 1])])
    {
        let mut mesh = with_a_reply_lost(class);
        mesh.act(1, WIPE);
        let retry = accepted(mesh.call(1, submit(envelope(2, class, Some("k")))));
        for neighbour in order {
            mesh.meet(2, neighbour, 40.0);
            mesh.act(2, POWER_CUT);
        }
        assert_eq!((mesh.inbox(2).len(), mesh.delivered(2).len()), (1, 1), "{class} {order:?}");
        assert_eq!((mesh.outcomes(retry), mesh.holdings(3)), (vec![Delivered], vec![]), "{class} {order:?}");
    }
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn a_retry_of_the_last_task_that_ran_is_known_though_both_ends_have_lost_their_disks() {
    for (after_s, runs) in [(0.0, 1), (HOUR_S, 2)] {
        let mut mesh = with_a_reply_lost(Class::Task);
        mesh.meet(2, 3, 40.0);
        mesh.reading(3, 2, DAY_S);
        mesh.meet(2, 3, 40.0);
        for node in [2, 2, 1] {
            mesh.act(node, WIPE);
            mesh.run_for(90.0);
        }
        mesh.run_for(after_s);
        let retry = accepted(mesh.call(1, submit(envelope(2, Class::Task, Some("k")))));
        mesh.meet(1, 2, 40.0);
        let tasks = mesh.delivered(2).into_iter().filter(|id| id.flow.class == Class::Task);
        assert_eq!((tasks.count(), mesh.outcomes(retry)), (runs, vec![Delivered]));
    }
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn a_device_whose_clock_had_jumped_before_a_task_ran_tells_its_retry_from_a_later_use_of_the_key() {
    let (wipe, rollback) = (WIPE.to_vec(), vec![Kill, Restore(0), Start]);
    for (loss, jump_s, at_loss_s) in [
        (&rollback, DAY_S, DAY_S),
        (&rollback, DAY_S, 0.0),
        (&wipe, DAY_S, DAY_S),
        (&wipe, DAY_S, 0.0),
        (&wipe, -DAY_S, -DAY_S),
        (&wipe, -DAY_S, 0.0),
    ] {
        for (after_s, runs) in [(0.0, 1), (HOUR_S, 2)] {
            let mut mesh = pair();
            mesh.meet(1, 2, 10.0);
            mesh.act(2, [Snapshot(0), SetClock { offset_s: jump_s }]);
            keyed_task(&mut mesh, 30 * 86_400);
            mesh.meet(1, 2, 30.0);
            assert_eq!(mesh.delivered(2).len(), 1);
            mesh.act(2, [SetClock { offset_s: at_loss_s }]);
            mesh.run_for(after_s);
            mesh.act(2, loss.clone());
            mesh.act(1, WIPE);
            mesh.meet(1, 2, 90.0);
            let retry = keyed_task(&mut mesh, 30 * 86_400);
            mesh.meet(1, 2, 40.0);
            let case = format!("{loss:?}, {jump_s} then {at_loss_s}, after {after_s}");
            assert_eq!((mesh.delivered(2).len(), mesh.outcomes(retry)), (runs, vec![Delivered]), "{case}");
        }
    }
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn the_last_task_and_the_last_alert_are_both_known_when_both_ends_have_lost_their_disks() {
    let mut mesh = pair();
    let keyed = [(Class::Task, "t"), (Class::Alert, "a")].map(|(class, key)| submit(envelope(2, class, Some(key))));
    let firsts = keyed.clone().map(|request| accepted(mesh.call(1, request)));
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 90.0);
    let retries = keyed.map(|request| accepted(mesh.call(1, request)));
    let new = accepted(mesh.call(1, submit(envelope(2, Class::Alert, Some("b")))));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.received(2), sorted(firsts.into_iter().chain([new])));
    assert_eq!(retries.map(|id| mesh.outcomes(id)), [[Delivered], [Delivered]]);
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn a_retry_that_never_leaves_is_not_reported_expired_if_the_first_try_was_delivered() {
    let mut mesh = with_a_reply_lost(Class::Reading);
    mesh.meet(2, 3, 40.0);
    mesh.act(1, WIPE);
    let brief = Envelope { lifetime: Duration::from_secs(5), ..envelope(2, Class::Reading, Some("k")) };
    let retry = accepted(mesh.call(1, submit(brief)));
    mesh.run_for(10.0);
    mesh.meet(1, 2, 40.0);
    assert_eq!((mesh.delivered(2).len(), mesh.outcomes(retry)), (1, vec![Overdue, Delivered]));
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn a_retry_that_never_arrives_is_not_skipped_if_the_first_try_has_run() {
    let mut mesh = with_a_reply_lost(Class::Task);
    mesh.meet(2, 3, 40.0);
    mesh.act(1, WIPE);
    let brief = Envelope { lifetime: Duration::from_secs(5), ..envelope(2, Class::Task, Some("k")) };
    let retry = accepted(mesh.call(1, submit(brief)));
    mesh.run_for(6.0);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 40.0);
    assert_eq!((mesh.inbox(2).len(), mesh.delivered(2)[1]), (2, next));
    assert_eq!(mesh.outcomes(retry), [Overdue, Delivered]);
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn cancelling_a_retry_cancels_the_first_try_too() {
    let mut mesh = with_a_reply_lost(Class::Reading);
    mesh.act(1, WIPE);
    let retry = accepted(mesh.call(1, submit(envelope(2, Class::Reading, Some("k")))));
    mesh.call(1, Request::Cancel(retry));
    mesh.meet(1, 2, 40.0);
    mesh.meet(2, 3, 40.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(retry)), (vec![], vec![Expired]));
}

#[test]
fn a_key_that_is_used_again_for_other_bytes_or_an_hour_later_is_a_new_message() {
    for (body, after_s) in [(vec![8; 300], 0.0), (READING.to_vec(), HOUR_S)] {
        let mut mesh = with_a_reply_lost(Class::Reading);
        mesh.meet(2, 3, 40.0);
        mesh.run_for(after_s);
        mesh.act(1, WIPE);
        mesh.call(1, Request::Submit(vec![Submission { envelope: envelope(2, Class::Reading, Some("k")), body }]));
        mesh.meet(1, 2, 40.0);
        assert_eq!(mesh.delivered(2).len(), 2);
    }
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn the_retry_of_a_task_runs_in_its_place_when_both_ends_have_lost_their_disks() {
    let mut mesh = with_a_reply_lost(Class::Task);
    mesh.act(1, WIPE);
    mesh.act(2, WIPE);
    mesh.meet(2, 3, 90.0);
    let retry = accepted(mesh.call(1, submit(envelope(2, Class::Task, Some("k")))));
    let lacks = mesh.in_doubt(2);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks });
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.inbox(2).len(), mesh.outcomes(retry), mesh.holdings(2)), (1, vec![Delivered], vec![]));
}

fn keyed_task(mesh: &mut Harness, lifetime_s: u64) -> MessageId {
    let lifetime = Duration::from_secs(lifetime_s);
    accepted(mesh.call(1, submit(Envelope { lifetime, ..envelope(2, Class::Task, Some("k")) })))
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn the_retry_of_a_task_that_was_skipped_for_a_newer_one_is_skipped_too() {
    for device_has_lost in [false, true] {
        let mut mesh = with_a_reply_lost(Class::Task);
        mesh.act(1, WIPE);
        mesh.act(2, WIPE.into_iter().filter(|_| device_has_lost));
        mesh.meet(1, 2, 30.0);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        mesh.meet(2, 3, 90.0);
        let lacks = mesh.in_doubt(2);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks });
        mesh.run_for(1.0);
        assert!(matches!(mesh.inbox(2), [Entry::Message(_), Entry::Skipped(_)]));
        mesh.act(2, POWER_CUT);
        let retry = keyed_task(&mut mesh, 3600);
        mesh.meet(1, 2, 30.0);
        assert_eq!(
            (mesh.delivered(2), mesh.outcomes(retry), mesh.was_skipped(retry)),
            (vec![new], vec![Expired], true)
        );
    }
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn the_retry_of_a_task_that_never_arrived_and_was_passed_is_skipped_too() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let first = keyed_task(&mut mesh, 60);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.act(1, WIPE);
    mesh.run_for(40.0);
    mesh.meet(2, 3, 40.0);
    assert!(mesh.was_skipped(first));
    let retry = keyed_task(&mut mesh, 3600);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(retry)), (vec![next], vec![Expired]));
}

#[test]
#[ignore = "to be rewritten with ids obtained beforehand"]
fn the_retry_of_a_task_that_ended_in_doubt_neither_runs_nor_is_called_expired() {
    let mut mesh = pair();
    let first = keyed_task(&mut mesh, 60);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    assert!(mesh.was_skipped(first));
    let retry = keyed_task(&mut mesh, 60);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 120.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(retry).pop()), (vec![next], Some(InDoubt)));
}
