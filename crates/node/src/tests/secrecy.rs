//! No relay's disk holds a body's plain bytes, whoever sends what to whom, and a first message gets the key that it needs.

use std::time::Duration;

use embermesh_api::Outcome::{Delivered, Finished};
use embermesh_api::{Delivery, Entry, Group, PortRequest, PortSubmission, Refusal, Reply, Request, TaskResult};
use embermesh_bundle::Class::{Alert, Bulk, Reading, Task};
use embermesh_bundle::Role::{Drone, Post, Sensor, Truck};
use embermesh_bundle::{MessageId, NodeId, Port, Role};
use embermesh_keyring::Keyring;
use embermesh_trust::{Authority, Ruling};

use super::coding::stores;
use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use crate::RadioSpec;
use crate::introductions::keep_announced_key;

const SECRET: &str = "the gate code is 4711. ";
const ALARM: &str = "flames on the ridge";
const DAY: Duration = Duration::from_secs(86_400);
const PORT: Port = Port::new(200).unwrap();

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fleet {
    WithIdentityKeys,
    FoundedEarlier,
}

impl Fleet {
    const BOTH: [Self; 2] = [Self::WithIdentityKeys, Self::FoundedEarlier];

    /// Node 1 has that much room. Nothing is packed, which would hide a text too.
    fn of(self, roles: &[Role], links: &[(u32, u32)], cap_bytes: u64) -> Mesh {
        let authority = Authority::from_seed([7; 32]);
        let authority = if self == Self::FoundedEarlier { authority.without_identity_keys() } else { authority };
        Mesh::of(authority, roles, links, &[(1, cap_bytes)])
    }
}

fn older(roles: &[Role], links: &[(u32, u32)]) -> Mesh {
    Fleet::FoundedEarlier.of(roles, links, 4_000_000)
}

fn make_an_issuer(mesh: &mut Mesh, node: u32, role: Role) {
    mesh.roster.insert(mesh.authority.certify(NodeId(node), role, true, 0));
    mesh.hosts.keys().copied().collect::<Vec<_>>().into_iter().for_each(|node| mesh.start(node));
}

fn try_secret(mesh: &mut Mesh, from: u32, to: u32) -> Result<MessageId, Refusal> {
    mesh.try_send(from, to, Reading, SECRET.as_bytes())
}

fn result() -> TaskResult {
    TaskResult { succeeded: true, text: SECRET.into() }
}

/// From node 1 to node 3, and to node 4 too where it goes to a group. The first is a task, if node 1 may issue one.
fn send_every_kind(mesh: &mut Mesh, is_issuer: bool) -> Vec<MessageId> {
    let classes = &[Task, Reading, Bulk][usize::from(!is_issuer)..];
    let mut ids = Vec::new();
    for (&class, repeats) in classes.iter().flat_map(|class| [(class, 1), (class, 250)]) {
        let body = SECRET.repeat(repeats).into_bytes();
        ids.push(mesh.send(1, 3, class, &body));
        let group = Group::new([NodeId(3), NodeId(4)], class, DAY);
        let Reply::Submitted(results) = mesh.call(1, Request::SubmitGroup { group, body }) else { panic!("refused") };
        ids.extend(results.into_iter().map(|result| result.unwrap().id));
    }
    for mark in [Delivery::IN_TRANSIT, Delivery::TASK_IN_TRANSIT] {
        ids.push(mesh.send(1, 3, Alert, &[&[0x9f], mark, SECRET.as_bytes()].concat()));
    }
    for class in [Alert, Bulk] {
        let message = PortSubmission { to: NodeId(3), class, lifetime: DAY, is_mirrored: true, body: SECRET.into() };
        let reply = mesh.call(1, Request::Port(PORT, PortRequest::Send(message)));
        assert!(matches!(reply, Reply::Done), "{reply:?}");
    }
    ids
}

