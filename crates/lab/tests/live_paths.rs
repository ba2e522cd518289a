//! Once a path has existed for 60 s, what is queued along it arrives within 30 s.

use embermesh_bundle::{Class, MessageId, Role};
use embermesh_lab::sim::Harness;

const DAY_S: f64 = 86_400.0;

/// How long the message takes from now, if that is within `most_s`.
fn delay_s(mesh: &mut Harness, id: MessageId, most_s: f64) -> Option<f64> {
    let began_s = mesh.mesh().now_s();
    let arrived = mesh.run_until(most_s, |mesh| mesh.delivered(id.flow.destination.0).contains(&id));
    arrived.then(|| mesh.mesh().now_s() - began_s)
}

/// The truck becomes the file's mirror afterwards, and must not then wait for the source that waits for it.
#[test]
fn a_relay_answers_for_a_file_again_when_the_better_carrier_that_took_it_has_gone() {
    let (post, sensor, truck, drone) = (1, 2, 3, 4);
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Truck, Role::Drone]);
    mesh.connect(post, drone);
    mesh.run_for(120.0);
    mesh.cut(post, drone);
    mesh.connect(sensor, truck);
    mesh.run_for(10.0);
    let file = mesh.send(sensor, post, Class::Bulk, &[7; 3000], DAY_S).unwrap();
    mesh.connect(truck, drone);
    mesh.run_for(4.0);
    assert!(!mesh.holdings(drone).is_empty(), "the drone took nothing, so this tests nothing");
    mesh.cut(truck, drone);
    mesh.run_for(30.0);

    mesh.connect(truck, post);
    assert!(delay_s(&mut mesh, file, 5.0).is_some());
}
