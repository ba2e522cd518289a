//! Fixed nodes whose links are jammed by turns.

use embermesh_bundle::Role;
use embermesh_lab::explore::Case;
use embermesh_lab::faults::Action::{Kill, Start};
use embermesh_node::Tuning;

use super::*;

fn outstanding_on_a_chain(sensors: u32, rounds: u32, messages: &[(u32, u32, Class)]) -> Vec<String> {
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; sensors as usize]].concat());
    let links = line(POST..=sensors + 1);
    contact(&mut mesh, &links, 20.0, 10.0);
    let ids: Vec<_> = messages.iter().map(|&(from, to, class)| send(&mut mesh, from, to, class)).collect();
    let (even, odd): (Links, Links) = links.into_iter().partition(|(a, _)| a % 2 == 0);
    after_rounds(&mut mesh, &ids, rounds, |mesh| [&even, &odd].iter().for_each(|up| contact(mesh, up, 15.0, 10.0)))
}

#[test]
fn messages_reach_the_post_over_a_chain_that_is_never_whole() {
    let messages = [Class::Alert, Class::Reading, Class::Bulk].map(|class| (4, POST, class));
    assert_eq!(outstanding_on_a_chain(3, 6, &messages), NOTHING);
}

#[test]
fn messages_reach_a_device_over_a_chain_that_is_never_whole() {
    let messages = [Class::Task, Class::Reading, Class::Bulk].map(|class| (POST, 7, class));
    assert_eq!(outstanding_on_a_chain(6, 12, &messages), NOTHING);
}

#[test]
fn messages_lie_still_on_a_cut_chain_whose_sensors_have_restarted() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor]);
    connect(&mut mesh, &line(POST..=3));
    mesh.run_for(20.0);
    mesh.cut(POST, 2);
    mesh.run_for(20.0);
    for sensor in [2, 3] {
        mesh.act(sensor, [Kill, Start]);
        mesh.run_for(10.0);
    }
    let ids = [Class::Reading, Class::Bulk].map(|class| send(&mut mesh, 3, POST, class));
    let [before, after] = [(); 2].map(|()| {
        mesh.run_for(60.0);
        [2, 3].map(|sensor| mesh.status(sensor).counters.pieces_sent)
    });
    assert_eq!(before, after);
    assert_eq!(after_rounds(&mut mesh, &ids, 1, |mesh| contact(mesh, &[(POST, 2)], 60.0, 10.0)), NOTHING);
}

/// A hello waits seconds for a slow radio, and so gives a sensor's own news back to it as fresher.
#[test]
fn news_that_was_held_up_does_not_make_two_sensors_pass_messages_to_and_fro() {
    let case = Case::from_script(include_str!("late-news.jsonl"), Tuning::default()).unwrap();
    assert_eq!(case.symptoms(), []);
}

#[test]
fn messages_reach_the_post_over_a_chain_that_has_a_truck_parked_beside_it() {
    let mut mesh = Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor, Role::Sensor, Role::Truck]);
    let links = line(POST..=4);
    mesh.connect(4, 5);
    contact(&mut mesh, &links, 20.0, 10.0);
    let ids = [Class::Alert, Class::Reading].map(|class| send(&mut mesh, 4, POST, class));
    let (even, odd): (Links, Links) = links.into_iter().partition(|(a, _)| a % 2 == 0);
    let left =
        after_rounds(&mut mesh, &ids, 12, |mesh| [&even, &odd].iter().for_each(|up| contact(mesh, up, 15.0, 10.0)));
    assert_eq!(left, NOTHING, "stranded");
}

#[test]
fn a_large_file_for_a_device_that_is_briefly_away_floods_no_island() {
    let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 4]].concat());
    connect(&mut mesh, &line(POST..=4));
    mesh.run_for(20.0);
    let file = mesh.send(POST, 5, Class::Bulk, &vec![7; 300_000], DAY_S).unwrap();
    mesh.run_for(300.0);
    assert_eq!(mesh.status(4).counters.pieces_received, 0);
    assert_eq!(after_rounds(&mut mesh, &[file], 1, |mesh| contact(mesh, &[(4, 5)], 90.0, 0.0)), NOTHING);
}

#[test]
fn a_task_crosses_a_large_island_between_links_that_are_never_both_up() {
    let (device, mut mesh) = (43, Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 42]].concat()));
    connect(&mut mesh, &line(2..=41));
    mesh.run_for(20.0);
    let task = send(&mut mesh, POST, device, Class::Task);
    let ends = [vec![(POST, 2), (42, device)], vec![(41, 42)]];
    let left = after_rounds(&mut mesh, &[task], 40, |mesh| ends.iter().for_each(|up| contact(mesh, up, 15.0, 60.0)));
    assert_eq!(left, NOTHING, "stranded");
}
