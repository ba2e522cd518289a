//! Who gets a copy of each beacon, on a radio that has to address them one by one.
//!
//! A copy for an absent peer costs air, and holds the socket's buffer while the kernel asks for its hardware address.
//! So those who have been heard lately come first, and the rest take turns within a share of the radio.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_link::MAX_PEERS;
use embermesh_node::Copies;

/// A peer is present for this long after it was heard, and for at least [`PRESENT_FOR_BEACONS`].
const PRESENT_FOR: Duration = Duration::from_secs(60);
const PRESENT_FOR_BEACONS: u32 = 4;
/// A beacon or an address request, with its headers.
const BITS_PER_DATAGRAM: f64 = 600.0;
/// A beacon and three address requests.
const DATAGRAMS_PER_SEARCH: u32 = 4;
/// Searches take the lesser share of the radio, and up to the greater if a round of them would take longer than this.
const SEARCHING_SHARE: [f64; 2] = [0.02, 0.2];
const ROUND_S: f64 = 50.0;
/// More would hold half of the socket's buffer.
const MOST_SEARCHES_PER_S: f64 = 35.0;
/// The copies of one beacon must fit in the radio's queue beside its frames, so many who are present take turns too.
const BURST_S: f64 = 0.06;
const PRESENT_PER_BEACON: [f64; 2] = [4.0, 50.0];
/// So many absent peers get each beacon whatever the rate, and no more than the second number.
const SEARCHES_PER_BEACON: [f64; 2] = [4.0, 50.0];
/// Anybody can forge a source address, so few callers are answered who are not of this fleet. They need only learn that.
const MOST_STRANGERS: usize = 256;

pub struct Audience {
    /// By address without its zone, which a listed one may lack.
    peers: HashMap<(IpAddr, u16), Peer>,
    /// A node that is not listed gets beacons once it has called, so that one end's list is enough.
    most_peers: usize,
    /// How many of the peers are [strangers](Standing::Stranger).
    strangers: usize,
    /// What the whole radio could carry.
    datagrams_per_s: f64,
    last_beacon: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Listed,
    /// The link has taken it for one.
    Neighbour,
    Stranger,
}

struct Peer {
    address: SocketAddr,
    standing: Standing,
    heard_at: Option<Instant>,
    sent_at: Option<Instant>,
    unanswered: u32,
}

impl Peer {
    fn new(address: SocketAddr, standing: Standing) -> Self {
        Self { address, standing, heard_at: None, sent_at: None, unanswered: 0 }
    }

    fn is_present(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < PRESENT_FOR || self.unanswered < PRESENT_FOR_BEACONS)
    }
}

impl Audience {
    pub fn new(listed: impl Iterator<Item = SocketAddr>, answers_callers: bool, rate_bps: u64) -> Self {
        let peer = |address| Peer::new(address, Standing::Listed);
        let peers: HashMap<_, _> = listed.map(|address| ((address.ip(), address.port()), peer(address))).collect();
        Self {
            most_peers: peers.len() + if answers_callers { MAX_PEERS + MOST_STRANGERS } else { 0 },
            peers,
            strangers: 0,
            datagrams_per_s: rate_bps as f64 / BITS_PER_DATAGRAM,
            last_beacon: None,
        }
    }