#[test]
fn no_relay_holds_the_plain_bytes_of_anything_but_an_alarm() {
    const ROLES: [Role; 4] = [Post, Truck, Drone, Sensor];
    let sources = ROLES.into_iter().flat_map(|role| [(role, true), (role, false)]).filter(|&one| one != (Post, false));
    let cases = sources.flat_map(|source| ROLES.map(|to| Fleet::BOTH.map(|fleet| (fleet, source, to)))).flatten();
    for ((fleet, (from, is_issuer), to), &relay) in cases.zip([Truck, Drone, Sensor].iter().cycle()) {
        let case = format!("{fleet:?}: {from} by {relay} to {to}, an issuer: {is_issuer}");
        let mut mesh = fleet.of(&[from, relay, to, to], &[(1, 2), (2, 3), (3, 4)], 4_000_000);
        if is_issuer {
            make_an_issuer(&mut mesh, 1, from);
        }
        [3, 4].into_iter().for_each(|to| _ = try_secret(&mut mesh, 1, to));
        let run_in_secret = |mesh: &mut Mesh, what: &str| {
            for _ in 0..6 {
                mesh.run_for(20);
                assert!(!stores(mesh, 2, SECRET), "{what} can be read. {case}");
            }
        };
        run_in_secret(&mut mesh, "a first message");

        mesh.cut(2, 3);
        mesh.set_reports_unread(1);
        let ids = send_every_kind(&mut mesh, is_issuer);
        mesh.send(1, 3, Alert, ALARM.as_bytes());
        run_in_secret(&mut mesh, "a message");
        assert!(stores(&mesh, 2, ALARM) && mesh.owes(2, ids[0]), "the search is blind. {case}");
        mesh.connect(2, 3);
        run_in_secret(&mut mesh, "a message");
        for id in &ids {
            let is_it = |entry: &Entry| {
                matches!(entry, Entry::Message(one) if one.id == *id
                && one.body.as_ref().is_some_and(|body| body.ends_with(SECRET.as_bytes())))
            };
            assert!(mesh.hosts[&id.flow.destination.0].inbox.iter().any(is_it), "{id:?} has not come. {case}");
        }

        if is_issuer {
            mesh.cut(1, 2);
            mesh.start(3);
            assert!(matches!(mesh.call(3, Request::Finish { task: ids[0], result: result() }), Reply::Done), "{case}");
            run_in_secret(&mut mesh, "a result");
            mesh.connect(1, 2);
            run_in_secret(&mut mesh, "an unread result");
        }
    }
}

#[test]
fn an_unread_result_outlives_its_issuers_disk_and_keys_at_a_neighbour_that_cannot_read_it() {
    let mut mesh = Fleet::WithIdentityKeys.of(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)], 4_000_000);
    mesh.set_reports_unread(1);
    let task = mesh.send(1, 3, Task, b"read the gate code");
    mesh.run_for(30);
    mesh.call(3, Request::Finish { task, result: result() });
    mesh.run_for(90);
    assert!(!stores(&mesh, 2, SECRET));
    mesh.cut(2, 3);
    mesh.burn(1);
    rotate(&mut mesh, 1);
    mesh.run_for(300);
    assert!(mesh.outcomes(task).contains(&Finished(result())), "{:?}", mesh.outcomes(task));
}

#[test]
fn with_identity_keys_a_first_message_needs_no_word_from_anyone_and_outlives_its_source() {
    for to in [Sensor, Drone, Truck, Post] {
        let mut mesh = Fleet::WithIdentityKeys.of(&[Sensor, Drone], &[], 4_000_000);
        let id = try_secret(&mut mesh, 1, 3).unwrap();
        mesh.connect(1, 2);
        mesh.run_for(60);
        assert!(mesh.owes(2, id) && !stores(&mesh, 2, SECRET), "{to}");
        mesh.cut(1, 2);
        // Neither of the others has heard of it.
        mesh.roster.insert(mesh.authority.certify(NodeId(3), to, false, 0));
        mesh.start(3);
        mesh.connect(2, 3);
        mesh.run_for(120);
        assert_eq!(mesh.bodies(3), [SECRET], "{to}");
    }
}

#[test]
fn a_message_by_number_comes_whichever_end_gets_new_keys_and_a_revoked_key_reads_no_later_one() {
    for (node, is_revoked) in [(1, false), (1, true), (3, false), (3, true)] {
        let mut mesh = Fleet::WithIdentityKeys.of(&[Sensor, Sensor, Sensor], &[(1, 2)], 4_000_000);
        let mut captor = Keyring::new(mesh.credentials(node));
        let first = try_secret(&mut mesh, 1, 3).unwrap();
        mesh.run_for(60);
        rotate(&mut mesh, node);
        is_revoked.then(|| mesh.publish(2, revocation(node)));
        mesh.run_for(60);
        let later = try_secret(&mut mesh, 1, 3).unwrap();
        assert_eq!(
            can_read(&mut captor, &mut mesh, later),
            (node, is_revoked) == (3, false),
            "node {node}, {is_revoked}"
        );
        mesh.connect(2, 3);
        mesh.run_for(300);
        assert_eq!([first, later].map(|id| mesh.outcomes(id)), [[Delivered], [Delivered]], "node {node}, {is_revoked}");
    }
}

