//! A group's file outlasts what any other file does: new keys, lost disks, damage and full disks.

use std::time::Duration;

use embermesh_api::Outcome::Delivered;
use embermesh_api::{Booking, Group, Quarantined, Reply, Request};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId, Wire, pieces_in};
use embermesh_trust::{Authority, FlowKey, Ruling};

use super::keys::{revocation, rotate};
use super::mesh::Mesh;
use crate::objects::is_whole;

/// The first comes with its entry in the inbox. The second takes several seconds a hop.
const SHORT: usize = 60_000;
const LONG: usize = 600_000;
const LIFETIME: Duration = Duration::from_secs(86_400);
const MEMBERS: [u32; 2] = [4, 5];
const LINE: [(u32, u32); 4] = [(1, 2), (2, 3), (3, 4), (4, 5)];

fn five(links: &[(u32, u32)], caps: &[(u32, u64)]) -> Mesh {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Sensor, Sensor, Sensor], links, caps);
    mesh.run_for(10);
    mesh
}

fn file(len: usize) -> String {
    (0..len / 8).map(|line| format!("{line:07}\n")).collect()
}

fn send(mesh: &mut Mesh, len: usize) -> Vec<MessageId> {
    send_to(mesh, 1, &MEMBERS, len)
}

fn send_to(mesh: &mut Mesh, issuer: u32, members: &[u32], len: usize) -> Vec<MessageId> {
    let group = Group::new(members.iter().copied().map(NodeId), Class::Bulk, LIFETIME);
    match mesh.call(issuer, Request::SubmitGroup { group, body: file(len).into() }) {
        Reply::Submitted(results) => results.into_iter().map(|result| result.unwrap().id).collect(),
        other => panic!("{other:?}"),
    }
}

fn stored(mesh: &mut Mesh, node: u32) -> usize {
    mesh.status(node).store_use.group_files as usize
}

fn has_come_once(mesh: &Mesh) -> bool {
    MEMBERS.iter().all(|&member| mesh.bodies(member) == [file(SHORT)])
}

fn is_readable(mesh: &mut Mesh, id: MessageId) -> bool {
    match mesh.call(id.flow.destination.0, Request::ReadBody { id, offset: 0, max_bytes: LONG }) {
        Reply::Body(body) => assert!(body == file(LONG).as_bytes(), "the bytes are wrong"),
        _ => return false,
    }
    true
}

/// Spoils the node's disk at so many hundredths of its data.
fn spoil(mesh: &Mesh, node: u32, places: &[u64]) {
    let disk = &mesh.hosts[&node].disk;
    places.iter().for_each(|place| disk.scramble_at(disk.data_bytes() * place / 100, 64));
}

fn rekey(mesh: &mut Mesh, node: u32, at: u32) {
    let new = rotate(mesh, node);
    mesh.publish(at, Ruling::Announce(new));
    mesh.publish(at, revocation(node));
}

#[test]
fn it_comes_once_whoever_gets_new_keys_while_it_spreads() {
    for (node, at) in [(1, 1), (1, 5), (3, 1), (4, 1), (4, 4)] {
        let mut mesh = five(&LINE, &[]);
        let ids = send(&mut mesh, LONG);
        mesh.run_for(4);
        assert!((1..LONG).contains(&stored(&mut mesh, 4)));
        rekey(&mut mesh, node, at);
        mesh.run_for(300);
        for id in ids {
            assert_eq!(mesh.outcomes(id), [Delivered], "{node} at {at}");
            assert_eq!(mesh.hosts[&id.flow.destination.0].inbox.len(), 1);
        }
        assert!((1..=5).all(|node| stored(&mut mesh, node) == 0), "{node} at {at}");
    }
}

