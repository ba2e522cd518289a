//! What a modem does for the choice among a node's radios. `link/choice.rs` has the rule.

use std::time::Duration;

use embermesh_bundle::NodeId;

use super::Modem;

/// A peer that ranks the radios differently goes on calling, and must not keep the meeting busy with probes.
const CHALLENGES_APART: Duration = Duration::from_secs(10);
/// With no other radio, a peer that is heard and may be deaf is tried for most of the 30 s.
const MOST_TRIES_BESIDE_ANOTHER: u8 = 8;

/// How the radio on which a peer is met compares with this modem.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Elsewhere {
    Better,
    Worse,
}

impl Modem {
    pub fn set_elsewhere(&mut self, peer: NodeId, elsewhere: Option<Elsewhere>) {
        let former = match elsewhere {
            Some(elsewhere) => self.elsewhere.insert(peer, elsewhere),
            None => self.elsewhere.remove(&peer),
        };
        if former == elsewhere {
            return;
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
        self.meetings.iter().filter(|(_, meeting)| meeting.tries() >= MOST_TRIES_BESIDE_ANOTHER).map(|(peer, _)| *peer)
    }

    pub(super) fn is_met_on(&self, radio: Elsewhere, peer: NodeId) -> bool {
        self.elsewhere.get(&peer) == Some(&radio)
    }
}
