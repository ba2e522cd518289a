//! What a child says in a turn, or without one.

use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::Instant;

use super::need::{NOTE_BYTES, need_for};
use super::{Child, Host, Turn};
use crate::handshake::HANDSHAKE_BYTES;
use crate::lane::Lane;
use crate::meeting::PLACING_BYTES;
use crate::station::Station;
use crate::timing::PAUSE;
use crate::wire::{FRAME_OVERHEAD, FrameHead, Hold, JOIN_BYTES, KNOCK_BYTES, Need, Note, RIDER_BYTES, Rank};

/// A turn whose time is further past, as after a pause, would spoil the next.
const LATEST: Duration = Duration::from_millis(20);
/// A leaf's lane holds this much, sent or not, and one record more.
const LEAFS_LANE_BYTES: usize = 2048;
/// A datagram, and the turn that it asks for.
pub type Said = (Vec<u8>, Option<(Instant, Rank)>);

/// What one frame may be.
#[derive(Clone, Copy)]
pub struct Opening {
    pub bytes: usize,
    /// What the later frames of its turn may be in all.
    later_bytes: usize,
    is_reply: bool,
    /// When its round ends, if it is in one.
    pub round_ends: Option<Instant>,
    /// It is to be answered at once.
    is_answered: bool,
    is_last: bool,
}

impl Child {
    pub(super) fn use_turn(&mut self, turn: Turn, station: &mut Station, host: &mut impl Host) -> Option<Vec<u8>> {
        let (now, timing) = (station.now, station.timing);
        self.turn = None;
        // Two parents that cannot hear each other may have given it the same time.
        let is_sending = !turn.is_begun && now < station.sending_until;
        let is_hushed = self.hushed.is_some_and(|hushed| now < hushed.silent_until);
        let least = if self.joining.is_some() { JOIN_BYTES + HANDSHAKE_BYTES } else { KNOCK_BYTES };
        if is_sending
            || is_hushed
            || now > turn.at + LATEST
            || !station.has_room_for(turn.bytes.min(timing.frame_bytes))
            || now < host.affords_at(Lane::Urgent, timing.airtime(least))
        {
            return None;
        }
        if !turn.is_begun {
            self.waited = self.promised.map_or(Duration::ZERO, |(from, _)| now - from);
        }
        let bytes = turn.bytes.min(self.frame_bytes(station));
        // The turn was timed for full frames.
        let later_bytes = match bytes < turn.bytes.min(timing.frame_bytes) {
            true => timing.bytes_of_turn(timing.turn(turn.bytes).saturating_sub(timing.airtime(bytes) + PAUSE)),
            false => turn.bytes - bytes,
        };
        let opening = Opening {
            bytes,
            later_bytes,
            is_reply: turn.is_reply && !turn.is_begun,
            round_ends: Some(turn.round_ends),
            is_answered: turn.is_exchange,
            is_last: turn.is_last,
        };
        let (datagram, need) = if self.joining.is_some() {
            self.write_join(opening, station, host)?
        } else {
            self.has_repeated = false;
            let (said, goes_on) = self.write_frame(opening, station, host)?;
            let at = now + timing.airtime(said.0.len());
            self.turn = goes_on.then_some(Turn { at, bytes: opening.later_bytes, is_begun: true, ..turn });
            said
        };
        // If the parent misses the frame, it gives another turn.
        self.asking.handle_answer();
        self.promised = need;
        Some(datagram)
    }

    /// Unless it `is_bold`, it only knocks.
    pub(super) fn speak_unasked(&mut self, is_bold: bool, station: &mut Station, host: &mut impl Host) -> Option<Said> {
        let is_settled = self.joining.is_some() || self.has_rider || self.meeting.as_ref()?.is_settled();
        let repeats = is_bold && !is_settled && self.is_cheap_to_repeat(station);
        if repeats {
            self.meeting.as_mut()?.give_up_flights(station.now);
            self.has_repeated = true;
        }
        let is_bold = is_bold && is_settled || repeats;
        // A backlog would make an alert likelier to be lost, and run it into the next call.
        let urgent = self.meeting.as_ref().map_or(0, |it| it.waiting(Lane::Urgent));
        let most = if urgent > 0 && self.terms.books { KNOCK_BYTES + PLACING_BYTES + urgent } else { usize::MAX };
        let bytes = if is_bold { self.frame_bytes(station).min(most) } else { 0 };
        let opening = Opening {
            bytes,
            later_bytes: 0,
            is_reply: false,
            round_ends: None,
            is_answered: !self.terms.books,
            is_last: false,
        };
        if self.joining.is_some() {
            return self.write_join(opening, station, host);
        }
        Some(self.write_frame(opening, station, host)?.0)
    }

