//! Meetings on modems begin, carry records through loss, and end.

use embermesh_link::{Lane, MAX_RECORD_BYTES, Oddity};
use embermesh_radio::Contact;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

/// The post answers records at once, as a node does with custody signals, so that many ride on replies.
#[test]
fn every_record_arrives_through_loss_and_delay_in_both_directions() {
    for seed in 0..40 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let delay = std::time::Duration::from_millis([1, 20, 20, 200, 1000][seed as usize % 5]);
        let profile = Profile { delay, mtu: [240, 255, 1400][seed as usize % 3], ..MODEMS[seed as usize % 4] };
        let mut mesh = met_pair(profile, 0.2);
        mesh.nodes[0].relays.insert(1, 1);
        let (exchange, mut sent) = (frames(profile, 1.0) + 2.0 * delay.as_secs_f64(), [0; 2]);
        for _ in 0..200 {
            let (from, lane) = (dice.random_range(0..2), Lane::ALL[dice.random_range(0..2)]);
            let bytes = if dice.random_bool(0.01) { MAX_RECORD_BYTES } else { dice.random_range(12..300) };
            mesh.send(from, 1 - from, lane, bytes, 1);
            sent[from] += 1;
            mesh.run_until(mesh.seconds() + exchange * dice.random_range(0.0..15.0));
        }
        mesh.run_until(mesh.seconds() + 3000.0 * exchange);
        assert_eq!([0, 1].map(|node| mesh.nodes[node].received.len()), [sent[1], sent[0] + sent[1]], "seed {seed}");
    }
}

#[test]
fn a_record_and_its_answer_take_two_datagrams() {
    let mut mesh = met_pair(LORA, 0.0);
    mesh.nodes[0].relays.insert(1, 1);
    mesh.run_until(100.0);
    mesh.tape = Some(Vec::new());
    mesh.send(1, 0, Lane::Normal, 50, 1);
    mesh.run_until(130.0);
    let datagrams = mesh.tape.iter().flatten().filter(|datagram| datagram.is_of_a_meeting());
    assert_eq!(Vec::from_iter(datagrams.map(|datagram| datagram.bytes.len())), [65, 76]);
    assert_eq!(mesh.nodes[1].received.len(), 1);
}

#[test]
fn a_dead_peer_is_given_up_in_time_to_take_another_way() {
    for (profile, limit) in MODEMS.into_iter().zip([35.0, 20.0, 6.0, 6.0]) {
        let mut mesh = met_pair(profile, 0.0);
        mesh.pause(0);
        mesh.send(1, 0, Lane::Normal, 50, 1);
        mesh.run_until(120.0);
        within("seconds to give up", mesh.nodes[1].downs[0].0 - 60.0, 2.1..limit);
    }
}

#[test]
fn an_idle_meeting_lasts_through_loss_and_ends_when_the_peer_has_gone() {
    let mut mesh = met_pair(SUB_GHZ, 0.3);
    mesh.run_until(7200.0);
    assert!(mesh.nodes.iter().all(|node| node.downs.is_empty()));
    mesh.pause(0);
    mesh.run_until(7400.0);
    assert!(mesh.nodes[1].met.is_empty());
}

#[test]
fn a_peer_that_restarts_is_met_again() {
    for (profile, restarted) in [(LORA, 0), (LORA, 1), (SUB_GHZ, 0), (SUB_GHZ, 1)] {
        let mut mesh = met_pair(profile, 0.05);
        mesh.run_until(1000.0);
        mesh.restart(restarted);
        mesh.run_until(1050.0);
        mesh.send(1 - restarted, restarted, Lane::Normal, 50, 1);
        mesh.run_until(1060.0);
        assert_eq!((mesh.nodes[1 - restarted].downs.len(), mesh.nodes[restarted].received.len()), (1, 1));
    }
}

#[test]
fn a_passing_carrier_is_met_within_seconds_and_both_ends_see_it_go() {
    let mut mesh = Mesh::new(1);
    let [drone, sensor] = [Role::Drone, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    let passes = || (1..=20).map(|pass| 301.3 * f64::from(pass));
    passes().for_each(|start| mesh.connect(drone, sensor, start..start + 10.0, 0.05));
    mesh.run_until(6200.0);
    for node in &mesh.nodes {
        assert_eq!([node.ups.len(), node.downs.len()], [20; 2]);
        let latest = |times: &[(f64, usize)]| passes().zip(times).map(|(start, at)| at.0 - start).fold(0.0, f64::max);
        within("seconds to meet", latest(&node.ups), ..3.0);
        within("seconds to part", latest(&node.downs) - 10.0, ..20.0);
    }
}

#[test]
fn a_link_that_works_one_way_is_never_used_and_is_reported() {
    let mut mesh = Mesh::new(1);
    let [post, sensor] = [Role::Post, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(post, sensor, 0, 0.0..FOREVER, 0.0) });
    mesh.run_until(600.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.is_empty()));
    let oddities: Vec<_> = mesh.nodes[sensor].link.strangers(mesh.now).map(|stranger| stranger.oddity).collect();
    assert_eq!(oddities, [Oddity::Unanswering { node: id(post) }]);
    within("datagrams", mesh.sent_datagrams as f64, ..150.0);
}

