//! A duty cycle holds in every hour, on both kinds of radio, and leaves room for what is urgent.

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::{Lane, Padding, RadioSpec};
use embermesh_radio::Profile;

use crate::mesh::{FOREVER, Mesh, SLOW, profile, within};

const LORA: Profile =
    Profile { shared: true, collisions: true, overhead: Duration::from_millis(20), ..profile(5470, 20, 240) };
/// The node is not told this one's overhead.
const IP: Profile = Profile { shared: true, overhead: Duration::from_millis(5), ..SLOW };

fn pair(profile: Profile, duty_cycle: f64) -> Mesh {
    let Profile { rate_bps, mtu, overhead, collisions, .. } = profile;
    let spec = if collisions { RadioSpec::modem(rate_bps, mtu, overhead) } else { RadioSpec::ip(rate_bps, mtu) };
    let mut mesh = Mesh::new(1);
    for role in [Role::Post, Role::Sensor] {
        let node = mesh.add(role, &[profile]);
        mesh.nodes[node].specs = vec![RadioSpec { duty_cycle, ..spec }];
        mesh.restart(node);
        mesh.nodes[node].link.take_first_airtime();
        mesh.serve(node);
    }
    mesh.connect(0, 1, 0.0..FOREVER, 0.02);
    mesh
}

/// The most that any radio sent in any hour, as a share of it.
fn worst_hour(mesh: &mut Mesh) -> f64 {
    let usage = mesh.usage();
    let hours = usage.iter().map(|first| {
        let hour = usage.iter().filter(|one| (first.start_s..first.start_s + 3600).contains(&one.start_s));
        hour.filter(|one| one.radio == first.radio).map(|one| one.sending.as_secs_f64()).sum::<f64>() / 3600.0
    });
    hours.fold(0.0, f64::max)
}

#[test]
fn a_backlog_after_a_quiet_spell_uses_most_of_the_duty_cycle_and_no_more() {
    for (profile, duty_cycle) in [(LORA, 0.1), (LORA, 0.01), (IP, 0.1), (IP, 0.01)] {
        let mut mesh = pair(profile, duty_cycle);
        mesh.run_until(1000.0);
        mesh.flood(1, 0, Lane::Normal);
        mesh.run_until(6000.0);
        within("the share of the allowance that was used", worst_hour(&mut mesh) / duty_cycle, 0.75..=1.0);
        let carried_s = mesh.nodes[0].bytes_from(1, 2000.0..5600.0) as f64 * 8.0 / profile.rate_bps as f64;
        within("the share of it that was records", carried_s / 3600.0 / duty_cycle, 0.3..);
    }
}

#[test]
fn what_a_driver_adds_to_short_frames_is_paid_for() {
    let sent_s = |padding| {
        let mut mesh = pair(LORA, 0.01);
        mesh.nodes[0].specs[0].padding = padding;
        mesh.nodes[1].specs[0].duty_cycle = 1.0;
        (0..2).for_each(|node| mesh.restart(node));
        // One short record at a time, since the reply to a burst is too long to be padded.
        let mut sent = 0;
        while mesh.seconds() < 3600.0 {
            if mesh.nodes[1].met.len() == 1 && sent <= mesh.nodes[0].received.len() + 1 {
                mesh.send(1, 0, Lane::Urgent, 20, 1);
                sent += 1;
            }
            mesh.run_until(mesh.seconds() + 1.0);
        }
        let usage = mesh.usage();
        let of = |radio| usage.iter().filter(|one| one.radio == radio).map(|one| one.sending.as_secs_f64()).sum();
        usage.iter().map(|one| of(one.radio)).fold(f64::MAX, f64::min)
    };
    // The post spends all that it earns on calls of 20 and 30 bytes, and this air does not carry their padding.
    let padding = Padding { up_to: 31, ..Padding::KISS };
    within("the post's airtime with padding, as a share", sent_s(padding) / sent_s(Padding::NONE), 0.9..=0.96);
}

