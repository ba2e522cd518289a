//! What the IP radios do for the choice between them and the modems. `link/choice.rs` has the rule.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::IpLink;
use super::greeting::Step;
use super::meeting::PATIENCE;
use super::peer::Path;

/// The longest that one request puts a metered radio ahead of the modems.
pub const LONGEST_FALLBACK: Duration = Duration::from_secs(60);
/// A caller that no modem serves asks for enough to open a meeting.
const SHORTEST_FALLBACK: Duration = Duration::from_secs(3);

/// Each missed datagram adds the first to a score, and each that is heard takes off the second, so it rises above 60% loss.
const MISSED: u64 = 2;
const HEARD: u64 = 3;
/// Only so many misses in a row count, so that no single cut makes a path faint.
const LONGEST_GAP: u64 = 4;
const FAINT_FROM: u64 = 8;
const HIGHEST_SCORE: u64 = 24;

/// Whether a path loses so much that a meeting on it would keep failing.
#[derive(Default)]
pub struct Faintness {
    score: u64,
    is_faint: bool,
}

impl Faintness {
    pub fn hear_beacon(&mut self, missed: u64) {
        self.hear_frame(missed);
        self.judge();
    }

    /// Frames come so often that a few bad gaps in a row can be chance.
    pub fn hear_frame(&mut self, missed: u64) {
        self.score = (self.score + MISSED * missed.min(LONGEST_GAP)).saturating_sub(HEARD).min(HIGHEST_SCORE);
        self.is_faint |= self.score == HIGHEST_SCORE;
    }

    pub fn judge(&mut self) {
        self.is_faint = self.score >= if self.is_faint { 1 } else { FAINT_FROM };
    }
}

impl IpLink {
    /// Whether a modem would be better than the meeting with a peer, if one is up.
    pub fn is_behind_modems(&self, id: NodeId) -> Option<bool> {
        let meeting = self.peers.get(&id)?.meeting.as_ref().filter(|meeting| meeting.is_up())?;
        Some(self.is_fallback(id, meeting.send_radio))
    }

    /// A modem has met the peer.
    pub fn make_way(&mut self, id: NodeId) {
        self.met_on_modems.insert(id);
        if self.is_behind_modems(id).is_some() || self.link_report(id).is_some_and(|it| self.shuns(id, it.radio)) {
            self.end_meeting(id);
        }
        self.plan(id);
    }

    /// No modem meets the peer any longer.
    pub fn resume(&mut self, id: NodeId) {
        if self.met_on_modems.remove(&id) && self.link_report(id).is_none() {
            self.greet_where_heard(id);
            self.plan(id);
        }
    }

    pub fn challenge(&mut self, id: NodeId) {
        let meeting = self.peers.get_mut(&id).and_then(|peer| peer.meeting.as_mut());
        if let Some(meeting) = meeting.filter(|meeting| meeting.liveness.is_calm()) {
            meeting.liveness.challenge(PATIENCE);
            self.plan(id);
        }
        // With another way to the peer, no cut is worth waiting out.
        self.flapping.forget(id);
    }

    /// The metered radio that hears a peer, and is left idle for a modem's sake.
    pub fn standby_radio(&self, id: NodeId) -> Option<usize> {
        self.standby(id).map(|path| path.route.radio)
    }

    fn standby(&self, id: NodeId) -> Option<&Path> {
        let mut paths = self.peers.get(&id)?.paths.iter();
        paths.find(|path| path.present && !path.faintness.is_faint && self.shuns(id, path.route.radio))
    }

    /// Calls a peer on its standby radio, which ranks ahead of the modems for this long.
    pub fn fall_back(&mut self, id: NodeId, span: Duration) {
        if let Some((route, incarnation)) = self.standby(id).and_then(|path| Some((path.route, path.incarnation()?))) {
            self.fallbacks.insert(id, self.now + span);
            self.greet(id, route, incarnation, Step::Replying);
            self.plan(id);
        }
    }

    /// What follows a call for a meeting on a metered radio: the seconds for which the peer should prefer it to a modem.
    pub(super) fn fallback_request(&self, id: NodeId, radio: usize) -> Option<u8> {
        let left = self.fallbacks.get(&id).map_or(Duration::ZERO, |&until| until.max(self.now) - self.now);
        self.radios[radio].is_metered.then_some(left.max(SHORTEST_FALLBACK).as_secs() as u8)
    }

    pub(super) fn hear_fallback_request(&mut self, id: NodeId, seconds: u8) {
        if self.met_on_modems.contains(&id) {
            let asked = self.now + Duration::from_secs(seconds.into()).min(LONGEST_FALLBACK);
            self.fallbacks.entry(id).and_modify(|until| *until = asked.max(*until)).or_insert(asked);
        }
    }

    pub fn fallback_deadline(&self) -> Option<Instant> {
        self.fallbacks.values().min().copied()
    }

    /// Returns the peers for which the modems rank first again.
    pub fn end_fallbacks(&mut self) -> Vec<NodeId> {
        self.fallbacks.extract_if(.., |_, until| *until <= self.now).map(|(id, _)| id).collect()
    }

    /// Whether the peer is met on a modem that is better than this radio.
    pub(super) fn shuns(&self, id: NodeId, radio: usize) -> bool {
        self.met_on_modems.contains(&id) && self.is_fallback(id, radio)
    }

    fn is_fallback(&self, id: NodeId, radio: usize) -> bool {
        let mut paths = self.peers.get(&id).into_iter().flat_map(|peer| &peer.paths);
        self.radios[radio].is_metered && !self.fallbacks.contains_key(&id)
            || paths.any(|path| path.route.radio == radio && path.faintness.is_faint)
    }
}
