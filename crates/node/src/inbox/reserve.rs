//! Room for a message that has begun to arrive, in the store or the [escape buffer](embermesh_vault::EscapeBuffer), and what
//! found none.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, PIECE_BYTES, Ranges, Wire};
use embermesh_clock::Age;
use embermesh_store::Full;
use embermesh_wire::AfterFile;
use embermesh_wire::piece::{Piece, Retried, Span, messages_of};

use super::books::arrivals::{Arriving, FileWait, Need, pieces_here};
use super::border::Destination;
use super::turns::awaited::{is_behind_a_file, note_file_wait};
use crate::flow::{Proof, every_epoch_of};
use crate::room::{Arrival, Placement};

/// What storing a piece adds to its head and its sealed body.
const RECORD_BYTES: u64 = 64;
/// The part of the store that one issuer's tasks may take as urgent while a doubt holds them up, and at all while they
/// wait for a file.
const STORE_FOR_HELD_UP_TASKS: u64 = 16;
/// Its sender may be gone for good. If more comes after this, the rest must find room like a new message.
const KEPT_WITHOUT_A_PIECE: Duration = Duration::from_secs(20);

impl Destination<'_> {
    /// A message gets room whole or not at all, and a task leaves room for those that it waits for. Otherwise the
    /// store could fill with things that all wait for something that does not fit.
    pub(super) fn begin_arrival(&mut self, id: FlowId, piece: &Piece, age: Age) -> Result<(), Full> {
        let message = piece.head.message(piece.seq);
        let (key, pieces) = (MessageId { flow: id, seq: message.start }, message.end - message.start);
        let stamp = self.clerk.allow_for_date(self.clerk.io.clock.stamp(age), piece.head.date_s());
        let is_doubtful = self.clerk.may_have_delivered(id, stamp, Retried::of(piece.head.retry).earlier_s());
        let mut predecessors = piece.head.order.iter().flat_map(|order| &order.after);
        let may_have_run = |span: &Span| self.clerk.may_have_delivered(id, stamp, span.oldest_s);
        let is_behind_a_doubt =
            predecessors.clone().any(|span| may_have_run(span) && !self.clerk.is_past(span.flow(id), span));
        // One that a lost disk may have run may never come. If it finds no room, its issuer is told to cancel it.
        let awaited =
            predecessors.clone().filter(|span| !(self.clerk.has_placed(span.flow(id), span) || may_have_run(span)));
        // Nor does one whose lifetime is over need room.
        let awaited = awaited.filter(|span| u64::from(span.ends_in_s) * 1000 > age.least);
        let largest_awaited = awaited.map(|span| u64::from(span.pieces_each)).max().unwrap_or(0);
        let is_behind_a_file = piece.head.order.as_ref().is_some_and(|it| is_behind_a_file(&self.clerk, id, &it.after));
        if let Some(mark) = AfterFile::of(&piece.head).filter(|_| id.class == Class::Task) {
            let left_ms = (u64::from(AfterFile::wait_s(&piece.head)) * 1000).saturating_sub(age.least);
            let until = self.clerk.io.now() + Duration::from_millis(left_ms);
            note_file_wait(&mut self.clerk, key, FileWait { file: mark.file_id(id), until });
        }
        if pieces == 1 && largest_awaited == 0 && !is_doubtful && !is_behind_a_doubt && !is_behind_a_file {
            return Ok(());
        }
        let extra = (piece.head.to_bytes().len() + piece.head.seal_len()) as u64 + RECORD_BYTES;
        let bytes_each = (piece.head.len + piece.coding.pattern_bytes().len() as u64).div_ceil(pieces) + extra;
        let replacing = self.pieces_to_replace(key, pieces);
        let bytes = (pieces - pieces_here(self.clerk.io.flows, key, pieces) - replacing) * bytes_each
            + largest_awaited * (PIECE_BYTES as u64 + extra);
        // One issuer's tasks may stay for a month, and must not shut out another's. A few always fit, so that it is told.
        let here: u64 = self.clerk.io.flows.range(every_epoch_of(id)).map(|(_, flow)| flow.bytes()).sum();
        let few_bytes = self.clerk.io.vault.store().capacity_bytes() / STORE_FOR_HELD_UP_TASKS;
        let is_few = id.class == Class::Task && here < few_bytes;
        let arrival = if (is_doubtful || is_behind_a_doubt) && !is_few {
            Arrival::InDoubt
        } else if id.class.is_urgent() {
            Arrival::Urgent
        } else {
            Arrival::Ordinary
        };
        let is_in_turn = !is_doubtful && predecessors.all(|span| self.clerk.is_past(span.flow(id), span));
        // Later tasks wait for a doubt in any case.
        let may_shut_out = is_doubtful && !matches!(id.class, Class::Task | Class::Control);
        let most_starts = may_shut_out.then(|| (id, self.clerk.most_starts_in_doubt()));
        // Nothing here says how large that file is, so there must be room for the largest.
        let most_bytes = is_behind_a_file.then_some((id, few_bytes));
        let need = Need { arrival, bytes, is_in_turn, most_starts, most_bytes };
        self.clerk.books.arrivals.forget_refusal(id, message.clone());
        let placement = need.place(self.clerk.room()).inspect_err(|_| {
            self.clerk.books.arrivals.turn_away(id, message.clone(), need);
            self.turns.blockers.note_shut_out(&mut self.clerk, key, piece, age, is_doubtful);
        });
        match placement? {
            Placement::Store if pieces > 1 => {
                _ = self.clerk.books.arrivals.arriving.insert(
                    key,
                    Arriving { pieces, replacing, bytes_each, arrival, progress: (0, self.clerk.io.now()) },
                )
            }
            Placement::Store => {}
            Placement::EscapeBuffer => self.let_into_escape_buffer(key, pieces, bytes),
        }
        Ok(())
    }

    /// How many of a message's missing pieces have a copy in the quarantine.
    fn pieces_to_replace(&self, id: MessageId, pieces: u64) -> u64 {
        let Some(old) = self.clerk.io.vault.quarantined.get(&id) else { return 0 };
        let mut old = old.intersection(&(id.seq..id.seq + pieces).into());
        self.clerk.io.flows.get(&id.flow).into_iter().for_each(|flow| old.subtract(flow.held()));
        old.count()
    }

    fn let_into_escape_buffer(&mut self, id: MessageId, pieces: u64, bytes: u64) {
        let stored = self.clerk.io.flows.get(&id.flow).map(|flow| flow.held().clone()).unwrap_or_default();
        self.clerk.io.vault.escape_buffer.let_in(id, Ranges::from(id.seq..id.seq + pieces).without(&stored), bytes);
    }

    /// Frees the room that was kept for messages which are whole, gone or stalled, and finds other room if that has been
    /// taken. Returns when to look again.
    pub(super) fn review_arrivals(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.clerk.io.now();
        let arriving: Vec<_> =
            self.clerk.books.arrivals.arriving.range(messages_of(id)).map(|(&first, &one)| (first, one)).collect();
        for (first, Arriving { pieces, bytes_each, arrival, progress, .. }) in arriving {
            let here = pieces_here(self.clerk.io.flows, first, pieces);
            let replacing = self.pieces_to_replace(first, pieces);
            let bytes = (pieces - here - replacing) * bytes_each;
            let progress = if here == progress.0 { progress } else { (here, now) };
            self.clerk
                .books
                .arrivals
                .arriving
                .entry(first)
                .and_modify(|one| (one.progress, one.replacing) = (progress, replacing));
            if [0, pieces].contains(&here) || progress.1 + KEPT_WITHOUT_A_PIECE <= now {
                self.clerk.books.arrivals.arriving.remove(&first);
            } else if arrival != Arrival::InDoubt
                && self.clerk.room().admit_rest(bytes).is_err()
                && self.clerk.room().escape_buffer_can_take(bytes)
            {
                self.clerk.books.arrivals.arriving.remove(&first);
                self.let_into_escape_buffer(first, pieces, bytes);
            }
        }
        self.clerk
            .books
            .arrivals
            .arriving
            .range(messages_of(id))
            .map(|(_, one)| one.progress.1 + KEPT_WITHOUT_A_PIECE)
            .min()
    }

    /// Sees out what has been delivered, and what nobody is sending any more.
    pub(super) fn review_escape_buffer(&mut self, id: FlowId) {
        for (first, pieces) in self.clerk.io.vault.escape_buffer.messages_of(id).collect::<Vec<_>>() {
            let has_entry = self.clerk.ledger_mut(id).queued.contains(first.seq);
            let flow = self.clerk.io.flows.open(id);
            let is_begun = flow.held().contains(first.seq) || !flow.held().intersection(&pieces).is_empty();
            let is_attended = flow.relay.exchanges().iter().any(|exchange| !exchange.has.is_empty());
            if !(is_begun && (is_attended || has_entry)) {
                flow.discard(&pieces, Proof::Unusable, self.clerk.io.vault);
                self.clerk.io.vault.escape_buffer.forget(first);
            }
        }
    }
}
