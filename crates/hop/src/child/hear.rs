//! What a parent's call means for one child.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::Instant;

use super::need::RECEIPT_BYTES;
use super::{Asking, Child, Event, Turn};
use crate::lane::Lane;
use crate::station::Station;
use crate::wire::{Answer, Call, Entry, KNOCK_BYTES, Level, Rank, Welcome};

/// After a wrong short tag it takes none for this long, which leaves a forger one guess in 65,536 for each such time.
const WARY_FOR: Duration = Duration::from_secs(3600);
/// A parent's wait can grow as fast as time passes, and a child that it has forgotten would then wait for ever.
const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// One frame that is disowned may have been garbled, or have come twice.
const MOST_DISOWNED: u8 = 2;

impl Child {
    /// Takes a fresh call of its parent's, which was so many `bytes` long.
    pub fn handle_call(&mut self, call: &Call, bytes: usize, station: &mut Station) -> Vec<Event> {
        let (now, mut events) = (station.now, Vec::new());
        if call.from != self.parent {
            // All of its children will join at once, and it has yet to count them.
            self.asking = Asking::new(self.terms);
            self.rejoin();
            // The call of another start may have been a replay.
            (self.parent, self.seat) =
                (call.from, self.met.filter(|(party, _)| *party == call.from).map(|(_, seat)| seat));
            self.joining.take_if(|_| self.seat.is_some());
        }
        let is_in_tail = call.terms.is_behind && self.terms.tail.get() > call.terms.tail.get();
        (self.terms, self.parents_role, self.turn) = (call.terms.after(self.terms), call.role, None);
        self.called_at = now;
        self.terms.wait = if self.terms.wait() > LONGEST_WAIT { Level::tenths(LONGEST_WAIT) } else { self.terms.wait };
        self.vigil.hear(now);
        let welcome = call.welcomes.iter().find(|welcome| welcome.node == station.own.party.node);
        welcome.into_iter().for_each(|welcome| self.hear_welcome(welcome, station, &mut events));
        let (was_waiting, had_failed) = (self.asking.is_waiting(), self.asking.has_failed());
        let entry = call.entries.iter().find(|entry| Some(entry.seat) == self.seat);
        if entry.is_some_and(|entry| entry.turn.is_some()) {
            self.pace_of_turn = call.terms.pace();
        }
        if entry.is_some() && call.terms.tail.get() > 0 {
            let gap = station.timing.slot() * call.terms.gap.get();
            self.tail_ends = now + call.round(&station.timing) + gap + 2 * station.timing.longest_call();
        }
        match entry {
            Some(entry) => {
                self.hear_entry(entry, station, &mut events);
                entry.turn.is_none().then(|| self.hear_no_answer(call, bytes, station));
            }
            None if welcome.is_some() => self.await_turn(station),
            None => self.hear_no_answer(call, bytes, station),
        }
        if is_in_tail && !call.terms.books && entry.is_some_and(|entry| entry.turn.is_none()) {
            // A turn for the acknowledgement is coming. The gap until then is for this node's other meetings.
            self.promised = Some((now, Rank::Urgent));
        }
        if was_waiting && !self.asking.is_waiting() && !self.asking.has_failed() {
            station.handle_outcome(true);
        }
        if !self.asking.is_waiting() && !self.asking.has_failed() {
            match (was_waiting, had_failed) {
                (true, false) => {
                    station.handle_round_trip((now - self.left_at).saturating_sub(station.timing.airtime(bytes)))
                }
                (false, true) if !call.terms.books => station.handle_late_answer(),
                _ => {}
            }
        }
        if let Some((_, size, turn)) = call.turns(&station.timing).find(|(seat, ..)| Some(*seat) == self.seat) {
            // A parent knows when it has missed a turn. If it says nothing, only its answer to the last was lost.
            // One that does not book leaves no pause, in which a late frame would show itself.
            let is_told = !call.terms.books || entry.is_some_and(|entry| entry.answer != Answer::None);
            if let Some(meeting) = self.meeting.as_mut().filter(|it| it.has_flights() && (is_told || self.was_bold)) {
                meeting.give_up_flights(now);
                self.emptied_at = self.acknowledged_until;
            }
            let round_ends = now + call.round(&station.timing);
            // An erratic modem's guard holds a frame, and what did not fit would cost two more of its delays. A poll stays short.
            let is_roomy = station.timing.is_erratic() && size.bytes() > 2 * KNOCK_BYTES;
            self.turn = Some(Turn {
                at: now + turn.start,
                bytes: size.bytes().max(if is_roomy { station.timing.frame_bytes } else { 0 }),
                is_begun: false,
                is_reply: entry.is_some_and(|entry| call.awaits_reply(entry)),
                is_lent: false,
                may_lend: true,
                round_ends,
                is_exchange: call.is_exchange(),
                is_last: !call.terms.books && now + turn.end + call.terms.tail(&station.timing) == round_ends,
            });
        }
        // A parent that invites a child which it has met has forgotten that, unless the call is a replay.
        let is_invited = self.joining.is_none() && welcome.is_some_and(|welcome| welcome.answer.is_empty());
        self.disowned = self.disowned.max(is_invited.into());
        let is_unanswered = self.asking.is_waiting() || self.asking.has_failed() || self.disowned > 0;
        if is_unanswered
            && self.joining.is_none()
            && self.sent_name.take_if(|name| call.disowned.contains(name)).is_some()
        {
            self.disowned += 1;
            if self.disowned >= MOST_DISOWNED {
                self.rejoin();
            }
        }
        events
    }

