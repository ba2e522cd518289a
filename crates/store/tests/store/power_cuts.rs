//! A crash leaves the store as it was at some commit, no earlier than the last that ended.

use embermesh_store::{SimDisk, Store};
use proptest::prelude::*;

use crate::model::{Model, Step, caps, steps};
use crate::{LARGE_CAP, SMALL_CAP, commit, contents, open, record};

/// Cuts the power after `cut` changes to the disk, and again during recovery. `None` if the steps end first.
fn survives_cut(mut model: Model, steps: &[Step], cut: u64, seed: u64) -> Option<bool> {
    model.disk.cut_power_after(cut);
    model.run(steps).err()?;
    model.power_loss(seed);
    model.disk.cut_power_after(seed % 8);
    let first = model.reopen();
    model.power_loss(!seed);
    let survived = first.unwrap_or(true) && model.reopen().unwrap();
    if survived {
        // The new commit reuses the torn one's addresses.
        model.run(&[Step::RemoveOldest { count: 2 }, Step::Put { count: 1, length: 350 }, Step::Settle]).unwrap();
        model.power_loss(seed);
    }
    Some(survived && model.reopen().unwrap())
}

proptest! {
    #![proptest_config(crate::cases(64))]

    #[test]
    fn a_power_cut_at_any_write_or_sync_leaves_a_whole_commit(cap in caps(), steps in steps(40), seed: u64) {
        for cut in 0.. {
            let Some(survived) = survives_cut(Model::new(cap), &steps, cut, seed.wrapping_add(cut)) else { break };
            prop_assert!(survived, "cut {cut}");
        }
    }
}

proptest! {
    #![proptest_config(crate::cases(256))]

    #[test]
    fn between_commits_nothing_is_unsynced(cap in caps(), steps in steps(60), seed: u64) {
        let mut model = Model::new(cap);
        for step in &steps {
            model.step(step).unwrap();
            prop_assert_eq!(model.disk.snapshot().power_loss(seed).unsynced, 0);
        }
    }

    #[test]
    fn failed_writes_and_syncs_lose_nothing_that_was_acknowledged(
        cap in caps(),
        rounds in prop::collection::vec((steps(20), 0..3, any::<u64>()), 1..12),
    ) {
        let mut model = Model::new(cap);
        for (steps, fault, seed) in rounds {
            match fault {
                0 => model.disk.fail_next_write(),
                1 => model.disk.fail_next_sync(),
                _ => model.disk.cut_power_after(seed % 30),
            }
            let _ = model.run(&steps);
            // The process is restarted before the power goes, and must not vouch for what only the cache holds.
            model.disk.cut_power_after(u64::MAX);
            prop_assert!((0..3).find_map(|_| model.reopen().ok()).unwrap());
            model.power_loss(seed);
            prop_assert!(model.reopen().unwrap());
        }
    }
}

#[test]
fn the_power_cut_test_fails_without_syncs() {
    let steps: Vec<Step> = (0..20).flat_map(|_| [Step::Put { count: 1, length: 350 }, Step::Begin]).collect();
    let losses = |ignore_syncs| {
        let lost = |&seed: &u64| {
            let mut model = Model::new(LARGE_CAP);
            model.disk.ignore_syncs(ignore_syncs);
            model.run(&steps).unwrap();
            model.power_loss(seed);
            !model.reopen().unwrap()
        };
        (0..20).filter(lost).count()
    };
    assert_eq!(losses(false), 0);
    assert_eq!(losses(true), 20);
}

#[test]
fn a_cut_within_a_commit_sometimes_keeps_it_and_sometimes_not() {
    let kept = |seed| {
        let disk = SimDisk::new();
        let mut store = open(&disk, LARGE_CAP);
        store.put(b"first").unwrap();
        commit(&mut store);
        (0..5).for_each(|serial| _ = store.put(&record(serial, 350)).unwrap());
        disk.power_loss_during(store.begin_commit(), seed);
        contents(&mut open(&disk, LARGE_CAP)).len()
    };
    let outcomes: Vec<usize> = (0..50).map(kept).collect();
    assert_eq!(outcomes.iter().copied().collect::<std::collections::BTreeSet<_>>(), [1, 6].into());
    assert_eq!(outcomes, (0..50).map(kept).collect::<Vec<_>>(), "the same seed gives the same loss");
}

#[test]
fn a_tear_hardly_ever_passes_for_a_flipped_bit_and_then_the_commit_is_whole() {
    const CUTS: u64 = 20_000;
    let repairs = |seed| {
        let disk = SimDisk::new();
        let mut store = open(&disk, SMALL_CAP);
        store.put(b"first").unwrap();
        commit(&mut store);
        store.put(b"second").unwrap();
        disk.power_loss_during(store.begin_commit(), seed);
        let mut store = open(&disk, SMALL_CAP);
        let repaired = store.repaired_records();
        assert_eq!(store.damaged_records(), repaired, "seed {seed}");
        assert!(repaired == 0 || contents(&mut store) == [b"first".as_slice(), b"second"], "seed {seed}");
        repaired
    };
    let total: u64 = (0..CUTS).map(repairs).sum();
    assert!(total < CUTS / 10_000, "{total}");
}

#[test]
fn after_a_failed_commit_no_later_one_succeeds() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    store.put(b"doomed").unwrap();
    disk.fail_next_sync();
    for _ in 0..2 {
        let commit = store.begin_commit();
        assert!(store.end_commit(commit.run()).is_err());
    }
}

#[test]
fn a_snapshot_keeps_the_past() {
    let disk = SimDisk::new();
    let mut store = open(&disk, LARGE_CAP);
    let old = store.put(b"old").unwrap();
    commit(&mut store);
    let snapshot = disk.snapshot();
    store.remove(old);
    store.put(b"new").unwrap();
    commit(&mut store);
    assert_eq!(contents(&mut open(&snapshot, LARGE_CAP)), [b"old"]);
    assert_eq!(contents(&mut open(&disk, LARGE_CAP)), [b"new"]);
}
