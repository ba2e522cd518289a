//! What waits unread at its destination gets a new second disk when its last other holder is lost.

use embermesh_api::{Outcome, Read};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_lab::faults::Action::{Erase, Kill, Start, StartApplication, StopApplication};

use crate::*;

const STORED_READING_BYTES: u64 = 400;

/// Node 1 has `sensors` neighbours, and its application has stopped.
fn unattended(role: Role, sensors: u32) -> Harness {
    let mut mesh = Harness::unpacked(&[vec![role], vec![Sensor; sensors as usize], vec![Post]].concat());
    (2..sensors + 2).for_each(|node| mesh.connect(1, node));
    mesh.run_for(20.0);
    mesh.act(1, [StopApplication]);
    mesh
}

fn outlives_the_disk_of_its_destination(mesh: &mut Harness, id: MessageId) -> bool {
    mesh.act(1, WIPE);
    mesh.act(1, [StartApplication]);
    mesh.run_for(90.0);
    mesh.delivered(1).contains(&id) || mesh.in_doubt(1).contains(&id)
}

#[test]
fn an_unread_message_outlives_its_source_and_later_its_destinations_disk() {
    for (class, bytes) in [(Class::Alert, 80), (Class::Reading, 300), (Class::Bulk, 100_000)] {
        for loss in [&WIPE[..], &[Kill]] {
            for lost_after_s in [5.0, 200.0] {
                let mut mesh = unattended(Post, 2);
                let id = mesh.send(2, 1, class, &vec![1; bytes], DAY_S).unwrap();
                mesh.run_for(lost_after_s);
                mesh.act(2, loss.to_vec());
                mesh.run_for(120.0);
                assert!(outlives_the_disk_of_its_destination(&mut mesh, id), "{class:?} {loss:?} {lost_after_s}");
            }
        }
    }
}

#[test]
fn a_destination_replaces_a_mirror_that_is_lost_and_releases_the_last() {
    let mut mesh = unattended(Post, 4);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.run_for(5.0);
    for _ in 0..3 {
        let holders: Vec<_> = (2..6).filter(|&node| mesh.holds(node, id)).collect();
        assert_eq!(holders.len(), 1);
        mesh.cut(1, holders[0]);
        mesh.act(holders[0], WIPE);
        mesh.run_for(120.0);
    }
    mesh.act(1, POWER_CUT);
    mesh.run_for(120.0);
    assert_eq!((2..6).filter(|&node| mesh.holds(node, id)).count(), 1);
    mesh.act(1, [StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(1), [id]);
    assert!((2..6).all(|node| !mesh.holds(node, id)));
}

#[test]
fn a_destination_that_roams_leaves_only_a_few_mirrors() {
    let mut mesh = Harness::unpacked(&[vec![Drone, Post], vec![Sensor; 10]].concat());
    mesh.act(1, [StopApplication]);
    let id = mesh.task(2, 1, DAY_S);
    (2..=12).for_each(|node| mesh.meet(1, node, 200.0));
    assert_eq!((3..=12).filter(|&node| mesh.holds(node, id)).count(), 3);
}

#[test]
fn a_destination_leaves_a_small_neighbour_room_for_others_only_copies() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor, Sensor, Post], &[6]);
    mesh.act(1, [StopApplication]);
    for source in 2..6 {
        mesh.connect(1, source);
        mesh.readings(source, 1, 100);
        mesh.run_for(20.0);
        mesh.act(source, [Kill]);
    }
    mesh.connect(1, 6);
    mesh.run_for(300.0);
    let capacity_bytes = mesh.status(6).store_capacity_bytes;
    let owed: u64 = mesh.holdings(6).iter().map(|holding| holding.owed.count()).sum();
    let percent_owed = 100 * owed * STORED_READING_BYTES / capacity_bytes;
    assert!((20..=32).contains(&percent_owed), "{percent_owed}");

    // The rest is spares, which make way.
    let ids = mesh.readings(7, 8, 35 * capacity_bytes as usize / 100 / STORED_READING_BYTES as usize);
    mesh.meet(6, 7, 120.0);
    assert!(ids.iter().all(|&id| mesh.holds(6, id)));
}

