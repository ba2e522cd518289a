//! A wrong clock around a restart does not leave in doubt what was accepted well after the loss.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::Read;
use embermesh_lab::explore::Case;
use embermesh_lab::faults::Action::{Kill, SetClock, Start};
use embermesh_lab::sim::Harness;

use crate::*;

/// Node 2 lost its disk a minute ago, and has met nobody since.
fn after_a_loss() -> Harness {
    let mut mesh = pair();
    mesh.run_for(1.0);
    mesh.act(2, WIPE);
    mesh.run_for(60.0);
    mesh
}

fn restart_on_a_wrong_clock(mesh: &mut Harness, node: u32) {
    mesh.act(node, [Kill, SetClock { offset_s: -40.0 * DAY_S }, Start]);
    mesh.run_for(15.0);
    mesh.act(node, [SetClock { offset_s: 0.0 }]);
}

#[test]
fn quiet_time_before_a_restart_of_the_source_does_not_age_a_later_task() {
    let mut mesh = after_a_loss();
    mesh.run_for(200.0);
    mesh.act(1, POWER_CUT);
    let id = mesh.task(1, 2, DAY_S);
    mesh.run_for(100.0);
    restart_on_a_wrong_clock(&mut mesh, 1);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [id]);
}

#[test]
fn quiet_time_before_a_restart_of_the_destination_counts_since_its_loss() {
    let mut mesh = after_a_loss();
    let id = mesh.task(1, 2, DAY_S);
    mesh.run_for(200.0);
    mesh.act(2, POWER_CUT);
    mesh.run_for(100.0);
    restart_on_a_wrong_clock(&mut mesh, 2);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.delivered(2), [id]);
}

#[test]
fn a_task_that_came_into_doubt_on_a_guessed_age_runs_once_its_issuer_knows_better() {
    let mut mesh = after_a_loss();
    let tasks = [mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)];
    mesh.act(1, [Kill, SetClock { offset_s: 200.0 }, Start]);
    mesh.connect(1, 2);
    mesh.await_doubt(tasks[0], 30.0);
    mesh.run_for(20.0);
    mesh.act(1, [SetClock { offset_s: 0.0 }]);
    mesh.run_for(30.0);
    assert_eq!((mesh.delivered(2), mesh.inbox(2).len()), (tasks.to_vec(), 2));
}

#[test]
fn a_doubt_that_came_of_a_guessed_age_ends_once_the_clock_is_right() {
    for (lifetime_s, outcome) in [(20.0, Expired), (70.0, Expired), (200.0, Delivered)] {
        let mut mesh = after_a_loss();
        let id = mesh.reading(1, 2, lifetime_s);
        mesh.act(1, [Kill, SetClock { offset_s: -HOUR_S }, Start]);
        mesh.run_for(30.0);
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.outcomes(id).last(), Some(&InDoubt));
        mesh.act(1, [SetClock { offset_s: 0.0 }]);
        mesh.meet(1, 2, 200.0);
        let delivered = Vec::from_iter((outcome == Delivered).then_some(id));
        assert_eq!((mesh.outcomes(id).pop(), mesh.delivered(2)), (Some(outcome), delivered), "{lifetime_s}");
    }
}

#[test]
fn what_a_start_had_served_before_it_saw_its_disk_to_be_old_is_never_called_expired() {
    let mut mesh = pair();
    mesh.act(2, [Action::StopApplication]);
    let read = |from| Request::ReadInbox(Read { from, max_entries: 10, wait: Duration::ZERO });
    let Reply::Inbox(page) = mesh.call(2, read(None)) else { panic!() };
    mesh.act(2, [Action::Snapshot(0), Kill, Start]);
    let Reply::Inbox(lost) = mesh.call(2, read(Some(page.next))) else { panic!() };
    mesh.act(2, [Kill, Action::Restore(0), Start]);
    mesh.call(2, read(None));
    mesh.meet(1, 2, 60.0);
    let id = mesh.reading(1, 2, 60.0);
    mesh.meet(1, 2, 10.0);
    assert!(matches!(mesh.call(2, read(None)), Reply::Inbox(page) if page.items.len() == 1));
    let Reply::Inbox(asks_for_a_record) = mesh.call(2, read(Some(lost.next))) else { panic!() };
    mesh.call(2, read(Some(asks_for_a_record.next)));
    mesh.meet(1, 2, 120.0);
    assert_eq!(mesh.outcomes(id), [InDoubt, Overdue, InDoubt]);
}