#[test]
fn a_revoked_issuers_file_is_not_served_and_is_freed() {
    for run_s in [4, 60] {
        let mut mesh = five(&LINE, &[]);
        for member in MEMBERS {
            mesh.set_application_stuck(member, true);
            mesh.send(3, member, Class::Reading, b"first");
        }
        mesh.run_for(30);
        send(&mut mesh, LONG);
        mesh.run_for(run_s);
        mesh.publish(3, revocation(1));
        mesh.run_for(20);
        MEMBERS.into_iter().for_each(|member| mesh.set_application_stuck(member, false));
        mesh.run_for(120);
        assert!(MEMBERS.iter().all(|&member| mesh.bodies(member) == ["first"]), "{run_s}");
        mesh.start(5);
        mesh.run_for(60);
        for member in MEMBERS {
            let Quarantined { name, len, is_whole, .. } = quarantined_file(&mut mesh, member);
            assert_eq!((len, is_whole, stored(&mut mesh, member) > 0), (LONG as u64, run_s == 60, run_s == 60));
            let reply = mesh.call(member, Request::ReadQuarantined { name, offset: 8, max_bytes: LONG });
            assert_eq!(matches!(reply, Reply::Body(body) if body == file(LONG).as_bytes()[8..]), is_whole);
            mesh.call(member, Request::DropQuarantined(vec![name]));
        }
        mesh.run_for(2);
        assert!((2..=5).all(|node| stored(&mut mesh, node) == 0), "{run_s}");
    }
}

#[test]
fn an_issuer_that_has_lost_its_disk_still_spreads_it_under_new_keys() {
    let mut mesh = five(&[(1, 2), (4, 5)], &[]);
    send(&mut mesh, LONG);
    mesh.run_for(60);
    mesh.burn(1);
    mesh.start(1);
    mesh.run_for(120);
    rekey(&mut mesh, 1, 1);
    mesh.run_for(120);
    mesh.connect(2, 4);
    mesh.run_for(300);
    assert_eq!(MEMBERS.map(|member| (mesh.hosts[&member].inbox.len(), mesh.status(member).quarantined)), [(1, 0); 2]);
    assert!((1..=5).all(|node| stored(&mut mesh, node) == 0));
}

fn quarantined_file(mesh: &mut Mesh, member: u32) -> Quarantined {
    let reply = mesh.call(member, Request::ListQuarantine { after: None, max_entries: 10 });
    let Reply::Quarantine(page) = reply else { panic!("{reply:?}") };
    let [file] = page.try_into().unwrap();
    file
}

#[test]
fn a_revoked_issuers_file_is_in_the_quarantine() {
    let mut mesh = five(&[(1, 2), (4, 5)], &[]);
    send(&mut mesh, SHORT);
    mesh.run_for(60);
    mesh.publish(2, revocation(1));
    mesh.connect(2, 4);
    mesh.run_for(300);
    let Quarantined { name, len, is_whole, body, .. } = quarantined_file(&mut mesh, 4);
    assert_eq!((len, is_whole, body), (SHORT as u64, false, None));
    assert!(matches!(mesh.call(4, Request::ReadQuarantined { name, offset: 0, max_bytes: SHORT }), Reply::Refused(_)));
}

#[test]
fn a_member_that_can_never_hold_it_says_so() {
    let mut mesh = five(&LINE, &[(5, 400_000)]);
    let id = send(&mut mesh, LONG)[1];
    mesh.run_for(300);
    for (node, words) in [(5, "room for the group's file of 600000 bytes"), (1, "room")] {
        let Reply::Trace(trace) = mesh.call(node, Request::Trace(id)) else { panic!() };
        assert!(trace.waiting_for.as_ref().unwrap().contains(words), "{trace:?}");
    }
}

#[test]
fn a_second_disk_that_is_left_alone_with_it_finds_another() {
    let mut mesh = five(&[(1, 2), (2, 3), (4, 5)], &[]);
    send(&mut mesh, SHORT);
    for node in [1, 2] {
        mesh.run_for(120);
        mesh.cut(node, node + 1);
        mesh.burn(node);
    }
    mesh.connect(3, 4);
    mesh.run_for(300);
    assert!(has_come_once(&mesh));
}

#[test]
fn it_counts_as_on_one_disk_until_a_neighbour_has_all_of_it() {
    let mut mesh = five(&[(1, 2)], &[(2, 200_000)]);
    send(&mut mesh, LONG);
    mesh.run_for(120);
    assert_eq!((stored(&mut mesh, 2), mesh.status(1).on_one_disk), (0, 2));
    mesh.connect(1, 3);
    mesh.run_for(60);
    assert!(stored(&mut mesh, 3) > LONG && mesh.status(1).on_one_disk == 0);
}

