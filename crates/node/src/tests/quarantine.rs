//! A revocation loses no reading, alert or file, and gives a captor no way into the inbox.

use std::cell::RefCell;
use std::rc::Rc;

use embermesh_api::Outcome::Delivered;
use embermesh_api::status::State;
use embermesh_api::{QuarantineName, Quarantined, Reply, Request};
use embermesh_bundle::Class::{Alert, Bulk, Reading, Task};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_bundle::{Class, MessageId, NodeId, PIECE_BYTES};
use embermesh_keyring::Keyring;
use embermesh_trust::Ruling;
use embermesh_wire::piece::Piece;
use embermesh_wire::{Purpose, Reason, Record};

use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use super::rogue::{Conduct, Voice, silent};

const HALF_AN_HOUR: u64 = 1900;

fn listed(mesh: &mut Mesh, node: u32) -> Vec<Quarantined> {
    let mut all: Vec<Quarantined> = Vec::new();
    loop {
        match mesh.call(node, Request::ListQuarantine { after: all.last().map(|one| one.name.id), max_entries: 100 }) {
            Reply::Quarantine(page) if page.is_empty() => break,
            Reply::Quarantine(page) => all.extend(page),
            other => panic!("{other:?}"),
        }
    }
    assert_eq!(mesh.status(node).quarantined, all.len() as u64);
    all
}

fn ids(mesh: &mut Mesh, node: u32) -> Vec<MessageId> {
    listed(mesh, node).iter().map(|one| one.name.id).collect()
}

fn body(mesh: &mut Mesh, node: u32, id: MessageId) -> Vec<u8> {
    let name = listed(mesh, node).iter().find(|one| one.name.id == id).unwrap().name;
    body_named(mesh, node, name)
}

fn body_named(mesh: &mut Mesh, node: u32, name: QuarantineName) -> Vec<u8> {
    let mut body = Vec::new();
    loop {
        match mesh.call(node, Request::ReadQuarantined { name, offset: body.len() as u64, max_bytes: 5000 }) {
            Reply::Body(part) if part.is_empty() => return body,
            Reply::Body(part) => body.extend(part),
            other => panic!("{other:?}"),
        }
    }
}

fn drop_all(mesh: &mut Mesh, node: u32) -> Vec<MessageId> {
    let names: Vec<_> = listed(mesh, node).iter().map(|one| one.name).collect();
    assert!(matches!(mesh.call(node, Request::DropQuarantined(names.clone())), Reply::Done));
    names.iter().map(|name| name.id).collect()
}

fn rekey(mesh: &mut Mesh, node: u32, at: u32) {
    let new = rotate(mesh, node);
    mesh.publish(at, Ruling::Announce(new));
    mesh.publish(at, revocation(node));
}

/// Sensor 5 leaves a backlog for node 1 with its mirror, three hops away, and burns. Then `rekeyed` gets new keys.
fn assert_a_mirrors_copies_outlive_new_keys(destination: embermesh_bundle::Role, rekeyed: u32) {
    let mut mesh = Mesh::new(&[destination, Sensor, Sensor, Sensor, Sensor, Post], &[(1, 2), (2, 3), (4, 5)]);
    let file: Vec<u8> = (0..70_000u32).map(|at| (at % 251) as u8).collect();
    let mut sent: Vec<(Class, Vec<u8>)> = (0..200).map(|at| (Reading, format!("reading {at}").into())).collect();
    sent.extend([(Alert, b"fire".to_vec()), (Bulk, file)]);
    let mut sent: Vec<_> = sent.into_iter().map(|(class, body)| (mesh.send(5, 1, class, &body), body)).collect();
    sent.sort();
    mesh.run_for(90);
    mesh.cut(4, 5);
    rekey(&mut mesh, rekeyed, 1);
    mesh.connect(3, 4);
    mesh.run_for(120);
    mesh.start(1);
    assert!(
        listed(&mut mesh, 1).iter().all(|one| one.is_whole && one.body.is_some() == (one.name.id.flow.class != Bulk))
    );
    let kept: Vec<_> = ids(&mut mesh, 1).into_iter().map(|id| (id, body(&mut mesh, 1, id))).collect();
    assert!(kept == sent, "{} of {} outlived their key", kept.len(), sent.len());
    assert!(mesh.hosts[&1].inbox.is_empty());
    assert!(sent.iter().all(|(id, _)| mesh.core(1).inbox().ledgers().get(&id.flow).is_none()));
    assert_eq!(mesh.core(1).trace(sent[0].0).state, State::Arrived);
}

