//! The transfers that a session has begun and the peer has not yet answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::agent::{Outgoing, Ticket};
use crate::tcpcl::message::{END, START, Segment};

/// Enough to keep a slow link with a long delay busy, and little enough for a task to wait behind.
const MOST_TRANSFERS: usize = 128;
const MOST_BYTES: u64 = 1 << 20;

struct Unanswered {
    ticket: Ticket,
    len: u64,
}

struct Unsent {
    transfer: u64,
    rest: Bytes,
    started: bool,
}

#[derive(Default)]
pub struct Window {
    unanswered: BTreeMap<u64, Unanswered>,
    unsent: VecDeque<Unsent>,
    next_transfer: u64,
    last_progress: Option<Instant>,
}

impl Window {
    pub fn is_open(&self) -> bool {
        self.unanswered.len() < MOST_TRANSFERS && self.unanswered.values().map(|it| it.len).sum::<u64>() < MOST_BYTES
    }

    /// For how long the peer has owed an answer and given none.
    pub fn stalled_for(&self) -> Duration {
        self.last_progress.filter(|_| !self.unanswered.is_empty()).map_or(Duration::ZERO, |then| then.elapsed())
    }

    pub fn add(&mut self, Outgoing { ticket, transfers }: Outgoing) {
        if self.unanswered.is_empty() {
            self.last_progress = Some(Instant::now());
        }
        for bytes in transfers {
            self.next_transfer += 1;
            self.unanswered.insert(self.next_transfer, Unanswered { ticket, len: bytes.len() as u64 });
            self.unsent.push_back(Unsent { transfer: self.next_transfer, rest: bytes.into(), started: false });
        }
    }

    pub fn next_segment(&mut self, most_bytes: usize) -> Option<Segment> {
        let next = self.unsent.front_mut()?;
        let data = next.rest.split_to(most_bytes.min(next.rest.len()));
        let flags = if next.started { 0 } else { START } | if next.rest.is_empty() { END } else { 0 };
        let segment = Segment { flags, transfer: next.transfer, data, needs_extension: false, announced_len: None };
        next.started = true;
        if next.rest.is_empty() {
            self.unsent.pop_front();
        }
        Some(segment)
    }

    /// Returns the bundle that this completes. It goes by length, because some nodes send no flags in an ack.
    pub fn acknowledge(&mut self, transfer: u64, len: u64) -> Option<Ticket> {
        let &Unanswered { ticket, len: whole } = self.unanswered.get(&transfer)?;
        self.last_progress = Some(Instant::now());
        if len < whole {
            return None;
        }
        self.unanswered.remove(&transfer);
        self.unsent.pop_front_if(|next| next.transfer == transfer);
        // A bundle's fragments have consecutive numbers.
        let neighbours = [self.unanswered.range(..transfer).next_back(), self.unanswered.range(transfer..).next()];
        neighbours.into_iter().flatten().all(|(_, other)| other.ticket != ticket).then_some(ticket)
    }

    /// Gives up the whole bundle that the transfer belongs to, and returns it.
    pub fn refuse(&mut self, transfer: u64) -> Option<Ticket> {
        let ticket = self.unanswered.get(&transfer)?.ticket;
        self.last_progress = Some(Instant::now());
        self.unanswered.retain(|_, other| other.ticket != ticket);
        // Another of its fragments may be under way, and only the peer can cut a transfer short.
        self.unsent.retain(|it| self.unanswered.contains_key(&it.transfer) || (it.started && it.transfer != transfer));
        Some(ticket)
    }

    pub fn abandon(&mut self) -> Vec<Ticket> {
        let mut tickets: Vec<_> = std::mem::take(self).unanswered.into_values().map(|it| it.ticket).collect();
        tickets.dedup();
        tickets
    }
}
