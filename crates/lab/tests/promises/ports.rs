//! A service's messages reach its port at least once, and the application notices nothing of them.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{MAX_PORT_MESSAGE_BYTES, PortRequest, PortSubmission, Refusal, Reply, Request};
use embermesh_bundle::Class::{Alert, Bulk};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{Class, NodeId, Port, Role};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{DAY_S, Field, HOUR_S, POWER_CUT, WIPE};

const PORT: Port = Port::new(200).unwrap();
const OTHER: Port = Port::new(201).unwrap();

/// Its body begins with `number`, and the rest follows from that.
fn message(to: u32, class: Class, number: u32, len: usize) -> PortSubmission {
    let body = number.to_be_bytes().into_iter().cycle().take(len).collect();
    PortSubmission { to: NodeId(to), class, lifetime: Duration::from_secs_f64(DAY_S), is_mirrored: true, body }
}

/// Receives and acknowledges what is there, checks the bodies, and returns their numbers in order.
fn take(mesh: &mut Harness, node: u32, port: Port) -> Vec<u32> {
    let messages = mesh.receive_on(node, port);
    mesh.acknowledge_on(node, port, &messages).unwrap();
    let mut numbers = Vec::new();
    for one in messages {
        let number = u32::from_be_bytes(*one.body.first_chunk().unwrap());
        assert_eq!(one.body, message(node, Bulk, number, one.body.len()).body);
        numbers.push(number);
    }
    numbers.sort_unstable();
    numbers
}

/// The same, every ten seconds for so long.
fn serve_for(mesh: &mut Harness, node: u32, port: Port, seconds: u32) -> Vec<u32> {
    let mut numbers = Vec::new();
    for _ in 0..seconds / 10 {
        mesh.run_for(10.0);
        numbers.extend(take(mesh, node, port));
    }
    numbers.sort_unstable();
    numbers
}

/// Sends messages of 1 kB, numbered from 0, until one is refused.
fn flood(mesh: &mut Harness, from: u32, to: u32, port: Port) -> (Vec<u32>, Refusal) {
    let mut refused = |number| Some((number, mesh.send_on(from, port, message(to, Bulk, number, 1000)).err()?));
    let (end, refusal) = (0..5000).find_map(&mut refused).expect("the node never refuses");
    ((0..end).collect(), refusal)
}

pub fn with_stores(nodes: &[(Role, u64)]) -> Harness {
    let mut workload = Harness::workload(&nodes.iter().map(|&(role, _)| role).collect::<Vec<_>>());
    workload.nodes.iter_mut().zip(nodes).for_each(|(node, &(_, bytes))| node.storage_bytes = bytes);
    Harness::of(workload, Options::default())
}

/// Post 1, and sensors 2 and 3 in a line from it.
fn line() -> Harness {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    mesh.run_for(60.0);
    mesh
}

fn assert_unnoticed(mesh: &mut Harness, nodes: u32) {
    for node in 1..=nodes {
        assert_eq!((mesh.inbox(node), mesh.reports(node)), (&[][..], &[][..]), "node {node}");
        assert_eq!(mesh.in_doubt(node), []);
        let status = mesh.status(node);
        assert_eq!((status.inbox_unread, status.reports_unread, status.counters.accepted), (0, 0, 0));
    }
}

fn assert_nothing_is_owed(mesh: &Harness, nodes: u32) {
    let owed = (1..=nodes).flat_map(|node| mesh.holdings(node)).filter(|holding| !holding.owed.is_empty());
    assert_eq!(owed.map(|holding| holding.flow).collect::<Vec<_>>(), []);
}

