//! Ages that survive wrong clocks.
//!
//! Ages are measured on *steady time*, which is the monotonic clock continued across restarts. Time spent switched off
//! counts toward the lower bound of an age, which deletes, only if a monotonic clock ran through it.
//! Wall clocks move only the upper bound, which withholds, and that can be taken back. One with no battery stands still
//! while its board is off, so it vouches for no time off, however many others agree with it.

#![cfg_attr(not(test), no_std)]

extern crate alloc;

mod dates;
mod merged;
mod starts;
mod stopwatches;
#[cfg(test)]
mod tests;

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::RangeInclusive;
use core::time::Duration;

use embermesh_bundle::{Epoch, Instant, NodeId, Now, Role, wire_struct};
use serde::{Deserialize, Serialize};

pub use self::dates::{Dater, Dates};
use self::merged::MergedStarts;
pub use self::merged::Totals;
pub use self::starts::{Basis, Start, Starts};
use self::starts::{TimeOff, UNBOUNDED};
pub use self::stopwatches::RunName;
use self::stopwatches::{Reading, Stopwatches};

/// Clocks that are this close agree.
const TOLERANCE_MS: u64 = 2500;
/// The calendar follows the wall clock's drift in steps of this.
const DRIFT_STEP_MS: u64 = 20;
/// Running time that is not on disk is taken for time off. Saves that slow down like this cost about 100 in the first day.
const UPTIME_PER_SAVE: u32 = 16;
const SAVES_APART: Duration = Duration::from_secs(2);
/// Where clocks differ, a longer time off is less likely than a clock that is wrong.
const CREDIBLE_GAP_MS: u64 = 900_000;
/// The start of 2025. No node ran before it.
const EARLIEST_DATE_MS: i64 = 1_735_689_600_000;
/// A wall clock that jumps after a start may have been spoilt or put right. If it stays for this long, it was put right.
const JUMP_BELIEVED_AFTER: Duration = Duration::from_secs(900);
/// After a start, a neighbour gets this long to correct the clock before a guess raises `overdue`.
const GUESS_STANDS_AFTER: Duration = Duration::from_secs(25);
/// A sure age is worth up to one part in this many of a lifetime, since a guessed one can put a message in doubt.
const UNPLACED_PARTS: u64 = 8;
const RUNNING_NOTED_APART_MS: u64 = 500;
/// A node knows this many of its earlier runs by name, and so can time the bookings that they gave.
const MOST_RUNS_NAMED: usize = 8;
/// It speaks for this many of them, and for a day after each ended.
const MOST_FORMER_RUNS: usize = 3;
const FORMER_RUN_TOLD_MS: u64 = 86_400_000;

/// The distance between an age's bounds has 31 bits. From here it counts in coarser steps, so as to reach past any lifetime.
const COARSE_SLACK_FROM_MS: u64 = (1 << 31) - (1 << 20);
const COARSE_SLACK_STEP_MS: u64 = 1 << 12;
const MOST_SLACK: u32 = u32::MAX >> 1;
const UNBOUNDED_SLACK_MS: u64 = 1 << 48;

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

    fn widened(self, least_ms: u64, most_ms: u64, guessed: bool) -> Self {
        let (least, most) = (self.least.saturating_add(least_ms), self.most.saturating_add(most_ms));
        Self { least, most, guessed: self.guessed || guessed }
    }

    pub fn is_surely_older_than(self, other: Self) -> bool {
        !other.guessed && self.least > other.most
    }

    /// The distance between the bounds, with `guessed` in its lowest bit.
    pub fn slack(self) -> u32 {
        let ms = self.most - self.least;
        let steps =
            ms.min(COARSE_SLACK_FROM_MS) + ms.saturating_sub(COARSE_SLACK_FROM_MS).div_ceil(COARSE_SLACK_STEP_MS);
        ((steps.min(MOST_SLACK.into()) as u32) << 1) | u32::from(self.guessed)
    }

    pub fn with_slack(least: u64, slack: u32) -> Self {
        let steps = u64::from(slack >> 1);
        let ms = steps.min(COARSE_SLACK_FROM_MS) + steps.saturating_sub(COARSE_SLACK_FROM_MS) * COARSE_SLACK_STEP_MS;
        let ms = if slack >> 1 == MOST_SLACK { UNBOUNDED_SLACK_MS } else { ms };
        Self { least, most: least.saturating_add(ms), guessed: slack & 1 == 1 }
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

impl Stamp {
    pub fn first_hand(at: u64) -> Self {
        Self { at, least: 0, slack: 0 }
    }

    pub fn older_by(self, span: Duration) -> Self {
        Self { least: self.least.saturating_add(u32::try_from(span.as_millis()).unwrap_or(u32::MAX)), ..self }
    }

    /// Whether it was made as the thing happened, and not from another node's word of its age.
    pub fn is_first_hand(self) -> bool {
        (self.least, self.slack) == (0, 0)
    }

    /// Leaves out time off. Steady times are rounded down, so one millisecond between two may not have passed.
    fn age_at(self, at: u64) -> Age {
        let ran_ms = at.saturating_sub(self.at);
        Age::with_slack(self.least.into(), self.slack).widened(ran_ms.saturating_sub(1), ran_ms, false)
    }
}

/// A moment of some start. Its disk may have recorded only the beginning of that start, and taken the rest for time off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    pub at: u64,
    /// How long after the last steady time that the disk has of the start.
    beyond_ms: u64,
}
wire_struct!(Moment { at, beyond_ms });

impl From<Stamp> for Moment {
    fn from(stamp: Stamp) -> Self {
        Self { at: stamp.at, beyond_ms: 0 }
    }
}

/// A moment that a service keeps on its own disk, so as to ask in a later start how long ago it was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    pub start: Epoch,
    pub steady_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Passed {
    /// Until it is sure, this is the least that any clock says.
    pub time: Duration,
    pub is_sure: bool,
}

