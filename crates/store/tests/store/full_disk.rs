//! On a disk that is really full the store refuses, goes on recording removals, and recovers unaided.

use std::fs::{self, File};
use std::io::Write;
use std::iter::repeat_with;
use std::sync::Mutex;
use std::time::Duration;

use embermesh_store::{Disk, FolderDisk, Full, LogStore, MIN_CAP_BYTES, RECORD_OVERHEAD, Reserve, SimDisk, Store};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::{LARGE_CAP, SMALL_CAP, commit, contents, fill, open, record, settle};

/// Held by the test that is filling the real file system.
static SMALL_DISK: Mutex<()> = Mutex::new(());

fn small_disk() -> TempDir {
    let root = std::env::var_os("EMBERMESH_SMALL_DISK").expect("EMBERMESH_SMALL_DISK is set");
    let space = rustix::fs::statvfs(&root).unwrap();
    assert!(space.f_bavail * space.f_frsize < 64 << 20, "this is not a scratch file system");
    tempfile::tempdir_in(root).unwrap()
}

fn assert_disk_is_full(store: &mut dyn Store) {
    assert_eq!((store.put(&record(0, 350)), store.limit()), (Err(Full::Disk), Full::Disk));
    assert!(store.free_bytes() < 400);
}

/// `free_bytes` promises only 7/8 of what a disk has left, so filling one takes several passes. Returns the count.
fn fill_disk(store: &mut dyn Store, batch: usize) -> usize {
    repeat_with(|| fill(store, 350, batch).len()).take_while(|&count| count > 0).sum()
}

/// Removes two records in three, a commit each, so that no segment empties by itself.
fn thin_out(store: &mut dyn Store, mut between_commits: impl FnMut()) -> usize {
    let mut ids = Vec::new();
    store.scan(&mut |id, _| ids.push(id));
    for id in ids.iter().enumerate().filter_map(|(at, &id)| (at % 3 != 0).then_some(id)) {
        between_commits();
        store.remove(id);
        settle(store);
    }
    ids.len().div_ceil(3)
}

#[test]
fn a_store_that_fills_its_disk_refuses_and_wins_the_space_back() {
    for batch in [1, 50, usize::MAX] {
        let disk = SimDisk::new();
        disk.set_size_limit(Some(1 << 20));
        let mut store = open(&disk, LARGE_CAP);
        let before_a_refusal = fill(&mut store, 350, batch).len();
        let count = before_a_refusal + fill_disk(&mut store, batch);
        assert!(before_a_refusal >= count / 8 * 7, "it refused after {before_a_refusal} of {count}");
        assert!(count * 350 > 750_000, "{count}");
        assert_disk_is_full(&mut store);
        let kept = thin_out(&mut store, || ());
        assert!(fill_disk(&mut store, batch) > (count - kept) * 8 / 10);
    }
}

#[test]
fn removals_are_recorded_while_another_program_takes_every_free_byte() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    for serial in 0..2000 {
        store.put(&record(serial, 350)).unwrap();
        commit(&mut store);
    }
    disk.set_size_limit(Some(0));
    let mut store = open(&disk, LARGE_CAP);
    assert_disk_is_full(&mut store);
    let kept = thin_out(&mut store, || disk.set_size_limit(Some(0)));
    assert_eq!(contents(&mut open(&disk.snapshot(), LARGE_CAP)).len(), kept);

    disk.set_size_limit(None);
    assert_eq!((store.free_bytes(), store.limit()), (store.capacity_bytes() - store.used_bytes(), Full::Cap));
}

#[test]
fn a_store_that_opens_with_half_its_reserve_can_still_free_room() {
    let disk = SimDisk::new();
    disk.set_size_limit(Some(1 << 20));
    fill_disk(&mut open(&disk, LARGE_CAP), 50);
    disk.set_reserve(disk.reserve_bytes() / 2).unwrap();
    disk.set_size_limit(Some(0));
    let mut store = open(&disk, LARGE_CAP);
    assert!(store.free_bytes_for(Reserve::Settling) > 4000);
    thin_out(&mut store, || ());
    assert!(store.free_bytes() > 100_000);
}

#[test]
fn a_record_admitted_just_before_the_disk_fills_is_still_committed() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    assert!(store.free_bytes() > 3000);
    disk.set_size_limit(Some(0));
    store.put(&record(0, 2048)).unwrap();
    commit(&mut store);
    assert_disk_is_full(&mut store);
    assert_eq!(contents(&mut open(&disk, LARGE_CAP)), [record(0, 2048)]);
}

#[test]
#[ignore = "fills the file system at $EMBERMESH_SMALL_DISK, which should be a scratch one of a few MB"]
fn a_real_file_system_fills_and_recovers() {
    let (_alone, root) = (SMALL_DISK.lock(), small_disk());
    let open = || LogStore::open(FolderDisk::open(root.path().join("data")).unwrap(), LARGE_CAP).unwrap();
    let mut store = open();
    fill_disk(&mut store, 10);
    assert_disk_is_full(&mut store);

    let hog_path = root.path().join("hog");
    let mut hog = File::create(&hog_path).unwrap();
    let mut take_all = move || while hog.write_all(&[1; 1024]).is_ok() {};
    take_all();
    drop(store);
    let mut store = open();
    let kept = thin_out(&mut store, take_all);

    fs::remove_file(hog_path).unwrap();
    // The file system frees blocks in its own time.
    (0..100).take_while(|_| store.free_bytes() < 100_000).for_each(|_| std::thread::sleep(Duration::from_millis(100)));
    let added = fill_disk(&mut store, 10);
    assert!(added > kept / 2, "{added} after keeping {kept}");
    drop(store);
    assert_eq!(contents(&mut open()).len(), kept + added);
}

