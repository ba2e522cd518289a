//! The *errand* that a task names. A device runs only one of the tasks that an issuer sends on one errand.

use alloc::vec::Vec;

use embermesh_bundle::{Epoch, FlowId, MAX_SEQ, MessageId, Seq, Wire, wire_enum};

use crate::AfterFile;
use crate::piece::{Extension, Head};

/// Its value is the digest of a key.
const KEY_KIND: u16 = 22;
/// Its value is a task's first booking, or nothing if that is the task's own id.
const BOOKING_KIND: u16 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// An application may use its key again once the task is over, but that of an order names it for good.
    Key { digest: [u8; 10], is_order: bool },
    /// The first id that was booked for the task. If its start `is_lost` to the issuer, it may have been sent at any time.
    Booking { epoch: Epoch, seq: Seq, is_lost: bool },
}
wire_enum!(Errand { 0 => Key { digest, is_order }, 1 => Booking { epoch, seq, is_lost } });

impl Errand {
    pub fn of(task: MessageId, head: &Head) -> Option<Self> {
        let named = head.extensions.iter().find_map(|Extension { kind, value }| match (*kind, &value[..]) {
            (KEY_KIND, digest) => {
                Some(Self::Key { digest: digest.try_into().ok()?, is_order: AfterFile::of(head).is_some() })
            }
            (BOOKING_KIND, []) => Some(Self::Booking { epoch: task.flow.epoch, seq: task.seq, is_lost: false }),
            (BOOKING_KIND, first) => {
                Wire::from_bytes(first).ok().map(|((epoch, seq), is_lost)| Self::Booking { epoch, seq, is_lost })
            }
            _ => None,
        });
        named.filter(|errand| errand.first_booking(task.flow).is_none_or(|first| first.seq < MAX_SEQ))
    }

    /// The first booking of a task in the flow `tasks`, if this is one.
    pub fn first_booking(self, tasks: FlowId) -> Option<MessageId> {
        let Self::Booking { epoch, seq, .. } = self else { return None };
        Some(MessageId { flow: FlowId { epoch, ..tasks }, seq })
    }
}

impl Extension {
    pub fn naming_key(digest: [u8; 10]) -> Self {
        Self { kind: KEY_KIND, value: digest.into() }
    }

    pub fn naming_booking(task: MessageId, first: MessageId, is_lost: bool) -> Self {
        let value = if task == first { Vec::new() } else { ((first.flow.epoch, first.seq), is_lost).to_bytes() };
        Self { kind: BOOKING_KIND, value }
    }
}
