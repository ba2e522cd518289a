//! Another network's packets, which the radios hear in turn. They take no airtime, so they collide with nothing.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::Landing;

const STRANGER: NodeId = NodeId(0xC000_0201);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ForeignPackets {
    /// How often each radio hears one, on average.
    pub every_ms: u64,
    pub bytes: usize,
    pub variety: Variety,
}

/// How a packet differs from the one before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Variety {
    Fixed,
    /// The byte at this place counts upward.
    Counting(usize),
    Random,
}

pub struct Network {
    packets: ForeignPackets,
    packet: Vec<u8>,
    landings: usize,
    pub due_at: Instant,
    dice: ChaCha8Rng,
}

impl Network {
    pub fn new(packets: ForeignPackets, seed: u64, now: Instant) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        Self { packets, packet: (0..packets.bytes).map(|_| dice.random()).collect(), landings: 0, due_at: now, dice }
    }

    /// The next packet that one of `radios` has heard by `now`. Its bytes replace `datagram`.
    pub fn poll(&mut self, now: Instant, radios: &[(NodeId, usize)], datagram: &mut Vec<u8>) -> Option<Landing> {
        let (at, turn) = (Some(self.due_at).filter(|&at| at <= now)?, self.landings % radios.len());
        match self.packets.variety {
            Variety::Counting(place) if turn == 0 => self.packet[place] = self.packet[place].wrapping_add(1),
            Variety::Random if turn == 0 => self.dice.fill(&mut self.packet[..]),
            _ => {}
        }
        let pause = Duration::from_millis(self.packets.every_ms) / radios.len() as u32;
        (self.due_at, self.landings) = (at + pause.mul_f64(self.dice.random_range(0.5..1.5)), self.landings + 1);
        datagram.clone_from(&self.packet);
        let (to, channel) = radios[turn];
        Some(Landing { at, channel, from: STRANGER, to })
    }
}
