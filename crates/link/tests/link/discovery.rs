//! Neighbours find each other quickly, and cost little once they have.

use embermesh_bundle::Role;
use embermesh_radio::{Contact, Profile};

use crate::mesh::*;
use embermesh_bundle::NodeId;
use embermesh_link::{Copies, Lane, Link, Outbound, RadioSpec};

/// Sorted seconds from the start of a contact until both ends are up, for 200 settled pairs.
fn meeting_times(profile: Profile, roles: [Role; 2], loss: f64) -> Vec<f64> {
    let mut mesh = Mesh::new(1);
    let start = |pair: usize| 60.0 + pair as f64 / 7.0;
    for pair in 0..200 {
        let [a, b] = roles.map(|role| mesh.add(role, &[profile]));
        mesh.connect(a, b, start(pair)..FOREVER, loss);
    }
    mesh.run_until(200.0);
    let met = |pair: &[Node]| pair[0].ups[0].0.max(pair[1].ups[0].0);
    let mut times: Vec<_> = mesh.nodes.chunks(2).enumerate().map(|(index, pair)| met(pair) - start(index)).collect();
    times.sort_by(f64::total_cmp);
    times
}

#[test]
fn a_carrier_meets_a_sensor_in_about_a_second() {
    within("p95", quantile(&meeting_times(FIELD, [Role::Drone, Role::Sensor], 0.02), 0.95), ..1.2);
    within("p95, slow radio", quantile(&meeting_times(SLOW, [Role::Drone, Role::Sensor], 0.02), 0.95), ..2.0);
}

#[test]
fn two_sensors_meet_within_eight_seconds() {
    within("worst", quantile(&meeting_times(FIELD, [Role::Sensor; 2], 0.05), 1.0), ..8.0);
    within("p80 at 30% loss", quantile(&meeting_times(FIELD, [Role::Sensor; 2], 0.3), 0.8), ..8.0);
}

#[test]
fn strangers_meet_across_a_second_of_delay() {
    within("worst", quantile(&meeting_times(profile(1_000_000, 1000, 240), [Role::Drone; 2], 0.0), 1.0), ..8.5);
}

#[test]
fn strangers_meet_well_within_a_minute_on_the_worst_radio() {
    for roles in [[Role::Post, Role::Sensor], [Role::Sensor; 2]] {
        within("worst", quantile(&meeting_times(profile(20_000, 50, 240), roles, 0.3), 1.0), ..35.0);
    }
}

/// Lost answers make the offering end patient. Its frames are then lost for longer than the other end keeps its answer.
#[test]
fn a_handshake_that_one_end_has_forgotten_is_made_again_at_once() {
    const ANSWER: u8 = 0x0a;
    for healed in (25..60).step_by(5).map(f64::from) {
        let mut mesh = Mesh::pair(FIELD, 0.0);
        mesh.filter = Some(Box::new(move |datagram| match datagram.bytes[0] {
            ANSWER => datagram.at > 10.0,
            0x40.. => datagram.at > healed,
            _ => true,
        }));
        mesh.run_until(200.0);
        within(&format!("wait from {healed} s"), mesh.nodes[0].ups[0].0 - healed, ..5.0);
    }
}

#[test]
fn heavy_loss_seldom_ends_an_idle_meeting() {
    let mut mesh = Mesh::star(FIELD, [Role::Post, Role::Sensor], 20, 0.3);
    mesh.run_until(3600.0);
    within("ends an hour", mesh.nodes[0].downs.len() as f64 / 20.0, ..0.3);
}

#[test]
fn a_one_way_link_is_never_up_and_costs_little() {
    let mut mesh = Mesh::new(1);
    let [a, b] = [Role::Drone, Role::Sensor].map(|role| mesh.add(role, &[FIELD]));
    mesh.air.add_contact(Contact { one_way: true, ..mesh.contact(a, b, 0, 0.0..FOREVER, 0.0) });
    mesh.run_until(600.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.is_empty()));
    within("bytes a second", mesh.sent_bytes as f64 / 600.0, ..35.0);

    mesh.connect(a, b, 600.0..FOREVER, 0.0);
    mesh.run_until(606.0);
    assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1));
}

#[test]
fn an_idle_sensor_uses_under_a_thousandth_of_its_radio() {
    for neighbours in [0, 5, 50, 500] {
        let mut mesh = Mesh::star(FIELD, [Role::Sensor; 2], neighbours, 0.02);
        mesh.run_until(1200.0);
        mesh.usage();
        mesh.run_until(3600.0);
        let busy: f64 = mesh.usage().iter().filter(|one| one.radio.0 == 0).map(|one| one.busy.as_secs_f64()).sum();
        assert_eq!(mesh.nodes[0].met.len(), neighbours);
        within(&format!("percent busy with {neighbours} neighbours"), busy / 24.0, ..0.1);
    }
}