#[test]
fn a_neighbours_key_comes_from_its_handshake() {
    let mut mesh = older(&[Drone, Sensor], &[(1, 2)]);
    mesh.run_for(10);
    try_secret(&mut mesh, 1, 2).unwrap();
}

#[test]
fn any_post_or_truck_in_reach_tells_the_key_of_a_device_that_is_away_and_it_outlasts_a_restart() {
    for hub in [Post, Truck] {
        let mut mesh = older(&[Sensor, Sensor, Sensor, hub, Sensor], &[(1, 2), (2, 3), (3, 4)]);
        mesh.run_for(60);
        assert_eq!(try_secret(&mut mesh, 1, 5), Err(Refusal::AwaitingKey));
        mesh.run_for(30);
        mesh.cut(1, 2);
        mesh.start(1);
        assert!(try_secret(&mut mesh, 1, 5).is_ok(), "{hub}");
    }
}

/// Each drone flies only one way, and the source restarts while its question is away.
#[test]
fn drones_carry_the_question_for_a_key_and_its_answer_across_a_gap() {
    let mut mesh = older(&[Sensor, Drone, Drone, Sensor], &[]);
    assert_eq!(try_secret(&mut mesh, 1, 4), Err(Refusal::AwaitingKey));
    for (drone, sensor) in [(2, 1), (2, 4), (3, 4), (3, 1)] {
        mesh.start(1);
        mesh.connect(drone, sensor);
        mesh.run_for(60);
        mesh.cut(drone, sensor);
        mesh.run_for(7200);
    }
    try_secret(&mut mesh, 1, 4).unwrap();
}

#[test]
fn a_drone_fetches_from_its_post_the_key_of_a_device_that_it_never_meets() {
    let mut mesh = older(&[Sensor, Drone, Post, Sensor], &[]);
    assert_eq!(try_secret(&mut mesh, 1, 4), Err(Refusal::AwaitingKey));
    for node in [1, 3, 1] {
        mesh.connect(2, node);
        mesh.run_for(60);
        mesh.cut(2, node);
        mesh.run_for(600);
    }
    try_secret(&mut mesh, 1, 4).unwrap();
}

#[test]
fn a_small_sensor_that_writes_to_hundreds_of_devices_keeps_only_the_keys_that_it_has_room_for() {
    let mut mesh = Fleet::FoundedEarlier.of(&[Sensor, Post], &[], 128_000);
    for device in 10..210 {
        mesh.publish(2, Ruling::Announce(mesh.authority.certify(NodeId(device), Sensor, false, 0)));
    }
    mesh.connect(1, 2);
    mesh.run_for(120);
    let waiting = try_secret(&mut mesh, 1, 10).unwrap();
    for device in 11..210 {
        keep_announced_key(&mut mesh.core(1).common_mut().io(), NodeId(device));
        mesh.run_for(1);
    }
    mesh.cut(1, 2);
    mesh.start(1);
    let keyring = &mesh.core(1).common().keyring;
    assert!(keyring.knows(waiting.flow.destination) && keyring.knows(NodeId(209)));
    assert!((10..210).filter(|&device| keyring.knows(NodeId(device))).count() < 100);
}

#[test]
fn an_issuer_with_a_small_store_tasks_announced_devices_after_a_restart_out_of_reach() {
    for fleet in Fleet::BOTH {
        let mut mesh = fleet.of(&[Truck, Post], &[(1, 2)], 200_000);
        make_an_issuer(&mut mesh, 1, Truck);
        for device in 10..70 {
            mesh.publish(2, Ruling::Announce(mesh.authority.certify(NodeId(device), Sensor, false, 0)));
        }
        mesh.run_for(120);
        mesh.cut(1, 2);
        mesh.start(1);
        (10..70).for_each(|device| assert!(mesh.try_send(1, device, Task, b"go").is_ok(), "{fleet:?}: {device}"));
    }
}

