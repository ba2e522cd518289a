//! What the fuzzer and the seeded test both run: a meeting in which each end has the keys, and lies.

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use embermesh_bundle::fuzzing::Dice;
use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_trust::{Authority, Credentials, Roster};

use crate::wire::CallSeal;
use crate::{Event, Lane, Link, MAX_RECORD_BYTES, Outbound, RadioSpec};

pub const MODEM: [RadioSpec; 1] = [RadioSpec::modem(250_000, 240, Duration::from_millis(1))];
pub const IP_RADIOS: [RadioSpec; 2] = [RadioSpec::ip(1_000_000, 1200), RadioSpec::ip(20_000, 240)];
const MOST_STEPS: usize = 500;
/// More than this at one instant is a link that spins.
const MOST_DATAGRAMS: usize = 1000;

static PAIR: LazyLock<[Credentials; 2]> = LazyLock::new(|| {
    [1, 2].map(|node| Authority::from_seed([1; 32]).enrol(NodeId(node), Role::Truck, false, 0, &Roster::default()))
});

/// How many more records there are to send, and how long each is.
struct Supply(usize, usize);

impl Outbound for Supply {
    fn pull(&mut self, _: NodeId, _: Lane, out: &mut Vec<u8>) {
        if let Some(left) = self.0.checked_sub(1) {
            self.0 = left;
            out.resize(out.len() + self.1, 7);
        }
    }
}

/// Panics if it finds a fault. Returns how many records arrived.
pub fn converse(radios: &[RadioSpec], bytes: &[u8]) -> usize {
    let (dice, mut now, mut records) = (&mut Dice(bytes), Instant::ZERO, 0);
    let mut links = [0, 1].map(|end| Link::new(PAIR[end].clone(), radios, now, [end as u8; 32]));
    let mut supplies = [Supply(0, 1), Supply(0, 1)];
    for step in 0..MOST_STEPS.min(bytes.len()) {
        let (from, to) = (step % 2, 1 - step % 2);
        match dice.below(8) {
            0 => {
                supplies[from] = Supply(dice.below(8), 1 << dice.below(15));
                links[from].wake(NodeId(to as u32 + 1), Lane::ALL[dice.below(2)]);
            }
            2 => links[from].want(NodeId(to as u32 + 1), true),
            1 => now += Duration::from_millis(1 << dice.below(13)),
            _ => now += Duration::from_millis(5),
        }
        links[from].handle_timeout(now);
        for sent in 0.. {
            assert!(sent < MOST_DATAGRAMS, "it never stops transmitting");
            let mut datagram = Vec::new();
            let Some(transmit) = links[from].poll_transmit(now, &mut supplies[from], &mut datagram) else { break };
            assert!(datagram.len() <= radios[transmit.radio].mtu);
            match dice.below(16) {
                1 => continue,
                2 => dice.spoil(&mut datagram),
                3..=5 => datagram = reseal(&links, from, datagram.clone(), dice).unwrap_or(datagram),
                _ => {}
            }
            let address = SocketAddr::from(([127, 0, 0, from as u8], 1));
            links[to].handle_datagram(now, transmit.radio, address, &mut datagram);
        }
        while let Some(event) = links[to].poll_event() {
            if let Event::Record { bytes, .. } = event {
                assert!(bytes.len() <= MAX_RECORD_BYTES);
                records += 1;
            }
        }
    }
    records
}

fn reseal(links: &[Link; 2], from: usize, datagram: Vec<u8>, dice: &mut Dice) -> Option<Vec<u8>> {
    if !links[0].air(0, Instant::ZERO).is_modem {
        return crate::ip::fuzzing::reseal(links.each_ref().map(|link| &link.ip), from, datagram, dice);
    }
    // Lies inside a meeting's encryption are tried where its parcels are opened, in `embermesh_hop`.
    let seal = CallSeal::of_kind(&PAIR[0].fleet_key(), *datagram.first()?, 240);
    let mut body = seal.open(&mut { datagram })?.to_vec();
    dice.spoil(&mut body);
    Some(seal.seal(&body))
}

#[cfg(test)]
#[test]
fn a_peer_that_has_the_keys_and_lies_breaks_only_its_own_meeting() {
    use rand::{Rng, SeedableRng};
    for radios in [&IP_RADIOS[..], &MODEM] {
        let run = |seed| converse(radios, &rand_chacha::ChaCha8Rng::seed_from_u64(seed).random::<[u8; 2000]>());
        assert!((0..2000).map(run).sum::<usize>() > 1000, "too few meetings got as far as carrying records");
    }
}
