//! Backlogs take turns, and their receiver gives the turns.
//!
//! A sender that says `More` and is not invited falls silent, and its receiver polls it when it has room. So in an
//! overload hardly anybody contends, and what is far from a post cannot drown what is near.

use embermesh_bundle::{Instant, NodeId};
use rand::Rng;

use super::Modem;
use super::access::Access;
use super::wire::{BARE_BYTES, Cue};
use crate::Lane;

/// A backlog is invited for about this long, though no fewer and no more times than these. Then others have a chance.
const TURN_S: f32 = 1.3;
const SHORTEST_TURN: f32 = 3.0;
const LONGEST_TURN: f32 = 40.0;
/// For each frame that it passes on, a relay with a backlog takes this part of one.
const CREDIT: f32 = 0.5;
/// A relay that can pass on nothing still takes a frame from a peer that has waited so many.
const OVERDUE: f32 = 400.0;
/// No backlog is invited while urgent bytes have had so many tries.
const PRESSING_TRIES: u8 = 2;
/// A backlog that is declined asks again after so many frames at least, in case it has been forgotten.
const YIELD: f32 = 80.0;
/// The same for a lane that has no backlog, if the peer is short of airtime.
const SHORT_YIELD: f32 = 12.0;
/// Each time in a row doubles those waits, so many times at most.
const MOST_DECLINES: u8 = 3;

/// The normal lane's turns in one meeting, both ways.
#[derive(Default)]
pub struct Turns {
    declines: u8,
    /// Until then it sends only if it is invited.
    pub yields_until: Instant,
    /// Until then the peer's neighbours leave room for a frame of this node's.
    pub invited_until: Instant,
    /// Since when the peer's backlog has gone uninvited.
    waits_since: Option<Instant>,
    /// The number of the last frame that invited it, until the peer has acknowledged that.
    invitation: Option<u64>,
}

impl Turns {
    pub fn invite(&mut self, now: Instant, number: u64) {
        (self.waits_since, self.invitation) = (self.waits_since.map(|_| now), Some(number));
    }

    /// The peer waits to be polled until it is known to have heard an invitation. No other frame of its shows that it does not.
    pub fn heard(&mut self, now: Instant, acked: u64, has_more: bool) {
        let was_invited = self.invitation.take_if(|number| *number == acked).is_some();
        self.waits_since = self.waits_since.filter(|_| !was_invited).or(has_more.then_some(now));
    }

    pub fn invited(&mut self, now: Instant, access: &Access) {
        (self.invited_until, self.yields_until) = (now + access.round_trip() / 2, now);
    }

    pub fn declined(&mut self, now: Instant, will_be_polled: bool, access: &Access, dice: &mut impl Rng) {
        let frames = if will_be_polled { YIELD } else { SHORT_YIELD } * f32::from(self.declines).exp2();
        self.yields_until = now + access.frames(frames * dice.random_range(1.0..2.0));
        self.declines = (self.declines + 1).min(MOST_DECLINES);
    }

    pub fn drained(&mut self) {
        self.declines = 0;
    }
}

/// The invitations that one radio gives.
#[derive(Default)]
pub struct Host {
    in_a_row: u8,
    /// How many it may give though it has a backlog of its own.
    credit: f32,
}

impl Host {
    pub fn passed_on(&mut self) {
        self.credit = (self.credit + CREDIT).min(SHORTEST_TURN);
    }

    pub fn invited(&mut self) {
        self.credit = (self.credit - 1.0).max(0.0);
    }
}

impl Modem {
    /// Whether a peer has a backlog that is welcome now.
    pub(super) fn owes_poll(&self, id: NodeId) -> bool {
        self.meetings[&id].turns.waits_since.is_some() && self.has_room_for(id)
    }

    /// Whether the reply to this cue invites a full frame.
    pub(super) fn invites(&mut self, id: NodeId, cue: Cue, is_short: bool) -> bool {
        let waited = self.now - self.meetings[&id].turns.waits_since.unwrap_or(self.now);
        let is_welcome = match cue {
            Cue::Knock => true,
            Cue::More => !is_short && (waited > self.access.frames(OVERDUE) || self.has_room_for(id)),
            _ => false,
        };
        let turn = (TURN_S / self.access.round_trip().as_secs_f32()).clamp(SHORTEST_TURN, LONGEST_TURN);
        // An urgent backlog does not wait to be polled, so it would never leave this radio the quiet to speak in.
        // No call can follow a reply that knocks in its turn.
        let needs_floor =
            cue == Cue::Knock && self.has_call_due() && !self.meetings[&id].exchange.has_more(Lane::Urgent);
        // Even where there are no others, a newcomer needs a gap to be heard in.
        let is_turn_over =
            f32::from(self.host.in_a_row) >= if self.crowd > 1 || needs_floor { turn } else { LONGEST_TURN };
        if is_turn_over && needs_floor {
            self.access.take_floor();
        } else if is_turn_over {
            self.access.hush(self.now, BARE_BYTES, &mut self.dice);
        }
        let invites = is_welcome && !is_turn_over;
        self.host.in_a_row = if invites { self.host.in_a_row.saturating_add(1) } else { 0 };
        invites
    }

    fn has_call_due(&self) -> bool {
        self.beacons.due() <= self.now || self.attempts.values().any(|attempt| attempt.at <= self.now)
    }

    fn has_room_for(&self, id: NodeId) -> bool {
        let others = || self.meetings.iter().filter(|(other, _)| **other != id).map(|(_, meeting)| meeting);
        // Urgent bytes that keep failing need the neighbourhood to fall quiet.
        let is_pressed = others().any(|meeting| meeting.tries() >= PRESSING_TRIES && meeting.exchange.has_urgent());
        !is_pressed && (self.host.credit >= 1.0 || !others().any(|meeting| meeting.exchange.has_more(Lane::Normal)))
    }
}
