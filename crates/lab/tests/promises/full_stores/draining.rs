//! Freeing room never needs room.

use embermesh_api::{Outcome, Read};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{StartApplication, StopApplication};
use embermesh_store::Disk;

use super::{all_end_as, batch};
use crate::*;

/// Post 1, and sensors 2 and 3, which have met.
fn sensors_apart_from_their_post(storage_bytes: u64, memory_bytes: u64) -> Harness {
    let mut workload = Harness::workload(&[Post, Sensor, Sensor]);
    workload.nodes[1].storage_bytes = storage_bytes;
    let mut mesh = Harness::of(workload, Options { memory_bytes, ..Options::default() });
    mesh.connect(2, 3);
    mesh.run_for(10.0);
    mesh
}

fn fill(mesh: &mut Harness, from: u32, to: u32, bytes: usize, lifetime_s: f64) -> Vec<MessageId> {
    batch(mesh, from, to, Class::Reading, bytes, lifetime_s, 10_000)
}

fn lower_cap(mesh: &mut Harness, node: u32, cap_bytes: u64) {
    mesh.act(node, [Action::Kill]);
    mesh.mesh().set_cap(NodeId(node), cap_bytes).unwrap();
    mesh.act(node, [Action::Start]);
}

#[test]
fn a_post_over_a_lowered_cap_delivers_all_that_it_holds_and_shrinks() {
    let mut mesh = unpacked_pair();
    mesh.act(1, [StopApplication]);
    let ids = mesh.readings(2, 1, 1000);
    mesh.connect(1, 2);
    mesh.run_for(30.0);
    lower_cap(&mut mesh, 1, 128_000);
    mesh.act(1, [StartApplication]);
    mesh.run_for(90.0);
    assert_eq!(mesh.received(1), ids);
    assert!(mesh.disk(1).size_bytes() <= 128_000);
}

#[test]
fn a_source_over_a_lowered_cap_takes_its_receipts_and_shrinks() {
    let mut mesh = unpacked_pair();
    let ids = mesh.readings(2, 1, 2000);
    lower_cap(&mut mesh, 2, 128_000);
    assert_eq!(mesh.send(2, 1, Class::Reading, &READING, DAY_S), Err(Refusal::StoreFull));
    mesh.meet(1, 2, 90.0);
    assert!(all_end_as(&mesh, &ids, Outcome::Delivered));
    assert!(mesh.disk(2).size_bytes() <= 128_000);
    mesh.reading(2, 1, DAY_S);
}

#[test]
fn a_source_over_a_lowered_cap_still_asks_how_its_messages_ended() {
    let mut mesh = unpacked_pair();
    let stranded = mesh.readings(2, 3, 1000);
    let id = mesh.reading(2, 1, 60.0);
    lower_cap(&mut mesh, 2, 128_000);
    mesh.run_for(120.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Expired]);
    assert!(mesh.holds(2, stranded[0]));
}

#[test]
fn a_store_full_of_short_readings_that_expire_reports_them_and_takes_more() {
    for bytes in [0, 8] {
        let mut mesh = sensors_apart_from_their_post(128_000, u64::MAX);
        let ids = fill(&mut mesh, 2, 1, bytes, 40.0);
        mesh.run_for(90.0);
        assert!(all_end_as(&mesh, &ids, Outcome::Overdue));
        mesh.meet(1, 2, 60.0);
        assert!(all_end_as(&mesh, &ids, Outcome::Expired));
        assert!(fill(&mut mesh, 2, 1, bytes, 40.0).len() * 10 >= ids.len() * 9);
    }
}

#[test]
fn a_store_full_of_short_readings_lets_each_be_cancelled() {
    let mut mesh = sensors_apart_from_their_post(128_000, u64::MAX);
    let ids = fill(&mut mesh, 2, 1, 0, DAY_S);
    mesh.cut(2, 3);
    for &id in &ids {
        assert!(matches!(mesh.call(2, Request::Cancel(id)), Reply::Done));
    }
    mesh.meet(1, 2, 120.0);
    assert!(all_end_as(&mesh, &ids, Outcome::Expired));
}

#[test]
fn readings_that_expire_at_the_limit_of_memory_are_reported_and_make_room() {
    let mut mesh = sensors_apart_from_their_post(4_000_000, 2_000_000);
    let ids = fill(&mut mesh, 2, 1, 300, 60.0);
    assert_eq!(mesh.send(2, 1, Class::Reading, &READING, DAY_S), Err(Refusal::MemoryFull));
    mesh.run_for(120.0);
    mesh.meet(1, 2, 60.0);
    assert!(all_end_as(&mesh, &ids, Outcome::Expired));
    mesh.reading(2, 1, DAY_S);
}

#[test]
fn each_destination_counts_against_the_memory() {
    let mut mesh = sensors_apart_from_their_post(4_000_000, 2_000_000);
    let taken = (100..10_000).map_while(|to| mesh.send(2, to, Class::Reading, &READING, DAY_S).ok()).count();
    // Each was measured at 1,500 bytes, before any neighbour had been offered it.
    assert!((100..2_000_000 / 1500).contains(&taken), "{taken}");
}

