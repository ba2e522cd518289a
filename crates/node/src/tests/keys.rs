//! Revoking, rotating and enrolling while messages wait.

use embermesh_api::Outcome::Delivered;
use embermesh_api::Refusal;
use embermesh_bundle::Class::{Alert, Reading, Task};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{NodeId, Wire};
use embermesh_keyring::{Body, Keyring};
use embermesh_trust::{Certificate, Ruling};
use embermesh_wire::Purpose;
use embermesh_wire::piece::{Head, Piece, SealKind, Travel};

use super::mesh::{Mesh, ROGUE};
use super::rogue::silent;

pub(super) fn revocation(node: u32) -> Ruling {
    Ruling::Revoke { node: NodeId(node), up_to_generation: 0 }
}

/// Restarts the node with its next keys. Nobody else has been told.
pub(super) fn rotate(mesh: &mut Mesh, node: u32) -> Certificate {
    let old = mesh.roster.get(NodeId(node)).unwrap();
    let new = mesh.authority.certify(old.node, old.role, old.issuer, old.generation + 1);
    mesh.roster.insert(new.clone());
    mesh.start(node);
    new
}

#[test]
fn a_revoked_drone_is_refused_everywhere_and_what_it_held_is_sent_again() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Drone, Sensor], &[(1, 2), (3, 4), (4, 5)]);
    let id = mesh.send(3, 1, Reading, b"fire");
    mesh.run_for(60);
    assert!(mesh.owes(4, id));

    mesh.publish(1, revocation(4));
    mesh.start(1);
    mesh.connect(2, 3);
    mesh.connect(3, 5);
    mesh.connect(1, 4);
    mesh.connect(2, 4);
    mesh.run_for(90);
    assert_eq!((mesh.bodies(1), mesh.outcomes(id)), (vec!["fire"], vec![Delivered]));
    assert!(mesh.neighbours(4).is_empty());

    // Alone after a power loss, a node has only its own disk to go by.
    mesh.cut(3, 5);
    mesh.start(5);
    mesh.start(4);
    mesh.run_for(90);
    assert_eq!((mesh.neighbours(4), mesh.neighbours(5)), (vec![], vec![]));
}

#[test]
fn what_a_revoked_sensor_sends_through_a_node_that_has_not_heard_is_refused() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.capture(&[2], silent);
    let mut id = mesh.send(2, 1, Reading, b"honest");
    id.flow.source = NodeId(ROGUE);
    mesh.rogue().voice.forge(2, id, Purpose::Forward, b"revoked");
    mesh.run_for(30);
    assert!(mesh.owes(2, id));
    mesh.publish(1, revocation(ROGUE));
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(mesh.bodies(1), ["honest"]);
    assert!(!mesh.owes(2, id));
}

/// A reading and a task wait on either side of a cut while `change` is made, and one more of each follows it.
#[track_caller]
fn loses_nothing(case: &str, change: impl Fn(&mut Mesh)) {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)]);
    mesh.run_for(30);
    mesh.cut(2, 3);
    let mut ids = vec![mesh.send(4, 1, Reading, b"reading"), mesh.send(1, 4, Task, b"before")];
    mesh.run_for(30);
    change(&mut mesh);
    mesh.run_for(30);
    ids.extend([mesh.send(4, 1, Reading, b"reading"), mesh.send(1, 4, Task, b"after")]);
    mesh.connect(2, 3);
    mesh.run_for(300);
    assert_eq!((mesh.bodies(1), mesh.bodies(4)), (vec!["reading"; 2], vec!["before", "after"]), "{case}");
    assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]), "{case}");
}

#[test]
fn rotation_loses_no_waiting_message() {
    for (node, other) in [(1, 4), (4, 1)] {
        loses_nothing(&format!("{node}, announced"), |mesh| {
            let new = rotate(mesh, node);
            mesh.publish(other, Ruling::Announce(new));
        });
        loses_nothing(&format!("{node}, by new credentials"), |mesh| {
            rotate(mesh, node);
            mesh.start(other);
        });
    }
    loses_nothing("both, twice", |mesh| {
        [1, 4, 4, 1].into_iter().for_each(|node| _ = rotate(mesh, node));
        mesh.start(4);
    });
}

#[test]
fn a_source_may_get_its_posts_next_certificate_before_the_post_has_those_keys() {
    loses_nothing("the sensor is served first", |mesh| {
        let post = mesh.roster.get(NodeId(1)).unwrap();
        mesh.roster.insert(mesh.authority.certify(post.node, post.role, post.issuer, 1));
        let new = rotate(mesh, 4);
        mesh.publish(4, Ruling::Announce(new));
    });
}

