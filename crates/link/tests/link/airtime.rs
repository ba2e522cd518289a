//! Radios are kept busy but never saturated, and their time is shared fairly.

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::{Profile, Usage};

use crate::mesh::*;

const HUB: [Role; 2] = [Role::Truck, Role::Sensor];

pub fn busiest(usage: &[Usage]) -> f64 {
    usage.iter().map(|window| window.busy.as_secs_f64() / 10.0).fold(0.0, f64::max)
}

fn mean_busy_of_hub(usage: &[Usage], from_s: u64) -> f64 {
    let windows: Vec<_> = usage.iter().filter(|window| window.radio.0 == 0 && window.start_s >= from_s).collect();
    windows.iter().map(|window| window.busy.as_secs_f64() / 10.0).sum::<f64>() / windows.len() as f64
}

fn dropped_share(usage: &[Usage]) -> f64 {
    let total = |count: fn(&Usage) -> u64| usage.iter().map(count).sum::<u64>() as f64;
    total(|window| window.dropped) / total(|window| window.sent_datagrams)
}

fn storm(profile: Profile, senders: usize, loss: f64) -> Mesh {
    let mut mesh = Mesh::star(profile, HUB, senders, loss);
    mesh.run_until(10.0);
    (1..=senders).for_each(|sender| mesh.flood(sender, 0, Lane::Normal));
    mesh
}

#[test]
fn a_bottleneck_is_nearly_but_never_saturated() {
    for (profile, senders) in [(FIELD, 1), (FIELD, 8), (FIELD, 50), (FIELD, 300), (TRUNK, 4), (SLOW, 1), (SLOW, 12)] {
        let mut mesh = storm(profile, senders, 0.02);
        mesh.run_until(60.0);
        let (usage, case) = (mesh.usage(), format!("{senders} senders at {} bit/s", profile.rate_bps));
        within(&format!("{case}, busiest"), busiest(&usage), ..0.9);
        within(&format!("{case}, mean"), mean_busy_of_hub(&usage, 20), 0.85..);
        within(&format!("{case}, dropped"), dropped_share(&usage), ..0.001);
    }
}

#[test]
fn no_radio_in_the_supported_range_is_saturated_or_starved() {
    let profiles = [(20_000, 20, 1400), (20_000, 1000, 240), (1_000_000, 1000, 1200), (5_000_000, 100, 240)];
    for (rate_bps, delay_ms, mtu) in profiles {
        for loss in [0.0, 0.3] {
            let mut mesh = storm(profile(rate_bps, delay_ms, mtu), 4, loss);
            (1..=4).for_each(|receiver| mesh.flood(0, receiver, Lane::Normal));
            mesh.run_until(120.0);
            let (usage, case) = (mesh.usage(), format!("{rate_bps} bit/s, {delay_ms} ms, MTU {mtu}, loss {loss}"));
            let received: usize = mesh.nodes.iter().flat_map(|node| &node.received).map(|one| one.bytes).sum();
            let possible = rate_bps as f64 / 8.0 * 110.0 * (1.0 - loss);
            within(&format!("{case}, busiest"), busiest(&usage), ..0.9);
            within(&format!("{case}, goodput"), received as f64 / possible, 0.35..);
        }
    }
}

#[test]
fn a_fast_radio_is_filled_too() {
    for (profile, least_mb_per_s) in [(profile(100_000_000, 1, 1400), 10.0), (profile(10_000_000_000, 0, 1400), 100.0)]
    {
        let mut mesh = Mesh::pair(profile, 0.0);
        mesh.run_until(1.0);
        mesh.send(0, 1, Lane::Normal, 16_000, 2000);
        mesh.run_until(5.0);
        assert_eq!(mesh.nodes[1].received.len(), 2000);
        within("MB a simulated second", 32.0 / (mesh.nodes[1].received[1999].at - 1.0), least_mb_per_s..);
    }
}

#[test]
fn a_fast_radio_is_filled_across_a_second_of_delay() {
    let mut mesh = Mesh::pair(profile(100_000_000, 1000, 1400), 0.02);
    mesh.run_until(10.0);
    mesh.send(0, 1, Lane::Normal, 16_000, usize::MAX);
    mesh.run_until(40.0);
    let usage = mesh.usage();
    within("busiest", busiest(&usage), ..0.9);
    within("mean", mean_busy_of_hub(&usage, 20), 0.8..);
}

