//! The bytes of every datagram that is queued or in flight. Slots are reused, so the steady state does not allocate.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::station::Ticket;
use crate::{Arrival, Nanos, RadioId, instant};

#[derive(Default)]
pub(crate) struct Flights {
    pub slots: Vec<Slot>,
    vacant: Vec<usize>,
    pub landings: BinaryHeap<Reverse<(Nanos, Ticket, usize)>>,
}

#[derive(Clone)]
pub(crate) struct Slot {
    pub from: RadioId,
    pub bytes: Vec<u8>,
    /// Those who have yet to be handed it.
    pub receivers: Vec<RadioId>,
}

impl Flights {
    pub fn load(&mut self, from: RadioId, datagram: &[u8]) -> usize {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(Slot { from, bytes: Vec::new(), receivers: Vec::new() });
            self.slots.len() - 1
        });
        self.slots[index].from = from;
        datagram.clone_into(&mut self.slots[index].bytes);
        index
    }

    pub fn duplicate(&mut self, index: usize) -> usize {
        let original = self.slots[index].clone();
        let copy = self.load(original.from, &[]);
        self.slots[copy] = original;
        copy
    }

    pub fn vacate(&mut self, index: usize) {
        self.vacant.push(index);
    }

    pub fn launch(&mut self, lands_at: Nanos, ticket: Ticket, index: usize) {
        if self.slots[index].receivers.is_empty() {
            self.vacant.push(index);
        } else {
            self.landings.push(Reverse((lands_at, ticket, index)));
        }
    }

    pub fn land(&mut self, now: Nanos, datagram: &mut Vec<u8>) -> Option<Arrival> {
        let &Reverse((at, _, index)) = self.landings.peek().filter(|Reverse((at, ..))| *at <= now)?;
        let slot = &mut self.slots[index];
        let to = slot.receivers.pop().expect("only a datagram with receivers is launched");
        datagram.clone_from(&slot.bytes);
        if slot.receivers.is_empty() {
            self.landings.pop();
            self.vacant.push(index);
        }
        Some(Arrival { at: instant(at), from: slot.from, to })
    }
}
