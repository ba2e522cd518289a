//! Where copies go while there is no path.

use embermesh_bundle::{Class, MessageId, Role};
use embermesh_lab::faults::Action::{Kill, Start};
use embermesh_lab::sim::{Harness, Options};
use embermesh_node::{Policy, Tuning};

const DAY_S: f64 = 86_400.0;
const POST: u32 = 1;
/// Calls at the post often.
const COURIER: u32 = 2;
/// Has heard of the post only once, long ago.
const STRAY: u32 = 3;
const SENSORS: [u32; 6] = [4, 5, 6, 7, 8, 9];
/// Sensors that were in reach of the post until lately.
const BYSTANDERS: [u32; 8] = [10, 11, 12, 13, 14, 15, 16, 17];

fn meet(mesh: &mut Harness, a: u32, b: u32, for_s: f64) {
    mesh.connect(a, b);
    mesh.run_for(for_s);
    mesh.cut(a, b);
    mesh.run_for(15.0);
}

fn holds(mesh: &Harness, node: u32, id: MessageId) -> bool {
    mesh.holdings(node).iter().any(|holding| holding.flow == id.flow && holding.held.contains(id.seq))
}

fn reading(mesh: &mut Harness, from: u32) -> MessageId {
    mesh.send(from, POST, Class::Reading, &[7; 300], DAY_S).unwrap()
}

/// The courier has called at the post and at the first sensor five times. The next two sensors are an island.
fn after_some_rounds(policy: Policy) -> Harness {
    let roles =
        [[Role::Post, Role::Drone, Role::Drone].as_slice(), &[Role::Sensor; SENSORS.len() + BYSTANDERS.len()]].concat();
    let options = Options { tuning: Tuning { policy, ..Tuning::default() }, ..Options::default() };
    let mut mesh = Harness::of(Harness::workload(&roles), options);
    mesh.connect(SENSORS[1], SENSORS[2]);
    BYSTANDERS.into_iter().for_each(|sensor| mesh.connect(POST, sensor));
    mesh.run_for(20.0);
    meet(&mut mesh, POST, STRAY, 5.0);
    for _ in 0..5 {
        meet(&mut mesh, POST, COURIER, 30.0);
        meet(&mut mesh, SENSORS[0], COURIER, 10.0);
        mesh.run_for(60.0);
    }
    BYSTANDERS.into_iter().for_each(|sensor| mesh.cut(POST, sensor));
    mesh.run_for(15.0);
    mesh
}

/// Lets the two drones reach each other through two sensors, and no other way.
fn bridge(mesh: &mut Harness) {
    mesh.connect(STRAY, SENSORS[1]);
    mesh.connect(SENSORS[2], COURIER);
    mesh.run_for(20.0);
}

#[test]
fn a_reading_crosses_sensors_to_a_better_placed_carrier_and_not_back() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let uphill = reading(&mut mesh, COURIER);
    // Its first copies would go to a worse place too.
    BYSTANDERS.into_iter().for_each(|sensor| meet(&mut mesh, COURIER, sensor, 4.0));
    let downhill = reading(&mut mesh, STRAY);
    bridge(&mut mesh);
    assert!(holds(&mesh, COURIER, downhill));
    assert!(!holds(&mesh, STRAY, uphill));
}

/// A restart forgets what was left of a reading's share of the copies.
#[test]
fn a_reading_goes_downhill_after_its_holders_have_restarted() {
    for restarted in [STRAY, SENSORS[3]] {
        let mut mesh = after_some_rounds(Policy::Ember);
        let id = reading(&mut mesh, SENSORS[3]);
        mesh.act(restarted, [Kill, Start]);
        meet(&mut mesh, SENSORS[3], STRAY, 30.0);
        mesh.act(restarted, [Kill, Start]);
        assert!(holds(&mesh, STRAY, id));
        meet(&mut mesh, POST, COURIER, 30.0);
        meet(&mut mesh, STRAY, COURIER, 30.0);
        meet(&mut mesh, POST, COURIER, 30.0);
        assert!(mesh.delivered(POST).contains(&id), "node {restarted} has restarted");
    }
}

