//! A NOR flash in memory that can lose its power in the middle of any write or erase, and whose reads can fail.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use embedded_storage::nor_flash::{
    ErrorType, NorFlash, NorFlashErrorKind, ReadNorFlash, check_erase, check_read, check_write,
};
use embermesh_trust::Image;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// It is as strict as a chip with error correction, whose words of eight bytes can each be written only once.
#[derive(Clone)]
pub struct SimFlash {
    pub bytes: Vec<u8>,
    /// How many writes and erases have begun.
    pub changes: u64,
    pub erases: u64,
    /// The change of this number is torn, and all later ones fail.
    pub cut_at: Option<u64>,
    /// How many reads have begun, and the numbers of those that fail.
    pub reads: u64,
    pub failing_reads: Range<u64>,
    /// Every read of this byte fails, until it is erased.
    pub unreadable: Option<usize>,
    /// The bytes of the last write that was torn, until they are erased. They may read as if they were.
    pub torn: Range<usize>,
}

impl SimFlash {
    pub fn erased(bytes: usize) -> Self {
        let (changes, erases, cut_at, reads, failing_reads, unreadable, torn) = Default::default();
        Self { bytes: vec![0xff; bytes], changes, erases, cut_at, reads, failing_reads, unreadable, torn }
    }

    /// As a leaf that has just been enrolled has it.
    pub fn new(bytes: usize) -> Self {
        let mut flash = Self::erased(bytes);
        flash.bytes[..Image::NEW_STORE.len()].copy_from_slice(Image::NEW_STORE);
        flash
    }

    /// A change that is torn reaches some bits, a first part of its bytes, none or all.
    fn change(&mut self, at: u32, wanted: &[u8]) -> Result<(), NorFlashErrorKind> {
        let (number, bytes) = (self.changes, &mut self.bytes[at as usize..][..wanted.len()]);
        self.changes += 1;
        if self.cut_at.is_none_or(|cut_at| number < cut_at) {
            bytes.copy_from_slice(wanted);
            return Ok(());
        }
        if self.cut_at == Some(number) {
            let mut dice = ChaCha8Rng::seed_from_u64(number ^ u64::from(at) << 32);
            let (manner, split) = (dice.random_range(0..6), dice.random_range(0..wanted.len()));
            for (index, (byte, wanted)) in bytes.iter_mut().zip(wanted).enumerate() {
                let reached: u8 = match manner {
                    0 => 0,
                    1 => 0xff,
                    2 => dice.random(),
                    3 => 0xff * u8::from(index >= split),
                    _ => 0xff * u8::from(index < split),
                };
                *byte = *byte & !reached | wanted & reached;
            }
        }
        Err(NorFlashErrorKind::Other)
    }
}

impl ErrorType for SimFlash {
    type Error = NorFlashErrorKind;
}

impl ReadNorFlash for SimFlash {
    const READ_SIZE: usize = 1;

    fn read(&mut self, at: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        check_read(self, at, bytes.len())?;
        self.reads += 1;
        let is_unreadable =
            self.unreadable.is_some_and(|byte| (at as usize..at as usize + bytes.len()).contains(&byte));
        if is_unreadable || self.failing_reads.contains(&(self.reads - 1)) {
            return Err(NorFlashErrorKind::Other);
        }
        bytes.copy_from_slice(&self.bytes[at as usize..][..bytes.len()]);
        Ok(())
    }

    fn capacity(&self) -> usize {
        self.bytes.len()
    }
}

impl NorFlash for SimFlash {
    const WRITE_SIZE: usize = 8;
    const ERASE_SIZE: usize = 2048;

    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        check_erase(self, from, to)?;
        self.erases += 1;
        (from..to).step_by(Self::ERASE_SIZE).try_for_each(|at| self.change(at, &[0xff; Self::ERASE_SIZE]))?;
        let erased = from as usize..to as usize;
        self.unreadable.take_if(|byte| erased.contains(byte));
        erased.contains(&self.torn.start).then(|| self.torn = 0..0);
        Ok(())
    }

    fn write(&mut self, at: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        check_write(self, at, bytes.len())?;
        let place = at as usize..at as usize + bytes.len();
        let is_torn = place.start < self.torn.end && self.torn.start < place.end;
        let is_erased = !is_torn && self.bytes[place.clone()].iter().all(|&byte| byte == 0xff);
        (self.cut_at == Some(self.changes)).then(|| self.torn = place);
        assert!(is_erased || self.cut_at.is_some_and(|cut_at| cut_at < self.changes), "a word is written twice");
        self.change(at, bytes)
    }
}
