//! A packed and encrypted message is as safe as a plain one, and only its two ends can read it.

use std::cell::RefCell;
use std::rc::Rc;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Delivery, Request};
use embermesh_bundle::Class::{self, Alert, Bulk, Reading, Task};
use embermesh_bundle::Role::{self, Post, Sensor, Truck};
use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId, PIECE_BYTES, Ranges, Wire};
use embermesh_clock::Age;
use embermesh_keyring::{Body, Keyring, plain_body};
use embermesh_store::{LogStore, Store};
use embermesh_trust::{Authority, Ruling};
use embermesh_vault::{Note, SharedNote};
use embermesh_wire::piece::{Head, Piece};
use embermesh_wire::{Purpose, Record};

use super::keys::{revocation, rotate};
use super::mesh::{Mesh, ROGUE};
use super::rogue::{Voice, black_hole, numbers};

fn reading(number: usize) -> String {
    let (degrees, wind) = (20.0 + (number * 7 % 23) as f64 / 10.0, number * 5 % 17);
    format!(
        r#"{{"station":"north ridge","seq":{number},"air_temp_c":{degrees:.1},"wind_speed_mps":{wind},"battery":"ok"}}"#
    )
}

fn send_readings(mesh: &mut Mesh, from: u32, numbers: std::ops::Range<usize>) -> Vec<MessageId> {
    numbers.map(|number| mesh.send(from, 1, Reading, reading(number).as_bytes())).collect()
}

fn assert_read(mesh: &Mesh, numbers: std::ops::Range<usize>) {
    let (mut read, mut sent) = (mesh.bodies(1), numbers.map(reading).collect::<Vec<_>>());
    read.retain(|&body| body != "(skipped)");
    read.sort_unstable();
    sent.sort_unstable();
    assert_eq!(read, sent);
}

fn records(mesh: &Mesh, node: u32) -> Vec<Vec<u8>> {
    let mut all = Vec::new();
    LogStore::open(mesh.hosts[&node].disk.snapshot(), 4_000_000)
        .unwrap()
        .scan(&mut |_, record| all.push(record.to_vec()));
    all
}

pub(super) fn stores(mesh: &Mesh, node: u32, text: &str) -> bool {
    records(mesh, node).concat().windows(text.len()).any(|window| window == text.as_bytes())
}

/// Whether the message's source has stored its first piece encrypted.
pub(super) fn is_encrypted(mesh: &mut Mesh, id: embermesh_bundle::MessageId) -> bool {
    let source = mesh.core(id.flow.source.0).common_mut();
    source.vault.get_piece(source.flows[&id.flow].get(id.seq).unwrap().record).unwrap().piece.coding.is_encrypted
}

/// Whether the node has some pieces of its own, and all of them are encrypted.
fn holds_only_encrypted(mesh: &mut Mesh, node: u32) -> bool {
    let common = mesh.core(node).common_mut();
    let own = common.flows.iter().filter(|(id, _)| id.source == NodeId(node)).flat_map(|(_, flow)| flow.all());
    own.map(|held| common.vault.get_piece(held.record).unwrap().piece.coding.is_encrypted).min() == Some(true)
}

fn shelved_notes(mesh: &Mesh, node: u32) -> usize {
    records(mesh, node).iter().filter(|record| record[0] == SharedNote::TAG).count()
}

fn old_fleet(roles: &[Role], links: &[(u32, u32)]) -> Mesh {
    Mesh::of(Authority::from_seed([7; 32]).admitting_old_releases(), roles, links, &[])
}

#[test]
fn a_carriers_store_shows_alerts_and_no_reading_file_or_task() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Post, Sensor], &[(1, 2), (2, 3)]);
    let sent = [
        (3, 4, Reading, "41 C here"),
        (3, 4, Bulk, "a photograph"),
        (1, 5, Task, "turn north"),
        (3, 4, Alert, "flames"),
    ];
    let ids = sent.map(|(from, to, class, text)| mesh.send(from, to, class, text.as_bytes()));
    mesh.run_for(90);
    for (id, (_, _, class, text)) in ids.into_iter().zip(sent) {
        assert!(mesh.owes(2, id) && stores(&mesh, 2, text) == (class == Alert), "{class}");
        let common = mesh.core(2).common_mut();
        let mut piece = common.vault.get_piece(common.flows[&id.flow].get(id.seq).unwrap().record).unwrap().piece;
        common.keyring.find_key(&id.flow, &mut piece);
        assert_eq!(plain_body(&piece).is_some(), class == Alert);
    }
}