    /// Whether its parent has given a sign of having forgotten their meeting, and none since of keeping it.
    pub fn is_doubted(&self) -> bool {
        self.disowned > 0
    }

    fn hear_welcome(&mut self, welcome: &Welcome, station: &Station, events: &mut Vec<Event>) {
        self.seat = Some(welcome.seat);
        let Some(joining) = &mut self.joining else { return };
        joining.parent_knows = Some(welcome.knows);
        if let Some((offer, certificate)) = &mut joining.offer
            && let Some(agreement) = station.own.conclude(offer, &welcome.answer)
        {
            events.push(Event::Up { certificate: core::mem::take(certificate), dialect: agreement.dialect });
            (self.meeting, self.joining) = (Some(Box::new(agreement.meeting)), None);
            self.met = Some((self.parent, welcome.seat));
            (self.emptied_at, self.acknowledged_until) = (Instant::ZERO, Instant::ZERO);
            self.vigil.handle_answer(station.now);
        }
    }

    fn hear_entry(&mut self, entry: &Entry, station: &Station, events: &mut Vec<Event>) {
        let now = station.now;
        let opened = match (&entry.answer, &mut self.meeting) {
            (Answer::Long(parcel), Some(meeting)) => meeting.open(parcel, 0, now),
            (&Answer::Short(tag, _), _) if self.last_short == Some(tag) => None,
            (&Answer::Short(tag, brief), Some(meeting))
                if self.wary_until <= now && !self.has_repeated && meeting.has_flights() =>
            {
                let opened = meeting.open_short(tag, brief, now);
                self.wary_until = if opened.is_none() { now + WARY_FOR } else { self.wary_until };
                self.last_short = Some(tag);
                opened
            }
            (Answer::None | Answer::Missed, _) => return self.await_turn(station),
            _ => None,
        };
        match opened {
            Some(Ok(opened)) => {
                self.owes_receipt |=
                    opened.records.iter().any(|(lane, bytes)| *lane == Lane::Urgent && bytes.len() >= RECEIPT_BYTES);
                events.extend(opened.records.into_iter().map(|(lane, bytes)| Event::Record(lane, bytes)));
                events.extend(opened.note.leaves.then_some(Event::Over));
                self.vigil.handle_answer(now);
                // An answer to the frame before a knock says nothing of that knock, and in a crowd no turn may come for long.
                if !self.terms.books
                    || self.meeting.as_ref().is_some_and(|it| it.has_flights() || it.unacknowledged() == 0)
                {
                    self.promised = self.asking.handle_answer().unwrap_or(self.promised);
                }
                (self.joining, self.disowned) = (None, 0);
                self.met = self.met.or(self.seat.map(|seat| (self.parent, seat)));
                if self.meeting.as_ref().is_some_and(|it| it.is_settled()) {
                    self.acknowledged_until = self.emptied_at;
                }
                self.has_repeated &= self.meeting.as_ref().is_some_and(|it| it.has_flights());
            }
            Some(Err(_)) => events.push(Event::Over),
            None => {}
        }
    }

    /// The parent has heard it, and will give it a turn.
    fn await_turn(&mut self, station: &Station) {
        self.vigil.handle_answer(station.now);
        self.promised = self.asking.handle_answer().flatten().or(self.promised).or(Some((station.now, Rank::Normal)));
    }
}
