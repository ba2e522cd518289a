//! What stands in for a calendar that damage, or a copy made while the node ran, has taken from the disk.
//!
//! Each stored piece has the date of its stamp. Stamps from before any such date may be of any age.

use crate::{Basis, Calendar, Stamp, Start, Starts};

/// Longer than anything is kept or remembered.
const UNKNOWN_GAP_MS: u64 = 100 * 86_400_000;

/// Gives the stamps of this start their likeliest Unix times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dater {
    pub(super) since: u64,
    pub(super) offset_ms: i64,
}

impl Dater {
    /// Zero if it cannot tell.
    pub fn date_s(self, stamp: Stamp) -> u32 {
        let unix_s = u32::try_from(self.offset_ms.saturating_add_unsigned(stamp.at) / 1000);
        unix_s.ok().filter(|_| stamp.at >= self.since).unwrap_or(0)
    }
}

/// The earliest stamp with a date, and the bounds on Unix time less steady time at all of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dates(Option<(u64, i64, i64)>);

impl Dates {
    pub fn note(&mut self, steady_ms: u64, unix_s: u32) {
        let offset_ms = (i64::from(unix_s) * 1000).saturating_sub_unsigned(steady_ms);
        let (at, least_ms, most_ms) = self.0.unwrap_or((steady_ms, offset_ms, offset_ms));
        self.0 = Some((at.min(steady_ms), least_ms.min(offset_ms), most_ms.max(offset_ms.saturating_add(1000))));
    }

    /// A calendar whose last start covers all the dated stamps.
    pub(super) fn to_calendar(self) -> Option<Calendar> {
        let (at, least_ms, most_ms) = self.0?;
        Some(Calendar { is_attested: true, ..Calendar::after_a_gap(at, least_ms, most_ms.abs_diff(least_ms)) })
    }
}

impl Calendar {
    /// From steady time `at`, Unix time is ahead of it by `offset_ms` and up to `width_ms` more.
    pub(super) fn after_a_gap(at: u64, offset_ms: i64, width_ms: u64) -> Self {
        let (earliest_ms, latest_ms) = (UNKNOWN_GAP_MS, UNKNOWN_GAP_MS.saturating_add(width_ms));
        let start = Start { at, earliest_ms, latest_ms, basis: Basis::Unknown, ..Start::default() };
        Self::new(offset_ms.saturating_sub_unsigned(UNKNOWN_GAP_MS), Starts::new(vec![start]))
    }
}
