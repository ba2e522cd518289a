//! A parent that takes no bookings *replies*: it answers a child as soon as that has finished speaking.
//!
//! The frame keeps quiet those who could spoil its reply, and a reply with a turn those who could spoil the next frame. An answer that
//! comes later has no such cover, and its child has meanwhile sent again.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::station::Station;
use embermesh_hop::timing::SYNC;
use embermesh_hop::wire::Seat;

use super::Parent;
use super::schedule::Claim;
use crate::Lane;

impl Parent {
    /// A child has said all that it will until it is answered. That ends a round in which it had the only turn.
    pub(super) fn end_speech(&mut self, seat: Seat, station: &mut Station) {
        let goes_on = |round: &super::Round| {
            round.seats.iter().any(|other| *other != seat) || round.tail.is_some() || round.is_lent
        };
        if !self.pace.replies || self.round.as_ref().is_some_and(goes_on) {
            return;
        }
        self.end_turns(station);
        self.speaker = Some((seat, station.now));
    }

    /// The child that has just finished.
    pub(super) fn speaker(&self, now: Instant) -> Option<Seat> {
        self.speaker.filter(|(_, at)| now <= *at + 2 * SYNC).map(|(seat, _)| seat)
    }

    /// When its reply is due, if it has one coming. A further turn waits for the gap after a burst, and nothing goes during
    /// another cell's exchange.
    pub(super) fn reply_at(&self, station: &Station) -> Option<Instant> {
        let (now, member) = (station.now, &self.members[usize::from(self.speaker(station.now)?)]);
        let is_due = member.due().into_iter().any(|due| due <= now);
        let awaits_gap = (member.asked.is_some() || self.is_closing && member.owed.is_none())
            && now < self.pace.free_at[Lane::Urgent as usize];
        let yields = now < self.pace.yields_until && now < member.due()[Lane::Urgent as usize];
        (is_due && !yields && !awaits_gap && !station.floor.is_held(now)).then_some(self.pace.synced_at)
    }

    /// Where cells overlap, only the `speaker` is sure to hear the call. Another's burst would idle the whole cell if that missed it.
    /// On a quick modem that costs no more than the exchange in which it would ask again.
    pub(super) fn keep_bursts_for(
        &self,
        speaker: Option<Seat>,
        seats: &[Seat],
        claims: &mut [Claim],
        station: &Station,
    ) {
        if self.pace.replies && station.is_amid_rivals() && !station.timing.is_quick() {
            let others = seats.iter().zip(claims).filter(|(seat, it)| Some(**seat) != speaker && !it.has_urgent_turn());
            others.for_each(|(_, claim)| claim.turn_bytes = claim.turn_bytes.min(station.timing.frame_bytes));
        }
    }

    /// See [`Station::notice_delay`]. A parent that took its turns for missed would call again, over the very frames that it awaits.
    pub fn handle_delay(&mut self, delay: Duration) {
        if let Some(round) = self.round.as_mut().filter(|round| !round.is_timed && !round.is_lent) {
            round.ends_at += delay;
        }
    }
}