/// Post 1 holds unread readings, and its disk is then full. Returns how many a reader of one at a time gets.
fn read_one_by_one(mesh: &mut Harness, most: usize) -> usize {
    let (mut from, wait) = (None, Duration::from_secs(1));
    for count in 0..most {
        match mesh.page(1, Read { from, max_entries: 1, wait }) {
            page if page.items.len() == 1 => from = Some(page.next),
            _ => return count,
        }
    }
    most
}

#[test]
fn a_node_starts_when_a_backup_from_before_a_lowered_cap_is_unpacked_over_its_store() {
    (60..=200).step_by(10).for_each(unpack_a_backup_of);
}

fn unpack_a_backup_of(readings: usize) {
    let mut mesh = unpacked_pair();
    mesh.readings(2, 1, readings);
    mesh.run_for(1.0);
    let backup = mesh.disk(2).snapshot();
    for _ in 0..3 {
        mesh.meet(1, 2, 60.0);
        lower_cap(&mut mesh, 2, 131_072);
        mesh.readings(2, 1, 80);
    }
    mesh.act(2, [StopApplication, Action::Kill]);
    for file in backup.list().unwrap() {
        let mut bytes = vec![0; backup.length(file).unwrap() as usize];
        backup.read(file, 0, &mut bytes).unwrap();
        mesh.disk(2).create(file).and_then(|()| mesh.disk(2).write(file, 0, &bytes)).unwrap();
    }
    mesh.act(2, [Action::Start]);
    mesh.run_for(5.0);
    mesh.act(2, [StartApplication]);
    mesh.meet(1, 2, 60.0);
    let alert = mesh.send(2, 1, Class::Alert, b"flames", DAY_S).unwrap();
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(1).contains(&alert) && mesh.disk(2).size_bytes() <= 131_072);
}

#[test]
fn a_post_on_a_full_disk_is_read_one_entry_at_a_time() {
    for is_filled_by_another in [false, true] {
        let mut workload = Harness::workload(&[Post, Sensor]);
        workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 1 << 30);
        workload.radios[0] = embermesh_workload::Radio::ideal("field", 20_000_000, 5.0, 1200);
        let mut mesh = Harness::of(workload, Options::default());
        mesh.act(1, [StopApplication]);
        mesh.disk(1).set_size_limit((!is_filled_by_another).then_some(8_000_000));
        mesh.connect(1, 2);
        for _ in 0..160 {
            batch(&mut mesh, 2, 1, Class::Reading, 50, DAY_S, 500);
            mesh.run_for(0.5);
        }
        mesh.run_for(60.0);
        mesh.cut(1, 2);
        if is_filled_by_another {
            mesh.disk(1).set_size_limit(Some(mesh.disk(1).size_bytes()));
        }
        assert_eq!(read_one_by_one(&mut mesh, 5000), 5000);
    }
}

#[test]
fn a_backlog_is_on_time_however_little_another_program_leaves_on_the_posts_card() {
    for free_kb in (0..=140).step_by(4) {
        let mut workload = Harness::workload(&[Post, Sensor]);
        workload.nodes[0].storage_bytes = 256_000_000;
        workload.radios[0] = embermesh_workload::Radio::ideal("field", 8_000_000, 5.0, 1200);
        let mut mesh = Harness::of(workload, Options::default());
        let ids = batch(&mut mesh, 2, 1, Class::Reading, 300, DAY_S, 1500);
        mesh.disk(1).set_size_limit(Some(mesh.disk(1).size_bytes() + free_kb * 1000));
        mesh.meet(1, 2, 30.0);
        assert_eq!((ids.len(), mesh.delivered(1).len()), (1500, 1500), "{free_kb} kB");
    }
}

#[test]
fn readings_for_a_post_that_is_lost_leave_room_and_are_still_reported_if_it_returns() {
    let mut mesh = with_small_stores(&[Post, Post, Truck, Sensor], &[4]);
    mesh.connect(3, 4);
    mesh.run_for(10.0);
    let mut ids = Vec::new();
    for round in 0..300 {
        ids.extend(batch(&mut mesh, 4, 1, Class::Reading, [300, 3000][round % 2], 25.0, [19, 1][round % 2]));
        mesh.run_for(15.0);
    }
    assert_eq!(ids.len(), 3000);
    mesh.run_for(60.0);
    mesh.act(4, POWER_CUT);
    mesh.run_for(10.0);
    assert!(mesh.fill(4, 2).0.len() > 180);
    mesh.meet(1, 4, 120.0);
    assert!(all_end_as(&mesh, &ids, Outcome::Expired));
}

