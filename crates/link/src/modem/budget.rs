//! One modem's share of a crowded channel.
//!
//! Every datagram runs up a debt of its airtime, and the debt is paid off at the radio's share of the time. That share has
//! no limit among a few. In a crowd it shrinks as the radio's tries fail, and as a neighbour hears more than it does.
//!
//! What is *on the way* of messages is slowed only by the back-off. All else is *talk*, which waits while the radio is in
//! debt. So messages go first, and a whole crowd's talk stays within a fixed part of a channel that is in trouble.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};

use super::Modem;
use super::peer::Peer;
use crate::ip::FEW;
use crate::{Lane, Outbound};

/// The shares of a crowd in trouble add up to one part in this many. Senders that cannot hear each other carry little more.
const CHANNEL_PARTS: f32 = 8.0;
/// The trouble is complete once this share of the tries fails, at this load. On idle air they fail for other reasons.
const FAILING: f32 = 0.5;
const BUSY: f32 = 0.2;
/// On even ground a neighbour may hear so many times as many as this radio. Any more are *hidden* from it.
const UNEVEN: f32 = 1.5;
/// Talk may go on up to a debt of so many frames. What is run up beyond the second is forgiven.
const CREDIT: f32 = 1.0;
const MOST_DEBT: f32 = 4.0;
/// Some talk mends routes, so even a radio that is never out of debt talks this often.
const LONGEST_SILENCE: Duration = Duration::from_secs(180);
/// A hub that has left so many calls unanswered may be deaf to this radio.
const PATIENT_CALLS: u8 = 32;

#[derive(Default)]
pub struct Budget {
    /// In airtime, as of `counted_at`.
    debt: Duration,
    counted_at: Instant,
    /// How many times its airtime a datagram takes to pay for.
    stretch: f32,
    /// When it last talked, or could have.
    pub talked_at: Instant,
}

impl Modem {
    /// Counts a datagram that has just been sent, whatever it was.
    pub(super) fn spend(&mut self, bytes: usize) {
        self.access.sent(self.now, bytes);
        self.review_budget();
        if self.budget.debt <= self.access.frames(CREDIT) {
            self.budget.talked_at = self.now;
        }
        if self.budget.stretch > 1.0 {
            self.budget.debt = (self.budget.debt + self.access.airtime(bytes)).min(self.access.frames(MOST_DEBT));
        }
    }

    pub(super) fn review_budget(&mut self) {
        // What drowns a neighbour may well reach its own receiver, so hidden rivals count whether or not tries fail.
        let hidden = self.hidden_among(self.largest_crowd);
        let trouble =
            (self.access.failing / FAILING).min(1.0).powi(2) * (self.access.load.peak(self.now) / BUSY).min(1.0);
        let rivals = hidden + trouble * (self.widest_crowd().saturating_sub(FEW) as f32 - hidden);
        // A hub is the other end for all whom it hears.
        let shares = if self.role == Role::Sensor { 1 } else { self.crowd.max(1) };
        let (stretch, budget) = (CHANNEL_PARTS * rivals / shares as f32, &mut self.budget);
        let paid = (self.now - budget.counted_at).div_f32(budget.stretch.max(1.0));
        budget.debt = if stretch > 1.0 { budget.debt.saturating_sub(paid) } else { Duration::ZERO };
        (budget.counted_at, budget.stretch) = (self.now, stretch);
    }

    /// When it may next talk.
    pub fn talk_gate(&self) -> Instant {
        let Budget { debt, counted_at, stretch, talked_at } = self.budget;
        let excess = debt.checked_sub(self.access.frames(CREDIT));
        excess.map_or(Instant::ZERO, |excess| (counted_at + excess.mul_f32(stretch)).min(talked_at + LONGEST_SILENCE))
    }

    /// Its share of the time, while it is too deep in debt to talk.
    pub fn rationed_to(&self, now: Instant) -> Option<f32> {
        (now < self.talk_gate()).then(|| self.budget.stretch.recip())
    }

    /// A neighbour is watched only once it has been sent something, so a message's first frame would pass for talk.
    pub(super) fn find_ways(&mut self, source: &mut dyn Outbound) {
        self.uplink = source.next_hop(NodeId::ANY_POST);
        let is_budgeted = self.role == Role::Sensor && self.budget.stretch > 1.0;
        for (&id, meeting) in &mut self.meetings {
            let is_under_way = meeting.has_message && meeting.exchange.awaits_ack();
            meeting.has_message = is_budgeted && (is_under_way || source.has_message_for(id));
        }
    }

    /// Whether what it has for this peer waits for the budget. Nothing makes way for that.
    pub(super) fn is_held_back(&self, id: NodeId) -> bool {
        self.now < self.talk_gate() && !self.is_on_the_way(id)
    }

    pub(super) fn is_on_the_way(&self, id: NodeId) -> bool {
        let (peer, meeting) = (&self.peers[&id], self.meetings.get(&id));
        let may_take = |lane| meeting.map_or(peer.is_wanted, |meeting| meeting.exchange.due(lane).is_some());
        let may_take_only_copy = self.is_cut_off() && self.meetings.is_empty()
            || Lane::ALL.into_iter().any(|lane| self.has_only_copy[lane as usize] && may_take(lane));
        let is_on_a_route = match meeting {
            _ if self.uplink == Some(id) => true,
            _ if self.is_cut_off() => peer.depth < self.depth,
            Some(meeting) if meeting.has_message => true,
            // News of routes is of little use to one that hears the post itself, and it drowns that post.
            Some(_) if self.access.has_hidden_rivals && peer.hears_a_post && !may_take(Lane::Normal) => false,
            Some(meeting) => meeting.is_watched || meeting.has_fed && peer.depth > self.depth,
            None => false,
        };
        [self.role, peer.role] != [Role::Sensor; 2] || may_take_only_copy || is_on_a_route && !self.awaits_a_hub()
    }

    /// Whether it is calling a hub with a hidden crowd. A way round by other sensors would only drown that hub further.
    fn awaits_a_hub(&self) -> bool {
        let mut called = self.attempts.keys().map(|id| &self.peers[id]);
        called
            .any(|peer| peer.role != Role::Sensor && peer.calls < PATIENT_CALLS && self.hidden_among(peer.crowd) > 0.0)
    }

    /// Whether the hub of a crowd has restarted, and is being called. Repeats in the old meeting would only drown the calls.
    pub(super) fn is_rejoining(&self, id: NodeId) -> bool {
        let is_called = |peer: &Peer| peer.live_session().is_none() && peer.crowd > FEW && peer.calls < PATIENT_CALLS;
        self.attempts.contains_key(&id) && is_called(&self.peers[&id])
    }

    pub(super) fn hidden_among(&self, crowd: u32) -> f32 {
        (crowd as f32 - UNEVEN * self.crowd as f32 - FEW as f32).max(0.0)
    }
}
