//! The fault search: small random meshes go through a storm of faults, are healed, and must then settle.

mod case;
mod damage;
mod drill;
mod foreign;
mod generate;
mod groups;
mod jitter;
mod keys;
mod leaves;
mod lone_source;
mod objects;
mod operator;
mod overload;
mod packing;
mod radios;
mod script;
mod second_disks;
mod sharing;
mod shrink;
mod sleep;
mod valleys;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc;
use std::time::Duration;

use embermesh_node::Tuning;
use rayon::prelude::*;

pub use self::case::{Case, Harm, Symptom, Trial};

/// From this seed on, small stores are given more than they hold.
pub const FIRST_FULL: u64 = 850_000_000;
/// The seeds from here on add more posts, and alerts for them all.
pub const FIRST_ALARM: u64 = 900_000_000;
/// The seeds from here on also add readings for the best post.
pub const FIRST_BEST_POST: u64 = 950_000_000;
/// The seeds from here on give drills: cases of orders to groups, and their results.
pub const FIRST_DRILL: u64 = 1_000_000_000;
/// The seeds from here on give drills whose orders may be repeated, and whose tasks may wait for files.
pub const FIRST_ROLLOUT: u64 = 1_999_000_000;
/// The seeds from here on give meshes of 30 to 300 nodes that must recover from an overload.
pub const FIRST_OVERLOAD: u64 = 2_000_000_000;
/// The seeds from here on give ordinary cases with damaged stores.
pub const FIRST_DAMAGE: u64 = 3_000_000_000;
/// The seeds from here on give a source that is alone, whose pages go bad and whose application retries.
pub const FIRST_LONE_SOURCE: u64 = 3_900_000_000;
/// The seeds from here on give ordinary cases with jitter, changes of delay and lasting one-way links.
pub const FIRST_JITTER: u64 = 4_000_000_000;
/// The seeds from here on give ordinary cases on modems, whose frames collide, and under duty cycles.
pub const FIRST_MODEM: u64 = 5_000_000_000;
/// The seeds from here on give cases of several of those kinds, whose messages can be packed.
pub const FIRST_PACKED: u64 = 6_000_000_000;
/// The seeds from here on give cases of several of those kinds, with tasks and files for groups.
pub const FIRST_GROUP: u64 = 7_000_000_000;
/// The seeds from here on give cases of several kinds, to which a post's files for groups are added.
pub const FIRST_OBJECT: u64 = 7_500_000_000;
/// The seeds from here on give meshes with several posts, which often burn, and messages for any of them.
pub const FIRST_ANY_POST: u64 = 8_000_000_000;
/// The same, with posts whose applications are down for minutes.
pub const FIRST_STALLED: u64 = 8_500_000_000;
/// The seeds from here on give cases in which posts share their picture.
pub const FIRST_SHARED: u64 = 9_000_000_000;
/// The seeds from here on give cases of several of those kinds, whose sensors sleep.
pub const FIRST_SLEEP: u64 = 10_000_000_000;
/// The seeds from here on give cases of several of those kinds, with late announcements, rotations and revocations.
pub const FIRST_KEYS: u64 = 11_000_000_000;
/// The seeds from here on give cases with a second radio, which may be metered, or stay faint or deaf.
pub const FIRST_RADIOS: u64 = 10_500_000_000;
/// The seeds from here on give ordinary cases and those on modems, whose radios hear another network's packets.
pub const FIRST_FOREIGN: u64 = 10_950_000_000;
/// The seeds from here on give cases of several of those kinds, in which every message must reach a second disk in time.
pub const FIRST_SECOND_DISK: u64 = 12_000_000_000;
/// The seeds from here on give valleys on modems, with steady readings and one kind of upset in each 100,000,000.
pub const FIRST_VALLEY: u64 = 13_000_000_000;
/// The seeds from here on give small meshes with leaves.
pub const FIRST_LEAF: u64 = 20_000_000_000;
/// The seeds from here on add many posts, backlogs of mixed lifetimes, failed reads, rotations and nights off.
pub const FIRST_TRIED_LEAF: u64 = 21_000_000_000;
/// One ordinary seed in this many is tried as a drill too, under its number plus [`FIRST_DRILL`].
const SEEDS_A_DRILL: u64 = 3;
const SEEDS_LISTED: usize = 12;
/// Many times what the largest case takes.
const PATIENCE: Duration = Duration::from_secs(600);

