//! Once a path has existed for 60 s, what is queued along it arrives within 30 s.

use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_lab::sim::{Harness, Options};
use embermesh_workload::{Contact, Radio};

const DAY_S: f64 = 86_400.0;

/// How long the message takes from now, if that is within `most_s`.
fn delay_s(mesh: &mut Harness, id: MessageId, most_s: f64) -> Option<f64> {
    let began_s = mesh.mesh().now_s();
    let arrived = mesh.run_until(most_s, |mesh| mesh.delivered(id.flow.destination.0).contains(&id));
    arrived.then(|| mesh.mesh().now_s() - began_s)
}

/// The truck becomes the file's mirror afterwards, and must not then wait for the source that waits for it.
#[test]
fn a_relay_answers_for_a_file_again_when_the_better_carrier_that_took_it_has_gone() {
    let (post, sensor, truck, drone) = (1, 2, 3, 4);
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Truck, Role::Drone]);
    mesh.connect(post, drone);
    mesh.run_for(120.0);
    mesh.cut(post, drone);
    mesh.connect(sensor, truck);
    mesh.run_for(10.0);
    let file = mesh.send(sensor, post, Class::Bulk, &[7; 3000], DAY_S).unwrap();
    mesh.connect(truck, drone);
    mesh.run_for(4.0);
    assert!(!mesh.holdings(drone).is_empty(), "the drone took nothing, so this tests nothing");
    mesh.cut(truck, drone);
    mesh.run_for(30.0);

    mesh.connect(truck, post);
    assert!(delay_s(&mut mesh, file, 5.0).is_some());
}

/// Seconds until the last of 2,000 readings from sensor 2 reaches post 1, while sensors 3 and 4 send it files.
fn drain_beside_files_s(mesh: &mut Harness, links: &[(u32, u32)]) -> f64 {
    let backlog: Vec<_> = (0..2000).map(|_| mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S).unwrap()).collect();
    let files = [3, 4].map(|sensor| mesh.send(sensor, 1, Class::Bulk, &[7; 1_000_000], DAY_S).unwrap());
    mesh.run_for(30.0);
    links.iter().for_each(|&(a, b)| mesh.connect(a, b));
    let began_s = mesh.mesh().now_s();
    assert!(mesh.run_until(90.0, |mesh| mesh.inbox(1).len() >= backlog.len()));
    let drain_s = mesh.mesh().now_s() - began_s;
    mesh.run_for(90.0);
    assert!(files.iter().all(|file| mesh.delivered(1).contains(file)));
    drain_s
}

/// The readings alone fill the post's radio for 6 s, and an even share would give them a third of it.
#[test]
fn files_from_other_neighbours_yield_a_posts_radio_to_a_backlog() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor]);
    let drain_s = drain_beside_files_s(&mut mesh, &[(1, 2), (1, 3), (1, 4)]);
    assert!(drain_s < 11.0, "{drain_s} s");
}

/// The readings alone fill the relay's radio for 12 s.
#[test]
fn files_from_other_neighbours_yield_a_relays_radio_to_a_backlog() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor, Role::Truck]);
    let drain_s = drain_beside_files_s(&mut mesh, &[(1, 5), (5, 2), (5, 3), (5, 4)]);
    assert!(drain_s < 20.0, "{drain_s} s");
}

/// The relay's way out is slow, so the file's queue fills its small store.
#[test]
fn a_reading_passes_a_relay_that_is_full_of_a_file() {
    let (post, relay, photographer, sensor) = (1, 2, 3, 4);
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor]);
    workload.nodes[1].storage_bytes = 256_000;
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect_with_loss(post, relay, 0.25);
    mesh.connect(relay, photographer);
    mesh.connect(relay, sensor);
    mesh.run_for(20.0);
    mesh.send(photographer, post, Class::Bulk, &[7; 2_000_000], DAY_S).unwrap();
    for _ in 0..20 {
        mesh.run_for(1.0);
        let reading = mesh.send(sensor, post, Class::Reading, &[7; 300], DAY_S).unwrap();
        assert!(delay_s(&mut mesh, reading, 3.0).is_some());
    }
    assert!(mesh.status(relay).counters.custody_refused > 0, "the relay was never full, so this tests nothing");
    assert_eq!(mesh.status(sensor).counters.custody_refused_by_neighbours, 0);
}

