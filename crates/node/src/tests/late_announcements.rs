//! A node that lacks an announcement cannot check or seal yet. That is no reason to discard, to accuse or to send plain text.

use std::time::Duration;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Address, Envelope, Fingerprint, Group, Intent, Refusal, Reply, Request, Visit};
use embermesh_bundle::Class::{Alert, Bulk, Reading, Task};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_bundle::{NodeId, Role};
use embermesh_keyring::Keyring;
use embermesh_trust::{Authority, Certificate, Ruling};
use embermesh_wire::object::{Charter, Content};

use super::coding::{is_encrypted, stores};
use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use crate::flight_plan::Itinerary;

/// Starts a new node, and returns its announcement.
fn enrol(mesh: &mut Mesh, node: u32, role: Role) -> Ruling {
    let certificate = mesh.authority.certify(NodeId(node), role, role != Sensor, 0);
    mesh.roster.insert(certificate.clone());
    mesh.start(node);
    Ruling::Announce(certificate)
}

/// A fleet that has no identity keys.
pub(super) fn of_0_6(roles: &[Role], links: &[(u32, u32)], caps: &[(u32, u64)]) -> Mesh {
    Mesh::of(Authority::from_seed([7; 32]).without_identity_keys(), roles, links, caps)
}

#[derive(Clone, Copy, Debug)]
enum Keys {
    OfNewcomer,
    OfSuccessor,
    Rotated,
}

impl Keys {
    const ALL: [Self; 3] = [Self::OfNewcomer, Self::OfSuccessor, Self::Rotated];

    /// Nodes of these `roles`, and after them a sensor whose keys they lack. Returns its announcement too.
    fn unknown_to(self, roles: &[Role], links: &[(u32, u32)], caps: &[(u32, u64)]) -> (Mesh, Ruling) {
        let node = roles.len() as u32 + 1;
        if let Self::OfNewcomer = self {
            let mut mesh = Mesh::with_caps(roles, links, caps);
            let announcement = enrol(&mut mesh, node, Sensor);
            return (mesh, announcement);
        }
        let mut mesh = Mesh::with_caps(&[roles, &[Sensor]].concat(), links, caps);
        if let Self::OfSuccessor = self {
            mesh.publish(1, revocation(node));
        }
        let announcement = Ruling::Announce(rotate(&mut mesh, node));
        (mesh, announcement)
    }
}

#[test]
fn a_drone_keeps_the_last_copies_of_what_its_post_cannot_check_yet() {
    for (keys, is_on_board) in Keys::ALL.into_iter().flat_map(|keys| [(keys, false), (keys, true)]) {
        let (mut mesh, announcement) = keys.unknown_to(&[Post, Drone, Sensor], &[], &[]);
        mesh.connect(3, 4);
        let ids = [(0, Reading), (1, Reading), (1, Alert), (1, Bulk)].map(|(to, class)| mesh.send(4, to, class, b"a"));
        mesh.run_for(60);
        mesh.connect(2, 4);
        mesh.run_for(90);
        assert!(ids.iter().all(|&id| mesh.owes(2, id)), "{keys:?}");
        mesh.cut(2, 4);
        mesh.run_for(60);
        if is_on_board {
            mesh.publish(2, announcement.clone());
        }
        mesh.connect(1, 2);
        mesh.run_for(15);
        mesh.publish(1, announcement);
        mesh.run_for(30);
        assert_eq!(mesh.bodies(1), ["a"; 4], "{keys:?}, on board: {is_on_board}");
    }
}

#[test]
fn nobody_is_accused_while_a_source_waits_for_its_announcement() {
    for (keys, to) in Keys::ALL.into_iter().flat_map(|keys| [(keys, 0), (keys, 1)]) {
        let (mut mesh, announcement) = keys.unknown_to(&[Post, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)], &[]);
        mesh.connect(4, 5);
        let mut ids = Vec::new();
        for round in 0..120 {
            ids.extend((round < 30).then(|| mesh.send(5, to, Reading, b"reading")));
            mesh.run_for(10);
            assert_eq!([2, 3, 4, 5].map(|node| mesh.suspects(node).len()), [0; 4], "{keys:?}, round {round}");
        }
        let post = mesh.status(1);
        assert_eq!((post.unannounced, post.counters.rejected), (vec![NodeId(5)], 0), "{keys:?}");
        mesh.publish(1, announcement);
        mesh.run_for(30);
        assert_eq!((mesh.bodies(1).len(), mesh.status(1).unannounced), (ids.len(), vec![]), "{keys:?}");
        mesh.run_for(60);
        assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered] && (2..=5).all(|node| !mesh.owes(node, id))));
    }
}

