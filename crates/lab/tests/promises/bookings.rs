//! Every try under one booking is one message, whatever becomes of the disks, and an unused booking harms nothing.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::{Accepted, Booking};
use embermesh_bundle::Role::{Drone, Post};
use embermesh_lab::faults::Action::{Kill, Restore, SetClock, Snapshot, Start};

use crate::holdups::release;
use crate::*;

/// Node 1 has synced a message for node 2, and died before it could reply. Node 3 has a copy.
fn with_a_reply_lost(class: Class, bytes: usize) -> (Harness, Submission) {
    let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
    let message = booked(&mut mesh, class, bytes, DAY_S);
    try_once(&mut mesh, &message);
    mesh.act(1, POWER_CUT);
    mesh.meet(1, 3, 40.0);
    (mesh, message)
}

pub fn book(mesh: &mut Harness, message: &Submission) -> Result<Booking, Refusal> {
    match mesh.call(1, Request::Book(vec![message.intent()])) {
        Reply::Booked(mut results) => results.remove(0),
        other => panic!("{other:?}"),
    }
}

/// A message from node 1 to node 2.
pub fn booked(mesh: &mut Harness, class: Class, bytes: usize, lifetime_s: f64) -> Submission {
    let envelope = Envelope { lifetime: Duration::from_secs_f64(lifetime_s), ..envelope(2, class, None) };
    let mut message = Submission { envelope, body: vec![7; bytes] };
    message.envelope.booking = Some(book(mesh, &message).unwrap());
    message
}

pub fn try_once(mesh: &mut Harness, message: &Submission) -> MessageId {
    let id = answer(mesh, message).unwrap().id;
    assert_eq!(Some(id), message.envelope.booking.map(|booking| booking.id()));
    id
}

fn with_lifetime(mut message: Submission, lifetime_s: u64) -> Submission {
    message.envelope.lifetime = Duration::from_secs(lifetime_s);
    message
}

#[test]
fn a_retry_after_a_lost_disk_is_delivered_once_whichever_arrives_first() {
    for (class, bytes) in [(Class::Reading, 300), (Class::Alert, 300), (Class::Task, 5000), (Class::Bulk, 100_000)] {
        for order in [[1, 3], [3, 1]] {
            let (mut mesh, message) = with_a_reply_lost(class, bytes);
            mesh.act(1, WIPE);
            let id = try_once(&mut mesh, &message);
            for neighbour in order {
                mesh.meet(2, neighbour, 40.0);
                mesh.act(2, POWER_CUT);
            }
            assert_eq!((mesh.inbox(2).len(), mesh.delivered(2)), (1, vec![id]), "{class} {order:?}");
            assert_eq!((mesh.outcomes(id), mesh.holdings(3)), (vec![Delivered], vec![]), "{class} {order:?}");
        }
    }
}

#[test]
fn a_retry_of_what_was_delivered_sends_nothing_new_after_any_loss_at_either_end_on_any_clock() {
    let (wipe, rollback) = (WIPE.to_vec(), vec![Kill, Restore(0), Start]);
    for (at_source, at_destination) in [(&wipe, &vec![]), (&rollback, &vec![]), (&wipe, &wipe), (&wipe, &rollback)] {
        for (jump_s, after_s) in [(0.0, 0.0), (0.0, 2.0 * HOUR_S), (DAY_S, 0.0), (-DAY_S, 0.0)] {
            let mut mesh = pair();
            mesh.meet(1, 2, 10.0);
            mesh.act(1, [Snapshot(0)]);
            mesh.act(2, [Snapshot(0), SetClock { offset_s: jump_s }]);
            let classes = [Class::Task, Class::Task, Class::Alert, Class::Reading];
            let messages = classes.map(|class| booked(&mut mesh, class, 300, 30.0 * DAY_S));
            let ids = messages.each_ref().map(|message| try_once(&mut mesh, message));
            mesh.meet(1, 2, 30.0);
            mesh.run_for(after_s);
            mesh.act(2, at_destination.clone());
            mesh.act(1, at_source.clone());
            mesh.meet(1, 2, 90.0);
            messages.iter().for_each(|message| _ = try_once(&mut mesh, message));
            mesh.meet(1, 2, 30.0);
            let had = mesh.in_doubt(2);
            mesh.call(2, Request::SettleDoubt { had, lacks: Vec::new() });
            let new = [Class::Alert, Class::Task].map(|class| mesh.send(1, 2, class, &READING, DAY_S).unwrap());
            mesh.meet(1, 2, 60.0);
            let case = format!("{at_source:?} and {at_destination:?}, {jump_s} s out, after {after_s} s");
            assert_eq!(mesh.received(2), sorted(ids.into_iter().chain(new)), "{case}");
            assert!(ids.iter().all(|&id| mesh.outcomes(id).pop() == Some(Delivered)), "{case}");
            assert_eq!(mesh.holdings(1), [], "{case}");
        }
    }
}

