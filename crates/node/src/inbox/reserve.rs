//! Room for a message that has begun to arrive, in the store or the [escape buffer](crate::escape_buffer), and what
//! found none.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Seq, Wire};
use embermesh_store::Full;

use super::Destination;
use super::Inbox;
use crate::clock::Age;
use crate::core::every_epoch_of;
use crate::flow::{Flows, Proof};
use crate::piece::{Piece, Retried, Span, messages_of};
use crate::room::{Arrival, Placement, Room};
use crate::status::PIECE_BYTES;

/// What storing a piece adds to its head and its sealed body.
const RECORD_BYTES: u64 = 64;
/// The part of the store that one issuer's tasks may take as urgent while a doubt holds them up.
const STORE_FOR_HELD_UP_TASKS: u64 = 16;
const MOST_TURNED_AWAY: usize = 16;
const MOST_RANGES_TURNED_AWAY: usize = 128;
/// Messages of one size differ by a few bytes of head.
const NEEDS_ALIKE_WITHIN: u64 = 32;
/// Its sender may be gone for good. If more comes after this, the rest must find room like a new message.
const KEPT_WITHOUT_A_PIECE: Duration = Duration::from_secs(20);

/// A message of several pieces that has begun to arrive. The room for the rest is kept for it.
#[derive(Clone, Copy, Debug)]
pub struct Arriving {
    pieces: u64,
    bytes_each: u64,
    arrival: Arrival,
    /// How many pieces were here at the last look, and when that last changed.
    progress: (u64, Instant),
}

/// Pieces that were refused for what only their contents showed. Later offers of them need not be tried out.
#[derive(Debug)]
pub struct TurnedAway {
    pieces: Ranges,
    need: Need,
}

/// What a message needs in order to be taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Need {
    arrival: Arrival,
    bytes: u64,
    /// It will have an entry as soon as it is whole.
    is_in_turn: bool,
}

impl Need {
    fn place(self, room: Room) -> Result<Placement, Full> {
        room.admit_whole(self.arrival, self.bytes).map(|()| Placement::Store).or_else(|full| {
            (self.is_in_turn && room.escape_buffer_can_take(self.bytes)).then_some(Placement::EscapeBuffer).ok_or(full)
        })
    }
}

impl Inbox {
    pub fn is_arriving(&self, id: FlowId, seq: Seq) -> bool {
        let latest = self.arriving.range(..=MessageId { flow: id, seq }).next_back();
        latest.is_some_and(|(first, arriving)| first.flow == id && seq < first.seq + arriving.pieces)
    }

    pub fn bytes_still_to_come(&self, flows: &Flows) -> u64 {
        let missing =
            |(id, one): (&MessageId, &Arriving)| (one.pieces - pieces_here(flows, *id, one.pieces)) * one.bytes_each;
        self.arriving.iter().map(missing).sum()
    }

    /// The pieces that would be refused again if they were sent.
    pub fn turned_away<'a>(&'a self, id: FlowId, room: Room<'a>) -> impl Iterator<Item = (Full, Ranges)> {
        let refused = move |one: &TurnedAway| Some((one.need.place(room).err()?, one.pieces.clone()));
        self.turned_away.get(&id).into_iter().flatten().filter_map(refused)
    }

    /// Those before it are older, and so in doubt too.
    pub fn last_turned_away_in_doubt(&self, id: FlowId, room: Room) -> Option<Seq> {
        let is_refused = |one: &&TurnedAway| one.need.arrival == Arrival::InDoubt && one.need.place(room).is_err();
        self.turned_away.get(&id)?.iter().filter(is_refused).filter_map(|one| one.pieces.last()).max()
    }
}

