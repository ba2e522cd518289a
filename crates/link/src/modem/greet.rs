//! From a call to a meeting.
//!
//! ```text
//! strangers:       Hello ->  <- Offer   Answer ->  <- frame   reply ->
//! a lost answer:   Hello ->  <- Proceed Answer ->  <- frame   reply ->
//! with a session:  Open ->   <- frame   reply ->
//! ```
//!
//! Only the caller repeats, and only its short first word. Each long datagram thus follows one from its receiver, whose
//! neighbours leave room for it.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;

use super::Modem;
use super::access::Access;
use super::wire::{OfferName, Purpose, Word};
use crate::Oddity;
use crate::handshake::Party;
use crate::session::Session;
use crate::wire::Proof;

/// All who heard a node may call it, so a first call is spread over so many frames for each of them.
const SPREAD: f32 = 1.0;
/// A post that has only just started has not counted its crowd, which is taken to be at least this large.
const POST_CROWD: f32 = 8.0;
/// Each call in vain doubles the spread, from and to so many frames.
const LEAST_RETRY: f32 = 4.0;
const MOST_RETRY: f32 = 64.0;
/// A neighbour that nobody has asked for is called about every so many frames, if the load is below this.
const LEISURE: f32 = 1000.0;
const CALM: f32 = 0.1;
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
}

impl Attempt {
    pub fn farewell(now: Instant) -> Self {
        Self { at: now, unasked: 1, is_farewell: true }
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
    access.frames(LEISURE * dice.random_range(0.5..1.5))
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
        if is_met && has_session || self.attempts.contains_key(&id) || self.elsewhere.contains(&id) {
            return;
        }
        let is_calm = self.access.load(self.now) < CALM && self.access.pace() == 1.0 && self.attempts.is_empty();
        let is_due = has_session || peer.role.is_carrier() || self.leisure_at <= self.now;
        // A peer that is met and has no session has restarted.
        let is_unasked = is_met || is_calm && is_due && self.is_among_few(peer);
        if is_unasked || peer.is_wanted {
            self.leisure_at = self.now + leisure(&self.access, &mut self.dice);
            let (at, unasked) = (self.now + self.call_pause(id), if is_unasked { UNASKED_CALLS } else { 0 });
            self.attempts.insert(id, Attempt { at, unasked, is_farewell: false });
        }
    }

    fn call_pause(&mut self, id: NodeId) -> Duration {
        let peer = &self.peers[&id];
        let rivals = (peer.crowd as f32).max(if peer.role == Role::Post { POST_CROWD } else { 1.0 });
        let first = SPREAD * rivals;
        // The peer may be deaf, or be drowned by more callers than it can count.
        let most = MOST_RETRY.max(8.0 * first) * f32::from(1_u8 << (peer.calls / 3).saturating_sub(1).min(4));
        let frames = match peer.calls {
            0 => first,
            calls => (first.max(LEAST_RETRY) * f32::from(calls).exp2()).min(most),
        };
        self.access.frames(frames * self.dice.random::<f32>())
    }