/// The part of the clock that is kept on disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Calendar {
    /// Unix time, less steady time and the total time off. It does not follow the wall clock's jumps.
    pub offset_ms: i64,
    /// Another node's clock has agreed with it.
    pub is_attested: bool,
    /// How far the wall clock was ahead of it when this was written.
    pub wall_lead_ms: i64,
    pub starts: Starts,
    pub stopwatches: Stopwatches,
    /// This node's latest runs, each with what its monotonic clock showed at a steady time.
    pub runs: Vec<((RunName, u64), u64)>,
    /// The steady time at which this was written.
    pub saved_at: u64,
}
wire_struct!(Calendar { offset_ms, is_attested, wall_lead_ms, starts, stopwatches, runs, saved_at });

/// The time as one node tells it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeReport {
    /// By its calendar, or by its own best guess if that waits for a second clock.
    unix_ms: i64,
    pub is_confirmed: bool,
    wall_lead_ms: i64,
    /// Names the monotonic clock that its hello reads.
    pub run: RunName,
}
wire_struct!(TimeReport { unix_ms, is_confirmed, wall_lead_ms, run });

impl TimeReport {
    pub fn unix_ms(&self) -> i64 {
        self.unix_ms
    }

    /// What its sender's wall clock read.
    pub fn wall_ms(&self) -> i64 {
        self.unix_ms.saturating_add(self.wall_lead_ms)
    }
}

/// What a node's time is worth, when no second clock has confirmed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Timekeeping {
    /// Its wall clock may run only while it is on.
    #[default]
    WhileOn = 0,
    Battery = 1,
    /// It has no battery, and has been off for a time that nothing has measured.
    Lost = 2,
}

/// The last neighbour's time. It is kept, because this node's own clock may be set right later.
#[derive(Clone, Copy, Debug)]
struct NeighbourTime {
    /// With `unix_ms` less this node's steady time.
    said: TimeReport,
    timekeeping: Timekeeping,
    tolerance_ms: u64,
}

impl NeighbourTime {
    /// Whether its time counts what it has spent switched off.
    fn vouches(&self) -> bool {
        self.said.is_confirmed || self.timekeeping == Timekeeping::Battery
    }
}

/// What has changed since [`Clock::take_news`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct News {
    pub ages: bool,
    pub time_report: bool,
    /// Time off that had been confirmed was taken back.
    pub came_back: bool,
}

/// A *total* here is the time off since the node's first start, as some clock would have it.
#[derive(Debug)]
pub struct Clock {
    now: Now,
    started: Instant,
    steady_at_start: u64,
    run: RunName,
    enrolled_ms: i64,
    has_battery: bool,
    calendar: Calendar,
    merged: MergedStarts,
    /// The stopwatches as they were at this start. New readings may crowd these out of the calendar before they are used.
    read_before: Stopwatches,
    witnesses_due_at: Instant,
    needs_saving: bool,
    save_due_at: Instant,
    neighbour_time: Option<NeighbourTime>,
    /// The last that was heard from a neighbour that vouches for it.
    vouched_time: Option<TimeReport>,
    /// The wall clock less steady time: at the start, and since its last jump.
    first_wall_ms: i64,
    last_wall_ms: i64,
    jumped_at: Option<Instant>,
    /// The witness's clock and this node's each give a credible time off, and the guess allows for both.
    is_guess_seconded: bool,
    /// A steady time of an earlier start that was guessing too, and the total by a stopwatch that has run since then.
    timed_since: Option<(u64, u64)>,
    /// Its wall clock and a neighbour's time agree that its confirmed date is ahead.
    is_date_disputed: bool,
    news: News,
}

/// What a disk holds that a clock starts from.
#[derive(Default)]
pub struct Past {
    pub calendar: Option<Calendar>,
    pub dates: Dates,
    /// A Unix time before which the node cannot have run.
    pub enrolled_ms: i64,
    pub lacks_battery: bool,
    pub totals: Vec<Totals>,
    /// The latest steady time in anything that was recovered.
    pub latest_stamp: u64,
    /// The steady times of the messages that are kept. Wall clocks go on dating these exactly, however many starts follow.
    pub stamps: BTreeSet<u64>,
    /// Those of tasks, whose starts are the last to be merged, since a merged start loses some of its proofs.
    pub precious: BTreeSet<u64>,
}

impl Clock {
    /// Also returns the totals that are to be stored.
    pub fn start(past: Past, start: Epoch, now: Now) -> (Self, Option<Totals>) {
        let steady_at_start = past.latest_stamp.max(past.calendar.as_ref().map_or(0, |saved| saved.saved_at)) + 1;
        let wall_ms = now.wall_ms.saturating_sub_unsigned(steady_at_start);
        let (mut merged, mut totals) = (MergedStarts::default(), None);
        past.totals.iter().for_each(|totals| merged.recover(totals));
        let mut calendar = match past.calendar.or_else(|| past.dates.to_calendar()) {
            Some(mut calendar) => {
                let pairs = calendar.starts.begin(steady_at_start, &past.precious);
                // Such a reading would prove time off from before the forgotten start to what was stamped in it.
                calendar
                    .stopwatches
                    .forget(|reading| pairs.iter().any(|[one, _]| (one.at..one.end).contains(&reading.at)));
                totals = merged.keep(pairs.concat(), &past.stamps);
                calendar
            }
            None if past.latest_stamp > 0 => Calendar::after_a_gap(steady_at_start, wall_ms),
            None => Calendar::new(wall_ms, Starts::new(Vec::new())),
        };
        let run = run_of(start);
        calendar.runs.drain(..calendar.runs.len().saturating_sub(MOST_RUNS_NAMED));
        calendar.runs.push(((run, now.mono.as_millis()), steady_at_start));
        let mut clock = Self {
            now,
            started: now.mono,
            steady_at_start,
            run,
            enrolled_ms: past.enrolled_ms,
            has_battery: !past.lacks_battery,
            read_before: calendar.stopwatches.clone(),
            calendar,
            merged,
            witnesses_due_at: now.mono,
            needs_saving: true,
            save_due_at: now.mono + SAVES_APART,
            neighbour_time: None,
            vouched_time: None,
            first_wall_ms: wall_ms,
            last_wall_ms: wall_ms,
            jumped_at: None,
            is_guess_seconded: false,
            timed_since: None,
            is_date_disputed: false,
            news: News::default(),
        };
        clock.weigh();
        clock.news = News::default();
        (clock, totals)
    }

