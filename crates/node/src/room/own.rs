//! Room for this node's own messages, which stay until their receipts come.

use embermesh_api::Refusal;
use embermesh_bundle::{Class, FlowId, NodeId, PIECE_BYTES};
use embermesh_store::Full;

use super::{FINISHING, HALF_OF_THE_CAP, LODGED_REFUSING_FROM, OWN, PASSING_SHARE, Room, URGENT};
use crate::flow::{Flow, flows_to};

/// What storing a piece adds to its body, apart from a certificate or a list of predecessors.
pub const PIECE_OVERHEAD: u64 = 128;
/// What large tasks leave for a *trickle*: a few messages to a destination that can be reached, which will soon be gone
/// again.
const TRICKLE_BYTES: u64 = 6 << 10;
/// A small task may be such a message itself. It leaves room for one piece.
const LEAST_TRICKLE_BYTES: u64 = PIECE_BYTES as u64 + PIECE_OVERHEAD + QUESTION_BYTES;
/// What a trickle leaves for a question to its destination.
const QUESTION_BYTES: u64 = 256;
/// What a trickle is allowed for keys and other notes, which in a small store would take all its margin.
const NOTES_BYTES: u64 = 4 << 10;
/// What small tasks leave for the keys of a trickle, which stay for an hour: about 200.
const KEYS_BYTES: u64 = 10 << 10;
/// Each needs an answer, and the smallest destination must have room for both.
const FEW_CONTROLS_BYTES: u64 = 12 << 10;
const RECENT_MS: u64 = 30_000;

impl Room<'_> {
    pub fn largest_message(&self) -> u64 {
        // Each piece of 2 KiB is stored with up to 10% more.
        (self.share(OWN) * 9 / 10).min(self.largest_in_memory())
    }

    /// Whether a reading of this size would fit, with no allowance for a trickle.
    pub fn fits_as_own(&self, bytes: u64) -> Result<(), Full> {
        self.fits(OWN, bytes)
    }

    /// Whether `bytes` fit at the level of their class, and leave `left_bytes` for a trickle.
    pub fn fits_own(&self, class: Class, bytes: u64, left_bytes: u64) -> Result<(), Full> {
        let level = match class {
            Class::Control => FINISHING,
            Class::Task | Class::Alert => URGENT,
            Class::Reading | Class::Bulk => OWN,
        };
        match self.fits(FINISHING, bytes + left_bytes) {
            Err(Full::Cap) => Err(Full::Cap),
            _ => self.fits(level, bytes),
        }
    }

    /// Room that is only kept for arrivals, which may never come, does not make a half-empty store refuse.
    pub fn is_half_empty_with(&self, bytes: u64) -> bool {
        self.fits_beside(0, HALF_OF_THE_CAP, bytes).is_ok()
    }

    /// A few bytes of this node's own may go higher if they will soon be gone again. So may the only message in the
    /// store, since no delivery could make more room for it.
    pub fn is_own_trickle(&self, id: FlowId) -> bool {
        let is_alone = self.outbox.bytes_reserved() == 0 && self.flows.census().bytes == 0;
        is_alone || self.is_passing(id, |flow| self.own_bytes_waiting(flow))
    }

    /// The reports of a trickle stay if nobody reads them, so it must stop while they can still be lodged.
    pub fn fits_own_trickle(&self, bytes: u64, is_lodging_reports: bool) -> Result<(), Full> {
        self.fits(if is_lodging_reports { URGENT } else { FINISHING }, bytes + QUESTION_BYTES)
    }

    /// In a small store, what lies above the usual level is too few bytes for a trickle and its keys. So tasks that
    /// have had more than their own margin stop sooner.
    pub fn left_by_own(&self, class: Class, bytes: u64) -> u64 {
        if !matches!(class, Class::Task | Class::Alert)
            || self.fits(OWN, bytes).is_ok()
            || self.flows.census().urgent_bytes + bytes <= self.share(URGENT - OWN)
        {
            return 0;
        }
        let (trickle_bytes, keys_bytes) =
            if bytes > TRICKLE_BYTES { (TRICKLE_BYTES, NOTES_BYTES) } else { (LEAST_TRICKLE_BYTES, KEYS_BYTES) };
        trickle_bytes + keys_bytes.saturating_sub(self.outbox.keys().stored_bytes())
    }

    /// Refuses a message whose reports would be left on one disk.
    pub fn check_lodged(&self, to: NodeId, class: Class, wants_receipt: bool) -> Result<(), Refusal> {
        // What is delivered makes no report unless it asks for one. An application that has never read any would
        // otherwise stay stopped for good after a partition.
        let is_let_through = self.outbox.reports().last_served_in().is_none() && self.router.route(to).is_some();
        let is_too_much = !matches!(class, Class::Control | Class::Alert)
            && (wants_receipt || (self.outbox.reports_expiry_of(class) && !is_let_through))
            && self.outbox.lodged_bytes() >= self.share(LODGED_REFUSING_FROM);
        if is_too_much { Err(Refusal::ReportsUnread) } else { Ok(()) }
    }

    /// Whether the cancellations that wait for `destination` are so few that another may have a message to itself.
    pub fn has_few_controls_for(&self, destination: NodeId) -> bool {
        let controls = self.flows.range(flows_to(destination));
        let own = controls.filter(|(id, _)| (id.source, id.class) == (self.me, Class::Control));
        own.map(|(_, flow)| flow.bytes()).sum::<u64>() < self.share(PASSING_SHARE).min(FEW_CONTROLS_BYTES)
    }

    /// A node's own messages stay until their receipts come, so all count. But after a destination has lost its disk,
    /// the older ones wait for its operator, and say nothing of the path.
    fn own_bytes_waiting(&self, flow: &Flow) -> u64 {
        if flow.in_doubt().is_empty() {
            return flow.bytes_of(&flow.held().without(&flow.blocked(self.clock.now())));
        }
        let recent = flow.all().rev().take_while(|held| self.clock.age(held.stamp).least < RECENT_MS);
        recent.map(|held| u64::from(held.bytes)).sum()
    }
}
