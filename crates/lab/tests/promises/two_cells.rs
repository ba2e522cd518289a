//! Two posts on modems, each with two sensors. Late in the run, one sensor of each comes into earshot of the other.

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::sim::Harness;
use embermesh_workload::{Contact, Radio, Traffic, Workload};

use crate::rounds_in_trees::{mesh, waits_s};

const DURATION_S: f64 = 1100.0;

/// Each post has a task for the other's far sensor as soon as there is a path. The sensors that meet read at this interval.
fn assert_they_meet(rate_bps: u64, overhead_us: f64, every_s: f64) {
    for seed in 1..=6 {
        let joined_s = 500.0 + 37.0 * seed as f64;
        let contacts = [(1, 3, 0.0), (1, 5, 0.0), (2, 4, 0.0), (2, 6, 0.0), (3, 4, joined_s)].map(|(a, b, start_s)| {
            Contact { start_s, end_s: DURATION_S, a: NodeId(a), b: NodeId(b), radio: 0, loss: 0.03 }
        });
        let usual = mesh(&[(0, 0), (0, 1)], 1.0, 0.0);
        let row = |from, to| Traffic { from: NodeId(from), to: NodeId(to), ..usual.traffic[0] };
        let readings = [(3, 1), (4, 2)].map(|(from, to)| Traffic {
            at_s: f64::from(from) * every_s / 2.7,
            count: (900.0 / every_s) as u64,
            every_s,
            ..row(from, to)
        });
        let tasks =
            [(1, 6), (2, 5)].map(|(from, to)| Traffic { at_s: joined_s, kind: Class::Task, count: 1, ..row(from, to) });
        let roles = [[Role::Post; 2], [Role::Sensor; 2], [Role::Sensor; 2]].concat();
        let workload = Workload {
            seed,
            duration_s: DURATION_S,
            radios: vec![Radio { rate_bps, overhead_us, ..usual.radios[0].clone() }],
            contacts: contacts.into(),
            traffic: [readings, tasks].concat(),
            ..Harness::workload(&roles)
        };
        let longest_s = waits_s(workload, joined_s).pop().unwrap();
        assert!(longest_s < 90.0, "with seed {seed}, a message takes {longest_s:.0} s");
    }
}

#[test]
fn they_meet_although_readings_keep_their_channel_busy() {
    assert_they_meet(50_000, 2000.0, 0.2);
}

#[test]
fn they_meet_on_an_idle_lora_channel_without_waiting_for_a_beacon() {
    assert_they_meet(5470, 20_000.0, 30.0);
}
