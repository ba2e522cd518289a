//! The cap holds, space comes back, and commits cost what they should.

use std::collections::VecDeque;

use embermesh_store::{
    Disk, Full, LogStore, MAX_RECORD_BYTES, MIN_CAP_BYTES, OpenError, RECORD_OVERHEAD, Reserve, SimDisk, Store,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{LARGE_CAP, SMALL_CAP, commit, contents, fill, open, record, settle};

#[test]
fn a_full_store_refuses_then_recovers_unaided() {
    for (cap, length) in [MIN_CAP_BYTES, 4 << 20].into_iter().flat_map(|cap| [0, 10, 350, 10_000].map(|l| (cap, l))) {
        let disk = SimDisk::new();
        let mut store = open(&disk, cap);
        let ids = fill(&mut store, length, usize::MAX);
        assert!(store.used_bytes() + length as u64 + RECORD_OVERHEAD > cap * 8 / 10);
        assert_eq!((store.put(&record(0, length)), store.limit()), (Err(Full::Cap), Full::Cap));

        // Every other record is the dearest pattern of removals.
        ids.iter().step_by(2).for_each(|&id| store.remove(id));
        while store.wants_commit() {
            commit(&mut store);
        }
        assert_eq!(fill(&mut store, length, usize::MAX).len(), ids.len().div_ceil(2));
        assert!(disk.stats().peak_size_bytes <= cap);
        assert_eq!(contents(&mut open(&disk, cap)).len(), ids.len());
    }
}

#[test]
fn the_cap_holds_under_endless_churn_at_the_brim_with_no_spare_commits() {
    for lengths in [0..12, 340..360, 0..10_500] {
        let disk = SimDisk::new();
        let mut store = open(&disk, MIN_CAP_BYTES);
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut ids = Vec::new();
        for serial in 0..20_000 {
            let commit = store.begin_commit();
            while let Ok(id) = store.put(&record(serial, random.random_range(lengths.clone()))) {
                ids.push(id);
            }
            store.remove(ids.swap_remove(random.random_range(0..ids.len())));
            store.end_commit(commit.run()).unwrap();
        }
        assert!(store.used_bytes() > store.capacity_bytes() / 2);
        assert!(disk.stats().peak_size_bytes <= MIN_CAP_BYTES);
    }
}

#[test]
fn files_grow_with_use_and_an_emptied_store_shrinks() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    store.put(b"long-lived").unwrap();
    let ids: Vec<_> = (0..10_000).map(|serial| store.put(&record(serial, 2048)).unwrap()).collect();
    settle(&mut store);
    let log_bytes = disk.size_bytes() - disk.reserve_bytes();
    assert!((20_480_000..20_480_000 + 10_000 * RECORD_OVERHEAD).contains(&log_bytes), "{log_bytes}");
    // Twice the largest segment, and a commit is split at 2 MiB.
    assert!(disk.reserve_bytes() <= 4 << 20, "{}", disk.reserve_bytes());
    ids.into_iter().for_each(|id| store.remove(id));
    while store.wants_commit() {
        commit(&mut store);
    }
    assert!(disk.size_bytes() < 32 << 10, "{}", disk.size_bytes());
    assert_eq!(contents(&mut open(&disk, LARGE_CAP)), [b"long-lived"]);
}

#[test]
fn a_record_removed_before_any_commit_is_never_written() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    let before = disk.stats();
    let id = store.put(&record(0, 350)).unwrap();
    store.remove(id);
    commit(&mut store);
    assert_eq!(disk.stats(), before);
}

/// The writes, syncs and bytes of a commit that puts one reading and removes another.
fn usual_commit() -> (u64, u64, u64) {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    let first = store.put(&record(0, 350)).unwrap();
    commit(&mut store);
    let before = disk.stats();
    store.put(&record(1, 350)).unwrap();
    store.remove(first);
    commit(&mut store);
    let after = disk.stats();
    (after.writes - before.writes, after.syncs - before.syncs, after.bytes_written - before.bytes_written)
}

