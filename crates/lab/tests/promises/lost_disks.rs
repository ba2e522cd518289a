//! An empty or old disk costs time, and never causes a wrong answer.

use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{Erase, Kill, Restore, Snapshot, Start, StartApplication, StopApplication};
use embermesh_lab::sim::Harness;
use embermesh_node::api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_node::api::Request;

use crate::*;

#[test]
fn wiping_either_end_in_turn_takes_nothing_new_for_a_duplicate_and_stalls_no_task() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    let (mut readings, mut tasks) = (Vec::new(), Vec::new());
    for node in [2, 1, 2, 2, 1] {
        readings.extend(mesh.readings(2, 1, 3));
        tasks.extend([mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)]);
        mesh.run_for(30.0);
        assert_eq!((mesh.received(1), &mesh.delivered(2)), (sorted(readings.clone()), &tasks));
        mesh.act(node, WIPE);
        mesh.run_for(10.0);
    }
}

#[test]
fn a_copy_of_what_an_empty_or_old_disk_had_delivered_is_in_doubt() {
    for loss in [Erase, Restore(0)] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let id = mesh.reading(2, 1, 600.0);
        mesh.meet(2, 3, 30.0);
        mesh.act(1, [Snapshot(0)]);
        mesh.meet(1, 3, 30.0);
        mesh.act(1, [Kill, loss, Start]);
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(1), mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![id], vec![InDoubt]));

        mesh.meet(1, 2, 600.0);
        assert_eq!((mesh.delivered(1), mesh.outcomes(id)), (vec![id], vec![InDoubt, Overdue, InDoubt]));
    }
}

#[test]
fn a_replaced_post_gets_what_waited_for_it_and_its_application_settles_the_doubt() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let had = mesh.readings(2, 1, 3);
    mesh.meet(2, 3, 30.0);
    mesh.meet(1, 3, 30.0);
    mesh.act(1, [Kill, Erase]);
    let lacks = mesh.readings(2, 1, 4);
    mesh.run_for(HOUR_S);
    mesh.act(1, [Start]);
    mesh.run_for(10.0);
    let fresh = mesh.reading(2, 1, DAY_S);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.in_doubt(1), [&had[..], &lacks].concat());
    assert_eq!(mesh.received(1), [&had[..], &[fresh]].concat());

    mesh.act(1, POWER_CUT);
    for _ in 0..2 {
        mesh.call(1, Request::SettleDoubt { had: had.clone(), lacks: lacks.clone() });
    }
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.received(1), [&had[..], &lacks, &[fresh]].concat());
    assert!(had.iter().chain(&lacks).all(|&id| mesh.outcomes(id) == [InDoubt, Delivered]));
    assert_eq!((mesh.in_doubt(1), mesh.holdings(1), mesh.holdings(2)), (vec![], vec![], vec![]));
}

#[test]
fn what_was_in_doubt_is_sent_again_when_its_destination_loses_a_second_disk() {
    for (class, role) in [(Class::Reading, Post), (Class::Task, Drone), (Class::Task, Sensor)] {
        let mut mesh = Harness::new(&[Post, Drone, Sensor, role]);
        let id = mesh.send(1, 4, class, &[7; 9000], DAY_S).unwrap();
        mesh.act(4, WIPE);
        (1..4).for_each(|node| mesh.connect(node, node + 1));
        mesh.run_for(100.0);
        assert_eq!(mesh.in_doubt(4), [id]);
        mesh.act(4, [Kill, Erase]);
        mesh.run_for(30.0);
        mesh.act(4, [Start]);
        mesh.run_for(90.0);
        assert_eq!(mesh.in_doubt(4), [id], "{class} to a {role}");
        mesh.call(4, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
        mesh.run_for(30.0);
        assert_eq!((mesh.delivered(4), mesh.outcomes(id)), (vec![id], vec![InDoubt, Delivered]));
    }
}

#[test]
fn a_carrier_brings_what_was_in_doubt_again_when_its_destination_loses_a_second_disk() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let id = mesh.reading(2, 1, DAY_S);
    let shuttle = |mesh: &mut Harness, hours: u32| {
        for end in [1, 2].into_iter().cycle().take(12 * hours as usize) {
            mesh.meet(end, 3, 60.0);
            mesh.run_for(240.0);
        }
    };
    mesh.act(1, WIPE);
    shuttle(&mut mesh, 1);
    assert_eq!((mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![InDoubt]));
    mesh.act(1, WIPE);
    shuttle(&mut mesh, 4);
    assert_eq!((mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![InDoubt]));
}

#[test]
fn a_mirror_hears_how_a_doubt_was_settled() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.connect(2, 3);
    mesh.run_for(30.0);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(30.0);
    assert!(mesh.holds(3, id));
    mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: Vec::new() });
    mesh.run_for(60.0);
    assert_eq!((mesh.holdings(2), mesh.holdings(3)), (vec![], vec![]));
}

#[test]
fn a_destination_drops_the_start_of_a_file_that_its_lost_disk_had_delivered() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let id = mesh.send(2, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap();
    mesh.meet(2, 3, 60.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(id), [Delivered]);
    mesh.act(1, WIPE);
    mesh.connect(1, 3);
    assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, id)));
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    assert_eq!((mesh.holdings(1), mesh.holdings(3)), (vec![], vec![]));
}

#[test]
fn messages_in_doubt_leave_their_destination_room_for_its_own() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[1]);
    let waiting = mesh.readings(2, 1, 600);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    mesh.reading(1, 2, DAY_S);
    for _ in 0..10 {
        let lacks = mesh.in_doubt(1);
        mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks });
        mesh.run_for(20.0);
    }
    assert_eq!(mesh.received(1), waiting);
}

