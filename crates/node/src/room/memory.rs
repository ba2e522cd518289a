//! Memory is room too. Each record has its entries in memory, so a large store of small messages can outgrow what the
//! machine allows. The levels that share out the store therefore share out a budget of memory as well.

use embermesh_api::Refusal;
use embermesh_bundle::PIECE_BYTES;
use embermesh_store::Full;

use super::Room;

// Each is the most that the thing can come to take, while a table grows or the node restarts. A node that took it
// when it was cheaper could not refuse it later.
pub(super) const RECORD_BYTES: u64 = 128;
/// One of this node's own messages becomes a note and a report when its lifetime ends.
const OPEN_MESSAGE_BYTES: u64 = 512;
const REPORT_BYTES: u64 = 128;
const KEY_BYTES: u64 = 80;
/// With its numbering, its exchanges with neighbours and the search for its destination.
const FLOW_BYTES: u64 = 2048;
/// A commit's bytes wait in a buffer that doubles as it grows, and are then laid out in another.
const COPIES_IN_A_COMMIT: u64 = 4;
/// The budget leaves out the memory for a commit of this size.
const USUAL_COMMIT_BYTES: u64 = 4 << 20;

impl Room<'_> {
    /// Whether pieces of `bytes` more keep within `level` percent of the budget.
    pub(super) fn fits_in_memory(&self, level: u64, bytes: u64) -> bool {
        self.has_within(self.memory_bytes / 100 * level, bytes)
    }

    /// The most that one commit can hold while the node has nothing else.
    pub fn largest_commit(&self) -> u64 {
        self.memory_bytes / 100 * super::OWN / COPIES_IN_A_COMMIT + USUAL_COMMIT_BYTES
    }

    /// Whether there is the memory to write `bytes` more in the next commit.
    pub fn fits_in_one_commit(&self, bytes: u64) -> bool {
        let unusual_bytes = (self.vault.store().uncommitted_bytes() + bytes).saturating_sub(USUAL_COMMIT_BYTES);
        let left_bytes = self.memory_bytes.checked_sub(unusual_bytes * COPIES_IN_A_COMMIT);
        unusual_bytes == 0 || left_bytes.is_some_and(|left_bytes| self.has_within(left_bytes, bytes))
    }

    fn has_within(&self, most_bytes: u64, bytes: u64) -> bool {
        let records = self.vault.store().records();
        let used_bytes = (records + bytes / PIECE_BYTES as u64) * RECORD_BYTES
            + self.outbox.reports().unread() * REPORT_BYTES
            + self.outbox.keys().count() * KEY_BYTES
            + self.flows.len() as u64 * FLOW_BYTES;
        // Counting the open messages reads every flow that has changed, so it is put off until it can matter.
        used_bytes + records * OPEN_MESSAGE_BYTES <= most_bytes
            || used_bytes + self.open_messages() * OPEN_MESSAGE_BYTES <= most_bytes
    }

    /// The largest message whose pieces an empty node has the memory for.
    pub(super) fn largest_in_memory(&self) -> u64 {
        (self.memory_bytes / 100 * super::OWN / RECORD_BYTES).saturating_mul(PIECE_BYTES as u64)
    }

    /// Names the cause when an application's message of `bytes` has no room.
    pub fn refusal_for(&self, full: Full, bytes: u64) -> Refusal {
        if self.fits_in_memory(super::OWN, bytes) { full.into() } else { Refusal::MemoryFull }
    }

    fn open_messages(&self) -> u64 {
        self.flows.census().own_messages + self.outbox.awaited_notes() as u64
    }
}
