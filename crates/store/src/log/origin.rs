//! Tells one store's segments from another's, by the store's name.
//!
//! The records of two stores mean nothing together: times in one would be read by the other's clock.

use super::entry::Address;
use crate::{OpenError, Origin, Synced};

/// Each log starts at a random one of 2^36 segments, and leaves no such gap in itself.
const UNRELATED_FROM_SEGMENTS: u64 = 1 << 24;
/// A segment that the log has left this far behind is written again, so that it never looks like another store's.
pub const MOST_SEGMENTS_BEHIND: u64 = UNRELATED_FROM_SEGMENTS / 4;

pub fn are_unrelated(segment: u64, other: u64) -> bool {
    segment.abs_diff(other) >= UNRELATED_FROM_SEGMENTS
}

fn covers([lowest, highest]: Origin, segment: u64) -> bool {
    !are_unrelated(segment.clamp(lowest.min(highest), highest), segment)
}

/// The name of the one store that has records in `used`, if it has a name yet. `files` gives each segment's length.
pub fn origin_among(
    mut origins: Vec<Origin>,
    used: &[u64],
    files: &[(u64, u64)],
    synced: Synced,
) -> Result<Option<Origin>, OpenError> {
    // A name outlasts segments that were moved out.
    origins.retain(|&origin| used.iter().any(|&segment| covers(origin, segment)));
    let mut gaps = used.windows(2).map(|pair| (pair[0], pair[1])).filter(|&(low, high)| are_unrelated(low, high));
    let two_stores = match origins[..] {
        [one, other, ..] => Some((one[1], other[1])),
        // A backup from before stores had names brings none.
        [one] => gaps.find(|&(low, high)| !covers(one, low) || !covers(one, high)),
        [] => gaps.next().filter(|&(low, _)| !were_joined(low, files, synced)),
    };
    two_stores.map_or(Ok(origins.pop()), |(one, other)| Err(OpenError::TwoStores(one, other)))
}

/// Releases before 0.4.0 read two stores as one. There is then no note, or one that accounts for the lower store too.
fn were_joined(lower_segment: u64, files: &[(u64, u64)], synced: Synced) -> bool {
    let end = Address(synced.end);
    let earlier_bytes: u64 = files.iter().filter(|file| file.0 < end.segment()).map(|file| file.1).sum();
    synced.end == 0 || (are_unrelated(end.segment(), lower_segment) && earlier_bytes + end.offset() <= synced.bytes)
}
