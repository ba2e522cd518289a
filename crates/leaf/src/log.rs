//! Pages of records. Each word is written once between erases, and a power cut takes at most the record under way.
//!
//! A *note* is a record of which only the latest of its kind counts. Any other is *cargo*, and counts for as long as the
//! caller says. One page is always spare. To begin a page, the log copies into the spare what still counts in a *victim*, and
//! writes the page's header last. That header names the victim, which is the next spare. So the move is whole or absent.

use alloc::vec;
use alloc::vec::Vec;
use core::ops::{ControlFlow, Range};

use embedded_storage::nor_flash::NorFlash;

use crate::medium::{Medium, checksum};

/// A header is a record of this, the page's serial and its victim's.
const FORMAT: u8 = 1;
/// In place of that, in the header's copy at the page's end.
const TRAILER: u8 = 63;
const HEADER_BYTES: usize = 9;
/// The first bytes of cargo. A record that begins with any other is a note.
const CARGO: Range<u8> = 2..64;
/// The spare, one for notes, two that readings leave to others, and two for readings.
pub const LEAST_PAGES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unwritten {
    Full,
    /// The flash has reported an error, or has not kept what was written. Only a new start can tell what it holds.
    Broken,
}

/// Each tier has a page that those before it cannot take.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Reading,
    Control,
    Alert,
    #[default]
    Note,
}

/// The tier of some cargo, if it still counts.
pub type Counts<'a> = &'a dyn Fn(&[u8]) -> Option<Tier>;

/// The same, or else the end of a scan.
type Verdict = ControlFlow<(), Option<Tier>>;

#[derive(Clone, Copy, Default)]
struct Page {
    /// It rises with each page that is begun, and is 0 for one that holds nothing.
    serial: u32,
    /// From its start to the end of its last record.
    used_bytes: usize,
    /// The cargo that counted when it was last looked at, and the first tier among that.
    cargo_bytes: usize,
    tier: Tier,
}

/// Where the latest note of a kind is. Its copies lie in one page.
struct Latest {
    kind: u8,
    page: usize,
    checksum: u32,
}

pub struct Log<F> {
    medium: Medium<F>,
    pages: Vec<Page>,
    /// The page that takes the next record. It is never one of an earlier start, whose last write may have been torn and yet
    /// read as erased.
    head: Option<usize>,
    notes: Vec<Latest>,
}

impl<F: NorFlash> Log<F> {
    const PAGE_BYTES: usize = Medium::<F>::PAGE_BYTES;
    const FIRST_RECORD: usize = Medium::<F>::room_for(HEADER_BYTES);
    const TRAILER_AT: usize = Self::PAGE_BYTES - Self::FIRST_RECORD;

