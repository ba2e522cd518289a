//! Two nodes with several radios hold one meeting, on the best radio that works.

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_hop::wire::Call;
use embermesh_link::Lane;
use embermesh_radio::Contact;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::mesh::*;

fn joined_by_field_radio() -> Mesh {
    let mut mesh = Mesh::new(1);
    let [a, b] = [Role::Truck; 2].map(|role| mesh.add(role, &[FIELD, TRUNK]));
    mesh.connect(a, b, 0.0..FOREVER, 0.02);
    mesh
}

#[test]
fn a_meeting_moves_to_a_better_radio_and_back() {
    let mut mesh = joined_by_field_radio();
    mesh.air.add_contact(mesh.contact(0, 1, 1, 10.0..20.0, 0.0));
    mesh.flood(0, 1, Lane::Normal);
    mesh.run_until(30.0);
    let megabits =
        |span: std::ops::Range<f64>| mesh.nodes[1].bytes_from(0, span.clone()) as f64 * 8e-6 / (span.end - span.start);
    within("before", megabits(2.0..10.0), 0.75..0.9);
    within("with the trunk", megabits(11.5..20.0), 16.0..18.0);
    within("after", megabits(20.5..30.0), 0.75..0.9);
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1 && node.downs.is_empty()));
    let costs = &mesh.nodes[0].costs;
    assert!(costs.len() == 3 && costs[0] > 10 * costs[1] && costs[2] > 10 * costs[1], "{costs:?}");
}

#[test]
fn an_idle_meeting_outlives_its_radio() {
    let mut mesh = joined_by_field_radio();
    mesh.air.add_contact(mesh.contact(0, 1, 1, 0.0..20.0, 0.0));
    mesh.run_until(60.0);
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty() && node.costs.last() > Some(&8000)));
}

#[test]
fn a_better_radio_that_works_one_way_is_not_used() {
    for (speaker, hearer) in [(0, 1), (1, 0)] {
        let mut mesh = joined_by_field_radio();
        mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(speaker, hearer, 1, 0.0..FOREVER, 0.0) });
        mesh.flood(0, 1, Lane::Normal);
        mesh.run_until(60.0);
        assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1 && node.costs.iter().all(|cost| *cost > 8000)));
        within("Mbit/s", mesh.nodes[1].bytes_from(0, 10.0..60.0) as f64 * 8e-6 / 50.0, 0.75..);
    }
}

#[test]
fn a_better_radio_with_a_longer_delay_neither_stalls_a_meeting_nor_keeps_it_probing() {
    for (seed, loss) in (0..30).zip([0.0, 0.1, 0.29].into_iter().cycle()) {
        for profiles in [[(1_000_000, 1000), (250_000, 300)], [(20_000_000, 1000), (20_000, 5)]] {
            let mut mesh = Mesh::new(seed);
            let profiles = profiles.map(|(rate_bps, delay_ms)| profile(rate_bps, delay_ms, 1400));
            [Role::Truck; 2].into_iter().for_each(|role| _ = mesh.add(role, &profiles));
            (0..2).for_each(|radio| mesh.air.add_contact(mesh.contact(0, 1, radio, 0.0..FOREVER, loss)));
            mesh.run_until(400.0);
            assert!(mesh.sent_bytes < 200 * 400, "seed {seed}: {} bytes", mesh.sent_bytes);
            (0..2).for_each(|node| mesh.send(node, 1 - node, Lane::Normal, 2000, 10));
            mesh.run_until(430.0);
            assert!(mesh.nodes.iter().all(|node| node.received.len() == 10), "seed {seed}");
        }
    }
}

#[test]
fn cost_follows_loss_but_is_seldom_reported() {
    let mut mesh = Mesh::pair(FIELD, 0.3);
    mesh.flood(0, 1, Lane::Normal);
    mesh.run_until(120.0);
    let costs = &mesh.nodes[0].costs;
    assert!(costs.len() <= 6, "{costs:?}");
    within("cost", f64::from(*costs.last().unwrap()), 10_000.0..14_000.0);
}

