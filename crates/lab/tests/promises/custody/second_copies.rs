//! Two disks means two whole copies, whatever becomes of the first neighbour or of the source.

use embermesh_api::status::{State, Trace};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_lab::faults::Action::Kill;

use crate::*;

fn trace(mesh: &mut Harness, id: MessageId) -> Trace {
    match mesh.call(id.flow.source.0, Request::Trace(id)) {
        Reply::Trace(trace) => trace,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_file_that_is_only_partly_copied_is_on_one_disk() {
    let mut mesh = with_small_stores(&[Post, Sensor, Truck, Sensor], &[3]);
    mesh.connect(2, 3);
    let id = mesh.send(2, 1, Class::Bulk, &[1; 300_000], DAY_S).unwrap();
    mesh.run_for(60.0);
    assert!(mesh.holds(3, id));
    let part = trace(&mut mesh, id);
    assert_eq!((mesh.status(2).on_one_disk, part.state, part.copies_on), (1, State::Accepted, vec![]));
    assert!(!part.waiting_for.unwrap().contains("has custody"));

    mesh.connect(2, 4);
    mesh.run_for(60.0);
    assert_eq!((mesh.status(2).on_one_disk, trace(&mut mesh, id).state), (0, State::HandedOn));
}

#[test]
fn a_neighbour_whose_disk_hangs_is_passed_over() {
    for role in [Truck, Sensor] {
        let mut mesh = Harness::new(&[Post, Sensor, role, Sensor]);
        mesh.connect(2, 4);
        mesh.run_for(10.0);
        mesh.connect(2, 3);
        mesh.run_for(20.0);
        mesh.mesh().delay_commits(NodeId(3), Duration::from_secs(3600)).unwrap();
        let ids: Vec<_> = (0..12).map(|_| (mesh.reading(2, 1, DAY_S), mesh.run_for(5.0)).0).collect();
        mesh.act(2, [Kill]);
        mesh.meet(1, 4, 120.0);
        assert!(ids[..7].iter().all(|id| mesh.delivered(1).contains(id)), "{role:?}");
    }
}

#[test]
fn a_message_whose_source_is_lost_before_it_made_a_mirror_gets_a_second_disk() {
    for (source_returns, is_relayed) in [(false, false), (true, false), (false, true)] {
        let mut mesh = Harness::new(&[Post, Sensor, Truck, Sensor, Sensor]);
        let first_hop = if is_relayed { 5 } else { 3 };
        [(2, first_hop), (5, 3), (3, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        let id = mesh.reading(2, 1, DAY_S);
        mesh.run_for(5.0);
        assert!(mesh.holds(3, id));
        mesh.act(2, WIPE.into_iter().take(if source_returns { 3 } else { 2 }));
        mesh.act(5, WIPE.into_iter().take(2));
        mesh.run_for(120.0);
        mesh.act(3, [Kill]);
        [2, 4].into_iter().for_each(|node| mesh.connect(1, node));
        mesh.run_for(120.0);
        assert_eq!(mesh.delivered(1), [id], "{source_returns} {is_relayed}");
    }
}

#[test]
fn gaps_in_a_lost_sources_backlog_do_not_stop_its_mirror() {
    let mut mesh = with_small_stores(&[Post, Sensor, Truck], &[1]);
    mesh.connect(2, 3);
    let live: Vec<_> = (0..1500).map(|_| [DAY_S, 20.0].map(|lifetime_s| mesh.reading(2, 1, lifetime_s))[0]).collect();
    mesh.run_for(120.0);
    mesh.act(2, [Kill]);
    mesh.meet(1, 3, 300.0);
    assert_eq!(mesh.received(1).len(), live.len());
}

#[test]
fn a_copy_that_may_be_evicted_is_no_second_disk() {
    let mut options = Options::default();
    options.tuning.policy = "epidemic".parse().unwrap();
    let mut mesh = Harness::of(Harness::workload(&[Post, Truck, Drone]), options);
    mesh.connect(2, 3);
    mesh.run_for(30.0);
    let id = mesh.send(2, 1, Class::Bulk, &[1; 1000], DAY_S).unwrap();
    let has_a_spare = |mesh: &mut Harness| {
        let mut holdings = mesh.holdings(3).into_iter();
        holdings.any(|one| one.flow == id.flow && !one.held.is_empty() && one.owed.is_empty())
    };
    assert!(mesh.run_until(11.0, has_a_spare), "no spare was made, so this tests nothing");
    mesh.run_for(0.5);
    assert_eq!((mesh.status(2).on_one_disk, trace(&mut mesh, id).copies_on), (1, vec![]));
    mesh.run_for(30.0);
    assert_eq!((mesh.status(2).on_one_disk, trace(&mut mesh, id).copies_on), (0, vec![NodeId(3)]));
}

#[test]
fn a_disk_that_hangs_shows_as_a_fault() {
    let mut mesh = pair();
    mesh.run_for(60.0);
    mesh.mesh().delay_commits(NodeId(2), Duration::from_secs(100)).unwrap();
    mesh.mesh().request(NodeId(2), submit(envelope(1, Class::Reading, None))).unwrap();
    let failing = [5.0, 10.0, 90.0].map(|seconds| {
        mesh.run_for(seconds);
        mesh.status(2).faults.into_iter().map(|fault| fault.part).collect::<String>()
    });
    assert_eq!(failing, ["", "disk", ""]);
}
