//! How casts and rounds keep out of each other's way.
//!
//! A cast goes in open time. Casters that cannot hear each other take turns (`embermesh_spread`), and readings for a caster
//! wait for its turn, when those around it are silent.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Cell;
use crate::{CastingTurns, Lane};

/// On a modem whose frames take longer, a caster's turns are too far apart to wait for. Frames then contend with casts.
const LONGEST_FRAME: Duration = Duration::from_millis(60);
/// A reading waits for about one turn at each hop. Only nodes so near to a post that those add up to less than this wait at all.
const ALL_WAITS: Duration = Duration::from_secs(6);
/// A frame that has failed this often no longer waits, since other casts may be drowning that turn.
const PATIENT_TRIES: u8 = 2;
/// A frame and its answer need so many frames' time before the turn ends.
const EXCHANGE_FRAMES: f32 = 2.5;
/// The frames of a caster's children are spread over a further part of its turn for each one beyond the first.
const SPREAD_FOR_EACH: f32 = 0.25;
const WIDEST_SPREAD: f32 = 0.9;

impl Cell {
    /// A cast waits for the rounds that this node knows of, and for any answer that it awaits or owes.
    pub fn open_for_cast(&self) -> Instant {
        let answers = self.children.values().filter_map(|child| child.answer_due_by(&self.station));
        let call = self.parent.is_engaged(self.station.now).then_some(self.deadline);
        answers.chain(call).fold(self.station.floor.settled_at(), Instant::max)
    }

    /// Where frames can avoid casts, those are no load.
    pub(super) fn avoids_casts(&self) -> bool {
        self.station.timing.frame() <= LONGEST_FRAME
    }

    pub fn handle_cast_sent(&mut self, bytes: usize) {
        self.station.send(bytes, Duration::ZERO);
        if self.avoids_casts() {
            self.station.rush_heard_at = Some(self.station.now);
            self.station.floor.leave_out(self.station.timing.airtime(bytes));
        }
    }

    /// The cast counts as overhearing the peer. Tries that wait for turns are far apart, and a few would pass for its leaving.
    pub fn follow_casts(&mut self, turns: CastingTurns) {
        let now = self.station.now;
        self.vigil_mut(turns.peer).into_iter().for_each(|vigil| vigil.hear(now));
        let can_wait = self.avoids_casts() && turns.length * self.depth.into() <= ALL_WAITS;
        self.casting_turns = can_wait.then_some(turns);
    }

    /// The caster for whose turn the normal lane waits, and until when. A backlog does not wait.
    pub(super) fn next_casting_turn(&self) -> Option<(NodeId, Instant)> {
        let (now, timing) = (self.station.now, &self.station.timing);
        let turns = self.casting_turns.filter(|turns| now < turns.until)?;
        let waiting = self.children.get(&turns.peer).map_or(0, |child| child.waiting(Lane::Normal));
        if self.vigil(turns.peer)?.failures >= PATIENT_TRIES || waiting > timing.frame_bytes {
            return None;
        }
        let gone = Duration::from_nanos(((now - turns.began_at).as_nanos() % turns.every.as_nanos()) as u64);
        let last = turns.length.saturating_sub(timing.frame().mul_f32(EXCHANGE_FRAMES));
        let crowd = self.neighbours.all.get(&turns.peer)?.terms.crowd.get();
        let spread = (SPREAD_FOR_EACH * crowd.saturating_sub(1) as f32).min(WIDEST_SPREAD);
        let first = last.mul_f32(self.lot * spread);
        let wait = if gone <= last { first.saturating_sub(gone) } else { turns.every - gone + first };
        (!wait.is_zero()).then(|| (turns.peer, (now + wait).min(turns.until)))
    }
}
