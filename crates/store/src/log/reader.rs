//! Reads records back from the disk, and checks them.

use std::io;

use super::bad_sectors::BadSectors;
use super::entry::{self, Address, HEADER_BYTES, Kind};
use crate::Disk;

const NEAR_BYTES: u64 = 4 << 10;
const MANY_IN_A_ROW: u64 = 16;
const FOLLOWING_BYTES: usize = 16 << 10;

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
    last: Address,
    in_a_row: u64,
}

impl Reader {
    /// Reading ahead suits records that are asked for in the log's order.
    pub fn new(read_ahead_bytes: u64) -> Self {
        Self {
            start: Address(0),
            bytes: Vec::new(),
            read_ahead_bytes: read_ahead_bytes as usize,
            last: Address(0),
            in_a_row: 0,
        }
    }

    /// Reads ahead from now on if many records in a row have each followed the one before, as those of a backlog do.
    pub fn follow(&mut self, address: Address) {
        let follows = (self.last.plus(1)..self.last.plus(NEAR_BYTES)).contains(&address);
        (self.last, self.in_a_row) = (address, if follows { self.in_a_row + 1 } else { 0 });
        self.read_ahead_bytes = FOLLOWING_BYTES;
        if self.in_a_row < MANY_IN_A_ROW {
            (self.bytes, self.read_ahead_bytes) = (Vec::new(), 0);
        }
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
