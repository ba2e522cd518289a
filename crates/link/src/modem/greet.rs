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

use embermesh_bundle::{Instant, NodeId, Wire};

use super::wire::{CALL_BYTES, CertificateName, OfferName, Purpose, Word};
use super::{Elsewhere, Modem};
use crate::Oddity;
use crate::handshake::Party;
use crate::session::Session;
use crate::wire::Proof;

/// A peer that has been called this often in vain is reported.
const IN_VAIN_AFTER: u8 = 12;
const MOST_RESPONSES: usize = 3;
/// About what a certificate and half of a handshake add to a call, and the length of a meeting's first frame.
const CERTIFICATE_BYTES: usize = 100;
pub const HANDSHAKE_BYTES: usize = 48;
const FIRST_FRAME_BYTES: usize = 60;

#[derive(Clone, Copy)]
pub enum Response {
    Hello,
    Offer,
    Proceed,
    Answer,
    Close,
}

impl Modem {
    /// Writes the caller's first word.
    pub(super) fn write_greeting(&mut self, id: NodeId, out: &mut Vec<u8>) -> Option<()> {
        let peer = self.peers.get_mut(&id)?;
        if peer.calls >= IN_VAIN_AFTER {
            self.strangers.note(peer.heard_at, peer.address, Oddity::Unanswering { node: id });
        }
        let word = match (&peer.offer, peer.live_session()) {
            (None, Some(session)) => Word::Open(session.meeting, session.prove()),
            (offer, _) => Word::Hello(
                certificate_name(&peer.certificate),
                offer.as_ref().map(|offer| name(blake3::hash(&offer.datagram))),
            ),
        };
        if matches!(word, Word::Open(..)) {
            peer.proposed_at.get_or_insert(self.now);
        }
        self.say(Purpose::Greeting { to: id, word }, out);
        self.await_greeting(id, word.reply_bytes());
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
        self.responses.truncate(MOST_RESPONSES);
    }

    pub(super) fn write_response(&mut self, id: NodeId, response: Response, out: &mut Vec<u8>) -> Option<()> {
        let (peer, handshake) = (self.peers.get(&id)?, &mut Vec::new());
        let certificate = &if peer.knows_me { Vec::new() } else { self.identity.credentials.certificate().to_bytes() };
        let word = match response {
            Response::Hello => Word::Hello(
                certificate_name(&peer.certificate),
                Some(name(blake3::hash(&peer.offer.as_ref()?.datagram))),
            ),
            Response::Offer => {
                handshake.clone_from(&peer.offer.as_ref()?.datagram);
                Word::Offer(certificate, handshake)
            }
            Response::Answer => {
                handshake.clone_from(&peer.answer.as_ref()?.0.datagram);
                Word::Answer(handshake)
            }
            Response::Proceed => Word::Proceed(certificate_name(&peer.certificate), certificate),
            Response::Close => peer.session.as_ref().map(|session| Word::Close(session.meeting, session.prove()))?,
        };
        self.say(Purpose::Greeting { to: id, word }, out);
        match response {
            Response::Answer | Response::Proceed => self.access.invited(id, 1),
            Response::Hello | Response::Offer => self.await_greeting(id, word.reply_bytes()),
            Response::Close => {}
        }
        Some(())
    }

    fn await_greeting(&mut self, id: NodeId, reply_bytes: usize) {
        self.access.ask(id, reply_bytes + CERTIFICATE_BYTES / 2, &mut self.dice);
        let at = self.access.free_at + self.access.round_trip() + self.call_pause(id);
        self.attempts.entry(id).and_modify(|attempt| attempt.at = at);
    }

    /// `bytes` is the length of the datagram.
    pub(super) fn hear_greeting(&mut self, id: NodeId, word: Word, bytes: usize) -> Option<()> {
        if self.is_met_on(Elsewhere::Better, id) {
            self.turned_away = Some(id);
            return None;
        }
        let peer = self.peers.get_mut(&id)?;
        let party = Party { node: id, incarnation: peer.incarnation };
        let own_name = certificate_name(&self.identity.credentials.certificate().to_bytes());
        self.access.addressed_by(id);
        // Of two offers that cross, the lower node's stands. It may have been lost, so it is named again.
        let own_stands = peer.offer.is_some() && self.identity.party.node < id;
        match word {
            Word::Hello(..) | Word::Offer(..) if own_stands => self.respond(id, Response::Hello),
            Word::Hello(known, offer) => {
                peer.knows_me = known == own_name;
                let is_answered = peer.answer.as_ref().is_some_and(|(answer, _)| offer == Some(name(answer.offer)));
                self.respond(id, if is_answered { Response::Answer } else { Response::Proceed });
                let not_before = self.now + 4 * self.access.round_trip();
                self.attempts.entry(id).and_modify(|attempt| attempt.at = attempt.at.max(not_before));
            }
            Word::Proceed(known, _) => {
                peer.knows_me = known == own_name;
                let is_sound = self.meetings.contains_key(&id) && peer.live_session().is_some();
                self.access.answered(self.now, id, bytes, peer.calls == 1);
                let attempt = self.attempts.get_mut(&id).filter(|attempt| !is_sound && !attempt.is_farewell)?;
                if peer.offer.is_none() {
                    let offer = peer.try_certificate(|it| self.identity.offer_acquainted(party, it))?;
                    peer.offer = Some(Box::new(offer));
                    attempt.renew();
                }
                self.respond(id, Response::Offer);
            }
            Word::Offer(_, offer) => {
                if peer.answer.as_ref().is_none_or(|(answer, _)| answer.offer != blake3::hash(offer)) {
                    let answer = peer.try_certificate(|it| self.identity.answer_acquainted(party, it, offer));
                    let answer = answer.filter(|it| !self.identity.refuses(&it.session))?;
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
                None => {
                    self.peers.get_mut(&id)?.knows_me = false;
                    self.respond(id, Response::Proceed);
                }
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
        self.meetings.entry(id).and_modify(|meeting| meeting.turns.invited(until, 1));
    }
}

fn name(offer: blake3::Hash) -> OfferName {
    std::array::from_fn(|index| offer.as_bytes()[index])
}

fn certificate_name(certificate: &[u8]) -> CertificateName {
    if certificate.is_empty() { 0 } else { blake3::hash(certificate).as_bytes()[0].max(1) }
}

impl Word<'_> {
    /// About how long the datagram is that answers it.
    pub fn reply_bytes(self) -> usize {
        let certificate = |known| if known == 0 { CERTIFICATE_BYTES } else { 0 };
        match self {
            Self::Hello(known, None) => CALL_BYTES + certificate(known),
            Self::Hello(..) | Self::Offer(..) => CALL_BYTES + HANDSHAKE_BYTES,
            Self::Proceed(known, _) => CALL_BYTES + HANDSHAKE_BYTES + certificate(known),
            Self::Answer(_) | Self::Open(..) => FIRST_FRAME_BYTES,
            Self::Close(..) => 0,
        }
    }
}
