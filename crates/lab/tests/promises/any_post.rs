//! Messages for any post.

use std::time::Duration;

use embermesh_api::{Entry, Outcome, Read, Refusal, Reply, Request};
use embermesh_bundle::Class::{Alert, Bulk, Reading, Task};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_lab::explore::{FIRST_ANY_POST, FIRST_STALLED, search};
use embermesh_lab::faults::Action::{Erase, Kill, LoseUnsynced, Start, StartApplication, StopApplication};
use embermesh_lab::sim::{Harness, Options};
use embermesh_node::Tuning;

const ANY: u32 = NodeId::ANY_POST.0;
const DAY_S: f64 = 86_400.0;

/// Post 1, sensors 3, 4 and 5, and post 2, in a line.
fn line() -> Harness {
    let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Sensor]);
    [(1, 3), (3, 4), (4, 5), (5, 2)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(20.0);
    mesh
}

fn burn(mesh: &mut Harness, node: u32) {
    mesh.act(node, [Kill, Erase]);
}

fn holds(mesh: &Harness, node: u32, id: MessageId) -> u64 {
    mesh.holdings(node).iter().filter(|one| one.flow == id.flow).map(|one| one.held.count()).sum()
}

#[test]
fn in_fair_weather_only_the_nearest_post_has_it_and_it_takes_no_more_air_than_one_address() {
    let [to_any, to_one] = [ANY, 1].map(|to| {
        let mut mesh = Harness::new(&[Post, Post, Sensor, Sensor, Sensor, Sensor]);
        [(1, 3), (3, 4), (4, 5), (5, 6), (6, 2)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        let mut ids = Vec::new();
        for (count, class) in (0..60).zip([Reading, Reading, Reading, Alert, Bulk].into_iter().cycle()) {
            let body = format!(r#"{{"count":{count},"air_temp_c":41.5}}"#).repeat(if class == Bulk { 200 } else { 1 });
            ids.push(mesh.send(4, to, class, body.as_bytes(), DAY_S).unwrap());
            mesh.run_for(10.0);
        }
        assert_eq!((mesh.delivered(1), mesh.delivered(2)), (ids, Vec::new()));
        mesh.into_mesh().finish().unwrap().0.air.iter().map(|row| row.sent_bytes).sum::<u64>()
    });
    assert!(to_any <= to_one && to_any > 0, "{to_any} bytes for any post, and {to_one} for one");
}

#[test]
fn it_reaches_another_post_if_the_first_burns_before_the_send_or_with_it_unread() {
    for class in [Reading, Alert, Bulk] {
        let mut mesh = line();
        mesh.act(1, [StopApplication]);
        let unread = mesh.send(3, ANY, class, b"flames", DAY_S).unwrap();
        mesh.run_for(60.0);
        assert_eq!(holds(&mesh, 1, unread), 1);
        burn(&mut mesh, 1);
        let later = mesh.send(3, ANY, class, b"more flames", DAY_S).unwrap();
        mesh.run_for(90.0);
        let mut delivered = mesh.delivered(2);
        delivered.sort();
        assert_eq!(delivered, [unread, later], "{class}");
        assert_eq!([unread, later].map(|id| mesh.outcomes(id)), [[Outcome::Delivered], [Outcome::Delivered]]);
    }
}

#[test]
fn a_drone_brings_it_to_another_post_after_its_first_choice_and_its_source_have_burnt() {
    let mut mesh = Harness::new(&[Post, Post, Sensor, Sensor, Drone]);
    [(1, 3), (3, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(600.0);
    burn(&mut mesh, 1);
    let classes = [Reading; 40].into_iter().chain([Alert, Bulk]);
    let mut sent: Vec<_> = classes.map(|class| mesh.send(3, ANY, class, b"smoke=41", DAY_S).unwrap()).collect();
    mesh.run_for(90.0);
    burn(&mut mesh, 3);
    mesh.run_for(120.0);
    for node in [4, 2] {
        mesh.connect(5, node);
        mesh.run_for(30.0);
        mesh.cut(5, node);
        mesh.run_for(120.0);
    }
    let mut delivered = mesh.delivered(2);
    [&mut sent, &mut delivered].into_iter().for_each(|ids| ids.sort());
    assert_eq!(delivered, sent);
}

#[test]
fn a_file_whose_nearest_post_changes_halfway_comes_whole_to_one() {
    for class in [Bulk, Reading] {
        let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Sensor]);
        [(1, 3), (3, 4), (4, 5)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        let id = mesh.send(5, ANY, class, &vec![7; 900_000], DAY_S).unwrap();
        assert!(mesh.run_until(60.0, |mesh| holds(mesh, 1, id) > 10));
        mesh.connect(4, 2);
        mesh.run_for(120.0);
        assert_eq!((mesh.delivered(1), mesh.delivered(2)), (Vec::new(), vec![id]), "{class}");
        assert_eq!([1, 2, 3, 4, 5].map(|node| holds(&mesh, node, id)), [0; 5], "{class}");
    }
}

#[test]
fn a_post_that_was_cut_off_with_part_of_a_file_drops_it_on_the_word_of_the_post_that_had_it_all() {
    let mut mesh = Harness::unpacked(&[Post, Post, Sensor]);
    mesh.connect(1, 3);
    let id = mesh.send(3, ANY, Bulk, &vec![7; 900_000], DAY_S).unwrap();
    assert!(mesh.run_until(60.0, |mesh| holds(mesh, 1, id) > 10));
    mesh.cut(1, 3);
    mesh.run_for(200.0);
    mesh.connect(2, 3);
    mesh.run_for(120.0);
    assert!(mesh.delivered(2) == [id] && holds(&mesh, 1, id) > 10);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!(holds(&mesh, 1, id), 0);
}

/// The posts are at the two ends of a line, or post 2 lies beyond post 1, next to it or behind a relay.
const LAYOUTS: [[(u32, u32); 4]; 3] =
    [[(1, 3), (3, 4), (4, 5), (5, 2)], [(2, 1), (1, 4), (4, 3), (3, 5)], [(2, 5), (5, 1), (1, 4), (4, 3)]];

fn send_one_of_each(mesh: &mut Harness) -> Vec<MessageId> {
    let sizes = [(Reading, 40), (Alert, 40), (Bulk, 50_000)];
    sizes.map(|(class, bytes)| mesh.send(3, ANY, class, &vec![7; bytes], DAY_S).unwrap()).into()
}

fn sorted(mut ids: Vec<MessageId>) -> Vec<MessageId> {
    ids.sort();
    ids
}

#[test]
fn it_goes_on_to_another_post_for_as_long_as_the_nearest_ones_application_is_down() {
    for (links, restarts) in LAYOUTS.into_iter().flat_map(|links| [(links, false), (links, true)]) {
        let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Sensor]);
        links.into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        mesh.act(1, [StopApplication]);
        let mut sent = send_one_of_each(&mut mesh);
        mesh.run_for(20.0);
        mesh.act(1, [Kill, Start].into_iter().filter(|_| restarts));
        mesh.run_for(100.0);
        assert_eq!(mesh.delivered(2).len(), 3, "{links:?}");
        mesh.run_for(900.0);
        sent.extend(send_one_of_each(&mut mesh));
        mesh.run_for(15.0);
        assert_eq!(sorted(mesh.delivered(2)), sorted(sent.clone()), "{links:?}");
        for &id in &sent {
            assert_eq!((mesh.outcomes(id), holds(&mesh, 1, id)), (vec![Outcome::Delivered], 0), "{id} in {links:?}");
        }
        mesh.act(1, [StartApplication]);
        mesh.run_for(40.0);
        let later = send_one_of_each(&mut mesh);
        mesh.run_for(15.0);
        assert_eq!((sorted(mesh.delivered(1)), mesh.inbox(1).len()), (sorted(later), 3), "{links:?}");
        assert_eq!(mesh.delivered(2).len(), 6, "{links:?}");
    }
}

#[test]
fn while_every_application_is_down_it_waits_for_the_first_to_come_back() {
    for (links, first) in LAYOUTS.into_iter().flat_map(|links| [(links, 1), (links, 2)]) {
        let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Sensor]);
        links.into_iter().for_each(|(a, b)| mesh.connect(a, b));
        [1, 2].into_iter().for_each(|post| mesh.act(post, [StopApplication]));
        let mut sent = send_one_of_each(&mut mesh);
        mesh.run_for(600.0);
        sent.extend(send_one_of_each(&mut mesh));
        mesh.run_for(600.0);
        mesh.act(first, [StartApplication]);
        mesh.run_for(60.0);
        assert_eq!(sorted(mesh.delivered(first)), sorted(sent), "post {first} in {links:?}");
    }
}

