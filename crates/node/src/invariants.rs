//! What must hold between any two steps of a node. Each part checks its own state, and this file what lies between them.
//!
//! The simulator calls [`check`]. A running node does not, since it reads every piece.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{NodeId, Ranges};

use crate::core::Core;

/// An invariant that does not hold, which is always a bug in the node.
#[derive(Debug, thiserror::Error)]
#[error("an invariant is broken: {rule}{detail}")]
pub struct Broken {
    rule: String,
    detail: String,
}

pub fn require(holds: bool, rule: &str) -> Result<(), Broken> {
    if holds { Ok(()) } else { Err(Broken { rule: rule.into(), detail: String::new() }) }
}

/// Each set comes with its name.
pub fn require_within((part_name, part): (&str, &Ranges), (name, whole): (&str, &Ranges)) -> Result<(), Broken> {
    if part.iter().all(|range| whole.covers(range)) {
        return Ok(());
    }
    Err(Broken {
        rule: format!("`{part_name}` lies within `{name}`"),
        detail: format!(", but for {:?}", part.without(whole)),
    })
}

pub fn check(core: &Core) -> Result<(), Broken> {
    require(core.dirty.is_empty(), "every flow that has changed has been planned")?;
    core.relay.copies.check()?;
    let mut watchers: BTreeMap<NodeId, usize> = BTreeMap::new();
    for (&id, flow) in &core.flows {
        let of_flow = |broken: Broken| Broken { detail: format!("{} in {id:?}", broken.detail), ..broken };
        flow.check(id, core.me).map_err(of_flow)?;
        for exchange in flow.relay.exchanges() {
            require(core.neighbours.contains_key(&exchange.peer), "an exchange ends with its meeting")
                .map_err(of_flow)?;
            *watchers.entry(exchange.peer).or_default() += usize::from(exchange.watched);
        }
    }
    let is_counted = core.neighbours.values().all(|one| one.watchers == watchers.get(&one.node).map_or(0, |&n| n));
    require(is_counted, "a neighbour counts the flows that watch it")?;
    let alarms: BTreeSet<_> = core.flows.iter().filter_map(|(&id, flow)| Some((flow.relay.alarm()?, id))).collect();
    require(alarms == core.alarms, "the alarms are those of the flows")
}
