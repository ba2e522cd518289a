//! Records on NOR flash. Each word is written once between erases, and a power cut takes at most the record under way.
//!
//! A *note* is a record of which only the latest of its kind counts. Any other is *cargo*, and counts for as long as the
//! caller says. One page is always spare. To begin a page, the log copies into the spare what still counts in a *victim*, and
//! writes the page's header last. That header names the victim, which is the next spare. So the move is whole or absent.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::ControlFlow;

use crc::{CRC_32_ISCSI, Crc};
use embedded_storage::nor_flash::NorFlash;

/// Pages are made of whole erase blocks, and are at least this long. Two notes and one more record fit in one.
const LEAST_PAGE_BYTES: usize = 4096;
/// A record's length and checksum.
const FRAME_BYTES: usize = 6;
/// A header is a record of this, the page's serial and its victim's.
const FORMAT: u8 = 1;
const HEADER_BYTES: usize = 9;
const ERASED: u8 = 0xff;
/// A record's first byte is below this if it is a note.
pub const NOTES: usize = 2;
/// The spare, one for notes, two that readings leave to others, and two for readings.
pub const LEAST_PAGES: usize = 6;
static CHECKSUM: Crc<u32> = Crc::<u32>::new(&CRC_32_ISCSI);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unwritten {
    Full,
    /// The flash has reported an error, or has not kept what was written. Only a new start can tell what it holds.
    Broken,
}

#[derive(Clone, Copy, Default)]
struct Page {
    /// It rises with each page that is begun, and is 0 for one that holds nothing.
    serial: u32,
    /// It had cargo that counted when it was last looked at.
    has_cargo: bool,
}

pub struct Log<F> {
    flash: F,
    pages: Vec<Page>,
    /// The newest page, and the address of its next record.
    head: Option<(usize, usize)>,
    /// The address of the latest of each kind.
    notes: [Option<usize>; NOTES],
    is_broken: bool,
}

impl<F: NorFlash> Log<F> {
    pub const PAGE_BYTES: usize = LEAST_PAGE_BYTES.next_multiple_of(F::ERASE_SIZE);
    const WORD_BYTES: usize = if F::WRITE_SIZE > F::READ_SIZE { F::WRITE_SIZE } else { F::READ_SIZE };
    const FIRST_RECORD: usize = Self::room_for(HEADER_BYTES);

