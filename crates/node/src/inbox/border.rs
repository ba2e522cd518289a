//! What the inbox is lent, and what it offers to the outbox and to the rules of room.

use embermesh_bundle::{FlowId, MessageId, NodeId, Seq};

use super::Inbox;
use crate::api::Refusal;
use crate::clock::{Clock, Stamp};
use crate::control::Control;
use crate::flow::Flows;
use crate::handles::{InboxHandle, InboxRoom, OutboxHandle};
use crate::io::Io;
use crate::room::{Clearing, Room};
use crate::vault::Vault;

/// The inbox at work, for one call.
pub struct Destination<'a> {
    pub(super) inbox: &'a mut Inbox,
    pub(super) io: Io<'a>,
    pub(super) outbox: &'a mut dyn OutboxHandle,
}

impl<'a> Destination<'a> {
    pub fn new(inbox: &'a mut Inbox, io: Io<'a>, outbox: &'a mut dyn OutboxHandle) -> Self {
        Self { inbox, io, outbox }
    }

    pub(super) fn room(&self) -> Room<'_> {
        Room::new(&self.io, self.inbox, self.outbox)
    }

    pub(super) fn clearing(&mut self) -> Clearing<'_> {
        Clearing { io: self.io.reborrow(), inbox: self.inbox, outbox: self.outbox }
    }

    pub(super) fn send_control(&mut self, to: NodeId, control: &Control) -> Result<MessageId, Refusal> {
        self.outbox.send_control(to, control, &mut self.io, self.inbox)
    }

    pub(super) fn count_on_their_way(&mut self, to: NodeId, control: &Control) -> usize {
        self.outbox.count_on_their_way(to, control, &mut self.io, self.inbox)
    }

    pub(super) fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32) -> bool {
        self.inbox.may_predate_loss(stamp, earlier_s, self.io.clock)
    }
}

impl InboxRoom for Inbox {
    fn is_arriving(&self, id: FlowId, seq: Seq) -> bool {
        self.is_arriving(id, seq)
    }

    fn bytes_still_to_come(&self, flows: &Flows) -> u64 {
        self.bytes_still_to_come(flows)
    }

    fn has_waiting_reader(&self) -> bool {
        self.log().waiter.is_some()
    }

    fn retains_any(&self) -> bool {
        self.log().retained_from() < self.log().acknowledged() || self.retained_bytes() > 0
    }

    fn retained_bytes(&self) -> u64 {
        self.retained_bytes()
    }

    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        self.trim_retained(most_bytes, vault);
    }
}

impl InboxHandle for Inbox {
    fn lost_at(&self) -> Option<Stamp> {
        self.lost_at()
    }

    fn may_predate_loss(&self, stamp: Stamp, clock: &Clock) -> bool {
        self.may_predate_loss(stamp, 0, clock)
    }
}
