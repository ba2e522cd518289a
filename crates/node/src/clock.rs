//! Ages that survive wrong clocks.
//!
//! Ages are measured on *steady time*, which is the monotonic clock continued across restarts. The time spent
//! switched off is a *gap*, which only the wall clock can measure. A gap counts toward the upper bound of an age
//! at once, and toward the lower bound only when a neighbour has confirmed it.

#[cfg(test)]
mod tests;
mod witness;

use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Instant, Malformed, Now, Reader, Wire, wire_struct};

pub use self::witness::Testimony;
use self::witness::{Jumps, Witness};

/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 2500;
/// Running time that is not on disk may be taken for time off. Saves that slow down like this cost about 100 in the first day.
const UPTIME_PER_SAVE: u128 = 16;
const MOST_GAPS: usize = 32;
/// If nobody ever agreed with the calendar, a longer gap is as likely to be a clock that was set while off.
const LONGEST_UNATTESTED_GAP_MS: u64 = 900_000;
/// How long `overdue` may wait, past the upper bound of an age, for the likelier reading of the clocks.
const WARNING_DEFERRED_MS: u64 = 40_000;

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
    /// Some or all of its length is counted in the next gap's, since only their sum is known.
    pooled: bool,
}

impl Wire for Gap {
    fn encode(&self, out: &mut Vec<u8>) {
        ((self.at, self.length.least), (self.length.most, self.length.guessed)).encode(out);
        self.pooled.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((at, least), (most, guessed)): (_, (u64, _)) = input.get()?;
        Ok(Self { at, length: Age { least, most: most.max(least), guessed }, pooled: input.get()? })
    }
}

/// The part of the clock that is kept on disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Calendar {
    /// Unix time less steady time, leaving out jumps and unconfirmed gaps.
    offset_ms: i64,
    /// Another node's clock has agreed with `offset_ms`.
    attested: bool,
    /// How far the wall clock has jumped from it. Until it is attested, either of the two may be the right one.
    jumps: Jumps,
    /// How far ahead it was before two clocks last moved it by months. They may both have been wrong, and come back.
    former_ms: i64,
    gaps: Vec<Gap>,
    /// How many of the last gaps still wait for a neighbour.
    unconfirmed: usize,
    /// The wall clock has contradicted itself since the first of those, so only their sum can be confirmed.
    muddled: bool,
    /// The steady time at which this was written. The node ran at least that long, so it is no part of a gap.
    saved_at: u64,
}
wire_struct!(Calendar { offset_ms, attested, jumps, former_ms, gaps, unconfirmed, muddled, saved_at });

/// What has changed since [`Clock::take_news`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct News {
    pub ages: bool,
    pub testimony: bool,
}

#[derive(Debug)]
pub struct Clock {
    now: Now,
    started: Instant,
    steady_at_start: u64,
    calendar: Calendar,
    saved_offset_ms: i64,
    needs_saving: bool,
    witness: Option<Witness>,
    /// The wall clock less steady time, as it was after its last jump.
    wall_offset_ms: i64,
    /// When an agreement that rests on a jump will have lasted long enough to be believed.
    believed_from: Option<Instant>,
    /// The part of the guess at the last gap that only the less likely clock supports.
    caution_ms: u64,
    /// The witness's clock and this node's each give a credible time off, and the guess allows for both.
    is_guess_seconded: bool,
    news: News,
}

impl Clock {
    /// `latest_stamp` is the latest steady time in anything that was recovered.
    pub fn start(saved: Option<Calendar>, latest_stamp: u64, now: Now) -> Self {
        let steady_at_start = latest_stamp.max(saved.as_ref().map_or(0, |calendar| calendar.saved_at)) + 1;
        let restarted = saved.is_some();
        let offset_ms = now.wall_ms.saturating_sub_unsigned(steady_at_start);
        let calendar = saved.unwrap_or(Calendar { offset_ms, ..Calendar::default() });
        let mut clock = Self {
            now,
            started: now.mono,
            steady_at_start,
            saved_offset_ms: calendar.offset_ms,
            calendar,
            needs_saving: true,
            witness: None,
            wall_offset_ms: offset_ms,
            believed_from: None,
            caution_ms: 0,
            is_guess_seconded: false,
            news: News::default(),
        };
        if restarted {
            clock.open_gap();
        }
        clock
    }