    pub fn tick(&mut self, now: Now) {
        self.now = now;
        let unsaved_ms = self.steady_ms().saturating_sub(self.calendar.saved_at);
        self.needs_saving |= Duration::from_millis(unsaved_ms) > self.uptime() / UPTIME_PER_SAVE;
        let wall_ms = now.wall_ms.saturating_sub_unsigned(self.steady_ms());
        let step_ms = wall_ms.saturating_sub(self.last_wall_ms);
        if step_ms.unsigned_abs() > TOLERANCE_MS {
            (self.last_wall_ms, self.jumped_at) = (wall_ms, Some(now.mono));
            self.tell_and_save();
            self.weigh();
        } else if step_ms.unsigned_abs() >= DRIFT_STEP_MS {
            // Small steps correct the drift of the monotonic clock.
            self.last_wall_ms = wall_ms;
            self.first_wall_ms = self.first_wall_ms.saturating_add(step_ms);
            self.calendar.offset_ms = self.calendar.offset_ms.saturating_add(step_ms);
        }
        if self.jumped_at.take_if(|at| now.mono - *at >= JUMP_BELIEVED_AFTER).is_some() && self.is_guessing() {
            self.first_wall_ms = self.last_wall_ms;
            self.tell_and_save();
            self.weigh();
        }
    }

    pub fn report_time(&self) -> TimeReport {
        let total_ms = if self.is_guessing() { self.own_guess() } else { Some(self.total_ms()) };
        let date_ms = total_ms.map_or(self.last_wall_ms, |ms| self.calendar.offset_ms.saturating_add_unsigned(ms));
        let wall_lead_ms =
            Some(self.last_wall_ms.saturating_sub(date_ms)).filter(|ms| ms.unsigned_abs() >= 1000).unwrap_or(0);
        let is_confirmed = self.calendar.is_attested && !self.is_guessing() && !self.is_date_disputed;
        TimeReport {
            unix_ms: date_ms.saturating_add_unsigned(self.steady_ms()),
            is_confirmed,
            wall_lead_ms,
            run: self.run,
        }
    }

    pub fn timekeeping(&self) -> Timekeeping {
        let has_no_date = !self.calendar.is_attested && self.calendar.starts.has_unknown();
        match self.has_battery {
            true => Timekeeping::Battery,
            false if self.is_guessing() || has_no_date => Timekeeping::Lost,
            false => Timekeeping::WhileOn,
        }
    }

    /// Weighs a neighbour's time and the reading of its monotonic clock, both heard up to `delay` late.
    ///
    /// Returns whether the calendar has news that a restart would need.
    pub fn hear(
        &mut self,
        from: (NodeId, Role),
        (said, timekeeping): (TimeReport, Timekeeping),
        monotonic_ms: u64,
        delay: Duration,
    ) -> bool {
        let (at, late_ms) = (self.steady_ms(), delay.as_millis() as u64);
        let is_news =
            self.read_stopwatch(Reading { owner: Some(from), run: said.run, shown_ms: monotonic_ms, at, late_ms });
        let said = TimeReport { unix_ms: said.unix_ms.saturating_sub_unsigned(at), ..said };
        let heard = NeighbourTime { said, timekeeping, tolerance_ms: TOLERANCE_MS + late_ms };
        self.vouched_time = Some(said).filter(|_| heard.vouches()).or(self.vouched_time);
        if timekeeping != Timekeeping::Lost || !self.is_guessing() || !self.has_heard_a_voucher() {
            self.neighbour_time = Some(heard);
        }
        self.weigh();
        if self.timekeeping() == Timekeeping::Lost && !self.has_heard_a_voucher() {
            self.go_on_without_a_date();
        }
        is_news
    }

    fn has_heard_a_voucher(&self) -> bool {
        self.neighbour_time.is_some_and(|heard| heard.vouches())
    }

    /// A fleet with no battery clock never learns how long a blackout lasted. Its later restarts can still be timed, and
    /// must not hold back the tasks from since then.
    fn go_on_without_a_date(&mut self) {
        if let Some((at, total_ms)) = self.timed_since.take().filter(|_| self.is_guessing()) {
            self.calendar.starts.give_up_to(at, self.calendar.is_attested);
            self.settle(at, total_ms, self.beyond_own(total_ms), Basis::Confirmed);
            (self.calendar.is_attested, self.news.ages) = (false, true);
            self.tell_and_save();
        }
    }

    /// The least that the monotonic clocks of this node's earlier runs would show by now.
    ///
    /// With these, a neighbour that was off at the same time can prove its own time off, once this node has.
    pub fn former_runs(&self) -> Vec<(RunName, u64)> {
        let since_ms = |at| self.held_for_ms(Stamp { at, least: 0, slack: 0 });
        let latest = &self.calendar.runs[self.calendar.runs.len().saturating_sub(MOST_FORMER_RUNS + 1)..];
        let recent = latest.windows(2).filter(|pair| since_ms(pair[1].1) < FORMER_RUN_TOLD_MS);
        recent.map(|pair| pair[0]).map(|((run, shown_ms), at)| (run, shown_ms + since_ms(at))).collect()
    }

