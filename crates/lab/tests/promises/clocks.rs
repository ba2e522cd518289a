//! Wrong clocks change neither identity nor order, and delete nothing early.

mod batteries;
mod dates;

use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_lab::faults::Action::{Kill, SetClock, Start, StartApplication, StopApplication};

use crate::*;

const WRONG_BY_S: [f64; 4] = [-7000.0 * DAY_S, -HOUR_S, HOUR_S, 200.0 * DAY_S];

/// Plays a case of the fault search with 20 timings.
fn passes(script: &str) {
    let mut case = embermesh_lab::explore::Case::from_script(script, Default::default()).unwrap();
    for seed in 1..=20 {
        case.workload.seed = seed;
        assert_eq!(case.symptoms(), [], "timing {seed}");
    }
}

#[test]
fn a_date_that_is_ahead_and_cannot_be_put_back_is_not_passed_on() {
    passes(include_str!("cases/true-correction.jsonl"));
}

#[test]
fn a_clock_that_steps_or_boots_wrong_at_either_end_loses_nothing() {
    for (offset_s, node, reboots) in WRONG_BY_S.into_iter().flat_map(|s| [(s, 1, 0), (s, 1, 2), (s, 2, 0), (s, 2, 1)]) {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        let (mut readings, mut tasks) = (vec![mesh.reading(2, 1, 300.0)], vec![mesh.task(1, 2, 300.0)]);
        mesh.act(node, [SetClock { offset_s }]);
        for _ in 0..reboots {
            mesh.act(node, POWER_CUT);
            mesh.run_for(10.0);
        }
        readings.push(mesh.reading(2, 1, 300.0));
        tasks.push(mesh.task(1, 2, 300.0));
        mesh.meet(1, 2, 60.0);
        assert_eq!((mesh.received(1), mesh.delivered(2)), (sorted(readings), tasks), "{offset_s} {node} {reboots}");
    }
}

#[test]
fn a_clock_that_was_wrong_from_the_first_start_and_is_then_set_deletes_nothing() {
    for (offset_s, while_off) in WRONG_BY_S.into_iter().flat_map(|offset_s| [(offset_s, true), (offset_s, false)]) {
        let mut mesh = pair();
        mesh.act(2, [SetClock { offset_s }]);
        mesh.act(2, WIPE);
        let id = mesh.reading(2, 1, 600.0);
        mesh.act(2, while_off.then_some(Kill));
        mesh.act(2, [SetClock { offset_s: 0.0 }]);
        mesh.run_for(10.0);
        mesh.act(2, [Kill, Start]);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id).last(), Some(&Delivered), "{offset_s} {while_off}");
    }
}

#[test]
fn a_device_whose_clock_stood_still_while_it_was_off_runs_no_stale_task() {
    let mut mesh = pair();
    mesh.act(2, [StopApplication]);
    let (stale, fresh) = (mesh.task(1, 2, 600.0), mesh.task(1, 2, DAY_S));
    mesh.meet(1, 2, 30.0);
    mesh.act(2, [Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(2, [SetClock { offset_s: -HOUR_S }, Start, StartApplication]);
    mesh.run_for(60.0);
    assert!(mesh.delivered(2).is_empty() && mesh.status(2).time_is_guessed);
    mesh.meet(1, 2, 60.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(stale).pop()), (vec![fresh], Some(Expired)));
}

#[test]
fn two_nodes_that_restart_with_clocks_at_odds_settle_the_time_once_one_is_set_right() {
    let mut mesh = pair();
    mesh.meet(1, 2, 20.0);
    mesh.act(2, [SetClock { offset_s: 40.0 * DAY_S }]);
    [1, 2].into_iter().for_each(|node| mesh.act(node, POWER_CUT));
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert!(mesh.status(1).time_is_guessed && mesh.status(2).time_is_guessed);
    mesh.act(2, [SetClock { offset_s: 0.0 }]);
    mesh.run_for(15.0);
    assert!(!mesh.status(1).time_is_guessed && !mesh.status(2).time_is_guessed);
}

#[test]
fn clocks_that_jump_alike_around_a_restart_end_nothing_early() {
    // Whether each jump comes before the restart, while the node is off, or after. One of the two is seen.
    let moments = [[0, 0], [2, 2], [0, 2], [1, 0], [1, 2], [2, 1]];
    for (offset_s, moments) in [HOUR_S, 200.0 * DAY_S].into_iter().flat_map(|s| moments.map(|moments| (s, moments))) {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        let (reading, task) = (mesh.reading(2, 1, 600.0), mesh.task(1, 2, 600.0));
        for (node, moment) in [1, 2].into_iter().zip(moments) {
            let mut steps = vec![Kill, Start];
            steps.insert(moment, SetClock { offset_s });
            for step in steps {
                mesh.act(node, [step]);
                mesh.run_for(6.0);
            }
        }
        mesh.connect(1, 2);
        mesh.run_for(60.0);
        [1, 2].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 0.0 }]));
        mesh.run_for(90.0);
        for id in [reading, task] {
            // A source that saw no jump cannot tell a wrong clock from a long time off, and must warn.
            let may_warn = moments[id.flow.source.0 as usize - 1] == 1;
            let outcomes = mesh.outcomes(id);
            assert!(outcomes == [Delivered] || may_warn && outcomes == [Overdue, Delivered], "{offset_s} {moments:?}");
        }
    }
}

