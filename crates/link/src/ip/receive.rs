//! Sorts arriving datagrams by kind and peer.

use std::net::SocketAddr;

use embermesh_bundle::{Instant, NodeId, Reader};

use super::IpLink;
use crate::ip::earshot::FEW;
use crate::ip::greeting::Step;
use crate::ip::meeting::Arrival;
use crate::ip::peer::Route;
use crate::wire::{FIRST_FRAME, HANDSHAKE_ANSWER, HANDSHAKE_OFFER, Pair, call_version};

/// No UDP datagram is longer.
const LONGEST_DATAGRAM: usize = u16::MAX as usize;

impl IpLink {
    /// Takes any bytes at all, and may overwrite them. Whatever is not genuine and fresh is dropped.
    pub fn handle_datagram(&mut self, now: Instant, radio: usize, from: SocketAddr, datagram: &mut [u8]) {
        self.advance(now);
        let Some(receiver) = self.radios.get_mut(radio).filter(|_| datagram.len() <= LONGEST_DATAGRAM) else { return };
        let airtime = receiver.channel.airtime(datagram.len());
        receiver.airtime.heard(self.now, airtime);
        let pair = receiver.time(self.now, datagram);
        self.heard_at = self.now;

        let route = Route { radio, address: from };
        let Some(&kind) = datagram.first() else { return };
        if call_version(kind).is_some() {
            if let Some(mut body) = self.strangers.open_call(self.now, from, &self.seal, datagram).map(Reader::new)
                && let Ok(call) = body.get()
            {
                self.handle_call(route, call, body.rest());
            }
        } else if let Some(&id) = self.routes.get(&route) {
            match kind {
                _ if self.shuns(id, radio) => self.turned_away = (kind >= FIRST_FRAME).then_some(id),
                HANDSHAKE_OFFER => self.handle_offer(id, route, datagram, pair),
                HANDSHAKE_ANSWER => self.handle_answer(id, route, datagram, pair),
                FIRST_FRAME.. => self.handle_frame(id, route, datagram, pair),
                _ => return,
            }
            self.speaker = Some(id);
            self.plan(id);
        } else if kind == HANDSHAKE_OFFER {
            self.handle_stray_offer(route, datagram, pair);
        }
    }

    /// A peer that was called at one address may offer from another. Only the offer itself can tell whose it is.
    fn handle_stray_offer(&mut self, route: Route, offer: &[u8], pair: Option<Pair>) {
        let is_called_in_vain = |id: &NodeId| {
            let greeting = self.peers.get(id).and_then(|peer| peer.greeting.as_ref());
            greeting.is_some_and(|it| it.route.radio == route.radio && it.step.is_calling() && it.is_failing(self.now))
        };
        let called: Vec<_> = self.earshots[route.radio].nodes().filter(is_called_in_vain).take(FEW as usize).collect();
        for id in called {
            self.handle_offer(id, route, offer, pair);
            self.plan(id);
        }
    }

    fn handle_frame(&mut self, id: NodeId, route: Route, datagram: &mut [u8], pair: Option<Pair>) {
        self.confirm_answer(id, route, datagram);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let Some(session) = &peer.session else { return };
        let Some(arrival) = Arrival::open(session, peer.meeting.as_deref(), datagram) else {
            if peer.meeting.is_none() && peer.greeting.is_none() {
                // The peer seems to be in a meeting that has ended here.
                let incarnation = session.incarnation;
                self.greet(id, route, incarnation, Step::Replying);
            }
            return;
        };
        if peer.meeting.is_none() {
            self.begin_meeting(id, route);
        }
        let Some(peer) = self.peers.get_mut(&id) else { return };
        let (Some(session), Some(meeting)) = (&peer.session, &mut peer.meeting) else { return };
        let (is_probe, missed) = (arrival.is_probe(), meeting.gap_before(&arrival));
        match meeting.receive(self.now, route.radio, arrival, session, &mut self.radios, &mut self.events) {
            Ok(true) => {}
            Ok(false) => return,
            Err(_) => return self.end_meeting(id),
        }
        if let Some(pair) = pair {
            meeting.report_pair(self.now, route.radio, pair);
            self.radios[route.radio].measure(self.now, pair);
        }
        if let Some(path) = peer.path(route.radio) {
            path.heard = self.now;
            path.faintness.hear_frame(if self.radios[route.radio].explains_loss(self.now) { 0 } else { missed });
            if path.alias == Some(route) {
                path.move_to(route);
            }
        }
        if is_probe {
            peer.follow(self.now, route.radio, &self.radios);
        }
    }

    /// Adopts the session of a handshake that was answered here, if this frame is sealed with it.
    fn confirm_answer(&mut self, id: NodeId, route: Route, datagram: &[u8]) {
        let Some(greeting) = self.peers.get_mut(&id).and_then(|peer| peer.greeting.as_mut()) else { return };
        let Step::Answering(answer) = &greeting.step else { return };
        if Arrival::open(&answer.session, None, &mut datagram.to_vec()).is_some()
            && let Step::Answering(answer) = std::mem::replace(&mut greeting.step, Step::Calling)
        {
            self.adopt(id, route, answer.session);
        }
    }
}