    pub fn tick(&mut self, now: Now) {
        let has_lasted = self.believed_from.is_some_and(|at| self.now.mono < at && at <= now.mono);
        self.now = now;
        let unsaved_ms = self.steady_ms().saturating_sub(self.calendar.saved_at);
        self.needs_saving |= u128::from(unsaved_ms) > self.uptime().as_millis() / UPTIME_PER_SAVE;
        // Following small differences corrects the drift of the monotonic clock. Large ones are jumps.
        let drift = self.wall_lead_ms();
        if !self.is_guessing() && (20..1000).contains(&drift.unsigned_abs()) {
            self.calendar.offset_ms += drift;
            self.needs_saving |= self.calendar.offset_ms.abs_diff(self.saved_offset_ms) > 500;
        }
        let wall_offset_ms = now.wall_ms.saturating_sub_unsigned(self.steady_ms());
        let step_ms = wall_offset_ms.saturating_sub(self.wall_offset_ms);
        let has_jumped = step_ms.unsigned_abs() > TOLERANCE_MS;
        if has_jumped {
            (self.wall_offset_ms, self.believed_from) = (wall_offset_ms, None);
            (self.news.testimony, self.needs_saving) = (true, true);
            if self.is_guessing() {
                self.calendar.jumps.since_ms = self.calendar.jumps.since_ms.saturating_add(step_ms);
            } else {
                self.calendar.jumps.before_ms = drift;
            }
        }
        if has_jumped || has_lasted {
            self.weigh();
        }
    }

