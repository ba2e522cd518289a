//! The entries of the inbox log, and the notes that they are stored in.

use embermesh_api::position::Kind;
use embermesh_bundle::wire_struct;
use embermesh_vault::{Encoded, Note};

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Ranges, Seq};

use crate::log::{Batch, Marks};

pub fn by_flow(entries: impl Iterator<Item = (FlowId, Range<Seq>)>) -> BTreeMap<FlowId, Ranges> {
    let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
    entries.for_each(|(id, pieces)| by_flow.entry(id).or_default().insert(pieces));
    by_flow
}

pub fn is_urgent(class: Class) -> bool {
    matches!(class, Class::Alert | Class::Task)
}

/// Consecutive inbox entries for consecutive messages of one size.
#[derive(Clone, Copy, Debug)]
pub struct EntryRange {
    pub flow: FlowId,
    first: Seq,
    messages: u32,
    pieces_each: u32,
}
wire_struct!(EntryRange { flow, first, messages, pieces_each });

impl EntryRange {
    /// The fewest runs that have these messages in this order.
    pub fn covering(id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Vec<Self> {
        let mut runs: Vec<Self> = Vec::new();
        for message in messages {
            let pieces_each = (message.end - message.start) as u32;
            match runs.last_mut() {
                Some(run)
                    if run.pieces_each == pieces_each && run.pieces(0..run.messages.into()).end == message.start =>
                {
                    run.messages += 1;
                }
                _ => runs.push(Self { flow: id, first: message.start, messages: 1, pieces_each }),
            }
        }
        runs
    }

    /// Which of its messages has piece `seq`.
    pub fn item_of(&self, seq: Seq) -> u64 {
        (seq - self.first) / u64::from(self.pieces_each)
    }

    /// The pieces of some of its messages, counted from the start of the run.
    pub fn pieces(&self, messages: Range<u64>) -> Range<Seq> {
        let seq_of = |message| self.first + message * u64::from(self.pieces_each);
        seq_of(messages.start)..seq_of(messages.end)
    }

    pub fn slice(&self, messages: Range<u64>) -> Self {
        Self { first: self.pieces(messages.clone()).start, messages: (messages.end - messages.start) as u32, ..*self }
    }
}

/// Some entries of the inbox, from `index` on.
#[derive(Clone, Debug)]
pub struct InboxRunNote {
    pub index: u64,
    pub run: EntryRange,
}
wire_struct!(InboxRunNote { index, run });

impl Note for InboxRunNote {
    const TAG: u8 = 10;
    const IS_VITAL: bool = true;
}

/// How far the inbox has been read.
#[derive(Clone, Debug)]
pub struct InboxMarksNote(pub Marks);
wire_struct!(InboxMarksNote { 0 });

impl Note for InboxMarksNote {
    const TAG: u8 = 9;
    const IS_VITAL: bool = true;
}

impl Batch for EntryRange {
    const KIND: Kind = Kind::Inbox;

    fn len(&self) -> u64 {
        self.messages.into()
    }

    fn is_urgent(&self) -> bool {
        is_urgent(self.flow.class)
    }

    fn to_note(&self, index: u64) -> Encoded {
        Encoded::from(&InboxRunNote { index, run: *self })
    }

    fn marks_note(marks: Marks) -> Encoded {
        Encoded::from(&InboxMarksNote(marks))
    }
}
