//! Modems that hold rounds.

mod carriers;
mod crowds;
mod pairs;
mod security;
mod sides;

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::Profile;

use crate::mesh::*;

const READING_BYTES: usize = 40;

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
