//! What a built-in service asks of its node. Its messages travel on a *port*, apart from the application's.
//!
//! A message that is accepted reaches the same port of its destination at least once, in no order, if a path allows that
//! within its lifetime. It gets no entry in the inbox and raises no report, so a service that must know the outcome
//! answers with a message of its own.

use std::time::Duration;

use embermesh_bundle::{Class, MessageId, NodeId};

use crate::MAX_INLINE_BYTES;

/// A message on a port is always handed over whole. An alert has the lower limit of its class.
pub const MAX_PORT_MESSAGE_BYTES: u64 = MAX_INLINE_BYTES;

#[derive(Clone, Debug)]
pub enum PortRequest {
    /// Replies `Done` once the message is synced. It has no key, so a retry after a lost reply may send it twice.
    Send(PortSubmission),
    /// Replies `PortMessages` with some that are unacknowledged, whether or not they have been received before. If there
    /// are none and it `waits`, the reply comes with the first that arrives, or empty with the port's next `Receive`.
    Receive { max_messages: usize, waits: bool },
    /// The service has dealt with these messages, so every node may delete them. Replies `Done` once that is synced. Ids
    /// that name nothing on this port are passed over.
    Acknowledge(Vec<MessageId>),
    /// Replies `PortBacklog` with how many of this node's messages each destination has yet to acknowledge.
    Backlog,
}

#[derive(Clone, Debug)]
pub struct PortSubmission {
    pub to: NodeId,
    /// A file yields the air to tasks and readings. An alert goes before readings, and the service must limit their rate.
    pub class: Class,
    pub lifetime: Duration,
    /// Whether it gets a second disk, and so outlives its source's. What the service can send again need not cost that air.
    pub is_mirrored: bool,
    pub body: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PortMessage {
    /// It names the source, whose seal has been checked. A repeat has the same id.
    pub id: MessageId,
    /// At most this long has passed since its source accepted it. It may be more than the lifetime.
    pub age: Duration,
    /// And at least this long. The two differ much if a node on the way could not tell how long it was off.
    pub least_age: Duration,
    pub body: Vec<u8>,
}
