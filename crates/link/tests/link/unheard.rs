//! Datagrams that are lost take their receiver's time too, and must not push a loaded radio past its limit.

use std::ops::Range;

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::Profile;

use crate::airtime::busiest;
use crate::mesh::*;

const SLOWEST: Profile = profile(20_000, 20, 240);

fn busiest_of(seeds: Range<u64>, play: impl Fn(u64) -> Mesh) -> f64 {
    seeds.map(|seed| busiest(&play(seed).usage())).fold(0.0, f64::max)
}

/// A hub has a backlog each way with one neighbour. Strangers appear at `from`, and lose 30%.
fn strangers_at_a_loaded_hub(seed: u64, profile: Profile, (role, count): (Role, usize), from: f64) -> Mesh {
    let mut mesh = Mesh::new(seed);
    let [hub, neighbour] = [Role::Post, Role::Truck].map(|role| mesh.add(role, &[profile]));
    mesh.connect(hub, neighbour, 0.0..FOREVER, 0.02);
    mesh.flood(hub, neighbour, Lane::Normal);
    mesh.flood(neighbour, hub, Lane::Normal);
    for _ in 0..count {
        let stranger = mesh.add(role, &[profile]);
        mesh.connect(hub, stranger, from..FOREVER, 0.3);
    }
    mesh.run_until(from + 40.0);
    mesh
}

/// A hub has a backlog for each of its crowd, and each has a record for it, as a jammer starts two bursts of 4 s.
fn jammed_hub(seed: u64, profile: Profile, crowd: usize, loss: f64) -> Mesh {
    let mut mesh = Mesh::new(seed);
    let hub = mesh.add(Role::Truck, &[profile]);
    let from = 55.5 + (seed % 10) as f64;
    let edges = [0.0, from, from + 4.0, from + 7.0, from + 11.0, FOREVER];
    for _ in 0..crowd {
        let sensor = mesh.add(Role::Sensor, &[profile]);
        for (span, loss) in edges.windows(2).zip([0.02, loss].into_iter().cycle()) {
            mesh.connect(hub, sensor, span[0]..span[1], loss);
        }
    }
    mesh.run_until(45.0);
    (1..=crowd).for_each(|sensor| mesh.flood(hub, sensor, if seed < 10 { Lane::Normal } else { Lane::Urgent }));
    mesh.run_until(from);
    (1..=crowd).for_each(|sensor| mesh.send(sensor, hub, Lane::Urgent, 30, 1));
    mesh.run_until(80.0);
    mesh
}

#[test]
fn lost_handshakes_do_not_saturate_a_loaded_hub() {
    for profile in [SLOWEST, SLOW] {
        let play = |seed| strangers_at_a_loaded_hub(seed, profile, (Role::Truck, 7), 27.0 + (seed % 5) as f64);
        within(&format!("{} bit/s, busiest", profile.rate_bps), busiest_of(0..100, play), ..0.9);
    }
}

#[test]
fn the_lost_calls_of_two_hundred_strangers_do_not_saturate_a_loaded_hub() {
    for (profile, role) in [(SLOW, Role::Sensor), (SLOW, Role::Drone), (FIELD, Role::Drone)] {
        let play = |seed| strangers_at_a_loaded_hub(seed, profile, (role, 200), 40.0 + seed as f64 / 2.0);
        within(&format!("{role:?} at {} bit/s, busiest", profile.rate_bps), busiest_of(0..20, play), ..0.9);
    }
}

#[test]
fn a_jammed_hub_leaves_room_for_the_probes_that_it_cannot_hear() {
    for (profile, crowd) in [(SLOWEST, 7), (SLOW, 30), (profile(100_000, 5, 1200), 130), (FIELD, 130)] {
        for loss in [0.9, 0.99] {
            let case = format!("{crowd} at {} bit/s, loss {loss}, busiest", profile.rate_bps);
            within(&case, busiest_of(0..20, |seed| jammed_hub(seed, profile, crowd, loss)), ..0.9);
        }
    }
}