#[test]
fn many_senders_of_lone_records_do_not_saturate_their_receiver() {
    for lane in Lane::ALL {
        let mut mesh = Mesh::star(FIELD, HUB, 100, 0.02);
        for tick in 0..20_000 {
            mesh.run_until(10.0 + tick as f64 * 0.002);
            mesh.send(1 + tick % 100, 0, lane, 315, 1);
        }
        let usage = mesh.usage();
        within("busiest", busiest(&usage), ..0.9);
        within("mean", mean_busy_of_hub(&usage, 20), 0.8..);
    }
}

#[test]
fn a_crowd_that_meets_at_once_does_not_saturate_a_slow_radio() {
    let mut mesh = Mesh::star(profile(20_000, 20, 240), HUB, 50, 0.02);
    mesh.run_until(90.0);
    assert_eq!(mesh.nodes[0].met.len(), 50);
    within("busiest", busiest(&mesh.usage()), ..0.9);
}

#[test]
fn strangers_that_appear_together_all_meet_without_saturating_a_slow_lossy_radio() {
    let cases = [(20_000, 1000, 50), (20_000, 20, 50), (20_000, 1000, 100), (50_000, 20, 200)];
    for (seed, (rate_bps, delay_ms, strangers)) in (0..).zip(cases) {
        let (mut mesh, profile) = (Mesh::new(seed), profile(rate_bps, delay_ms, 240));
        let hub = mesh.add(Role::Truck, &[profile]);
        for _ in 0..strangers {
            let stranger = mesh.add(Role::Sensor, &[profile]);
            mesh.connect(hub, stranger, 100.0..FOREVER, 0.3);
        }
        mesh.run_until(400.0);
        let case = format!("{strangers} at {rate_bps} bit/s and {delay_ms} ms");
        let last = mesh.nodes[1..].iter().map(|node| node.ups[0].0 - 100.0).fold(0.0, f64::max);
        within(&format!("{case}, seconds for each"), last / f64::from(strangers), ..1.2);
        within(&format!("{case}, busiest"), busiest(&mesh.usage()), ..0.9);
    }
}

#[test]
fn senders_get_equal_shares() {
    let mut mesh = storm(FIELD, 8, 0.02);
    mesh.run_until(70.0);
    let shares = || (1..=8).map(|sender| mesh.nodes[0].bytes_from(sender, 10.0..70.0));
    within("least over most", shares().min().unwrap() as f64 / shares().max().unwrap() as f64, 0.9..);
}

#[test]
fn credit_for_senders_that_stop_or_vanish_does_not_idle_the_receiver() {
    let mut mesh = Mesh::star(FIELD, HUB, 9, 0.02);
    mesh.run_until(10.0);
    (1..=3).for_each(|sender| mesh.flood(sender, 0, Lane::Normal));
    for tick in 0..200 {
        mesh.run_until(10.0 + tick as f64 * 0.2);
        mesh.send(4 + tick % 6, 0, Lane::Normal, 2000, 3);
        if let 60 | 110 = tick {
            mesh.pause(tick / 50);
        }
    }
    mesh.run_until(50.0);
    within("mean", mean_busy_of_hub(&mesh.usage(), 20), 0.84..);
}

#[test]
fn a_relay_passes_on_as_much_as_many_senders_give_it() {
    let mut mesh = Mesh::star(FIELD, HUB, 9, 0.02);
    mesh.run_until(10.0);
    for sender in 1..=8 {
        mesh.nodes[0].relays.insert(sender, 9);
        mesh.flood(sender, 0, Lane::Normal);
    }
    // By now it has filled its stock.
    mesh.run_until(20.0);
    let before = [0, 9].map(|node| mesh.nodes[node].received.len());
    within("seconds of airtime in stock", (before[0] - before[1]) as f64 * 315.0 * 8e-6, ..2.0);
    mesh.run_until(80.0);
    let [taken, passed] =
        [(0, before[0]), (9, before[1])].map(|(node, before)| (mesh.nodes[node].received.len() - before) as f64);
    within("passed on", passed / taken, 0.99..);
    within("share of the radio's rate", passed * 315.0 * 8.0 / 60e6, 0.39..);
}

#[test]
fn an_urgent_record_crosses_a_loaded_hop_in_tens_of_milliseconds() {
    for (from, to) in [(1, 0), (0, 1)] {
        let mut mesh = storm(FIELD, 8, 0.0);
        mesh.flood(0, 2, Lane::Normal);
        for tick in 0..200 {
            mesh.run_until(12.0 + tick as f64 * 0.137);
            mesh.send(from, to, Lane::Urgent, 200, 1);
        }
        mesh.run_until(41.0);
        let waits = mesh.nodes[to].waits(Lane::Urgent);
        assert_eq!(waits.len(), 200);
        within("median wait", quantile(&waits, 0.5), ..0.03);
        within("p99 wait", quantile(&waits, 0.99), ..0.09);
    }
}

