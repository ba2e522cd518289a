//! How old a bundle in the spool is.

use std::time::Duration;

use embermesh_bundle::Now;
use embermesh_store::Full;

use super::{Agent, dating};
use crate::bp::{Bundle, Type, millis};
use crate::spool::{Digest, Moment, Origin, Parcel, SinceBoot};

const SHORTEST_PAUSE_MS: u64 = 2_000;
/// Enough to read what gathered in a socket.
const CATCHING_UP_MS: u64 = 2_000;

impl Agent {
    /// In place of [`Self::set_time`], for a caller that does so several times a second unless it is paused.
    pub fn keep_time(&mut self, now: Now) {
        let before_ms = self.clock_ms;
        self.set_time(now);
        if self.clock_ms >= before_ms + SHORTEST_PAUSE_MS {
            self.caught_up_ms = self.clock_ms + CATCHING_UP_MS;
            self.paused_ms = self.clock_ms - before_ms;
        }
    }

    /// The pause through which what a peer has sent may have lain unread.
    pub(super) fn recent_pause(&self) -> Option<Duration> {
        (self.clock_ms < self.caught_up_ms).then_some(Duration::from_millis(self.paused_ms))
    }

    /// Says that the monotonic clock has run since the machine's boot of this name. A restart within one boot is then
    /// timed without a date.
    pub fn name_boot(&mut self, name: &[u8]) {
        self.boot = Some(Digest::of(name));
    }

    /// Saves what the clocks read as a task or a part of one came, beyond what its parcel says.
    pub(super) fn note_arrival(&mut self, parcel: &Parcel) -> Result<(), Full> {
        let earliest_ms = *self.witnesses.date_ms(self.now()).start();
        if earliest_ms.abs_diff(parcel.arrived_wall_ms) > dating::AGREE_WITHIN_MS {
            self.spool.put_earlier_date(parcel.ticket, earliest_ms)?;
        }
        self.since_boot(self.now()).map_or(Ok(()), |reading| self.spool.put_since_boot(parcel.ticket, reading))
    }

    /// The time that the gateway was off counts only for a task, which must not run late.
    pub(super) fn age(&self, parcel: &Parcel, at: Moment) -> Duration {
        let mut held_ms = at.clock_ms.saturating_sub(parcel.arrived_ms);
        let whole = self.whole_of(parcel.ticket);
        if self.spool.is_cached(whole) {
            held_ms += if parcel.ticket < self.first_ticket { self.cache.time_off_ms(whole) } else { 0 };
        } else if let Some(timed_ms) = self.timed_ms(parcel, at) {
            held_ms = timed_ms;
        } else if let Some(timed_ms) = self.timed_by_the_node_ms(parcel.ticket, at) {
            held_ms = held_ms.max(timed_ms);
        } else if self.is_held_through_a_stopped_clock(parcel.ticket, at) {
            held_ms = u64::MAX;
        } else if parcel.ticket < self.first_ticket && self.is_task(parcel.ticket) {
            // A date of arrival that is later than today's allows was wrong. With no other, the time off is unknown.
            let today_ms = *self.witnesses.date_ms(at).end();
            let by_date_ms = [Some(parcel.arrived_wall_ms), self.spool.earlier_date_ms(whole)]
                .into_iter()
                .filter_map(|arrived_ms| Some(today_ms.saturating_sub(arrived_ms?)))
                .find(|since_ms| since_ms.saturating_add_unsigned(dating::AGREE_WITHIN_MS) >= held_ms as i64);
            held_ms = by_date_ms.map_or(u64::MAX, |since_ms| held_ms.max(since_ms.max(0) as u64));
        }
        Duration::from_millis(parcel.age_on_arrival_ms.saturating_add(held_ms))
    }

    /// If a bundle's age is not wholly known, and it does not say so yet, the part of that age which is a guess.
    pub(super) fn unmeasured(&self, parcel: &Parcel, bundle: &Bundle) -> Option<Duration> {
        if bundle.unmeasured_age().is_some() || bundle.primary.flags.is_admin_record {
            None
        } else if matches!(parcel.origin, Origin::Peer(_)) && bundle.block(Type::BundleAge).is_none() {
            Some(Duration::from_millis(parcel.age_on_arrival_ms))
        } else {
            (parcel.ticket < self.first_ticket && !self.is_task(parcel.ticket)).then_some(Duration::ZERO)
        }
    }

    /// Whether a task that seems too old is only held back, because it may yet prove to be alive. No later task waits
    /// for that, unless its own age is in as much doubt.
    pub(super) fn may_yet_be_alive(&self, task: &Parcel) -> bool {
        let (whole, now) = (self.whole_of(task.ticket), self.now());
        // Nothing suggests that it is over, so later tasks wait, as they do in a node.
        if self.is_held_through_a_stopped_clock(task.ticket, now) {
            return true;
        }
        let is_overtaken = self.queues.behind(whole).next_back() >= Some(self.first_ticket);
        if is_overtaken || self.spool.is_cached(whole) || self.timed_ms(task, now).is_some() {
            return false;
        }
        let seems_alive = |later| {
            let later = self.spool.parcel(later).zip(self.queues.slot(later));
            later.is_some_and(|(it, slot)| {
                millis(self.age(&it, now)) - it.age_on_arrival_ms < slot.expires_ms.saturating_sub(it.arrived_ms)
            })
        };
        !self.witnesses.settle_the_date(now)
            || (self.may_yet_be_timed(task.ticket) && !self.queues.behind(whole).any(seems_alive))
    }

    /// How long a task has been held, if it came since the machine's boot.
    pub(super) fn timed_ms(&self, parcel: &Parcel, at: Moment) -> Option<u64> {
        let (then, now) = (self.spool.since_boot(parcel.ticket)?, self.since_boot(at)?);
        now.ms.checked_sub(then.ms).filter(|_| now.boot == then.boot)
    }

    pub(super) fn since_boot(&self, at: Moment) -> Option<SinceBoot> {
        let (mono, clock_ms) = self.opened;
        Some(SinceBoot { boot: self.boot?, ms: mono.as_millis() + at.clock_ms.checked_sub(clock_ms)? })
    }
}
