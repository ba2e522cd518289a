//! What is accepted is kept, moves on, and arrives once.

mod carried_receipts;
mod full_air;
mod last_disk;
mod next_hop;
mod second_copies;
mod urgent_cargo;

use embermesh_api::{Entry, Outcome, Read, Reply, Request};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_bundle::{Class, NodeId};
use embermesh_lab::faults::Action::{Kill, StartApplication, StopApplication};
use embermesh_lab::sim::{Harness, Options};
use embermesh_store::SimDisk;

use crate::*;

#[test]
fn a_failed_write_or_sync_is_never_followed_by_accepted() {
    for fail in [SimDisk::fail_next_write, SimDisk::fail_next_sync] {
        let mut mesh = pair();
        mesh.run_for(1.0);
        fail(mesh.disk(2));
        let call = mesh.mesh().request(NodeId(2), submit(envelope(1, Class::Reading, Some("key")))).unwrap();
        mesh.run_for(5.0);
        assert!(matches!(mesh.mesh().take_reply(call), Some(None)), "the node must stop without an answer");

        let id = accepted(mesh.call(2, submit(envelope(1, Class::Reading, Some("key")))));
        mesh.act(2, POWER_CUT);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(1), [id]);
    }
}

#[test]
fn a_second_copy_that_was_confirmed_survives_a_failed_write_or_sync_and_a_power_cut() {
    for fail in [None, Some(SimDisk::fail_next_write as fn(&SimDisk)), Some(SimDisk::fail_next_sync)] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
        mesh.connect(2, 3);
        mesh.run_for(60.0);
        let id = mesh.reading(2, 1, DAY_S);
        fail.inspect(|fail| fail(mesh.disk(3)));
        // The source hears of nothing sooner than this asks, so the cut falls just after the signal.
        let is_confirmed = |mesh: &mut Harness| {
            let call = mesh.mesh().request(NodeId(2), Request::Trace(id)).unwrap();
            matches!(mesh.mesh().take_reply(call), Some(Some(Reply::Trace(trace))) if !trace.copies_on.is_empty())
        };
        assert!(mesh.run_until(120.0, is_confirmed));
        assert_eq!(mesh.mesh().reopenings().len(), usize::from(fail.is_some()));
        mesh.act(2, [Kill]);
        mesh.act(3, POWER_CUT);
        mesh.meet(1, 3, 60.0);
        assert_eq!(mesh.delivered(1), [id]);
    }
}

#[test]
fn a_busy_small_node_keeps_a_key_for_a_minute() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    mesh.connect(1, 2);
    mesh.run_for(20.0);
    let with_key = |key: u32| submit(envelope(1, Class::Reading, Some(&key.to_string())));
    let first = accepted(mesh.call(2, with_key(0)));
    for key in 1..250 {
        accepted(mesh.call(2, with_key(key)));
        mesh.run_for(0.2);
    }
    assert_eq!(accepted(mesh.call(2, with_key(0))), first);
}

#[test]
fn a_retry_under_the_same_key_yields_the_same_message_after_a_power_cut() {
    let mut mesh = pair();
    let first = accepted(mesh.call(2, submit(envelope(1, Class::Reading, Some("a")))));
    mesh.act(2, POWER_CUT);
    assert_eq!(accepted(mesh.call(2, submit(envelope(1, Class::Reading, Some("a"))))), first);
    let second = accepted(mesh.call(2, submit(envelope(1, Class::Reading, Some("b")))));
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.received(1), sorted([first, second]));
}

#[test]
fn a_message_is_on_a_second_disk_within_thirty_seconds() {
    let mut mesh = Harness::new(&[Post, Sensor, Sensor]);
    mesh.connect(2, 3);
    let ids = mesh.readings(2, 1, 5);
    mesh.run_for(30.0);
    mesh.act(2, [Kill]);
    mesh.meet(1, 3, 60.0);
    assert_eq!(mesh.received(1), ids);
}

#[test]
fn a_second_copy_goes_elsewhere_if_the_chosen_neighbour_has_silently_left() {
    for source in [Drone, Sensor] {
        for leaves_after_s in 0..12 {
            let mut mesh = Harness::new(&[Post, source, Sensor, Sensor]);
            mesh.connect(2, 3);
            mesh.run_for(20.0);
            // The newer neighbour is the first choice.
            mesh.connect(2, 4);
            mesh.run_for(20.0);
            let id = mesh.reading(2, 1, DAY_S);
            mesh.run_for(leaves_after_s.into());
            mesh.cut(2, 4);
            mesh.run_for(30.0 - f64::from(leaves_after_s));
            mesh.act(2, [Kill]);
            mesh.meet(1, 3, 60.0);
            assert_eq!(mesh.delivered(1), [id], "a {source:?} whose neighbour left after {leaves_after_s} s");
        }
    }
}

