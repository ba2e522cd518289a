//! Gives each radio's next turn to a beacon or a peer.

use std::net::SocketAddr;

use embermesh_bundle::{Instant, NodeId, Wire};
use rand::Rng;

use super::Link;
use crate::greeting::Step;
use crate::handshake::HANDSHAKE_BYTES;
use crate::meeting::Supply;
use crate::radio::Turn;
use crate::wire::{Call, Level, Purpose};
use crate::{Outbound, Transmit};

impl Link {
    /// Replaces `out` with the next datagram that may be sent now. Call it until it returns `None`.
    pub fn poll_transmit(&mut self, now: Instant, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        self.now = self.now.max(now);
        let transmit = self.write_beacon(out).or_else(|| self.write_for_peer(source, out))?;
        self.radios[transmit.radio].sent(self.now, out.len());
        Some(transmit)
    }

    fn write_beacon(&mut self, out: &mut Vec<u8>) -> Option<Transmit> {
        let (index, radio) = self.radios.iter_mut().enumerate().find(|(_, radio)| radio.beacons.due <= self.now)?;
        radio.beacons.schedule(self.now, &radio.channel, radio.crowd, self.dice.random());
        let purpose = radio.beacons.purpose();
        self.call(index, purpose, out);
        Some(Transmit { radio: index, to: None })
    }

    fn write_for_peer(&mut self, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        loop {
            let mut radios = self.radios.iter_mut().enumerate();
            let (index, (turn, id)) = radios.find_map(|(index, radio)| Some((index, radio.next_turn(self.now)?)))?;
            let to = self.take_turn(index, turn, id, source, out);
            self.plan(id);
            if to.is_some() {
                return Some(Transmit { radio: index, to });
            }
        }
    }

    /// Returns where to send `out`, if the turn filled it.
    fn take_turn(
        &mut self,
        index: usize,
        turn: Turn,
        id: NodeId,
        source: &mut impl Outbound,
        out: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        let peer = self.peers.get_mut(&id)?;
        let path = peer.path(index)?;
        path.leave(turn);
        let address = path.route.address;
        if turn == Turn::Greeting {
            return self.write_greeting(index, id, out);
        }
        let (session, meeting) = (peer.session.as_ref()?, peer.meeting.as_mut()?);
        let radio = &mut self.radios[index];
        if let Turn::Grant(_) = turn {
            meeting.grant(self.now, index, radio);
            return None;
        }
        let supply = Supply { source, record: &mut self.scratch };
        meeting.compose(self.now, turn, (index, radio), session, supply, out).then_some(address)
    }

    fn write_greeting(&mut self, index: usize, id: NodeId, out: &mut Vec<u8>) -> Option<SocketAddr> {
        let peer = self.peers.get_mut(&id)?;
        let greeting = peer.greeting.as_mut().filter(|greeting| greeting.send_due && greeting.route.radio == index)?;
        let radio = &mut self.radios[index];
        greeting.sent(self.now, radio.crowd);
        let (address, incarnation) = (greeting.route.address, greeting.incarnation);
        // The reply is booked too, or a crowd's replies would all be on their way before the first was counted.
        let reply = radio.channel.airtime(HANDSHAKE_BYTES);
        radio.airtime.book(self.now, reply);
        radio.airtime.fear(self.now, reply / 2);
        match &greeting.step {
            Step::Offering(offer) => offer.datagram.clone_into(out),
            Step::Answering(answer) => answer.datagram.clone_into(out),
            Step::Calling => {
                let session = peer.session_with(incarnation);
                let open = session.map(|session| Purpose::Open { meeting: session.meeting, proof: session.prove() });
                self.call(index, open.unwrap_or(Purpose::Hello), out);
            }
        }
        Some(address)
    }

    fn call(&mut self, index: usize, purpose: Purpose, out: &mut Vec<u8>) {
        self.calls_made = self.calls_made.wrapping_add(1);
        let (party, radio) = (self.identity.party, &self.radios[index]);
        let call = Call {
            node: party.node,
            incarnation: party.incarnation,
            counter: self.calls_made,
            interval: radio.beacons.interval,
            crowd: Level::at_least(radio.crowd),
            purpose,
        };
        self.seal.seal(&call.to_bytes()).clone_into(out);
    }
}
