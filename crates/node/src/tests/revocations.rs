//! Once a node has a revocation, nothing under that key counts there, and what an honest node accepted still arrives.

use std::time::Duration;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Request, Visit};
use embermesh_bundle::Class::{Reading, Task};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_trust::Ruling;

use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use crate::RadioSpec;

/// Gives `node` new keys, and publishes both decrees `at` some nodes.
fn rekey(mesh: &mut Mesh, node: u32, at: &[u32]) {
    let new = rotate(mesh, node);
    for &at in at {
        mesh.publish(at, Ruling::Announce(new.clone()));
        mesh.publish(at, revocation(node));
    }
}

/// The truck, which is node 2, calls at `node` and leaves again.
fn visit(mesh: &mut Mesh, node: u32) {
    mesh.connect(2, node);
    mesh.run_for(40);
    mesh.cut(2, node);
    mesh.run_for(120);
}

/// The application has an entry in hand, and reads no further.
fn stop_reading(mesh: &mut Mesh, node: u32, issuer: u32) {
    mesh.set_application_stuck(node, true);
    mesh.send(issuer, node, Reading, b"first");
    mesh.run_for(30);
}

#[test]
fn a_revoked_nodes_unread_messages_are_not_served() {
    for (class, restarts) in [(Task, false), (Task, true), (Reading, false), (Reading, true)] {
        let mut mesh = Mesh::new(&[Post, Post, if class == Task { Sensor } else { Post }], &[(1, 3), (2, 3)]);
        stop_reading(&mut mesh, 3, 1);
        mesh.send(2, 3, class, b"stand down");
        mesh.run_for(10);
        // The second is from a later start, which has its own place in the order.
        mesh.start(2);
        let last = mesh.send(2, 3, class, b"stand down again");
        mesh.run_for(30);
        assert!(mesh.owes(3, last));
        mesh.publish(1, revocation(2));
        mesh.send(1, 3, Task, b"carry on");
        mesh.run_for(10);
        if restarts {
            mesh.start(3)
        } else {
            mesh.set_application_stuck(3, false)
        }
        mesh.run_for(30);
        let mut bodies = mesh.bodies(3);
        bodies.retain(|&body| body != "(skipped)");
        assert_eq!(bodies, ["first", "carry on"], "{class}, {restarts}");
    }
}

#[test]
fn unread_tasks_of_a_rotated_issuer_still_run_in_order() {
    for is_in_reach in [true, false] {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        stop_reading(&mut mesh, 2, 1);
        let before = mesh.send(1, 2, Task, b"before");
        mesh.run_for(10);
        let new = rotate(&mut mesh, 1);
        mesh.publish(1, Ruling::Announce(new));
        let after = mesh.send(1, 2, Task, b"after");
        mesh.run_for(30);
        assert!(mesh.owes(2, after));
        if !is_in_reach {
            mesh.cut(1, 2);
        }
        mesh.publish(2, revocation(1));
        mesh.run_for(60);
        mesh.set_application_stuck(2, false);
        mesh.run_for(60);
        mesh.start(2);
        mesh.connect(1, 2);
        mesh.run_for(120);
        let tasks: Vec<_> = mesh.bodies(2).into_iter().filter(|&body| body != "first").collect();
        assert_eq!(tasks, ["before", "after"], "{is_in_reach}");
        assert_eq!([mesh.outcomes(before), mesh.outcomes(after)], [[Delivered], [Delivered]]);
    }
}

#[test]
fn a_successors_task_runs_though_it_is_behind_a_captured_posts_in_the_inbox() {
    let mut mesh = Mesh::new(&[Post, Sensor, Post], &[(1, 2), (2, 3)]);
    stop_reading(&mut mesh, 2, 3);
    mesh.send(1, 2, Task, b"stand down");
    mesh.run_for(5);
    mesh.burn(1);
    let new = rotate(&mut mesh, 1);
    mesh.publish(2, Ruling::Announce(new));
    let honest = mesh.send(1, 2, Task, b"carry on");
    mesh.run_for(90);
    assert_eq!(mesh.status(2).inbox_unread, 3);
    mesh.publish(2, revocation(1));
    mesh.set_application_stuck(2, false);
    mesh.run_for(90);
    assert_eq!((mesh.bodies(2), mesh.outcomes(honest)), (vec!["first", "carry on"], vec![Delivered]));
}

