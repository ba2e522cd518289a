//! The bookings on which tasks have had their turn here, as ranges of their numbers.
//!
//! Nothing is forgotten in a way that lets a task repeat. What no longer fits is rounded towards doubt.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};
use embermesh_wire::control::QUESTION_LIFETIME;

use crate::flow::{Held, every_epoch_of};

const MOST_RANGES: usize = 16;
const STORE_BYTES_A_START: u64 = 8192;
const LEAST_STARTS: u64 = 16;
/// Of older starts whose tasks may be alive, only the names are kept.
const MOST_NAMES: usize = 128;
/// Tasks on one errand end apart by as long as their request waited for its broker.
const ENDS_WITHIN_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default)]
struct Thinned {
    latest: Ranges,
    /// Any number below this may be one too.
    below: Seq,
}
wire_struct!(Thinned { latest, below });

impl Thinned {
    fn add(&mut self, more: Range<Seq>, most_ranges: usize) {
        self.latest.insert(more);
        let excess = self.latest.iter().len().saturating_sub(most_ranges);
        let dropped = self.latest.split_lowest(excess);
        self.below = self.below.max(dropped.last().map_or(0, |last| last + 1));
    }

    fn may_contain(&self, seq: Seq, heeds_the_mark: bool) -> bool {
        (heeds_the_mark && seq < self.below) || self.latest.contains(seq)
    }
}

/// What is spent of the numbers that one start of an issuer gave out. That of epoch zero has the names of its
/// forgotten starts in place of numbers.
#[derive(Clone, Debug)]
pub struct SpentNote {
    flow: FlowId,
    /// First bookings take their turns in order, so those that are still to come lie above all these.
    all: Thinned,
    /// Those whose turn went to a task with another id.
    by_others: Thinned,
    /// The ids of the tasks that have had a turn on another id's errand.
    twins: Thinned,
    noted: Stamp,
    /// The most that was then left of their tasks' lifetimes.
    left_ms: u64,
}
wire_struct!(SpentNote { flow, all, by_others, twins, noted, left_ms });

impl Note for SpentNote {
    const TAG: u8 = 147;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

impl SpentNote {
    fn left_now_ms(&self, clock: &Clock) -> u64 {
        self.left_ms.saturating_sub(clock.age(self.noted).least)
    }

    fn is_over_by(&self, ms: u64, clock: &Clock) -> bool {
        clock.age(self.noted).least > self.left_ms.saturating_add(ms)
    }
}

#[derive(Default)]
pub struct Spent(BTreeMap<FlowId, (SpentNote, NoteSlot)>);

impl Spent {
    /// Damage can bring an older version back.
    pub fn recover(&mut self, note: SpentNote, slot: NoteSlot, vault: &mut Vault) {
        let flow = note.flow;
        let mut versions = Vec::from_iter(self.0.remove(&flow).into_iter().chain([(note, slot)]));
        versions.sort_by_key(|(note, _)| (note.noted.at, note.all.latest.last()));
        self.0.extend(versions.pop().map(|latest| (flow, latest)));
        versions.into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Whether a task other than `task` may have had its turn on the booking `first`.
    pub fn is_repeat(&self, task: MessageId, first: MessageId, is_retry: bool, clock: &Clock) -> bool {
        if self.is_twin(task) {
            // Its entry was taken back, and it asks again.
            return false;
        }
        // The start that made a booking is the first to send on it. Once a later start's task has run, its own are refused.
        let is_later = is_retry || task.flow != first.flow;
        match self.of(first.flow) {
            Some(note) if task == first => note.by_others.may_contain(first.seq, is_later),
            Some(note) => note.all.may_contain(first.seq, is_later),
            None => {
                let forgotten = self.of(forgotten_with(first.flow)).filter(|it| !it.is_over_by(ENDS_WITHIN_MS, clock));
                is_later && forgotten.is_some_and(|it| it.all.may_contain(first.flow.epoch.bits(), true))
            }
        }
    }

    pub fn has_any_of(&self, flow: FlowId) -> bool {
        self.0.range(every_epoch_of(flow)).next().is_some()
    }

    fn is_twin(&self, task: MessageId) -> bool {
        self.of(task.flow).is_some_and(|note| note.twins.latest.contains(task.seq))
    }

    /// The numbers of a flow whose turns have surely gone to tasks with other ids.
    pub fn by_others(&self, flow: FlowId) -> Ranges {
        self.of(flow).map(|note| note.by_others.latest.clone()).unwrap_or_default()
    }

    /// The `task` of `flow` has had its turn on the booking `first`.
    pub fn note_turn(
        &mut self,
        (flow, task): (FlowId, &Held),
        first: MessageId,
        permit: &Permit,
        clock: &Clock,
        vault: &mut Vault,
    ) {
        let left_ms = u64::from(task.lifetime_ms).saturating_sub(clock.age(task.stamp).least);
        let (note, pieces) = (self.prolong(first.flow, left_ms, clock), numbers_of(first, task));
        note.all.add(pieces.clone(), MOST_RANGES);
        if first != (MessageId { flow, seq: task.seq }) {
            note.by_others.add(pieces, MOST_RANGES);
            self.prolong(flow, left_ms, clock).twins.add(task.onward(), MOST_RANGES);
        }
        self.save([flow, first.flow], permit, vault);
        self.forget_oldest_starts(flow, permit, clock, vault);
    }

    /// Takes back any turn of a `task` that is dropped unread.
    pub fn free(&mut self, (flow, task): (FlowId, &Held), first: MessageId, permit: &Permit, vault: &mut Vault) {
        let id = MessageId { flow, seq: task.seq };
        if !self.is_twin(id) && (id != first || self.by_others(flow).contains(id.seq)) {
            return;
        }
        self.0.entry(flow).and_modify(|(note, _)| note.twins.latest.remove(task.onward()));
        if let Some((note, _)) = self.0.get_mut(&first.flow) {
            [&mut note.all, &mut note.by_others].into_iter().for_each(|it| it.latest.remove(numbers_of(first, task)));
        }
        self.save([flow, first.flow], permit, vault);
    }

    /// A note outlasts its tasks by as long as a question about them can travel.
    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let old = self.0.extract_if(.., |_, (note, _)| note.is_over_by(QUESTION_LIFETIME.as_millis() as u64, clock));
        old.for_each(|(_, (_, slot))| vault.erase(slot));
    }

