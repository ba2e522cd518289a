//! A task that release 0.5.0 or 0.6.0 held back from each member until that member had a file.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{MessageId, NodeId, wire_enum};

/// What a post knows of a held task. The node adds that to what it knows, so telling it again changes nothing.
#[derive(Clone, Debug)]
pub struct Hold {
    pub key: String,
    pub body: Vec<u8>,
    /// The most that is left of it. A node that knows the key goes by its own clock.
    pub lifetime: Duration,
    /// Unless the order is new, how long ago it was given.
    pub age: Option<Duration>,
    /// The Unix time at which the lifetime ends, as the node last gave it. It times the task on a disk that has lost it.
    pub ends_ms: Option<i64>,
    pub members: BTreeMap<NodeId, HeldFor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldFor {
    /// The member's file, once that has been accepted.
    pub file: Option<MessageId>,
    pub stage: Stage,
}

/// How far one member's task has got. It only ever moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Waits,
    /// The member has the file.
    Due,
    /// The task is not to be sent. The member has yet to say that it never had it and will not take it, which a restored
    /// disk could not know.
    Stopped,
    /// This disk never sent it, but the member may have had it.
    InDoubt,
    /// It was never sent.
    Expired,
    /// The member was refused the file. Only the post knows this stage.
    Revoked,
    /// It was sent after a restart, and so perhaps for the second time.
    Resumed(MessageId),
    Sent(MessageId),
}
wire_enum!(Stage { 0 => Waits, 1 => Due, 2 => Stopped, 3 => InDoubt, 4 => Expired, 5 => Revoked, 6 => Resumed(id), 7 => Sent(id) });

impl Stage {
    pub fn is_open(self) -> bool {
        self <= Self::Due
    }

    pub fn task(self) -> Option<MessageId> {
        if let Self::Sent(id) | Self::Resumed(id) = self { Some(id) } else { None }
    }
}
