//! The summary holds any number of lines, within the cap, and a commit writes only those that have changed.

use embermesh_store::{Disk, FolderDisk, LogStore, PeekDisk, SUMMARY_LINE_BYTES, SimDisk, Store};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{LARGE_CAP, SMALL_CAP, commit, open, record, settle};

fn add_line(store: &mut LogStore, serial: u64) {
    let number = store.summary().lines();
    store.summary_mut().set(number, &record(serial, 40));
}

/// A commit with no records writes nothing.
fn commit_with_a_record(store: &mut LogStore) {
    store.put(b"record").unwrap();
    commit(store);
}

fn text_of(store: &LogStore) -> Vec<u8> {
    (0..store.summary().lines()).flat_map(|number| store.summary().line(number).to_vec()).collect()
}

#[test]
fn an_opening_finds_the_lines_of_the_last_commit_and_the_files_keep_within_the_cap() {
    for (seed, cap) in (0..6).zip([SMALL_CAP, 1_200_000].into_iter().cycle()) {
        let (folder, mut dice) = (tempfile::tempdir().unwrap(), ChaCha8Rng::seed_from_u64(seed));
        let mut store = LogStore::open(FolderDisk::open(&folder).unwrap(), cap).unwrap();
        let mut records = Vec::new();
        for round in 0..40 {
            for _ in 0..dice.random_range(1..cap / 200) {
                let number = dice.random_range(0..records.len().max(1));
                if dice.random_ratio(if round < 25 { 1 } else { 4 }, 5) && !records.is_empty() {
                    store.remove(records.swap_remove(number));
                    store.summary_mut().swap_remove(number);
                } else if let Ok(id) = store.put(&record(dice.random(), 60)) {
                    records.push(id);
                    add_line(&mut store, dice.random());
                }
            }
            settle(&mut store);
            let files = std::fs::read_dir(&folder).unwrap().map(|file| file.unwrap().metadata().unwrap().len());
            assert!(files.sum::<u64>() <= cap, "seed {seed}, round {round}");
            let mut reopened = LogStore::open(PeekDisk::open(folder.path()).unwrap(), cap).unwrap();
            assert!(reopened.take_former_summary() == text_of(&store), "seed {seed}, round {round}");
        }
    }
}

#[test]
fn a_commit_writes_only_the_lines_that_have_changed_and_adds_no_sync() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    (0..10_000).for_each(|serial| add_line(&mut store, serial));
    commit_with_a_record(&mut store);
    let before = disk.stats();
    store.summary_mut().swap_remove(5000);
    add_line(&mut store, 10_000);
    commit_with_a_record(&mut store);
    assert_eq!(disk.stats().annex_bytes - before.annex_bytes, 2 * SUMMARY_LINE_BYTES);
    assert_eq!(disk.stats().syncs - before.syncs, 2);
}

#[test]
fn starts_that_make_no_commit_keep_all_the_lines() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    (0..100).for_each(|serial| add_line(&mut store, serial));
    commit_with_a_record(&mut store);
    let text = text_of(&store);
    drop(store);
    (0..3).for_each(|_| assert_eq!(open(&disk, SMALL_CAP).take_former_summary(), text));
}

#[test]
fn a_bad_page_of_the_annex_takes_only_its_own_lines() {
    for filler in [0, 0xff] {
        let disk = SimDisk::new();
        let mut store = open(&disk, LARGE_CAP);
        (0..500).for_each(|serial| add_line(&mut store, serial));
        commit_with_a_record(&mut store);
        let (mut left, length) = (text_of(&store), disk.annex(0).len() as u64);
        disk.write_annex(&embermesh_store::AnnexWrite { at: 0, length, changes: vec![(4096, vec![filler; 4096])] })
            .unwrap();
        left.drain((7 + 64) * 40..(7 + 128) * 40);
        assert!(open(&disk.snapshot(), LARGE_CAP).take_former_summary() == left);
    }
}

#[test]
fn an_annex_of_another_commit_is_not_believed() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    (0..100).for_each(|serial| add_line(&mut store, serial));
    commit_with_a_record(&mut store);
    let (first, old_annex) = (text_of(&store)[..7 * 40].to_vec(), disk.annex(0));
    store.summary_mut().set(50, b"another");
    commit_with_a_record(&mut store);
    let length = old_annex.len() as u64;
    disk.write_annex(&embermesh_store::AnnexWrite { at: 0, length, changes: vec![(0, old_annex)] }).unwrap();
    assert_eq!(open(&disk.snapshot(), SMALL_CAP).take_former_summary(), first);
}

#[test]
fn lines_that_a_full_disk_has_refused_are_written_once_it_has_room() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    commit_with_a_record(&mut store);
    store.put(b"record").unwrap();
    (0..1000).for_each(|serial| add_line(&mut store, serial));
    disk.set_size_limit(Some(disk.size_bytes() + 1000));
    commit(&mut store);
    assert_eq!(disk.stats().annex_bytes, 0);
    disk.set_size_limit(None);
    commit_with_a_record(&mut store);
    assert!(open(&disk.snapshot(), LARGE_CAP).take_former_summary() == text_of(&store));
}
