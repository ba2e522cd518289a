//! What a power cut can do to the changes that were not synced. The simulated disk and the real one share this model.

use std::io::{self, ErrorKind};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::trim_zeros;

const SECTOR_BYTES: u64 = 512;

/// Files as their process sees them, with no notion of syncing. The methods mean what those of `Disk` do.
pub trait Files {
    fn length(&self, file: u64) -> io::Result<u64>;
    fn read(&self, file: u64, offset: u64, out: &mut [u8]) -> io::Result<()>;
    fn create(&mut self, file: u64) -> io::Result<()>;
    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn resize(&mut self, file: u64, length: u64) -> io::Result<()>;
    fn remove(&mut self, file: u64) -> io::Result<()>;
}

/// A change to the disk, with what is needed to undo it. `old` leaves out trailing zeros.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Created { file: u64 },
    Wrote { file: u64, offset: u64, length: u64, old_length: u64, old: Vec<u8> },
    Resized { file: u64, length: u64, old_length: u64, old: Vec<u8> },
    Removed { file: u64, old_length: u64, old: Vec<u8> },
    Synced { file: u64 },
    SyncedFolder,
}

impl Change {
    pub fn before_write(disk: &impl Files, file: u64, offset: u64, length: u64) -> io::Result<Self> {
        let old_length = disk.length(file)?;
        let old = contents(disk, file, offset, old_length.min(offset + length))?;
        Ok(Self::Wrote { file, offset, length, old_length, old })
    }

    pub fn before_resize(disk: &impl Files, file: u64, length: u64) -> io::Result<Self> {
        let old_length = disk.length(file)?;
        Ok(Self::Resized { file, length, old_length, old: contents(disk, file, length, old_length)? })
    }

    pub fn before_remove(disk: &impl Files, file: u64) -> io::Result<Self> {
        let old_length = disk.length(file)?;
        Ok(Self::Removed { file, old_length, old: contents(disk, file, 0, old_length)? })
    }

    /// The file whose bytes or length this changes.
    fn alters(&self) -> Option<u64> {
        match *self {
            Self::Wrote { file, .. } | Self::Resized { file, .. } => Some(file),
            _ => None,
        }
    }

    /// Whether nothing is left of the `earlier` write after this change.
    fn replaces(&self, earlier: &Self) -> bool {
        let &Self::Wrote { file: written, offset: start, length: size, .. } = earlier else { return true };
        match *self {
            Self::Wrote { file, offset, length, .. } => {
                file == written && offset <= start && start + size <= offset + length
            }
            Self::Resized { file, length, .. } => file == written && length <= start,
            Self::Removed { file, .. } => file == written,
            _ => false,
        }
    }

    fn undo(&self, disk: &mut impl Files, tearing: Option<&mut ChaCha8Rng>) -> io::Result<()> {
        match *self {
            Self::Created { file } => disk.remove(file),
            Self::Wrote { file, offset, length, old_length, ref old } => {
                let end = disk.length(file)?.min(offset + length).max(offset);
                let mut bytes = old.clone();
                bytes.resize((end - offset) as usize, 0);
                let mut kept_length = old_length;
                if let Some(random) = tearing {
                    let mut new = vec![0; bytes.len()];
                    disk.read(file, offset, &mut new)?;
                    tear(&mut bytes, &new, offset, old_length, random);
                    kept_length = if random.random() { end } else { random.random_range(old_length.min(end)..=end) };
                }
                disk.write(file, offset, &bytes)?;
                if kept_length < end { disk.resize(file, kept_length) } else { Ok(()) }
            }
            Self::Resized { file, length, old_length, ref old } => {
                disk.resize(file, old_length)?;
                disk.write(file, length.min(old_length), old)
            }
            Self::Removed { file, old_length, ref old } => {
                disk.create(file)?;
                disk.write(file, 0, old)?;
                disk.resize(file, old_length)
            }
            Self::Synced { .. } | Self::SyncedFolder => Ok(()),
        }
    }
}

fn contents(disk: &impl Files, file: u64, start: u64, end: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; end.saturating_sub(start) as usize];
    disk.read(file, start, &mut bytes)?;
    bytes.truncate(trim_zeros(&bytes).len());
    Ok(bytes)
}

/// Lets part of `new` reach `old`: a prefix, or any set of sectors. Space that the file never had may hold rubbish.
fn tear(old: &mut [u8], new: &[u8], offset: u64, old_length: u64, random: &mut ChaCha8Rng) {
    if random.random_ratio(1, 4) {
        let known = (old_length.saturating_sub(offset) as usize).min(old.len());
        random.fill(&mut old[known..]);
    }
    if random.random() {
        let prefix = random.random_range(0..=new.len());
        old[..prefix].copy_from_slice(&new[..prefix]);
        return;
    }
    let mut start = 0;
    while start < new.len() {
        let end = new.len().min(start + (SECTOR_BYTES - (offset + start as u64) % SECTOR_BYTES) as usize);
        if random.random_ratio(2, 3) {
            old[start..end].copy_from_slice(&new[start..end]);
        }
        start = end;
    }
}

/// What a power cut did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    /// Writes, creations and removals that were not synced.
    pub unsynced: usize,
    /// Those of them that were lost or torn.
    pub lost: usize,
}

/// The changes that a power cut could still undo, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Unsynced {
    changes: Vec<Change>,
    /// Writes whose sync failed. Linux keeps them readable but no longer writes them, whatever later syncs return.
    abandoned: Vec<Change>,
}

impl Unsynced {
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.abandoned.is_empty()
    }

    pub fn note(&mut self, change: Change) {
        match change {
            Change::Synced { file } => self.settle(|change| change.alters() == Some(file)),
            Change::SyncedFolder => {
                let removed = |change: &Change| match *change {
                    Change::Removed { file, .. } => Some(file),
                    _ => None,
                };
                let gone: Vec<u64> = self.changes.iter().filter_map(removed).collect();
                self.settle(|change| change.alters().is_none_or(|file| gone.contains(&file)));
            }
            change => self.changes.push(change),
        }
    }

    pub fn note_failed_sync(&mut self, synced: u64) {
        let doomed = |change: &mut Change| matches!(*change, Change::Wrote { file, .. } if file == synced);
        self.abandoned.extend(self.changes.extract_if(.., doomed));
    }

    fn settle(&mut self, is_durable: impl Fn(&Change) -> bool) {
        for durable in self.changes.extract_if(.., |change| is_durable(change)) {
            self.abandoned.retain(|write| !durable.replaces(write));
        }
    }

    /// Keeps, tears or undoes each change, as the seed decides.
    pub fn lose(self, disk: &mut impl Files, seed: u64) -> io::Result<Loss> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut loss = Loss::default();
        for change in self.abandoned.iter().chain(&self.changes).rev() {
            loss.unsynced += 1;
            let undone = match random.random_range(0..4) {
                0 => continue,
                1 => change.undo(disk, None),
                _ => change.undo(disk, Some(&mut random)),
            };
            match undone {
                Ok(()) => loss.lost += 1,
                // The file's later removal was kept.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(loss)
    }
}
