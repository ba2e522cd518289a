//! Only a clock that was read before a restart can prove the time off, and a node may come back among strangers. So an
//! issuer with a task that only wall clocks call stale asks its former neighbours, wherever they are, what theirs show.
//!
//! The answer is a lower bound however long it takes, since a monotonic clock shows no less by then.

use embermesh_wire::control::BRIEF_LIFETIME;

use super::Core;

impl Core {
    /// Asks those that have not told it in a hello. Neighbours get their chance first.
    pub fn ask_witnesses(&mut self) {
        if !self.common.clock.guess_stands() {
            return;
        }
        for witness in self.common.clock.poll_witnesses(BRIEF_LIFETIME) {
            if !self.common.neighbours.contains_key(&witness) {
                self.source().ask_for_the_time(witness);
            }
        }
    }
}