/// Whether `captor` can decrypt a message that waits at node 1.
fn can_read(captor: &mut Keyring, mesh: &mut Mesh, id: MessageId) -> bool {
    can_read_at(1, captor, mesh, id)
}

fn can_read_at(holder: u32, captor: &mut Keyring, mesh: &mut Mesh, id: MessageId) -> bool {
    let holder = mesh.core(holder).common_mut();
    let mut piece = holder.vault.get_piece(holder.flows[&id.flow].get(id.seq).unwrap().record).unwrap().piece;
    piece.coding.key = None;
    captor.find_key(&id.flow, &mut piece);
    piece.coding.key.is_some()
}

#[test]
fn a_source_that_has_only_a_revoked_certificate_encrypts_for_the_successor() {
    for (from, to) in [Truck, Sensor, Post].into_iter().flat_map(|from| [(from, Sensor), (from, Post)]) {
        let mut mesh = Fleet::WithIdentityKeys.of(&[from, Sensor, to], &[(1, 2)], 4_000_000);
        let mut captor = Keyring::new(mesh.credentials(3));
        mesh.publish(1, Ruling::Announce(mesh.credentials(3).certificate().clone()));
        mesh.publish(1, revocation(3));
        let id = try_secret(&mut mesh, 1, 3).unwrap();
        assert!(!can_read(&mut captor, &mut mesh, id), "{from} to {to}");
        rotate(&mut mesh, 3);
        mesh.connect(2, 3);
        mesh.run_for(300);
        assert_eq!(mesh.bodies(3), [SECRET], "{from} to {to}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Restarts,
    IsRotated,
    Burns,
    /// And the destination's next keys are revoked too.
    Waits,
}

#[test]
fn what_is_sent_to_a_revoked_node_stays_secret_and_arrives_whatever_befalls_its_source() {
    use Meanwhile::*;
    let ends = [Sensor, Post].into_iter().flat_map(|from| [(from, Sensor), (from, Post)]);
    let cases = ends.flat_map(|ends| [Restarts, IsRotated, Burns, Waits].map(|source| (ends, source)));
    for (((from, to), source), is_announced) in cases.flat_map(|case| [(case, false), (case, true)]) {
        let case = format!("a {from} that {source:?}, to a {to}, announced: {is_announced}");
        let mut mesh = Fleet::WithIdentityKeys.of(&[from, Truck, to], &[(1, 2)], 4_000_000);
        let mut captor = Keyring::new(mesh.credentials(3));
        mesh.publish(1, Ruling::Announce(mesh.credentials(3).certificate().clone()));
        mesh.publish(1, revocation(3));
        let file = SECRET.repeat(250);
        let ids = [mesh.send(1, 3, Reading, SECRET.as_bytes()), mesh.send(1, 3, Bulk, file.as_bytes())];
        mesh.run_for(60);
        match source {
            Restarts => mesh.start(1),
            IsRotated => {
                let new = rotate(&mut mesh, 1);
                mesh.publish(1, Ruling::Announce(new));
                mesh.run_for(60);
                mesh.publish(1, revocation(1));
            }
            Burns => {
                mesh.burn(1);
                mesh.start(1);
            }
            Waits => {
                rotate(&mut mesh, 3);
                mesh.publish(1, Ruling::Revoke { node: NodeId(3), up_to_generation: 1 });
            }
        }
        mesh.run_for(60);
        for (holder, id) in [1, 2].into_iter().flat_map(|holder| ids.map(|id| (holder, id))) {
            let holds = mesh.core(holder).common().flows.get(&id.flow).is_some_and(|it| it.get(id.seq).is_some());
            assert!(!holds || !can_read_at(holder, &mut captor, &mut mesh, id), "{case}");
        }
        let successor = rotate(&mut mesh, 3);
        if is_announced {
            mesh.publish(1, Ruling::Announce(successor));
        }
        mesh.connect(2, 3);
        mesh.run_for(300);
        let mut bodies = mesh.bodies(3);
        bodies.sort_unstable();
        assert!(bodies == [SECRET, &file], "{case}");
        assert!(source == Burns || ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]), "{case}");
    }
}

