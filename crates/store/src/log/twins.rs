//! A record that is put twice, or that describes another, is meant to outlive damage. So one bad page must not take both.

use std::collections::HashMap;

use super::batch::Batch;
use super::entry::{Address, HEADER_BYTES, Kind};
use crate::RecordId;

/// Where a record's outline is, or an outline's record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Partner {
    /// The record has none, but may have a twin.
    None,
    /// It is over a page back, or yet to be placed.
    Elsewhere,
    EndsAt(Address),
}

/// Holds the second of each pair back until the end of its commit.
#[derive(Default)]
pub struct Twins {
    /// Where each record of the commit ends, by its checksum.
    ends: HashMap<u64, Address>,
    /// Each with the end of the record that it must be apart from.
    seconds: Vec<(RecordId, Vec<u8>, Address)>,
}

impl Twins {
    /// Takes in a record of an earlier commit, whose twin may follow.
    pub fn note(&mut self, record: &[u8], end: Address) {
        self.ends.insert(checksum(record), end);
    }

    /// Returns the record's address, unless it is held back.
    pub fn append(&mut self, id: RecordId, record: &[u8], partner: Partner, batch: &mut Batch) -> Option<Address> {
        let checksum = (partner == Partner::None).then(|| checksum(record));
        let first_end = match partner {
            Partner::EndsAt(end) => Some(end),
            _ => checksum.and_then(|checksum| self.ends.remove(&checksum)),
        };
        if let Some(end) = first_end {
            self.seconds.push((id, record.to_vec(), end));
            return None;
        }
        let address = batch.append(Kind::Record, record);
        self.ends.extend(checksum.map(|checksum| (checksum, batch.head().address)));
        Some(address)
    }

    pub fn held_back_bytes(&self) -> u64 {
        self.seconds.iter().map(|(_, record, _)| (HEADER_BYTES + record.len()) as u64).sum()
    }

    /// Appends what was held back, and returns the addresses.
    pub fn finish(self, apart_bytes: u64, batch: &mut Batch) -> Vec<(RecordId, Address)> {
        let (mut unpadded, mut short_bytes) = (batch.head().address, 0);
        for (_, record, first_end) in &self.seconds {
            short_bytes = short_bytes.max(first_end.plus(apart_bytes).0.saturating_sub(unpadded.0));
            unpadded = unpadded.plus((HEADER_BYTES + record.len()) as u64);
        }
        if short_bytes > 0 {
            batch.pad(short_bytes);
        }
        self.seconds.into_iter().map(|(id, record, _)| (id, batch.append(Kind::Record, &record))).collect()
    }
}

fn checksum(record: &[u8]) -> u64 {
    let mut checksum = crc64fast::Digest::new();
    checksum.write(record);
    checksum.sum64()
}
