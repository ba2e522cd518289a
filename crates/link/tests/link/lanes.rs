//! Records arrive whole, once and in order, whatever happens to datagrams. The mesh checks each as it comes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::{Lane, MAX_RECORD_BYTES};
use embermesh_radio::Mischief;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::*;

#[test]
fn records_of_every_size_survive_loss_reordering_and_duplicates() {
    for profile in [FIELD, SLOW, TRUNK] {
        let mut mesh = Mesh::pair(profile, 0.3);
        mesh.air.set_mischief(Mischief { duplicate: 0.1, reorder: 0.2, most_lateness: Duration::from_millis(80) });
        mesh.run_until(15.0);
        for bytes in [12, 127, 128, 220, 221, 1180, 1400, MAX_RECORD_BYTES - 1, MAX_RECORD_BYTES] {
            for (from, lane) in [(0, Lane::Urgent), (0, Lane::Normal), (1, Lane::Urgent), (1, Lane::Normal)] {
                mesh.send(from, 1 - from, lane, bytes, 2);
            }
        }
        mesh.run_until(300.0);
        assert!(mesh.nodes.iter().all(|node| node.received.len() == 36), "at {} bit/s", profile.rate_bps);
    }
}

#[test]
fn a_record_that_is_too_long_is_left_out_and_the_rest_arrive() {
    let mut mesh = Mesh::pair(FIELD, 0.0);
    mesh.run_until(5.0);
    for bytes in [100, MAX_RECORD_BYTES + 1, 200, 1 << 20, 300] {
        mesh.send(0, 1, Lane::Normal, bytes, 1);
    }
    mesh.run_until(10.0);
    assert_eq!(mesh.nodes[1].received.iter().map(|one| one.bytes).collect::<Vec<_>>(), [100, 200, 300]);
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty()));
}

#[test]
fn a_quiet_link_that_has_lost_nothing_reports_no_loss() {
    let mut mesh = Mesh::pair(FIELD, 0.0);
    mesh.run_until(30.0);
    assert_eq!(mesh.nodes[0].link.link_report(id(1)).unwrap().loss, 0.0);
}

#[test]
fn reordering_is_not_mistaken_for_loss() {
    let mut mesh = Mesh::pair(TRUNK, 0.0);
    mesh.air.set_mischief(Mischief { duplicate: 0.0, reorder: 0.2, most_lateness: Duration::from_millis(5) });
    mesh.run_until(1.0);
    mesh.send(0, 1, Lane::Normal, 1000, 10_000);
    mesh.run_until(8.0);
    assert_eq!(mesh.nodes[1].received.len(), 10_000);
    within("bytes for each one", mesh.sent_bytes as f64 / 1e7, ..1.06);
}

#[test]
fn frame_numbers_wrap_on_air_without_harm() {
    let mut mesh = Mesh::pair(profile(20_000_000, 1, 240), 0.01);
    mesh.run_until(1.0);
    mesh.send(0, 1, Lane::Normal, 10_000, 3500);
    mesh.run_until(40.0);
    assert!(mesh.sent_datagrams > 2 << 16);
    assert_eq!(mesh.nodes[1].received.len(), 3500);
}

/// Beacons, hello, offer, answer, probes, acknowledgements, grants, data and a second meeting's opening.
#[test]
fn losing_any_few_datagrams_in_a_row_only_costs_time() {
    let run = |lost: std::ops::Range<usize>| {
        let mut mesh = Mesh::new(1);
        let (a, b) = (mesh.add(Role::Truck, &[FIELD]), mesh.add(Role::Sensor, &[FIELD]));
        mesh.connect(a, b, 0.0..8.0, 0.0);
        mesh.connect(a, b, 25.0..FOREVER, 0.0);
        let count = Rc::new(Cell::new(0));
        let counted = count.clone();
        mesh.filter = Some(Box::new(move |_| !lost.contains(&counted.replace(counted.get() + 1))));
        for (start, end) in [(0.0, 8.0), (25.0, 33.0)] {
            mesh.run_until(start);
            mesh.send(b, a, Lane::Normal, 3000, 10);
            mesh.send(a, b, Lane::Urgent, 100, 1);
            mesh.run_until(end);
        }
        assert_eq!((mesh.nodes[a].received.len(), mesh.nodes[b].received.len()), (20, 2));
        assert!(mesh.nodes.iter().all(|node| node.ups.len() == 2 && node.downs.len() == 1));
        count.get()
    };
    for first in 0..run(0..0) {
        (1..=3).for_each(|count| _ = run(first..first + count));
    }
}