#[test]
fn each_class_and_size_goes_between_any_two_nodes_and_only_to_its_own_port() {
    let mut mesh = line();
    let sizes = [(Alert, 2048), (Bulk, 4), (Bulk, 5000), (Bulk, MAX_PORT_MESSAGE_BYTES as usize)];
    for (from, to) in [(3, 1), (1, 3), (3, 2)] {
        for ((class, len), number) in sizes.into_iter().zip(0..) {
            mesh.send_on(from, PORT, message(to, class, number, len)).unwrap();
        }
        mesh.send_on(from, OTHER, message(to, Bulk, 9, 40)).unwrap();
        mesh.run_for(30.0);
        let lens: Vec<usize> = mesh.receive_on(to, PORT).iter().map(|one| one.body.len()).collect();
        assert_eq!(lens, sizes.map(|(_, len)| len));
        assert_eq!(mesh.backlog_on(from, PORT), [(NodeId(to), 4)].into());
        assert_eq!((take(&mut mesh, to, PORT), take(&mut mesh, to, OTHER)), (vec![0, 1, 2, 3], vec![9]));
        mesh.run_for(120.0);
        assert_eq!((mesh.backlog_on(from, PORT), take(&mut mesh, to, PORT)), ([].into(), vec![]));
    }
    assert_nothing_is_owed(&mesh, 3);
    assert_unnoticed(&mut mesh, 3);
}

#[test]
fn a_service_needs_no_application_and_cannot_acknowledge_for_it_or_for_another_service() {
    let mut mesh = Harness::unpacked(&[Post, Sensor]);
    mesh.act(1, [Action::StopApplication]);
    mesh.connect(1, 2);
    let reading = mesh.reading(2, 1, DAY_S);
    mesh.send_on(2, PORT, message(1, Bulk, 7, 40)).unwrap();
    mesh.run_for(90.0);
    let mut messages = mesh.receive_on(1, PORT);
    mesh.acknowledge_on(1, OTHER, &messages).unwrap();
    assert!(matches!(mesh.call(2, Request::Cancel(messages[0].id)), Reply::Refused(Refusal::UnknownMessage)));
    messages[0].id = reading;
    mesh.acknowledge_on(1, PORT, &messages).unwrap();
    assert_eq!((take(&mut mesh, 1, PORT), mesh.status(1).inbox_owner), (vec![7], None));
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(90.0);
    assert_eq!((mesh.delivered(1), mesh.reports(2).len()), (vec![reading], 1));
}

#[test]
fn a_receiver_waits_until_a_message_comes_or_it_hangs_up_or_another_takes_its_place() {
    let mut mesh = line();
    let wait = |mesh: &mut Harness| {
        mesh.mesh()
            .request(NodeId(1), Request::Port(PORT, PortRequest::Receive { max_messages: 9, waits: true }))
            .unwrap()
    };
    let gone = wait(&mut mesh);
    mesh.call(1, Request::HangUp(gone));
    assert!(matches!(mesh.mesh().take_reply(gone), Some(Some(Reply::Done))));
    let (replaced, waiting) = (wait(&mut mesh), wait(&mut mesh));
    mesh.run_for(600.0);
    assert!(matches!(mesh.mesh().take_reply(replaced), Some(Some(Reply::PortMessages(none))) if none.is_empty()));
    assert!(mesh.mesh().take_reply(waiting).is_none());
    mesh.send_on(3, PORT, message(1, Bulk, 7, 5000)).unwrap();
    mesh.run_for(2.0);
    assert!(
        matches!(mesh.mesh().take_reply(waiting), Some(Some(Reply::PortMessages(one))) if one[0].body.len() == 5000)
    );
}

#[test]
fn sources_take_turns() {
    let mut mesh = line();
    for number in 0..10 {
        mesh.send_on(2 + number % 2, PORT, message(1, Bulk, number, 40)).unwrap();
    }
    mesh.run_for(30.0);
    let next_source = |_| {
        let request = Request::Port(PORT, PortRequest::Receive { max_messages: 1, waits: false });
        let Reply::PortMessages(one) = mesh.call(1, request) else { panic!() };
        mesh.acknowledge_on(1, PORT, &one).unwrap();
        one[0].id.flow.source.0
    };
    assert_eq!([(); 4].map(next_source), [2, 3, 2, 3]);
}

