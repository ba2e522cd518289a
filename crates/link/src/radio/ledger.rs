//! A radio's airtime over the last ten seconds.

use super::channel::{MILLISECOND, Nanos};

const SLOTS: usize = 40;
const SLOT: Nanos = 250 * MILLISECOND;
/// After a burst the radio slows to no less than this in each slot, so that it never has to fall silent.
const SLOWEST: Nanos = SLOT * 65 / 100;

pub struct Ledger {
    /// Microseconds in each slot, as a ring.
    slots: [u32; SLOTS],
    current: u64,
}

impl Ledger {
    pub fn new() -> Self {
        Self { slots: [0; SLOTS], current: 0 }
    }

    /// Returns whether a new slot has begun.
    pub fn advance(&mut self, now: Nanos) -> bool {
        let (former, current) = (self.current, now / SLOT);
        for slot in (former + 1..=current).take(SLOTS) {
            self.slots[slot as usize % SLOTS] = 0;
        }
        self.current = current;
        current > former
    }

    pub fn add(&mut self, airtime: Nanos) {
        let slot = &mut self.slots[self.current as usize % SLOTS];
        // A slot can hold its own length and a long frame that straddles it. More than that is a socket's backlog.
        *slot = (Nanos::from(*slot) + airtime / 1000).min(2 * SLOT / 1000) as u32;
    }

    /// The most airtime that any window which includes the present slot is already bound to hold.
    pub fn committed(&self) -> Nanos {
        let (newer, older) = self.slots.split_at(self.current as usize % SLOTS);
        let past = newer.iter().rev().chain(older[1..].iter().rev());
        let mut window = SLOTS as u64 * SLOWEST;
        past.fold(window, |fullest, micros| {
            window = window - SLOWEST + Nanos::from(*micros) * 1000;
            fullest.max(window)
        })
    }
}
