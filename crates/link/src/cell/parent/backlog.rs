//! How a round makes room for backlogs, and what it then leaves to others.
//!
//! A *burst* is a turn of several full frames, or a [tail](super::tail).

use std::time::Duration;

use embermesh_hop::station::Station;
use embermesh_hop::timing::{Timing, steps_in};
use embermesh_hop::wire::{Call, Level, Size};

use super::Parent;
use super::member::Member;
use super::pace::{CROWD, ROUND};
use super::schedule::{Claim, Room};

/// A short round lasts for so many frames. That is long enough to hide the modems' delay.
const SHORT_ROUND: u32 = 12;
/// While backlogs wait, others knock for one part in this many of the time. Joins then take up to half of it.
const JOINERS_PART: u32 = 8;
/// Those who have waited for a burst draw among so many slots, with their strain.
const WAITERS_SLOTS: u32 = 8;
/// Another cell's backlog is remembered for so many frames.
const REMEMBERED_FOR: u32 = 100;
/// It takes about so many slots for a hub to learn that another, which it cannot hear, has begun a round.
const BLIND_SLOTS: u32 = 32;
/// A child hears nobody else during a tail, and its parent cannot tell who is trying. So one in this many has a long gap anyway.
const TAILS_APART: u32 = 3;
/// So many slots bring as many joiners as a call can serve.
const JOINERS_SLOTS: u32 = 16;

#[derive(Default)]
pub struct Bursts {
    /// The slots among which a hub draws, since its large rounds have failed beside other cells' bursts.
    pub window: u32,
    was_large: bool,
    tails: u32,
}

impl Bursts {
    pub fn handle_outcome(&mut self, has_succeeded: bool, station: &Station) {
        // Few neighbours can hide only a few other hubs.
        let most = steps_in(2 * ROUND, station.timing.slot()).min(2 * BLIND_SLOTS * station.crowd);
        self.window = match !has_succeeded && self.was_large && hears_bursts(station) {
            true => (2 * self.window).max(BLIND_SLOTS).min(most),
            false => self.window * 4 / 5,
        };
    }
}

fn hears_bursts(station: &Station) -> bool {
    station.backlog_heard_at.is_some_and(|at| station.now < at + station.timing.stride() * REMEMBERED_FOR)
}

impl Room {
    /// Whoever comes into earshot waits for a round to end, and for one more at each step of its join.
    pub fn shorten(&mut self, claims: &[Claim], pause: Duration, timing: &Timing) {
        let frames = if claims.iter().any(|claim| claim.is_joining) { SHORT_ROUND / 2 } else { SHORT_ROUND };
        self.round = self.round.min((timing.stride() * frames).max(2 * pause) + 4 * self.guard);
    }

    /// As much of a tail of so many `calls` as fits behind the turns of a call.
    pub fn tail_of(&self, call: &Call, calls: u32, timing: &Timing) -> Level {
        let turns: Duration = call.turns(timing).map(|(_, size, _)| timing.turn(size.bytes()) + self.guard).sum();
        let fitting = steps_in(self.round.saturating_sub(turns), timing.stride());
        Level::at_least(if turns.is_zero() { 0 } else { calls.min(fitting) })
    }
}

impl Parent {
    pub(super) fn has_burst(&self, call: &Call, timing: &Timing) -> bool {
        let is_long = |(seat, size, _): (_, Size, _)| size.bytes() > 2 * timing.frame_bytes && !self.is_lent(seat);
        call.terms.tail.get() > 0 || call.turns(timing).any(is_long)
    }

    /// The least gap after a call that takes so much `airtime`, for those who are not in the cell.
    pub(super) fn gap_for_others(&mut self, call: &Call, airtime: Duration, station: &Station) -> Duration {
        let (now, timing, is_carrier) = (station.now, &station.timing, station.role.is_carrier());
        let (wanted, share) = (self.pace.take_join_gap(timing), (airtime + call.round(timing)) / JOINERS_PART);
        let has_burst = self.has_burst(call, timing);
        let is_waiting = |member: &Member| {
            member.given.is_none() && member.asked.is_some_and(|asked| asked.due.max(member.rests_until) <= now)
        };
        let most =
            match (has_burst, self.members.iter().filter(|it| is_waiting(it)).map(|it| it.joining.is_some()).min()) {
                (false, None) => wanted,
                (false, Some(true)) => share.max(timing.slot() * JOINERS_SLOTS),
                _ => share,
            };
        let for_joiners = wanted.min(most);
        let is_long = has_burst || is_carrier && call.round(timing) > 2 * timing.frame();
        self.bursts.was_large = call.turns(timing).count() > 2 || has_burst;
        self.bursts.tails = (self.bursts.tails + u32::from(call.terms.tail.get() > 0)) % TAILS_APART;
        let yields = hears_bursts(station) && is_long || call.terms.tail.get() > 0 && self.bursts.tails == 0;
        // A rival's first frame must be heard before the next call goes.
        let for_rivals = timing.first_frame_within(timing.frame_bytes) + timing.slot() * WAITERS_SLOTS;
        // A carrier always expects joiners, and the alerts of a crowd must get past its backlogs.
        let has_backlog =
            |member: &Member| member.asked.is_some_and(|it| it.bytes > 2 * timing.frame_bytes && !it.is_lent);
        let is_open = is_carrier || self.crowd() >= CROWD && self.members.iter().any(has_backlog);
        for_joiners.max(share * is_open.into()).max(for_rivals * yields.into())
    }
}
