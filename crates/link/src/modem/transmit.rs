//! Chooses a modem's next datagram, and writes it.

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;

use super::Modem;
use super::meeting::clean_cost;
use super::wire::{BARE_BYTES, CALL_BYTES, CUT_OFF, Call, Cue, Depth, Header, Purpose, low_bits};
use crate::ip::FEW;
use crate::wire::Level;
use crate::{Lane, MIN_MTU, Outbound};

/// A parcel that is longer than this, and has been tried so often, waits to be invited.
const RISKY_BYTES: f32 = 170.0;
const KNOCK_LOAD: f32 = 0.42;
/// A covered parcel that is longer than this has almost surely arrived, and is not sent again without asking.
const LONG_RIDER_BYTES: usize = 60;
/// A backlog is invited this many times in a row, and then others have a chance.
const OVERDUE: f32 = 400.0;
const BURST: f32 = 3.0;
/// A reply is awaited for as long as it takes if it is this much longer than the frame that asked for it.
const REPLY_MARGIN: f32 = 40.0;

/// By lane, the earliest that the duty cycle allows a full frame. What belongs to no lane counts as urgent.
pub type Allowed = [Instant; 2];

/// What a modem can send. Of those that are due, the first goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Move {
    Response,
    Reply(NodeId),
    Invited(NodeId),
    Beacon,
    /// Peers have their turns in the order of their numbers, from the one after the last that was asked.
    Ask {
        is_failing: bool,
        lane: Lane,
        turn: u32,
        peer: NodeId,
        is_call: bool,
    },
}

impl Modem {
    pub fn poll_deadline(&self, allowed: Allowed) -> Option<Instant> {
        let mut deadline = self.meetings.values().filter_map(|meeting| meeting.give_up_at(&self.access)).min();
        self.list_moves(allowed, |at, _| at.bring_forward(&mut deadline));
        deadline
    }

