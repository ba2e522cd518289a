//! A task crosses the gateway in order and within its lifetime, whatever the clocks say.

use embermesh_api::{Booking, Delivery, Outcome, Report};
use embermesh_bundle::{Class, MessageId};
use embermesh_gateway::agent::{Rejection, Sender, Transferred};
use embermesh_gateway::bp::{Bundle, CreationTimestamp, DTN_EPOCH_UNIX_MS, Eid, Id, Type};
use hardy_bpv7::dtn_time::DtnTime;

use crate::rig::*;

const TASKS: &str = r#"classes = ["task", "reading"]"#;
const HOUR_MS: i64 = 3_600_000;

/// As dtn7 makes them, with no age block.
fn dated(to: &str, number: u64, unix_ms: i64) -> Bundle {
    let timestamp = CreationTimestamp::from_parts(Some(DtnTime::new((unix_ms - DTN_EPOCH_UNIX_MS) as u64)), number);
    Bundle::new(Id { source: eid("ipn:100.1"), timestamp, fragment_info: None }, eid(to), Eid::Null, HOUR, Vec::new())
}

fn numbers(sent: Vec<Bundle>) -> Vec<u64> {
    sent.iter().map(|it| it.primary.id.timestamp.sequence_number()).collect()
}

#[test]
fn a_forwarded_task_ages_while_the_gateway_is_off() {
    for (off, expected_age) in [(HOUR / 2, Some(HOUR / 2)), (2 * HOUR, None)] {
        let mut rig = Rig::new("", "", "");
        rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 1, b"drop")).unwrap();
        rig.wait(std::time::Duration::ZERO);
        rig.stay_off(off);
        assert_eq!(rig.sent_to(1).first().and_then(Bundle::age), expected_age);
        rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 2, b"land")).unwrap();
        rig.wait(SECOND);
        assert_eq!(numbers(rig.sent_to(1)), [2]);
    }
}

#[test]
fn a_wrong_date_holds_a_task_back_until_the_neighbours_correct_it() {
    for wrong_by_ms in [5 * HOUR_MS, -5 * HOUR_MS] {
        let mut rig = Rig::new("", TASKS, "");
        let right_ms = rig.now.wall_ms;
        rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 1, b"land")).unwrap();
        rig.wait(SECOND);
        rig.now.wall_ms += wrong_by_ms;
        rig.lose_power();
        assert!(rig.sent_to_mesh().is_empty());
        rig.agent.hear_clocks([right_ms + 1000; 2].into_iter());
        rig.wait(SECOND);
        assert_eq!(rig.bodies_sent_to_mesh(), [b"land"]);
    }
}

#[test]
fn a_task_that_came_while_two_clocks_disagreed_lives_its_lifetime_once_one_is_mended() {
    for (own_ms, neighbours_ms) in [(2 * HOUR_MS, 0), (0, 2 * HOUR_MS), (-2 * HOUR_MS, 0), (0, -2 * HOUR_MS)] {
        for (off, count) in [(HOUR / 2, 1), (3 * HOUR / 2, 0)] {
            let mut rig = Rig::new("", "", "");
            let right_ms = rig.now.wall_ms;
            rig.now.wall_ms += own_ms;
            rig.wait(SECOND);
            rig.agent.hear_clocks([right_ms + neighbours_ms].into_iter());
            rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 1, b"land")).unwrap();
            rig.wait(SECOND);
            rig.now.wall_ms = right_ms;
            rig.stay_off(off);
            rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
            assert_eq!(rig.sent_to(1).len(), count, "{own_ms} {neighbours_ms} {off:?}");
        }
    }
}

#[test]
fn a_restart_within_one_boot_is_timed_whatever_becomes_of_the_date() {
    for step_ms in [2 * HOUR_MS, -2 * HOUR_MS] {
        for (off, limit_bytes) in [(HOUR / 2, usize::MAX), (HOUR / 2, 3000), (HOUR, usize::MAX), (HOUR, 3000)] {
            let mut rig = Rig::new("", "", "");
            rig.agent.name_boot(b"first");
            rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", 1, &payload(4000))).unwrap();
            rig.wait(SECOND);
            rig.offer(1, limit_bytes, Transferred::Interrupted).unwrap();
            (rig.now.mono, rig.now.wall_ms) = (rig.now.mono + off, rig.now.wall_ms + step_ms);
            rig.stay_off(off);
            rig.agent.name_boot(b"first");
            rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
            let age = rig.sent_within(1, limit_bytes).first().and_then(Bundle::age);
            assert_eq!(age, (off < HOUR).then_some(off + SECOND), "{step_ms} {limit_bytes}");
        }
    }
}