#[test]
fn a_second_copy_goes_elsewhere_if_the_chosen_neighbour_is_heard_but_does_not_answer() {
    // A carrier's first choice is a post, however poor the link to it.
    let mut workload = Harness::workload(&[Post, Drone, Sensor, Post]);
    workload.radios[0].delay_ms = 1000.0;
    let mut on_one_disk = Vec::new();
    for seed in 0..100 {
        workload.seed = seed;
        let mut mesh = Harness::of(workload.clone(), Options::default());
        mesh.connect(2, 3);
        mesh.connect_with_loss(2, 4, 0.6);
        mesh.run_for(120.0);
        let id = mesh.reading(2, 1, DAY_S);
        mesh.run_for(30.0);
        if !mesh.holds(3, id) && !mesh.holds(4, id) {
            on_one_disk.push(seed);
        }
    }
    assert_eq!(on_one_disk, [0; 0]);
}

#[test]
fn a_lost_second_copy_is_made_again_whichever_end_is_left() {
    for (first, second) in [(2, 3), (3, 2)] {
        let mut mesh = Harness::new(&[Post, Sensor, Sensor, Sensor]);
        mesh.connect(2, 3);
        let id = mesh.reading(2, 1, DAY_S);
        mesh.run_for(30.0);
        mesh.act(first, [Kill]);
        mesh.meet(second, 4, 120.0);
        mesh.act(second, [Kill]);
        mesh.meet(1, 4, 60.0);
        assert_eq!(mesh.delivered(1), [id]);
    }
}

#[test]
fn a_chain_whose_links_are_never_up_together_delivers_both_ways() {
    let mut mesh = Harness::new(&[Post, Truck, Drone, Sensor]);
    let (reading, task) = (mesh.reading(4, 1, DAY_S), mesh.task(1, 4, DAY_S));
    for (a, b) in [(4, 3), (3, 2), (2, 1), (3, 2), (4, 3), (3, 2), (2, 1), (3, 2), (4, 3)] {
        mesh.meet(a, b, 20.0);
        mesh.run_for(60.0);
    }
    assert_eq!((mesh.delivered(1), mesh.delivered(4)), (vec![reading], vec![task]));
}

#[test]
fn a_message_waits_through_a_restart_for_an_application_that_is_not_attached() {
    let mut mesh = pair();
    mesh.act(1, [StopApplication]);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.outcomes(id), [], "a receipt must wait for the application");
    mesh.act(1, POWER_CUT);
    mesh.act(1, [StartApplication]);
    mesh.run_for(5.0);
    assert_eq!(mesh.delivered(1), [id]);
}

#[test]
fn a_copy_that_comes_just_before_its_end_is_recognised_after_a_flood_and_a_restart() {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Drone]);
    let id = mesh.reading(2, 1, 600.0);
    mesh.meet(2, 3, 30.0);
    assert!(mesh.holds(3, id));
    mesh.connect(1, 2);
    mesh.readings(2, 1, 5000);
    mesh.run_for(60.0);
    mesh.act(1, POWER_CUT);
    let left_s = 590.0 - mesh.mesh().now_s();
    mesh.run_for(left_s);
    mesh.meet(1, 3, 8.0);
    assert!(!mesh.holds(3, id));
    assert_eq!(mesh.delivered(1).iter().filter(|&&delivered| delivered == id).count(), 1);
    assert_eq!(mesh.delivered(1).len(), 5001);
}