    pub fn hear_former_runs(&mut self, from: (NodeId, Role), runs: &[(RunName, u64)]) {
        for &(run, shown_ms) in runs.iter().take(MOST_FORMER_RUNS + 1) {
            let reading = Reading { owner: Some(from), run, shown_ms, at: self.steady_ms(), late_ms: 0 };
            if let Some(earlier) = self.read_before.of_run(&reading) {
                self.prove(&earlier, &reading);
                self.weigh();
            }
        }
    }

    /// The same as [`Clock::former_runs`], with the present one.
    pub fn all_runs(&self) -> Vec<(RunName, u64)> {
        [self.former_runs(), vec![(self.run, self.now.mono.as_millis())]].concat()
    }

    /// Those of this node's latest runs that began no earlier than `stamp`.
    pub fn runs_since(&self, stamp: Stamp) -> Vec<RunName> {
        self.calendar.runs.iter().filter(|(_, at)| *at >= stamp.at).map(|&((run, _), _)| run).collect()
    }

    /// The earliest steady time at which this node remembers hearing one of a neighbour's `runs`.
    pub fn heard_at(&self, neighbour: NodeId, runs: &[RunName]) -> Option<u64> {
        [&self.read_before, &self.calendar.stopwatches].iter().filter_map(|all| all.read_at(neighbour, runs)).min()
    }

    /// The nodes whose clocks were read before this start and not since. It returns them only once in `pause`.
    pub fn poll_witnesses(&mut self, pause: Duration) -> Vec<NodeId> {
        if self.now() < self.witnesses_due_at {
            return Vec::new();
        }
        self.witnesses_due_at = self.now() + pause;
        self.read_before.owners().map(|(node, _)| node).collect()
    }

    pub fn hear_witness(&mut self, from: NodeId, runs: &[(RunName, u64)]) {
        let owner = self.read_before.owners().find(|&(node, _)| node == from);
        owner.into_iter().for_each(|owner| self.hear_former_runs(owner, runs));
    }

    /// Says that the monotonic clock has run since the machine's boot of this name.
    pub fn name_boot(&mut self, run: RunName) {
        let (shown_ms, at) = (self.now.mono.as_millis(), self.steady_ms());
        self.read_stopwatch(Reading { owner: None, run, shown_ms, at, late_ms: 0 });
    }

    /// The disk has turned out to be an old copy, so a long gap is time that has passed, and not a clock that was set.
    pub fn believe_long_gaps(&mut self) {
        if self.is_guessing() && !core::mem::replace(&mut self.calendar.is_attested, true) {
            // An earlier start on this disk has taken the gap for a clock that was set.
            if u64::try_from(self.calendar.wall_lead_ms).is_ok_and(|ms| self.calendar.starts.count_gap(ms)) {
                self.calendar.wall_lead_ms = 0;
            }
            self.tell_and_save();
            self.weigh();
        }
    }

    pub fn take_news(&mut self) -> News {
        core::mem::take(&mut self.news)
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
        self.calendar.starts.present().basis == Basis::Guessed
    }

    /// Whether its calendar begins before the node was enrolled, and has yet to be put right.
    pub fn began_too_early(&self) -> bool {
        !self.calendar.is_attested
            && self.calendar.offset_ms < self.enrolled_ms.saturating_sub_unsigned(CREDIBLE_GAP_MS)
    }

    pub fn stamp(&self, age: Age) -> Stamp {
        Stamp { at: self.steady_ms(), least: u32::try_from(age.least).unwrap_or(u32::MAX), slack: age.slack() }
    }

    pub fn start_stamp(&self) -> Stamp {
        Stamp { at: self.steady_at_start, least: 0, slack: 0 }
    }

    /// Finds a steady time of `start` on this disk, unless that start is not among its latest.
    pub fn place(&self, start: Epoch, steady_ms: u64) -> Option<Moment> {
        let runs = &self.calendar.runs;
        let index = runs.iter().rposition(|((run, _), _)| *run == run_of(start))?;
        let end = runs.get(index + 1).map_or(self.steady_ms(), |&(_, at)| at.saturating_sub(1));
        Some(Moment { at: steady_ms.max(runs[index].1).min(end), beyond_ms: steady_ms.saturating_sub(end) })
    }

    /// The most that has passed since `then`, unless that rests on a guess.
    pub fn most_ms_since(&self, then: Moment) -> Option<u64> {
        let age = self.age(Stamp { at: then.at, least: 0, slack: 0 });
        age.most.checked_sub(then.beyond_ms).filter(|_| !age.guessed)
    }

    /// The time since `then`, as a service should count it.
    pub fn time_since(&self, then: Moment) -> Passed {
        let off = self.time_off(then.at, self.steady_ms());
        let off_ms = if off.is_guessed { off.likely_ms } else { off.most_ms };
        let ms = self.steady_ms().saturating_sub(then.at).saturating_add(off_ms).saturating_sub(then.beyond_ms);
        Passed { time: Duration::from_millis(ms), is_sure: !off.is_guessed }
    }

    /// It is guessing, and has met nobody who could have put it right.
    pub fn is_guessing_alone(&self) -> bool {
        self.is_guessing() && self.neighbour_time.is_none()
    }

    /// Whether a neighbour has had time to correct the guess, or this node does not stay up for long enough to wait for one.
    pub fn guess_stands(&self) -> bool {
        let after_ms = GUESS_STANDS_AFTER.as_millis() as u64;
        !self.is_guessing() || self.uptime() >= GUESS_STANDS_AFTER || self.calendar.starts.last_were_brief(after_ms)
    }

    /// Has the disk show that the node was still running now.
    fn note_running(&mut self) {
        self.needs_saving |= self.steady_ms() >= self.calendar.saved_at + RUNNING_NOTED_APART_MS;
    }

