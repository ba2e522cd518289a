//! Carriers that come again and again.

use embermesh_bundle::Role;

use super::*;

const DRONE: u32 = 2;

fn fleet(second_carrier: Role) -> Harness {
    Harness::unpacked(&[[Role::Post, Role::Drone, second_carrier].as_slice(), &[Role::Sensor; 4]].concat())
}

/// The stops are too short for the drone to become a mirror, which would be another way.
fn fly(stops: [u32; 2]) -> impl Fn(&mut Harness) {
    move |mesh| stops.into_iter().for_each(|stop| contact(mesh, &[(DRONE, stop)], 7.0, 17.0))
}

#[test]
fn a_file_leaves_its_island_by_way_of_its_mirror() {
    let mut mesh = fleet(Role::Drone);
    connect(&mut mesh, &line(4..=6));
    let file = send(&mut mesh, 6, POST, Class::Bulk);
    mesh.run_for(20.0);
    assert_eq!(after_rounds(&mut mesh, &[file], 2, fly([4, POST])), NOTHING);
}

#[test]
fn a_post_reaches_a_carrier_that_stops_two_sensors_away() {
    let mut mesh = fleet(Role::Drone);
    connect(&mut mesh, &line([POST, 4, 5]));
    mesh.run_for(20.0);
    let ids = [Class::Task, Class::Reading, Class::Bulk].map(|class| send(&mut mesh, POST, 6, class));
    assert_eq!(after_rounds(&mut mesh, &ids, 5, fly([5, 6])), NOTHING);
}

#[test]
fn a_post_gives_a_file_for_a_device_to_the_first_carrier() {
    let mut mesh = fleet(Role::Drone);
    mesh.run_for(20.0);
    let file = send(&mut mesh, POST, 4, Class::Bulk);
    assert_eq!(after_rounds(&mut mesh, &[file], 2, fly([POST, 4])), NOTHING);
}

#[test]
fn a_file_crosses_sensors_from_a_carrier_that_comes_no_nearer() {
    let (truck, mut mesh) = (3, fleet(Role::Truck));
    connect(&mut mesh, &line([truck, 4, 5, 6]));
    mesh.run_for(20.0);
    let file = send(&mut mesh, 4, POST, Class::Bulk);
    mesh.run_for(20.0);
    assert_eq!(after_rounds(&mut mesh, &[file], 8, fly([POST, 6])), NOTHING);
}

#[test]
fn a_file_leaves_again_if_its_first_carrier_never_comes_back() {
    let (stray, mut mesh) = (3, fleet(Role::Drone));
    mesh.run_for(20.0);
    let file = send(&mut mesh, 4, POST, Class::Bulk);
    contact(&mut mesh, &[(stray, 4)], 5.0, 20.0);
    assert_eq!(after_rounds(&mut mesh, &[file], 50, fly([POST, 4])), NOTHING);
}

/// Node 2 is the drone, and sensors are numbered from 3.
fn with_sensors(count: usize) -> Harness {
    Harness::unpacked(&[vec![Role::Post, Role::Drone], vec![Role::Sensor; count]].concat())
}

#[test]
fn short_stops_bring_messages_deep_into_a_large_island() {
    let mut mesh = with_sensors(40);
    connect(&mut mesh, &line(3..=42));
    mesh.run_for(20.0);
    let ids = [Class::Task, Class::Reading].map(|class| send(&mut mesh, POST, 42, class));
    let round = |mesh: &mut Harness| [POST, 3].into_iter().for_each(|stop| contact(mesh, &[(DRONE, stop)], 15.0, 30.0));
    assert_eq!(after_rounds(&mut mesh, &ids, 40, round), NOTHING);
}

#[test]
fn a_task_leaves_a_post_that_is_thirty_hops_from_the_stop() {
    let mut mesh = with_sensors(31);
    connect(&mut mesh, &line([POST].into_iter().chain(3..=32)));
    mesh.run_for(20.0);
    let task = send(&mut mesh, POST, 33, Class::Task);
    assert_eq!(after_rounds(&mut mesh, &[task], 100, fly([32, 33])), NOTHING);
}

#[test]
fn messages_leave_a_ring_of_sensors_whose_link_comes_and_goes() {
    let mut mesh = with_sensors(7);
    connect(&mut mesh, &line((4..=9).chain([4])));
    contact(&mut mesh, &[(POST, 3), (3, 4)], 20.0, 20.0);
    let ids = [Class::Alert, Class::Reading, Class::Bulk].map(|class| send(&mut mesh, 7, POST, class));
    let round = |mesh: &mut Harness| [POST, 4].into_iter().for_each(|end| contact(mesh, &[(3, end)], 15.0, 20.0));
    assert_eq!(after_rounds(&mut mesh, &ids, 20, round), NOTHING);
}

/// Sensor 5 is the mirror of the post, and sensor 6 that of the truck, so that the drone is not.
fn with_a_small_drone() -> Harness {
    with_a_small_drone_and(&[])
}