#[test]
fn reports_that_nobody_reads_leave_room_and_are_all_kept() {
    let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
    mesh.act(2, [StopApplication]);
    let mut ids = Vec::new();
    for _ in 0..6000 {
        ids.push(mesh.reading(2, 1, 5.0));
        mesh.run_for(1.0);
    }
    mesh.run_for(60.0);
    assert!(mesh.fill(2, 1).0.len() > 180);
    mesh.act(2, POWER_CUT);
    mesh.act(2, [StartApplication]);
    mesh.run_for(10.0);
    assert_eq!(mesh.reports(2).iter().map(|report| report.id).collect::<Vec<_>>(), ids);
}

#[test]
fn the_status_says_what_fills_a_store() {
    let largest = |mesh: &mut Harness, node| {
        let status = mesh.status(node);
        let (what, bytes) = status.store_use.parts().into_iter().max_by_key(|&(_, bytes)| bytes).unwrap();
        assert!(bytes > status.store_capacity_bytes / 2, "{:?}", status.store_use);
        what
    };
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[1, 2, 3]);
    mesh.act(1, [StopApplication]);
    mesh.fill(2, 1);
    mesh.meet(2, 3, 60.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!([1, 2].map(|node| largest(&mut mesh, node)), ["inbox", "own messages"]);
    assert!(mesh.status(3).store_use.carried > 30_000);
}

#[test]
fn a_relay_on_a_full_disk_or_over_its_cap_still_forwards_and_delivers() {
    for is_disk_full in [true, false] {
        let mut mesh = Harness::unpacked(&[Post, Truck, Sensor, Post]);
        mesh.readings(2, 4, 1000);
        match is_disk_full {
            true => mesh.disk(2).set_size_limit(Some(0)),
            false => lower_cap(&mut mesh, 2, 128_000),
        }
        mesh.connect(1, 2);
        mesh.connect(2, 3);
        mesh.run_for(30.0);
        let (reading, through, to) = (mesh.reading(3, 1, DAY_S), mesh.task(1, 3, DAY_S), mesh.task(1, 2, DAY_S));
        mesh.run_for(60.0);
        assert_eq!([mesh.received(1), mesh.delivered(3), mesh.delivered(2)], [[reading], [through], [to]]);
    }
}

#[test]
fn readings_that_fill_a_card_leave_room_for_alerts() {
    [16_000_000, 8_000_000, 4_000_000, 2_000_000].into_iter().for_each(alerts_fit_on_a_full_card_of);
}

fn alerts_fit_on_a_full_card_of(card_bytes: u64) {
    let mut workload = Harness::workload(&[Post, Sensor, Post]);
    workload.nodes[1].storage_bytes = 1 << 30;
    let mut mesh = Harness::of(workload, Options::default());
    mesh.disk(2).set_size_limit(Some(card_bytes));
    while !batch(&mut mesh, 2, 3, Class::Reading, 300, DAY_S, 200).is_empty() {}
    for _ in 0..10 {
        mesh.send(2, 1, Class::Alert, &[1; 400], DAY_S).unwrap();
    }
}

#[test]
fn what_expires_on_a_full_disk_is_noted_as_ranges_at_once() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.nodes[1].storage_bytes = 1 << 30;
    let mut mesh = Harness::of(workload, Options::default());
    let ids = batch(&mut mesh, 2, 1, Class::Reading, 8, 20.0, 3000);
    mesh.disk(2).set_size_limit(Some(0));
    mesh.act(2, POWER_CUT);
    mesh.run_for(60.0);
    assert!(mesh.holdings(2).iter().all(|one| one.flow != ids[0].flow));
    assert!(mesh.status(2).store_use.awaited_outcomes < 8000);
}

#[test]
fn a_device_on_a_full_disk_takes_a_backlog_of_tasks_without_pausing() {
    let mut mesh = unpacked_pair();
    mesh.connect(1, 2);
    let mut tasks = vec![mesh.task(1, 2, DAY_S)];
    mesh.run_for(20.0);
    mesh.disk(2).set_size_limit(Some(0));
    tasks.extend((0..60).map(|_| mesh.task(1, 2, DAY_S)));
    mesh.run_for(30.0);
    let ran = mesh.delivered(2);
    assert!(ran == tasks, "{} ran", ran.len());
}

#[test]
fn a_file_that_can_never_fit_the_memory_is_refused_for_good() {
    let mut mesh = sensors_apart_from_their_post(100_000_000, 1_000_000);
    let mut begin = |len| mesh.call(2, Request::BeginUpload { envelope: envelope(1, Class::Bulk, None), len });
    let Reply::Submitted(results) = begin(20_000_000) else { panic!("it was begun") };
    let Err(Refusal::TooLarge { limit_bytes }) = results[0] else { panic!("{results:?}") };
    assert!(limit_bytes > 10_000_000 && matches!(begin(limit_bytes), Reply::Uploading(_)));
}

/// The room that is kept back for recovery does not shrink with the disk. A real disk needs 256 KiB more than this one.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_disk_that_is_far_smaller_than_the_cap_takes_a_reading() {
    let mut mesh = unpacked_pair();
    mesh.disk(2).set_size_limit(Some(60_000));
    mesh.reading(2, 1, DAY_S);
}