#[test]
fn a_modem_that_has_gone_deaf_does_not_claim_to_hear_the_neighbour_that_it_calls() {
    let mut mesh = Mesh::new(1);
    let [post, sensor] = [Role::Post, Role::Sensor].map(|role| mesh.add(role, &[SUB_GHZ]));
    mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(post, sensor, 0, 0.0..60.0, 0.0) });
    for t_s in (70..600).step_by(5).map(f64::from) {
        mesh.run_until(t_s);
        for stranger in mesh.nodes[sensor].link.strangers(mesh.now) {
            within("seconds since it was heard", (mesh.now - stranger.heard_at).as_secs_f64(), t_s - 61.0..);
        }
    }
    assert_eq!(mesh.nodes[sensor].link.strangers(mesh.now).count(), 0);
}

#[test]
fn a_poor_link_costs_more() {
    let cost = |loss| {
        let mut mesh = Mesh::star(SUB_GHZ, [Role::Post, Role::Sensor], 1, loss);
        for reading in 1..100 {
            mesh.run_until(30.0 * f64::from(reading));
            mesh.send(1, 0, Lane::Normal, 200, 1);
        }
        *mesh.nodes[1].costs.last().unwrap()
    };
    assert_eq!(cost(0.2), cost(0.0));
    assert!(cost(0.75) >= 2 * cost(0.0));
    assert!(cost(0.9) >= 4 * cost(0.0));
}

#[test]
fn two_trucks_meet_on_their_ip_radios_when_they_can_and_else_on_their_modems() {
    let mut mesh = Mesh::new(1);
    let [a, b] = [Role::Truck; 2].map(|role| mesh.add(role, &[SUB_GHZ, TRUNK]));
    mesh.connect(a, b, 0.0..FOREVER, 0.05);
    mesh.air.add_contact(mesh.contact(a, b, 1, 30.0..60.0, 0.0));
    for second in 1..=90 {
        mesh.send(second % 2, 1 - second % 2, Lane::Normal, 1000, 1);
        mesh.run_until(second as f64);
        if let Some(radio) = [(10, 0), (35, 1), (59, 1), (72, 0)].iter().find(|(at, _)| *at == second) {
            let radios =
                [(a, b), (b, a)].map(|(node, peer)| mesh.nodes[node].link.link_report(id(peer)).unwrap().radio);
            assert_eq!(radios, [radio.1; 2], "at {second} s");
        }
    }
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 3 && node.received.last().unwrap().at > 85.0));
}

/// A duty cycle or a long delay can keep two ends in step, so that each of their words crosses the other's.
#[test]
fn of_two_offers_that_cross_one_stands() {
    for seed in 0..20 {
        let mut mesh = Mesh::new(seed);
        let far = Profile { delay: std::time::Duration::from_secs(1), ..MODEMS[3] };
        let [a, b] = [Role::Truck; 2].map(|role| mesh.add(role, &[far]));
        mesh.connect(a, b, 0.0..FOREVER, 0.0);
        // A beacon, four greetings and a frame take a second each.
        mesh.run_until(9.0);
        assert!(mesh.nodes.iter().all(|node| node.met.len() == 1), "seed {seed}");
        mesh.run_until(60.0);
        assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1), "seed {seed}");
    }
}

/// The newcomer cannot hear the sender, whose frames drown its beacons. So the receiver has to speak first.
#[test]
fn a_post_can_call_a_node_that_is_receiving_an_urgent_backlog() {
    for seed in 0..20 {
        let mut mesh = Mesh::new(seed);
        let [post, relay, sender] = [Role::Post, Role::Sensor, Role::Truck].map(|role| mesh.add(role, &[LORA]));
        mesh.connect(relay, sender, 0.0..FOREVER, 0.0);
        mesh.connect(relay, post, 100.0..FOREVER, 0.0);
        mesh.run_until(60.0);
        mesh.flood(sender, relay, Lane::Urgent);
        // The post has something to send, and asks for a meeting as soon as it knows of the relay.
        for second in 100..=145 {
            mesh.run_until(second.into());
            mesh.nodes[post].link.want(id(relay), true);
            mesh.serve(post);
        }
        assert!(mesh.nodes[relay].met.contains(&post), "seed {seed}");
    }
}

#[test]
fn a_sensor_whose_calls_to_one_post_fail_soon_calls_another() {
    let seconds_to_meet = |seed| {
        let mut mesh = Mesh::new(seed);
        let [deaf, post, sensor] = [Role::Post, Role::Post, Role::Sensor].map(|role| mesh.add(role, &[LORA]));
        mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(deaf, sensor, 0, 0.0..FOREVER, 0.0) });
        mesh.connect(post, sensor, 1.0..FOREVER, 0.0);
        mesh.run_until(300.0);
        mesh.nodes[sensor].ups[0].0
    };
    let mean = (0..40).map(seconds_to_meet).sum::<f64>() / 40.0;
    within("mean seconds to meet", mean, ..25.0);
}

#[test]
fn a_certificate_that_has_been_overheard_is_not_sent_again() {
    let mut mesh = Mesh::star(LORA, [Role::Post, Role::Sensor], 4, 0.0);
    mesh.tape = Some(Vec::new());
    mesh.run_until(30.0);
    assert_eq!(mesh.nodes[0].met.len(), 4);
    let of_post = mesh.tape.iter().flatten().filter(|datagram| datagram.from == mesh.nodes[0].radios[0]);
    assert_eq!(of_post.filter(|datagram| datagram.bytes.len() > 100).count(), 1);
}