#[test]
fn a_burnt_sources_reading_outlives_the_revocation_of_its_own_key() {
    assert_a_mirrors_copies_outlive_new_keys(Post, 5);
}

#[test]
fn a_burnt_sources_reading_outlives_the_revocation_of_its_posts_key() {
    assert_a_mirrors_copies_outlive_new_keys(Post, 1);
}

/// These are signed, so each relay can tell that their key is revoked.
#[test]
fn so_do_its_messages_for_a_node_that_is_no_post() {
    assert_a_mirrors_copies_outlive_new_keys(Truck, 5);
}

#[test]
fn a_live_source_replaces_the_signed_copies_that_a_carrier_has_kept() {
    let mut mesh = Mesh::new(&[Sensor, Truck, Sensor, Post], &[(2, 3)]);
    let id = mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    rekey(&mut mesh, 3, 2);
    mesh.run_for(60);
    mesh.cut(2, 3);
    mesh.connect(1, 2);
    mesh.run_for(120);
    assert_eq!((mesh.bodies(1), mesh.owes(2, id)), (vec!["reading"], false));
}

#[test]
fn what_came_back_to_a_wiped_source_outlives_its_rotation() {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor], &[(2, 3)]);
    let id = mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    mesh.burn(3);
    mesh.start(3);
    mesh.run_for(60);
    mesh.cut(2, 3);
    // The old key has leaked, so it is revoked before the node can seal anything again.
    mesh.publish(3, revocation(3));
    rekey(&mut mesh, 3, 1);
    mesh.connect(1, 3);
    mesh.run_for(60);
    assert_eq!((ids(&mut mesh, 1), mesh.owes(3, id)), (vec![id], false));
    assert!(mesh.bodies(1).is_empty());
}

#[test]
fn unread_messages_go_into_the_quarantine_and_tasks_do_not() {
    let mut mesh = Mesh::new(&[Post, Post], &[(1, 2)]);
    mesh.set_application_stuck(1, true);
    mesh.send(2, 1, Reading, b"first");
    mesh.run_for(30);
    let unread = mesh.send(2, 1, Alert, b"unread");
    mesh.send(2, 1, Task, b"stand down");
    mesh.run_for(30);
    mesh.publish(1, revocation(2));
    let kept: Vec<_> = listed(&mut mesh, 1).into_iter().map(|one| one.body.unwrap()).collect();
    assert_eq!(kept, [&b"unread"[..], b"first"]);
    assert_eq!(body(&mut mesh, 1, unread), b"unread");
}

#[test]
fn a_message_leaves_the_quarantine_when_it_comes_with_a_new_seal() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    let id = mesh.send(3, 1, Reading, &[b'x'; 5000]);
    mesh.run_for(60);
    mesh.cut(2, 3);
    rekey(&mut mesh, 3, 1);
    mesh.connect(1, 2);
    mesh.run_for(90);
    assert_eq!(ids(&mut mesh, 1), [id]);
    mesh.connect(2, 3);
    mesh.run_for(90);
    assert_eq!((mesh.bodies(1).len(), mesh.outcomes(id)), (1, vec![Delivered]));
    assert_eq!((ids(&mut mesh, 1), mesh.status(1).store_use.quarantine), (vec![], 0));
}

#[test]
fn a_forgery_without_the_key_is_not_kept() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[]);
    let id = mesh.send(2, 1, Reading, b"reading");
    mesh.publish(1, revocation(2));
    mesh.capture(&[1], silent);
    mesh.run_for(30);
    mesh.rogue().voice.forge(1, id, Purpose::Forward, b"forged");
    mesh.run_for(30);
    assert_eq!((mesh.status(1).counters.rejected, ids(&mut mesh, 1)), (1, vec![]));
}