#[test]
fn the_last_readings_outlive_the_others_their_source_and_their_destinations_disk() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2)]);
    send_readings(&mut mesh, 2, 0..40);
    mesh.run_for(60);
    mesh.cut(1, 2);
    mesh.burn(1);
    mesh.start(1);
    mesh.connect(2, 3);
    mesh.run_for(600);
    let ids = send_readings(&mut mesh, 2, 40..80);
    mesh.run_for(60);
    ids[..37].iter().for_each(|&id| _ = mesh.call(2, Request::Cancel(id)));
    mesh.run_for(120);
    assert!(!mesh.owes(3, ids[0]) && shelved_notes(&mesh, 3) > 0);
    mesh.cut(2, 3);
    mesh.start(3);
    mesh.connect(1, 3);
    mesh.run_for(300);
    assert_read(&mesh, 77..80);
    assert_eq!([1, 3].map(|node| shelved_notes(&mesh, node)), [0, 0]);
}

#[test]
fn a_pattern_crosses_a_link_once_though_readings_go_one_by_one() {
    let bytes_for = |body: fn(usize) -> String| {
        let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
        for number in 0..200 {
            mesh.send(3, 1, Reading, body(number).as_bytes());
            mesh.run_for(1);
        }
        assert_eq!(mesh.bodies(1).len(), 200);
        mesh.tape.iter().filter(|one| (one.from, one.to) == (2, 1)).map(|one| one.bytes.len()).sum::<usize>() / 200
    };
    let (full, empty) = (bytes_for(reading), bytes_for(|_| String::new()));
    assert!(full < empty + 12, "{full} {empty}");
}

#[test]
fn pieces_whose_shelved_pattern_is_lost_are_fetched_again() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    send_readings(&mut mesh, 2, 0..40);
    mesh.run_for(60);
    let disk = mesh.hosts[&2].disk.snapshot();
    let (mut store, mut notes) = (LogStore::open(disk.clone(), 4_000_000).unwrap(), Vec::new());
    store.scan(&mut |id, record| notes.extend((record[0] == SharedNote::TAG).then_some(id)));
    assert!(!notes.is_empty());
    notes.into_iter().for_each(|id| store.remove(id));
    let commit = store.begin_commit();
    store.end_commit(commit.run()).unwrap();
    drop(store);
    mesh.start_on(2, disk);
    mesh.connect(1, 2);
    mesh.run_for(300);
    assert_read(&mesh, 0..40);
}

/// A relay of release 0.4.0 stored that form.
#[test]
fn packed_readings_and_files_are_read_in_their_long_form() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let file = (0..3000).map(reading).collect::<String>();
    send_readings(&mut mesh, 2, 0..600);
    mesh.capture(&[1, 2], |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        voice.swallow(from, record, pieces);
        if let (Record::Run(run), NodeId(2)) = (record, from) {
            for one in pieces {
                let mut sealed = Vec::new();
                one.coding.encode_long_prefix(&mut sealed);
                sealed.extend_from_slice(one.sealed);
                let long = Piece { head: one.long_head(), coding: Default::default(), sealed: &sealed, ..*one };
                voice.pass(NodeId(1), run.terms.flow, Purpose::Forward, long, Age::default());
            }
        }
    });
    mesh.run_for(120);
    assert_read(&mesh, 0..600);
    mesh.send(2, 1, Bulk, &file.as_bytes()[..60_000]);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(1).last(), Some(&&file[..60_000]));
    let counters = mesh.status(2).counters;
    assert!(counters.bytes_after_packing < counters.bytes_before_packing / 5, "{counters:?}");
}

