//! Wrong clocks change neither identity nor order, and delete nothing early.

use embermesh_lab::faults::Action::{Kill, SetClock, Start, StartApplication, StopApplication};
use embermesh_node::api::Outcome::{Delivered, Expired};

use crate::*;

const WRONG_BY_S: [f64; 4] = [-7000.0 * DAY_S, -HOUR_S, HOUR_S, 200.0 * DAY_S];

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
