//! Radios as they really are: slower than their settings, with a price on each frame, a shared channel and weak links.

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::{Lane, Link, RadioSpec};
use embermesh_radio::{Mischief, Profile};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::airtime::busiest;
use crate::mesh::*;

const REAL: Profile = Profile { shared: true, overhead: Duration::from_millis(1), loss_by_length: true, ..FIELD };

#[test]
fn the_real_rate_and_the_price_of_a_frame_are_found() {
    for (rate_bps, price_us) in [(1_000_000, 0), (1_000_000, 1000), (500_000, 3000), (50_000, 0)] {
        let (overhead, queue) = (Duration::from_micros(price_us), Duration::from_secs(10));
        let mut mesh = Mesh::new(1);
        for _ in 0..5 {
            let node = mesh.add(Role::Truck, &[Profile { rate_bps, overhead, queue, ..FIELD }]);
            let specs = [RadioSpec::ip(FIELD.rate_bps, FIELD.mtu)];
            mesh.nodes[node].link = Link::new(enrol(0, node, Role::Truck, 0), &specs, mesh.now, [node as u8; 32]);
        }
        (1..5).for_each(|node| mesh.connect(0, node, 0.0..FOREVER, 0.02));
        mesh.run_until(10.0);
        [(1, 0), (2, 0), (0, 3), (0, 4)].into_iter().for_each(|(from, to)| mesh.flood(from, to, Lane::Normal));
        mesh.run_until(70.0);
        let case = format!("{rate_bps} bit/s and {price_us} µs");
        for (node, margin) in mesh.nodes.iter().zip([0.01, 0.1, 0.1, 0.1, 0.1]) {
            // A node with one neighbour may lack short pairs, and then only guesses how a frame's time divides.
            let report = node.link.radio_reports(mesh.now).next().unwrap();
            let error = (report.measured_bps.unwrap() as f64 / rate_bps as f64 - 1.0).abs();
            within(&format!("{case}, error in rate"), error, ..margin);
            let full_frame = |bps: u64, price: Duration| price.as_secs_f64() + 900.0 * 8.0 / bps as f64;
            let ratio = full_frame(report.measured_bps.unwrap(), report.frame_price) / full_frame(rate_bps, overhead);
            within(&format!("{case}, a long frame's time"), ratio, 0.98..1.02);
        }
        within(&format!("{case}, busiest"), busiest(&mesh.usage()), 0.8..0.9);
    }
}

#[test]
fn pairs_that_share_a_channel_share_it_evenly_and_keep_its_queues_short() {
    for pairs in [1, 2, 4] {
        let mut mesh = Mesh::new(1);
        for node in 0..2 * pairs {
            mesh.add(Role::Sensor, &[REAL]);
            (0..node).for_each(|other| mesh.connect(node, other, 0.0..FOREVER, 0.02));
        }
        mesh.run_until(20.0);
        (0..pairs).for_each(|pair| mesh.flood(2 * pair, 2 * pair + 1, Lane::Normal));
        mesh.run_until(30.0);
        mesh.usage();
        for tick in 0..300 {
            mesh.run_until(30.0 + f64::from(tick) * 0.3);
            mesh.send(0, 1, Lane::Urgent, 200, 1);
        }
        mesh.run_until(120.0);
        let load = |window: &embermesh_radio::Usage| (window.busy + window.overheard).as_secs_f64() / 10.0;
        let bytes = || (0..pairs).map(|pair| mesh.nodes[2 * pair + 1].bytes_from(2 * pair, 30.0..120.0) as f64);
        let (goodput, least) = (bytes().sum::<f64>() * 8.0 / 90e6, bytes().fold(f64::MAX, f64::min) * 8.0 / 90e6);
        let wait = quantile(&mesh.nodes[1].waits(Lane::Urgent), 0.99);
        let fullest = mesh.usage().iter().map(load).fold(0.0, f64::max);
        within(&format!("{pairs} pairs, goodput"), goodput, 0.65..);
        within("least share over an even one", least * pairs as f64 / goodput, 0.7..);
        within("p99 wait of an urgent record", wait, ..0.3);
        within("fullest channel", fullest, ..0.9);
    }
}

