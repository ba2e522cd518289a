//! Who is heard on a modem, and when the silence of one that is met calls for a probe.

use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use rand::Rng;
use smallvec::SmallVec;

use super::access::Access;
use super::beacons::first_pause;
use super::peer::Peer;
use super::wire::{BARE_BYTES, CUT_OFF, Call, Handle, Purpose};
use super::{CHECKS_PART, Elsewhere, Modem, handle_of};
use crate::ip::{FEW, MAX_ABSENT_PEERS};
use crate::wire::Level;
use crate::{Heard, MAX_BANNER_BYTES, MAX_PEERS, Oddity};

/// A handshake, two hellos and the short frames around them take about so many full frames.
const MEETING_FRAMES: f32 = 3.0;
/// Every sensor calls a carrier that could meet all whom it hears in this time, unless it has met so many others.
const ALL_MET_WITHIN: Duration = Duration::from_secs(5);
const MOST_FLAGGED_DOWN: usize = 3;
/// A crowd slows its neighbours, so a lie about one is bounded.
const LARGEST_CROWD: u32 = 960;
/// A beacon lowers what is known of a hub's crowd by one part in this many, at most.
const CROWD_MEMORY: u32 = 16;
/// Until its first beacon, a node is taken to beacon every so many frames.
const ASSUMED_INTERVAL: f32 = 200.0;
/// The silence of a peer that is met calls for a probe after so many of its beacons, or so many if it is watched or can move.
const MISSED: f32 = 4.2;
const MISSED_IF_WATCHED: f32 = 2.1;
/// Overheard frames are not authenticated, so they put off a probe for no more than so many times as long.
const HEARSAY_STRETCH: u32 = 4;
/// Below this share of the time, the probes of all peers together take one part in [`CHECKS_PART`] of it.
const SCANT_SHARE: f32 = 0.05;
/// Above this load, the channel counts as contended.
const CONTENDED: f32 = 0.25;