    /// `is_neighbour` says whether the link knows who sent it.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddr, is_neighbour: bool) {
        let has_room = self.peers.len() < self.most_peers && (is_neighbour || self.strangers < MOST_STRANGERS);
        let peer = match self.peers.entry((from.ip(), from.port())) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) if has_room => {
                self.strangers += 1;
                new.insert(Peer::new(from, Standing::Stranger))
            }
            Entry::Vacant(_) => return,
        };
        if is_neighbour && peer.standing == Standing::Stranger {
            (peer.standing, self.strangers) = (Standing::Neighbour, self.strangers - 1);
        }
        // One who has just come gets the next beacon.
        peer.sent_at = peer.sent_at.filter(|_| peer.is_present(now));
        (peer.heard_at, peer.unanswered) = (Some(now), 0);
    }

    /// Offers one beacon to each peer that is due, those who are present first, until `send` has no more room.
    pub fn beacon(&mut self, now: Instant, mut send: impl FnMut(SocketAddr) -> bool) -> Copies {
        let gone = self.peers.extract_if(|_, peer| peer.standing != Standing::Listed && !peer.is_present(now));
        self.strangers -= gone.filter(|(_, peer)| peer.standing == Standing::Stranger).count();
        let since_s = self.last_beacon.replace(now).map_or(1.0, |last| (now - last).as_secs_f64());
        let (mut present, mut absent): (Vec<_>, Vec<_>) = self.peers.values_mut().partition(|it| it.is_present(now));
        present.sort_unstable_by_key(|peer| (peer.sent_at, peer.address));
        absent.sort_unstable_by_key(|peer| (peer.sent_at, peer.address));

        let [least, most] = SEARCHING_SHARE.map(|share| share * self.datagrams_per_s / f64::from(DATAGRAMS_PER_SEARCH));
        let searches_per_s = (absent.len() as f64 / ROUND_S).clamp(least, most).min(MOST_SEARCHES_PER_S);
        let searches = (since_s * searches_per_s).clamp(SEARCHES_PER_BEACON[0], SEARCHES_PER_BEACON[1]) as usize;
        let burst =
            (BURST_S * self.datagrams_per_s).round().clamp(PRESENT_PER_BEACON[0], PRESENT_PER_BEACON[1]) as usize;
        let turns = present.len().div_ceil(burst).max(1);
        let mut copies = Copies { datagrams: 0, sent: 0, listeners: present.len() as u32, turns: turns as u32 };

        let in_turn = present.len().div_ceil(turns);
        let present = present.into_iter().take(in_turn).map(|peer| (peer, 1));
        let absent = absent.into_iter().take(searches).map(|peer| (peer, DATAGRAMS_PER_SEARCH));
        for (peer, datagrams) in present.chain(absent).take_while(|(peer, _)| send(peer.address)) {
            (peer.sent_at, peer.unanswered) = (Some(now), peer.unanswered.saturating_add(1));
            copies.datagrams += datagrams;
            copies.sent += 1;
        }
        copies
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
        audience.handle_datagram(Instant::ZERO, address(150), true);
        let mut reached = HashSet::new();
        for at_s in 0..38 {
            let sent = beacon(&mut audience, at_s);
            assert_eq!((sent[0], sent.len()), (address(150), 9));
            reached.extend(sent);
        }
        assert_eq!(reached.len(), 301);
    }

    #[test]
    fn a_long_list_is_searched_within_a_minute() {
        let mut audience = Audience::new((0..2000).map(address), true, 1_000_000);
        assert_eq!((0..60).flat_map(|at_s| beacon(&mut audience, at_s)).collect::<HashSet<_>>().len(), 2000);
    }

    #[test]
    fn many_who_are_present_take_turns_and_every_copy_is_counted() {
        let mut audience = Audience::new((0..221).map(address), true, 50_000);
        (0..220).for_each(|number| audience.handle_datagram(Instant::ZERO, address(number), true));
        let copies = audience.beacon(Instant::ZERO, |_| true);
        assert_eq!(copies, Copies { datagrams: 5 + DATAGRAMS_PER_SEARCH, sent: 6, listeners: 220, turns: 44 });
        assert_eq!((0..44).flat_map(|at_s| beacon(&mut audience, at_s)).collect::<HashSet<_>>().len(), 221);
    }

    #[test]
    fn strangers_are_answered_while_they_call_and_only_so_many() {
        let mut audience = Audience::new([].into_iter(), true, 1_000_000);
        (0..1000).for_each(|number| audience.handle_datagram(Instant::ZERO, address(number), false));
        let answered: Vec<_> = (0..24).flat_map(|at_s| beacon(&mut audience, at_s)).collect();
        assert_eq!(answered.into_iter().collect::<HashSet<_>>().len(), 256);
        assert_eq!(beacon(&mut audience, 61), []);
        audience.handle_datagram(Instant::ZERO + Duration::from_secs(62), address(999), false);
        assert_eq!(beacon(&mut audience, 63), [address(999)]);
    }

    #[test]
    fn every_neighbour_that_calls_is_answered_however_many_strangers_do() {
        let (mut audience, all) = (Audience::new([].into_iter(), true, 1_000_000), 1000..9192);
        (0..1000).for_each(|number| audience.handle_datagram(Instant::ZERO, address(number), false));
        all.clone().for_each(|number| audience.handle_datagram(Instant::ZERO, address(number), true));
        let answered: HashSet<_> = (0..170).flat_map(|_| beacon(&mut audience, 1)).collect();
        assert_eq!(all.filter(|&number| !answered.contains(&address(number))).count(), 0);
    }
}