#[test]
fn the_notice_of_a_file_finds_a_source_that_never_comes_near_its_post() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let id = mesh.send(STRAY, POST, Class::Bulk, &[7; 20_000], DAY_S).unwrap();
    meet(&mut mesh, STRAY, COURIER, 10.0);
    meet(&mut mesh, COURIER, POST, 10.0);
    assert_eq!(mesh.delivered(POST), [id]);
    mesh.run_for(3000.0);
    assert!(holds(&mesh, STRAY, id));
    bridge(&mut mesh);
    assert!(!holds(&mesh, STRAY, id));
}

#[test]
fn a_carrier_remembers_a_notice_for_a_week() {
    for (later_s, remembers) in [(6000.0, true), (8000.0, true), (600_000.0, true), (610_000.0, false)] {
        let mut mesh = after_some_rounds(Policy::Ember);
        let id = mesh.send(SENSORS[0], POST, Class::Reading, &[7; 200], 30.0 * 86_400.0).unwrap();
        meet(&mut mesh, SENSORS[0], COURIER, 4.0);
        meet(&mut mesh, COURIER, POST, 4.0);
        mesh.run_for(later_s);
        meet(&mut mesh, SENSORS[0], COURIER, 10.0);
        assert_eq!(holds(&mesh, SENSORS[0], id), !remembers, "after {later_s} s");
    }
}

#[test]
fn the_lean_policy_copies_only_between_carriers_that_hear_each_other() {
    let mut mesh = after_some_rounds(Policy::EmberLean);
    let id = reading(&mut mesh, STRAY);
    bridge(&mut mesh);
    assert!(!holds(&mesh, COURIER, id));
    meet(&mut mesh, STRAY, COURIER, 5.0);
    assert!(holds(&mesh, COURIER, id));
}

/// The pass is too short for a mirror, so only a routing copy can be left.
#[test]
fn a_copy_left_on_a_sensor_is_collected_by_a_carrier_that_passes_later() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let id = reading(&mut mesh, STRAY);
    meet(&mut mesh, STRAY, SENSORS[0], 4.0);
    assert!(holds(&mesh, SENSORS[0], id));
    meet(&mut mesh, SENSORS[0], COURIER, 4.0);
    meet(&mut mesh, COURIER, POST, 4.0);
    assert_eq!(mesh.delivered(POST), [id]);
}

#[test]
fn a_copy_left_on_an_island_is_collected_by_a_carrier_that_touches_it_elsewhere() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let id = reading(&mut mesh, STRAY);
    meet(&mut mesh, STRAY, SENSORS[1], 4.0);
    assert!(holds(&mesh, SENSORS[1], id) && !holds(&mesh, SENSORS[2], id));
    meet(&mut mesh, SENSORS[2], COURIER, 4.0);
    assert!(holds(&mesh, COURIER, id) && !holds(&mesh, SENSORS[2], id));
}

/// How many of ten lone sensors get a reading from a drone that passes them. None has heard of the post.
fn copies_left_blindly(rate_bps: u64) -> usize {
    let (drone, source, sensors) = (2, 3, 4..14);
    let mut workload = Harness::workload(&[[Role::Post, Role::Drone].as_slice(), &[Role::Sensor; 11]].concat());
    workload.radios[0].rate_bps = rate_bps;
    let mut mesh = Harness::of(workload, Options::default());
    mesh.run_for(20.0);
    let id = reading(&mut mesh, source);
    meet(&mut mesh, source, drone, 4.0);
    assert!(holds(&mesh, drone, id));
    sensors.clone().for_each(|sensor| meet(&mut mesh, drone, sensor, 4.0));
    // Its source had no time for a mirror, so the drone makes one.
    let (mirrors, copies): (Vec<_>, Vec<_>) =
        sensors.flat_map(|sensor| mesh.holdings(sensor)).partition(|holding| holding.owed.contains(id.seq));
    assert_eq!(mirrors.len(), 1);
    copies.len()
}

#[test]
fn only_the_first_copies_of_a_reading_go_to_any_place_and_only_over_a_fast_radio() {
    assert_eq!([1_000_000, 50_000].map(copies_left_blindly), [4, 0]);
}