#[test]
fn no_task_is_taken_that_may_have_lain_unread_through_a_pause() {
    let mut rig = Rig::new("", TASKS, "");
    rig.now.mono += HOUR / 2;
    rig.agent.keep_time(rig.now);
    let mut tasks = vec![bundle("ipn:100.1", "ipn:41.1", 1, b"land")];
    // The last is from a peer whose clock is ahead, so its date hides the pause.
    for (number, made_ms_ago) in [(3, HOUR_MS / 4), (4, 0), (5, -HOUR_MS)] {
        tasks.push(dated("ipn:42.1", number, rig.now.wall_ms - made_ms_ago));
        tasks.last_mut().unwrap().set_age(std::time::Duration::ZERO);
    }
    tasks.iter().for_each(|task| assert_eq!(rig.receive(0, task), Err(Rejection::Full), "it has gained the pause"));
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.3", 2, b"wind")).unwrap();
    assert_eq!(rig.bodies_sent_to_mesh(), [b"wind"]);
    rig.wait(2 * SECOND);
    tasks.iter().for_each(|task| rig.receive(0, task).unwrap());
}

/// The first two of three tasks come just after a pause, and are refused.
fn paused_among_tasks() -> (Rig, [embermesh_gateway::bp::Bundle; 3]) {
    let mut rig = Rig::new("", TASKS, "");
    let tasks = [1, 2, 3].map(|number| bundle("ipn:100.1", "ipn:41.1", number, &[number as u8]));
    rig.now.mono += 3 * SECOND;
    rig.agent.keep_time(rig.now);
    [0, 1, 0].into_iter().for_each(|index| assert_eq!(rig.receive(0, &tasks[index]), Err(Rejection::Full)));
    rig.wait(2 * SECOND);
    rig.receive(0, &tasks[2]).unwrap();
    assert!(rig.sent_to_mesh().is_empty());
    (rig, tasks)
}

#[test]
fn a_task_that_is_refused_after_a_pause_keeps_its_place_in_line() {
    for restarts in [false, true] {
        let (mut rig, mut tasks) = paused_among_tasks();
        tasks[0].set_age(HOUR / 4);
        for index in [1, 0] {
            assert!(rig.sent_to_mesh().is_empty());
            rig.receive(0, &tasks[index]).unwrap();
            rig.wait(std::time::Duration::ZERO);
            restarts.then(|| rig.lose_power());
        }
        let sent: Vec<_> = rig.sent_to_mesh().into_iter().map(|(_, it)| (it.body[0], it.envelope.lifetime)).collect();
        assert_eq!(sent, [(1, 3 * HOUR / 4), (2, HOUR), (3, HOUR)]);
    }
}

#[test]
fn a_task_that_is_refused_after_a_pause_may_come_again_in_fragments() {
    let mut rig = Rig::new("", TASKS, "");
    let task = bundle("ipn:100.1", "ipn:41.1", 1, &payload(1000));
    rig.now.mono += 3 * SECOND;
    rig.agent.keep_time(rig.now);
    assert_eq!(rig.receive(0, &task), Err(Rejection::Full));
    rig.wait(2 * SECOND);
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 2, b"land")).unwrap();
    for fragment in task.encode_fragments(600).unwrap() {
        rig.agent.receive(Sender::Peer(0), &fragment).unwrap();
    }
    assert_eq!(rig.bodies_sent_to_mesh(), [payload(1000), b"land".to_vec()]);
}

#[test]
fn a_refused_task_that_is_not_offered_again_never_runs_and_gives_up_its_place() {
    for restarts in [false, true] {
        let (mut rig, _) = paused_among_tasks();
        rig.wait(HOUR - 200 * SECOND);
        restarts.then(|| rig.lose_power());
        rig.wait(190 * SECOND);
        assert!(rig.sent_to_mesh().is_empty());
        rig.wait(7 * SECOND);
        assert_eq!(rig.bodies_sent_to_mesh(), [[3]]);
    }
}

#[test]
fn a_task_whose_fragments_are_refused_after_a_pause_keeps_its_place() {
    let mut rig = Rig::new("", TASKS, "");
    let fragments = bundle("ipn:100.1", "ipn:41.1", 1, &payload(1000)).encode_fragments(600).unwrap();
    rig.now.mono += 3 * SECOND;
    rig.agent.keep_time(rig.now);
    fragments.iter().for_each(|it| assert_eq!(rig.agent.receive(Sender::Peer(0), it), Err(Rejection::Full)));
    rig.wait(2 * SECOND);
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 2, b"land")).unwrap();
    fragments.iter().for_each(|it| _ = rig.agent.receive(Sender::Peer(0), it).unwrap());
    assert_eq!(rig.bodies_sent_to_mesh(), [payload(1000), b"land".to_vec()]);
}

