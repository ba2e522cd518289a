//! A pass through all that one post has of a topic and another lacks, in as many answers as that takes.
//!
//! The asker takes over the answerer's claims only when a pass ends. Until then it may lack the fact that outranked, and
//! so stands for, one of those that are claimed.

use std::collections::BTreeSet;

use embermesh_bundle::{Wire, wire_struct};

use super::fact::{Fact, Key, Topic, Value, Writer};
use super::ledger::{Claims, Ledger};

/// About what a fact takes beyond its value.
const HEAD_BYTES: usize = 24;
/// More than the largest layer takes.
const MOST_VALUE_BYTES: usize = 8 << 20;

/// How far the asker has come, in the turns of one start of the answerer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cursor {
    pub topic: Topic,
    /// The answerer's last turn as the last whole pass began.
    pub since: u64,
    /// The [place](place_in_pass) of the next fact, which is 0 between passes.
    next: u64,
    /// How many bytes of that fact's value have come.
    offset: usize,
}
wire_struct!(Cursor { topic, since, next, offset });

/// What one answer does for one topic.
pub struct Step {
    pub from: Cursor,
    /// At the beginning of a pass, the answerer's last turn, and its claims where they are beyond the asker's.
    opening: Option<(u64, Vec<(Writer, u64)>)>,
    /// Absent if the pass has ended.
    next: Option<u64>,
    fragment: Option<Fragment>,
}
wire_struct!(Step { from, opening, next, fragment });

/// Part of a value that is too large for one answer. The rest of its fact is among the answer's facts.
struct Fragment {
    key: Key,
    offset: usize,
    bytes: Vec<u8>,
    is_last: bool,
}
wire_struct!(Fragment { key, offset, bytes, is_last });

/// Nodes go by number. By turn, a node that reports often would keep going to the back, and never cross a slow path.
fn place_in_pass(turn: u64, key: &Key) -> u64 {
    let (node, part) = match *key {
        Key::Reading(node) => (node, 1),
        Key::Place(node) => (node, 2),
        Key::Health(node) => (node, 3),
        Key::Alive(node) => (node, 4),
        _ => return turn,
    };
    4 * u64::from(node.0) + part
}

/// What an asker with these claims has still to get in this pass, in order.
pub fn lacking<'a>(ledger: &'a Ledger, cursor: Cursor, claims: &Claims) -> Vec<(u64, &'a Fact)> {
    let new = ledger.since(cursor.topic, cursor.since);
    let new = new.filter(|(_, fact)| is_unclaimed(fact, claims));
    let placed = new.map(|(turn, fact)| (place_in_pass(*turn, &fact.key), fact));
    let mut lacking: Vec<_> = placed.filter(|&(place, _)| place >= cursor.next).collect();
    lacking.sort_by_key(|&(place, _)| place);
    lacking
}

fn is_unclaimed(fact: &Fact, claims: &Claims) -> bool {
    claims.get(&fact.writer).is_none_or(|&claimed| claimed < fact.number)
}

/// An alert that came before its acknowledgement would be paged. That comes again in its own place.
pub fn add_acknowledgements(facts: &mut Vec<Fact>, ledger: &Ledger, claims: &Claims) {
    let of_alerts = facts.iter().filter_map(|fact| if let Key::Alert(print) = fact.key { Some(print) } else { None });
    let mut keys = BTreeSet::from_iter(of_alerts.map(Key::Acknowledgement));
    facts.iter().for_each(|fact| _ = keys.remove(&fact.key));
    facts.extend(keys.iter().filter_map(|key| ledger.get(key)).filter(|fact| is_unclaimed(fact, claims)).cloned());
}

impl Step {
    pub fn new(from: Cursor, ledger: &Ledger, claims: &Claims) -> Self {
        let beyond = || ledger.claims_beyond(claims).filter(|(writer, _)| writer.topic == from.topic).collect();
        Self { from, opening: (from.next == 0).then(|| (ledger.last_turn(), beyond())), next: None, fragment: None }
    }

    pub fn fragment_bytes(&self) -> usize {
        self.fragment.as_ref().map_or(0, |part| part.bytes.len())
    }

    /// Whether the asker would be none the wiser for it.
    pub fn is_idle(&self) -> bool {
        self.opening.as_ref().is_some_and(|(_, claims)| claims.is_empty())
    }

    /// Adds to `out` as much as fits in about `room` bytes, and returns how many it took.
    pub fn fill(&mut self, lacking: &[(u64, &Fact)], room: usize, out: &mut Vec<Fact>) -> usize {
        let mut taken = 0;
        for &(place, fact) in lacking {
            self.next = Some(place);
            if taken >= room {
                return taken;
            }
            let value = fact.value.to_bytes();
            // A node's facts are small, and can change without changing their place.
            if taken + value.len() <= room || self.from.topic == Topic::Nodes {
                out.push(fact.clone());
                taken += HEAD_BYTES + value.len();
                continue;
            }
            if taken == 0 {
                let offset = if place == self.from.next { self.from.offset.min(value.len()) } else { 0 };
                let end = value.len().min(offset + room);
                let (key, is_last) = (fact.key.clone(), end == value.len());
                out.push(Fact { key: key.clone(), value: Value::Removed, replaces: fact.replaces.clone(), ..*fact });
                self.fragment = Some(Fragment { key, offset, bytes: value[offset..end].to_vec(), is_last });
                self.next = Some(place + u64::from(is_last));
            }
            return room;
        }
        self.next = None;
        taken
    }
}

/// The asker's side.
pub struct Pass {
    pub cursor: Cursor,
    opening: (u64, Vec<(Writer, u64)>),
    value: Vec<u8>,
}

impl Pass {
    pub fn new(topic: Topic) -> Self {
        Self { cursor: Cursor { topic, since: 0, next: 0, offset: 0 }, opening: Default::default(), value: Vec::new() }
    }

    pub fn is_under_way(&self) -> bool {
        self.cursor.next != 0
    }

    /// Leaves only whole facts in `facts`, and returns the claims that are true once those are merged.
    ///
    /// An answer that is late or repeated begins somewhere else, and moves nothing.
    pub fn follow(&mut self, step: Step, facts: &mut Vec<Fact>) -> Vec<(Writer, u64)> {
        let cut = step.fragment.as_ref().and_then(|part| facts.extract_if(.., |fact| fact.key == part.key).next());
        if step.from != self.cursor {
            return Vec::new();
        }
        self.value.truncate(step.fragment.as_ref().map_or(0, |part| part.offset));
        if let Some((part, fact)) = step.fragment.zip(cut).filter(|_| self.value.len() <= MOST_VALUE_BYTES) {
            self.value.extend(part.bytes);
            if part.is_last {
                facts.extend(Value::from_bytes(&std::mem::take(&mut self.value)).map(|value| Fact { value, ..fact }));
            }
        }
        if let Some(opening) = step.opening {
            self.opening = opening;
        }
        (self.cursor.next, self.cursor.offset) = (step.next.unwrap_or(0), self.value.len());
        if self.is_under_way() {
            return Vec::new();
        }
        self.cursor.since = self.opening.0;
        std::mem::take(&mut self.opening.1)
    }
}
