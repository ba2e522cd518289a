//! A delay that is the path's own, however it rises or varies, is not taken for a queue for long.

use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::Lane;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::mesh::*;

fn pair(seed: u64, loss: f64) -> Mesh {
    let mut mesh = Mesh::new(seed);
    let [sensor, post] = [Role::Sensor, Role::Post].map(|role| mesh.add(role, &[FIELD]));
    mesh.connect(sensor, post, 0.0..FOREVER, loss);
    mesh
}

fn delay(mesh: &mut Mesh, seed: u64, each_way_ms: RangeInclusive<u64>) {
    let mut dice = ChaCha20Rng::seed_from_u64(seed);
    mesh.detour = Some(Box::new(move |_, _| Some(Duration::from_millis(dice.random_range(each_way_ms.clone())))));
}

/// The longest wait, once `count` records have had ample time.
fn longest_wait(mut mesh: Mesh, lane: Lane, count: usize) -> f64 {
    mesh.run_until(mesh.seconds() + 100.0);
    mesh.nodes[1].waits(lane).get(count - 1).copied().unwrap_or(f64::INFINITY)
}

fn worst(play: impl Fn(u64, f64) -> f64) -> f64 {
    (0..20).zip([0.0, 0.02].into_iter().cycle()).map(|(seed, loss)| play(seed, loss)).fold(0.0, f64::max)
}

#[test]
fn a_backlog_crosses_a_link_whose_delay_has_risen_or_is_uneven() {
    let steady = [50, 100, 300, 1000].map(|ms| ms..=ms);
    for (each_way_ms, from) in
        steady.into_iter().zip([10.0; 4]).chain([100, 200, 300, 500, 1000].map(|ms| (10..=ms, 0.0)))
    {
        let wait = worst(|seed, loss| {
            let mut mesh = pair(seed, loss);
            mesh.run_until(from);
            delay(&mut mesh, seed, each_way_ms.clone());
            for at in [20.0, 50.0] {
                mesh.run_until(at);
                mesh.send(0, 1, Lane::Urgent, 315, 1);
            }
            mesh.run_until(80.0);
            mesh.send(0, 1, Lane::Normal, 315, 240);
            longest_wait(mesh, Lane::Normal, 240)
        });
        within(&format!("{each_way_ms:?} ms, the longest wait"), wait, ..30.0);
    }
}

#[test]
fn tasks_keep_their_time_while_the_delay_rises() {
    for each_way_ms in [100..=110, 300..=330, 900..=1000] {
        let wait = worst(|seed, loss| {
            let mut mesh = pair(seed, loss);
            for second in 10..100 {
                mesh.run_until(second.into());
                mesh.send(0, 1, Lane::Urgent, 3000, 1);
                if second == 20 {
                    delay(&mut mesh, seed, each_way_ms.clone());
                }
            }
            longest_wait(mesh, Lane::Urgent, 90)
        });
        within(&format!("{each_way_ms:?} ms, the longest wait"), wait, ..30.0);
    }
}

#[test]
fn in_a_crowd_a_queue_that_is_longer_than_any_path_is_never_taken_for_one() {
    let mut mesh = Mesh::star(FIELD, [Role::Post, Role::Sensor], 6, 0.0);
    mesh.flood(0, 1, Lane::Normal);
    for step in 1..=20 {
        mesh.run_until(3.0 * step as f64);
        delay(&mut mesh, 1, 100 * step..=100 * step);
    }
    mesh.run_until(240.0);
    let pace = mesh.nodes[0].link.radio_reports(at(240.0)).next().unwrap().pace;
    assert!(mesh.nodes[1].bytes_from(0, 200.0..240.0) > 0);
    within("the pace", pace.into(), ..0.02);
}

/// An open bug.
#[test]
#[should_panic(expected = "three hops")]
fn a_backlog_crosses_three_hops_whose_delay_is_uneven() {
    let wait = worst(|seed, _| {
        let mut mesh = Mesh::new(seed);
        [Role::Sensor, Role::Sensor, Role::Sensor, Role::Post]
            .into_iter()
            .for_each(|role| _ = mesh.add(role, &[FIELD]));
        (0..3).for_each(|node| mesh.connect(node, node + 1, 0.0..FOREVER, 0.0));
        (1..3).for_each(|node| _ = mesh.nodes[node].relays.insert(node - 1, node + 1));
        delay(&mut mesh, seed, 10..=500);
        for at in [20.0, 40.0, 60.0] {
            mesh.run_until(at);
            mesh.send(0, 1, Lane::Normal, 315, 1);
        }
        mesh.run_until(80.0);
        mesh.send(0, 1, Lane::Normal, 315, 240);
        mesh.run_until(280.0);
        let last = mesh.nodes[3].received.get(242).expect("all arrive in the end");
        last.at - 80.0
    });
    within("over three hops, the longest wait", wait, ..30.0);
}