#[test]
fn tasks_that_a_full_spool_refuses_keep_their_order_however_they_are_offered_again() {
    let mut rig = Rig::new("spool_bytes = 1000000\nmax_bundle_bytes = 65536", TASKS, "");
    let bodies: Vec<_> = (0..400_u64).map(|number| number.to_be_bytes().repeat(500)).collect();
    let mut owed: Vec<_> =
        (0..).zip(&bodies).map(|(number, body)| bundle("ipn:100.1", "ipn:41.1", number, body)).collect();
    let mut sent = Vec::new();
    for round in 0..400 {
        owed.retain(|task| rig.receive(0, task).is_err());
        assert!(round > 0 || owed.len() > 300);
        owed.reverse();
        sent.extend(rig.bodies_sent_to_mesh());
    }
    assert!(sent == bodies, "{} were sent, or not in order", sent.len());
}

#[test]
fn a_task_ages_while_the_node_is_slow_to_book_it() {
    for (waited, left) in [(HOUR / 4, Some(3 * HOUR / 4)), (HOUR, None)] {
        let mut rig = Rig::new("", TASKS, "");
        rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 1, b"land")).unwrap();
        rig.wait(std::time::Duration::ZERO);
        let batch = rig.agent.next_for_mesh();
        rig.wait(waited);
        let mut batch = rig.agent.booked(batch, [Ok(BOOKING.parse().unwrap())]);
        rig.agent.age_batch(&mut batch);
        assert_eq!(batch.first().map(|(_, task)| task.envelope.lifetime), left);
    }
}

/// How long a peer keeps the bundle if it goes by the age, and if it goes by the date.
fn time_left(rig: &Rig, bundle: &Bundle) -> [std::time::Duration; 2] {
    let created_ms = DTN_EPOCH_UNIX_MS + bundle.primary.id.timestamp.creation_time().unwrap().millisecs() as i64;
    let age_by_date = std::time::Duration::from_millis((rig.now.wall_ms - created_ms).try_into().unwrap());
    [bundle.age().unwrap(), age_by_date].map(|age| bundle.primary.lifetime - age)
}

#[test]
fn an_exported_task_keeps_its_own_lifetime() {
    let mut rig = Rig::new("", "", "");
    let task = delivery(Class::Task, 0, 4);
    rig.export(&task, 0, b"land".to_vec()).unwrap();
    let sent = &rig.sent_to(0)[0];
    assert_eq!(time_left(&rig, sent), [task.lifetime - task.age; 2]);
    let lasting = Delivery { lifetime: 100 * HOUR, ..delivery(Class::Task, 1, 4) };
    rig.export(&lasting, 0, b"lift".to_vec()).unwrap();
    rig.wait(50 * HOUR);
    let sent = &rig.sent_to(0)[0];
    assert_eq!(time_left(&rig, sent), [24 * HOUR; 2]);
}

#[test]
fn a_step_of_the_clock_while_the_gateway_runs_deletes_no_task() {
    let mut rig = Rig::new("", TASKS, "");
    rig.receive(0, &bundle("ipn:100.1", "ipn:41.1", 1, b"land")).unwrap();
    rig.now.wall_ms += 5 * HOUR_MS;
    assert_eq!(rig.bodies_sent_to_mesh(), [b"land"]);
}

#[test]
fn a_dated_bundle_is_judged_by_the_date_that_most_clocks_read() {
    for wrong_by_ms in [2 * HOUR_MS, -3 * HOUR_MS] {
        let mut rig = Rig::new("", TASKS, "");
        let right_ms = rig.now.wall_ms - wrong_by_ms;
        rig.agent.hear_clocks([right_ms].into_iter());
        rig.receive(0, &dated("ipn:41.3", 1, right_ms - HOUR_MS / 2)).unwrap();
        rig.receive(0, &dated("ipn:41.1", 2, right_ms)).unwrap();
        rig.receive(0, &dated("ipn:41.1", 3, right_ms - 3 * HOUR_MS / 2)).unwrap_err();
    }
}

#[test]
fn a_task_is_refused_if_its_date_shows_that_its_age_block_is_too_low() {
    let mut rig = Rig::new("", TASKS, "");
    rig.agent.hear_clocks([rig.now.wall_ms].into_iter());
    for (number, to, is_taken) in [(1, "ipn:41.1", false), (2, "ipn:41.3", true)] {
        let mut stale = dated(to, number, rig.now.wall_ms - 2 * HOUR_MS);
        stale.set_age(SECOND);
        assert_eq!(rig.receive(0, &stale).is_ok(), is_taken);
    }
}