/// The drone's two ways to the post share no relay, so only the post knows what it has.
#[test]
fn a_file_goes_on_from_where_it_was_when_its_route_changes() {
    let (post, drone, first, second) = (1, 2, 3, 4);
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Drone, Role::Sensor, Role::Sensor]);
    [(post, first), (post, second), (drone, first)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(20.0);
    let file = mesh.send(drone, post, Class::Bulk, &vec![7; 200 * 2048], DAY_S).unwrap();
    assert!(mesh.run_until(20.0, |mesh| mesh.status(post).counters.pieces_received >= 100));
    mesh.cut(drone, first);
    mesh.run_for(1.0);
    let arrived = mesh.status(post).counters.pieces_received;
    mesh.connect(drone, second);
    assert!(arrived < 180 && delay_s(&mut mesh, file, 30.0).is_some(), "{arrived}");
    let resent = mesh.status(second).counters.pieces_received;
    assert!(resent <= 200 - arrived, "{resent} after {arrived}");
    mesh.run_for(30.0);
    assert!([drone, first, second].into_iter().all(|node| mesh.holdings(node).iter().all(|one| one.held.is_empty())));
}

/// Each link is made before the last one breaks, so there is a path at every moment.
#[test]
fn a_carrier_drains_its_backlog_while_flying_along_a_chain_of_sensors() {
    let (post, drone, last_sensor) = (1, 2, 12);
    let mut mesh = Harness::unpacked(&[[Role::Post, Role::Drone].as_slice(), &[Role::Sensor; 10]].concat());
    mesh.connect(post, 3);
    (3..last_sensor).for_each(|sensor| mesh.connect(sensor, sensor + 1));
    (0..3000).for_each(|_| _ = mesh.send(drone, post, Class::Reading, &[7; 300], DAY_S).unwrap());
    mesh.run_for(30.0);
    mesh.connect(drone, 3);
    mesh.connect(drone, 4);
    for sensor in 3..last_sensor - 1 {
        mesh.run_for(4.0);
        mesh.cut(drone, sensor);
        mesh.connect(drone, sensor + 2);
    }
    assert_eq!(mesh.inbox(post).len(), 3000);
}

/// Sensor 41 is too far for any gradient, and a search would wait 0.25 s for the hubs and then go there and back.
#[test]
fn one_reading_leaves_a_trail_that_a_task_follows_at_once() {
    let (post, farthest) = (1, 41);
    let mut mesh = Harness::unpacked(&[[Role::Post].as_slice(), &[Role::Sensor; 40]].concat());
    (post..farthest).for_each(|node| mesh.connect(node, node + 1));
    mesh.run_for(30.0);
    let reading = mesh.send(farthest, post, Class::Reading, &[7; 300], DAY_S).unwrap();
    assert!(delay_s(&mut mesh, reading, 5.0).is_some());
    mesh.run_for(5.0);
    let task = mesh.send(post, farthest, Class::Task, b"raise the rate", DAY_S).unwrap();
    assert!(delay_s(&mut mesh, task, 0.6).is_some());
}

/// The far truck's backlog keeps the near one's queue full for 25 s. The sensor's alone fills its radio for 10 s.
#[test]
fn a_sensors_backlog_is_not_held_behind_a_trunks() {
    let (post, gate, near, far, sensor) = (1, 2, 3, 4, 5);
    let mut workload = Harness::workload(&[Role::Post, Role::Truck, Role::Truck, Role::Truck, Role::Sensor]);
    for (name, rate_bps) in [("trunk", 20_000_000), ("narrow", 2_000_000)] {
        workload.radios.push(Radio::ideal(name, rate_bps, 2.0, 1400));
    }
    workload.nodes.iter_mut().for_each(|node| (node.radios, node.storage_bytes) = (vec![0, 1, 2], 100_000_000));
    for (a, b, radio) in [(post, gate, 2), (gate, near, 1), (near, far, 1), (near, sensor, 0)] {
        let (a, b) = (NodeId(a), NodeId(b));
        workload.contacts.push(Contact { start_s: 120.0, end_s: f64::INFINITY, a, b, radio, loss: 0.0 });
    }
    let mut mesh = Harness::of(workload, Options::default());
    for (source, count) in [(far, 4000), (sensor, 600)] {
        (0..count).for_each(|_| _ = mesh.send(source, post, Class::Reading, &[7; 1800], DAY_S).unwrap());
    }
    mesh.run_until(140.0, |mesh| mesh.mesh().now_s() >= 136.0);
    assert!(mesh.inbox(post).len() < 4000, "the backlog must still be draining");
    assert!(mesh.status(sensor).counters.pieces_sent >= 600);
}

const TRUCK: u32 = 2;
const CHAIN_END: u32 = 17;
const DRONE: u32 = 18;

