//! Paths that are whole, and must be found.

use embermesh_bundle::Role;
use embermesh_lab::explore::Case;
use embermesh_lab::faults::Action::{Kill, Start, StartApplication, StopApplication};
use embermesh_node::Tuning;

use super::*;

fn post_and_sensors(sensors: usize) -> Harness {
    Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; sensors]].concat())
}

fn arrives_within(mesh: &mut Harness, seconds: f64, id: MessageId) -> bool {
    mesh.run_for(seconds);
    has_arrived(mesh, id)
}

#[test]
fn the_first_of_seventeen_posts_in_a_line_finds_the_last() {
    let mut mesh = Harness::unpacked(&[vec![Role::Post; 17], vec![Role::Sensor]].concat());
    connect(&mut mesh, &line([POST, 18].into_iter().chain(2..=17)));
    mesh.run_for(60.0);
    let id = send(&mut mesh, POST, 17, Class::Reading);
    assert!(arrives_within(&mut mesh, 30.0, id));
}

#[test]
fn a_detour_is_found_once_a_large_island_has_shrunk() {
    let (hub, detour, device, mut mesh) = (2, 3, 4, post_and_sensors(44));
    let branches = [6, 16, 26, 36].map(|first| line([hub].into_iter().chain(first..first + 10)));
    connect(&mut mesh, &[line([POST, hub, device]), line([detour, 5, device]), branches.concat()].concat());
    mesh.run_for(7.0);
    mesh.connect(hub, detour);
    mesh.run_for(20.0);
    for links in [vec![(hub, device)], branches.iter().map(|branch| branch[0]).collect()] {
        cut(&mut mesh, &links);
        mesh.run_for(60.0);
    }
    let id = send(&mut mesh, POST, device, Class::Task);
    assert!(arrives_within(&mut mesh, 30.0, id));
}

#[test]
fn a_route_is_mended_more_than_two_hundred_hops_from_the_post() {
    let (end, mut mesh) = (216, post_and_sensors(221));
    connect(&mut mesh, &[line(POST..=end), line([end - 1].into_iter().chain(end + 1..end + 7).chain([end]))].concat());
    for _ in 0..4 {
        mesh.run_for(30.0);
        mesh.cut(end - 1, end);
        let id = send(&mut mesh, end, POST, Class::Reading);
        assert!(arrives_within(&mut mesh, 90.0, id));
        mesh.connect(end - 1, end);
    }
}

#[test]
fn the_receipt_of_a_file_comes_though_the_file_was_also_lifted_away_from_the_post() {
    let (relay, source, truck) = (2, 3, 5);
    for is_ring in [false, true] {
        let mut mesh = Harness::unpacked(&[vec![Role::Post], vec![Role::Sensor; 3], vec![Role::Truck]].concat());
        connect(&mut mesh, &line((POST..=truck).chain(is_ring.then_some(source))));
        mesh.act(POST, [StopApplication]);
        mesh.run_for(20.0);
        let file = send(&mut mesh, source, POST, Class::Bulk);
        mesh.run_for(2.0);
        mesh.cut(relay, source);
        assert!(mesh.run_until(60.0, |mesh| !mesh.holdings(truck).is_empty()));
        mesh.run_for(15.0);
        mesh.connect(relay, source);
        mesh.run_for(20.0);
        for action in [Kill, Start] {
            mesh.act(relay, [action]);
            mesh.run_for(10.0);
        }
        mesh.act(POST, [StartApplication]);
        mesh.run_for(90.0);
        assert_eq!(outstanding(&mesh, &[file]), NOTHING);
    }
}

/// A beacon from before a restart comes late, just as the meeting has ended at one end only.
#[test]
fn two_nodes_meet_again_after_an_offer_that_nobody_answers() {
    let case = Case::from_script(include_str!("stale-beacon.jsonl"), Tuning::default()).unwrap();
    assert_eq!(case.symptoms(), []);
}