#[test]
fn no_task_passes_an_earlier_one_that_is_larger_or_was_refused() {
    let mut rig = Rig::new("", "", "");
    for (number, len) in [(1, 60_000), (2, 1), (3, 1)] {
        rig.receive(0, &bundle("ipn:100.1", "ipn:200.1", number, &payload(len))).unwrap();
    }
    rig.receive(0, &bundle("ipn:100.1", "ipn:200.3", 4, b"reading")).unwrap();
    rig.offer(1, usize::MAX, Transferred::RefusedForNow).unwrap();
    rig.wait(SECOND);
    assert_eq!(numbers(rig.sent_to(1)), [4]);
    rig.wait(5 * SECOND);
    assert_eq!(numbers(rig.sent_within(1, 40_000)), [1, 1, 2, 3]);
}

/// Plays a node that books and accepts what is due for another gateway. Returns the bundles' numbers.
fn submit_under(rig: &mut Rig, booking: Booking) -> Vec<u64> {
    rig.wait(SECOND);
    let batch = rig.agent.next_for_mesh();
    let batch = rig.agent.booked(batch, std::iter::repeat(Ok(booking)));
    rig.agent.submitted(batch.iter().map(|&(ticket, _)| (ticket, Ok(booking.id()))));
    let sent = numbers(batch.iter().map(|(_, it)| Bundle::decode(&it.body).unwrap()).collect());
    assert!(batch.iter().all(|(_, it)| it.envelope.receipt), "{sent:?} ask for no receipt");
    rig.wait(SECOND);
    sent
}

#[test]
fn a_task_for_another_gateway_waits_until_that_has_the_one_before_or_never_will() {
    let booking: Booking = BOOKING.parse().unwrap();
    for last_outcome in [Outcome::Delivered, Outcome::Expired] {
        let mut rig = Rig::new("", "", "");
        rig.receive(0, &bundle("ipn:100.1", "ipn:300.1", 1, &payload(60_000))).unwrap();
        rig.receive(0, &bundle("ipn:100.1", "ipn:300.1", 2, b"land")).unwrap();
        assert_eq!(submit_under(&mut rig, booking), [1]);
        rig.agent.handle_report(&Report::new(booking.id(), Outcome::InDoubt));
        assert_eq!(submit_under(&mut rig, booking), [0; 0]);
        rig.lose_power();
        assert_eq!(submit_under(&mut rig, booking), [1]);
        rig.agent.handle_report(&Report::new(booking.id(), last_outcome));
        assert_eq!(submit_under(&mut rig, booking), [2]);
    }
}

#[test]
fn a_task_for_another_gateway_is_retried_with_the_same_booking_and_the_same_bytes() {
    let booking: Booking = BOOKING.parse().unwrap();
    for (was_accepted, loses_power) in [(false, true), (true, true), (true, false)] {
        let mut rig = Rig::new("", "", "");
        rig.receive(0, &bundle("ipn:100.1", "ipn:300.1", 1, b"land")).unwrap();
        // The two clocks never keep exact step.
        rig.now.wall_ms += 1;
        rig.wait(SECOND);
        let batch = rig.agent.next_for_mesh();
        rig.wait(SECOND);
        let [(ticket, first)] = &rig.agent.booked(batch, [Ok(booking)])[..] else { panic!("it was not booked") };
        if was_accepted {
            rig.agent.submitted([(*ticket, Ok(booking.id()))]);
        }
        rig.wait(60 * SECOND);
        if loses_power {
            rig.lose_power();
        }
        let [(_, again)] = &rig.agent.next_for_mesh()[..] else { panic!("it was not retried") };
        assert_eq!((again.envelope.booking, &again.body), (Some(booking), &first.body));
        assert!(again.envelope.lifetime < first.envelope.lifetime);
    }
}

