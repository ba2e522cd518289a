//! Reads records back from the disk, and checks them.

use std::io;

use super::bad_sectors::BadSectors;
use super::entry::{self, Address, HEADER_BYTES, Kind};
use crate::Disk;

#[derive(Debug)]
pub enum Found<'a> {
    Intact(&'a [u8]),
    Repaired(&'a [u8]),
    Lost,
}

/// A stretch of one segment, kept so that a run of records takes one read.
#[derive(Debug)]
pub struct Reader {
    start: Address,
    bytes: Vec<u8>,
    read_ahead_bytes: usize,
}

impl Reader {
    /// Reading ahead suits records that are asked for in the log's order.
    pub fn new(read_ahead_bytes: u64) -> Self {
        Self { start: Address(0), bytes: Vec::new(), read_ahead_bytes: read_ahead_bytes as usize }
    }

    pub fn read(
        &mut self,
        disk: &dyn Disk,
        bad: &BadSectors,
        address: Address,
        length: usize,
    ) -> io::Result<Found<'_>> {
        let size = HEADER_BYTES + length;
        let is_buffered = address.segment() == self.start.segment()
            && address >= self.start
            && address.plus(size as u64) <= self.start.plus(self.bytes.len() as u64);
        if !is_buffered {
            self.start = address;
            self.bytes.resize(size.max(self.read_ahead_bytes), 0);
            bad.read_around(disk, address, &mut self.bytes).inspect_err(|_| self.bytes.clear())?;
        }
        let bytes = &mut self.bytes[(address.0 - self.start.0) as usize..][..size];
        let is_expected = |found: entry::Entry| found.kind == Kind::Record && found.length == length;
        Ok(if entry::read(address, bytes).is_some_and(is_expected) {
            Found::Intact(&bytes[HEADER_BYTES..])
        } else if entry::repair(address, bytes).is_some_and(is_expected) {
            Found::Repaired(&bytes[HEADER_BYTES..])
        } else {
            Found::Lost
        })
    }
}
