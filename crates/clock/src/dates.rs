//! What stands in for a calendar that damage, or a copy made while the node ran, has taken from the disk.
//!
//! Each stored piece, and each outline of one, has the date of its stamp. Stamps from before any such date may be
//! of any age.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;

use crate::{Basis, Calendar, Stamp, Start, Starts, TOLERANCE_MS};

/// Longer than anything is kept or remembered.
const UNKNOWN_GAP_MS: u64 = 100 * 86_400_000;
/// Each takes two of the starts that a calendar can hold.
const MOST_STRETCHES: usize = 16;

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

/// Some stamps, and the bounds on Unix time less steady time at all of them.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    first: u64,
    last: u64,
    least_ms: i64,
    most_ms: i64,
}

impl Stretch {
    fn join(self, other: Self) -> Self {
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        Self { first, last, least_ms: self.least_ms.min(other.least_ms), most_ms: self.most_ms.max(other.most_ms) }
    }

    fn has_time_off_before(&self, next: &Self) -> bool {
        self.last < next.first && self.most_ms.saturating_add_unsigned(TOLERANCE_MS) < next.least_ms
    }
}

/// The stamps that have dates, by the second of their Unix time less their steady time.
#[derive(Clone, Debug, Default)]
pub struct Dates(BTreeMap<i64, Stretch>);

impl Dates {
    pub fn note(&mut self, steady_ms: u64, unix_s: u32) {
        let least_ms = (i64::from(unix_s) * 1000).saturating_sub_unsigned(steady_ms);
        let one = Stretch { first: steady_ms, last: steady_ms, least_ms, most_ms: least_ms.saturating_add(1000) };
        self.0.entry(least_ms / 1000).and_modify(|known| *known = known.join(one)).or_insert(one);
    }

    /// A calendar with a start for each stretch of stamps between two times off. One start for all would make the newest
    /// message look older by all that time.
    pub(super) fn to_calendar(&self) -> Option<Calendar> {
        let stretches = self.stretches();
        let first = stretches.first()?;
        let offset_ms = first.least_ms.saturating_sub_unsigned(UNKNOWN_GAP_MS);
        let start = |at, Stretch { least_ms, most_ms, .. }| {
            let [earliest_ms, latest_ms] = [least_ms, most_ms].map(|ms| ms.abs_diff(offset_ms));
            Start { at, earliest_ms, latest_ms, ..Start::default() }
        };
        let mut starts = vec![Start { basis: Basis::Unknown, ..start(first.first, *first) }];
        for (&before, &after) in stretches.iter().zip(&stretches[1..]) {
            // A stamp with no date can be from either side of the time off.
            starts.extend((before.last + 1 < after.first).then(|| start(before.last + 1, before.join(after))));
            // No second clock need have agreed with these dates.
            starts.push(Start { disputed_ms: after.most_ms.abs_diff(before.least_ms), ..start(after.first, after) });
        }
        Some(Calendar { is_attested: true, ..Calendar::new(offset_ms, Starts::new(starts)) })
    }

    /// In order. If there are too many, the oldest are joined.
    fn stretches(&self) -> Vec<Stretch> {
        let (mut noted, mut joined) = (Vec::from_iter(self.0.values().copied()), Vec::<Stretch>::new());
        noted.sort_unstable_by_key(|one| one.first);
        for mut next in noted {
            while let Some(last) = joined.pop_if(|last| !last.has_time_off_before(&next)) {
                next = next.join(last);
            }
            joined.push(next);
        }
        let latest = joined.split_off(joined.len().saturating_sub(MOST_STRETCHES));
        joined.into_iter().reduce(Stretch::join).into_iter().chain(latest).collect()
    }
}

impl Calendar {
    /// From steady time `at`, Unix time is ahead of it by `offset_ms`.
    pub(super) fn after_a_gap(at: u64, offset_ms: i64) -> Self {
        let (earliest_ms, latest_ms) = (UNKNOWN_GAP_MS, UNKNOWN_GAP_MS);
        let start = Start { at, earliest_ms, latest_ms, basis: Basis::Unknown, ..Start::default() };
        Self::new(offset_ms.saturating_sub_unsigned(UNKNOWN_GAP_MS), Starts::new(vec![start]))
    }
}
