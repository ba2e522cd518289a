//! A damaged store starts, says so, gets what it lost from the second copy, and delivers nothing twice.

mod lone_sources;

use std::collections::BTreeMap;

use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_bundle::PIECE_BYTES;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::explore::{Case, FIRST_DAMAGE};
use embermesh_lab::faults::Action::{Kill, Start, StartApplication, StopApplication};
use embermesh_lab::sim::Harness;
use embermesh_node::Tuning;
use embermesh_store::{Disk, LogStore, Store};
use embermesh_vault::StoredPiece;

use crate::*;

const PLACES: u64 = 40;
const PAGE_BYTES: usize = 4096;

/// Has the node write its notes again, on a card that can lose a whole page.
fn move_to_a_card(mesh: &mut Harness, node: u32) {
    mesh.act(node, [Kill]);
    mesh.disk(node).use_real_pages();
    mesh.act(node, [Start]);
}

fn spoil(mesh: &Harness, node: u32, place: u64, length: usize) {
    mesh.disk(node).scramble_at(mesh.disk(node).data_bytes() * place / PLACES, length);
}

#[test]
fn damage_anywhere_on_a_source_is_reported_and_mended_from_its_mirror() {
    for (place, restarts) in (0..PLACES).flat_map(|place| [(place, false), (place, true)]) {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        mesh.connect(2, 3);
        let ids = mesh.readings(2, 1, 30);
        mesh.run_for(60.0);
        spoil(&mesh, 2, place, 64);
        if restarts {
            mesh.act(2, [Kill, Start]);
            assert!(mesh.status(2).damaged_records > 0, "{place}");
        }
        mesh.meet(1, 2, 120.0);
        assert_eq!(mesh.received(1), ids, "{place} {restarts}");
    }
}

#[test]
fn a_damaged_entry_of_the_inbox_is_fetched_again() {
    for class in [Class::Reading, Class::Task] {
        let mut mesh = unpacked_pair();
        mesh.connect(1, 2);
        mesh.run_for(20.0);
        mesh.act(2, [StopApplication]);
        let ids: Vec<_> = (0..3).map(|_| mesh.send(1, 2, class, &[1; 20_000], DAY_S).unwrap()).collect();
        mesh.run_for(5.0);
        spoil(&mesh, 2, PLACES / 2, 16);
        mesh.act(2, [StartApplication]);
        mesh.run_for(90.0);
        assert!(mesh.status(2).damaged_records > 0);
        assert_eq!(if class == Class::Task { mesh.delivered(2) } else { mesh.received(2) }, ids);
    }
}

fn with_a_damaged_destination(place: u64, length: usize) -> Harness {
    damage_the_destination(Harness::unpacked(&[Post, Sensor, Drone, Sensor]), place, length)
}

/// Post 1 has had some messages, been damaged, and been offered them again. It has delivered each once.
fn damage_the_destination(mesh: Harness, place: u64, length: usize) -> Harness {
    damage_after_more_commits(mesh, 0, place, length)
}

/// Enough later commits leave the post's ledgers without an echo.
fn damage_after_more_commits(mut mesh: Harness, commits: usize, place: u64, length: usize) -> Harness {
    if length > PAGE_BYTES {
        mesh.disk(1).use_real_files();
    }
    if length >= PAGE_BYTES {
        move_to_a_card(&mut mesh, 1);
    }
    let ids = mesh.readings(2, 1, 3);
    mesh.meet(2, 3, 30.0);
    mesh.meet(1, 3, 30.0);
    let later = mesh.reading(4, 1, DAY_S);
    mesh.meet(1, 4, 30.0);
    (0..commits).for_each(|_| _ = mesh.reading(1, 4, DAY_S));
    mesh.act(1, [Kill]);
    spoil(&mesh, 1, place, length);
    mesh.act(1, [Start]);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.received(1), sorted(ids.into_iter().chain([later])), "{place}");
    mesh
}

