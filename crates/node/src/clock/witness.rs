//! Weighing the wall clock against the calendar and a neighbour's time.
//!
//! A clock that was seen to jump was either spoilt or put right, so it has a *reading* from each side of the jump.
//! Jamming makes clocks jump alike, so their agreement does not show which reading is the true one.

use std::time::Duration;

use embermesh_bundle::wire_struct;

use super::{Age, Clock, LONGEST_UNATTESTED_GAP_MS, TOLERANCE_MS, WARNING_DEFERRED_MS};
use crate::api::MAX_LIFETIME;

const LATEST_HELLO_MS: u64 = 15_000;
/// Taken for time off, a longer jump would end every lifetime.
const VAST_JUMP_MS: i64 = MAX_LIFETIME.as_millis() as i64;
/// Clocks that have jumped alike may all have been set by GPS after a power cut, so they cannot be doubted for ever.
pub(super) const JUMPS_BELIEVED_AFTER: Duration = Duration::from_secs(900);

/// How far a node has seen its wall clock jump, before and since the first gap that waits for a neighbour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Jumps {
    pub before_ms: i64,
    pub since_ms: i64,
}
wire_struct!(Jumps { before_ms, since_ms });

impl Jumps {
    /// What a clock reads now, and would read without the later jumps, and without any.
    pub fn readings(self, now_ms: i64) -> [i64; 3] {
        let as_started_ms = now_ms.saturating_sub(self.since_ms);
        [now_ms, as_started_ms, as_started_ms.saturating_sub(self.before_ms)]
    }
}

/// The time as one node tells it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Testimony {
    pub(super) unix_ms: i64,
    /// `None` if the time is that of an attested calendar, and not of a wall clock.
    pub(super) jumps: Option<Jumps>,
}
wire_struct!(Testimony { unix_ms, jumps });

/// A neighbour's clock. It is kept, because this node's own may be set right later.
#[derive(Clone, Copy, Debug)]
pub(super) struct Witness {
    offset_ms: i64,
    jumps: Option<Jumps>,
    tolerance_ms: u64,
}

impl Clock {
    pub fn testify(&self) -> Testimony {
        match self.calendar.attested && !self.is_guessing() {
            true => Testimony { unix_ms: self.unix_ms(), jumps: None },
            false => Testimony { unix_ms: self.now.wall_ms, jumps: Some(self.calendar.jumps) },
        }
    }

    /// Weighs a neighbour's time, heard up to `delay` late.
    pub fn hear(&mut self, Testimony { unix_ms, jumps }: Testimony, delay: Duration) {
        let offset_ms = unix_ms.saturating_sub_unsigned(self.steady_ms());
        self.witness = Some(Witness { offset_ms, jumps, tolerance_ms: TOLERANCE_MS + delay.as_millis() as u64 });
        self.weigh();
    }

    /// Compares the calendar, the wall clock and the witness. It takes two that agree, or one that is attested.
    pub(super) fn weigh(&mut self) {
        let Some(Witness { offset_ms, jumps, tolerance_ms }) = self.witness else { return };
        let (own, theirs) = (self.wall_lead_ms(), offset_ms.saturating_sub(self.calendar.offset_ms));
        let is_attested = jumps.is_none();
        // A time from before this node stopped cannot be right, and if it is close it was only long on its way.
        let is_late = self.is_guessing() && theirs < 0 && own >= 0 && own.abs_diff(theirs) <= LATEST_HELLO_MS;
        let walls_agree = own.abs_diff(theirs) <= tolerance_ms || is_late;
        if !self.is_guessing() {
            if theirs.unsigned_abs() <= tolerance_ms {
                self.attest(0);
            } else if walls_agree && (is_attested || (!self.calendar.attested && self.agreement_has_lasted())) {
                // Two witnesses against the calendar: it was set from a wrong clock.
                self.attest(own);
            }
            return;
        }
        self.news.ages = true;
        let lead = if walls_agree { own } else { theirs };
        let own_gaps: Vec<u64> = self.own_gaps(tolerance_ms).collect();
        let their_readings = jumps.unwrap_or_default().readings(lead).into_iter();
        let their_gaps: Vec<u64> = their_readings.flat_map(|lead| self.gaps_for(lead, tolerance_ms)).collect();
        let gaps = own_gaps.iter().chain(&their_gaps).copied();
        let shortest = gaps.clone().min();
        // Any reading may be the one that is behind, and must not make stale tasks look fresh.
        let credible_ms = gaps.filter(|ms| !is_attested && is_credible(ms)).max().unwrap_or(0);
        let longest = self.gaps_for(lead, tolerance_ms).max().map(|ms| ms.max(credible_ms));
        let least = shortest.unwrap_or(0);
        let total = Age { least, most: longest.unwrap_or(least), guessed: longest.is_none() };
        let is_narrow = !total.guessed && total.most - least <= WARNING_DEFERRED_MS;
        if is_attested || (walls_agree && !is_narrow && (shortest.is_none() || self.agreement_has_lasted())) {
            self.close_gaps(total);
            self.attest(lead);
        } else if walls_agree && is_narrow {
            self.close_gaps(total);
            // If the date rests on a jump, this node must not vouch for it, though the time off is known well enough.
            let is_plain = lead.abs_diff(least.cast_signed()) <= tolerance_ms;
            self.move_calendar(if is_plain { lead } else { least.cast_signed() }, is_plain);
            self.weigh();
        } else {
            self.is_guess_seconded = [own_gaps, their_gaps].iter().all(|gaps| gaps.iter().any(is_credible));
            let likeliest_ms = self.likeliest_gap(theirs, tolerance_ms);
            self.guess(likeliest_ms, likeliest_ms.max(credible_ms));
        }
    }

