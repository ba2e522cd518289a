//! Records are written in *shorthand*: as their difference from what the same lane has carried in this meeting.
//!
//! The sender gives each flow a numbered *slot*, in which both ends keep its name, its last run and its last custody signal.
//! A lane delivers in order, so the two agree for as long as their meeting lasts. Nothing else ever sees shorthand.

mod runs;
#[cfg(test)]
mod tests;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::Range;

use embermesh_bundle::{Class, FlowId, Malformed, NodeId, Reader, Role, Seq, Wire};

use crate::record::{ANSWER_TAG, PATIENT_RUN_TAG, RUN_TAG};
use crate::{Answer, Purpose, Record, Terms};
use runs::LastRun;

/// A destination follows. The record is the lane's last custody signal for a task, but for that device.
const SIGNAL_AGAIN: u8 = 30;
/// A slot follows. Then come a step and a count, unless the signal is for the one piece after those of the last.
const SIGNAL: u8 = 31;
/// Added to a record's tag: a slot stands in place of the flow.
const IN_SLOT: u8 = 32;
/// Added to a record's tag: a slot comes before the flow, which is to be kept there.
const NEW_SLOT: u8 = 48;
/// Added to six flags: a slot follows, and then a run as [`LastRun`] shortens it.
const RUN: u8 = 64;
const END_OF_TAGS: u8 = 128;
/// What is added in place of the tag of a patient run, which is too large.
const PATIENT_RUN_KIND: u8 = 15;

/// How many slots a node keeps for one lane of one neighbour. Each takes under 200 bytes.
fn slots_of(role: Role) -> usize {
    if role == Role::Sensor { 256 } else { 4096 }
}

#[derive(Debug)]
struct Slot {
    flow: FlowId,
    run: Option<Box<LastRun>>,
    /// Its purpose and round, and the end of its pieces.
    signal: Option<(Purpose, u32, Seq)>,
}

impl Slot {
    fn new(flow: FlowId) -> Self {
        Self { flow, run: None, signal: None }
    }

    /// Both ends call this with each record that names the slot, in full.
    fn remember(&mut self, record: &[u8]) {
        if matches!(record.first(), Some(&RUN_TAG | &PATIENT_RUN_TAG)) {
            self.run = LastRun::of(record, self.run.as_deref()).map(Box::new);
        } else if let Some((terms, taken)) = signal_in(record) {
            self.signal = Some((terms.purpose, terms.round, taken.end));
        }
    }

    fn shorten_signal(&self, record: &[u8], out: &mut Vec<u8>) -> Option<u8> {
        let ((purpose, round, next), (terms, taken)) = (self.signal?, signal_in(record)?);
        let is_alike = (purpose, round) == (terms.purpose, terms.round);
        let span = (taken.start.wrapping_sub(next).cast_signed(), taken.end - taken.start);
        if is_alike && span != (0, 1) {
            span.encode(out);
        }
        is_alike.then_some(SIGNAL)
    }

    fn restore_signal(&self, span: &[u8]) -> Result<Vec<u8>, Malformed> {
        let (purpose, round, next) = self.signal.ok_or(Malformed("a short signal follows no other"))?;
        let (step, count): (i64, u64) = if span.is_empty() { (0, 1) } else { Wire::from_bytes(span)? };
        let start = next.wrapping_add_signed(step);
        let taken = (start..start.checked_add(count).ok_or(Malformed("range too large"))?).into();
        Ok(Record::Answer(Answer { taken, ..Answer::new(Terms { flow: self.flow, purpose, round }) }).to_bytes())
    }
}

/// The terms and pieces of an answer that takes one range, and says nothing else.
fn signal_in(record: &[u8]) -> Option<(Terms, Range<Seq>)> {
    let answer = Answer::from_bytes(record.strip_prefix(&[ANSWER_TAG])?).ok()?;
    let taken = answer.taken.iter().next()?;
    (answer == Answer { taken: taken.clone().into(), ..Answer::new(answer.terms) }).then_some((answer.terms, taken))
}

/// Each member of a group has a flow of its own, but the custody signals for their tasks are often alike.
#[derive(Debug)]
struct TaskSignal(Terms, Range<Seq>);

impl TaskSignal {
    fn of(flow: FlowId, record: &[u8]) -> Option<Self> {
        (flow.class == Class::Task).then(|| signal_in(record))?.map(|(terms, taken)| Self(terms, taken))
    }

    fn for_device(&self, destination: NodeId) -> Vec<u8> {
        let terms = Terms { flow: FlowId { destination, ..self.0.flow }, ..self.0 };
        Record::Answer(Answer { taken: self.1.clone().into(), ..Answer::new(terms) }).to_bytes()
    }
}

/// What a neighbour has in its slots for one lane.
#[derive(Debug, Default)]
pub struct ShorthandSent {
    /// Each with the count of `records` at its last use.
    slots: Vec<(Slot, u32)>,
    places: BTreeMap<FlowId, u16>,
    records: u32,
    /// The slot that a new flow last tried to take over.
    hand: u16,
    last_task_signal: Option<TaskSignal>,
}