impl Destination<'_> {
    /// Something has moved in this flow, so what was turned away may now be in turn.
    pub(super) fn reconsider(&mut self, id: FlowId) {
        self.inbox
            .turned_away
            .extract_if(every_epoch_of(id), |_, refused| id.class == Class::Task || refused.len() == MOST_TURNED_AWAY)
            .for_each(drop);
    }

    /// A message gets room whole or not at all, and a task leaves room for those that it waits for. Otherwise the
    /// store could fill with things that all wait for something that does not fit.
    pub(super) fn begin_arrival(&mut self, id: FlowId, piece: &Piece, age: Age) -> Result<(), Full> {
        let message = piece.head.message(piece.seq);
        let (key, pieces) = (MessageId { flow: id, seq: message.start }, message.end - message.start);
        let stamp = self.allow_for_date(self.io.clock.stamp(age), piece.head.date_s());
        let is_doubtful = self.may_have_delivered(id, stamp, Retried::of(piece.head.retry).earlier_s());
        let mut predecessors = piece.head.order.iter().flat_map(|order| &order.after);
        let may_have_run = |span: &Span| self.may_have_delivered(id, stamp, span.oldest_s);
        let is_behind_a_doubt =
            predecessors.clone().any(|span| may_have_run(span) && !self.is_past(span.flow(id), span));
        // One that a lost disk may have run may never come. If it finds no room, its issuer is told to cancel it.
        let awaited = predecessors.clone().filter(|span| !(self.has_placed(span.flow(id), span) || may_have_run(span)));
        // Nor does one whose lifetime is over need room.
        let awaited = awaited.filter(|span| u64::from(span.ends_in_s) * 1000 > age.least);
        let largest_awaited = awaited.map(|span| u64::from(span.pieces_each)).max().unwrap_or(0);
        if pieces == 1 && largest_awaited == 0 && !is_doubtful && !is_behind_a_doubt {
            return Ok(());
        }
        let extra = (piece.head.to_bytes().len() + piece.head.seal_len()) as u64 + RECORD_BYTES;
        let bytes_each = piece.head.len.div_ceil(pieces) + extra;
        let bytes = (pieces - pieces_here(self.io.flows, key, pieces)) * bytes_each
            + largest_awaited * (PIECE_BYTES as u64 + extra);
        // One issuer's tasks may stay for a month, and must not shut out another's. A few always fit, so that it is told.
        let here: u64 = self.io.flows.range(every_epoch_of(id)).map(|(_, flow)| flow.bytes()).sum();
        let is_few = id.class == Class::Task && here < self.io.vault.store().capacity_bytes() / STORE_FOR_HELD_UP_TASKS;
        let arrival = if (is_doubtful || is_behind_a_doubt) && !is_few {
            Arrival::InDoubt
        } else if id.class.is_urgent() {
            Arrival::Urgent
        } else {
            Arrival::Ordinary
        };
        let is_in_turn = !is_doubtful && predecessors.all(|span| self.is_past(span.flow(id), span));
        let need = Need { arrival, bytes, is_in_turn };
        if let Some(refused) = self.inbox.turned_away.get_mut(&id) {
            refused.retain_mut(|one| {
                one.pieces.remove(message.clone());
                !one.pieces.is_empty()
            });
        }
        let placement = need.place(self.room()).inspect_err(|_| {
            self.turn_away(id, message.clone(), need);
            self.note_shut_out(key, piece, age, is_doubtful);
        });
        match placement? {
            Placement::Store if pieces > 1 => {
                _ = self
                    .inbox
                    .arriving
                    .insert(key, Arriving { pieces, bytes_each, arrival, progress: (0, self.io.now()) })
            }
            Placement::Store => {}
            Placement::EscapeBuffer => self.let_into_escape_buffer(key, pieces, bytes),
        }
        Ok(())
    }

    fn turn_away(&mut self, id: FlowId, message: Range<Seq>, need: Need) {
        let refused = self.inbox.turned_away.entry(id).or_default();
        let is_alike = |one: &&mut TurnedAway| {
            Need { bytes: need.bytes, ..one.need } == need
                && one.need.bytes.abs_diff(need.bytes) <= NEEDS_ALIKE_WITHIN
                && one.pieces.iter().len() < MOST_RANGES_TURNED_AWAY
        };
        if let Some(alike) = refused.iter_mut().find(is_alike) {
            alike.pieces.insert(message);
            alike.need.bytes = alike.need.bytes.max(need.bytes);
        } else if refused.len() < MOST_TURNED_AWAY {
            refused.push(TurnedAway { pieces: message.into(), need });
        }
    }

    fn let_into_escape_buffer(&mut self, id: MessageId, pieces: u64, bytes: u64) {
        let stored = self.io.flows.get(&id.flow).map(|flow| flow.held().clone()).unwrap_or_default();
        self.io.vault.escape_buffer.let_in(id, Ranges::from(id.seq..id.seq + pieces).without(&stored), bytes);
    }

    /// Frees the room that was kept for messages which are whole, gone or stalled, and finds other room if that has been
    /// taken. Returns when to look again.
    pub(super) fn review_arrivals(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.io.now();
        let arriving: Vec<_> = self.inbox.arriving.range(messages_of(id)).map(|(&first, &one)| (first, one)).collect();
        for (first, Arriving { pieces, bytes_each, arrival, progress }) in arriving {
            let here = pieces_here(self.io.flows, first, pieces);
            let bytes = (pieces - here) * bytes_each;
            let progress = if here == progress.0 { progress } else { (here, now) };
            self.inbox.arriving.entry(first).and_modify(|one| one.progress = progress);
            if [0, pieces].contains(&here) || progress.1 + KEPT_WITHOUT_A_PIECE <= now {
                self.inbox.arriving.remove(&first);
            } else if arrival != Arrival::InDoubt
                && self.room().admit_rest(bytes).is_err()
                && self.room().escape_buffer_can_take(bytes)
            {
                self.inbox.arriving.remove(&first);
                self.let_into_escape_buffer(first, pieces, bytes);
            }
        }
        self.inbox.arriving.range(messages_of(id)).map(|(_, one)| one.progress.1 + KEPT_WITHOUT_A_PIECE).min()
    }

    /// Sees out what has been delivered, and what nobody is sending any more.
    pub(super) fn review_escape_buffer(&mut self, id: FlowId) {
        for (first, pieces) in self.io.vault.escape_buffer.messages_of(id).collect::<Vec<_>>() {
            let has_entry = self.ledger_mut(id).queued.contains(first.seq);
            let flow = self.io.flows.entry(id).or_default();
            let is_begun = flow.held().contains(first.seq) || !flow.held().intersection(&pieces).is_empty();
            let is_attended = flow.relay.exchanges().iter().any(|exchange| !exchange.has.is_empty());
            if !(is_begun && (is_attended || has_entry)) {
                flow.discard(&pieces, Proof::Unusable, self.io.vault);
                self.io.vault.escape_buffer.forget(first);
            }
        }
    }
}

fn pieces_here(flows: &Flows, id: MessageId, pieces: u64) -> u64 {
    flows.get(&id.flow).map_or(0, |flow| flow.held().intersection(&(id.seq..id.seq + pieces).into()).count())
}
