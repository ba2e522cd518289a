//! Binary spray and wait (Spyropoulos, Psounis and Raghavendra, 2005). Kept as a yardstick.

use embermesh_bundle::{FlowId, Instant};

use super::{CopyRule, Encounter, Scheme};

/// 32 copies.
pub(super) const DEPTH: u8 = 5;

pub(super) struct SprayAndWait {
    /// It crosses islands of sensors as the default scheme does, and so differs only in who gets a copy.
    pub knows_islands: bool,
}

impl Scheme for SprayAndWait {
    fn drains_islands(&self) -> bool {
        self.knows_islands
    }

    fn sends_summaries(&self, _: Instant) -> bool {
        self.knows_islands
    }

    /// Only carriers are sprayed. The scheme assumes that every node moves, and fixed ones would strand its copies.
    fn copy_rule(&self, _: &FlowId, _: bool, other: Encounter, _: Instant) -> Option<CopyRule> {
        other.role.is_carrier().then(CopyRule::default)
    }
}
