//! How long a node that may sleep stays awake of its own accord.

use std::time::Duration;

use embermesh_bundle::Instant;

use super::hours::Hours;

/// It is running this long before its window opens, since its neighbours' rota times differ a little from its own.
const EARLY: Duration = Duration::from_millis(20);
/// After a start it listens for a period and this long, in which a new mesh forms.
const FIRST_WATCH: Duration = Duration::from_secs(10);
/// Neighbours on another rota time are found by listening for a whole period. One that has no way to a post does so once
/// in so many periods, and any other once in so many.
const SEARCH_EVERY: u32 = 5;
const SETTLED_SEARCH_EVERY: u32 = 360;
/// A relay waits for as long as messages have kept coming in any of so many wakings, up to this part of its period.
const WAKINGS_REMEMBERED: usize = 6;
const LONGEST_WAIT_PART: u32 = 4;
/// A summons comes from the post in about this part of the airtime that 1,000 bytes take.
const SUMMONS_PART: u32 = 4;

pub struct Sleeper {
    pub hours: Hours,
    /// Until then its neighbours are likely to be awake too, so its beacons are of use.
    company_until: Instant,
    /// When it last began to listen for a whole period.
    searched_at: Instant,
    /// When the next waking is to be planned.
    pub next_waking: Instant,
    /// For each of the last wakings, how far into it the last message came that was to be passed on.
    relayed: [Duration; WAKINGS_REMEMBERED],
}

impl Sleeper {
    pub fn new(period: Duration, window: Duration, lead_us: i64, now: Instant) -> Self {
        let awake_until = now + period + window + FIRST_WATCH;
        Self {
            hours: Hours { period, window, lead_us, awake_until, heard_at: now },
            company_until: awake_until,
            searched_at: now,
            next_waking: now,
            relayed: Default::default(),
        }
    }

    pub fn stay_until(&mut self, until: Instant) {
        self.hours.awake_until = self.hours.awake_until.max(until);
    }

    pub fn keep_company_until(&mut self, until: Instant) {
        self.company_until = self.company_until.max(until);
        self.stay_until(until);
    }

    /// When its beacons may go.
    pub fn beacon_hours(&self) -> Hours {
        Hours { awake_until: self.company_until, ..self.hours }
    }

    /// Moves to a later rota time. The window that is open stays so, since the neighbours count on it.
    pub fn set_lead(&mut self, lead_us: i64, now: Instant) {
        self.stay_until(self.hours.sleeps_at(now));
        let step = Duration::from_micros(lead_us.abs_diff(self.hours.lead_us));
        self.hours.lead_us = lead_us;
        self.next_waking = now + (self.next_waking - now).saturating_sub(step);
    }

    /// `distance` is the airtime of 1,000 bytes to the nearest post.
    pub fn plan_waking(&mut self, now: Instant, distance: Option<Duration>) {
        let Hours { period, window, .. } = self.hours;
        let last_message = self.relayed.into_iter().max().unwrap_or_default();
        let wait = (last_message + self.hours.linger()).max(distance.unwrap_or_default() / SUMMONS_PART);
        self.stay_until(now + wait.min(period / LONGEST_WAIT_PART).saturating_sub(self.hours.phase(now)));
        self.relayed.rotate_right(1);
        (self.relayed[0], self.next_waking) = (Duration::ZERO, self.hours.next_window(now));
        let periods = if distance.is_none() { SEARCH_EVERY } else { SETTLED_SEARCH_EVERY };
        if now + window >= self.searched_at + period * periods {
            self.searched_at = now;
            self.stay_until(self.next_waking);
        }
    }

    pub fn relayed(&mut self, now: Instant) {
        self.relayed[0] = self.hours.phase(now);
    }

    /// When it must next be running, for a window that opens `at` that time.
    pub fn alarm_for(at: Instant, now: Instant) -> Instant {
        now + (at - now).saturating_sub(EARLY)
    }
}
