//! What a modem does for the [rota](crate::rota). It sends a sleeper nothing outside its hours, so no try fails for sleep.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::Modem;
use super::meeting::Meeting;
use super::saturation::Venture;
use super::wire::Cue;
use crate::Lane;
use crate::rota::{Errand, Hearing, Hours, reach};

/// All who have waited for a window are spread over so many frames of it.
const RUSH_FRAMES: f32 = 3.0;
/// Relays gather what comes for this part of their stay beyond the window. Fewer frames then contend, and a task has the
/// start of the waking to itself.
const GATHERING: f32 = 0.3;
/// The urgent lane waits for this part of a window, or a task would outrun the summons that keeps its way open.
const HEAD_START: f32 = 0.3;

impl Modem {
    pub fn set_hours(&mut self, id: NodeId, hours: Option<Hours>) {
        self.peers.entry(id).and_modify(|peer| peer.hours = hours);
    }

    /// Moves a beacon that nobody would hear into this node's next window.
    pub fn set_own_hours(&mut self, hours: Option<Hours>, now: Instant) {
        (self.now, self.hours) = (self.now.max(now), hours);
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

    /// A reveille is talk. It also waits for the replies that this radio owes, unless they would invite a burst and so shut it out.
    /// The rota hears so many `fellows` on this radio, and may know of them before they have called.
    pub fn reveille_gate(&self, fellows: u32) -> Instant {
        let owed = self.meetings.values().filter_map(|meeting| meeting.owed).filter(|owed| owed.cue == Cue::Ask);
        owed.map(|owed| owed.at + Duration::from_micros(1))
            .fold(self.access.reveille_gate().max(self.talk_gate()), Instant::max)
            .max(self.venture_gate(Venture::Reveille, Lane::Normal, fellows))
    }

    pub fn sent_reveille(&mut self, bytes: usize, fellows: u32) {
        self.sent_cast(bytes);
        self.venture(Venture::Reveille, bytes, fellows);
    }

    /// How long the modems take to hand over a datagram.
    pub fn delay(&self) -> Duration {
        self.access.delay()
    }

    /// What falls due `by` then, in the lanes that its duty cycle `can_pay` for.
    pub fn errands(&self, by: Instant, can_pay: [bool; 2]) -> impl Iterator<Item = Errand> {
        let has_work = move |meeting: &Meeting| {
            let due = Lane::ALL.map(|lane| meeting.ask_at(lane));
            meeting.owed.is_some()
                || meeting.turns.is_awaited() && can_pay[Lane::Normal as usize]
                || due.into_iter().zip(can_pay).any(|(due, can_pay)| can_pay && due.is_some_and(|at| at <= by))
        };
        let meetings = self.meetings.iter().filter(move |(_, meeting)| has_work(meeting)).map(|(peer, _)| peer);
        let calls = self.attempts.iter().filter(move |(_, attempt)| attempt.at <= by).map(|(peer, _)| peer);
        meetings.chain(calls).map(|&peer| Errand { peer, asked_at: self.asked_at(peer) })
    }

    /// The first moment from `at` on at which the peer listens.
    pub(super) fn reach(&self, peer: NodeId, lane: Lane, at: Instant) -> Instant {
        let theirs = self.peers[&peer].hours.as_ref();
        let Some(hours) = theirs.or(self.hours.as_ref()) else { return at };
        let at = reach(theirs, at, self.now, self.asked_at(peer)).max(self.now);
        let stay = self.hours.iter().fold(hours.least_stay(at), |stay, own| stay.min(own.least_stay(at)));
        let gathering = stay.saturating_sub(hours.window).mul_f32(if lane == Lane::Normal { GATHERING } else { 0.0 });
        let rush = self.access.frames(RUSH_FRAMES * self.lot).min(hours.window / 2);
        let rush = if lane == Lane::Urgent { hours.window.mul_f32(HEAD_START) + rush / 2 } else { rush };
        at + (gathering + rush).saturating_sub(hours.phase(at))
    }

    pub(super) fn is_listening(&self, peer: NodeId) -> bool {
        reach(self.peers[&peer].hours.as_ref(), self.now, self.now, self.asked_at(peer)) <= self.now
    }

    /// Call it before another try. The time for which the peer has slept since the last is no silence of its.
    pub(super) fn excuse_sleep(&mut self, peer: NodeId) {
        let asks = self.meetings.get_mut(&peer).and_then(|meeting| meeting.unanswered.as_mut());
        if let Some((asks, hours)) = asks.zip(self.peers[&peer].hours) {
            asks.silent_since += (self.now - asks.last_at).saturating_sub(hours.phase(self.now));
        }
    }

    fn asked_at(&self, peer: NodeId) -> Option<Instant> {
        Some(self.meetings.get(&peer)?.unanswered?.since)
    }
}
