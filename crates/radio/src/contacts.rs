//! Who hears whom, and until when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use embermesh_bundle::Instant;

use crate::{Nanos, RadioId, nanos};

/// From `start` until `end`, two radios hear each other. Where contacts overlap, the one with less loss counts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Contact {
    pub start: Instant,
    pub end: Instant,
    pub a: RadioId,
    pub b: RadioId,
    /// The chance that each datagram is lost, from 0 to 1.
    pub loss: f64,
    /// `b` hears `a`, but `a` does not hear `b`.
    pub one_way: bool,
}

impl Contact {
    /// A contact without loss that lasts until [`Air::cut`](crate::Air::cut).
    pub fn lasting(a: RadioId, b: RadioId, start: Instant) -> Self {
        Self { start, end: Instant::from_micros(u64::MAX), a, b, loss: 0.0, one_way: false }
    }
}

/// A radio in earshot of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hearer {
    pub radio: RadioId,
    /// A datagram gets through if a random `u32` is below this. The most reliable contact sorts first.
    passes: Reverse<u64>,
    end: Nanos,
}

impl Hearer {
    pub fn receives(&self, last_bit_at: Nanos, dice: u32) -> bool {
        last_bit_at <= self.end && u64::from(dice) < self.passes.0
    }
}

#[derive(Default)]
pub(crate) struct Contacts {
    /// By start: the speaker, its hearer, and whether the speaker hears it too.
    future: BinaryHeap<Reverse<(Nanos, RadioId, Hearer, bool)>>,
    /// For each radio, sorted. Contacts that have ended are removed when the list is next walked.
    hearers: Vec<Vec<Hearer>>,
}

impl Contacts {
    pub fn add_radio(&mut self) {
        self.hearers.push(Vec::new());
    }

    pub fn add(&mut self, contact: Contact) {
        let passes = Reverse(((1.0 - contact.loss) * 2f64.powi(32)) as u64);
        let hearer = Hearer { radio: contact.b, passes, end: nanos(contact.end) };
        self.future.push(Reverse((nanos(contact.start), contact.a, hearer, !contact.one_way)));
    }

    pub fn cut(&mut self, now: Nanos, a: RadioId, b: RadioId) {
        self.open_due(now);
        self.hearers[a.index()].retain(|hearer| hearer.radio != b);
        self.hearers[b.index()].retain(|hearer| hearer.radio != a);
    }

    pub fn hearer(&mut self, now: Nanos, from: RadioId, to: RadioId) -> Option<Hearer> {
        self.open_due(now);
        self.hearers[from.index()].iter().find(|hearer| hearer.radio == to && hearer.end > now).copied()
    }

    pub fn hearers(&mut self, now: Nanos, from: RadioId) -> impl Iterator<Item = Hearer> {
        self.open_due(now);
        let hearers = &mut self.hearers[from.index()];
        hearers.retain(|hearer| hearer.end > now);
        hearers.chunk_by(|one, other| one.radio == other.radio).map(|overlapping| overlapping[0])
    }

    fn open_due(&mut self, now: Nanos) {
        while let Some(&Reverse((start, speaker, hearer, mutual))) = self.future.peek()
            && start <= now
        {
            self.future.pop();
            self.open(now, speaker, hearer);
            if mutual {
                self.open(now, hearer.radio, Hearer { radio: speaker, ..hearer });
            }
        }
    }

    fn open(&mut self, now: Nanos, speaker: RadioId, hearer: Hearer) {
        let hearers = &mut self.hearers[speaker.index()];
        hearers.retain(|old| old.end > now);
        hearers.insert(hearers.partition_point(|old| *old < hearer), hearer);
    }
}
