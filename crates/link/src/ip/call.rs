//! Writes beacons and greetings.

use std::net::SocketAddr;

use embermesh_bundle::{NodeId, Wire};
use rand::Rng;

use super::IpLink;
use crate::ip::greeting::{REOPENING_BYTES, Step};
use crate::wire::{Call, Intent, Level, Purpose};
use crate::{MAX_BANNER_BYTES, Outbound, Transmit};

impl IpLink {
    pub(super) fn write_beacon(&mut self, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        let index = self.radios.iter().position(|radio| radio.beacon_gate() <= self.now)?;
        let banner = self.take_roll(index).then(|| source.banner()).filter(|banner| banner.len() <= MAX_BANNER_BYTES);
        let (banner, radio) = (banner.unwrap_or_default(), &mut self.radios[index]);
        radio.beacons.schedule(self.now, &radio.channel, radio.crowd, banner.len(), self.dice.random());
        radio.beaconed(self.now);
        *out = self.call(index, Purpose::Beacon(self.role), &banner);
        Some(Transmit { radio: index, to: None })
    }

    pub(super) fn write_greeting(&mut self, index: usize, id: NodeId, out: &mut Vec<u8>) -> Option<SocketAddr> {
        self.review_greeting(id);
        let peer = self.peers.get_mut(&id)?;
        let is_called = peer.is_called(&self.earshots);
        let greeting = peer.greeting.as_mut().filter(|greeting| greeting.send_due && greeting.route.radio == index)?;
        let radio = &mut self.radios[index];
        if let Some(waited) = greeting.unanswered_for(self.now) {
            radio.repeated_opening(self.now, waited);
        }
        greeting.sent(self.now, &self.earshots[index]);
        let (address, incarnation) = (greeting.route.address, greeting.incarnation);
        // The reply is booked too, or a crowd's replies would all be on their way before the first was counted.
        let reply = match greeting.step {
            Step::Answering(_) => radio.channel.airtime(REOPENING_BYTES),
            _ => greeting.airtime.as_nanos() as u64,
        };
        radio.airtime.book(self.now, reply);
        radio.airtime.fear(self.now, reply / 2);
        let intent = match &greeting.step {
            Step::Offering(offer) => {
                offer.datagram.clone_into(out);
                return Some(address);
            }
            Step::Answering(answer) => {
                answer.datagram.clone_into(out);
                return Some(address);
            }
            Step::Confirming => Intent::Closed,
            Step::Calling if !is_called => Intent::Close,
            Step::Calling | Step::Replying => Intent::Open,
        };
        let purpose = match peer.session_with(incarnation) {
            Some(session) => Some(Purpose::Next { meeting: session.meeting, proof: session.prove(), intent }),
            None => (intent == Intent::Open).then_some(Purpose::Hello),
        };
        if purpose.is_none() || intent == Intent::Closed {
            // A peer that has restarted remembers no meeting, and one that has said `Close` knows that it is over.
            peer.is_untold = false;
            self.end_greeting(id);
        }
        let request = self.fallback_request(id, index).filter(|_| intent == Intent::Open);
        *out = self.call(index, purpose?, request.as_slice());
        Some(address)
    }

    fn call(&mut self, index: usize, purpose: Purpose, tail: &[u8]) -> Vec<u8> {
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
        self.seal.seal(&[&call.to_bytes(), tail].concat())
    }
}
