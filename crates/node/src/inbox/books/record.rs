//! The application's record is the ledger's second copy. Where it reaches, a lost disk leaves nothing in doubt.
//!
//! It is asked for after every start. A position shows nothing of the page that followed it, so without preludes only the
//! record can tell a restart from a return to a copy that was made before that page.

use embermesh_api::{Position, Record};
use embermesh_bundle::wire_struct;
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};

use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId, Ranges, Seq};

use crate::flow::every_epoch_of;
use crate::log::MARKS_BYTES;

/// A read with no position from this start may be the repeat of one whose reply was lost. By this many, it is not.
const READS_TO_ANSWER: u8 = 3;
/// A prelude can be lost on its way. An owner that comes back with the same position this often may store no empty page's,
/// and is served. It still gets one prelude for each later page, so that it is safe again as soon as it stores one.
const PRELUDES_TO_IGNORE: u8 = 3;

/// The inbox's owner keeps a record, and presents it when it is asked.
#[derive(Clone, Debug)]
pub struct KeepsRecordNote;
wire_struct!(KeepsRecordNote {});

impl Note for KeepsRecordNote {
    const TAG: u8 = 125;
}

/// Whether the owner presented a record when it was last asked. One that keeps none is not waited for.
#[derive(Default)]
pub struct Keeper {
    slot: NoteSlot,
    /// Something cannot expire until the record has come.
    pub is_awaited: bool,
    /// Some of that would pass for alive, as a cancelled task does, so no page may have entries meanwhile.
    pub holds_back_entries: bool,
}

impl Keeper {
    pub fn recover(&mut self, slot: NoteSlot, vault: &mut Vault) {
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    pub fn is_known(&self) -> bool {
        self.slot.is_written()
    }

    /// Returns the step's permit, if that is news and there was room to note it.
    pub fn handle_record(&mut self, vault: &mut Vault) -> Option<Permit> {
        (self.is_awaited, self.holds_back_entries) = (false, false);
        let permit = vault.permit_to_settle(MARKS_BYTES).ok().filter(|_| !self.is_known())?;
        self.slot = vault.write_note(&permit, &KeepsRecordNote);
        Some(permit)
    }

    /// The owner has read on without presenting one.
    pub fn handle_no_record(&mut self, vault: &mut Vault) {
        vault.erase(std::mem::take(self).slot);
    }
}

/// A record as it was presented to this start. Until one is, it knows nothing.
#[derive(Default)]
pub struct Recall {
    presented: Option<(Record, Stamp)>,
    reader: String,
    /// As [`embermesh_api::Continuity`] says it of the last read.
    pub reader_follows_on: bool,
    last_position: Option<Position>,
    reads: u8,
    /// The latest revision among the positions of this disk that the owner has presented.
    pub revision: Option<u64>,
    /// How many preludes have been given since `last_position` was first presented.
    preludes: u8,
}

impl Recall {
    pub fn present(&mut self, record: Record, clock: &Clock) {
        self.presented = Some((record, clock.stamp(Age::default())));
    }

    /// One owner's record says nothing of what the next has had.
    pub fn handle_read(&mut self, reader: &str, from: Option<Position>, follows_on: bool, has_had_a_page: bool) {
        if self.reader != reader {
            *self = Self { reader: reader.to_owned(), ..Self::default() };
        }
        // Only another position can acknowledge more. That matters for a lost disk's, whose index means nothing here.
        // What it has in hand acknowledges nothing.
        let acknowledged = |position: Position| Position { page_end: 0, ..position };
        let is_repeat = from.is_some() && from.map(acknowledged) == self.last_position.map(acknowledged);
        self.reader_follows_on = follows_on || (is_repeat && self.reader_follows_on);
        if from != self.last_position {
            let has_read_on = from.zip(self.last_position).is_some_and(|(new, old)| new.place.index > old.place.index);
            self.preludes = if self.ignores_preludes() && has_read_on { PRELUDES_TO_IGNORE - 1 } else { 0 };
        }
        self.last_position = from;
        self.reads = if has_had_a_page && self.reads > 0 { READS_TO_ANSWER } else { self.reads.saturating_add(1) };
    }

    /// Whether the owner has yet to present its record, or to read on without one.
    pub fn may_come(&self) -> bool {
        self.presented.is_none() && self.reads < READS_TO_ANSWER
    }

    pub fn has_a_position(&self) -> bool {
        self.last_position.is_some()
    }

    pub fn takes_alerts_ahead(&self) -> bool {
        self.last_position.is_none_or(|position| position.may_name_alerts)
    }

    pub fn handle_prelude(&mut self) {
        self.preludes += 1;
    }

    pub fn ignores_preludes(&self) -> bool {
        self.preludes >= PRELUDES_TO_IGNORE
    }

    pub fn is_presented(&self) -> bool {
        self.presented.is_some()
    }

    /// Whether the record would show it, had the application been handed what was accepted `earlier_s` before `stamp`.
    pub fn covers(&self, stamp: Stamp, earlier_s: u32, clock: &Clock) -> bool {
        let Some((record, presented)) = &self.presented else { return false };
        let Some(span) = record.covers else { return true };
        let (since, message) = clock.ages_together(*presented, stamp);
        let span_ms = u64::try_from(span.as_millis()).unwrap_or(u64::MAX);
        since.plus(span_ms).is_surely_older_than(message.plus(u64::from(earlier_s) * 1000))
    }

    /// It has at least the first piece of each message that the application was handed.
    pub fn had(&self, id: FlowId) -> Ranges {
        self.presented.as_ref().and_then(|(record, _)| record.had.get(&id)).cloned().unwrap_or_default()
    }

    /// The same, with those that it was told are skipped.
    pub fn seen(&self, id: FlowId) -> Ranges {
        let skipped = self.presented.as_ref().and_then(|(record, _)| record.skipped.get(&id));
        self.had(id).union(&skipped.cloned().unwrap_or_default())
    }

    pub fn unsure(&self, id: FlowId) -> Ranges {
        self.presented.as_ref().and_then(|(record, _)| record.unsure.get(&id)).cloned().unwrap_or_default()
    }

    /// Whether the application may have acted on a message whose flow differs from `id` only in its epoch, beyond the
    /// `ends` that are given for some epochs.
    pub fn has_more_of_another_start(&self, id: FlowId, ends: &[(Epoch, Seq)]) -> bool {
        let lists = self.presented.iter().flat_map(|(record, _)| [&record.had, &record.unsure, &record.skipped]);
        let is_within =
            |start, pieces: &Ranges| ends.iter().any(|&(one, end)| one == start && pieces.last() < Some(end));
        let mut flows = lists.flat_map(|list| list.range(every_epoch_of(id)));
        flows.any(|(&other, pieces)| other != id && !is_within(other.epoch, pieces))
    }

    pub fn last_start(&self, issuer: NodeId) -> Option<Epoch> {
        let last: &MessageId = self.presented.as_ref()?.0.last_tasks.get(&issuer)?;
        Some(last.flow.epoch)
    }
}
