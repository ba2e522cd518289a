//! Whether a bundle may have left since the gateway started. The node answers for earlier starts, by what it served them.

use super::{Agent, describe};
use crate::spool::Ticket;

/// How long after a bundle's end the mesh has to say whether another gateway passed it on.
const LAST_REPORT_WITHIN_MS: u64 = 60_000;

impl Agent {
    /// Counts a transfer of the bundle or a part of it, or a message whose outcome will not be known.
    pub(super) fn note_offer(&mut self, whole: Ticket) {
        *self.offers.entry(whole).or_default() += 1;
    }

    /// The peer has said that it did not take one transfer.
    pub(super) fn handle_refused_offer(&mut self, whole: Ticket) {
        self.offers.entry(whole).and_modify(|open| *open = open.saturating_sub(1));
    }

    pub(super) fn may_have_left(&self, ticket: Ticket) -> bool {
        self.offers.get(&ticket).is_some_and(|&open| open > 0) || self.spool.booked(ticket).is_some()
    }

    /// The bundle's time is over. Returns whether it stays a little longer, because another gateway may have it.
    pub(super) fn await_last_report(&mut self, ticket: Ticket) -> bool {
        if !self.awaits_receipt(ticket) || self.spool.booked(ticket).is_none() {
            return false;
        }
        if !self.last_reports_due_ms.contains_key(&ticket) {
            let due_ms = self.clock_ms + LAST_REPORT_WITHIN_MS;
            self.last_reports_due_ms.insert(ticket, due_ms);
            self.queues.hold_until(ticket, due_ms);
            self.queues.leave_line(ticket);
            let name = self.load(ticket).map(|(_, bundle)| describe(&bundle));
            name.inspect(|name| tracing::debug!("{name} is over, and another gateway may have it"));
        }
        self.clock_ms < self.last_reports_due_ms[&ticket]
    }
}
