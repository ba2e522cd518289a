//! The transfers that a session has begun and the peer has not yet answered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::agent::{Outgoing, SHORT_TRANSFER_BYTES, Ticket, Transferred, Waiting};
use crate::tcpcl::message::{END, START, Segment};

const MOST_TRANSFERS: usize = 128;
/// Between these bounds, the window is what the peer has acknowledged in the last [`BACKLOG`]. That keeps a link with a
/// long delay busy, and is all that an alert waits behind on a slow one.
const LEAST_BYTES: u64 = 16 << 10;
const MOST_BYTES: u64 = 1 << 20;
const BACKLOG: Duration = Duration::from_secs(4);

struct Unanswered {
    ticket: Ticket,
    len: u64,
    acknowledged: u64,
    may_be_cut: bool,
    heads_a_line: bool,
    began: Instant,
}

struct Unsent {
    transfer: u64,
    rest: Bytes,
    started: bool,
}

#[derive(Default)]
pub struct Window {
    unanswered: BTreeMap<u64, Unanswered>,
    unsent: Option<Unsent>,
    next_transfer: u64,
    last_progress: Option<Instant>,
    lately: VecDeque<(Instant, u64)>,
    lately_bytes: u64,
    in_the_way: Option<Ticket>,
    /// The peer has asked to end the session, so no transfer begins in either direction.
    pub is_closing: bool,
}

impl Window {
    pub fn is_open_to(&mut self, next: Waiting) -> bool {
        let bytes: u64 = self.unanswered.values().map(|it| it.len - it.acknowledged).sum();
        let most_bytes = self.backlog_bytes().clamp(LEAST_BYTES, MOST_BYTES);
        // Tasks go one at a time, and each would wait for a whole window.
        let has_line = self.unanswered.values().any(|it| it.heads_a_line);
        let most_bytes = match next {
            Waiting::Small if has_line => most_bytes / 16,
            Waiting::Other if has_line => 0,
            _ => most_bytes,
        };
        !self.is_closing && self.unanswered.len() < MOST_TRANSFERS && bytes < most_bytes
    }

    /// Looks for a transfer that will take much longer yet, and could go as fragments. If there is one, the caller
    /// ends the session.
    pub fn gives_way(&mut self) -> bool {
        let most_bytes = (2 * self.backlog_bytes()).max(SHORT_TRANSFER_BYTES as u64);
        let is_long = |it: &&Unanswered| it.len - it.acknowledged > most_bytes && it.began.elapsed() > BACKLOG;
        self.in_the_way = self.unanswered.values().filter(|it| it.may_be_cut).find(is_long).map(|it| it.ticket);
        self.in_the_way.is_some()
    }

    fn backlog_bytes(&mut self) -> u64 {
        while let Some((_, bytes)) = self.lately.pop_front_if(|(at, _)| at.elapsed() > BACKLOG) {
            self.lately_bytes -= bytes;
        }
        self.lately_bytes
    }

    /// The peer's answers may be behind the data that it is sending.
    pub fn handle_progress(&mut self) {
        self.last_progress = Some(Instant::now());
    }

    pub fn is_empty(&self) -> bool {
        self.unanswered.is_empty()
    }

    /// For how long the peer has owed an answer and given none.
    pub fn stalled_for(&self) -> Duration {
        self.last_progress.filter(|_| !self.unanswered.is_empty()).map_or(Duration::ZERO, |then| then.elapsed())
    }

    pub fn add(&mut self, Outgoing { ticket, bytes, may_be_cut, heads_a_line }: Outgoing) {
        if self.unanswered.is_empty() {
            self.handle_progress();
        }
        self.next_transfer += 1;
        let (len, began) = (bytes.len() as u64, Instant::now());
        self.unanswered
            .insert(self.next_transfer, Unanswered { ticket, len, acknowledged: 0, may_be_cut, heads_a_line, began });
        self.unsent = Some(Unsent { transfer: self.next_transfer, rest: bytes.into(), started: false });
    }

    pub fn next_segment(&mut self, most_bytes: usize) -> Option<Segment> {
        let next = self.unsent.as_mut()?;
        let data = next.rest.split_to(most_bytes.min(next.rest.len()));
        let flags = if next.started { 0 } else { START } | if next.rest.is_empty() { END } else { 0 };
        let segment = Segment { flags, transfer: next.transfer, data, needs_extension: false, announced_len: None };
        next.started = true;
        if next.rest.is_empty() {
            self.unsent = None;
        }
        Some(segment)
    }

    /// Returns the bundle that this completes. It goes by length, because some nodes send no flags in an ack.
    pub fn acknowledge(&mut self, transfer: u64, len: u64) -> Option<Ticket> {
        let it = self.unanswered.get_mut(&transfer)?;
        let news = len.min(it.len).saturating_sub(it.acknowledged);
        it.acknowledged += news;
        let is_whole = it.acknowledged == it.len;
        self.lately.push_back((Instant::now(), news));
        self.lately_bytes += news;
        self.handle_progress();
        is_whole.then(|| self.end(transfer))?
    }

    /// The peer has answered the transfer, and wants no more of it.
    pub fn end(&mut self, transfer: u64) -> Option<Ticket> {
        let ticket = self.unanswered.remove(&transfer)?.ticket;
        self.handle_progress();
        self.unsent.take_if(|unsent| unsent.transfer == transfer);
        Some(ticket)
    }

    pub fn abandon(&mut self) -> Vec<(Ticket, Transferred)> {
        let Self { unanswered, in_the_way, .. } = std::mem::take(self);
        let outcome = |(index, it): (usize, Unanswered)| match in_the_way {
            Some(ticket) if ticket == it.ticket => (ticket, Transferred::InTheWay { len: it.len as usize }),
            None if index == 0 => (it.ticket, Transferred::CutShort { len: it.len as usize }),
            _ => (it.ticket, Transferred::Interrupted),
        };
        unanswered.into_values().enumerate().map(outcome).collect()
    }
}
