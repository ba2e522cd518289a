//! A sensor that saves power relays and mirrors only where no other will do.

use embermesh_api::{Refusal, Reply, Request};
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::faults::Action::{Kill, Start};
use embermesh_lab::sim::{Harness, Options};
use embermesh_trust::Ruling;
use embermesh_workload::Workload;

const WEAK: u32 = 2;
const FAR: u32 = 6;

/// Sensor 6 is two hops from the post through the weak one, and four through the others.
fn ring() -> Harness {
    let mut mesh = Harness::new(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor, Role::Sensor, Role::Sensor]);
    [(1, WEAK), (WEAK, FAR), (1, 3), (3, 4), (4, 5), (5, FAR)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(60.0);
    mesh
}

/// Sends a task and a reading, which must arrive in time. Returns whether the weak sensor handled each.
fn passes_the_weak(mesh: &mut Harness) -> [bool; 2] {
    [(1, FAR, Class::Task), (FAR, 1, Class::Reading)].map(|(from, to, class)| {
        let before = mesh.status(WEAK).counters.pieces_received;
        let id = mesh.send(from, to, class, b"wind 40", 600.0).unwrap();
        mesh.run_for(30.0);
        assert!(mesh.delivered(to).contains(&id));
        mesh.status(WEAK).counters.pieces_received > before
    })
}

/// An open bug: a reveille needs only the fleet key, which a revocation does not change.
#[test]
#[should_panic(expected = "it is kept awake")]
fn a_revoked_node_cannot_keep_a_sleeper_awake() {
    let workload =
        Workload { wake_every_s: Some(10.0), ..Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]) };
    let mut mesh = Harness::of(workload, Options::default());
    let decree = mesh.mesh().fleet().decree(Ruling::Revoke { node: NodeId(3), up_to_generation: 0 });
    mesh.call(1, Request::Publish(Box::new(decree)));
    mesh.connect(1, 2);
    mesh.run_for(300.0);
    mesh.connect(2, 3);
    let before_ms = mesh.status(2).counters.asleep_ms;
    for _ in 0..1000 {
        mesh.act(3, [Kill, Start]);
        mesh.run_for(0.7);
    }
    assert!(mesh.status(2).counters.asleep_ms - before_ms > 500_000, "it is kept awake");
}

fn save(mesh: &mut Harness, node: u32, saves_power: bool) {
    assert!(matches!(mesh.call(node, Request::SavePower(saves_power)), Reply::Done));
    assert_eq!(mesh.status(node).saves_power, saves_power);
    mesh.run_for(30.0);
}

#[test]
fn it_relays_only_while_it_is_the_only_way() {
    let mut mesh = ring();
    assert_eq!(passes_the_weak(&mut mesh), [true; 2]);
    save(&mut mesh, WEAK, true);
    assert_eq!([(); 2].map(|()| passes_the_weak(&mut mesh)), [[false; 2]; 2]);
    mesh.cut(4, 5);
    mesh.run_for(60.0);
    assert_eq!(passes_the_weak(&mut mesh), [true; 2]);
    mesh.connect(4, 5);
    mesh.run_for(60.0);
    assert_eq!(passes_the_weak(&mut mesh), [false; 2]);
    save(&mut mesh, WEAK, false);
    assert_eq!(passes_the_weak(&mut mesh), [true; 2]);
}

#[test]
fn it_mirrors_only_while_it_is_the_only_second_disk() {
    for (weak, other) in [(WEAK, 5), (5, WEAK)] {
        let mut mesh = ring();
        save(&mut mesh, weak, true);
        [(1, WEAK), (4, 5)].into_iter().for_each(|(a, b)| mesh.cut(a, b));
        mesh.run_for(120.0);
        let holds = |mesh: &Harness, node| mesh.holdings(node).iter().any(|it| it.flow.source == NodeId(FAR));
        mesh.send(FAR, 1, Class::Reading, b"wind 40", 3600.0).unwrap();
        mesh.run_for(30.0);
        assert_eq!((holds(&mesh, other), holds(&mesh, weak)), (true, false));
        mesh.cut(FAR, other);
        mesh.send(FAR, 1, Class::Reading, b"wind 45", 3600.0).unwrap();
        mesh.run_for(30.0);
        assert!(holds(&mesh, weak));
    }
}

#[test]
fn only_a_sensor_can_save_power() {
    assert!(matches!(ring().call(1, Request::SavePower(true)), Reply::Refused(Refusal::NotASensor)));
}
