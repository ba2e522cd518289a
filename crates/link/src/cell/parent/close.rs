//! How a round ends.
//!
//! A call is lost far more often where cells overlap than within one. So a round with no bookings holds the floor only for as
//! long as its frames come.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::station::Station;
use embermesh_hop::timing::NEVER;
use rand::Rng;

use super::member::Member;
use super::{Parent, Round};
use crate::cell::neighbours::TRIES;

/// A long turn is taken to be unused once so many of its frames are overdue.
const OVERDUE_FRAMES: usize = 2;
/// A child that has been silent for so many turns may have gone, which says nothing of the channel.
const GONE_AFTER: u8 = 2;
const HURRIED_FRAMES: Range<f32> = 0.5..2.5;

impl Parent {
    /// Reckons up a round that has ended. Returns when one that is going on will have.
    pub fn close_round(&mut self, station: &mut Station) -> Option<Instant> {
        let ends_at = self.ends_at(self.round.as_ref()?, station);
        if station.now < ends_at {
            return Some(ends_at);
        }
        if self.round.as_ref()?.ends_at > station.now {
            self.end_turns(station);
        }
        let round = self.round.take()?;
        let members = || round.seats.iter().map(|seat| &self.members[usize::from(*seat)]);
        let is_there = |it: &&Member| !it.is_awaited() || it.vigil.failures < GONE_AFTER || it.vigil.is_heard();
        let (expected, pause) =
            (members().filter(is_there).count(), (self.pace.for_duty, self.pace.replies && !round.is_lent));
        let heard = round
            .seats
            .iter()
            .filter(|seat| self.members[usize::from(**seat)].close_round(pause, round.last_turn.is_some(), station))
            .count();
        if self.pace.is_eager && !station.is_amid_rivals() {
            round.seats.iter().for_each(|seat| self.members[usize::from(*seat)].hurry(station));
        }
        let has_succeeded = heard > 0 && 2 * heard >= expected;
        if expected > 0 && !round.is_lent {
            station.handle_outcome(has_succeeded);
            self.bursts.handle_outcome(has_succeeded, round.ends_at - round.began_at, station);
        }
        if heard == 0 && round.last_turn.is_some() {
            self.pace.forgo_gap();
        }
        let chances = round.seats.iter().filter_map(|seat| self.members[usize::from(*seat)].last_chance(station.now));
        self.pace.end_round(round.ends_at, chances.min().unwrap_or(NEVER));
        match round.tail {
            Some(call) if has_succeeded || heard > 0 && round.last_turn.is_some() => {
                self.tail = Some((round.ends_at, call))
            }
            // Another cell may be at work, and has not been told to keep quiet.
            Some(_) => station.floor.amend(station.handle, station.now, station.now),
            None => {}
        }
        None
    }

    /// The turns of the present round are over sooner than was planned.
    pub(super) fn end_turns(&mut self, station: &mut Station) {
        let Some(round) = &mut self.round else { return };
        let tail = round.tail.as_ref().map_or(Duration::ZERO, |call| call.terms.tail(&station.timing));
        round.ends_at = station.now;
        station.floor.amend(station.handle, station.now, station.now + tail);
    }

    fn ends_at(&self, round: &Round, station: &Station) -> Instant {
        let is_silent = round.seats.last().is_some_and(|seat| self.members[usize::from(*seat)].is_awaited());
        let overdue = station.timing.turn(OVERDUE_FRAMES * station.timing.frame_bytes) + station.timing.guard();
        let unused = round.last_turn.filter(|_| is_silent).unwrap_or_default().saturating_sub(overdue);
        // A hold is rounded, so the last frame may come a little after the end that the others have told.
        let rounding = station.timing.hold_step() / 2 * u32::from(is_silent && round.is_timed);
        round.began_at + (round.ends_at + rounding - round.began_at).saturating_sub(unused)
    }
}

impl Member {
    /// Cuts short the rest after a missed turn, if data waits. On a lossy link those rests would add up to most of the 30 s.
    fn hurry(&mut self, station: &mut Station) {
        let has_data = self.meeting.as_ref().is_some_and(|it| !it.is_settled()) || self.data_bytes() > 0;
        if has_data && (1..=2 * TRIES).contains(&self.vigil.failures) {
            let rest = station.timing.frame().mul_f32(station.dice.random_range(HURRIED_FRAMES));
            self.rests_until = self.rests_until.min(station.now + rest);
        }
    }

    /// Whether it has a turn in which nothing has come.
    fn is_awaited(&self) -> bool {
        self.given.is_some_and(|given| !given.is_heard)
    }
}