    pub fn take_news(&mut self) -> News {
        std::mem::take(&mut self.news)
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

    /// It is guessing, and has met nobody who could have put it right.
    pub fn is_guessing_alone(&self) -> bool {
        self.is_guessing() && self.witness.is_none()
    }

    /// Whether a gap that no neighbour has confirmed lies between `stamp` and now. It may be of any length.
    pub fn is_unsure_of(&self, stamp: Stamp) -> bool {
        self.is_guessing() && stamp.at < self.steady_at_start
    }

    /// Whether the upper bound on its age rests on one clock alone.
    pub fn is_sole_judge_of(&self, stamp: Stamp) -> bool {
        self.is_unsure_of(stamp) && !self.is_guess_seconded
    }

    pub fn age(&self, stamp: Stamp) -> Age {
        self.age_at(stamp, self.steady_ms())
    }

    pub fn least_age(&self, stamp: Stamp) -> Duration {
        Duration::from_millis(self.age(stamp).least)
    }

    /// The part of an age that this node has measured itself, and so rests on no relay's word.
    pub fn held_for_ms(&self, stamp: Stamp) -> u64 {
        self.age(Stamp { least: 0, slack: 0, ..stamp }).least
    }

    /// The earliest and the latest that the Unix time can be, by this node's calendar and its wall clock.
    pub fn date_ms(&self) -> RangeInclusive<i64> {
        self.unix_ms().min(self.now.wall_ms)..=self.unix_ms().max(self.now.wall_ms)
    }

    /// How long until it is time to say that a lifetime is over. Clocks that have jumped can be read in two ways.
    pub fn until_overdue_ms(&self, stamp: Stamp, lifetime_ms: u32) -> u64 {
        let age = self.age(stamp);
        let guesses = self.gaps_since(stamp).filter(|gap| gap.length.guessed);
        let likely = guesses.fold(age.least, |sum, gap| sum.saturating_add(gap.length.most - gap.length.least));
        let caution_ms = if self.is_unsure_of(stamp) { self.caution_ms } else { 0 };
        let reckoned = likely.max(age.most.saturating_sub(WARNING_DEFERRED_MS)).saturating_sub(caution_ms);
        u64::from(lifetime_ms).saturating_sub(reckoned.max(age.least))
    }

    /// Both ages as they were at the later stamp, which leaves out the uncertainty that they share.
    pub fn ages_together(&self, one: Stamp, other: Stamp) -> (Age, Age) {
        let at = one.at.max(other.at);
        (self.age_at(one, at), self.age_at(other, at))
    }

    /// The calendar, if it has changed since [`Clock::mark_saved`].
    pub fn unsaved(&self) -> Option<Calendar> {
        self.needs_saving.then(|| Calendar { saved_at: self.steady_ms(), ..self.calendar.clone() })
    }

    pub fn mark_saved(&mut self) {
        (self.needs_saving, self.saved_offset_ms) = (false, self.calendar.offset_ms);
        self.calendar.saved_at = self.steady_ms();
    }

    fn unix_ms(&self) -> i64 {
        self.calendar.offset_ms.saturating_add_unsigned(self.steady_ms())
    }

    fn wall_lead_ms(&self) -> i64 {
        self.now.wall_ms.saturating_sub(self.unix_ms())
    }

    fn gaps_since(&self, stamp: Stamp) -> impl Iterator<Item = &Gap> {
        self.calendar.gaps.iter().rev().take_while(move |gap| gap.at > stamp.at)
    }

    fn age_at(&self, stamp: Stamp, at: u64) -> Age {
        let mut age = Age::with_slack(stamp.least.into(), stamp.slack).plus(at.saturating_sub(stamp.at));
        for gap in self.gaps_since(stamp).filter(|gap| gap.at <= at) {
            age.least = age.least.saturating_add(gap.length.least);
            age.most = age.most.saturating_add(gap.length.most);
            age.guessed |= gap.length.guessed;
        }
        let (before, after) = self.calendar.gaps.split_at(self.calendar.gaps.partition_point(|gap| gap.at <= at));
        if before.last().is_some_and(|gap| gap.pooled && gap.at > stamp.at) {
            let pool = after.iter().find(|gap| !gap.pooled);
            age.most = age.most.saturating_add(pool.map_or(0, |gap| gap.length.most));
        }
        age
    }

    fn unconfirmed_gaps(&mut self) -> &mut [Gap] {
        let from = self.calendar.gaps.len().saturating_sub(self.calendar.unconfirmed);
        &mut self.calendar.gaps[from..]
    }

    fn guessed_ms(&self) -> u64 {
        self.calendar.gaps.iter().rev().take(self.calendar.unconfirmed).map(|gap| gap.length.most).sum()
    }

    fn open_gap(&mut self) {
        let gaps = &mut self.calendar.gaps;
        gaps.push(Gap { at: self.steady_at_start, length: Age { guessed: true, ..Age::default() }, pooled: false });
        if gaps.len() > MOST_GAPS {
            // Moving the oldest gap later overstates some ages, which only the upper bound may do.
            let oldest = gaps.remove(0).length;
            gaps[0].length.most = gaps[0].length.most.saturating_add(oldest.most);
            gaps[0].length.guessed |= oldest.guessed;
        }
        self.calendar.unconfirmed = (self.calendar.unconfirmed + 1).min(gaps.len());
        let lead_ms = self.less_a_return(self.wall_lead_ms());
        let ran_backward = lead_ms.saturating_add_unsigned(TOLERANCE_MS) < 0;
        self.calendar.muddled |= self.calendar.jumps.since_ms.unsigned_abs() > TOLERANCE_MS || ran_backward;
        // A clock that had jumped back has still kept time since then.
        let [.., unjumped_ms] = self.calendar.jumps.readings(lead_ms);
        let guess_ms = if ran_backward { unjumped_ms.min(LONGEST_UNATTESTED_GAP_MS as i64) } else { lead_ms };
        let guess_ms = guess_ms.max(0).unsigned_abs();
        self.guess(guess_ms, guess_ms);
    }

    /// The last gap takes what earlier guesses leave of `total_ms`, or all of it if they cannot have been right.
    fn guess_gaps(&mut self, total_ms: u64) {
        let Some((last, earlier)) = self.unconfirmed_gaps().split_last_mut() else { return };
        let counted_ms: u64 = earlier.iter().map(|gap| gap.length.most).sum();
        last.length.most = total_ms.saturating_sub(counted_ms);
        if counted_ms > total_ms + TOLERANCE_MS {
            earlier.iter_mut().for_each(|gap| gap.length.most = 0);
            last.length.most = total_ms;
            self.calendar.muddled = true;
        }
    }

    /// Shares a confirmed total among the gaps that waited for it.
    fn close_gaps(&mut self, total: Age) {
        let muddled = std::mem::take(&mut self.calendar.muddled);
        let (guessed_total, gaps) = (self.guessed_ms(), self.unconfirmed_gaps());
        let is_within = total.least <= guessed_total + TOLERANCE_MS && guessed_total <= total.most + TOLERANCE_MS;
        if !muddled && is_within {
            // The guesses stand, but any one of them may be out by as much as their sum.
            let [less_ms, more_ms] = [total.least, total.most]
                .map(|bound| Some(bound.abs_diff(guessed_total)).filter(|&ms| ms > TOLERANCE_MS).unwrap_or(0));
            for gap in gaps.iter_mut() {
                let most = gap.length.most;
                gap.length = Age { least: most.saturating_sub(less_ms), most, guessed: total.guessed };
                gap.pooled = more_ms > 0;
            }
            if let Some(last) = gaps.last_mut() {
                (last.length.most, last.pooled) = (last.length.most + more_ms, false);
            }
        } else {
            // It is not known which gap was long, so each stamp gets the widest bounds that could apply to it.
            let nothing = Age { guessed: total.guessed, ..Age::default() };
            gaps.iter_mut().for_each(|gap| (gap.length, gap.pooled) = (nothing, true));
            let alone = gaps.len() == 1;
            if let Some(last) = gaps.last_mut() {
                (last.length, last.pooled) = (Age { least: if alone { total.least } else { 0 }, ..total }, false);
            }
        }
        (self.calendar.unconfirmed, self.needs_saving, self.news.testimony) = (0, true, true);
    }
}