/// Post 1 accepts a message with a minute to live. It is off for 50 s, and returns with its clock 45 s behind.
fn restart_behind(mesh: &mut Harness, class: Class) -> MessageId {
    let id = mesh.send(1, 2, class, &READING, 60.0).unwrap();
    mesh.run_for(5.0);
    mesh.act(1, [Kill]);
    mesh.run_for(50.0);
    mesh.act(1, [SetClock { offset_s: -45.0 }, Start]);
    mesh.run_for(15.0);
    id
}

#[test]
fn what_a_neighbours_clock_read_before_a_wild_jump_keeps_a_message_from_coming_late() {
    let mut mesh = pair();
    mesh.run_for(10.0);
    mesh.act(2, [SetClock { offset_s: 7000.0 * DAY_S }]);
    let id = restart_behind(&mut mesh, Class::Reading);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id).pop()), (vec![], Some(Expired)));
}

#[test]
fn an_issuer_holds_back_its_tasks_until_a_second_clock_has_timed_its_restart() {
    let mut mesh = pair();
    mesh.act(2, [Kill, SetClock { offset_s: 7000.0 * DAY_S }, Start]);
    let fresh = mesh.send(1, 2, Class::Task, &READING, DAY_S).unwrap();
    let stale = restart_behind(&mut mesh, Class::Task);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(2), []);
    mesh.act(2, [SetClock { offset_s: 0.0 }]);
    mesh.run_for(120.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(stale).pop()), (vec![fresh], Some(Expired)));
}

#[test]
fn two_holders_that_restart_days_ahead_keep_a_reading_and_deliver_it_once_their_clocks_are_right() {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor]);
    mesh.connect(2, 3);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.run_for(60.0);
    [2, 3].into_iter().for_each(|node| mesh.act(node, [Kill]));
    [2, 3].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 2.0 * DAY_S }, Start]));
    mesh.run_for(HOUR_S);
    [2, 3].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 0.0 }]));
    mesh.run_for(60.0);
    mesh.meet(1, 2, 90.0);
    assert_eq!((mesh.delivered(1), mesh.outcomes(id).pop()), (vec![id], Some(Delivered)));
}

#[test]
fn an_issuer_that_restarts_with_its_clock_ahead_neither_warns_nor_withholds_beside_a_node_that_stayed_up() {
    for offset_s in [30.0, 600.0, HOUR_S, 200.0 * DAY_S] {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        let id = mesh.task(1, 2, 60.0);
        mesh.act(1, [Kill, SetClock { offset_s }, Start]);
        mesh.run_for(10.0);
        mesh.meet(1, 2, 90.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![id], vec![Delivered]), "{offset_s}");
    }
}

#[test]
fn an_issuer_whose_clock_is_contradicted_by_another_guess_does_not_warn_early() {
    let mut mesh = pair();
    mesh.meet(1, 2, 20.0);
    let id = mesh.task(1, 2, 240.0);
    mesh.act(2, POWER_CUT);
    mesh.act(1, [Kill, SetClock { offset_s: 600.0 }, Start]);
    mesh.meet(1, 2, 200.0);
    assert_eq!(mesh.outcomes(id), []);
}

