//! `trace` says that another node has a message only on that node's word.

use embermesh_api::status::State;
use embermesh_api::{Reply, Request};

use crate::*;

fn state(mesh: &mut Harness, node: u32, id: MessageId) -> State {
    let Reply::Trace(trace) = mesh.call(node, Request::Trace(id)) else { panic!() };
    trace.state
}

#[test]
fn what_was_sent_into_a_dead_link_is_not_handed_on() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.run_for(20.0);
    mesh.cut(1, 2);
    let id = mesh.reading(2, 1, HOUR_S);
    for _ in 0..100 {
        mesh.run_for(1.0);
        assert_eq!(state(&mut mesh, 2, id), State::Accepted);
    }
}

#[test]
fn both_holders_of_a_mirrored_message_know_of_the_other() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor]);
    mesh.connect(2, 3);
    let id = mesh.reading(2, 1, HOUR_S);
    mesh.run_for(40.0);
    assert_eq!([2, 3].map(|node| state(&mut mesh, node, id)), [State::HandedOn; 2]);
    mesh.cut(2, 3);
    mesh.run_for(40.0);
    assert_eq!([2, 3].map(|node| state(&mut mesh, node, id)), [State::HandedOn; 2]);
}

#[test]
fn an_issuer_does_not_ask_for_a_task_to_be_settled_that_has_been() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor]);
    let [_, second] = [(); 2].map(|()| mesh.task(1, 2, DAY_S));
    mesh.meet(1, 3, 40.0);
    mesh.act(2, WIPE);
    mesh.connect(2, 3);
    mesh.run_for(90.0);
    mesh.call(2, Request::SettleDoubt { had: vec![], lacks: vec![second] });
    mesh.meet(1, 2, 60.0);
    let Reply::Trace(trace) = mesh.call(1, Request::Trace(second)) else { panic!() };
    assert_eq!(trace.state, State::InDoubt);
    assert!(trace.waiting_for.as_ref().unwrap().starts_with("node 2, where"), "{trace:?}");
}
