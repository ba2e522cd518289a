//! Gives each radio's next turn to a beacon or a peer.

use std::net::SocketAddr;

use embermesh_bundle::{Instant, NodeId};

use super::IpLink;
use crate::ip::meeting::Supply;
use crate::ip::radio::Turn;
use crate::{Copies, Outbound, Transmit};

impl IpLink {
    pub fn poll_transmit(&mut self, now: Instant, source: &mut impl Outbound, out: &mut Vec<u8>) -> Option<Transmit> {
        self.advance(now);
        let transmit = if let Some((transmit, datagram)) = self.marked.take() {
            datagram.clone_into(out);
            transmit
        } else {
            let transmit = self.write_beacon(source, out).or_else(|| self.write_for_peer(source, out))?;
            if let Some(mark) = self.radios[transmit.radio].mark(out) {
                self.marked = Some((transmit, std::mem::replace(out, mark.to_vec())));
            }
            transmit
        };
        tracing::trace!(first = out[0], len = out.len(), to = ?transmit.to, "sending");
        self.radios[transmit.radio].sent(self.now, out.len());
        Some(transmit)
    }

    pub fn cast_gate(&self, radio: usize) -> Instant {
        self.radios[radio].airtime.normal_gate()
    }

    pub fn sent_cast(&mut self, radio: usize, bytes: usize) {
        self.radios[radio].sent(self.now, bytes);
    }

    pub fn handle_copies(&mut self, radio: usize, datagram_bytes: usize, copies: Copies) {
        let radio = &mut self.radios[radio];
        let more = u64::from(copies.datagrams.saturating_sub(1));
        radio.airtime.sent(self.now, more * radio.channel.airtime(datagram_bytes));
        (radio.beacons.listeners, radio.beacons.turns) = (copies.listeners, copies.turns.max(1));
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
        if peer.asleep_until(self.now).is_some() {
            return None;
        }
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
}