#[test]
fn a_successor_does_not_seal_a_captured_posts_tasks_again() {
    for is_published_first in [true, false] {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2)]);
        let captured = mesh.send(1, 3, Task, b"stand down");
        mesh.run_for(60);
        assert!(mesh.owes(2, captured));
        mesh.burn(1);
        let new = rotate(&mut mesh, 1);
        if !is_published_first {
            mesh.run_for(60);
            assert!(mesh.owes(1, captured));
            mesh.start(1);
        }
        let honest = mesh.send(1, 3, Task, b"carry on");
        for node in [3, 2] {
            mesh.publish(node, Ruling::Announce(new.clone()));
            mesh.publish(node, revocation(1));
        }
        mesh.run_for(60);
        assert!(!mesh.owes(1, captured) && !mesh.owes(2, captured));
        mesh.connect(2, 3);
        mesh.run_for(120);
        assert!(!mesh.bodies(3).contains(&"stand down"));
        assert_eq!(mesh.outcomes(honest), [Delivered], "{is_published_first}");
    }
}

#[test]
fn a_backlog_that_goes_by_carrier_is_sealed_again() {
    for (class, source, destination) in [(Reading, 3, 1), (Task, 1, 3)] {
        for rekeyed in [source, destination] {
            let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[]);
            visit(&mut mesh, destination);
            let id = mesh.send(source, destination, class, b"waiting");
            visit(&mut mesh, source);
            assert!(mesh.owes(2, id));
            rekey(&mut mesh, rekeyed, &[destination]);
            for node in [destination, source, destination, source] {
                visit(&mut mesh, node);
            }
            assert_eq!(mesh.bodies(destination), ["waiting"], "{class}, {rekeyed}");
            assert_eq!(mesh.outcomes(id), [Delivered], "{class}, {rekeyed}");
        }
    }
}

/// Post 1, and a chain of sensors to 6, which has 300 readings that wait at a cut behind node 4.
fn chain_with_a_backlog() -> (Mesh, Vec<MessageId>) {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (4, 5), (5, 6)]);
    mesh.run_for(30);
    let ids = (0..300).map(|_| mesh.send(6, 1, Reading, &[b'x'; 300])).collect();
    mesh.run_for(60);
    (mesh, ids)
}

#[test]
fn a_backlog_crosses_a_live_path_in_time_after_a_change_of_keys() {
    for (rekeyed, mirror_restarts) in [(1, false), (6, false), (1, true), (6, true)] {
        let (mut mesh, ids) = chain_with_a_backlog();
        if mirror_restarts {
            mesh.cut(5, 6);
        }
        rekey(&mut mesh, rekeyed, &[1, 5, 6]);
        mesh.run_for(10);
        if mirror_restarts {
            mesh.start(5);
            mesh.connect(5, 6);
        }
        mesh.connect(3, 4);
        mesh.run_for(90);
        assert_eq!(mesh.bodies(1).len(), ids.len(), "{rekeyed}, {mirror_restarts}");
    }
}

#[test]
fn a_mirror_is_given_the_new_seals_so_that_the_source_may_still_burn() {
    for rekeyed in [1, 6] {
        let (mut mesh, ids) = chain_with_a_backlog();
        rekey(&mut mesh, rekeyed, &[1, 6]);
        mesh.run_for(60);
        mesh.cut(5, 6);
        mesh.connect(3, 4);
        mesh.run_for(120);
        assert_eq!(mesh.bodies(1).len(), ids.len(), "{rekeyed}");
    }
}

