//! All that the inbox and the outbox can ask of each other, and all that the rules of room can ask of either.

use embermesh_api::{Refusal, Report};
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Seq};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::Vault;
use embermesh_wire::control::Control;

use crate::flow::Flows;
use crate::io::Io;
use crate::keys::Keys;
use crate::log::Log;

/// The room that the inbox takes or has promised.
pub trait InboxRoom {
    /// Whether piece `seq` belongs to a message that has its room already.
    fn is_arriving(&self, id: FlowId, seq: Seq) -> bool;
    fn bytes_still_to_come(&self, flows: &Flows) -> u64;
    fn has_waiting_reader(&self) -> bool;
    /// Whether anything is kept for watchers.
    fn retains_any(&self) -> bool;
    fn retained_bytes(&self) -> u64;
    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault);
}

/// The room that the outbox takes or has promised.
pub trait OutboxRoom {
    /// What files in mid-upload have yet to write.
    fn bytes_reserved(&self) -> u64;
    /// How many notes stand for the awaited messages.
    fn awaited_notes(&self) -> usize;
    fn reports(&self) -> &Log<Vec<Report>>;
    fn keys(&self) -> &Keys;
    fn reports_expiry_of(&self, class: Class) -> bool;
    fn lodged_bytes(&self) -> u64;
    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault);
}

/// The inbox, as the outbox sees it.
pub trait InboxHandle: InboxRoom {
    /// When this node found that it had lost a disk.
    fn lost_at(&self) -> Option<Stamp>;
    /// Whether a former self may have seen the message with this stamp.
    fn may_predate_loss(&self, stamp: Stamp, clock: &Clock) -> bool;
}

/// The outbox, as the inbox sees it.
pub trait OutboxHandle: OutboxRoom {
    /// The message needs room, which depends on the `inbox` too.
    fn send_control(
        &mut self,
        to: NodeId,
        control: &Control,
        io: &mut Io,
        inbox: &mut dyn InboxHandle,
    ) -> Result<MessageId, Refusal>;
    /// How many messages of the same kind as `control` are on their way to a node, from any start.
    fn count_on_their_way(&mut self, to: NodeId, control: &Control, io: &mut Io) -> usize;
    /// The application has named a start of this node that a lost disk took with it.
    fn learn_of_start(&mut self, start: Epoch, is_old_disk: bool, vault: &mut Vault);
}