#[test]
fn time_off_ends_a_lifetime_at_once_if_a_neighbour_ran_through_it_and_otherwise_only_withholds() {
    for is_witnessed in [true, false] {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        let (stale, fresh) = (mesh.task(1, 2, 600.0), mesh.task(1, 2, DAY_S));
        mesh.act(1, [Kill]);
        mesh.act(2, (!is_witnessed).then_some(Kill));
        mesh.run_for(HOUR_S);
        mesh.act(2, (!is_witnessed).then_some(Start));
        mesh.act(1, [Start]);
        mesh.meet(1, 2, 30.0);
        if !is_witnessed {
            assert_eq!((mesh.delivered(2), mesh.outcomes(stale)), (vec![], vec![Overdue]));
            mesh.meet(1, 2, 600.0);
        }
        assert_eq!((mesh.delivered(2), mesh.outcomes(stale)), (vec![fresh], vec![Overdue, Expired]));
    }
}

/// Two days have passed, or both clocks have jumped by two days. Both nodes see the same in each.
#[test]
fn two_clocks_that_restart_two_days_ahead_skip_no_task_until_it_is_cancelled() {
    for (off_s, has_arrived) in [0.0, 2.0 * DAY_S].into_iter().flat_map(|off_s| [(off_s, false), (off_s, true)]) {
        let mut mesh = pair();
        mesh.meet(1, 2, 20.0);
        mesh.act(2, [StopApplication]);
        // This ends the read that was left waiting.
        mesh.run_for(70.0);
        let (first, second) = (mesh.task(1, 2, DAY_S), mesh.task(1, 2, 7.0 * DAY_S));
        has_arrived.then(|| mesh.meet(1, 2, 20.0));
        [1, 2].into_iter().for_each(|node| mesh.act(node, [Kill]));
        mesh.run_for(off_s);
        [1, 2].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 2.0 * DAY_S - off_s }, Start]));
        mesh.act(2, [StartApplication]);
        mesh.connect(1, 2);
        mesh.run_for(600.0);
        assert_eq!((mesh.inbox(2).len(), mesh.outcomes(first), mesh.outcomes(second)), (0, vec![Overdue], vec![]));
        if off_s == 0.0 {
            [1, 2].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 0.0 }]));
            mesh.run_for(30.0);
            assert_eq!(mesh.delivered(2), [first, second], "{has_arrived}");
        } else {
            mesh.call(1, Request::Cancel(first));
            mesh.run_for(30.0);
            assert_eq!((mesh.delivered(2), mesh.outcomes(first)), (vec![second], vec![Overdue, Expired]));
        }
    }
}

/// The post's clock is ahead, or the device's stood still through a long power cut. Both nodes see the same in each.
#[test]
fn a_task_that_two_restarted_clocks_differ_on_is_traced_as_withheld_until_a_third_decides() {
    for (off_s, offsets_s, runs) in [(0.0, [600.0, 0.0], true), (600.0, [0.0, -600.0], false)] {
        let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor]);
        mesh.meet(1, 2, 20.0);
        mesh.meet(2, 3, 20.0);
        let id = mesh.task(1, 2, 240.0);
        [1, 2].into_iter().for_each(|node| mesh.act(node, [Kill]));
        mesh.run_for(off_s);
        (1..).zip(offsets_s).for_each(|(node, offset_s)| mesh.act(node, [SetClock { offset_s }, Start]));
        mesh.connect(1, 2);
        mesh.run_for(100.0);
        let Reply::Trace(trace) = mesh.call(1, Request::Trace(id)) else { panic!() };
        assert!(
            trace.waiting_for.as_ref().is_some_and(|reason| reason.starts_with("a clock that agrees")),
            "{trace:?}"
        );
        assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![], vec![]));
        mesh.meet(2, 3, 60.0);
        assert_eq!(mesh.delivered(2) == [id], runs);
        assert_eq!(mesh.outcomes(id).first(), Some(if runs { &Delivered } else { &Overdue }));
    }
}

