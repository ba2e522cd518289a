//! Who hears whom, and until when.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use embermesh_bundle::Instant;
use rustc_hash::FxHashMap;

use crate::{Nanos, RadioId, nanos};

const DICE_SIDES: f64 = (1u64 << 32) as f64;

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
    /// A full datagram gets through if a random `u32` is below this. The most reliable contact sorts first.
    passes: Reverse<u64>,
    end: Nanos,
}

impl Hearer {
    pub fn receives(&self, last_bit_at: Nanos, exposure: f64, dice: u32) -> bool {
        // No datagram fares worse than a full one, which spares most of them the power.
        let passes = u64::from(dice) < self.passes.0
            || f64::from(dice) / DICE_SIDES < (self.passes.0 as f64 / DICE_SIDES).powf(exposure);
        last_bit_at <= self.end && passes
    }
}

/// A contact's start, the speaker, its hearer, and whether the speaker hears it too.
type Planned = (Nanos, RadioId, Hearer, bool);

#[derive(Default)]
pub(crate) struct Contacts {
    future: BinaryHeap<Reverse<Planned>>,
    /// For each radio, sorted. Contacts that have ended are removed when the list is next walked.
    hearers: FxHashMap<RadioId, Vec<Hearer>>,
}

impl Contacts {
    pub fn add(&mut self, contact: Contact) {
        let passes = Reverse(((1.0 - contact.loss) * DICE_SIDES) as u64);
        let hearer = Hearer { radio: contact.b, passes, end: nanos(contact.end) };
        self.future.push(Reverse((nanos(contact.start), contact.a, hearer, !contact.one_way)));
    }

    pub fn cut(&mut self, now: Nanos, a: RadioId, b: RadioId) {
        self.open_due(now);
        self.hearers.entry(a).or_default().retain(|hearer| hearer.radio != b);
        self.hearers.entry(b).or_default().retain(|hearer| hearer.radio != a);
    }

    pub fn hearer(&mut self, now: Nanos, from: RadioId, to: RadioId) -> Option<Hearer> {
        self.open_due(now);
        self.hearers.get(&from)?.iter().find(|hearer| hearer.radio == to && hearer.end > now).copied()
    }

    pub fn hearers(&mut self, now: Nanos, from: RadioId) -> impl Iterator<Item = Hearer> {
        self.open_due(now);
        let hearers = self.hearers.entry(from).or_default();
        hearers.retain(|hearer| hearer.end > now);
        hearers.chunk_by(|one, other| one.radio == other.radio).map(|overlapping| overlapping[0])
    }

    /// Every pair of which one hears the other at some time from `now` to `until`.
    pub fn pairs(&mut self, now: Nanos, until: Nanos) -> Vec<(RadioId, RadioId)> {
        let soon: Vec<_> = std::iter::from_fn(|| self.pop_starting_by(until)).collect();
        let open =
            self.hearers.iter().flat_map(|(&speaker, hearers)| hearers.iter().map(move |&hearer| (speaker, hearer)));
        let all = open.chain(soon.iter().map(|&(_, speaker, hearer, _)| (speaker, hearer)));
        let pairs =
            all.filter(|(_, hearer)| hearer.end > now).map(|(speaker, hearer)| (speaker, hearer.radio)).collect();
        self.future.extend(soon.into_iter().map(Reverse));
        pairs
    }

    /// Hands each contact that starts by `until` to the part that has its speaker.
    pub fn deal(&mut self, until: Nanos, parts: &mut [&mut Self], part_of: impl Fn(RadioId) -> usize) {
        while let Some(contact) = self.pop_starting_by(until) {
            parts[part_of(contact.1)].future.push(Reverse(contact));
        }
        for (speaker, hearers) in self.hearers.drain() {
            parts[part_of(speaker)].hearers.insert(speaker, hearers);
        }
    }

    fn pop_starting_by(&mut self, until: Nanos) -> Option<Planned> {
        self.future.peek().filter(|Reverse((start, ..))| *start <= until)?;
        self.future.pop().map(|Reverse(contact)| contact)
    }

    fn open_due(&mut self, now: Nanos) {
        while let Some((_, speaker, hearer, mutual)) = self.pop_starting_by(now) {
            if hearer.end <= now {
                continue;
            }
            self.open(now, speaker, hearer);
            if mutual {
                self.open(now, hearer.radio, Hearer { radio: speaker, ..hearer });
            }
        }
    }

    fn open(&mut self, now: Nanos, speaker: RadioId, hearer: Hearer) {
        let hearers = self.hearers.entry(speaker).or_default();
        hearers.retain(|old| old.end > now);
        hearers.insert(hearers.partition_point(|old| *old < hearer), hearer);
    }
}
