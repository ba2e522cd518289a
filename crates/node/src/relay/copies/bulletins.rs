//! A post's bulletin says how far it has each flow of readings, in about four bytes a flow under one signature.
//!
//! It spreads from partner to partner, and stops the copying of what has been delivered. It is too rough to release
//! a promise, which takes a [notice](crate::relay::notices).

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role, Seq};
use embermesh_routing::Profile;
use embermesh_wire::parcel::{Bulletin, Contents, Lot, Watermarks};

use crate::flow::flows_to;
use crate::relay::view::View;

/// A partner is asked for a bulletin only if that is fresher by this much.
const FRESHER_BY_S: u16 = 100;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// By now few copies of what a flow last brought are still being passed on.
const LISTED_FOR: Duration = Duration::from_secs(7200);
/// A carrier that expects to reach a post this soon is offered its readings all the time.
const NEAR: Duration = Duration::from_secs(600);
/// For fewer flows, their notices cost less than the bulletin.
const LEAST_FLOWS: usize = 5;
const MOST_KEPT: usize = 16;

/// `flows` gives how long each has been idle, and what of it has arrived. Those that changed most lately are listed,
/// each up to its first gap.
pub fn bulletin_marks(flows: impl Iterator<Item = (Duration, FlowId, Ranges)>, now: Instant) -> Watermarks {
    let mut recent: Vec<_> =
        flows.filter(|&(idle_for, id, _)| id.class == Class::Reading && idle_for < LISTED_FOR).collect();
    recent.sort_unstable_by_key(|&(idle_for, id, _)| (idle_for, id));
    let first_gap = |arrived: Ranges| arrived.iter().next().filter(|first| first.start == 0).map_or(0, |one| one.end);
    Watermarks::new(recent.into_iter().map(|(_, id, arrived)| (id, first_gap(arrived))), now.as_millis() as u8)
}

/// The readings here that a bulletin covers.
pub(super) fn stale_spares(bulletin: &Bulletin, view: &View) -> Vec<Lot> {
    let flows = [bulletin.post, NodeId::ANY_POST].into_iter().flat_map(|post| view.flows.range(flows_to(post)));
    let readings = flows.filter(|&(&id, _)| id.class == Class::Reading && !view.keyring.is_for_me(id));
    readings.map(|(&id, _)| (id, (0..bulletin.marks.of(&id)).into())).collect()
}

struct Dated {
    bulletin: Box<Bulletin>,
    /// Its age was this at that time.
    age_s: u16,
    at: Instant,
}

impl Dated {
    fn age_s(&self, now: Instant) -> u16 {
        self.age_s.saturating_add((now - self.at).as_secs().try_into().unwrap_or(u16::MAX))
    }
}

#[derive(Default)]
pub struct Bulletins {
    by_post: BTreeMap<NodeId, Dated>,
    /// When each was last asked for, so that several partners do not all send it.
    asked: BTreeMap<NodeId, Instant>,
}

impl Bulletins {
    /// Everything in the flow below this has reached its post.
    pub fn mark(&self, id: &FlowId) -> Seq {
        let last_post = if id.is_for_any_post() { NodeId(u32::MAX) } else { id.destination };
        let bulletins = self.by_post.range(id.destination..=last_post).filter(|_| id.class == Class::Reading);
        bulletins.map(|(_, dated)| dated.bulletin.marks.of(id)).max().unwrap_or(0)
    }

    pub fn age_s(&self, post: NodeId, now: Instant) -> u16 {
        self.by_post.get(&post).map_or(u16::MAX, |dated| dated.age_s(now))
    }

    pub(super) fn keep(&mut self, bulletin: Box<Bulletin>, age_s: u16, now: Instant) {
        self.by_post.insert(bulletin.post, Dated { bulletin, age_s, at: now });
        let oldest = self.by_post.iter().max_by_key(|(_, dated)| dated.age_s(now)).map(|(&post, _)| post);
        if let Some(oldest) = oldest.filter(|_| self.by_post.len() > MOST_KEPT) {
            self.by_post.remove(&oldest);
        }
    }

    pub(super) fn forget(&mut self, post: NodeId) {
        self.by_post.remove(&post);
    }

    pub fn parcel(&self, post: NodeId, now: Instant) -> Option<Contents> {
        let dated = self.by_post.get(&post)?;
        Some(Contents::Bulletin { bulletin: dated.bulletin.clone(), age_s: dated.age_s(now) })
    }

    /// The bulletins that this node could give, and how many seconds old they are.
    pub(super) fn at_hand(&self, view: &View, profile: &Profile) -> Vec<(NodeId, u16)> {
        let kept = self.by_post.iter().filter(|&(&post, _)| post != view.me && profile.prospect(post).is_some());
        let own = view.writes_bulletins().then_some((view.me, 0));
        kept.map(|(&post, dated)| (post, dated.age_s(view.now))).chain(own).collect()
    }

    /// The posts to ask a partner about: their bulletins matter here, and are much fresher there.
    pub(super) fn poll_missing(&mut self, view: &View, at_hand: &[(NodeId, u16)]) -> Vec<NodeId> {
        self.asked.retain(|_, at| view.now - *at < ANSWER_WITHIN);
        let is_missing = |&&(post, age_s): &&(NodeId, u16)| {
            age_s.saturating_add(FRESHER_BY_S) < self.age_s(post, view.now)
                && !self.asked.contains_key(&post)
                && self.is_of_use(view, post)
        };
        let posts: Vec<_> = at_hand.iter().take(MOST_KEPT + 1).filter(is_missing).map(|&(post, _)| post).collect();
        self.asked.extend(posts.iter().map(|&post| (post, view.now)));
        posts
    }

    /// This node has copies for the post that may be stale, or is near enough to be offered them.
    fn is_of_use(&self, view: &View, post: NodeId) -> bool {
        let is_near = view.role.is_carrier()
            && !view.scheme.is_gathered()
            && view.scheme.expected_wait(post, view.now).is_some_and(|wait| wait < NEAR);
        let wait_for = |post| view.scheme.expected_wait(post, view.now);
        let is_likeliest = view.role != Role::Post && wait_for(post) == wait_for(NodeId::ANY_POST);
        let for_any_post = view.flows.range(flows_to(NodeId::ANY_POST)).take_while(|_| is_likeliest);
        let mut may_be_stale = view.flows.range(flows_to(post)).chain(for_any_post).filter(|&(id, flow)| {
            let newest = if view.role == Role::Sensor { flow.relay.cached.last() } else { flow.held().last() };
            id.class == Class::Reading && newest.is_some_and(|seq| seq >= self.mark(id))
        });
        // A gathering that meets the post is offered no copies, and notices clear those that it has.
        let is_with_it = view.scheme.is_gathered() && view.neighbours.contains_key(&post);
        post != view.me
            && !is_with_it
            && view.keyring.is_post(post)
            && (is_near || may_be_stale.nth(LEAST_FLOWS - 1).is_some())
    }
}
