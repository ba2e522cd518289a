//! Files in memory, small enough to give one set to each of 40,000 simulated nodes.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use super::unsynced::Files;

#[derive(Clone, Debug, Default)]
struct MemoryFile {
    number: u64,
    length: u64,
    /// Shared with snapshots until written. Zeros that were added by resizing take no memory.
    bytes: Arc<Vec<u8>>,
}

#[derive(Clone, Debug, Default)]
pub struct Memory {
    /// In order of number.
    files: Vec<MemoryFile>,
    total_bytes: u64,
}

impl Memory {
    pub fn numbers(&self) -> Vec<u64> {
        self.files.iter().map(|file| file.number).collect()
    }

    /// The sum of the files' lengths.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// The bytes that were written, as opposed to added by resizing.
    pub fn written_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes.len() as u64).sum()
    }

    /// The written bytes from the `position`th to the end of its file.
    pub fn written_from(&mut self, mut position: u64) -> &mut [u8] {
        for file in &mut self.files {
            match position.checked_sub(file.bytes.len() as u64) {
                Some(rest) => position = rest,
                None => return &mut Arc::make_mut(&mut file.bytes)[position as usize..],
            }
        }
        &mut []
    }

    fn position(&self, number: u64) -> io::Result<usize> {
        self.files.binary_search_by_key(&number, |file| file.number).map_err(|_| ErrorKind::NotFound.into())
    }
}

impl Files for Memory {
    fn length(&self, file: u64) -> io::Result<u64> {
        Ok(self.files[self.position(file)?].length)
    }

    fn read(&self, file: u64, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let stored = self.files[self.position(file)?].bytes.get(offset as usize..).unwrap_or_default();
        let present = stored.len().min(out.len());
        out[..present].copy_from_slice(&stored[..present]);
        out[present..].fill(0);
        Ok(())
    }

    fn create(&mut self, number: u64) -> io::Result<()> {
        if let Err(position) = self.files.binary_search_by_key(&number, |file| file.number) {
            self.files.insert(position, MemoryFile { number, ..MemoryFile::default() });
        }
        Ok(())
    }

    fn write(&mut self, file: u64, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let position = self.position(file)?;
        if bytes.is_empty() {
            return Ok(());
        }
        let end = offset as usize + bytes.len();
        self.resize(file, self.files[position].length.max(end as u64))?;
        let stored = Arc::make_mut(&mut self.files[position].bytes);
        if end > stored.capacity() {
            // Doubling would waste a third of the simulator's memory.
            stored.reserve_exact(end + end / 8 - stored.len());
        }
        stored.resize(stored.len().max(end), 0);
        stored[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn resize(&mut self, file: u64, length: u64) -> io::Result<()> {
        let position = self.position(file)?;
        let file = &mut self.files[position];
        self.total_bytes = self.total_bytes - file.length + length;
        file.length = length;
        if file.bytes.len() as u64 > length {
            Arc::make_mut(&mut file.bytes).truncate(length as usize);
        }
        Ok(())
    }

    fn remove(&mut self, file: u64) -> io::Result<()> {
        let position = self.position(file)?;
        self.total_bytes -= self.files.remove(position).length;
        Ok(())
    }
}
