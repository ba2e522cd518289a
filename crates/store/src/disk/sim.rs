//! A deterministic disk in memory, with the faults of a real one.

use std::io::{self, ErrorKind};
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::memory::Memory;
use super::unsynced::{Change, Files, Loss, Unsynced};
use super::{Disk, Synced, lock};
use crate::AnnexWrite;
use crate::Commit;

/// Smaller than a real folder's, since files cost nothing here and dead bytes cost memory.
const SEGMENT_FLOOR_BYTES: u64 = 8 << 10;

/// What a [`SimDisk`] has been asked to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStats {
    pub writes: u64,
    /// Includes the zeros that files were extended with.
    pub bytes_written: u64,
    /// Of files, of the folder and of the `synced` note.
    pub syncs: u64,
    /// Of the note alone. No note from before the last of these can come back.
    pub note_syncs: u64,
    /// How much has been written to the annex of the summary.
    pub annex_bytes: u64,
    /// The largest `size_bytes` there has been, even within a commit.
    pub peak_size_bytes: u64,
    /// A checksum of every write's place and bytes, in order.
    pub digest: u64,
}

/// A handle to a simulated disk. Clones share the disk; `snapshot` makes another.
#[derive(Clone, Debug, Default)]
pub struct SimDisk(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    state: Mutex<State>,
    /// The store asks for the free space after every datagram. With no limit, the answer needs no lock.
    is_limited: AtomicBool,
    has_real_pages: AtomicBool,
    has_real_files: AtomicBool,
}

#[derive(Clone, Debug, Default)]
struct State {
    files: Memory,
    reserve_bytes: u64,
    synced: Synced,
    echo: Vec<u8>,
    annex: Vec<u8>,
    unsynced: Unsynced,
    faults: Faults,
    stats: DiskStats,
    is_scrambled: bool,
}

#[derive(Clone, Debug, Default)]
struct Faults {
    size_limit: Option<u64>,
    steps_until_cut: Option<u64>,
    /// Each is a file and an offset in it.
    unreadable: Vec<(u64, u64)>,
    fail_next_read: bool,
    fail_next_write: bool,
    fail_next_sync: bool,
    ignore_syncs: bool,
}

impl SimDisk {
    pub fn new() -> Self {
        Self::default()
    }

    /// A separate disk with the same files and no faults. The bytes are shared until one side writes them.
    pub fn snapshot(&self) -> Self {
        let state = Mutex::new(State { faults: Faults::default(), ..self.state().clone() });
        Self(Arc::new(Shared { state, ..Shared::default() }))
    }

    /// The sum of the files' lengths.
    pub fn size_bytes(&self) -> u64 {
        self.state().size_bytes()
    }

    pub fn stats(&self) -> DiskStats {
        self.state().stats
    }

    /// Loses, tears or keeps each unsynced change, and restores the power. Drop the store that was open.
    pub fn power_loss(&self, seed: u64) -> Loss {
        let state = &mut *self.state();
        state.faults.steps_until_cut = None;
        mem::take(&mut state.unsynced).lose(&mut state.files, seed).expect("files in memory do not fail")
    }

    /// As `power_loss`, somewhere within a commit. Between commits the store has nothing to lose.
    pub fn power_loss_during(&self, commit: Commit, seed: u64) -> Loss {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Most commits are one write and one sync, so aim between the two half of the time.
        self.cut_power_after(if random.random() { 1 } else { random.random_range(0..10) });
        drop(commit.run());
        self.power_loss(random.random())
    }

    /// Lets this many more writes, syncs and other changes through, then fails them all until `power_loss`.
    pub fn cut_power_after(&self, steps: u64) {
        self.state().faults.steps_until_cut = Some(steps);
    }

    /// Makes the disk full once `size_bytes` reaches the limit. A lower limit than today's size makes it full now.
    pub fn set_size_limit(&self, limit_bytes: Option<u64>) {
        let state = &mut *self.state();
        state.faults.size_limit = limit_bytes.map(|limit| limit.max(state.size_bytes()));
        self.0.is_limited.store(limit_bytes.is_some(), Ordering::Relaxed);
    }

    /// Its pages are otherwise one sector each, in scale with its files.
    pub fn use_real_pages(&self) {
        self.0.has_real_pages.store(true, Ordering::Relaxed);
    }

