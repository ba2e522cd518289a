//! Whom a modem calls, and when.
//!
//! A first meeting takes three full frames, so a node first meets one neighbour that is nearer to a post. It meets those
//! that its caller wants once the rush is over, and a few others at leisure.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;

use super::access::Access;
use super::greet::Response;
use super::peer::{POST_CROWD, Peer};
use super::price::clean_cost;
use super::wire::{CUT_OFF, Depth};
use super::{Elsewhere, Modem};
use crate::Outbound;
use crate::duty::Duty;
use crate::ip::FEW;

/// All who heard a node may call it, so a call is spread over so many frames for each of them, and so many at least.
const SPREAD: f32 = 1.5;
const LEAST_SPREAD: f32 = 4.0;
/// After so many calls in vain, the spread doubles with every so many more, so many times at most.
const EAGER_CALLS: f32 = 4.0;
const CALLS_A_DOUBLING: f32 = 2.0;
const MOST_DOUBLINGS: f32 = 6.0;
/// After so many calls in vain, others are called too.
const HOPEFUL_CALLS: u8 = 8;
/// The same if the other is a post, and no crowd explains the silence.
const HOPEFUL_CALLS_OF_A_POST: u8 = 4;
/// A neighbour that nobody has asked for is called about every so many frames, or so many of what a duty cycle allows.
const LEISURE: f32 = 4000.0;
const LEISURE_OF_DUTY: f32 = 100.0;
/// That takes a load below this, and it is called so many times before it has to be heard again.
const CALM: f32 = 0.1;
const UNASKED_CALLS: u8 = 4;
/// After a handshake at this load, a sensor calls no other for about so many frames, or so many if that would mend its route.
const BUSY: f32 = 0.3;
const REST: f32 = 800.0;
const SHORT_REST: f32 = 240.0;
/// On a busy channel, a node with no route waits so many frames for a neighbour that will be nearer to a post than the one
/// that it could call, or so many for one that will be as near and have fewer followers.
const NEARER_WITHIN: f32 = 100.0;
const IDLER_WITHIN: f32 = 60.0;
/// In a crowd, a sensor lets at least so many frames pass after another's long exchange before it calls a sensor that it has
/// never met. It stops doing so when it has heard that one for so many, and longer in a larger crowd.
const JOINING_GAP: f32 = 12.0;
const JOINED_WITHIN: f32 = 300.0;
/// A call that has been put off is considered again after so many frames.
const REVIEW: f32 = 16.0;

/// In a crowd that loses more than this share of its tries, a sensor with a route calls no further sensor.
const STRAINED: f32 = 0.3;

const LEAST_CROWD: u32 = 3;
/// With a smaller share of the time, a meeting that brings no route would take the savings that the route needs.
const AFFORDS_A_DETOUR: f32 = 0.05;

/// The calls that are to go to one peer.
pub struct Attempt {
    pub at: Instant,
    /// How many more go even if the peer is not wanted.
    unasked: u8,
    /// It only says that their meeting is over.
    pub is_farewell: bool,
    /// The peer's, when the first call was planned.
    depth: Depth,
}

impl Attempt {
    /// The peer has answered, so the rest of the handshake is worth a few calls, whoever is wanted by now.
    pub fn renew(&mut self) {
        self.unasked = UNASKED_CALLS;
    }

    pub fn farewell(now: Instant) -> Self {
        Self { at: now, unasked: 1, is_farewell: true, depth: 0 }
    }
}

pub fn leisure(access: &Access, dice: &mut impl Rng) -> Duration {
    access.frames(LEISURE.max(LEISURE_OF_DUTY / access.share) * dice.random_range(0.5..1.5))
}

impl Modem {
    pub fn want(&mut self, id: NodeId, wanted: bool) {
        if self.peers.get_mut(&id).is_some_and(|peer| !std::mem::replace(&mut peer.is_wanted, wanted)) && wanted {
            self.consider_calling(id);
        }
    }