#[test]
fn a_backlog_that_waits_for_an_announcement_does_not_block_a_small_relay() {
    let (mut mesh, announcement) =
        Keys::OfNewcomer.unknown_to(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)], &[(2, 128_000)]);
    mesh.connect(2, 4);
    for _ in 0..300 {
        mesh.send(4, 1, Reading, &[b'n'; 2000]);
        mesh.run_for(1);
    }
    for count in 1..=10 {
        mesh.send(3, 1, Reading, &[b'h'; 2000]);
        mesh.run_for(30);
        assert_eq!(mesh.bodies(1).len(), count);
    }
    mesh.publish(1, announcement);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(1).len(), 310);
}

#[test]
fn a_post_or_issuer_takes_no_secret_for_a_device_whose_key_it_lacks() {
    let mut mesh = of_0_6(&[Post], &[], &[]);
    enrol(&mut mesh, 2, Truck);
    let mut forgetful = Keyring::new(mesh.credentials(2));
    let announcement = enrol(&mut mesh, 3, Sensor);
    let secrets = [(1, Bulk), (1, Reading), (2, Bulk), (2, Task)];
    for (from, class) in secrets {
        assert_eq!(mesh.try_send(from, 3, class, b"secret"), Err(Refusal::AwaitingKey));
    }
    mesh.send(1, 3, Alert, b"never a secret");
    [1, 2].into_iter().for_each(|node| mesh.publish(node, announcement.clone()));
    let ids @ [.., task] = secrets.map(|(from, class)| mesh.send(from, 3, class, b"secret"));
    assert!(ids.into_iter().all(|id| is_encrypted(&mut mesh, id)));
    assert!(!stores(&mesh, 2, "secret"));

    // A truck need not store the announcement, and may seal the task again after a restart.
    let truck = mesh.core(2).common_mut();
    let piece = truck.vault.get_piece(truck.flows[&task.flow].get(task.seq).unwrap().record).unwrap().piece;
    assert!(forgetful.reseal(&task.flow, piece, &mut Vec::new()).coding.is_encrypted);
}

/// An order goes on without the members that a refusal names.
#[test]
fn a_groups_refusal_names_the_member_whose_key_is_lacking() {
    let mut mesh = of_0_6(&[Post, Sensor], &[], &[]);
    enrol(&mut mesh, 3, Truck);
    for (from, class, refusal) in
        [(1, Bulk, Refusal::UnknownNode), (3, Bulk, Refusal::AwaitingKey), (3, Task, Refusal::AwaitingKey)]
    {
        let group = Group::new([NodeId(2), NodeId(4)], class, Duration::from_secs(600));
        let Reply::Refused(said) = mesh.call(from, Request::SubmitGroup { group, body: b"secret".into() }) else {
            panic!("it is accepted")
        };
        assert_eq!(said, Refusal::MembersRefused { nodes: [NodeId(4)].into(), refusal: refusal.into() });
    }
}