#[test]
fn a_file_crosses_a_flapping_link_with_restarts_at_both_ends_and_little_is_sent_twice() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 64_000_000);
    let mut mesh = Harness::of(workload, Options::default());
    let file: Vec<u8> = (0..5_000_000u32).map(|at| (at % 251) as u8).collect();
    let id = mesh.send(2, 1, Class::Bulk, &file, DAY_S).unwrap();
    mesh.act(1, [StopApplication]);
    let (mut sent, mut cuts) = (0, 0);
    while mesh.holdings(1).iter().map(|holding| holding.held.count()).sum::<u64>() < 2442 {
        mesh.meet(1, 2, 3.0);
        mesh.run_for(2.0);
        cuts += 1;
        assert!(cuts < 100);
        if cuts % 4 == 0 {
            let node = 1 + cuts / 4 % 2;
            sent += if node == 2 { mesh.status(2).counters.pieces_sent } else { 0 };
            mesh.act(node, POWER_CUT);
        }
    }
    sent += mesh.status(2).counters.pieces_sent;
    assert!(sent <= 2442 + 16 * u64::from(cuts), "{sent} pieces over {cuts} cuts");

    let read = Read { from: None, max_entries: 1, wait: Duration::from_secs(5) };
    let Reply::Inbox(page) = mesh.call(1, Request::ReadInbox(read)) else { panic!() };
    assert!(matches!(&page.items[..], [(Entry::Message(delivery), _)] if delivery.id == id));
    let mut body = Vec::new();
    while body.len() < file.len() {
        let request = Request::ReadBody { id, offset: body.len() as u64, max_bytes: 700_001 };
        let Reply::Body(part) = mesh.call(1, request) else { panic!() };
        body.extend(part);
    }
    assert!(body == file);
}

#[test]
fn a_source_that_floods_a_looped_mesh_leaves_the_others_their_share() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor, Sensor, Sensor]);
    workload.radios[0].rate_bps = 50_000;
    let mut mesh = Harness::of(workload, Options::default());
    // Beside a neighbour it would refuse most of them.
    let flood = mesh.readings(3, 1, 4000);
    [(1, 2), (2, 3), (2, 4), (3, 4), (4, 5), (5, 3)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(60.0);
    assert!(flood.len() - mesh.delivered(1).len() >= 3000);
    for _ in 0..5 {
        let id = mesh.reading(5, 1, DAY_S);
        mesh.run_for(30.0);
        assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);
    }
    assert!(mesh.status(3).over_capacity);
}

#[test]
fn status_shows_a_stall() {
    let mut mesh = pair();
    mesh.connect(1, 2);
    mesh.reading(2, 1, DAY_S);
    mesh.run_for(20.0);
    mesh.reading(2, 3, DAY_S);
    mesh.run_for(600.0);
    let status = mesh.status(2);
    assert!(status.oldest_owed_s.is_some_and(|age_s| (599.0..601.0).contains(&age_s)), "{status:?}");
    assert!(status.neighbours[0].last_progress_s_ago.is_some_and(|ago_s| ago_s > 500.0), "{status:?}");
}

#[test]
fn readings_reach_a_second_disk_over_a_slow_link_that_is_full_of_large_tasks() {
    for (to, both_ways) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut workload = Harness::workload(&[Post, Post, Post]);
        workload.radios[0].rate_bps = 20_000;
        let mut mesh = Harness::of(workload, Options::default());
        for (from, to) in [(2, 1), (1, 2)].into_iter().take(1 + usize::from(both_ways)).flat_map(|ends| [ends; 4]) {
            mesh.send(from, to, Class::Task, &[1; 65_536], DAY_S).unwrap();
        }
        let readings = mesh.readings(2, to, 50);
        mesh.connect(1, 2);
        // The readings need 8 s of the radio. Each lane of each end has its turn, and a tenth of the time is left idle.
        mesh.run_for(30.0 + if both_ways { 48.0 } else { 24.0 });
        mesh.act(2, [Kill]);
        mesh.meet(1, 3, 120.0);
        assert_eq!(mesh.received(to).iter().filter(|id| readings.contains(id)).count(), 50, "{to} {both_ways}");
    }
}

#[test]
fn fresh_readings_do_not_keep_older_ones_from_a_second_disk() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.radios[0].rate_bps = 20_000;
    let mut mesh = Harness::of(workload, Options::default());
    let send = |mesh: &mut Harness| mesh.send(2, 1, Class::Reading, &[1; 1000], DAY_S).unwrap();
    let older: Vec<_> = (0..60).map(|_| send(&mut mesh)).collect();
    mesh.run_for(60.0);
    mesh.connect(1, 2);
    // The older ones need 24 s of the radio, so they are due in 54 s. The fresh ones would fill half of it.
    let mut fresh = Vec::new();
    for _ in 0..67 {
        fresh.push(send(&mut mesh));
        mesh.run_for(0.8);
    }
    mesh.act(2, [Kill]);
    let delivered = mesh.delivered(1);
    assert_eq!(older.iter().filter(|id| delivered.contains(id)).count(), older.len());
    let position = |id| delivered.iter().position(|one| one == id).unwrap();
    assert!(position(&fresh[4]) < position(&older[59]), "fresh readings still have their turns");
}
