//! A sensor's beacon brings joins and their first readings. Cells that overlap spoil most of those if they have them at once, and
//! the outer ones then drown those that lead to the post. So a beacon waits for a *lull* in the joins and backlogs that its node hears.

use embermesh_bundle::{Instant, Role};
use embermesh_hop::timing::NEVER;
use embermesh_hop::wire::CUT_OFF;

use crate::cell::Cell;

/// These are in frames. A lull is so long for each of the first few hops from a post, with a random part of up to the second.
const FOR_EACH_HOP: u32 = 8;
const RANDOM_PART: f32 = 16.0;
const LONGEST_WAIT: u32 = 100;
const MOST_HOPS: u8 = 3;
/// It is shorter in proportion among fewer nodes than this.
const CROWD: u32 = 6;

impl Cell {
    /// Whether there has been the longest lull that a beacon could wait for.
    pub(super) fn is_lull(&self) -> bool {
        let frames = FOR_EACH_HOP * u32::from(MOST_HOPS) + RANDOM_PART as u32;
        self.station.backlog_heard_at.is_none_or(|at| at + self.station.timing.frame() * frames <= self.station.now)
    }

    /// When a beacon may go that is due `at` some time.
    pub(in crate::cell) fn await_lull(&self, at: Instant) -> Instant {
        let Some(heard_at) = self.station.backlog_heard_at.filter(|_| self.station.role == Role::Sensor && at < NEVER)
        else {
            return at;
        };
        let frame = self.station.timing.frame();
        let lull = frame * FOR_EACH_HOP * self.depth.clamp(1, MOST_HOPS).into() + frame.mul_f32(RANDOM_PART * self.lot);
        // One that has yet to join has heard few calls, and cannot count its neighbours.
        let crowd = if self.depth == CUT_OFF { CROWD } else { self.crowd().min(CROWD) };
        (heard_at + lull * crowd / CROWD).clamp(at, at + frame * LONGEST_WAIT)
    }
}
