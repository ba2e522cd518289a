//! What goes down costs no more than what goes up, and either end can become the parent.

use embermesh_hop::wire::FrameHead;
use rand::{Rng, SeedableRng};

use super::*;

/// Two sensors that have met with no route. The second is the child.
fn island(profile: Profile, loss: f64, seed: u64) -> Mesh {
    let mut mesh = Mesh::new(seed);
    mesh.meets_few = false;
    (0..2).for_each(|_| _ = mesh.add(Role::Sensor, &[profile]));
    mesh.connect(0, 1, 0.0..FOREVER, loss);
    while mesh.nodes.iter().any(|node| node.met.is_empty()) {
        assert!(mesh.seconds() < 3600.0, "they never meet");
        mesh.nodes[1].link.want(id(0), true);
        mesh.serve(1);
        mesh.run_until(mesh.seconds() + 1.0);
    }
    mesh
}

/// Whether each datagram that one record leads to is a frame.
fn exchange(mesh: &mut Mesh, from: usize) -> Vec<bool> {
    mesh.tape = Some(Vec::new());
    mesh.send(from, 1 - from, Lane::Normal, 13, 1);
    mesh.run_until(mesh.seconds() + 2.0);
    mesh.tape.take().unwrap().iter().map(|datagram| FrameHead::parse(&datagram.bytes).is_some()).collect()
}

#[test]
fn a_record_that_goes_down_and_its_signal_take_two_datagrams() {
    let mut mesh = star(SUB_GHZ, 1.0, 1, 0.0);
    run_until_met(&mut mesh);
    mesh.run_until(mesh.seconds() + 70.0);
    mesh.nodes[1].relays.insert(0, 0);
    assert_eq!([(); 2].map(|()| exchange(&mut mesh, 0)), [[false, true]; 2]);
    assert_eq!(mesh.nodes[0].received.len(), 2);
}

#[test]
fn the_end_that_is_further_from_a_post_becomes_the_child() {
    let mut mesh = island(SUB_GHZ, 0.0, 1);
    for further in [0, 1, 0] {
        mesh.set_hops(further, 3);
        mesh.set_hops(1 - further, 2);
        mesh.run_until(mesh.seconds() + 100.0);
        // A parent that has only just taken over first makes sure that its child knows that.
        exchange(&mut mesh, further);
        assert_eq!(exchange(&mut mesh, further)[..2], [true, false]);
    }
    assert_eq!(crate::security::events(&mesh), [[1, 0, 2], [1, 0, 4]]);
}

#[test]
fn sides_that_keep_changing_under_loss_lose_nothing_and_end_no_meeting() {
    for (seed, profile) in (0..12).zip([LORA, SUB_GHZ, with_jitter(SUB_GHZ, 400)].into_iter().cycle()) {
        let (mut mesh, mut dice) = (island(profile, 0.2, seed), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..200 {
            for from in 0..2 {
                mesh.set_hops(from, dice.random_range(1..4));
                let bytes = [13, 40, 600][dice.random_range(0..3)];
                mesh.send(from, 1 - from, Lane::ALL[dice.random_range(0..2)], bytes, 1);
                mesh.run_until(mesh.seconds() + dice.random_range(0.0..2.5f64).powi(3));
            }
        }
        mesh.run_until(mesh.seconds() + 300.0);
        assert_eq!(crate::security::events(&mesh), [[1, 0, 200]; 2], "seed {seed}");
    }
}

#[test]
fn the_last_call_of_a_tail_collects_its_acknowledgement() {
    let mut mesh = star(SUB_GHZ, 1.0, 1, 0.0);
    run_until_met(&mut mesh);
    mesh.run_until(mesh.seconds() + 70.0);
    mesh.tape = Some(Vec::new());
    mesh.send(0, 1, Lane::Urgent, 1000, 1);
    mesh.run_until(mesh.seconds() + 2.0);
    let tape = mesh.tape.take().unwrap();
    let [.., call, frame] = &tape[..] else { panic!("nothing was sent") };
    assert!(call.bytes.len() > 100 && FrameHead::parse(&frame.bytes).is_some());
    assert_eq!(mesh.nodes[1].received.len(), 1);
    within("the load", mesh.nodes[1].link.radio_reports(mesh.now).next().unwrap().load.into(), ..0.015);
}

#[test]
fn a_change_that_was_not_heard_is_told_again_when_the_former_child_speaks() {
    let mut mesh = island(with_jitter(SUB_GHZ, 400), 0.0, 1);
    mesh.set_hops(0, 3);
    mesh.set_hops(1, 2);
    mesh.run_until(mesh.seconds() + 20.0);
    let mut is_first = true;
    mesh.filter =
        Some(Box::new(move |datagram| FrameHead::parse(&datagram.bytes).is_none() || !std::mem::take(&mut is_first)));
    [0, 1].into_iter().for_each(|from| mesh.send(from, 1 - from, Lane::Normal, 40, 1));
    mesh.run_until(mesh.seconds() + 2.5);
    assert_eq!(crate::security::events(&mesh), [[1, 0, 1]; 2]);
}
