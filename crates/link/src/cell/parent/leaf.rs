//! A parent's leaves. One listens only after it has spoken, so all that is for it goes with the answers to its frames.
//!
//! Each of its frames is answered. Data comes with a turn in which to acknowledge it, and the answer to that brings more. So an
//! answer with no turn tells the leaf that nothing more waits.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_hop::timing::NEVER;

use super::Parent;
use super::member::Member;

/// A leaf is given up once it has missed so many periods. It repeats a frame that has no answer, so that takes more than loss.
const PERIODS_MISSED: u32 = 2;

impl Member {
    /// By lane, from when something may be begun with it.
    pub fn listens_at(&self) -> [Instant; 2] {
        if self.leaf.is_some() && self.owed.is_none() { [NEVER; 2] } else { self.vigil.listens_at }
    }
}

impl Parent {
    /// When each leaf is to be given up, if it may also have spent so long on its `tries`.
    pub fn leaves_lost_at(&self, tries: impl Fn(NodeId) -> Duration) -> impl Iterator<Item = (Instant, NodeId)> {
        self.members.iter().filter_map(move |member| {
            let period = Duration::from_secs(member.leaf.filter(|_| member.is_seated())?.period_s.into());
            Some((member.vigil.proven_at + period * PERIODS_MISSED + tries(member.node), member.node))
        })
    }
}