#[test]
fn a_file_for_which_the_nearest_post_has_no_room_goes_to_another() {
    let mut workload = Harness::workload(&[Post, Post, Sensor, Sensor, Sensor]);
    workload.nodes[0].storage_bytes = 200_000;
    let mut mesh = Harness::of(workload, Options::default());
    LAYOUTS[0].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(20.0);
    let file = mesh.send(3, ANY, Bulk, &vec![7; 400_000], DAY_S).unwrap();
    mesh.run_for(150.0);
    assert_eq!(mesh.delivered(2), [file]);
    mesh.run_for(400.0);
    let reading = mesh.send(3, ANY, Reading, b"41", DAY_S).unwrap();
    mesh.run_for(10.0);
    assert_eq!(mesh.delivered(1), [reading]);
}

#[test]
fn what_a_post_has_left_unread_outlasts_that_post_and_its_source() {
    for (order, apart_s) in [[1, 3], [3, 1]].into_iter().flat_map(|order| [(order, 0.0), (order, 60.0)]) {
        let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor]);
        [(1, 3), (3, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        mesh.act(1, [StopApplication]);
        let sent = send_one_of_each(&mut mesh);
        mesh.run_for(30.0);
        for node in order {
            burn(&mut mesh, node);
            mesh.run_for(apart_s);
        }
        mesh.connect(4, 2);
        mesh.run_for(120.0);
        assert_eq!(sorted(mesh.delivered(2)), sorted(sent), "{order:?} burnt {apart_s} s apart");
    }
}