#[test]
fn two_copies_that_are_damaged_in_different_places_mend_each_other() {
    let mut mesh = five(&[(1, 2), (4, 5)], &[]);
    send(&mut mesh, SHORT);
    mesh.run_for(60);
    for (node, place) in [(1, 30), (2, 70)] {
        spoil(&mesh, node, &[place]);
        mesh.start(node);
        assert!(stored(&mut mesh, node) < SHORT);
    }
    mesh.connect(2, 4);
    mesh.run_for(300);
    assert!(has_come_once(&mesh));
}

#[test]
fn a_part_that_is_damaged_on_its_way_is_fetched_again() {
    for (node, place) in [1, 2].into_iter().flat_map(|node| (1..100).step_by(7).map(move |place| (node, place))) {
        let mut mesh = five(&[(1, 2), (4, 5)], &[]);
        send(&mut mesh, SHORT);
        mesh.run_for(60);
        spoil(&mesh, node, &[place]);
        mesh.connect(node, 4);
        mesh.run_for(200);
        assert!(has_come_once(&mesh), "{node} at {place}");
    }
}

#[test]
fn a_part_that_is_damaged_in_the_inbox_is_fetched_again() {
    for restarts in [false, true] {
        let mut mesh = five(&LINE, &[]);
        mesh.set_application_stuck(5, true);
        let id = send(&mut mesh, LONG)[1];
        mesh.run_for(60);
        assert!(is_readable(&mut mesh, id));
        spoil(&mesh, 5, &[50]);
        if restarts {
            mesh.start(5);
            assert!(mesh.hosts[&5].inbox.is_empty(), "it was served though it is not whole");
            mesh.set_application_stuck(5, true);
        }
        assert!(!is_readable(&mut mesh, id));
        mesh.run_for(200);
        assert!(is_readable(&mut mesh, id) && mesh.outcomes(id).is_empty(), "{restarts}");
        mesh.set_application_stuck(5, false);
        mesh.run_for(60);
        assert_eq!((mesh.hosts[&5].inbox.len(), mesh.outcomes(id)), (1, vec![Delivered]), "{restarts}");
    }
}

#[test]
fn a_spare_copy_makes_way_on_a_disk_that_is_full_before_its_cap() {
    for limit in [700_000, 1_500_000] {
        let readings_accepted = |len| {
            let mut mesh = five(&LINE[..3], &[(4, 100_000_000)]);
            send(&mut mesh, len);
            mesh.run_for(90);
            assert!(stored(&mut mesh, 4) > len);
            mesh.cut(3, 4);
            mesh.hosts[&4].disk.set_size_limit(Some(limit));
            let round = |_| {
                mesh.run_for(60);
                (0..).take_while(|_| mesh.try_send(4, 1, Class::Reading, &[7; 2000]).is_ok()).count()
            };
            (0..3).map(round).sum::<usize>()
        };
        let [with, without] = [LONG, 8000].map(readings_accepted);
        assert!(with >= without * 9 / 10, "{with} against {without} in {limit} bytes");
    }
}

#[test]
fn no_later_file_has_an_id_that_a_record_of_0_5_0_would_claim_for_it() {
    let mut mesh = five(&LINE, &[]);
    let ids = [SHORT, SHORT + 8].map(|len| send(&mut mesh, len)[0]);
    let plain = mesh.send(1, 4, Class::Bulk, b"plain");
    assert!(ids[1].seq >= ids[0].seq + pieces_in(SHORT as u64) && plain.seq >= ids[1].seq + pieces_in(SHORT as u64));
    mesh.run_for(120);
    assert_eq!((mesh.bodies(4).len(), mesh.outcomes(ids[1])), (3, vec![Delivered]));
}

fn objects_at(mesh: &mut Mesh, node: u32) -> usize {
    let contents = mesh.core(node).common().vault.objects.stubs().map(|stub| stub.content);
    contents.collect::<std::collections::BTreeSet<_>>().len()
}

/// An order of one file, with that key and, if `is_booked`, with bookings.
fn order(mesh: &mut Mesh, key: Option<&str>, is_booked: bool) -> Request {
    let mut group = Group { key: key.map(Into::into), ..Group::new(MEMBERS.map(NodeId), Class::Bulk, LIFETIME) };
    let body = file(SHORT).into_bytes();
    if is_booked {
        let request =
            Request::BookGroup { group: group.clone(), len: SHORT as u64, body: embermesh_api::Fingerprint::of(&body) };
        let Reply::Booked(results) = mesh.call(1, request) else { panic!("no bookings") };
        group.bookings = results.into_iter().map(Result::unwrap).collect();
    }
    Request::SubmitGroup { group, body }
}

