//! A *ditto* says that the normal lane's last record of some short length comes again. Custody signals are such records,
//! and are alike for as long as each is for as many readings as the last.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use embermesh_bundle::Wire;

use crate::lane::MAX_RECORD_BYTES;

const LONGEST: usize = 6;
const MOST_TIMES: usize = 8;

/// The length of the record that comes again, and how often it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ditto {
    record_bytes: u8,
    times: u8,
}

impl Ditto {
    /// A custody signal for one reading.
    pub const USUAL: Self = Self { record_bytes: 2, times: 1 };

    pub fn of(record_bytes: usize, times: usize) -> Option<Self> {
        let fits = (1..=LONGEST).contains(&record_bytes) && (1..=MOST_TIMES).contains(&times);
        fits.then_some(Self { record_bytes: record_bytes as u8, times: times as u8 })
    }

    /// It takes the low six bits, and is never 0.
    pub(crate) fn to_bits(self) -> u8 {
        self.record_bytes | (self.times - 1) << 3
    }

    pub(crate) fn from_bits(bits: u8) -> Option<Self> {
        Self::of((bits & 7).into(), usize::from(bits >> 3 & 7) + 1)
    }

    /// What the records take in their lane.
    pub fn lane_bytes(self) -> usize {
        usize::from((1 + self.record_bytes) * self.times)
    }

    fn index(self) -> usize {
        usize::from(self.record_bytes) - 1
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
        let mut repeats = self.repeats.iter().skip_while(|(at, _)| *at != offset).peekable();
        let first = repeats.peek()?.1;
        let offsets = (offset..).step_by(first.lane_bytes()).take(MOST_TIMES);
        let times = repeats.zip(offsets).take_while(|(repeat, at)| **repeat == (*at, first)).count();
        Ditto::of(first.record_bytes.into(), times)
    }

    /// The bytes at the end of the lane for which dittos can stand.
    pub fn trailing_bytes(&self) -> usize {
        let mut start = self.end;
        for (at, ditto) in self.repeats.iter().rev() {
            start = if at + ditto.lane_bytes() as u64 == start { *at } else { start };
        }
        (self.end - start) as usize
    }

    pub fn handle_received(&mut self, record: &[u8]) {
        remember(&mut self.received, record);
    }

    /// The bytes of the lane for which a ditto stands.
    pub fn again(&self, ditto: Ditto) -> Option<Vec<u8>> {
        let record = self.received[ditto.index()]?;
        Some([&[ditto.record_bytes], &record[..ditto.record_bytes.into()]].concat().repeat(ditto.times.into()))
    }
}

/// Returns a ditto if the record is the same as the last of its length.
fn remember(latest: &mut Latest, record: &[u8]) -> Option<Ditto> {
    let (ditto, mut padded) = (Ditto::of(record.len(), 1)?, [0; LONGEST]);
    padded[..record.len()].copy_from_slice(record);
    (latest[ditto.index()].replace(padded) == Some(padded)).then_some(ditto)
}
