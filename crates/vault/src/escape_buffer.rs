//! The escape buffer: memory through which a piece can pass when the store has no room, to an application that is
//! waiting or to the next hop.
//!
//! A source keeps its own messages until they are delivered. Without this, two small nodes that each owed the other a
//! large one would wait for ever. No custody is taken of what is here, so a crash costs only the sending.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq, wire_struct};
use embermesh_store::RecordId;
use embermesh_wire::piece::messages_of;

use crate::Note;

/// Three of the largest tasks.
const MOST_BYTES: u64 = 256 << 10;
const TASK_BYTES: u64 = MOST_BYTES / 3;

/// Stands in the store for a piece in the escape buffer. A start erases it.
#[derive(Clone, Debug)]
pub struct Placeholder;
wire_struct!(Placeholder {});

impl Note for Placeholder {
    const TAG: u8 = 16;
}

#[derive(Debug, Default)]
pub struct EscapeBuffer {
    /// The messages that have been let in, each with the pieces that are to be held here, and their bytes.
    messages: BTreeMap<MessageId, (Ranges, u64)>,
    /// By the empty record that stands for each in the store, and so gives it a number.
    pub records: BTreeMap<RecordId, Vec<u8>>,
    /// The messages that are one piece each, and leave with its record.
    lone_pieces: BTreeMap<RecordId, MessageId>,
}

impl EscapeBuffer {
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.messages.values().map(|(_, bytes)| bytes).sum::<u64>().saturating_add(bytes) <= MOST_BYTES
    }

    pub fn let_in(&mut self, id: MessageId, pieces: Ranges, bytes: u64) {
        self.messages.insert(id, (pieces, bytes));
    }

    /// Lone pieces leave room for a whole task, which needs it all at once.
    pub fn has_room_for_front(&self, bytes: u64) -> bool {
        self.has_room_for(bytes.saturating_add(TASK_BYTES))
    }

    /// Those behind the front of a flow may have to wait, so they also leave room for the task that they wait for.
    pub fn has_room_for_followers(&self, bytes: u64) -> bool {
        self.has_room_for(bytes.saturating_add(2 * TASK_BYTES))
    }

    pub fn let_in_lone(&mut self, id: MessageId, record: RecordId, contents: Vec<u8>) {
        self.let_in(id, (id.seq..id.seq + 1).into(), contents.len() as u64);
        self.lone_pieces.insert(record, id);
        self.records.insert(record, contents);
    }

    pub fn remove(&mut self, record: RecordId) {
        self.records.remove(&record);
        if let Some(id) = self.lone_pieces.remove(&record) {
            self.forget(id);
        }
    }

    /// The store has found room for this piece after all.
    pub fn leave_out(&mut self, flow: FlowId, seq: Seq) {
        self.messages.range_mut(messages_of(flow)).for_each(|(_, (pieces, _))| pieces.remove(seq..seq + 1));
    }

    pub fn forget(&mut self, id: MessageId) {
        self.messages.remove(&id);
    }

    /// Each comes once for each of its messages.
    pub fn flows(&self) -> impl Iterator<Item = FlowId> {
        self.messages.keys().map(|id| id.flow)
    }

    pub fn messages_of(&self, flow: FlowId) -> impl Iterator<Item = (MessageId, Ranges)> {
        self.messages.range(messages_of(flow)).map(|(&id, (pieces, _))| (id, pieces.clone()))
    }

    pub fn pieces_of(&self, flow: FlowId) -> Ranges {
        self.messages_of(flow).fold(Ranges::default(), |all, (_, pieces)| all.union(&pieces))
    }
}
