//! The source's part of a flow: what its application has been told of the pieces that are still held.

use embermesh_api::Warning;
use embermesh_bundle::Ranges;

/// The outbox's word for [`Proof::Concluded`](crate::flow::Proof), which no other part can give.
#[derive(Clone, Copy)]
pub struct Concluded(());
pub(super) const CONCLUDED: Concluded = Concluded(());

#[derive(Debug, Default)]
pub struct SourcePart {
    overdue: Ranges,
    in_doubt: Ranges,
}

impl SourcePart {
    /// The pieces whose messages have had this warning, or are not to have it.
    pub(super) fn warned(&self, warning: Warning) -> &Ranges {
        match warning {
            Warning::Overdue => &self.overdue,
            Warning::InDoubt => &self.in_doubt,
        }
    }

    /// After a lost disk, only some of a message's `pieces` may have come back and be `kept`.
    pub(super) fn warn(&mut self, warning: Warning, pieces: &Ranges, kept: &Ranges) {
        let warned = match warning {
            Warning::Overdue => &mut self.overdue,
            Warning::InDoubt => &mut self.in_doubt,
        };
        warned.add(&pieces.intersection(kept));
    }

    /// All the pieces that it speaks of.
    pub fn pieces(&self) -> Ranges {
        self.overdue.union(&self.in_doubt)
    }

    pub fn forget(&mut self, pieces: &Ranges) {
        self.overdue.subtract(pieces);
        self.in_doubt.subtract(pieces);
    }
}
