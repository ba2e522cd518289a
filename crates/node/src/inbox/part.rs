//! The destination's part of a flow: what its ledger means for the pieces that are still held.

use embermesh_bundle::Ranges;

/// The inbox's word for [`Proof::Recorded`](crate::flow::Proof), which no other part can give.
#[derive(Clone, Copy)]
pub struct Recorded(());
pub(super) const RECORDED: Recorded = Recorded(());

#[derive(Debug, Default)]
pub struct DestinationPart {
    /// The pieces that are held here, and that this node's ledger has in doubt.
    pub(super) in_doubt: Ranges,
    /// Those of messages for any post that this one cannot deliver, and are on their way to another.
    pub(super) passing: Ranges,
    /// Those of them that this post could not check, for want of the joint key.
    pub(super) unchecked: Ranges,
    /// The last sweep had to leave expired entries, because the inbox had not been read.
    pub(super) has_lapsed_entries: bool,
    /// The first task that has no entry waits for its file, and for no other task.
    pub(super) awaits_a_file: bool,
}

impl DestinationPart {
    pub fn in_doubt(&self) -> &Ranges {
        &self.in_doubt
    }

    pub fn awaits_a_file(&self) -> bool {
        self.awaits_a_file
    }

    pub fn passing(&self) -> &Ranges {
        &self.passing
    }

    pub fn unchecked(&self) -> &Ranges {
        &self.unchecked
    }

    pub fn handle_checked(&mut self, pieces: &Ranges) {
        self.passing.subtract(pieces);
        self.unchecked.subtract(pieces);
    }

    pub fn handle_removed(&mut self, pieces: &Ranges) {
        self.in_doubt.subtract(pieces);
        self.passing.subtract(pieces);
        self.unchecked.subtract(pieces);
    }
}
