//! The creation times of the gateway's own bundles.
//!
//! RFC 9171 lets a node without a clock write zero, but some peers take that for a date and delete the bundle as
//! expired. So a bundle waits in the spool undated, under a name that no clock enters, and is dated as it leaves.

use std::time::Duration;

use hardy_bpv7::dtn_time::DtnTime;

use crate::bp::{Bundle, DTN_EPOCH_UNIX_MS, Type, millis};
use crate::spool::{Origin, Parcel};

/// The start of 2025. A clock that reads less has not been set.
const EARLIEST_UNIX_MS: i64 = 1_735_689_600_000;
const MINUTE_MS: u64 = 60_000;

/// Whether the gateway made this bundle, and has still to date it. One from another gateway has an age block.
pub fn is_undated(parcel: &Parcel, bundle: &Bundle) -> bool {
    !matches!(parcel.origin, Origin::Peer(_))
        && bundle.block(Type::BundleAge).is_none()
        && bundle.primary.id.timestamp.creation_time().is_none()
        && !bundle.primary.flags.is_fragment
}

/// When a bundle was created that was `age` old at `wall_ms`.
pub fn created(wall_ms: i64, age: Duration) -> Option<DtnTime> {
    let since_epoch_ms = u64::try_from(wall_ms - DTN_EPOCH_UNIX_MS).ok().filter(|_| wall_ms >= EARLIEST_UNIX_MS)?;
    since_epoch_ms.checked_sub(millis(age)).map(DtnTime::new)
}

/// The time is part of the bundle's identity, so it comes from the parcel, and is the same at each sending.
///
/// Only if the date has since run far ahead of the bundle's `age`, so that the peer would soon delete it, does the
/// date at `wall_ms` decide.
pub fn created_for(parcel: &Parcel, lifetime: Duration, age: Duration, wall_ms: i64) -> Option<DtnTime> {
    let age_on_arrival = Duration::from_millis(parcel.age_on_arrival_ms);
    let since_arrival = Duration::from_millis(wall_ms.saturating_sub(parcel.arrived_wall_ms).max(0) as u64);
    let ahead = (age_on_arrival + since_arrival).saturating_sub(age);
    created(parcel.arrived_wall_ms, age_on_arrival)
        .filter(|_| ahead <= lifetime.saturating_sub(age_on_arrival) / 2)
        .or_else(|| {
            // Rounded up, so that sendings soon after one another still agree.
            let created_ms = created(wall_ms, age)?.millisecs();
            Some(DtnTime::new(created_ms.next_multiple_of(MINUTE_MS)))
        })
}