#[test]
fn only_the_mesh_can_say_what_became_of_a_task_for_another_gateway() {
    let booking: Booking = BOOKING.parse().unwrap();
    for outcome in [Outcome::Delivered, Outcome::Expired, Outcome::InDoubt, Outcome::Overdue] {
        let mut rig = Rig::with(load(&settings_text("", "", "").replace("ipn:100.7", "ipn:300.1"), &[]).unwrap());
        let [first, second] = [0, 1].map(|seq| delivery(Class::Task, seq, 4));
        rig.export(&first, 0, b"land".to_vec()).unwrap();
        assert_eq!(submit_under(&mut rig, booking).len(), 1);
        rig.wait(HOUR);
        assert_eq!(submit_under(&mut rig, booking), [0; 0], "it would run late");
        assert!(!rig.agent.handle_end(first.id), "its report may be on the way");

        rig.export(&second, 0, b"lift".to_vec()).unwrap();
        rig.wait(SECOND);
        let [(next, _)] = rig.agent.next_for_mesh()[..] else { panic!("an ended task holds up its line") };
        rig.agent.unanswered([next]);
        rig.agent.handle_report(&Report::new(booking.id(), outcome.clone()));
        rig.wait(48 * HOUR);
        assert!(rig.agent.handle_end(first.id));
        assert_eq!(rig.agent.withdraw(first.id), outcome == Outcome::Expired);
        assert_eq!(rig.agent.has_passed_on(first.id), outcome == Outcome::Delivered);
        // The second was never booked, so it cannot have left.
        assert!(rig.disclaims(second.id));
    }
}

#[test]
fn no_task_passes_a_cancelled_one_that_is_on_its_way_to_another_gateway() {
    let booking: Booking = BOOKING.parse().unwrap();
    let mut rig = Rig::with(load(&settings_text("", "", "").replace("ipn:100.7", "ipn:300.1"), &[]).unwrap());
    let tasks = [0, 1].map(|seq| delivery(Class::Task, seq, 4));
    rig.agent.handle_tasks_in_turn(&tasks[..1]);
    rig.export(&tasks[0], 0, b"land".to_vec()).unwrap();
    assert_eq!(submit_under(&mut rig, booking).len(), 1);
    rig.agent.handle_tasks_in_turn(&tasks[1..]);
    rig.export(&tasks[1], 0, b"lift".to_vec()).unwrap();
    assert!(!rig.agent.handle_end(tasks[0].id));
    rig.wait(100 * SECOND);
    assert_eq!(submit_under(&mut rig, booking), [0; 0]);
    rig.agent.handle_report(&Report::new(booking.id(), Outcome::Delivered));
    assert_eq!(submit_under(&mut rig, booking).len(), 1);
}

#[test]
fn no_task_passes_a_cancelled_one_for_another_gateway_after_a_restart() {
    let booking: Booking = BOOKING.parse().unwrap();
    let endings: [fn(&mut Rig, MessageId); 4] = [
        |rig, id| _ = rig.agent.handle_report(&Report::new(id, Outcome::Delivered)),
        |rig, id| _ = rig.agent.handle_report(&Report::new(id, Outcome::Expired)),
        // An old copy of the spool gets no second report.
        |rig, id| rig.agent.handle_not_under_way(id),
        |rig, _| rig.wait(500 * SECOND),
    ];
    for end in endings {
        let mut rig = Rig::with(load(&settings_text("", "", "").replace("ipn:100.7", "ipn:300.1"), &[]).unwrap());
        rig.export(&delivery(Class::Task, 0, 4), 0, b"land".to_vec()).unwrap();
        assert_eq!(submit_under(&mut rig, booking).len(), 1);
        rig.lose_power_unseen();
        let later = Delivery { lifetime: HOUR, ..delivery(Class::Task, 1, 4) };
        let show = |rig: &mut Rig| {
            rig.agent.handle_tasks_in_turn(std::slice::from_ref(&later));
            rig.export(&later, 0, b"lift".to_vec()).unwrap();
        };
        (0..2).for_each(|_| show(&mut rig));
        rig.wait(100 * SECOND);
        assert_eq!(submit_under(&mut rig, booking), [0; 0], "it has passed");
        assert_eq!(rig.agent.tasks_that_may_be_under_way(), [booking.id()]);
        end(&mut rig, booking.id());
        show(&mut rig);
        assert_eq!(submit_under(&mut rig, booking).len(), 1);
    }
}

#[test]
fn tasks_from_another_gateway_leave_in_order_whatever_their_sources_service() {
    let mut rig = Rig::new("", "", "");
    for number in [1, 2] {
        let id = bundle("ipn:300.3", "ipn:200.1", number, b"").primary.id.clone();
        let mut task = Bundle::new(id, eid("ipn:200.1"), Eid::Null, HOUR, b"land".to_vec());
        task.set_age(SECOND);
        task.set(Type::PreviousNode, &eid("ipn:20.0"));
        rig.agent.receive(Sender::Gateway { transit: SECOND, left: HOUR }, &task.encode()).unwrap();
    }
    rig.offer(1, usize::MAX, Transferred::RefusedForNow).unwrap();
    rig.wait(SECOND);
    assert!(rig.sent_to(1).is_empty());
    rig.wait(5 * SECOND);
    assert_eq!(numbers(rig.sent_to(1)), [1, 2]);
}
