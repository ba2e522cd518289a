//! A damaged store opens, confines the damage and counts it.

use embermesh_store::{Damaged, Disk, LogStore, SimDisk, Store, Synced};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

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
fn a_spoiled_byte_costs_at_most_one_record_and_brings_none_back() {
    let (disk, states) = history();
    let latest = states.last().unwrap();
    for position in 0..disk.data_bytes() {
        let damaged = disk.snapshot();
        damaged.scramble_at(position, 1);
        let mut store = open(&damaged, SMALL_CAP);
        let found = contents(&mut store);
        assert!(found.iter().all(|record| latest.contains(record)), "byte {position}");
        assert!((found.len()..=found.len() + 1).contains(&latest.len()), "byte {position}");
        assert_eq!(store.damaged_records(), 1, "byte {position}");
        drop(store);
        assert_eq!(contents(&mut open(&damaged, SMALL_CAP)), found, "byte {position}");
    }
}

#[test]
fn a_spoiled_byte_brings_no_record_back_after_churn_however_full_the_store_or_its_disk() {
    for (least_free_bytes, disk_bytes) in [(40_000, None), (0, None), (0, Some(80_000))] {
        let disk = SimDisk::new();
        disk.set_size_limit(disk_bytes);
        let mut store = open(&disk, SMALL_CAP);
        let (mut random, mut ids) = (ChaCha8Rng::seed_from_u64(1), Vec::new());
        for round in 1..=300 {
            while store.free_bytes() > least_free_bytes + 2100 {
                ids.push(store.put(&record(random.random(), random.random_range(20..2000))).unwrap());
            }
            (0..3).for_each(|_| store.remove(ids.swap_remove(random.random_range(0..ids.len()))));
            commit(&mut store);
            let latest = contents(&mut store);
            for position in (0..disk.data_bytes()).step_by(13).filter(|_| round % 100 == 0) {
                let damaged = disk.snapshot();
                damaged.scramble_at(position, 1);
                let found = contents(&mut open(&damaged, SMALL_CAP));
                let is_live = |record| latest.binary_search(record).is_ok();
                assert!(found.iter().all(is_live), "{least_free_bytes} {disk_bytes:?}: round {round}, byte {position}");
            }
        }
    }
}

#[test]
fn a_synced_tail_that_is_cut_off_is_counted_and_what_is_left_of_it_stays() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    for serial in 0..3 {
        store.put(&record(serial, 988)).unwrap();
    }
    commit(&mut store);
    for (length, kept) in [(0, 0), (1500, 1), (3000, 3)] {
        let damaged = disk.snapshot();
        damaged.resize(0, length).unwrap();
        let mut store = open(&damaged, LARGE_CAP);
        assert_eq!((contents(&mut store).len(), store.damaged_records()), (kept, 1));
        store.put(b"later").unwrap();
        commit(&mut store);
        assert_eq!(contents(&mut open(&damaged, LARGE_CAP)).len(), kept + 1);
    }
}

#[test]
fn an_unreadable_sector_costs_what_the_same_sector_of_zeros_would() {
    let (disk, _) = history();
    for file in disk.list().unwrap() {
        for offset in (0..disk.length(file).unwrap()).step_by(512) {
            let (worn, zeroed) = (disk.snapshot(), disk.snapshot());
            worn.wear_out(file, offset);
            zeroed.write(file, offset, &vec![0; 512.min(disk.length(file).unwrap() - offset) as usize]).unwrap();
            let (mut store, mut expected) = (open(&worn, SMALL_CAP), open(&zeroed, SMALL_CAP));
            assert_eq!(contents(&mut store), contents(&mut expected), "{file} {offset}");
            assert_eq!(store.damaged_records(), expected.damaged_records());
            fill(&mut store, 350, 7).into_iter().for_each(|id| store.remove(id));
            settle(&mut store);
            assert_eq!(contents(&mut open(&worn, SMALL_CAP)), contents(&mut expected), "{file} {offset}");
        }
    }
}