#[test]
fn a_bad_sector_or_page_anywhere_on_a_destination_causes_no_doubt_and_no_second_delivery() {
    for (place, length) in (0..PLACES).flat_map(|place| [(place, 512), (place, PAGE_BYTES)]) {
        assert_eq!(with_a_damaged_destination(place, length).in_doubt(1), [], "{place} {length}");
    }
}

fn assert_no_doubt_after_bad_pages(pages: usize) {
    for (place, commits) in (0..PLACES).flat_map(|place| [0, 4, 12, 30].map(|commits| (place, commits))) {
        let mesh = Harness::unpacked(&[Post, Sensor, Drone, Sensor]);
        let mut mesh = damage_after_more_commits(mesh, commits, place, pages * PAGE_BYTES);
        assert_eq!(mesh.in_doubt(1), [], "it counts as a lost disk");
    }
}

#[test]
fn a_bad_page_causes_no_doubt_while_or_after_second_copies_move() {
    assert_no_doubt_after_bad_pages(1);
}

#[test]
fn two_bad_pages_in_a_row_cause_no_doubt() {
    assert_no_doubt_after_bad_pages(2);
}

#[test]
#[should_panic(expected = "it counts as a lost disk")]
fn nor_do_four() {
    assert_no_doubt_after_bad_pages(4);
}

#[test]
#[should_panic(expected = "it counts as a lost disk")]
fn a_bad_page_in_a_small_store_causes_no_doubt() {
    for place in 0..PLACES {
        let mesh = with_small_stores(&[Post, Sensor, Drone, Sensor], &[1]);
        assert_eq!(damage_the_destination(mesh, place, PAGE_BYTES).in_doubt(1), [], "it counts as a lost disk");
    }
}

#[test]
fn a_note_that_has_lost_one_copy_gets_another() {
    let lone_records = |mesh: &Harness| {
        let mut copies = BTreeMap::new();
        let mut store = LogStore::open(mesh.disk(1).snapshot(), 4_000_000).unwrap();
        store.scan(&mut |_, record| *copies.entry(record.to_vec()).or_insert(0) += 1);
        copies.into_values().filter(|&count| count == 1).count()
    };
    for place in 0..PLACES {
        assert_eq!(lone_records(&with_a_damaged_destination(place, 512)), 0, "{place}");
    }
}

#[test]
fn damage_that_takes_both_copies_of_a_ledger_never_delivers_a_message_twice() {
    let doubts = (0..PLACES).filter(|&place| !with_a_damaged_destination(place, 2048).in_doubt(1).is_empty()).count();
    assert!(doubts > 0, "no ledger was lost");
}

/// Post 1 has restarted, and found its last task damaged. Node 3 has a copy if it `is_mirrored`.
fn with_a_damaged_task(bytes: usize, place: u64, is_mirrored: bool) -> (Harness, MessageId) {
    let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
    mesh.run_for(1.0);
    let before = mesh.disk(1).data_bytes();
    let task = mesh.send(1, 2, Class::Task, &vec![1; bytes], HOUR_S).unwrap();
    mesh.meet(1, 3, if is_mirrored { 40.0 } else { 0.0 });
    mesh.reading(1, 3, DAY_S);
    mesh.act(1, [Kill]);
    mesh.disk(1).scramble_at(before + place, 16);
    mesh.act(1, [Start]);
    assert!(mesh.status(1).damaged_records > 0);
    (mesh, task)
}

#[test]
fn a_task_that_is_damaged_on_its_issuers_disk_keeps_its_place_until_its_mirror_brings_it_back() {
    for (bytes, place) in [(1000, 700), (6000, 700), (6000, 3500), (6000, 6000)] {
        let (mut mesh, damaged) = with_a_damaged_task(bytes, place, true);
        mesh.run_for(60.0);
        mesh.act(1, POWER_CUT);
        let later = mesh.task(1, 2, DAY_S);
        mesh.meet(1, 2, 120.0);
        assert_eq!(mesh.inbox(2), [], "{bytes} {place}");
        mesh.connect(1, 3);
        mesh.meet(1, 2, 120.0);
        assert_eq!((mesh.delivered(2), mesh.holdings(1)), (vec![damaged, later], vec![]), "{bytes} {place}");
        assert_eq!(mesh.outcomes(damaged), [Delivered]);
    }
}

