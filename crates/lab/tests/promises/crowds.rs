//! A node that hears a crowd meets few of it, and yet everybody is reached.

use std::ops::RangeInclusive;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, Instant, MessageId, NodeId, Role};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options};
use embermesh_workload::{Contact, Radio};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DAY_S: f64 = 86_400.0;
const LOSS: f64 = 0.02;

/// So many of each role, in that order, on a shared channel with a price on each frame.
fn fleet(rate_bps: u64, counts: &[(Role, usize)]) -> Harness {
    let roles: Vec<_> = counts.iter().flat_map(|&(role, count)| vec![role; count]).collect();
    let mut workload = Harness::workload(&roles);
    let ideal = Radio::ideal("field", rate_bps, 10.0, 1200);
    workload.radios[0] = Radio { shared: true, overhead_us: 1000.0, loss_by_length: true, ..ideal };
    Harness::of(workload, Options::default())
}

fn pairs(nodes: RangeInclusive<u32>) -> impl Iterator<Item = (u32, u32)> {
    nodes.clone().flat_map(move |a| (a + 1..=*nodes.end()).map(move |b| (a, b)))
}

fn gather(mesh: &mut Harness, nodes: RangeInclusive<u32>) {
    pairs(nodes).for_each(|(a, b)| mesh.connect_with_loss(a, b, LOSS));
}

fn meetings(mesh: &mut Harness, nodes: RangeInclusive<u32>) -> usize {
    nodes.map(|node| mesh.status(node).neighbours.len()).sum::<usize>() / 2
}

fn reading(mesh: &mut Harness, from: u32, to: u32) -> MessageId {
    mesh.send(from, to, Class::Reading, &[7; 300], DAY_S).unwrap()
}

/// Offers the readings that a sensor has made and not had accepted, as its application would.
fn offer(mesh: &mut Harness, from: u32, unsent: &mut usize) {
    while *unsent > 0 {
        match mesh.send(from, 1, Class::Reading, &[7; 300], DAY_S) {
            Ok(_) => *unsent -= 1,
            Err(refusal) => return assert_eq!(refusal, Refusal::RateLimited),
        }
    }
}

fn all_arrive(mesh: &mut Harness, sent: &[MessageId], most_s: f64) -> bool {
    mesh.run_until(most_s, |mesh| sent.iter().all(|id| mesh.delivered(id.flow.destination.0).contains(id)))
}

/// The share of the next minute for which the busiest radio's channel is in use.
fn channel_share(mesh: &mut Harness) -> f64 {
    let mut rows_after = |seconds| {
        mesh.run_for(seconds);
        let now = Instant::from_micros((mesh.mesh().now_s() * 1e6) as u64);
        mesh.mesh().airspace().take_rows(now)
    };
    rows_after(0.0);
    let rows = rows_after(60.0);
    let used_s = |node| rows.iter().filter(|row| row.node == node).map(|row| row.busy_s + row.overheard_s).sum();
    rows.iter().map(|row| used_s(row.node)).fold(0.0, f64::max) / 60.0
}

#[test]
fn control_takes_under_a_tenth_of_a_channel_whatever_the_crowd() {
    for size in [2, 9, 10, 30, 200] {
        for (posts, others) in [(1, Role::Truck), (1, Role::Sensor), (0, Role::Drone), (0, Role::Sensor)] {
            let mut mesh = fleet(250_000, &[(Role::Post, posts), (others, size - posts)]);
            gather(&mut mesh, 1..=size as u32);
            mesh.run_for(60.0);
            let (share, meetings) = (channel_share(&mut mesh), meetings(&mut mesh, 1..=size as u32));
            println!("{size} with {posts} posts, others {others}: {:.1}%, {meetings} meetings", 100.0 * share);
            assert!(share < 0.1 && (size - 1..=36.max(2 * size)).contains(&meetings));
        }
    }
}

#[test]
fn two_crowds_find_the_one_link_between_them_with_or_without_a_post() {
    for first in [Role::Post, Role::Truck, Role::Sensor] {
        let mut mesh = fleet(250_000, &[(first, 1), (Role::Sensor, 59)]);
        gather(&mut mesh, 1..=30);
        gather(&mut mesh, 31..=60);
        mesh.run_for(100.0);
        mesh.connect_with_loss(20, 50, LOSS);
        mesh.run_for(60.0);
        let sent = [(60, 1), (1, 59), (40, 10)].map(|(from, to)| reading(&mut mesh, from, to));
        assert!(all_arrive(&mut mesh, &sent, 30.0), "{first}");
    }
}