#[test]
fn restarts_renew_nothing() {
    for (profile, every_s) in [(LORA, 0.5), (LORA, 7.0), (LORA, 90.0), (IP, 0.5), (IP, 7.0), (IP, 90.0)] {
        let mut mesh = pair(profile, 0.1);
        mesh.run_until(500.0);
        mesh.flood(1, 0, Lane::Urgent);
        mesh.flood(0, 1, Lane::Urgent);
        mesh.run_until(600.0);
        while mesh.seconds() < 4200.0 {
            mesh.restart(0);
            mesh.run_until(mesh.seconds() + every_s);
        }
        within("the worst hour", worst_hour(&mut mesh), 0.005..=0.1);
    }
}

#[test]
fn a_crash_loop_that_hands_on_its_savings_spends_them_only_once() {
    for (profile, every_s) in [(LORA, 7.0), (LORA, 200.0), (IP, 7.0), (IP, 200.0)] {
        let mut mesh = pair(profile, 0.01);
        mesh.run_until(1000.0);
        while mesh.seconds() < 6000.0 {
            let now = mesh.now;
            let savings = mesh.nodes[1].link.savings(now);
            mesh.restart(1);
            mesh.nodes[1].link.inherit_savings(&savings, Duration::ZERO, now);
            mesh.flood(1, 0, Lane::Urgent);
            mesh.run_until(mesh.seconds() + every_s);
        }
        within("the worst hour", worst_hour(&mut mesh), 0.005..=0.01);
    }
}

/// The worst hour begins with full savings, and ends on a copy of the node that has never run.
#[test]
fn savings_and_a_repeated_first_start_stay_within_the_allowance() {
    for duty_cycle in [0.01, 0.015, 0.1] {
        let mut mesh = pair(LORA, duty_cycle);
        mesh.run_until(3000.0);
        mesh.flood(1, 0, Lane::Urgent);
        mesh.run_until(6400.0);
        mesh.restart(1);
        mesh.nodes[1].link.take_first_airtime();
        mesh.flood(1, 0, Lane::Urgent);
        mesh.run_until(7000.0);
        within("the share of the allowance that was used", worst_hour(&mut mesh) / duty_cycle, 0.93..=1.0);
    }
}

#[test]
fn at_one_percent_a_radio_saves_up_for_ten_full_frames() {
    let mut mesh = pair(LORA, 0.01);
    mesh.run_until(3000.0);
    mesh.send(1, 0, Lane::Urgent, 220, 10);
    mesh.run_until(3030.0);
    assert_eq!(mesh.nodes[0].received.len(), 10);
}

#[test]
fn a_backlog_leaves_airtime_for_a_burst_of_urgent_records() {
    for (profile, count) in [(LORA, 20), (IP, 150)] {
        let mut mesh = pair(profile, 0.1);
        mesh.flood(1, 0, Lane::Normal);
        mesh.run_until(3000.0);
        mesh.send(1, 0, Lane::Urgent, 200, count);
        // Earning their airtime would take over a minute.
        mesh.run_until(3025.0);
        assert_eq!(mesh.nodes[0].waits(Lane::Urgent).len(), count);
    }
}

#[test]
fn a_modem_that_starts_with_a_backlog_gives_it_nearly_all_that_it_earns_and_still_passes_urgent_records() {
    let mut mesh = pair(LORA, 0.1);
    mesh.flood(1, 0, Lane::Normal);
    mesh.run_until(900.0);
    let usage = mesh.usage();
    let of = |radio| {
        let after_gift = usage.iter().filter(|one| one.radio == radio && one.start_s >= 300);
        after_gift.map(|one| one.sending.as_secs_f64()).sum()
    };
    // It earns 8.8% of the time.
    within("the share of the time", usage.iter().map(|one| of(one.radio)).fold(0.0, f64::max) / 600.0, 0.083..=0.088);
    mesh.send(1, 0, Lane::Urgent, 200, 8);
    // Earning their airtime would take half a minute.
    mesh.run_until(910.0);
    assert_eq!(mesh.nodes[0].waits(Lane::Urgent).len(), 8);
}

#[test]
fn a_short_urgent_record_waits_only_for_its_own_airtime() {
    let mut mesh = pair(LORA, 0.01);
    mesh.run_until(20.0);
    // These spend all that it has, and the last arrives with nothing left in hand.
    mesh.send(1, 0, Lane::Urgent, 226, 5);
    while mesh.nodes[0].received.len() < 5 {
        mesh.run_until(mesh.seconds() + 1.0);
    }
    mesh.send(1, 0, Lane::Urgent, 40, 1);
    // Earning a full frame would take 45 s.
    mesh.run_until(mesh.seconds() + 20.0);
    assert_eq!(mesh.nodes[0].received.len(), 6);
}

