//! Radios whose frames collide.

mod bowls;
mod bursts;
mod carriers;
mod crowds;
mod haste;
mod hubs;
mod load;
mod masts;
mod meddling;
mod meetings;
mod outside;
mod pairs;
mod rations;
mod security;
mod sides;

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::Profile;

use crate::mesh::*;

const READING_BYTES: usize = 40;
/// The slowest and the fastest that are supported, and the two usual ones between.
const MODEMS: [Profile; 4] = [modem(3000, 40_000), LORA, SUB_GHZ, modem(250_000, 500)];

/// The seconds that so many full frames take.
fn frames(profile: Profile, count: f64) -> f64 {
    profile.airtime(240).as_secs_f64() * count
}

/// A post and a sensor that have met, a minute after they started.
fn met_pair(profile: Profile, loss: f64) -> Mesh {
    let mut mesh = Mesh::star(profile, [Role::Post, Role::Sensor], 1, loss);
    mesh.run_until(60.0);
    assert!(mesh.nodes.iter().all(|node| node.met.len() == 1));
    mesh.set_hops(1, 1);
    mesh
}

/// A post and a row of sensors, each of which relays toward it.
fn chain(nodes: usize, loss: f64) -> Mesh {
    let mut mesh = Mesh::new(1);
    for node in 0..nodes {
        mesh.add(if node == 0 { Role::Post } else { Role::Sensor }, &[SUB_GHZ]);
        node.checked_sub(1).into_iter().for_each(|last| mesh.connect(last, node, 0.0..FOREVER, loss));
    }
    for node in 1..nodes {
        mesh.run_until(mesh.seconds() + 30.0);
        mesh.set_hops(node, node as u64);
        mesh.nodes[node].relays.insert(node + 1, node - 1);
    }
    mesh
}

fn with_jitter(profile: Profile, ms: u64) -> Profile {
    Profile { jitter: Duration::from_millis(ms), ..profile }
}

/// A post, and sensors that hear only the post.
fn star(profile: Profile, duty_cycle: f64, sensors: usize, loss: f64) -> Mesh {
    let mut mesh = Mesh::new(1);
    mesh.duty_cycle = duty_cycle;
    star_in(mesh, profile, sensors, loss)
}

fn star_in(mut mesh: Mesh, profile: Profile, sensors: usize, loss: f64) -> Mesh {
    mesh.meets_few = false;
    mesh.add(Role::Post, &[profile]);
    for _ in 0..sensors {
        let node = mesh.add(Role::Sensor, &[profile]);
        mesh.connect(0, node, 0.0..FOREVER, loss);
    }
    mesh
}

/// Runs until the post has met all the others, and returns when that was.
fn run_until_met(mesh: &mut Mesh) -> f64 {
    let began = mesh.seconds();
    while mesh.nodes[0].met.len() + 1 < mesh.nodes.len() || mesh.nodes.iter().any(|node| node.met.is_empty()) {
        assert!(mesh.seconds() < began + 3600.0, "only {} are met", mesh.nodes[0].met.len());
        mesh.run_until(mesh.seconds() + 1.0);
    }
    (1..mesh.nodes.len()).for_each(|node| mesh.set_hops(node, 1));
    mesh.seconds() - began
}

/// Each sensor sends a reading every 30 s, so many times. `between` runs after each reading of the first sensor's.
fn read(mesh: &mut Mesh, times: usize, mut between: impl FnMut(&mut Mesh)) {
    let sensors = mesh.nodes.len() - 1;
    for step in 0..times * sensors {
        mesh.send(1 + step % sensors, 0, Lane::Normal, READING_BYTES, 1);
        (step % sensors == 0).then(|| between(mesh));
        mesh.run_until(mesh.seconds() + 30.0 / sensors as f64);
    }
}

fn busiest_window_s(mesh: &mut Mesh) -> f64 {
    mesh.usage().iter().map(|usage| usage.busy.as_secs_f64()).fold(0.0, f64::max)
}