    /// Its files are otherwise too short for damage to reach over several pages of one.
    pub fn use_real_files(&self) {
        self.0.has_real_files.store(true, Ordering::Relaxed);
    }

    pub fn fail_next_read(&self) {
        self.state().faults.fail_next_read = true;
    }

    /// Every read of this byte fails from now on, as in a worn sector.
    pub fn wear_out(&self, file: u64, offset: u64) {
        self.state().faults.unreadable.push((file, offset));
    }

    /// The next write stops half way, with an error.
    pub fn fail_next_write(&self) {
        self.state().faults.fail_next_write = true;
    }

    /// The next sync of a file fails. As on Linux, its writes stay readable, but no later sync makes them durable.
    pub fn fail_next_sync(&self) {
        self.state().faults.fail_next_sync = true;
    }

    /// Makes syncs do nothing, to show that a test would notice their absence.
    pub fn ignore_syncs(&self, ignore: bool) {
        self.state().faults.ignore_syncs = ignore;
    }

    /// The bytes that hold data, which `flip_bit_at` and `scramble_at` number across files.
    pub fn data_bytes(&self) -> u64 {
        self.state().files.written_bytes()
    }

    /// The store repairs this; `scramble` is the fault that loses records.
    pub fn flip_bit_at(&self, bit: u64) {
        if let Some(byte) = self.state().files.written_from(bit / 8).first_mut() {
            *byte ^= 1 << (bit % 8);
        }
    }

    /// Spoils a run of bytes anywhere.
    pub fn scramble(&self, seed: u64, length: usize) {
        self.scramble_at(ChaCha8Rng::seed_from_u64(seed).random_range(0..self.data_bytes().max(1)), length);
    }

    /// Spoils `length` bytes, or up to the end of their file.
    pub fn scramble_at(&self, position: u64, length: usize) {
        self.state().is_scrambled = true;
        self.state().files.written_from(position).iter_mut().take(length).for_each(|byte| *byte = !*byte);
    }

    pub fn is_scrambled(&self) -> bool {
        self.state().is_scrambled
    }

    /// Spoils `length` bytes, in as many files as that takes.
    pub fn scramble_across_files(&self, position: u64, length: usize) {
        let end = self.data_bytes().min(position + length as u64);
        let mut position = position;
        while position < end {
            let in_file = self.state().files.written_from(position).len() as u64;
            self.scramble_at(position, (end - position) as usize);
            position += in_file.max(1);
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.0.state)
    }

    /// The state, if the power lasts for one more change.
    fn step(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(steps) = &mut state.faults.steps_until_cut {
            *steps = steps.checked_sub(1).ok_or_else(|| io::Error::other("the power is cut"))?;
        }
        Ok(state)
    }
}

impl State {
    fn size_bytes(&self) -> u64 {
        self.files.total_bytes() + self.reserve_bytes + self.annex.len() as u64
    }

    fn available_bytes(&self) -> u64 {
        self.faults.size_limit.map_or(u64::MAX, |limit| limit.saturating_sub(self.size_bytes()))
    }

    /// Admits a file's growth from one length to another, and returns it.
    fn grow(&mut self, from: u64, to: u64) -> io::Result<u64> {
        let growth = to.saturating_sub(from);
        if growth > self.available_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        self.stats.peak_size_bytes = self.stats.peak_size_bytes.max(self.size_bytes() + growth);
        Ok(growth)
    }

    fn note_sync(&mut self, sync: Change) {
        self.stats.syncs += 1;
        if !self.faults.ignore_syncs {
            self.unsynced.note(sync);
        }
    }
}

impl Disk for SimDisk {
    fn list(&self) -> io::Result<Vec<u64>> {
        Ok(self.state().files.numbers())
    }

    fn length(&self, file: u64) -> io::Result<u64> {
        self.state().files.length(file)
    }

    fn read(&self, file: u64, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let state = &mut *self.state();
        if mem::take(&mut state.faults.fail_next_read) {
            return Err(io::Error::other("the read failed"));
        }
        let wanted = offset..state.files.length(file)?.min(offset + out.len() as u64);
        if state.faults.unreadable.iter().any(|(worn, at)| *worn == file && wanted.contains(at)) {
            return Err(rustix::io::Errno::IO.into());
        }
        state.files.read(file, offset, out)
    }