/// Post 1 delivers a reading and is cut off before its receipt leaves. Post 2 is reached only after the lifetime.
fn delivered_unknown_to_its_source() -> (Harness, MessageId) {
    let mut mesh = Harness::new(&[Post, Post, Sensor]);
    mesh.act(1, [StopApplication]);
    mesh.connect(1, 3);
    let id = mesh.send(3, ANY, Reading, b"smoke=41", 60.0).unwrap();
    mesh.run_for(20.0);
    mesh.cut(1, 3);
    mesh.act(1, [StartApplication]);
    mesh.run_for(100.0);
    mesh.connect(2, 3);
    mesh.run_for(600.0);
    assert_eq!((mesh.delivered(1), mesh.outcomes(id)), (vec![id], vec![Outcome::Overdue]));
    (mesh, id)
}

#[test]
fn one_posts_word_that_it_expired_is_not_reported_while_another_may_have_delivered_it() {
    let (mut mesh, id) = delivered_unknown_to_its_source();
    mesh.act(3, [Kill, LoseUnsynced, Start]);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Delivered]);
}

#[test]
fn it_ends_in_doubt_if_a_post_is_silent_for_a_week() {
    let (mut mesh, id) = delivered_unknown_to_its_source();
    [1, 2].into_iter().for_each(|post| burn(&mut mesh, post));
    mesh.run_for(7.0 * DAY_S);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::InDoubt]);
}

#[test]
fn it_expires_once_every_post_has_said_so_and_a_cancellation_reaches_them_all() {
    let mut mesh = Harness::new(&[Post, Post, Sensor, Sensor]);
    mesh.connect(3, 4);
    let [lapsed, cancelled] = [30.0, DAY_S].map(|lifetime_s| mesh.send(3, ANY, Reading, b"41", lifetime_s).unwrap());
    mesh.run_for(60.0);
    mesh.cut(3, 4);
    assert!(matches!(mesh.call(3, Request::Cancel(cancelled)), Reply::Done));
    mesh.connect(3, 1);
    mesh.run_for(120.0);
    assert_eq!([lapsed, cancelled].map(|id| mesh.outcomes(id)), [vec![Outcome::Overdue], Vec::new()]);
    mesh.connect(1, 2);
    mesh.run_for(120.0);
    assert_eq!(mesh.outcomes(lapsed), [Outcome::Overdue, Outcome::Expired]);
    assert_eq!((mesh.outcomes(cancelled), holds(&mesh, 4, cancelled)), (vec![Outcome::Expired], 1));
    mesh.connect(4, 2);
    mesh.run_for(120.0);
    assert_eq!((mesh.delivered(2), holds(&mesh, 4, cancelled)), (Vec::new(), 0));
}

#[test]
fn tasks_posts_and_fleets_with_no_joint_key_are_refused() {
    let mut mesh = Harness::new(&[Post, Post, Sensor]);
    assert_eq!(mesh.send(1, ANY, Task, b"", 60.0), Err(Refusal::NoDevice));
    assert_eq!(mesh.send(1, ANY, Reading, b"", 60.0), Err(Refusal::ToSelf));
    let options = Options { admits_old_releases: true, ..Options::default() };
    let mut mesh = Harness::of(Harness::workload(&[Post, Sensor]), options);
    assert_eq!(mesh.send(2, ANY, Reading, b"", 60.0), Err(Refusal::NoJointKey));
}

