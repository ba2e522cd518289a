//! A parent and one child.

use super::*;

fn settled_pair(profile: Profile, loss: f64) -> Mesh {
    let mut mesh = star(profile, 1.0, 1, loss);
    run_until_met(&mut mesh);
    mesh.run_until(mesh.seconds() + 60.0);
    mesh
}

#[test]
fn a_reading_takes_one_frame_and_one_call_at_once() {
    let mut mesh = settled_pair(with_jitter(LORA, 5), 0.0);
    mesh.tape = Some(Vec::new());
    mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
    mesh.run_until(mesh.seconds() + 1.0);
    let lengths = Vec::from_iter(mesh.tape.take().unwrap().iter().map(|datagram| datagram.bytes.len()));
    assert_eq!(lengths, [READING_BYTES + 15, 15]);
    within("the wait", mesh.nodes[0].waits(Lane::Normal)[0], ..0.16);
}

#[test]
fn both_lanes_cross_both_ways_under_loss_and_any_jitter() {
    for (profile, jitter_ms) in MODEMS.into_iter().flat_map(|profile| [0, 20, 400].map(|ms| (profile, ms))) {
        let mut mesh = settled_pair(with_jitter(profile, jitter_ms), 0.3);
        for (from, lane) in [0, 1].into_iter().flat_map(|from| Lane::ALL.map(|lane| (from, lane))) {
            [(13, 20), (500, 4), (5000, 1)]
                .into_iter()
                .for_each(|(bytes, count)| mesh.send(from, 1 - from, lane, bytes, count));
        }
        mesh.run_until(mesh.seconds() + 900.0);
        assert_eq!(crate::security::events(&mesh), [[1, 0, 50]; 2], "{profile:?}");
    }
}

#[test]
fn what_follows_a_call_and_a_frame_that_have_crossed_is_sent_again_if_it_is_lost() {
    let mut mesh = settled_pair(SUB_GHZ, 0.1);
    for step in 0..300 {
        for (from, bytes, ms) in [(1, 20, 10 + step % 20), (0, 80, 30 + step % 47), (0, 24, 20_000)] {
            mesh.send(from, 1 - from, Lane::Normal, bytes, 1);
            mesh.run_until(mesh.seconds() + f64::from(ms) / 1000.0);
        }
    }
    within("the longest wait", quantile(&mesh.nodes[1].waits(Lane::Normal), 1.0), ..10.0);
}

#[test]
fn a_backlog_takes_much_of_the_channel_and_under_nine_tenths() {
    for (profile, from, least) in [(LORA, 1, 0.55), (SUB_GHZ, 1, 0.48), (LORA, 0, 0.47), (SUB_GHZ, 0, 0.42)] {
        let mut mesh = settled_pair(with_jitter(profile, 5), 0.0);
        let began = mesh.seconds();
        mesh.flood(from, 1 - from, Lane::Normal);
        mesh.run_until(began + 200.0);
        let bits = 8.0 * mesh.nodes[1 - from].bytes_from(from, began..FOREVER) as f64;
        within("the share of the rate", bits / 200.0 / profile.rate_bps as f64, least..);
        within("the busiest window", busiest_window_s(&mut mesh), ..9.0);
    }
}

#[test]
fn either_end_notices_that_the_other_is_dead_and_meets_it_again() {
    for (dead, alive) in [(0, 1), (1, 0)] {
        let mut mesh = settled_pair(with_jitter(LORA, 5), 0.05);
        let began = mesh.seconds();
        mesh.pause(dead);
        mesh.send(alive, dead, Lane::Normal, READING_BYTES, 1);
        mesh.run_until(began + 120.0);
        within("the time to notice", mesh.nodes[alive].downs[0].0 - began, 10.0..45.0);
        mesh.nodes[alive].link.want(id(dead), true);
        mesh.restart(dead);
        within("the time to meet again", run_until_met(&mut mesh), ..30.0);
    }
}

#[test]
fn an_end_that_closes_tells_the_other() {
    for closer in [0, 1] {
        let mut mesh = settled_pair(SUB_GHZ, 0.0);
        mesh.nodes[closer].link.close(id(1 - closer));
        mesh.serve(closer);
        mesh.run_until(mesh.seconds() + 0.2);
        assert!(mesh.nodes.iter().all(|node| node.met.is_empty() && node.downs.len() == 1));
    }
}

#[test]
fn a_child_that_its_parent_has_dropped_finds_out_and_joins_again() {
    let mut mesh = settled_pair(SUB_GHZ, 0.0);
    mesh.nodes[0].link.abandon(id(1));
    mesh.serve(0);
    mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
    mesh.run_until(mesh.seconds() + 5.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 2 && node.met.len() == 1));
}