#[test]
fn what_is_withheld_is_not_sent_over_and_over() {
    let mut mesh = pair();
    mesh.meet(1, 2, 20.0);
    (0..100).for_each(|_| _ = mesh.reading(2, 1, HOUR_S));
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Kill]));
    mesh.run_for(2.0 * HOUR_S);
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Start]));
    let fresh = mesh.reading(2, 1, HOUR_S);
    mesh.meet(1, 2, HOUR_S);
    assert_eq!(mesh.delivered(1), [fresh]);
    let sent = mesh.status(2).counters.pieces_sent;
    assert!(sent < 1000, "{sent}");
}

#[test]
fn time_off_is_proven_through_neighbours_that_were_off_too() {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor, Role::Sensor]);
    [(1, 3), (3, 4), (4, 5)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    let id = mesh.task(1, 2, 600.0);
    mesh.run_for(60.0);
    [1, 3, 4].into_iter().for_each(|node| mesh.act(node, [Kill]));
    mesh.run_for(HOUR_S);
    [1, 3, 4].into_iter().for_each(|node| mesh.act(node, [Start]));
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.outcomes(id), [Overdue, Expired]);
}

#[test]
fn new_neighbours_do_not_crowd_out_the_one_that_can_prove_time_off() {
    let mut mesh = Harness::unpacked(&[[Role::Post].as_slice(), &[Role::Sensor; 10]].concat());
    let id = mesh.task(1, 2, 600.0);
    mesh.meet(1, 3, 60.0);
    mesh.act(1, [Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(1, [Start]);
    (4..=11).for_each(|node| mesh.meet(1, node, 20.0));
    mesh.connect(1, 3);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.outcomes(id), [Overdue, Expired]);
}

#[test]
fn an_issuer_that_returns_among_strangers_asks_a_former_neighbour_for_its_time_off() {
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    for off_s in [HOUR_S, 0.0] {
        let mut mesh = Harness::new(&[Post, Sensor, Truck, Truck]);
        [3, 4].into_iter().for_each(|truck| mesh.connect(2, truck));
        mesh.meet(1, 3, 20.0);
        let old = mesh.task(1, 2, 1800.0);
        mesh.act(1, [Kill]);
        mesh.run_for(off_s);
        // With no time off, all clocks jump instead, and the task is alive.
        (1..=4).for_each(|node| mesh.act(node, [SetClock { offset_s: HOUR_S - off_s }]));
        mesh.act(1, [Start]);
        let new = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 4, 60.0);
        if off_s > 0.0 {
            assert_eq!((mesh.delivered(2), mesh.outcomes(old)), (vec![new], vec![Overdue, Expired]));
        } else {
            (1..=4).for_each(|node| mesh.act(node, [SetClock { offset_s: 0.0 }]));
            mesh.meet(1, 4, 60.0);
            assert_eq!(mesh.delivered(2), [old, new]);
        }
    }
}

#[test]
fn a_former_neighbour_is_asked_for_the_time_though_a_cancellation_waits_for_it() {
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    let mut mesh = Harness::new(&[Post, Sensor, Truck, Truck]);
    [3, 4].into_iter().for_each(|truck| mesh.connect(2, truck));
    mesh.meet(1, 3, 20.0);
    let old = mesh.task(1, 2, 1800.0);
    let cancelled = mesh.task(1, 3, 1800.0);
    mesh.call(1, embermesh_api::Request::Cancel(cancelled));
    mesh.act(1, [Kill]);
    mesh.run_for(HOUR_S / 2.0 + 300.0);
    mesh.act(1, [Start]);
    let new = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 4, 60.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(old)), (vec![new], vec![Overdue, Expired]));
}

/// An open bug. The truck and the device see just what they would if both their clocks were an hour ahead.
#[test]
#[should_panic(expected = "the live task waits")]
fn a_device_passes_a_task_that_went_stale_while_its_carrier_was_off() {
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    let [_, live] = [1800.0, DAY_S].map(|lifetime_s| mesh.task(1, 2, lifetime_s));
    mesh.meet(1, 3, 30.0);
    mesh.act(3, [Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(3, [Start]);
    mesh.meet(2, 3, 90.0);
    assert!(mesh.holds(2, live) || mesh.delivered(2) == [live]);
    assert!(mesh.delivered(2) == [live], "the live task waits");
}
