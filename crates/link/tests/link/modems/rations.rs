//! A shortage of airtime at one end leaves neither waiting on idle air.

use embermesh_link::{Lane, RadioSpec};

use super::*;

/// Sensors with this duty cycle, which have met a post that has none.
fn rationed(sensors: usize, duty_cycle: f64, loss: f64) -> Mesh {
    let mut mesh = Mesh::star(LORA, [Role::Post, Role::Sensor], sensors, loss);
    for sensor in 1..=sensors {
        mesh.nodes[sensor].specs = vec![RadioSpec { duty_cycle, ..data_sheet(&LORA) }];
        mesh.restart(sensor);
    }
    mesh.run_until(300.0);
    (1..=sensors).for_each(|sensor| mesh.set_hops(sensor, 1));
    mesh
}

/// The sender has no airtime when it is invited, so it is polled, and now and then the poll crosses its own request.
#[test]
fn a_backlog_that_is_short_of_airtime_is_never_forgotten() {
    let mut mesh = rationed(3, 0.1, 0.1);
    (1..=3).for_each(|sensor| mesh.flood(sensor, 0, Lane::Normal));
    mesh.run_until(20_000.0);
    for sensor in 1..=3 {
        let times: Vec<_> = mesh.nodes[0].received.iter().filter(|one| one.from == sensor).map(|one| one.at).collect();
        let longest = times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
        within("the longest wait for a record", longest, 1.0..60.0);
    }
}

#[test]
fn polls_of_such_a_backlog_do_not_hold_back_the_answers_to_it() {
    let mut mesh = rationed(1, 0.1, 0.0);
    mesh.send(1, 0, Lane::Normal, 200, 100);
    while mesh.nodes[0].received.len() < 100 {
        mesh.run_until(mesh.seconds() + 1.0);
    }
    mesh.send(0, 1, Lane::Normal, 100, 1);
    mesh.run_until(mesh.seconds() + 10.0);
    assert_eq!(mesh.nodes[1].received.len(), 1);
}

#[test]
fn tries_of_a_silent_peer_leave_the_savings_alone() {
    let mut mesh = rationed(1, 0.01, 0.0);
    let left_s = |mesh: &Mesh| mesh.nodes[1].link.airtime_left(0, mesh.now).unwrap().as_secs_f64();
    let saved_s = left_s(&mesh);
    mesh.pause(0);
    mesh.send(1, 0, Lane::Urgent, 20, 1);
    mesh.run_until(320.0);
    within("the seconds of savings that were spent", saved_s - left_s(&mesh), ..0.3);
}

/// The peer may be a second disk that has burnt.
#[test]
fn a_check_on_a_peer_does_not_wait_for_airtime_while_the_savings_are_full() {
    let mut mesh = rationed(1, 0.01, 0.0);
    mesh.run_until(7200.0);
    mesh.send(1, 0, Lane::Urgent, 20, 1);
    mesh.run_until(7300.0);
    mesh.tape = Some(Vec::new());
    mesh.nodes[1].link.check(id(0), Duration::from_secs(20));
    mesh.serve(1);
    mesh.run_until(7325.0);
    let sensor = mesh.nodes[1].radios[0];
    assert!(mesh.tape.unwrap().iter().any(|datagram| datagram.from == sensor && datagram.is_of_a_meeting()));
}