/// The source's nearest carrier takes custody. The other is two sensors away.
#[test]
fn a_carrier_across_the_island_is_given_a_copy_only_if_it_roams() {
    let (nearest, other, source) = (2, 3, 4);
    for (comes_after_s, is_given) in [(0.0, false), (40.0, true)] {
        let mut mesh =
            Harness::unpacked(&[[Role::Post, Role::Drone, Role::Drone].as_slice(), &[Role::Sensor; 3]].concat());
        [(nearest, source), (source, 5), (5, 6)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        let id = reading(&mut mesh, source);
        mesh.run_for(comes_after_s);
        mesh.connect(6, other);
        mesh.run_for(100.0);
        assert_eq!((holds(&mesh, nearest, id), holds(&mesh, other, id)), (true, is_given));
    }
}

#[test]
fn a_task_crosses_twenty_sensors_to_another_carrier() {
    let (device, chain) = (4, 5..25);
    let mut mesh =
        Harness::unpacked(&[[Role::Post, Role::Drone, Role::Drone].as_slice(), &[Role::Sensor; 21]].concat());
    chain.clone().skip(1).for_each(|sensor| mesh.connect(sensor - 1, sensor));
    mesh.run_for(20.0);
    let id = mesh.send(POST, device, Class::Task, b"go", DAY_S).unwrap();
    meet(&mut mesh, POST, COURIER, 5.0);
    mesh.connect(COURIER, chain.start);
    mesh.connect(STRAY, chain.end - 1);
    mesh.run_for(15.0);
    assert!(holds(&mesh, STRAY, id));
}

/// Two drones stand at one end of a chain, so the sensors there pass on no route to the third, at the other end.
#[test]
fn a_task_reaches_carriers_that_have_no_route_to_its_holder() {
    let (holder, pair, device, chain) = (2, [3, 4], 5, 6..11);
    let roles = [[Role::Post].as_slice(), &[Role::Drone; 3], &[Role::Sensor; 6]].concat();
    // The lean policy has no depots, which would be another way.
    let options = Options { tuning: Tuning { policy: Policy::EmberLean, ..Tuning::default() }, ..Options::default() };
    let mut mesh = Harness::of(Harness::workload(&roles), options);
    chain.clone().skip(1).for_each(|sensor| mesh.connect(sensor - 1, sensor));
    mesh.run_for(20.0);
    let id = mesh.send(POST, device, Class::Task, b"go", DAY_S).unwrap();
    meet(&mut mesh, POST, holder, 5.0);
    pair.into_iter().for_each(|drone| mesh.connect(drone, chain.end - 1));
    mesh.run_for(5.0);
    mesh.connect(holder, chain.start);
    mesh.run_for(15.0);
    assert!(pair.into_iter().all(|drone| holds(&mesh, drone, id)));
}

#[test]
fn an_island_is_left_one_copy() {
    let mut mesh = after_some_rounds(Policy::Ember);
    mesh.connect(SENSORS[0], SENSORS[1]);
    meet(&mut mesh, POST, COURIER, 30.0);
    [0, 1].into_iter().for_each(|index| meet(&mut mesh, SENSORS[index], COURIER, 5.0));
    mesh.run_for(100.0);
    let id = reading(&mut mesh, STRAY);
    mesh.connect(STRAY, SENSORS[0]);
    mesh.connect(STRAY, SENSORS[1]);
    mesh.run_for(8.0);
    assert_eq!(SENSORS.iter().filter(|&&sensor| holds(&mesh, sensor, id)).count(), 1);
}

/// The courier never holds these readings, so it has no notice of them to pass on.
#[test]
fn a_bulletin_clears_spares_of_what_another_carrier_delivered() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let (depot, sources) = (SENSORS[0], &SENSORS[1..]);
    let ids: Vec<_> = sources.iter().map(|&source| reading(&mut mesh, source)).collect();
    sources.iter().for_each(|&source| mesh.connect(source, STRAY));
    mesh.run_for(5.0);
    sources.iter().for_each(|&source| mesh.cut(source, STRAY));
    meet(&mut mesh, STRAY, depot, 4.0);
    assert!(ids.iter().all(|&id| holds(&mesh, depot, id)));

    meet(&mut mesh, STRAY, POST, 10.0);
    mesh.run_for(100.0);
    meet(&mut mesh, COURIER, POST, 10.0);
    meet(&mut mesh, COURIER, depot, 5.0);
    assert!(ids.iter().all(|&id| !holds(&mesh, depot, id) && !holds(&mesh, COURIER, id)));
    assert!(ids.iter().zip(sources).all(|(&id, &source)| holds(&mesh, source, id)), "a bulletin releases no promise");
}

