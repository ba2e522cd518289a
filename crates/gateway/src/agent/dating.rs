//! The creation times of the gateway's own bundles.
//!
//! RFC 9171 lets a node without a good clock write zero, but some peers take that for a date and delete the bundle as
//! expired. They do the same with a date that is too early. So a bundle is dated only if other clocks bear the gateway's
//! out, and is otherwise [left undated](leave_undated) in a way that such peers keep. It waits in the spool under a name
//! that no clock enters, and is dated as it leaves. An export's creation time comes from its message, so its age and
//! lifetime are raised to match instead.

use std::ops::RangeInclusive;
use std::time::Duration;

use hardy_bpv7::dtn_time::DtnTime;

use super::exports::looks_exported;
use crate::bp::{Bundle, DTN_EPOCH_UNIX_MS, Type, millis};
use crate::spool::{Moment, Origin, Parcel};

/// The start of 2025. A clock that reads less has not been set.
const EARLIEST_UNIX_MS: i64 = 1_735_689_600_000;
const MINUTE_MS: u64 = 60_000;
pub const AGREE_WITHIN_MS: u64 = MINUTE_MS;
/// They are compared in pairs, for each bundle.
const MOST_NEIGHBOURS: usize = 16;
pub const CENTURY: Duration = Duration::from_secs(36_525 * 86_400);

/// What other clocks have said of the date. Each reading is kept less the gateway's running time, so it stays current.
#[derive(Default)]
pub struct Witnesses {
    /// The last neighbours of the node that had set clocks. `None` until the node has been asked.
    mesh: Option<Vec<i64>>,
    /// The last dated bundle from a peer. It may have waited on its way, so the date is at least this.
    peer: Option<i64>,
}

impl Witnesses {
    pub fn hear_mesh(&mut self, dates_ms: impl Iterator<Item = i64>, now: Moment) {
        let set = dates_ms.filter(|&date| date >= EARLIEST_UNIX_MS).map(|date| date - now.clock_ms as i64);
        let set = set.take(MOST_NEIGHBOURS);
        self.mesh =
            Some(set.collect()).filter(|set: &Vec<_>| !set.is_empty()).or(self.mesh.take()).or(Some(Vec::new()));
    }

    pub fn hear_peer(&mut self, bundle: &Bundle, now: Moment) {
        if let Some(created) = bundle.primary.id.timestamp.creation_time().filter(|created| is_set(created)) {
            self.peer = Some((DTN_EPOCH_UNIX_MS - now.clock_ms as i64).saturating_add_unsigned(created.millisecs()));
        }
    }

    /// The peers' clocks are the ones that will judge a date, so they count for most.
    pub fn bear_out(&self, now: Moment) -> bool {
        let own = now.wall_ms - now.clock_ms as i64;
        let agrees = |other: &&i64| other.abs_diff(own) <= AGREE_WITHIN_MS;
        match &self.peer {
            Some(peer) if agrees(&peer) => true,
            Some(peer) if *peer > own => false,
            _ => self.mesh.as_ref().is_none_or(|all| 2 * all.iter().filter(agrees).count() > all.len()),
        }
    }

    pub fn has_a_peer_that_agrees(&self, now: Moment) -> bool {
        self.peer.is_some_and(|peer| peer.abs_diff(now.wall_ms - now.clock_ms as i64) <= AGREE_WITHIN_MS)
    }

    /// The date that most clocks read, the gateway's among them. In a tie, the earliest and the latest of those.
    pub fn date_ms(&self, now: Moment) -> RangeInclusive<i64> {
        if self.bear_out(now) {
            return now.wall_ms..=now.wall_ms;
        }
        let own = (now.wall_ms >= EARLIEST_UNIX_MS).then_some(now.wall_ms - now.clock_ms as i64);
        let clocks: Vec<_> = self.mesh.iter().flatten().copied().chain(own).collect();
        let votes = |clock: &i64| {
            clocks.iter().chain(&self.peer).filter(|other| other.abs_diff(*clock) <= AGREE_WITHIN_MS).count()
        };
        let most = clocks.iter().map(votes).max();
        let dates = clocks.iter().filter(|clock| Some(votes(clock)) == most).map(|clock| clock + now.clock_ms as i64);
        dates.clone().min().unwrap_or(now.wall_ms)..=dates.max().unwrap_or(now.wall_ms)
    }

