//! How casts and frames keep out of each other's way.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Modem;
use crate::{CastingTurns, Lane};

/// A reading waits for about one turn at each hop. Only nodes so near to a post that those add up to less than this wait at all.
const ALL_WAITS: Duration = Duration::from_secs(6);
/// A frame that has failed this often no longer waits, since other casts may be drowning that turn.
const PATIENT_TRIES: u8 = 2;
/// A frame and its reply need so many frames' time before the turn ends.
const EXCHANGE_FRAMES: f32 = 2.5;
/// The frames of a caster's neighbours are spread over a further part of its turn for each one beyond the two of a chain.
const SPREAD_FOR_EACH: f32 = 0.25;
const WIDEST_SPREAD: f32 = 0.9;

impl Modem {
    /// A cast waits for the replies that this radio owes or awaits, and for those that it has been asked to leave room for.
    pub fn cast_gate(&self) -> Instant {
        let owed = self.meetings.values().filter_map(|meeting| Some(meeting.owed?.at));
        owed.fold(self.access.cast_gate(), Instant::max)
    }

    pub fn sent_cast(&mut self, bytes: usize) {
        self.spend(bytes);
        self.access.count_as_cast(bytes);
    }

    /// The cast counts as overhearing the peer. Tries that wait for turns are far apart, and a few would pass for its leaving.
    pub fn expect_casts(&mut self, turns: CastingTurns) {
        self.casting_turns = Some(turns);
        self.hear(turns.peer);
    }

    pub(super) fn casting_turns_of(&self, peer: NodeId) -> Option<CastingTurns> {
        self.casting_turns.filter(|turns| turns.peer == peer && self.now < turns.until)
    }

    /// When a frame of the normal lane may go, if only casts could keep it from going `at` that time. A backlog does not wait.
    pub(super) fn amid_casts(&self, id: NodeId, at: Instant) -> Instant {
        let Some(turns) = self.casting_turns_of(id) else { return at };
        let (from, meeting) = (at.max(self.now), &self.meetings[&id]);
        let can_wait = self.access.is_nimble()
            && turns.length * self.depth.into() <= ALL_WAITS
            && meeting.tries() < PATIENT_TRIES
            && !meeting.exchange.has_more(Lane::Normal);
        let gone = Duration::from_nanos(((from - turns.began_at).as_nanos() % turns.every.as_nanos()) as u64);
        let last = turns.length.saturating_sub(self.access.frames(EXCHANGE_FRAMES));
        let spread = (SPREAD_FOR_EACH * self.peers[&id].crowd.saturating_sub(2) as f32).min(WIDEST_SPREAD);
        let first = last.mul_f32(self.lot * spread);
        match gone {
            _ if !can_wait || from >= turns.until || (first..=last).contains(&gone) => at,
            _ if gone < first => from + (first - gone),
            _ => from + (turns.every - gone + first),
        }
    }
}
