//! The sectors that a worn disk can no longer read. They read as zeros, and so are damage like any other.

use std::collections::BTreeSet;
use std::io;

use super::entry::Address;
use crate::Disk;

const SECTOR_BYTES: u64 = 512;

/// Found only while the store opens. An error in a running store fails it, and so has it opened again.
#[derive(Debug, Default)]
pub struct BadSectors(BTreeSet<Address>);

impl BadSectors {
    pub fn any_in(&self, segment: u64) -> bool {
        self.0.range(Address::start_of(segment)..Address::start_of(segment + 1)).next().is_some()
    }

    /// Reads a whole segment, and notes the sectors that fail.
    pub fn search(&mut self, disk: &dyn Disk, segment: u64, out: &mut [u8]) -> io::Result<()> {
        if disk.read(segment, 0, out).is_ok() {
            return Ok(());
        }
        for (offset, sector) in (0..).step_by(SECTOR_BYTES as usize).zip(out.chunks_mut(SECTOR_BYTES as usize)) {
            match disk.read(segment, offset, sector) {
                Err(error) if is_unreadable(&error) => {
                    sector.fill(0);
                    self.0.insert(Address::start_of(segment).plus(offset));
                }
                result => result?,
            }
        }
        Ok(())
    }

    /// Fails unless the sectors are at fault. A disk that is only away for a moment must not be taken for a damaged one.
    pub fn confirm(&self, disk: &dyn Disk, is_any_legible: bool) -> io::Result<()> {
        for sector in &self.0 {
            disk.sync(sector.segment())?;
            match disk.read(sector.segment(), sector.offset(), &mut [0; SECTOR_BYTES as usize]) {
                Err(error) if is_unreadable(&error) && is_any_legible => {}
                Err(error) => return Err(error),
                Ok(()) => return Err(io::Error::other("the disk fails some reads, and then recovers")),
            }
        }
        Ok(())
    }

    /// Like [`Disk::read`], but it leaves the bad sectors alone.
    pub fn read_around(&self, disk: &dyn Disk, start: Address, out: &mut [u8]) -> io::Result<()> {
        let first = Address(start.0 - start.0 % SECTOR_BYTES);
        let mut done = 0;
        for bad in self.0.range(first..start.plus(out.len() as u64)) {
            let [from, to] = [bad.0, bad.0 + SECTOR_BYTES].map(|at| out.len().min(at.saturating_sub(start.0) as usize));
            if done < from {
                disk.read(start.segment(), start.offset() + done as u64, &mut out[done..from])?;
            }
            out[from..to].fill(0);
            done = to;
        }
        disk.read(start.segment(), start.offset() + done as u64, &mut out[done..])
    }
}

/// The drive's own error, or that of a file system whose checksum does not hold.
pub fn is_unreadable(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}