#[test]
fn no_part_of_a_coded_piece_can_be_changed() {
    let mesh = Mesh::new(&[Post, Sensor], &[]);
    let [mut post, mut sensor] = [1, 2].map(|node| Keyring::new(mesh.credentials(node)));
    let (flow, mut buffer) = (flow_of(2, Reading), Vec::new());
    let piece = sensor.make_piece(
        &flow,
        3,
        bare_head(),
        Body::Packed { pattern: Some(b"pattern"), bytes: b"body" },
        &mut buffer,
    );
    assert_eq!(piece.sealed.len() + piece.coding.tag_start_len(&piece.head), b"body".len() + 16);
    assert!(post.is_genuine(&flow, &piece) && !post.is_genuine(&flow_of(2, Bulk), &piece));
    let changes: [fn(&mut Piece); 6] = [
        |piece| piece.seq += 1,
        |piece| piece.head.lifetime_ms += 1,
        |piece| piece.coding.tag_start[0] ^= 1,
        |piece| piece.coding.pattern = Some([0; 23].into()),
        |piece| piece.coding.is_packed = false,
        |piece| piece.coding.is_encrypted = false,
    ];
    for change in changes {
        let mut changed = piece.clone();
        change(&mut changed);
        assert!(!post.is_genuine(&flow, &changed), "{changed:?}");
    }
}

fn flow_of(source: u32, class: Class) -> FlowId {
    FlowId { destination: NodeId(1), source: NodeId(source), class, epoch: Epoch::new(1) }
}

fn bare_head() -> Head {
    Head::from_bytes(&((0u8, 3_600_000u32), (0u64, 0u64)).to_bytes()).unwrap()
}

#[test]
fn a_source_that_seals_what_does_not_unpack_is_refused() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.capture(&[1], |_: &mut Voice, _, _: &Record, _: &[Piece]| {});
    mesh.run_for(30);
    let (voice, flow, mut buffer) = (&mut mesh.rogue().voice, flow_of(ROGUE, Reading), Vec::new());
    let piece =
        voice.keyring.make_piece(&flow, 0, bare_head(), Body::Packed { pattern: None, bytes: &[255; 9] }, &mut buffer);
    voice.pass(NodeId(1), flow, Purpose::Forward, piece, Age::default());
    send_readings(&mut mesh, 2, 0..1);
    mesh.run_for(30);
    assert_read(&mesh, 0..1);
    assert_eq!(mesh.status(1).counters.rejected, 1);
}

#[test]
fn both_ends_keep_their_messages_when_they_move_to_a_new_fleet() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.set_application_stuck(1, true);
    for numbers in [0..1, 1..20] {
        send_readings(&mut mesh, 2, numbers);
        mesh.run_for(30);
    }
    mesh.cut(1, 2);
    send_readings(&mut mesh, 2, 20..40);
    mesh.authority = Authority::from_seed([8; 32]);
    mesh.roster = [(1, Post), (2, Sensor)]
        .map(|(node, role)| mesh.authority.certify(NodeId(node), role, false, 0))
        .into_iter()
        .collect();
    [1, 2].into_iter().for_each(|node| mesh.start(node));
    mesh.run_for(30);
    assert_read(&mesh, 0..20);
    mesh.connect(1, 2);
    mesh.run_for(200);
    assert_read(&mesh, 0..40);
}

#[test]
fn a_device_reads_its_tasks_though_its_next_keys_are_announced_early() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.publish(1, Ruling::Announce(mesh.authority.certify(NodeId(2), Sensor, false, 1)));
    let task = mesh.send(1, 2, Task, b"turn north");
    mesh.run_for(30);
    assert_eq!((mesh.bodies(2), mesh.outcomes(task)), (vec!["turn north"], vec![Delivered]));
}

#[test]
fn in_an_old_fleet_a_source_encrypts_from_its_first_reading_on_and_after_a_restart() {
    let mut mesh = old_fleet(&[Post, Sensor, Sensor], &[(1, 2), (2, 3)]);
    for number in 0..5 {
        send_readings(&mut mesh, 3, number..number + 1);
        mesh.run_for(60);
    }
    mesh.send(1, 3, Task, b"turn north");
    assert!(holds_only_encrypted(&mut mesh, 1));
    mesh.start(3);
    send_readings(&mut mesh, 3, 5..9);
    assert!(holds_only_encrypted(&mut mesh, 3));
    mesh.run_for(60);
    assert_read(&mesh, 0..9);
}

