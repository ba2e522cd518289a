//! Takes the pieces with seals of revoked keys out of their flows, and keeps what it can in the [quarantine](super::quarantine).

use embermesh_bundle::{Class, FlowId, MessageId, Ranges};

use super::Quarantine;
use crate::common::Common;
use crate::flow::{Proof, port_of};
use crate::inbox::{Destination, Inbox};
use crate::outbox::{Outbox, Source};
use crate::relay::seals::{may_be_quarantined, revoked_among};
use crate::room::Room;

/// The quarantine at work, for one call. It cannot reach the relay, so the relay may call it.
pub struct Warden<'a> {
    pub(super) quarantine: &'a mut Quarantine,
    pub(super) common: &'a mut Common,
    pub(super) inbox: &'a mut Inbox,
    pub(super) outbox: &'a mut Outbox,
}

impl<'a> Warden<'a> {
    pub fn new(
        quarantine: &'a mut Quarantine,
        common: &'a mut Common,
        inbox: &'a mut Inbox,
        outbox: &'a mut Outbox,
    ) -> Self {
        Self { quarantine, common, inbox, outbox }
    }

    pub(super) fn room(&self) -> Room<'_> {
        self.common.room(self.inbox.room(), self.outbox)
    }

    fn source(&mut self) -> Source<'_> {
        Source::new(self.outbox, self.common.io(), self.inbox.handle())
    }

    fn destination(&mut self) -> Destination<'_> {
        Destination::new(self.inbox, self.common.io(), self.outbox)
    }

    /// Returns the pieces that it has dropped.
    pub fn drop_revoked_pieces(&mut self, id: FlowId, among: &Ranges) -> Ranges {
        let revoked = revoked_among(self.common, id, among);
        if revoked.is_empty() {
            return Ranges::default();
        }
        let mut pieces: Ranges = revoked.iter().map(|held| held.seq).collect();
        if self.common.keyring.is_for_me(id) && self.destination().await_again(id, &pieces).is_err() {
            pieces.subtract(self.common.flows[&id].destination.in_doubt());
        }
        if pieces.is_empty() {
            return Ranges::default();
        }
        tracing::warn!(?id, count = pieces.count(), "dropping pieces that were sealed with a revoked key");
        if self.common.keyring.is_for_me(id) && may_be_quarantined(id.class, port_of(&self.common.flows, id)) {
            self.quarantine_stored(id, &pieces);
        }
        if id.source == self.common.me && id.class == Class::Task {
            // This node's own tasks may already name these as their predecessors.
            for first in revoked.iter().filter(|held| held.is_first) {
                _ = self.source().cancel(MessageId { flow: id, seq: first.seq });
            }
        }
        let flow = self.common.flows.open(id);
        flow.discard(&pieces, Proof::Revoked, &mut self.common.vault);
        flow.relay.void_go_ahead(&pieces);
        self.common.dirty.insert(id);
        self.common.io().give_back(id, &pieces);
        pieces
    }
}