/// Its seal has no certificate.
#[test]
fn a_task_for_a_revoked_post_is_encrypted_again_when_either_end_has_new_keys() {
    for rotated in [1, 3] {
        let mut mesh = Fleet::WithIdentityKeys.of(&[Truck, Truck, Post], &[], 4_000_000);
        make_an_issuer(&mut mesh, 1, Truck);
        mesh.publish(1, revocation(3));
        let id = mesh.send(1, 3, Task, SECRET.as_bytes());
        let new = rotate(&mut mesh, rotated);
        let mut captor = Keyring::new(mesh.credentials(3));
        mesh.publish(1, Ruling::Revoke { node: NodeId(rotated), up_to_generation: u16::from(rotated == 3) });
        mesh.publish(1, Ruling::Announce(new));
        mesh.connect(1, 2);
        mesh.run_for(60);
        assert!(!can_read_at(2, &mut captor, &mut mesh, id), "{rotated}");
        rotate(&mut mesh, 3);
        mesh.connect(2, 3);
        mesh.run_for(300);
        assert_eq!((mesh.bodies(3), mesh.outcomes(id)), (vec![SECRET], vec![Delivered]), "{rotated}");
    }
}

/// The source has room for only some of the announcements, and none of its later neighbours has the rest.
#[test]
fn a_source_with_new_keys_seals_again_what_it_encrypted_by_an_announcement_that_it_has_forgotten() {
    for fleet in Fleet::BOTH {
        let mut mesh = fleet.of(&[Sensor, Post], &[(1, 2)], 128_000);
        let devices = Vec::from_iter((10..50).map(|device| mesh.authority.certify(NodeId(device), Sensor, false, 0)));
        devices.iter().for_each(|device| mesh.publish(2, Ruling::Announce(device.clone())));
        mesh.run_for(120);
        mesh.cut(1, 2);
        let ids = Vec::from_iter((10..50).map(|device| try_secret(&mut mesh, 1, device).unwrap()));
        rotate(&mut mesh, 1);
        let has_forgotten = (10..50).any(|device| !mesh.core(1).common().keyring.knows(NodeId(device)));
        assert_eq!(has_forgotten, fleet == Fleet::WithIdentityKeys);
        for (device, id) in devices.into_iter().zip(ids) {
            let node = device.node.0;
            mesh.roster.insert(device);
            mesh.start(node);
            mesh.publish(node, revocation(1));
            mesh.connect(1, node);
            mesh.run_for(90);
            mesh.cut(1, node);
            assert_eq!(mesh.outcomes(id), [Delivered], "{fleet:?}: {node}");
        }
    }
}

#[test]
fn a_message_between_devices_outlives_the_disks_of_both() {
    for fleet in Fleet::BOTH {
        let mut mesh = fleet.of(&[Sensor, Truck, Sensor], &[(1, 2)], 4_000_000);
        _ = mesh.try_send(1, 3, Reading, b"first");
        mesh.run_for(60);
        let id = try_secret(&mut mesh, 1, 3).unwrap();
        mesh.run_for(60);
        for node in [1, 3] {
            mesh.burn(node);
            mesh.start(node);
        }
        mesh.run_for(60);
        mesh.connect(2, 3);
        mesh.run_for(300);
        let held = &mesh.core(3).common().flows;
        let is_in_doubt = held.get(&id.flow).is_some_and(|flow| flow.get(id.seq).is_some());
        assert!(is_in_doubt || mesh.bodies(3).contains(&SECRET), "{fleet:?}");
        assert_eq!(mesh.status(3).counters.rejected, 0, "{fleet:?}");
    }
}

#[test]
fn an_announcement_that_is_published_at_a_source_gives_it_a_key_with_no_path_back() {
    let mut mesh = older(&[Sensor, Drone, Sensor], &[]);
    assert_eq!(try_secret(&mut mesh, 1, 3), Err(Refusal::AwaitingKey));
    mesh.publish(1, Ruling::Announce(mesh.authority.certify(NodeId(3), Sensor, false, 0)));
    mesh.start(1);
    try_secret(&mut mesh, 1, 3).unwrap();
    for sensor in [1, 3] {
        mesh.connect(2, sensor);
        mesh.run_for(60);
        mesh.cut(2, sensor);
    }
    assert_eq!(mesh.bodies(3), [SECRET]);
}