#[test]
fn a_power_cut_loses_nothing_that_was_accepted_and_repeats_only_what_was_not_acknowledged() {
    let mut mesh = line();
    mesh.send_on(3, PORT, PortSubmission { is_mirrored: false, ..message(1, Bulk, 7, 9000) }).unwrap();
    (1..=3).for_each(|node| mesh.act(node, POWER_CUT));
    mesh.run_for(90.0);
    let id = mesh.receive_on(1, PORT)[0].id;
    mesh.act(1, POWER_CUT);
    assert_eq!(mesh.receive_on(1, PORT)[0].id, id);
    assert_eq!(take(&mut mesh, 1, PORT), [7]);
    (1..=3).for_each(|node| mesh.act(node, POWER_CUT));
    assert!(serve_for(&mut mesh, 1, PORT, 300).is_empty());
    assert_nothing_is_owed(&mesh, 3);
    assert_unnoticed(&mut mesh, 3);
}

#[test]
fn a_destination_that_loses_its_disk_is_given_the_message_again_and_doubts_nothing() {
    for (class, len) in [(Alert, 40), (Bulk, 40), (Bulk, 9000)] {
        let mut mesh = line();
        mesh.send_on(3, PORT, message(1, class, 7, len)).unwrap();
        mesh.run_for(60.0);
        mesh.cut(1, 2);
        assert_eq!(take(&mut mesh, 1, PORT), [7]);
        mesh.act(1, WIPE);
        mesh.connect(1, 2);
        assert_eq!(serve_for(&mut mesh, 1, PORT, 300), [7], "{class}");
        assert_nothing_is_owed(&mesh, 3);
        assert_unnoticed(&mut mesh, 3);
    }
}

#[test]
fn only_a_mirrored_message_takes_a_second_disk_and_it_outlives_its_sources() {
    for class in [Alert, Bulk] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        mesh.connect(2, 3);
        mesh.run_for(60.0);
        mesh.send_on(3, PORT, PortSubmission { is_mirrored: false, ..message(1, class, 6, 900) }).unwrap();
        mesh.send_on(3, PORT, message(1, class, 7, 900)).unwrap();
        mesh.run_for(31.0);
        assert_eq!(mesh.holdings(2).iter().map(|holding| holding.owed.count()).sum::<u64>(), 1);
        assert_eq!(mesh.status(3).on_one_disk, 0);
        mesh.act(3, WIPE);
        // The way now leads through the source, which must not take the message for its application's.
        mesh.connect(1, 3);
        assert_eq!(serve_for(&mut mesh, 1, PORT, 300), [7], "{class}");
        assert_nothing_is_owed(&mesh, 3);
        assert_unnoticed(&mut mesh, 3);
    }
}

#[test]
fn a_carrier_takes_a_message_across_a_gap_and_its_receipt_back() {
    let mut mesh = Harness::unpacked(&[Post, Drone, Sensor]);
    mesh.send_on(3, PORT, message(1, Bulk, 7, 900)).unwrap();
    mesh.meet(2, 3, 120.0);
    mesh.connect(1, 2);
    assert_eq!(serve_for(&mut mesh, 1, PORT, 180), [7]);
    mesh.cut(1, 2);
    mesh.meet(2, 3, 120.0);
    assert_eq!(mesh.backlog_on(3, PORT), [].into());
}

