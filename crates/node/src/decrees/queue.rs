//! The decrees' part of a meeting.

use std::collections::BTreeSet;

use embermesh_bundle::{Instant, Ranges};
use embermesh_wire::PageName;

/// What one neighbour is to be sent.
#[derive(Debug, Default)]
pub struct DecreeQueue {
    pub(super) keys: Ranges,
    /// This node has sent its first sums, and has heard none.
    pub(super) awaits_sums: bool,
    /// When the neighbour last sent a decree, if it has not been sent this node's sums since.
    pub(super) unconfirmed_at: Option<Instant>,
    /// How much else goes before the next decree.
    pub(super) pause_bytes: usize,
    /// The pages of the list of revoked keys that it may ask for.
    pub(super) pages_offered: BTreeSet<PageName>,
}

impl DecreeQueue {
    pub fn is_due(&self) -> bool {
        self.pause_bytes == 0
    }

    pub fn handle_other_record(&mut self, bytes: usize) {
        self.pause_bytes = self.pause_bytes.saturating_sub(bytes);
    }
}