#[test]
fn a_full_quarantine_says_so_shuts_out_nobody_else_and_gets_the_rest_later() {
    const CAP_BYTES: u64 = 256_000;
    let mut mesh = Mesh::with_caps(&[Post, Truck, Sensor, Sensor, Sensor], &[(2, 3), (2, 4)], &[(1, CAP_BYTES)]);
    let mut flood: Vec<_> = (0..100).map(|_| mesh.send(3, 1, Reading, &[b'x'; 300])).collect();
    let burnt = mesh.send(4, 1, Reading, b"last words");
    mesh.run_for(90);
    for node in [3, 4] {
        mesh.cut(2, node);
        mesh.publish(1, revocation(node));
    }
    mesh.connect(1, 2);
    mesh.connect(2, 5);
    mesh.run_for(120);
    mesh.start(1);
    let status = mesh.status(1);
    assert_eq!(status.quarantine_turned_away, [NodeId(3)]);
    assert!(status.store_use.quarantine <= CAP_BYTES / 10 && ids(&mut mesh, 1).contains(&burnt));
    let honest = mesh.send(5, 1, Reading, b"honest");
    mesh.run_for(60);
    assert_eq!(mesh.outcomes(honest), [Delivered]);

    // Nothing that has been dropped comes back, even after a restart.
    let mut taken = Vec::new();
    for _ in 0..6 {
        taken.extend(drop_all(&mut mesh, 1));
        mesh.start(1);
        mesh.run_for(HALF_AN_HOUR);
    }
    taken.sort();
    flood.push(burnt);
    assert_eq!((taken, ids(&mut mesh, 1), mesh.status(1).quarantine_turned_away), (flood, vec![], vec![]));
}

#[test]
fn a_backlog_gets_through_though_it_is_larger_than_the_memory_of_what_was_dropped() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(2, 3)], &[(1, 256_000)]);
    let mut missing: Vec<_> = (0..900).map(|_| mesh.send(3, 1, Reading, b"smoke=41")).collect();
    mesh.run_for(90);
    mesh.cut(2, 3);
    mesh.publish(1, revocation(3));
    mesh.connect(1, 2);
    for _ in 0..30 {
        mesh.run_for(HALF_AN_HOUR);
        let taken = drop_all(&mut mesh, 1);
        missing.retain(|id| !taken.contains(id));
        mesh.start(1);
    }
    assert_eq!(missing.len(), 0);
    assert!(mesh.status(1).store_free_bytes > mesh.status(1).store_capacity_bytes * 8 / 10);
}

#[test]
fn a_mirror_offers_a_replaced_sensors_backlog_ever_more_rarely() {
    let mut mesh = Mesh::new(&[Post, Sensor, Sensor], &[(2, 3)]);
    mesh.send(3, 1, Reading, b"reading");
    mesh.run_for(60);
    mesh.cut(2, 3);
    rekey(&mut mesh, 3, 1);
    mesh.connect(1, 2);
    mesh.run_for(4 * HALF_AN_HOUR);
    assert!((2..=10).contains(&mesh.pieces_distrusted(1)));
}

/// Empties the quarantine every half hour, as an operator would, and returns what was in it.
fn take_for_three_hours(mesh: &mut Mesh) -> Vec<MessageId> {
    let mut taken = Vec::new();
    for _ in 0..6 {
        taken.extend(drop_all(mesh, 1));
        mesh.run_for(HALF_AN_HOUR);
    }
    taken.sort();
    taken
}

/// Sensor 4 burns together with its mirror, and truck 2 has only custody of their backlog.
#[test]
fn what_a_full_quarantine_turns_away_stays_with_a_custodian_that_is_its_only_holder() {
    for destination in [Post, Truck] {
        let roles = [destination, Truck, Sensor, Sensor, Post];
        let mut mesh = Mesh::with_caps(&roles, &[(3, 4)], &[(1, 256_000)]);
        let sent: Vec<_> = (0..100).map(|_| mesh.send(4, 1, Reading, &[b'x'; 300])).collect();
        mesh.run_for(90);
        mesh.cut(3, 4);
        mesh.publish(1, revocation(4));
        mesh.connect(2, 3);
        mesh.connect(1, 2);
        mesh.run_for(2);
        mesh.cut(2, 3);
        mesh.run_for(600);
        assert!(mesh.core(2).common().flows.get(&sent[0].flow).is_none_or(|flow| flow.kept().is_empty()));
        assert_eq!(mesh.status(1).quarantine_turned_away, [NodeId(4)]);
        assert!(mesh.pieces_distrusted(1) <= 200, "it is offered too often");
        let taken = take_for_three_hours(&mut mesh);
        assert!(taken == sent, "{} of {} reached a {destination:?}", taken.len(), sent.len());
        assert!(sent.iter().all(|&id| !mesh.owes(2, id)));
    }
}