    /// Whether another clock has been heard, and no tie leaves the date open.
    pub fn settle_the_date(&self, now: Moment) -> bool {
        let date_ms = self.date_ms(now);
        let has_neighbours = self.mesh.as_ref().is_some_and(|all| !all.is_empty());
        has_neighbours && date_ms.end().abs_diff(*date_ms.start()) <= AGREE_WITHIN_MS
    }
}

/// Adds a century to both the age and the lifetime, and returns the new age. A peer that goes by the age, as RFC 9171
/// asks, finds the same time left. One that counts from the year 2000 finds the bundle still alive.
pub fn leave_undated(bundle: &mut Bundle, age: Duration) -> Duration {
    bundle.primary.lifetime += CENTURY;
    bundle.primary.set_creation_time(None);
    bundle.set_age(age + CENTURY);
    age + CENTURY
}

/// As much of a bundle's `age` on arrival as does not rest on a date, and whether it may be older. A clock that is behind
/// would make a new fire look like an old one, and a post would raise no alert for it.
pub fn measured(bundle: &Bundle, age: Duration, is_task: bool) -> (Duration, bool) {
    let Some(by_block) = bundle.age() else { return (Duration::ZERO, true) };
    let (added, guess) = (bundle.added_age().filter(|_| looks_exported(bundle)), bundle.unmeasured_age());
    // A task's age may be by its date, and what was added to an export is known only for its first fragment.
    let timed = if is_task || added.is_some() { age.min(by_block) } else { age };
    let is_in_doubt = guess.is_some() || (millis(age - timed) > AGREE_WITHIN_MS && !(is_task && added.is_some()));
    let timed = timed.saturating_sub(added.unwrap_or_default()).saturating_sub(guess.unwrap_or_default());
    match timed.checked_sub(CENTURY) {
        Some(timed) => (timed, is_in_doubt),
        // Releases before 0.6.0 do not say what they add to an export's age.
        None if added.is_none() && looks_exported(bundle) => (Duration::ZERO, true),
        None => (timed, is_in_doubt),
    }
}

/// Another gateway's exports may be from January 2000, which is no clock's reading.
fn is_set(created: &DtnTime) -> bool {
    created.millisecs() >= (EARLIEST_UNIX_MS - DTN_EPOCH_UNIX_MS) as u64
}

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

/// By how much a bundle is older at `wall_ms`, going by its creation time, than its `age` says.
pub fn excess_by_date(created_at: DtnTime, age: Duration, wall_ms: i64) -> Option<Duration> {
    let by_date_ms = created(wall_ms, Duration::ZERO)?.millisecs().saturating_sub(created_at.millisecs());
    Some(Duration::from_millis(by_date_ms).saturating_sub(age))
}

/// If the date has run far ahead of the bundle's age, so that a peer would soon delete it, raises both its age and
/// its lifetime to match. Returns the new age.
pub fn catch_up(bundle: &mut Bundle, age: Duration, wall_ms: i64) -> Duration {
    let primary = &mut bundle.primary;
    let excess = primary.id.timestamp.creation_time().and_then(|&created| excess_by_date(created, age, wall_ms));
    let Some(excess) = excess.filter(|&excess| excess > primary.lifetime.saturating_sub(age) / 2) else { return age };
    primary.readdress(primary.destination.clone(), primary.lifetime + excess);
    bundle.added_age().into_iter().for_each(|added| bundle.set_added_age(added + excess));
    age + excess
}

/// The time is part of the bundle's identity, so it comes from the parcel, and is the same at each sending.
///
/// Only if the date has since run far ahead of the bundle's `age`, so that the peer would soon delete it, does the
/// date at `wall_ms` decide, if that can be trusted.
pub fn created_for(parcel: &Parcel, lifetime: Duration, age: Duration, wall_ms: Option<i64>) -> Option<DtnTime> {
    let age_on_arrival = Duration::from_millis(parcel.age_on_arrival_ms);
    let Some(wall_ms) = wall_ms else { return created(parcel.arrived_wall_ms, age_on_arrival) };
    let since_arrival = Duration::from_millis(wall_ms.saturating_sub(parcel.arrived_wall_ms).max(0) as u64);
    let ahead = (age_on_arrival + since_arrival).saturating_sub(age);
    created(parcel.arrived_wall_ms, age_on_arrival).filter(|_| ahead <= lifetime.saturating_sub(age) / 2).or_else(
        || {
            // Rounded up, so that sendings soon after one another still agree.
            let created_ms = created(wall_ms, age)?.millisecs();
            Some(DtnTime::new(created_ms.next_multiple_of(MINUTE_MS)))
        },
    )
}
