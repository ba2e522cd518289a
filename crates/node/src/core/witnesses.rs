//! Only a clock that was read before a restart can prove the time off, and a node may come back among strangers. So an
//! issuer with a task that only wall clocks call stale asks its former neighbours, wherever they are, what theirs show.
//!
//! The answer is a lower bound however long it takes, since a monotonic clock shows no less by then.

use embermesh_bundle::{Class, FlowId};
use embermesh_wire::control::{BRIEF_LIFETIME, Control};

use super::Core;
use crate::flow::every_epoch_of;

impl Core {
    /// Asks those that have not told it in a hello. Neighbours get their chance first.
    pub fn ask_witnesses(&mut self) {
        if !self.common.clock.guess_stands() {
            return;
        }
        for witness in self.common.clock.poll_witnesses(BRIEF_LIFETIME) {
            // What earlier starts have asked may still be here, and must not pile up.
            let controls = FlowId {
                destination: witness,
                source: self.common.me,
                class: Class::Control,
                epoch: self.common.epoch,
            };
            let mut earlier =
                self.common.flows.range(every_epoch_of(controls)).filter(|(id, _)| id.epoch != self.common.epoch);
            let is_brief = |lifetime_ms| u128::from(lifetime_ms) == BRIEF_LIFETIME.as_millis();
            let is_asked = earlier.any(|(_, flow)| flow.all().any(|held| is_brief(held.lifetime_ms)));
            if !is_asked && !self.common.neighbours.contains_key(&witness) {
                _ = self.source().send_control(witness, &Control::AskTime);
            }
        }
    }
}
