//! A clock with no battery stands still while its board is off, so it vouches for no time off.

use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_lab::faults::Action::{Kill, SetClock, Start, StartApplication, StopApplication};

use crate::*;

/// Post 1 and sensors 2 and 3, which have met.
fn fleet(without_battery: &[u32]) -> Harness {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]);
    workload.without_battery = without_battery.iter().copied().map(NodeId).collect();
    let mut mesh = Harness::of(workload, Options::default());
    [(1, 2), (1, 3)].into_iter().for_each(|(a, b)| mesh.meet(a, b, 20.0));
    mesh
}

/// Nodes 1 and 2 are off together, and the clocks of those that `stand_still` count none of it.
fn black_out(mesh: &mut Harness, for_s: f64, stand_still: &[u32]) {
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Kill]));
    mesh.run_for(for_s);
    stand_still.iter().for_each(|&node| mesh.act(node, [SetClock { offset_s: -for_s }]));
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Start]));
}

#[test]
fn two_clocks_that_stood_still_run_no_stale_task_and_a_third_frees_the_live_one() {
    for (off_s, has_arrived) in [(300.0, false), (300.0, true), (HOUR_S, false), (HOUR_S, true)] {
        let mut mesh = fleet(&[1, 2]);
        mesh.act(2, [StopApplication]);
        let (stale, live) = (mesh.task(1, 2, 200.0), mesh.task(1, 2, DAY_S));
        let reading = mesh.reading(2, 1, DAY_S);
        has_arrived.then(|| mesh.meet(1, 2, 10.0));
        black_out(&mut mesh, off_s, &[1, 2]);
        mesh.act(2, [StartApplication]);
        mesh.connect(1, 2);
        mesh.run_for(90.0);
        assert_eq!((mesh.delivered(2), mesh.delivered(1)), (vec![], vec![reading]), "{off_s} {has_arrived}");
        mesh.meet(1, 3, 300.0);
        assert_eq!(
            (mesh.delivered(2), mesh.outcomes(stale).pop()),
            (vec![live], Some(Expired)),
            "{off_s} {has_arrived}"
        );
    }
}

#[test]
fn the_checker_finds_no_late_task_between_two_clocks_that_stood_still() {
    super::passes(include_str!("../cases/clocks-stand-still.jsonl"));
}

#[test]
fn one_battery_is_enough_at_either_end() {
    for (without_battery, off_s) in [(1, 300.0), (2, 300.0), (1, HOUR_S), (2, HOUR_S)] {
        let mut mesh = fleet(&[without_battery]);
        let (stale, live) = (mesh.task(1, 2, 200.0), mesh.task(1, 2, DAY_S));
        black_out(&mut mesh, off_s, &[without_battery]);
        mesh.meet(1, 2, 300.0);
        let ends = (mesh.delivered(2), mesh.outcomes(stale).pop());
        assert_eq!(ends, (vec![live], Some(Expired)), "{without_battery} {off_s}");
        assert!(!mesh.status(1).time_is_guessed && !mesh.status(2).time_is_guessed);
    }
}

#[test]
fn a_task_that_nobody_can_time_is_named_and_cancelling_it_frees_the_next() {
    for has_arrived in [false, true] {
        let mut mesh = fleet(&[1, 2]);
        mesh.act(2, [StopApplication]);
        let untimed = mesh.task(1, 2, DAY_S);
        has_arrived.then(|| mesh.meet(1, 2, 10.0));
        black_out(&mut mesh, 300.0, &[1, 2]);
        mesh.act(2, [StartApplication]);
        let next = mesh.task(1, 2, DAY_S);
        mesh.connect(1, 2);
        mesh.run_for(90.0);
        let named = mesh.status(1).blocking_tasks;
        assert_eq!((mesh.delivered(2), named), (vec![], vec![untimed]), "{has_arrived}");
        mesh.call(1, Request::Cancel(untimed));
        mesh.run_for(30.0);
        assert_eq!((mesh.delivered(2), mesh.outcomes(untimed).pop()), (vec![next], Some(Expired)), "{has_arrived}");
    }
}

#[test]
fn a_fleet_that_never_learns_the_date_still_times_its_later_restarts() {
    let mut mesh = fleet(&[1, 2, 3]);
    let stale = mesh.task(1, 3, 200.0);
    mesh.act(3, [Kill]);
    black_out(&mut mesh, 300.0, &[1, 2, 3]);
    for _ in 0..2 {
        mesh.meet(1, 2, 10.0);
        let task = mesh.task(1, 2, DAY_S);
        mesh.act(1, POWER_CUT);
        mesh.meet(1, 2, 20.0);
        assert_eq!(mesh.outcomes(task), [Delivered]);
    }
    mesh.act(3, [Start]);
    mesh.meet(1, 3, 60.0);
    assert!(!mesh.delivered(3).contains(&stale) && mesh.status(3).time_is_guessed);
}

