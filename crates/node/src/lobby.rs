//! Memory in which a message that the store has no room for can pass to an application that is waiting to read.
//!
//! A source keeps its own messages until they are delivered. Without this, two small nodes that each owed the other a
//! large one would wait for ever. No custody is taken of what is here, so a crash costs only the sending.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};
use embermesh_store::RecordId;

use crate::piece::messages_of;

/// Three of the largest tasks.
const MOST_BYTES: u64 = 256 << 10;

#[derive(Debug, Default)]
pub struct Lobby {
    /// The messages that have been let in, each with the pieces that are to be held here, and their bytes.
    guests: BTreeMap<MessageId, (Ranges, u64)>,
    /// By the empty record that stands for each in the store, and so gives it a number.
    pub records: BTreeMap<RecordId, Vec<u8>>,
}

impl Lobby {
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.guests.values().map(|(_, bytes)| bytes).sum::<u64>() + bytes <= MOST_BYTES
    }

    pub fn let_in(&mut self, id: MessageId, pieces: Ranges, bytes: u64) {
        self.guests.insert(id, (pieces, bytes));
    }

    /// The store has found room for this piece after all.
    pub fn leave_out(&mut self, flow: FlowId, seq: Seq) {
        self.guests.range_mut(messages_of(flow)).for_each(|(_, (pieces, _))| pieces.remove(seq..seq + 1));
    }

    pub fn see_out(&mut self, id: MessageId) {
        self.guests.remove(&id);
    }

    pub fn guests_of(&self, flow: FlowId) -> impl Iterator<Item = (MessageId, Ranges)> {
        self.guests.range(messages_of(flow)).map(|(&id, (pieces, _))| (id, pieces.clone()))
    }

    pub fn pieces_of(&self, flow: FlowId) -> Ranges {
        self.guests_of(flow).fold(Ranges::default(), |all, (_, pieces)| all.union(&pieces))
    }
}