#[test]
fn the_longest_frame_that_passes_is_found() {
    for longest in [300, 972, 1199] {
        let mut mesh = Mesh::pair(FIELD, 0.02);
        mesh.filter = Some(Box::new(move |datagram| datagram.bytes.len() <= longest));
        mesh.run_until(10.0);
        mesh.flood(0, 1, Lane::Normal);
        mesh.run_until(40.0);
        let limit = mesh.nodes[0].link.link_report(id(1)).unwrap().frame_limit.unwrap();
        within(&format!("limit for {longest}"), limit as f64 / longest as f64, 0.66..=1.0);
        within("share of the rate", mesh.nodes[1].bytes_from(0, 12.0..40.0) as f64 * 8.0 / 28e6, 0.45..);

        mesh.filter = None;
        mesh.run_until(70.0);
        assert_eq!(mesh.nodes[0].link.link_report(id(1)).unwrap().frame_limit, None);
        assert!(mesh.nodes[0].downs.is_empty());
    }
}

#[test]
fn a_weak_link_is_priced_before_it_carries_data_and_again_at_its_next_meeting() {
    let mut mesh = Mesh::new(1);
    (0..3).for_each(|_| _ = mesh.add(Role::Sensor, &[REAL]));
    mesh.connect(0, 1, 0.0..FOREVER, 0.0);
    mesh.connect(0, 2, 10.0..60.0, 0.95);
    mesh.connect(0, 2, 120.0..FOREVER, 0.95);
    mesh.run_until(180.0);
    let (node, costs) = (&mesh.nodes[0], &mesh.nodes[0].costs);
    assert_eq!(node.ups.iter().map(|(_, peer)| *peer).collect::<Vec<_>>(), [1, 2, 2]);
    assert!(costs.len() == 3 && costs[1..].iter().all(|cost| *cost > 5 * costs[0]), "{costs:?}");

    mesh.send(0, 2, Lane::Normal, 1000, 50);
    mesh.run_until(190.0);
    assert_eq!(mesh.nodes[2].received.len(), 50);
}

#[test]
fn a_neighbour_that_answers_late_is_not_given_up_or_probed_harder() {
    let mut mesh = Mesh::pair(FIELD, 0.0);
    mesh.run_until(10.0);
    (0..2).for_each(|node| mesh.flood(node, 1 - node, Lane::Normal));
    mesh.run_until(20.0);
    // From here on every datagram waits 2 s, as in an overloaded host.
    let mut waiting = std::collections::VecDeque::new();
    mesh.filter = Some(Box::new(|_| false));
    mesh.tape = Some(Vec::new());
    let mut sent = Vec::new();
    for step in 1..=2500 {
        let now = 20.0 + f64::from(step) / 100.0;
        mesh.run_until(now);
        waiting.extend(mesh.tape.replace(Vec::new()).unwrap());
        while let Some(mut datagram) = waiting.pop_front_if(|datagram| datagram.at + 2.0 <= now) {
            let to = mesh.nodes[usize::from(datagram.from == mesh.nodes[0].radios[0])].radios[0];
            mesh.inject(datagram.from, to, &mut datagram.bytes);
        }
        sent.push(mesh.sent_datagrams);
    }
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty()));
    assert!(mesh.nodes[1].bytes_from(0, 35.0..45.0) > 0);
    // Before, the two sent over 100 a second.
    within("datagrams a second", (sent[2499] - sent[1499]) as f64 / 10.0, ..20.0);
}

/// Up to five nodes in earshot, each with a backlog for some of the others from the moment that they meet.
fn overrated_mesh(seed: u64) -> (String, Mesh) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut pick = |choices: &[u64]| *choices.choose(&mut dice).unwrap();
    let profile = Profile {
        shared: pick(&[0, 1]) == 1,
        overhead: Duration::from_micros(pick(&[0, 1000, 5000])),
        queue: Duration::from_millis(pick(&[20, 200, 10_000])),
        ..profile(pick(&[20_000, 20_000, 50_000, 250_000]), pick(&[2, 50, 1000]), pick(&[240, 1400]) as usize)
    };
    let specs = [RadioSpec::ip(profile.rate_bps * pick(&[1, 2, 20]), profile.mtu)];
    let (loss, reorder) = (pick(&[0, 2, 30, 60]) as f64 / 100.0, pick(&[0, 30]) as f64 / 100.0);
    let mischief = Mischief { duplicate: 0.0, reorder, most_lateness: Duration::from_millis(pick(&[20, 1000])) };
    let mut mesh = Mesh::new(seed);
    mesh.air.set_mischief(mischief);
    let from = pick(&[0, 7, 9]) as f64;
    for node in 0..pick(&[2, 3, 5]) as usize {
        mesh.add(Role::Truck, &[profile]);
        mesh.nodes[node].link = Link::new(enrol(0, node, Role::Truck, 0), &specs, mesh.now, [node as u8; 32]);
        (0..node).for_each(|other| mesh.connect(node, other, from..FOREVER, loss));
        for (from, to) in (0..node).flat_map(|other| [(node, other), (other, node)]) {
            if pick(&[0, 1]) == 1 {
                mesh.flood(from, to, Lane::ALL[pick(&[0, 1]) as usize]);
            }
        }
    }
    mesh.run_until(60.0);
    (format!("seed {seed}: {} nodes, {profile:?}, {specs:?}, loss {loss}, {mischief:?}", mesh.nodes.len()), mesh)
}

