//! How a piece's share of the copies passes from holder to holder, and when a piece may go without one.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Ranges, Role, Seq};
use embermesh_routing::{Policy, Selection};
use embermesh_wire::Purpose;
use embermesh_wire::piece::NO_SHARE;

use super::view::View;
use crate::flow::Flow;

pub fn may_split(policy: Policy, class: Class, depth: u8, age_ms: u64) -> bool {
    depth != NO_SHARE && policy.depth_limit(class, Duration::from_millis(age_ms)).is_none_or(|limit| depth < limit)
}

/// The depths of the giver's piece and of the taker's, or `None` if it has no share for this purpose.
pub(super) fn divide(policy: Policy, class: Class, purpose: Purpose, depth: u8, age_ms: u64) -> Option<(u8, u8)> {
    match purpose {
        _ if may_split(policy, class, depth, age_ms) => {
            // Schemes without a bound never reach the value that means no share.
            let deeper = (depth + 1).min(NO_SHARE - 1);
            Some((deeper, deeper))
        }
        Purpose::Move if depth != NO_SHARE => Some((NO_SHARE, depth)),
        Purpose::Lift if class == Class::Bulk && depth != NO_SHARE => Some((NO_SHARE, depth)),
        Purpose::Forward | Purpose::Mirror => Some((depth, NO_SHARE)),
        Purpose::Lift if matches!(class, Class::Reading | Class::Control) => Some((depth, NO_SHARE)),
        _ => None,
    }
}

impl View<'_> {
    /// Whether hubs swap a flow's copies by the manifest, however near they are.
    pub(super) fn is_swapped(&self, id: FlowId) -> bool {
        id.class.is_urgent() || (id.class == Class::Reading && self.keyring.is_post(id.destination))
    }

    /// Whether readings go to such a partner even without a share. A restart forgets what was left of one, and a long path uses
    /// it up. Only a hub with a much better wait takes them, so each hub gets one copy at most.
    pub(super) fn needs_no_share(&self, partner: Role, selection: Selection) -> bool {
        let limit = self.tuning.policy.depth_limit(Class::Reading, Duration::ZERO);
        ![self.role, partner].contains(&Role::Sensor) && limit.is_some_and(|limit| selection.most_depth >= limit)
    }

    /// Whether [such a partner](Self::needs_no_share) may have asked for pieces of this flow.
    pub(super) fn lists_without_share(&self, id: FlowId) -> bool {
        self.scheme.swaps_readings() && self.role != Role::Sensor && id.class == Class::Reading && self.is_swapped(id)
    }

    /// Whether a flow's pieces go on without a share once they are [`LATE`]. They have few shares, and those may have
    /// been lost on air, or have burnt, or be on carriers that never come near the destination.
    pub(super) fn outlives_shares(&self, id: FlowId) -> bool {
        self.scheme.swaps_readings() && !self.is_swapped(id)
    }
}

impl Flow {
    /// Carriers that drive elsewhere can use up a control message's shares, so whoever owes one gives it to any hub.
    pub(super) fn needing_no_share(&self, id: FlowId) -> Ranges {
        if id.class == Class::Control { self.owed() } else { Ranges::default() }
    }

    pub(super) fn set_share(&mut self, seq: Seq, depth: u8, may_split: bool) {
        self.holdings.set_depth(seq, depth);
        self.relay.no_share.remove(seq..seq + 1);
        self.note_share(seq, depth, may_split);
    }
}