impl Modem {
    /// Those of whom enough is known to choose among them: a post needs no banner.
    pub fn earshot(&self) -> impl Iterator<Item = Heard<'_>> {
        self.peers.iter().filter(|(_, peer)| peer.is_present).filter_map(|(&id, peer)| {
            let is_known = peer.beaconed_at.is_some() || peer.role == Role::Post || self.meetings.contains_key(&id);
            is_known.then(|| Heard {
                peer: id,
                role: peer.session.as_ref().map_or(peer.role, |session| session.certificate.role),
                banner: &peer.banner,
                cost: self.cost_to(id),
                is_met_unasked: self.is_among_few(peer) || self.flags_down(id),
                is_fresh: peer.is_fresh(self.now),
                round: self.access.frames(MEETING_FRAMES * peer.rivals().max(self.crowd as f32)),
            })
        })
    }

    /// A meeting is dear on a modem, so the caller chooses even among a few. It must also choose if it has met all that it
    /// hears, but one of those has a crowd. That meeting is not kept unasked.
    pub fn has_bystanders(&self) -> bool {
        self.widest_crowd() > FEW || self.crowd as usize > self.meetings.len()
    }

    pub fn contenders(&self) -> u32 {
        if self.access.load.at(self.now) > CONTENDED && self.widest_crowd() > FEW / 2 { self.widest_crowd() } else { 0 }
    }

    pub fn take_news(&mut self) -> bool {
        std::mem::take(&mut self.has_heard_news)
    }

    /// A crowd or a busy channel can hide one sensor from another for minutes, so there it counts as heard all along.
    pub fn heard_since(&self, peer: NodeId) -> Option<Instant> {
        let peer = self.peers.get(&peer).filter(|peer| peer.is_present)?;
        let may_have_been_drowned = self.widest_crowd() > FEW || self.access.load.peak(self.now) > CONTENDED;
        let is_resident = [self.role, peer.role] == [Role::Sensor; 2] && may_have_been_drowned;
        Some(if is_resident { Instant::ZERO } else { peer.heard_since })
    }

    pub fn take_for_resident(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|peer| peer.heard_since = Instant::ZERO);
    }

    pub fn last_beacon(&self, peer: NodeId) -> Option<Instant> {
        self.peers.get(&peer)?.beaconed_at
    }

    pub(super) fn is_among_few(&self, peer: &Peer) -> bool {
        self.crowd.max(peer.crowd) <= FEW
    }

    /// Whether this sensor calls a carrier at once, however busy the channel is. The pass may be over before it is calm.
    pub(super) fn flags_down(&self, id: NodeId) -> bool {
        let peer = &self.peers[&id];
        let others = self.meetings.keys().filter(|&&other| other != id && self.peers[&other].role.is_carrier());
        self.role == Role::Sensor
            && peer.role.is_carrier()
            && self.access.frames(MEETING_FRAMES * peer.rivals() / self.access.share) < ALL_MET_WITHIN
            && others.count() < MOST_FLAGGED_DOWN
    }

    /// The most that this radio or a neighbour's has to bear.
    pub(super) fn widest_crowd(&self) -> u32 {
        self.crowd.max(self.largest_crowd)
    }

    pub(super) fn bearers_of(&self, handle: Handle) -> SmallVec<[NodeId; 4]> {
        self.handles.range((handle, NodeId(0))..=(handle, NodeId(u32::MAX))).map(|(_, id)| *id).collect()
    }

    /// Notes what a call says of its caller. Returns whether it is to be heeded.
    pub(super) fn admit(&mut self, address: SocketAddr, call: &Call) -> bool {
        let (id, now, me) = (call.node, self.now, self.identity.party);
        if id == me.node && call.incarnation != me.incarnation {
            self.strangers.note(now, address, Oddity::Clone { node: id });
        }
        if id == me.node || self.peers.len() >= MAX_PEERS && !self.peers.contains_key(&id) {
            return false;
        }
        let peer = self.peers.entry(id).or_insert_with(|| {
            let handle = handle_of(&self.identity, id);
            self.handles.insert((handle, id));
            Box::new(Peer::new(handle, address, call, assumed_interval(&self.access), now))
        });
        let meeting = self.meetings.get_mut(&id);
        if !peer.heeds(now, call, meeting.is_some()) {
            return false;
        }
        if peer.starts.runs_twice(call.incarnation, call.counter) {
            self.strangers.note(now, address, Oddity::Clone { node: id });
        }
        if peer.incarnation != call.incarnation {
            (peer.offer, peer.answer, peer.calls) = (None, None, 0);
            (peer.certificate, peer.knows_me) = Default::default();
        }
        (peer.incarnation, peer.called_at) = (call.incarnation, now);
        (peer.depth, peer.followers) = (if call.is_joining { CUT_OFF } else { call.depth }, call.followers);
        peer.joining = call.is_joining.then(|| (call.depth, peer.joining.map_or(now, |(_, since)| since)));
        peer.hears_a_post |= call.depth <= 1;
        // A hub that is back has yet to count its crowd, and cannot while that drowns it. So its word lowers the
        // crowd only in a meeting, and step by step.
        let least = match call.role {
            Role::Sensor => 0,
            _ if meeting.is_some()
                && peer.live_session().is_some()
                && matches!(call.purpose, Purpose::Beacon { .. }) =>
            {
                peer.crowd - peer.crowd.div_ceil(CROWD_MEMORY)
            }
            _ => peer.crowd,
        };
        let crowd = call.crowd.get().clamp(least, LARGEST_CROWD);
        (peer.address, peer.role, peer.crowd) = (address, call.role, crowd);
        if let Some(meeting) = meeting.filter(|_| peer.live_session().is_some()) {
            meeting.proven_at = now;
        }
        self.largest_crowd = self.largest_crowd.max(peer.crowd);
        self.hear(id);
        true
    }

    pub(super) fn hear_beacon(&mut self, call: &Call, interval: Level, banner: &[u8]) {
        let (now, crowd) = (self.now, self.widest_crowd());
        let Some(peer) = self.peers.get_mut(&call.node).filter(|_| banner.len() <= MAX_BANNER_BYTES) else { return };
        let is_newcomer = peer.beaconed_at.replace(now).is_none_or(|at| at < peer.heard_since);
        peer.interval = Duration::from_millis(100) * interval.get();
        self.beacons.is_owed |= is_newcomer;
        if is_newcomer || peer.banner != banner {
            banner.clone_into(&mut peer.banner);
            self.has_heard_news = true;
        }
        self.plan_probe(call.node);
        if self.role == Role::Sensor && call.depth <= self.depth {
            self.beacons.heard_rival();
        }
        let is_looking = is_newcomer && (call.depth == CUT_OFF || call.role.is_carrier()) && !self.beacons.is_mute();
        let is_met = self.meetings.contains_key(&call.node) || self.is_met_on(Elsewhere::Better, call.node);
        if !is_met {
            self.call_between_bursts(call.node);
        }
        if !is_met
            && (is_looking
                || self.depth.saturating_add(1) < call.depth
                    && (call.depth == CUT_OFF || self.role == Role::Post || self.access.load.peak(now) < CONTENDED))
        {
            self.beacons.answer(now, &self.access, crowd, &mut self.dice);
        }
    }

    /// Something has been heard that is likely to be the peer's.
    pub(super) fn hear(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id) else { return };
        self.has_heard_news |= !peer.is_fresh(self.now);
        let has_come = !std::mem::replace(&mut peer.is_present, true);
        if has_come && self.now - peer.heard_at > 2 * peer.interval {
            (peer.heard_since, peer.calls) = (self.now, 0);
        }
        (peer.heard_at, self.speaker) = (self.now, Some(id));
        if peer.live_session().is_some() {
            let asks = self.meetings.get_mut(&id).and_then(|meeting| meeting.unanswered.as_mut());
            asks.into_iter().for_each(|asks| asks.silent_tries = 0);
            self.plan_probe(id);
        }
        if has_come {
            self.crowd += 1;
            self.note_movement();
        }
    }

    /// Takes a peer to have left, until it is heard again.
    pub(super) fn lose(&mut self, id: NodeId) {
        self.drop_attempt(id);
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.is_present) {
            (peer.is_present, peer.offer) = (false, None);
            self.crowd -= 1;
            self.recount();
            self.note_movement();
        }
    }

    fn note_movement(&mut self) {
        if self.role.is_carrier() {
            self.beacons.hurry(self.now, &self.access, self.crowd.max(self.largest_crowd), &mut self.dice);
        }
    }

    pub(super) fn forget(&mut self, id: NodeId) {
        self.lose(id);
        if let Some(peer) = self.peers.remove(&id) {
            self.handles.remove(&(peer.handle, id));
        }
    }

    /// Drops from the crowd those who have long been silent, and forgets the longest gone, and sensors with no session.
    pub(super) fn take_roll(&mut self) {
        let lingers = assumed_interval(&self.access);
        let has_left = |peer: &Peer| !peer.is_present || self.now > peer.heard_at + 4 * peer.interval + lingers;
        let gone = self.peers.iter().filter(|(id, peer)| has_left(peer) && !self.meetings.contains_key(id));
        let mut gone: Vec<_> =
            gone.map(|(id, peer)| (peer.session.is_some() || peer.role != Role::Sensor, peer.heard_at, *id)).collect();
        gone.sort_unstable();
        for (place, (is_of_use, _, id)) in gone.into_iter().rev().enumerate() {
            if is_of_use && place < MAX_ABSENT_PEERS { self.lose(id) } else { self.forget(id) }
        }
        self.recount();
    }

    fn recount(&mut self) {
        let present = self.peers.values().filter(|peer| peer.is_present);
        self.largest_crowd = present.map(|peer| peer.crowd).max().unwrap_or(0);
        self.review_budget();
    }

    /// Whom a beacon names as parted. A peer that missed the end of a meeting would otherwise take each beacon for a sign
    /// that it goes on. Each is named half as often as the one that was heard after it.
    pub(super) fn untold_parting(&mut self) -> Option<Handle> {
        let untold =
            self.peers.iter().filter(|(id, peer)| peer.closes_left > 0 && !self.is_met_on(Elsewhere::Better, **id));
        let mut untold: Vec<_> = untold.map(|(_, peer)| (peer.heard_at, peer.handle)).collect();
        untold.sort_unstable();
        let latest = untold.len().checked_sub(1)?;
        Some(untold[latest.saturating_sub(self.dice.random::<u32>().leading_zeros() as usize)].1)
    }

    pub(super) fn plan_probe(&mut self, id: NodeId) {
        let Some((meeting, peer)) = self.meetings.get_mut(&id).zip(self.peers.get(&id)) else { return };
        meeting.dependants = if peer.role == Role::Post { peer.crowd.saturating_sub(FEW) } else { 0 };
        let age = peer.heard_at - meeting.opened_at;
        let mut silence = peer.interval.mul_f32(if meeting.is_watched || peer.role.is_carrier() {
            MISSED_IF_WATCHED
        } else {
            MISSED
        });
        if self.role.is_carrier() {
            // Fixed nodes beacon too seldom to show a carrier that it has moved on. A meeting that has lasted will last.
            silence = silence.min((3 * first_pause(&self.access)).max(age / 4) * (1 + self.crowd / FEW));
        } else if !peer.role.is_carrier() {
            // Fixed nodes do not drift apart, so the quick beacons that follow news are no promise.
            silence = silence.max(assumed_interval(&self.access));
        }
        if self.access.share < SCANT_SHARE {
            let stretch = CHECKS_PART * self.crowd.max(1) as f32 / self.access.share;
            silence = silence.max(self.access.airtime(BARE_BYTES).mul_f32(stretch));
        }
        let unproven_for = HEARSAY_STRETCH * silence.max(peer.interval);
        meeting.probe_at = (peer.heard_at + silence).min(meeting.proven_at + unproven_for);
    }
}

fn assumed_interval(access: &Access) -> Duration {
    access.frames(ASSUMED_INTERVAL.max(8.0 / access.share))
}
