//! The flows of which this node has pulled pieces, and the last pattern of each. It holds the bound on a sensor's copies.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Role};
use embermesh_wire::Pattern;
use embermesh_wire::logs::Rank;

use super::rank::is_aside;
use crate::invariants::{Broken, require};
use crate::relay::view::View;

/// A sensor has pulled copies of no more flows than this, however large its fleet is.
const MOST_ON_A_SENSOR: usize = 512;
/// A full sensor gives up a flow that has not grown for so long: the first for one that passes through, the second for any.
const IDLE_AFTER: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(1800)];
/// A pattern outlasts its pieces for this long, since more of them will come.
const PATTERN_KEPT_FOR: Duration = Duration::from_secs(7200);

struct Stocked {
    at: Instant,
    pattern: Option<Pattern>,
}

#[derive(Default)]
pub struct Stock(BTreeMap<FlowId, Stocked>);

impl Stock {
    /// `None` if the flow has no place. Otherwise any flow whose place it has taken, and whose spares must go.
    pub fn admit(&mut self, view: &View, id: FlowId, rank: Rank) -> Option<Option<FlowId>> {
        let mut displaced = None;
        if view.role == Role::Sensor && self.0.len() >= MOST_ON_A_SENSOR && !self.0.contains_key(&id) {
            let (&idlest, stocked) = self.0.iter().min_by_key(|(_, stocked)| stocked.at)?;
            let is_held = view.flows.get(&idlest).is_some_and(|flow| !flow.held().is_empty());
            if view.now - stocked.at < IDLE_AFTER[usize::from(is_held && (is_aside(rank) || rank == Rank::Task))] {
                return None;
            }
            displaced = self.0.remove_entry(&idlest).map(|(idlest, _)| idlest);
        }
        self.0.entry(id).or_insert(Stocked { at: view.now, pattern: None }).at = view.now;
        Some(displaced)
    }

    pub fn contains(&self, id: &FlowId) -> bool {
        self.0.contains_key(id)
    }

    pub fn pattern(&self, id: &FlowId) -> Option<&Pattern> {
        self.0.get(id)?.pattern.as_ref()
    }

    pub fn note_pattern(&mut self, id: &FlowId, pattern: &Pattern) {
        self.0.get_mut(id).into_iter().for_each(|stocked| stocked.pattern = Some(pattern.clone()));
    }

    pub fn forget_old(&mut self, view: &View) {
        self.0.retain(|id, stocked| view.now - stocked.at < PATTERN_KEPT_FOR || view.flows.contains_key(id));
    }

    pub fn check(&self, role: Role) -> Result<(), Broken> {
        require(role != Role::Sensor || self.0.len() <= MOST_ON_A_SENSOR, "a sensor's copies are within their bound")
    }
}