    /// Plans a call to a peer that is in earshot, if there is a use for one.
    pub(super) fn consider_calling(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get(&id).filter(|peer| peer.is_fresh(self.now)) else { return };
        let (is_met, has_session) = (self.meetings.contains_key(&id), peer.live_session().is_some());
        if is_met && has_session
            || self.attempts.get(&id).is_some_and(|it| it.depth <= peer.depth)
            || self.is_met_on(Elsewhere::Better, id)
        {
            return;
        }
        let is_calm =
            self.access.load.at(self.now) < CALM && self.access.pace(self.now) == 1.0 && self.attempts.is_empty();
        let has_enough = self.role == Role::Sensor && self.meetings.len() >= 2 && self.depth.max(peer.depth) != CUT_OFF;
        let is_due = has_session || peer.role.is_carrier() || self.leisure_at <= self.now && !has_enough;
        // Carriers gather at a post, and each would repeat its lookups to the sensors that the post hears.
        let doubles_the_post = self.role == Role::Sensor
            && self.access.is_quick()
            && self.depth <= 1
            && peer.role.is_carrier()
            && peer.depth == 0;
        let is_of_use = is_calm && is_due && self.is_among_few(peer) || self.flags_down(id);
        // A peer that is met and has no session has restarted.
        let is_unasked = is_met || self.is_met_on(Elsewhere::Worse, id) || is_of_use && !doubles_the_post;
        let is_shortcut = self.is_shortcut(id);
        if is_unasked || is_shortcut || peer.is_wanted {
            self.leisure_at = self.now + leisure(&self.access, &mut self.dice);
            let at = self.now + self.call_pause(id);
            self.attempts.insert(
                id,
                Attempt {
                    at,
                    unasked: if is_unasked { UNASKED_CALLS } else { 0 },
                    is_farewell: false,
                    depth: self.peers[&id].depth,
                },
            );
        }
    }

    /// The waits that let sensors join in turn are for a route. They must not keep an only copy from a second disk.
    pub(super) fn seek_second_disk(&mut self, duty: &Duty, source: &mut dyn Outbound) {
        let is_lacking = self.meetings.is_empty() && source.lacks_second_disk();
        // In a crowd that all has only copies, joining in turn is the quickest way to a second disk too.
        let is_in_no_queue = || self.peers.values().all(|peer| peer.depth == CUT_OFF && peer.joining.is_none());
        let is_among_few = self.widest_crowd() <= FEW && self.access.share >= AFFORDS_A_DETOUR;
        let is_exposed = is_lacking && (is_among_few || is_in_no_queue());
        if is_exposed && is_among_few && self.attempts.is_empty() {
            self.call_the_least_crowded();
        }
        if !std::mem::replace(&mut self.is_exposed, is_exposed) && is_exposed {
            for id in Vec::from_iter(self.attempts.keys().copied()) {
                let at = self.now + self.call_pause(id);
                self.attempts.entry(id).and_modify(|attempt| attempt.at = attempt.at.min(at));
            }
        }
        if duty.plentiful_at().is_some_and(|at| at <= self.now) {
            self.beacons.answer_from_savings(self.now, &self.access, self.widest_crowd(), self.lot);
        }
        // With no duty cycle, only a node that is alone needs more than its usual beacons.
        let is_met = |&id| self.is_met_on(Elsewhere::Better, id) || self.is_met_on(Elsewhere::Worse, id);
        let if_alone = || (!self.peers.keys().any(is_met)).then_some(Instant::ZERO);
        let from = (is_lacking && self.attempts.is_empty()).then(|| duty.plentiful_at().or_else(if_alone)).flatten();
        self.beacons.seek_from(from, &self.access, self.widest_crowd(), self.lot);
    }

    fn call_the_least_crowded(&mut self) {
        let untried = self.peers.iter().filter(|(_, peer)| peer.is_fresh(self.now) && peer.calls == 0);
        let unmet = untried.filter(|&(&id, _)| !self.is_met_on(Elsewhere::Better, id));
        if let Some((&id, peer)) = unmet.min_by_key(|(_, peer)| (peer.crowd, peer.depth)) {
            let (depth, at) = (peer.depth, self.now + self.call_pause(id));
            self.attempts.insert(id, Attempt { at, unasked: UNASKED_CALLS, is_farewell: false, depth });
        }
    }

    /// A newcomer that is receiving bursts hears nobody else, except just after its own beacon.
    pub(super) fn call_between_bursts(&mut self, id: NodeId) {
        let peer = &self.peers[&id];
        let received_until = self.access.receiving_until(peer.handle, 0.0);
        let is_receiving = received_until > Instant::ZERO && self.now < received_until + self.access.frames(REVIEW);
        if is_receiving && self.meetings.is_empty() && self.widest_crowd() < LEAST_CROWD {
            let (at, depth) = (self.now, peer.depth);
            self.attempts.insert(id, Attempt { at, unasked: UNASKED_CALLS, is_farewell: false, depth });
            self.access.take_floor();
        }
    }

