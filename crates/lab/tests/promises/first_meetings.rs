//! What a node makes of its time off before it has ever met another.

use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_lab::faults::Action::{Kill, Restore, SetClock, Snapshot, Start};

use crate::*;

#[test]
fn a_source_that_was_off_for_long_before_its_first_meeting_delivers_only_what_is_alive() {
    for (class, off_s) in [Class::Reading, Class::Task].into_iter().flat_map(|one| [(one, HOUR_S), (one, 20.0 * DAY_S)])
    {
        for (starts, other_was_off) in [(1, false), (3, false), (1, true)] {
            let mut mesh = pair();
            let [stale, alive] = [600.0, 30.0 * DAY_S].map(|life_s| mesh.send(1, 2, class, &READING, life_s).unwrap());
            mesh.act(1, [Kill]);
            mesh.act(2, other_was_off.then_some(Kill));
            mesh.run_for(off_s);
            mesh.act(2, other_was_off.then_some(Start));
            for _ in 0..starts {
                mesh.act(1, [Kill, Start]);
                mesh.run_for(5.0);
            }
            mesh.meet(1, 2, 700.0);
            let case = format!("{class} {off_s} {starts} {other_was_off}");
            assert_eq!((mesh.delivered(2), mesh.outcomes(stale)), (vec![alive], vec![Overdue, Expired]), "{case}");
        }
    }
}

#[test]
fn a_clock_that_was_set_while_running_counts_the_time_off_that_follows() {
    let mut mesh = pair();
    mesh.act(1, [SetClock { offset_s: -7000.0 * DAY_S }]);
    mesh.act(1, WIPE);
    let [_, alive] = [600.0, DAY_S].map(|lifetime_s| mesh.reading(1, 2, lifetime_s));
    mesh.act(1, [SetClock { offset_s: 0.0 }]);
    mesh.run_for(60.0);
    mesh.act(1, [Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(1, [Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.delivered(2), [alive]);
}

#[test]
fn a_clock_that_starts_behind_each_time_and_is_then_set_ages_nothing() {
    for (behind_s, fixes) in
        [7000.0 * DAY_S, 5.0 * HOUR_S].into_iter().flat_map(|s| [(s, [true, false]), (s, [false, true])])
    {
        let mut mesh = pair();
        mesh.run_for(10.0 * HOUR_S);
        mesh.act(1, [SetClock { offset_s: -behind_s }]);
        mesh.act(1, WIPE);
        let id = mesh.reading(1, 2, HOUR_S);
        for (has_fix, restarts) in fixes.into_iter().zip([true, false]) {
            mesh.act(1, has_fix.then_some(SetClock { offset_s: 0.0 }));
            mesh.run_for(10.0);
            mesh.act(1, [Kill, SetClock { offset_s: -behind_s - 10.0 }, Start].into_iter().filter(|_| restarts));
        }
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id), [Delivered], "{behind_s} {fixes:?}");
    }
}

#[test]
fn a_long_gap_is_taken_back_with_the_clock_that_showed_it() {
    for (ahead_s, restarts) in
        [DAY_S, 7000.0 * DAY_S].into_iter().flat_map(|s| (0..4).map(move |n| (s, [n / 2, n % 2])))
    {
        let mut mesh = unpacked_pair();
        let id = mesh.task(1, 2, HOUR_S);
        mesh.act(1, [Kill, SetClock { offset_s: ahead_s }, Start]);
        for (count, offset_s) in restarts.into_iter().zip([ahead_s, 0.0]) {
            mesh.act(1, [SetClock { offset_s }]);
            mesh.run_for(10.0);
            mesh.act(1, [Kill, Start].repeat(count));
            mesh.run_for(10.0);
        }
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.delivered(2), [id], "{ahead_s} {restarts:?}");
    }
}

/// Node 1 starts on a new disk with its clock an hour ahead, accepts a reading, and restarts. Its clock then shows a second
/// more, and is put right. In one history that was a power cut. In the other its clock stood still while the reading was
/// delivered, node 2 lost its disk, and node 1 went back to a copy.
fn restart_on_a_clock_that_nobody_has_checked(was_delivered: bool) -> (Harness, MessageId) {
    let mut mesh = pair();
    if !was_delivered {
        mesh.act(2, WIPE);
    }
    mesh.run_for(100.0);
    mesh.act(1, [SetClock { offset_s: HOUR_S }]);
    mesh.act(1, WIPE);
    mesh.run_for(1.0);
    let id = accepted(mesh.call(1, submit(Envelope { receipt: false, ..envelope(2, Class::Reading, None) })));
    mesh.run_for(1.0);
    mesh.act(1, [Snapshot(0)]);
    if was_delivered {
        mesh.meet(1, 2, 30.0);
        mesh.act(2, WIPE);
        mesh.run_for(100.0);
        mesh.act(1, [Kill, SetClock { offset_s: HOUR_S - 130.0 }]);
    }
    mesh.act(1, [Kill, Restore(0), Start]);
    mesh.run_for(10.0);
    mesh.act(1, [SetClock { offset_s: 0.0 }]);
    mesh.meet(1, 2, 300.0);
    (mesh, id)
}

