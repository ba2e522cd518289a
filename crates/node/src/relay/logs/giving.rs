//! What a holder has told one neighbour on one lane, and what that neighbour has requested.

use std::collections::{BTreeMap, VecDeque};

use embermesh_bundle::{Instant, Malformed, Ranges, Role};
use embermesh_wire::logs::{Entries, Log, LogMark, LogName, MOST_MARKS, Rank};

/// Twice what an honest taker has on order.
const MOST_DEBTS: usize = 4 * (MOST_MARKS + 1);

/// How many logs a taker remembers for one lane of one neighbour. After that, new names take the slots in turn.
pub fn slots_of(taker: Role) -> usize {
    if taker == Role::Sensor { 1024 } else { 16_384 }
}

struct ToldLog {
    log: Log,
    rank: Rank,
    marked: Ranges,
    given: Ranges,
}

pub enum Debt {
    Pieces(Log, Ranges, Rank),
    EndOfRequest,
}

#[derive(Default)]
pub struct Giving {
    slots: Vec<ToldLog>,
    places: BTreeMap<Log, u16>,
    names_given: usize,
    /// The logs that may have something untold, with about how many bytes that is.
    news: BTreeMap<(Rank, Log), u64>,
    news_bytes: u64,
    pub marked_at: Instant,
    pub due_at: Option<Instant>,
    pub debts: VecDeque<Debt>,
    /// The first of those has yielded, and the link is to be woken for it.
    pub has_yielded: bool,
}

impl Giving {
    /// A better rank is news too.
    pub fn untold(&self, log: Log, rank: Rank, mut pieces: Ranges) -> Ranges {
        if let Some(told) = self.places.get(&log).map(|&slot| &self.slots[usize::from(slot)]) {
            pieces.subtract(if rank < told.rank { &told.given } else { &told.marked });
        }
        pieces
    }

    /// Returns how many bytes all the news stands for.
    pub fn note_news(&mut self, rank: Rank, log: Log, bytes: u64) -> u64 {
        self.news_bytes = self.news_bytes + bytes - self.news.insert((rank, log), bytes).unwrap_or(0);
        self.news_bytes
    }

    pub fn best_news(&self) -> Option<Rank> {
        self.news.first_key_value().map(|(&(rank, _), _)| rank)
    }

    pub fn pop_news(&mut self) -> Option<Log> {
        let ((_, log), bytes) = self.news.pop_first()?;
        self.news_bytes -= bytes;
        Some(log)
    }

    /// The mark must then be sent.
    pub fn mark(&mut self, taker: Role, log: Log, rank: Rank, pieces: Ranges, bytes_each: u64) -> LogMark {
        let new = ToldLog { log, rank, marked: pieces.clone(), given: Ranges::default() };
        if let Some(&slot) = self.places.get(&log) {
            let told = &mut self.slots[usize::from(slot)];
            told.marked = pieces.union(if rank < told.rank { &told.given } else { &told.marked });
            told.rank = rank;
            return LogMark { name: LogName::Slot(slot), rank, pieces };
        }
        let slot = self.names_given % slots_of(taker);
        self.names_given += 1;
        match self.slots.get_mut(slot) {
            Some(old) => _ = self.places.remove(&std::mem::replace(old, new).log),
            None => self.slots.push(new),
        }
        self.places.insert(log, slot as u16);
        LogMark { name: LogName::New { log, size_bits: bytes_each.max(1).ilog2() as u8 }, rank, pieces }
    }

    /// The log in a slot, and the rank at which it was marked.
    pub fn named(&self, slot: u16) -> Result<(Log, Rank), Malformed> {
        let told = self.slots.get(usize::from(slot)).ok_or(Malformed("a request names a slot that has no log"))?;
        Ok((told.log, told.rank))
    }

    pub fn has_marked(&self, log: Log) -> bool {
        self.places.contains_key(&log)
    }

    pub fn has_marked_pieces(&self) -> bool {
        self.slots.iter().any(|told| told.log.entries == Entries::Pieces)
    }

    pub fn has_room_for_a_request(&self) -> bool {
        self.debts.len() < MOST_DEBTS
    }

    pub fn note_given(&mut self, log: Log, pieces: &Ranges) {
        self.told_mut(log).into_iter().for_each(|told| told.given.add(pieces));
    }

    /// These were not sent, so they are news again once the neighbour is to have them.
    pub fn note_withheld(&mut self, log: Log, pieces: &Ranges) {
        self.told_mut(log).into_iter().for_each(|told| told.marked.subtract(pieces));
    }

    pub fn forget_marks(&mut self) {
        self.slots.iter_mut().for_each(|told| (told.marked, told.given) = Default::default());
    }

    fn told_mut(&mut self, log: Log) -> Option<&mut ToldLog> {
        self.slots.get_mut(usize::from(*self.places.get(&log)?))
    }
}
