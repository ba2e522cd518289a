//! What must hold between any two steps of a node. Each part checks its own state.
//!
//! The simulator calls [`Node::check_invariants`](crate::Node::check_invariants). A running node does not, since it reads every piece.

use embermesh_bundle::{FlowId, Ranges};

/// An invariant that does not hold, which is always a bug in the node.
#[derive(Debug, thiserror::Error)]
#[error("an invariant is broken: {rule}{detail}")]
pub struct Broken {
    rule: String,
    detail: String,
}

impl Broken {
    pub fn in_flow(self, id: FlowId) -> Self {
        Self { detail: format!("{} in {id:?}", self.detail), ..self }
    }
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
