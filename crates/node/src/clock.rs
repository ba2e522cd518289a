//! Ages that survive wrong clocks.
//!
//! Ages are measured on *steady time*, which is the monotonic clock continued across restarts. The time spent
//! switched off is a *gap*, which only the wall clock can measure. A gap counts toward the upper bound of an age
//! at once, and toward the lower bound only when a neighbour has confirmed it.

use std::time::Duration;

use embermesh_bundle::{Instant, Malformed, Now, Reader, Wire, wire_struct};

/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 2500;
const MOST_GAPS: usize = 32;

/// Bounds on how long ago something happened, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    pub least: u64,
    pub most: u64,
    /// `most` rests on a wall clock that nothing has confirmed.
    pub guessed: bool,
}

impl Age {
    /// The age of something that happened `ms` earlier still.
    pub fn plus(self, ms: u64) -> Self {
        Self { least: self.least.saturating_add(ms), most: self.most.saturating_add(ms), ..self }
    }

    pub fn is_surely_older_than(self, other: Self) -> bool {
        !other.guessed && self.least > other.most
    }

    /// The distance between the bounds, with `guessed` in its lowest bit.
    pub fn slack(self) -> u32 {
        (u32::try_from(self.most - self.least).unwrap_or(u32::MAX).min(u32::MAX >> 1) << 1) | u32::from(self.guessed)
    }

    pub fn with_slack(least: u64, slack: u32) -> Self {
        Self { least, most: least.saturating_add(u64::from(slack >> 1)), guessed: slack & 1 == 1 }
    }
}

/// An age, and the steady time at which it held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    pub at: u64,
    least: u32,
    slack: u32,
}
wire_struct!(Stamp { at, least, slack });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Gap {
    at: u64,
    length: Age,
}

impl Wire for Gap {
    fn encode(&self, out: &mut Vec<u8>) {
        ((self.at, self.length.least), (self.length.most, self.length.guessed)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((at, least), (most, guessed)): (_, (u64, _)) = input.get()?;
        Ok(Self { at, length: Age { least, most: most.max(least), guessed } })
    }
}

/// The part of the clock that is kept on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Calendar {
    /// Unix time less steady time, leaving out jumps and unconfirmed gaps.
    offset_ms: i64,
    /// Another node's clock has agreed with `offset_ms`.
    attested: bool,
    gaps: Vec<Gap>,
    /// How many of the last gaps still wait for a neighbour.
    unconfirmed: usize,
}
wire_struct!(Calendar { offset_ms, attested, gaps, unconfirmed });

/// The time as one node tells it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Testimony {
    unix_ms: i64,
    attested: bool,
}
wire_struct!(Testimony { unix_ms, attested });

#[derive(Debug)]
pub struct Clock {
    now: Now,
    started: Instant,
    steady_at_start: u64,
    calendar: Calendar,
    saved_offset_ms: i64,
    needs_saving: bool,
}

impl Clock {
    /// `latest_stamp` is the latest steady time in anything that was recovered.
    pub fn start(saved: Option<Calendar>, latest_stamp: u64, now: Now) -> Self {
        let last_gap = saved.as_ref().and_then(|calendar| calendar.gaps.last());
        let steady_at_start = latest_stamp.max(last_gap.map_or(0, |gap| gap.at)) + 1;
        let restarted = saved.is_some();
        let offset_ms = now.wall_ms.saturating_sub_unsigned(steady_at_start);
        let calendar = saved.unwrap_or(Calendar { offset_ms, ..Calendar::default() });
        let saved_offset_ms = calendar.offset_ms;
        let mut clock = Self { now, started: now.mono, steady_at_start, calendar, saved_offset_ms, needs_saving: true };
        if restarted {
            clock.open_gap();
        }
        clock
    }

    pub fn tick(&mut self, now: Now) {
        self.now = now;
        // Following small differences corrects the drift of the monotonic clock. Large ones are jumps.
        let drift = self.wall_lead_ms();
        if self.calendar.unconfirmed == 0 && (20..1000).contains(&drift.unsigned_abs()) {
            self.calendar.offset_ms += drift;
            self.needs_saving |= self.calendar.offset_ms.abs_diff(self.saved_offset_ms) > 500;
        }
    }

    pub fn now(&self) -> Instant {
        self.now.mono
    }

    pub fn uptime(&self) -> Duration {
        self.now.mono - self.started
    }

    pub fn steady_ms(&self) -> u64 {
        self.steady_at_start + (self.now.mono.as_millis() - self.started.as_millis())
    }

    pub fn is_guessing(&self) -> bool {
        self.calendar.unconfirmed > 0
    }

    pub fn stamp(&self, age: Age) -> Stamp {
        Stamp { at: self.steady_ms(), least: u32::try_from(age.least).unwrap_or(u32::MAX), slack: age.slack() }
    }

    pub fn start_stamp(&self) -> Stamp {
        Stamp { at: self.steady_at_start, least: 0, slack: 0 }
    }