#[test]
fn a_retry_that_never_leaves_is_not_reported_expired_if_the_first_try_was_delivered() {
    let (mut mesh, message) = with_a_reply_lost(Class::Reading, 300);
    mesh.meet(2, 3, 40.0);
    mesh.act(1, WIPE);
    let id = try_once(&mut mesh, &with_lifetime(message, 5));
    mesh.run_for(10.0);
    mesh.meet(1, 2, 40.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![id], vec![Overdue, Delivered]));
}

#[test]
fn a_retry_that_never_arrives_is_not_skipped_if_the_first_try_has_run() {
    let (mut mesh, message) = with_a_reply_lost(Class::Task, 300);
    mesh.meet(2, 3, 40.0);
    mesh.act(1, WIPE);
    let id = try_once(&mut mesh, &with_lifetime(message, 5));
    mesh.run_for(6.0);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 40.0);
    assert_eq!((mesh.inbox(2).len(), mesh.delivered(2)), (2, vec![id, next]));
    assert_eq!(mesh.outcomes(id), [Overdue, Delivered]);
}

#[test]
fn a_retry_that_never_arrives_is_not_reported_expired_by_a_destination_that_has_lost_the_first_try() {
    for class in [Class::Reading, Class::Task] {
        let (mut mesh, message) = with_a_reply_lost(class, 300);
        mesh.meet(2, 3, 40.0);
        mesh.act(2, WIPE);
        mesh.act(1, WIPE);
        mesh.meet(1, 2, 120.0);
        let id = try_once(&mut mesh, &with_lifetime(message, 5));
        mesh.run_for(10.0);
        mesh.meet(1, 2, 60.0);
        assert!(mesh.delivered(2) == [id] && !mesh.outcomes(id).contains(&Expired), "{class}");
    }
}

#[test]
fn cancelling_a_retry_cancels_the_first_try_too() {
    let (mut mesh, message) = with_a_reply_lost(Class::Reading, 300);
    mesh.act(1, WIPE);
    let id = try_once(&mut mesh, &message);
    mesh.call(1, Request::Cancel(id));
    mesh.meet(1, 2, 40.0);
    mesh.meet(2, 3, 40.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![], vec![Expired]));
}

#[test]
fn a_retry_of_a_task_that_was_cancelled_after_a_lost_disk_is_reported() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let message = booked(&mut mesh, Class::Task, 300, 600.0);
    let id = try_once(&mut mesh, &message);
    mesh.act(1, WIPE);
    assert!(matches!(mesh.call(1, Request::Cancel(id)), Reply::Done));
    try_once(&mut mesh, &message);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![], vec![Expired]));
}

#[test]
fn a_first_try_that_has_come_back_is_a_repeat_and_gets_its_reports() {
    for (class, bytes) in [(Class::Reading, 300), (Class::Bulk, 100_000)] {
        let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
        let message = booked(&mut mesh, class, bytes, 300.0);
        let id = try_once(&mut mesh, &message);
        mesh.connect(1, 3);
        mesh.run_for(40.0);
        mesh.act(1, WIPE);
        assert!(mesh.run_until(200.0, |mesh| mesh.holds(1, id)));
        mesh.run_for(10.0);
        assert_eq!(answer(&mut mesh, &message), Ok(Accepted { id, is_repeat: true, outcome: None }));
        mesh.run_for(300.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id), [Overdue, Expired], "{class}");
    }
}

