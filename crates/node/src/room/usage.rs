//! What fills the store, for an operator.

use embermesh_api::status::StoreUse;
use embermesh_bundle::Class;
use embermesh_store::RECORD_OVERHEAD;

use super::Room;

/// About what stands for an awaited message, or a fold of them, in its two copies.
const AWAITED_NOTE_BYTES: u64 = 80;

impl Room<'_> {
    pub fn store_use(&self, quarantine: u64) -> StoreUse {
        let mut used = StoreUse {
            awaited_outcomes: self.outbox.awaited_notes() as u64 * AWAITED_NOTE_BYTES,
            unread_reports: self.outbox.reports().unread_bytes(),
            keys: self.outbox.keys().stored_bytes(),
            kept_for_watchers: self.retained_bytes(),
            quarantine,
            ..StoreUse::default()
        };
        for (&id, flow) in self.flows.iter() {
            let part = match id.class {
                Class::Control => &mut used.control_messages,
                _ if id.source == self.me => &mut used.own_messages,
                _ if id.destination == self.me => &mut used.inbox,
                _ => &mut used.carried,
            };
            let stored = flow.held().without(&self.vault.escape_buffer.pieces_of(id));
            *part += flow.bytes_of(&stored) + stored.count() * RECORD_OVERHEAD;
        }
        used.other = self.vault.store().used_bytes().saturating_sub(used.parts().iter().map(|(_, bytes)| bytes).sum());
        used
    }
}
