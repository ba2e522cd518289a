//! Storing and spreading the decrees of a whole fleet.

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Reply, Request};
use embermesh_bundle::Class::{Alert, Reading, Task};
use embermesh_bundle::NodeId;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_trust::{Authority, Ruling};
use embermesh_vault::Placeholder;

use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use crate::decrees::DecreeNote;

const FLEET: u32 = 4162;
const SMALL_BYTES: u64 = 128_000;

/// The decrees that rotate `count` sensors.
fn rotations(mesh: &Mesh, count: u32) -> Vec<Ruling> {
    let announcement = |node| Ruling::Announce(mesh.authority.certify(NodeId(node), Sensor, false, 1));
    (100..100 + count).flat_map(|node| [announcement(node), revocation(node)]).collect()
}

fn revoked(mesh: &mut Mesh, node: u32) -> usize {
    mesh.core(node).common().keyring.revocations().len()
}

fn bytes_on_air(mesh: &mut Mesh) -> usize {
    mesh.tape.drain(..).map(|datagram| datagram.bytes.len()).sum()
}

#[track_caller]
fn assert_works(mesh: &mut Mesh) {
    assert!(mesh.status(2).store_free_bytes > SMALL_BYTES / 2);
    let ids = [mesh.send(2, 1, Reading, b"reading"), mesh.send(1, 2, Task, b"task")];
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(ids.map(|id| mesh.outcomes(id)), [[Delivered], [Delivered]]);
}

#[test]
fn a_small_store_keeps_the_revocations_of_a_whole_fleet_and_still_works() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(2, SMALL_BYTES)]);
    rotations(&mesh, FLEET).into_iter().for_each(|ruling| mesh.publish(1, ruling));
    mesh.run_for(90);
    mesh.cut(1, 2);
    mesh.start(2);
    assert_eq!(revoked(&mut mesh, 2), FLEET as usize);
    assert_works(&mut mesh);
}

#[test]
fn a_post_that_has_lost_its_disk_learns_of_a_rotation_from_the_small_node_itself() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(2, SMALL_BYTES)]);
    let (enrolled, new) = (mesh.roster.clone(), rotate(&mut mesh, 2));
    let others = rotations(&mesh, 40);
    for rulings in [&others[..40], &[Ruling::Announce(new), revocation(2)], &others[40..]] {
        rulings.iter().for_each(|ruling| mesh.publish(1, ruling.clone()));
        mesh.run_for(30);
    }
    mesh.cut(1, 2);
    mesh.start(2);
    mesh.roster = enrolled;
    mesh.burn(1);
    mesh.start(1);
    mesh.connect(1, 2);
    mesh.run_for(30);
    mesh.send(2, 1, Alert, b"fire");
    mesh.run_for(60);
    assert_eq!(mesh.core(1).common().keyring.revoked_up_to(NodeId(2)), Some(0));
    assert_eq!(mesh.bodies(1), ["fire"]);
}

#[test]
fn a_store_that_an_earlier_release_filled_with_revocations_recovers() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[], &[(2, SMALL_BYTES)]);
    let mut count = 0;
    while let Ok(permit) = mesh.core(2).common().vault.permit_to_note(0) {
        let decree = mesh.authority.decree(revocation(100 + count));
        mesh.core(2).common_mut().vault.write_note(&permit, &DecreeNote(Box::new(decree)));
        count += 1;
    }
    mesh.run_for(60);
    for _ in 0..2 {
        mesh.start(2);
        mesh.run_for(60);
    }
    assert_eq!(revoked(&mut mesh, 2), count as usize);
    assert_works(&mut mesh);
}

#[test]
fn a_revocation_that_finds_no_room_is_written_once_there_is_some() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(2, SMALL_BYTES)]);
    mesh.run_for(30);
    let (vault, mut ballast) = (&mut mesh.core(2).common_mut().vault, Vec::new());
    while let Ok(permit) = vault.permit_to_free(1) {
        ballast.push(vault.write_note(&permit, &Placeholder));
    }
    mesh.publish(1, revocation(100));
    mesh.run_for(10);
    mesh.cut(1, 2);
    ballast.into_iter().for_each(|slot| mesh.core(2).common_mut().vault.erase(slot));
    mesh.run_for(120);
    mesh.start(2);
    assert_eq!(revoked(&mut mesh, 2), 1);
}

