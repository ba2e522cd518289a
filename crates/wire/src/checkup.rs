//! The health of a node that has no reading to put it in.

use std::time::Duration;

use embermesh_bundle::{Epoch, NodeId, wire_struct};
use embermesh_trust::Signature;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkup {
    pub node: NodeId,
    pub figures: Figures,
    /// Not a tag, since its source cannot know which post it will reach.
    pub signature: Signature,
    pub age_ms: u32,
    pub hops: u8,
}
wire_struct!(Checkup { node, figures, signature, age_ms, hops });

impl Checkup {
    pub fn age(&self, here_for: Duration) -> u32 {
        self.age_ms.saturating_add(here_for.as_millis().try_into().unwrap_or(u32::MAX))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Figures {
    pub epoch: Epoch,
    pub uptime_s: u32,
    pub health: Vec<u8>,
}
wire_struct!(Figures { epoch, uptime_s, health });