    pub fn open(flash: F) -> Self {
        let pages = vec![Page::default(); flash.capacity() / Self::PAGE_BYTES];
        let mut log = Self { flash, pages, head: None, notes: [None; NOTES], is_broken: false };
        let mut newest = (0, 0);
        for index in 0..log.pages.len() {
            if let Some(&[FORMAT, a, b, c, d, e, f, g, h]) = log.read(index * Self::PAGE_BYTES).as_deref() {
                log.pages[index] = Page { serial: u32::from_le_bytes([a, b, c, d]), has_cargo: true };
                newest = newest.max((log.pages[index].serial, u32::from_le_bytes([e, f, g, h])));
            }
        }
        log.pages.iter_mut().filter(|page| page.serial == newest.1).for_each(|page| *page = Page::default());
        let mut serial = 0;
        while let Some(index) = log.page_after(&mut serial) {
            let (mut at, end) = (index * Self::PAGE_BYTES + Self::FIRST_RECORD, (index + 1) * Self::PAGE_BYTES);
            while let Some((address, record)) = log.next_record(index, &mut at) {
                log.notes.get_mut(usize::from(record[0])).into_iter().for_each(|latest| *latest = Some(address));
            }
            // Nothing can be written over a record that was torn.
            log.head = Some((index, if serial == newest.0 && log.is_erased(at, end) { at } else { end }));
        }
        log
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn laden_pages(&self) -> usize {
        self.pages.iter().filter(|page| page.has_cargo).count()
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    #[cfg(feature = "sim")]
    pub fn flash(&mut self) -> &mut F {
        &mut self.flash
    }

    /// The first page that is begun erases any such mark.
    pub fn begins_with(&mut self, mark: &[u8]) -> bool {
        self.bytes_at(0, mark.len().next_multiple_of(Self::WORD_BYTES)).starts_with(mark)
    }

    pub fn note(&mut self, kind: u8) -> Option<Vec<u8>> {
        self.read(self.notes[usize::from(kind)]?)
    }

    /// Shows `visit` the cargo, page by page from the oldest. It says whether each record still counts, or else ends the scan.
    pub fn scan(&mut self, visit: &mut dyn FnMut(&[u8]) -> ControlFlow<(), bool>) {
        let mut serial = 0;
        while let Some(index) = self.page_after(&mut serial) {
            let (mut at, mut has_cargo) = (index * Self::PAGE_BYTES + Self::FIRST_RECORD, false);
            while self.pages[index].has_cargo
                && let Some((_, record)) = self.next_record(index, &mut at)
            {
                if usize::from(record[0]) >= NOTES {
                    let ControlFlow::Continue(counts) = visit(&record) else { return };
                    has_cargo |= counts;
                }
            }
            self.pages[index].has_cargo = has_cargo;
        }
    }

    /// Cargo leaves so many pages `reserved`, of which notes need one.
    pub fn append(&mut self, record: &[u8], reserved: usize, counts: &dyn Fn(&[u8]) -> bool) -> Result<(), Unwritten> {
        let is_cargo = usize::from(record[0]) >= NOTES;
        let most_laden = self.pages.len() - 1 - reserved;
        let laden = Self::laden_pages;
        let fits = |log: &Self| {
            log.head.filter(|&(index, at)| {
                at + Self::room_for(record.len()) <= (index + 1) * Self::PAGE_BYTES
                    && (!is_cargo || laden(log) + usize::from(!log.pages[index].has_cargo) <= most_laden)
            })
        };
        if fits(self).is_none() {
            self.scan(&mut |record| ControlFlow::Continue(counts(record)));
        }
        match fits(self) {
            _ if self.is_broken => {}
            Some((index, at)) => self.place(index, at, record),
            None => {
                let may_lade = !is_cargo || laden(self) < most_laden;
                let has_unused = self.pages.iter().filter(|page| page.serial == 0).count() > 1;
                // Or a few records that live long, among many notes, would take a page each.
                let is_scattered = laden(self) >= (self.pages.len().saturating_sub(4) / 2).max(2);
                let sparse =
                    is_scattered.then(|| self.choose_victim(Some(Self::PAGE_BYTES / 2), record, counts)).flatten();
                let victim = match may_lade && has_unused {
                    _ if sparse.is_some() && (!is_cargo || laden(self) <= most_laden) => sparse,
                    true => None,
                    false if is_cargo && laden(self) > most_laden => return Err(Unwritten::Full),
                    // To free less than an eighth of a page would wear the flash out for little.
                    false => Some(
                        self.choose_victim((!may_lade).then_some(Self::PAGE_BYTES / 8), record, counts)
                            .ok_or(Unwritten::Full)?,
                    ),
                };
                self.begin_page(victim, record, counts);
            }
        }
        if self.is_broken { Err(Unwritten::Broken) } else { Ok(()) }
    }

    /// The oldest page with no cargo, so that all wear alike. Or the one with the least cargo, if that `frees` so many bytes.
    fn choose_victim(&mut self, frees: Option<usize>, record: &[u8], counts: &dyn Fn(&[u8]) -> bool) -> Option<usize> {
        let (has_cargo, wanted) = (frees.is_some(), Self::room_for(record.len()).max(frees.unwrap_or(0)));
        let (mut serial, mut best) = (0, None);
        while let Some(index) = self.page_after(&mut serial).filter(|_| has_cargo || best.is_none()) {
            if self.pages[index].has_cargo == has_cargo {
                let (mut at, mut bytes) = (index * Self::PAGE_BYTES + Self::FIRST_RECORD, Self::FIRST_RECORD + wanted);
                while let Some(kept) = self.next_kept(index, &mut at, record[0], counts) {
                    bytes += Self::room_for(kept.len());
                }
                if bytes <= best.map_or(Self::PAGE_BYTES, |(least, _)| least - 1) {
                    best = Some((bytes, index));
                }
            }
        }
        best.map(|(_, index)| index)
    }

    fn begin_page(&mut self, victim: Option<usize>, record: &[u8], counts: &dyn Fn(&[u8]) -> bool) {
        // The last victim comes first, since only the newest header says that it no longer counts.
        let unused = |log: &mut Self, index: usize| log.pages[index].serial == 0;
        let stale = (0..self.pages.len()).find(|&it| unused(self, it) && self.read(it * Self::PAGE_BYTES).is_some());
        let Some(index) = stale.or_else(|| (0..self.pages.len()).find(|&it| unused(self, it))) else {
            return self.is_broken = true;
        };
        let start = index * Self::PAGE_BYTES;
        self.is_broken |= self.flash.erase(start as u32, (start + Self::PAGE_BYTES) as u32).is_err();
        let mut to = start + Self::FIRST_RECORD;
        if let Some(victim) = victim {
            let mut at = victim * Self::PAGE_BYTES + Self::FIRST_RECORD;
            while let Some(kept) = self.next_kept(victim, &mut at, record[0], counts) {
                self.place(index, to, &kept);
                to += Self::room_for(kept.len());
            }
        }
        self.place(index, to, record);
        let serial = self.pages.iter().map(|page| page.serial).max().unwrap_or(0) + 1;
        let replaced = victim.map_or(0, |victim| core::mem::take(&mut self.pages[victim]).serial);
        self.write(start, &[&[FORMAT][..], &serial.to_le_bytes(), &replaced.to_le_bytes()].concat());
        self.pages[index].serial = serial;
    }

    fn place(&mut self, index: usize, at: usize, record: &[u8]) {
        self.write(at, record);
        match self.notes.get_mut(usize::from(record[0])) {
            Some(latest) => *latest = Some(at),
            None => self.pages[index].has_cargo = true,
        }
        self.head = Some((index, at + Self::room_for(record.len())));
    }

    /// The next record of a page that will still count once one of this `kind` has been written.
    fn next_kept(&mut self, index: usize, at: &mut usize, kind: u8, counts: &dyn Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        loop {
            let (address, record) = self.next_record(index, at)?;
            let is_kept = match self.notes.get(usize::from(record[0])) {
                Some(latest) => *latest == Some(address) && record[0] != kind,
                None => counts(&record),
            };
            if is_kept {
                return Some(record);
            }
        }
    }

    fn page_after(&self, serial: &mut u32) -> Option<usize> {
        let later = self.pages.iter().zip(0..).filter(|(page, _)| page.serial > *serial);
        let index;
        (*serial, index) = later.map(|(page, index)| (page.serial, index)).min()?;
        Some(index)
    }

    /// It passes over a record that is damaged, if its length still leads to the next.
    fn next_record(&mut self, index: usize, at: &mut usize) -> Option<(usize, Vec<u8>)> {
        let mut address = *at;
        while address < (index + 1) * Self::PAGE_BYTES {
            let room = Self::room_for(self.length_at(address)?);
            if let Some(record) = self.read(address) {
                *at = address + room;
                return Some((address, record));
            }
            address += room;
        }
        None
    }

    fn length_at(&mut self, at: usize) -> Option<usize> {
        let left = Self::PAGE_BYTES - at % Self::PAGE_BYTES;
        let frame = (Self::room_for(1) <= left).then(|| self.bytes_at(at, Self::room_for(0)))?;
        Some(u16::from_le_bytes([frame[0], frame[1]]).into()).filter(|&len| len > 0 && Self::room_for(len) <= left)
    }

    fn read(&mut self, at: usize) -> Option<Vec<u8>> {
        let len = self.length_at(at)?;
        let mut bytes = self.bytes_at(at, Self::room_for(len));
        bytes.truncate(FRAME_BYTES + len);
        (bytes[2..FRAME_BYTES] == CHECKSUM.checksum(&bytes[FRAME_BYTES..]).to_le_bytes()).then(|| {
            bytes.drain(..FRAME_BYTES);
            bytes
        })
    }

    fn write(&mut self, at: usize, record: &[u8]) {
        let mut bytes =
            [&(record.len() as u16).to_le_bytes()[..], &CHECKSUM.checksum(record).to_le_bytes(), record].concat();
        bytes.resize(Self::room_for(record.len()), ERASED);
        self.is_broken =
            self.is_broken || self.flash.write(at as u32, &bytes).is_err() || self.bytes_at(at, bytes.len()) != bytes;
    }

    fn is_erased(&mut self, from: usize, to: usize) -> bool {
        let step = 64usize.next_multiple_of(Self::WORD_BYTES);
        (from..to).step_by(step).all(|at| self.bytes_at(at, step.min(to - at)).iter().all(|&byte| byte == ERASED))
    }

    /// A chip with error correction may refuse to read a word that was torn, so an error counts as damage.
    fn bytes_at(&mut self, at: usize, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        if self.flash.read(at as u32, &mut bytes).is_err() {
            bytes.fill(0);
        }
        bytes
    }

    const fn room_for(len: usize) -> usize {
        (FRAME_BYTES + len).next_multiple_of(Self::WORD_BYTES)
    }
}