#[test]
fn a_message_that_nobody_takes_ends_with_its_lifetime_and_raises_no_report() {
    let mut mesh = line();
    for (to, class) in [(1, Bulk), (1, Alert), (1, Bulk), (77, Bulk)] {
        let brief = PortSubmission { lifetime: Duration::from_secs(300), ..message(to, class, 7, 900) };
        mesh.send_on(3, PORT, brief.clone()).unwrap();
        mesh.act(3, POWER_CUT);
        mesh.send_on(3, PORT, brief).unwrap();
    }
    mesh.run_for(200.0);
    assert_eq!(mesh.backlog_on(3, PORT), [(NodeId(1), 6), (NodeId(77), 2)].into());
    mesh.run_for(HOUR_S);
    assert!((1..=3).all(|node| mesh.holdings(node).is_empty()));
    assert_unnoticed(&mut mesh, 3);
}

#[test]
fn what_waits_for_a_service_that_is_not_listening_holds_up_nothing_and_is_all_there_when_it_starts() {
    let mut mesh = with_stores(&[(Post, 400_000), (Sensor, 1_000_000), (Sensor, 16_000_000)]);
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    assert!(take(&mut mesh, 1, OTHER).is_empty());
    let (sent, refusal) = flood(&mut mesh, 3, 1, PORT);
    assert!(refusal == Refusal::PortFull && sent.len() > 300);
    mesh.run_for(600.0);
    assert!(mesh.holdings(1).iter().map(|holding| holding.held.count()).sum::<u64>() <= 40);
    assert!(mesh.holdings(2).iter().map(|holding| holding.owed.count()).sum::<u64>() <= 100);
    let (readings, task) = (mesh.readings(3, 1, 50), mesh.task(1, 3, DAY_S));
    mesh.send_on(3, OTHER, message(1, Bulk, 9999, 1000)).unwrap();
    mesh.run_for(5.0);
    assert_eq!((mesh.received(1), mesh.delivered(3), take(&mut mesh, 1, OTHER)), (readings, vec![task], vec![9999]));
    assert_eq!(serve_for(&mut mesh, 1, PORT, 900), sent);
}

#[test]
fn what_a_destination_refuses_does_not_fill_a_slow_relays_queue_for_the_applications_files() {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    (workload.radios[0].rate_bps, workload.nodes[0].storage_bytes, workload.nodes[2].storage_bytes) =
        (50_000, 200_000, 16_000_000);
    let mut mesh = Harness::of(workload, Options::default());
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    flood(&mut mesh, 3, 1, PORT);
    mesh.run_for(900.0);
    let file = mesh.send(3, 1, Bulk, &[7; 20_000], DAY_S).unwrap();
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(1), [file]);
}

#[test]
fn part_of_a_message_whose_source_has_burnt_does_not_stop_a_small_nodes_service() {
    let mut mesh = with_stores(&[(Post, 200_000), (Sensor, 4_000_000), (Sensor, 4_000_000)]);
    mesh.connect(1, 2);
    mesh.connect(1, 3);
    mesh.send_on(2, PORT, message(1, Bulk, 6, 60_000)).unwrap();
    assert!(mesh.run_until(90.0, |mesh| mesh.holdings(1).iter().any(|holding| holding.held.count() > 12)));
    mesh.act(2, [Action::Kill]);
    (7..9).for_each(|number| mesh.send_on(3, PORT, message(1, Bulk, number, 30_000)).unwrap());
    assert_eq!(serve_for(&mut mesh, 1, PORT, 120), [7, 8]);
}

#[test]
fn all_the_ports_that_have_no_service_share_one_part_of_the_store() {
    let mut mesh = with_stores(&[(Post, 400_000), (Sensor, 4_000_000)]);
    mesh.connect(1, 2);
    (200..210).for_each(|port| _ = flood(&mut mesh, 2, 1, Port::new(port).unwrap()));
    mesh.run_for(300.0);
    assert!((20..=40).contains(&mesh.holdings(1).iter().map(|holding| holding.held.count()).sum::<u64>()));
}