#[test]
fn each_order_of_one_file_is_another_object_to_a_relay() {
    let mut mesh = five(&[(1, 2)], &[]);
    for (key, is_booked) in
        [(None, false), (None, false), (None, true), (None, true), (Some("a"), false), (Some("b"), true)]
    {
        let request = order(&mut mesh, key, is_booked);
        mesh.call(1, request);
    }
    mesh.run_for(120);
    assert_eq!([1, 2].map(|node| objects_at(&mut mesh, node)), [6, 6]);
}

#[test]
fn a_retry_of_an_order_is_the_same_object_even_after_a_lost_disk() {
    for (key, is_booked) in [(Some("a"), false), (Some("a"), true), (None, true)] {
        let mut mesh = five(&[], &[]);
        let request = order(&mut mesh, key, is_booked);
        let mut tries = [false, false, true]
            .map(|loses_its_disk| {
                loses_its_disk.then(|| mesh.burn(1));
                mesh.start(1);
                mesh.call(1, request.clone());
                Vec::from_iter(mesh.core(1).common().vault.objects.stubs().map(|stub| stub.content))
            })
            .concat();
        assert_eq!(tries.len(), 3 * MEMBERS.len());
        tries.dedup();
        assert_eq!(tries.len(), 1, "{key:?}, booked: {is_booked}");
    }
}

#[test]
fn a_retry_on_an_empty_disk_of_an_order_that_0_6_0_booked_is_the_object_that_it_began() {
    let mut mesh = five(&[], &[]);
    let Request::SubmitGroup { mut group, body } = order(&mut mesh, Some("a"), true) else { panic!("no order") };
    group.bookings.iter_mut().for_each(|one| *one = Booking::new(one.id, one.len, one.body, one.booked_s, &[]));
    let key = FlowKey::from_bytes(&mesh.core(1).common().keyring.object_secret(&body)).unwrap();
    let begun = embermesh_spread::Sealed::new(&body, &key).layout.content;
    mesh.burn(1);
    mesh.start(1);
    mesh.call(1, Request::SubmitGroup { group, body });
    let named = Vec::from_iter(mesh.core(1).common().vault.objects.stubs().map(|stub| stub.content));
    assert_eq!(named, [begun; MEMBERS.len()]);
}

#[test]
fn a_file_that_is_sent_hundreds_of_times_keeps_no_other_from_spreading() {
    let mut mesh = five(&[(1, 2), (1, 3)], &[]);
    for _ in 0..270 {
        send(&mut mesh, 8000);
        mesh.run_for(11);
    }
    send_to(&mut mesh, 1, &[2, 3], SHORT);
    mesh.run_for(30);
    assert_eq!([2, 3].map(|member| mesh.bodies(member).len()), [1; 2]);
}

#[test]
fn a_small_second_disk_that_knows_of_many_files_keeps_it_through_a_restart() {
    let roles = [Post, Sensor, Sensor, Sensor, Sensor, Post, Sensor, Sensor];
    let mut mesh = Mesh::with_caps(&roles, &[(6, 3), (3, 2), (4, 5)], &[(2, 128 << 10)]);
    (0..15).for_each(|other| _ = send_to(&mut mesh, 6, &[7, 8], 5000 + 8 * other));
    mesh.run_for(30);
    mesh.cut(3, 2);
    mesh.connect(1, 2);
    send(&mut mesh, 8000);
    mesh.run_for(90);
    assert_eq!(mesh.status(1).on_one_disk, 0);
    mesh.cut(1, 2);
    mesh.burn(1);
    mesh.start(2);
    mesh.connect(2, 4);
    mesh.run_for(300);
    assert_eq!(MEMBERS.map(|member| mesh.bodies(member).len()), [1; 2]);
}

#[test]
fn a_copy_of_it_that_may_be_evicted_is_no_second_disk() {
    let mut mesh = five(&[(1, 2)], &[(2, 1_300_000)]);
    send(&mut mesh, LONG);
    mesh.run_for(120);
    assert_eq!((stored(&mut mesh, 2) > LONG, mesh.status(1).on_one_disk), (true, 2));
}

