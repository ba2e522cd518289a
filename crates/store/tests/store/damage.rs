//! A damaged store opens, confines the damage and counts it.

use embermesh_store::{Damaged, Disk, SimDisk, Store};
use proptest::prelude::*;

use crate::{LARGE_CAP, SMALL_CAP, commit, contents, fill, open, record, settle};

/// A log with every kind of entry in several segments, and the state after each of its commits.
fn history() -> (SimDisk, Vec<Vec<Vec<u8>>>) {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    let mut states = vec![Vec::new()];
    let mut ids = Vec::new();
    for round in 0..12 {
        ids.extend([10, 350, 0, 900].map(|length| store.put(&record(round, length)).unwrap()));
        store.remove(ids.remove(round as usize));
        commit(&mut store);
        states.push(contents(&mut store));
    }
    assert!(disk.list().unwrap().len() > 1);
    (disk, states)
}

#[test]
fn any_flipped_bit_is_repaired_and_counted() {
    let (disk, states) = history();
    // Every byte, and each of the eight bits in turn.
    for bit in (0..disk.data_bytes()).map(|byte| byte * 8 + byte % 8) {
        let damaged = disk.snapshot();
        damaged.flip_bit_at(bit);
        let mut store = open(&damaged, SMALL_CAP);
        assert_eq!(Some(&contents(&mut store)), states.last(), "bit {bit}");
        assert_eq!(store.damaged_records(), 1, "bit {bit}");
    }
}

#[test]
fn a_spoiled_byte_costs_one_entry_unless_it_is_in_the_last_commit() {
    let (disk, states) = history();
    let [.., previous, latest] = &states[..] else { unreachable!() };
    let last_commit_bytes = 1400;
    for position in 0..disk.data_bytes() {
        let damaged = disk.snapshot();
        damaged.scramble_at(position, 1);
        let mut store = open(&damaged, SMALL_CAP);
        let found = contents(&mut store);
        if &found == previous {
            assert!(position + last_commit_bytes > disk.data_bytes(), "byte {position} rolled a commit back");
            continue;
        }
        // Either a record is gone, or the one that a tombstone removed is back.
        let missing = latest.iter().filter(|record| !found.contains(record)).count();
        assert!(missing <= 1 && found.len().abs_diff(latest.len()) <= 1, "byte {position}");
        assert!(found.iter().all(|found| (0..12).any(|round| *found == record(round, found.len()))));
        assert_eq!(store.damaged_records(), 1, "byte {position}");
    }
}

#[test]
fn a_zeroed_or_cut_tail_rolls_back_to_a_commit() {
    let (disk, states) = history();
    let last = *disk.list().unwrap().last().unwrap();
    let length = disk.length(last).unwrap();
    for zeroed in [false, true] {
        let mut reached = 0;
        for kept in 0..=length {
            let damaged = disk.snapshot();
            damaged.resize(last, kept).unwrap();
            damaged.resize(last, if zeroed { length } else { kept }).unwrap();
            let mut store = open(&damaged, SMALL_CAP);
            let found = contents(&mut store);
            assert_eq!(store.damaged_records(), 0, "a tear is not damage");
            let position = states.iter().position(|state| *state == found).expect("the state of some commit");
            assert!(position >= reached, "a longer tail gave an older commit");
            reached = position;
        }
        assert_eq!(reached, states.len() - 1);
    }
}

#[test]
fn damage_under_a_running_store_is_confined_through_compaction() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    let ids = fill(&mut store, 350, 1000);
    disk.scramble_at(100, 20);
    disk.flip_bit_at(8 * (2 * 362 + 100));
    let first_file = disk.list().unwrap()[0];
    ids.iter().enumerate().filter(|&(at, _)| at != 0 && at != 2).for_each(|(_, &id)| store.remove(id));
    let churn = fill(&mut store, 350, 10);
    churn.iter().step_by(2).for_each(|&id| store.remove(id));
    settle(&mut store);
    assert_ne!(disk.list().unwrap()[0], first_file, "the damaged segment was compacted");

    let mut found = Vec::new();
    assert_eq!(store.get(ids[0], &mut found), Err(Damaged));
    assert_eq!(store.get(ids[2], &mut found), Ok(()));
    assert_eq!(found, record(2, 350));
    assert_eq!(store.damaged_records(), 2);
    store.remove(ids[0]);
    commit(&mut store);
    let mut reopened = open(&disk, SMALL_CAP);
    assert_eq!(contents(&mut reopened), contents(&mut store));
    assert_eq!(reopened.damaged_records(), 0);
}