#[test]
fn one_bad_sector_never_takes_both_copies_of_a_record_even_after_compaction() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    for serial in 0..60 {
        let [.., passing] = [30, 30, 900].map(|length| store.put(&record(serial, length)).unwrap());
        commit(&mut store);
        store.remove(passing);
    }
    settle(&mut store);
    assert!(disk.list().unwrap()[0] > 0, "nothing was compacted");
    for position in (0..disk.data_bytes()).step_by(64) {
        let damaged = disk.snapshot();
        damaged.scramble_at(position, 512);
        let found = contents(&mut open(&damaged, SMALL_CAP));
        assert!((0..60).all(|serial| found.contains(&record(serial, 30))), "byte {position}");
    }
}

#[test]
fn one_bad_page_never_takes_both_copies_of_a_record_nor_a_record_and_what_describes_it() {
    const CAP: u64 = 400_000;
    let disk = SimDisk::new();
    disk.use_real_pages();
    let mut store = open(&disk, CAP);
    for serial in 0..60 {
        let [.., message, outline, passing] =
            [30, 30, 300, 20, 900].map(|length| store.put(&record(serial, length)).unwrap());
        store.keep_apart(message, outline);
        commit(&mut store);
        store.remove(passing);
    }
    settle(&mut store);
    assert!(disk.list().unwrap()[0] > 0, "nothing was compacted");
    for position in (0..disk.data_bytes()).step_by(128) {
        let damaged = disk.snapshot();
        damaged.scramble_at(position, 4096);
        let found = contents(&mut open(&damaged, CAP));
        let has = |serial, length| found.contains(&record(serial, length));
        assert!((0..60).all(|serial| has(serial, 30) && (has(serial, 300) || has(serial, 20))), "byte {position}");
    }
}

#[test]
fn a_disk_that_can_read_nothing_is_left_as_it_is() {
    let (disk, states) = history();
    for file in disk.list().unwrap() {
        (0..disk.length(file).unwrap()).step_by(512).for_each(|offset| disk.wear_out(file, offset));
    }
    assert!(LogStore::open(disk.clone(), SMALL_CAP).is_err_and(|error| error.may_pass()));
    assert_eq!(Some(&contents(&mut open(&disk.snapshot(), SMALL_CAP))), states.last());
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
            // A tear comes before the sync, and so before the note of it.
            damaged.note_synced(Synced::default(), &[]);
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
fn an_older_segment_that_goes_shrinks_or_comes_back_is_noticed() {
    let (disk, _) = history();
    let mut store = open(&disk, SMALL_CAP);
    let (backup, first) = (disk.snapshot(), disk.list().unwrap()[0]);
    let mut bytes = vec![0; backup.length(first).unwrap() as usize];
    backup.read(first, 0, &mut bytes).unwrap();
    // Twice, so that the tombstone which retired that segment goes too.
    for _ in 0..2 {
        let mut ids = Vec::new();
        store.scan(&mut |id, _| ids.push(id));
        ids.into_iter().for_each(|id| store.remove(id));
        settle(&mut store);
        fill(&mut store, 350, 10);
    }
    assert!(!disk.list().unwrap().contains(&first));
    assert!(!open(&disk.snapshot(), SMALL_CAP).was_overlaid());

    let oldest = disk.list().unwrap()[0];
    let harms: [&dyn Fn(&SimDisk) -> _; 3] = [&|disk| disk.remove(oldest), &|disk| disk.resize(oldest, 100), &|disk| {
        disk.create(first).and(disk.write(first, 0, &bytes))
    }];
    for (case, harm) in harms.into_iter().enumerate() {
        let harmed = disk.snapshot();
        harm(&harmed).unwrap();
        // A start that commits nothing must not use the sign up.
        drop(open(&harmed, SMALL_CAP));
        let mut store = open(&harmed, SMALL_CAP);
        assert_eq!((store.was_overlaid(), store.damaged_records()), (true, 1), "{case}");
        let mut live = None;
        store.scan(&mut |id, _| live = Some(id));
        store.remove(live.unwrap());
        commit(&mut store);
        assert!(!open(&harmed, SMALL_CAP).was_overlaid(), "{case}");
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