#[test]
fn the_first_seeds_find_nothing() {
    // An open bug, which tests/bugs/seeds.txt lists with its one symptom.
    let refusing = FIRST_ANY_POST + 8;
    for seeds in [FIRST_ANY_POST..refusing, refusing + 1..FIRST_ANY_POST + 40, FIRST_STALLED..FIRST_STALLED + 40] {
        let found = search(seeds, Tuning::default(), |_| {});
        assert!(found.failures.is_empty(), "{:#?}", found.failures);
    }
}

#[test]
fn a_drone_takes_it_from_a_stalled_post_or_from_its_source_to_another_post() {
    for stop in [1, 3] {
        let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Drone]);
        [(1, 3), (3, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        mesh.act(1, [StopApplication]);
        let sent = send_one_of_each(&mut mesh);
        for node in [2, 2, stop, 2, stop, 2] {
            mesh.connect(5, node);
            mesh.run_for(20.0);
            mesh.cut(5, node);
            mesh.run_for(40.0);
        }
        assert_eq!(sorted(mesh.delivered(2)), sorted(sent), "by way of node {stop}");
    }
}

#[test]
fn a_truck_that_stays_at_a_stalled_post_is_given_it_once() {
    let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Truck]);
    [(1, 3), (1, 4)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.act(1, [StopApplication]);
    let sent = send_one_of_each(&mut mesh);
    mesh.run_for(200.0);
    let pieces_sent = |mesh: &mut Harness| [1, 3, 4].map(|node| mesh.status(node).counters.pieces_sent);
    let before = pieces_sent(&mut mesh);
    mesh.run_for(1800.0);
    assert_eq!(pieces_sent(&mut mesh), before);
    mesh.cut(1, 4);
    mesh.run_for(60.0);
    mesh.connect(2, 4);
    mesh.run_for(30.0);
    assert_eq!(sorted(mesh.delivered(2)), sorted(sent));
}

#[test]
fn a_file_passes_through_a_post_that_has_no_room_for_it() {
    for links in [&LAYOUTS[1][..], &LAYOUTS[2], &[(3, 1), (1, 2)]] {
        let mut workload = Harness::workload(&[Post, Post, Sensor, Sensor, Sensor]);
        workload.nodes[0].storage_bytes = 200_000;
        let mut mesh = Harness::of(workload, Options::default());
        links.iter().for_each(|&(a, b)| mesh.connect(a, b));
        mesh.run_for(20.0);
        let file = mesh.send(3, ANY, Bulk, &vec![7; 400_000], DAY_S).unwrap();
        assert!(mesh.run_until(150.0, |mesh| mesh.delivered(2) == [file]), "{links:?}");
        println!("{} s, {} pieces", mesh.mesh().now_s(), mesh.status(1).counters.pieces_received);
        mesh.run_for(10.0);
        assert_eq!(mesh.outcomes(file), [Outcome::Delivered], "{links:?}");
        assert_eq!([1, 3, 4, 5].map(|node| holds(&mesh, node, file)), [0; 4], "{links:?}");
    }
}

#[test]
fn a_stalled_post_does_not_count_as_unread_what_another_has_delivered() {
    let mut mesh = line();
    mesh.act(1, [StopApplication]);
    send_one_of_each(&mut mesh);
    mesh.send(3, 1, Reading, b"41", DAY_S).unwrap();
    mesh.run_for(20.0);
    assert_eq!(mesh.status(1).inbox_unread, 4);
    mesh.run_for(120.0);
    assert_eq!((mesh.delivered(2).len(), mesh.status(1).inbox_unread), (3, 1));
}

#[test]
fn passing_what_another_post_has_delivered_passes_no_alert() {
    let mut mesh = line();
    let mut from = None;
    let mut read = |mesh: &mut Harness, max_entries| {
        let read = Read { from, max_entries, wait: Duration::ZERO };
        let Reply::Inbox(page) = mesh.call(1, Request::ReadInbox(read)) else { panic!() };
        from = Some(page.next);
        page.items.into_iter().map(|(entry, _)| if let Entry::Message(one) = entry { one.id } else { panic!() })
    };
    mesh.act(1, [StopApplication]);
    let mut send = |to, class| (mesh.send(3, to, class, b"smoke=41", DAY_S).unwrap(), mesh.run_for(1.0)).0;
    let (first, readings, last) = (send(1, Alert), [(); 8].map(|()| send(ANY, Reading)), send(1, Alert));
    mesh.run_for(1800.0);
    assert_eq!(mesh.delivered(2), readings);
    let had: Vec<_> = (0..10).flat_map(|_| read(&mut mesh, 3)).collect();
    assert_eq!(had, [first, last]);
}