    /// Replaces `out` with the next datagram, and returns whether one may be sent now.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        allowed: Allowed,
        source: &mut impl Outbound,
        out: &mut Vec<u8>,
    ) -> bool {
        self.now = self.now.max(now);
        let (was_cut_off, hop) = (self.is_cut_off(), u64::from(clean_cost(&self.access)).max(1));
        if self.role != Role::Post {
            let hops = source.distance().map(|distance| distance.saturating_add(hop / 2) / hop);
            self.depth = hops.map_or(CUT_OFF, |hops| hops.min(u64::from(CUT_OFF) - 2) as Depth);
        }
        if self.is_cut_off() != was_cut_off {
            self.beacons.hurry(self.now, &self.access, self.crowd.max(self.largest_crowd), &mut self.dice);
        }
        loop {
            let mut next: Option<Move> = None;
            self.list_moves(allowed, |at, one| {
                if at <= self.now && next.is_none_or(|next| one < next) {
                    next = Some(one);
                }
            });
            let written = match next {
                None => return false,
                Some(Move::Response) => {
                    self.responses.pop_front().and_then(|(id, it)| self.write_response(id, it, out))
                }
                Some(Move::Beacon) => self.write_beacon(source, out),
                Some(Move::Ask { peer, is_call: true, .. }) => {
                    self.last_asked = peer;
                    self.write_call(peer, out)
                }
                Some(Move::Reply(peer) | Move::Invited(peer) | Move::Ask { peer, .. }) => {
                    self.write_frame(peer, allowed[Lane::Normal as usize] <= self.now, source, out)
                }
            };
            if written.is_some() {
                return true;
            }
        }
    }

    /// Names each thing that there is to send, with the earliest that it may go.
    fn list_moves(&self, allowed: Allowed, mut list: impl FnMut(Instant, Move)) {
        let free_at = self.access.free_at.max(allowed[Lane::Urgent as usize]);
        let mut gates = Lane::ALL.map(|lane| self.access.gate(lane).max(free_at));
        if let Some((_, response)) = self.responses.front() {
            list(free_at.max(self.access.reply_gate(matches!(response, super::Response::Proceed))), Move::Response);
        }
        let meetings = || self.meetings.iter().filter(|(_, meeting)| !meeting.is_spent(&self.access));
        for (&peer, (cue, lane, at)) in meetings().filter_map(|(peer, meeting)| Some((peer, meeting.owed?))) {
            let at = at.max(self.access.reply_gate(matches!(cue, Cue::Knock | Cue::More)));
            gates = gates.map(|gate| gate.max(at));
            list(free_at.max(at).max(allowed[lane as usize]), Move::Reply(peer));
        }
        let gate = gates[Lane::Normal as usize];
        let turn = |peer: NodeId| peer.0.wrapping_sub(self.last_asked.0).wrapping_sub(1);
        for (&peer, meeting) in meetings() {
            if meeting.waits_since.is_some() && self.has_room_for(peer) {
                let poll = Move::Ask { is_failing: false, lane: Lane::Normal, turn: turn(peer), peer, is_call: false };
                list(gate.max(allowed[Lane::Normal as usize]), poll);
            }
            for lane in Lane::ALL {
                let Some(at) = meeting.ask_at(lane).map(|at| at.max(allowed[lane as usize]).max(free_at)) else {
                    continue;
                };
                if at.max(self.now) < meeting.invited_until {
                    list(at, Move::Invited(peer));
                } else {
                    let is_failing = meeting.tries() > 1 && peer == self.last_asked;
                    list(
                        gates[lane as usize].max(at),
                        Move::Ask { is_failing, lane, turn: turn(peer), peer, is_call: false },
                    );
                }
            }
        }
        for (&peer, attempt) in &self.attempts {
            let call = Move::Ask { is_failing: false, lane: Lane::Urgent, turn: turn(peer), peer, is_call: true };
            list(gate.max(attempt.at), call);
        }
        list(gate.max(self.beacons.due()), Move::Beacon);
        if let Some(due) = self.bulletin.due() {
            let due = due + self.access.frames(self.lot * (1 + self.crowd.min(FEW)) as f32 / 2.0);
            list(gate.max(due).max(allowed[Lane::Normal as usize]), Move::Beacon);
        }
    }

    fn write_beacon(&mut self, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<()> {
        if self.is_cut_off() && self.has_prospect() && self.beacons.is_mute() {
            // It would draw answers, and has no use for them.
            self.beacons.put_off(self.now + super::beacons::first_pause(&self.access));
        }
        if self.now < self.beacons.due() && !self.bulletin.has_record(source) {
            return None;
        }
        self.take_roll();
        self.lot = self.dice.random();
        let (crowd, banner) = (self.widest_crowd(), source.banner());
        let tail = self.bulletin.write_tail(self.now, (&self.access.channel, crowd), banner, source);
        let pause = self.beacons.sent(self.now, &self.access, crowd, self.is_cut_off(), &mut self.dice);
        self.say(Purpose::Beacon { interval: Level::tenths(pause), tail: &tail }, out);
        Some(())
    }

    pub(super) fn say(&mut self, purpose: Purpose, out: &mut Vec<u8>) {
        self.calls_made = self.calls_made.wrapping_add(1);
        let call = Call {
            node: self.identity.party.node,
            incarnation: self.identity.party.incarnation,
            counter: self.calls_made,
            role: self.role,
            depth: self.depth,
            crowd: Level::at_least(self.crowd),
            purpose,
        };
        *out = self.seal.seal(&call.to_bytes());
        debug_assert!(out.len() <= MIN_MTU);
        tracing::trace!(len = out.len(), ?purpose, "calling");
        self.access.sent(self.now, out.len());
    }

    /// Without `may_send_normal`, the normal lane's bytes go only if they are in the way of urgent ones.
    fn write_frame(
        &mut self,
        id: NodeId,
        may_send_normal: bool,
        source: &mut impl Outbound,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let now = self.now;
        let owed = self.meetings.get_mut(&id)?.owed.take().map(|(cue, ..)| cue);
        let invites = match owed {
            Some(cue) => self.invites(id, cue, may_send_normal),
            None => may_send_normal && self.meetings[&id].waits_since.is_some() && self.has_room_for(id),
        };
        let (meeting, peer) = (self.meetings.get_mut(&id)?, self.peers.get(&id)?);
        let is_invited = now < std::mem::take(&mut meeting.invited_until);
        let is_probe = owed.is_none() && (invites || meeting.is_probing() || meeting.probe_at <= now);
        let is_short = !may_send_normal;
        let may_send_normal = may_send_normal && meeting.yields_until <= now;
        let (tries, exchange) = (meeting.tries(), &mut meeting.exchange);

        let has_long_rider = exchange.is_covered() && exchange.parcel_bytes() > LONG_RIDER_BYTES;
        let is_repeat_rider = exchange.is_covered() && owed.is_some();
        let room = self.access.channel.frame_bytes - BARE_BYTES;
        let normal_room = if may_send_normal {
            room
        } else if owed.is_some() {
            LONG_RIDER_BYTES
        } else {
            0
        };
        exchange.load([room, normal_room], owed.is_some(), |lane, record| source.pull(id, lane, record));
        let is_held_back = !may_send_normal && !exchange.has_urgent();
        let asks = is_probe || exchange.awaits_ack() && !is_held_back;
        if !asks && owed.is_none() {
            return None;
        }
        let is_contended = tries > 0 || self.access.load.at(now) > KNOCK_LOAD || is_repeat_rider;
        let is_risky = exchange.parcel_bytes() as f32 > RISKY_BYTES && is_contended;
        let knocks = !is_invited && !is_held_back && (is_risky || has_long_rider && owed.is_none());
        let asks = asks || knocks;
        let cue = match (asks, invites) {
            (false, false) => Cue::Done,
            (false, true) => Cue::Go,
            (true, true) => Cue::Trade,
            _ if knocks && exchange.has_urgent() || exchange.has_more(Lane::Urgent) => Cue::Knock,
            _ if knocks || exchange.has_more(Lane::Normal) && may_send_normal => Cue::More,
            _ => Cue::Ask,
        };

        let header = Header { cue, number: low_bits(exchange.last_sent + 1), from: self.handle, to: peer.handle };
        out.clear();
        out.extend(header.to_bytes());
        let number =
            exchange.write(!knocks && !(is_held_back && exchange.parcel_bytes() > LONG_RIDER_BYTES), is_short, out);
        peer.session.as_ref().expect("a meeting has a session").seal(number, Header::BYTES, out);
        tracing::trace!(len = out.len(), to = %id, ?cue, tries, reply = owed.is_some(), "sending");
        if asks && out.len() > BARE_BYTES {
            meeting.note_bearer(self.access.load.at(now));
        }
        self.access.sent(now, out.len());
        if invites {
            self.access.invited(id);
            self.credit = (self.credit - 1.0).max(0.0);
        }
        if asks {
            meeting.asked(self.access.free_at, cue);
            self.access.ask(id, out.len().max(CALL_BYTES) + REPLY_MARGIN as usize, &mut self.dice);
            self.last_asked = id;
        }
        Some(())
    }

    /// Whether a peer's backlog is welcome. A relay passes on what it has before it takes much more.
    fn has_room_for(&self, id: NodeId) -> bool {
        self.credit >= 1.0
            || !self.meetings.iter().any(|(other, it)| *other != id && it.exchange.has_more(Lane::Normal))
    }

    /// Whether the reply to this cue invites a full frame.
    fn invites(&mut self, id: NodeId, cue: Cue, may_send_normal: bool) -> bool {
        let is_overdue =
            self.meetings[&id].waits_since.is_some_and(|since| self.now - since > self.access.frames(OVERDUE));
        let is_welcome = match cue {
            Cue::Knock => true,
            Cue::More => may_send_normal && (is_overdue || self.has_room_for(id)),
            _ => false,
        };
        let is_turn_over = f32::from(self.invitations) >= BURST && self.crowd > 1;
        let invites = is_welcome && !is_turn_over;
        if is_turn_over {
            self.access.hush(self.now, BARE_BYTES, &mut self.dice);
        }
        self.invitations = if invites { self.invitations.saturating_add(1) } else { 0 };
        self.meetings.entry(id).and_modify(|meeting| {
            meeting.waits_since = (cue == Cue::More).then(|| meeting.waits_since.unwrap_or(self.now));
        });
        invites
    }
}
