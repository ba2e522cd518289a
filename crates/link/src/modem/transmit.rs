//! Chooses a modem's next datagram, and writes it.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Modem;
use super::access::GATHER;
use super::beacons::first_pause;
use super::compose::Means;
use super::greet::{HANDSHAKE_BYTES, Response};
use super::meeting::{Meeting, Owed};
use super::peer::Peer;
use super::saturation::Venture;
use super::wire::{BARE_BYTES, CALL_BYTES, Call, Cue, Header, MOST_FOLLOWERS, Purpose};
use crate::duty::Duty;
use crate::ip::FEW;
use crate::wire::Level;
use crate::{Lane, MAX_BANNER_BYTES, MIN_MTU, Outbound};

/// Replies to the normal lane may spend what a duty cycle earns in this time out of the urgent lane's reserve, which is
/// about a third of it. They tell the senders to hold back, and silence would only make them repeat.
const REPLIES_BORROW: Duration = Duration::from_secs(60);

/// Replies and urgent frames can spend a duty cycle as fast as it is earned, and calls and the normal lane would never have
/// a full frame in hand. So after earning this many frames, the radio saves up one for them.
const STARVED_AFTER: f32 = 5.0;

/// The head start that a relay gives to what it passes on, over its reply.
const HEAD_START: Duration = Duration::from_millis(1);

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

impl Move {
    fn needs_full_frame(self) -> bool {
        matches!(
            self,
            Self::Response | Self::Beacon | Self::Ask { is_call: true, .. } | Self::Ask { lane: Lane::Normal, .. }
        )
    }
}

impl Modem {
    pub fn poll_deadline(&self, duty: &Duty) -> Option<Instant> {
        let mut deadline = self.meetings.values().filter_map(|meeting| meeting.give_up_at(&self.access)).min();
        self.list_moves(duty, |at, _| at.bring_forward(&mut deadline));
        deadline
    }

