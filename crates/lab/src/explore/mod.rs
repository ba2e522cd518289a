//! The fault search: small random meshes go through a storm of faults, are healed, and must then settle.

mod case;
mod generate;
mod shrink;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;

use embermesh_node::Tuning;
use rayon::prelude::*;

pub use self::case::{Case, Symptom, Trial};

const SEEDS_LISTED: usize = 12;

/// What a search found.
#[derive(Debug, Default)]
pub struct Search {
    pub tried: u64,
    pub failed: u64,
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
pub fn search(seeds: Range<u64>, tuning: Tuning, watch: impl FnMut(&Search) + Send) -> Search {
    let shared = Mutex::new((Search::default(), watch));
    seeds.par_bridge().for_each(|seed| {
        let case = Case::from_seed(seed, tuning);
        let symptoms = case.symptoms();
        let (search, watch) = &mut *shared.lock().expect("nothing panics under the lock");
        search.note(seed, case.size(), symptoms);
        watch(search);
    });
    shared.into_inner().expect("nothing panics under the lock").0
}

impl Search {
    fn note(&mut self, seed: u64, size: usize, symptoms: Vec<Symptom>) {
        self.tried += 1;
        self.failed += u64::from(!symptoms.is_empty());
        for Symptom { name, detail } in symptoms {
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
