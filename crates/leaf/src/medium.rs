//! Checksummed records on the flash itself. An error of the flash is never taken for its content.

use alloc::vec;
use alloc::vec::Vec;

use crc::{CRC_32_ISCSI, Crc};
use embedded_storage::nor_flash::NorFlash;

/// Pages are made of whole erase blocks, and are at least this long.
const LEAST_PAGE_BYTES: usize = 4096;
/// A record's length and checksum.
const FRAME_BYTES: usize = 6;
const ERASED: u8 = 0xff;
const READS_TRIED: usize = 16;
/// Other pages may be damaged too, so one of so many has to answer.
const PAGES_PROBED: usize = 4;
static CHECKSUM: Crc<u32> = Crc::<u32>::new(&CRC_32_ISCSI);

pub fn checksum(record: &[u8]) -> u32 {
    CHECKSUM.checksum(record)
}

pub struct Medium<F> {
    pub flash: F,
    /// From then on nothing is read, written or erased.
    pub is_broken: bool,
}

impl<F: NorFlash> Medium<F> {
    pub const PAGE_BYTES: usize = LEAST_PAGE_BYTES.next_multiple_of(F::ERASE_SIZE);
    const WORD_BYTES: usize = if F::WRITE_SIZE > F::READ_SIZE { F::WRITE_SIZE } else { F::READ_SIZE };

    pub const fn room_for(len: usize) -> usize {
        (FRAME_BYTES + len).next_multiple_of(Self::WORD_BYTES)
    }

    pub fn page_count(&self) -> usize {
        self.flash.capacity() / Self::PAGE_BYTES
    }

    pub fn begins_with(&mut self, mark: &[u8]) -> bool {
        self.bytes_at(0, mark.len().next_multiple_of(Self::WORD_BYTES)).is_some_and(|it| it.starts_with(mark))
    }

    /// The first whole record from `at` to `end`. Damage may have taken a length, so the search goes word by word.
    pub fn next_record(&mut self, at: &mut usize, end: usize) -> Option<Vec<u8>> {
        while *at < end && !self.is_broken {
            if let Some(record) = self.read(*at) {
                *at += Self::room_for(record.len());
                return Some(record);
            }
            let stretch = 64usize.next_multiple_of(Self::WORD_BYTES).min(end - *at);
            let is_erased = self.bytes_at(*at, stretch).is_some_and(|it| it.iter().all(|&byte| byte == ERASED));
            *at += if is_erased { stretch } else { Self::WORD_BYTES };
        }
        None
    }

    pub fn read(&mut self, at: usize) -> Option<Vec<u8>> {
        let left = Self::PAGE_BYTES - at % Self::PAGE_BYTES;
        let frame = (Self::room_for(1) <= left).then(|| self.bytes_at(at, Self::room_for(0)))??;
        let len = usize::from(u16::from_le_bytes([frame[0], frame[1]]));
        let mut bytes = (len > 0 && Self::room_for(len) <= left).then(|| self.bytes_at(at, Self::room_for(len)))??;
        bytes.truncate(FRAME_BYTES + len);
        (bytes[2..FRAME_BYTES] == checksum(&bytes[FRAME_BYTES..]).to_le_bytes()).then(|| {
            bytes.drain(..FRAME_BYTES);
            bytes
        })
    }

    pub fn write(&mut self, at: usize, record: &[u8]) {
        let mut bytes = [&(record.len() as u16).to_le_bytes()[..], &checksum(record).to_le_bytes(), record].concat();
        bytes.resize(Self::room_for(record.len()), ERASED);
        self.is_broken = self.is_broken
            || self.flash.write(at as u32, &bytes).is_err()
            || self.bytes_at(at, bytes.len()).is_none_or(|kept| kept != bytes);
    }

    pub fn erase(&mut self, page: usize) {
        let start = page * Self::PAGE_BYTES;
        self.is_broken = self.is_broken || self.flash.erase(start as u32, (start + Self::PAGE_BYTES) as u32).is_err();
    }

    /// A chip with error correction refuses a torn or decayed word for good. So bytes count as damaged if they fail every
    /// time while other pages answer every time. Any other lasting error breaks the flash, and its content stays as it is.
    fn bytes_at(&mut self, at: usize, len: usize) -> Option<Vec<u8>> {
        let (mut bytes, mut others_answer) = (vec![0; len], true);
        for _ in (0..READS_TRIED).take_while(|_| !self.is_broken) {
            if self.flash.read(at as u32, &mut bytes).is_ok() {
                return Some(bytes);
            }
            let count = self.flash.capacity() / Self::PAGE_BYTES;
            let mut others = (1..=PAGES_PROBED).map(|step| (at / Self::PAGE_BYTES + step) % count * Self::PAGE_BYTES);
            others_answer &= others.any(|other| self.flash.read(other as u32, &mut bytes).is_ok());
        }
        self.is_broken |= !others_answer;
        None
    }
}