#[test]
fn a_modem_whose_replies_take_all_that_it_earns_still_moves_its_own_backlog() {
    let mut mesh = pair(LORA, 0.01);
    let talker = mesh.add(Role::Truck, &[LORA]);
    mesh.connect(1, talker, 0.0..FOREVER, 0.0);
    mesh.run_until(600.0);
    mesh.flood(talker, 1, Lane::Urgent);
    mesh.run_until(1200.0);
    mesh.send(1, 0, Lane::Normal, 200, 3);
    mesh.run_until(4800.0);
    assert_eq!(mesh.nodes[0].waits(Lane::Normal).len(), 3);
}

#[test]
fn a_relay_costs_more_for_as_long_as_it_is_short_of_airtime() {
    let mut mesh = pair(LORA, 0.1);
    let sensor = mesh.add(Role::Sensor, &[LORA]);
    mesh.connect(1, sensor, 0.0..FOREVER, 0.0);
    mesh.run_until(30.0);
    mesh.set_hops(1, 1);
    mesh.run_until(100.0);
    mesh.set_hops(sensor, 2);
    // The relay takes about a quarter of an hour to earn the airtime for these.
    mesh.send(1, 0, Lane::Normal, 200, 200);
    let mut cost_after = |minutes| {
        for _ in 0..2 * minutes {
            mesh.send(sensor, 1, Lane::Normal, 40, 1);
            mesh.run_until(mesh.seconds() + 30.0);
        }
        *mesh.nodes[sensor].costs.last().unwrap()
    };
    let usual = cost_after(1);
    assert_eq!([cost_after(10), cost_after(20)], [2 * usual, usual]);
}

#[test]
fn long_urgent_records_both_ways_go_in_long_frames() {
    let mut mesh = pair(LORA, 0.01);
    mesh.run_until(60.0);
    mesh.flood(0, 1, Lane::Urgent);
    mesh.flood(1, 0, Lane::Urgent);
    mesh.run_until(600.0);
    let before = mesh.sent_datagrams;
    mesh.run_until(4200.0);
    let carried = [0, 1].map(|node| mesh.nodes[node].bytes_from(1 - node, 600.0..4200.0) as f64);
    let frames = (mesh.sent_datagrams - before) as f64;
    within("the bytes of records in a frame", (carried[0] + carried[1]) / frames, 80.0..);
}

/// A relay at 1% whose three neighbours send it a short urgent record every minute. It has long ones for the first so
/// many of them, and short ones for the rest.
fn busy_relay(given_long: usize) -> Mesh {
    let mut mesh = pair(LORA, 0.01);
    for _ in 0..2 {
        let other = mesh.add(Role::Sensor, &[LORA]);
        mesh.nodes[other].specs = mesh.nodes[0].specs.clone();
        mesh.restart(other);
        mesh.connect(1, other, 0.0..FOREVER, 0.02);
    }
    mesh.run_until(60.0);
    mesh.set_hops(1, 1);
    mesh.run_until(1800.0);
    assert_eq!(mesh.nodes[1].met.len(), 3);
    let others = [0, 2, 3];
    others[..given_long].iter().for_each(|&other| mesh.flood(1, other, Lane::Urgent));
    for step in 0..720 {
        others[given_long..].iter().for_each(|&other| mesh.send(1, other, Lane::Urgent, 20, 1));
        if step % 6 == 0 {
            others.iter().for_each(|&other| mesh.send(other, 1, Lane::Urgent, 20, 1));
        }
        mesh.run_until(mesh.seconds() + 10.0);
    }
    mesh
}

#[test]
fn a_reply_that_saves_up_is_not_starved_by_frames_for_others() {
    for given_long in [1, 3] {
        let mesh = busy_relay(given_long);
        for other in [0, 2, 3] {
            // An even share is about 11,000.
            within("the bytes for a neighbour", mesh.nodes[other].bytes_from(1, 0.0..FOREVER) as f64, 5000.0..);
        }
    }
}
