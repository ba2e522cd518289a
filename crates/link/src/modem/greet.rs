//! From a call to a meeting.
//!
//! ```text
//! strangers:       Hello ->  <- Proceed  Offer ->  <- Answer  frame ->  <- reply
//! a lost answer:   Hello ->                        <- Answer  frame ->  <- reply
//! with a session:  Open ->   <- frame    reply ->
//! ```
//!
//! Only the caller repeats, and only its short first word. The one who is called is usually the busier, and its
//! neighbours leave room for the offer when they hear `Proceed`.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;

use super::Modem;
use super::access::Access;
use super::wire::{CUT_OFF, Depth, OfferName, Purpose, Word};
use crate::Oddity;
use crate::handshake::Party;
use crate::session::Session;
use crate::wire::Proof;

/// All who heard a node may call it, so a first call is spread over so many frames for each of them.
const SPREAD: f32 = 1.5;
/// A post that has only just started has not counted its crowd, which is taken to be at least this large.
const POST_CROWD: f32 = 8.0;
/// Each call in vain doubles the spread, from and to so many frames.
const LEAST_RETRY: f32 = 4.0;
const EAGER_CALLS: f32 = 4.0;
const CALLS_A_DOUBLING: f32 = 2.0;
const MOST_DOUBLINGS: f32 = 6.0;
/// A neighbour that nobody has asked for is called about every so many frames, if the load is below this.
const LEISURE: f32 = 1000.0;
const LEISURE_OF_DUTY: f32 = 100.0;
const CALM: f32 = 0.1;
/// After a handshake, a sensor calls no other for about so many frames, or so many if it still has no route.
const REST: f32 = 800.0;
const HOPEFUL_CALLS: f32 = 8.0;
const BUSY: f32 = 0.3;
const SHORT_REST: f32 = 160.0;
const MOST_RESPONSES: f32 = 3.0;
/// How often such a one is called before it has to be heard again.
const UNASKED_CALLS: u8 = 4;
/// A peer that has been called this often in vain is reported.
const IN_VAIN_AFTER: u8 = 12;

/// The calls that are to go to one peer.
pub struct Attempt {
    pub at: Instant,
    /// How many more go even if the peer is not wanted.
    unasked: u8,
    /// It only says that their meeting is over.
    is_farewell: bool,
    /// The peer's, when the first call was planned.
    depth: Depth,
}

impl Attempt {
    pub fn farewell(now: Instant) -> Self {
        Self { at: now, unasked: 1, is_farewell: true, depth: 0 }
    }
}

#[derive(Clone, Copy)]
pub enum Response {
    Offer,
    Proceed,
    Answer,
    Close,
}

pub fn leisure(access: &Access, dice: &mut impl Rng) -> Duration {
    access.frames(LEISURE.max(LEISURE_OF_DUTY / access.share) * dice.random_range(0.5..1.5))
}

impl Modem {
    pub fn want(&mut self, id: NodeId, wanted: bool) {
        if self.peers.get_mut(&id).is_some_and(|peer| !std::mem::replace(&mut peer.is_wanted, wanted)) && wanted {
            self.consider_calling(id);
        }
    }

    /// Plans a call to a peer that is in earshot, if there is a use for one.
    pub(super) fn consider_calling(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get(&id).filter(|peer| peer.is_fresh(self.now)) else { return };
        let (is_met, has_session) = (self.meetings.contains_key(&id), peer.live_session().is_some());
        if is_met && has_session
            || self.attempts.get(&id).is_some_and(|it| it.depth <= peer.depth)
            || self.elsewhere.contains(&id)
        {
            return;
        }
        let is_calm =
            self.access.load.at(self.now) < CALM && self.access.pace(self.now) == 1.0 && self.attempts.is_empty();
        let is_due = has_session || peer.role.is_carrier() || self.leisure_at <= self.now;
        // A peer that is met and has no session has restarted.
        let (is_unasked, is_shortcut) = (is_met || is_calm && is_due && self.is_among_few(peer), self.is_shortcut(id));
        if is_unasked || is_shortcut || peer.is_wanted {
            self.leisure_at = self.now + leisure(&self.access, &mut self.dice);
            let at = self.now + self.call_pause(id);
            self.attempts.insert(
                id,
                Attempt {
                    at,
                    unasked: if is_unasked { UNASKED_CALLS } else { 0 },
                    is_farewell: false,
                    depth: self.peers[&id].depth,
                },
            );
        }
    }

    fn call_pause(&mut self, id: NodeId) -> Duration {
        let peer = &self.peers[&id];
        let rivals = (peer.crowd as f32).max(if peer.role == Role::Post { POST_CROWD } else { 1.0 });
        let first = SPREAD * rivals;
        // The peer may be deaf, or be drowned by more callers than it can count.
        let doublings = ((f32::from(peer.calls) - EAGER_CALLS) / CALLS_A_DOUBLING).clamp(0.0, MOST_DOUBLINGS);
        // With an offer, the peer has heard, and half of the price has been paid.
        let backed_off = first.clamp(LEAST_RETRY, SPREAD * POST_CROWD) * doublings.exp2();
        let frames = if peer.offer.is_some() { backed_off / 4.0 } else { backed_off.max(first) };
        let frames = if peer.calls > 1 { frames.max(1.0 / self.access.share) } else { frames };
        self.access.frames(frames * self.dice.random::<f32>())
    }

