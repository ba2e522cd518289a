//! Who gets a copy of each beacon, on a radio that has to address them one by one.
//!
//! A copy for an absent peer costs air, and holds the socket's buffer while the kernel asks for its hardware address.
//! So those who have been heard lately get every beacon, and the rest take turns within a fixed share of the radio.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use embermesh_bundle::Instant;

/// A peer is present for this long after it was heard, and for at least [`PRESENT_FOR_BEACONS`].
const PRESENT_FOR: Duration = Duration::from_secs(60);
const PRESENT_FOR_BEACONS: u32 = 4;
/// A beacon and three address requests, with their headers.
const BITS_PER_SEARCH: f64 = 2400.0;
const SEARCHING_SHARE: f64 = 0.02;
const MOST_SEARCHES_PER_S: f64 = 25.0;
/// So many absent peers get each beacon whatever the rate, and no more than the second number.
const SEARCHES_PER_BEACON: [f64; 2] = [4.0, 50.0];
/// Anybody can forge a source address, so the callers who are answered are bounded.
const MOST_CALLERS: usize = 256;

pub struct Audience {
    /// By address without its zone, which a listed one may lack.
    peers: HashMap<(IpAddr, u16), Peer>,
    /// A node that is not listed gets beacons once it has called, so that one end's list is enough.
    room_for_callers: usize,
    searches_per_s: f64,
    last_beacon: Option<Instant>,
}

struct Peer {
    address: SocketAddr,
    is_listed: bool,
    heard_at: Option<Instant>,
    sent_at: Option<Instant>,
    unanswered: u32,
}

impl Peer {
    fn is_present(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < PRESENT_FOR || self.unanswered < PRESENT_FOR_BEACONS)
    }
}

impl Audience {
    pub fn new(listed: impl Iterator<Item = SocketAddr>, answers_callers: bool, rate_bps: u64) -> Self {
        let peer = |address| Peer { address, is_listed: true, heard_at: None, sent_at: None, unanswered: 0 };
        Self {
            peers: listed.map(|address| ((address.ip(), address.port()), peer(address))).collect(),
            room_for_callers: if answers_callers { MOST_CALLERS } else { 0 },
            searches_per_s: (rate_bps as f64 * SEARCHING_SHARE / BITS_PER_SEARCH).min(MOST_SEARCHES_PER_S),
            last_beacon: None,
        }
    }

    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr) {
        let key = (from.ip(), from.port());
        if let Some(peer) = self.peers.get_mut(&key) {
            (peer.heard_at, peer.unanswered) = (Some(now), 0);
        } else if self.room_for_callers > 0 {
            self.room_for_callers -= 1;
            let caller = Peer { address: from, is_listed: false, heard_at: Some(now), sent_at: None, unanswered: 0 };
            self.peers.insert(key, caller);
        }
    }

    /// Offers one beacon to each peer that is due, those who are present first, until `send` has no more room.
    pub fn beacon(&mut self, now: Instant, mut send: impl FnMut(SocketAddr) -> bool) {
        self.room_for_callers += self.peers.extract_if(|_, peer| !peer.is_listed && !peer.is_present(now)).count();
        let since_s = self.last_beacon.replace(now).map_or(1.0, |last| (now - last).as_secs_f64());
        let searches = (since_s * self.searches_per_s).clamp(SEARCHES_PER_BEACON[0], SEARCHES_PER_BEACON[1]) as usize;

        let (mut present, mut absent): (Vec<_>, Vec<_>) = self.peers.values_mut().partition(|it| it.is_present(now));
        present.sort_unstable_by_key(|peer| peer.sent_at);
        absent.sort_unstable_by_key(|peer| (peer.sent_at, peer.address));
        for peer in present.into_iter().chain(absent.into_iter().take(searches)) {
            if !send(peer.address) {
                return;
            }
            (peer.sent_at, peer.unanswered) = (Some(now), peer.unanswered.saturating_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn address(number: u16) -> SocketAddr {
        ([10, 0, (number >> 8) as u8, number as u8], 4556).into()
    }

    fn beacon(audience: &mut Audience, at_s: u64) -> Vec<SocketAddr> {
        let mut sent = Vec::new();
        audience.beacon(Instant::ZERO + Duration::from_secs(at_s), |to| {
            sent.push(to);
            true
        });
        sent
    }

    #[test]
    fn a_present_peer_gets_every_beacon_and_absent_ones_take_turns() {
        let mut audience = Audience::new((0..=300).map(address), true, 1_000_000);
        audience.handle_datagram(Instant::ZERO, address(150));
        let mut reached = HashSet::new();
        for at_s in 0..38 {
            let sent = beacon(&mut audience, at_s);
            assert_eq!((sent[0], sent.len()), (address(150), 9));
            reached.extend(sent);
        }
        assert_eq!(reached.len(), 301);
    }

    #[test]
    fn callers_are_answered_while_they_call_and_only_so_many() {
        let mut audience = Audience::new([].into_iter(), true, 1_000_000);
        (0..1000).for_each(|number| audience.handle_datagram(Instant::ZERO, address(number)));
        assert_eq!([0, 1, 2, 3, 61].map(|at_s| beacon(&mut audience, at_s).len()), [256, 256, 256, 256, 0]);
        audience.handle_datagram(Instant::ZERO + Duration::from_secs(62), address(999));
        assert_eq!(beacon(&mut audience, 63), [address(999)]);
    }
}
