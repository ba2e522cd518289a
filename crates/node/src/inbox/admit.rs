//! From a piece's arrival to its message's entry in the inbox.

use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq};
use embermesh_clock::Age;
use embermesh_keyring::{Unproven, is_readable};
use embermesh_vault::NoRoom;
use embermesh_wire::Reason;
use embermesh_wire::piece::Piece;

use super::border::Destination;
use super::clerk::quota::largest_of;
use super::deferred::Deferred;
use crate::flow::{Held, Proof};
use crate::relay::ends::Unwelcome;
use crate::room::Arrival;

impl Destination<'_> {
    /// Takes a source's word of its floor, and of what is `known` above it.
    pub fn hear_floor(&mut self, id: FlowId, floor: Seq, known: &Ranges) -> Result<(), NoRoom> {
        if self.clerk.books.ledgers.get(&id).is_some() {
            let permit = self.clerk.permit_to_amend(id, known.iter().len())?;
            self.raise_floor(id, floor);
            let known = known.without(&self.clerk.ledger_mut(id).queued);
            self.clerk.amend(&permit, id, |tally| tally.forget(&known));
        }
        Ok(())
    }

    pub(super) fn raise_floor(&mut self, id: FlowId, floor: Seq) {
        let ledger = self.clerk.ledger_mut(id);
        if floor > ledger.tally.floor {
            ledger.tally.raise_floor(floor);
            let forgotten = Ranges::from(0..floor).without(&ledger.queued);
            self.clerk.io.flows.open(id).discard(&forgotten, Proof::Floor(floor), self.clerk.io.vault);
            self.clerk.books.arrivals.reconsider(id);
        }
    }

    /// Checks a piece that has reached its destination, before it is stored.
    pub fn check_arrival(&mut self, id: FlowId, piece: &Piece, age: Age) -> Result<(), Unwelcome> {
        match self.check_seal(id, piece) {
            Err(Unwelcome::NotYet) if id.is_for_any_post() => return self.let_pass_unchecked(id, piece),
            checked => checked?,
        }
        let is_whole_file = id.class == Class::Bulk && piece.head.first.is_none() && piece.head.port().is_none();
        if piece.head.is_understood() && !is_readable(piece) || piece.head.object().is_some() && !is_whole_file {
            // Its source has sealed something that cannot be read, which would hold up the inbox.
            self.clerk.io.counters.rejected += 1;
            return Err(Reason::Invalid.into());
        }
        if !piece.head.is_understood() {
            // As with a full store, whoever holds it keeps it and offers it again, until this node is upgraded.
            self.clerk.io.counters.rejected += 1;
            return Err(Reason::StoreFull.into());
        }
        let (port, here) = (piece.head.port(), self.clerk.io.flows.get(&id).and_then(|flow| flow.all().next()));
        if here.is_some_and(|held| held.port != port) {
            return Err(Reason::Invalid.into());
        }
        if id.class != Class::Control && port.is_none() && age.guessed && age.most >= piece.head.lifetime_ms.into() {
            // By its guessed age it is too old to deliver. It comes again from its source or its holder, whose clock may be
            // confirmed by then.
            return Err(Unwelcome::NotYet);
        }
        Ok(self.check_room(id, piece, age)?)
    }

    fn check_seal(&mut self, id: FlowId, piece: &Piece) -> Result<(), Unwelcome> {
        let keyring = &mut *self.clerk.io.keyring;
        let why = match piece.head.len <= largest_of(id.class) {
            true if keyring.is_genuine(&id, piece) => match piece.coding.key {
                None if piece.coding.is_encrypted && piece.head.is_understood() => Unproven::ForLaterKeys,
                _ => return Ok(()),
            },
            true if keyring.was_genuine_until_revoked(&id, piece) => {
                self.clerk.io.counters.under_revoked_keys += 1;
                return Err(Reason::Invalid.into());
            }
            true => keyring.why_unproven(&id, &piece.head),
            false => Unproven::False,
        };
        match why {
            Unproven::False | Unproven::Unknown => self.clerk.io.counters.rejected += 1,
            Unproven::Unannounced => self.unannounced.note(id.source, self.clerk.io.clock.now()),
            Unproven::ForLaterKeys => {}
        }
        Err(if why == Unproven::False { Reason::Invalid.into() } else { Unwelcome::NotYet })
    }

    fn check_room(&mut self, id: FlowId, piece: &Piece, age: Age) -> Result<(), Reason> {
        let port = piece.head.port();
        if !(self.clerk.make_room_for_ledger(id) && (port.is_some() || self.clerk.may_doubt_forgotten(id, piece, age)))
        {
            return Err(Reason::StoreFull);
        }
        self.raise_floor(id, piece.head.floor);
        if !self.clerk.may_record(id, piece.seq) {
            return Err(Reason::StoreFull);
        }
        if let Some(port) = port {
            return self.check_arrival_on_port(id, port, piece);
        }
        if !self.clerk.books.arrivals.is_arriving(id, piece.seq)
            && !self.clerk.io.vault.escape_buffer.pieces_of(id).contains(piece.seq)
        {
            self.begin_arrival(id, piece, age).or_else(|full| self.let_pass(id, piece.seq).ok_or(full))?;
        }
        self.clerk.compare_with_milestone(id, piece, age);
        // No custody is signalled for a piece in the escape buffer, so the last relay must hold it too. It therefore
        // goes to the store if that has room after all.
        if self.clerk.io.vault.escape_buffer.pieces_of(id).contains(piece.seq)
            && self.clerk.room().admit_whole(Arrival::Ordinary, piece.weight()).is_ok()
        {
            self.clerk.io.vault.escape_buffer.leave_out(id, piece.seq);
        }
        piece
            .head
            .order
            .iter()
            .filter(|_| id.class == Class::Task)
            .for_each(|order| self.turns.listings.note_listed(&mut self.clerk, id, order, age));
        Ok(())
    }

    fn admit_unordered(&mut self, id: FlowId) -> Option<Instant> {
        if id.class == Class::Bulk && self.clerk.io.keyring.is_post(id.source) {
            self.clerk.expire_rest_of_skipped(id);
        }
        let waiting = self.clerk.waiting(id, usize::MAX);
        let had_entry = |seq| self.clerk.books.ledgers.get(&id).is_some_and(|ledger| ledger.withdrawn.contains(seq));
        let (old, new): (Vec<Held>, Vec<Held>) =
            waiting.into_iter().partition(|held| self.clerk.is_doubtful(id, held) && !had_entry(held.seq));
        let old = old.iter().map(Held::onward).collect();
        // Each step is tried, whether or not the one before found room.
        let (doubted, entered) = (self.clerk.cast_doubt(id, &old), self.clerk.enter(id, new.iter().map(Held::onward)));
        let done = self.clerk.settle_unaided(id).and(doubted.and(entered).map_err(Deferred::from));
        self.clerk.unless_done(done).into_iter().chain(self.clerk.ask_about_marginal_doubts(id)).min()
    }

    /// Gives entries to the messages of a flow that are ready for them, and returns when to try again.
    pub fn admit_messages(&mut self, id: FlowId) -> Option<Instant> {
        if self.review_port(id) {
            return None;
        }
        let review_at = self.review_arrivals(id);
        self.review_escape_buffer(id);
        let retry_at = match id.class {
            _ if self.awaits_the_time() => None,
            Class::Control => None,
            Class::Task if !self.clerk.books.log.is_open() => None,
            // Watchers need entries too. None is served, and none ends, before the owner has presented its position.
            _ if !(self.clerk.books.log.is_open() || self.clerk.books.log.watchers.are_expected()) => None,
            Class::Task => self.turns.admit_tasks(&mut self.clerk, id),
            Class::Alert | Class::Reading | Class::Bulk => self.admit_unordered(id),
        };
        retry_at.into_iter().chain(review_at).min()
    }

    /// The control messages of a flow that are ready to be obeyed. They get no entries.
    pub fn poll_controls(&self, id: FlowId) -> Vec<Held> {
        if id.class == Class::Control && !self.awaits_the_time() {
            self.clerk.waiting(id, usize::MAX)
        } else {
            Vec::new()
        }
    }

    /// Obeying leaves room to record it, or it would be obeyed twice.
    pub fn handle_obeyed(&mut self, id: FlowId, first: &Held) -> Result<(), NoRoom> {
        let permit = self.clerk.io.vault.permit_to_free(self.clerk.ledger_bytes(id, 1))?;
        self.clerk.amend(&permit, id, |tally| tally.delivered.insert(first.onward()));
        Ok(())
    }

    /// A run can overtake the hello that tells how long ago the loss was, and doubt cannot be taken back.
    fn awaits_the_time(&self) -> bool {
        self.clerk.books.lost_at().is_some() && self.clerk.io.clock.is_guessing_alone()
    }

    /// Clocks that were ahead have come back, but a copy that came meanwhile keeps the age that they gave it. So those that
    /// have no entry are dropped, and their keepers send them again.
    pub fn return_stale_copies(&mut self) {
        let holding = self.clerk.io.flows.ending_here().filter(|(_, flow)| !flow.held().is_empty());
        for id in holding.map(|(&id, _)| id).collect::<Vec<_>>() {
            let (placed, flow) = (self.clerk.ledger_mut(id).placed(), &self.clerk.io.flows[&id]);
            let is_stale = |held: &&Held| !held.is_in_time(id.class, self.clerk.io.clock);
            let stale = flow.among(&flow.held().without(&placed)).filter(is_stale).map(|held| held.seq).collect();
            self.clerk.drop_for_resending(id, &stale);
        }
    }
}