#[test]
fn damage_at_either_end_is_mended_and_raises_no_report() {
    for (node, place, restarts) in (0..40).map(|case| ([1, 3][case % 2], case as u64 / 4, case % 4 < 2)) {
        let mut mesh = line();
        if node == 3 {
            mesh.cut(1, 2);
        }
        for number in 0..6 {
            mesh.send_on(3, PORT, message(1, Bulk, number, 3000)).unwrap();
            mesh.send_on(3, PORT, PortSubmission { lifetime: Duration::from_secs(300), ..message(77, Bulk, 9, 900) })
                .unwrap();
        }
        mesh.run_for(90.0);
        mesh.disk(node).scramble_at(mesh.disk(node).data_bytes() * place / 10, 64);
        if restarts {
            mesh.act(node, POWER_CUT);
        }
        if node == 3 {
            mesh.connect(1, 2);
        }
        assert_eq!(serve_for(&mut mesh, 1, PORT, 600), [0, 1, 2, 3, 4, 5], "node {node}, place {place}, {restarts}");
        assert_unnoticed(&mut mesh, 3);
    }
}

#[test]
fn a_service_cannot_fill_its_own_store_and_one_lost_peer_does_not_stop_it() {
    let mut mesh = with_stores(&[(Post, 4_000_000), (Sensor, 400_000)]);
    assert_eq!(flood(&mut mesh, 2, 77, PORT).1, Refusal::PortFull);
    mesh.send_on(2, PORT, message(1, Bulk, 7, 1000)).unwrap();
    (78..99).for_each(|to| assert_eq!(flood(&mut mesh, 2, to, PORT).1, Refusal::PortFull));
    assert!((20..=40).contains(&mesh.backlog_on(2, PORT).values().sum::<u64>()));
    mesh.send_on(2, OTHER, message(1, Bulk, 8, 1000)).unwrap();
    mesh.connect(1, 2);
    assert_eq!(serve_for(&mut mesh, 1, PORT, 90), [7]);
}

#[test]
fn a_full_source_refuses_a_service_and_keeps_its_last_room_for_the_applications_alerts() {
    let mut mesh = with_stores(&[(Post, 4_000_000), (Sensor, 200_000)]);
    let (readings, _) = mesh.fill(2, 1);
    assert_eq!(mesh.send_on(2, PORT, message(1, Bulk, 6, 1000)), Err(Refusal::StoreFull));
    let mut send_alert = |to| mesh.send_on(2, PORT, message(to, Alert, 6, 2000));
    assert_eq!(send_alert(77), Ok(()));
    assert_eq!((78..99).find_map(|to| send_alert(to).err()), Some(Refusal::StoreFull));
    mesh.send(2, 1, Alert, &[0; 1000], DAY_S).unwrap();
    mesh.connect(1, 2);
    mesh.run_for(200.0);
    mesh.send_on(2, PORT, message(1, Alert, 7, 1000)).unwrap();
    assert_eq!((serve_for(&mut mesh, 1, PORT, 30), mesh.delivered(1).len()), (vec![7], readings.len() + 1));
}

#[test]
fn a_full_destination_gets_an_alert_at_once_and_the_rest_once_it_has_room() {
    let mut mesh = with_stores(&[(Post, 200_000), (Sensor, 4_000_000)]);
    mesh.act(1, [Action::StopApplication]);
    mesh.connect(1, 2);
    let readings = mesh.readings(2, 1, 800);
    mesh.run_for(120.0);
    for (class, number, len) in [(Alert, 0, 2000), (Bulk, 1, 2000), (Bulk, 2, 60_000)] {
        mesh.send_on(2, PORT, message(1, class, number, len)).unwrap();
    }
    assert_eq!(serve_for(&mut mesh, 1, PORT, 120), [0]);
    mesh.act(1, [Action::StartApplication]);
    assert_eq!((serve_for(&mut mesh, 1, PORT, 300), mesh.received(1)), (vec![1, 2], readings));
}

