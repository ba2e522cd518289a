//! Epidemic routing (Vahdat and Becker, 2000): everyone gets everything. Kept as a yardstick.

use embermesh_bundle::{FlowId, Instant};

use super::{CopyRule, Encounter, Scheme};

pub(super) struct Epidemic;

impl Scheme for Epidemic {
    fn copy_rule(&self, _: &FlowId, _: bool, _: Encounter, _: Instant) -> Option<CopyRule> {
        Some(CopyRule::default())
    }
}
