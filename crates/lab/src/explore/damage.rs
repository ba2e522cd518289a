//! Cases with damaged stores. The checker excuses none of it, so it strikes only what has a twin or a keeper elsewhere.

use std::collections::BTreeSet;

use embermesh_bundle::NodeId;
use embermesh_node::Tuning;
use embermesh_store::{LogStore, SimDisk, Store};
use embermesh_workload::{Fault, FaultKind, Workload};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::FIRST_FULL;
use super::case::{Case, Twist, keeps_its_disk};

/// More than one bit, so that it is not repaired.
const SPOILT_BYTES: usize = 2;
const MOST_PLACES_TRIED: u64 = 32;

/// An ordinary case, in which some stores are damaged. Most of those nodes then restart.
pub(super) fn draw(seed: u64, tuning: Tuning) -> Case {
    let (mut case, mut dice) = (Case::from_seed(seed % FIRST_FULL, tuning), ChaCha8Rng::seed_from_u64(seed));
    for _ in 0..dice.random_range(1..=6) {
        let node = case.workload.nodes.choose(&mut dice).expect("a case has nodes").id;
        let at_s = f64::from(dice.random_range(0..case.heal_s as u32));
        case.twists.push((at_s, Twist::Spoil { node, place: dice.random() }));
        if dice.random_bool(0.7) {
            case.workload.faults.push(Fault { at_s: at_s + 0.5, node, kind: FaultKind::Kill, for_s: 0.0, value: 0.0 });
        }
    }
    case.twists.sort_by(|one, other| one.0.total_cmp(&other.0));
    case
}

/// Spoils a few bytes, at `place` or further on.
pub(super) fn spoil(disk: &SimDisk, node: NodeId, place: u32, workload: &Workload) {
    let sources_keep_all = workload.nodes.iter().all(|node| keeps_its_disk(workload, node.id));
    let may_lose_pieces = sources_keep_all && workload.traffic.iter().all(|row| row.from != node || row.count == 0);
    let (bytes, (before, is_sound)) = (disk.data_bytes().max(1), distinct_records(disk));
    let is_fair = |&position: &u64| {
        let trial = disk.snapshot();
        trial.scramble_at(position, SPOILT_BYTES);
        let (after, _) = distinct_records(&trial);
        // A note is written twice, so what was there once is a piece, or a note that has already lost its twin.
        before.is_subset(&after) || (may_lose_pieces && is_sound && before.difference(&after).count() == 1)
    };
    let places = (0..MOST_PLACES_TRIED).map(|step| (u64::from(place) + step * bytes / MOST_PLACES_TRIED) % bytes);
    places.filter(is_fair).take(1).for_each(|position| disk.scramble_at(position, SPOILT_BYTES));
}

/// Also returns whether the store is undamaged.
pub(super) fn distinct_records(disk: &SimDisk) -> (BTreeSet<Vec<u8>>, bool) {
    let mut records = BTreeSet::new();
    let mut store = LogStore::open(disk.snapshot(), u64::from(u32::MAX)).expect("a copy has no faults");
    store.scan(&mut |_, record| _ = records.insert(record.to_vec()));
    (records, store.damaged_records() == 0)
}