/// In the end each pair is joined by one radio, or by both.
fn chaos(seed: u64, both_radios: bool) -> Mesh {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut draw = || {
        let rate_bps = *[20_000, 250_000, 1_000_000, 20_000_000].choose(&mut dice).unwrap();
        profile(rate_bps, *[0, 5, 100, 1000].choose(&mut dice).unwrap(), dice.random_range(240..=1400))
    };
    let profiles = [draw(), draw()];
    let mut mesh = Mesh::new(seed);
    mesh.tape = Some(Vec::new());
    mesh.air.set_mischief(Mischief { duplicate: 0.05, reorder: 0.05, most_lateness: Duration::from_millis(500) });
    for _ in 0..4 {
        mesh.add(*Role::ALL.choose(&mut dice).unwrap(), &profiles);
    }
    while mesh.seconds() < 100.0 {
        let (now, a) = (mesh.seconds(), dice.random_range(0..4));
        let b = (a + dice.random_range(1..4)) % 4;
        match dice.random_range(0..20) {
            0 => mesh.restart(a),
            1 => mesh.pause(a),
            2..6 => mesh.resume(a),
            6..12 => {
                let span = now..now + dice.random_range(0.1..15.0);
                let mut contact = mesh.contact(a, b, dice.random_range(0..2), span, dice.random_range(0.0..0.3));
                contact.one_way = dice.random_bool(0.2);
                mesh.air.add_contact(contact);
            }
            _ => mesh.send(a, b, *Lane::ALL.choose(&mut dice).unwrap(), dice.random_range(12..3000), 2),
        }
        mesh.run_until(now + dice.random_range(0.0..1.0));
    }
    mesh.air.set_mischief(Mischief::default());
    for a in 0..4 {
        mesh.resume(a);
        for b in 0..a {
            let radio = dice.random_range(0..2);
            mesh.air.add_contact(mesh.contact(a, b, radio, 101.0..FOREVER, 0.0));
            if both_radios {
                mesh.air.add_contact(mesh.contact(a, b, 1 - radio, 101.0..FOREVER, 0.0));
            }
        }
    }
    mesh
}

fn heals(seed: u64, both_radios: bool) {
    let mut mesh = chaos(seed, both_radios);
    mesh.run_until(600.0);
    assert!(mesh.nodes.iter().all(|node| node.met.len() == 3));
    let before: Vec<_> = mesh.nodes.iter().map(|node| node.received.len()).collect();
    (0..4).for_each(|node| mesh.send(node, (node + 1) % 4, Lane::Normal, 500, 1));
    mesh.run_until(620.0);
    assert!(mesh.nodes.iter().zip(before).all(|(node, before)| node.received.len() == before + 1));
    mesh.tape = Some(Vec::new());
    mesh.run_until(680.0);
    assert!(mesh.tape.unwrap().iter().all(|datagram| datagram.to.is_none()));
}

#[test]
fn after_any_chaos_everyone_meets_and_the_air_goes_quiet() {
    let seeds = std::env::var("LINK_SEEDS").map_or(100, |count| count.parse().unwrap());
    // These once made the link spin or stall.
    for seed in [82, 249, 519, 884, 1001, 1162, 1241, 2526, 3182, 4210, 6810, 11_123, 11_526, 27_914]
        .into_iter()
        .chain(0..seeds)
    {
        println!("seed {seed}");
        heals(seed, false);
        heals(seed, true);
    }
}

#[test]
fn the_same_seed_gives_the_same_bytes() {
    assert!(chaos(7, false).tape == chaos(7, false).tape);
    assert!(chaos(7, false).tape != chaos(8, false).tape);
}

#[test]
fn a_burst_on_a_fast_radio_with_a_long_delay_draws_few_grants() {
    let mut mesh = Mesh::pair(profile(20_000_000, 1000, 240), 0.0);
    mesh.run_until(30.0);
    let sent_datagrams = mesh.sent_datagrams;
    mesh.send(0, 1, Lane::Normal, 8000, 1);
    mesh.run_until(40.0);
    assert_eq!(mesh.nodes[1].received.len(), 1);
    within("datagrams", (mesh.sent_datagrams - sent_datagrams) as f64, ..200.0);
}

#[test]
fn losses_on_an_idle_radio_with_a_long_delay_cost_few_round_trips() {
    let mut mesh = Mesh::pair(profile(20_000_000, 300, 240), 0.29);
    for step in 3..100 {
        mesh.run_until(f64::from(step) * 10.0);
        mesh.send(0, 1, Lane::Normal, 2000, 5);
    }
    let waits = mesh.nodes[1].waits(Lane::Normal);
    // The way there, a round trip for credit and one for repairs come to 1.5 s, before any airtime.
    within("median wait", quantile(&waits, 0.5), ..1.53);
    within("p90 wait", quantile(&waits, 0.9), ..3.0);
    within("p99 wait", quantile(&waits, 0.99), ..3.5);
}

#[test]
fn frames_that_come_late_are_not_charged_to_the_radio_twice() {
    let mut mesh = Mesh::pair(profile(20_000, 1000, 1400), 0.0);
    mesh.run_until(60.0);
    mesh.air.set_mischief(Mischief { duplicate: 0.0, reorder: 0.3, most_lateness: Duration::from_secs(20) });
    mesh.send(0, 1, Lane::Normal, 2000, usize::MAX);
    mesh.run_until(1060.0);
    within("bytes a second", mesh.nodes[1].bytes_from(0, 60.0..1060.0) as f64 / 1000.0, 820.0..);
    within("busiest", crate::airtime::busiest(&mesh.usage()), ..0.9);
}