#[test]
fn a_dense_field_with_no_post_stays_joined() {
    for seed in 0..3 {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut mesh = fleet(1_000_000, &[(Role::Truck, 4), (Role::Sensor, 96)]);
        // A strip, in which each hears about twenty.
        let mut places: Vec<f64> = (0..100).map(f64::from).collect();
        (0..100).for_each(|index| places.swap(index, dice.random_range(0..100)));
        let is_near = |&(a, b): &(u32, u32)| (places[a as usize - 1] - places[b as usize - 1]).abs() <= 10.0;
        pairs(1..=100).filter(is_near).for_each(|(a, b)| mesh.connect_with_loss(a, b, LOSS));
        mesh.run_for(60.0);
        assert!(meetings(&mut mesh, 1..=100) < 400, "seed {seed}");
        let sent: Vec<_> = (1..=10).map(|from| reading(&mut mesh, 5 * from, 101 - from)).collect();
        assert!(all_arrive(&mut mesh, &sent, 30.0), "seed {seed}");
    }
}

#[test]
fn a_crowd_keeps_its_meetings_through_a_jam() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Drone, 19), (Role::Sensor, 40)]);
    gather(&mut mesh, 1..=60);
    mesh.run_for(60.0);
    pairs(1..=60).for_each(|(a, b)| mesh.cut(a, b));
    let sent: Vec<_> = (2..=60).map(|node| reading(&mut mesh, node, 1)).collect();
    mesh.run_for(15.0);
    gather(&mut mesh, 1..=60);
    assert!(all_arrive(&mut mesh, &sent, 5.0));
    assert_eq!(mesh.status(1).neighbours.iter().filter(|one| one.met_s_ago > 60.0).count(), 59);
}

#[test]
fn a_crowd_that_loses_its_post_makes_second_copies_and_few_more() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Truck, 30), (Role::Sensor, 29)]);
    gather(&mut mesh, 1..=60);
    mesh.run_for(60.0);
    mesh.act(1, [Action::Kill]);
    let sent: Vec<_> = (2..=60).map(|node| reading(&mut mesh, node, 1)).collect();
    mesh.run_for(30.0);
    assert!((2..=60).all(|node| mesh.status(node).on_one_disk == 0));
    mesh.run_for(210.0);
    let copies: u64 = (2..=60).flat_map(|node| mesh.holdings(node)).map(|holding| holding.held.count()).sum();
    assert!(copies < 4 * 59, "{copies}");
    assert!(channel_share(&mut mesh) < 0.1);

    mesh.act(1, [Action::Start]);
    assert!(all_arrive(&mut mesh, &sent, 20.0));
}

#[test]
fn a_crowd_passes_over_a_post_that_cannot_hear_it() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Sensor, 30)]);
    gather(&mut mesh, 2..=31);
    mesh.connect(1, 31);
    for node in 2..31 {
        let (a, b) = (NodeId(1), NodeId(node));
        let contact = Contact { start_s: 0.0, end_s: f64::INFINITY, a, b, radio: 0, loss: 0.0 };
        mesh.mesh().airspace().add_contact(&contact, true);
    }
    mesh.run_for(60.0);
    let sent: Vec<_> = (2..=31).map(|node| reading(&mut mesh, node, 1)).collect();
    assert!(all_arrive(&mut mesh, &sent, 30.0));
    assert!(channel_share(&mut mesh) < 0.1);
}

#[test]
fn a_meeting_that_neither_end_has_a_use_for_ends_at_both() {
    let mut mesh = fleet(1_000_000, &[(Role::Post, 1), (Role::Sensor, 39)]);
    gather(&mut mesh, 1..=40);
    mesh.run_for(30.0);
    let sent: Vec<_> = (3..=40).map(|to| reading(&mut mesh, 2, to)).collect();
    assert!(all_arrive(&mut mesh, &sent, 10.0));
    assert!(mesh.status(2).neighbours.len() > 30);
    mesh.run_for(240.0);
    let met: Vec<u32> = mesh.status(2).neighbours.iter().map(|one| one.node.0).collect();
    assert!(met.contains(&1) && met.len() <= 24, "{met:?}");
    for node in 3..=40 {
        assert_eq!(mesh.status(node).neighbours.iter().any(|one| one.node.0 == 2), met.contains(&node));
    }
}

/// The channel would hold 104 readings a second with no framing, answers or loss, and the sensors offer 144.
#[test]
fn an_overloaded_crowd_goes_on_delivering_and_then_drains() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Sensor, 48)]);
    gather(&mut mesh, 1..=49);
    mesh.run_for(30.0);
    let mut unsent = [0; 48];
    let mut delivered_after = |seconds: f64, made_each_turn| {
        for turn in 0..(seconds * 144.0) as usize {
            unsent[turn % 48] += made_each_turn;
            offer(&mut mesh, 2 + turn as u32 % 48, &mut unsent[turn % 48]);
            mesh.run_for(1.0 / 144.0);
        }
        mesh.delivered(1).len()
    };
    let (first, second) = (delivered_after(60.0, 1), delivered_after(60.0, 1));
    assert!(second - first > 60 * 50, "{first}, then {second}");
    let (sent, draining_s) = (2 * 60 * 144, (2 * 60 * 144 - second) as f64 / 50.0);
    assert_eq!(delivered_after(draining_s, 0), sent);
}