#[test]
fn a_refusal_of_a_newcomer_does_not_spoil_its_mirrors_copy() {
    for burns_after_s in (30..200).step_by(10) {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        let newcomer = mesh.authority.certify(NodeId(3), Sensor, false, 0);
        mesh.roster.insert(newcomer.clone());
        mesh.start(3);
        mesh.connect(2, 3);
        mesh.send(3, 1, Reading, b"reading");
        while mesh.status(3).on_one_disk > 0 {
            mesh.run_for(1);
        }
        mesh.run_for(burns_after_s);
        mesh.cut(2, 3);
        mesh.publish(2, Ruling::Announce(newcomer));
        mesh.run_for(120);
        assert_eq!(mesh.bodies(1), ["reading"], "{burns_after_s}");
    }
}

#[test]
fn a_receipt_under_a_revoked_key_does_not_hide_the_delivery() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[]);
    let id = mesh.send(1, 3, Task, b"go");
    visit(&mut mesh, 1);
    visit(&mut mesh, 3);
    assert_eq!(mesh.bodies(3), ["go"]);
    rekey(&mut mesh, 3, &[1, 2]);
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    mesh.run_for(90);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

#[test]
fn a_mirror_of_a_revoked_sensor_blames_nobody_and_falls_quiet() {
    let mut mesh = Mesh::new(&[Post, Truck, Truck, Sensor], &[(2, 3), (3, 4)]);
    let id = mesh.send(4, 1, Reading, b"reading");
    mesh.run_for(60);
    assert!(mesh.owes(3, id));
    mesh.publish(3, revocation(4));
    mesh.publish(1, revocation(4));
    mesh.connect(1, 2);
    mesh.run_for(60);
    let distrusted = mesh.pieces_distrusted(1);
    mesh.run_for(600);
    assert_eq!((mesh.suspects(3), mesh.status(3).over_capacity), (vec![], false));
    assert_eq!(mesh.pieces_distrusted(1), distrusted);
}

#[test]
fn a_revoked_posts_flight_plan_is_no_longer_followed() {
    let mut mesh = Mesh::new(&[Post, Truck, Post, Sensor], &[(1, 2)]);
    let visits = vec![Visit { post: NodeId(3), from_s: 3600, until_s: 3700 }];
    mesh.call(1, Request::Plan { carrier: NodeId(2), visits });
    mesh.run_for(30);
    let follows_a_plan = |mesh: &mut Mesh| {
        let truck = mesh.core(2).common_mut();
        let prospects = truck.scheme.profile(Truck, truck.clock.now()).prospects;
        prospects.iter().any(|&(post, _)| post == NodeId(3))
    };
    mesh.publish(2, revocation(4));
    assert!(follows_a_plan(&mut mesh));
    mesh.publish(2, revocation(1));
    assert!(!follows_a_plan(&mut mesh));
    mesh.run_for(1);
    mesh.start(2);
    assert!(!follows_a_plan(&mut mesh));
}

#[test]
fn a_node_that_is_enrolled_later_has_the_revocation_from_its_credentials() {
    let mut mesh = Mesh::new(&[Post, Post, Sensor], &[]);
    mesh.send(1, 3, Task, b"stand down");
    mesh.decrees.push(mesh.authority.decree(Ruling::Revoke { node: NodeId(1), up_to_generation: 0 }));
    mesh.burn(3);
    mesh.start(3);
    mesh.connect(1, 3);
    mesh.run_for(120);
    assert_eq!((mesh.neighbours(3), mesh.bodies(3)), (vec![], vec![]));
    assert_eq!(mesh.core(3).common().keyring.other_posts(), [NodeId(2)]);
}

