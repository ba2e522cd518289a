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
/// Accounts from this one on are made from names.
const FIRST_NAMED: u64 = 1 << 32;
/// Above its name, an account has its radio's place and then the low bits of its allowance, which tell it after a renaming.
const PLACE_SHIFT: u32 = 33;
const ALLOWANCE_SHIFT: u32 = 40;

fn name_of(account: u64) -> u64 {
    account % (1 << PLACE_SHIFT)
}

/// The most that a radio has carried in one day. One of no bytes says only that the radio is not new.
#[derive(Clone, Debug)]
pub struct MeterNote {
    /// Whose count it is. Store 4 has the radio's place among those with an allowance, as has a radio with no name.
    account: u64,
    pub began: Stamp,
    bytes: u64,
}
wire_struct!(MeterNote { account, began, bytes });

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
    fn resume(saved: MeterNote) -> Option<Self> {
        (saved.bytes > 0).then_some(Self { used_bytes: saved.bytes, saved })
    }

    fn age(&self, clock: &Clock) -> Duration {
        clock.least_age(self.saved.began)
    }
}

struct Meter {
    radio: usize,
    account: u64,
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

    /// Keeps the count on disk ahead of the true one, and under the radio's own account.
    fn save(&mut self, vault: &mut Vault) {
        let Some((day, whole)) = self.day.as_mut().zip(self.tariff.bytes_a_day) else { return };
        let part = whole / SAVED_PARTS;
        if day.saved.bytes < (day.used_bytes + part).min(whole) || day.saved.account != self.account {
            let note = MeterNote { account: self.account, bytes: (day.used_bytes + 2 * part).min(whole), ..day.saved };
            // A full store must not silence the link by which it may empty, so the write is only tried again.
            if let Ok(permit) = vault.permit_to_note(0) {
                vault.rewrite_note(&permit, &mut self.slot, &note);
                vault.sync();
                day.saved = note;
            }
        }
    }
}

pub struct Meters {
    /// Those with an allowance come first.
    meters: Vec<Meter>,
    /// During recovery, the counts of radios that are no longer in the settings.
    orphans: Vec<MeterNote>,
    has_news: bool,
}

impl Meters {
    pub fn new(radios: &[RadioSpec]) -> Self {
        let mut limited: Vec<_> = radios.iter().enumerate().filter(|(_, it)| it.tariff != Tariff::UNLIMITED).collect();
        limited.sort_by_key(|(_, spec)| spec.tariff.bytes_a_day.is_none());
        let meters = (0..).zip(limited).map(|(place, (radio, spec))| Meter {
            radio,
            account: spec.name_hash.map_or(place, |hash| {
                let allowance = spec.tariff.bytes_a_day.unwrap_or(0);
                allowance << ALLOWANCE_SHIFT | place << PLACE_SHIFT | FIRST_NAMED | u64::from(hash)
            }),
            tariff: spec.tariff,
            day: None,
            slot: NoteSlot::default(),
        });
        Self { meters: meters.collect(), orphans: Vec::new(), has_news: false }
    }

    pub fn recover(&mut self, saved: MeterNote, slot: NoteSlot, vault: &mut Vault) {
        let owner = (0..)
            .zip(&mut self.meters)
            .find(|(place, it)| [*place, name_of(it.account)].contains(&name_of(saved.account)));
        match owner.map(|(_, meter)| meter) {
            Some(meter)
                if meter.tariff.bytes_a_day.is_some()
                    && meter.day.as_ref().is_none_or(|day| day.saved.began.at <= saved.began.at) =>
            {
                meter.day = Day::resume(saved);
                vault.erase(std::mem::replace(&mut meter.slot, slot));
            }
            owner => {
                self.orphans.extend(owner.is_none().then_some(saved));
                vault.erase(slot);
            }
        }
    }

    /// A radio that appears as one with the same allowance goes is taken for that one renamed. Several keep their order.
    pub fn finish_recovery(&mut self, clock: &Clock, vault: &mut Vault) {
        let mut orphans = std::mem::take(&mut self.orphans);
        orphans.sort_by_key(|it| it.account);
        for meter in self.meters.iter_mut().filter(|it| it.account >= FIRST_NAMED && it.tariff.bytes_a_day.is_some()) {
            let is_alike = |it: &MeterNote| it.account >> ALLOWANCE_SHIFT == meter.account >> ALLOWANCE_SHIFT;
            if let Some(index) = orphans.iter().position(is_alike).filter(|_| !meter.slot.is_written()) {
                meter.day = Day::resume(orphans.remove(index));
            }
            if meter.day.is_none()
                && let Ok(permit) = vault.permit_to_note(0)
            {
                let unused = MeterNote { account: meter.account, began: clock.stamp(Age::default()), bytes: 0 };
                vault.rewrite_note(&permit, &mut meter.slot, &unused);
            } else if !meter.slot.is_written() {
                meter.save(vault);
            }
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
        let Some(meter) = self.meters.iter_mut().find(|meter| meter.radio == radio) else { return true };
        let Some(whole) = meter.tariff.bytes_a_day else { return true };
        let Some(old_bar) = meter.bar() else { return false };
        let saved = MeterNote { account: meter.account, began: clock.stamp(Age::default()), bytes: 0 };
        let day = meter.day.get_or_insert(Day { saved, used_bytes: 0 });
        day.used_bytes += bytes as u64 + HEADER_BYTES;
        let is_covered = day.used_bytes <= whole;
        meter.save(vault);
        self.has_news |= meter.bar() != Some(old_bar);
        is_covered
    }

    /// Ends the days that are over, and saves the others.
    pub fn renew(&mut self, clock: &Clock, vault: &mut Vault) {
        for meter in &mut self.meters {
            self.has_news |= meter.day.take_if(|day| day.age(clock) >= DAY).is_some();
            meter.save(vault);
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