#[test]
fn a_key_comes_over_three_hops_of_slow_modems_within_a_minute() {
    let mut mesh = older(&[Sensor, Sensor, Sensor, Sensor], &[(1, 2), (2, 3), (3, 4)]);
    mesh.refit(RadioSpec::modem(5_470, 240, Duration::from_millis(2)));
    mesh.run_for(300);
    assert_eq!(try_secret(&mut mesh, 1, 4), Err(Refusal::AwaitingKey));
    mesh.run_for(60);
    try_secret(&mut mesh, 1, 4).unwrap();
}

#[test]
fn questions_for_hundreds_of_mistyped_numbers_leave_a_small_sensor_room_for_its_readings() {
    let mut mesh = Fleet::FoundedEarlier.of(&[Sensor, Sensor, Post, Sensor], &[(1, 2), (2, 3), (3, 4)], 128_000);
    mesh.run_for(60);
    for number in 1000..1600 {
        assert_eq!(try_secret(&mut mesh, 1, number), Err(Refusal::AwaitingKey));
        mesh.run_for(1);
    }
    mesh.run_for(300);
    assert!(try_secret(&mut mesh, 1, 3).is_ok(), "a reading for the post is refused");
    _ = try_secret(&mut mesh, 1, 4);
    mesh.run_for(60);
    assert!(try_secret(&mut mesh, 1, 4).is_ok(), "a real device's key does not come");
}

#[test]
fn a_post_refuses_a_number_that_it_has_not_heard_of_in_any_fleet() {
    for fleet in Fleet::BOTH {
        let mut mesh = fleet.of(&[Post], &[], 4_000_000);
        assert_eq!(try_secret(&mut mesh, 1, 77), Err(Refusal::AwaitingKey), "{fleet:?}");
    }
}

#[test]
fn a_source_in_an_older_fleet_refuses_a_revoked_devices_messages_until_its_successor_is_announced() {
    for from in [Post, Truck] {
        let mut mesh = older(&[from, Sensor], &[]);
        let mut captor = Keyring::new(mesh.credentials(2));
        mesh.publish(1, revocation(2));
        assert_eq!(try_secret(&mut mesh, 1, 2), Err(Refusal::AwaitingKey));
        let successor = rotate(&mut mesh, 2);
        mesh.publish(1, Ruling::Announce(successor));
        let id = try_secret(&mut mesh, 1, 2).unwrap();
        assert!(!can_read(&mut captor, &mut mesh, id));
    }
}

#[test]
fn a_revoked_posts_captor_cannot_read_a_secret_alert() {
    let mut mesh = Fleet::WithIdentityKeys.of(&[Sensor, Sensor, Post], &[(1, 2)], 4_000_000);
    let (mut captor, body) =
        (Keyring::new(mesh.credentials(3)), [&[0x9f], Delivery::IN_TRANSIT, SECRET.as_bytes()].concat());
    mesh.publish(1, revocation(3));
    let id = mesh.send(1, 3, Alert, &body);
    assert!(!can_read(&mut captor, &mut mesh, id));
    rotate(&mut mesh, 3);
    mesh.connect(2, 3);
    mesh.run_for(300);
    assert!(!mesh.owes(1, id) && mesh.status(3).counters.delivered == 1);
}

#[test]
fn a_source_in_an_older_fleet_encrypts_nothing_for_a_posts_revoked_keys() {
    let mut mesh = older(&[Sensor, Post], &[]);
    let mut captor = Keyring::new(mesh.credentials(2));
    mesh.publish(1, revocation(2));
    assert!(
        !try_secret(&mut mesh, 1, 2).is_ok_and(|id| can_read(&mut captor, &mut mesh, id)),
        "its captor can read it"
    );
}

#[test]
fn a_source_refuses_readings_for_a_revoked_joint_key_and_still_takes_alerts() {
    let mut mesh = Mesh::new(&[Sensor, Post], &[(1, 2)]);
    let any_post = NodeId::ANY_POST.0;
    mesh.run_for(10);
    assert!(try_secret(&mut mesh, 1, any_post).is_ok());
    mesh.publish(1, revocation(any_post));
    assert_eq!(try_secret(&mut mesh, 1, any_post), Err(Refusal::AwaitingKey));
    mesh.send(1, any_post, Alert, b"fire");
}
