//! A task that may have lain unread through a pause has no known age, and is refused. It is spooled all the same, as a
//! *placeholder* that never leaves, so that no later task passes it before its sender offers it again.

use std::time::Duration;

use super::labels::kind_of;
use super::{Agent, Rejection};
use crate::bp::{Bundle, millis};
use crate::spool::{Digest, Parcel, Ticket};

/// A placeholder's age on the disk. It is over any lifetime.
pub(super) const UNKNOWN_AGE: Duration = Duration::from_millis(u64::MAX);
/// Its sender may have dropped the task, and later ones must not end behind it.
const KEPT_FOR: Duration = Duration::from_secs(120);

impl Agent {
    pub(super) fn keep_place(&mut self, ticket: Ticket, lifetime: Duration) {
        self.queues.hold_until(ticket, u64::MAX);
        self.placeholders.insert(ticket, self.clock_ms + millis(lifetime.min(KEPT_FOR)));
    }

    pub(super) fn placeholder_for(&self, name: &Digest) -> Option<Ticket> {
        self.spool.ticket_of(name).filter(|ticket| self.placeholders.contains_key(ticket))
    }

    /// Spools a task in place of its placeholder, whose ticket the `parcel` has.
    pub(super) fn take_place(&mut self, parcel: Parcel, bundle: &Bundle) -> Result<(), Rejection> {
        let ticket = parcel.ticket;
        self.spool.remove(ticket);
        if self.spool.put(parcel, &bundle.encode()).and_then(|()| self.note_arrival(&parcel)).is_err() {
            self.discard(ticket);
            return Err(Rejection::Full);
        }
        self.placeholders.remove(&ticket);
        self.spool.count_as(ticket, kind_of(&self.routes, parcel.origin, bundle));
        self.queues.hold_until(ticket, self.slot(&parcel, bundle).expires_ms);
        self.uncommitted.push(ticket);
        Ok(())
    }

    pub(super) fn end_placeholders(&mut self) {
        let ended = self.placeholders.iter().filter(|&(_, &until_ms)| until_ms <= self.clock_ms);
        for ticket in ended.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            self.discard(ticket);
        }
    }
}
