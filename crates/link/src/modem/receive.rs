//! Takes in one datagram, whoever it is for.

use std::net::SocketAddr;

use embermesh_bundle::{Instant, NodeId, Role};

use super::Modem;
use super::access::GATHER;
use super::greet::Response;
use super::meeting::Owed;
use super::reception::Serial;
use super::wire::{Body, Call, Cue, Header, Purpose, Word, at_least};
use crate::ip::FEW;
use crate::session::Session;
use crate::wire::CAST;
use crate::{Event, Lane};

/// The room that is left for a reply that nobody has invited: enough for a few custody signals.
const REPLY_BYTES: usize = 30;

impl Modem {
    /// Takes any bytes at all, and may overwrite them. Whatever is not genuine and fresh is dropped.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]) {
        self.now = self.now.max(now);
        let bytes = datagram.len().min(self.spec.mtu);
        self.access.crowd = self.crowd;
        self.access.rivals = self.widest_crowd().saturating_sub(FEW);
        self.access.has_hidden_rivals = self.hidden_among(self.largest_crowd) > 0.0;
        self.access.is_amid_carriers = self.access.is_quick() && self.meetings.values().any(|meeting| meeting.can_move);
        self.access.heard(self.now, bytes);
        if datagram.first() == Some(&CAST) {
            self.access.count_as_cast(bytes);
        }
        if let Some(header) = Header::parse(datagram) {
            self.hear_frame(header, datagram);
        } else if let Some(body) = self.strangers.open_call(self.now, from, &self.seal, datagram)
            && let Ok(call) = Call::parse(body)
            && self.admit(from, &call)
        {
            self.rate_reception(call.node, Serial::Call(call.counter), bytes);
            if let Purpose::Greeting { word: Word::Proceed(_, certificate) | Word::Offer(certificate, _), .. } =
                call.purpose
            {
                self.peers.entry(call.node).and_modify(|peer| peer.hear_certificate(certificate));
            }
            match call.purpose {
                Purpose::Beacon { interval, parted, banner } => {
                    if let Some(meeting) = self.meetings.get_mut(&call.node) {
                        meeting.is_doubted |= parted == Some(self.handle);
                    }
                    self.hear_beacon(&call, interval, banner);
                }
                Purpose::Greeting { to, word } if to == self.identity.party.node => {
                    self.hear_greeting(call.node, word, bytes);
                }
                Purpose::Greeting { word: Word::Close(..), .. } => {}
                Purpose::Greeting { word, .. } => {
                    self.peers.entry(call.node).and_modify(|peer| peer.is_serving |= matches!(word, Word::Answer(_)));
                    self.access.hush(self.now, word.reply_bytes(), &mut self.dice);
                    if !matches!(word, Word::Hello(..)) {
                        self.put_off_handshakes();
                    }
                }
            }
            if self.responses.is_empty() {
                self.consider_calling(call.node);
            }
        }
    }

    fn hear_frame(&mut self, header: Header, datagram: &[u8]) {
        let (senders, bytes) = (self.bearers_of(header.from), datagram.len().min(self.spec.mtu));
        if header.to == self.handle {
            if let Some(&id) = senders.iter().find(|id| self.open_frame(**id, header, datagram).is_some()) {
                self.rate_reception(id, Serial::Frame(header), bytes);
                return;
            }
            if header.cue.asks() {
                self.hear_stray(&senders);
            }
        }
        if !self.overheard.believes(
            [header.from, header.to],
            header.number,
            senders.iter().any(|id| self.peers[id].is_present),
        ) {
            return;
        }
        if header.cue != Cue::Done {
            let bytes = if header.cue.invites() { self.access.channel.frame_bytes } else { REPLY_BYTES };
            self.access.hush(self.now, bytes, &mut self.dice);
        }
        self.access.overheard(self.now, header, bytes, &mut self.dice);
        if !matches!(header.cue, Cue::Ask | Cue::Done) {
            self.put_off_handshakes();
        }
        let is_near = |id: &NodeId| self.now < self.peers[id].heard_at + 4 * self.peers[id].interval;
        let mut near = senders.into_iter().filter(is_near);
        let near = (near.next(), near.next());
        self.beacons.is_owed |= near.0.is_none();
        if let (Some(id), None) = near {
            if header.cue.asks() && self.peers[&id].depth < self.depth {
                self.access.give_way(self.now, &mut self.dice);
            }
            self.hear(id);
            self.rate_reception(id, Serial::Frame(header), bytes);
            self.consider_calling(id);
        }
    }

    /// A frame seems to be of a meeting that has ended here, or that this node had before it restarted.
    fn hear_stray(&mut self, senders: &[NodeId]) {
        let untold = senders.iter().filter(|id| self.peers[id].closes_left > 0);
        if let Some(&id) = untold.max_by_key(|id| self.peers[id].heard_at) {
            self.peers.entry(id).and_modify(|peer| peer.closes_left -= 1);
            self.respond(id, Response::Close);
        } else if self.beacons.is_mute() {
            self.beacons.hurry(self.now, &self.access, self.crowd.max(self.largest_crowd), &mut self.dice);
        }
    }

    /// Takes a frame if it is of the meeting with this peer, or begins one that this node has proposed.
    fn open_frame(&mut self, id: NodeId, header: Header, datagram: &[u8]) -> Option<()> {
        let open = |session: &Session, number| {
            Some((number, session.open(number, header.bytes(), &mut datagram.to_vec())?.to_vec()))
        };
        let (peer, first) = (self.peers.get_mut(&id)?, at_least(1, header.number));
        let present = self.meetings.get(&id).map(|meeting| meeting.exchange.next_number(header.number));
        let number = present.or(peer.proposed_at.map(|_| first));
        let (number, body) = match peer.session.as_ref().zip(number).and_then(|(it, number)| open(it, number)) {
            Some(opened) if present.is_some() => opened,
            Some(opened) => self.begin_meeting(id).map(|_| opened)?,
            None => {
                let opened = open(&peer.answer.as_ref()?.0.session, first)?;
                let (answer, opened_at) = peer.answer.take()?;
                self.adopt(id, answer.session, opened_at).map(|()| opened)?
            }
        };
        if self.take_frame(id, header, number, &body, datagram.len()).is_none() {
            self.end_meeting(id);
        }
        Some(())
    }

    /// Returns `None` if the peer has broken the protocol.
    fn take_frame(&mut self, id: NodeId, header: Header, number: u64, body: &[u8], bytes: usize) -> Option<()> {
        let (now, meeting, peer) = (self.now, self.meetings.get_mut(&id)?, self.peers.get_mut(&id)?);
        let deliver = |lane, bytes| self.events.push_back(Event::Record { peer: id, lane, bytes });
        let (cue, body) = (header.cue, Body::parse(body).ok()?);
        let arrived = meeting.exchange.read(number, &body, deliver).ok()?;
        (meeting.proven_at, meeting.is_doubted, meeting.is_challenged) = (now, false, false);
        self.access.addressed_by(id);
        if peer.live_session().is_none() {
            // The call that told of a restart was a replay.
            peer.incarnation = peer.session.as_ref()?.incarnation;
            self.attempts.remove(&id);
        }

        // The peer cannot yet know what was lost, and the rest of its burst still may be.
        let missing = Lane::ALL.map(|lane| meeting.exchange.frames_missing(lane, self.access.burst_room()));
        let sequels = if header.is_in_burst() { header.follows } else { 0 };
        let wants = missing.into_iter().fold(header.wants + sequels, u8::saturating_add);
        let [has_urgent, has_normal] = body.parts.map(|part| !part.bytes.is_empty());
        let wish = match cue {
            Cue::Trade | Cue::Ask if wants == 0 => Cue::Ask,
            Cue::Trade | Cue::Ask
                if missing[Lane::Urgent as usize] > 0 || has_urgent && !has_normal && header.wants > 0 =>
            {
                Cue::Knock
            }
            Cue::Trade | Cue::Ask => Cue::More,
            cue => cue,
        };
        meeting.turns.heard(now, meeting.exchange.last_acked, wish == Cue::More);
        if cue.asks() {
            meeting.turns.wanted = wants;
            meeting.has_fed |= has_normal;
            let is_urgent = has_urgent || wish == Cue::Knock;
            let lane = if (has_normal || wish == Cue::More) && !is_urgent { Lane::Normal } else { Lane::Urgent };
            let at = match wish {
                _ if sequels > 0 => self.access.await_burst(now, id, sequels, bytes),
                Cue::Ask if has_urgent || has_normal => now + GATHER,
                _ => now,
            };
            let is_pressing = is_urgent || (cue, wish) == (Cue::Ask, Cue::Ask);
            let since = meeting.owed.map_or(now, |owed| owed.since);
            meeting.owed = Some(Owed { cue: wish, lane, is_pressing, since, at });
        }
        if cue.invites() {
            meeting.turns.invited(now + self.access.round_trip() / 2, header.follows);
            meeting.turns.yields_until = now;
        }
        if !body.is_short && cue.asks() {
            meeting.turns.relieved(now);
        }
        self.take_answer(id, cue, body.is_short, arrived, bytes);
        self.hear(id);
        Some(())
    }

    /// Settles this node's frames that asked for a reply, if the peer's last frame is one.
    fn take_answer(&mut self, id: NodeId, cue: Cue, is_short: bool, arrived: u8, bytes: usize) -> Option<()> {
        let (now, meeting) = (self.now, self.meetings.get_mut(&id)?);
        let (acked, has_arrived) = (meeting.exchange.last_acked, arrived > 0 || !meeting.exchange.awaits_ack());
        let asks = meeting.unanswered.take_if(|asks| acked >= asks.first_number)?;
        // A frame that asks in its turn may be no reply at all, and come long after one that was lost.
        if acked == asks.first_number && (!cue.asks() || asks.tries == 1) {
            self.access.time(now - asks.since, bytes);
        }
        self.access.note_tries(asks.tries);
        if has_arrived {
            meeting.succeeded();
        }
        self.access.answered(now, id, bytes, false);
        // A poll asks nothing of the peer's airtime for this lane, which may hold the answers that the peer waits for.
        let is_short = is_short && !(asks.last_cue == Cue::Trade);
        if !is_short && meeting.exchange.due(Lane::Normal).is_none() {
            meeting.turns.drained();
        } else if (is_short || asks.last_cue == Cue::More) && !cue.invites() {
            // A later frame may have answered a poll that crossed the request, and the peer has then forgotten the backlog.
            let was_crossed = meeting.exchange.last_sent > asks.last_number;
            if was_crossed && !is_short {
                meeting.turns.drained();
            }
            // A reply to an earlier frame does not show that the peer knows of the backlog.
            let will_be_polled = asks.last_cue == Cue::More && acked >= asks.last_number && !was_crossed;
            meeting.turns.awaits_relief = is_short && !will_be_polled;
            meeting.turns.declined(now, will_be_polled, &self.access, &mut self.dice);
        }
        if asks.last_cue == Cue::Knock && cue == Cue::Done && arrived > 1 {
            // Its turn is over, and those that it has drowned need a moment to be heard in.
            self.access.hush(now, 2 * self.access.channel.frame_bytes, &mut self.dice);
        }
        if has_arrived && meeting.price.tries > 0 {
            self.host.passed_on(arrived, self.crowd);
        }
        let is_relay = self.peers[&id].role == Role::Sensor && self.peers[&id].depth < self.depth;
        let has_changed = meeting.price.heard_means(now, is_short && is_relay, &self.access);
        if meeting.price.answered(arrived.max(has_arrived.into())) || has_changed {
            self.events.push_back(Event::Cost { peer: id, cost: self.cost_to(id) });
        }
        Some(())
    }
}
