//! An empty or old disk costs time, and never causes a wrong answer.

use embermesh_api::Outcome::{Delivered, InDoubt, Overdue};
use embermesh_api::Request;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::faults::Action::{Erase, Kill, Restore, Snapshot, Start};
use embermesh_lab::sim::Harness;

use crate::*;

#[test]
fn wiping_either_end_in_turn_takes_nothing_new_for_a_duplicate_and_stalls_no_task() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    let (mut readings, mut tasks) = (Vec::new(), Vec::new());
    for node in [2, 1, 2, 2, 1] {
        readings.extend(mesh.readings(2, 1, 3));
        tasks.extend([mesh.task(1, 2, DAY_S), mesh.task(1, 2, DAY_S)]);
        mesh.run_for(30.0);
        assert_eq!((mesh.received(1), &mesh.delivered(2)), (sorted(readings.clone()), &tasks));
        mesh.act(node, WIPE);
        mesh.run_for(10.0);
    }
}

#[test]
fn a_copy_of_what_an_empty_or_old_disk_had_delivered_is_in_doubt() {
    for loss in [Erase, Restore(0)] {
        let mut mesh = Harness::new(&[Post, Sensor, Drone]);
        let id = mesh.reading(2, 1, 600.0);
        mesh.meet(2, 3, 30.0);
        mesh.act(1, [Snapshot(0)]);
        mesh.meet(1, 3, 30.0);
        mesh.act(1, [Kill, loss, Start]);
        mesh.meet(1, 2, 30.0);
        assert_eq!((mesh.delivered(1), mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![id], vec![InDoubt]));

        mesh.meet(1, 2, 600.0);
        assert_eq!((mesh.delivered(1), mesh.outcomes(id)), (vec![id], vec![InDoubt, Overdue, InDoubt]));
    }
}

#[test]
fn a_replaced_post_gets_what_waited_for_it_and_its_application_settles_the_doubt() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let had = mesh.readings(2, 1, 3);
    mesh.meet(2, 3, 30.0);
    mesh.meet(1, 3, 30.0);
    mesh.act(1, [Kill, Erase]);
    let lacks = mesh.readings(2, 1, 4);
    mesh.run_for(HOUR_S);
    mesh.act(1, [Start]);
    mesh.run_for(10.0);
    let fresh = mesh.reading(2, 1, DAY_S);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.in_doubt(1), [&had[..], &lacks].concat());
    assert_eq!(mesh.received(1), [&had[..], &[fresh]].concat());

    mesh.act(1, POWER_CUT);
    for _ in 0..2 {
        mesh.call(1, Request::SettleDoubt { had: had.clone(), lacks: lacks.clone() });
    }
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.received(1), [&had[..], &lacks, &[fresh]].concat());
    assert!(had.iter().chain(&lacks).all(|&id| mesh.outcomes(id) == [InDoubt, Delivered]));
    assert_eq!((mesh.in_doubt(1), mesh.holdings(1), mesh.holdings(2)), (vec![], vec![], vec![]));
}

#[test]
fn what_was_in_doubt_is_sent_again_when_its_destination_loses_a_second_disk() {
    for (class, role) in [(Class::Reading, Post), (Class::Task, Drone), (Class::Task, Sensor)] {
        let mut mesh = Harness::unpacked(&[Post, Drone, Sensor, role]);
        let id = mesh.send(1, 4, class, &[7; 9000], DAY_S).unwrap();
        mesh.act(4, WIPE);
        (1..4).for_each(|node| mesh.connect(node, node + 1));
        mesh.await_doubt(id, 100.0);
        mesh.run_for(if class == Class::Task { 50.0 } else { 100.0 });
        assert_eq!(mesh.in_doubt(4), [id]);
        mesh.act(4, [Kill, Erase]);
        mesh.run_for(30.0);
        mesh.act(4, [Start]);
        mesh.await_doubt(id, 90.0);
        assert_eq!(mesh.in_doubt(4), [id], "{class} to a {role}");
        mesh.call(4, Request::SettleDoubt { had: Vec::new(), lacks: vec![id] });
        mesh.run_for(30.0);
        assert_eq!((mesh.delivered(4), mesh.outcomes(id)), (vec![id], vec![InDoubt, Delivered]));
    }
}

#[test]
fn a_carrier_brings_what_was_in_doubt_again_when_its_destination_loses_a_second_disk() {
    let mut mesh = Harness::new(&[Post, Sensor, Drone]);
    let id = mesh.reading(2, 1, DAY_S);
    let shuttle = |mesh: &mut Harness, hours: u32| {
        for end in [1, 2].into_iter().cycle().take(12 * hours as usize) {
            mesh.meet(end, 3, 60.0);
            mesh.run_for(240.0);
        }
    };
    mesh.act(1, WIPE);
    shuttle(&mut mesh, 1);
    assert_eq!((mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![InDoubt]));
    mesh.act(1, WIPE);
    shuttle(&mut mesh, 4);
    assert_eq!((mesh.in_doubt(1), mesh.outcomes(id)), (vec![id], vec![InDoubt]));
}

#[test]
fn a_mirror_hears_how_a_doubt_was_settled() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.connect(2, 3);
    mesh.run_for(30.0);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(30.0);
    assert!(mesh.holds(3, id));
    mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: Vec::new() });
    mesh.run_for(60.0);
    assert_eq!((mesh.holdings(2), mesh.holdings(3)), (vec![], vec![]));
}

#[test]
fn a_destination_drops_the_start_of_a_file_that_its_lost_disk_had_delivered() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
    let id = mesh.send(2, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap();
    mesh.meet(2, 3, 60.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(id), [Delivered]);
    mesh.act(1, WIPE);
    mesh.connect(1, 3);
    assert!(mesh.run_until(120.0, |mesh| mesh.holds(1, id)));
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    assert_eq!((mesh.holdings(1), mesh.holdings(3)), (vec![], vec![]));
}

#[test]
fn an_old_disk_keeps_no_part_of_a_file_that_was_finished_since_and_gets_one_that_was_not() {
    for was_finished in [true, false] {
        let mut mesh = unpacked_pair();
        let id = mesh.send(2, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap();
        mesh.connect(1, 2);
        assert!(mesh.run_until(60.0, |mesh| mesh.holds(1, id)));
        mesh.run_for(3.0);
        mesh.act(1, [Snapshot(0)]);
        mesh.send(2, 1, Class::Alert, b"fire", DAY_S).unwrap();
        mesh.run_for(if was_finished { 30.0 } else { 1.0 });
        mesh.act(1, [Kill, Restore(0), Start]);
        assert!(mesh.holds(1, id));
        mesh.run_for(60.0);
        assert_eq!((mesh.holds(1, id), mesh.in_doubt(1).contains(&id)), (!was_finished, !was_finished));
    }
}

#[test]
fn messages_in_doubt_leave_their_destination_room_for_its_own() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[1]);
    let waiting = mesh.readings(2, 1, 600);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    mesh.reading(1, 2, DAY_S);
    for _ in 0..10 {
        let lacks = mesh.in_doubt(1);
        mesh.call(1, Request::SettleDoubt { had: Vec::new(), lacks });
        mesh.run_for(20.0);
    }
    assert_eq!(mesh.received(1), waiting);
}

#[test]
fn a_source_that_asked_for_no_receipt_hears_the_end_of_a_doubt_across_a_restart() {
    let mut mesh = pair();
    let id = accepted(mesh.call(2, submit(Envelope { receipt: false, ..envelope(1, Class::Reading, None) })));
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, POWER_CUT);
    mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: Vec::new() });
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(id), [InDoubt, Delivered]);
}
