//! How a round makes room for backlogs, and what it then leaves to others.
//!
//! A *burst* is a turn of several full frames, or a [tail](super::tail).

use std::time::Duration;

use embermesh_bundle::Role;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{LAG, Timing, steps_in};
use embermesh_hop::wire::{Call, Level, Size};

use super::Parent;
use super::member::Member;
use super::pace::CROWD;
use super::schedule::{Claim, Room};

/// A short round lasts for so many frames. That is long enough to hide the modems' delay.
const SHORT_ROUND: u32 = 12;
/// Tasks begin at a post, and wait for the burst that it is taking in. So that lasts for only so many.
const POSTS_BURST: u32 = 9;
/// However many turns it has, a tail still gets so many.
const LEAST_TAIL: u32 = 2;
/// While backlogs wait, others knock for one part in this many of the time. Joins then take up to half of it.
const JOINERS_PART: u32 = 8;
/// Those who have waited for a burst draw among so many slots, with their strain.
const WAITERS_SLOTS: u32 = 8;
/// Another cell's backlog is remembered for so many frames.
const REMEMBERED_FOR: u32 = 100;
/// It takes about so many slots for a hub to learn that another, which it cannot hear, has begun a round.
pub const BLIND_SLOTS: u32 = 12;
/// Nobody else is heard between bursts that follow each other closely. So one in this many has a long gap anyway.
const BURSTS_APART: u32 = 3;
/// So many slots bring as many joiners as a call can serve.
const JOINERS_SLOTS: u32 = 16;

#[derive(Default)]
pub struct Bursts {
    /// The slots among which a hub draws, since its rounds have failed beside other cells' bursts.
    pub window: u32,
    count: u32,
}

impl Bursts {
    /// A round has ended that took so much `time`. Two hubs that tried again at once would collide again.
    pub fn handle_outcome(&mut self, has_succeeded: bool, time: Duration, station: &Station) {
        let most = steps_in(2 * time, station.timing.slot()).max(4 * BLIND_SLOTS);
        self.window = match !has_succeeded && (hears_bursts(station) || station.is_amid_rivals()) {
            true => (2 * self.window).clamp(BLIND_SLOTS, most),
            false => self.window / 2,
        };
    }
}

fn hears_bursts(station: &Station) -> bool {
    station.backlog_heard_at.is_some_and(|at| station.now < at + station.timing.stride() * REMEMBERED_FOR)
}

impl Room {
    /// Whoever comes into earshot waits for a round to end, and for one more at each step of its join.
    pub fn shorten(&mut self, claims: &[Claim], (pause, counter): (Duration, u8), station: &Station) {
        let timing = &station.timing;
        self.short = Some(counter);
        let frames = if claims.iter().any(|claim| claim.is_joining) { SHORT_ROUND / 2 } else { SHORT_ROUND };
        let short = timing.stride().max(LAG / 2) * frames;
        let has_burst = claims.iter().any(|claim| claim.turn_bytes > 2 * timing.frame_bytes);
        let at_post = (timing.stride() * POSTS_BURST).max(LAG / 2 * SHORT_ROUND);
        // Where cells take turns, a shorter burst would only slow their chain.
        let short =
            if has_burst && station.role == Role::Post && !hears_bursts(station) { short.min(at_post) } else { short };
        self.round = self.round.min(short.max(2 * pause) + 4 * self.guard);
    }

    /// As much of a tail of so many `calls` as fits behind the turns of a call.
    pub fn tail_of(&self, call: &Call, calls: u32, timing: &Timing) -> Level {
        let turns: Duration = call.turns(timing).map(|(_, size, _)| timing.turn(size.bytes()) + self.guard).sum();
        let fitting = steps_in(self.round.saturating_sub(turns), timing.stride());
        let fitting = if self.short.is_some() { fitting.max(LEAST_TAIL) } else { fitting };
        Level::at_least(if turns.is_zero() { 0 } else { calls.min(fitting) })
    }
}

impl Parent {
    /// A child that has more to say than it asked for would need another exchange. So the last turn gets as long as that would
    /// take, and gives back what it does not use.
    pub(super) fn widen_last_turn(&self, call: &mut Call, timing: &Timing) {
        let last = call.turns(timing).last().filter(|_| !call.terms.books && !self.pace.is_thrifty());
        let Some((seat, size, _)) = last else { return };
        let member = &self.members[usize::from(seat)];
        // Short datagrams pass where long ones are lost. A child that is held would fill the turn with its backlog.
        if member.vigil.failures <= 1 && member.joining.is_none() && !(member.is_held && timing.is_quick()) {
            let wider = Size::at_most((size.bytes() + steps_in(LAG, timing.byte) as usize).min(timing.frame_bytes));
            call.entries.iter_mut().filter(|it| it.seat == seat).for_each(|it| it.turn = Some(size.max(wider)));
        }
    }

    pub(super) fn has_burst(&self, call: &Call, timing: &Timing) -> bool {
        let is_long = |(seat, size, _): (_, Size, _)| size.bytes() > 2 * timing.frame_bytes && !self.is_lent(seat);
        self.is_closing || call.terms.tail.get() > 0 || call.turns(timing).any(is_long)
    }

    /// The long gap after a burst of readings is only in case of other cells. Unless those are heard, a task need not wait for it.
    pub(super) fn open_gap_to_tasks(&mut self, call: &Call, station: &Station) {
        let is_speculative = !hears_bursts(station) && self.has_burst(call, &station.timing);
        if !call.terms.books && !self.pace.is_thrifty() && (is_speculative || station.is_hurried()) {
            self.pace.let_urgent_pass(&station.timing);
        }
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
                (false, None) if call.terms.books || !is_carrier => wanted,
                (false, None | Some(true)) => share.max(timing.slot() * JOINERS_SLOTS),
                _ => share,
            };
        let for_joiners = wanted.min(most);
        let is_long = has_burst || is_carrier && call.round(timing) > 2 * timing.frame();
        let is_unbroken = call.terms.tail.get() > 0 || has_burst && !call.terms.books;
        self.bursts.count = self.bursts.count.wrapping_add((is_unbroken && !self.is_closing).into());
        // A quick modem's bursts are short beside that gap, which is mostly the modems' delay.
        let apart = BURSTS_APART + u32::from(timing.stride() < LAG / 2);
        let yields = hears_bursts(station) && is_long || is_unbroken && self.bursts.count.is_multiple_of(apart);
        // A rival's first frame must be heard before the next call goes.
        let for_rivals = timing.first_frame_within(timing.frame_bytes) + timing.slot() * WAITERS_SLOTS;
        // A carrier always expects joiners, and the alerts of a crowd must get past its backlogs.
        let has_backlog =
            |member: &Member| member.asked.is_some_and(|it| it.bytes > 2 * timing.frame_bytes && !it.is_lent);
        let is_open = is_carrier || self.crowd() >= CROWD && self.members.iter().any(has_backlog);
        for_joiners.max(share * is_open.into()).max(for_rivals * yields.into())
    }
}