#[test]
fn a_radio_that_is_slower_than_its_setting_is_never_saturated() {
    let seeds = std::env::var("LINK_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    let play = |seed| {
        let (case, mut mesh) = overrated_mesh(seed);
        let worst = mesh.usage().into_iter().max_by_key(|window| window.busy)?;
        (worst.busy > Duration::from_secs(9)).then(|| format!("{case}, {worst:?}"))
    };
    let saturated: Vec<_> = (0..seeds).filter_map(play).collect();
    assert!(saturated.is_empty(), "{}", saturated.join("\n"));
}

#[test]
fn a_repeated_or_late_handshake_does_not_make_a_fast_radio_seem_slow() {
    for seed in 0..200 {
        let mut mesh = Mesh::new(seed);
        (0..3).for_each(|_| _ = mesh.add(Role::Truck, &[profile(100_000_000, 5, 240)]));
        mesh.connect(0, 1, 0.0..FOREVER, 0.0);
        mesh.send(0, 1, Lane::Normal, 2000, 100);
        // The sender has long been sure of its radio when a newcomer hears its first datagrams.
        mesh.connect(0, 2, 10.0..FOREVER, 0.29);
        mesh.run_until(10.0);
        let reorder = if seed % 2 == 0 { 0.3 } else { 0.0 };
        mesh.air.set_mischief(Mischief { duplicate: 0.0, reorder, most_lateness: Duration::from_millis(20) });
        mesh.run_until(20.0);
        mesh.air.set_mischief(Mischief::default());
        mesh.send(0, 2, Lane::Normal, 2000, 100);
        mesh.run_until(40.0);
        assert_eq!(mesh.nodes[2].received.len(), 100, "seed {seed}");
    }
}

#[test]
fn a_receiver_that_has_timed_only_a_late_handshake_is_put_right_by_a_backlog() {
    for seed in 0..10 {
        let mut mesh = Mesh::new(seed);
        (0..3).for_each(|_| _ = mesh.add(Role::Truck, &[profile(2_000_000, 5, 1200)]));
        (1..3).for_each(|peer| mesh.connect(0, peer, 0.0..FOREVER, 0.0));
        // The host of the last is busy while they meet.
        let busy = mesh.nodes[2].radios[0];
        mesh.detour = Some(Box::new(move |to, bytes| {
            Some(Duration::from_millis(if to == busy && bytes >= 64 { 40 } else { 0 }))
        }));
        mesh.run_until(5.0);
        mesh.detour = None;
        // The other neighbour's timings make the sender sure of its own radio.
        mesh.send(0, 1, Lane::Normal, 1000, 100);
        mesh.run_until(10.0);
        mesh.send(0, 2, Lane::Normal, 1000, 300);
        mesh.run_until(20.0);
        assert_eq!(mesh.nodes[2].received.len(), 300, "seed {seed}");
    }
}

/// As on an interface that reaches one peer nearby, and another by satellite.
#[test]
fn a_far_peer_is_not_taken_for_a_queue_on_a_radio_that_has_a_near_one() {
    let goodput = |has_near_peer| {
        let mut mesh = Mesh::new(1);
        [5, 500, 5].into_iter().for_each(|delay_ms| _ = mesh.add(Role::Truck, &[profile(1_000_000, delay_ms, 1200)]));
        mesh.connect(0, 1, 10.0..FOREVER, 0.0);
        if has_near_peer {
            mesh.connect(0, 2, 0.0..FOREVER, 0.0);
        }
        mesh.run_until(15.0);
        mesh.flood(0, 1, Lane::Normal);
        mesh.run_until(40.0);
        mesh.nodes[1].bytes_from(0, 15.0..40.0) as f64
    };
    within("goodput beside a near peer, over that alone", goodput(true) / goodput(false), 0.8..);
}