#[test]
fn an_idle_sensor_wakes_only_to_beacon() {
    let mut mesh = Mesh::star(FIELD, [Role::Sensor, Role::Truck], 3, 0.0);
    mesh.run_until(100.0);
    let before = mesh.nodes[0].wake_ups;
    mesh.run_until(1100.0);
    within("wake-ups a second", (mesh.nodes[0].wake_ups - before) as f64 / 1000.0, ..0.21);
}

#[test]
fn a_carrier_forgets_its_oldest_sessions_and_can_still_meet_their_owners() {
    let mut mesh = Mesh::new(1);
    let carrier = mesh.add(Role::Truck, &[FIELD]);
    for visit in 0..1100 {
        let (sensor, start) = (mesh.add(Role::Sensor, &[FIELD]), f64::from(visit) / 10.0);
        mesh.connect(carrier, sensor, start..start + 3.0, 0.0);
    }
    let mut needs_handshake = |sensor, start: f64| {
        mesh.connect(carrier, sensor, start..FOREVER, 0.0);
        mesh.run_until(start);
        mesh.tape = Some(Vec::new());
        mesh.run_until(start + 5.0);
        assert!(mesh.nodes[carrier].met.contains(&sensor));
        mesh.tape.take().unwrap().iter().any(|datagram| datagram.bytes.len() > 100)
    };
    assert!(needs_handshake(1, 200.0));
    assert!(!needs_handshake(1100, 210.0));
}

/// As on an overloaded host, whose queues add seconds each way.
#[test]
fn strangers_whose_answers_come_seconds_late_meet_once() {
    for delay_ms in [2000, 2500, 3500] {
        let mut mesh = Mesh::pair(profile(1_000_000, delay_ms, 1200), 0.0);
        mesh.run_until(60.0);
        assert!(mesh.nodes.iter().all(|node| node.ups.len() == 1 && node.downs.is_empty()), "{delay_ms} ms");
    }
}

#[test]
fn one_who_hears_a_single_member_of_a_large_crowd_meets_it_in_time() {
    let (mut mesh, radio, crowd) = (Mesh::new(1), profile(250_000, 5, 1200), 200);
    for member in 0..crowd {
        mesh.add(Role::Sensor, &[radio]);
        (0..member).for_each(|other| mesh.connect(member, other, 0.0..FOREVER, 0.0));
    }
    // Every other one comes with a companion, and so does not say that it hears nobody.
    let newcomers = (0..30).map(|member| {
        let newcomer = mesh.add(Role::Sensor, &[radio]);
        mesh.connect(newcomer, member, 200.0..FOREVER, 0.2);
        if member % 2 == 0 {
            let companion = mesh.add(Role::Sensor, &[radio]);
            mesh.connect(newcomer, companion, 0.0..FOREVER, 0.0);
        }
        (newcomer, member)
    });
    let newcomers: Vec<_> = newcomers.collect();
    mesh.run_until(280.0);
    let unmet = newcomers.iter().filter(|(newcomer, member)| !mesh.nodes[*newcomer].met.contains(member));
    assert_eq!(unmet.count(), 0);
}

#[test]
fn beacons_that_go_to_each_neighbour_by_itself_keep_to_their_share() {
    let spec = RadioSpec::ip(50_000, 240);
    let mut link = Link::new(enrol(0, 0, Role::Post, 0), &[spec], at(0.0), [0; 32]);
    let (copies, mut beacon, mut bits) = (Copies { datagrams: 5, sent: 5, listeners: 220, turns: 44 }, Vec::new(), 0);
    let mut beacons = 0;
    while let Some(now) = link.poll_deadline().filter(|now| *now < at(60.0)) {
        link.poll_transmit(now, &mut Silent, &mut beacon).unwrap();
        link.handle_copies(0, beacon.len(), copies);
        (beacons, bits) = (beacons + 1, bits + 5 * 8 * (beacon.len() + 16));
    }
    within("rounds in a minute", f64::from(beacons) / 44.0, 2.0..);
    let share = bits as f64 / 60.0 / 50_000.0;
    within("the share sent", share, ..0.05);
    within("the share counted", link.radio_reports(at(60.0)).map(|report| f64::from(report.load)).sum(), 0.8 * share..);
}

struct Silent;

impl Outbound for Silent {
    fn pull(&mut self, _: NodeId, _: Lane, _: &mut Vec<u8>) {}
}