/// Post 1 is left alone with readings that would take under half of its only neighbour's store.
fn assert_all_get_a_new_mirror(neighbour: Role, count: usize) {
    let mut mesh = with_small_stores(&[Post, Sensor, neighbour], &[3]);
    mesh.act(1, [StopApplication]);
    let ids = mesh.readings(2, 1, count);
    mesh.meet(1, 2, 20.0);
    mesh.meet(1, 3, 300.0);
    let mirrored = ids.iter().filter(|&&id| mesh.holds(3, id)).count();
    assert!(mirrored > 0);
    assert_eq!(mirrored, count, "some have no second disk");
}

#[test]
fn unread_messages_are_mirrored_beyond_a_quarter_of_a_neighbours_store() {
    assert_all_get_a_new_mirror(Sensor, 100);
}

#[test]
fn unread_messages_are_mirrored_beyond_15_percent_of_a_carriers_store() {
    assert_all_get_a_new_mirror(Truck, 60);
}

/// Node 1 is left alone with 90 unread messages, of which its small neighbour 3 has the last as spares.
fn with_spares(class: Class) -> (Harness, Vec<MessageId>) {
    let mut mesh = with_small_stores(&[Post, Post, Sensor, Sensor, Sensor, Post], &[3]);
    mesh.act(1, [StopApplication]);
    let body = if class == Class::Task { &READING[..220] } else { &READING };
    let ids: Vec<_> = (0..90).map(|_| mesh.send(2, 1, class, body, DAY_S).unwrap()).collect();
    mesh.meet(1, 2, 20.0);
    mesh.act(2, [Kill]);
    mesh.connect(1, 3);
    mesh.run_for(300.0);
    let holding = &mesh.holdings(3)[0];
    assert!(holding.held.count() == 90 && holding.owed.count() < 90, "{class:?}: {holding:?}");
    (mesh, ids)
}

#[test]
fn spares_of_unread_messages_outlive_their_destinations_disk() {
    for class in [Class::Reading, Class::Task] {
        let (mut mesh, ids) = with_spares(class);
        mesh.act(1, WIPE);
        mesh.act(1, [StartApplication]);
        mesh.run_for(120.0);
        let back = [mesh.delivered(1), mesh.in_doubt(1)].concat();
        assert!(ids.iter().all(|id| back.contains(id)), "{class:?}: {} came back", back.len());
    }
}

#[test]
fn such_spares_are_sent_once_and_go_when_they_are_read() {
    for class in [Class::Reading, Class::Task] {
        let (mut mesh, _) = with_spares(class);
        let pieces_sent = mesh.status(1).counters.pieces_sent;
        mesh.run_for(HOUR_S);
        assert_eq!(mesh.status(1).counters.pieces_sent, pieces_sent, "{class:?}");
        mesh.act(1, [StartApplication]);
        mesh.run_for(60.0);
        assert_eq!(mesh.holdings(3), [], "{class:?}");
    }
}

#[test]
fn such_spares_get_a_mirror_when_a_neighbour_with_room_comes() {
    let (mut mesh, ids) = with_spares(Class::Reading);
    mesh.connect(1, 4);
    mesh.run_for(90.0);
    let owed = [3, 4].into_iter().flat_map(|node| mesh.holdings(node)).map(|holding| holding.owed.count());
    assert_eq!(owed.sum::<u64>(), ids.len() as u64);
}

#[test]
fn such_spares_come_again_after_they_have_made_way() {
    let (mut mesh, ids) = with_spares(Class::Reading);
    (0..80).for_each(|_| _ = mesh.reading(5, 6, 200.0));
    mesh.meet(3, 5, 100.0);
    assert!(!mesh.holds(3, ids[89]));
    mesh.run_for(900.0);
    assert!(ids.iter().all(|&id| mesh.holds(3, id)));
}

/// Post 1 has 400 unread readings from sensors that are gone. Drone 2 and sensor 3 are small, and sensor 4 has a post 5.
fn with_a_backlog_alone() -> Harness {
    let mut mesh = with_small_stores(&[Post, Drone, Sensor, Sensor, Post, Sensor, Sensor, Sensor, Sensor], &[2, 3]);
    mesh.act(1, [StopApplication]);
    for source in 6..10 {
        mesh.readings(source, 1, 100);
        mesh.meet(1, source, 20.0);
    }
    mesh.run_for(100.0);
    mesh
}