    /// When to save the calendar next, for a node that needs all its running time on disk.
    pub fn save_due_at(&self) -> Instant {
        self.save_due_at
    }

    pub fn handle_save_due(&mut self) {
        self.save_due_at = self.now() + (self.uptime() / UPTIME_PER_SAVE).max(SAVES_APART);
        self.note_running();
    }

    /// Whether a gap that no neighbour has confirmed lies between `stamp` and now. It may be of any length.
    pub fn is_unsure_of(&self, stamp: Stamp) -> bool {
        self.is_guessing() && stamp.at < self.steady_at_start
    }

    /// The same, or the gap will never be known, and this node's own clock has counted none of it.
    pub fn may_undercount(&self, stamp: Stamp) -> bool {
        self.is_unsure_of(stamp) || (!self.has_battery && self.time_off(stamp.at, self.steady_ms()).is_guessed)
    }

    /// Whether the upper bound on its age rests on one clock alone.
    pub fn is_sole_judge_of(&self, stamp: Stamp) -> bool {
        self.may_undercount(stamp) && !(self.is_guessing() && self.is_guess_seconded)
    }

    pub fn age(&self, stamp: Stamp) -> Age {
        let off = self.time_off(stamp.at, self.steady_ms());
        stamp.age_at(self.steady_ms()).widened(off.proven_ms, off.most_ms, off.is_guessed)
    }

    /// The age by which a message that is no task is delivered or held back.
    ///
    /// A board with no battery learns only the sum of its times off, part of which may have passed before the message was
    /// accepted. If that part could cost the message much of its lifetime, it is left out, and the age is a guess.
    pub fn age_since_accepted(&self, stamp: Stamp, lifetime_ms: u32) -> Age {
        let (age, lifetime_ms) = (self.age(stamp), u64::from(lifetime_ms));
        let unplaced_ms = if self.has_battery { 0 } else { self.time_off(stamp.at, self.steady_ms()).unplaced_ms };
        if unplaced_ms > TOLERANCE_MS && (age.most >= lifetime_ms || unplaced_ms > lifetime_ms / UNPLACED_PARTS) {
            return Age { most: age.most.saturating_sub(unplaced_ms).max(age.least), guessed: true, ..age };
        }
        age
    }

    /// What the upper bound on an age can come down to, if this node's clock is put right.
    pub fn most_age_whatever_the_date(&self, stamp: Stamp) -> u64 {
        Age::with_slack(self.age(stamp).least, stamp.slack).most
    }

    pub fn least_age(&self, stamp: Stamp) -> Duration {
        Duration::from_millis(self.age(stamp).least)
    }

    /// The part of an age that this node has measured itself, and so rests on no relay's word.
    pub fn held_for_ms(&self, stamp: Stamp) -> u64 {
        self.age(Stamp { least: 0, slack: 0, ..stamp }).least
    }

    /// The earliest and the latest that the Unix time can be, by this node's calendar. Until a second clock has agreed
    /// with that, the wall clock may be the one that is right.
    pub fn date_ms(&self) -> RangeInclusive<i64> {
        let total_ms = self.calendar.starts.confirmed_floor_ms().saturating_add(self.steady_ms());
        let unix_ms = self.calendar.offset_ms.saturating_add_unsigned(total_ms);
        let rival_ms = if self.calendar.is_attested && !self.is_guessing() { unix_ms } else { self.now.wall_ms };
        unix_ms.min(rival_ms)..=unix_ms.max(rival_ms)
    }

    /// The latest that the Unix time can be, since a date that is too early puts a message in needless doubt.
    pub fn date_to_seal_s(&self) -> u32 {
        (self.date_ms().end() / 1000).clamp(0, u32::MAX.into()) as u32
    }

    /// The same, unless this node knows that its date may be behind by any amount. A destination that has ever lost its
    /// disk might then doubt all that it sends.
    pub fn plausible_date_s(&self) -> Option<u32> {
        let earliest_ms = self.enrolled_ms.max(EARLIEST_DATE_MS).saturating_sub_unsigned(CREDIBLE_GAP_MS);
        let is_plausible = self.timekeeping() != Timekeeping::Lost && *self.date_ms().end() >= earliest_ms;
        is_plausible.then(|| self.date_to_seal_s())
    }

    /// Widens the age that relays gave until it allows for a sealed date, or leaves it if that is zero.
    ///
    /// The result is only for telling what came before a loss. A wrong date must neither end nor withhold anything.
    /// A neighbour can set the calendar of a node that has just started, so the wall clock counts too if `heeds_wall`.
    pub fn allow_for_date(&self, stamp: Stamp, date_s: u32, heeds_wall: bool) -> Stamp {
        if date_s == 0 {
            return stamp;
        }
        let total_ms = self.calendar.starts.holding(stamp.at).earliest_ms;
        let wall_ms = if heeds_wall { self.first_wall_ms.min(self.last_wall_ms) } else { i64::MIN };
        let then_ms = self.calendar.offset_ms.saturating_add_unsigned(total_ms).max(wall_ms);
        let dated_ms = then_ms.saturating_add_unsigned(stamp.at).saturating_sub(i64::from(date_s) * 1000);
        let dated_ms = u64::try_from(dated_ms).unwrap_or(0);
        let said = Age::with_slack(stamp.least.into(), stamp.slack);
        // The date was rounded down.
        let most = said.most.max(dated_ms.saturating_sub(1000 + TOLERANCE_MS));
        Stamp { at: stamp.at, ..self.stamp(Age { least: said.least.min(dated_ms + TOLERANCE_MS), most, ..said }) }
    }

    pub fn dater(&self) -> Dater {
        Dater {
            since: self.steady_at_start,
            offset_ms: self.likely_date_ms().saturating_sub_unsigned(self.steady_ms()),
        }
    }

    /// The likeliest Unix time. It does not follow a jump of the wall clock.
    pub fn likely_date_ms(&self) -> i64 {
        self.report_time().unix_ms
    }

