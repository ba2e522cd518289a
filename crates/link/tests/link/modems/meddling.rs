//! Replays and damage that strike in the midst of handshakes, bursts and casts.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_link::{Lane, Link, Outbound};
use embermesh_radio::{Mischief, RadioId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::security::damage;

const ROLES: [Role; 3] = [Role::Sensor, Role::Truck, Role::Truck];
const NODES: usize = ROLES.len();

/// Plays an earlier datagram to any node. Half are among the latest, and a third are damaged.
fn replay(mesh: &mut Mesh, dice: &mut ChaCha8Rng) {
    let tape = mesh.tape.as_ref().unwrap();
    let oldest = if dice.random() { tape.len().saturating_sub(40) } else { 0 };
    let Some(Datagram { from, mut bytes, .. }) = tape[oldest..].choose(dice).cloned() else { return };
    if dice.random_ratio(1, 3) {
        damage(&mut bytes, dice);
    }
    mesh.inject(from, RadioId(dice.random_range(0..NODES as u32)), &mut bytes);
}

/// The mesh checks that each record comes whole, once and in order.
fn heals(seed: u64) {
    let (mut mesh, dice) = (Mesh::new(seed), &mut ChaCha8Rng::seed_from_u64(seed));
    let (profile, loss) = (*MODEMS.choose(dice).unwrap(), dice.random_range(0.0..0.4));
    let (storm_s, mut generations) = (frames(profile, 2000.0).max(100.0), [0; NODES]);
    mesh.tape = Some(Vec::new());
    let most_lateness = Duration::from_secs_f64(frames(profile, dice.random_range(1.0..50.0)));
    mesh.air.set_mischief(Mischief { duplicate: 0.05, reorder: 0.05, most_lateness });
    for (a, role) in ROLES.into_iter().enumerate() {
        mesh.add(role, &[profile]);
        for b in 0..a {
            mesh.connect(a, b, 0.0..storm_s, loss);
            mesh.connect(a, b, storm_s..FOREVER, 0.0);
        }
    }
    while mesh.seconds() < storm_s {
        let a = dice.random_range(0..NODES);
        let b = (a + dice.random_range(1..NODES)) % NODES;
        match dice.random_range(0..1000) {
            0 => mesh.restart_as(a, enrol(0, a, ROLES[a], generations[a])),
            1 => {
                mesh.nodes[b].link.ban(id(a), generations[a]);
                mesh.serve(b);
                generations[a] += 1;
                mesh.restart_as(a, enrol(0, a, ROLES[a], generations[a]));
            }
            2..5 => mesh.pause(a),
            5..50 => mesh.resume(a),
            50..70 => mesh.send(a, b, *Lane::ALL.choose(dice).unwrap(), dice.random_range(12..3000), 3),
            70..500 => replay(&mut mesh, dice),
            _ => {}
        }
        mesh.run_until(mesh.seconds() + storm_s / 1000.0 * dice.random::<f64>());
    }
    mesh.air.set_mischief(Mischief::default());
    (0..NODES).for_each(|node| mesh.resume(node));
    mesh.run_until(6.0 * storm_s);
    let before: Vec<_> = mesh.nodes.iter().map(|node| node.received.len()).collect();
    (0..NODES).for_each(|node| mesh.send(node, (node + 1) % NODES, Lane::Normal, 500, 1));
    mesh.run_until(6.2 * storm_s);
    assert!(mesh.nodes.iter().zip(before).all(|(node, before)| node.received.len() == before + 1));
}

#[test]
fn meddling_with_handshakes_and_bursts_spoils_no_record_and_leaves_no_trace() {
    for seed in 0..std::env::var("LINK_SEEDS").map_or(30, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        heals(seed);
    }
}

struct Caster;

impl Outbound for Caster {
    fn pull(&mut self, _: NodeId, _: Lane, _: &mut Vec<u8>) {}

    fn pull_cast(&mut self, _: usize, room: usize, out: &mut Vec<u8>) {
        out.resize(room, 7);
    }
}

#[test]
fn a_cast_is_heard_only_whole_and_within_its_fleet_and_replays_do_not_pile_up() {
    for profile in [SUB_GHZ, FIELD] {
        let [mut caster, mut ours, mut theirs] = [(0, 0), (0, 1), (1, 1)].map(|(fleet, node)| {
            Link::new(enrol(fleet, node, Role::Truck, 0), &[data_sheet(&profile)], Instant::ZERO, [node as u8; 32])
        });
        caster.wake_casts(0);
        let mut cast = Vec::new();
        let is_cast = |step: &u32| {
            caster.poll_transmit(at(f64::from(*step) / 10.0), &mut Caster, &mut cast).is_some()
                && cast.len() == profile.mtu
        };
        (0..100).find(is_cast).unwrap();
        assert!(!cast.windows(8).any(|window| window == [7; 8]));

        let heard = |link: &mut Link, datagram: &[u8], times| {
            (0..times).for_each(|_| link.handle_datagram(at(10.0), 0, address(RadioId(0)), &mut datagram.to_vec()));
            std::iter::from_fn(|| link.poll_cast()).count()
        };
        assert_eq!([heard(&mut ours, &cast, 1), heard(&mut theirs, &cast, 1)], [1, 0]);
        assert!(heard(&mut ours, &cast, 1000) < 100);
        let dice = &mut ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut damaged = cast.clone();
            damage(&mut damaged, dice);
            assert_eq!(heard(&mut ours, &damaged, 1), usize::from(damaged == cast));
        }
    }
}
