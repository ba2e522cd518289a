//! A carrier's contact is brief, and it hears every sensor beneath it. So while it has a backlog, a crowd of them is
//! *hushed*. They keep their normal lanes to each other shut, and fit the rest into its gaps.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_hop::child::Hushed;
use embermesh_hop::timing::NEVER;
use embermesh_hop::wire::{CUT_OFF, Call};

use super::Cell;
use super::neighbours::Neighbour;

/// A path must be used once it has lasted this long. A carrier that stays is served as a post is.
const PASSING_FOR: Duration = Duration::from_secs(60);
/// On a slow modem the joins alone take longer. So a hush lasts for up to so many frames where turns wait this long, or it has yet to join.
const PASSING_FRAMES: u32 = 700;
const LONG_WAIT: Duration = Duration::from_secs(10);
/// A sparse island is hushed only by a carrier with so many children. Its lanes take little air, and are how a load crosses to
/// another hub.
const CROWD: u32 = 32;
/// A hush outlasts the loss of some of the carrier's calls.
const LASTS_FOR_CALLS: u32 = 3;
/// A hushed node draws among so many slots for each pair of its neighbours. The talk of a crowd grows with those pairs.
const SLOTS_A_PAIR: u32 = 4;

#[derive(Default)]
pub struct Hush {
    until: Instant,
    /// When the round of the carrier's last call ends.
    round_ends: Instant,
    is_on: bool,
}

impl Hush {
    pub fn deadline(&self) -> Instant {
        if self.is_on { self.until } else { NEVER }
    }
}

impl Neighbour {
    /// Whether it is a carrier that has only lately come.
    pub fn is_passing(&self, now: Instant) -> bool {
        self.role.is_carrier() && now < self.came_at + PASSING_FOR
    }
}

impl Cell {
    /// Takes any fresh call.
    pub(super) fn heed_carrier(&mut self, call: &Call) {
        let (now, timing, caller) = (self.station.now, self.station.timing, &self.neighbours.all[&call.from.node]);
        // A path to a post that does not need the carrier may be older than its pass.
        let is_the_way = self.depth == CUT_OFF || call.depth < self.depth;
        let is_unmet = !self.meetings.contains_key(&call.from.node) && self.joins_unasked(caller, self.depth);
        let is_behind = is_unmet || call.terms.wait() >= LONG_WAIT;
        let ends_at = caller.came_at + PASSING_FOR.max(timing.frame() * PASSING_FRAMES * is_behind.into());
        if self.station.role != Role::Sensor || !caller.role.is_carrier() || ends_at <= now || !is_the_way {
            return;
        }
        if call.terms.crowd.get() < CROWD && !self.neighbours.are_dense() {
            return;
        }
        // Its own backlog should wait for the join, and not go by a neighbour that has joined sooner.
        let round = call.round(&timing);
        if is_unmet || round > 3 * timing.frame() || !call.terms.wait().is_zero() {
            let gap = (timing.slot() * call.terms.gap.get()).max(caller.interval * is_unmet.into());
            let until = now + (round + gap + timing.longest_call()) * LASTS_FOR_CALLS;
            self.hush.until = self.hush.until.max(until.min(ends_at));
        }
        self.hush.round_ends = self.hush.round_ends.max(now + round);
    }

    /// Tells the meetings with other sensors. Call it before each poll.
    pub(super) fn follow_hush(&mut self) {
        let is_on = self.station.now < self.hush.until;
        if std::mem::replace(&mut self.hush.is_on, is_on) || is_on {
            let is_sensor = |node: NodeId| self.neighbours.all.get(&node).is_some_and(|it| it.role == Role::Sensor);
            let window = (self.neighbours.all.len() as u32).pow(2) * SLOTS_A_PAIR;
            let hushed = is_on.then_some(Hushed { silent_until: self.hush.round_ends, window });
            self.children.iter_mut().filter(|(node, _)| is_sensor(**node)).for_each(|(_, child)| child.hush(hushed));
            self.parent.hush(is_on.then_some(window));
        }
    }
}