#[test]
fn a_wiped_sensor_puts_off_a_retry_until_it_has_its_destinations_key_again() {
    for to in [Address::AnyPost, Address::BestPost] {
        let mut mesh = Mesh::of(Authority::from_seed([7; 32]).admitting_old_releases(), &[Sensor], &[], &[]);
        let founders = mesh.roster.clone();
        let decrees = [enrol(&mut mesh, 2, Post), Ruling::Announce(mesh.authority.certify_joint_key(0))];
        decrees.iter().for_each(|ruling| mesh.publish(1, ruling.clone()));
        let intent = Intent { to, class: Reading, len: 5, body: Fingerprint::of(b"smoke"), key: None };
        let Reply::Booked(mut booked) = mesh.call(1, Request::Book(vec![intent])) else { panic!("no booking") };
        let (booking, lifetime) = (booked.remove(0).unwrap(), Duration::from_secs(600));
        let age = Duration::ZERO;
        let retry = Envelope {
            to,
            class: Reading,
            lifetime,
            key: None,
            booking: Some(booking),
            receipt: false,
            age,
            may_be_older: false,
        };
        mesh.roster = founders;
        mesh.burn(1);
        mesh.start(1);
        assert_eq!(mesh.submit(1, retry.clone(), b"smoke"), Err(Refusal::AwaitingKey));
        decrees.iter().for_each(|ruling| mesh.publish(1, ruling.clone()));
        assert_eq!(mesh.submit(1, retry, b"smoke"), Ok(booking.id));
    }
}

#[test]
fn a_new_posts_charter_can_be_checked_before_its_announcement() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    enrol(&mut mesh, 3, Post);
    let content = Content { root: Default::default(), len: 5000 };
    let charter =
        Charter { issuer: NodeId(3), content, members: (1..3).into(), lifetime_ms: 9, lock: Default::default() };
    let signed = mesh.core(3).common().keyring.sign_charter(charter);
    assert_eq!(mesh.core(2).common().keyring.charter_generation(&signed), Some(0));
}

#[test]
fn a_drone_takes_a_plan_with_a_post_that_it_has_not_heard_of() {
    let mut mesh = Mesh::new(&[Post, Drone], &[]);
    let common = mesh.core(2).common_mut();
    let (visit, now) = (Visit { post: NodeId(3), from_s: 60, until_s: 120 }, common.clock.stamp(Default::default()));
    Itinerary::default().hear_plan(common, NodeId(1), vec![visit], now);
    assert!(common.scheme.expected_wait(NodeId(3), common.now()).is_some());
    assert_eq!(common.counters.rejected, 0);
}

#[test]
fn unread_messages_go_to_the_quarantine_when_their_destinations_key_is_revoked() {
    for to in [0, 1] {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        mesh.set_application_stuck(1, true);
        mesh.send(2, 1 - to, Alert, b"served");
        mesh.run_for(30);
        mesh.send(2, to, Reading, b"unread");
        mesh.run_for(30);
        mesh.cut(1, 2);
        mesh.publish(1, revocation(to));
        mesh.set_application_stuck(1, false);
        mesh.run_for(30);
        assert_eq!((mesh.status(1).quarantined, mesh.bodies(1)), (1, vec!["served"]), "for node {to}");
    }
}

#[test]
fn a_post_is_the_second_disk_of_an_unannounced_neighbour_and_keeps_its_key() {
    for keys in Keys::ALL {
        let (mut mesh, announcement) = keys.unknown_to(&[Post], &[], &[]);
        [0, 1].into_iter().for_each(|to| _ = mesh.send(2, to, Reading, b"a"));
        mesh.connect(1, 2);
        mesh.run_for(30);
        assert_eq!(mesh.bodies(1), ["a"; 2], "{keys:?}");
        mesh.cut(1, 2);
        let is_old = |one: &&Certificate| Ruling::Announce(Certificate::clone(one)) != announcement;
        mesh.roster = mesh.roster.iter().filter(is_old).cloned().collect();
        mesh.start(1);
        assert_eq!(mesh.core(1).common().keyring.announced_nodes().len(), 1, "{keys:?}");
    }
}

#[test]
fn a_sensor_asks_a_stranger_for_its_key_once_and_sends_it_no_plain_text() {
    let mut mesh = of_0_6(&[Sensor, Sensor], &[(1, 2), (2, 3)], &[]);
    let founders = mesh.roster.clone();
    enrol(&mut mesh, 3, Truck);
    assert_eq!(mesh.try_send(1, 3, Reading, b"secret"), Err(Refusal::AwaitingKey));
    mesh.run_for(60);
    mesh.roster = founders;
    mesh.start(1);
    mesh.send(1, 3, Reading, b"secret");
    assert!(!stores(&mesh, 1, "secret"));
    mesh.run_for(60);
    assert_eq!(mesh.bodies(3), ["secret"]);
}

