//! What an impolite application does between taking a page and reading on. All of it is allowed.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_api::{Position, Read, Request, Vantage, Watch};

use super::Manners;

pub struct Meddling {
    manners: Manners,
    /// Each with the time that the application first spends at work.
    calls: VecDeque<(Duration, Call)>,
    pub seen: Option<Vantage>,
}

enum Call {
    /// A read with no position, of this many entries that it has had. The page is thrown away.
    Peek(usize),
    Watch,
    Acknowledge(Position),
}

impl Meddling {
    pub fn new(manners: Manners) -> Self {
        Self { manners, calls: VecDeque::new(), seen: None }
    }

    /// The application has taken the entries that these positions follow, and will acknowledge them in three parts.
    pub fn handle_page(&mut self, positions: &[Position]) {
        for part in positions.chunks(positions.len().div_ceil(3).max(1)) {
            let (work, at_once) = (Duration::from_millis(self.manners.work_ms), Duration::ZERO);
            let look = if self.manners.peeks { Call::Peek(part.len()) } else { Call::Watch };
            self.calls.extend([
                (work, look),
                (at_once, Call::Acknowledge(part[part.len() - 1])),
                (at_once, Call::Watch),
            ]);
        }
    }

    /// The next call. It stays so until it has had a reply.
    pub fn call(&self) -> Option<Request> {
        let wait = Duration::ZERO;
        Some(match self.calls.front()?.1 {
            Call::Peek(max_entries) => Request::ReadInbox(Read { from: None, max_entries, wait }),
            Call::Watch => Request::WatchInbox(Watch { from: self.seen, max_entries: 1024, wait }),
            Call::Acknowledge(position) => Request::ReadInbox(Read { from: Some(position), max_entries: 0, wait }),
        })
    }

    /// Returns whether a call was under way. An acknowledgement that was refused is made again.
    pub fn handle_reply(&mut self, is_refusal: bool) -> bool {
        match self.calls.front_mut() {
            Some((work, Call::Acknowledge(_))) if is_refusal => *work = Duration::from_secs(1),
            Some(_) => _ = self.calls.pop_front(),
            None => return false,
        }
        true
    }

    /// Whether the application now restarts with no position. The node has confirmed all that it acknowledged.
    pub fn restarts(&self) -> bool {
        self.manners.forgets && self.calls.is_empty()
    }

    /// How long the application works before its next call.
    pub fn work(&self) -> Option<Duration> {
        self.calls.front().map(|&(work, _)| work).filter(|work| !work.is_zero())
    }
}