#[test]
fn a_damaged_task_with_no_second_copy_is_reported_and_can_be_cancelled() {
    for (cancels, outcomes) in [(true, vec![Expired]), (false, vec![Overdue, Expired])] {
        let (mut mesh, damaged) = with_a_damaged_task(1000, 700, false);
        let later = mesh.task(1, 2, DAY_S);
        if cancels {
            mesh.call(1, Request::Cancel(damaged));
        }
        mesh.meet(1, 2, if cancels { 30.0 } else { HOUR_S + 60.0 });
        assert!(mesh.inbox(2)[0] == Entry::Skipped(damaged) && mesh.delivered(2) == [later]);
        assert_eq!(mesh.outcomes(damaged), outcomes);
    }
}

/// Spoils the place on the disk that holds a message's bytes from `offset` on. No other flow has so long a one there.
pub fn spoil_bytes(mesh: &Harness, node: u32, id: MessageId, offset: usize) {
    let (disk, seq, mut bytes) = (mesh.disk(node), id.seq + (offset / PIECE_BYTES) as u64, Vec::new());
    LogStore::open(disk.snapshot(), u64::from(u32::MAX)).unwrap().scan(&mut |_, record| {
        let stored = StoredPiece::is_one(record).then(|| StoredPiece::decode(record).unwrap());
        if let Some(stored) = stored.filter(|one| one.piece.seq == seq && one.piece.head.len > offset as u64) {
            bytes = stored.piece.body()[offset % PIECE_BYTES..][..16].to_vec();
        }
    });
    for file in disk.list().unwrap() {
        let mut all = vec![0; disk.length(file).unwrap() as usize];
        disk.read(file, 0, &mut all).unwrap();
        if let Some(at) = all.windows(bytes.len()).position(|window| window == bytes) {
            disk.write(file, at as u64, &[0; 8]).unwrap();
            return disk.sync(file).unwrap();
        }
    }
    panic!("they are not on the disk")
}

/// No run of eight bytes comes twice.
pub fn numbered(len: u32) -> Vec<u8> {
    (0..len / 4).flat_map(|number| (number | 0xAB << 24).to_le_bytes()).collect()
}

#[test]
fn a_file_arrives_if_each_piece_is_sound_on_its_source_or_its_mirror() {
    for at_source in [100, 20_000] {
        let (mut mesh, body) = (Harness::unpacked(&[Post, Sensor, Sensor]), numbered(20_480));
        mesh.connect(2, 3);
        let id = mesh.send(2, 1, Class::Bulk, &body, DAY_S).unwrap();
        mesh.run_for(40.0);
        for (node, at) in [(2, at_source), (3, 7000)] {
            mesh.act(node, [Kill]);
            spoil_bytes(&mesh, node, id, at);
            mesh.act(node, [Start]);
        }
        mesh.meet(1, 2, 120.0);
        assert_eq!(mesh.delivered(1), [id], "{at_source}");
    }
}

