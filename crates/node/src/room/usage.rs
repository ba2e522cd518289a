//! What fills the store, for an operator.

use std::collections::BTreeSet;

use embermesh_api::status::StoreUse;
use embermesh_store::RECORD_OVERHEAD;

use super::Room;

/// About what stands for an awaited message, or a fold of them, in its two copies.
const AWAITED_NOTE_BYTES: u64 = 80;

impl Room<'_> {
    pub fn store_use(&self, quarantine: u64) -> StoreUse {
        let buffer = &self.vault.escape_buffer;
        let escaping: BTreeSet<_> = buffer.flows().collect();
        let in_memory = escaping.into_iter().filter_map(|id| Some((id, self.flows.get(&id)?, buffer.pieces_of(id))));
        let [control_messages, own_messages, inbox, carried] =
            self.flows.census().room_taken((self.me, self.role), RECORD_OVERHEAD, in_memory);
        let mut used = StoreUse {
            control_messages,
            own_messages,
            inbox,
            carried,
            awaited_outcomes: self.outbox.awaited_notes() as u64 * AWAITED_NOTE_BYTES,
            unread_reports: self.outbox.reports().unread_bytes(),
            keys: self.outbox.keys().stored_bytes(),
            kept_for_watchers: self.retained_bytes(),
            quarantine,
            group_files: self.vault.objects.bytes(),
            ..StoreUse::default()
        };
        used.other = self.vault.store().used_bytes().saturating_sub(used.parts().iter().map(|(_, bytes)| bytes).sum());
        used
    }
}