#[test]
fn a_repeat_brings_back_the_parts_that_its_issuer_has_lost() {
    let mut mesh = five(&[(4, 5)], &[]);
    let group = Group { key: Some("v2".into()), ..Group::new(MEMBERS.map(NodeId), Class::Bulk, LIFETIME) };
    let submit = || Request::SubmitGroup { group: group.clone(), body: file(SHORT).into() };
    mesh.call(1, submit());
    mesh.run_for(60);
    spoil(&mesh, 1, &[50]);
    mesh.start(1);
    assert!(stored(&mut mesh, 1) < SHORT);
    mesh.call(1, submit());
    mesh.connect(1, 4);
    mesh.run_for(90);
    assert!(has_come_once(&mesh));
}

#[test]
fn a_file_that_nobody_can_supply_keeps_no_room_from_another() {
    let mut mesh = Mesh::with_caps(&[Post, Post, Sensor, Sensor, Sensor], &[(1, 4)], &[(4, 1_700_000)]);
    mesh.run_for(10);
    send(&mut mesh, LONG);
    mesh.run_for(1);
    mesh.cut(1, 4);
    assert!(stored(&mut mesh, 4) < LONG / 2);
    mesh.connect(2, 4);
    let id = send_to(&mut mesh, 2, &MEMBERS, 700_000)[0];
    mesh.run_for(90);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

/// The drone, node 3, calls at that node.
fn call_at(mesh: &mut Mesh, node: u32) {
    mesh.connect(3, node);
    mesh.run_for(60);
    mesh.cut(3, node);
    mesh.run_for(30);
}

#[test]
fn a_drone_that_has_evicted_it_loads_it_again_once_it_has_room() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Drone, Sensor, Sensor], &[(4, 5)], &[(3, 1_300_000)]);
    send(&mut mesh, LONG);
    call_at(&mut mesh, 1);
    assert!(stored(&mut mesh, 3) > LONG);
    (0..8).for_each(|_| _ = mesh.send(3, 1, Class::Bulk, &[7; 50_000]));
    mesh.run_for(5);
    assert_eq!(stored(&mut mesh, 3), 0);
    [1, 1, 4].into_iter().for_each(|node| call_at(&mut mesh, node));
    assert!(stored(&mut mesh, 4) > LONG);
}

#[test]
fn a_drone_remembers_through_a_restart_that_an_island_needs_it() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Drone, Sensor, Sensor, Sensor], &[(1, 2), (2, 6), (4, 5)], &[]);
    send(&mut mesh, SHORT);
    for _ in 0..2 {
        [6, 4].into_iter().for_each(|node| call_at(&mut mesh, node));
        mesh.start(3);
    }
    assert!(stored(&mut mesh, 4) > SHORT);
}

#[test]
fn a_restored_issuer_does_not_end_the_file_of_an_order_that_it_has_forgotten() {
    let mut mesh = five(&[(1, 2), (4, 5)], &[]);
    let first = send(&mut mesh, SHORT);
    mesh.run_for(2);
    let backup = mesh.hosts[&1].disk.snapshot();
    send(&mut mesh, SHORT);
    mesh.run_for(60);
    mesh.cut(1, 2);
    mesh.start_on(1, backup);
    first.into_iter().for_each(|id| _ = mesh.call(1, Request::Cancel(id)));
    mesh.run_for(5);
    mesh.connect(1, 2);
    mesh.run_for(60);
    mesh.connect(2, 4);
    mesh.run_for(300);
    assert!(MEMBERS.iter().all(|&member| mesh.bodies(member).last() == Some(&&*file(SHORT))));
}

