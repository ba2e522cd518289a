//! What one neighbour has marked on one lane, and what this node has requested of it.
//!
//! Marks are unsigned, so all that they can bring about is a request. One that is overdue stops counting, and so does any to
//! a neighbour that keeps serving nothing. Others are then asked for the same pieces.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use embermesh_bundle::{Instant, Malformed, Ranges, Role};
use embermesh_wire::MOST_RANGES;
use embermesh_wire::logs::{Log, LogMark, LogName, Rank};

use super::giving::slots_of;

/// The second keeps the link busy while the first is being answered.
const MOST_OPEN: usize = 2;
/// Marks go out of date, so an honest holder sometimes has nothing to serve.
const MOST_EMPTY_ANSWERS: u8 = 3;

/// Within a rank the log that lacks most goes first. It has waited longest, and has the least overhead.
type Place = (Rank, Reverse<u64>, u16);

pub struct Marked {
    pub log: Log,
    pub rank: Rank,
    pub bytes_each: u64,
    pieces: Ranges,
    /// The part of `pieces` that has been requested since it was marked.
    requested: Ranges,
    place: Option<Place>,
}

impl Marked {
    pub fn on_offer(&self) -> Ranges {
        self.pieces.without(&self.requested)
    }
}

pub struct OpenRequest {
    pub lots: Vec<(Log, Ranges, Rank)>,
    /// There is none once it has passed.
    pub due_at: Option<Instant>,
}

#[derive(Default)]
pub struct Taking {
    slots: Vec<Marked>,
    places: BTreeMap<Log, u16>,
    names_heard: usize,
    queue: BTreeSet<Place>,
    /// The slots whose logs could not be taken, to be tried again at the next chores.
    put_off: BTreeSet<u16>,
    pub open: VecDeque<OpenRequest>,
    empty_answers: u8,
}

impl Taking {
    /// Returns its slot.
    pub fn hear(&mut self, me: Role, LogMark { name, rank, pieces }: LogMark) -> Result<u16, Malformed> {
        let slot = match name {
            LogName::Slot(slot) => slot,
            LogName::New { log, size_bits } => self.name(me, log, rank, 1 << size_bits),
        };
        let marked = self.slots.get_mut(usize::from(slot)).ok_or(Malformed("a mark names a slot that has no log"))?;
        marked.rank = rank;
        marked.requested.subtract(&pieces);
        marked.pieces.add(&pieces);
        if marked.pieces.iter().len().max(marked.requested.iter().len()) > MOST_RANGES {
            (marked.pieces, marked.requested) = (pieces, Ranges::default());
        }
        Ok(slot)
    }

    fn name(&mut self, me: Role, log: Log, rank: Rank, bytes_each: u64) -> u16 {
        let slot = self.names_heard % slots_of(me);
        self.names_heard += 1;
        let new =
            Marked { log, rank, bytes_each, pieces: Ranges::default(), requested: Ranges::default(), place: None };
        if let Some(old) = self.slots.get_mut(slot) {
            let old = std::mem::replace(old, new);
            self.places.remove(&old.log);
            old.place.map(|place| self.queue.remove(&place));
        } else {
            self.slots.push(new);
        }
        self.places.insert(log, slot as u16);
        slot as u16
    }

    pub fn get(&self, slot: u16) -> &Marked {
        &self.slots[usize::from(slot)]
    }

    /// What the neighbour has said that it has.
    pub fn marked(&self, log: Log) -> Option<&Ranges> {
        self.places.get(&log).map(|&slot| &self.get(slot).pieces)
    }

    /// This node lacks `count` of what is on offer in the slot.
    pub fn enqueue(&mut self, slot: u16, count: u64) {
        let marked = &mut self.slots[usize::from(slot)];
        let place = (count > 0).then_some((marked.rank, Reverse(count), slot));
        std::mem::replace(&mut marked.place, place).map(|old| self.queue.remove(&old));
        self.queue.extend(place);
    }

    /// Another neighbour has failed to bring some of the log.
    pub fn reconsider(&mut self, log: Log) {
        if let Some(&slot) = self.places.get(&log) {
            self.enqueue(slot, self.get(slot).on_offer().count());
        }
    }

    /// The place of the best log to request, unless the neighbour has enough to do.
    pub fn best(&self) -> Option<(bool, Place)> {
        let is_free = self.open.len() < MOST_OPEN && self.open.iter().all(|request| request.due_at.is_some());
        Some((!self.is_believed(), *self.queue.first().filter(|_| is_free)?))
    }

    pub fn queued(&self) -> usize {
        self.queue.len()
    }

    pub fn note_requested(&mut self, slot: u16, pieces: &Ranges) {
        self.slots[usize::from(slot)].requested.add(pieces);
    }

    pub fn put_off(&mut self, log: Log) {
        self.put_off.extend(self.places.get(&log));
    }

    pub fn retry(&mut self) {
        for slot in std::mem::take(&mut self.put_off) {
            self.slots[usize::from(slot)].requested = Ranges::default();
            self.enqueue(slot, self.get(slot).pieces.count());
        }
    }

    /// The requests that are waited for.
    pub fn awaited(&self) -> impl Iterator<Item = &OpenRequest> {
        self.open.iter().filter(|request| request.due_at.is_some() && self.is_believed())
    }

    pub fn note_answer(&mut self, has_brought_any: bool) {
        self.empty_answers = if has_brought_any { 0 } else { self.empty_answers.saturating_add(1) };
    }

    fn is_believed(&self) -> bool {
        self.empty_answers < MOST_EMPTY_ANSWERS
    }

    /// What is queued or put off is still of use.
    pub fn forget_marks(&mut self) {
        for (slot, marked) in (0..).zip(&mut self.slots) {
            if marked.place.is_none() && !self.put_off.contains(&slot) {
                (marked.pieces, marked.requested) = Default::default();
            }
        }
    }
}
