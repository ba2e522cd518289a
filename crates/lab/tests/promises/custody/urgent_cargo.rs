//! Tasks, and what is said about them, board a carrier whatever it holds and however many came before it.

use embermesh_api::{Outcome, TaskResult};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};

use crate::*;

/// Carrier 2 calls at each of `stops`, with a drive before each.
fn call_at(mesh: &mut Harness, stops: &[u32]) {
    for &stop in stops {
        mesh.run_for(20.0);
        mesh.meet(2, stop, 15.0);
    }
}

/// Post 1, drone 2, sensor 3, and eight trucks.
fn with_trucks() -> Harness {
    Harness::unpacked(&[vec![Post, Drone, Sensor], vec![Truck; 8]].concat())
}

/// The trucks call at `node`, and are never seen again.
fn use_up_the_shares(mesh: &mut Harness, node: u32) {
    for truck in 4..12 {
        mesh.meet(node, truck, 15.0);
        mesh.run_for(150.0);
    }
}

/// Post 1 with sensor 5 beside it, a small truck 2, sensors 3 and 4, and post 6.
fn with_a_small_truck() -> Harness {
    let mut mesh = with_small_stores(&[Post, Truck, Sensor, Sensor, Sensor, Post], &[2]);
    mesh.connect(1, 5);
    mesh.run_for(10.0);
    mesh
}

/// Sensor 3 gets enough for `post` to take the truck past the level at which spares are evicted.
fn make_a_backlog(mesh: &mut Harness, post: u32) {
    mesh.readings(3, post, 200);
    mesh.send(3, post, Class::Bulk, &[1; 16_000], DAY_S).unwrap();
}

#[test]
fn a_carrier_with_a_backlog_for_a_lost_post_carries_tasks() {
    let mut mesh = with_a_small_truck();
    make_a_backlog(&mut mesh, 6);
    call_at(&mut mesh, &[3]);
    let task = mesh.task(1, 4, DAY_S);
    call_at(&mut mesh, &[1, 4]);
    assert_eq!(mesh.delivered(4), [task]);
}

#[test]
fn a_carrier_takes_a_task_again_that_it_has_evicted() {
    let mut mesh = with_a_small_truck();
    let task = mesh.send(1, 4, Class::Task, &[1; 15_000], DAY_S).unwrap();
    make_a_backlog(&mut mesh, 1);
    call_at(&mut mesh, &[1]);
    assert!(mesh.holds(2, task));
    call_at(&mut mesh, &[3]);
    assert!(!mesh.holds(2, task));
    call_at(&mut mesh, &[4, 1, 4, 1, 4, 1, 4]);
    assert_eq!(mesh.delivered(4), [task]);
}

#[test]
fn a_carrier_that_comes_back_to_the_issuer_gets_a_cancellation() {
    let mut mesh = with_trucks();
    let task = mesh.task(1, 3, DAY_S);
    call_at(&mut mesh, &[1]);
    mesh.run_for(15.0);
    assert!(mesh.holds(2, task));
    mesh.call(1, Request::Cancel(task));
    use_up_the_shares(&mut mesh, 1);
    call_at(&mut mesh, &[1, 3]);
    assert_eq!(mesh.delivered(3), []);
}

#[test]
fn a_question_leaves_its_post_after_a_restart_or_many_carriers() {
    for restarts in [false, true] {
        let mut mesh = with_trucks();
        let task = mesh.task(1, 3, 20.0);
        mesh.meet(1, 4, 10.0);
        mesh.run_for(700.0);
        if restarts {
            mesh.act(1, POWER_CUT)
        } else {
            use_up_the_shares(&mut mesh, 1)
        }
        call_at(&mut mesh, &[1, 3, 1]);
        assert_eq!(mesh.outcomes(task), [Outcome::Overdue, Outcome::Expired], "{restarts}");
    }
}

#[test]
fn a_result_leaves_its_device_after_a_restart_or_many_carriers() {
    for restarts in [false, true] {
        let mut mesh = with_trucks();
        let task = mesh.task(1, 3, DAY_S);
        call_at(&mut mesh, &[1, 3, 1]);
        let result = TaskResult { succeeded: true, text: "fire in sector 7".into() };
        mesh.call(3, Request::Finish { task, result: result.clone() });
        mesh.run_for(700.0);
        if restarts {
            mesh.act(3, POWER_CUT)
        } else {
            use_up_the_shares(&mut mesh, 3)
        }
        call_at(&mut mesh, &[3, 1]);
        assert_eq!(mesh.outcomes(task), [Outcome::Delivered, Outcome::Finished(result)], "{restarts}");
    }
}
