//! From a piece's arrival to its message's entry in the inbox.

use std::ops::Range;

use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq};

use super::Destination;
use super::deferred::Deferred;
use super::{EntryRange, largest_of};
use crate::clock::Age;
use crate::core::STALL;
use crate::flow::{Held, Proof};
use crate::piece::{Piece, SealKind};
use crate::room::Arrival;
use crate::vault::NoRoom;
use crate::wire::Reason;

impl Destination<'_> {
    /// Takes a source's word of its floor, and of what is `known` above it.
    pub fn hear_floor(&mut self, id: FlowId, floor: Seq, known: &Ranges) -> Result<(), NoRoom> {
        if self.inbox.ledgers.get(&id).is_some() {
            let permit = self.permit_to_amend(id, known.iter().len())?;
            self.raise_floor(id, floor);
            let known = known.without(&self.ledger_mut(id).queued);
            self.amend(&permit, id, |tally| tally.forget(&known));
        }
        Ok(())
    }

    fn raise_floor(&mut self, id: FlowId, floor: Seq) {
        let ledger = self.ledger_mut(id);
        if floor > ledger.tally.floor {
            ledger.tally.raise_floor(floor);
            let forgotten = Ranges::from(0..floor).without(&ledger.queued);
            self.io.flows.entry(id).or_default().discard(&forgotten, Proof::Floor(floor), self.io.vault);
            self.reconsider(id);
        }
    }

    /// Checks a piece that has reached its destination, before it is stored.
    pub fn check_arrival(&mut self, id: FlowId, piece: &Piece, age: Age) -> Result<(), Reason> {
        if piece.head.len > largest_of(id.class) || !self.io.keyring.is_genuine(&id, piece) {
            match self.io.keyring.knows(id.source) || matches!(piece.head.seal, SealKind::Signature(Some(_))) {
                true => self.io.counters.rejected += 1,
                false => self.inbox.unannounced.note(id.source, self.io.clock.now()),
            }
            return Err(Reason::Invalid);
        }
        if !piece.head.is_understood() {
            // As with a full store, whoever holds it keeps it and offers it again, until this node is upgraded.
            self.io.counters.rejected += 1;
            return Err(Reason::StoreFull);
        }
        if id.class != Class::Control && age.guessed && age.most >= piece.head.lifetime_ms.into() {
            // By its guessed age it is too old to deliver. Refusing it as invalid has it sent again from its source,
            // whose clock may be confirmed by then.
            return Err(Reason::Invalid);
        }
        if !(self.make_room_for_ledger(id) && self.may_doubt_forgotten(id, piece, age)) {
            return Err(Reason::StoreFull);
        }
        self.raise_floor(id, piece.head.floor);
        if !self.may_record(id, piece.seq) {
            return Err(Reason::StoreFull);
        }
        if !self.inbox.is_arriving(id, piece.seq) && !self.io.vault.escape_buffer.pieces_of(id).contains(piece.seq) {
            self.begin_arrival(id, piece, age)?;
        }
        // No custody is signalled for a piece in the escape buffer, so the last relay must hold it too. It therefore
        // goes to the store if that has room after all.
        if self.io.vault.escape_buffer.pieces_of(id).contains(piece.seq)
            && self.room().admit_whole(Arrival::Ordinary, piece.sealed.len() as u64).is_ok()
        {
            self.io.vault.escape_buffer.leave_out(id, piece.seq);
        }
        piece.head.order.iter().filter(|_| id.class == Class::Task).for_each(|order| self.note_listed(id, order, age));
        Ok(())
    }

    /// The first pieces of the whole messages that have no entry yet and are surely within their lifetimes.
    pub(super) fn waiting(&self, id: FlowId, most: usize) -> Vec<Held> {
        let Some(flow) = self.io.flows.get(&id) else { return Vec::new() };
        let placed = self.inbox.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let waiting = flow.held().without(&placed);
        flow.whole_messages(&waiting)
            .filter(|held| held.is_in_time(id.class, self.io.clock))
            .take(most)
            .copied()
            .collect()
    }

    /// Gives each message an entry.
    pub(super) fn enter(&mut self, id: FlowId, messages: impl IntoIterator<Item = Range<Seq>>) -> Result<(), NoRoom> {
        let mut runs: Vec<EntryRange> = Vec::new();
        for message in messages {
            let pieces_each = (message.end - message.start) as u32;
            match runs.last_mut() {
                Some(run)
                    if run.pieces_each == pieces_each && run.pieces(0..run.messages.into()).end == message.start =>
                {
                    run.messages += 1;
                }
                _ => runs.push(EntryRange { flow: id, first: message.start, messages: 1, pieces_each }),
            }
        }
        for run in runs {
            // Entries leave enough room for the acknowledgement that will free them.
            let permit = self.permit_to_amend(id, 16)?;
            self.inbox.log.append(run, &permit, self.io.vault);
            self.allow_next_page();
            let (ledger, pieces) = (self.ledger_mut(id), Ranges::from(run.pieces(0..run.messages.into())));
            ledger.queued.add(&pieces);
            ledger.withdrawn.subtract(&pieces);
            self.reconsider(id);
        }
        Ok(())
    }

    pub(super) fn unless_done(&self, done: Result<(), impl Into<Deferred>>) -> Option<Instant> {
        done.is_err().then(|| self.io.now() + STALL)
    }

    fn admit_unordered(&mut self, id: FlowId) -> Option<Instant> {
        let waiting = self.waiting(id, usize::MAX);
        let had_entry = |seq| self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.withdrawn.contains(seq));
        let (old, new): (Vec<Held>, Vec<Held>) =
            waiting.into_iter().partition(|held| self.is_doubtful(id, held) && !had_entry(held.seq));
        let old = old.iter().map(Held::onward).collect();
        // Each step is tried, whether or not the one before found room.
        let (doubted, entered) = (self.cast_doubt(id, &old), self.enter(id, new.iter().map(Held::onward)));
        let done = self.settle_unaided(id).and(doubted.and(entered).map_err(Deferred::from));
        self.unless_done(done).into_iter().chain(self.ask_about_marginal_doubts(id)).min()
    }

    /// Gives entries to the messages of a flow that are ready for them, and returns when to try again.
    pub fn admit_messages(&mut self, id: FlowId) -> Option<Instant> {
        let review_at = self.review_arrivals(id);
        self.review_escape_buffer(id);
        let retry_at = match id.class {
            _ if self.awaits_the_time() => None,
            Class::Control => None,
            Class::Task if !self.inbox.log.is_open() => None,
            // Watchers need entries too. None is served, and none ends, before the owner has presented its position.
            _ if !(self.inbox.log.is_open() || self.inbox.log.watchers.are_expected()) => None,
            Class::Task => self.admit_tasks(id),
            Class::Alert | Class::Reading | Class::Bulk => self.admit_unordered(id),
        };
        retry_at.into_iter().chain(review_at).min()
    }

    /// The control messages of a flow that are ready to be obeyed. They get no entries.
    pub fn poll_controls(&self, id: FlowId) -> Vec<Held> {
        if id.class == Class::Control && !self.awaits_the_time() { self.waiting(id, usize::MAX) } else { Vec::new() }
    }

    /// Obeying leaves room to record it, or it would be obeyed twice.
    pub fn handle_obeyed(&mut self, id: FlowId, first: &Held) -> Result<(), NoRoom> {
        let permit = self.io.vault.permit_to_free(self.ledger_bytes(id, 1))?;
        self.amend(&permit, id, |tally| tally.delivered.insert(first.onward()));
        Ok(())
    }

    /// A run can overtake the hello that tells how long ago the loss was, and doubt cannot be taken back.
    fn awaits_the_time(&self) -> bool {
        self.inbox.lost_at.is_some() && self.io.clock.is_guessing_alone()
    }
}