    pub fn open(flash: F) -> Self {
        let medium = Medium { flash, is_broken: false };
        let pages = vec![Page::default(); medium.page_count()];
        let (mut log, mut newest) = (Self { medium, pages, head: None, notes: Vec::new() }, (0, 0));
        for index in 0..log.pages.len() {
            if let Some(header @ (serial, _)) = log.header(index) {
                log.pages[index] = Page { serial, used_bytes: Self::PAGE_BYTES, cargo_bytes: 0, tier: Tier::Reading };
                newest = newest.max(header);
            }
        }
        log.pages.iter_mut().filter(|page| page.serial == newest.1).for_each(|page| *page = Page::default());
        let mut serial = 0;
        while let Some(index) = log.page_after(&mut serial) {
            let (mut at, mut used_bytes) = (Self::FIRST_RECORD, 0);
            while let Some(record) = log.next_record(index, &mut at).filter(|it| it[0] != TRAILER) {
                log.enter_if_note(index, &record);
                used_bytes = at;
            }
            log.pages[index].used_bytes = used_bytes;
        }
        log
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    /// Whether a third of the room that readings may take is in use.
    pub fn is_filling(&self) -> bool {
        3 * self.pages.iter().map(|page| page.cargo_bytes).sum::<usize>() >= self.room_of(Tier::Reading)
    }

    /// How many bytes this tier and those before it may take.
    pub fn room_of(&self, tier: Tier) -> usize {
        self.most_pages(tier) * Self::PAGE_BYTES
    }

    pub fn is_broken(&self) -> bool {
        self.medium.is_broken
    }

    #[cfg(feature = "sim")]
    pub fn flash(&mut self) -> &mut F {
        &mut self.medium.flash
    }

    /// The first page that is begun erases any such mark.
    pub fn begins_with(&mut self, mark: &[u8]) -> bool {
        self.medium.begins_with(mark)
    }

    /// The latest of its kind, and whether that has a second copy.
    pub fn note(&mut self, kind: u8) -> Option<(Vec<u8>, bool)> {
        let (&Latest { page, checksum: sum, .. }, mut at) =
            (self.notes.iter().find(|it| it.kind == kind)?, Self::FIRST_RECORD);
        let mut copies =
            core::iter::from_fn(|| self.next_record(page, &mut at)).filter(|it| it[0] == kind && checksum(it) == sum);
        Some((copies.next()?, copies.next().is_some()))
    }

    /// Shows `visit` the cargo, page by page from the oldest. It says whether each record still counts, or else ends the scan.
    pub fn scan(&mut self, visit: &mut dyn FnMut(&[u8]) -> Verdict) {
        let mut serial = 0;
        while let Some(index) = self.page_after(&mut serial) {
            let (mut at, mut page) =
                (Self::FIRST_RECORD, Page { cargo_bytes: 0, tier: Tier::Note, ..self.pages[index] });
            while self.pages[index].tier != Tier::Note
                && let Some(record) = self.next_record(index, &mut at)
            {
                if CARGO.contains(&record[0]) {
                    let ControlFlow::Continue(tier) = visit(&record) else { return };
                    tier.into_iter().for_each(|tier| Self::lade(&mut page, tier, &record));
                }
            }
            self.pages[index] = page;
        }
    }

    /// Writes `records` one after the other in one page. If the first is a note, the others are its copies.
    pub fn append(&mut self, records: &[&[u8]], tier: Tier, counts: Counts) -> Result<(), Unwritten> {
        let room: usize = records.iter().map(|it| Medium::<F>::room_for(it.len())).sum();
        let head = |log: &Self| {
            let fits = |page: &Page| page.used_bytes + room <= Self::TRAILER_AT && log.may_enter(page.tier, tier);
            log.head.filter(|&index| fits(&log.pages[index]))
        };
        if head(self).is_none() {
            self.scan(&mut |record| ControlFlow::Continue(counts(record)));
        }
        let has_unused = self.pages.iter().filter(|page| page.serial == 0).count() > 1;
        let placed = match head(self) {
            Some(index) => {
                records.iter().for_each(|record| self.place(index, record, tier));
                Some(())
            }
            None if has_unused && self.may_enter(Tier::Note, tier) => self.begin_page(None, records, tier, counts),
            None => self
                .choose_victim(room, records[0][0], tier, counts)
                .and_then(|victim| self.begin_page(Some(victim), records, tier, counts)),
        };
        if self.is_broken() { Err(Unwritten::Broken) } else { placed.ok_or(Unwritten::Full) }
    }

    /// How many pages may have cargo of this tier or an earlier one.
    fn most_pages(&self, tier: Tier) -> usize {
        self.pages.len() - 1 - (Tier::Note as usize - tier as usize)
    }

    fn may_enter(&self, pages_tier: Tier, tier: Tier) -> bool {
        let mut joined =
            [Tier::Reading, Tier::Control, Tier::Alert].into_iter().filter(|it| (tier..pages_tier).contains(it));
        joined.all(|joined| self.pages.iter().filter(|page| page.tier <= joined).count() < self.most_pages(joined))
    }

    /// The oldest page with no cargo and few notes, so that all wear alike. Or else the one with the most room.
    fn choose_victim(&mut self, room: usize, kind: u8, tier: Tier, counts: Counts) -> Option<usize> {
        // For cargo to free less than an eighth of a page would wear the flash out for little.
        let least = if tier == Tier::Note { room } else { room.max(Self::PAGE_BYTES / 8) };
        let mut best = None;
        for has_cargo in [false, true] {
            let mut serial = 0;
            while let Some(index) = self.page_after(&mut serial) {
                let pages_tier = self.pages[index].tier;
                if (pages_tier != Tier::Note) != has_cargo || !self.may_enter(pages_tier, tier) {
                    continue;
                }
                let (mut at, mut free) = (Self::FIRST_RECORD, Self::TRAILER_AT - Self::FIRST_RECORD);
                while let Some((kept, _)) = self.next_kept(index, &mut at, kind, counts) {
                    free = free.saturating_sub(Medium::<F>::room_for(kept.len()));
                }
                if !has_cargo && free >= least.max(Self::PAGE_BYTES / 2) {
                    return Some(index);
                } else if free >= best.map_or(least, |(most, _)| most + 1) {
                    best = Some((free, index));
                }
            }
        }
        best.map(|(_, index)| index)
    }

    fn begin_page(&mut self, victim: Option<usize>, records: &[&[u8]], tier: Tier, counts: Counts) -> Option<()> {
        // The last victim comes first, since only the newest header says that it no longer counts.
        let stale = (0..self.pages.len()).find(|&it| self.pages[it].serial == 0 && self.header(it).is_some());
        let index = stale.or_else(|| self.pages.iter().position(|page| page.serial == 0))?;
        self.medium.erase(index);
        self.pages[index].used_bytes = Self::FIRST_RECORD;
        if let Some(victim) = victim {
            let mut at = Self::FIRST_RECORD;
            while let Some((kept, tier)) = self.next_kept(victim, &mut at, records[0][0], counts) {
                self.write(index, &kept, tier);
            }
            self.notes.iter_mut().filter(|it| it.page == victim).for_each(|it| it.page = index);
        }
        records.iter().for_each(|record| self.place(index, record, tier));
        let serial = self.pages.iter().map(|page| page.serial).max().unwrap_or(0) + 1;
        let replaced = victim.map_or(0, |victim| core::mem::take(&mut self.pages[victim]).serial);
        for (at, kind) in [(0, FORMAT), (Self::TRAILER_AT, TRAILER)] {
            let header = [&[kind][..], &serial.to_le_bytes(), &replaced.to_le_bytes()].concat();
            self.medium.write(index * Self::PAGE_BYTES + at, &header);
        }
        (self.pages[index].serial, self.head) = (serial, Some(index));
        Some(())
    }

    /// The page's serial and its victim's.
    fn header(&mut self, index: usize) -> Option<(u32, u32)> {
        [(0, FORMAT), (Self::TRAILER_AT, TRAILER)].into_iter().find_map(|(at, kind)| {
            let [found, a, b, c, d, e, f, g, h] = self.medium.read(index * Self::PAGE_BYTES + at)?.try_into().ok()?;
            (found == kind).then_some((u32::from_le_bytes([a, b, c, d]), u32::from_le_bytes([e, f, g, h])))
        })
    }

    fn place(&mut self, index: usize, record: &[u8], tier: Tier) {
        self.write(index, record, tier);
        self.enter_if_note(index, record);
    }

    fn write(&mut self, index: usize, record: &[u8], tier: Tier) {
        let (page, room) = (&mut self.pages[index], Medium::<F>::room_for(record.len()));
        // A record that could not be read when the victim was chosen may be whole now.
        self.medium.is_broken |= page.used_bytes + room > Self::TRAILER_AT;
        self.medium.write(index * Self::PAGE_BYTES + page.used_bytes, record);
        page.used_bytes += room;
        (tier != Tier::Note).then(|| Self::lade(page, tier, record));
    }

    fn lade(page: &mut Page, tier: Tier, record: &[u8]) {
        (page.cargo_bytes, page.tier) = (page.cargo_bytes + Medium::<F>::room_for(record.len()), page.tier.min(tier));
    }

    fn enter_if_note(&mut self, page: usize, record: &[u8]) {
        if !CARGO.contains(&record[0]) {
            self.notes.retain(|it| it.kind != record[0]);
            self.notes.push(Latest { kind: record[0], page, checksum: checksum(record) });
        }
    }

    /// The next record of a page that will still count once one of this `kind` has been written.
    fn next_kept(&mut self, index: usize, at: &mut usize, kind: u8, counts: Counts) -> Option<(Vec<u8>, Tier)> {
        loop {
            let record = self.next_record(index, at)?;
            let is_it = |it: &Latest| (it.kind, it.page) == (record[0], index) && it.checksum == checksum(&record);
            let tier = match CARGO.contains(&record[0]) {
                true => counts(&record),
                false => (record[0] != kind && self.notes.iter().any(is_it)).then_some(Tier::Note),
            };
            if let Some(tier) = tier {
                return Some((record, tier));
            }
        }
    }

    fn page_after(&self, serial: &mut u32) -> Option<usize> {
        let later = self.pages.iter().zip(0..).filter(|(page, _)| page.serial > *serial);
        let index;
        (*serial, index) = later.map(|(page, index)| (page.serial, index)).min()?;
        Some(index)
    }

    /// `at` counts from the page's start.
    fn next_record(&mut self, index: usize, at: &mut usize) -> Option<Vec<u8>> {
        let start = index * Self::PAGE_BYTES;
        let mut address = start + *at;
        let record = self.medium.next_record(&mut address, start + self.pages[index].used_bytes);
        *at = address - start;
        record
    }
}
