//! How a parent under a duty cycle spares the bytes of its calls.
//!
//! Its airtime is dear and the channel's is cheap. So it gives all turns one ample size, which it need tell only once, and
//! which leaves no record cut in two. When its savings run low, an answer goes only with the next turn, and
//! receipts wait. A turn costs it three bytes however much that brings, so it catches up before it spends on anything else.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::timing::Timing;
use embermesh_hop::wire::{Rank, Size};

use super::schedule::{ACKNOWLEDGING_TURN, Claim, LEAST_PART};
use crate::duty::Duty;

/// A relay's work is averaged over this time, as a share of its earnings. Answers and receipts take as much again, or more.
const WORK_SPAN: Duration = Duration::from_secs(600);
const OVERWORKED_FROM: f32 = 0.3;
const RESTED_BELOW: f32 = 0.15;
/// However many wait for turns, a part of the normal lane's data goes once it has waited for so long.
const DATA_WAITS: Duration = Duration::from_secs(900);

/// The airtime that a relay has lately spent on passing things on.
#[derive(Default)]
pub struct Work {
    airtime: Duration,
    counted_at: Instant,
    is_too_much: bool,
}

impl Work {
    pub fn add(&mut self, airtime: Duration, now: Instant) {
        let gone = now - std::mem::replace(&mut self.counted_at, now);
        self.airtime = self.airtime.mul_f32((-gone.div_duration_f32(WORK_SPAN)).exp()) + airtime;
    }

    /// Whether it should be spared. Savings alone would not tell, since a start or a fault drains everybody's.
    pub fn is_too_much(&mut self, duty: &Duty, now: Instant) -> bool {
        self.add(Duration::ZERO, now);
        let share = duty.time_to_earn(self.airtime).div_duration_f32(WORK_SPAN);
        self.is_too_much = match self.is_too_much {
            true => share > RESTED_BELOW,
            false => share > OVERWORKED_FROM && duty.spent_share(now) > 0.5,
        };
        self.is_too_much
    }
}

/// Lengthens the usual turns to one size, and returns that. It is as long as lets them all fit in a span, if that is longer.
pub fn level_turns(claims: &mut [Claim], span: Duration, guard: Duration, timing: &Timing) -> usize {
    let mut sizes = Vec::from_iter(claims.iter().map(|claim| claim.turn_bytes).filter(|bytes| *bytes > 0));
    sizes.sort_unstable();
    let median = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
    let usual = sizes.iter().copied().rfind(|bytes| *bytes <= median * 5 / 4).unwrap_or(0);
    let turns = claims.iter().filter(|claim| claim.turn_bytes > 0 || claim.is_awaited).count().max(1) as u32;
    let ample = timing.bytes_of_turn((span / turns).saturating_sub(guard));
    // A turn that data lengthened beyond the level would take a byte that the call has not kept.
    let level = Size::at_most(usual.max(ample).max(ACKNOWLEDGING_TURN).min(timing.frame_bytes)).bytes();
    for claim in claims.iter_mut().filter(|claim| (1..=level).contains(&claim.turn_bytes) && !claim.is_lent) {
        claim.turn_bytes = level;
        // The scheduler may leave out the entry that would tell the size, so the caller keeps a byte for that.
        claim.turn_entry_bytes -= usize::from(!claim.is_repeat);
    }
    level
}

/// The one claim whose data may go in this call, if any. It has waited longest.
pub fn oldest_data(claims: &[Claim], has_some_to_spare: bool, now: Instant) -> Option<usize> {
    let waiting = claims.iter().enumerate().filter(|(_, claim)| claim.data_bytes > 0 && !claim.is_awaited);
    let (index, claim) = waiting.min_by_key(|(_, claim)| claim.data_due)?;
    (has_some_to_spare || claim.data_due + DATA_WAITS <= now).then_some(index)
}

/// Cuts a claim down to what cannot wait. Returns whether anything is left.
pub fn trim(claim: &mut Claim, is_oldest: bool, can_await_turn: bool) -> bool {
    if claim.rank == Rank::Urgent || claim.is_awaited {
        return true;
    }
    claim.is_owed &= !can_await_turn || is_oldest;
    if is_oldest {
        claim.data_bytes = claim.data_bytes.min(LEAST_PART);
        return true;
    }
    claim.data_bytes = 0;
    claim.turn_bytes > 0 || claim.is_owed
}
