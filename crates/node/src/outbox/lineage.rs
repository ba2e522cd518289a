//! The earlier starts in which this node issued tasks. A task names them, so that its device needs no clock to
//! tell that it is newer than theirs.

use embermesh_bundle::Epoch;

use crate::core::Core;
use crate::notes::Note;
use crate::vault::Twins;

const STARTS_NAMED: usize = 3;

#[derive(Default)]
pub struct Lineage {
    /// Latest first.
    earlier: Vec<Epoch>,
    twins: Twins,
    includes_this_start: bool,
}

impl Lineage {
    pub fn recovered(mut earlier: Vec<Epoch>, twins: Twins) -> Self {
        earlier.truncate(STARTS_NAMED);
        Self { earlier, twins, includes_this_start: false }
    }
}

impl Core {
    /// The starts for a new task to name. Later starts will name this one, if there is room to note it.
    pub(super) fn extend_lineage(&mut self) -> Vec<Epoch> {
        let lineage = &mut self.outbox.lineage;
        if !lineage.includes_this_start && self.vault.can_note(0) {
            lineage.includes_this_start = true;
            let starts = [self.epoch].into_iter().chain(lineage.earlier.iter().copied()).collect();
            self.vault.rewrite(&mut lineage.twins, &Note::Lineage(starts));
        }
        lineage.earlier.clone()
    }
}