/// Node 1 has synced a message for node 2 under the key "k", and died before it could reply. Node 3 has a copy.
fn with_a_reply_lost(class: Class) -> Harness {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    mesh.call(1, submit(envelope(2, class, Some("k"))));
    mesh.act(1, POWER_CUT);
    mesh.meet(1, 3, 40.0);
    mesh
}

#[test]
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
fn no_task_from_before_its_issuers_loss_runs_after_one_from_after_it() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let old = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    assert!(mesh.holds(3, old));
    mesh.act(1, WIPE);
    mesh.run_for(10.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.meet(2, 3, 60.0);
    assert!(mesh.delivered(2) == [new] && mesh.was_skipped(old));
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
        mesh.meet(2, 3, 90.0);
        assert_eq!(mesh.in_doubt(2), [old]);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![old] });
        mesh.meet(1, 2, 30.0);
        let last = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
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
    mesh.meet(2, 3, 90.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
    mesh.run_for(3.0 * HOUR_S);
    assert_eq!(mesh.inbox(2), []);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [id]);
}

#[test]
fn a_task_reported_expired_does_not_run_though_its_device_lost_the_cancellation_unread() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let cancelled = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    mesh.call(1, Request::Cancel(cancelled));
    mesh.act(2, [StopApplication]);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.outcomes(cancelled), mesh.inbox(2).len()), (vec![Expired], 0));
    mesh.act(2, [Kill, Erase, Start, StartApplication]);
    mesh.meet(2, 3, 90.0);
    assert_eq!(mesh.in_doubt(2), [cancelled]);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![cancelled] });
    mesh.meet(1, 2, 30.0);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.holdings(2)), (vec![next], vec![]));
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
    mesh.meet(2, 3, 90.0);
    mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks: vec![cancelled] });
    mesh.meet(1, 2, 30.0);
    mesh.meet(1, 4, 30.0);
    assert!(mesh.delivered(2).is_empty() && mesh.was_skipped(cancelled));
}

#[test]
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
fn an_old_disk_at_the_issuer_hears_again_how_a_task_ended() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, 60.0);
    mesh.act(1, [Snapshot(0)]);
    mesh.meet(1, 2, 30.0);
    mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 60.0);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(first), [Delivered, Delivered]);
}

#[test]
fn an_old_disk_at_the_source_takes_back_no_final_report_however_much_has_happened_since() {
    for (was_delivered, restarts) in [(true, false), (false, false), (true, true)] {
        let mut mesh = pair();
        let first = mesh.task(1, 2, 60.0);
        mesh.act(1, [Snapshot(0)]);
        mesh.run_for(if was_delivered { 0.0 } else { 70.0 });
        for _ in 0..12 {
            mesh.task(1, 2, DAY_S);
            mesh.meet(1, 2, 30.0);
            mesh.task(1, 2, 5.0);
            mesh.run_for(10.0);
        }
        let before = mesh.outcomes(first);
        assert_eq!(before.last(), Some(if was_delivered { &Delivered } else { &Expired }));
        mesh.act(1, [Kill, Restore(0), Start]);
        mesh.run_for(1.0);
        mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
        let brief = Envelope { lifetime: Duration::from_secs(5), ..envelope(2, Class::Task, Some("k")) };
        let new = accepted(mesh.call(1, submit(brief)));
        mesh.run_for(60.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!((mesh.outcomes(first), mesh.outcomes(new)), (before, vec![Overdue, Expired]));
        assert_eq!((mesh.status(1).reports_unread, mesh.holdings(1)), (0, vec![]));
    }
}

#[test]
fn an_old_disk_at_the_source_still_reports_what_was_open() {
    let mut mesh = pair();
    let open = mesh.reading(2, 1, 100.0);
    mesh.act(2, [Snapshot(0)]);
    mesh.reading(2, 1, 5.0);
    mesh.run_for(10.0);
    mesh.act(2, [Kill, Restore(0), Start]);
    mesh.run_for(100.0);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(open), [Expired]);
}

#[test]
fn a_copy_that_returns_to_its_source_casts_no_doubt_on_a_final_report() {
    for (lifetime_s, away_s) in [(DAY_S, 0.0), (600.0, 600.0)] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        let id = mesh.reading(2, 1, lifetime_s);
        mesh.meet(2, 3, 30.0);
        mesh.meet(1, 2, 30.0);
        mesh.act(2, POWER_CUT);
        mesh.act(1, WIPE);
        mesh.meet(2, 3, 120.0);
        assert!(mesh.holds(2, id));
        mesh.run_for(away_s);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id), [Delivered]);
    }
}

#[test]
fn a_source_that_asked_for_no_receipt_hears_the_end_of_a_doubt_across_a_restart() {
    let mut mesh = pair();
    let id = accepted(mesh.call(2, submit(Envelope { receipt: false, ..envelope(1, Class::Reading, None) })));
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, POWER_CUT);
    mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: Vec::new() });
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(id), [InDoubt, Delivered]);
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
    let mut mesh = pair();
    let old = mesh.task(1, 2, lifetime_s);
    mesh.act(2, WIPE);
    mesh.act(1, POWER_CUT.into_iter().filter(|_| issuer_restarts));
    mesh.meet(1, 2, 30.0);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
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
    let (mut mesh, [old, new]) = with_the_first_in_doubt(300.0, false);
    mesh.run_for(240.0);
    assert_eq!(mesh.delivered(2), []);
    mesh.run_for(5.0);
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