#[test]
fn a_task_that_was_booked_before_a_restart_is_skipped_if_a_newer_one_is_accepted_first() {
    for fault in [POWER_CUT, WIPE] {
        for is_linked in [false, true] {
            let mut mesh = pair();
            let first = mesh.task(1, 2, DAY_S);
            mesh.meet(1, 2, 30.0);
            let message = booked(&mut mesh, Class::Task, 300, DAY_S);
            mesh.act(1, fault);
            let mut ids = vec![first];
            for turn in 0..3 {
                ids.push(if turn == 1 { try_once(&mut mesh, &message) } else { mesh.task(1, 2, DAY_S) });
                if is_linked {
                    mesh.meet(1, 2, 30.0);
                }
            }
            mesh.meet(1, 2, 30.0);
            // A lost disk may have accepted it before the task that has now gone ahead, and a restore can look like a restart.
            let missed = ids.remove(2);
            assert_eq!(mesh.delivered(2), ids, "{fault:?} {is_linked}");
            assert!(mesh.was_skipped(missed) && mesh.outcomes(missed) == [Expired]);
        }
    }
}

#[test]
fn a_retry_does_not_run_after_a_newer_task_though_its_issuers_restore_left_no_trace() {
    let mut mesh = pair();
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    mesh.act(1, [Action::Snapshot(0)]);
    let first_try = try_once(&mut mesh, &message);
    mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start]);
    let newer = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!(try_once(&mut mesh, &message), first_try);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(first_try)), (vec![newer], vec![Expired]));
}

#[test]
fn a_task_from_before_a_lost_disk_does_not_run_after_the_retry_of_a_later_one() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let earlier = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    mesh.act(1, WIPE);
    let id = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    mesh.meet(2, 3, 60.0);
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(2) == [id] && mesh.was_skipped(earlier));
}

#[test]
fn tasks_that_are_retried_in_any_order_after_a_lost_disk_run_in_their_first() {
    let orders = [[0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, way) in orders.into_iter().flat_map(|order| (0..4).map(move |way| (order, way))) {
        let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
        let tasks = [20_000, 5000, 100].map(|bytes| booked(&mut mesh, Class::Task, bytes, DAY_S));
        let ids = tasks.each_ref().map(|task| try_once(&mut mesh, task));
        mesh.act(1, WIPE);
        for place in order {
            try_once(&mut mesh, &tasks[place]);
            mesh.run_for(5.0);
            mesh.act(1, POWER_CUT.into_iter().filter(|_| way == 1));
        }
        if way == 2 {
            mesh.meet(1, 3, 40.0);
            mesh.meet(2, 3, 40.0);
        }
        mesh.connect_with_loss(1, 2, if way == 3 { 0.3 } else { 0.0 });
        mesh.run_for(90.0);
        assert_eq!(mesh.delivered(2), ids, "{order:?} {way}");
        assert_eq!(ids.map(|id| mesh.outcomes(id)), [[Delivered], [Delivered], [Delivered]], "{order:?} {way}");
    }
}

#[test]
fn one_that_is_retried_after_a_later_one_has_left_never_runs_and_is_reported_expired() {
    let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
    let tasks = [(); 2].map(|()| booked(&mut mesh, Class::Task, 300, DAY_S));
    let [earlier, later] = tasks.each_ref().map(|task| try_once(&mut mesh, task));
    mesh.act(1, WIPE);
    try_once(&mut mesh, &tasks[1]);
    mesh.meet(1, 3, 40.0);
    try_once(&mut mesh, &tasks[0]);
    mesh.meet(2, 3, 40.0);
    mesh.meet(1, 2, 90.0);
    assert!(mesh.delivered(2) == [later] && mesh.was_skipped(earlier));
    assert_eq!([earlier, later].map(|id| mesh.outcomes(id)), [[Expired], [Delivered]]);
}

#[test]
fn a_retry_that_arrives_alone_waits_for_an_earlier_task_that_was_retried_after_it() {
    let mut mesh = unpacked_pair();
    let tasks = [300, 300].map(|bytes| booked(&mut mesh, Class::Task, bytes, DAY_S));
    mesh.act(1, WIPE);
    let [later, earlier] = [1, 0].map(|place| try_once(&mut mesh, &tasks[place]));
    // Damage keeps the earlier one at home.
    crate::damage::spoil_bytes(&mesh, 1, earlier, 100);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.inbox(2), []);
    try_once(&mut mesh, &tasks[0]);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.delivered(2), [earlier, later]);
}