/// A task for a device behind a drone, which has just left the far end of a chain of 15 slow sensors from the truck.
fn task_at_a_broken_trail() -> (Harness, MessageId) {
    let (post, device) = (1, 19);
    let roles = [&[Role::Post, Role::Truck][..], &[Role::Sensor; 15], &[Role::Drone, Role::Sensor]].concat();
    let mut workload = Harness::workload(&roles);
    (workload.radios[0].rate_bps, workload.radios[0].delay_ms) = (50_000, 100.0);
    let mut mesh = Harness::of(workload, Options::default());
    (post..device).for_each(|node| mesh.connect(node, node + 1));
    mesh.run_for(60.0);
    let first = mesh.send(post, device, Class::Task, b"first", DAY_S).unwrap();
    assert!(delay_s(&mut mesh, first, 30.0).is_some());
    mesh.run_for(30.0);
    mesh.cut(CHAIN_END, DRONE);
    let task = mesh.send(post, device, Class::Task, b"second", DAY_S).unwrap();
    let has_parted = |mesh: &mut Harness| mesh.status(CHAIN_END).neighbours.len() == 1;
    assert!(mesh.run_until(30.0, has_parted));
    (mesh, task)
}

#[test]
fn a_task_keeps_its_place_on_a_chain_while_its_trail_is_mended() {
    let (mut mesh, task) = task_at_a_broken_trail();
    mesh.run_for(5.0);
    mesh.connect(CHAIN_END, DRONE);
    assert!(mesh.run_until(30.0, |mesh| mesh.status(CHAIN_END).neighbours.len() == 2));
    let delay_s = delay_s(&mut mesh, task, 60.0).unwrap();
    assert!(delay_s < 2.0, "{delay_s} s");
}

#[test]
fn a_task_whose_trail_is_not_mended_goes_back_to_a_carrier() {
    let (mut mesh, task) = task_at_a_broken_trail();
    mesh.run_for(20.0);
    assert!(mesh.holdings(TRUCK).iter().any(|holding| holding.flow == task.flow && !holding.owed.is_empty()));
}

/// The relay's way on is slow, so the copies that the post sends the drone queue up there. A parcel takes 2 s.
#[test]
fn a_task_with_a_route_passes_the_copies_of_those_with_none() {
    let (post, relay, drone, device, absent) = (1, 2, 3, 4, 5);
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Drone, Role::Sensor, Role::Sensor]);
    workload.radios.push(Radio::ideal("slow", 20_000, 2.0, 1200));
    workload.nodes.iter_mut().for_each(|node| node.radios = vec![0, 1]);
    let (a, b) = (NodeId(relay), NodeId(drone));
    workload.contacts.push(Contact { start_s: 300.0, end_s: f64::INFINITY, a, b, radio: 1, loss: 0.0 });
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect(post, relay);
    mesh.connect(drone, device);
    (0..200).for_each(|_| _ = mesh.send(post, absent, Class::Task, &[7; 700], DAY_S).unwrap());
    mesh.run_for(315.0);
    let task = mesh.send(post, device, Class::Task, b"now", DAY_S).unwrap();
    let delay_s = delay_s(&mut mesh, task, 120.0).unwrap();
    let copies: u64 = mesh.holdings(drone).iter().map(|holding| holding.held.count()).sum();
    assert!((10..200).contains(&copies), "the copies must still be coming, but there are {copies}");
    assert!(delay_s < 8.0, "{delay_s} s");
}

/// Sensor 2 gives a reading to drone 3, which then flies off, and is passed by so many `others`. The drone then gets a route
/// to post 1 through truck 4. Returns how long the reading takes from then.
fn spares_delay_s(others: u32) -> f64 {
    let roles = [vec![Role::Post, Role::Sensor, Role::Drone, Role::Truck], vec![Role::Drone; others as usize]];
    let mut mesh = Harness::new(&roles.concat());
    let pass = |mesh: &mut Harness, other| {
        mesh.connect(3, other);
        mesh.run_for(8.0);
        mesh.cut(3, other);
    };
    (5..5 + others).for_each(|other| pass(&mut mesh, other));
    let reading = mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S).unwrap();
    pass(&mut mesh, 2);
    mesh.run_for(40.0);
    // Once it has been copied, the drone cannot tell who else has it.
    pass(&mut mesh, 5);
    mesh.run_for(10.0);
    mesh.connect(1, 4);
    mesh.run_for(5.0);
    mesh.connect(3, 4);
    delay_s(&mut mesh, reading, 90.0).expect("it is late")
}

#[test]
fn a_spare_waits_for_its_source_only_in_a_swarm_and_never_beyond_the_promise() {
    let (on_patrol_s, in_a_swarm_s) = (spares_delay_s(4), spares_delay_s(16));
    assert!(on_patrol_s < 5.0 && (50.0..62.0).contains(&in_a_swarm_s), "{on_patrol_s}, {in_a_swarm_s}");
}

