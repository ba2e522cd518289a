//! Backlogs take turns, and their receiver gives the turns.
//!
//! A sender that says `More` and is not invited falls silent, and its receiver polls it when it has room. So in an
//! overload hardly anybody contends, and what is far from a post cannot drown what is near.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;

use super::Modem;
use super::access::Access;
use super::wire::{BARE_BYTES, Cue};
use crate::Lane;

/// A backlog is invited for about this long, though for no fewer and no more frames than these. Then others have a chance.
const TURN_S: f32 = 1.2;
const SHORTEST_TURN: f32 = 4.0;
const LONGEST_TURN: f32 = 40.0;
/// One invitation is for about this long. Its frames must leave enough numbers for the tries that may follow them.
const BURST_S: f32 = 0.45;
const LONGEST_BURST: f32 = 12.0;
/// For each frame that it passes on, a relay with a backlog takes one, which keeps a chain's queues filled.
/// In a crowd it takes only this part of one, since its senders drown other relays.
const CROWDED_CREDIT: f32 = 0.5;
/// Below this load it takes a backlog whatever it has itself, since the air would go unused.
const IDLE: f32 = 0.25;
/// More neighbours than this are a crowd, and that load falls with the square of their number. What collides is not heard as load.
const SPARSE: u32 = 4;
/// A backlog begins no turn while another has waited so many frames longer for its poll.
const SENIORITY: f32 = 100.0;
/// A relay that can pass on nothing still takes a frame from a peer that has waited so many.
const OVERDUE: f32 = 400.0;
/// A backlog that is declined asks again after so many frames at least, in case it has been forgotten.
const YIELD: f32 = 80.0;
/// The same for a lane that has no backlog, if the peer is short of airtime.
const SHORT_YIELD: f32 = 12.0;
/// Each time in a row doubles those waits, so many times at most.
const MOST_DECLINES: u8 = 3;
/// Amid carriers a backlog always waits only so many frames, or a whole pass could go by meanwhile.
const YIELD_IN_A_PASS: f32 = 60.0;
/// A crowd is spread over the time of one frame for each, less the first of these, and over the second at most.
const BEARABLE_ROUND: Duration = Duration::from_secs(6);
const WIDEST_SPREAD: Duration = Duration::from_secs(20);

/// The normal lane's turns in one meeting, both ways.
#[derive(Default)]
pub struct Turns {
    declines: u8,
    /// The last was for the peer's lack of airtime, and promised no poll.
    pub awaits_relief: bool,
    /// Until then it sends only if it is invited.
    pub yields_until: Instant,
    /// Until then this node may begin a burst that the peer's neighbours leave room for, of so many frames.
    pub invited_until: Instant,
    invited_for: u8,
    /// How many frames of its burst are still to go.
    pub sequels: u8,
    /// How many frames the peer would be invited for.
    pub wanted: u8,
    /// Since when the peer's backlog has gone uninvited.
    waits_since: Option<Instant>,
    /// The number of the last frame that invited it.
    invitation: Option<u64>,
}

impl Turns {
    pub fn invite(&mut self, now: Instant, number: u64) {
        (self.waits_since, self.invitation) = (self.waits_since.map(|_| now), Some(number));
    }

    /// The peer waits to be polled until it is known to have heard an invitation. Each frame of the burst that follows shows that.
    pub fn heard(&mut self, now: Instant, acked: u64, has_more: bool) {
        let was_invited = self.invitation == Some(acked);
        self.waits_since = self.waits_since.filter(|_| !was_invited).or(has_more.then_some(now));
    }

    pub fn invited(&mut self, until: Instant, frames: u8) {
        (self.invited_until, self.invited_for) = (until, frames);
    }

    /// How many frames there is room for, from the next on.
    pub fn take_invitation(&mut self, now: Instant) -> u8 {
        let sequels = std::mem::take(&mut self.sequels);
        if now < std::mem::take(&mut self.invited_until) && sequels == 0 { self.invited_for } else { sequels }
    }

    pub fn declined(&mut self, now: Instant, will_be_polled: bool, access: &Access, dice: &mut impl Rng) {
        let frames =
            if will_be_polled { YIELD * access.stretch() } else { SHORT_YIELD } * f32::from(self.declines).exp2();
        let frames = if will_be_polled && access.is_amid_carriers { YIELD_IN_A_PASS } else { frames };
        self.yields_until = now + access.frames(frames * dice.random_range(1.0..2.0));
        self.declines = (self.declines + 1).min(MOST_DECLINES);
    }

    /// The peer has airtime again. No poll will say so.
    pub fn relieved(&mut self, now: Instant) {
        if std::mem::take(&mut self.awaits_relief) {
            self.yields_until = self.yields_until.min(now);
        }
    }

    /// Whether the peer waits to be polled.
    pub fn is_awaited(&self) -> bool {
        self.waits_since.is_some()
    }

    pub fn drained(&mut self) {
        self.declines = 0;
    }
}

/// The invitations that one radio gives.
#[derive(Default)]
pub struct Host {
    in_a_row: u8,
    /// How many it may give though it has a backlog of its own. A burst can overdraw it.
    credit: f32,
}

