//! A post that goes on from a backup, with no position to show that it is old.

use std::time::Duration;

use embermesh_api::{Envelope, Outcome, Reply, Request, Warning};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, MessageId, NodeId};
use embermesh_store::SimDisk;

use super::mesh::Mesh;

const DAY_S: u64 = 86_400;

fn send(mesh: &mut Mesh, (from, to): (u32, u32), class: Class, lifetime_s: u64, body: &str) -> MessageId {
    let (to, lifetime) = (NodeId(to).into(), Duration::from_secs(lifetime_s));
    let envelope = Envelope {
        to,
        class,
        lifetime,
        key: None,
        booking: None,
        receipt: true,
        age: Duration::ZERO,
        may_be_older: false,
    };
    mesh.submit(from, envelope, body.as_bytes()).unwrap()
}

fn task(mesh: &mut Mesh, lifetime_s: u64, body: &str) -> MessageId {
    send(mesh, (1, 2), Class::Task, lifetime_s, body)
}

/// The post restarts once more, so the mark must have reached its disk.
fn restore(mesh: &mut Mesh, backup: SimDisk) {
    mesh.forget_positions(1);
    mesh.restore_backup(1, backup);
    mesh.forget_positions(1);
    mesh.start(1);
}

#[test]
fn its_task_does_not_run_after_one_that_an_empty_disk_has_sent() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let old = task(&mut mesh, DAY_S, "fly north");
    let backup = mesh.hosts[&1].disk.snapshot();
    mesh.run_for(10);
    mesh.burn(1);
    mesh.start(1);
    mesh.connect(1, 2);
    task(&mut mesh, DAY_S, "land");
    mesh.run_for(60);
    restore(&mut mesh, backup);
    mesh.run_for(90);
    // That disk might as well have been an earlier one, so the task is neither run nor given up.
    assert_eq!((mesh.status(1).blocking_tasks, mesh.bodies(2)), (vec![old], vec!["land"]));
    mesh.call(1, Request::Cancel(old));
    mesh.run_for(30);
    assert_eq!((mesh.bodies(2), mesh.outcomes(old).pop()), (vec!["land", "(skipped)"], Some(Outcome::Expired)));
}

#[test]
fn its_tasks_run_in_order_if_none_has_overtaken_them() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    task(&mut mesh, DAY_S, "first");
    mesh.run_for(20);
    mesh.cut(1, 2);
    mesh.start(1);
    task(&mut mesh, DAY_S, "second");
    let backup = mesh.hosts[&1].disk.snapshot();
    restore(&mut mesh, backup);
    task(&mut mesh, DAY_S, "third");
    mesh.connect(1, 2);
    mesh.run_for(60);
    assert_eq!(mesh.bodies(2), ["first", "second", "third"]);
}

/// The post is restored from before a cancellation, and finds its device and these other neighbours at once.
fn tasks_that_run_after_a_lost_cancellation(neighbours: &[u32]) -> Vec<String> {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    let [cancelled, _] = ["drop water", "return"].map(|words| task(&mut mesh, DAY_S, words));
    let backup = mesh.hosts[&1].disk.snapshot();
    mesh.call(1, Request::Cancel(cancelled));
    mesh.connect(1, 3);
    mesh.run_for(60);
    mesh.cut(1, 3);
    mesh.forget_positions(1);
    mesh.restore_backup(1, backup);
    mesh.connect(1, 2);
    mesh.run_for(5);
    neighbours.iter().for_each(|&neighbour| mesh.connect(1, neighbour));
    mesh.run_for(55);
    mesh.bodies(2).into_iter().map(Into::into).collect()
}

#[test]
fn it_hears_of_a_cancellation_from_its_neighbours_before_it_sends_the_task() {
    assert_eq!(tasks_that_run_after_a_lost_cancellation(&[3]), ["(skipped)", "return"]);
}

/// A limit: see docs/guarantees.md.
#[test]
#[should_panic(expected = "left: [\"drop water\"")]
fn and_if_the_neighbour_that_knows_is_away() {
    assert_eq!(tasks_that_run_after_a_lost_cancellation(&[]), ["(skipped)", "return"]);
}

#[test]
fn its_warnings_are_marked() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let climb = task(&mut mesh, 60, "climb");
    let backup = mesh.hosts[&1].disk.snapshot();
    mesh.connect(1, 2);
    mesh.run_for(30);
    mesh.cut(1, 2);
    restore(&mut mesh, backup);
    mesh.run_for(400);
    assert_eq!(mesh.outcomes(climb), [Outcome::Delivered, Outcome::MayBeOutdated(Warning::Overdue)]);
}

#[test]
fn what_it_may_have_served_since_neither_comes_again_nor_expires() {
    for lifetime_s in [20, DAY_S] {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        mesh.run_for(10);
        let backup = mesh.hosts[&1].disk.snapshot();
        mesh.set_application_stuck(1, true);
        let reading = send(&mut mesh, (2, 1), Class::Reading, lifetime_s, "smoke");
        mesh.run_for(5);
        // It reads once with no position, and so gets no prelude. A stuck application does not list what it takes.
        mesh.forget_positions(1);
        mesh.set_application_stuck(1, true);
        mesh.cut(1, 2);
        mesh.run_for(30);
        restore(&mut mesh, backup);
        mesh.connect(1, 2);
        mesh.run_for(120);
        assert_eq!((mesh.bodies(1), mesh.outcomes(reading).pop()), (vec![], Some(Outcome::InDoubt)));
    }
}

#[test]
fn it_lists_a_task_that_a_neighbour_brings_back_with_its_words() {
    let mut mesh = Mesh::new(&[Post, Sensor, Truck], &[(1, 3)]);
    mesh.run_for(10);
    let (backup, words) = (mesh.hosts[&1].disk.snapshot(), "sector 7 ".repeat(600));
    let lost = task(&mut mesh, DAY_S, &words);
    mesh.run_for(30);
    restore(&mut mesh, backup);
    mesh.run_for(60);
    let Reply::Legacy(legacy) = mesh.call(1, Request::ListLegacy) else { panic!() };
    let Reply::Recalled(Some(recalled)) = mesh.call(1, Request::Recall(lost)) else { panic!() };
    assert_eq!((legacy.sending, recalled.body), (vec![lost], Some(words.into_bytes())));
    assert!(legacy.since_loss.is_some());
}

#[test]
fn a_task_that_expired_ahead_of_overtaken_ones_holds_up_no_new_one() {
    for arrives_after_s in [20, 26, 28, 45, 300] {
        let mut mesh = Mesh::new(&[Post, Sensor, Truck], &[(1, 2)]);
        task(&mut mesh, DAY_S, "zero");
        mesh.run_for(20);
        let backup = mesh.hosts[&1].disk.snapshot();
        mesh.cut(1, 2);
        mesh.connect(1, 3);
        mesh.run_for(60);
        task(&mut mesh, 25, "short");
        (0..6).for_each(|_| _ = task(&mut mesh, DAY_S, "long"));
        mesh.run_for(10);
        mesh.cut(1, 3);
        mesh.restore_backup(1, backup);
        mesh.connect(1, 2);
        task(&mut mesh, DAY_S, "new");
        mesh.run_for(arrives_after_s - 10);
        mesh.connect(2, 3);
        mesh.run_for(60);
        task(&mut mesh, DAY_S, "evacuate");
        mesh.run_for(30);
        assert_eq!(mesh.bodies(2).last(), Some(&"evacuate"), "{arrives_after_s}");
    }
}
