//! How long before a retry its first try can have been accepted.
//!
//! A retry usually follows a restart, when the date is a guess, and is sealed with the longest time that any clock allows.
//! That can put it in doubt at a destination that lost its disk well before. So it is dated again once the date is known.

use std::collections::BTreeMap;

use embermesh_bundle::MessageId;

use super::Booking;
use crate::clock::Stamp;
use crate::context::Source;
use crate::piece::Retried;

/// The rest keep the date that they were sealed with.
const MOST_REDATED: usize = 1024;
/// More than a calendar drifts while its date is a guess.
const DRIFT_MS: i64 = 1000;

/// The date of each one's booking, and the calendar's offset as it was accepted.
pub type GuessedRetries = BTreeMap<MessageId, (u32, i64)>;

impl Source<'_> {
    pub(super) fn note_retry(&mut self, booking: Booking) {
        if self.clock.is_guessing() && self.outbox.guessed_retries.len() < MOST_REDATED {
            self.outbox.guessed_retries.insert(booking.id, (booking.booked_s, self.clock.offset_ms()));
        }
    }

    /// For one of this node's own messages. It is zero for one that is no retry.
    pub(super) fn first_try_earlier_s(&self, id: MessageId, stamp: Stamp, retried: Retried) -> u32 {
        let redated = |&(booked_s, offset_ms): &(u32, i64)| {
            // A calendar that has been put back would make the booking look newer than it is.
            let is_sound = !self.clock.is_guessing() && self.clock.offset_ms() >= offset_ms.saturating_sub(DRIFT_MS);
            let accepted_ms = self.clock.date_ms().end().saturating_sub_unsigned(self.clock.age(stamp).least);
            let earlier_ms = u64::try_from(accepted_ms - i64::from(booked_s) * 1000).ok().filter(|_| is_sound)?;
            u32::try_from((earlier_ms + DRIFT_MS.unsigned_abs()).div_ceil(1000)).ok()
        };
        let redated_s = self.outbox.guessed_retries.get(&id).and_then(redated);
        retried.earlier_s().min(redated_s.unwrap_or(u32::MAX))
    }
}