#[test]
fn a_file_that_waits_for_an_absent_member_keeps_no_later_one_from_the_issuers_neighbours() {
    for (has_large_neighbour, is_plain) in [(true, false), (true, true), (false, false)] {
        let links = [(1, 2), (1, 3), (1, 5)];
        let mut mesh = five(&links[..2 + usize::from(has_large_neighbour)], &[(2, 1_000_000), (3, 1_000_000)]);
        send_to(&mut mesh, 1, &[2, 3, 4], 300_000);
        mesh.run_for(60);
        let ids = match is_plain {
            true => [2, 3].map(|member| mesh.send(1, member, Class::Bulk, &noise(450_000))).into(),
            false => send_to(&mut mesh, 1, &[2, 3], 450_000),
        };
        for _ in 0..if has_large_neighbour { 40 } else { 90 } {
            mesh.run_for(1);
            let has_the_first = |node| {
                let index = &mesh.core(node).common_mut().vault.objects;
                index.contents().any(|content| content.len == 300_000 && is_whole(index, content))
            };
            assert!([2, 3, 5].into_iter().any(has_the_first), "it is left on one disk");
        }
        assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]), "{has_large_neighbour}, {is_plain}");
        assert_eq!(mesh.status(1).on_one_disk, 0);
    }
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn a_drone_that_is_too_small_for_it_brings_it_to_two_islands_in_loads() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Drone, Sensor, Sensor], &[], &[(3, 500_000)]);
    let ids = send(&mut mesh, LONG);
    [1, 4, 5].repeat(2).into_iter().for_each(|node| call_at(&mut mesh, node));
    mesh.start(3);
    [1, 4].repeat(2).into_iter().for_each(|node| call_at(&mut mesh, node));
    [1, 5, 4].repeat(9).into_iter().for_each(|node| call_at(&mut mesh, node));
    assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]));
    assert_eq!(stored(&mut mesh, 3), 0);
}

#[test]
fn it_crosses_several_small_relays_whose_links_are_up_by_turns() {
    let small = [2, 3, 6].map(|relay| (relay, 500_000));
    let mut mesh = Mesh::with_caps(&[Post, Drone, Drone, Sensor, Sensor, Drone], &[(4, 5)], &small);
    send(&mut mesh, LONG);
    for (one, other) in [(1, 2), (2, 3), (3, 6), (6, 4)].repeat(24) {
        mesh.connect(one, other);
        mesh.run_for(30);
        mesh.cut(one, other);
        mesh.run_for(30);
    }
    assert_eq!(MEMBERS.map(|member| mesh.hosts[&member].inbox.len()), [1; 2]);
}

#[test]
fn a_cancelled_file_does_not_come_through_a_mirror_after_its_issuer_is_restored() {
    for (case, wait_s) in (0..16).flat_map(|case| [0, 2, 60].map(|wait_s| (case, wait_s))) {
        let [backup_has_it, cancels_first, mirror_restarts, stays_near] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let mut mesh = five(&[(1, 2), (4, 5)], &[]);
        let before = mesh.hosts[&1].disk.snapshot();
        let ids = send(&mut mesh, SHORT);
        let cancel = |mesh: &mut Mesh| {
            for request in ids.iter().flat_map(|&id| [Request::CancelIfLost(id), Request::Cancel(id)]) {
                assert!(matches!(mesh.call(1, request), Reply::Done));
            }
            mesh.run_for(30);
        };
        mesh.run_for(60);
        let backup = if backup_has_it { mesh.hosts[&1].disk.snapshot() } else { before };
        if cancels_first {
            cancel(&mut mesh);
        }
        mesh.start_on(1, backup);
        mesh.run_for(wait_s);
        if !cancels_first {
            cancel(&mut mesh);
        }
        if !stays_near {
            mesh.cut(1, 2);
        }
        if mirror_restarts {
            mesh.start(2);
        }
        mesh.connect(2, 4);
        mesh.run_for(300);
        assert_eq!(MEMBERS.map(|member| mesh.bodies(member)), [["(skipped)"]; 2], "{case} after {wait_s} s");
    }
}

#[test]
fn in_an_old_fleet_a_member_gets_it_from_a_second_disk_after_its_issuer_has_burnt() {
    let mut mesh = Mesh::of(
        Authority::from_seed([7; 32]).admitting_old_releases(),
        &[Post, Sensor, Sensor, Sensor, Sensor],
        &[(1, 2), (3, 4)],
        &[],
    );
    mesh.run_for(60);
    send(&mut mesh, SHORT);
    mesh.run_for(30);
    assert!(stored(&mut mesh, 2) > SHORT);
    mesh.cut(1, 2);
    mesh.burn(1);
    mesh.connect(2, 3);
    mesh.run_for(120);
    assert!(mesh.bodies(4) == [file(SHORT)], "the file has not come");
}

#[test]
fn a_small_drone_remembers_through_a_restart_which_load_is_next() {
    let mut mesh = Mesh::with_caps(&[Post, Sensor, Drone, Sensor, Sensor], &[(4, 5)], &[(3, 500_000)]);
    send(&mut mesh, LONG);
    for _ in 0..7 {
        [1, 4].into_iter().for_each(|node| call_at(&mut mesh, node));
        mesh.start(3);
    }
    assert_eq!(MEMBERS.map(|member| mesh.hosts[&member].inbox.len()), [1; 2]);
}