/// A known failure: journal/bugs/rotating-two-nodes-stops-their-messages.md.
#[test]
#[should_panic(expected = "it waits for the post's next keys")]
fn a_node_may_be_enrolled_in_the_middle_of_its_posts_rotation() {
    let mut mesh = Mesh::new(&[Post], &[(1, 2)]);
    mesh.roster.insert(mesh.authority.certify(NodeId(1), Post, true, 1));
    mesh.roster.insert(mesh.authority.certify(NodeId(2), Sensor, false, 0));
    mesh.start(2);
    mesh.send(2, 1, Reading, b"first");
    mesh.run_for(90);
    assert_eq!(mesh.bodies(1), ["first"], "it waits for the post's next keys");
}

/// A known failure: journal/bugs/spare-seals-for-a-revoked-key.md.
#[test]
#[should_panic(expected = "it waits for the post's next keys")]
fn a_source_that_hears_no_refusal_may_get_new_credentials_before_its_post() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    mesh.roster.insert(mesh.authority.certify(NodeId(1), Post, true, 1));
    mesh.start(3);
    mesh.send(3, 1, Reading, b"first");
    mesh.run_for(60);
    mesh.cut(2, 3);
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(mesh.bodies(1), ["first"], "it waits for the post's next keys");
}

#[test]
fn a_refused_source_falls_back_from_a_joint_key_that_is_not_announced() {
    keeps_to_the_announced_joint_key(|sensor| sensor.fall_back(NodeId::ANY_POST));
}

/// A known failure: journal/bugs/spare-seals-for-a-revoked-key.md.
#[test]
#[should_panic(expected = "it seals for a key that no post has")]
fn new_credentials_do_not_move_a_source_to_a_joint_key_that_is_not_announced() {
    keeps_to_the_announced_joint_key(|_| ());
}

fn keeps_to_the_announced_joint_key(prompt: impl Fn(&mut Keyring)) {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let flow = mesh.send(2, 0, Reading, b"").flow;
    let mut sensor = Keyring::new(mesh.authority.give_joint_key(&mesh.credentials(2), 1));
    let is_for_the_first_key = |sensor: &mut Keyring| {
        let (head, mut buffer) = (Head::from_bytes(&[0, 9, 0, 4]).unwrap(), Vec::new());
        let piece = sensor.make_piece(&flow, 0, head, Body::Plain(b"41 C"), &mut buffer);
        Keyring::new(mesh.credentials(1)).is_genuine(&flow, &piece)
    };
    prompt(&mut sensor);
    assert!(!is_for_the_first_key(&mut sensor));
    sensor.keep_to(Default::default());
    assert!(is_for_the_first_key(&mut sensor), "it seals for a key that no post has");
    sensor.announce(mesh.authority.decree(Ruling::Announce(mesh.authority.certify_joint_key(1))).into());
    assert!(!is_for_the_first_key(&mut sensor));
}

#[test]
fn a_node_that_is_enrolled_after_a_rotation_gives_its_mirror_seals_in_force() {
    sensor_3_misses_a_rotation(Mesh::new(&[Post, Sensor], &[]));
}

#[test]
fn a_node_that_gets_credentials_after_a_rotation_gives_its_mirror_seals_in_force() {
    sensor_3_misses_a_rotation(Mesh::new(&[Post, Sensor, Sensor], &[]));
}

#[track_caller]
fn sensor_3_misses_a_rotation(mut mesh: Mesh) {
    let new = rotate(&mut mesh, 1);
    mesh.publish(2, Ruling::Announce(new));
    mesh.publish(2, revocation(1));
    mesh.roster.insert(mesh.authority.certify(NodeId(3), Sensor, false, 0));
    [1, 3, 3].into_iter().for_each(|node| mesh.start(node));
    mesh.send(3, 1, Reading, b"first");
    mesh.connect(2, 3);
    mesh.run_for(60);
    mesh.cut(2, 3);
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(mesh.bodies(1), ["first"]);
}

#[test]
fn revoking_the_old_keys_loses_no_waiting_message() {
    for node in [1, 4] {
        loses_nothing(&node.to_string(), |mesh| {
            let new = rotate(mesh, node);
            mesh.publish(1, Ruling::Announce(new));
            mesh.publish(1, revocation(node));
        });
    }
}