    /// Stops calling. What has been proposed lapses, or a frame that was held up could begin a meeting at any time.
    pub(super) fn drop_attempt(&mut self, id: NodeId) {
        self.attempts.remove(&id);
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.proposed_at.is_some()) {
            (peer.answer, peer.proposed_at) = (None, None);
            if !self.meetings.contains_key(&id) {
                peer.skip_meeting();
            }
        }
    }

    pub(super) fn write_call(&mut self, id: NodeId, out: &mut Vec<u8>) -> Option<()> {
        let (attempt, peer) = (self.attempts.get_mut(&id)?, self.peers.get_mut(&id)?);
        if attempt.is_farewell {
            self.attempts.remove(&id);
            return self.write_response(id, Response::Close, out);
        }
        if !peer.is_fresh(self.now) || attempt.unasked == 0 && !peer.is_wanted {
            self.drop_attempt(id);
            return None;
        }
        (attempt.unasked, peer.calls) = (attempt.unasked.saturating_sub(1), peer.calls.saturating_add(1));
        if peer.calls >= IN_VAIN_AFTER {
            self.strangers.note(self.now, peer.address, Oddity::Unanswering { node: id });
        }
        let word = match (&peer.answer, peer.live_session()) {
            (None, Some(session)) => Word::Open(session.meeting, session.prove()),
            (answer, _) => Word::Hello(answer.as_ref().map(|answer| name(answer.offer))),
        };
        if matches!(word, Word::Open(..)) {
            peer.proposed_at.get_or_insert(self.now);
        }
        self.say(Purpose::Greeting { to: id, word }, out);
        self.await_greeting(id);
        Some(())
    }

    pub(super) fn write_response(&mut self, id: NodeId, response: Response, out: &mut Vec<u8>) -> Option<()> {
        let (peer, handshake) = (self.peers.get(&id)?, &mut Vec::new());
        let word = match response {
            Response::Offer => {
                handshake.clone_from(&peer.offer.as_ref()?.datagram);
                Word::Offer(handshake)
            }
            Response::Answer => {
                handshake.clone_from(&peer.answer.as_ref()?.datagram);
                Word::Answer(handshake)
            }
            Response::Proceed => Word::Proceed,
            Response::Close => peer.session.as_ref().map(|session| Word::Close(session.meeting, session.prove()))?,
        };
        self.say(Purpose::Greeting { to: id, word }, out);
        match response {
            Response::Offer | Response::Proceed => self.access.invited(),
            Response::Answer => self.await_greeting(id),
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
        match word {
            Word::Hello(held) => self.hear_hello(party, held)?,
            Word::Offer(offer) => {
                // A replayed call can make a peer seem to have restarted, and must not end a meeting that is sound.
                let is_sound = self.meetings.contains_key(&id) && peer.live_session().is_some();
                let attempt = self.attempts.get_mut(&id).filter(|attempt| !is_sound && !attempt.is_farewell)?;
                if peer.answer.as_ref().is_none_or(|answer| answer.offer != blake3::hash(offer)) {
                    let answer = self.identity.answer(party, offer).filter(|it| !self.identity.refuses(&it.session))?;
                    // Of two offers that cross, neither stands, so the ends cannot come to hold different sessions.
                    (peer.answer, peer.offer) = (Some(Box::new(answer)), None);
                    peer.proposed_at.get_or_insert(self.now);
                }
                self.access.answered(self.now, id, bytes, peer.calls == 1);
                // Half of the price has been paid, so the rest is worth paying whoever is wanted by now.
                (attempt.unasked, peer.calls) = (UNASKED_CALLS, 0);
                self.response = Some((id, Response::Answer));
            }
            Word::Proceed => {
                self.access.answered(self.now, id, bytes, false);
                self.response = Some((id, Response::Answer));
            }
            Word::Answer(answer) => {
                let session = self.identity.conclude(party, peer.offer.as_mut()?, answer)?;
                peer.offer = None;
                self.adopt(id, session)?;
                self.speak_first(id);
            }
            Word::Open(meeting, proof) => match self.catch_up(id, meeting, proof) {
                None => self.hear_hello(party, None)?,
                Some(own) if meeting < own => self.response = Some((id, Response::Close)),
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

    fn hear_hello(&mut self, party: Party, held: Option<OfferName>) -> Option<()> {
        let (id, peer) = (party.node, self.peers.get_mut(&party.node)?);
        let is_unconfirmed = self.meetings.get(&id).is_some_and(|meeting| meeting.exchange.last_acked == 0);
        if held.is_some() && peer.offer.is_none() && peer.live_session().is_some() && is_unconfirmed {
            // The answer came, and the first frame was lost.
            self.speak_first(id);
            return Some(());
        }
        let offer = peer.offer.get_or_insert_with(|| Box::new(self.identity.offer(party)));
        let stands = held == Some(name(blake3::hash(&offer.datagram)));
        self.response = Some((id, if stands { Response::Proceed } else { Response::Offer }));
        let not_before = self.now + 4 * self.access.round_trip();
        self.attempts.entry(id).and_modify(|attempt| attempt.at = attempt.at.max(not_before));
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
    pub(super) fn adopt(&mut self, id: NodeId, session: Session) -> Option<()> {
        if self.identity.refuses(&session) {
            return None;
        }
        self.end_meeting(id);
        self.peers.get_mut(&id)?.session = Some(session);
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