#[test]
fn a_new_task_between_two_retries_in_reverse_runs_after_both() {
    let mut mesh = pair();
    let tasks = [300, 300].map(|bytes| booked(&mut mesh, Class::Task, bytes, DAY_S));
    mesh.act(1, WIPE);
    let (later, new) = (try_once(&mut mesh, &tasks[1]), mesh.task(1, 2, DAY_S));
    let earlier = try_once(&mut mesh, &tasks[0]);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [earlier, later, new]);
}

#[test]
fn retries_in_reverse_both_run_if_a_restart_lay_between_their_bookings() {
    let mut mesh = pair();
    let tasks = [POWER_CUT, WIPE].map(|fault| {
        let task = booked(&mut mesh, Class::Task, 300, DAY_S);
        try_once(&mut mesh, &task);
        mesh.act(1, fault);
        task
    });
    let [later, earlier] = [1, 0].map(|place| try_once(&mut mesh, &tasks[place]));
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(2), [earlier, later], "the earlier is skipped");
}

#[test]
fn so_do_those_of_three_starts_in_any_order() {
    let orders = [[0, 1, 2, 3], [3, 2, 1, 0], [3, 0, 2, 1], [2, 3, 0, 1], [1, 3, 0, 2], [3, 1, 2, 0], [2, 0, 3, 1]];
    for (order, is_carried) in orders.into_iter().flat_map(|order| [(order, false), (order, true)]) {
        let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Drone]);
        let tasks = [&POWER_CUT[..], &[], &POWER_CUT, &WIPE].map(|fault| {
            let task = booked(&mut mesh, Class::Task, 300, DAY_S);
            try_once(&mut mesh, &task);
            mesh.act(1, fault.iter().copied());
            task
        });
        let mut ids = order.map(|place| (place, try_once(&mut mesh, &tasks[place])));
        ids.sort_unstable();
        let new = mesh.task(1, 2, DAY_S);
        if is_carried {
            mesh.meet(1, 3, 40.0);
            mesh.meet(2, 3, 40.0);
        }
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.delivered(2), [&ids.map(|(_, id)| id)[..], &[new]].concat(), "{order:?} {is_carried}");
    }
}

/// Without the record, nobody can tell these histories apart.
#[test]
fn when_both_ends_have_lost_their_disks_a_retry_runs_only_if_the_record_shows_that_nothing_newer_has() {
    for (has_record, newer_ran) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut mesh, message) = with_a_reply_lost(Class::Task, 300);
        mesh.act(1, WIPE);
        let newer = newer_ran.then(|| mesh.task(1, 2, DAY_S));
        mesh.meet(1, 2, 30.0);
        mesh.act(1, WIPE);
        mesh.act(2, WIPE);
        let id = try_once(&mut mesh, &message);
        if has_record {
            mesh.run_for(1.0);
            crate::records::present(&mut mesh, 2, None);
        }
        mesh.meet(2, 3, 20.0);
        mesh.meet(1, 2, 20.0);
        let lacks = mesh.in_doubt(2);
        mesh.call(2, Request::SettleDoubt { had: Vec::new(), lacks });
        mesh.meet(1, 2, 60.0);
        let (runs, case) = (has_record && !newer_ran, format!("{has_record} {newer_ran}"));
        if !runs {
            // Nobody can tell whether the newer task's start came before the booking's, or after.
            release(&mut mesh, &[id]);
        }
        assert_eq!(mesh.delivered(2), Vec::from_iter(newer.or(runs.then_some(id))), "{case}");
        assert_eq!((mesh.was_skipped(id), mesh.holdings(2)), (!runs, vec![]), "{case}");
        assert_eq!(mesh.outcomes(id).pop(), Some(if runs { Delivered } else { Expired }), "{case}");
    }
}