    /// Stops calling. The meeting that was proposed lapses, or a frame that was held up could begin it at any time.
    pub(super) fn drop_attempt(&mut self, id: NodeId) {
        self.attempts.remove(&id);
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.offer = None;
            if peer.proposed_at.is_some() {
                peer.skip_meeting();
            }
        }
    }

    /// Whether a peer that has just been met or is being called has a route.
    pub(super) fn has_prospect(&self) -> bool {
        let is_new = self.now < self.shook_hands_at + self.access.frames(SHORT_REST);
        let mut peers = self.attempts.keys().chain(self.meetings.keys().filter(|_| is_new)).map(|id| &self.peers[id]);
        peers.any(|peer| peer.depth != CUT_OFF && peer.calls < HOPEFUL_CALLS as u8)
    }

    /// Whether the peer would shorten the way to a post, beyond what those that are met or being called will.
    fn is_shortcut(&self, id: NodeId) -> bool {
        let (peer, depth) = (&self.peers[&id], self.peers[&id].depth);
        let is_no_worse = |other: &NodeId| {
            let rival = &self.peers[other];
            *other != id
                && rival.calls < HOPEFUL_CALLS as u8
                && (rival.depth, peer.calls.min(1)) <= (depth, rival.calls.min(1))
        };
        let has_rival =
            self.meetings.keys().any(|met| self.peers[met].depth <= depth) || self.attempts.keys().any(is_no_worse);
        depth.saturating_add(1) < self.depth && !has_rival
    }

    /// When a handshake that gives no first route may begin. On a busy channel it would hold up the neighbours' first.
    fn rested_at(&self, id: NodeId, is_shortcut: bool) -> Instant {
        let peer = &self.peers[&id];
        if [self.role, peer.role] != [Role::Sensor; 2] || peer.session.is_some() || is_shortcut && self.is_cut_off() {
            return self.now;
        }
        let longest = if is_shortcut || self.is_cut_off() && !self.has_prospect() { SHORT_REST } else { REST };
        let busyness = (self.access.load.peak(self.now) / BUSY).min(1.0).powi(2);
        self.shook_hands_at + self.access.frames(longest * busyness * (0.5 + f32::from(self.handle) / 256.0))
    }

    pub(super) fn write_call(&mut self, id: NodeId, out: &mut Vec<u8>) -> Option<()> {
        let is_shortcut = self.is_shortcut(id);
        let rested_at = self.rested_at(id, is_shortcut);
        let (attempt, peer) = (self.attempts.get_mut(&id)?, self.peers.get_mut(&id)?);
        if attempt.is_farewell {
            self.attempts.remove(&id);
            return self.write_response(id, Response::Close, out);
        }
        // A replayed call can make a peer seem to have restarted, and must not end a meeting that is sound.
        let is_sound = self.meetings.contains_key(&id) && peer.live_session().is_some();
        if is_sound || !peer.is_fresh(self.now) || attempt.unasked == 0 && !peer.is_wanted && !is_shortcut {
            self.drop_attempt(id);
            return None;
        }
        if self.now < rested_at {
            attempt.at = rested_at.min(self.now + self.access.frames(SHORT_REST / 4.0));
            return None;
        }
        (attempt.unasked, peer.calls) = (attempt.unasked.saturating_sub(1), peer.calls.saturating_add(1));
        if peer.calls >= IN_VAIN_AFTER {
            self.strangers.note(self.now, peer.address, Oddity::Unanswering { node: id });
        }
        let word = match (&peer.offer, peer.live_session()) {
            (None, Some(session)) => Word::Open(session.meeting, session.prove()),
            (offer, _) => Word::Hello(offer.as_ref().map(|offer| name(blake3::hash(&offer.datagram)))),
        };
        if matches!(word, Word::Open(..)) {
            peer.proposed_at.get_or_insert(self.now);
        }
        self.say(Purpose::Greeting { to: id, word }, out);
        self.await_greeting(id);
        Some(())
    }

    /// Plans what to say to a peer, in place of what was planned. Those who find no place in the line call again.
    pub(super) fn respond(&mut self, id: NodeId, response: Response) {
        self.responses.retain(|(peer, _)| *peer != id);
        if matches!(response, Response::Offer | Response::Answer) {
            self.responses.push_front((id, response));
        } else {
            self.responses.push_back((id, response));
        }
        self.responses.truncate(MOST_RESPONSES as usize);
    }

    pub(super) fn write_response(&mut self, id: NodeId, response: Response, out: &mut Vec<u8>) -> Option<()> {
        let (peer, handshake) = (self.peers.get(&id)?, &mut Vec::new());
        let word = match response {
            Response::Offer => {
                handshake.clone_from(&peer.offer.as_ref()?.datagram);
                Word::Offer(handshake)
            }
            Response::Answer => {
                handshake.clone_from(&peer.answer.as_ref()?.0.datagram);
                Word::Answer(handshake)
            }
            Response::Proceed => Word::Proceed,
            Response::Close => peer.session.as_ref().map(|session| Word::Close(session.meeting, session.prove()))?,
        };
        self.say(Purpose::Greeting { to: id, word }, out);
        match response {
            Response::Answer | Response::Proceed => self.access.invited(id),
            Response::Offer => self.await_greeting(id),
            Response::Close => {}
        }
        Some(())
    }

    fn await_greeting(&mut self, id: NodeId) {
        self.access.ask(id, usize::MAX, &mut self.dice);
        let at = self.access.free_at + self.access.round_trip() + self.call_pause(id);
        self.attempts.entry(id).and_modify(|attempt| attempt.at = at);
    }

    /// `bytes` is the length of the datagram.
    pub(super) fn hear_greeting(&mut self, id: NodeId, word: Word, bytes: usize) -> Option<()> {
        let peer = self.peers.get_mut(&id).filter(|_| !self.elsewhere.contains(&id))?;
        let party = Party { node: id, incarnation: peer.incarnation };
        self.access.addressed_by(id);
        match word {
            Word::Hello(offer) => {
                let is_answered = peer.answer.as_ref().is_some_and(|(answer, _)| offer == Some(name(answer.offer)));
                self.respond(id, if is_answered { Response::Answer } else { Response::Proceed });
                let not_before = self.now + 4 * self.access.round_trip();
                self.attempts.entry(id).and_modify(|attempt| attempt.at = attempt.at.max(not_before));
            }
            Word::Proceed => {
                let is_sound = self.meetings.contains_key(&id) && peer.live_session().is_some();
                self.access.answered(self.now, id, bytes, peer.calls == 1);
                self.attempts.get(&id).filter(|attempt| !is_sound && !attempt.is_farewell)?;
                peer.offer.get_or_insert_with(|| Box::new(self.identity.offer(party)));
                self.respond(id, Response::Offer);
            }
            Word::Offer(offer) => {
                if peer.answer.as_ref().is_none_or(|(answer, _)| answer.offer != blake3::hash(offer)) {
                    let answer = self.identity.answer(party, offer).filter(|it| !self.identity.refuses(&it.session))?;
                    // Of two offers that cross, neither stands, so the ends cannot come to hold different sessions.
                    (peer.answer, peer.offer) = (Some((Box::new(answer), self.now)), None);
                }
                self.respond(id, Response::Answer);
            }
            Word::Answer(answer) => {
                let session = self.identity.conclude(party, peer.offer.as_mut()?, answer)?;
                peer.offer = None;
                self.access.answered(self.now, id, bytes, false);
                self.adopt(id, session, self.now)?;
                self.speak_first(id);
            }
            Word::Open(meeting, proof) => match self.catch_up(id, meeting, proof) {
                None => self.respond(id, Response::Proceed),
                Some(own) if meeting < own => self.respond(id, Response::Close),
                Some(_) => {
                    if !self.meetings.contains_key(&id) {
                        self.begin_meeting(id);
                    }
                    self.speak_first(id);
                }
            },
            Word::Close(meeting, proof) => {
                self.catch_up(id, meeting, proof)?;
                self.access.answered(self.now, id, bytes, false);
            }
        }
        Some(())
    }

    /// If the proof is good, ends the meetings before that one, and returns the number of the present or next.
    fn catch_up(&mut self, id: NodeId, meeting: u32, proof: Proof) -> Option<u32> {
        let own = self.peers.get(&id)?.live_session().filter(|session| session.accepts(meeting, proof))?.meeting;
        if meeting > own {
            self.end_meeting(id);
            self.peers.get_mut(&id)?.session.as_mut()?.meeting = meeting;
        }
        Some(own.max(meeting))
    }

    /// Replaces the peer's session with one that it has shown to hold, and starts their first meeting.
    pub(super) fn adopt(&mut self, id: NodeId, session: Session, opened_at: Instant) -> Option<()> {
        if self.identity.refuses(&session) {
            return None;
        }
        self.end_meeting(id);
        let peer = self.peers.get_mut(&id)?;
        (peer.session, peer.proposed_at, self.shook_hands_at) = (Some(session), Some(opened_at), self.now);
        self.begin_meeting(id).map(drop)
    }

    /// The caller waits for a frame, and its neighbours leave room for one.
    fn speak_first(&mut self, id: NodeId) {
        let until = self.now + self.access.round_trip();
        self.meetings.entry(id).and_modify(|meeting| meeting.invited_until = until);
    }
}

fn name(offer: blake3::Hash) -> OfferName {
    std::array::from_fn(|index| offer.as_bytes()[index])
}
