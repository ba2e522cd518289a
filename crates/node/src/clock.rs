//! Ages that survive wrong clocks.
//!
//! Ages are measured on *steady time*, which is the monotonic clock continued across restarts. The time spent
//! switched off is a *gap*, which only the wall clock can measure. A gap counts toward the upper bound of an age
//! at once, and toward the lower bound only when a neighbour has confirmed it.

#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Instant, Malformed, Now, Reader, Wire, wire_struct};

use crate::api::MAX_LIFETIME;

/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 2500;
const LATEST_HELLO_MS: u64 = 15_000;
const MOST_GAPS: usize = 32;
/// If nobody ever agreed with the calendar, a longer gap is as likely to be a clock that was set while off.
const LONGEST_UNATTESTED_GAP_MS: u64 = 900_000;
/// Taken for time off, a longer jump would end every lifetime.
const VAST_JUMP_MS: i64 = MAX_LIFETIME.as_millis() as i64;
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
    /// Its length is counted in the next gap's, since only their sum is known.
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
    jump_ms: i64,
    /// How far ahead it was before two clocks last moved it by months. They may both have been wrong, and come back.
    former_ms: i64,
    gaps: Vec<Gap>,
    /// How many of the last gaps still wait for a neighbour.
    unconfirmed: usize,
    /// The wall clock has contradicted itself since the first of those, so only their sum can be confirmed.
    muddled: bool,
    /// It has jumped away from the reading that those were guessed from, and not back.
    strayed: bool,
    /// The steady time at which this was written. The node ran at least that long, so it is no part of a gap.
    saved_at: u64,
}
wire_struct!(Calendar { offset_ms, attested, jump_ms, former_ms, gaps, unconfirmed, muddled, strayed, saved_at });

/// The time as one node tells it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Testimony {
    unix_ms: i64,
    attested: bool,
}
wire_struct!(Testimony { unix_ms, attested });