#[test]
fn a_new_disk_on_a_clock_that_stood_still_confirms_nothing() {
    let mut mesh = fleet(&[1, 2]);
    mesh.task(1, 2, 200.0);
    black_out(&mut mesh, 300.0, &[1, 2]);
    mesh.act(2, WIPE);
    mesh.meet(1, 2, 60.0);
    assert!(mesh.status(1).time_is_guessed);
}

/// The post comes back from a blackout 200 days ahead. To a sensor with no battery, that is a cut of 200 days.
fn a_backlog_outlasts_a_post_that_boots_ahead(without_battery: &[u32]) -> bool {
    let mut mesh = fleet(without_battery);
    let reading = mesh.reading(2, 1, DAY_S);
    black_out(&mut mesh, 300.0, &[2]);
    mesh.act(1, [Kill, SetClock { offset_s: 200.0 * DAY_S }, Start]);
    mesh.meet(1, 2, 300.0);
    assert!(mesh.holds(2, reading) || mesh.delivered(1) == [reading], "it was deleted");
    mesh.delivered(1) == [reading]
}

#[test]
fn a_board_with_a_battery_does_not_take_the_word_of_one_clock_that_is_ahead() {
    assert!(a_backlog_outlasts_a_post_that_boots_ahead(&[]));
}

/// A known failure: journal/clocks-with-no-battery.md.
#[test]
#[should_panic(expected = "withheld")]
fn nor_does_a_board_with_none() {
    assert!(a_backlog_outlasts_a_post_that_boots_ahead(&[2]), "withheld");
}

#[test]
fn a_battery_clock_still_times_a_blackout_after_further_restarts() {
    for (off_s, restarts) in [(300.0, 1), (4.0 * HOUR_S, 1), (4.0 * HOUR_S, 3)] {
        let mut mesh = fleet(&[1, 2]);
        let (stale, mut live) = (mesh.task(1, 3, 250.0), vec![mesh.task(1, 3, DAY_S)]);
        mesh.act(3, [Kill]);
        black_out(&mut mesh, off_s, &[1, 2]);
        for _ in 0..restarts {
            mesh.meet(1, 2, 10.0);
            live.push(mesh.task(1, 3, HOUR_S));
            mesh.act(1, POWER_CUT);
            mesh.meet(1, 2, 10.0);
        }
        mesh.act(3, [Start]);
        mesh.meet(1, 3, 400.0);
        assert_eq!((mesh.delivered(3), mesh.outcomes(stale).pop()), (live, Some(Expired)), "{off_s} {restarts}");
    }
}

#[test]
#[should_panic(expected = "it was sent")]
fn a_task_that_nobody_can_time_is_not_offered_again_and_again() {
    let mut mesh = fleet(&[1, 2]);
    mesh.task(1, 2, DAY_S);
    black_out(&mut mesh, 300.0, &[1, 2]);
    mesh.connect(1, 2);
    mesh.run_for(HOUR_S);
    assert_eq!(mesh.delivered(2), []);
    let times = mesh.status(1).counters.pieces_sent;
    assert!(times < 10, "it was sent {times} times in an hour");
}

/// Node 3 is off for a night, takes an alert from node 2 or its own application, and reboots `reboots` times.
#[test]
fn a_night_off_does_not_count_against_an_alert_that_came_after_it() {
    for (source, reboots, teller) in [(3, 1, 1), (3, 50, 1), (2, 1, 1), (3, 1, 2)] {
        let mut mesh = fleet(&[2, 3]);
        let stale = mesh.reading(3, 1, HOUR_S);
        [2, 3].into_iter().filter(|&node| node == 3 || node == source).for_each(|node| mesh.act(node, [Kill]));
        mesh.run_for(10.0 * HOUR_S);
        for node in [2, 3].into_iter().filter(|&node| node == 3 || node == source) {
            mesh.act(node, [SetClock { offset_s: -10.0 * HOUR_S }, Start]);
        }
        let alert = mesh.send(source, 1, Class::Alert, &READING, HOUR_S).unwrap();
        if source == 2 {
            mesh.meet(2, 3, 40.0);
            mesh.act(2, [Kill]);
        }
        for _ in 0..reboots {
            mesh.act(3, POWER_CUT);
            mesh.run_for(1.0);
        }
        mesh.meet(3, teller, 40.0);
        mesh.meet(3, 1, 40.0);
        assert!(mesh.delivered(1).contains(&alert), "{source} {reboots} {teller}");
        assert!(source == 2 || !mesh.outcomes(alert).contains(&Overdue));
        assert!(source == 2 || !mesh.delivered(1).contains(&stale));
    }
}

#[test]
fn a_task_still_waits_if_that_night_may_have_come_after_it() {
    let mut mesh = fleet(&[1]);
    mesh.act(1, POWER_CUT);
    let stale = mesh.task(1, 2, HOUR_S);
    mesh.act(1, [Kill]);
    mesh.run_for(10.0 * HOUR_S);
    mesh.act(1, [SetClock { offset_s: -10.0 * HOUR_S }, Start]);
    mesh.meet(1, 2, 300.0);
    assert!(!mesh.delivered(2).contains(&stale));
}
