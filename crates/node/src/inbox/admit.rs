//! From a piece's arrival to its message's entry in the inbox.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Seq};

use super::Run;
use crate::core::{Core, STALL};
use crate::flow::Held;
use crate::piece::Piece;
use crate::status::PIECE_BYTES;
use crate::wire::Reason;

impl Core {
    /// Checks a piece that has reached its destination, before it is stored.
    pub fn vet_arrival(&mut self, id: FlowId, piece: &Piece) -> Result<(), Reason> {
        if !self.keyring.is_genuine(&id, piece) {
            self.counters.rejected += 1;
            return Err(Reason::Invalid);
        }
        let message = piece.head.message(piece.seq);
        let key = MessageId { flow: id, seq: message.start };
        if piece.head.first.is_some() && !self.inbox.arriving.contains_key(&key) {
            // Two half-arrived files could otherwise fill the store and wait for each other for ever.
            let here = self.flows.get(&id).map_or(0, |flow| flow.held.intersection(&message.clone().into()).count());
            self.admit_whole(piece.head.len.saturating_sub(here * PIECE_BYTES as u64))?;
            self.inbox.arriving.insert(key, message.end - message.start);
        }
        let ledger = self.ledger_mut(id);
        if piece.head.floor > ledger.tally.floor {
            ledger.tally.raise_floor(piece.head.floor);
            let forgotten = Ranges::from(0..piece.head.floor).without(&ledger.queued);
            self.flows.entry(id).or_default().discard(&forgotten, &mut self.vault);
        }
        Ok(())
    }

    pub fn bytes_still_to_come(&self) -> u64 {
        let missing = |(id, pieces): (&MessageId, &u64)| pieces - self.pieces_here(*id, *pieces);
        self.inbox.arriving.iter().map(missing).sum::<u64>() * PIECE_BYTES as u64
    }

    /// Moves a flow that ends here as far on as it can go, and returns when to try again.
    pub fn plan_arrivals(&mut self, id: FlowId) -> Option<Instant> {
        let arriving =
            self.inbox.arriving.range(MessageId { flow: id, seq: 0 }..=MessageId { flow: id, seq: Seq::MAX });
        let is_over = |(id, pieces): &(&MessageId, &u64)| [0, **pieces].contains(&self.pieces_here(**id, **pieces));
        for id in arriving.filter(is_over).map(|(id, _)| *id).collect::<Vec<_>>() {
            self.inbox.arriving.remove(&id);
        }
        let retry_at = match id.class {
            Class::Control => self.obey_waiting_controls(id),
            _ if !self.inbox.log.is_open() => None,
            Class::Task => self.admit_tasks(id),
            Class::Alert | Class::Reading | Class::Bulk => self.admit_unordered(id),
        };
        retry_at.into_iter().chain(self.announce(id)).min()
    }

    /// The first pieces of the whole messages that have no entry yet and are surely within their lifetimes.
    pub(super) fn waiting(&self, id: FlowId, most: usize) -> Vec<Held> {
        let Some(flow) = self.flows.get(&id) else { return Vec::new() };
        let cleared = self.inbox.ledgers.get(&id).map(|ledger| ledger.cleared()).unwrap_or_default();
        let waiting = flow.held.without(&cleared);
        flow.whole_messages(&waiting).filter(|held| self.is_in_time(held)).take(most).copied().collect()
    }

    pub(super) fn is_in_time(&self, held: &Held) -> bool {
        self.clock.age(held.stamp).most < held.lifetime_ms.into()
    }

    /// Gives each message an entry. Returns whether there was room for all.
    pub(super) fn enter(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> bool {
        let mut runs: Vec<Run> = Vec::new();
        for message in messages {
            let pieces_each = (message.end - message.start) as u32;
            match runs.last_mut() {
                Some(run)
                    if run.pieces_each == pieces_each && run.pieces(0..run.messages.into()).end == message.start =>
                {
                    run.messages += 1;
                }
                _ => runs.push(Run { flow: id, first: message.start, messages: 1, pieces_each }),
            }
        }
        runs.into_iter().all(|run| {
            // Entries leave enough room for the acknowledgement that will free them.
            let fits = self.can_amend(id, 16);
            if fits {
                self.inbox.log.append(run, &mut self.vault);
                self.ledger_mut(id).queued.insert(run.pieces(0..run.messages.into()));
            }
            fits
        })
    }

    pub(super) fn unless_done(&self, done: bool) -> Option<Instant> {
        (!done).then(|| self.now() + STALL)
    }

    fn admit_unordered(&mut self, id: FlowId) -> Option<Instant> {
        let waiting = self.waiting(id, usize::MAX).into_iter();
        let (old, new): (Vec<Held>, Vec<Held>) =
            waiting.partition(|held| self.may_predate_loss(self.clock.age(held.stamp)));
        let old = old.iter().fold(Ranges::default(), |mut all, held| {
            all.insert(held.onward());
            all
        });
        let done = self.cast_doubt(id, &old) & self.enter(id, new.iter().map(Held::onward));
        self.unless_done(done)
    }

    fn obey_waiting_controls(&mut self, id: FlowId) -> Option<Instant> {
        let mut done = true;
        for first in self.waiting(id, usize::MAX) {
            let Some((body, _)) = self.read_pieces(id, first.onward()) else { continue };
            // The room is checked on both sides, since obeying can use some.
            if self.can_amend(id, 256)
                && self.obey_control(id.source, &body, self.clock.age(first.stamp))
                && self.can_amend(id, 1)
            {
                self.amend(id, |tally| tally.delivered.insert(first.onward()));
            } else {
                done = false;
            }
        }
        self.unless_done(done)
    }

    fn pieces_here(&self, id: MessageId, pieces: u64) -> u64 {
        self.flows.get(&id.flow).map_or(0, |flow| flow.held.intersection(&(id.seq..id.seq + pieces).into()).count())
    }
}