/// A neighbour's clock. It is kept, because this node's own may be set right later.
#[derive(Clone, Copy, Debug)]
struct Witness {
    offset_ms: i64,
    attested: bool,
    tolerance_ms: u64,
}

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
    /// The wall clock less steady time, as it was after its last jump, and at this start.
    wall_offset_ms: i64,
    first_wall_offset_ms: i64,
    /// The part of the guess at the last gap that only the less likely clock supports.
    caution_ms: u64,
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
            first_wall_offset_ms: offset_ms,
            caution_ms: 0,
            news: News::default(),
        };
        if restarted {
            clock.open_gap();
        }
        clock
    }

    pub fn tick(&mut self, now: Now) {
        self.now = now;
        // Following small differences corrects the drift of the monotonic clock. Large ones are jumps.
        let drift = self.wall_lead_ms();
        if !self.is_guessing() && (20..1000).contains(&drift.unsigned_abs()) {
            self.calendar.offset_ms += drift;
            self.needs_saving |= self.calendar.offset_ms.abs_diff(self.saved_offset_ms) > 500;
        }
        let wall_offset_ms = now.wall_ms.saturating_sub_unsigned(self.steady_ms());
        if wall_offset_ms.abs_diff(self.wall_offset_ms) > TOLERANCE_MS {
            self.wall_offset_ms = wall_offset_ms;
            self.news.testimony = true;
            if self.is_guessing() {
                let strayed = wall_offset_ms.abs_diff(self.first_wall_offset_ms) > TOLERANCE_MS;
                (self.calendar.strayed, self.needs_saving) = (strayed, true);
            } else {
                (self.calendar.jump_ms, self.needs_saving) = (drift, true);
            }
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

    pub fn testify(&self) -> Testimony {
        let attested = self.is_attested();
        Testimony { unix_ms: if attested { self.unix_ms() } else { self.now.wall_ms }, attested }
    }

    /// Weighs a neighbour's time, heard up to `delay` late.
    pub fn hear(&mut self, Testimony { unix_ms, attested }: Testimony, delay: Duration) {
        let offset_ms = unix_ms.saturating_sub_unsigned(self.steady_ms());
        self.witness = Some(Witness { offset_ms, attested, tolerance_ms: TOLERANCE_MS + delay.as_millis() as u64 });
        self.weigh();
    }

    /// The calendar, if it has changed since [`Clock::mark_saved`].
    pub fn unsaved(&self) -> Option<Calendar> {
        self.needs_saving.then(|| Calendar { saved_at: self.steady_ms(), ..self.calendar.clone() })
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

    fn is_attested(&self) -> bool {
        self.calendar.attested && !self.is_guessing()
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

    /// Compares the calendar, the wall clock and the witness. It takes two that agree, or one that is attested.
    fn weigh(&mut self) {
        let Some(Witness { offset_ms, attested, tolerance_ms }) = self.witness else { return };
        let (own, theirs) = (self.wall_lead_ms(), offset_ms.saturating_sub(self.calendar.offset_ms));
        // A time from before this node stopped cannot be right, and if it is close it was only long on its way.
        let is_late = self.is_guessing() && theirs < 0 && own >= 0 && own.abs_diff(theirs) <= LATEST_HELLO_MS;
        let walls_agree = own.abs_diff(theirs) <= tolerance_ms || is_late;
        if !self.is_guessing() {
            if theirs.unsigned_abs() <= tolerance_ms {
                self.attest(0);
            } else if walls_agree && (attested || !self.calendar.attested) {
                // Two witnesses against the calendar: it was set from a wrong clock.
                self.attest(own);
            }
            return;
        }
        self.news.ages = true;
        let lead = if walls_agree { own } else { theirs };
        // A jump since this start may have put right a clock that had been wrong all along.
        let before_jump = (self.calendar.strayed && !self.calendar.attested).then(|| self.guessed_ms().cast_signed());
        let leads = [own, lead].into_iter().chain(before_jump);
        let shortest = leads.flat_map(|lead| self.gaps_for(lead, tolerance_ms)).min();
        if walls_agree || attested {
            let longest = self.gaps_for(lead, tolerance_ms).max();
            let least = shortest.unwrap_or(0).min(longest.unwrap_or(u64::MAX));
            self.close_gaps(Age { least, most: longest.unwrap_or(least), guessed: longest.is_none() });
            self.attest(lead);
            self.news.testimony = true;
        } else {
            // A wall clock that had jumped back before the restart may still be behind.
            let own = if self.calendar.attested { own.saturating_sub(self.calendar.jump_ms.min(0)) } else { own };
            let [own, theirs] = [own, theirs].map(|lead| self.gaps_for(lead, tolerance_ms).max());
            let is_credible = |ms: &u64| *ms <= LONGEST_UNATTESTED_GAP_MS;
            // If both are impossible, the guess stands, unless it is impossible too.
            let standing = Some(self.guessed_ms()).filter(is_credible);
            let likeliest = own.filter(is_credible).or(own.into_iter().chain(theirs).min()).or(standing).unwrap_or(0);
            // Either clock may be the one that is behind, and must not make stale tasks look fresh.
            let guess_ms = theirs.filter(is_credible).unwrap_or(0).max(likeliest);
            // A wild jump since this start is less likely to be right than what the clock said before it.
            let before_jump = Some(self.guessed_ms().saturating_sub(self.caution_ms)).filter(is_credible);
            let warn_by = before_jump.filter(|_| self.calendar.strayed && own.filter(is_credible).is_none());
            self.caution_ms = guess_ms - warn_by.unwrap_or(likeliest).min(likeliest);
            self.guess_gaps(guess_ms);
        }
    }

    /// The times off that a clock this far ahead of the calendar can mean.
    fn gaps_for(&self, lead_ms: i64, tolerance_ms: u64) -> impl Iterator<Item = u64> {
        let lead_ms = self.less_a_return(lead_ms);
        // A gap cannot be negative, so a clock that says so is known to be wrong.
        let rival_ms = if self.calendar.attested { lead_ms } else { lead_ms.saturating_sub(self.calendar.jump_ms) };
        let readings = [lead_ms, rival_ms].into_iter();
        let gaps = readings.filter(move |ms| ms.saturating_add_unsigned(tolerance_ms) >= 0);
        gaps.map(|ms| ms.max(0).unsigned_abs()).filter(|&ms| self.calendar.attested || ms <= LONGEST_UNATTESTED_GAP_MS)
    }

    /// A lead of months that matches a known jump to within minutes is that jump, and not time off.
    fn less_a_return(&self, lead_ms: i64) -> i64 {
        let jumps = [self.calendar.former_ms, self.calendar.jump_ms].into_iter();
        let vast = jumps.filter(|&ms| self.calendar.attested && ms > VAST_JUMP_MS);
        let is_short = |ms: &i64| (-(TOLERANCE_MS as i64)..=LONGEST_UNATTESTED_GAP_MS as i64).contains(ms);
        vast.map(|ms| lead_ms.saturating_sub(ms)).find(is_short).unwrap_or(lead_ms)
    }

    fn attest(&mut self, shift_ms: i64) {
        let is_new = shift_ms != 0 || !self.calendar.attested;
        self.calendar.offset_ms = self.calendar.offset_ms.saturating_add(shift_ms);
        if shift_ms.unsigned_abs() > VAST_JUMP_MS.unsigned_abs() {
            self.calendar.former_ms = shift_ms.saturating_neg();
        }
        (self.calendar.attested, self.calendar.jump_ms) = (true, self.wall_lead_ms());
        self.needs_saving |= is_new;
        self.news.testimony |= is_new;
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
        self.calendar.muddled |= std::mem::take(&mut self.calendar.strayed) || ran_backward;
        // A clock that had jumped back has still kept time since then.
        let since_jump_ms = lead_ms.saturating_sub(self.calendar.jump_ms).clamp(0, LONGEST_UNATTESTED_GAP_MS as i64);
        self.guess_gaps(if ran_backward { since_jump_ms } else { lead_ms.max(0) }.unsigned_abs());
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
        if !muddled && total.least == total.most && guessed_total.abs_diff(total.most) <= TOLERANCE_MS {
            for gap in gaps.iter_mut() {
                gap.length = Age { least: gap.length.most, most: gap.length.most, guessed: total.guessed };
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
        (self.calendar.unconfirmed, self.calendar.strayed, self.needs_saving) = (0, false, true);
    }
}