fn with_a_small_drone_and(more: &[Role]) -> Harness {
    let mut workload =
        Harness::workload(&[[Role::Post, Role::Drone].as_slice(), &[Role::Sensor; 4], &[Role::Truck], more].concat());
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 64_000_000);
    workload.nodes[DRONE as usize - 1].storage_bytes = 1_000_000;
    let mut mesh = Harness::of(workload, Default::default());
    connect(&mut mesh, &[(3, 4), (POST, 5), (7, 6)]);
    mesh
}

#[test]
fn more_tasks_than_a_carrier_has_room_for_board_it_in_parts_and_leave_room_for_others() {
    let mut mesh = with_a_small_drone();
    let many: Vec<_> = (0..400).map(|_| mesh.send(POST, 3, Class::Task, &[7; 2000], DAY_S).unwrap()).collect();
    let other = send(&mut mesh, POST, 4, Class::Task);
    mesh.run_for(60.0);
    fly([POST, 3])(&mut mesh);
    assert!(has_arrived(&mesh, many[0]) && has_arrived(&mesh, other));
    assert_eq!(after_rounds(&mut mesh, &many, 30, fly([POST, 3])).len(), 0);
}

#[test]
fn more_of_a_trucks_readings_than_a_carrier_has_room_for_board_it_in_parts() {
    let mut mesh = with_a_small_drone();
    let many: Vec<_> = (0..400).map(|_| mesh.send(7, POST, Class::Reading, &[7; 2000], DAY_S).unwrap()).collect();
    mesh.run_for(60.0);
    assert_eq!(after_rounds(&mut mesh, &many, 30, fly([7, POST])).len(), 0);
}

#[test]
fn such_a_backlog_boards_behind_a_short_task() {
    let mut mesh = with_a_small_drone();
    let many: Vec<_> = (0..400).map(|_| mesh.send(POST, 4, Class::Task, &[7; 2000], DAY_S).unwrap()).collect();
    send(&mut mesh, POST, 3, Class::Task);
    mesh.run_for(60.0);
    fly([POST, 3])(&mut mesh);
    assert!(has_arrived(&mesh, many[0]));
}

#[test]
fn such_a_backlog_for_a_burnt_device_does_not_fill_a_carrier() {
    let mut mesh = with_a_small_drone();
    (0..400).for_each(|_| _ = mesh.send(POST, 6, Class::Task, &[7; 2000], DAY_S).unwrap());
    mesh.run_for(60.0);
    contact(&mut mesh, &[(DRONE, POST)], 900.0, 20.0);
    let task = mesh.send(POST, 3, Class::Task, &[7; 60_000], DAY_S).unwrap();
    mesh.run_for(60.0);
    assert_eq!(after_rounds(&mut mesh, &[task], 10, fly([POST, 3])), NOTHING);
}

/// Returns how many flights a large task takes to arrive, and then its receipt to come back.
fn flights_past_backlogs_for(burnt: u32) -> [u32; 2] {
    let mut mesh = with_a_small_drone_and(&vec![Role::Sensor; burnt as usize]);
    for burnt in 8..8 + burnt {
        (0..250).for_each(|_| _ = mesh.send(POST, burnt, Class::Task, &[7; 2000], DAY_S).unwrap());
    }
    mesh.run_for(60.0);
    contact(&mut mesh, &[(DRONE, POST)], 900.0, 20.0);
    let task = mesh.send(POST, 3, Class::Task, &[7; 60_000], DAY_S).unwrap();
    mesh.run_for(60.0);
    let mut flights_until = |is_done: &dyn Fn(&Harness) -> bool| {
        (1..=10).find(|_| (fly([POST, 3])(&mut mesh), is_done(&mesh)).1).expect("the live task stayed behind")
    };
    [flights_until(&|mesh| has_arrived(mesh, task)), flights_until(&|mesh| outstanding(mesh, &[task]).is_empty())]
}

#[test]
fn nor_do_those_for_five_burnt_devices_or_for_twenty() {
    let unhindered = flights_past_backlogs_for(0);
    assert!(unhindered[0] == 1 && unhindered[1] <= 3, "{unhindered:?}");
    assert_eq!([5, 20].map(flights_past_backlogs_for), [unhindered; 2]);
}

#[test]
#[should_panic(expected = "the live task missed its flight")]
fn nor_do_backlogs_that_each_fit_whole() {
    let mut mesh = with_a_small_drone_and(&[Role::Sensor; 80]);
    for burnt in 8..88 {
        (0..8).for_each(|_| _ = mesh.send(POST, burnt, Class::Task, &[7; 2000], DAY_S).unwrap());
    }
    mesh.run_for(60.0);
    contact(&mut mesh, &[(DRONE, POST)], 900.0, 20.0);
    let task = mesh.send(POST, 3, Class::Task, &[7; 60_000], DAY_S).unwrap();
    mesh.run_for(60.0);
    fly([POST, 3])(&mut mesh);
    assert!(has_arrived(&mesh, task), "the live task missed its flight");
}