#[test]
fn a_drone_that_calls_at_an_unattended_post_goes_on_carrying_for_others() {
    let mut mesh = with_a_backlog_alone();
    mesh.connect(3, 4);
    let ids = mesh.readings(4, 5, 10);
    for stop in [1, 3, 5] {
        mesh.meet(2, stop, 14.0);
        mesh.run_for(30.0);
    }
    assert_eq!(mesh.received(5), ids);
}

#[test]
fn a_destinations_mirrors_make_no_more() {
    let mut mesh = with_a_backlog_alone();
    mesh.meet(1, 3, 14.0);
    assert_ne!(mesh.holdings(3), []);
    mesh.meet(3, 4, 200.0);
    assert_eq!(mesh.holdings(4), []);
}

#[test]
fn a_destination_does_not_mirror_what_it_has_served_and_is_outlived() {
    let mut mesh = unattended(Post, 2);
    (0..300).for_each(|_| _ = mesh.reading(2, 1, 40.0));
    let live = mesh.reading(2, 1, DAY_S);
    mesh.run_for(5.0);
    mesh.call(1, Request::ReadInbox(Read { from: None, max_entries: 1000, wait: Duration::ZERO }));
    mesh.act(2, [Kill]);
    mesh.run_for(150.0);
    assert!(mesh.holds(3, live));
    let pieces_sent = mesh.status(1).counters.pieces_sent;
    mesh.run_for(100.0);
    assert_eq!(mesh.status(1).counters.pieces_sent, pieces_sent);
}

#[test]
fn unread_reports_outlive_their_keeper_and_later_their_own_disk() {
    for loss in [&WIPE[..], &[Kill]] {
        let mut mesh = unattended(Post, 1);
        mesh.connect(1, 3);
        let task = mesh.task(1, 3, DAY_S);
        mesh.run_for(30.0);
        assert_eq!((mesh.holdings(2).len(), mesh.holdings(3).len()), (1, 0));
        mesh.act(2, loss.to_vec());
        mesh.run_for(120.0);
        mesh.act(1, WIPE);
        mesh.act(1, [StartApplication]);
        mesh.run_for(90.0);
        assert_eq!(mesh.outcomes(task), [Outcome::Delivered], "{loss:?}");
        assert_eq!(mesh.holdings(3), []);
    }
}

#[test]
fn an_unread_message_is_mirrored_on_a_carrier_that_has_lately_met_somebody() {
    for (class, bytes) in [(Class::Alert, 80), (Class::Reading, 300)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Truck]);
        mesh.run_for(30.0);
        mesh.act(1, [StopApplication]);
        (2..=3).for_each(|node| mesh.connect(1, node));
        let id = mesh.send(2, 1, class, &vec![1; bytes], DAY_S).unwrap();
        mesh.run_for(5.0);
        mesh.act(2, [Kill]);
        mesh.run_for(100.0);
        assert!(outlives_the_disk_of_its_destination(&mut mesh, id), "{class:?}");
    }
}

/// Post 1 has a reading of sensor 2 in doubt, and nobody else has a copy.
fn with_a_doubt() -> (Harness, MessageId) {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor, Sensor]);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.run_for(30.0);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.await_doubt(id, 60.0);
    mesh.run_for(5.0);
    (mesh, id)
}

#[test]
fn a_doubt_outlives_its_source_and_later_its_destinations_disk() {
    for (loss, neighbour) in [(&WIPE[..], 2), (&[Kill], 3)] {
        let (mut mesh, id) = with_a_doubt();
        mesh.act(2, loss.to_vec());
        mesh.connect(1, neighbour);
        mesh.run_for(120.0);
        mesh.act(1, WIPE);
        mesh.await_doubt(id, 120.0);
    }
}

#[test]
fn a_doubt_outlives_its_destinations_disk_and_later_its_source() {
    let (mut mesh, id) = with_a_doubt();
    mesh.act(1, [Kill, Erase]);
    mesh.connect(2, 3);
    mesh.run_for(120.0);
    mesh.act(2, [Kill]);
    mesh.act(1, [Start]);
    mesh.connect(1, 3);
    mesh.await_doubt(id, 120.0);
}

