//! A keeper stops sending what its destination has in doubt, but does not take that for the last word. The doubt may
//! be settled out of its hearing, or the destination may lose that disk too. So it asks again, ever more slowly.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Ranges};
use embermesh_routing::Zeal;

use super::notices::DOUBT_BELIEVED_FOR;
use crate::core::Core;

const FIRST_WAIT: Duration = Duration::from_secs(10);
const LONGEST_WAIT: Duration = Duration::from_secs(640);
/// A task's doubt ends a minute after its device's application reads, so its keepers ask more often.
const LONGEST_WAIT_FOR_TASKS: Duration = Duration::from_secs(40);
/// With no route to ask along, the pieces themselves go again, once no carrier would turn them back.
const RESEND_AFTER: Duration = DOUBT_BELIEVED_FOR.saturating_mul(2);

#[derive(Debug)]
pub struct Recheck {
    had_route: bool,
    /// When the pieces were put aside, or last asked about.
    asked_at: Instant,
    due: Instant,
    wait: Duration,
}

impl Core {
    /// Asks about the flow's pieces in doubt if that is due, and returns when it next will be.
    pub(super) fn recheck_doubts(&mut self, id: FlowId) -> Option<Instant> {
        let now = self.now();
        let Some(flow) = self.flows.get_mut(&id).filter(|flow| !flow.in_doubt.is_empty()) else {
            self.relay.rechecks.remove(&id);
            return None;
        };
        // Whoever has just handed these over is counting on this node to move them.
        flow.in_doubt.subtract(flow.holdings.custody());
        let (doubted, route) = (flow.in_doubt.clone(), self.router.route(id.destination));
        if route.is_none() {
            self.router.seek(id.destination, self.keyring.is_post(id.destination), Zeal::Patient, now);
        }
        let first = Recheck { had_route: true, asked_at: now, due: now + FIRST_WAIT, wait: FIRST_WAIT };
        let recheck = self.relay.rechecks.entry(id).or_insert(first);
        let had_route = std::mem::replace(&mut recheck.had_route, route.is_some());
        if route.is_some() && !had_route {
            (recheck.due, recheck.wait) = (recheck.due.min(recheck.asked_at + FIRST_WAIT), FIRST_WAIT);
        }
        if now < recheck.due {
            return Some(recheck.due);
        }
        let longest = if id.class == Class::Task && route.is_some() { LONGEST_WAIT_FOR_TASKS } else { LONGEST_WAIT };
        recheck.wait = (2 * recheck.wait).min(longest);
        recheck.due = now + recheck.wait;
        let due = recheck.due;
        if let Some(hop) = route {
            recheck.asked_at = now;
            self.send_question(hop.via, id, doubted);
        } else if now - recheck.asked_at >= RESEND_AFTER {
            self.send_again(id, &doubted);
        }
        Some(due)
    }

    /// Nobody on the way to the destination knows of `pieces`. That counts only as the answer to a question.
    pub(super) fn hear_doubts_are_wanted(&mut self, id: FlowId, pieces: &Ranges) {
        if self.relay.rechecks.get(&id).is_some_and(|recheck| self.now() - recheck.asked_at < recheck.wait) {
            self.send_again(id, pieces);
        }
    }

    fn send_again(&mut self, id: FlowId, pieces: &Ranges) {
        let resumed = self.flow_mut(id).in_doubt.extract(pieces);
        self.take_up_again(id, &resumed);
    }
}