    pub fn age(&self, stamp: Stamp) -> Age {
        let mut age = Age::with_slack(stamp.least.into(), stamp.slack).plus(self.steady_ms().saturating_sub(stamp.at));
        for gap in self.calendar.gaps.iter().rev().take_while(|gap| gap.at > stamp.at) {
            age.least = age.least.saturating_add(gap.length.least);
            age.most = age.most.saturating_add(gap.length.most);
            age.guessed |= gap.length.guessed;
        }
        age
    }

    pub fn testify(&self) -> Testimony {
        match self.is_guessing() {
            true => Testimony { unix_ms: self.now.wall_ms, attested: false },
            false => Testimony { unix_ms: self.unix_ms(), attested: self.calendar.attested },
        }
    }

    /// Weighs a neighbour's time, heard up to `delay` late. Returns whether any age has changed.
    pub fn hear(&mut self, witness: Testimony, delay: Duration) -> bool {
        let tolerance_ms = TOLERANCE_MS + delay.as_millis() as u64;
        let (own, theirs) = (self.wall_lead_ms(), witness.unix_ms.saturating_sub(self.unix_ms()));
        let walls_agree = own.abs_diff(theirs) <= tolerance_ms;
        if !self.is_guessing() {
            if walls_agree && theirs.unsigned_abs() > tolerance_ms {
                // Two witnesses against this node's calendar: it was set from a wrong clock.
                self.shift(own, true);
            } else if theirs.unsigned_abs() <= tolerance_ms && !self.calendar.attested {
                self.shift(0, true);
            }
            return false;
        }
        // A gap cannot be negative, so a clock that says so is known to be wrong.
        let believable = |ms: i64| (ms.saturating_add_unsigned(tolerance_ms) >= 0).then(|| ms.max(0).unsigned_abs());
        let least = believable(own).into_iter().chain(believable(theirs)).min().unwrap_or(0);
        if walls_agree {
            self.close_gaps(Age { least: own.max(0).unsigned_abs(), most: own.max(0).unsigned_abs(), guessed: false });
            self.shift(own, true);
        } else if witness.attested {
            let trusted = believable(theirs).filter(|_| self.calendar.attested);
            self.close_gaps(Age { least, most: trusted.unwrap_or(least), guessed: trusted.is_none() });
            self.shift(theirs, true);
        }
        walls_agree || witness.attested
    }

    /// The calendar, if it has changed since [`Clock::mark_saved`].
    pub fn unsaved(&self) -> Option<Calendar> {
        self.needs_saving.then(|| self.calendar.clone())
    }

    pub fn mark_saved(&mut self) {
        (self.needs_saving, self.saved_offset_ms) = (false, self.calendar.offset_ms);
    }

    fn unix_ms(&self) -> i64 {
        self.calendar.offset_ms.saturating_add_unsigned(self.steady_ms())
    }

    fn wall_lead_ms(&self) -> i64 {
        self.now.wall_ms.saturating_sub(self.unix_ms())
    }

    fn shift(&mut self, ms: i64, attested: bool) {
        self.calendar.offset_ms = self.calendar.offset_ms.saturating_add(ms);
        (self.calendar.attested, self.needs_saving) = (attested, true);
    }

    fn unconfirmed_gaps(&mut self) -> &mut [Gap] {
        let from = self.calendar.gaps.len().saturating_sub(self.calendar.unconfirmed);
        &mut self.calendar.gaps[from..]
    }

    fn open_gap(&mut self) {
        let counted: u64 = self.unconfirmed_gaps().iter().map(|gap| gap.length.most).sum();
        let most = self.wall_lead_ms().max(0).unsigned_abs().saturating_sub(counted);
        let gaps = &mut self.calendar.gaps;
        gaps.push(Gap { at: self.steady_at_start, length: Age { least: 0, most, guessed: true } });
        if gaps.len() > MOST_GAPS {
            // Moving the oldest gap later overstates some ages, which only the upper bound may do.
            let oldest = gaps.remove(0).length;
            gaps[0].length.most = gaps[0].length.most.saturating_add(oldest.most);
            gaps[0].length.guessed |= oldest.guessed;
        }
        self.calendar.unconfirmed = (self.calendar.unconfirmed + 1).min(gaps.len());
    }

    /// Shares a confirmed total among the gaps that waited for it.
    fn close_gaps(&mut self, total: Age) {
        let gaps = self.unconfirmed_gaps();
        let guessed_total: u64 = gaps.iter().map(|gap| gap.length.most).sum();
        if total.least == total.most && guessed_total.abs_diff(total.most) <= TOLERANCE_MS {
            for gap in gaps.iter_mut() {
                gap.length = Age { least: gap.length.most, most: gap.length.most, guessed: total.guessed };
            }
        } else {
            // It is not known which gap was long, so each stamp gets the widest bounds that could apply to it.
            gaps.iter_mut().for_each(|gap| gap.length = Age { guessed: total.guessed, ..Age::default() });
            let alone = gaps.len() == 1;
            if let Some(last) = gaps.last_mut() {
                last.length = Age { least: if alone { total.least } else { 0 }, ..total };
            }
        }
        self.calendar.unconfirmed = 0;
    }
}
