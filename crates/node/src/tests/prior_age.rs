//! A message that was already old when its source accepted it.

use std::time::Duration;

use embermesh_api::{Delivery, Entry, Envelope};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, NodeId};

use super::mesh::Mesh;

#[test]
fn it_is_shown_as_old_but_lives_and_is_trusted_from_its_acceptance() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(120);
    let (lifetime, age) = (Duration::from_secs(60), Duration::from_secs(3600));
    for (class, len) in [(Class::Alert, 2048), (Class::Reading, 2), (Class::Reading, 5000)] {
        let envelope = Envelope {
            to: NodeId(1).into(),
            class,
            lifetime,
            key: None,
            booking: None,
            receipt: true,
            age,
            may_be_older: false,
        };
        mesh.submit(3, envelope, &vec![b'x'; len]).unwrap();
    }
    mesh.run_for(20);
    let heard = |mesh: &mut Mesh| {
        let truck = mesh.core(2).common();
        truck.heard_alerts.list(Duration::MAX, &truck.keyring, &truck.clock)
    };
    let is_old = |it: &Delivery| (age..it.lifetime).contains(&it.age) && it.lifetime == age + lifetime;
    let inbox = &mesh.hosts[&1].inbox;
    assert_eq!(inbox.iter().filter(|entry| matches!(entry, Entry::Message(it) if is_old(it))).count(), 3);
    assert!(is_old(&heard(&mut mesh)[0].alert));
    mesh.run_for(60);
    assert_eq!(heard(&mut mesh), []);
}
