//! A channel has other users, and a modem may not do all that its settings say.

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::Profile;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::met_pair;
use crate::mesh::*;

#[test]
fn another_networks_packets_hold_nothing_up() {
    for kind in ["fixed", "random", "like the post's"] {
        let (mut mesh, mut dice) = (met_pair(LORA, 0.0), ChaCha8Rng::seed_from_u64(1));
        let [post, sensor] = [0, 1].map(|node| mesh.nodes[node].radios[0]);
        mesh.tape = Some(Vec::new());
        mesh.send(0, 1, Lane::Urgent, 100, 1);
        mesh.run_until(65.0);
        let posts_handle = mesh.tape.iter().flatten().find(|it| it.bytes.len() > 100).unwrap().bytes[1];
        for round in 0..60 {
            let mut packet = *b"\xa2\x64node\x18\x07\x61t\x18\x15";
            match kind {
                "random" => packet = dice.random(),
                "like the post's" => packet[1] = posts_handle,
                _ => {}
            }
            mesh.inject(post, sensor, &mut packet.clone());
            mesh.inject(sensor, post, &mut packet);
            mesh.send(1, 0, Lane::ALL[round % 2], 40, 1);
            mesh.run_until(mesh.seconds() + 2.0);
        }
        assert_eq!(mesh.nodes[0].received.len(), 60, "{kind}");
        let longest = |from| mesh.nodes[0].received[from..].iter().map(|one| one.wait).fold(0.0, f64::max);
        within(&format!("longest wait beside {kind} packets"), longest(0), ..30.0);
        within("the same, once they are known", longest(20), ..1.0);
    }
}

#[test]
fn a_modem_that_drops_long_frames_is_given_short_ones_until_it_takes_them_again() {
    let mut mesh = Mesh::star(Profile { mtu: 500, ..modem(21_875, 5000) }, [Role::Post, Role::Sensor], 1, 0.0);
    mesh.filter = Some(Box::new(|datagram| datagram.bytes.len() <= 255));
    mesh.run_until(60.0);
    (0..2).for_each(|node| mesh.send(node, 1 - node, Lane::ALL[node], 600, 5));
    mesh.run_until(90.0);
    assert!(mesh.nodes.iter().all(|node| node.received.len() == 5 && node.downs.is_empty()));
    assert_eq!(mesh.nodes[1].link.link_report(id(0)).unwrap().frame_limit, Some(240));

    mesh.flood(1, 0, Lane::Normal);
    mesh.run_until(290.0);
    within("kbit/s in short frames", mesh.nodes[0].bytes_from(1, 90.0..290.0) as f64 * 8e-3 / 200.0, 10.0..);
    assert!(mesh.nodes[1].downs.is_empty());
    mesh.filter = None;
    mesh.run_until(900.0);
    assert_eq!(mesh.nodes[1].link.link_report(id(0)).unwrap().frame_limit, None);
}