    fn forget_oldest_starts(&mut self, flow: FlowId, permit: &Permit, clock: &Clock, vault: &mut Vault) {
        let forgotten = forgotten_with(flow);
        let starts = self.0.range(every_epoch_of(flow)).filter(|(start, _)| **start != forgotten);
        let mut starts = Vec::from_iter(starts.map(|(&start, (note, _))| (note.noted.at, start)));
        let most = (vault.store().capacity_bytes() / STORE_BYTES_A_START).max(LEAST_STARTS);
        starts.sort_unstable();
        for (_, start) in starts.iter().rev().skip(most as usize) {
            let Some((note, slot)) = self.0.remove(start) else { continue };
            vault.erase(slot);
            if !note.is_over_by(ENDS_WITHIN_MS, clock) {
                let is_stale = self.of(forgotten).is_some_and(|it| it.is_over_by(ENDS_WITHIN_MS, clock));
                let (names, name) =
                    (&mut self.prolong(forgotten, note.left_now_ms(clock), clock).all, start.epoch.bits());
                is_stale.then(|| std::mem::take(names));
                names.add(name..name + 1, MOST_NAMES);
                self.save([forgotten], permit, vault);
            }
        }
    }

    fn of(&self, flow: FlowId) -> Option<&SpentNote> {
        self.0.get(&flow).map(|(note, _)| note)
    }

    fn prolong(&mut self, flow: FlowId, left_ms: u64, clock: &Clock) -> &mut SpentNote {
        let (all, by_others, twins) = Default::default();
        let none = SpentNote { flow, all, by_others, twins, noted: clock.stamp(Age::default()), left_ms: 0 };
        let (note, _) = self.0.entry(flow).or_insert((none, NoteSlot::default()));
        (note.left_ms, note.noted) = (note.left_now_ms(clock).max(left_ms), clock.stamp(Age::default()));
        note
    }

    fn save(&mut self, flows: impl Into<BTreeSet<FlowId>>, permit: &Permit, vault: &mut Vault) {
        for flow in flows.into() {
            self.0.get_mut(&flow).into_iter().for_each(|(note, slot)| vault.rewrite_note(permit, slot, &*note));
        }
    }
}

fn forgotten_with(flow: FlowId) -> FlowId {
    *every_epoch_of(flow).start()
}

/// A booking fits only one body, so all tasks on it have as many pieces.
fn numbers_of(first: MessageId, task: &Held) -> Range<Seq> {
    first.seq..first.seq.saturating_add(task.to_end.into())
}
