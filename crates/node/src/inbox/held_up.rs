//! A task can list one that a lost disk has run, and whose notice reaches their issuer only afterwards. Nobody will send
//! that one again, and the issuer need not know of the loss. So a device that is held up in this way says so.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, MessageId, Seq};

use crate::control::Control;
use crate::core::Core;

/// A missing task that is merely behind comes within this.
const FIRST_WAIT: Duration = Duration::from_secs(5);
const LONGEST_WAIT: Duration = Duration::from_secs(640);

/// The task at the head of a flow, and when to speak of it next.
#[derive(Clone, Copy, Debug)]
pub struct HeldUp {
    task: Seq,
    said_in: Option<MessageId>,
    due: Instant,
    wait: Duration,
}

impl Core {
    /// Tells the issuer if that is due, and returns when it next will be.
    pub(super) fn say_held_up(&mut self, id: FlowId, task: Seq) -> Instant {
        let now = self.now();
        let first = HeldUp { task, said_in: None, due: now + FIRST_WAIT, wait: FIRST_WAIT };
        let mut state = self.ledger_mut(id).held_up.filter(|state| state.task == task).unwrap_or(first);
        if state.due <= now {
            if !state.said_in.is_some_and(|message| self.is_holding(message)) {
                state.said_in = self.send_control(id.source, &Control::HeldUp(MessageId { flow: id, seq: task })).ok();
                state.wait = (2 * state.wait).min(LONGEST_WAIT);
            }
            state.due = now + state.wait;
        }
        self.ledger_mut(id).held_up = Some(state);
        state.due
    }
}
