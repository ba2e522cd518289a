//! Ways that no holder can see from where it is: across a large island, and between carriers that never meet.

use embermesh_bundle::Role;

use super::*;

/// Plays `turns` for two hours, in which `talker` sends a reading every round, and returns what is outstanding.
fn left_after(mut mesh: Harness, turns: &[Links], talker: Option<u32>, messages: &[(u32, u32, Class)]) -> Vec<String> {
    mesh.run_for(20.0);
    let ids: Vec<_> = messages.iter().map(|&(from, to, class)| send(&mut mesh, from, to, class)).collect();
    after_rounds(&mut mesh, &ids, 96 / turns.len() as u32, |mesh| {
        talker.into_iter().for_each(|device| _ = send(mesh, device, POST, Class::Reading));
        turns.iter().for_each(|links| contact(mesh, links, 15.0, 60.0));
    })
}

fn inward(device: u32) -> [(u32, u32, Class); 3] {
    [Class::Alert, Class::Reading, Class::Bulk].map(|class| (device, POST, class))
}

fn outward(device: u32) -> [(u32, u32, Class); 3] {
    [Class::Task, Class::Reading, Class::Bulk].map(|class| (POST, device, class))
}

const BEYOND_THE_ISLAND: u32 = 43;

/// At each end of 39 sensors are two links that are never both up. A truck may be parked by the middle one.
fn across_a_large_island(has_truck: bool, talks: bool, messages: &[(u32, u32, Class)]) -> Vec<String> {
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 42], vec![Role::Truck]].concat());
    connect(&mut mesh, &line(3..=41));
    if has_truck {
        mesh.connect(20, 44);
    }
    let turns = [vec![(POST, 2), (41, 42)], vec![(2, 3), (42, BEYOND_THE_ISLAND)]];
    left_after(mesh, &turns, talks.then_some(BEYOND_THE_ISLAND), messages)
}

#[test]
fn messages_reach_the_post_across_a_large_island_with_a_parked_truck() {
    assert_eq!(across_a_large_island(true, false, &inward(BEYOND_THE_ISLAND)), NOTHING);
}

#[test]
fn messages_cross_a_large_island_to_a_device_that_sends_readings() {
    for has_truck in [false, true] {
        assert_eq!(across_a_large_island(has_truck, true, &outward(BEYOND_THE_ISLAND)), NOTHING);
    }
}

#[test]
fn messages_cross_a_large_island_to_a_device_that_sends_nothing() {
    for has_truck in [false, true] {
        assert_eq!(across_a_large_island(has_truck, false, &outward(BEYOND_THE_ISLAND)), NOTHING);
    }
}

/// The sender is on a second large island. The post, sensor 2 and their links to the first come and go as above.
fn from_another_large_island(post_is_on_it: bool, talks: bool) -> Vec<String> {
    const SENDER: u32 = 84;
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 83]].concat());
    connect(&mut mesh, &line(3..=41));
    connect(&mut mesh, &line(45..=SENDER));
    let mut turns = [vec![(POST, 2), (41, 42)], vec![(2, 3), (42, BEYOND_THE_ISLAND), (44, 45)]];
    match post_is_on_it {
        true => mesh.connect(POST, 45),
        false => turns[0].push((POST, 44)),
    }
    let messages = [Class::Reading, Class::Bulk].map(|class| (SENDER, BEYOND_THE_ISLAND, class));
    left_after(mesh, &turns, talks.then_some(BEYOND_THE_ISLAND), &messages)
}

#[test]
fn a_sender_that_no_track_reaches_goes_by_way_of_a_post_in_reach() {
    for talks in [true, false] {
        assert_eq!(from_another_large_island(true, talks), NOTHING, "talks: {talks}");
    }
}

#[test]
fn a_sender_that_no_track_reaches_goes_by_way_of_a_post_that_it_only_has_news_of() {
    for talks in [true, false] {
        assert_eq!(from_another_large_island(false, talks), NOTHING, "talks: {talks}");
    }
}

/// The device's readings lay tracks to the first post alone.
#[test]
fn a_post_that_a_device_does_not_report_to_reaches_it_by_way_of_one_that_it_does() {
    const OTHER_POST: u32 = 84;
    for is_always_joined in [true, false] {
        let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 82], vec![Role::Post]].concat());
        connect(&mut mesh, &line(3..=41));
        connect(&mut mesh, &line(45..=OTHER_POST));
        let mut turns = [vec![(POST, 2), (41, 42)], vec![(2, 3), (42, BEYOND_THE_ISLAND), (44, 45)]];
        match is_always_joined {
            true => mesh.connect(POST, 45),
            false => turns[0].push((POST, 44)),
        }
        let messages = outward(BEYOND_THE_ISLAND).map(|(_, device, class)| (OTHER_POST, device, class));
        assert_eq!(left_after(mesh, &turns, Some(BEYOND_THE_ISLAND), &messages), NOTHING, "{is_always_joined}");
    }
}