#[test]
fn messages_in_doubt_come_again_when_their_source_is_rotated() {
    for (class, source, destination) in [(Task, 1, 3), (Reading, 3, 1)] {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(2, source)]);
        let ids = ["one", "two"].map(|body| mesh.send(source, destination, class, body.as_bytes()));
        mesh.run_for(60);
        mesh.burn(destination);
        mesh.start(destination);
        mesh.connect(2, destination);
        mesh.run_for(900);
        assert_eq!(mesh.status(destination).in_doubt, 2);
        let new = rotate(&mut mesh, source);
        mesh.publish(source, Ruling::Announce(new));
        mesh.run_for(900);
        mesh.publish(source, revocation(source));
        mesh.run_for(30);
        assert_eq!(mesh.status(destination).in_doubt, 2, "{class}");
        mesh.call(destination, Request::SettleDoubt { had: vec![], lacks: ids.to_vec() });
        mesh.run_for(60);
        mesh.send(source, destination, class, b"three");
        mesh.run_for(60);
        assert_eq!(mesh.bodies(destination), ["one", "two", "three"], "{class}");
    }
}

#[test]
fn so_do_those_that_a_revocation_took_from_the_inbox_of_a_restored_disk() {
    for (class, source, destination) in [(Reading, 3, 1), (Task, 1, 3)] {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
        stop_reading(&mut mesh, destination, 2);
        let ids = ["one", "two"].map(|body| mesh.send(source, destination, class, body.as_bytes()));
        mesh.run_for(30);
        mesh.cut(2, source);
        let backup = mesh.hosts[&destination].disk.snapshot();
        rekey(&mut mesh, source, &[destination]);
        mesh.run_for(30);
        mesh.start(destination);
        mesh.run_for(30);
        assert_eq!(mesh.bodies(destination), ["first"]);
        mesh.decrees.push(mesh.authority.decree(revocation(source)));
        mesh.hosts.get_mut(&destination).unwrap().disk = backup;
        mesh.start(destination);
        mesh.run_for(30);
        mesh.connect(2, source);
        mesh.run_for(90);
        mesh.call(destination, Request::SettleDoubt { had: vec![], lacks: ids.to_vec() });
        mesh.run_for(60);
        assert_eq!(mesh.bodies(destination), ["first", "one", "two"], "{class}");
    }
}

#[test]
fn unread_reports_are_lodged_again_under_the_new_key() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2), (2, 3)]);
    let id = mesh.send(1, 3, Task, b"go");
    mesh.set_reports_unread(1);
    mesh.run_for(60);
    let new = rotate(&mut mesh, 1);
    mesh.publish(1, Ruling::Announce(new));
    mesh.run_for(60);
    mesh.publish(1, revocation(1));
    mesh.run_for(60);
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(900);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

/// Post 1, truck 2 and sensor 3, out of each other's reach. Since all have a decree, neighbours compare what they have.
fn apart_with_a_decree() -> Mesh {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[]);
    (1..=3).for_each(|node| mesh.publish(node, revocation(4)));
    mesh
}

#[test]
fn a_carrier_delivers_messages_that_it_brings_with_their_sources_new_keys() {
    for restarts in [false, true] {
        let mut mesh = apart_with_a_decree();
        rekey(&mut mesh, 3, &[2]);
        mesh.send(3, 1, Reading, b"reading");
        visit(&mut mesh, 3);
        if restarts {
            mesh.start(2);
        }
        mesh.connect(1, 2);
        mesh.run_for(if restarts { 120 } else { 30 });
        assert_eq!(mesh.bodies(1), ["reading"], "{restarts}");
    }
}

#[test]
fn a_carrier_that_brings_a_posts_new_keys_takes_a_copy_that_the_post_accepts() {
    for restarts in [false, true] {
        let mut mesh = apart_with_a_decree();
        rekey(&mut mesh, 1, &[1, 2]);
        mesh.send(3, 1, Reading, b"reading");
        if restarts {
            mesh.start(2);
        }
        visit(&mut mesh, 3);
        visit(&mut mesh, 1);
        assert_eq!(mesh.bodies(1), ["reading"], "{restarts}");
    }
}