#[test]
fn the_retry_of_a_task_that_was_skipped_for_a_newer_one_is_skipped_too() {
    let (mut mesh, message) = with_a_reply_lost(Class::Task, 300);
    mesh.act(1, WIPE);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.meet(2, 3, 90.0);
    mesh.meet(1, 2, 30.0);
    assert!(matches!(mesh.inbox(2), [Entry::Message(_), Entry::Skipped(_)]));
    mesh.act(2, POWER_CUT);
    let id = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id), mesh.was_skipped(id)), (vec![new], vec![Expired], true));
}

#[test]
fn the_retry_of_a_task_that_never_arrived_and_was_passed_is_skipped_too() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let message = booked(&mut mesh, Class::Task, 300, 60.0);
    let (id, next) = (try_once(&mut mesh, &message), mesh.task(1, 2, DAY_S));
    mesh.meet(1, 3, 40.0);
    mesh.act(1, WIPE);
    mesh.run_for(40.0);
    mesh.meet(2, 3, 40.0);
    assert!(mesh.was_skipped(id));
    try_once(&mut mesh, &with_lifetime(message, 3600));
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![next], vec![Expired]));
}

#[test]
fn the_retry_of_a_task_that_ended_in_doubt_neither_runs_nor_is_called_expired() {
    let mut mesh = pair();
    let message = booked(&mut mesh, Class::Task, 300, 60.0);
    let id = try_once(&mut mesh, &message);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    mesh.run_for(60.0);
    assert!(mesh.was_skipped(id));
    try_once(&mut mesh, &message);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 120.0);
    let outcomes = mesh.outcomes(id);
    assert!(mesh.delivered(2) == [next] && outcomes.contains(&InDoubt) && !outcomes.contains(&Expired));
}

#[test]
fn a_message_that_expired_unsent_stays_expired_if_it_is_retried_before_that_is_read() {
    let mut mesh = pair();
    let message = booked(&mut mesh, Class::Reading, 300, 5.0);
    mesh.act(1, [Action::StopApplication]);
    let id = try_once(&mut mesh, &message);
    mesh.run_for(2.0 * HOUR_S);
    mesh.act(1, POWER_CUT);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    assert_eq!(answer(&mut mesh, &message), Ok(Accepted { id, is_repeat: true, outcome: Some(Expired) }));
    mesh.run_for(30.0);
    assert_eq!(mesh.inbox(2), []);
}

#[test]
fn a_booking_fits_no_other_message_before_or_after_a_lost_disk() {
    for (class, bytes) in [(Class::Reading, 10_000), (Class::Bulk, 100_000)] {
        let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
        let message = booked(&mut mesh, class, bytes, DAY_S);
        let mut others = [(); 4].map(|()| message.clone());
        others[0].body[bytes - 1] ^= 1;
        others[1].body.push(7);
        others[2].envelope.to = NodeId(3).into();
        others[3].envelope.class = Class::Task;
        for fault in [vec![], POWER_CUT.to_vec(), WIPE.to_vec()] {
            mesh.act(1, fault);
            for _ in 0..2 {
                others.iter().for_each(|other| assert_eq!(answer(&mut mesh, other), Err(Refusal::WrongBooking)));
                try_once(&mut mesh, &message);
            }
        }
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(2).len(), mesh.holdings(1)), (1, vec![]));
    }
}

#[test]
fn readings_may_use_their_bookings_in_any_order_in_any_start() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    let messages: Vec<_> = (0..6).map(|index| booked(&mut mesh, Class::Reading, 1000 * index, DAY_S)).collect();
    let mut ids = Vec::new();
    for (index, fault) in [(5, &[][..]), (3, &[]), (0, &[]), (4, &POWER_CUT), (1, &WIPE), (2, &[])] {
        mesh.act(1, fault.iter().copied());
        ids.extend([try_once(&mut mesh, &messages[index]), mesh.reading(1, 2, DAY_S)]);
        mesh.run_for(20.0);
    }
    assert_eq!(mesh.received(2), sorted(ids));
}

