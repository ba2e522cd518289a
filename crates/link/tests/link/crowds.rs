//! Crowds of strangers that appear at once around a hub, and cannot hear each other.

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_link::Lane;
use embermesh_radio::{Contact, Profile};

use crate::airtime::busiest;
use crate::mesh::*;

const SLOWEST: Profile = profile(20_000, 20, 240);
const CROWDS: [(Profile, Role, usize); 4] =
    [(SLOWEST, Role::Sensor, 200), (SLOWEST, Role::Drone, 100), (SLOWEST, Role::Drone, 200), (SLOW, Role::Drone, 200)];

/// Node 0 is the hub, and node 1 a neighbour that it has had from the start.
fn hub_and_neighbour(seed: u64, profile: Profile) -> Mesh {
    let mut mesh = Mesh::new(seed);
    let [hub, neighbour] = [Role::Post, Role::Truck].map(|role| mesh.add(role, &[profile]));
    mesh.connect(hub, neighbour, 0.0..FOREVER, 0.02);
    mesh
}

fn add_crowd(mesh: &mut Mesh, (profile, role, count): (Profile, Role, usize), from: f64, loss: f64) {
    for _ in 0..count {
        let stranger = mesh.add(role, &[profile]);
        mesh.connect(0, stranger, from..FOREVER, loss);
    }
}

#[test]
fn a_crowd_neither_saturates_nor_silences_a_quiet_hub() {
    for (seed, crowd @ (profile, role, count)) in (0..).zip(CROWDS) {
        // At 0 s the whole crowd is switched on together.
        for (from, loss) in [(0.0, 0.02), (0.0, 0.3), (43.0, 0.02), (43.0, 0.3)] {
            let mut mesh = hub_and_neighbour(seed, profile);
            add_crowd(&mut mesh, crowd, from, loss);
            mesh.run_until(from + 400.0);
            let case = format!("{count} of {role:?} at {} bit/s from {from} s, loss {loss}", profile.rate_bps);
            assert!(mesh.nodes.iter().all(|node| !node.ups.is_empty()), "{case}");
            within(&format!("{case}, busiest"), busiest(&mesh.usage()), ..0.9);
        }
    }
}

fn assert_no_saturation_at_first(crowds: &[(Profile, Role, usize)]) {
    for (seed, crowd @ (profile, ..)) in (0..20).flat_map(|seed| crowds.iter().map(move |&crowd| (seed, crowd))) {
        let mut mesh = hub_and_neighbour(seed, profile);
        mesh.flood(0, 1, Lane::Normal);
        mesh.flood(1, 0, Lane::Normal);
        add_crowd(&mut mesh, crowd, 40.0, 0.3);
        mesh.run_until(60.0);
        within("busiest as the crowd appears", busiest(&mesh.usage()), ..0.9);
    }
}

#[test]
#[should_panic(expected = "as the crowd appears")]
fn a_loaded_hub_is_not_saturated_in_the_first_twenty_seconds_of_a_crowd() {
    assert_no_saturation_at_first(&CROWDS);
}

#[test]
#[should_panic(expected = "as the crowd appears")]
fn nor_is_it_on_a_slow_channel_with_a_delay_of_a_second() {
    assert_no_saturation_at_first(&[(profile(20_000, 1000, 240), Role::Sensor, 200)]);
}

#[test]
fn a_loaded_hub_recovers_from_a_crowd_within_twenty_seconds() {
    for (seed, crowd @ (profile, role, count)) in (0..).zip(CROWDS) {
        let mut mesh = hub_and_neighbour(seed, profile);
        mesh.flood(0, 1, Lane::Normal);
        mesh.flood(1, 0, Lane::Normal);
        add_crowd(&mut mesh, crowd, 40.0, 0.3);
        mesh.run_until(60.0);
        mesh.usage();
        mesh.run_until(440.0);
        let case = format!("{count} of {role:?} at {} bit/s", profile.rate_bps);
        assert!(mesh.nodes.iter().all(|node| !node.ups.is_empty()), "{case}");
        within(&format!("{case}, busiest"), busiest(&mesh.usage()), ..0.9);
        let bits = 8.0 * mesh.nodes[0].bytes_from(1, 340.0..440.0) as f64;
        within(&format!("{case}, the neighbour's share"), bits / 100.0 / profile.rate_bps as f64, 0.2..);
    }
}

