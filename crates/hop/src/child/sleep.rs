//! When a child needs its radio. One that sleeps, as a leaf does, may switch it off at any other time.

use core::time::Duration;

use embermesh_bundle::Instant;

use super::Child;
use crate::lane::Lane;
use crate::station::Station;

/// A sleeper books only where a frame from each of its crowd would take this long.
const BOOKS_FROM: Duration = Duration::from_secs(3);

impl Child {
    /// A sleeper is not woken for a turn that it has booked, so it books only where it could seldom speak unasked.
    pub(super) fn may_book(&self, station: &Station) -> bool {
        !station.may_sleep || station.timing.frame() * self.terms.crowd.get() >= BOOKS_FROM
    }

    /// Until when it listens for an answer, a turn or a tail that its parent owes it now.
    pub fn listens_until(&self, station: &Station) -> Instant {
        if let Some(turn) = self.turn {
            return turn.round_ends.max(turn.at + station.timing.slot());
        }
        let meeting = self.meeting.as_ref().filter(|_| self.joining.is_none());
        let has_records = meeting.is_none_or(|it| Lane::ALL.into_iter().any(|lane| it.due(lane) <= station.now));
        // A parent that sleeps gives a turn that was booked only once it has woken.
        let is_near = |from: &Instant| *from <= self.sent_at || self.vigil.listens_at[0] <= station.now;
        let promised = self.promised.map(|(from, _)| from).filter(|from| has_records && is_near(from));
        let sent = meeting.is_some_and(|it| it.has_flights()).then_some(self.sent_at);
        let owed = promised.into_iter().chain(sent).filter(|_| !self.asking.has_failed());
        owed.map(|from| self.overdue_at(from, station))
            .chain(self.answer_due_by(station))
            .fold(self.tail_ends, Instant::max)
    }

    /// The bytes that have been pulled, and are yet to go.
    pub fn waiting(&self, lane: Lane) -> usize {
        self.meeting.as_ref().map_or(0, |meeting| meeting.waiting(lane))
    }

    /// By lane, from when it has had something to say, whether or not its parent listens.
    pub fn wants_at(&self, station: &Station) -> [Instant; 2] {
        let mut due = Lane::ALL.map(|lane| self.meeting.as_ref().map_or(Instant::ZERO, |meeting| meeting.due(lane)));
        for (at, rank) in self.reasons_to_ask(station) {
            due[rank.lane() as usize] = due[rank.lane() as usize].min(at);
        }
        due
    }
}