#[test]
fn an_unused_booking_holds_up_no_task_and_cannot_overtake_one() {
    for restarts in [false, true] {
        let mut mesh = pair();
        let passed = booked(&mut mesh, Class::Task, 5000, DAY_S);
        let first = mesh.task(1, 2, DAY_S);
        if restarts {
            mesh.act(1, POWER_CUT);
        }
        assert_eq!(answer(&mut mesh, &passed), Err(Refusal::BookingLapsed));
        let second = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 20.0);
        assert_eq!(mesh.delivered(2), [first, second]);
        assert_eq!(mesh.outcomes(passed.envelope.booking.unwrap().id()), []);
    }
}

#[test]
fn a_first_try_under_a_booking_from_before_a_restart_is_told_to_book_again() {
    let mut mesh = pair();
    let mut message = booked(&mut mesh, Class::Task, 300, DAY_S);
    message.envelope.booking = message.envelope.booking.map(|booking| booking.for_first_try(true));
    mesh.act(1, POWER_CUT);
    assert_eq!((answer(&mut mesh, &message), mesh.holdings(1)), (Err(Refusal::BookingLapsed), vec![]));
}

#[test]
fn a_task_with_no_booking_does_not_pass_one_of_its_batch_whose_booking_has_lapsed() {
    for key in [None, Some("fire")] {
        let mut mesh = pair();
        let mut arm = booked(&mut mesh, Class::Task, 300, DAY_S);
        arm.envelope.booking = arm.envelope.booking.map(|booking| booking.for_first_try(true));
        let fire = Submission { envelope: envelope(2, Class::Task, key), body: b"fire".to_vec() };
        mesh.act(1, POWER_CUT);
        let Reply::Submitted(results) = mesh.call(1, Request::Submit(vec![arm, fire])) else { panic!() };
        assert_eq!(results, [Err(Refusal::BookingLapsed), Err(Refusal::BookingLapsed)]);
        assert_eq!(mesh.holdings(1), []);
    }
}

#[test]
fn a_booking_that_was_passed_an_hour_ago_lapses_and_its_later_use_is_never_lost_in_silence() {
    for lifetime_s in [5.0, DAY_S] {
        let mut mesh = pair();
        mesh.connect(1, 2);
        let passed = booked(&mut mesh, Class::Reading, 300, lifetime_s);
        let untouched = booked(&mut mesh, Class::Alert, 300, DAY_S);
        for _ in 0..4 {
            mesh.reading(1, 2, DAY_S);
            mesh.run_for(HOUR_S / 1.5);
        }
        assert_eq!(answer(&mut mesh, &passed), Err(Refusal::BookingLapsed));
        let alert = try_once(&mut mesh, &untouched);
        mesh.cut(1, 2);
        mesh.act(1, POWER_CUT);
        assert_eq!(answer(&mut mesh, &passed), Err(Refusal::BookingLapsed));
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(alert).pop(), Some(Delivered));
    }
}

#[test]
fn an_application_that_abandons_every_other_booking_cannot_fill_a_small_destination_with_holes() {
    let mut mesh = with_small_stores(&[Post, Role::Sensor], &[2]);
    mesh.connect(1, 2);
    let (mut ids, mut refusals) = (Vec::new(), 0);
    let mut message = Submission { envelope: envelope(2, Class::Reading, None), body: READING.to_vec() };
    while ids.len() < 1000 {
        match book(&mut mesh, &message).and_then(|_| book(&mut mesh, &message)) {
            Ok(booking) => {
                message.envelope.booking = Some(booking);
                ids.push(try_once(&mut mesh, &message));
            }
            Err(refusal) => {
                refusals += 1;
                assert!(refusal == Refusal::TooManyUnused && refusals < 40);
                mesh.run_for(600.0);
            }
        }
    }
    mesh.run_for(60.0);
    assert!(mesh.received(2) == ids && refusals > 0);
}