#[test]
fn a_message_that_is_damaged_at_its_source_is_reported() {
    let places = [(Class::Reading, 300, 100), (Class::Bulk, 20_480, 100), (Class::Bulk, 20_480, 20_000)];
    for ((class, len, at), is_mirrored) in places.into_iter().flat_map(|place| [(place, false), (place, true)]) {
        let (mut mesh, body) = (Harness::unpacked(&[Post, Sensor, Sensor]), numbered(len));
        let envelope =
            Envelope { lifetime: Duration::from_secs(200), receipt: is_mirrored, ..envelope(1, class, None) };
        let id = accepted(mesh.call(2, Request::Submit(vec![Submission { envelope, body: body.clone() }])));
        if is_mirrored {
            mesh.connect(2, 3);
            mesh.run_for(40.0);
        }
        mesh.act(2, [Kill]);
        spoil_bytes(&mesh, 2, id, at);
        mesh.act(2, [Start]);
        assert_eq!(mesh.status(2).damaged_records, 1);
        mesh.meet(1, 2, 300.0);
        assert_eq!(mesh.outcomes(id), if is_mirrored { vec![Delivered] } else { vec![Overdue, Expired] }, "{len} {at}");
    }
}

#[test]
fn a_few_bad_bytes_anywhere_take_back_no_report_and_skip_no_task() {
    for (node, place) in (0..4 * PLACES).flat_map(|place| [(1, place), (2, place)]) {
        let mut mesh = unpacked_pair();
        mesh.connect(1, 2);
        let mut tasks: Vec<_> = (0..3).map(|_| (mesh.task(1, 2, 60.0), mesh.run_for(20.0)).0).collect();
        mesh.cut(1, 2);
        mesh.run_for(60.0);
        mesh.act(node, [Kill]);
        mesh.disk(node).scramble_at(mesh.disk(node).data_bytes() * place / PLACES / 4, 2);
        if node == 2 {
            tasks.push(mesh.task(1, 2, HOUR_S));
        }
        mesh.act(node, [Start]);
        mesh.run_for(20.0);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.delivered(2), tasks, "{node} {place}");
        assert!(tasks.iter().all(|&task| mesh.outcomes(task) == [Delivered]), "{node} {place}");
    }
}

#[test]
fn the_first_cases_with_damaged_stores_keep_every_promise() {
    for seed in FIRST_DAMAGE..FIRST_DAMAGE + 20 {
        assert_eq!(Case::from_seed(seed, Tuning::default()).symptoms(), [], "seed {seed}");
    }
}

#[test]
fn a_bad_sector_anywhere_on_a_lone_source_leaves_no_file_or_task_unreported() {
    spoil_each_sector_of_a_lone_source(&[(Class::Task, 300), (Class::Bulk, 4200), (Class::Reading, 2100)]);
}

#[test]
fn a_bad_sector_anywhere_on_a_lone_source_leaves_no_small_reading_unreported() {
    spoil_each_sector_of_a_lone_source(&[(Class::Task, 300), (Class::Reading, 300), (Class::Alert, 30)]);
}

fn spoil_each_sector_of_a_lone_source(sizes: &[(Class, usize)]) {
    for (place, length) in (0..PLACES).flat_map(|place| [(place, 512), (place, PAGE_BYTES)]) {
        let mut mesh = Harness::unpacked(&[Post, Post]);
        if length == PAGE_BYTES {
            move_to_a_card(&mut mesh, 2);
        }
        let ids: Vec<_> =
            sizes.iter().map(|&(class, len)| mesh.send(2, 1, class, &vec![1; len], 60.0).unwrap()).collect();
        mesh.act(2, [Kill]);
        spoil(&mesh, 2, place, length);
        mesh.act(2, [Start]);
        mesh.meet(1, 2, 200.0);
        for id in ids {
            assert!(
                mesh.delivered(1).contains(&id) || mesh.outcomes(id).last() == Some(&Expired),
                "{place}: {id} is unreported"
            );
        }
    }
}

#[test]
fn a_few_bad_bytes_before_the_first_start_are_no_lost_disk() {
    for script in [include_str!("cases/3000900064.jsonl"), include_str!("cases/7000100209.jsonl")] {
        assert_eq!(Case::from_script(script, Tuning::default()).unwrap().symptoms(), []);
    }
}

#[test]
fn a_full_source_knows_a_repeat_after_damage_and_a_kill() {
    assert_eq!(Case::from_seed(3_000_440_304, Tuning::default()).symptoms(), []);
}
