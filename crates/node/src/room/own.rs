//! Room for this node's own messages, which stay until their receipts come.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, NodeId};
use embermesh_routing::Zeal;
use embermesh_store::Full;

use super::{FILLS_A_GAP, HALF_OF_THE_CAP, OWN, PASSING, URGENT};
use crate::core::Core;
use crate::flow::Flow;

/// What tasks leave for messages to a destination that can be reached.
const TRICKLE_BYTES: u64 = 6 << 10;
/// What a trickle leaves for a question to its destination.
const QUESTION_BYTES: u64 = 256;
const RECENT_MS: u64 = 30_000;
const SOUGHT_FOR: Duration = Duration::from_secs(30);
const MOST_SOUGHT: usize = 16;

impl Core {
    pub fn largest_message(&self) -> u64 {
        // Each piece of 2 KiB is stored with up to 10% more.
        self.share(OWN) * 9 / 10
    }

    pub fn admit_own(&mut self, id: FlowId, bytes: u64) -> Result<(), Full> {
        let level = match id.class {
            Class::Control => FILLS_A_GAP,
            Class::Task | Class::Alert => self.level_for_own_tasks(bytes),
            Class::Reading | Class::Bulk => OWN,
        };
        // Room that is only kept for arrivals, which may never come, does not make a half-empty store refuse.
        self.fits(level, bytes).or_else(|_| self.fits_beside(0, HALF_OF_THE_CAP, bytes)).or_else(|_| {
            self.evict_spares(bytes);
            self.fits_as_own_trickle(id, bytes).or_else(|_| self.fits(level, bytes))
        })
    }

    /// In a small store, what lies above the usual level is too few bytes for a trickle and its keys. So tasks that
    /// have had more than their own margin stop sooner.
    fn level_for_own_tasks(&self, bytes: u64) -> u64 {
        let is_tight = self.fits(OWN, bytes).is_err();
        if !is_tight || self.urgent_bytes() + bytes <= self.share(URGENT - OWN) {
            return URGENT;
        }
        let left_bytes = TRICKLE_BYTES + self.outbox.keys.bytes_to_come(&self.vault);
        let top_bytes = self.share(FILLS_A_GAP).min(self.ceiling_bytes());
        (top_bytes.saturating_sub(left_bytes) / self.share(1).max(1)).clamp(OWN, URGENT)
    }

    /// A few bytes of this node's own may go higher if they will soon be gone again. So may the only message in the
    /// store, since no delivery could make more room for it.
    fn fits_as_own_trickle(&mut self, id: FlowId, bytes: u64) -> Result<(), Full> {
        let is_alone = self.outbox.bytes_reserved() == 0 && self.flows.values().all(|flow| flow.bytes == 0);
        if !is_alone && !self.is_passing(id, |flow| self.own_bytes_waiting(flow)) {
            self.seek_for_refused(id.destination);
            return Err(Full::Cap);
        }
        // In a small store the margin would go to the keys of all that passes, or to tasks that are stuck.
        let urgent_bytes = self.urgent_bytes();
        let level = FILLS_A_GAP.min(PASSING + (self.outbox.keys.most_bytes() + urgent_bytes) / self.share(1).max(1));
        self.fits(level, bytes + QUESTION_BYTES)
    }

    fn urgent_bytes(&self) -> u64 {
        self.flows.iter().filter(|(one, _)| one.class.is_urgent()).map(|(_, flow)| flow.bytes).sum()
    }

    /// Only a search shows whether a device can be reached, and otherwise only what is in the store starts one.
    fn seek_for_refused(&mut self, destination: NodeId) {
        let (now, sought) = (self.now(), &mut self.outbox.refused_until);
        sought.retain(|_, until| *until > now);
        if self.router.route(destination).is_none() && (sought.len() < MOST_SOUGHT || sought.contains_key(&destination))
        {
            sought.insert(destination, now + SOUGHT_FOR);
            self.router.seek(destination, self.keyring.is_post(destination), Zeal::Eager, now);
        }
    }

    /// A node's own messages stay until their receipts come, so all count. But after a destination has lost its disk,
    /// the older ones wait for its operator, and say nothing of the path.
    fn own_bytes_waiting(&self, flow: &Flow) -> u64 {
        if flow.in_doubt.is_empty() {
            return flow.bytes_of(&flow.held.without(&flow.blocked(self.now())));
        }
        let recent = flow.all().rev().take_while(|held| self.clock.age(held.stamp).least < RECENT_MS);
        recent.map(|held| u64::from(held.bytes)).sum()
    }
}
