//! A *roll call*. When several children have alerts, many more may have, and their knocks would only collide. So the parent
//! asks each in a turn, which takes under half of the airtime that knocks would at best.

use std::time::Duration;

use embermesh_bundle::Instant;
use embermesh_hop::timing::NEVER;

use super::Parent;
use super::schedule::Claim;

/// So many urgent turns that are wanted at once start one.
const ALERTS: usize = 2;
/// None starts so soon after the last, or after a task, whose receipt is urgent too.
const APART: Duration = Duration::from_secs(60);
const AFTER_A_TASK: Duration = Duration::from_secs(10);

impl Parent {
    /// Begins one if these claims call for that. Returns whether it has.
    pub(super) fn begin_roll_call(&mut self, claims: &[Claim], now: Instant) -> bool {
        if claims.iter().any(Claim::has_task) {
            self.roll_from = self.roll_from.max(now + AFTER_A_TASK);
        }
        if claims.iter().filter(|claim| claim.has_urgent_turn() && !claim.is_lent).count() < ALERTS {
            return false;
        }
        // While alerts go on waiting, those that it has found are enough to fill the air.
        if now < std::mem::replace(&mut self.roll_from, now + APART) {
            return false;
        }
        self.members.iter_mut().for_each(|member| member.call_on(now));
        self.pace.narrow_gap();
        true
    }

    pub(super) fn is_calling_roll(&self) -> bool {
        self.members.iter().any(|member| member.called_at < NEVER)
    }
}
