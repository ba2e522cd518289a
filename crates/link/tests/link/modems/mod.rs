//! Radios whose frames collide.

mod budget;
mod bursts;
mod carriers;
mod haste;
mod hubs;
mod load;
mod meddling;
mod meetings;
mod outside;
mod rations;
mod security;

use embermesh_bundle::Role;
use embermesh_radio::Profile;

use crate::mesh::*;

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
