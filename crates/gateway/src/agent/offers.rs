//! Whether a task may have left. A failed result makes its issuer send it again, so none is given in doubt.
//!
//! The disk knows before the task can leave: by its booking if it goes to another gateway, and else by a record.

use embermesh_bundle::MessageId;
use embermesh_node::api::MAX_LIFETIME;

use super::{Agent, describe, expired};
use crate::bp::millis;
use crate::spool::Ticket;

#[derive(Clone, Copy)]
pub(super) struct Offers {
    /// How many transfers the next node may have taken.
    open: u32,
    /// The disk knows once this many commits have ended.
    saved_by: u64,
}

impl Offers {
    /// Nothing can take this one back.
    pub const UNANSWERED: Self = Self { open: 1, saved_by: 0 };
}

impl Agent {
    /// Counts a transfer of the bundle or a part of it. Returns false if that must first wait for a commit.
    pub(super) fn begin_offer(&mut self, whole: Ticket) -> bool {
        if self.spool.task(whole).is_none() {
            return true;
        }
        let saved_by = if self.spool.note_offered(whole) { self.commits_needed() } else { 0 };
        let offers = self.offers.entry(whole).or_insert(Offers { open: 0, saved_by });
        let is_saved = self.commits_ended >= offers.saved_by;
        offers.open += u32::from(is_saved);
        is_saved
    }

    /// The peer has said that it did not take one transfer.
    pub(super) fn handle_refused_offer(&mut self, whole: Ticket) {
        self.offers.entry(whole).and_modify(|offers| offers.open = offers.open.saturating_sub(1));
        if !self.may_have_left(whole) {
            self.offers.remove(&whole);
            self.spool.forget_offered(whole);
        }
    }

    /// The node has had the task, or cannot say that it has not.
    pub(super) fn note_submitted(&mut self, ticket: Ticket) {
        self.unconfirmed.remove(&ticket);
        if self.is_task(ticket) {
            self.spool.note_offered(ticket);
            self.offers.insert(ticket, Offers::UNANSWERED);
        }
    }

    pub(super) fn may_have_left(&self, ticket: Ticket) -> bool {
        self.offers.get(&ticket).is_some_and(|offers| offers.open > 0) || self.spool.booked(ticket).is_some()
    }

    /// The mesh has said that no other gateway has the task, and that none will.
    pub(super) fn fail(&mut self, ticket: Ticket) {
        self.offers.remove(&ticket);
        self.spool.unbook(ticket);
        self.give_up(ticket, &expired());
    }

    /// The task's time is over, but the other gateway may have had it. With no report, nothing can be said of it.
    pub(super) fn await_last_report(&mut self, ticket: Ticket) {
        let end_ms = self.load(ticket).map(|(parcel, bundle)| {
            tracing::warn!("{} is over, and another gateway may have it", describe(&bundle));
            self.slot(&parcel, &bundle).expires_ms
        });
        match end_ms.map(|end_ms| end_ms + millis(MAX_LIFETIME)).filter(|&until_ms| until_ms > self.clock_ms) {
            Some(until_ms) => {
                self.queues.hold_until(ticket, until_ms);
                self.queues.leave_line(ticket);
                if !self.offers.contains_key(&ticket) {
                    self.unconfirmed.insert(ticket);
                }
            }
            None => self.discard(ticket),
        }
    }

    /// The messages of tasks that are over, and that the node booked but was not heard to accept.
    pub fn unconfirmed_tasks(&self) -> Vec<MessageId> {
        self.unconfirmed.iter().filter_map(|&ticket| self.spool.booked_id(ticket)).collect()
    }

    /// The node's word on one of those. It must have no unread reports, since it forgets what it has reported.
    pub fn handle_trace(&mut self, message: MessageId, is_known: bool) {
        match self.spool.booked_as(message).filter(|ticket| self.unconfirmed.contains(ticket)) {
            Some(ticket) if is_known => self.note_submitted(ticket),
            Some(ticket) => self.fail(ticket),
            None => {}
        }
    }

    /// Gives up no exported task until [`Self::handle_continuity`].
    pub fn await_continuity(&mut self) {
        self.may_be_old = true;
    }

    /// Unless the stored position `follows_on`, the spool may be an old copy, and a later state may have passed on any task.
    pub fn handle_continuity(&mut self, follows_on: bool) {
        if std::mem::take(&mut self.may_be_old) && !follows_on {
            let tasks = self.spool.tickets().into_iter().filter(|&ticket| self.spool.task(ticket).is_some());
            tasks.collect::<Vec<_>>().into_iter().for_each(|ticket| self.note_submitted(ticket));
        }
    }

    /// The disk may have accepted anything that is booked.
    pub fn handle_nodes_lost_disk(&mut self) {
        self.spool.booked_tickets().into_iter().for_each(|ticket| self.note_submitted(ticket));
    }
}
