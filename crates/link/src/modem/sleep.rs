//! What a modem does for the [rota](crate::rota). It sends a sleeper nothing outside its hours, so no try fails for sleep.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Modem;
use super::meeting::Meeting;
use crate::Lane;
use crate::rota::{Errand, Hearing, Hours, reach};

/// All who have waited for a window are spread over so many frames of it.
const RUSH_FRAMES: f32 = 3.0;

impl Modem {
    pub fn set_hours(&mut self, id: NodeId, hours: Option<Hours>) {
        self.peers.entry(id).and_modify(|peer| peer.hours = hours);
    }

    /// Moves a beacon that nobody would hear into this node's next window.
    pub fn set_own_hours(&mut self, hours: Option<Hours>, now: Instant) {
        self.now = self.now.max(now);
        if let Some(hours) = hours {
            self.beacons.keep_hours(&hours, self.now, self.lot);
        }
    }

    pub fn hear_reveille(&mut self, hearing: &Hearing) {
        if self.peers.get(&hearing.from).is_some_and(|peer| peer.incarnation == hearing.incarnation) {
            self.hear(hearing.from);
            self.speaker = None;
        }
        if hearing.calls_for_beacon && !self.beacons.is_mute() {
            self.beacons.answer(self.now, &self.access, self.crowd, &mut self.dice);
        }
    }

    /// How long the modems take to hand over a datagram.
    pub fn delay(&self) -> Duration {
        self.access.delay()
    }

    /// What falls due `by` then, in the lanes that its duty cycle `can_pay` for.
    pub fn errands(&self, by: Instant, can_pay: [bool; 2]) -> impl Iterator<Item = Errand> {
        let has_work = move |meeting: &Meeting| {
            let due = [meeting.ask_at(Lane::Urgent), meeting.exchange.due(Lane::Normal)];
            meeting.owed.is_some()
                || meeting.turns.is_awaited() && can_pay[Lane::Normal as usize]
                || due.into_iter().zip(can_pay).any(|(due, can_pay)| can_pay && due.is_some_and(|at| at <= by))
        };
        let meetings = self.meetings.iter().filter(move |(_, meeting)| has_work(meeting)).map(|(peer, _)| peer);
        let calls = self.attempts.iter().filter(move |(_, attempt)| attempt.at <= by).map(|(peer, _)| peer);
        meetings.chain(calls).map(|&peer| Errand { peer, asked_at: self.asked_at(peer) })
    }

    /// The first moment from `at` on at which the peer listens.
    pub(super) fn reach(&self, peer: NodeId, at: Instant) -> Instant {
        let Some(hours) = &self.peers[&peer].hours else { return at };
        let at = reach(Some(hours), at, self.now, self.asked_at(peer)).max(self.now);
        at + self.access.frames(RUSH_FRAMES * self.lot).min(hours.window / 4).saturating_sub(hours.phase(at))
    }

    fn asked_at(&self, peer: NodeId) -> Option<Instant> {
        Some(self.meetings.get(&peer)?.unanswered?.since)
    }
}
