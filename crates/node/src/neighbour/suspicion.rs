//! How long a neighbour has sat on what it took, and whether that makes it a suspect.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Seq};

/// A neighbour on a live route that brings no word at all for this long may be discarding what it takes.
pub const SILENCE: Duration = Duration::from_secs(120);
/// One that brings word of other pieces may sit on this one for longer, as an honest relay does when overloaded.
const NEGLECT: Duration = Duration::from_secs(600);
/// No piece is held against a neighbour sooner.
const LEAST_WAIT: Duration = Duration::from_secs(20);

/// A flow's oldest unsettled piece, and whose move it has been since when.
#[derive(Clone, Copy, Debug)]
pub struct Stall {
    pub seq: Seq,
    pub with: NodeId,
    pub since: Instant,
}

/// Whether one neighbour is thought to discard what it takes.
#[derive(Debug, Default)]
pub struct Suspicion {
    /// Since when it has had custody on a live route with no notice coming back through it.
    unanswered_since: Option<Instant>,
    is_suspect: bool,
    /// Until then, no notice clears it.
    on_probation_until: Instant,
    /// The piece that had been its move for longest when its last meeting ended.
    left_over: Option<(FlowId, Stall)>,
}

impl Suspicion {
    pub fn is_suspect(&self) -> bool {
        self.is_suspect
    }

    /// A piece has been its move `since` then, and it `owes_word` unless it has asked for a pause. Returns when to look
    /// again, or `None` if it is now a suspect.
    pub fn handle_stall(&mut self, since: Instant, owes_word: bool, now: Instant, stretch: u32) -> Option<Instant> {
        let [silence, neglect, least_wait] = [SILENCE, NEGLECT, LEAST_WAIT].map(|span| span * stretch);
        let mut due = since + neglect;
        if owes_word {
            // If that time passed with nothing waiting on it, the count starts again.
            self.unanswered_since.take_if(|silent| now - *silent > silence + least_wait);
            due = due.min((*self.unanswered_since.get_or_insert(now) + silence).max(since + least_wait));
        }
        self.is_suspect = due <= now;
        if now >= since + neglect {
            // Its next notice would clear it before another route had been found.
            self.on_probation_until = now + silence;
        }
        (!self.is_suspect).then_some(due)
    }

    /// Returns whether that clears a suspect.
    pub fn handle_signed_word(&mut self, now: Instant) -> bool {
        self.unanswered_since = None;
        now >= self.on_probation_until && std::mem::take(&mut self.is_suspect)
    }

    /// It has brought another node's new message, so it does not discard everything. That clears no suspect.
    pub fn handle_proof_of_relaying(&mut self) {
        self.unanswered_since = None;
    }

    /// Its meeting has ended, with this as the `oldest` piece that was its move. Returns whether anything is held against it.
    pub fn suspend(&mut self, oldest: Option<(FlowId, Stall)>) -> bool {
        self.left_over = oldest.or(self.left_over);
        self.is_suspect || self.left_over.is_some()
    }

    /// The time for which it was `away` does not count against it.
    pub fn resume(&mut self, away: Duration) {
        let left_over = self.left_over.as_mut().map(|(_, stall)| &mut stall.since);
        self.unanswered_since.iter_mut().chain(left_over).for_each(|since| *since += away);
    }

    pub fn left_over(&self, id: FlowId) -> Option<Stall> {
        self.left_over.filter(|&(flow, _)| flow == id).map(|(_, stall)| stall)
    }
}