    /// See [`Meeting::frame_limit`](crate::meeting::Meeting::frame_limit).
    pub fn frame_limit(&self) -> Option<usize> {
        self.meeting.as_ref()?.frame_limit()
    }

    fn frame_bytes(&self, station: &Station) -> usize {
        self.frame_limit().unwrap_or(usize::MAX).min(station.timing.frame_bytes)
    }

    /// The frame that tells the parent that their meeting is over.
    pub fn farewell(mut self, station: &Station) -> Option<Vec<u8>> {
        let meeting = self.meeting.as_mut()?;
        let head = FrameHead { is_in_turn: false, hold: 0, to: self.parents_handle, from: station.handle };
        let cut = meeting.cut(0, &[], station.now);
        Some(meeting.seal(cut, head.marks(), &head.address(), Note { leaves: true, ..Note::default() }))
    }

    /// Returns the frame, and whether another follows in its turn.
    fn write_frame(&mut self, opening: Opening, station: &mut Station, host: &mut impl Host) -> Option<(Said, bool)> {
        let (now, timing) = (station.now, station.timing);
        // Enough to know whether the next turn should be a whole burst.
        let ahead = opening.bytes + opening.later_bytes + timing.burst() as usize * timing.frame_bytes;
        let meeting = self.meeting.as_mut()?;
        for lane in Lane::ALL {
            let leafs = station.own.leaf.map(|_| LEAFS_LANE_BYTES.saturating_sub(meeting.unsettled(lane)));
            meeting.fill(lane, ahead.min(leafs.unwrap_or(ahead)), now, |out| host.pull(lane, out));
        }
        let booking = self.booking(station, host).filter(|_| self.hushed.is_none());
        // What it needs next is not known until the frame is cut. A longer note may overrun a turn a little, but not the MTU.
        let is_full = opening.bytes + NOTE_BYTES > self.frame_bytes(station);
        let overhead =
            FRAME_OVERHEAD + if is_full { NOTE_BYTES } else { self.with_wish(booking, station).map_or(1, Need::bytes) };
        // What comes while it waits for its turn should go in that too.
        let growth = self.forecast.bytes_within(now, self.expected_wait());
        let meeting = self.meeting.as_mut()?;
        let waiting = Lane::ALL.map(|lane| meeting.waiting(lane));
        let bytes = opening.bytes.min(overhead + PLACING_BYTES + waiting.iter().sum::<usize>());
        // It sends what it can pay for, or its earnings could all go to saying that it cannot yet pay for a whole frame.
        let lane =
            if waiting[Lane::Urgent as usize] > 0 && meeting.is_pressing() { Lane::Urgent } else { Lane::Normal };
        let affords = |lane, bytes| host.affords_at(lane, timing.airtime(bytes)) <= now;
        let bytes = (1..=4).rev().map(|quarters| bytes * quarters / 4).find(|bytes| affords(lane, *bytes)).unwrap_or(0);
        let lanes = if affords(Lane::Normal, bytes) { 2 } else { 1 };
        let cut = meeting.cut(bytes.saturating_sub(overhead), &Lane::ALL[..lanes], now);
        let had_flights = meeting.has_flights();
        let awaits_answer = cut.is_empty() && had_flights || self.has_repeated;
        // A parent knows that a turn has failed, but not that a frame has which it did not ask for.
        let is_repeat = opening.bytes == 0 && self.asking.has_failed();
        let left = Lane::ALL
            .map(|lane| meeting.waiting(lane) + if is_repeat && self.was_bold { meeting.in_flight(lane) } else { 0 });
        let is_urgent = left[0] > 0 && (meeting.is_pressing() || is_repeat && meeting.is_pressing_in_flight());
        self.emptied_at = if opening.round_ends.is_some() && left[1] == 0 { now } else { self.emptied_at };
        // A turn with no room for these would carry nothing, and so would each that followed.
        let offsets = meeting.placing_bytes(&Lane::ALL).max(if meeting.is_settled() { 0 } else { PLACING_BYTES / 2 });
        self.was_bold = if cut.is_empty() { self.was_bold } else { opening.round_ends.is_none() };

        let sent = overhead + cut.bytes(Lane::Urgent) + cut.bytes(Lane::Normal);
        let booking = booking.filter(|need| left == [0; 2] || !is_urgent && need.rank == Rank::Urgent);
        let need = if left == [0; 2] || booking.is_some() {
            booking
        } else {
            need_for(left, is_urgent, offsets + growth, sent, station, host)
        };
        let is_ready = need.is_some_and(|need| need.after.is_zero());
        let need = self.with_wish(need, station);
        let goes_on = left != [0; 2] && opening.later_bytes > KNOCK_BYTES + PLACING_BYTES && !cut.is_empty();
        let asked = need.filter(|_| is_ready).map_or(0, |need| need.size.bytes());
        let goes_on = goes_on && is_ready;
        let rides = opening.is_reply && need.is_none() && !had_flights && sent <= overhead + RIDER_BYTES;
        // A leaf needs the answer, to know whether more waits for it.
        let rides = rides && station.own.leaf.is_none();
        self.has_rider = if cut.is_empty() { self.has_rider } else { rides };
        let opening = Opening { is_answered: opening.is_answered && !goes_on && !rides, ..opening };
        let hold = match opening.is_last && !goes_on {
            true => self.end_round(opening, (sent, asked), !cut.is_empty() && !rides, station),
            false => self.hold(opening, sent, asked, station),
        };
        let note = Note {
            need,
            rides: rides && !cut.is_empty(),
            goes_on: goes_on || awaits_answer,
            is_wary: now < self.wary_until,
            leaves: false,
        };
        let head =
            FrameHead { is_in_turn: opening.round_ends.is_some(), hold, to: self.parents_handle, from: station.handle };
        let frame = self.meeting.as_mut()?.seal(cut, head.marks(), &head.address(), note);
        tracing::trace!(to = %self.parent.node, bytes = frame.len(), of = opening.bytes, head.is_in_turn, ?need, "frame");
        self.note_sent(&frame, hold, station);
        Some(((frame, need.map(|need| (now + need.after, need.rank))), goes_on))
    }

