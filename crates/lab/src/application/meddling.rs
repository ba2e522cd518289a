//! What an impolite application does between taking a page and reading on. All of it is allowed.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_node::api::{Position, Read, Request, Vantage, Watch};

/// Three of these outlast the shortest lifetimes of the fault search.
const WORK: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Meddling {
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
    /// The application has taken the entries that these positions follow, and will acknowledge them in three parts.
    pub fn handle_page(&mut self, positions: &[Position]) {
        for part in positions.chunks(positions.len().div_ceil(3).max(1)) {
            let (at_once, last) = (Duration::ZERO, part[part.len() - 1]);
            self.calls.extend([
                (WORK, Call::Peek(part.len())),
                (at_once, Call::Acknowledge(last)),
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

    /// Returns whether a call was under way.
    pub fn handle_reply(&mut self) -> bool {
        self.calls.pop_front().is_some()
    }

    /// How long the application works before its next call.
    pub fn work(&self) -> Option<Duration> {
        self.calls.front().map(|&(work, _)| work).filter(|work| !work.is_zero())
    }
}
