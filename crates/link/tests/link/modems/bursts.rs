//! Backlogs go several frames to each reply.

use super::*;

/// The share of the radio's rate at which the first node got the records of `senders`, in the next 200 s.
fn share_of_rate(mesh: &mut Mesh, profile: Profile, senders: std::ops::Range<usize>) -> f64 {
    let span = mesh.seconds()..mesh.seconds() + 200.0;
    mesh.run_until(span.end);
    let bytes: f64 = senders.map(|sender| mesh.nodes[0].bytes_from(sender, span.clone()) as f64).sum();
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty()));
    8.0 * bytes / 200.0 / profile.rate_bps as f64
}

#[test]
fn a_backlog_takes_most_of_what_the_modems_pauses_leave_even_through_loss() {
    let fast = modem(250_000, 500);
    for (profile, loss, least) in [(SUB_GHZ, 0.0, 0.48), (SUB_GHZ, 0.3, 0.3), (fast, 0.0, 0.3), (fast, 0.3, 0.18)] {
        let mut mesh = met_pair(profile, loss);
        mesh.flood(1, 0, Lane::Normal);
        within("share of the rate", share_of_rate(&mut mesh, profile, 1..2), least..);
    }
}

#[test]
fn senders_that_cannot_hear_one_another_take_fair_turns_at_nearly_that_rate() {
    let mut mesh = Mesh::star(SUB_GHZ, [Role::Post, Role::Sensor], 12, 0.02);
    mesh.run_until(60.0);
    for sensor in 1..=12 {
        mesh.set_hops(sensor, 1);
        mesh.flood(sensor, 0, Lane::Normal);
    }
    within("share of the rate", share_of_rate(&mut mesh, SUB_GHZ, 1..13), 0.42..);
    let bytes: Vec<_> = (1..=12).map(|sensor| mesh.nodes[0].bytes_from(sensor, 60.0..260.0) as f64).collect();
    let least = bytes.iter().copied().fold(f64::MAX, f64::min);
    within("the least of a fair share", 12.0 * least / bytes.iter().sum::<f64>(), 0.5..);
}

#[test]
fn a_carrier_takes_a_backlog_though_it_has_one_for_a_sensor_that_it_has_left() {
    let mut mesh = Mesh::new(1);
    for role in [Role::Drone, Role::Sensor, Role::Sensor] {
        mesh.add(role, &[SUB_GHZ]);
    }
    mesh.connect(0, 1, 0.0..FOREVER, 0.0);
    mesh.connect(0, 2, 0.0..30.0, 0.0);
    mesh.run_until(30.0);
    mesh.send(0, 2, Lane::Normal, 1000, 5);
    mesh.run_until(30.1);
    mesh.send(1, 0, Lane::Normal, 1000, 5);
    mesh.run_until(33.5);
    assert_eq!(mesh.nodes[0].received.len(), 5);
}

#[test]
fn a_long_chain_carries_over_a_tenth_of_the_rate() {
    let mut mesh = chain(9, 0.02);
    mesh.flood(8, 7, Lane::Normal);
    within("share of the rate", share_of_rate(&mut mesh, SUB_GHZ, 1..2), 0.1..);
}

#[test]
fn a_run_of_tasks_crosses_a_chain_against_a_backlog_in_about_twice_its_usual_time() {
    let [idle, full] = [false, true].map(|has_backlog| {
        let mut mesh = chain(6, 0.02);
        (1..5).for_each(|node| _ = mesh.nodes[node].relays.insert(node - 1, node + 1));
        has_backlog.then(|| (1..6).for_each(|node| mesh.flood(node, node - 1, Lane::Normal)));
        let mut waited = 0.0;
        for run in 1..=10 {
            mesh.run_until(mesh.seconds() + 20.0);
            mesh.send(0, 1, Lane::Urgent, 300, 10);
            while mesh.nodes[5].waits(Lane::Urgent).len() < 10 * run {
                mesh.run_until(mesh.seconds() + 0.1);
                waited += 0.1;
            }
        }
        waited / 10.0
    });
    within("times as long", full / idle, ..2.1);
}

#[test]
fn a_chain_of_quick_modems_passes_backlogs_on_in_whole_bursts() {
    let mut mesh = chain(6, 0.02);
    mesh.flood(5, 4, Lane::Normal);
    within("share of the rate", share_of_rate(&mut mesh, SUB_GHZ, 1..2), 0.125..);
}

#[test]
fn endless_tasks_on_a_quick_modem_starve_no_backlog() {
    let mut mesh = Mesh::star(SUB_GHZ, [Role::Post, Role::Sensor], 2, 0.0);
    mesh.run_until(60.0);
    (1..=2).for_each(|sensor| mesh.set_hops(sensor, 1));
    mesh.flood(1, 0, Lane::Normal);
    mesh.flood(0, 2, Lane::Urgent);
    within("share of the rate", share_of_rate(&mut mesh, SUB_GHZ, 1..2), 0.03..);
}

#[test]
fn a_score_of_backlogs_make_no_post_with_a_quick_modem_take_bookings() {
    let mut mesh = star(SUB_GHZ, 1.0, 20, 0.0);
    run_until_met(&mut mesh);
    (1..=20).for_each(|sensor| mesh.flood(sensor, 0, Lane::Normal));
    mesh.tape = Some(Vec::new());
    mesh.run_until(mesh.seconds() + 60.0);
    assert!(mesh.tape.iter().flatten().filter_map(Datagram::call).all(|call| !call.terms.books));
}