    /// The Unix time, once a neighbour has vouched for it. Of two battery clocks that differ, the later one counts.
    pub fn vouched_date_ms(&self) -> Option<i64> {
        let own = self.report_time();
        if own.is_confirmed {
            return Some(own.unix_ms);
        }
        let heard = self.vouched_time?;
        let date_ms = heard.unix_ms.saturating_add_unsigned(self.steady_ms());
        Some(if self.has_battery && !heard.is_confirmed { date_ms.max(own.unix_ms) } else { date_ms })
    }

    /// How long until every clock that this node has heard says that a lifetime is over.
    pub fn until_overdue_ms(&self, stamp: Stamp, lifetime_ms: u32) -> u64 {
        let off = self.time_off(stamp.at, self.steady_ms());
        let off_ms = off.likely_ms.saturating_sub(2 * DRIFT_STEP_MS).max(off.proven_ms);
        u64::from(lifetime_ms).saturating_sub(stamp.age_at(self.steady_ms()).least.saturating_add(off_ms))
    }

    /// Both ages as they were at the later stamp, which leaves out the uncertainty that they share.
    ///
    /// They are for telling which came first, never for deleting, so time off counts once two clocks agree on it.
    pub fn ages_together(&self, one: Stamp, other: Stamp) -> (Age, Age) {
        let at = one.at.max(other.at);
        let age = |stamp: Stamp| {
            let off = self.time_off(stamp.at, at);
            stamp.age_at(at).widened(off.agreed_ms, off.most_ms, off.is_guessed)
        };
        (age(one), age(other))
    }

    /// The calendar, if it has changed since [`Clock::mark_saved`].
    pub fn unsaved(&self) -> Option<Calendar> {
        let mut calendar = self.needs_saving.then(|| self.calendar.clone())?;
        let earliest_ms = calendar.starts.present().earliest_ms;
        if self.is_guessing() && self.own_guess().is_none() {
            calendar.starts.guess(earliest_ms, UNBOUNDED);
        }
        let wall_lead_ms = self.total_by(self.last_wall_ms).saturating_sub_unsigned(earliest_ms);
        Some(Calendar { wall_lead_ms, saved_at: self.steady_ms(), ..calendar })
    }

    pub fn mark_saved(&mut self) {
        (self.needs_saving, self.calendar.saved_at) = (false, self.steady_ms());
    }

    fn time_off(&self, from: u64, to: u64) -> TimeOff {
        self.calendar.starts.time_off(from, to, &self.merged, self.has_battery)
    }

    fn read_stopwatch(&mut self, reading: Reading) -> bool {
        let is_new = self.calendar.stopwatches.note(reading);
        self.needs_saving |= is_new;
        let Some(earlier) = self.read_before.of_run(&reading) else { return is_new };
        self.read_before.forget(|one| *one == earlier);
        self.prove(&earlier, &reading);
        let (least_ms, most_ms) = reading.time_off_since(&earlier).into_inner();
        let then = *self.calendar.starts.holding(earlier.at);
        (self.needs_saving, self.news.ages) = (true, true);
        let [least_ms, most_ms] = [least_ms, most_ms].map(|ms| ms.saturating_add(then.earliest_ms));
        let is_near =
            |ms: &u64| (least_ms.saturating_sub(TOLERANCE_MS)..=most_ms.saturating_add(TOLERANCE_MS)).contains(ms);
        let is_news = self.is_guessing() || !is_near(&self.total_ms());
        if then.basis != Basis::Guessed && then.earliest_ms == then.latest_ms && is_news {
            // A hello can be older than it seems, so a neighbour never corrects a wall clock that it agrees with.
            let refined = |ms: u64| if reading.owner.is_some() { ms } else { ms.clamp(least_ms, most_ms) };
            let own_ms = self.own_totals().find(is_near).map(refined);
            let disputed_ms = match reading.owner.filter(|_| own_ms.is_none()) {
                Some(_) if self.has_battery => self.beyond_own(most_ms),
                // A clock that has stood still disputes nothing.
                Some(_) => self.beyond_own(most_ms).min(most_ms - least_ms),
                None => 0,
            };
            self.settle(earlier.at, own_ms.unwrap_or(most_ms), disputed_ms, Basis::Confirmed);
            self.news.time_report = true;
        } else if then.basis == Basis::Guessed && self.timed_since.is_none_or(|(at, _)| earlier.at < at) {
            self.timed_since = Some((earlier.at, most_ms));
        }
        self.weigh();
        true
    }

    /// Counts the time off between two readings of one monotonic clock.
    fn prove(&mut self, earlier: &Reading, reading: &Reading) {
        let least_ms = *reading.time_off_since(earlier).start();
        // A neighbour may lie, so it proves no more than this node's own clock allows.
        let then_ms = self.calendar.starts.holding(earlier.at).earliest_ms;
        let own_ms = self.own_readings().max().unwrap_or(0).saturating_sub_unsigned(then_ms).max(0);
        let proven_ms = if reading.owner.is_some() { least_ms.min(own_ms.unsigned_abs()) } else { least_ms };
        let gain_ms = self.calendar.starts.prove(earlier.at, proven_ms);
        self.needs_saving |= gain_ms > 0;
        self.news.ages |= gain_ms > 0;
        self.news.time_report |= gain_ms > TOLERANCE_MS;
    }

