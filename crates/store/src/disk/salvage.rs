//! Copies a file from a disk that may have bad sectors.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::folder::create_private;

const CHUNK_BYTES: usize = 1 << 20;
const SECTOR_BYTES: usize = 4096;

/// Copies the first `length` bytes to a new file, and syncs that. Returns how many were unreadable, and are zeros there.
pub fn salvage(from: &File, length: u64, to: &Path) -> io::Result<u64> {
    let (mut copy, mut buffer, mut unread) = (create_private(to)?, vec![0; CHUNK_BYTES], 0);
    for start in (0..length).step_by(CHUNK_BYTES) {
        let chunk = &mut buffer[..(length - start).min(CHUNK_BYTES as u64) as usize];
        if from.read_exact_at(chunk, start).is_err() {
            for (at, sector) in (start..).step_by(SECTOR_BYTES).zip(chunk.chunks_mut(SECTOR_BYTES)) {
                match from.read_exact_at(sector, at) {
                    Ok(()) => {}
                    Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                        return Err(io::Error::other("a file was emptied while it was copied; try again"));
                    }
                    Err(_) => {
                        sector.fill(0);
                        unread += sector.len() as u64;
                    }
                }
            }
        }
        copy.write_all(chunk)?;
    }
    copy.sync_all().map(|()| unread)
}