/// A third post, which has no tracks either, is nearer to the sender than the first.
#[test]
#[should_panic(expected = "it tries only the nearest post")]
fn it_does_so_although_another_post_is_nearer() {
    const SENDER: u32 = 84;
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 82], vec![Role::Post; 2]].concat());
    connect(&mut mesh, &line(3..=41));
    connect(&mut mesh, &line([POST].into_iter().chain(45..=SENDER).chain([44, 85])));
    let turns = [vec![(POST, 2), (41, 42)], vec![(2, 3), (42, BEYOND_THE_ISLAND)]];
    let left = left_after(mesh, &turns, Some(BEYOND_THE_ISLAND), &[(SENDER, BEYOND_THE_ISLAND, Class::Task)]);
    assert_eq!(left, NOTHING, "it tries only the nearest post");
}

#[test]
fn what_is_for_a_burnt_device_takes_one_path_among_many_posts() {
    const SIDE: u32 = 10;
    let sensor = |row: u32, column: u32| 5 + SIDE * row + column;
    let mut mesh = Harness::unpacked(&[vec![Role::Post; 4], vec![Role::Sensor; 101]].concat());
    for at in 0..SIDE {
        connect(&mut mesh, &line((0..SIDE).map(|column| sensor(at, column))));
        connect(&mut mesh, &line((0..SIDE).map(|row| sensor(row, at))));
    }
    connect(&mut mesh, &[(1, sensor(0, 0)), (2, sensor(0, 9)), (3, sensor(9, 0)), (4, sensor(9, 9))]);
    mesh.run_for(20.0);
    send(&mut mesh, sensor(4, 4), sensor(SIDE, 0), Class::Bulk);
    mesh.run_for(3600.0);
    let holders: Vec<_> = (1..sensor(SIDE, 0)).filter(|&node| !mesh.holdings(node).is_empty()).collect();
    // Ten on the way to the nearest post, and a mirror.
    assert!(holders.contains(&POST) && holders.len() <= 11, "{holders:?}");
}

const BEYOND_THE_CARRIERS: u32 = 8;

/// Drones 2 and 3 call at the two ends of one island, and each also meets a drone that goes nowhere else.
fn between_carriers(talks: bool, messages: &[(u32, u32, Class)]) -> Vec<String> {
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Drone; 4], vec![Role::Sensor; 3]].concat());
    mesh.connect(6, 7);
    let turns = [vec![(2, POST), (3, 7)], vec![(2, 4), (3, 5)], vec![(2, 6), (3, BEYOND_THE_CARRIERS)]];
    left_after(mesh, &turns, talks.then_some(BEYOND_THE_CARRIERS), messages)
}

#[test]
fn messages_reach_the_post_between_carriers_that_each_meet_others() {
    assert_eq!(between_carriers(false, &inward(BEYOND_THE_CARRIERS)), NOTHING);
}

#[test]
fn messages_pass_between_such_carriers_to_a_device_that_sends_readings() {
    assert_eq!(between_carriers(true, &outward(BEYOND_THE_CARRIERS)), NOTHING);
}

#[test]
fn messages_pass_between_such_carriers_to_a_device_that_sends_nothing() {
    assert_eq!(between_carriers(false, &outward(BEYOND_THE_CARRIERS)), NOTHING, "stranded");
}

/// Copies have gone to a post in search of a track, and the device then turns up somewhere else.
#[test]
fn what_went_to_a_post_for_want_of_a_track_is_delivered_once_and_cleared_away() {
    const DEVICE: u32 = 43;
    for (turns_up_at, sender_burns) in [(20, false), (41, false), (2, false), (20, true), (41, true)] {
        let mut mesh = Harness::unpacked(&[vec![Role::Post; 2], vec![Role::Sensor; 41]].concat());
        connect(&mut mesh, &line([POST].into_iter().chain(3..=42).chain([2])));
        mesh.run_for(20.0);
        let mut ids = vec![send(&mut mesh, 20, DEVICE, Class::Reading), send(&mut mesh, 20, DEVICE, Class::Bulk)];
        ids.extend([POST, 2].map(|post| send(&mut mesh, post, DEVICE, Class::Task)));
        mesh.run_for(3600.0);
        let sent = |mesh: &mut Harness| (1..DEVICE).map(|node| mesh.status(node).counters.pieces_received).sum::<u64>();
        let before = sent(&mut mesh);
        mesh.run_for(3600.0);
        assert_eq!(sent(&mut mesh), before, "copies go round");
        if sender_burns {
            cut(&mut mesh, &[(19, 20), (20, 21)]);
            mesh.connect(19, 21);
        }
        mesh.connect(if sender_burns && turns_up_at == 20 { 19 } else { turns_up_at }, DEVICE);
        mesh.run_for(3600.0);
        let mut delivered = mesh.delivered(DEVICE);
        [&mut delivered, &mut ids].into_iter().for_each(|all| all.sort());
        assert_eq!(delivered, ids, "at {turns_up_at}");
        let holds = |node: &u32| mesh.holdings(*node).iter().any(|one| one.flow.destination.0 == DEVICE);
        assert!((1..DEVICE).filter(holds).all(|node| sender_burns && node == 20), "at {turns_up_at}");
    }
}