    /// Compares the calendar, the wall clock and the witness.
    fn weigh(&mut self) {
        let Some(heard @ NeighbourTime { said, tolerance_ms, .. }) = self.neighbour_time else {
            return self.guess(None);
        };
        let (theirs, wall) = (self.total_by(said.unix_ms), self.total_by(self.last_wall_ms));
        let agree = |one: i64, other: i64| one.abs_diff(other) <= tolerance_ms;
        let their_wall = theirs.saturating_add(said.wall_lead_ms);
        let walls_agree = agree(wall, their_wall);
        let is_believed = said.is_confirmed || !self.calendar.is_attested;
        let has_jumped = !agree(self.first_wall_ms, self.last_wall_ms);
        let is_lost = self.timekeeping() == Timekeeping::Lost;
        if !self.has_battery && !heard.vouches() && (is_lost || heard.timekeeping == Timekeeping::Lost) {
            // Clocks that have stood still agree, however long that was for.
            return self.guess(self.possible(theirs));
        } else if is_lost && !self.is_guessing() {
            let ahead_ms = theirs.saturating_sub_unsigned(self.total_ms());
            let is_timed = ahead_ms >= -tolerance_ms.cast_signed()
                && self.calendar.starts.time_postponed(ahead_ms.max(0).cast_unsigned()).is_some();
            self.news.ages |= is_timed;
            if said.is_confirmed || ahead_ms >= 0 || is_timed {
                self.date_at(theirs);
            }
            return;
        }
        if !self.is_guessing() {
            let was_disputed = core::mem::take(&mut self.is_date_disputed);
            // Two clocks that stood still agree on a shorter time off too.
            let may_be_right = self.has_battery || heard.timekeeping == Timekeeping::Battery || has_jumped;
            let shorter =
                self.possible(wall).filter(|&ms| walls_agree && may_be_right && ms + tolerance_ms < self.total_ms());
            if let Some(total_ms) = shorter {
                // The clocks that agreed on the time off were both ahead, and have come back.
                self.confirm(wall, Some(total_ms));
                self.news.came_back = true;
            } else if agree(theirs, self.total_ms().cast_signed()) {
                self.date_at(self.total_ms().cast_signed());
            } else if self.calendar.is_attested && wall < self.total_ms().cast_signed() {
                // Wall clocks never put a confirmed date back. That would shorten a later time off, and revive what is
                // stale. They may be right all the same, so the date is no longer passed on as confirmed.
                self.is_date_disputed = agree(theirs, wall) && is_believed;
            } else if (agree(theirs, wall) && is_believed) || (walls_agree && !self.calendar.is_attested) {
                self.date_at(wall);
            }
            self.news.time_report |= was_disputed != self.is_date_disputed;
            return;
        }
        // A calendar that nobody has confirmed may have been set from a clock that has since been put right.
        let is_likely = |ms| self.settled(ms).is_some() && (self.calendar.is_attested || self.is_credible(ms));
        let is_outdated = !said.is_confirmed && !is_likely(theirs) && is_likely(their_wall);
        let theirs = if is_outdated { their_wall } else { theirs };
        let own = self.own_guess();
        // Jamming makes clocks jump alike, so a pair that has jumped cannot tell which of its two dates is right.
        let is_settling = said.is_confirmed || !(has_jumped && walls_agree && !agree(theirs, wall));
        if let Some(total_ms) = own.filter(|&ms| is_settling && agree(theirs, ms.cast_signed())) {
            self.confirm(total_ms.cast_signed(), own);
        } else if agree(theirs, wall) && (is_believed || own.is_none() || self.is_credible(wall)) {
            let readings = [wall, wall.saturating_sub(self.lasting_lead_ms())];
            let is_plain = self.is_credible(wall) || self.calendar.wall_lead_ms.unsigned_abs() <= CREDIBLE_GAP_MS;
            // A clock that has gone far back takes with it the long gap that it had shown.
            let has_come_back = self.lasting_lead_ms() < -CREDIBLE_GAP_MS.cast_signed();
            let as_it_reads = self.settled(wall).filter(|_| (self.calendar.is_attested || has_come_back) && is_plain);
            self.confirm(wall, as_it_reads.or(self.choose(readings.into_iter().filter_map(|ms| self.settled(ms)))));
        } else if said.is_confirmed && (self.settled(theirs).is_some() || !self.calendar.is_attested) {
            let rivals = self.own_totals().filter(|_| !self.calendar.is_attested);
            self.confirm(theirs, self.settled(theirs).and_then(|ms| self.choose(rivals.chain([ms]))));
        } else if let Some(total_ms) = self.settled(theirs).filter(|&ms| !self.has_battery && Some(ms) >= own) {
            // The neighbour's clock has a battery, and this one has nothing to set against it.
            self.confirm(theirs, Some(total_ms));
        } else {
            self.guess(self.possible(theirs));
        }
    }

    /// Allows for every credible reading, since the one that is behind would make stale messages look fresh.
    fn guess(&mut self, theirs: Option<u64>) {
        if self.is_guessing() {
            let (before, floor_ms) = (*self.calendar.starts.present(), self.calendar.starts.floor_ms());
            let readings = || self.own_totals().chain(theirs);
            // With no second clock, a jump since the start may be GPS putting right a clock that stood still while off.
            let as_it_reads = self.choose(self.own_readings().skip(2).filter_map(|ms| self.possible(ms)));
            let longest = self.choose(readings()).max(as_it_reads.filter(|_| theirs.is_none()));
            let [earliest_ms, latest_ms] = [readings().min(), longest].map(|ms| ms.unwrap_or(floor_ms));
            let is_credible = |ms: Option<u64>| ms.is_some_and(|ms| self.is_credible(ms.cast_signed()));
            let is_timed = self.has_battery || self.has_heard_a_voucher();
            let is_seconded = is_timed && is_credible(self.own_guess()) && is_credible(theirs);
            self.calendar.starts.guess(earliest_ms, latest_ms);
            self.news.ages |= before != *self.calendar.starts.present() || is_seconded != self.is_guess_seconded;
            self.is_guess_seconded = is_seconded;
        }
    }