#[test]
fn a_posts_revoked_key_cannot_forge_readings_for_its_successor() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let flow = mesh.send(2, 1, Reading, b"").flow;
    let head = Head {
        extensions: Vec::new(),
        accepted_s: None,
        lifetime_ms: 9,
        floor: 0,
        len: 0,
        first: None,
        order: None,
        mark: None,
        retry: None,
        seal: SealKind::Tag,
    };
    // A pair key is the same at both ends, so whoever has the post's old secret can make this tag too.
    let mut sealed = Vec::new();
    Keyring::new(mesh.credentials(2)).seal(&flow, 7, &head, b"", &mut sealed);
    let piece = Piece { seq: 7, head, travel: Travel::default(), coding: Default::default(), sealed: &sealed };

    rotate(&mut mesh, 1);
    let mut successor = Keyring::new(mesh.credentials(1));
    assert!(successor.is_genuine(&flow, &piece));
    successor.revoke(NodeId(1), 0);
    assert!(!successor.is_genuine(&flow, &piece));
}

#[test]
fn a_post_enrolled_later_works_with_old_sensors_once_it_is_announced() {
    let mut mesh = super::late_announcements::of_0_6(&[Post, Sensor], &[(1, 2)], &[]);
    let post = mesh.authority.certify(NodeId(3), Post, true, 0);
    mesh.roster.insert(post.clone());
    mesh.start(3);
    mesh.connect(2, 3);
    assert_eq!(mesh.try_send(2, 3, Reading, b"reading"), Err(Refusal::AwaitingKey));
    let mut ids = vec![mesh.send(2, 3, Alert, b"alert"), mesh.send(3, 2, Task, b"task")];
    mesh.run_for(60);
    mesh.publish(3, Ruling::Announce(post));
    mesh.run_for(90);
    ids.push(mesh.send(2, 3, Reading, b"reading"));
    assert!(super::coding::is_encrypted(&mut mesh, ids[2]));
    mesh.run_for(300);
    assert_eq!((mesh.bodies(3), mesh.bodies(2)), (vec!["alert", "reading"], vec!["task"]));
    assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]));
}

#[test]
fn a_post_refuses_tasks_for_a_stranger_or_a_revoked_node_until_one_is_announced() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    assert_eq!(mesh.try_send(1, 3, Task, b"task"), Err(Refusal::UnknownNode));
    let newcomer = mesh.authority.certify(NodeId(3), Sensor, false, 0);
    mesh.publish(1, Ruling::Announce(newcomer));
    mesh.publish(1, revocation(2));
    mesh.start(1);
    assert_eq!(mesh.try_send(1, 2, Task, b"task"), Err(Refusal::RevokedNode));
    let successor = rotate(&mut mesh, 2);
    mesh.publish(1, Ruling::Announce(successor));
    let id = mesh.send(1, 2, Task, b"task");
    mesh.send(1, 3, Task, b"task");
    mesh.run_for(90);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

#[test]
fn an_issuer_that_has_no_roster_refuses_no_device() {
    let mut mesh = Mesh::new(&[Post, Sensor, Drone], &[(2, 3)]);
    mesh.roster.insert(mesh.authority.certify(NodeId(3), Drone, true, 1));
    mesh.start(3);
    let id = mesh.send(3, 2, Task, b"task");
    mesh.run_for(90);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

#[test]
fn a_sensor_that_nobody_has_announced_and_its_post_both_name_that_cause() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    let newcomer = mesh.authority.certify(NodeId(3), Sensor, false, 0);
    mesh.roster.insert(newcomer.clone());
    mesh.start(3);
    mesh.connect(2, 3);
    let id = mesh.send(3, 1, Reading, b"reading");
    for _ in 0..60 {
        mesh.run_for(20);
        let (post, relay, sensor) = (mesh.status(1), mesh.status(2), mesh.status(3));
        assert_eq!((post.unannounced, post.counters.rejected), (vec![NodeId(3)], 0));
        assert_eq!(sensor.seals_refused_by, [NodeId(1)]);
        assert!(!sensor.over_capacity && !relay.over_capacity);
    }
    mesh.publish(2, Ruling::Announce(newcomer));
    mesh.run_for(120);
    assert_eq!(mesh.outcomes(id), [Delivered]);
    assert_eq!((mesh.status(1).unannounced, mesh.status(3).seals_refused_by), (vec![], vec![]));
}
