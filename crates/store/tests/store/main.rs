//! The store's promises, one file each.

mod copies;
mod damage;
mod folder;
mod full_disk;
mod model;
mod power_cuts;
mod redo;
mod space;
mod summary;
mod wear;

use embermesh_store::{Disk, LogStore, RECORD_OVERHEAD, RecordId, Store};
use proptest::test_runner::Config;

const SMALL_CAP: u64 = 128_000;
const LARGE_CAP: u64 = 1 << 30;

/// New cases on every run; one that fails is saved, and tried first from then on. `PROPTEST_CASES` searches further.
fn cases(cases: u32) -> Config {
    Config { cases, ..Config::default() }
}

/// A record that differs from every other of its length, if it has the room.
fn record(serial: u64, length: usize) -> Vec<u8> {
    let mut bytes = serial.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15).to_le_bytes().repeat(length.div_ceil(8));
    bytes.truncate(length);
    bytes
}

fn commit(store: &mut dyn Store) {
    let commit = store.begin_commit();
    store.end_commit(commit.run()).expect("the commit succeeds");
}

/// Commits, and goes on for as long as the store asks.
fn settle(store: &mut dyn Store) {
    for _ in 0..1000 {
        commit(store);
        if !store.wants_commit() {
            return;
        }
    }
    panic!("the store never stops asking for commits");
}

/// Puts records for as long as `free_bytes` promises room, committing after every `batch`, and then settles.
fn fill(store: &mut dyn Store, length: usize, batch: usize) -> Vec<RecordId> {
    let mut ids = Vec::new();
    while store.free_bytes() >= length as u64 + RECORD_OVERHEAD {
        ids.push(store.put(&record(ids.len() as u64, length)).expect("there was room"));
        if ids.len() % batch == 0 {
            commit(store);
        }
    }
    settle(store);
    ids
}

/// The live records, sorted.
fn contents(store: &mut dyn Store) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    store.scan(&mut |_, record| records.push(record.to_vec()));
    records.sort();
    records
}

fn open(disk: &(impl Disk + Clone), cap_bytes: u64) -> LogStore {
    LogStore::open(disk.clone(), cap_bytes).expect("the store opens")
}