/// Two nodes share a clean radio, and a faster one on which each byte may spoil its datagram.
fn with_a_failing_radio(seed: u64, fast_bps: u64, spoilt: f64, longest: usize) -> Mesh {
    let mut mesh = Mesh::new(seed);
    let profiles = [250_000, fast_bps].map(|rate_bps| profile(rate_bps, 2, 1200));
    [Role::Sensor, Role::Post].into_iter().for_each(|role| _ = mesh.add(role, &profiles));
    (0..2).for_each(|radio| mesh.air.add_contact(mesh.contact(0, 1, radio, 0.0..FOREVER, 0.0)));
    let (fast, mut dice) = ([0, 1].map(|node| mesh.nodes[node].radios[1]), ChaCha20Rng::seed_from_u64(seed));
    mesh.detour = Some(Box::new(move |to, bytes| {
        let passes = bytes <= longest && dice.random_bool((1.0 - spoilt).powi(bytes as i32));
        (passes || !fast.contains(&to)).then_some(Duration::ZERO)
    }));
    mesh
}

#[test]
fn a_meeting_leaves_a_fast_radio_that_fails_its_data() {
    for fast_bps in [500_000, 20_000_000] {
        for (spoilt, longest) in [(0.005, 1200), (0.015, 1200), (0.03, 1200), (0.0, 90)] {
            let waits = (0..20).map(|seed| {
                let mut mesh = with_a_failing_radio(seed, fast_bps, spoilt, longest);
                mesh.run_until(60.0 + 5.0 * seed as f64);
                (0..2).for_each(|node| mesh.send(node, 1 - node, Lane::Normal, 315, 240));
                mesh.run_until(260.0);
                let last = |node: &Node| node.waits(Lane::Normal).get(239).copied().unwrap_or(f64::INFINITY);
                mesh.nodes.iter().map(last).fold(0.0, f64::max)
            });
            within(&format!("{fast_bps} bit/s, {spoilt} spoilt, up to {longest} B"), waits.fold(0.0, f64::max), ..30.0);
        }
    }
}

#[test]
fn a_fast_radio_that_has_failed_is_used_again_once_it_works() {
    let mut mesh = with_a_failing_radio(1, 20_000_000, 0.0, 90);
    let failure = mesh.detour.take();
    mesh.flood(0, 1, Lane::Normal);
    mesh.run_until(10.0);
    mesh.detour = failure;
    mesh.run_until(100.0);
    within("kbit/s while it fails", mesh.nodes[1].bytes_from(0, 11.0..100.0) as f64 * 8e-3 / 89.0, 120.0..);
    mesh.detour = None;
    mesh.run_until(170.0);
    within("Mbit/s afterwards", mesh.nodes[1].bytes_from(0, 165.0..170.0) as f64 * 8e-6 / 5.0, 15.0..);
}

#[test]
fn ends_that_rank_two_modems_differently_settle_on_one() {
    for seed in 0..20 {
        let mut mesh = Mesh::new(seed);
        [Role::Post, Role::Truck].into_iter().for_each(|role| _ = mesh.add(role, &[SUB_GHZ; 2]));
        for radio in 0..2 {
            let b = mesh.nodes[1].radios[1 - radio];
            mesh.air.add_contact(Contact { b, ..mesh.contact(0, 1, radio, 0.0..FOREVER, 0.02) });
        }
        mesh.set_hops(1, 1);
        mesh.tape = Some(Vec::new());
        mesh.run_until(600.0);
        for node in &mesh.nodes {
            assert!(node.met.len() == 1 && node.ups.last().unwrap().0 < 60.0, "seed {seed}: {:?}", node.ups);
        }
        // A carrier's beacons come at one pace, whatever its meetings do.
        let is_trucks_beacon = |call: Call| call.role == Role::Truck && call.beacon.is_some();
        let others = mesh.tape.iter().flatten().filter(|datagram| !datagram.call().is_some_and(is_trucks_beacon));
        within("datagrams", others.count() as f64, ..600.0);
    }
}
