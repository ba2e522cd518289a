//! What a shell needs in order to let the machine sleep. docs/internals/sleep.md has the design.

use std::time::Duration;

use embermesh_api::status::FaultStatus;
use embermesh_bundle::{Instant, Now};

use super::Node;

/// The longest period that keeps the promises of 30 s. A message may need two wakings, and a few seconds in the second.
pub const PROMPT_WAKE_EVERY: Duration = Duration::from_secs(12);

impl Node {
    /// Until when the node needs neither processor nor radio. Ask once its replies, datagrams and commit are drained.
    ///
    /// It must be running again by then, with its radios on, and [`Node::poll_deadline`] does not bind meanwhile.
    /// The monotonic clock must count the sleep. It is always safe to wake sooner, or not to sleep at all.
    pub fn poll_sleep(&self, now: Now) -> Option<Instant> {
        let common = self.core.common();
        let is_idle =
            || !common.vault.is_committing() && common.replies.is_empty() && common.survey.deadline().is_none();
        self.link.poll_sleep(now.mono).filter(|_| is_idle())
    }

    /// Call it first when the machine has slept.
    pub fn handle_woken(&mut self, now: Now, slept: Duration) {
        self.core.common_mut().clock.tick(now);
        self.core.common_mut().counters.asleep_ms += slept.as_millis() as u64;
    }

    /// A neighbour that has just been asked for a mirror owes no answer before it wakes.
    pub(super) fn excuse_sleeping_mirrors(&mut self) {
        let common = self.core.common_mut();
        let now = common.now();
        if common.longest_sleep.is_some() {
            for neighbour in common.neighbours.values_mut().filter(|one| one.mirror_asked_at == Some(now)) {
                neighbour.mirror_asked_at = Some(self.link.listens_at(neighbour.node, now));
            }
        }
    }

    pub(super) fn slow_waking(&self) -> Option<FaultStatus> {
        let (period, waking) = (self.wake_every?, self.link.shortest_waking());
        let cause = if period > PROMPT_WAKE_EVERY {
            format!(
                "it wakes only every {period:?}, so delivery and a second disk can take over 30 s; {PROMPT_WAKE_EVERY:?} or less keeps them"
            )
        } else if period <= waking {
            format!("it cannot sleep, since a waking on its radios takes all of its {period:?}")
        } else {
            return None;
        };
        Some(FaultStatus { part: "power".into(), cause, for_s: self.core.common().clock.uptime().as_secs_f64() })
    }
}