#[test]
fn a_node_with_nothing_to_store_writes_the_time_down_ever_more_seldom() {
    let mut mesh = unpacked_pair();
    let syncs_of_the_log = |mesh: &Harness| mesh.disk(2).stats().syncs - mesh.disk(2).stats().note_syncs;
    let syncs = [(); 2].map(|()| {
        let before = syncs_of_the_log(&mesh);
        mesh.run_for(DAY_S);
        syncs_of_the_log(&mesh) - before
    });
    assert!(syncs[0] < 120 && (1..15).contains(&syncs[1]), "{syncs:?}");
}

#[test]
fn a_task_that_was_passed_in_doubt_on_its_successors_guess_is_reported_expired() {
    let mut mesh = after_a_loss();
    let missing = mesh.task(1, 2, 20.0);
    mesh.run_for(5.0);
    mesh.act(1, POWER_CUT);
    let next = mesh.task(1, 2, DAY_S);
    mesh.run_for(60.0);
    mesh.meet(1, 2, 30.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(missing)), (vec![next], vec![Overdue, Expired]));
}

/// At 60% loss a hello can come half a minute late, and the first question about an expired file then looks that old.
#[test]
fn a_question_that_seems_slow_on_its_way_leaves_nothing_new_in_doubt() {
    for timing in 0..20 {
        let mut case = Case::from_script(include_str!("cases/slow-question.jsonl"), Default::default()).unwrap();
        case.workload.seed += timing;
        assert_eq!(case.symptoms(), [], "{timing}");
    }
}

const LATE_HELLO_ON_LORA: &str = include_str!("cases/late-hello-on-lora.jsonl");
const LATE_HELLO_AT_50_KBIT: &str = include_str!("cases/late-hello-at-50-kbit.jsonl");

/// Late hellos make a message from 11 or 15 s after the loss seem older than it, until its source has answered.
#[test]
fn a_doubt_that_a_slow_path_causes_is_not_reported_while_the_source_is_asked() {
    for script in [LATE_HELLO_ON_LORA, LATE_HELLO_AT_50_KBIT] {
        assert_eq!(Case::from_script(script, Default::default()).unwrap().symptoms(), []);
    }
}

#[test]
fn but_it_is_reported_once_the_source_has_failed_to_clear_it() {
    let mut were_slow = 0;
    for timing in 0..20 {
        let mut workload = Case::from_script(LATE_HELLO_ON_LORA, Default::default()).unwrap().workload;
        workload.seed += timing;
        let mut mesh = Harness::of(workload, Options::default());
        (0..3).for_each(|_| _ = mesh.send(6, 5, Class::Alert, &[7; 1500], DAY_S).unwrap());
        mesh.run_for(24.9);
        let id = mesh.reading(5, 1, DAY_S);
        mesh.run_for(6.0);
        mesh.await_doubt(id, 3000.0);
        let listed_s = mesh.mesh().now_s();
        mesh.run_until(3000.0, |mesh| !mesh.outcomes(id).is_empty());
        were_slow += u32::from(mesh.mesh().now_s() - listed_s > 150.0);
        assert_eq!((mesh.outcomes(id), mesh.delivered(1)), (vec![InDoubt], vec![]), "{timing}");
    }
    assert!(were_slow > 0, "no report waited for the source, so this tests nothing");
}