    /// Replaces `out` with the next datagram, and returns whether one may be sent now.
    pub fn poll_transmit(&mut self, now: Instant, duty: &Duty, source: &mut dyn Outbound, out: &mut Vec<u8>) -> bool {
        self.now = self.now.max(now);
        self.set_distance(source.distance());
        self.find_ways(source);
        self.break_step();
        self.seek_second_disk(duty, source);
        loop {
            let (mut next, mut starved, is_starved) = (None, Vec::new(), self.is_starved(duty));
            self.list_moves(duty, |at, one| {
                if at <= self.now && next.is_none_or(|next| one < next) {
                    next = Some(one);
                }
                starved.extend((is_starved && at <= self.now && one.needs_full_frame()).then_some(one));
            });
            let is_afforded = !self.means(duty).is_short;
            let next = starved.choose(&mut self.dice).copied().or(next);
            let is_talk = next.is_some_and(|next| self.is_talk(next));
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
                    let means = self.means(duty);
                    let is_last = means.frames[Lane::Normal as usize] <= 1;
                    let written = self.write_frame(peer, means, source, out);
                    if written.is_some() && is_last {
                        self.beacons.sent_last_frame(self.now, &self.access);
                    }
                    written
                }
            };
            if written.is_some() {
                if matches!(next, Some(Move::Ask { .. } | Move::Beacon)) && self.role == Role::Sensor {
                    self.venture(Venture::FrameOrCall, out.len(), self.crowd);
                }
                self.lot = self.dice.random();
                self.afforded_at = if is_afforded { self.now } else { self.afforded_at };
                self.budget.talked_at = if is_talk { self.now } else { self.budget.talked_at };
                return true;
            }
        }
    }

    /// Whether the normal lane lacks the airtime for a full frame.
    pub fn is_short(&self, duty: &Duty, now: Instant) -> bool {
        now < duty.allowed(self.access.airtime(self.access.channel.frame_bytes))[Lane::Normal as usize]
    }

    /// The length of frame that the normal lane saves up for. The end of an only copy waits for no more than it needs.
    fn gathered_bytes(&self, duty: &Duty) -> usize {
        let waiting = self.meetings.values().filter(|one| one.exchange.due(Lane::Normal).is_some());
        let longest =
            || waiting.map(|one| BARE_BYTES + Header::COUNTS_BYTES + one.exchange.wanted_bytes(Lane::Normal)).max();
        duty.lends_reserve.then(longest).flatten().unwrap_or(usize::MAX)
    }

    fn is_starved(&self, duty: &Duty) -> bool {
        self.is_short(duty, self.now)
            && self.afforded_at + self.access.frames(STARVED_AFTER / self.access.share) <= self.now
            && (!self.attempts.is_empty()
                || !self.responses.is_empty()
                || self.meetings.values().any(|one| one.exchange.due(Lane::Normal).is_some()))
    }

    fn means(&self, duty: &Duty) -> Means {
        let channel = &self.access.channel;
        let bytes = duty.left(self.now).map_or(usize::MAX, |left| channel.bytes_within(left.as_nanos() as u64));
        let frame = self.access.airtime(channel.frame_bytes);
        Means {
            is_short: self.now < duty.allowed(self.price(self.gathered_bytes(duty)))[Lane::Normal as usize]
                && !self.is_starved(duty),
            room: bytes.min(channel.frame_bytes).saturating_sub(BARE_BYTES),
            frames: duty.frames_in_hand(self.now, frame),
        }
    }

    /// By lane, when the duty cycle allows a datagram of this length. What belongs to no lane counts as urgent.
    fn paid_at(&self, duty: &Duty, bytes: usize) -> [Instant; 2] {
        // Neighbours earn airtime at one rate, and would otherwise spend it in step.
        let spread = |at| if at == Instant::ZERO { at } else { at + self.access.frames(self.lot) };
        duty.allowed(self.price(bytes)).map(spread)
    }

    /// The airtime that must be in hand for a datagram of this length.
    fn price(&self, bytes: usize) -> Duration {
        self.access.airtime(bytes.clamp(CALL_BYTES, self.access.channel.frame_bytes))
    }

    fn is_talk(&self, one: Move) -> bool {
        match one {
            Move::Ask { peer, .. } => !self.is_on_the_way(peer),
            Move::Beacon => self.role == Role::Sensor,
            Move::Response | Move::Reply(_) | Move::Invited(_) => false,
        }
    }

    /// Names each thing that there is to send, with the earliest that it may go.
    fn list_moves(&self, duty: &Duty, mut list: impl FnMut(Instant, Move)) {
        let talk_gate = self.talk_gate();
        let mut list = |at: Instant, one| {
            let at = if at < talk_gate && self.is_talk(one) { talk_gate } else { at };
            list(if let Move::Ask { peer, lane, .. } = one { self.reach(peer, lane, at) } else { at }, one);
        };
        // Replies and urgent frames wait only for their own airtime. The normal lane saves up for a full frame, so as to
        // gather more in it, and so does a call, which a handshake may follow.
        let (mut least, mut allowed) = (self.paid_at(duty, BARE_BYTES), self.paid_at(duty, usize::MAX));
        allowed[Lane::Normal as usize] = self.paid_at(duty, self.gathered_bytes(duty))[Lane::Normal as usize];
        if self.is_starved(duty) {
            allowed = [allowed[Lane::Urgent as usize]; 2];
            least = allowed;
        }
        let [free_at, call_at] =
            [least, allowed].map(|paid_at| self.access.free_at.max(paid_at[Lane::Urgent as usize]));
        let meetings = || self.meetings.iter().filter(|(_, meeting)| !meeting.is_spent(&self.access));
        if let Some((&peer, _)) = meetings().find(|(_, meeting)| meeting.turns.sequels > 0) {
            return list(free_at.max(self.access.sequel_gate()), Move::Invited(peer));
        }
        let venture_at = |lane| free_at.max(self.venture_gate(Venture::FrameOrCall, lane, self.crowd));
        let mut gates = Lane::ALL.map(|lane| self.access.gate(lane).max(venture_at(lane)));
        if let Some((_, response)) = self.responses.front() {
            let paid_at = match response {
                // A hub that is short of airtime serves those that it has met before it takes in more.
                Response::Proceed if self.crowd > FEW && !self.meetings.is_empty() => allowed[Lane::Normal as usize],
                // The handshake has been paid for, and nothing long follows its last word.
                Response::Answer if !self.is_starved(duty) => {
                    self.paid_at(duty, CALL_BYTES + HANDSHAKE_BYTES)[Lane::Urgent as usize]
                }
                _ => call_at,
            };
            list(
                free_at.max(paid_at).max(self.access.reply_gate(matches!(response, Response::Proceed))),
                Move::Response,
            );
        }
        // A reply saves up for its urgent bytes too, or a long record would go a few bytes at a time.
        let bytes_for = |peer| BARE_BYTES + self.meetings[&peer].exchange.wanted_bytes(Lane::Urgent);
        let replies = || meetings().filter_map(|(&peer, meeting)| Some((peer, meeting.owed?)));
        let first = replies().min_by_key(|(_, owed)| (owed.lane, owed.since)).map(|(peer, _)| peer);
        // Frames for others leave what the oldest reply is saving, or its peer would never have one.
        let urgent_at = |peer| match first.filter(|&first| first != peer) {
            Some(first) => duty.allowed(self.price(bytes_for(first)) + self.price(bytes_for(peer))),
            None => self.paid_at(duty, bytes_for(peer)),
        }[Lane::Urgent as usize];
        for (peer, Owed { cue, lane, is_pressing, at, .. }) in replies() {
            let at = at.max(self.access.reply_gate(matches!(cue, Cue::Knock | Cue::More)));
            let at = self.passes_on_until(peer).map(|until| until.max(at)).unwrap_or_else(|| {
                gates = gates.map(|gate| gate.max(at));
                at
            });
            let reserved_until = self.access.reserved_until();
            let at =
                if is_pressing || reserved_until <= at { at } else { reserved_until + self.access.frames(self.lot) };
            let paid_at = Instant::ZERO + (least[lane as usize] - Instant::ZERO).saturating_sub(REPLIES_BORROW);
            list(free_at.max(at).max(paid_at).max(urgent_at(peer)), Move::Reply(peer));
        }
        let gate = gates[Lane::Normal as usize].max(call_at);
        let turn = |peer: NodeId| peer.0.wrapping_sub(self.last_asked.0).wrapping_sub(1);
        for (&peer, meeting) in meetings().filter(|(peer, one)| one.tries() == 0 || !self.is_rejoining(**peer)) {
            let (rested_at, mut allowed) =
                (self.access.rested_at(peer).max(meeting.next_try_at(&self.access)), allowed);
            allowed[Lane::Urgent as usize] = urgent_at(peer);
            let rested_at = rested_at.max(self.access.receiving_until(self.peers[&peer].handle, self.lot));
            let rested_at = self.passes_on_until(peer).map_or(rested_at, |until| until.max(rested_at));
            if let Some(at) = self.poll_at(peer) {
                let poll = Move::Ask { is_failing: false, lane: Lane::Normal, turn: turn(peer), peer, is_call: false };
                let paid_at = if self.owes_others(peer) { allowed[Lane::Normal as usize] } else { Instant::ZERO };
                list(gate.max(at).max(rested_at).max(paid_at), poll);
            }
            for lane in Lane::ALL {
                let Some(at) = meeting.ask_at(lane).map(|at| at.max(allowed[lane as usize]).max(free_at)) else {
                    continue;
                };
                if at.max(self.now) < meeting.turns.invited_until && meeting.owed.is_none() {
                    list(at, Move::Invited(peer));
                } else {
                    let is_failing = meeting.tries() > 1 && peer == self.last_asked;
                    // Amid carriers, urgent frames that kept breaking in would leave no burst whole, their own included.
                    let waits_as =
                        if self.access.is_amid_carriers && meeting.tries() > 0 { Lane::Normal } else { lane };
                    let at = gates[waits_as as usize].max(at).max(rested_at);
                    list(
                        if lane == Lane::Normal { self.amid_casts(peer, at) } else { at },
                        Move::Ask { is_failing, lane, turn: turn(peer), peer, is_call: false },
                    );
                }
            }
        }
        for (&peer, attempt) in &self.attempts {
            // The next call is often due by the end of the back-off, and would keep the normal lane waiting for ever.
            let is_failing = peer == self.last_asked && self.peers[&peer].calls > 1;
            let call = Move::Ask { is_failing, lane: Lane::Urgent, turn: turn(peer), peer, is_call: true };
            list(gate.max(attempt.at).max(self.access.rested_at(peer)), call);
        }
        list(gate.max(self.beacons.due()), Move::Beacon);
    }

    /// Until when the reply to a lone frame waits, so that a relay can pass on what the frame brought before it replies.
    /// The reply then goes while the next hop's modem is still handing that over.
    fn passes_on_until(&self, peer: NodeId) -> Option<Instant> {
        let Owed { cue, since, at, .. } = self.meetings[&peer].owed?;
        let has_new = |one: &Meeting| {
            one.tries() == 0 && Lane::ALL.iter().any(|&lane| one.exchange.due(lane).is_some_and(|due| due <= self.now))
        };
        let passes_on = (cue, at) == (Cue::Ask, since + GATHER)
            && self.access.free_at <= since
            && self.access.may_hurry(since)
            && self.meetings.iter().any(|(&other, one)| other != peer && has_new(one));
        passes_on.then(|| at.max(self.access.load.eased_at) + HEAD_START)
    }

    fn write_beacon(&mut self, source: &mut dyn Outbound, out: &mut Vec<u8>) -> Option<()> {
        if self.is_cut_off() && self.beacons.is_mute() && (self.has_prospect() || self.hears_one_joining()) {
            // It would draw answers, and has no use for them.
            self.beacons.put_off(self.now + first_pause(&self.access));
        }
        if self.now < self.beacons.due() {
            return None;
        }
        self.take_roll();
        let (crowd, banner) = (self.widest_crowd(), source.banner());
        let banner = if banner.len() <= MAX_BANNER_BYTES { &banner[..] } else { &[] };
        let is_cut_off = self.is_cut_off() || self.meetings.is_empty();
        let pause = self.beacons.sent(self.now, &self.access, crowd, is_cut_off, &mut self.dice);
        let parted = self.untold_parting();
        self.say(Purpose::Beacon { interval: Level::tenths(pause), parted, banner }, out);
        Some(())
    }

    pub(super) fn say(&mut self, purpose: Purpose, out: &mut Vec<u8>) {
        self.calls_made = self.calls_made.wrapping_add(1);
        let prospect = match purpose {
            Purpose::Greeting { to, .. } if self.is_cut_off() => self.peers[&to].depth.checked_add(1),
            _ => None,
        };
        let is_met = |id, peer: &Peer| self.meetings.contains_key(id) || peer.answer.is_some();
        let followers = self.peers.iter().filter(|(id, peer)| peer.depth > self.depth && is_met(id, peer));
        let call = Call {
            node: self.identity.party.node,
            incarnation: self.identity.party.incarnation,
            counter: self.calls_made,
            role: self.role,
            depth: prospect.unwrap_or(self.depth),
            is_joining: prospect.is_some(),
            followers: followers.take(MOST_FOLLOWERS).count() as u8,
            crowd: Level::at_least(self.crowd),
            purpose,
        };
        *out = self.seal.seal(&call.to_bytes());
        debug_assert!(out.len() <= MIN_MTU);
        tracing::trace!(len = out.len(), ?purpose, "calling");
        self.spend(out.len());
    }
}
