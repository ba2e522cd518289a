//! A post's bulletin says how far it has each flow of readings, in about four bytes a flow under one signature.
//!
//! It spreads from partner to partner, and stops the copying of what has been delivered. It is too rough to release
//! a promise, which takes a [notice](super::notices).

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role, Seq, wire_struct};
use embermesh_routing::Profile;
use embermesh_trust::{Certificate, Signature};

use super::parcels::Contents;
use super::summary::Watermarks;
use crate::core::{Core, flows_to};
use crate::flow::Proof;

/// A partner is asked for a bulletin only if that is fresher by this much.
const FRESHER_BY_S: u16 = 100;
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// By now few copies of what a flow last brought are still being passed on.
const LISTED_FOR: Duration = Duration::from_secs(7200);
const SIGNED_FOR: Duration = Duration::from_secs(5);
/// A carrier that expects to reach a post this soon is offered its readings all the time.
const NEAR: Duration = Duration::from_secs(600);
/// For fewer flows, their notices cost less than the bulletin.
const LEAST_FLOWS: usize = 5;
const MOST_KEPT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    pub post: NodeId,
    pub marks: Watermarks,
    pub certificate: Option<Box<Certificate>>,
    pub signature: Signature,
}
wire_struct!(Bulletin { post, marks, certificate, signature });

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
pub(super) struct Bulletins {
    by_post: BTreeMap<NodeId, Dated>,
    /// When each was last asked for, so that several partners do not all send it.
    asked: BTreeMap<NodeId, Instant>,
}

impl Bulletins {
    /// Everything in the flow below this has reached its post.
    pub fn mark(&self, id: &FlowId) -> Seq {
        let dated = self.by_post.get(&id.destination).filter(|_| id.class == Class::Reading);
        dated.map_or(0, |dated| dated.bulletin.marks.of(id))
    }

    fn age_s(&self, post: NodeId, now: Instant) -> u16 {
        self.by_post.get(&post).map_or(u16::MAX, |dated| dated.age_s(now))
    }

    fn keep(&mut self, bulletin: Box<Bulletin>, age_s: u16, now: Instant) {
        self.by_post.insert(bulletin.post, Dated { bulletin, age_s, at: now });
        let oldest = self.by_post.iter().max_by_key(|(_, dated)| dated.age_s(now)).map(|(&post, _)| post);
        if let Some(oldest) = oldest.filter(|_| self.by_post.len() > MOST_KEPT) {
            self.by_post.remove(&oldest);
        }
    }
}

impl Core {
    /// The bulletins that this node could give, and how many seconds old they are.
    pub(super) fn bulletins_at_hand(&self, profile: &Profile) -> Vec<(NodeId, u16)> {
        let is_of_use = |post: NodeId| post != self.me && profile.prospect(post).is_some();
        let kept = self.relay.bulletins.by_post.iter().filter(|&(&post, _)| is_of_use(post));
        let own = self.writes_bulletins().then_some((self.me, 0));
        kept.map(|(&post, dated)| (post, dated.age_s(self.now()))).chain(own).collect()
    }

    /// Asks a partner for each bulletin that matters here and is much fresher there.
    pub(super) fn ask_for_bulletins(&mut self, peer: NodeId, at_hand: &[(NodeId, u16)]) {
        let now = self.now();
        self.relay.bulletins.asked.retain(|_, at| now - *at < ANSWER_WITHIN);
        for &(post, age_s) in at_hand.iter().take(MOST_KEPT + 1) {
            let is_fresher = age_s.saturating_add(FRESHER_BY_S) < self.relay.bulletins.age_s(post, now);
            if is_fresher && !self.relay.bulletins.asked.contains_key(&post) && self.has_use_for_bulletin(post) {
                self.relay.bulletins.asked.insert(post, now);
                self.send_parcel(peer, Contents::AskForBulletin(post));
            }
        }
    }

    pub(super) fn bulletin_of(&mut self, post: NodeId) -> Option<Contents> {
        let now = self.now();
        let is_current = self.relay.bulletins.by_post.get(&post).is_some_and(|own| now - own.at < SIGNED_FOR);
        if post == self.me && self.writes_bulletins() && !is_current {
            let bulletin = self.keyring.sign_bulletin(self.own_marks());
            self.relay.bulletins.keep(Box::new(bulletin), 0, now);
        }
        let dated = self.relay.bulletins.by_post.get(&post)?;
        Some(Contents::Bulletin { bulletin: dated.bulletin.clone(), age_s: dated.age_s(now) })
    }

    pub(super) fn hear_bulletin(&mut self, bulletin: Box<Bulletin>, age_s: u16) {
        let (post, now) = (bulletin.post, self.now());
        if post == self.me || age_s >= self.relay.bulletins.age_s(post, now) {
            return;
        }
        if !self.keyring.is_genuine_bulletin(&bulletin) {
            self.counters.rejected += 1;
            return;
        }
        self.relay.bulletins.keep(bulletin, age_s, now);
        for (&id, flow) in self.flows.range_mut(flows_to(post)) {
            let stale =
                flow.held().intersection(&Ranges::from(0..self.relay.bulletins.mark(&id))).without(&flow.owed());
            // One that a neighbour counts on this node for waits for its notice.
            let stale = stale.without(&flow.counted_on());
            if !stale.is_empty() {
                flow.discard(&stale, Proof::Spare, &mut self.vault);
                self.dirty.insert(id);
            }
        }
    }

    fn writes_bulletins(&self) -> bool {
        self.role == Role::Post && self.scheme.swaps_readings() && self.tuning.notices
    }

    /// It has copies for the post that may be stale, or is near enough to be offered them.
    fn has_use_for_bulletin(&self, post: NodeId) -> bool {
        let is_near = self.role.is_carrier()
            && !self.scheme.is_gathered()
            && self.scheme.expected_wait(post, self.now()).is_some_and(|wait| wait < NEAR);
        let mut may_be_stale = self.flows.range(flows_to(post)).filter(|&(id, flow)| {
            let newest = if self.role == Role::Sensor { flow.stowed.last() } else { flow.held().last() };
            id.class == Class::Reading && newest.is_some_and(|seq| seq >= self.relay.bulletins.mark(id))
        });
        post != self.me && self.keyring.is_post(post) && (is_near || may_be_stale.nth(LEAST_FLOWS - 1).is_some())
    }

    /// The flows that have changed most lately, each up to its first gap.
    fn own_marks(&self) -> Watermarks {
        let readings = self.inbox.ledgers().iter().filter(|(id, _)| id.class == Class::Reading);
        let mut recent: Vec<_> = readings
            .map(|(&id, ledger)| (self.clock.least_age(ledger.touched), id, ledger))
            .filter(|&(idle_for, ..)| idle_for < LISTED_FOR)
            .collect();
        recent.sort_unstable_by_key(|&(idle_for, id, _)| (idle_for, id));
        let first_gap =
            |arrived: Ranges| arrived.iter().next().filter(|first| first.start == 0).map_or(0, |one| one.end);
        let marks = recent.into_iter().map(|(_, id, ledger)| (id, first_gap(ledger.published.arrived())));
        Watermarks::new(marks, self.now().as_millis() as u8)
    }
}