#[test]
fn what_can_never_be_sent_is_refused_with_its_cause() {
    let mut mesh = line();
    for (message, refusal) in [
        (message(3, Class::Task, 0, 4), Refusal::NotForPorts),
        (message(3, Class::Reading, 0, 4), Refusal::NotForPorts),
        (message(3, Class::Control, 0, 4), Refusal::NotForPorts),
        (message(0, Bulk, 0, 4), Refusal::NotForPorts),
        (message(1, Bulk, 0, 4), Refusal::ToSelf),
        (message(3, Alert, 0, 2049), Refusal::TooLarge { limit_bytes: 2048 }),
        (message(3, Bulk, 0, 65_537), Refusal::TooLarge { limit_bytes: 65_536 }),
        (PortSubmission { lifetime: Duration::ZERO, ..message(3, Bulk, 0, 4) }, Refusal::BadLifetime),
    ] {
        assert_eq!(mesh.send_on(1, PORT, message), Err(refusal));
    }
    assert!(mesh.holdings(1).is_empty());
}

/// Five nodes in a ring send to each other's ports beside their applications, through power cuts and broken links. One
/// disk is lost, once everything has had time to reach a second.
fn storm(seed: u64) {
    const NODES: u32 = 5;
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor, Drone, Sensor]);
    let next = |node| node % NODES + 1;
    (1..=NODES).for_each(|node| mesh.connect_with_loss(node, next(node), 0.1));
    let (mut sent, mut received, mut readings) = (BTreeSet::new(), Vec::new(), Vec::new());
    let mut serve =
        |mesh: &mut Harness, node| received.extend(take(mesh, node, PORT).into_iter().map(|one| (node, one)));
    for number in 0..150 {
        let from = dice.random_range(1..=NODES);
        let to = (from + dice.random_range(0..NODES - 1)) % NODES + 1;
        let (class, most_bytes) = [(Alert, 200), (Bulk, 3000), (Bulk, 9000)][dice.random_range(0..3)];
        match mesh.send_on(from, PORT, message(to, class, number, dice.random_range(4..most_bytes))) {
            Ok(()) => _ = sent.insert((to, number)),
            Err(refusal) => assert_eq!(refusal, Refusal::PortFull),
        }
        readings.push(mesh.reading(3, 1, DAY_S));
        mesh.run_for(dice.random_range(0.0..1.0_f64).powi(4) * 5.0);
        let node = dice.random_range(1..=NODES);
        match dice.random_range(0..12) {
            0 => mesh.act(node, POWER_CUT),
            1 => {
                mesh.cut(node, next(node));
                mesh.run_for(20.0);
                mesh.connect_with_loss(node, next(node), 0.1);
            }
            2..5 => serve(&mut mesh, node),
            _ => {}
        }
    }
    mesh.run_for(120.0);
    let wiped = [2, 4, 5][dice.random_range(0..3)];
    mesh.act(wiped, WIPE);
    for _ in 0..60 {
        mesh.run_for(10.0);
        (1..=NODES).for_each(|node| serve(&mut mesh, node));
    }
    received.sort_unstable();
    received.dedup_by(|one, other| one == other && one.0 == wiped);
    assert_eq!(received, Vec::from_iter(sent), "seed {seed}");
    readings.sort_unstable();
    assert_eq!(mesh.received(1), readings, "seed {seed}");
    assert!(readings.iter().all(|&id| mesh.outcomes(id) == [Delivered]), "seed {seed}");
    for node in 1..=NODES {
        assert!(node == 1 || mesh.inbox(node).is_empty(), "seed {seed}");
        assert!(mesh.reports(node).iter().all(|report| readings.contains(&report.id)), "seed {seed}");
        assert_eq!((mesh.in_doubt(node), mesh.backlog_on(node, PORT)), (vec![], [].into()), "seed {seed}, node {node}");
    }
}

#[test]
fn under_load_and_faults_every_message_arrives_and_only_a_lost_disk_repeats_one() {
    (0..4).for_each(storm);
}
