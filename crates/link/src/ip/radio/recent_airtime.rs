//! A radio's airtime over the last ten seconds.

use crate::channel::{MILLISECOND, Nanos};

const SLOTS: usize = 80;
const SLOT: Nanos = 125 * MILLISECOND;
/// After a burst the radio slows to no less than this in each slot, so that it never has to fall silent.
const SLOWEST: Nanos = SLOT * 50 / 100;
/// With less than this in the last ten seconds, no window can be bound to hold more than three quarters.
const HARMLESS: Nanos = SLOT * SLOTS as u64 / 4;

pub struct RecentAirtime {
    /// Microseconds in each slot, as a ring.
    slots: [u32; SLOTS],
    total_us: u32,
    current: u64,
}

impl RecentAirtime {
    pub fn new() -> Self {
        Self { slots: [0; SLOTS], total_us: 0, current: 0 }
    }

    /// Returns whether a new slot has begun on a busy radio.
    pub fn advance(&mut self, now: Nanos) -> bool {
        let (former, current) = (self.current, now / SLOT);
        for slot in (former + 1..=current).take(SLOTS) {
            self.total_us -= std::mem::take(&mut self.slots[slot as usize % SLOTS]);
        }
        self.current = current;
        current > former && Nanos::from(self.total_us) * 1000 > HARMLESS
    }

    pub fn add(&mut self, airtime: Nanos) {
        let slot = &mut self.slots[self.current as usize % SLOTS];
        // A slot can hold its own length and long frames that straddle it. More than that is a socket's backlog.
        let added = (airtime / 1000).min(4 * SLOT / 1000 - Nanos::from(*slot)) as u32;
        *slot += added;
        self.total_us += added;
    }

    /// Scales the past, which was counted at the wrong rate. A slot that overflows spills into the next.
    pub fn stretch(&mut self, times: u64, over: u64) {
        let mut spill = 0;
        for place in 1..=SLOTS {
            let slot = &mut self.slots[(self.current as usize + place) % SLOTS];
            let micros = u64::from(*slot) * times / over.max(1) + spill;
            *slot = micros.min(if place == SLOTS { 4 * SLOT } else { SLOT } / 1000) as u32;
            spill = micros - u64::from(*slot);
        }
        self.total_us = self.slots.iter().sum();
    }

    /// As far as the present slot allows.
    pub fn take_back(&mut self, airtime: Nanos) {
        let slot = &mut self.slots[self.current as usize % SLOTS];
        let taken = (airtime / 1000).min(Nanos::from(*slot)) as u32;
        *slot -= taken;
        self.total_us -= taken;
    }

    /// The share of the time that the last `span` has held, to the nearest slot.
    pub fn load(&self, now: Nanos, span: Nanos) -> f32 {
        let first = (now.saturating_sub(span) / SLOT).max((self.current + 1).saturating_sub(SLOTS as u64));
        let micros: u32 = (first..=self.current).map(|slot| self.slots[slot as usize % SLOTS]).sum();
        (micros as f32 * 1000.0 / now.saturating_sub(first * SLOT).max(SLOT) as f32).min(1.0)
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
