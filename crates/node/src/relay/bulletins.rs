//! A post's bulletin says, in four bytes a flow, how far its readings have been delivered.
//!
//! Most copies on a carrier are of something that another carrier has delivered already. A bulletin releases
//! nothing, but it stops those copies from spreading. Only the `ember-wide` policy asks for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role, Seq, Wire, wire_struct};
use embermesh_trust::Signature;

use super::summary::Watermarks;
use crate::core::Core;

/// One that is not this much newer than the wisher's is not worth its airtime.
const WORTH_SENDING_AFTER_S: u32 = 60;
const REISSUE_AFTER_S: u32 = 10;
const KEPT_FOR: Duration = Duration::from_secs(1800);
pub(super) const MOST_WANTED: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    post: NodeId,
    /// In seconds of the post's steady time.
    edition: u32,
    delivered_below: Watermarks,
    signature: Signature,
}
wire_struct!(Bulletin { post, edition, delivered_below, signature });

fn signed_part(edition: u32, delivered_below: &Watermarks) -> Vec<u8> {
    let mut bytes = edition.to_bytes();
    delivered_below.encode(&mut bytes);
    bytes
}

#[derive(Default)]
pub struct Bulletins(BTreeMap<NodeId, (Arc<Bulletin>, Instant)>);

impl Bulletins {
    /// The pieces of a flow below this have no need of more copies.
    pub fn delivered_below(&self, id: &FlowId) -> Seq {
        self.0.get(&id.destination).map_or(0, |(bulletin, _)| bulletin.delivered_below.of(id))
    }

    /// Whether another hub, which has `editions`, knows much later news of `post`.
    pub fn is_behind(&self, post: NodeId, editions: &[(NodeId, u32)]) -> bool {
        let stale_from = self.edition(post).saturating_add(2 * WORTH_SENDING_AFTER_S);
        editions.iter().any(|&(other, edition)| other == post && edition > stale_from)
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, (_, heard_at)| now - *heard_at < KEPT_FOR);
    }

    fn edition(&self, post: NodeId) -> u32 {
        self.0.get(&post).map_or(0, |(bulletin, _)| bulletin.edition)
    }
}

impl Core {
    /// The editions that this hub has, for the posts whose readings it holds.
    pub(super) fn editions_held(&self) -> Vec<(NodeId, u32)> {
        let readings = self.flows.iter().filter(|(id, flow)| id.class == Class::Reading && !flow.held.is_empty());
        let mut posts: Vec<NodeId> = readings.map(|(id, _)| id.destination).collect();
        posts.extend(self.router.reachable_posts());
        posts.sort_unstable();
        posts.dedup();
        posts.retain(|&post| post != self.me && self.keyring.is_post(post) && self.tuning.notices);
        posts.into_iter().take(MOST_WANTED).map(|post| (post, self.relay.bulletins.edition(post))).collect()
    }

    /// This hub's bulletin of `post`, if it is well ahead of `edition`.
    pub(super) fn bulletin_after(&mut self, post: NodeId, edition: u32) -> Option<Bulletin> {
        if post == self.me && self.role == Role::Post {
            self.reissue_bulletin();
        }
        let (bulletin, _) = self.relay.bulletins.0.get(&post)?;
        (bulletin.edition >= edition.saturating_add(WORTH_SENDING_AFTER_S)).then(|| Bulletin::clone(bulletin))
    }

    pub(super) fn hear_bulletin(&mut self, bulletin: Bulletin) {
        if bulletin.edition <= self.relay.bulletins.edition(bulletin.post) {
            return;
        }
        let signed = signed_part(bulletin.edition, &bulletin.delivered_below);
        if self.keyring.is_genuine_bulletin(bulletin.post, &signed, &bulletin.signature) {
            self.relay.bulletins.0.insert(bulletin.post, (Arc::new(bulletin), self.clock.now()));
        } else {
            self.counters.rejected += 1;
        }
    }

    fn reissue_bulletin(&mut self) {
        let edition = (self.clock.steady_ms() / 1000) as u32;
        if edition < self.relay.bulletins.edition(self.me) + REISSUE_AFTER_S {
            return;
        }
        let mut delivered_below = Watermarks::default();
        for (id, ledger) in self.inbox.ledgers.iter().filter(|(id, _)| id.class == Class::Reading) {
            let prefix = ledger.published.arrived().iter().next().filter(|range| range.start == 0);
            delivered_below.raise(id, prefix.map_or(0, |range| range.end));
        }
        let signature = self.keyring.sign_bulletin(&signed_part(edition, &delivered_below));
        let bulletin = Bulletin { post: self.me, edition, delivered_below, signature };
        self.relay.bulletins.0.insert(self.me, (Arc::new(bulletin), self.clock.now()));
    }
}