#[test]
fn a_second_upload_under_a_booking_takes_over_from_one_that_hangs() {
    let mut mesh = unpacked_pair();
    let message = booked(&mut mesh, Class::Bulk, 100_000, DAY_S);
    let begin = Request::BeginUpload { envelope: message.envelope.clone(), len: 100_000 };
    let Reply::Uploading(upload) = mesh.call(1, begin) else { panic!() };
    mesh.call(1, Request::ContinueUpload { upload, bytes: vec![9; 50_000] });
    let later = mesh.send(1, 2, Class::Bulk, &READING, DAY_S).unwrap();
    mesh.meet(1, 2, 20.0);
    let id = try_once(&mut mesh, &message);
    mesh.call(1, Request::AbortUpload(upload));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [later, id]);
}

#[test]
fn a_task_from_before_a_lost_disk_does_not_run_after_a_new_one_though_its_issuer_has_restarted_since() {
    let mut mesh = pair();
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    try_once(&mut mesh, &message);
    mesh.act(1, WIPE);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, POWER_CUT);
    let old = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(old)), (vec![new], vec![Expired]));
}

/// Each reading that expired is a gap between two that did not, and there are more gaps than a ledger has ranges.
#[test]
fn the_survivors_of_a_backlog_with_mixed_lifetimes_all_arrive() {
    for restarts in [false, true] {
        let mut workload = Harness::workload(&[Post, Post]);
        workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 100_000_000);
        let mut mesh = Harness::of(workload, Default::default());
        let reading = Submission { envelope: envelope(2, Class::Reading, None), body: vec![7; 10] };
        let pair = [60, 86_400].map(|lifetime_s| with_lifetime(reading.clone(), lifetime_s));
        (0..40).for_each(|_| _ = mesh.call(1, Request::Submit(pair.iter().cycle().take(1000).cloned().collect())));
        mesh.run_for(120.0);
        if restarts {
            mesh.act(1, POWER_CUT);
        }
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.delivered(2).len(), 20_000, "{restarts}");
    }
}

/// Only the position in the inbox shows that the disk is old.
#[test]
fn a_retry_on_an_old_disk_is_not_given_up_for_that_disks_own_tasks() {
    let mut mesh = pair();
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, POWER_CUT);
    mesh.act(1, [Snapshot(0)]);
    mesh.send(2, 1, Class::Reading, b"moves the inbox's position", DAY_S).unwrap();
    mesh.meet(1, 2, 30.0);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.run_for(2.0);
    let retried = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(2), [first, retried]);
}

#[test]
fn a_task_that_an_old_disk_has_lost_does_not_run_after_a_new_one() {
    let mut mesh = pair();
    let before = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, [Snapshot(0)]);
    mesh.act(1, POWER_CUT);
    mesh.run_for(5.0);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    try_once(&mut mesh, &message);
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.run_for(5.0);
    let (first, lost, second) = (mesh.task(1, 2, DAY_S), try_once(&mut mesh, &message), mesh.task(1, 2, DAY_S));
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.delivered(2), mesh.was_skipped(lost)), (vec![before, first, second], true));
}

#[test]
fn a_retry_does_not_run_after_a_newer_task_however_many_disks_its_issuer_has_lost() {
    for (losses, first_try_arrives) in [(0, false), (1, false), (1, true), (3, false)] {
        let (mut mesh, message) = with_a_reply_lost(Class::Task, 300);
        mesh.act(1, WIPE);
        let newer = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 30.0);
        mesh.meet(2, 3, if first_try_arrives { 90.0 } else { 0.0 });
        (0..losses).for_each(|_| mesh.act(1, WIPE));
        let (id, last) = (try_once(&mut mesh, &message), mesh.task(1, 2, DAY_S));
        mesh.meet(1, 2, 60.0);
        // Only the start that issued the newer task knows that it is newer.
        release(&mut mesh, Vec::from_iter((losses > 0).then_some(id)).as_slice());
        assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![newer, last], vec![Expired]), "{losses}");
    }
}