impl ShorthandSent {
    /// Rewrites the record that `out` has from `start`, if it is about one flow. It must then be sent on this lane.
    pub fn shorten(&mut self, receiver: Role, out: &mut Vec<u8>, start: usize) {
        let record = &out[start..];
        let Some((flow, after_flow)) = Record::split_at_flow(record) else { return };
        if let Some(signal) = TaskSignal::of(flow, record)
            && self.last_task_signal.replace(signal).is_some_and(|last| last.for_device(flow.destination) == record)
        {
            out.truncate(start);
            return (SIGNAL_AGAIN, flow.destination).encode(out);
        }
        self.records = self.records.wrapping_add(1);
        let known = self.places.get(&flow).copied();
        let Some(place) = known.or_else(|| self.make_slot(flow, slots_of(receiver))) else { return };
        let (slot, last_use) = &mut self.slots[usize::from(place)];
        let kind = if record[0] == PATIENT_RUN_TAG { PATIENT_RUN_KIND } else { record[0] };
        let mut short = (0u8, place).to_bytes();
        let (tag, unchanged_bytes) = if known.is_none() {
            (NEW_SLOT + kind, record.len() - 1)
        } else if let Some((flags, rest)) = slot.run.as_ref().and_then(|last| last.shorten(record, &mut short)) {
            (RUN + flags, rest.len())
        } else {
            slot.shorten_signal(record, &mut short).map_or((IN_SLOT + kind, after_flow.len()), |tag| (tag, 0))
        };
        (short[0], *last_use) = (tag, self.records);
        slot.remember(record);
        out.splice(start..out.len() - unchanged_bytes, short);
    }

    /// Only a flow that has long been silent loses its slot. Flows come round in turn, so if there were too many, each
    /// would otherwise displace the next.
    fn make_slot(&mut self, flow: FlowId, most: usize) -> Option<u16> {
        self.hand = (self.hand + 1) % self.slots.len().max(1) as u16;
        let is_silent = |(_, last_use): &&mut (Slot, u32)| self.records.wrapping_sub(*last_use) as usize > 4 * most;
        let place = if let Some((slot, _)) = self.slots.get_mut(usize::from(self.hand)).filter(is_silent) {
            self.places.remove(&core::mem::replace(slot, Slot::new(flow)).flow);
            self.hand
        } else if self.slots.len() < most {
            self.slots.push((Slot::new(flow), self.records));
            self.slots.len() as u16 - 1
        } else {
            return None;
        };
        self.places.insert(flow, place);
        Some(place)
    }
}

/// The slots that a node keeps for one lane of one neighbour.
#[derive(Debug, Default)]
pub struct ShorthandHeard {
    slots: Vec<Slot>,
    last_task_signal: Option<TaskSignal>,
}

impl ShorthandHeard {
    /// The record in full, or `None` if it is not in shorthand.
    pub fn restore(&mut self, me: Role, short: &[u8]) -> Result<Option<Vec<u8>>, Malformed> {
        if let [SIGNAL_AGAIN, destination @ ..] = short {
            let last = self.last_task_signal.as_ref().ok_or(Malformed("a short signal follows no other"))?;
            return Ok(Some(last.for_device(Wire::from_bytes(destination)?)));
        }
        let [tag @ SIGNAL..END_OF_TAGS, ref rest @ ..] = *short else {
            let signal = Record::split_at_flow(short).and_then(|(flow, _)| TaskSignal::of(flow, short));
            self.last_task_signal = signal.or(self.last_task_signal.take());
            return Ok(None);
        };
        let mut input = Reader::new(rest);
        let place: usize = input.get()?;
        if (NEW_SLOT..RUN).contains(&tag) {
            let new = Slot::new(input.get()?);
            if let Some(slot) = self.slots.get_mut(place) {
                *slot = new;
            } else if place == self.slots.len() && place < slots_of(me) {
                self.slots.push(new);
            }
        }
        let slot = self.slots.get_mut(place).ok_or(Malformed("a record names a slot that has no flow"))?;
        let record = match tag {
            SIGNAL => slot.restore_signal(input.rest())?,
            RUN.. => slot.run.as_ref().ok_or(Malformed("a short run follows no other"))?.restore(tag - RUN, input)?,
            _ => {
                let kind = tag % (NEW_SLOT - IN_SLOT);
                [&(if kind == PATIENT_RUN_KIND { PATIENT_RUN_TAG } else { kind }, slot.flow).to_bytes(), input.rest()]
                    .concat()
            }
        };
        Record::split_at_flow(&record).ok_or(Malformed("a record of this kind has no shorthand"))?;
        slot.remember(&record);
        self.last_task_signal = TaskSignal::of(slot.flow, &record).or(self.last_task_signal.take());
        Ok(Some(record))
    }
}
