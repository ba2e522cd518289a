//! A record that is put twice is meant to outlive damage, so one bad sector must not take both copies.

use std::collections::HashMap;

use super::batch::Batch;
use super::entry::{Address, Kind};
use crate::RecordId;

pub const APART_BYTES: u64 = 512;
/// Longer than a mark, so that padding is never read as one.
const LEAST_PADDING_BYTES: u64 = 16;

/// Holds the second copies back until the end of their commit.
#[derive(Default)]
pub struct Twins {
    /// Where each record of the commit ends, by its checksum.
    ends: HashMap<u64, Address>,
    seconds: Vec<(RecordId, Vec<u8>)>,
    last_first_end: Option<Address>,
}

impl Twins {
    /// Returns the record's address, unless it is a second copy.
    pub fn append(&mut self, id: RecordId, record: &[u8], batch: &mut Batch) -> Option<Address> {
        let mut checksum = crc64fast::Digest::new();
        checksum.write(record);
        if let Some(&end) = self.ends.get(&checksum.sum64()) {
            self.last_first_end = self.last_first_end.max(Some(end));
            self.seconds.push((id, record.to_vec()));
            return None;
        }
        let address = batch.append(Kind::Record, record);
        self.ends.insert(checksum.sum64(), batch.head().address);
        Some(address)
    }

    /// Appends the second copies, and returns their addresses.
    pub fn finish(self, may_pad: bool, batch: &mut Batch) -> Vec<(RecordId, Address)> {
        let short_bytes =
            self.last_first_end.map_or(0, |end| (end.0 + APART_BYTES).saturating_sub(batch.head().address.0));
        if may_pad && short_bytes > 0 {
            batch.append(Kind::Mark, &vec![0xFF; short_bytes.max(LEAST_PADDING_BYTES) as usize]);
        }
        self.seconds.into_iter().map(|(id, record)| (id, batch.append(Kind::Record, &record))).collect()
    }
}