#[test]
fn a_retry_that_nothing_has_passed_runs_with_no_round_trip_however_many_disks_its_issuer_has_lost() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let first = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, POWER_CUT);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    for fault in [WIPE, POWER_CUT, WIPE] {
        mesh.act(1, fault);
        mesh.run_for(5.0);
    }
    let id = try_once(&mut mesh, &message);
    mesh.meet(1, 3, 30.0);
    mesh.meet(2, 3, 30.0);
    assert_eq!(mesh.delivered(2), [first, id]);
}

#[test]
fn a_first_try_does_not_run_after_the_retry_of_a_later_task_of_its_start() {
    let mut mesh = Harness::new(&[Post, Post, Drone]);
    let earlier = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 3, 40.0);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    mesh.act(1, WIPE);
    let id = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, POWER_CUT);
    mesh.meet(2, 3, 60.0);
    assert!(mesh.delivered(2) == [id] && mesh.was_skipped(earlier));
}

/// The device has the first try, which waits for a task that is on no disk.
#[test]
fn a_retried_task_and_a_new_one_run_once_a_predecessor_that_is_lost_for_good_is_cancelled() {
    let mut mesh = unpacked_pair();
    let before = mesh.disk(1).data_bytes();
    let lost = mesh.send(1, 2, Class::Task, &[0; 2000], DAY_S).unwrap();
    mesh.disk(1).scramble_at(before + 1000, 16);
    let message = booked(&mut mesh, Class::Task, 300, DAY_S);
    let id = try_once(&mut mesh, &message);
    mesh.meet(1, 2, 30.0);
    mesh.act(1, WIPE);
    try_once(&mut mesh, &message);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 30.0);
    release(&mut mesh, &[lost]);
    assert_eq!(mesh.delivered(2), [id, new]);
}

/// Every other message expires, which is more gaps than the node remembers one by one.
#[test]
fn a_message_that_was_read_as_expired_is_not_delivered_when_it_is_submitted_again_after_a_restart() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = pair();
        let mut send = |lifetime_s| {
            let message = booked(&mut mesh, class, 300, lifetime_s);
            (try_once(&mut mesh, &message), message)
        };
        let (short, long): (Vec<_>, Vec<_>) = (0..20).map(|_| (send(5.0), send(DAY_S).0)).unzip();
        mesh.run_for(60.0);
        assert!(short.iter().all(|(id, _)| mesh.outcomes(*id) == [Expired]));
        mesh.act(1, POWER_CUT);
        mesh.run_for(60.0);
        mesh.act(1, POWER_CUT);
        short.iter().for_each(|(_, message)| _ = try_once(&mut mesh, &with_lifetime(message.clone(), 600)));
        mesh.meet(1, 2, 90.0);
        assert_eq!((mesh.received(2), mesh.holdings(1)), (long, vec![]), "{class}");
        let (forgotten, latest) = short.split_at(4);
        assert!(forgotten.iter().all(|(id, _)| mesh.outcomes(*id) == [Expired, Expired]), "{class}");
        assert!(latest.iter().all(|(id, _)| mesh.outcomes(*id) == [Expired]), "{class}");
    }
}

#[test]
fn a_small_store_with_many_starts_leaves_expiry_to_the_destination_when_it_can_remember_no_more() {
    let mut mesh = with_small_stores(&[Post, Post], &[1]);
    let mut messages = Vec::new();
    for _ in 0..30 {
        let message = booked(&mut mesh, Class::Reading, 300, 5.0);
        messages.push((try_once(&mut mesh, &message), message));
        mesh.run_for(40.0);
        mesh.act(1, POWER_CUT);
    }
    messages.iter().for_each(|(_, message)| _ = try_once(&mut mesh, &with_lifetime(message.clone(), 600)));
    mesh.meet(1, 2, 90.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(messages[29].0)), (vec![], vec![Overdue, Expired]));
    assert!(messages.iter().all(|(id, _)| mesh.outcomes(*id).pop() == Some(Expired)));
}