impl Host {
    pub fn passed_on(&mut self, frames: u8, crowd: u32) {
        let each = if crowd > SPARSE { CROWDED_CREDIT } else { 1.0 };
        let most = SHORTEST_TURN.max(2.0 * f32::from(frames)).max(self.credit);
        self.credit = (self.credit + each * f32::from(frames)).min(most);
    }

    pub fn invited(&mut self, frames: u8) {
        let frames = f32::from(frames);
        self.credit = (self.credit - frames).max(self.credit.min(1.0 - frames));
    }
}

impl Modem {
    /// Loggers that go by the clock all speak in the same second, and each modem would queue its frame before it heard of
    /// the others. So where those in earshot need many seconds for that, a sensor that has been silent first waits at random.
    pub(super) fn break_step(&mut self) {
        for (id, meeting) in &mut self.meetings {
            if std::mem::take(&mut meeting.is_woken) && self.role == Role::Sensor && self.peers[id].role != Role::Sensor
            {
                let round = self.access.frames(self.crowd as f32);
                let spread = round.saturating_sub(BEARABLE_ROUND).min(WIDEST_SPREAD);
                if !spread.is_zero() && self.access.free_at + spread < self.now {
                    meeting.turns.yields_until = meeting.turns.yields_until.max(self.now + spread.mul_f32(self.lot));
                }
            }
        }
    }

    /// When to poll a peer whose backlog was declined.
    pub(super) fn poll_at(&self, id: NodeId) -> Option<Instant> {
        self.meetings[&id].turns.waits_since.and_then(|_| self.room_at(id))
    }

    /// How many full frames the reply to this cue invites.
    pub(super) fn invites(&mut self, id: NodeId, cue: Cue, is_short: bool) -> u8 {
        let waited = self.now - self.meetings[&id].turns.waits_since.unwrap_or(self.now);
        let is_welcome = match cue {
            Cue::Knock => true,
            Cue::More if self.host.in_a_row == 0 && self.longest_wait() > waited + self.access.frames(SENIORITY) => {
                false
            }
            Cue::More => {
                !(is_short && self.owes_others(id))
                    && (waited > self.access.frames(OVERDUE) || self.room_at(id).is_some_and(|at| at <= self.now))
            }
            _ => false,
        };
        let turn = (TURN_S / self.access.burst(1).as_secs_f32()).clamp(SHORTEST_TURN, LONGEST_TURN);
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
        let frames = if is_welcome && !is_turn_over { self.burst_for(id) } else { 0 };
        self.host.in_a_row = if frames > 0 { self.host.in_a_row.saturating_add(frames) } else { 0 };
        frames
    }

    pub(super) fn burst_for(&self, id: NodeId) -> u8 {
        let longest = (BURST_S / self.access.burst(1).as_secs_f32()).clamp(SHORTEST_TURN, LONGEST_BURST);
        self.meetings[&id].turns.wanted.clamp(1, longest as u8)
    }

    /// Of the backlogs that wait to be polled, and whose last polls did not fail.
    fn longest_wait(&self) -> Duration {
        let waits = self.meetings.iter().filter(|(_, one)| one.tries() == 0);
        let waits = waits.filter_map(|(&id, one)| one.turns.waits_since.filter(|_| self.is_listening(id)));
        self.now - waits.min().unwrap_or(self.now)
    }

    fn has_call_due(&self) -> bool {
        self.beacons.due() <= self.now || self.attempts.values().any(|attempt| attempt.at <= self.now)
    }

    /// Whether the normal lane has something to pass on. If not, to invite costs no more airtime than to decline.
    pub(super) fn owes_others(&self, id: NodeId) -> bool {
        let mut others = self.meetings.iter().filter(|(other, _)| **other != id && self.is_way_on(**other));
        others.any(|(_, one)| one.exchange.due(Lane::Normal).is_some_and(|at| at <= self.now))
    }

    /// A hub keeps what it is given, or sends it by another radio, unless its way to a post is on this one.
    fn is_way_on(&self, peer: NodeId) -> bool {
        self.role == Role::Sensor || self.peers[&peer].depth < self.depth
    }

    /// Whether urgent bytes wait for another peer, which is probably still there. Backlogs make way for them.
    pub(super) fn is_pressed(&self, id: NodeId) -> bool {
        let mut others = self
            .meetings
            .iter()
            .filter(|(other, _)| **other != id && self.is_listening(**other) && !self.is_held_back(**other))
            .map(|(_, meeting)| meeting);
        others
            .any(|one| one.exchange.due(Lane::Urgent).is_some_and(|at| at <= self.now) && !one.is_suspect(&self.access))
    }

    /// When a peer's backlog is welcome, as things stand.
    fn room_at(&self, id: NodeId) -> Option<Instant> {
        let mut backlogs =
            self.meetings.iter().filter(|(other, one)| **other != id && one.exchange.has_more(Lane::Normal));
        let is_behind = self.host.credit < 1.0
            && backlogs
                .any(|(other, _)| self.is_way_on(*other) && self.is_listening(*other) && !self.is_held_back(*other));
        let idle = IDLE * (SPARSE as f32 / self.crowd.max(SPARSE) as f32).powi(2);
        (!self.is_pressed(id)).then(|| if is_behind { self.access.load.below_at(idle) } else { Instant::ZERO })
    }
}