#[test]
fn a_carrier_that_has_restarted_still_takes_new_seals() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[]);
    mesh.send(3, 1, Reading, b"reading");
    visit(&mut mesh, 3);
    rekey(&mut mesh, 1, &[1]);
    visit(&mut mesh, 1);
    mesh.start(2);
    visit(&mut mesh, 3);
    // Its copy is good now, which it cannot know. That must not keep the two talking.
    mesh.start(2);
    let before = mesh.status(2).counters.pieces_received;
    visit(&mut mesh, 3);
    assert!(mesh.status(2).counters.pieces_received - before <= 2);
    visit(&mut mesh, 1);
    assert_eq!(mesh.bodies(1), ["reading"]);
}

#[test]
fn a_rotated_source_still_sends_what_its_mirror_had_given_back() {
    for (class, source, destination) in [(Task, 1, 3), (Reading, 3, 1)] {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(2, source)]);
        let id = mesh.send(source, destination, class, b"waiting");
        mesh.run_for(60);
        mesh.burn(source);
        mesh.start(source);
        mesh.run_for(60);
        assert!(mesh.owes(source, id));
        rekey(&mut mesh, source, &[source, destination]);
        mesh.run_for(10);
        mesh.start(source);
        mesh.connect(2, destination);
        mesh.run_for(120);
        assert_eq!(mesh.bodies(destination), ["waiting"], "{class}");
    }
}

#[test]
fn even_if_that_takes_most_of_its_store() {
    let mut mesh = Mesh::with_caps(&[Post, Truck, Sensor], &[(2, 3)], &[(3, 500_000)]);
    let ids = [(); 130].map(|()| mesh.send(3, 1, Reading, &[b'x'; 2000]));
    mesh.run_for(60);
    mesh.burn(3);
    mesh.start(3);
    mesh.run_for(90);
    assert!(ids.iter().all(|&id| mesh.owes(3, id)));
    rekey(&mut mesh, 3, &[1, 2]);
    mesh.run_for(10);
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(1).len(), ids.len());
}

#[test]
fn a_task_outlives_the_loss_of_its_issuers_disk_between_the_steps_of_a_rotation() {
    for at in [1, 2] {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(1, 2)]);
        mesh.send(1, 3, Task, b"waiting");
        mesh.run_for(60);
        let new = rotate(&mut mesh, 1);
        mesh.run_for(if at == 1 { 0 } else { 15 });
        mesh.publish(at, Ruling::Announce(new));
        mesh.run_for(15);
        mesh.burn(1);
        mesh.start(1);
        mesh.run_for(60);
        mesh.publish(at, revocation(1));
        mesh.run_for(10);
        mesh.connect(2, 3);
        mesh.run_for(90);
        assert_eq!(mesh.bodies(3), ["waiting"], "published at {at}");
    }
}

#[test]
fn a_lost_sensors_backlog_reaches_the_quarantine_through_its_small_successor() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(2, 3)], &[(2, 128_000)]);
    (0..100).for_each(|count| _ = mesh.send(2, count % 2, Reading, &[b'x'; 300]));
    mesh.run_for(60);
    mesh.burn(2);
    mesh.decrees.push(mesh.authority.decree(revocation(2)));
    rekey(&mut mesh, 2, &[1]);
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!((mesh.status(1).quarantined, mesh.bodies(1).len()), (100, 0));
    mesh.run_for(7200);
    assert!(mesh.pieces_distrusted(1) <= 1000, "it is offered too often");
    assert!(mesh.hosts[&2].reports.is_empty());
}

#[test]
fn a_small_carrier_stores_a_revocation_together_with_the_next_keys() {
    let mut mesh = Mesh::with_caps(&[Post, Truck, Sensor], &[], &[(2, 128_000)]);
    for node in 100..140 {
        mesh.publish(1, Ruling::Announce(mesh.authority.certify(NodeId(node), Sensor, false, 0)));
    }
    visit(&mut mesh, 1);
    let new = rotate(&mut mesh, 3);
    for ruling in [Ruling::Announce(new), revocation(3)] {
        mesh.publish(3, ruling);
        visit(&mut mesh, 3);
    }
    mesh.start(2);
    visit(&mut mesh, 1);
    mesh.send(1, 3, Task, b"go");
}