#[test]
fn a_drone_that_is_a_member_and_too_small_for_it_brings_it_to_the_others() {
    for (cap, len) in [(500_000, LONG), (340_000, 300_000)] {
        let mut mesh = Mesh::with_caps(&[Post, Sensor, Drone, Sensor], &[], &[(3, cap)]);
        send_to(&mut mesh, 1, &[3, 4], len);
        [1, 4].repeat(7).into_iter().for_each(|node| call_at(&mut mesh, node));
        assert_eq!(mesh.hosts[&4].inbox.len(), 1, "it carries no loads of {len}");
    }
}

#[test]
#[should_panic(expected = "both guard the first")]
fn a_file_whose_issuer_is_away_keeps_no_later_one_from_both_its_second_disks() {
    let (roles, links) = ([Post, Sensor, Sensor, Sensor, Post], [(1, 2), (1, 3), (5, 2), (5, 3)]);
    let mut mesh = Mesh::with_caps(&roles, &links, &[(2, 1_000_000), (3, 1_000_000)]);
    send_to(&mut mesh, 1, &[2, 3, 4], 300_000);
    mesh.run_for(60);
    [2, 3].into_iter().for_each(|node| mesh.cut(1, node));
    mesh.run_for(300);
    let ids = send_to(&mut mesh, 5, &[2, 3], 450_000);
    mesh.run_for(120);
    assert!(ids.iter().any(|&id| mesh.outcomes(id) == [Delivered]), "both guard the first");
}

#[test]
fn a_relieved_sensor_with_room_still_fetches_it_and_passes_it_on_after_the_issuer_has_burnt() {
    let mut mesh = five(&[(1, 2), (4, 5)], &[(3, 4_000_000)]);
    send(&mut mesh, LONG);
    mesh.run_for(60);
    mesh.connect(1, 3);
    mesh.run_for(60);
    [2, 3].into_iter().for_each(|node| mesh.cut(1, node));
    mesh.burn(1);
    mesh.connect(3, 4);
    mesh.run_for(120);
    assert_eq!(MEMBERS.map(|member| mesh.hosts[&member].inbox.len()), [1; 2]);
}

#[test]
fn a_drone_that_carries_its_stubs_does_not_drop_it_for_later_plain_files() {
    let mut mesh = Mesh::with_caps(
        &[Post, Sensor, Drone, Sensor, Sensor],
        &[(1, 3), (4, 5)],
        &[(1, 20_000_000), (2, 20_000_000), (3, 1_000_000)],
    );
    send(&mut mesh, 300_000);
    mesh.run_for(60);
    mesh.connect(1, 2);
    mesh.run_for(60);
    for _ in 0..10 {
        mesh.send(1, 4, Class::Bulk, &noise(300_000));
    }
    mesh.run_for(60);
    [2, 3].into_iter().for_each(|node| mesh.cut(1, node));
    mesh.burn(1);
    mesh.connect(3, 4);
    mesh.run_for(120);
    assert_eq!(mesh.hosts[&5].inbox.len(), 1);
}

#[test]
fn a_drone_that_stays_for_seconds_fetches_the_receipts_of_a_file_that_was_read_late() {
    let mut mesh = Mesh::with_caps(&[Post, Drone, Sensor, Sensor], &[(3, 4)], &[]);
    let trip = |mesh: &mut Mesh| {
        for stop in [&[1][..], &[3, 4]] {
            stop.iter().for_each(|&node| mesh.connect(2, node));
            mesh.run_for(7);
            stop.iter().for_each(|&node| mesh.cut(2, node));
            mesh.run_for(45);
        }
    };
    [3, 4].into_iter().for_each(|node| mesh.set_application_stuck(node, true));
    let ids = send_to(&mut mesh, 1, &[3, 4], SHORT);
    (0..4).for_each(|_| trip(&mut mesh));
    [3, 4].into_iter().for_each(|node| mesh.set_application_stuck(node, false));
    (0..3).for_each(|_| trip(&mut mesh));
    assert!(ids.iter().all(|&id| mesh.outcomes(id) == [Delivered]));
}
