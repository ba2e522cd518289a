//! A crowd leaves its hub the quiet to hear it in.

use super::*;

/// Sensors that have met a post on a hill. Each hears one other sensor.
fn bowl(profile: Profile, sensors: usize) -> Mesh {
    let mut mesh = Mesh::star(profile, [Role::Post, Role::Sensor], sensors, 0.05);
    (1..sensors).step_by(2).for_each(|sensor| mesh.connect(sensor, sensor + 1, 0.0..FOREVER, 0.05));
    let have_met = |mesh: &Mesh| mesh.nodes[1..].iter().all(|sensor| sensor.met.len() == 2);
    // In a large crowd a sensor may beacon only once in the first span, and that beacon may be lost.
    while mesh.seconds() < frames(profile, if have_met(&mesh) { 20_000.0 } else { 40_000.0 }) {
        mesh.run_until(mesh.seconds() + frames(profile, 20.0));
        mesh.nodes[0].met.clone().into_iter().for_each(|sensor| mesh.set_hops(sensor, 1));
        (1..sensors).step_by(2).for_each(|sensor| mesh.nodes[sensor].link.want(id(sensor + 1), true));
    }
    assert!(have_met(&mesh));
    mesh
}

/// Returns how many of one reading from each sensor arrive within 30 s.
fn speak_together(mesh: &mut Mesh) -> usize {
    (1..mesh.nodes.len()).for_each(|sensor| mesh.send(sensor, 0, Lane::Normal, 55, 1));
    mesh.run_until(mesh.seconds() + 30.0);
    mesh.nodes[0].received.len()
}

#[test]
fn sensors_that_cannot_hear_each_other_and_speak_together_are_all_heard() {
    assert_eq!(speak_together(&mut bowl(modem(250_000, 500), 200)), 200);
}

/// A node's talk takes half of the air, divided among the crowd that its link reports, and a tenth at most.
#[test]
fn endless_talk_between_sensors_does_not_drown_their_post_and_never_stops() {
    let (mut mesh, mut paid_at) = (bowl(SUB_GHZ, 60), [0.0; 60]);
    let began = mesh.seconds();
    for step in 0..6300 {
        for sensor in (1..60).step_by(2) {
            if paid_at[sensor] <= mesh.seconds() {
                let crowd = mesh.nodes[sensor].link.radio_reports(mesh.now).next().unwrap().rounds.unwrap().crowd;
                let pause = frames(SUB_GHZ, 1.5) / (0.5 / f64::from(crowd + 1)).min(0.1);
                paid_at[sensor] = mesh.seconds() + pause * if step == 0 { sensor as f64 / 60.0 } else { 1.0 };
                mesh.send(sensor, sensor + 1, Lane::Urgent, 315, 1);
            }
        }
        (step == 3000).then(|| (1..=60).for_each(|sensor| mesh.send(sensor, 0, Lane::Normal, 55, 1)));
        mesh.run_until(mesh.seconds() + 0.1);
        assert!(step != 3299 || mesh.nodes[0].received.len() == 60, "{} came", mesh.nodes[0].received.len());
    }
    let span = began + 330.0..began + 630.0;
    assert!((1..60).step_by(2).all(|sensor| mesh.nodes[sensor + 1].bytes_from(sensor, span.clone()) > 0));
}

#[test]
fn an_only_copy_for_a_neighbour_does_not_wait_in_a_crowd() {
    for lane in Lane::ALL {
        let mut mesh = bowl(SUB_GHZ, 60);
        mesh.give_only_copy(1);
        for (count, in_all) in [(6, 6), (1, 7)] {
            mesh.send(1, 2, lane, 200, count);
            mesh.run_until(mesh.seconds() + 3.0);
            assert_eq!(mesh.nodes[2].received.len(), in_all);
        }
    }
}
