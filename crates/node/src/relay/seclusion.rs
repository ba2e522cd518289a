//! Where no carrier comes, the only ways out are fixed links that come and go. Nobody knows where those are, or when.
//!
//! What is for a post retraces that post's news. A device sends no news, so what is for one goes to every sensor of a
//! small island, and waits there for any link.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId};

use crate::core::Core;

/// News that is heard this soon after a carrier has gone probably came with it.
const NEWS_SPREADS_WITHIN: Duration = Duration::from_secs(120);
/// A neighbour that tells of a post may be about to offer a route there.
const ADVERT_WITHIN: Duration = Duration::from_secs(1);
const SECLUDED_AFTER: Duration = Duration::from_secs(1800);
/// Until then a route is likely to turn up, and would make the copies needless.
pub(super) const FLOODED_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
pub(super) enum Carriers {
    #[default]
    NeverSeen,
    InReach,
    LeftAt(Instant),
}

impl Carriers {
    /// When there will have been none for `span`.
    fn absent_by(self, span: Duration) -> Option<Instant> {
        match self {
            Self::NeverSeen => Some(Instant::ZERO),
            Self::InReach => None,
            Self::LeftAt(at) => Some(at + span),
        }
    }
}

impl Core {
    pub(super) fn review_carriers(&mut self) {
        if self.router.hubs().any(|(hub, _)| !self.keyring.is_post(hub)) {
            self.relay.carriers = Carriers::InReach;
        } else if matches!(self.relay.carriers, Carriers::InReach) {
            self.relay.carriers = Carriers::LeftAt(self.now());
        }
    }

    /// The sensor that is a step toward `post`, and from when it may be used.
    pub(super) fn way_of_news(&self, post: NodeId) -> Option<(NodeId, Instant)> {
        let (informant, heard_at) = self.scheme.informant(post)?;
        // Since an earlier meeting it may have restarted, and have this node's own news for its best. That would be a loop.
        let met_at = self.neighbours.get(&informant)?.opened_at;
        let counts_from = self.relay.carriers.absent_by(NEWS_SPREADS_WITHIN)?.max(met_at);
        (heard_at >= counts_from).then_some((informant, heard_at + ADVERT_WITHIN))
    }

    /// From when a flow with no route is copied to every sensor in earshot, with or without a share.
    pub(super) fn floods_from(&self, id: FlowId) -> Option<Instant> {
        let from = self.relay.carriers.absent_by(SECLUDED_AFTER)?;
        let may_flood =
            self.scheme.swaps_readings() && !self.role.is_carrier() && !self.keyring.is_post(id.destination);
        (may_flood && self.router.knows_whole_island()).then_some(from)
    }
}