#[test]
fn and_with_a_wiped_source_that_cannot_seal_it_again() {
    let mut mesh = Mesh::with_caps(&[Post, Truck, Sensor], &[(2, 3)], &[(1, 256_000)]);
    let sent: Vec<_> = (0..100).map(|_| mesh.send(3, 1, Reading, &[b'x'; 300])).collect();
    mesh.run_for(60);
    mesh.burn(3);
    mesh.start(3);
    mesh.run_for(60);
    mesh.cut(2, 3);
    mesh.publish(3, revocation(3));
    rekey(&mut mesh, 3, 1);
    mesh.connect(1, 3);
    mesh.run_for(600);
    assert!(mesh.pieces_distrusted(1) <= 500, "it is offered too often");
    let taken = take_for_three_hours(&mut mesh);
    assert!(taken == sent, "{} of {}", taken.len(), sent.len());
}

#[test]
fn a_live_source_seals_again_what_a_full_quarantine_has_turned_away() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor, Sensor], &[(3, 4)], &[(1, 256_000)]);
    let sent: Vec<_> = (0..100).map(|_| mesh.send(4, 1, Reading, &[b'x'; 300])).collect();
    mesh.run_for(90);
    mesh.cut(3, 4);
    rekey(&mut mesh, 4, 1);
    [(1, 2), (2, 3)].into_iter().for_each(|(one, other)| mesh.connect(one, other));
    mesh.run_for(90);
    assert_eq!(mesh.status(1).quarantine_turned_away, [NodeId(4)]);
    mesh.connect(3, 4);
    mesh.run_for(90);
    assert!(sent.iter().all(|&id| mesh.outcomes(id) == [Delivered]) && ids(&mut mesh, 1).is_empty());
}

/// They are on the disk already, and no other may have them.
#[test]
fn unread_messages_go_into_the_quarantine_beyond_its_share() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(1, 256_000)]);
    mesh.set_application_stuck(1, true);
    let sent: Vec<_> = (0..150).map(|_| mesh.send(2, 1, Reading, &[b'x'; 300])).collect();
    mesh.run_for(90);
    mesh.cut(1, 2);
    mesh.publish(1, revocation(2));
    mesh.start(1);
    assert_eq!(ids(&mut mesh, 1).len(), sent.len());
}

/// Sensor 2 fills the post with unread readings, is cut off and is revoked. Returns those that the post has.
fn revoke_a_full_inbox() -> (Mesh, Vec<MessageId>) {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor], &[(1, 2)], &[(1, 256_000)]);
    mesh.set_application_stuck(1, true);
    let mut sent: Vec<_> = (0..400).map(|_| mesh.send(2, 1, Reading, &[b'x'; 300])).collect();
    mesh.run_for(90);
    sent.retain(|id| mesh.core(1).common().flows[&id.flow].held().contains(id.seq));
    let store = mesh.core(1).common().vault.store();
    assert!(store.used_bytes() > 2 * store.free_bytes());
    mesh.cut(1, 2);
    mesh.publish(1, revocation(2));
    (mesh, sent)
}

#[test]
fn so_do_unread_messages_that_take_more_than_the_room_that_is_free() {
    for (restarts, waits_s) in [(0, 0), (1, 0), (3, 0), (1, 100_000)] {
        let (mut mesh, stored) = revoke_a_full_inbox();
        let served = mesh.hosts[&1].inbox.len();
        mesh.set_application_stuck(1, false);
        mesh.run_for(waits_s);
        for _ in 0..restarts {
            mesh.start(1);
            mesh.run_for(60);
        }
        assert_eq!(ids(&mut mesh, 1), stored);
        assert!(stored.iter().all(|&id| body(&mut mesh, 1, id) == [b'x'; 300]));
        drop_all(&mut mesh, 1);
        mesh.start(1);
        mesh.run_for(60);
        assert_eq!((ids(&mut mesh, 1), mesh.hosts[&1].inbox.len()), (vec![], served));
        assert!(mesh.core(1).common().vault.store().used_bytes() < 10_000);
    }
}