/// Both drones hold a backlog of 40, and their ways to the post meet only at the last sensor. Returns how many
/// pieces the two sensors before that take in once the post appears, and how many it does.
fn sends_when_a_path_appears(policy: Policy) -> [u64; 2] {
    let mut mesh = after_some_rounds(policy);
    let ids: Vec<_> = (0..40).map(|_| reading(&mut mesh, STRAY)).collect();
    meet(&mut mesh, STRAY, COURIER, 40.0);
    assert!(ids.iter().all(|&id| holds(&mesh, COURIER, id)));
    let [.., left, right, last] = SENSORS;
    [(STRAY, left), (COURIER, right), (left, last), (right, last)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(30.0);

    let received = |mesh: &mut Harness| [left, right, last].map(|sensor| mesh.status(sensor).counters.pieces_received);
    let before = received(&mut mesh);
    mesh.connect(last, POST);
    mesh.run_for(20.0);
    assert_eq!(mesh.delivered(POST).len(), ids.len());
    let after = received(&mut mesh);
    [after[0] + after[1] - before[0] - before[1], after[2] - before[2]]
}

#[test]
fn only_one_holder_sends_a_backlog_when_a_path_appears() {
    assert_eq!(sends_when_a_path_appears(Policy::EmberLean), [40, 40]);
    // Here the drones have left copies on those two sensors, so there are four holders.
    assert_eq!(sends_when_a_path_appears(Policy::Ember), [0, 40]);
}

#[test]
fn a_roaming_carrier_keeps_a_file_off_a_long_route_until_that_has_lasted() {
    let mut mesh = after_some_rounds(Policy::Ember);
    let chain = [&[COURIER], &SENSORS[..], &[POST]].concat();
    chain[1..].windows(2).for_each(|pair| mesh.connect(pair[0], pair[1]));
    mesh.run_for(20.0);
    let file = mesh.send(COURIER, POST, Class::Bulk, &vec![7; 2_000_000], DAY_S).unwrap();
    mesh.connect(COURIER, SENSORS[0]);
    mesh.run_for(45.0);
    assert!(!holds(&mesh, SENSORS[1], file));
    assert!(mesh.run_until(90.0, |mesh| mesh.delivered(POST).contains(&file)));
}

/// A task for the last sensor, which the stray has left on the island by way of the island's second sensor.
fn task_left_on_the_island(policy: Policy) -> (Harness, MessageId) {
    let mut mesh = after_some_rounds(policy);
    let id = mesh.send(POST, SENSORS[5], Class::Task, b"raise the rate", DAY_S).unwrap();
    meet(&mut mesh, POST, STRAY, 5.0);
    meet(&mut mesh, STRAY, SENSORS[2], 4.0);
    (mesh, id)
}

#[test]
fn a_task_crosses_an_island_between_carriers_that_are_never_there_together() {
    let (mut mesh, id) = task_left_on_the_island(Policy::Ember);
    assert!(holds(&mesh, SENSORS[1], id) && !holds(&mesh, SENSORS[2], id));
    meet(&mut mesh, COURIER, SENSORS[2], 4.0);
    meet(&mut mesh, COURIER, SENSORS[5], 4.0);
    assert_eq!(mesh.delivered(SENSORS[5]), [id]);
}

#[test]
fn the_lean_policy_leaves_no_task_on_an_island() {
    let (mesh, id) = task_left_on_the_island(Policy::EmberLean);
    assert!(holds(&mesh, STRAY, id) && !holds(&mesh, SENSORS[1], id));
}

#[test]
fn a_depot_drops_a_task_that_a_passing_carrier_knows_to_be_delivered() {
    let (mut mesh, id) = task_left_on_the_island(Policy::Ember);
    meet(&mut mesh, STRAY, SENSORS[5], 10.0);
    mesh.run_for(100.0);
    assert!(holds(&mesh, SENSORS[1], id));
    meet(&mut mesh, STRAY, SENSORS[2], 4.0);
    assert!(!holds(&mesh, SENSORS[1], id));
}

#[test]
fn a_task_that_finds_no_device_for_hours_is_left_to_the_hubs() {
    let (mut mesh, id) = task_left_on_the_island(Policy::Ember);
    mesh.run_for(7300.0);
    meet(&mut mesh, STRAY, SENSORS[2], 4.0);
    assert!(holds(&mesh, STRAY, id) && !holds(&mesh, SENSORS[1], id));
}

#[test]
fn a_depot_keeps_no_more_for_the_fleet_being_larger() {
    let (carrier, depot, devices) = (2, 3, 4..404);
    let mut mesh = Harness::unpacked(&[[Role::Post, Role::Drone].as_slice(), &[Role::Sensor; 401]].concat());
    for device in devices.clone() {
        mesh.send(POST, device, Class::Task, b"raise the rate", DAY_S).unwrap();
    }
    meet(&mut mesh, POST, carrier, 30.0);
    meet(&mut mesh, carrier, depot, 30.0);
    assert_eq!([carrier, depot].map(|node| mesh.holdings(node).len()), [devices.len(), 256]);
}

#[test]
fn a_task_goes_to_a_depot_once_and_does_not_come_back() {
    let mut mesh = after_some_rounds(Policy::Ember);
    [(POST, STRAY), (POST, COURIER), (STRAY, SENSORS[1]), (COURIER, SENSORS[1])]
        .into_iter()
        .for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(10.0);
    let id = mesh.send(POST, SENSORS[5], Class::Task, b"raise the rate", DAY_S).unwrap();
    mesh.run_for(8.0);
    let nodes = [POST, STRAY, COURIER, SENSORS[1]];
    assert!(nodes.iter().all(|&node| holds(&mesh, node, id)));
    assert_eq!(nodes.map(|node| mesh.status(node).counters.pieces_sent).iter().sum::<u64>(), 3);
}

/// Each drone that passes halves the reading's share, and only the last goes on to the post.
#[test]
fn a_reading_that_has_used_all_its_copies_still_leaves_its_island() {
    let (sensor, drones) = (2, 3..23);
    let mut mesh = Harness::unpacked(&[[Role::Post, Role::Sensor].as_slice(), &[Role::Drone; 20]].concat());
    let id = reading(&mut mesh, sensor);
    drones.clone().for_each(|drone| meet(&mut mesh, sensor, drone, 4.0));
    meet(&mut mesh, drones.end - 1, POST, 4.0);
    assert_eq!(mesh.delivered(POST), [id]);
}

/// A claim takes 7 s to come back, which is longer than the giver first waits for one.
#[test]
fn a_late_claim_is_not_taken_for_the_answer_to_a_later_manifest() {
    let mut workload =
        Harness::workload(&[[Role::Post, Role::Drone, Role::Drone].as_slice(), &[Role::Sensor; 4]].concat());
    workload.radios[0].delay_ms = 700.0;
    let mut mesh = Harness::of(workload, Options::default());
    (4..7).for_each(|sensor| mesh.connect(sensor, sensor + 1));
    mesh.run_for(1000.0);
    meet(&mut mesh, POST, COURIER, 30.0);
    mesh.connect(STRAY, 4);
    mesh.connect(7, COURIER);
    let mut readings = Vec::new();
    for _ in 0..40 {
        readings.push(reading(&mut mesh, STRAY));
        mesh.run_for(1.0);
    }
    mesh.run_for(60.0);
    assert_eq!(readings.iter().filter(|&&id| !holds(&mesh, COURIER, id)).map(|id| id.seq).collect::<Vec<_>>(), [0; 0]);
    assert!(!holds(&mesh, 6, readings[39]), "they did not go by manifest, so this tests nothing");
}
