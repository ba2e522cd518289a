//! Memory in which a message that the store has no room for can pass to an application that is waiting to read.
//!
//! A source keeps its own messages until they are delivered. Without this, two small nodes that each owed the other a
//! large one would wait for ever. No custody is taken of what is here, so a crash costs only the sending.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};
use embermesh_store::RecordId;

use crate::piece::messages_of;

/// Three of the largest tasks.
const MOST_BYTES: u64 = 256 << 10;

#[derive(Debug, Default)]
pub struct Lobby {
    /// The messages that have been let in, each with the end of its pieces and the room that it was given.
    guests: BTreeMap<MessageId, (Seq, u64)>,
    /// By the empty record that stands for each in the store, and so gives it a number.
    pub records: BTreeMap<RecordId, Vec<u8>>,
}

impl Lobby {
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.guests.values().map(|(_, bytes)| bytes).sum::<u64>() + bytes <= MOST_BYTES
    }

    pub fn let_in(&mut self, flow: FlowId, message: Range<Seq>, bytes: u64) {
        self.guests.insert(MessageId { flow, seq: message.start }, (message.end, bytes));
    }

    pub fn see_out(&mut self, id: MessageId) {
        self.guests.remove(&id);
    }

    pub fn messages_of(&self, flow: FlowId) -> impl Iterator<Item = Range<Seq>> {
        self.guests.range(messages_of(flow)).map(|(id, &(end, _))| id.seq..end)
    }

    pub fn pieces_of(&self, flow: FlowId) -> Ranges {
        self.messages_of(flow).fold(Ranges::default(), |all, message| all.union(&message.into()))
    }
}