/// What a search found.
#[derive(Debug, Default)]
pub struct Search {
    pub tried: u64,
    /// Those that were added to the seeds asked for.
    pub drills: u64,
    /// How many seeds failed, by the worst that each showed.
    pub failed: BTreeMap<Harm, u64>,
    /// The sum of the cases' digests.
    pub digest: u64,
    /// By the symptom's name.
    pub failures: BTreeMap<String, Failures>,
}

#[derive(Debug)]
pub struct Failures {
    pub count: u64,
    /// The seed of the smallest case that showed it.
    pub seed: u64,
    pub detail: String,
    size: usize,
    /// The lowest few seeds that showed it.
    pub lowest: BTreeSet<u64>,
}

/// Tries every seed on rayon's threads, and calls `watch` after each.
///
/// A node in an endless loop cannot be stopped. Its seed is reported as failed, and its thread is left running.
pub fn search(seeds: Range<u64>, tuning: Tuning, mut watch: impl FnMut(&Search)) -> Search {
    let (report, reports) = mpsc::channel();
    let asked = seeds.clone();
    let drill = |seed: u64| (seed < FIRST_DRILL && seed.is_multiple_of(SEEDS_A_DRILL)).then(|| FIRST_DRILL + seed);
    rayon::spawn(move || {
        seeds.flat_map(move |seed| [Some(seed), drill(seed)]).flatten().par_bridge().for_each(|seed| {
            // Nobody listens once the search has given up.
            _ = report.send(Report::Began(seed));
            let case = Case::from_seed(seed, tuning);
            let (symptoms, digest) = case.symptoms_and_digest();
            _ = report.send(Report::Ended { seed, size: case.size(), symptoms, digest });
        });
    });
    let (mut search, mut running) = (Search::default(), BTreeSet::new());
    while let Ok(report) = reports.recv_timeout(PATIENCE) {
        match report {
            Report::Began(seed) => _ = running.insert(seed),
            Report::Ended { seed, size, symptoms, digest } => {
                search.digest = search.digest.wrapping_add(digest);
                running.remove(&seed);
                *(if asked.contains(&seed) { &mut search.tried } else { &mut search.drills }) += 1;
                search.note(seed, size, symptoms);
                watch(&search);
            }
        }
    }
    for seed in running {
        let detail = "a node is in an endless loop; the last line logged by a replay shows where".to_owned();
        search.tried += u64::from(asked.contains(&seed));
        search.note(seed, 0, vec![Symptom { name: "never ends".to_owned(), detail, harm: Harm::Wrong }]);
    }
    search
}

enum Report {
    Began(u64),
    Ended { seed: u64, size: usize, symptoms: Vec<Symptom>, digest: u64 },
}

impl Search {
    pub fn failed(&self) -> u64 {
        self.failed.values().sum()
    }

    fn note(&mut self, seed: u64, size: usize, symptoms: Vec<Symptom>) {
        if let Some(worst) = symptoms.iter().map(|symptom| symptom.harm).min() {
            *self.failed.entry(worst).or_default() += 1;
        }
        for Symptom { name, detail, .. } in symptoms {
            let none_yet =
                Failures { count: 0, seed, detail: String::new(), size: usize::MAX, lowest: BTreeSet::new() };
            let failures = self.failures.entry(name).or_insert(none_yet);
            failures.count += 1;
            failures.lowest.insert(seed);
            if failures.lowest.len() > SEEDS_LISTED {
                failures.lowest.pop_last();
            }
            if (size, seed) < (failures.size, failures.seed) {
                (failures.size, failures.seed, failures.detail) = (size, seed, detail);
            }
        }
    }
}