#[test]
fn a_doubt_gets_one_mirror_which_is_released_when_it_is_settled() {
    let (mut mesh, id) = with_a_doubt();
    mesh.act(2, [Kill]);
    (3..=5).for_each(|node| mesh.connect(1, node));
    mesh.run_for(HOUR_S);
    let mirrors = |mesh: &Harness| (3..=5).filter(|&node| mesh.holds(node, id)).count();
    assert_eq!(mirrors(&mesh), 1);
    mesh.call(1, Request::SettleDoubt { had: vec![id], lacks: vec![] });
    mesh.run_for(10.0);
    assert_eq!(mirrors(&mesh), 0);
}

/// Node 1 is left alone with 90 messages in doubt, which is more than its small neighbour 3 will mirror.
fn with_spares_in_doubt(class: Class) -> (Harness, Vec<MessageId>) {
    let mut mesh = with_small_stores(&[Post, Post, Sensor], &[3]);
    let body = if class == Class::Task { &READING[..201] } else { &READING };
    let ids: Vec<_> = (0..90).map(|_| mesh.send(2, 1, class, body, DAY_S).unwrap()).collect();
    mesh.run_for(30.0);
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 20.0);
    mesh.act(2, [Kill]);
    mesh.connect(1, 3);
    mesh.run_for(300.0);
    assert_eq!(mesh.in_doubt(1), ids);
    let holding = &mesh.holdings(3)[0];
    assert!(holding.held.count() == 90 && holding.owed.count() < 90, "{class:?}: {holding:?}");
    (mesh, ids)
}

#[test]
fn spares_of_doubts_outlive_their_destinations_disk_again_and_again() {
    for class in [Class::Reading, Class::Task] {
        let (mut mesh, ids) = with_spares_in_doubt(class);
        for restarts in [false, true, false] {
            mesh.act(3, POWER_CUT.into_iter().filter(|_| restarts));
            mesh.run_for(120.0);
            mesh.act(1, WIPE);
            mesh.run_for(900.0);
            assert_eq!(mesh.in_doubt(1).len(), ids.len(), "{class:?} {restarts}");
        }
    }
}

#[test]
fn spares_of_doubts_are_sent_once_and_go_when_they_are_settled() {
    for class in [Class::Reading, Class::Task] {
        let (mut mesh, ids) = with_spares_in_doubt(class);
        let pieces_sent = |mesh: &mut Harness| [1, 3].map(|node| mesh.status(node).counters.pieces_sent);
        let before = pieces_sent(&mut mesh);
        mesh.run_for(3.0 * HOUR_S);
        assert_eq!(pieces_sent(&mut mesh), before, "{class:?}");
        assert!(ids.iter().all(|&id| mesh.holds(3, id)), "{class:?}");
        mesh.call(1, Request::SettleDoubt { had: ids, lacks: vec![] });
        mesh.run_for(60.0);
        assert_eq!(mesh.holdings(3), [], "{class:?}");
    }
}

#[test]
fn spares_of_doubts_stay_spares_while_their_destination_is_away() {
    let (mut mesh, _) = with_spares_in_doubt(Class::Reading);
    let owed = mesh.holdings(3)[0].owed.clone();
    mesh.cut(1, 3);
    mesh.run_for(3.0 * HOUR_S);
    let holding = &mesh.holdings(3)[0];
    assert_eq!((holding.held.count(), &holding.owed), (90, &owed));
}

#[test]
fn doubts_in_many_flows_do_not_each_ask_a_full_neighbour_again() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[3]);
    for _ in 0..200 {
        mesh.readings(2, 1, 2);
        mesh.run_for(0.1);
        mesh.act(2, [Kill, Start]);
    }
    mesh.run_for(30.0);
    mesh.act(1, WIPE);
    mesh.meet(1, 2, 20.0);
    mesh.connect(1, 3);
    mesh.run_for(600.0);
    assert_eq!(mesh.in_doubt(1).len(), 400);
    let refused = mesh.status(3).counters.custody_refused;
    mesh.run_for(600.0);
    let refused_again = mesh.status(3).counters.custody_refused - refused;
    assert!((1..1000).contains(&refused_again), "{refused_again}");
}
