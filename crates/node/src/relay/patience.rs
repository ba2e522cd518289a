//! Receipts that are held back. On a modem a signed receipt costs more air than the reading that it is for.
//!
//! So each run says how long its giver will wait for one. The destination lets outcomes gather for that long, and
//! meanwhile no holder asks about them or suspects a neighbour. A holder whose patience ends early simply asks.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, Seq};
use embermesh_vault::Origin;
use embermesh_wire::Patience;
pub(super) use embermesh_wire::rules::IDLE_AFTER;

use crate::flow::Holdings;

/// A source that sends seldom has more patience, and is given one part in this many of that if it is longer.
const IDLE_PARTS: u32 = 5;

/// When a holder expects the next receipt of a flow, or its destination owes one.
#[derive(Clone, Copy, Debug, Default)]
pub struct NextReceipt {
    patience: Patience,
    /// The least of the runs that no receipt has covered. A destination goes by this.
    least: Patience,
    /// When the first piece came that no receipt has covered, or the last signed word if that was later.
    since: Option<Instant>,
    /// When the latest piece came, and its number.
    active_at: Instant,
    latest: Option<Seq>,
    has_had_word: bool,
    /// A stalled post has told the source that this piece waits unread.
    pub(super) told_unread: Option<Seq>,
}

impl NextReceipt {
    pub fn patience(self) -> Patience {
        self.patience
    }

    /// Until when silence says nothing of the path.
    pub fn held_back_until(self, now: Instant) -> Option<Instant> {
        Some((self.since? + self.patience.span()).min(self.idle_at())).filter(|&until| now < until)
    }

    pub fn is_held_back(self, now: Instant) -> bool {
        self.held_back_until(now).is_some()
    }

    /// The same for all that a relay knows, since a flow that seems to have stopped may be going another way.
    pub fn may_be_held_back_until(self, now: Instant) -> Option<Instant> {
        Some(self.since? + self.patience.span()).filter(|&until| now < until)
    }

    /// Whether it is in no hurry, and more pieces are likely to come soon.
    pub fn can_ride(self, now: Instant) -> bool {
        self.patience > Patience::NONE && now < self.active_at + IDLE_AFTER / 2
    }

    /// When the destination sends it. Each flow has its own turn, or those that began together would stay in step.
    pub fn turn(self, id: FlowId) -> Option<Instant> {
        let (since, period_ms) = (self.since?, self.least.span().as_millis() as u64);
        let past_ms = (since.as_millis() + id.epoch.bits()).checked_rem(period_ms)?;
        // The first comes late, since a start is when the air is at its scarcest.
        let past_ms = if self.has_had_word { past_ms } else { past_ms / 2 };
        Some((since + Duration::from_millis(period_ms - past_ms)).min(self.idle_at()))
    }

    pub(super) fn handle_pieces(&mut self, patience: Patience, now: Instant) {
        self.active_at = now;
        self.set_patience(patience, now);
    }

    /// A holder has this `patience` now, and `latest` is its highest piece.
    pub(super) fn handle_review(&mut self, patience: Patience, latest: Option<Seq>, now: Instant) {
        if latest > self.latest {
            (self.active_at, self.latest) = (now, latest);
        }
        self.set_patience(patience, now);
    }

    fn idle_at(self) -> Instant {
        self.active_at + IDLE_AFTER.max(self.patience.span() / IDLE_PARTS)
    }

    fn set_patience(&mut self, patience: Patience, now: Instant) {
        self.patience = patience;
        self.least = self.since.map_or(patience, |_| patience.min(self.least));
        self.since.get_or_insert(now);
    }

    pub(super) fn handle_signed_word(&mut self) {
        (self.since, self.has_had_word) = (None, true);
    }
}

/// Whether the application wants the receipt of any of these pieces. It reads them all.
pub(super) fn is_receipt_asked_for(holdings: &Holdings) -> bool {
    holdings.all().any(|held| held.origin == Origin::AcceptedWithReceipt)
}