#[test]
fn a_quarantine_beyond_its_share_shuts_out_neither_others_nor_new_seals() {
    for restarts in [false, true] {
        let (mut mesh, stored) = revoke_a_full_inbox();
        mesh.set_application_stuck(1, false);
        if restarts {
            mesh.start(1);
        }
        mesh.connect(1, 3);
        let honest = mesh.send(3, 1, Reading, b"honest");
        mesh.run_for(30);
        assert_eq!(mesh.outcomes(honest), [Delivered]);
        rekey(&mut mesh, 2, 1);
        mesh.connect(1, 2);
        mesh.run_for(600);
        assert!(stored.iter().all(|&id| mesh.outcomes(id) == [Delivered]) && ids(&mut mesh, 1).is_empty());
    }
}

#[test]
fn a_file_that_fits_only_once_takes_the_room_of_its_quarantined_copy() {
    let mut file = vec![0; 450_000];
    blake3::Hasher::new().finalize_xof().fill(&mut file);
    for (arrived_bytes, restarts) in [(400_000, false), (u64::MAX, false), (u64::MAX, true)] {
        let mut mesh = Mesh::with_caps(&[Post, Truck, Sensor], &[(1, 2), (2, 3)], &[(3, 1_000_000)]);
        mesh.run_for(30);
        mesh.set_application_stuck(3, true);
        let id = mesh.send(1, 3, Bulk, &file);
        for _ in 0..300 {
            if mesh.core(3).common().vault.store().used_bytes() < arrived_bytes {
                mesh.run_for(1);
            }
        }
        mesh.cut(2, 3);
        mesh.publish(3, revocation(1));
        assert_eq!(ids(&mut mesh, 3), [id]);
        rekey(&mut mesh, 1, 1);
        mesh.set_application_stuck(3, false);
        if restarts {
            mesh.start(3);
        }
        mesh.connect(2, 3);
        mesh.run_for(300);
        assert_eq!((mesh.outcomes(id), ids(&mut mesh, 3)), (vec![Delivered], vec![]));
    }
}

#[test]
fn a_quarantined_file_stays_whole_when_half_a_new_copy_expires() {
    let mut file = vec![0; 450_000];
    blake3::Hasher::new().finalize_xof().fill(&mut file);
    for restarts_before_the_end in [false, true] {
        let mut mesh = Mesh::with_caps(&[Post, Sensor], &[(1, 2)], &[(1, 1_000_000)]);
        mesh.set_application_stuck(1, true);
        mesh.send(2, 1, Alert, b"served");
        mesh.run_for(30);
        let id = mesh.send(2, 1, Bulk, &file);
        mesh.run_for(300);
        mesh.cut(1, 2);
        mesh.publish(1, revocation(2));
        rekey(&mut mesh, 2, 1);
        mesh.connect(1, 2);
        let renewed = |mesh: &mut Mesh| mesh.core(1).common().flows.get(&id.flow).map_or(0, |it| it.held().count());
        while renewed(&mut mesh) < 50 {
            mesh.run_for(1);
        }
        mesh.cut(1, 2);
        if restarts_before_the_end {
            mesh.run_for(30);
            mesh.start(1);
        }
        mesh.run_for(90_000);
        for _ in 0..2 {
            assert_eq!(renewed(&mut mesh), 0);
            assert!(body(&mut mesh, 1, id) == file);
            mesh.start(1);
            mesh.run_for(600);
        }
        drop_all(&mut mesh, 1);
        mesh.run_for(60);
        assert!(mesh.core(1).common().vault.store().used_bytes() < 50_000);
    }
}

/// The rogue seals with the key that `source` has now, which the post then revokes.
fn capture_and_revoke(mesh: &mut Mesh, source: u32, conduct: impl Conduct) {
    mesh.capture(&[1], conduct);
    mesh.rogue().voice.keyring = Keyring::new(mesh.credentials(source));
    mesh.publish(1, revocation(source));
    mesh.run_for(30);
}

