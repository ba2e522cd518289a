//! Takes in one datagram, whoever it is for.

use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::Rng;

use super::Modem;
use super::wire::{BARE_BYTES, Body, Call, Cue, Header, Purpose, Word, at_least};
use crate::Event;
use crate::session::Session;

/// The room that is left for a reply that nobody has invited: enough for a few custody signals.
const REPLY_BYTES: f32 = 30.0;
/// A backlog that is not invited waits about so many frames, doubled for each time in a row, up to so many seconds.
const YIELD: f32 = 2.0;
const LONGEST_YIELD_S: f32 = 6.0;
/// Above this load, losses are put down to collisions and do not raise a link's price.
const CLEAR: f32 = 0.15;

impl Modem {
    /// Takes any bytes at all, and may overwrite them. Whatever is not genuine and fresh is dropped.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        self.now = self.now.max(now);
        let bytes = datagram.len().min(self.spec.mtu);
        self.access.heard(self.now, bytes);
        if let Some(header) = Header::parse(datagram) {
            self.hear_frame(header, datagram);
        } else if let Some(body) = self.strangers.open_call(self.now, from, &self.seal, datagram)
            && let Ok(call) = Call::parse(body)
            && self.admit(from, &call)
        {
            match call.purpose {
                Purpose::Beacon { interval, tail } => self.hear_beacon(&call, interval, tail),
                Purpose::Greeting { to, word } if to == self.identity.party.node => {
                    self.hear_greeting(call.node, word, bytes);
                }
                Purpose::Greeting { word: Word::Close(..), .. } => {}
                Purpose::Greeting { .. } => self.access.hush(self.now, crate::MIN_MTU, &mut self.dice),
            }
            if self.response.is_none() {
                self.consider_calling(call.node);
            }
        }
    }

    fn hear_frame(&mut self, header: Header, datagram: &[u8]) {
        let senders = self.bearers_of(header.from);
        if header.to == self.handle {
            if senders.iter().any(|id| self.open_frame(*id, header, datagram).is_some()) {
                return;
            }
            if header.cue.asks() {
                self.hear_stray(&senders);
            }
        }
        if header.cue != Cue::Done {
            let bytes = if header.cue.invites() { self.access.channel.frame_bytes } else { REPLY_BYTES as usize };
            self.access.hush(self.now, bytes, &mut self.dice);
        }
        let is_near = |id: &NodeId| self.now < self.peers[id].heard_at + 4 * self.peers[id].interval;
        let mut near = senders.into_iter().filter(is_near);
        if let (Some(id), None) = (near.next(), near.next()) {
            self.hear(id);
            self.consider_calling(id);
        }
    }

    /// A frame seems to be of a meeting that has ended here, or that this node had before it restarted.
    fn hear_stray(&mut self, senders: &[NodeId]) {
        let untold = senders.iter().filter(|id| self.peers[id].closes_left > 0);
        if let Some(&id) = untold.max_by_key(|id| self.peers[id].heard_at) {
            self.peers.entry(id).and_modify(|peer| peer.closes_left -= 1);
            self.response.get_or_insert((id, super::Response::Close));
        } else if self.beacons.is_mute() {
            self.beacons.hurry(self.now, &self.access, self.crowd.max(self.largest_crowd), &mut self.dice);
        }
    }

    /// Takes a frame if it is of the meeting with this peer, or begins one that this node has proposed.
    fn open_frame(&mut self, id: NodeId, header: Header, datagram: &[u8]) -> Option<()> {
        let open = |session: &Session, number| {
            Some((number, session.open(number, Header::BYTES, &mut datagram.to_vec())?.to_vec()))
        };
        let (peer, first) = (self.peers.get_mut(&id)?, at_least(1, header.number));
        let present = self.meetings.get(&id).map(|meeting| meeting.exchange.next_number(header.number));
        let number = present.or(peer.proposed_at.map(|_| first));
        let (number, body) = match peer.session.as_ref().zip(number).and_then(|(it, number)| open(it, number)) {
            Some(opened) if present.is_some() => opened,
            Some(opened) => self.begin_meeting(id).map(|_| opened)?,
            None => {
                let opened = open(&peer.answer.as_ref()?.session, first)?;
                let answer = peer.answer.take()?;
                self.adopt(id, answer.session).map(|()| opened)?
            }
        };
        if self.take_frame(id, header.cue, number, &body, datagram.len()).is_none() {
            self.end_meeting(id);
        }
        Some(())
    }

    /// Returns `None` if the peer has broken the protocol.
    fn take_frame(&mut self, id: NodeId, cue: Cue, number: u64, body: &[u8], bytes: usize) -> Option<()> {
        let (now, meeting, peer) = (self.now, self.meetings.get_mut(&id)?, self.peers.get_mut(&id)?);
        let deliver = |lane, bytes| self.events.push_back(Event::Record { peer: id, lane, bytes });
        meeting.exchange.read(number, &Body::parse(body).ok()?, deliver).ok()?;
        meeting.proven_at = now;
        if peer.live_session().is_none() {
            // The call that told of a restart was a replay.
            (peer.incarnation, peer.counter) = (peer.session.as_ref()?.incarnation, 0);
            self.attempts.remove(&id);
        }

        let acked = meeting.exchange.last_acked;
        if let Some(asks) = meeting.unanswered.take_if(|asks| acked >= asks.first_number) {
            if acked == asks.first_number {
                self.access.note_lag((now - asks.since).saturating_sub(self.access.airtime(bytes)));
            }
            if cue.invites() {
                meeting.declines = 0;
            } else if matches!(asks.last_cue, Cue::More | Cue::Knock) {
                let usual = self.access.frames(YIELD * f32::from(meeting.declines).exp2());
                let usual = usual.min(Duration::from_secs_f32(LONGEST_YIELD_S));
                meeting.yields_until = now + usual.mul_f32(self.dice.random_range(0.5..1.5));
                meeting.declines = (meeting.declines + 1).min(6);
            }
            if self.access.load(now) < CLEAR && meeting.note_tries(asks.tries) {
                let cost = super::clean_cost(&self.access).saturating_mul(1 << meeting.doublings);
                self.events.push_back(Event::Cost { peer: id, cost });
            }
        }
        if meeting.unanswered.is_none() {
            self.access.answered(now, id, bytes, false);
        }
        if cue.invites() {
            (meeting.invited_until, meeting.yields_until) = (now + self.access.round_trip() / 2, now);
        }
        if cue.asks() {
            let gather = if cue == Cue::Ask && bytes > BARE_BYTES { self.access.gather() } else { Duration::ZERO };
            meeting.owed = Some((cue, now + gather));
        }
        self.hear(id);
        Some(())
    }
}
