//! A record of a real folder's unsynced changes that outlives its process, so that a test can cut the power.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use super::unsynced::{Change, Unsynced};

/// Each change is noted before it is made, and each sync after it returns. A kill in between errs towards loss.
#[derive(Debug)]
pub struct UndoJournal {
    file: File,
    unsynced: Unsynced,
}

impl UndoJournal {
    /// Takes over what an earlier process left unsynced.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let mut unsynced = Unsynced::default();
        let mut rest = &bytes[..];
        while let Ok((change, after)) = postcard::take_from_bytes(rest) {
            unsynced.note(change);
            rest = after;
        }
        file.set_len((bytes.len() - rest.len()) as u64)?;
        Ok(Self { file, unsynced })
    }

    pub fn note(&mut self, change: Change) -> io::Result<()> {
        let bytes = postcard::to_allocvec(&change).map_err(io::Error::other)?;
        self.unsynced.note(change);
        if self.unsynced.is_empty() { self.file.set_len(0) } else { self.file.write_all(&bytes) }
    }

    /// Empties the journal.
    pub fn into_unsynced(self) -> io::Result<Unsynced> {
        self.file.set_len(0)?;
        Ok(self.unsynced)
    }
}
