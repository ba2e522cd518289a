//! A source learns how each message ended, however slow the carrier and whatever the application has in hand.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::{Page, Position, Read};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::StopApplication;

use crate::*;

fn read_one(mesh: &mut Harness, from: Option<Position>) -> Page<Entry> {
    let read = Read { from, max_entries: 1, wait: Duration::from_secs(5) };
    mesh.page(2, read)
}

/// The device's application has a task of 20 s in hand.
fn with_a_task_in_hand() -> (Harness, MessageId, Position) {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(2, [StopApplication]);
    let task = mesh.task(1, 2, 20.0);
    let next = read_one(&mut mesh, None).next;
    (mesh, task, next)
}

#[test]
fn a_task_in_hand_does_not_hold_back_the_expiry_of_the_next() {
    let (mut mesh, first, next) = with_a_task_in_hand();
    let second = mesh.task(1, 2, 60.0);
    mesh.run_for(90.0);
    assert_eq!((mesh.outcomes(first), mesh.outcomes(second)), (vec![Overdue], vec![Overdue, Expired]));
    mesh.run_for(HOUR_S);
    read_one(&mut mesh, Some(next));
    mesh.run_for(10.0);
    assert_eq!(mesh.outcomes(first), [Overdue, Delivered]);
}

#[test]
fn a_cancellation_that_shares_its_question_with_a_task_in_hand_is_obeyed() {
    let (mut mesh, _, next) = with_a_task_in_hand();
    let second = mesh.task(1, 2, HOUR_S);
    mesh.run_for(10.0);
    mesh.cut(1, 2);
    mesh.run_for(30.0);
    mesh.act(1, POWER_CUT);
    mesh.call(1, Request::Cancel(second));
    mesh.meet(1, 2, 60.0);
    assert_eq!(read_one(&mut mesh, Some(next)).items[0].0, Entry::Skipped(second));
}

#[test]
fn a_task_that_is_cancelled_in_hand_can_be_acknowledged_but_is_not_served_again() {
    for (restarts, asks_again) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut mesh = unpacked_pair();
        mesh.connect(1, 2);
        mesh.run_for(10.0);
        mesh.act(2, [StopApplication]);
        let [task, later] = [(); 2].map(|()| mesh.task(1, 2, DAY_S));
        let mut next = read_one(&mut mesh, None).next;
        mesh.call(1, Request::Cancel(task));
        mesh.run_for(20.0);
        if restarts {
            mesh.cut(1, 2);
            mesh.act(2, POWER_CUT);
            mesh.act(2, [StopApplication]);
        }
        if asks_again {
            let page = read_one(&mut mesh, None);
            assert_eq!(page.items.first().map(|(entry, _)| entry), Some(&Entry::Skipped(task)));
            next = page.next;
        }
        mesh.meet(1, 2, 60.0);
        assert!(matches!(&read_one(&mut mesh, Some(next)).items[0].0, Entry::Message(it) if it.id == later));
        mesh.meet(1, 2, HOUR_S);
        assert_eq!(mesh.outcomes(task).last(), Some(if asks_again { &InDoubt } else { &Delivered }));
    }
}

/// Truck 3 goes from node 1 to node 2 and back.
fn round_trip(mesh: &mut Harness, leg_s: f64) {
    for node in [1, 2] {
        mesh.meet(node, 3, 30.0);
        mesh.run_for(leg_s);
    }
    mesh.meet(1, 3, 30.0);
}

#[test]
fn an_expiry_is_settled_in_one_round_trip_of_a_slow_carrier() {
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    mesh.connect(1, 3);
    let task = mesh.task(1, 2, 30.0);
    mesh.run_for(60.0);
    mesh.cut(1, 3);
    round_trip(&mut mesh, 5.0 * HOUR_S);
    assert_eq!(mesh.outcomes(task), [Overdue, Expired]);
}

#[test]
fn one_round_trip_settles_hundreds_of_readings_that_expired_one_by_one() {
    for restart in [&[][..], &POWER_CUT] {
        let mut mesh = Harness::new(&[Sensor, Post, Truck, Sensor]);
        mesh.meet(2, 3, 30.0);
        mesh.connect(1, 4);
        let mut readings = Vec::new();
        for count in 0..300 {
            readings.push(mesh.reading(1, 2, 25.0));
            mesh.run_for(30.0);
            mesh.act(1, restart.iter().copied().filter(|_| count % 100 == 50));
        }
        mesh.run_for(1.2 * HOUR_S);
        round_trip(&mut mesh, 60.0);
        let expired = readings.iter().filter(|&&id| mesh.outcomes(id) == [Overdue, Expired]).count();
        assert_eq!(expired, readings.len());
    }
}
