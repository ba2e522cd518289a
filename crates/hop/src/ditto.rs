//! A *ditto* says that the last two-byte record of the normal lane comes again. That is the usual custody signal.

use alloc::collections::VecDeque;

use embermesh_bundle::Wire;

use crate::lane::MAX_RECORD_BYTES;

/// What that record takes in its lane.
pub const DITTO_BYTES: usize = 3;

type Signal = [u8; DITTO_BYTES - 1];

#[derive(Default)]
pub struct Signals {
    /// Those that have been pulled, with their offsets. The first may be acknowledged.
    pulled: VecDeque<(u64, Signal)>,
    /// The offset of the next record.
    end: u64,
    received: Option<Signal>,
}

impl Signals {
    /// Takes whatever a pull has left. All before `base` is acknowledged.
    pub fn handle_pulled(&mut self, record: &[u8], base: u64) {
        self.pulled.extend(Signal::try_from(record).map(|signal| (self.end, signal)));
        if (1..=MAX_RECORD_BYTES).contains(&record.len()) {
            self.end += (record.len().to_bytes().len() + record.len()) as u64;
        }
        while self.pulled.get(1).is_some_and(|(offset, _)| *offset < base) {
            self.pulled.pop_front();
        }
    }

    /// Whether a ditto stands for the record at an offset.
    pub fn repeats_at(&self, offset: u64) -> bool {
        let mut pairs = self.pulled.iter().zip(self.pulled.iter().skip(1));
        pairs.any(|((_, last), next)| *next == (offset, *last))
    }

    pub fn handle_received(&mut self, record: &[u8]) {
        self.received = record.try_into().ok().or(self.received);
    }

    /// The bytes of the lane for which a ditto stands.
    pub fn again(&self) -> Option<[u8; DITTO_BYTES]> {
        self.received.map(|signal @ [first, second]| [signal.len() as u8, first, second])
    }
}
