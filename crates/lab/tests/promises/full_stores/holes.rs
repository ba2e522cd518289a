//! Outcomes that alternate fill a small destination's ledger with holes. They must not stop the flow.

use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};

use super::batch;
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
