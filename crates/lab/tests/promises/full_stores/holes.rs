//! Outcomes that alternate fill a small destination's ledger with holes. They must not stop the flow.

use embermesh_api::Outcome;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};

use super::{all_end_as, batch};
use crate::*;

#[test]
fn live_readings_arrive_among_thousands_that_have_expired() {
    for away_s in [13.0, 20.0, 40.0] {
        let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
        mesh.act(2, [StopApplication]);
        mesh.meet(1, 2, 5.0);
        let short = |mesh: &mut Harness, lifetime_s| batch(mesh, 1, 2, Class::Reading, 8, lifetime_s, 1)[0];
        let live: Vec<_> = (0..2000).map(|_| [DAY_S, 12.0].map(|lifetime_s| short(&mut mesh, lifetime_s))[0]).collect();
        mesh.connect(1, 2);
        mesh.run_for(away_s);
        mesh.act(2, [StartApplication]);
        mesh.run_for(90.0);
        let received = mesh.received(2);
        assert_eq!(live.iter().filter(|id| received.binary_search(id).is_ok()).count(), live.len(), "{away_s}");
    }
}

#[test]
fn live_tasks_run_among_thousands_that_are_cancelled() {
    for (count, is_relayed) in [(2000, false), (3000, false), (2000, true), (3000, true), (6000, true)] {
        let mut workload = Harness::workload(&[Post, Sensor, Truck]);
        workload.nodes.iter_mut().zip([1 << 30, 128_000, 1 << 30]).for_each(|(node, cap)| node.storage_bytes = cap);
        let mut mesh = Harness::of(workload, Options::default());
        if is_relayed {
            mesh.connect(1, 3);
        }
        let tasks = batch(&mut mesh, 1, 2, Class::Task, 20, DAY_S, count);
        tasks.iter().skip(1).step_by(2).for_each(|&task| _ = mesh.call(1, Request::Cancel(task)));
        mesh.run_for(30.0);
        mesh.connect(2, if is_relayed { 3 } else { 1 });
        mesh.run_for(90.0);
        let live: Vec<_> = tasks.into_iter().step_by(2).collect();
        let ran = mesh.delivered(2);
        assert!(ran == live, "{} of {}, relayed: {is_relayed}", ran.len(), live.len());
    }
}

/// Sensor 2, alone, takes `pairs` of readings with these lifetimes by turns.
fn by_turns(mesh: &mut Harness, lifetimes_s: [f64; 2], pairs: usize) -> Vec<[MessageId; 2]> {
    (0..pairs).map(|_| lifetimes_s.map(|lifetime_s| batch(mesh, 2, 1, Class::Reading, 20, lifetime_s, 1)[0])).collect()
}

fn sensor_and_post_of(storage_bytes: u64) -> Harness {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.nodes.iter_mut().zip([storage_bytes, 1 << 30]).for_each(|(node, cap)| node.storage_bytes = cap);
    Harness::of(workload, Options::default())
}

#[test]
fn a_restarted_source_learns_of_each_expiry_from_a_small_post() {
    for pairs in [500, 3000] {
        let mut mesh = sensor_and_post_of(128_000);
        let ids = by_turns(&mut mesh, [5.0, 25.0], pairs).concat();
        mesh.act(2, [Action::Kill, Action::Start]);
        mesh.run_for(60.0);
        mesh.meet(1, 2, 120.0);
        assert!(all_end_as(&mesh, &ids, Outcome::Expired), "{pairs}");
    }
}

/// The flow's oldest reading is damaged, and holds its floor down for a day.
fn behind_a_damaged_reading(storage_bytes: u64, pairs: usize) -> (Harness, Vec<[MessageId; 2]>) {
    let mut mesh = sensor_and_post_of(storage_bytes);
    let body = damage::numbered(2000);
    let damaged = mesh.send(2, 1, Class::Reading, &body, DAY_S).unwrap();
    let ids = by_turns(&mut mesh, [5.0, DAY_S], pairs);
    mesh.act(2, [Action::Kill]);
    damage::spoil_bytes(&mesh, 2, damaged, 500);
    mesh.act(2, [Action::Start]);
    mesh.run_for(20.0);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!(mesh.status(2).damaged_records, 1);
    (mesh, ids)
}

#[test]
fn a_damaged_reading_withholds_no_report_of_later_ones() {
    for storage_bytes in [1 << 30, 128_000] {
        let (mesh, ids) = behind_a_damaged_reading(storage_bytes, 6000);
        assert_all_ended(&mesh, &ids);
    }
}

fn assert_all_ended(mesh: &Harness, pairs: &[[MessageId; 2]]) {
    let [short, live] = [0, 1].map(|which| pairs.iter().map(|pair| pair[which]).collect::<Vec<_>>());
    let received = mesh.received(1);
    assert!(received == live, "{} of {} came", received.len(), live.len());
    assert!(all_end_as(mesh, &short, Outcome::Expired));
}

/// The post has forgotten how they ended. A mirror that comes later must still be released, and bring none again.
#[test]
fn thousands_of_outcomes_behind_an_oversize_reading_are_forgotten_and_stay_over() {
    for restarts in [false, true] {
        let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
        workload.nodes.iter_mut().zip([128_000, 1 << 30, 1 << 30]).for_each(|(node, cap)| node.storage_bytes = cap);
        let mut mesh = Harness::of(workload, Options::default());
        let oversize = mesh.send(2, 1, Class::Reading, &[1; 600_000], DAY_S).unwrap();
        let ids = by_turns(&mut mesh, [5.0, DAY_S], 4000);
        mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        mesh.meet(2, 3, 90.0);
        mesh.meet(1, 2, 180.0);
        assert_all_ended(&mesh, &ids);

        mesh.act(1, POWER_CUT);
        mesh.meet(1, 3, 180.0);
        assert_all_ended(&mesh, &ids);
        assert!(mesh.holds(3, oversize) && ids.iter().all(|pair| !mesh.holds(3, pair[1])), "{restarts}");
    }
}

#[test]
fn a_question_that_settles_nothing_is_not_repeated_at_once() {
    let (mut mesh, _) = behind_a_damaged_reading(128_000, 1000);
    let before = mesh.status(2).counters.pieces_sent;
    mesh.run_for(20.0);
    assert!(mesh.status(2).counters.pieces_sent - before < 10);
}