#[test]
fn a_carrier_keeps_its_new_seals_when_it_passes_a_mirror_that_has_the_old() {
    for (mirror, rekeyed, restarts) in
        [(Sensor, 1, false), (Sensor, 1, true), (Sensor, 3, false), (Truck, 1, false), (Truck, 3, true)]
    {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor, mirror], &[(3, 4)]);
        let ids = [(); 10].map(|()| mesh.send(3, 1, Reading, b"reading"));
        mesh.run_for(60);
        assert!(mesh.owes(4, ids[9]));
        mesh.cut(3, 4);
        rekey(&mut mesh, rekeyed, &[1, 2]);
        mesh.run_for(120);
        visit(&mut mesh, 3);
        if restarts {
            mesh.start(2);
        }
        visit(&mut mesh, 4);
        visit(&mut mesh, 1);
        assert_eq!(mesh.bodies(1).len(), ids.len(), "{mirror}, {rekeyed}, {restarts}");
    }
}

#[test]
fn a_carrier_that_has_old_seals_from_a_mirror_takes_the_new_from_their_source() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[(3, 4)]);
    mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    mesh.cut(3, 4);
    rekey(&mut mesh, 1, &[1, 2, 3, 4]);
    mesh.run_for(120);
    for node in [4, 3, 1] {
        visit(&mut mesh, node);
    }
    assert_eq!(mesh.bodies(1), ["reading"]);
}

#[test]
fn a_source_whose_mirror_is_revoked_counts_it_no_more_and_finds_another() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(2, 3)]);
    let id = mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    assert!(mesh.owes(2, id));
    mesh.publish(3, revocation(2));
    mesh.run_for(1);
    assert_eq!(mesh.status(3).on_one_disk, 1);
    mesh.connect(3, 4);
    // As long as it waits for any mirror that has gone.
    mesh.run_for(75);
    assert!(mesh.owes(4, id));
}

/// A known failure: journal/cold-starts-on-modems.md.
#[test]
#[should_panic(expected = "it goes on calling")]
fn a_revoked_carrier_in_earshot_costs_a_modem_little() {
    let [alone, beside_it] = [&[(1, 3)][..], &[(1, 3), (1, 2)]].map(|links| {
        let mut mesh = Mesh::new(&[Post, Truck, Sensor], links);
        mesh.refit(RadioSpec::modem(5470, 240, Duration::from_millis(20)));
        mesh.publish(1, revocation(2));
        mesh.run_for(3600);
        mesh.tape.clear();
        mesh.run_for(3600);
        mesh.tape.iter().filter(|one| (one.from, one.to) == (1, 3)).map(|one| one.bytes.len()).sum::<usize>()
    });
    assert!(beside_it < 2 * alone, "it goes on calling: {beside_it} bytes in an hour, against {alone}");
}

#[test]
fn nothing_counts_as_forged_when_a_sensor_with_a_backlog_is_revoked_and_replaced() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    mesh.run_for(30);
    (0..4).for_each(|_| _ = mesh.send(3, 1, Reading, b"old"));
    mesh.run_for(30);
    mesh.publish(1, revocation(3));
    mesh.run_for(30);
    mesh.burn(3);
    let successor = rotate(&mut mesh, 3);
    mesh.connect(1, 2);
    (0..4).for_each(|_| _ = mesh.send(3, 1, Reading, b"new"));
    mesh.run_for(30);
    mesh.publish(1, Ruling::Announce(successor));
    mesh.run_for(300);
    assert_eq!(mesh.bodies(1), ["new"; 4]);
    assert_eq!(mesh.status(1).counters.rejected, 0, "honest items count as forged");
}
