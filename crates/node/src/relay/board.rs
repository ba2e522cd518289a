//! The notices that a node keeps, to answer later offers and queries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};

use crate::keyring::Verified;

/// A doubt is not final, so word of one goes stale.
pub(super) const DOUBT_BELIEVED_FOR: Duration = Duration::from_secs(3600);
/// By now few copies are left for a notice to answer. Without an end, a hub's board grows for days.
const PINNED_FOR: Duration = Duration::from_secs(7200);

/// The latest notice heard for each of the flows most recently heard of.
#[derive(Default)]
pub struct NoticeBoard {
    /// Each with when it was pinned.
    by_flow: BTreeMap<FlowId, (Verified, Instant)>,
    oldest_first: VecDeque<FlowId>,
}

impl NoticeBoard {
    pub fn forget_old(&mut self, now: Instant) {
        self.by_flow.retain(|_, (_, pinned_at)| now - *pinned_at < PINNED_FOR);
        if self.oldest_first.len() > self.by_flow.len() {
            self.oldest_first.retain(|id| self.by_flow.contains_key(id));
        }
    }

    pub fn forget_unless(&mut self, destination: NodeId, is_believed: impl Fn(&Verified) -> bool) {
        self.by_flow.retain(|id, (notice, _)| id.destination != destination || is_believed(notice));
        self.oldest_first.retain(|id| self.by_flow.contains_key(id));
    }

    pub fn get(&self, id: FlowId) -> Option<&Verified> {
        self.by_flow.get(&id).map(|(notice, _)| notice)
    }

    /// The pieces that the flow's notice shows need go no further.
    pub fn settled(&self, id: FlowId, has_route: bool, now: Instant) -> Ranges {
        let Some((notice, pinned_at)) = self.by_flow.get(&id) else { return Ranges::default() };
        // A destination that can be reached speaks for itself about its doubts.
        let believes_doubts = now - *pinned_at < DOUBT_BELIEVED_FOR && !has_route;
        if believes_doubts { notice.tally().arrived() } else { notice.needless() }
    }

    pub fn pin(&mut self, notice: &Verified, from: NodeId, now: Instant, limit: usize) {
        let (id, tally) = (notice.notice().0.flow, notice.tally());
        let is_fresh_doubt = from == id.destination && !tally.in_doubt.is_empty();
        let gives_up_more = |old: &Verified| !notice.needless().without(&old.needless()).is_empty();
        match self.get(id) {
            Some(old) if tally.tells_more_than(old.tally()) => {}
            Some(old) if gives_up_more(old) && !old.tally().tells_more_than(tally) => {}
            Some(old) if is_fresh_doubt && !old.tally().tells_more_than(tally) => {}
            Some(_) => return,
            None => self.oldest_first.push_back(id),
        }
        self.by_flow.insert(id, (notice.clone(), now));
        if self.oldest_first.len() > limit
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_flow.remove(&oldest);
        }
    }
}
