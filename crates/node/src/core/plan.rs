//! Planning a flow that has changed. Each part that has to do with it has its turn, and says when to look again.

use embermesh_bundle::{FlowId, Instant};

use super::Core;
use crate::inbox::Announcement;

impl Core {
    /// Brings a flow up to date, queues it wherever it has something to send, and sets its alarm.
    pub(super) fn plan(&mut self, id: FlowId) {
        let now = self.common.now();
        if self.common.flows.get(&id).is_some_and(|flow| flow.sweep_at.is_some_and(|at| at <= now)) {
            self.sweep(id);
        }
        let wake_at = if self.common.keyring.is_for_me(id) {
            self.plan_arrivals(id)
        } else {
            self.source().withholds_until(id).or_else(|| self.relaying().planner().plan_departures(id))
        };
        self.relaying().planner().finish(id, wake_at);
    }

    /// Moves a flow that ends here as far on as it can go, and returns when to try again.
    fn plan_arrivals(&mut self, id: FlowId) -> Option<Instant> {
        // The quarantine takes whatever is held here for genuine.
        if self.common.flows.get(&id).is_none_or(|flow| flow.destination.unchecked().is_empty()) {
            self.warden().review_quarantine(id);
        }
        let retry_at = [self.destination().admit_messages(id), self.obey_controls(id)];
        let pause = self.relaying().taker().notice_pause(id);
        let notice_at = match self.destination().poll_notice(id, pause) {
            Some(Announcement::Now { settled, doubted, next_page_at }) => {
                self.relaying().herald().announce(id, &settled, &doubted);
                next_page_at
            }
            Some(Announcement::Later(at)) => Some(at),
            None => None,
        };
        let wake_at = self.relaying().planner().plan_mirrors(id);
        retry_at.into_iter().chain([notice_at, wake_at]).flatten().min()
    }
}
