//! What a cell does for the choice among a node's radios. `link/choice.rs` has the rule.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_hop::child::Child;
use embermesh_hop::vigil::Vigil;

use crate::cell::Cell;
use crate::ip::FEW;

/// With no other radio, a peer that is faint or deaf is tried for longer.
const MOST_TRIES_BESIDE_ANOTHER: u8 = 6;
const CHALLENGED_TRIES: u8 = 4;
/// In thousandths of the time.
const CALM: u32 = 300;
/// A modem that has made way leaves the peer alone for the first of these times, so that another radio can take over. Once
/// that has, the second holds, unless the failure was the first in the third and so may be chance.
const MAKES_WAY_FOR: Duration = Duration::from_secs(10);
const AVOIDED_FOR: Duration = Duration::from_secs(60);
const FORGIVEN_AFTER: Duration = Duration::from_secs(180);
/// Beside a slower modem each failure doubles the rest, since each trial ends a meeting that may take minutes to renew.
const MOST_DOUBLINGS: u32 = 6;
/// A radio that hears the peer and did not take over may be deaf at the other end. The modem does not make way for it again
/// until it has earned so many frames, which doubles each time.
const FRAMES_AFTER_VAIN: u32 = 100;

/// How the radio on which a peer is met compares with this modem.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Elsewhere {
    Better,
    Worse,
    /// The same, but it is a modem, which bars nothing and costs no money.
    Slower,
}

/// The peers that are met on another radio, and those for whom this one has made way.
#[derive(Default)]
pub struct Choice {
    elsewhere: BTreeMap<NodeId, Elsewhere>,
    failures: BTreeMap<NodeId, Failure>,
}

#[derive(Clone, Copy)]
struct Failure {
    at: Instant,
    repeats: u32,
    is_taken_over: bool,
}

impl Failure {
    fn is_recent(&self, now: Instant) -> bool {
        now < self.at + FORGIVEN_AFTER * (1 << self.repeats)
    }
}

impl Choice {
    pub fn is_met(&self, node: NodeId) -> bool {
        self.elsewhere.contains_key(&node)
    }

    pub fn has_met_any(&self) -> bool {
        !self.elsewhere.is_empty()
    }

    /// Whether somebody is met on a radio that this one would replace.
    pub fn makes_do(&self) -> bool {
        self.elsewhere.values().any(|it| *it != Elsewhere::Better)
    }

    pub fn is_met_on_better(&self, node: NodeId) -> bool {
        self.elsewhere.get(&node) == Some(&Elsewhere::Better)
    }

    pub fn avoided_until(&self, node: NodeId) -> Instant {
        self.failures.get(&node).map_or(Instant::ZERO, |failure| {
            failure.at
                + match self.elsewhere.get(&node).filter(|_| failure.repeats > 0) {
                    Some(Elsewhere::Slower) => AVOIDED_FOR * (1 << (failure.repeats - 1)),
                    Some(_) => AVOIDED_FOR,
                    None => MAKES_WAY_FOR,
                }
        })
    }

    fn make_way(&mut self, node: NodeId, now: Instant) {
        self.failures.retain(|_, failure| failure.is_recent(now));
        let repeats = self.failures.get(&node).map_or(0, |last| MOST_DOUBLINGS.min(last.repeats + 1));
        self.failures.insert(node, Failure { at: now, repeats, is_taken_over: false });
    }
}

impl Cell {
    pub fn follow_elsewhere(&mut self, peer: NodeId, elsewhere: Option<Elsewhere>) {
        let choice = &mut self.neighbours.choice;
        let former = match elsewhere {
            Some(elsewhere) => choice.elsewhere.insert(peer, elsewhere),
            None => choice.elsewhere.remove(&peer),
        };
        if former == elsewhere {
            return;
        }
        choice.failures.entry(peer).and_modify(|failure| failure.is_taken_over |= elsewhere.is_some());
        self.neighbours.has_changed = true;
        match elsewhere {
            Some(Elsewhere::Better) => self.end_meeting(peer),
            Some(_) => self.beacons.hurry(self.crowd(), &mut self.station),
            None => {}
        }
    }

    /// Any radio is better than one that has just failed.
    pub(in crate::cell) fn is_better_elsewhere(&self, node: NodeId) -> bool {
        self.neighbours.choice.is_met_on_better(node) || self.station.now < self.neighbours.choice.avoided_until(node)
    }

    /// The meeting ends unless the peer answers one of a few probes.
    pub fn challenge(&mut self, peer: NodeId) {
        if self.meetings.get_mut(&peer).is_some_and(|met| !std::mem::replace(&mut met.is_challenged, true)) {
            self.check(peer, Duration::ZERO);
        }
        // The turns in which such a parent awaits a join would pass for answers.
        if self.meetings.contains_key(&peer) && self.children.get(&peer).is_some_and(Child::is_doubted) {
            self.make_way(peer);
            self.end_meeting(peer);
        }
    }

    /// Those for whom another radio would be better, if there is one.
    pub fn toiling(&self) -> Vec<NodeId> {
        let toiling = self.failing().filter(|(_, vigil)| self.tries(vigil) >= MOST_TRIES_BESIDE_ANOTHER);
        toiling.map(|(node, _)| node).collect()
    }

    pub(super) fn has_lost_challenge(&self, node: NodeId, vigil: &Vigil) -> bool {
        self.meetings.get(&node).is_some_and(|met| met.is_challenged) && self.tries(vigil) >= CHALLENGED_TRIES
    }

    /// A meeting is about to be given up.
    pub(super) fn make_way(&mut self, node: NodeId) {
        if self.meetings.get(&node).is_some_and(|met| met.is_challenged) {
            self.neighbours.choice.make_way(node, self.station.now);
        }
    }

    pub fn made_way_in_vain(&self, node: NodeId) -> bool {
        let frames = self.station.timing.frame() * FRAMES_AFTER_VAIN;
        let failure = self.neighbours.choice.failures.get(&node).filter(|failure| !failure.is_taken_over);
        let span = frames.max(self.channel.time_to_earn(frames));
        failure.is_some_and(|failure| self.station.now < failure.at + span * (1 << failure.repeats))
    }

    /// On a busy channel toil comes of collisions, and says nothing of the link.
    fn tries(&self, vigil: &Vigil) -> u8 {
        let is_calm = self.crowd() <= FEW && self.station.floor.use_of_air(self.station.now) < CALM;
        vigil.failures.max(vigil.toil * u8::from(is_calm))
    }
}
