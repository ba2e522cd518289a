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
/// A relay stays for as long as messages have lately kept coming, up to this part of its period.
const LONGEST_STAY: f32 = 0.22;
/// A summons comes from the post in about this part of the airtime that 1,000 bytes take.
const SUMMONS_PART: u32 = 5;

pub struct Sleeper {
    pub hours: Hours,
    /// Until then its neighbours are likely to be awake too, so its beacons are of use.
    company_until: Instant,
    /// When it last began to listen for a whole period.
    searched_at: Instant,
    searches_until: Instant,
    /// When the next waking is to be planned.
    pub next_waking: Instant,
    /// How far into this waking the last message came that was to be passed on.
    relayed: Duration,
}

impl Sleeper {
    pub fn new(period: Duration, window: Duration, lead_us: i64, now: Instant) -> Self {
        let awake_until = now + period + window + FIRST_WATCH;
        Self {
            hours: Hours { period, window, stay: window, stay_at: now, lead_us, awake_until, heard_at: now },
            company_until: awake_until,
            searched_at: now,
            searches_until: now,
            next_waking: now,
            relayed: Duration::ZERO,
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

    /// `distance` is the airtime of 1,000 bytes to the nearest post, and `height` how long the furthest messages take to come.
    pub fn plan_waking(&mut self, now: Instant, distance: Option<Duration>, height: Duration, lacks_second_disk: bool) {
        let Hours { period, window, .. } = self.hours;
        let slack = window * 2 / 3;
        let for_the_rush = (self.relayed + slack).min(period.mul_f32(LONGEST_STAY));
        let for_the_way = (height.max(distance.unwrap_or_default() / SUMMONS_PART) + slack).min(period / 2);
        self.hours.stay = for_the_rush.max(for_the_way).max(self.hours.least_stay(now));
        // A machine that has overslept its window may do so again, and its neighbours would then give it up.
        let has_overslept = self.hours.phase(now) > window && now - self.next_waking > window;
        (self.hours.stay_at, self.relayed, self.next_waking) = (now, Duration::ZERO, self.hours.next_window(now));
        if has_overslept {
            self.stay_until(self.next_waking);
        }
        let periods = if distance.is_none() { SEARCH_EVERY } else { SETTLED_SEARCH_EVERY };
        if lacks_second_disk || now + window >= self.searched_at + period * periods {
            (self.searched_at, self.searches_until) = (now, self.next_waking);
            self.stay_until(self.next_waking);
        }
    }

    pub fn is_searching(&self, now: Instant) -> bool {
        now < self.searches_until
    }

    pub fn relayed(&mut self, now: Instant) {
        if self.hours.phase(now) < self.hours.period / 2 && !self.is_searching(now) {
            self.relayed = self.hours.phase(now);
        }
    }

    /// When it must next be running, for a window that opens `at` that time.
    pub fn alarm_for(at: Instant, now: Instant) -> Instant {
        now + (at - now).saturating_sub(EARLY)
    }
}
