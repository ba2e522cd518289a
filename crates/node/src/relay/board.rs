//! The notices that a node keeps, to answer later offers and queries.

mod carried;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_keyring::Verified;
use embermesh_wire::control::QUESTION_LIFETIME;

use super::ends::Ends;
use super::queries::DOUBT_BELIEVED_FOR;
use crate::common::Common;
use carried::Carried;
pub use carried::CarriedNote;

/// By now few copies are left for a notice to answer. Without an end, a hub's board grows for days.
const PINNED_FOR: Duration = Duration::from_secs(7200);
/// Its carrier may come by the source only every few days.
const CARRIED_FOR: Duration = QUESTION_LIFETIME;
/// A meeting outlasts its link, so what was sent this long before it ended may never have arrived.
const UNCONFIRMED_FOR: Duration = Duration::from_secs(60);

struct Pinned {
    notice: Verified,
    at: Instant,
    doubts_until: Instant,
    /// Its source may hear it from nobody else.
    is_carried: bool,
    is_unsaved: bool,
    /// The neighbours on the way to its source that were sent it unasked, and when.
    passed_to: Vec<(NodeId, Instant)>,
}

impl Pinned {
    fn new(notice: Verified, now: Instant) -> Self {
        Self {
            notice,
            at: now,
            doubts_until: now + DOUBT_BELIEVED_FOR,
            is_carried: false,
            is_unsaved: false,
            passed_to: Vec::new(),
        }
    }
}

/// The latest notice heard for each of the flows most recently heard of.
#[derive(Default)]
pub struct NoticeBoard {
    by_flow: BTreeMap<FlowId, Pinned>,
    oldest_first: VecDeque<FlowId>,
    carried: Carried,
}

impl NoticeBoard {
    pub fn forget_old(&mut self, now: Instant) {
        self.by_flow.retain(|_, one| now - one.at < if one.is_carried { CARRIED_FOR } else { PINNED_FOR });
        if !self.carried.is_empty() || self.by_flow.values().any(|one| one.is_unsaved) {
            self.carried.save_soon(now);
        }
        if self.oldest_first.len() > self.by_flow.len() {
            self.oldest_first.retain(|id| self.by_flow.contains_key(id));
        }
    }

    pub fn forget_unless(&mut self, destination: NodeId, is_believed: impl Fn(&Verified) -> bool) {
        self.by_flow.retain(|id, one| id.destination != destination || is_believed(&one.notice));
        self.oldest_first.retain(|id| self.by_flow.contains_key(id));
    }

    pub fn get(&self, id: FlowId) -> Option<&Verified> {
        self.by_flow.get(&id).map(|one| &one.notice)
    }

    /// The pieces of a flow that this node can prove need go no further, by its own ledger or by a notice.
    pub fn known_outcomes(&self, common: &Common, ends: &dyn Ends, id: FlowId) -> Ranges {
        ends.published(id).unwrap_or_else(|| self.settled(id, common.router.route_of(id).is_some(), common.now()))
    }

    /// The pieces that the flow's notice shows need go no further.
    fn settled(&self, id: FlowId, has_route: bool, now: Instant) -> Ranges {
        let Some(Pinned { notice, doubts_until, .. }) = self.by_flow.get(&id) else { return Ranges::default() };
        // A destination that can be reached speaks for itself about its doubts.
        let believes_doubts = now < *doubts_until && !has_route;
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
        let (is_carried, is_unsaved) =
            self.by_flow.get(&id).map_or((false, false), |old| (old.is_carried, old.is_unsaved));
        self.by_flow.insert(id, Pinned { is_carried, is_unsaved, ..Pinned::new(notice.clone(), now) });
        if self.oldest_first.len() > limit
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.by_flow.remove(&oldest);
        }
    }

    /// Keeps the flow's notice until it is given to its source, through restarts too.
    pub fn carry(&mut self, id: FlowId, now: Instant) {
        if let Some(pinned) = self.by_flow.get_mut(&id) {
            (pinned.is_carried, pinned.is_unsaved) = (true, true);
            self.carried.save_soon(now);
        }
    }

    pub fn handle_passed(&mut self, id: FlowId, peer: NodeId, now: Instant) {
        if let Some(pinned) = self.by_flow.get_mut(&id) {
            pinned.passed_to.retain(|&(other, _)| other != peer);
            pinned.passed_to.push((peer, now));
        }
    }

    pub fn handle_parting(&mut self, peer: NodeId, now: Instant) {
        let is_lost = |&(to, at): &(NodeId, Instant)| to == peer && now - at < UNCONFIRMED_FOR;
        let lost = self.by_flow.iter().filter(|(_, one)| one.passed_to.iter().any(is_lost)).map(|(&id, _)| id);
        lost.collect::<Vec<_>>().into_iter().for_each(|id| self.carry(id, now));
    }

    /// The flow's notice is on its way to the source, which asks again if it does not come.
    pub fn handle_brought(&mut self, id: FlowId, now: Instant) {
        if let Some(pinned) = self.by_flow.get_mut(&id).filter(|pinned| pinned.is_carried) {
            (pinned.at, pinned.is_carried, pinned.is_unsaved) = (now, false, false);
            pinned.passed_to.clear();
        }
    }
}
