//! Small commits share a page, and one bad page still takes only one copy of anything.

use std::collections::BTreeMap;

use embermesh_store::{Disk, LogStore, RecordId, SimDisk, Store};

use crate::copies::{OUTLINE, pair_outlines};
use crate::{commit, contents, open, record};

const CAP: u64 = 4_000_000;
const PAGE: usize = 4096;
const NOTE: usize = 30;
const MESSAGE: usize = 300;

fn card() -> SimDisk {
    let disk = SimDisk::new();
    disk.use_real_pages();
    disk
}

/// Opens the store as a node does, and returns the ids of each record.
fn start(disk: &SimDisk) -> (LogStore, BTreeMap<Vec<u8>, Vec<RecordId>>) {
    let (mut store, mut ids) = (open(disk, CAP), BTreeMap::<_, Vec<_>>::new());
    store.scan(&mut |id, record| ids.entry(record.to_vec()).or_default().push(id));
    pair_outlines(&mut store, &ids);
    (store, ids)
}

/// Commits a message and a note. Every other note replaces the one before it.
fn accept(store: &mut LogStore, ids: &mut BTreeMap<Vec<u8>, Vec<RecordId>>, serial: u64) {
    let [first, second, message, outline] =
        [NOTE, NOTE, MESSAGE, OUTLINE].map(|len| store.put(&record(serial, len)).unwrap());
    store.keep_apart(message, outline);
    ids.insert(record(serial, NOTE), vec![first, second]);
    if serial % 2 == 1 {
        ids.remove(&record(serial - 1, NOTE)).unwrap().into_iter().for_each(|id| store.remove(id));
    }
    commit(store);
}

fn assert_holds(store: &mut LogStore, last: u64, position: u64) {
    let found = contents(store);
    for serial in 0..=last {
        let has = |length| found.binary_search(&record(serial, length)).is_ok();
        let is_whole = has(NOTE) == (serial % 2 == 1 || serial == last) && (has(MESSAGE) || has(OUTLINE));
        assert!(is_whole, "commit {serial} of {last}, with the page at {position}");
    }
}

#[test]
fn small_commits_are_not_padded() {
    let disk = card();
    let (mut store, mut ids) = start(&disk);
    (0..1000).for_each(|serial| accept(&mut store, &mut ids, serial));
    assert!(disk.stats().bytes_written < 1000 * 1500, "{:?}", disk.stats());
}

#[test]
fn one_bad_page_loses_no_note_and_brings_none_back_after_any_commit() {
    let disk = card();
    let (mut store, mut ids) = start(&disk);
    for last in 0..70 {
        if last % 23 == 22 {
            (store, ids) = start(&disk);
        }
        accept(&mut store, &mut ids, last);
        for position in (0..disk.data_bytes()).step_by(397) {
            let damaged = disk.snapshot();
            damaged.use_real_pages();
            damaged.scramble_at(position, PAGE);
            let note = (damaged.synced(), damaged.echo());
            // The first start commits nothing, and a power cut after the second brings the old note back.
            for commits in [0, 1, 1] {
                let (mut store, _) = start(&damaged);
                assert_holds(&mut store, last, position);
                (0..commits).for_each(|_| commit(&mut store));
                damaged.note_synced(note.0, &note.1);
            }
        }
    }
}

#[test]
fn a_start_sets_apart_the_copies_whose_echo_a_power_cut_took() {
    let disk = card();
    let (mut store, mut ids) = start(&disk);
    let note = disk.synced();
    (0..6).for_each(|serial| accept(&mut store, &mut ids, serial));
    disk.note_synced(note, &[]);
    let (mut store, mut ids) = start(&disk);
    (6..30).for_each(|serial| accept(&mut store, &mut ids, serial));
    disk.scramble_at(0, PAGE);
    assert_holds(&mut open(&disk, CAP), 29, 0);
}

#[test]
fn a_page_that_goes_bad_under_a_running_store_loses_no_note() {
    let disk = card();
    let (mut store, mut ids) = start(&disk);
    (0..6).for_each(|serial| accept(&mut store, &mut ids, serial));
    disk.scramble_at(0, PAGE);
    assert_holds(&mut store, 5, 0);
    (6..30).for_each(|serial| accept(&mut store, &mut ids, serial));
    assert_holds(&mut open(&disk, CAP), 29, 0);
}