    /// One that is answered at once covers that, and the first frame of any turn that it has `asked` for.
    pub(super) fn hold(&self, opening: Opening, bytes: usize, asked: usize, station: &Station) -> Hold {
        station.hold_for(match opening.round_ends {
            _ if opening.is_answered && asked > 0 => station.timing.first_frame_within(asked),
            _ if opening.is_answered => station.timing.answer(),
            Some(end) => end - (station.now + station.timing.airtime(bytes)),
            None => Duration::ZERO,
        })
    }

    /// Gives back what is left of the last turn, after a frame of so many bytes. Returns that frame's hold, which covers any
    /// tail, or else an answer that will come at once.
    fn end_round(
        &self,
        opening: Opening,
        (bytes, asked): (usize, usize),
        has_data: bool,
        station: &mut Station,
    ) -> Hold {
        let (now, timing) = (station.now, station.timing);
        let gap = timing.slot() * self.terms.gap.get();
        // A long gap is for other cells, this node's too.
        let is_prompt = gap < timing.first_frame_within(0);
        let follows = match self.terms.tail(&timing) {
            Duration::ZERO if opening.is_answered && (is_prompt || asked == 0) => {
                timing.hold_step() * self.hold(opening, bytes, asked, station).into()
            }
            Duration::ZERO if is_prompt && (has_data || asked > 0) => gap + timing.ample_answer(),
            tail => tail,
        };
        // The frames before this one may still be in the modem.
        let queued = if now <= self.left_at { 3 * PAUSE } else { Duration::ZERO };
        let lag = if follows.is_zero() { Duration::ZERO } else { timing.lag };
        station.floor.amend(self.parents_handle, now, now + queued + timing.airtime(bytes) + lag + follows);
        station.hold_for(follows)
    }

    pub(super) fn note_sent(&mut self, datagram: &[u8], hold: Hold, station: &mut Station) {
        (self.sent_at, self.sent_name) = (station.now, Some(FrameHead::name(datagram)));
        self.left_at = station.now + station.timing.airtime(datagram.len());
        let awaits_answer = hold > 0 && (!self.terms.books || station.floor.free_at() <= station.now);
        let follows = if awaits_answer { station.timing.lag + station.timing.answer() } else { Duration::ZERO };
        station.send_in(self.parents_handle, datagram.len(), follows);
    }
}
