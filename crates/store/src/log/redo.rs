//! Release 0.5.0 synced every second small commit only in the `synced` note, at the front of its [echo](super::echo). A store
//! that it left at a power cut may have its last commit nowhere else.

use std::io;

use super::bad_sectors::is_unreadable;
use super::batch::drawing_on_reserve;
use super::echo::{self, BLOCK_HEADER_BYTES};
use super::entry::{Address, HEADER_BYTES, Kind, MARK_BYTES};
use crate::{Disk, Synced};

const FRAMING_BYTES: usize = BLOCK_HEADER_BYTES + HEADER_BYTES;

/// The note, as if its commit had synced the log.
pub struct Redone {
    pub synced: Synced,
    pub echo: Vec<u8>,
    /// The segment that could not be read, and so did not get the commit.
    pub unreadable: Option<(u64, io::Error)>,
}

/// Writes the commit that the note carries, if it has one, into the log.
pub fn redo(disk: &dyn Disk, files: &[u64]) -> io::Result<Redone> {
    let (synced, mut echo) = (disk.synced(), disk.echo());
    let start = Address(synced.end);
    let first = echo::entries_in(&echo).next().filter(|(place, kind, _)| place.start == start && *kind == Kind::Mark);
    let Some((.., commit)) = first else { return Ok(Redone { synced, echo, unreadable: None }) };

    let (file, length, mut unreadable) = (start.segment(), commit.len(), None);
    if let Some(offset) = start.offset().checked_sub(MARK_BYTES).filter(|_| files.contains(&file)) {
        let mut found = vec![0; MARK_BYTES as usize + length];
        match disk.read(file, offset, &mut found) {
            Err(error) if is_unreadable(&error) => unreadable = Some((file, error)),
            Err(error) => return Err(error),
            // A log that stops short of the commit is a backup, and older than its note.
            Ok(()) if found[..MARK_BYTES as usize].iter().all(|&byte| byte == 0) => {}
            Ok(()) => {
                drawing_on_reserve(disk, || disk.write(file, start.offset(), commit))?;
                disk.sync(file)?;
            }
        }
    }
    echo.drain(..FRAMING_BYTES + length);
    let [end, bytes] = [synced.end, synced.bytes].map(|before| before.saturating_add(length as u64));
    Ok(Redone { synced: Synced { end, bytes }, echo, unreadable })
}