#[test]
fn time_off_on_a_clock_that_nobody_has_checked_delivers_nothing_twice() {
    let (mesh, id) = restart_on_a_clock_that_nobody_has_checked(true);
    assert_eq!(mesh.delivered(2), [id]);
}

/// Both nodes see just what they do in the test above.
#[test]
fn so_a_new_reading_is_listed_in_doubt_and_is_delivered_once_that_is_settled() {
    let (mut mesh, id) = restart_on_a_clock_that_nobody_has_checked(false);
    assert_eq!((mesh.in_doubt(2), mesh.delivered(2)), (vec![id], vec![]));
    mesh.call(2, Request::SettleDoubt { had: vec![], lacks: vec![id] });
    mesh.run_for(5.0);
    assert_eq!(mesh.delivered(2), [id]);
}

/// Node 1 accepts a reading of a day on a new disk, and is switched off. By the time it meets node 2 its clock shows two
/// days more, because it was that much behind or off for that long.
fn reading_of_a_first_start(was_behind: bool, is_set_while_off: bool) -> Vec<embermesh_api::Outcome> {
    let mut mesh = pair();
    mesh.act(1, [Kill, SetClock { offset_s: if was_behind { -2.0 * DAY_S } else { 0.0 } }]);
    mesh.run_for(if was_behind { 2.0 * DAY_S } else { 0.0 });
    mesh.act(1, WIPE);
    let id = mesh.reading(1, 2, DAY_S);
    mesh.act(1, [Kill]);
    mesh.run_for(if was_behind { 0.0 } else { 2.0 * DAY_S });
    let mut steps = [SetClock { offset_s: 0.0 }, Start];
    steps.rotate_left(usize::from(!is_set_while_off));
    mesh.act(1, steps);
    mesh.meet(1, 2, 120.0);
    mesh.outcomes(id)
}

#[test]
fn a_clock_that_is_behind_through_a_restart_and_is_then_set_ages_nothing() {
    assert_eq!(reading_of_a_first_start(true, false), [Delivered]);
}

#[test]
fn a_right_clock_that_shows_two_days_more_after_a_first_start_delivers_nothing_late() {
    assert_eq!(reading_of_a_first_start(false, true), [Overdue]);
}

/// An open bug. Both nodes see just what they do in the test above.
#[test]
#[should_panic(expected = "it is withheld")]
fn a_clock_that_is_behind_in_a_first_start_and_is_set_while_off_ages_nothing() {
    assert!(reading_of_a_first_start(true, true).contains(&Delivered), "it is withheld");
}

/// Post 1 accepts a task of 20 s in its first start, and reboots. Its clock shows no time off, and then steps 30 s on. It
/// was that much behind all along, or it stood still while off.
fn task_before_a_step(was_behind: bool) -> bool {
    let mut mesh = pair();
    mesh.act(1, [Kill, SetClock { offset_s: if was_behind { -30.0 } else { 0.0 } }]);
    mesh.run_for(if was_behind { 30.0 } else { 0.0 });
    mesh.act(1, WIPE);
    let id = mesh.task(1, 2, 20.0);
    mesh.act(1, [Kill]);
    mesh.run_for(if was_behind { 0.0 } else { 30.0 });
    mesh.act(1, [SetClock { offset_s: -30.0 }, Start]);
    mesh.run_for(1.0);
    mesh.act(1, [SetClock { offset_s: 0.0 }]);
    mesh.meet(1, 2, 60.0);
    mesh.delivered(2) == [id]
}

#[test]
fn a_clock_that_stood_still_after_a_first_start_runs_no_stale_task() {
    assert!(!task_before_a_step(false));
}

/// An open bug. Both nodes see just what they do in the test above.
#[test]
#[should_panic(expected = "it never runs")]
fn a_clock_that_was_a_little_behind_from_a_first_start_withholds_no_task() {
    assert!(task_before_a_step(true), "it never runs");
}