#[test]
fn a_sensor_that_an_earlier_release_enrolled_awaits_an_unannounced_posts_key() {
    let mut mesh = of_0_6(&[Post, Sensor], &[], &[]);
    enrol(&mut mesh, 3, Post);
    mesh.connect(2, 3);
    mesh.run_for(60);
    assert_eq!(mesh.try_send(2, 3, Reading, b"41"), Err(Refusal::AwaitingKey));
}

/// The last node of a line has had 60 readings refused for five minutes.
fn with_a_refused_backlog(keys: Keys, source: u32) -> (Mesh, Ruling) {
    let roles = Vec::from_iter((1..source).map(|node| if node == 1 { Post } else { Sensor }));
    let links = Vec::from_iter((1..source).map(|node| (node, node + 1)));
    let (mut mesh, announcement) = keys.unknown_to(&roles, &links, &[]);
    (0..60).for_each(|_| _ = mesh.send(source, 1, Reading, b"41"));
    mesh.run_for(300);
    (mesh, announcement)
}

/// The most pieces that one node is sent in that time.
fn pieces_resent_in(mesh: &mut Mesh, seconds: u64) -> u64 {
    let nodes = 1..=mesh.hosts.len() as u32;
    let received = |mesh: &mut Mesh| Vec::from_iter(nodes.clone().map(|it| mesh.status(it).counters.pieces_received));
    let before = received(mesh);
    mesh.run_for(seconds);
    received(mesh).iter().zip(before).map(|(after, before)| after - before).max().unwrap()
}

#[test]
fn one_piece_is_sent_for_a_backlog_that_awaits_a_key_and_the_rest_follow_it() {
    for (keys, source) in Keys::ALL.into_iter().flat_map(|keys| [(keys, 3), (keys, 5)]) {
        for (is_source_away, is_announced) in [(false, false), (false, true), (true, false), (true, true)] {
            let case = format!("{keys:?} at {source}, away: {is_source_away}, announced: {is_announced}");
            let (mut mesh, announcement) = with_a_refused_backlog(keys, source);
            if is_source_away {
                mesh.cut(source - 1, source);
                mesh.run_for(300);
            }
            let resent = pieces_resent_in(&mut mesh, 600);
            assert!(resent < 60, "{resent} pieces: {case}");
            // Only an announcement ends the long rest of what a revoked node seems to have sent.
            if is_announced || matches!(keys, Keys::OfSuccessor) {
                mesh.publish(1, announcement);
                mesh.run_for(30);
            } else {
                mesh.start(1);
                mesh.run_for(90);
            }
            assert_eq!(mesh.bodies(1).len(), 60, "{case}");
        }
    }
}

/// A known failure: journal/bugs/late-announcement-spends-the-allowance.md.
#[test]
#[should_panic(expected = "it keeps sending")]
fn a_source_that_awaits_its_announcement_falls_quiet() {
    let (mut mesh, _) = with_a_refused_backlog(Keys::OfNewcomer, 3);
    mesh.run_for(7200);
    assert!(pieces_resent_in(&mut mesh, 3600) < 10, "it keeps sending");
}

#[test]
fn a_small_sensor_takes_readings_for_every_announced_device_after_a_restart() {
    for (mut mesh, needs_keys) in [Mesh::with_caps, of_0_6]
        .map(|new| new(&[Post, Sensor], &[(1, 2)], &[(2, 262_144)]))
        .into_iter()
        .zip([false, true])
    {
        for truck in 3..43 {
            mesh.publish(1, Ruling::Announce(mesh.authority.certify(NodeId(truck), Truck, false, 0)));
        }
        mesh.run_for(120);
        // It keeps the keys that it has used.
        (3..43).filter(|_| needs_keys).for_each(|truck| _ = mesh.send(2, truck, Reading, b"40"));
        mesh.cut(1, 2);
        mesh.start(2);
        (3..43).for_each(|truck| _ = mesh.send(2, truck, Reading, b"41"));
        assert_eq!(mesh.try_send(2, 43, Reading, b"41").err(), needs_keys.then_some(Refusal::AwaitingKey));
    }
}
