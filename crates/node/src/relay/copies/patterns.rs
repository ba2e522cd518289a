//! A hub with a modem remembers the latest patterns of the readings that it has had, so that a parcel need only name them.
//!
//! A pattern is as long as six readings, which is about what a carrier's load has of each flow.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Seq};
use embermesh_wire::{Pattern, PatternName};
use smallvec::SmallVec;

const MOST_FLOWS: usize = 4096;
const KEPT_FOR: Duration = Duration::from_secs(7200);
/// Another may come between a want list and the parcels that answer it.
const KEPT_A_FLOW: usize = 2;

struct Latest {
    /// The latest first, each with the number of a piece that had it.
    patterns: SmallVec<[(Seq, Pattern); KEPT_A_FLOW]>,
    at: Instant,
}

#[derive(Default)]
pub struct KnownPatterns(BTreeMap<FlowId, Latest>);

impl KnownPatterns {
    pub fn note(&mut self, id: FlowId, seq: Seq, pattern: &Pattern, now: Instant) {
        if self.0.len() >= MOST_FLOWS && !self.0.contains_key(&id) {
            return;
        }
        let Latest { patterns, at } = self.0.entry(id).or_insert(Latest { patterns: SmallVec::new(), at: now });
        *at = now;
        let place = patterns.iter().take_while(|&&(other, _)| other > seq).count();
        if place < KEPT_A_FLOW && patterns.iter().all(|(_, known)| known != pattern) {
            patterns.truncate(KEPT_A_FLOW - 1);
            patterns.insert(place, (seq, pattern.clone()));
        }
    }

    pub fn of(&self, id: &FlowId) -> impl Iterator<Item = &Pattern> + Clone {
        self.0.get(id).into_iter().flat_map(|latest| &latest.patterns).map(|(_, pattern)| pattern)
    }

    pub fn name_for(&self, id: &FlowId) -> Option<PatternName> {
        self.of(id).next().map(|pattern| PatternName::of(pattern))
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, latest| now - latest.at < KEPT_FOR);
    }
}
