//! What a link costs. The price moves seldom and in large steps, since each change sets off adverts.

use embermesh_hop::timing::Timing;
use embermesh_hop::wire::{FRAME_OVERHEAD, PLAIN_CALL_BYTES};

use crate::channel::Channel;

/// About how many calls the loss is averaged over. So many more are taken to have come, so that a few losses prove nothing.
const MEMORY: f32 = 48.0;
const BENEFIT_OF_DOUBT: f32 = 6.0;
/// The price doubles as the loss of full frames passes each of the first, and halves as it falls below each of the second.
const DEARER_FROM: [f32; 2] = [0.7, 0.9];
const CHEAPER_BELOW: [f32; 2] = [0.45, 0.75];
const FULL_BYTES: f32 = 256.0;

/// How well a neighbour's calls come through. They are numbered, so those that are missed can be counted.
#[derive(Default)]
pub struct Reception {
    heard: f32,
    missed: f32,
    /// The length of all that were heard, framing included.
    bytes: f32,
    doublings: u8,
}

impl Reception {
    /// A call of so many bytes has come, after so many that have not.
    pub fn count(&mut self, missed: u32, bytes: usize) {
        // A long run of losses is one outage, and says little of the link.
        let (kept, missed) = (1.0 - 1.0 / MEMORY, missed.min(3) as f32);
        (self.heard, self.missed) = (self.heard * kept + 1.0, self.missed * kept + missed);
        self.bytes = self.bytes * kept + (bytes as u64 + Channel::FRAMING_BYTES) as f32;
        let passed = |limits: [f32; 2]| limits.into_iter().filter(|limit| self.loss() > *limit).count() as u8;
        self.doublings = self.doublings.clamp(passed(DEARER_FROM), passed(CHEAPER_BELOW));
    }

    /// The share of full frames that would be lost.
    pub fn loss(&self) -> f32 {
        let arriving = (self.heard + BENEFIT_OF_DOUBT) / (self.heard + BENEFIT_OF_DOUBT + self.missed);
        1.0 - arriving.powf(FULL_BYTES * self.heard / self.bytes.max(1.0))
    }

    /// How many clear hops it is worth.
    pub fn hops(&self) -> u8 {
        1 << self.doublings
    }

    pub fn is_poor(&self) -> bool {
        usize::from(self.doublings) == DEARER_FROM.len()
    }
}

/// Microseconds of airtime to get 1,000 bytes across, if no frame is lost.
pub fn clean_cost(timing: &Timing) -> u32 {
    let exchange = timing.frame() + timing.airtime(PLAIN_CALL_BYTES);
    u32::try_from(exchange.as_micros() * 1000 / (timing.frame_bytes - FRAME_OVERHEAD) as u128).unwrap_or(u32::MAX)
}