#[test]
fn a_record_whose_room_was_found_is_taken_while_a_commit_uses_the_disk() {
    let disk = SimDisk::new();
    disk.set_size_limit(Some(1 << 20));
    let mut store = open(&disk, LARGE_CAP);
    let count = fill_disk(&mut store, 50);
    store.put_reserved(&record(0, store.free_bytes_for(Reserve::Freeing) as usize / 2));
    let writing = store.begin_commit();
    let room = store.free_bytes_for(Reserve::Freeing);
    let written = writing.run();
    assert!(store.free_bytes_for(Reserve::Freeing) < room, "the batch now counts twice");
    store.put_reserved(&record(1, (room - RECORD_OVERHEAD) as usize));
    store.end_commit(written).unwrap();
    commit(&mut store);
    assert_eq!(contents(&mut open(&disk, LARGE_CAP)).len(), count + 2);
}

#[test]
fn a_note_that_is_rewritten_for_each_removal_never_uses_up_the_reserve() {
    for is_filled_by_another in [false, true] {
        let disk = SimDisk::new();
        disk.set_size_limit(Some(8 << 20));
        let mut store = open(&disk, LARGE_CAP);
        fill_disk(&mut store, 50);
        let mut ids = Vec::new();
        store.scan(&mut |id, _| ids.push(id));
        let mut note = store.put_reserved(&record(0, 6000));
        for (count, id) in ids.into_iter().step_by(7).enumerate() {
            if is_filled_by_another {
                disk.set_size_limit(Some(0));
            }
            assert!(store.free_bytes_for(Reserve::Freeing) > 6100, "after {count}");
            let new = store.put_reserved(&record(0, 6000));
            [id, std::mem::replace(&mut note, new)].into_iter().for_each(|id| store.remove(id));
            settle(&mut store);
        }
    }
}

#[test]
fn a_small_store_frees_room_while_another_program_takes_every_free_byte() {
    let disk = SimDisk::new();
    let mut store = open(&disk, SMALL_CAP);
    let (ids, mut notes) = (fill(&mut store, 40, 10), Vec::new());
    for &id in ids.iter().step_by(2) {
        disk.set_size_limit(Some(0));
        assert!(store.free_bytes_for(Reserve::Settling) > 100, "it waits for room");
        store.remove(id);
        notes.push(store.put_reserved(&record(0, 20)));
        notes.drain(..notes.len() - 1).for_each(|note| store.remove(note));
        let done = store.begin_commit().run();
        assert!(store.end_commit(done).is_ok(), "it waits for room");
    }
}

#[test]
fn so_does_a_store_of_any_cap_whatever_it_holds_and_in_whatever_order_that_goes() {
    let caps = [MIN_CAP_BYTES, SMALL_CAP, 200_000, 1 << 20];
    for (cap, length) in caps.into_iter().flat_map(|cap| [40, 350, 2100].map(|length| (cap, length))) {
        let disk = SimDisk::new();
        let mut store = open(&disk, cap);
        let (mut ids, mut note) = (fill(&mut store, length, 10), None);
        ids.shuffle(&mut ChaCha8Rng::seed_from_u64(cap));
        for (count, id) in ids.into_iter().enumerate() {
            disk.set_size_limit(Some(0));
            let room = store.free_bytes_for(Reserve::Settling);
            assert!(room > 100, "a cap of {cap} waits for room after {count} records of {length}");
            store.remove(id);
            note.replace(store.put_reserved(&record(0, 20))).into_iter().for_each(|old| store.remove(old));
            settle(&mut store);
        }
        assert!(disk.stats().peak_size_bytes <= cap);
        assert_eq!(contents(&mut open(&disk, cap)), [record(0, 20)]);
    }
}

#[test]
#[ignore = "fills the file system at $EMBERMESH_SMALL_DISK, which should be a scratch one of a few MB"]
fn a_small_store_drains_on_a_real_file_system_that_another_program_keeps_full() {
    let _alone = SMALL_DISK.lock();
    for cap in [MIN_CAP_BYTES, SMALL_CAP, 300_000, 1 << 20, 4 << 20] {
        let root = small_disk();
        let mut store = LogStore::open(FolderDisk::open(root.path().join("data")).unwrap(), cap).unwrap();
        let mut ids = fill(&mut store, 350, 10);
        ids.shuffle(&mut ChaCha8Rng::seed_from_u64(cap));
        let (mut hog, mut note) = (File::create(root.path().join("hog")).unwrap(), None);
        for (count, id) in ids.into_iter().enumerate() {
            while hog.write_all(&[1; 1024]).is_ok() {}
            assert!(store.free_bytes_for(Reserve::Settling) > 100, "a cap of {cap} waits for room after {count}");
            store.remove(id);
            note.replace(store.put_reserved(&record(0, 20))).into_iter().for_each(|old| store.remove(old));
            settle(&mut store);
        }
        assert_eq!(contents(&mut store), [record(0, 20)]);
    }
}
