//! A *ditto* says that the normal lane's last record of some short length comes again. Custody signals are such records,
//! and are alike for as long as each is for as many readings as the last.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use embermesh_bundle::Wire;

use crate::lane::MAX_RECORD_BYTES;

const LONGEST: usize = 6;

/// The length of the record that comes again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ditto(u8);

impl Ditto {
    /// A custody signal for one reading.
    pub const USUAL: Self = Self(2);

    pub fn of(record_bytes: usize) -> Option<Self> {
        (1..=LONGEST).contains(&record_bytes).then_some(Self(record_bytes as u8))
    }

    pub fn record_bytes(self) -> u8 {
        self.0
    }

    /// What the record takes in its lane.
    pub fn lane_bytes(self) -> usize {
        1 + usize::from(self.0)
    }

    fn index(self) -> usize {
        usize::from(self.0) - 1
    }
}

/// By length, the last record.
type Latest = [Option<[u8; LONGEST]>; LONGEST];

#[derive(Default)]
pub struct Signals {
    pulled: Latest,
    /// The offsets of the records for which a ditto can stand.
    repeats: VecDeque<(u64, Ditto)>,
    /// The offset of the next record.
    end: u64,
    received: Latest,
}

impl Signals {
    /// Takes whatever a pull has left. All before `base` is acknowledged.
    pub fn handle_pulled(&mut self, record: &[u8], base: u64) {
        self.repeats.retain(|(offset, _)| *offset >= base);
        self.repeats.extend(remember(&mut self.pulled, record).map(|ditto| (self.end, ditto)));
        if (1..=MAX_RECORD_BYTES).contains(&record.len()) {
            self.end += (record.len().to_bytes().len() + record.len()) as u64;
        }
    }

    pub fn repeat_at(&self, offset: u64) -> Option<Ditto> {
        self.repeats.iter().find(|(at, _)| *at == offset).map(|(_, ditto)| *ditto)
    }

    pub fn handle_received(&mut self, record: &[u8]) {
        remember(&mut self.received, record);
    }

    /// The bytes of the lane for which a ditto stands.
    pub fn again(&self, ditto: Ditto) -> Option<Vec<u8>> {
        self.received[ditto.index()].map(|record| [&[ditto.0], &record[..ditto.0.into()]].concat())
    }
}

/// Returns a ditto if the record is the same as the last of its length.
fn remember(latest: &mut Latest, record: &[u8]) -> Option<Ditto> {
    let (ditto, mut padded) = (Ditto::of(record.len())?, [0; LONGEST]);
    padded[..record.len()].copy_from_slice(record);
    (latest[ditto.index()].replace(padded) == Some(padded)).then_some(ditto)
}
