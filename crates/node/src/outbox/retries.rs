//! How long before a retry its first try can have been accepted.
//!
//! A retry usually follows a restart, when the date is a guess, and is sealed with the longest time that any clock allows.
//! That can put it in doubt at a destination that lost its disk well before. So it is dated again once the date is known.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, MessageId, Ranges, Wire, wire_struct};

use super::Booking;
use crate::clock::{Age, Stamp};
use crate::context::Source;
use crate::notes::Note;
use crate::piece::Retried;
use crate::vault::NoteSlot;

/// Those of further flows keep the date that they were sealed with.
const STORE_BYTES_A_FLOW: u64 = 8192;
/// More than a calendar drifts while its date is a guess.
const DRIFT_MS: i64 = 1000;

/// Those of one flow that were accepted on a guessed date.
#[derive(Clone, Debug)]
pub struct Guessed {
    flow: FlowId,
    pieces: Ranges,
    /// The date of their earliest booking.
    booked_s: u32,
    /// The calendar's offset as they were accepted.
    offset_ms: i64,
}
wire_struct!(Guessed { flow, pieces, booked_s, offset_ms });

pub type GuessedRetries = BTreeMap<FlowId, (Guessed, NoteSlot)>;

impl Source<'_> {
    pub(super) fn note_retry(&mut self, booking: Booking) {
        let (flow, booked_s, offset_ms) = (booking.id.flow, booking.booked_s, self.clock.offset_ms());
        let most = self.vault.store().capacity_bytes() / STORE_BYTES_A_FLOW;
        let all = &mut self.outbox.guessed_retries;
        if self.clock.is_guessing() && (all.contains_key(&flow) || (all.len() as u64) < most) {
            let none = Guessed { flow, pieces: Ranges::default(), booked_s, offset_ms };
            let (guessed, _) = all.entry(flow).or_insert((none, NoteSlot::default()));
            guessed.pieces.insert(booking.pieces());
            (guessed.booked_s, guessed.offset_ms) = (guessed.booked_s.min(booked_s), guessed.offset_ms.max(offset_ms));
        }
    }

    /// It goes into the commit of the retries that the flow has just accepted. With no room, a restart leaves them as sealed.
    pub(super) fn save_guessed_retries(&mut self, flow: FlowId) {
        if let Some((guessed, slot)) = self.outbox.guessed_retries.get_mut(&flow).filter(|_| self.clock.is_guessing())
            && self.vault.can_note(guessed.to_bytes().len())
        {
            self.vault.rewrite(slot, &Note::GuessedRetries(guessed.clone()));
        }
    }

    /// Damage can bring an older version back, and either is true.
    pub(super) fn recover_guessed_retries(&mut self, guessed: Guessed, slot: NoteSlot) {
        let replaced = self.outbox.guessed_retries.insert(guessed.flow, (guessed, slot));
        replaced.into_iter().for_each(|(_, slot)| self.vault.erase(slot));
    }

    pub(super) fn forget_ended_retries(&mut self) {
        let is_open = |flow: FlowId, pieces: &Ranges| {
            self.flows.get(&flow).is_some_and(|flow| !flow.held().intersection(pieces).is_empty())
                || self.outbox.lowest_awaited(flow).is_some()
        };
        let ended = self.outbox.guessed_retries.iter().filter(|&(&flow, (one, _))| !is_open(flow, &one.pieces));
        for flow in ended.map(|(&flow, _)| flow).collect::<Vec<_>>() {
            self.outbox.guessed_retries.remove(&flow).into_iter().for_each(|(_, slot)| self.vault.erase(slot));
        }
    }

    /// The most that has passed since a guessed retry was booked, once the date is known.
    pub(super) fn redated_ms_ago(&self, id: MessageId, stamp: Stamp) -> Option<u64> {
        let (guessed, _) = self.outbox.guessed_retries.get(&id.flow).filter(|(one, _)| one.pieces.contains(id.seq))?;
        // A calendar that has been put back would make the booking look newer than it is.
        let is_sound =
            !self.clock.is_guessing() && self.clock.offset_ms() >= guessed.offset_ms.saturating_sub(DRIFT_MS);
        let ago_ms = u64::try_from(self.clock.date_ms().end() - i64::from(guessed.booked_s) * 1000).ok()?;
        (is_sound && ago_ms >= self.clock.age(stamp).least).then_some(ago_ms + DRIFT_MS.unsigned_abs())
    }

    /// For one of this node's own messages. It is zero for one that is no retry.
    pub(super) fn first_try_earlier_s(&self, id: MessageId, stamp: Stamp, retried: Retried) -> u32 {
        let earlier_s = |ago_ms: u64| {
            let (age, _) = self.clock.ages_together(stamp, self.clock.stamp(Age::default()));
            u32::try_from(ago_ms.checked_sub(age.least)?.div_ceil(1000)).ok()
        };
        retried.earlier_s().min(self.redated_ms_ago(id, stamp).and_then(earlier_s).unwrap_or(u32::MAX))
    }
}
