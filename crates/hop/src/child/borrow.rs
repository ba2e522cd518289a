//! A relay in a busy cell holds its own rounds inside its turns, so that they collide with nothing.
//!
//! It asks for a turn that is long enough for its call, its children's frames and its own. Its parent needs to know only
//! that such a turn is of little use if it is cut short.

use core::time::Duration;

use embermesh_bundle::Instant;

use super::Child;
use crate::lane::Lane;
use crate::meeting::PLACING_BYTES;
use crate::station::Station;
use crate::wire::{KNOCK_BYTES, Need, Rank, Size};

/// A relay lets claims gather for this long, its own readings too. Each turn costs it a call and a frame.
pub const GATHERING: Duration = Duration::from_secs(7);

/// The round that a relay would hold next.
#[derive(Clone, Copy, Debug)]
pub struct Wish {
    pub at: Instant,
    pub rank: Rank,
    /// With its call.
    pub time: Duration,
    /// What it is expected to bring, to be passed on.
    pub bytes: usize,
}

impl Child {
    /// Call it before each poll.
    pub fn set_wish(&mut self, wish: Option<Wish>) {
        self.wish = wish.filter(|_| self.joining.is_none());
    }

    /// As a turn begins, and after each round in it: how much of it the relay's next round may take. What waits here comes first, so a
    /// relay takes in no more than it can pass on.
    pub fn lend(&mut self, station: &Station) -> Option<Duration> {
        let (timing, meeting) = (&station.timing, self.meeting.as_ref().filter(|_| self.joining.is_none())?);
        let turn = self.turn.as_mut().filter(|turn| turn.at <= station.now && !turn.is_begun && turn.may_lend)?;
        let most = if core::mem::replace(&mut turn.is_lent, true) { turn.bytes } else { turn.bytes * 2 / 3 };
        turn.may_lend = false;
        let lanes = &Lane::ALL[..if self.promised.is_some_and(|(_, rank)| rank == Rank::Urgent) { 1 } else { 2 }];
        let waiting: usize = lanes.iter().map(|&lane| meeting.waiting(lane) + meeting.in_flight(lane)).sum();
        let own = KNOCK_BYTES + PLACING_BYTES / 2 + waiting.min(most);
        (turn.at + timing.turn(turn.bytes) - station.now).checked_sub(timing.turn(own))
    }

    /// Whether the relay has had a chance to hold a round in the present turn.
    pub fn has_lent(&self) -> bool {
        self.turn.is_some_and(|turn| turn.is_lent)
    }

    /// The relay's own round takes its turn until then.
    pub fn resume_at(&mut self, at: Instant, station: &Station) {
        if let Some(turn) = self.turn.as_mut().filter(|turn| turn.is_lent && !turn.is_begun) {
            let left = turn.at + station.timing.turn(turn.bytes) - at;
            turn.may_lend = true;
            (turn.at, turn.bytes) = (at, station.timing.bytes_of_turn(left).max(KNOCK_BYTES));
        }
    }

    pub(super) fn with_wish(&self, own: Option<Need>, station: &Station) -> Option<Need> {
        let Some(wish) = self.wish else { return own };
        // A turn that goes ahead of others is for nothing but what is urgent.
        let is_urgent = wish.rank == Rank::Urgent && wish.at <= station.now;
        let own = match own {
            Some(own) if own.rank == Rank::Urgent && !is_urgent => return Some(own),
            own => own.filter(|own| own.rank == Rank::Urgent || !is_urgent),
        };
        let own_after = own
            .map(|own| if own.after.is_zero() || own.rank == Rank::Urgent { own.after } else { own.after + GATHERING });
        let after = own_after.into_iter().fold(wish.at - station.now, Duration::min);
        let own = own.filter(|own| own.after <= after);
        let bytes = own.map_or(KNOCK_BYTES, |own| own.size.bytes()) + wish.bytes;
        let size =
            Size::at_least(station.timing.bytes_of_turn(wish.time + station.timing.turn(bytes)) + KNOCK_BYTES / 2);
        Some(Need { rank: own.map_or(wish.rank, |own| own.rank.min(wish.rank)), size, after, is_lent: true })
    }
}