#[test]
fn a_source_takes_no_more_readings_than_can_reach_its_neighbour() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    mesh.refit(crate::RadioSpec::ip(50_000, 1200));
    let copied = Rc::new(RefCell::new(Ranges::default()));
    let taken = copied.clone();
    mesh.capture(&[2], move |voice: &mut Voice, from, record: &Record, pieces: &[Piece]| {
        taken.borrow_mut().add(&numbers(pieces));
        black_hole(voice, from, record, pieces);
    });
    mesh.run_for(30);
    let is_accepted = |number: &usize| mesh.try_send(2, 1, Reading, reading(*number).repeat(3).as_bytes()).is_ok();
    let accepted = (0..3000).take_while(is_accepted).count() as u64;
    mesh.run_for(30);
    assert!(accepted > 100);
    assert_eq!(copied.borrow().count(), accepted);
}

#[test]
fn a_backlog_of_small_tasks_arrives_though_new_keys_add_a_certificate_to_each() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let tasks: Vec<_> = (0..400).map(reading).collect();
    tasks.iter().for_each(|task| _ = mesh.send(1, 2, Task, task.as_bytes()));
    let new = rotate(&mut mesh, 1);
    mesh.publish(1, Ruling::Announce(new));
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!(mesh.bodies(2), tasks);
}

#[test]
fn a_file_that_only_begins_small_does_not_take_its_sources_room_in_the_quarantine() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor, Sensor], &[]);
    let mut file = vec![0; 400_000];
    blake3::Hasher::new().finalize_xof().fill(&mut file[PIECE_BYTES..]);
    for (mirror, class, body) in [(2, Bulk, &file[..]), (3, Reading, &file[PIECE_BYTES..][..2 * PIECE_BYTES])] {
        mesh.burn(4);
        mesh.start(4);
        mesh.connect(mirror, 4);
        mesh.send(4, 1, class, body);
        mesh.run_for(120);
        mesh.cut(mirror, 4);
    }
    mesh.publish(1, revocation(4));
    for mirror in [2, 3] {
        mesh.connect(1, mirror);
        mesh.run_for(120);
    }
    let status = mesh.status(1);
    assert!(status.quarantined == 1 && status.store_use.quarantine < 5000, "{:?}", status.store_use);
}

#[test]
fn the_members_of_a_group_get_the_same_bytes_and_each_can_read_only_its_own_piece() {
    let mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    let [mut post, mut first, mut second] = [1, 2, 3].map(|node| Keyring::new(mesh.credentials(node)));
    let [to_first, to_second] = [2, 3].map(|to| FlowId { destination: NodeId(to), ..flow_of(1, Class::Task) });
    let (seal, order) = (post.seal_kind(&to_first), Some(Default::default()));
    let head = Head { seal, order, extensions: vec![embermesh_wire::piece::Extension::of_group()], ..bare_head() };
    let (mut buffer, mut other_buffer, body) = (Vec::new(), Vec::new(), Body::Plain(b"raise sample rate"));
    let mut piece = post.make_piece(&to_first, 0, head.clone(), body, &mut buffer);
    let mut other = post.make_piece(&to_second, 5, head, body, &mut other_buffer);
    assert!(piece.body() == other.body() && piece.body() != b"raise sample rate");
    (piece.coding.key, other.coding.key) = (None, None);
    second.find_key(&to_second, &mut piece);
    assert!(piece.coding.key.is_none() && !second.is_genuine(&to_second, &piece));
    for (member, flow, mut piece) in [(&mut first, to_first, piece), (&mut second, to_second, other)] {
        member.find_key(&flow, &mut piece);
        assert!(member.is_genuine(&flow, &piece));
        assert_eq!(embermesh_keyring::plain_body(&piece).as_deref(), Some(&b"raise sample rate"[..]));
    }
}