/// Sensor 4 leaves a message with its mirror, node 3. Its captor's forgery of that id, if any, reaches the post first.
fn leave_with_a_mirror(class: Class, real: &[u8], forgery: Option<&[u8]>) -> (Mesh, MessageId) {
    let mut mesh = Mesh::new(&[Post, Truck, Sensor, Sensor], &[(3, 4)]);
    let id = mesh.send(4, 1, class, real);
    mesh.run_for(90);
    mesh.cut(3, 4);
    capture_and_revoke(&mut mesh, 4, silent);
    if let Some(forgery) = forgery {
        mesh.rogue().voice.forge_file(1, id, forgery);
        mesh.run_for(30);
        assert_eq!(body(&mut mesh, 1, id), forgery);
    }
    (mesh, id)
}

/// Brings the mirror within the post's reach, and takes whatever comes under `id` for three hours.
fn assert_the_real_one_is_taken(mesh: &mut Mesh, id: MessageId, real: &[u8]) {
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    let mut taken = Vec::new();
    for _ in 0..6 {
        mesh.run_for(HALF_AN_HOUR);
        for one in listed(mesh, 1).iter().filter(|one| one.name.id == id && one.is_whole) {
            taken.push(body_named(mesh, 1, one.name));
            mesh.call(1, Request::DropQuarantined(vec![one.name]));
        }
    }
    assert!(taken.iter().any(|body| body == real), "the real message is lost");
}

fn burn_the_mirror_after_a_minute(mesh: &mut Mesh) {
    mesh.connect(1, 2);
    mesh.connect(2, 3);
    mesh.run_for(60);
    mesh.burn(3);
    mesh.start(3);
}

#[test]
fn with_no_forgery_the_real_message_is_taken() {
    for (class, real) in [(Reading, &b"real"[..]), (Bulk, &[b'x'; 10_000])] {
        let (mut mesh, id) = leave_with_a_mirror(class, real, None);
        burn_the_mirror_after_a_minute(&mut mesh);
        assert_the_real_one_is_taken(&mut mesh, id, real);
    }
}

#[test]
fn a_reading_outlives_a_forgery_that_had_its_place() {
    let (mut mesh, id) = leave_with_a_mirror(Reading, b"real", Some(b"forged"));
    assert_the_real_one_is_taken(&mut mesh, id, b"real");
}

#[test]
fn a_reading_outlives_a_forgery_that_was_dropped_before_it_came() {
    let (mut mesh, id) = leave_with_a_mirror(Reading, b"real", Some(b"forged"));
    drop_all(&mut mesh, 1);
    assert_the_real_one_is_taken(&mut mesh, id, b"real");
}

#[test]
fn a_file_whose_mirror_burns_outlives_a_forgery_of_its_first_piece() {
    let (mut mesh, id) = leave_with_a_mirror(Bulk, &[b'x'; 10_000], Some(b"forged"));
    burn_the_mirror_after_a_minute(&mut mesh);
    assert_the_real_one_is_taken(&mut mesh, id, &[b'x'; 10_000]);
}

#[test]
fn dropping_a_forgery_again_leaves_the_real_one_that_has_come_since() {
    let (mut mesh, id) = leave_with_a_mirror(Reading, b"real", Some(b"fake"));
    let forgery = listed(&mut mesh, 1)[0].name;
    burn_the_mirror_after_a_minute(&mut mesh);
    assert_eq!(ids(&mut mesh, 1), [id, id]);
    for _ in 0..2 {
        mesh.start(1);
        mesh.call(1, Request::DropQuarantined(vec![forgery]));
        assert_eq!((ids(&mut mesh, 1), body(&mut mesh, 1, id)), (vec![id], b"real".to_vec()));
    }
}

/// The real file, but for these pieces.
fn altered(pieces: &[usize]) -> Vec<u8> {
    (0..10_000).map(|at| if pieces.contains(&(at / PIECE_BYTES)) { b'f' } else { b'x' }).collect()
}

#[test]
fn a_file_outlives_a_forgery_of_its_own_length_that_shares_its_other_pieces() {
    for (pieces, is_dropped_first) in [(&[2][..], false), (&[0, 1, 2, 3, 4], false), (&[2], true), (&[4], true)] {
        let (mut mesh, id) = leave_with_a_mirror(Bulk, &altered(&[]), Some(&altered(pieces)));
        if is_dropped_first {
            drop_all(&mut mesh, 1);
        }
        burn_the_mirror_after_a_minute(&mut mesh);
        mesh.start(1);
        assert_the_real_one_is_taken(&mut mesh, id, &altered(&[]));
        assert_eq!(mesh.status(1).store_use.quarantine, 0);
    }
}