    fn create(&self, file: u64) -> io::Result<()> {
        let state = &mut *self.step()?;
        state.unsynced.note(Change::Created { file });
        state.files.create(file)
    }

    fn write(&self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = &mut *self.step()?;
        let fails = mem::take(&mut state.faults.fail_next_write);
        let bytes = if fails { &bytes[..bytes.len() / 2] } else { bytes };
        let length = bytes.len() as u64;
        state.grow(state.files.length(file)?, offset + length)?;
        state.stats.writes += 1;
        let mut digest = crc64fast::Digest::new();
        [state.stats.digest, file, offset].iter().for_each(|word| digest.write(&word.to_le_bytes()));
        digest.write(bytes);
        state.stats.digest = digest.sum64();
        state.stats.bytes_written += length;
        state.unsynced.note(Change::before_write(&state.files, file, offset, length)?);
        state.files.write(file, offset, bytes)?;
        if fails { Err(io::Error::other("the write failed")) } else { Ok(()) }
    }

    fn resize(&self, file: u64, length: u64) -> io::Result<()> {
        let state = &mut *self.step()?;
        state.stats.bytes_written += state.grow(state.files.length(file)?, length)?;
        state.unsynced.note(Change::before_resize(&state.files, file, length)?);
        state.files.resize(file, length)
    }

    fn sync(&self, file: u64) -> io::Result<()> {
        let state = &mut *self.step()?;
        if mem::take(&mut state.faults.fail_next_sync) {
            state.unsynced.note_failed_sync(file);
            return Err(io::Error::other("the sync failed"));
        }
        state.note_sync(Change::Synced { file });
        Ok(())
    }

    fn remove(&self, file: u64) -> io::Result<()> {
        let state = &mut *self.step()?;
        state.unsynced.note(Change::before_remove(&state.files, file)?);
        state.files.remove(file)
    }

    fn sync_folder(&self) -> io::Result<()> {
        self.step()?.note_sync(Change::SyncedFolder);
        Ok(())
    }

    fn note_synced(&self, synced: Synced, echo: &[u8]) {
        let state = &mut *self.state();
        if state.faults.steps_until_cut != Some(0) {
            (state.synced, state.echo) = (synced, echo.to_vec());
        }
    }

    fn sync_note(&self, synced: Synced, echo: &[u8], _: u64) -> io::Result<bool> {
        let state = &mut *self.step()?;
        if mem::take(&mut state.faults.fail_next_sync) {
            return Err(io::Error::other("the sync failed"));
        }
        state.stats.syncs += 1;
        state.stats.note_syncs += 1;
        if !state.faults.ignore_syncs {
            (state.synced, state.echo) = (synced, echo.to_vec());
        }
        Ok(true)
    }

    fn write_annex(&self, write: &AnnexWrite) -> io::Result<()> {
        let state = &mut *self.step()?;
        state.grow(state.annex.len() as u64, write.length)?;
        state.annex.resize(write.length as usize, 0);
        for (offset, bytes) in &write.changes {
            state.annex[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
            state.stats.annex_bytes += bytes.len() as u64;
        }
        Ok(())
    }

    fn annex(&self, _: u64) -> Vec<u8> {
        self.state().annex.clone()
    }

    fn synced(&self) -> Synced {
        self.state().synced
    }

    fn echo(&self) -> Vec<u8> {
        self.state().echo.clone()
    }

    fn available_bytes(&self) -> u64 {
        if self.0.is_limited.load(Ordering::Relaxed) { self.state().available_bytes() } else { u64::MAX }
    }

    fn reserve_bytes(&self) -> u64 {
        self.state().reserve_bytes
    }

    fn set_reserve(&self, bytes: u64) -> io::Result<()> {
        let state = &mut *self.step()?;
        state.grow(state.reserve_bytes, bytes)?;
        state.reserve_bytes = bytes;
        Ok(())
    }

    fn page_bytes(&self) -> u64 {
        if self.0.has_real_pages.load(Ordering::Relaxed) { super::PAGE_BYTES } else { super::SECTOR_BYTES }
    }

    fn segment_floor_bytes(&self) -> u64 {
        if self.0.has_real_files.load(Ordering::Relaxed) {
            super::folder::SEGMENT_FLOOR_BYTES
        } else {
            SEGMENT_FLOOR_BYTES
        }
    }

    fn salt(&self) -> u64 {
        0
    }
}