#[test]
fn a_crowd_that_cannot_hear_a_hub_does_not_stop_it_sending() {
    let mut mesh = hub_and_neighbour(1, SLOW);
    for _ in 0..100 {
        let deaf = mesh.add(Role::Drone, &[SLOW]);
        mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(deaf, 0, 0, 20.0..FOREVER, 0.0) });
    }
    mesh.run_until(60.0);
    mesh.send(0, 1, Lane::Normal, 315, 10);
    mesh.run_until(90.0);
    assert_eq!(mesh.nodes[1].received.len(), 10);
}

#[test]
fn a_hub_gets_through_to_a_crowd_whose_beacons_alone_fill_its_radio() {
    for (seed, crowd @ (profile, role, count)) in
        (0..).zip([(SLOWEST, Role::Drone, 260), (SLOW, Role::Drone, 400), (SLOWEST, Role::Sensor, 500)])
    {
        let mut mesh = hub_and_neighbour(seed, profile);
        add_crowd(&mut mesh, crowd, 0.0, 0.02);
        mesh.run_until(1200.0);
        mesh.usage();
        mesh.run_until(1300.0);
        let case = format!("{count} of {role:?} at {} bit/s", profile.rate_bps);
        assert_eq!(mesh.nodes[0].met.len(), count + 1, "{case}");
        within(&format!("{case}, busiest"), busiest(&mesh.usage()), ..0.9);
    }
}

/// How many of the crowd have not met the hub after so long.
fn strangers_after(seconds: f64, crowd: (Profile, Role, usize)) -> usize {
    let mut mesh = hub_and_neighbour(0, crowd.0);
    add_crowd(&mut mesh, crowd, 0.0, 0.02);
    mesh.run_until(seconds);
    mesh.nodes.iter().filter(|node| node.ups.is_empty()).count()
}

/// Their handshakes need 47 s of the radio.
#[test]
#[should_panic(expected = "they are still strangers")]
fn hundreds_on_one_slow_channel_meet_their_hub_within_two_minutes() {
    assert_eq!(strangers_after(120.0, (SLOWEST, Role::Drone, 260)), 0, "they are still strangers");
}

#[test]
#[should_panic(expected = "they are still strangers")]
fn over_800_on_one_slow_channel_meet_their_hub_within_an_hour() {
    assert_eq!(strangers_after(3600.0, (SLOWEST, Role::Drone, 900)), 0, "they are still strangers");
}

/// Node 0 has a backlog for node 1, and a dozen other neighbours.
fn sending_hub(hub: Role) -> Mesh {
    let mut mesh = Mesh::star(FIELD, [hub, Role::Sensor], 13, 0.0);
    mesh.run_until(60.0);
    mesh.flood(0, 1, Lane::Normal);
    mesh
}

/// All that is sent to node 0 is held up by a queue that grows and shrinks.
fn queue_until(mesh: &mut Mesh, seconds: f64) {
    while mesh.seconds() < seconds {
        let delay = Duration::from_secs_f64(0.3 + mesh.seconds() % 4.0 / 8.0);
        mesh.detour = Some(Box::new(move |to, _| Some(if to.0 == 0 { delay } else { Duration::ZERO })));
        mesh.run_until(mesh.seconds() + 0.5);
    }
}

#[test]
fn only_a_post_keeps_its_share_of_a_fast_crowds_channel_when_answers_are_late() {
    for (hub, share) in [(Role::Post, 0.08..0.12), (Role::Truck, 0.0..0.03)] {
        let mut mesh = sending_hub(hub);
        queue_until(&mut mesh, 90.0);
        let bits = 8.0 * mesh.nodes[1].bytes_from(0, 70.0..90.0) as f64;
        within(&format!("the share of a {hub:?}"), bits / 20.0 / FIELD.rate_bps as f64, share);
    }
}

#[test]
fn a_post_whose_answers_are_late_meets_a_fast_crowd_within_eight_seconds() {
    let mut mesh = sending_hub(Role::Post);
    add_crowd(&mut mesh, (FIELD, Role::Drone, 70), 70.0, 0.0);
    queue_until(&mut mesh, 78.0);
    assert_eq!(mesh.nodes[0].met.len(), 13 + 70);
}
