//! Each commit syncs the log, and then the `synced` note.

use std::fs;

use embermesh_store::{Disk, FolderDisk, LogStore, PeekDisk, SimDisk, Store};

use crate::{commit, contents, open, record};

/// A smaller store has no echo.
const CAP: u64 = 4_000_000;

fn put_twice(store: &mut LogStore, serial: u64) {
    (0..2).for_each(|_| _ = store.put(&record(serial, 300)).unwrap());
}

fn card() -> SimDisk {
    let disk = SimDisk::new();
    disk.use_real_pages();
    disk
}

/// The disk after a power cut that let through only the first sector of the last note.
fn with_torn_note(disk: &SimDisk, seed: u64) -> SimDisk {
    let (cut, mut echo) = (disk.snapshot(), disk.echo());
    cut.power_loss(seed);
    echo.iter_mut().skip(488).for_each(|byte| *byte = 0);
    cut.note_synced(disk.synced(), &echo);
    cut
}

#[test]
fn a_torn_note_loses_no_commit_and_is_not_taken_for_damage() {
    let disk = card();
    let mut store = open(&disk, CAP);
    for serial in 0..60 {
        put_twice(&mut store, serial);
        commit(&mut store);
        for seed in 0..8 {
            let mut reopened = open(&with_torn_note(&disk, seed), CAP);
            let found = contents(&mut reopened);
            assert!(found == contents(&mut store), "{serial}, {seed}");
            assert_eq!((reopened.damaged_records(), reopened.was_overlaid()), (0, false), "{serial}, {seed}");
        }
    }
}

#[test]
fn a_failed_sync_and_then_a_power_cut_lose_no_earlier_commit() {
    for (commits, seed) in (1..12).flat_map(|commits| (0..16).map(move |seed| (commits, seed))) {
        let disk = card();
        let mut store = open(&disk, CAP);
        for serial in 0..commits {
            put_twice(&mut store, serial);
            commit(&mut store);
        }
        let before = contents(&mut store);
        put_twice(&mut store, commits);
        let after = contents(&mut store);
        disk.fail_next_sync();
        let failed = store.begin_commit().run();
        store.end_commit(failed).unwrap_err();
        let restarted = (seed % 2 == 0).then(|| contents(&mut open(&disk, CAP)));
        disk.power_loss(seed);
        let found = contents(&mut open(&disk, CAP));
        assert!((found == before || found == after) && restarted.is_none_or(|it| it == found), "{commits}, {seed}");
    }
}

#[test]
fn a_missing_segment_is_noticed_until_a_commit_has_dealt_with_it() {
    let disk = card();
    let mut store = open(&disk, CAP);
    for serial in (0..).take_while(|_| disk.list().unwrap().len() < 3) {
        store.put(&record(serial, 300)).unwrap();
        commit(&mut store);
    }
    disk.remove(disk.list().unwrap()[0]).unwrap();
    let mut store = open(&disk, CAP);
    assert!(store.was_overlaid());
    put_twice(&mut store, u64::MAX - 1);
    commit(&mut store);
    for seed in 0..16 {
        let mut reopened = open(&with_torn_note(&disk, seed), CAP);
        assert!(reopened.was_overlaid() || contents(&mut reopened) == contents(&mut store), "{seed}");
    }
}

#[test]
fn a_commit_that_release_0_5_0_left_only_in_the_note_is_found() {
    let folder = tempfile::tempdir().unwrap();
    for file in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/store/noted-by-0.5.0")).unwrap().flatten() {
        fs::copy(file.path(), folder.path().join(file.file_name())).unwrap();
    }
    let start = || LogStore::open(FolderDisk::open(folder.path()).unwrap(), CAP).unwrap();
    let mut confirmed = [0, 0, 1, 1].map(|serial| record(serial, 300));
    confirmed.sort();

    let look = PeekDisk::open(folder.path()).unwrap();
    let check = |mut store: LogStore| assert!(contents(&mut store) == confirmed && store.damaged_records() == 0);
    check(LogStore::open(look, CAP).unwrap());
    check(start());
}

#[test]
fn the_segments_alone_have_every_commit_after_a_power_cut() {
    let disk = card();
    let mut store = open(&disk, CAP);
    for serial in 0..20 {
        put_twice(&mut store, serial);
        commit(&mut store);
        let cut = disk.snapshot();
        cut.power_loss(serial);
        cut.note_synced(Default::default(), &[]);
        assert!(contents(&mut open(&cut, CAP)) == contents(&mut store), "{serial}");
    }
}