/// Sensor 2 is passed by 16 drones, and then takes a `backlog` of readings alone. Truck 3 meets post 1.
fn source_in_a_swarm(backlog: usize) -> (Harness, Vec<MessageId>) {
    let mut mesh = Harness::unpacked(&[vec![Role::Post, Role::Sensor, Role::Truck], vec![Role::Drone; 16]].concat());
    for drone in 4..20 {
        mesh.connect(2, drone);
        mesh.run_for(8.0);
        mesh.cut(2, drone);
    }
    mesh.connect(1, 3);
    mesh.run_for(20.0);
    let sent = (0..backlog).map(|_| mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S).unwrap()).collect();
    mesh.run_for(60.0);
    (mesh, sent)
}

fn source_as_a_rush_begins(backlog: usize) -> (Harness, Vec<MessageId>) {
    let (mut mesh, sent) = source_in_a_swarm(backlog);
    mesh.connect(2, 3);
    (mesh, sent)
}

#[test]
fn a_rush_on_a_fast_radio_begins_with_eight_quiet_seconds() {
    let (mut mesh, sent) = source_as_a_rush_begins(1);
    let delay_s = delay_s(&mut mesh, sent[0], 60.0).unwrap();
    assert!((8.0..12.0).contains(&delay_s), "{delay_s} s");
}

#[test]
fn a_fresh_reading_passes_its_backlog_in_a_rush_on_a_fast_radio() {
    let (mut mesh, _) = source_as_a_rush_begins(5000);
    mesh.run_for(12.0);
    let fresh = mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S).unwrap();
    delay_s(&mut mesh, fresh, 60.0).unwrap();
    let ahead = mesh.delivered(1).len();
    assert!(ahead < 4000, "{ahead} came first");
}

#[test]
fn in_a_rush_a_source_sends_only_what_the_post_lacks_and_the_newest_first() {
    let (post, sensor, truck, drone, stray) = (1, 2, 3, 4, 5);
    let (mut mesh, carried) = source_in_a_swarm(200);
    let pass = |mesh: &mut Harness, carrier| {
        mesh.connect(sensor, carrier);
        mesh.run_for(15.0);
        mesh.cut(sensor, carrier);
        mesh.run_for(15.0);
    };
    pass(&mut mesh, drone);
    let left: Vec<_> = (0..500).map(|_| mesh.send(sensor, post, Class::Reading, &[7; 300], DAY_S).unwrap()).collect();
    pass(&mut mesh, stray);
    mesh.connect(drone, post);
    assert!(mesh.run_until(60.0, |mesh| mesh.delivered(post).len() == carried.len()));
    mesh.cut(drone, post);
    mesh.run_for(20.0);
    mesh.connect(sensor, truck);
    assert!(mesh.run_until(20.0, |mesh| mesh.delivered(post).len() == carried.len() + left.len()));
    let relayed = mesh.status(truck).counters.pieces_received as usize;
    assert!(relayed < left.len() + carried.len() / 2, "{relayed} went to the truck");
    assert!(left[400..].contains(&mesh.delivered(post)[carried.len()]));
    assert!(mesh.run_until(90.0, |mesh| mesh.holdings(sensor).is_empty()), "the source has had no receipt");
}

/// Drone 3 has sensor 2's reading. In each round it passes 16 other drones, and then spends 40 s beside truck 4, which
/// meets post 1. Returns the round in which the reading arrives.
fn round_of_arrival_through_a_swarm() -> Option<u32> {
    let roles = [vec![Role::Post, Role::Sensor, Role::Drone, Role::Truck], vec![Role::Drone; 16]];
    let mut mesh = Harness::new(&roles.concat());
    let pass = |mesh: &mut Harness, other, seconds| {
        mesh.connect(3, other);
        mesh.run_for(seconds);
        mesh.cut(3, other);
    };
    mesh.connect(1, 4);
    let reading = mesh.send(2, 1, Class::Reading, &[7; 300], DAY_S).unwrap();
    pass(&mut mesh, 2, 8.0);
    (1..=5).find(|_| {
        (5..21).for_each(|other| pass(&mut mesh, other, 8.0));
        mesh.run_for(20.0);
        pass(&mut mesh, 4, 40.0);
        mesh.delivered(1).contains(&reading)
    })
}

#[test]
fn a_carrier_whose_routes_all_end_before_its_turn_stops_waiting_for_one() {
    assert!(round_of_arrival_through_a_swarm().is_some_and(|round| round <= 2));
}

/// An open bug: it cannot tell a route that has just come to the swarm from one that it has flown to.
#[test]
#[should_panic(expected = "a pass was wasted")]
fn such_a_carrier_uses_its_first_pass() {
    assert_eq!(round_of_arrival_through_a_swarm(), Some(1), "a pass was wasted");
}
