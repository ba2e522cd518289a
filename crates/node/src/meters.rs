//! What each metered radio may carry now, by its tariff and by the bytes that it has carried today.
//!
//! A radio's day begins with its first byte after the last day ended, and goes by the node's own time, which a wall clock's
//! jumps do not move. The count on disk is kept a little ahead of the true one, so a restart never adds to the allowance.

use std::time::Duration;

use embermesh_api::status::AllowanceStatus;
use embermesh_bundle::{Bar, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_link::{RadioSpec, Tariff};
use embermesh_vault::{Note, NoteSlot, Vault};

const DAY: Duration = Duration::from_secs(24 * 3600);
/// The last of so many parts of an allowance is kept for what is urgent.
const URGENT_PARTS: u64 = 5;
/// The count on disk leads by one or two of so many parts. That bounds both the writes of a day and the cost of a restart.
const SAVED_PARTS: u64 = 256;
/// A carrier also charges for the IPv4 and UDP headers.
const HEADER_BYTES: u64 = 28;

/// The most that a radio has carried in one day.
#[derive(Clone, Debug)]
pub struct MeterNote {
    /// Its place among the radios that have an allowance, which other radios do not change.
    place: u64,
    pub began: Stamp,
    bytes: u64,
}
wire_struct!(MeterNote { place, began, bytes });

impl Note for MeterNote {
    const TAG: u8 = 231;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.began.at)
    }
}

struct Day {
    saved: MeterNote,
    used_bytes: u64,
}

impl Day {
    fn age(&self, clock: &Clock) -> Duration {
        clock.least_age(self.saved.began)
    }
}

struct Meter {
    radio: usize,
    tariff: Tariff,
    day: Option<Day>,
    slot: NoteSlot,
}

impl Meter {
    fn left_bytes(&self) -> Option<u64> {
        Some(self.tariff.bytes_a_day?.saturating_sub(self.day.as_ref().map_or(0, |day| day.used_bytes)))
    }

    fn bar(&self) -> Option<Bar> {
        match self.left_bytes().zip(self.tariff.bytes_a_day) {
            Some((0, _)) => None,
            Some((left, whole)) if left <= whole / URGENT_PARTS => Some(Bar::Readings),
            _ => Some(self.tariff.bar),
        }
    }
}

pub struct Meters {
    /// Those with an allowance come first.
    meters: Vec<Meter>,
    has_news: bool,
}

impl Meters {
    pub fn new(radios: &[RadioSpec]) -> Self {
        let limited = radios.iter().map(|spec| spec.tariff).enumerate().filter(|(_, it)| *it != Tariff::UNLIMITED);
        let mut meters: Vec<_> =
            limited.map(|(radio, tariff)| Meter { radio, tariff, day: None, slot: NoteSlot::default() }).collect();
        meters.sort_by_key(|meter| meter.tariff.bytes_a_day.is_none());
        Self { meters, has_news: false }
    }

    pub fn recover(&mut self, saved: MeterNote, slot: NoteSlot, vault: &mut Vault) {
        match self.meters.get_mut(saved.place as usize).filter(|meter| meter.tariff.bytes_a_day.is_some()) {
            Some(meter) if meter.day.as_ref().is_none_or(|day| day.saved.began.at <= saved.began.at) => {
                meter.day = Some(Day { used_bytes: saved.bytes, saved });
                vault.erase(std::mem::replace(&mut meter.slot, slot));
            }
            _ => vault.erase(slot),
        }
    }

    /// `None` while the radio's allowance is spent, and it may carry nothing.
    pub fn bar(&self, radio: usize) -> Option<Bar> {
        self.meters.iter().find(|meter| meter.radio == radio).map_or(Some(Bar::Nothing), Meter::bar)
    }

    /// For each radio with an allowance, what is left of it beyond the part that is kept for what is urgent.
    pub fn spare_bytes(&self) -> impl Iterator<Item = (usize, u64)> {
        self.meters.iter().filter_map(|meter| {
            Some((meter.radio, meter.left_bytes()?.saturating_sub(meter.tariff.bytes_a_day? / URGENT_PARTS)))
        })
    }

    /// Whether any radio's [bar](Self::bar) has changed since this was last asked.
    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_news)
    }

    /// Counts a datagram that is to be sent, or has come. Returns whether the allowance covers it.
    pub fn charge(&mut self, radio: usize, bytes: usize, clock: &Clock, vault: &mut Vault) -> bool {
        let Some((place, meter)) = (0..).zip(&mut self.meters).find(|(_, it)| it.radio == radio) else { return true };
        let Some(whole) = meter.tariff.bytes_a_day else { return true };
        let Some(old_bar) = meter.bar() else { return false };
        let new_day = Day { saved: MeterNote { place, began: clock.stamp(Age::default()), bytes: 0 }, used_bytes: 0 };
        let day = meter.day.get_or_insert(new_day);
        day.used_bytes += bytes as u64 + HEADER_BYTES;
        let (part, is_covered) = (whole / SAVED_PARTS, day.used_bytes <= whole);
        if day.saved.bytes < (day.used_bytes + part).min(whole) {
            let note = MeterNote { bytes: (day.used_bytes + 2 * part).min(whole), ..day.saved };
            // A full store must not silence the link by which it may empty, so the write is only tried again.
            if let Ok(permit) = vault.permit_to_note(0) {
                vault.rewrite_note(&permit, &mut meter.slot, &note);
                vault.sync();
                day.saved = note;
            }
        }
        self.has_news |= meter.bar() != Some(old_bar);
        is_covered
    }

    /// Ends the days that are over.
    pub fn renew(&mut self, clock: &Clock) {
        for meter in &mut self.meters {
            self.has_news |= meter.day.take_if(|day| day.age(clock) >= DAY).is_some();
        }
    }

    pub fn status(&self, radio: usize, clock: &Clock) -> Option<AllowanceStatus> {
        let meter = self.meters.iter().find(|meter| meter.radio == radio)?;
        let age = meter.day.as_ref().map(|day| day.age(clock)).unwrap_or_default();
        Some(AllowanceStatus {
            bytes_a_day: meter.tariff.bytes_a_day?,
            left_bytes: meter.left_bytes()?,
            renewed_in_s: DAY.saturating_sub(age).as_secs_f64(),
        })
    }
}
