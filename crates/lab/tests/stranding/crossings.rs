//! Ways that no holder can see from where it is: across a large island, and between carriers that never meet.

use embermesh_bundle::Role;

use crate::*;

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
    let mut mesh = Harness::new(&[vec![Role::Post], vec![Role::Sensor; 42], vec![Role::Truck]].concat());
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

const BEYOND_THE_CARRIERS: u32 = 8;

/// Drones 2 and 3 call at the two ends of one island, and each also meets a drone that goes nowhere else.
fn between_carriers(talks: bool, messages: &[(u32, u32, Class)]) -> Vec<String> {
    let mut mesh = Harness::new(&[vec![Role::Post], vec![Role::Drone; 4], vec![Role::Sensor; 3]].concat());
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
