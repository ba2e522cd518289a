//! What one neighbour has refused of one flow, and when to ask it again.

use std::time::Duration;

use embermesh_bundle::{Backoff, Instant, Ranges, Seq};
use embermesh_wire::{Purpose, Reason};

use super::aside::Aside;
use super::unproven::Unproven;
use crate::expiring::DatedRanges;

/// The count must outlast each wait and the offer after it, or the waits would never grow.
const COUNT_OUTLASTS: Duration = Duration::from_secs(10);
/// Longer than the pause before refused pieces are offered or asked about again, so each answer renews it.
const BLOCKED_FOR: Duration = Duration::from_secs(90);
/// In frames. On a slow modem, vain offers would otherwise take the air from second copies.
const OFFERS_APART: u32 = 40;
/// How long pieces that were asked of one neighbour are left to it, where it may wait long for its turn on the channel.
pub(super) const EXPECTED_IN_A_CROWD_FOR: Duration = Duration::from_secs(15);

#[derive(Debug, Default)]
pub struct Refusals {
    /// It had no room to take custody of these, and has neither asked for them nor been sent them since.
    no_room: Ranges,
    pub aside: Aside,
    /// A busy destination has these or awaits them from another holder, so they are not offered until that time.
    pub(super) put_off: DatedRanges,
    pub(super) unproven: Option<Box<Unproven>>,
    /// See [`Reason::Blocked`].
    blocked_below: Seq,
    blocked_until: Instant,
    retry_at: [Instant; Purpose::COUNT],
    /// For the pieces that are blocked or set aside, so that their refusal delays no others.
    retry_blocked_at: Instant,
    /// Since it last took anything.
    count: u8,
}

impl Refusals {
    pub fn handle_blocked(&mut self, below: Seq, now: Instant) {
        (self.blocked_below, self.blocked_until) = (below, now + BLOCKED_FOR);
    }

    pub(super) fn handle_wanted(&mut self, pieces: &Ranges) {
        self.no_room.subtract(pieces);
        self.aside.remove(pieces);
    }

    /// If it has only its memory for them, no answer will say that it found room.
    pub fn handle_sent(&mut self, pieces: &Ranges) {
        self.no_room.subtract(pieces);
    }

    pub(super) fn handle_no_room(&mut self, pieces: &Ranges, held: &Ranges) {
        self.no_room = self.no_room.intersection(held).union(pieces);
    }

    pub(super) fn handle_taken(&mut self) {
        self.count = 0;
    }

    /// `is_blocked` if it refused only pieces that others may overtake. A `frame` to it takes so long.
    pub(super) fn back_off(
        &mut self,
        purpose: Purpose,
        reason: Reason,
        is_blocked: bool,
        frame: Duration,
        now: Instant,
    ) {
        let mut retry_at = &mut self.retry_at[purpose as usize];
        if is_blocked {
            *retry_at = now.max(*retry_at);
            retry_at = &mut self.retry_blocked_at;
        }
        // Only a refusal that comes after the last wait has ended lengthens the next. The others are of pieces that
        // were already in flight.
        self.count = self.count.saturating_add(u8::from(now >= *retry_at)).max(1);
        // A live route is retried within seconds, since a relay that is full is also draining.
        let backoff = match (purpose, reason) {
            (_, Reason::Invalid) => Backoff::from_millis(5000, 60_000),
            (Purpose::Forward, _) => {
                Backoff::from_millis(100, ((frame * OFFERS_APART).as_millis() as u64).clamp(4000, 15_000))
            }
            (_, Reason::Needless) => Backoff::from_millis(1000, 8000),
            (Purpose::Mirror, _) => Backoff::from_millis(5000, 15_000),
            _ => Backoff::from_millis(15_000, 120_000),
        };
        *retry_at = now + backoff.wait(self.count - 1);
    }

    /// The rest of the flow goes on meanwhile.
    pub(super) fn put_off(&mut self, pieces: &Ranges, now: Instant) {
        if self.put_off.at <= now {
            self.put_off = DatedRanges { pieces: Ranges::default(), at: now + EXPECTED_IN_A_CROWD_FOR };
        }
        self.put_off.pieces.add(pieces);
    }

    pub fn pause(&mut self, purpose: Purpose, until: Instant) {
        self.retry_at[purpose as usize] = until;
    }

    pub(super) fn resume(&mut self, purpose: Purpose) {
        self.count = self.count.min(1);
        self.pause(purpose, Instant::ZERO);
    }

    pub fn pause_all(&mut self, until: Instant) {
        self.retry_at = [until; Purpose::COUNT];
    }

    pub fn no_room(&self) -> &Ranges {
        &self.no_room
    }

    pub fn blocked(&self, now: Instant) -> Ranges {
        Ranges::from(0..if now < self.blocked_until { self.blocked_below } else { 0 })
    }

    pub fn retry_at(&self, purpose: Purpose) -> Instant {
        self.retry_at[purpose as usize]
    }

    pub fn retry_blocked_at(&self) -> Instant {
        self.retry_blocked_at
    }

    /// Whether it has refused anything, and taken nothing since.
    pub fn any(&self) -> bool {
        self.count > 0
    }

    pub fn any_for(&self, purpose: Purpose) -> bool {
        self.any() && self.retry_at(purpose) > Instant::ZERO
    }

    pub(super) fn are_over(&self, now: Instant) -> bool {
        self.retry_at.iter().all(|&at| at + COUNT_OUTLASTS * self.any().into() <= now)
            && self.put_off.at <= now
            && self.unproven.as_ref().is_none_or(|unproven| unproven.held_until <= now)
    }
}