/// Six sensors offer their backlogs to two drones at once.
#[test]
fn copies_that_yield_to_a_full_channel_go_once_it_has_room() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Sensor, 6), (Role::Drone, 2)]);
    gather(&mut mesh, 2..=7);
    mesh.run_for(30.0);
    let sent: Vec<_> =
        (0..50).flat_map(|_| 2..=7).collect::<Vec<_>>().into_iter().map(|from| reading(&mut mesh, from, 1)).collect();
    mesh.run_for(60.0);
    (2..=7).for_each(|sensor| [8, 9].into_iter().for_each(|drone| mesh.connect_with_loss(sensor, drone, LOSS)));
    let is_slowed = |mesh: &mut Harness| (2..=7).any(|sensor| mesh.status(sensor).radios[0].pace < 0.1);
    assert!(mesh.run_until(30.0, is_slowed), "no radio was congested, so this tests nothing");
    let is_on_both = |mesh: &mut Harness| {
        [8, 9].map(|drone| mesh.holdings(drone).iter().map(|one| one.held.count()).sum::<u64>())
            == [sent.len() as u64; 2]
    };
    assert!(mesh.run_until(120.0, is_on_both));
}

/// Each sensor hears the eight around it, so its frames silence much of the grid. The sensors offer 96 readings a
/// second, which is over twice what can reach the post.
#[test]
fn an_overloaded_grid_goes_on_delivering_and_lets_tasks_through() {
    let mut mesh = fleet(250_000, &[(Role::Post, 1), (Role::Sensor, 48)]);
    let place = |node: u32| [(node + 23) % 49 / 7, (node + 23) % 7];
    let are_adjacent = |&(a, b): &(u32, u32)| place(a).into_iter().zip(place(b)).all(|(a, b)| a.abs_diff(b) <= 1);
    pairs(1..=49).filter(are_adjacent).for_each(|(a, b)| mesh.connect_with_loss(a, b, LOSS));
    mesh.run_for(30.0);
    let (mut delivered, mut unsent) = (Vec::new(), [0; 48]);
    for minute in 0..3 {
        let task = mesh.send(1, 25 + minute, Class::Task, &[7; 120], DAY_S).unwrap();
        for turn in 0..60 * 96 {
            unsent[turn % 48] += 1;
            offer(&mut mesh, 2 + turn as u32 % 48, &mut unsent[turn % 48]);
            mesh.run_for(1.0 / 96.0);
            assert!(turn != 10 * 96 || mesh.delivered(25 + minute) == [task], "a task is late in minute {minute}");
        }
        delivered.push(mesh.delivered(1).len());
    }
    assert!(delivered[2] - delivered[1] > 60 * 24, "{delivered:?}");
}

#[test]
fn a_post_that_comes_late_to_a_slow_crowd_has_its_backlog_within_the_promise() {
    (0..16).for_each(|seed| assert_eq!(bring_a_post_late_to_a_slow_crowd(seed), 0, "messages were late, seed {seed}"));
}

/// Returns how many messages were late.
fn bring_a_post_late_to_a_slow_crowd(seed: u64) -> usize {
    let roles = [vec![Role::Post], vec![Role::Truck; 40], vec![Role::Sensor; 20]].concat();
    let mut workload = Harness::workload(&roles);
    workload.seed = seed;
    workload.radios[0] = Radio::ideal("field", 50_000, 20.0, 240);
    let mut mesh = Harness::of(workload, Options::default());
    gather(&mut mesh, 2..=61);
    let mut sent = Vec::new();
    for turn in 0..660 {
        if turn == 480 {
            (2..=61).for_each(|node| mesh.connect_with_loss(1, node, LOSS));
        }
        let node = 2 + turn % 60;
        let id = reading(&mut mesh, node, 1);
        // The path has existed for 60 s by turn 600.
        sent.extend((turn < 600).then_some(id));
        if turn % 6 == 0 {
            sent.extend(mesh.send(1, 2 + turn / 6 % 30, Class::Task, &[7; 120], DAY_S));
        }
        mesh.run_for(0.5);
    }
    assert_eq!(sent.len(), 710);
    sent.iter().filter(|id| !mesh.delivered(id.flow.destination.0).contains(id)).count()
}

#[test]
#[should_panic(expected = "a receipt is late")]
fn a_slow_post_that_is_busy_with_a_crowd_sends_a_receipt_within_thirty_seconds() {
    let mut mesh = fleet(50_000, &[(Role::Post, 1), (Role::Sensor, 60)]);
    gather(&mut mesh, 2..=61);
    let sent: Vec<_> = (0..1200).map(|turn| reading(&mut mesh, 2 + turn % 60, 1)).collect();
    mesh.run_for(60.0);
    (2..=61).for_each(|node| mesh.connect_with_loss(1, node, LOSS));
    mesh.run_for(60.0);
    let mut delivered = Vec::new();
    while delivered.len() < sent.len() {
        assert!(mesh.mesh().now_s() < 900.0);
        delivered = mesh.delivered(1);
        mesh.run_for(30.0);
        assert_eq!(delivered.iter().filter(|&&id| mesh.outcomes(id).is_empty()).count(), 0, "a receipt is late");
    }
}
