//! The large messages that their destination has no room for. They are set aside, so that they hold up no others.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, Ranges, Seq};

use crate::flow::Holdings;

const MOST_MESSAGES: usize = 256;
/// A reader that is only slow has made room by now.
const STUCK_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Message {
    pieces: Range<Seq>,
    /// The piece that is offered for the whole, to learn whether there is room now.
    probe: Seq,
    since: Instant,
    refused_at: Instant,
}

/// In order of number.
#[derive(Debug, Default)]
pub struct Aside(Vec<Message>);

impl Aside {
    /// Sets aside each message of several pieces that has one among those `refused`.
    pub(super) fn add(&mut self, refused: &Ranges, holdings: &Holdings, now: Instant) {
        self.0.retain(|message| holdings.held().contains(message.probe));
        for held in holdings.among(refused).filter(|held| !held.is_first || held.to_end > 1) {
            let at = self.0.partition_point(|message| message.pieces.end <= held.seq);
            if let Some(known) = self.0.get_mut(at).filter(|known| known.pieces.contains(&held.seq)) {
                known.refused_at = now;
            } else if self.0.len() < MOST_MESSAGES {
                let (end, earlier) = (held.onward().end, Ranges::from(0..held.seq));
                let first = holdings.among(&earlier).rev().take_while(|one| one.onward().end == end).last();
                self.0.insert(
                    at,
                    Message { pieces: first.unwrap_or(held).seq..end, probe: held.seq, since: now, refused_at: now },
                );
            }
        }
    }

    /// Takes back each message that has one of `pieces`.
    pub(super) fn remove(&mut self, pieces: &Ranges) {
        self.0.retain(|message| pieces.intersection(&message.pieces.clone().into()).is_empty());
    }

    pub(super) fn pieces(&self) -> Ranges {
        self.0.iter().map(|message| message.pieces.clone()).collect()
    }

    /// Those that are not likely to move soon.
    pub fn stuck(&self, now: Instant) -> Ranges {
        let stuck = self.0.iter().filter(|message| now - message.since >= STUCK_AFTER);
        stuck.map(|message| message.pieces.clone()).collect()
    }

    /// The pieces to leave out of offers, and the probes to offer for them: the smallest message's and the oldest's.
    ///
    /// A message whose probe is neither `waiting` here nor `open` has gone another way, and is offered like any other. So
    /// is one whose probe gets no answer, since a neighbour that has it only in memory signals nothing until the rest comes.
    pub fn with_probes(
        &self,
        waiting: &Ranges,
        open: impl FnOnce() -> Ranges,
        has_come: impl Fn(Instant) -> bool,
    ) -> (Ranges, [Option<Seq>; 2]) {
        if self.0.is_empty() {
            return Default::default();
        }
        let open = open();
        let is_awaited =
            |message: &Message| open.contains(message.probe) && !has_come(message.refused_at + STUCK_AFTER);
        let messages = self.0.iter().filter(|message| waiting.contains(message.probe) || is_awaited(message));
        let smallest = messages.clone().min_by_key(|message| message.pieces.end - message.pieces.start);
        let probes = [smallest, messages.clone().next()].map(|message| Some(message?.probe));
        (messages.map(|message| message.pieces.clone()).collect(), probes)
    }
}