    /// Takes the date that gives `dated_ms` as a total. If the true total differs, the calendar was wrong before.
    fn confirm(&mut self, dated_ms: i64, total_ms: Option<u64>) {
        let basis = if total_ms.is_some() { Basis::Confirmed } else { Basis::Unknown };
        let total_ms = total_ms.unwrap_or(self.total_ms());
        let beyond_date_ms =
            self.settled(dated_ms).map(|ms| total_ms.saturating_sub(ms)).filter(|&ms| ms > TOLERANCE_MS);
        self.settle(0, total_ms, self.beyond_own(total_ms).max(beyond_date_ms.unwrap_or(0)), basis);
        self.date_at(dated_ms);
        self.tell_and_save();
        self.news.ages = true;
    }

    /// The total is known to be right at steady time `since`.
    fn settle(&mut self, since: u64, total_ms: u64, disputed_ms: u64, basis: Basis) {
        if !self.has_battery {
            self.calendar.starts.allow_for_missed(since, total_ms);
        }
        self.calendar.starts.settle(total_ms, disputed_ms, basis);
    }

    /// Moves the date, and leaves all ages as they are.
    fn date_at(&mut self, dated_ms: i64) {
        self.calendar.starts.end_postponement(Basis::Unknown);
        let shift_ms = dated_ms.saturating_sub_unsigned(self.total_ms());
        self.calendar.offset_ms = self.calendar.offset_ms.saturating_add(shift_ms);
        if !core::mem::replace(&mut self.calendar.is_attested, true) || shift_ms != 0 {
            self.tell_and_save();
        }
    }

    fn tell_and_save(&mut self) {
        (self.needs_saving, self.news.time_report) = (true, true);
    }

    fn total_ms(&self) -> u64 {
        self.calendar.starts.present().latest_ms
    }

    /// The total by a clock that reads this much more than steady time.
    fn total_by(&self, clock_ms: i64) -> i64 {
        clock_ms.saturating_sub(self.calendar.offset_ms)
    }

    /// By the wall clock at the start and now, each with and without the jump that it had made before the restart.
    fn own_readings(&self) -> impl Iterator<Item = i64> + use<> {
        let (first, last) = (self.total_by(self.first_wall_ms), self.total_by(self.last_wall_ms));
        [first, first.saturating_sub(self.calendar.wall_lead_ms), last, last.saturating_sub(self.lasting_lead_ms())]
            .into_iter()
    }

    /// The jump that the wall clock had made before the restart, unless it has been seen to take just that back.
    fn lasting_lead_ms(&self) -> i64 {
        let lead_ms = self.calendar.wall_lead_ms;
        let is_undone = self.first_wall_ms.saturating_sub(lead_ms).abs_diff(self.last_wall_ms) <= TOLERANCE_MS;
        if is_undone && lead_ms.unsigned_abs() > 2 * TOLERANCE_MS { 0 } else { lead_ms }
    }

    fn own_totals(&self) -> impl Iterator<Item = u64> {
        self.own_readings().filter_map(|ms| self.possible(ms))
    }

    fn own_guess(&self) -> Option<u64> {
        self.choose(self.own_totals())
    }

    fn beyond_own(&self, total_ms: u64) -> u64 {
        self.own_totals().min().map(|ms| total_ms.saturating_sub(ms)).filter(|&ms| ms > TOLERANCE_MS).unwrap_or(0)
    }

    /// The longest total that is credible, or else the shortest.
    fn choose(&self, totals: impl Iterator<Item = u64>) -> Option<u64> {
        totals.min_by_key(|&ms| if self.is_credible(ms.cast_signed()) { -ms.cast_signed() } else { ms.cast_signed() })
    }

    fn is_credible(&self, total_ms: i64) -> bool {
        total_ms.saturating_sub_unsigned(self.calendar.starts.floor_ms()) <= CREDIBLE_GAP_MS.cast_signed()
    }

    /// Time cannot run backward, so a clock that says so is known to be wrong.
    fn possible(&self, total_ms: i64) -> Option<u64> {
        self.not_below(self.calendar.starts.floor_ms(), total_ms)
    }

    /// The same for a reading that two clocks share, which may overturn earlier guesses.
    fn settled(&self, total_ms: i64) -> Option<u64> {
        self.not_below(self.calendar.starts.confirmed_floor_ms(), total_ms)
    }

    /// Whether the wall clock has itself timed this total: from before this start, when it showed a date at which the node
    /// existed, to the start. If nobody ever agreed with the calendar, any other long gap is more likely a clock being set.
    fn has_timed(&self, total_ms: i64) -> bool {
        let Calendar { offset_ms, wall_lead_ms, .. } = self.calendar;
        let was_set_from_ms = self.enrolled_ms.max(EARLIEST_DATE_MS).saturating_sub_unsigned(CREDIBLE_GAP_MS);
        let timed_ms = self.total_by(self.first_wall_ms).saturating_sub(wall_lead_ms);
        offset_ms.saturating_add(wall_lead_ms) >= was_set_from_ms && total_ms.abs_diff(timed_ms) <= CREDIBLE_GAP_MS
    }

    fn not_below(&self, floor_ms: u64, total_ms: i64) -> Option<u64> {
        let is_believed = self.calendar.is_attested || self.is_credible(total_ms) || self.has_timed(total_ms);
        let total_ms = u64::try_from(total_ms.saturating_add_unsigned(TOLERANCE_MS)).ok().filter(|_| is_believed)?;
        (total_ms >= floor_ms).then(|| total_ms.saturating_sub(TOLERANCE_MS).max(floor_ms))
    }
}

pub fn run_of(start: Epoch) -> RunName {
    (start.bits() as u32).to_le_bytes()
}

impl Calendar {
    pub fn new(offset_ms: i64, starts: Starts) -> Self {
        let stopwatches = Stopwatches::default();
        Self { offset_ms, is_attested: false, wall_lead_ms: 0, starts, stopwatches, runs: Vec::new(), saved_at: 0 }
    }
}