#[test]
fn an_urgent_flood_goes_first_but_does_not_starve_the_normal_lane() {
    for (urgent, normal) in [((1, 0), (1, 0)), ((1, 0), (2, 0)), ((0, 1), (0, 2))] {
        let mut mesh = Mesh::star(FIELD, HUB, 2, 0.02);
        mesh.run_until(10.0);
        mesh.flood(urgent.0, urgent.1, Lane::Urgent);
        mesh.flood(normal.0, normal.1, Lane::Normal);
        mesh.run_until(40.0);
        let count = |lane| mesh.nodes.iter().map(|node| node.waits(lane).len()).sum::<usize>() as f64;
        within("normal share", count(Lane::Normal) / (count(Lane::Normal) + count(Lane::Urgent)), 0.05..0.35);
        within("busiest", busiest(&mesh.usage()), ..0.9);
    }
}

#[test]
fn urgent_floods_both_ways_do_not_starve_the_normal_lane() {
    for (profile, to) in [FIELD, SLOW, profile(20_000, 2, 576)].into_iter().flat_map(|one| [(one, 1), (one, 2)]) {
        let mut mesh = Mesh::star(profile, HUB, 2, 0.1);
        mesh.run_until(30.0);
        mesh.flood(0, 1, Lane::Urgent);
        mesh.flood(1, 0, Lane::Urgent);
        mesh.flood(0, to, Lane::Normal);
        mesh.run_until(330.0);
        let count = |lane| mesh.nodes[1..].iter().map(|node| node.waits(lane).len()).sum::<usize>() as f64;
        let share = count(Lane::Normal) / (count(Lane::Normal) + count(Lane::Urgent));
        within(&format!("{} bit/s, to {to}, normal share", profile.rate_bps), share, 0.1..0.2);
        within("busiest", busiest(&mesh.usage()), ..0.9);
    }
}

#[test]
fn a_backlog_costs_under_three_percent_in_both_directions_together() {
    let mut mesh = Mesh::pair(profile(1_000_000, 5, 1400), 0.0);
    mesh.run_until(10.0);
    let before = mesh.sent_bytes;
    mesh.send(0, 1, Lane::Normal, 315, 10_000);
    mesh.run_until(41.0);
    assert_eq!(mesh.nodes[1].received.len(), 10_000);
    within("bytes for 315", (mesh.sent_bytes - before) as f64 / 10_000.0, ..315.0 * 1.03);
}

#[test]
fn a_lone_record_costs_one_frame_and_one_acknowledgement() {
    for (profile, lane) in [(FIELD, Lane::Urgent), (FIELD, Lane::Normal), (SLOW, Lane::Normal)] {
        let mut mesh = Mesh::pair(profile, 0.0);
        mesh.run_until(10.0);
        mesh.tape = Some(Vec::new());
        mesh.send(0, 1, lane, 100, 1);
        mesh.run_until(20.0);
        let unicast = mesh.tape.unwrap().into_iter().filter(|datagram| datagram.to.is_some());
        assert_eq!(unicast.map(|datagram| datagram.bytes.len()).collect::<Vec<_>>(), [112, 11]);
    }
}

#[test]
fn an_urgent_record_passes_a_backlog_on_a_chain_of_sensors() {
    let mut mesh = Mesh::new(1);
    (0..=10).for_each(|_| _ = mesh.add(Role::Sensor, &[FIELD]));
    (0..10).for_each(|node| mesh.connect(node, node + 1, 0.0..FOREVER, 0.02));
    (1..10).for_each(|node| mesh.nodes[node].relays.extend([(node - 1, node + 1), (node + 1, node - 1)]));
    mesh.run_until(10.0);
    mesh.flood(0, 1, Lane::Normal);
    for tenths in (300..900).step_by(3) {
        mesh.run_until(f64::from(tenths) / 10.0);
        mesh.send(10, 9, Lane::Urgent, 200, 1);
    }
    within("median wait", quantile(&mesh.nodes[0].waits(Lane::Urgent), 0.5), ..0.3);
    within("share of the rate", 8.0 * mesh.nodes[10].bytes_from(9, 30.0..90.0) as f64 / 60e6, 0.35..);
}
