//! The source's part of a flow: what its application has been told of the pieces that are still held.

use embermesh_bundle::Ranges;

/// The outbox's word for [`Proof::Concluded`](crate::flow::Proof), which no other part can give.
#[derive(Clone, Copy)]
pub struct Concluded(());
pub(super) const CONCLUDED: Concluded = Concluded(());

#[derive(Debug, Default)]
pub struct SourcePart {
    /// The source has reported these `overdue`.
    pub(super) overdue: Ranges,
    /// The source has reported these `in_doubt`, and has not begun to send them again since.
    pub(super) in_doubt: Ranges,
}

impl SourcePart {
    pub fn overdue(&self) -> &Ranges {
        &self.overdue
    }

    pub fn in_doubt(&self) -> &Ranges {
        &self.in_doubt
    }

    /// These pieces are to be sent again, so the next notice of a doubt about them is news.
    pub fn handle_resumed(&mut self, pieces: &Ranges) {
        self.in_doubt.subtract(pieces);
    }

    pub fn handle_removed(&mut self, pieces: &Ranges) {
        self.overdue.subtract(pieces);
        self.in_doubt.subtract(pieces);
    }
}