    /// The first call after a jump starts the wait.
    fn agreement_has_lasted(&mut self) -> bool {
        self.now.mono >= *self.believed_from.get_or_insert(self.now.mono + JUMPS_BELIEVED_AFTER)
    }

    fn likeliest_gap(&self, their_lead_ms: i64, tolerance_ms: u64) -> u64 {
        // A wall clock that had jumped back before the restart may still be behind.
        let behind_ms = if self.calendar.attested { self.calendar.jumps.before_ms.min(0) } else { 0 };
        let leads = [self.wall_lead_ms().saturating_sub(behind_ms), their_lead_ms];
        let [own, theirs] = leads.map(|lead| self.gaps_for(lead, tolerance_ms).max());
        // If both are impossible, the guess stands, unless it is impossible too.
        let standing = Some(self.guessed_ms()).filter(is_credible);
        own.filter(is_credible).or(own.into_iter().chain(theirs).min()).or(standing).unwrap_or(0)
    }

    pub(super) fn guess(&mut self, likeliest_ms: u64, longest_ms: u64) {
        // A wild jump is less likely to be right than what the clock said before it. A small one gets a short wait.
        let earliest_ms = self.own_gaps(TOLERANCE_MS).fold(likeliest_ms, u64::min);
        let most_deferred_ms = if is_credible(&likeliest_ms) { WARNING_DEFERRED_MS } else { u64::MAX };
        self.caution_ms = longest_ms - earliest_ms.max(likeliest_ms.saturating_sub(most_deferred_ms));
        self.guess_gaps(longest_ms);
    }

    /// The times off that the readings of this node's wall clock can mean.
    fn own_gaps(&self, tolerance_ms: u64) -> impl Iterator<Item = u64> {
        // For a calendar that is not attested, `gaps_for` finds the last reading by itself.
        let readings = self.calendar.jumps.readings(self.wall_lead_ms()).into_iter();
        readings.take(if self.calendar.attested { 3 } else { 2 }).flat_map(move |ms| self.gaps_for(ms, tolerance_ms))
    }

    /// The times off that a clock this far ahead of the calendar can mean.
    fn gaps_for(&self, lead_ms: i64, tolerance_ms: u64) -> impl Iterator<Item = u64> {
        let (lead_ms, is_attested) = (self.less_a_return(lead_ms), self.calendar.attested);
        let rival_ms = if is_attested { lead_ms } else { lead_ms.saturating_sub(self.calendar.jumps.before_ms) };
        // A gap cannot be negative, so a clock that says so is known to be wrong.
        let gaps = [lead_ms, rival_ms].into_iter().filter(move |ms| ms.saturating_add_unsigned(tolerance_ms) >= 0);
        gaps.map(|ms| ms.max(0).unsigned_abs()).filter(move |ms| is_attested || is_credible(ms))
    }

    /// A lead of months that matches a known jump to within minutes is that jump, and not time off.
    pub(super) fn less_a_return(&self, lead_ms: i64) -> i64 {
        let jumps = [self.calendar.former_ms, self.calendar.jumps.before_ms].into_iter();
        let vast = jumps.filter(|&ms| self.calendar.attested && ms > VAST_JUMP_MS);
        let is_short = |ms: &i64| (-(TOLERANCE_MS as i64)..=LONGEST_UNATTESTED_GAP_MS as i64).contains(ms);
        vast.map(|ms| lead_ms.saturating_sub(ms)).find(is_short).unwrap_or(lead_ms)
    }

    fn attest(&mut self, shift_ms: i64) {
        if shift_ms.unsigned_abs() > VAST_JUMP_MS.unsigned_abs() {
            self.calendar.former_ms = shift_ms.saturating_neg();
        }
        self.move_calendar(shift_ms, true);
    }

    fn move_calendar(&mut self, shift_ms: i64, attested: bool) {
        let is_new = shift_ms != 0 || attested != self.calendar.attested;
        self.calendar.offset_ms = self.calendar.offset_ms.saturating_add(shift_ms);
        self.calendar.attested = attested;
        self.calendar.jumps = Jumps { before_ms: self.wall_lead_ms(), since_ms: 0 };
        self.needs_saving |= is_new;
        self.news.testimony |= is_new;
    }
}

fn is_credible(gap_ms: &u64) -> bool {
    *gap_ms <= LONGEST_UNATTESTED_GAP_MS
}