#[test]
fn a_member_that_knows_a_groups_key_cannot_change_anothers_task() {
    let mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    let ([mut post, mut victim], flow) = ([1, 2].map(|node| Keyring::new(mesh.credentials(node))), flow_of(1, Task));
    let flow = FlowId { destination: NodeId(2), ..flow };
    let (seal, order) = (post.seal_kind(&flow), Some(Default::default()));
    let head = Head { seal, order, extensions: vec![embermesh_wire::piece::Extension::of_group()], ..bare_head() };
    let mut buffer = Vec::new();
    let mut real = post.make_piece(&flow, 0, head, Body::Plain(b"stay"), &mut buffer);
    real.coding.key = None;
    let shared = mesh.credentials(1).key_for_body(real.head.date_s(), b"stay");
    let real_tag = real.head.group_tag().unwrap().try_into().unwrap();
    assert_eq!(shared.decrypt(0, &[], real.body(), real_tag).unwrap(), b"stay");

    let mut sealed = [b"flee", real.seal()].concat();
    let tag = shared.encrypt(0, &[], &mut sealed[..4]);
    let mut rewritten = Piece { sealed: &sealed, ..real.clone() };
    rewritten.head.set_group_tag(&tag);
    let (mut unsigned, mut unreadable) = (rewritten.clone(), real.clone());
    unsigned.head.seal = embermesh_wire::piece::SealKind::Tag;
    unreadable.coding.tag_start[0] ^= 1;
    let is_taken = |mut piece: Piece| {
        victim.find_key(&flow, &mut piece);
        victim.is_genuine(&flow, &piece)
    };
    assert_eq!([real, rewritten, unsigned, unreadable].map(is_taken), [true, false, false, false]);
}

#[test]
fn a_relay_cannot_read_an_alert_that_carries_a_gateways_bundle() {
    for (first_byte, is_readable) in [(0x9f, false), (b' ', true)] {
        let mut mesh = Mesh::new(&[Post, Truck, Post], &[(1, 2), (2, 3)]);
        let body = [&[first_byte], Delivery::IN_TRANSIT, b"gate code"].concat();
        mesh.run_for(30);
        mesh.cut(2, 3);
        let alert = mesh.send(1, 3, Alert, &body);
        mesh.run_for(120);
        let has_text = records(&mesh, 2).iter().any(|record| record.windows(9).any(|bytes| bytes == b"gate code"));
        assert_eq!(has_text, is_readable);
        mesh.connect(2, 3);
        mesh.run_for(120);
        assert_eq!(mesh.outcomes(alert), [Delivered]);
    }
}

#[test]
fn a_gateways_task_waits_for_a_key_that_its_node_was_never_given_and_no_relay_reads_it() {
    for (class, padding) in [(Alert, 0), (Reading, 5000)] {
        let mut mesh = super::late_announcements::of_0_6(&[Sensor, Sensor, Truck], &[(1, 2)], &[]);
        let body = [&[0x9f], Delivery::TASK_IN_TRANSIT, &vec![0; padding], b"gate code"].concat();
        for _ in 0..100 {
            assert_eq!(mesh.try_send(1, 3, class, &body), Err(embermesh_api::Refusal::AwaitingKey));
        }
        let alert = [&[0x9f], Delivery::IN_TRANSIT, b"fire"].concat();
        assert_eq!(mesh.try_send(1, 3, Alert, &alert), Err(embermesh_api::Refusal::AwaitingKey));
        mesh.connect(2, 3);
        mesh.run_for(60);
        mesh.cut(2, 3);
        let task = mesh.send(1, 3, class, &body);
        mesh.run_for(120);
        assert!(!records(&mesh, 2).iter().any(|record| record.windows(9).any(|bytes| bytes == b"gate code")));
        mesh.start(1);
        let next = mesh.send(1, 3, class, &body);
        mesh.connect(2, 3);
        mesh.run_for(120);
        assert_eq!([task, next].map(|id| mesh.outcomes(id)), [[Delivered], [Delivered]]);
    }
}

#[test]
fn a_relay_cannot_tell_that_two_orders_have_the_same_file() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[]);
    for key in ["monday", "tuesday"] {
        let mut group = embermesh_api::Group::new([NodeId(2), NodeId(3)], Bulk, std::time::Duration::from_secs(600));
        group.key = Some(key.into());
        mesh.call(1, Request::SubmitGroup { group, body: vec![7; 20_000] });
    }
    let named = Vec::from_iter(mesh.core(1).common().vault.objects.stubs().map(|stub| stub.content));
    assert_eq!(named.len(), 4);
    assert!(named.iter().any(|&content| content != named[0]), "both name one object");
}