#[test]
fn so_does_one_that_has_nothing_to_say_and_goes_on_hearing_its_parent() {
    let mut mesh = settled_pair(SUB_GHZ, 0.0);
    mesh.nodes[0].link.abandon(id(1));
    mesh.serve(0);
    mesh.run_until(mesh.seconds() + 900.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 2 && node.met.len() == 1));
}

#[test]
fn modems_with_a_long_delay_carry_a_backlog_and_then_fall_quiet() {
    let mut mesh = settled_pair(Profile { delay: Duration::from_millis(150), ..modem(250_000, 500) }, 0.05);
    [0, 1].into_iter().for_each(|from| mesh.send(from, 1 - from, Lane::Normal, 500, 20));
    mesh.run_until(mesh.seconds() + 120.0);
    assert_eq!(crate::security::events(&mesh), [[1, 0, 20]; 2]);
    within("the bytes on air", mesh.sent_bytes as f64, ..40_000.0);
}

#[test]
fn a_child_with_no_savings_spends_its_earnings_on_its_records() {
    let mut mesh = star(LORA, 0.01, 1, 0.0);
    run_until_met(&mut mesh);
    mesh.send(1, 0, Lane::Normal, 200, 30);
    // They take 11 s of airtime, which it earns in 1,500 s.
    mesh.run_until(mesh.seconds() + 2400.0);
    assert_eq!(mesh.nodes[0].received.len(), 30);
}

#[test]
fn a_parent_invites_a_child_that_has_restarted_and_has_no_use_for_it() {
    let mut mesh = Mesh::new(1);
    mesh.meets_few = false;
    let [truck, sensor] = [Role::Truck, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.connect(truck, sensor, 0.0..FOREVER, 0.0);
    mesh.run_until(60.0);
    mesh.set_hops(sensor, 1);
    mesh.restart(sensor);
    mesh.run_until(70.0);
    assert_eq!((mesh.nodes[truck].ups.len(), mesh.nodes[sensor].met.len()), (2, 1));
}

#[test]
fn two_that_want_each_other_at_once_hold_one_meeting() {
    for seed in 0..20 {
        let mut mesh = Mesh::new(seed);
        mesh.meets_few = false;
        let [a, b] = [Role::Sensor; 2].map(|role| mesh.add(role, &[SUB_GHZ]));
        mesh.connect(a, b, 0.0..FOREVER, 0.0);
        mesh.run_until(30.0);
        for (node, other) in [(a, b), (b, a)] {
            mesh.nodes[node].link.want(id(other), true);
            mesh.send(node, other, Lane::Normal, READING_BYTES, 1);
        }
        mesh.run_until(40.0);
        assert_eq!(crate::security::events(&mesh), [[1, 0, 1]; 2], "seed {seed}");
    }
}

#[test]
fn answers_that_come_in_time_leave_repeats_prompt() {
    let mut mesh = settled_pair(SUB_GHZ, 0.1);
    for _ in 0..200 {
        mesh.send(0, 1, Lane::Urgent, 170, 1);
        mesh.run_until(mesh.seconds() + 5.0);
    }
    within("the slowest", quantile(&mesh.nodes[1].waits(Lane::Urgent), 1.0), ..1.0);
}

#[test]
fn an_only_copy_finds_a_neighbour_that_passes_between_two_beacons() {
    let mut mesh = star(LORA, 1.0, 0, 0.0);
    let sensor = mesh.add(Role::Sensor, &[LORA]);
    mesh.connect(0, sensor, 500.0..515.0, 0.0);
    mesh.take_second_disk(0);
    mesh.run_until(510.0);
    assert!(mesh.nodes[0].met.contains(&sensor));
}

#[test]
fn a_report_counts_children_parents_and_failed_tries() {
    let mut mesh = settled_pair(SUB_GHZ, 0.0);
    let report =
        |mesh: &Mesh, node: usize| mesh.nodes[node].link.radio_reports(mesh.now).next().unwrap().rounds.unwrap();
    let [post, before] = [0, 1].map(|node| report(&mesh, node));
    assert_eq!([post, before].map(|it| (it.children, it.parents)), [(1, 0), (0, 1)]);
    mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
    mesh.run_until(mesh.seconds() + 1.0);
    assert_eq!((report(&mesh, 1).tries, report(&mesh, 1).failed_tries), (before.tries + 1, before.failed_tries));
    mesh.pause(0);
    mesh.send(1, 0, Lane::Normal, READING_BYTES, 1);
    mesh.run_until(mesh.seconds() + 2.0);
    assert!(report(&mesh, 1).failed_tries > before.failed_tries);
}