    pub(super) fn call_pause(&mut self, id: NodeId) -> Duration {
        let peer = &self.peers[&id];
        // A hub that is drowned has counted fewer callers than they hear of each other.
        let first = SPREAD * peer.rivals().max(if peer.role != Role::Sensor { self.crowd as f32 } else { 0.0 });
        // The peer may be deaf, or be drowned by more callers than it can count.
        let doublings = ((f32::from(peer.calls) - EAGER_CALLS) / CALLS_A_DOUBLING).clamp(0.0, MOST_DOUBLINGS);
        let backed_off = first.clamp(LEAST_SPREAD, SPREAD * POST_CROWD) * doublings.exp2();
        let backed_off = if peer.is_serving && peer.crowd > FEW { backed_off.min(first) } else { backed_off };
        // With an offer, the peer has heard, and half of the price has been paid. In a crowd, dozens may have got that far.
        let frames = if peer.offer.is_some() && peer.crowd <= FEW { backed_off / 4.0 } else { backed_off.max(first) };
        let frames = if peer.calls > 1 { frames.max(1.0 / self.access.share) } else { frames };
        self.peers.entry(id).and_modify(|peer| peer.is_serving = false);
        self.access.frames(frames * self.dice.random::<f32>())
    }

    /// Stops calling. The meeting that was proposed lapses, or a frame that was held up could begin it at any time.
    pub(super) fn drop_attempt(&mut self, id: NodeId) {
        self.attempts.remove(&id);
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.offer = None;
            if peer.proposed_at.is_some() {
                peer.skip_meeting();
            }
        }
    }

    /// Whether a peer that has just been met or is being called has a route.
    pub(super) fn has_prospect(&self) -> bool {
        let is_new = self.now < self.shook_hands_at + self.access.frames(SHORT_REST);
        let mut peers = self.attempts.keys().chain(self.meetings.keys().filter(|_| is_new)).map(|id| &self.peers[id]);
        peers.any(|peer| peer.depth != CUT_OFF && peer.calls < HOPEFUL_CALLS)
    }

    /// A handshake or a backlog has been overheard. Sensors that join one after another are all through sooner than if they
    /// contend, and each is on time from then on.
    pub(super) fn put_off_handshakes(&mut self) {
        let gap = self.access.frames(JOINING_GAP * (1.0 + 2.0 * self.lot));
        for (id, attempt) in &mut self.attempts {
            let peer = &self.peers[id];
            let is_in_a_crowd = [self.role, peer.role] == [Role::Sensor; 2] && peer.crowd >= LEAST_CROWD;
            if is_in_a_crowd && peer.session.is_none() && peer.offer.is_none() && !self.is_exposed {
                attempt.at = attempt.at.max(
                    (self.now + gap)
                        .min(peer.heard_since + self.access.frames(JOINED_WITHIN) * (peer.crowd / FEW).max(1)),
                );
            }
        }
    }

    pub(super) fn hears_one_joining(&self) -> bool {
        let mut joining = self.peers.values().filter_map(|peer| peer.joining);
        joining.any(|(_, since)| self.now < since + self.access.frames(IDLER_WITHIN * self.rush()))
    }

    /// From 0 on a calm channel to 1 where many are joining at once.
    fn rush(&self) -> f32 {
        (self.access.load.peak(self.now) / (2.0 * CALM)).min(1.0).powi(2)
    }

    /// Whether the peer would shorten the way to a post, beyond what those that are met or being called will.
    fn is_shortcut(&self, id: NodeId) -> bool {
        let (peer, depth) = (&self.peers[&id], self.peers[&id].depth_offered());
        let hopeful_calls =
            if peer.role == Role::Post && self.is_among_few(peer) { HOPEFUL_CALLS_OF_A_POST } else { HOPEFUL_CALLS };
        let rank = |peer: &Peer| (peer.depth_offered(), peer.offer.is_none(), peer.standing(), peer.calls == 0);
        let is_no_worse = |other: &NodeId| {
            let rival = &self.peers[other];
            *other != id && rival.calls < hopeful_calls && rank(rival) <= rank(peer)
        };
        let has_rival = self.meetings.keys().any(|met| self.peers[met].depth_offered() <= depth)
            || self.attempts.keys().any(is_no_worse);
        depth < self.depth && !has_rival
    }

    /// When a handshake that gives no first route may begin. On a busy channel it would hold up the neighbours' first.
    fn rested_at(&self, id: NodeId, is_shortcut: bool) -> Instant {
        let peer = &self.peers[&id];
        // The strain changes only with traffic, so it counts only while some is heard.
        let is_strained = self.crowd > FEW && self.access.strain > STRAINED && self.access.load.peak(self.now) > CALM;
        if is_strained && [self.role, peer.role] == [Role::Sensor; 2] && !self.is_cut_off() {
            return self.now + self.access.frames(REVIEW);
        }
        if [self.role, peer.role] != [Role::Sensor; 2] || peer.session.is_some() || is_shortcut && self.is_cut_off() {
            return self.now;
        }
        let longest = if is_shortcut || self.is_cut_off() && !self.has_prospect() { SHORT_REST } else { REST };
        let busyness = (self.access.load.peak(self.now) / BUSY).min(1.0).powi(2);
        self.shook_hands_at + self.access.frames(longest * busyness * (0.5 + f32::from(self.handle) / 256.0))
    }

    /// Until when a neighbour that is itself joining may offer a better first route than this peer. Changing to it later
    /// would take a second handshake, and the patterns of all flows again.
    fn better_expected_until(&self, id: NodeId) -> Instant {
        let peer = &self.peers[&id];
        if !self.is_cut_off() || self.role != Role::Sensor || peer.session.is_some() || peer.offer.is_some() {
            return self.now;
        }
        let better = self.peers.values().filter_map(|it| it.joining).filter(|(depth, _)| (*depth, 0) < peer.standing());
        let wait =
            |depth| self.access.frames(self.rush() * if depth < peer.depth { NEARER_WITHIN } else { IDLER_WITHIN });
        better.map(|(depth, since)| since + wait(depth)).fold(self.now, Instant::max)
    }

    pub(super) fn write_call(&mut self, id: NodeId, out: &mut Vec<u8>) -> Option<()> {
        let is_shortcut = self.is_shortcut(id);
        let rested_at = self.rested_at(id, is_shortcut).max(self.better_expected_until(id));
        let (attempt, peer) = (self.attempts.get_mut(&id)?, self.peers.get_mut(&id)?);
        if attempt.is_farewell {
            self.attempts.remove(&id);
            return self.write_response(id, Response::Close, out);
        }
        // A replayed call can make a peer seem to have restarted, and must not end a meeting that is sound.
        let is_sound = self.meetings.contains_key(&id) && peer.live_session().is_some();
        if is_sound || !peer.is_fresh(self.now) || attempt.unasked == 0 && !peer.is_wanted && !is_shortcut {
            self.drop_attempt(id);
            return None;
        }
        if self.now < rested_at && !self.is_exposed {
            attempt.at = rested_at.min(self.now + self.access.frames(REVIEW));
            return None;
        }
        (attempt.unasked, peer.calls) = (attempt.unasked.saturating_sub(1), peer.calls.saturating_add(1));
        if [HOPEFUL_CALLS_OF_A_POST, HOPEFUL_CALLS].contains(&peer.calls) && self.is_cut_off() {
            // Another post's next beacon may be minutes away.
            let posts = self.peers.iter().filter(|(_, peer)| peer.role == Role::Post).map(|(id, _)| *id);
            posts.collect::<Vec<_>>().into_iter().for_each(|post| self.consider_calling(post));
        }
        self.write_greeting(id, out)
    }

    /// See [`Outbound::distance`](crate::Outbound::distance).
    pub(super) fn set_distance(&mut self, distance: Option<u64>) {
        let (former, hop) = (self.depth, u64::from(clean_cost(&self.access)).max(1));
        if self.role != Role::Post {
            let hops = distance.map(|distance| distance.saturating_add(hop / 2) / hop);
            self.depth = hops.map_or(CUT_OFF, |hops| hops.min(u64::from(CUT_OFF) - 2) as Depth);
        }
        if self.depth > former {
            let mut peers: Vec<_> = self.peers.iter().map(|(id, peer)| (peer.depth, *id)).collect();
            peers.sort_unstable();
            peers.into_iter().for_each(|(_, id)| self.consider_calling(id));
        }
        if self.is_cut_off() != (former == CUT_OFF) {
            self.beacons.hurry(self.now, &self.access, self.crowd.max(self.largest_crowd), &mut self.dice);
        }
    }
}