#[test]
fn neighbours_send_only_the_decrees_that_differ() {
    let mut mesh = Mesh::new(&[Post, Post], &[]);
    let mut rulings = rotations(&mesh, 500);
    for (index, ruling) in rulings.split_off(992).into_iter().enumerate() {
        mesh.publish(1 + index as u32 / 4, ruling);
    }
    rulings.into_iter().for_each(|ruling| [1, 2].into_iter().for_each(|node| mesh.publish(node, ruling.clone())));
    bytes_on_air(&mut mesh);
    mesh.connect(1, 2);
    mesh.run_for(30);
    let digest = mesh.core(1).decrees().digest();
    assert_eq!((mesh.core(2).decrees().digest(), revoked(&mut mesh, 2)), (digest, 500));
    assert!(bytes_on_air(&mut mesh) < 15_000);
}

#[test]
fn messages_do_not_wait_for_a_flood_of_decrees() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    rotations(&mesh, FLEET).into_iter().for_each(|ruling| mesh.publish(1, ruling));
    let ids = [(1, 2, Task), (2, 1, Alert), (2, 1, Reading)]
        .map(|(from, to, class)| mesh.send(from, to, class, &[b'x'; 2000]));
    // After a restart a node must offer what it has, and the answers come the way of the decrees.
    mesh.start(2);
    mesh.connect(1, 2);
    while mesh.neighbours(2).is_empty() {
        mesh.run_for(1);
    }
    mesh.run_for(4);
    assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]));
    let all = mesh.core(1).decrees().digest();
    assert_ne!(mesh.core(2).decrees().digest(), all, "the flood is over already");
}

#[test]
fn a_data_folder_that_moves_to_a_new_fleet_leaves_the_old_decrees_behind() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.publish(1, revocation(2));
    mesh.publish(1, Ruling::Announce(mesh.authority.certify(NodeId(2), Sensor, false, 1)));
    mesh.authority = Authority::from_seed([8; 32]);
    mesh.roster = mesh.roster.iter().map(|old| mesh.authority.certify(old.node, old.role, old.issuer, 0)).collect();
    mesh.start(1);
    mesh.start(2);
    assert_works(&mut mesh);
    assert_eq!(mesh.status(2).counters.rejected, 0);
}

#[test]
fn decrees_that_are_published_at_a_lone_small_node_outlive_its_restart() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[], &[(2, SMALL_BYTES)]);
    for round in rotations(&mesh, 80).chunks(80) {
        round.iter().for_each(|ruling| mesh.publish(2, ruling.clone()));
        mesh.run_for(1);
        mesh.start(2);
        mesh.connect(1, 2);
        mesh.run_for(30);
        let digest = mesh.core(1).decrees().digest();
        assert_eq!(mesh.core(2).decrees().digest(), digest);
        // The next meeting shows that they have spread, which makes room for more.
        mesh.start(1);
        mesh.run_for(60);
        mesh.cut(1, 2);
    }
    assert_eq!(revoked(&mut mesh, 1), 80);
}

/// Publishes at node 2 as many as it takes of 400 announcements, and returns how many that is.
fn publish_hundreds(mesh: &mut Mesh, first: u32) -> usize {
    let is_taken = |&node: &u32| {
        let decree = mesh.authority.decree(Ruling::Announce(mesh.authority.certify(NodeId(node), Sensor, false, 0)));
        matches!(mesh.call(2, Request::Publish(Box::new(decree))), Reply::Done)
    };
    (first..first + 400).take_while(is_taken).count()
}

#[test]
fn decrees_that_are_published_at_a_small_node_leave_room_for_its_messages() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[], &[(2, SMALL_BYTES)]);
    assert!(publish_hundreds(&mut mesh, 100) >= 80);
    for class in [Reading, Alert] {
        mesh.send(2, 1, class, &[b'x'; 300]);
    }
}

#[test]
fn published_decrees_give_their_room_back_within_a_meeting() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(2, SMALL_BYTES)]);
    for first in [100, 1000, 2000] {
        mesh.run_for(90);
        assert!(mesh.status(2).store_free_bytes > SMALL_BYTES * 2 / 3);
        assert!(publish_hundreds(&mut mesh, first) >= 80);
    }
    mesh.run_for(90);
    assert_works(&mut mesh);
}

#[test]
fn published_decrees_outlive_restarts_among_small_sensors() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(2, 3)], &[(2, SMALL_BYTES), (3, SMALL_BYTES)]);
    (100..140).for_each(|node| mesh.publish(2, revocation(node)));
    // The neighbour shows that it has them in its sums, and after a new meeting in its hello.
    for node in [3, 3, 2] {
        mesh.run_for(90);
        mesh.start(node);
    }
    mesh.start(3);
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(revoked(&mut mesh, 1), 40);
}