#[test]
fn a_passing_read_error_loses_nothing() {
    for during_compaction in [false, true] {
        let disk = SimDisk::new();
        let mut store = open(&disk, SMALL_CAP);
        let ids = fill(&mut store, 350, 1000);
        disk.fail_next_read();
        if !during_compaction {
            assert_eq!(store.get(ids[0], &mut Vec::new()), Err(Damaged));
        }
        ids.iter().step_by(2).for_each(|&id| store.remove(id));
        let commit = store.begin_commit();
        assert!(store.end_commit(commit.run()).is_err());
        assert_eq!(contents(&mut open(&disk, SMALL_CAP)).len(), ids.len());
    }
}

#[test]
fn damage_to_the_last_commit_does_not_undo_a_compaction() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    let ids = fill(&mut store, 350, 1000);
    ids.iter().skip(10).for_each(|&id| store.remove(id));
    store.put(b"newest").unwrap();
    commit(&mut store);
    for position in (0..disk.data_bytes() - 100).step_by(50) {
        let damaged = disk.snapshot();
        damaged.scramble_at(position, 1);
        assert!(contents(&mut open(&damaged, SMALL_CAP)).len() >= 10, "byte {position}");
    }
}

#[test]
fn a_record_that_holds_a_copy_of_a_log_is_not_mistaken_for_entries() {
    let (other, _) = history();
    let mut copy = vec![0; 3000];
    other.read(other.list().unwrap()[0], 0, &mut copy).unwrap();
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    for record in [&copy[..], b"after"] {
        store.put(record).unwrap();
        commit(&mut store);
    }
    disk.scramble_at(0, 12);
    assert_eq!(contents(&mut open(&disk, LARGE_CAP)), [b"after"]);
}

proptest! {
    #![proptest_config(crate::cases(256))]

    #[test]
    fn garbage_files_take_nothing_from_the_log(
        garbage in prop::collection::vec((any::<u64>(), 0..64_u32, prop::collection::vec(any::<u8>(), 0..3000)), 1..4),
    ) {
        let (disk, states) = history();
        for (number, shift, bytes) in garbage {
            if !disk.list().unwrap().contains(&(number >> shift)) {
                disk.create(number >> shift).unwrap();
                disk.write(number >> shift, 0, &bytes).unwrap();
            }
        }
        let mut store = open(&disk, SMALL_CAP);
        prop_assert_eq!(Some(&contents(&mut store)), states.last());
        fill(&mut store, 2048, 3);
        prop_assert_eq!(contents(&mut open(&disk, SMALL_CAP)), contents(&mut store));
    }

    #[test]
    fn a_store_mangled_at_random_opens_invents_nothing_and_works(
        blows in prop::collection::vec((0..4, any::<u64>(), 1..5000_usize), 1..5),
    ) {
        let (disk, _) = history();
        for (blow, seed, length) in blows {
            let files = disk.list().unwrap();
            let Some(&file) = files.get(seed as usize % files.len().max(1)) else { break };
            match blow {
                0 => disk.remove(file).unwrap(),
                1 => disk.resize(file, length as u64).unwrap(),
                2 => disk.write(file, seed % 7000, &vec![0; length]).unwrap(),
                _ => disk.scramble(seed, length),
            }
        }
        let mut store = open(&disk, SMALL_CAP);
        for found in contents(&mut store) {
            prop_assert!((0..12).any(|round| found == record(round, found.len())));
        }
        fill(&mut store, 350, 7);
        prop_assert_eq!(contents(&mut open(&disk, SMALL_CAP)), contents(&mut store));
    }
}