#[test]
fn the_usual_commit_is_one_write_and_a_sync_each_of_the_log_and_the_note() {
    let (writes, syncs, bytes) = usual_commit();
    assert_eq!((writes, syncs), (1, 2));
    assert!(bytes <= 413, "{bytes}");
}

/// The second copy of its tombstone is what takes it over.
#[test]
#[should_panic(expected = "it takes 413 bytes")]
fn the_usual_commit_adds_under_60_bytes_to_its_record() {
    let (.., bytes) = usual_commit();
    assert!(bytes < 410, "it takes {bytes} bytes");
}

#[test]
fn a_stuck_backlog_is_not_copied_while_other_traffic_passes() {
    let disk = SimDisk::new();
    let mut store = open(&disk, 4 << 20);
    fill(&mut store, 350, 100).into_iter().rev().take(200).for_each(|id| store.remove(id));
    settle(&mut store);
    let before = disk.stats().bytes_written;
    let mut passing = VecDeque::new();
    for round in 0..1000 {
        passing.extend((0..30).map(|_| store.put(&record(round, 350)).unwrap()));
        passing.drain(..passing.len().saturating_sub(100)).for_each(|id| store.remove(id));
        settle(&mut store);
    }
    assert!(disk.stats().bytes_written - before < 1000 * 30 * 350 * 12 / 10);
}

#[test]
fn a_store_over_a_lowered_cap_keeps_everything_and_shrinks_to_it() {
    let disk = SimDisk::new();
    let count = fill(&mut open(&disk, 4 << 20), 350, usize::MAX).len();
    let mut store = open(&disk, SMALL_CAP);
    let mut ids = Vec::new();
    store.scan(&mut |id, _| ids.push(id));
    assert_eq!((ids.len(), store.free_bytes()), (count, 0));
    ids.into_iter().filter(|id| id.index() % 100 != 0).for_each(|id| store.remove(id));
    settle(&mut store);
    assert!(disk.size_bytes() <= SMALL_CAP);
    assert_eq!(store.free_bytes(), store.capacity_bytes() - store.used_bytes());
}

#[test]
fn the_limits_on_caps_and_records_are_exact() {
    assert!(matches!(LogStore::open(SimDisk::new(), MIN_CAP_BYTES - 1), Err(OpenError::CapTooSmall(_))));
    let disk = SimDisk::new();
    let mut store = open(&disk, u64::MAX);
    assert_eq!(store.put(&record(0, MAX_RECORD_BYTES + 1)), Err(Full::Cap));
    store.put(&record(0, MAX_RECORD_BYTES)).unwrap();
    commit(&mut store);
    assert_eq!(contents(&mut open(&disk, u64::MAX)), [record(0, MAX_RECORD_BYTES)]);
}

#[test]
fn the_cap_holds_while_steps_that_free_room_use_all_of_theirs() {
    let disk = SimDisk::new();
    let mut store = open(&disk, MIN_CAP_BYTES);
    let (mut random, mut ids) = (ChaCha8Rng::seed_from_u64(1), fill(&mut store, 60, 10));
    assert!(store.free_bytes_for(Reserve::Freeing) > 2000);
    for serial in 0..20_000 {
        let commit = store.begin_commit();
        while store.free_bytes_for(Reserve::Freeing) >= 60 + RECORD_OVERHEAD {
            ids.push(store.put_reserved(&record(serial, 60)));
        }
        store.remove(ids.swap_remove(random.random_range(0..ids.len())));
        store.end_commit(commit.run()).unwrap();
    }
    assert!(store.used_bytes() > store.capacity_bytes());
    assert!(disk.stats().peak_size_bytes <= MIN_CAP_BYTES);
}

#[test]
fn records_that_are_read_in_order_while_more_are_committed_come_back_whole() {
    let (mut store, mut found) = (open(&SimDisk::new(), LARGE_CAP), Vec::new());
    for first in (0..600).step_by(30) {
        let ids: Vec<_> = (first..first + 30).map(|serial| (serial, store.put(&record(serial, 40)).unwrap())).collect();
        commit(&mut store);
        for (serial, id) in ids {
            store.get(id, &mut found).unwrap();
            assert_eq!(found, record(serial, 40));
        }
    }
}
