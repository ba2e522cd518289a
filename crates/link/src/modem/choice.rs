//! What a modem does for the choice among a node's radios. `link/choice.rs` has the rule.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::{Elsewhere, Modem};

/// A peer that ranks the radios differently goes on calling, and must not keep the meeting busy with probes.
const CHALLENGES_APART: Duration = Duration::from_secs(10);
/// With no other radio, a peer that is faint or deaf is tried for most of the 30 s.
const MOST_TRIES_BESIDE_ANOTHER: u8 = 8;
/// A peer whose meeting has failed beside another radio is not met here for the first of these times, so that the other
/// can take over. Once that has, the second holds, unless the failure was the first in the third and so may be chance.
/// A link that is back must be in use within the 60 s and 30 s.
const MAKES_WAY_FOR: Duration = Duration::from_secs(10);
const AVOIDED_FOR: Duration = Duration::from_secs(60);
const FORGIVEN_AFTER: Duration = Duration::from_secs(180);
/// Beside a slower modem each failure doubles the rest, since each trial ends a meeting that may take minutes to renew.
const MOST_DOUBLINGS: u32 = 6;
/// An IP radio that hears the peer and did not take over may be deaf at the other end. The modem does not make way for it again
/// until it has had the airtime for so many frames, or its meetings would end before they carry anything.
const FRAMES_AFTER_VAIN: f32 = 100.0;

impl Modem {
    pub fn set_elsewhere(&mut self, peer: NodeId, elsewhere: Option<Elsewhere>) {
        let former = match elsewhere {
            Some(elsewhere) => self.elsewhere.insert(peer, elsewhere),
            None => self.elsewhere.remove(&peer),
        };
        if former == elsewhere {
            return;
        }
        if elsewhere.is_some() {
            self.peers.entry(peer).and_modify(|peer| peer.unchallenged_until = Instant::ZERO);
        }
        if elsewhere == Some(Elsewhere::Better) {
            self.end_meeting(peer);
            self.drop_attempt(peer);
            // A frame that is on its way would begin a second meeting.
            self.peers.entry(peer).and_modify(|peer| peer.answer = None);
        } else {
            // Calls that the peer turned away say nothing of this radio.
            self.peers.entry(peer).and_modify(|peer| peer.calls = 0);
            let soon = self.now + 4 * self.access.round_trip();
            self.attempts.entry(peer).and_modify(|attempt| attempt.at = attempt.at.min(soon));
            self.consider_calling(peer);
        }
    }

    /// The peer has called on a worse radio, so the meeting here ends unless it answers one of a few probes.
    pub fn challenge(&mut self, peer: NodeId) {
        let rest = CHALLENGES_APART.max(self.checks_apart());
        if let Some(meeting) = self.meetings.get_mut(&peer) {
            meeting.is_challenged = true;
            if meeting.next_challenge_at <= self.now {
                (meeting.is_doubted, meeting.next_challenge_at) = (true, self.now + rest);
            }
        }
    }

    /// Those who have left so many tries unanswered that another radio would be better, if there is one.
    pub fn unanswering(&self) -> impl Iterator<Item = NodeId> {
        self.meetings
            .iter()
            .filter(|(_, meeting)| meeting.tries().max(meeting.toil) >= MOST_TRIES_BESIDE_ANOTHER)
            .map(|(peer, _)| *peer)
    }

    pub fn has_made_way_in_vain(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|peer| self.now < peer.unchallenged_until)
    }

    /// A meeting is about to be given up.
    pub(super) fn note_failure(&mut self, id: NodeId) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|_| self.meetings[&id].is_challenged) {
            let recent = peer.failure.filter(|&(at, repeats)| self.now < at + FORGIVEN_AFTER * (1 << repeats));
            peer.failure = Some((self.now, recent.map_or(0, |(_, repeats)| MOST_DOUBLINGS.min(repeats + 1))));
            peer.unchallenged_until = self.now + self.access.frames(FRAMES_AFTER_VAIN / self.access.share);
        }
    }

    /// Any radio is better than one that has just failed.
    pub(super) fn is_met_on(&self, radio: Elsewhere, peer: NodeId) -> bool {
        let elsewhere = self.elsewhere.get(&peer).copied();
        let rest = |repeats: u32| match elsewhere.filter(|_| repeats > 0) {
            Some(Elsewhere::Slower) => AVOIDED_FOR * (1 << (repeats - 1)),
            Some(_) => AVOIDED_FOR,
            None => MAKES_WAY_FOR,
        };
        let failure = self.peers.get(&peer).and_then(|peer| peer.failure);
        let is_avoided = failure.is_some_and(|(at, repeats)| self.now < at + rest(repeats));
        if is_avoided {
            radio == Elsewhere::Better
        } else {
            elsewhere.is_some_and(|it| (it == Elsewhere::Better) == (radio == Elsewhere::Better))
        }
    }
}