#[test]
fn a_file_outlives_two_dropped_forgeries_that_have_all_its_pieces_between_them() {
    let (mut mesh, id) = leave_with_a_mirror(Bulk, &altered(&[]), Some(&altered(&[0])));
    drop_all(&mut mesh, 1);
    mesh.rogue().voice.forge_file(1, id, &altered(&[4]));
    mesh.run_for(30);
    assert_eq!((body(&mut mesh, 1, id), drop_all(&mut mesh, 1)), (altered(&[4]), vec![id]));
    assert_the_real_one_is_taken(&mut mesh, id, &altered(&[]));
}

/// Two forgeries of a file are both there when the real one comes. The operator drops one of them, between restarts.
fn assert_a_third_version_is_taken(forgeries: [Vec<u8>; 2], dropped: usize) {
    let (mut mesh, id) = leave_with_a_mirror(Bulk, &altered(&[]), Some(&forgeries[0]));
    mesh.rogue().voice.forge_file(1, id, &forgeries[1]);
    mesh.run_for(30);
    mesh.start(1);
    burn_the_mirror_after_a_minute(&mut mesh);
    let names = |mesh: &mut Mesh| Vec::from_iter(listed(mesh, 1).iter().map(|one| one.name));
    let before = names(&mut mesh);
    mesh.start(1);
    assert_eq!(names(&mut mesh), before);
    mesh.call(1, Request::DropQuarantined(vec![before[dropped]]));
    mesh.start(1);
    assert_the_real_one_is_taken(&mut mesh, id, &altered(&[]));
}

#[test]
fn a_file_outlives_two_forgeries_at_once_and_restarts() {
    (0..2).for_each(|dropped| assert_a_third_version_is_taken([vec![b'f'; 10_000], vec![b'g'; 10_000]], dropped));
}

/// An open bug. The third version takes the second's pieces wherever it shares the first's.
#[test]
#[should_panic(expected = "the real message is lost")]
fn a_file_outlives_two_forgeries_of_which_only_the_first_shares_pieces_with_it() {
    assert_a_third_version_is_taken([altered(&[0]), vec![b'g'; 10_000]], 0);
}

#[test]
fn too_many_versions_of_one_id_are_reported_and_the_real_one_waits_with_its_holder() {
    let (mut mesh, id) = leave_with_a_mirror(Reading, b"real", None);
    for version in 0..20 {
        mesh.rogue().voice.forge(1, id, Purpose::Forward, &[version]);
        mesh.run_for(2);
    }
    burn_the_mirror_after_a_minute(&mut mesh);
    assert_eq!((ids(&mut mesh, 1).len(), mesh.status(1).quarantine_turned_away), (16, vec![NodeId(4)]));
    assert_the_real_one_is_taken(&mut mesh, id, b"real");
}

/// A custodian drops what is refused as invalid, and an answer has only one reason.
#[test]
fn an_invalid_piece_does_not_make_invalid_those_of_its_run_that_lack_room() {
    // Only a signature can be found false, and a truck is sent signatures.
    let mut mesh = Mesh::with_caps(&[Truck, Sensor], &[(1, 2)], &[(1, 256_000)]);
    mesh.set_application_stuck(1, true);
    let refusals = Rc::new(RefCell::new(Vec::new()));
    let heard = refusals.clone();
    mesh.capture(&[1], move |_: &mut Voice, _, record: &Record, _: &[Piece]| {
        if let Record::Answer(answer) = record {
            heard.borrow_mut().extend(answer.refused.clone());
        }
    });
    let flow = mesh.send(2, 1, Reading, b"first").flow;
    for _ in 0..200 {
        mesh.send(2, 1, Reading, &[b'x'; 2000]);
    }
    mesh.run_for(90);
    mesh.cut(1, 2);
    // It checks a seal only if it has room for the piece, and only the short one still fits.
    mesh.rogue().voice.forge_run(1, flow, Purpose::Forward, &[(1000, &[b'x'; 2048]), (1001, b"x")]);
    mesh.run_for(5);
    assert_eq!(*refusals.borrow(), [(Reason::StoreFull, (1000..1001).into()), (Reason::Invalid, (1001..1002).into())]);
}
