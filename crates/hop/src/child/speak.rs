//! What a child says in a turn, or without one.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Instant, Role, Wire};

use super::{Child, Host, Turn};
use crate::lane::Lane;
use crate::meeting::PLACING_BYTES;
use crate::station::Station;
use crate::timing::LAG;
use crate::wire::{
    FRAME_OVERHEAD, FrameHead, Hold, Join, KNOCK_BYTES, Level, Need, Note, Rank, Size, certificate_name,
};

/// A turn whose time is further past, as after a pause, would spoil the next.
const LATEST: Duration = Duration::from_millis(20);
/// A child with no beat books at least this far ahead while knocks are likely to fail, and no further than that.
const SHORTEST_LULL: Duration = Duration::from_secs(6);
const LONGEST_LULL: Duration = Duration::from_secs(60);
/// An urgent record that is this long is likely to be a task. Its receipt is about as long, and follows about so soon.
pub const RECEIPT_BYTES: usize = 126;
const RECEIPT_WITHIN: Duration = Duration::from_millis(250);
/// The most that a frame's note takes, if its booking is within an hour.
const NOTE_BYTES: usize = 3;

/// A datagram, and the turn that it asks for.
type Said = (Vec<u8>, Option<(Instant, Rank)>);

/// What one frame may be.
#[derive(Clone, Copy)]
struct Opening {
    bytes: usize,
    /// What the later frames of its turn may be in all.
    later_bytes: usize,
    /// When its round ends, if it is in one.
    round_ends: Option<Instant>,
}

impl Child {
    pub(super) fn use_turn(&mut self, turn: Turn, station: &mut Station, host: &mut impl Host) -> Option<Vec<u8>> {
        let (now, timing) = (station.now, station.timing);
        self.turn = None;
        if now > turn.at + LATEST || now < host.affords_at(Lane::Urgent, timing.airtime(KNOCK_BYTES)) {
            return None;
        }
        let bytes = turn.bytes.min(timing.frame_bytes);
        let opening = Opening { bytes, later_bytes: turn.bytes - bytes, round_ends: Some(turn.round_ends) };
        let (datagram, need) = if self.joining.is_some() {
            self.write_join(opening, station, host)?
        } else {
            // Any answer to those would have come with the turn.
            self.meeting.as_mut().filter(|_| !turn.is_begun).into_iter().for_each(|it| it.give_up_flights(now));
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
        // Data goes only while none is in flight, so that a short entry can mean only one frame.
        let is_bold = is_bold && (self.joining.is_some() || self.meeting.as_ref()?.is_settled());
        let bytes = if is_bold { station.timing.frame_bytes } else { 0 };
        let opening = Opening { bytes, later_bytes: 0, round_ends: None };
        if self.joining.is_some() {
            return self.write_join(opening, station, host);
        }
        Some(self.write_frame(opening, station, host)?.0)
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
        // Twice the turn, so that a backlog's turns can double.
        let ahead = 2 * (opening.bytes + opening.later_bytes).max(timing.frame_bytes);
        let meeting = self.meeting.as_mut()?;
        Lane::ALL.into_iter().for_each(|lane| meeting.fill(lane, ahead, now, |out| host.pull(lane, out)));
        let booking = self.booking(station, host);
        // What comes while it waits for its turn should go in that too.
        let growth = self.forecast.bytes_within(now, self.terms.wait());
        let meeting = self.meeting.as_mut()?;
        let waiting = Lane::ALL.map(|lane| meeting.waiting(lane));
        let overhead = FRAME_OVERHEAD + booking.map_or(1, Need::bytes);
        let bytes = opening.bytes.min(overhead + PLACING_BYTES + waiting.iter().sum::<usize>());
        let lanes = Lane::ALL.iter().take_while(|lane| host.affords_at(**lane, timing.airtime(bytes)) <= now).count();
        let cut = meeting.cut(bytes.saturating_sub(overhead), &Lane::ALL[..lanes], now);
        // A parent knows that a turn has failed, but not that a frame has which it did not ask for.
        let awaits_answer = opening.bytes == 0 && meeting.has_flights();
        let is_repeat = opening.bytes == 0 && self.asking.has_failed();
        let left = Lane::ALL
            .map(|lane| meeting.waiting(lane) + if is_repeat && self.was_bold { meeting.in_flight(lane) } else { 0 });
        let offsets = if opening.bytes == 0 && !meeting.is_settled() { PLACING_BYTES / 2 } else { 0 };
        self.was_bold = if cut.is_empty() { self.was_bold } else { opening.round_ends.is_none() };

        let sent = overhead + cut.bytes(Lane::Urgent) + cut.bytes(Lane::Normal);
        let booking = booking.filter(|need| left == [0; 2] || left[0] == 0 && need.rank == Rank::Urgent);
        let need = if left == [0; 2] || booking.is_some() {
            booking
        } else {
            Some(need_for(left, offsets + growth, sent, station, host))
        };
        let goes_on = left != [0; 2] && opening.later_bytes > KNOCK_BYTES + PLACING_BYTES && !cut.is_empty();
        let goes_on = goes_on && need.is_some_and(|need| need.after.is_zero()) || awaits_answer;
        let (hold, note) =
            (self.hold(opening, sent, station), Note { need, goes_on, is_wary: now < self.wary_until, leaves: false });
        let head =
            FrameHead { is_in_turn: opening.round_ends.is_some(), hold, to: self.parents_handle, from: station.handle };
        let frame = self.meeting.as_mut()?.seal(cut, head.marks(), &head.address(), note);
        tracing::trace!(to = %self.parent.node, bytes = frame.len(), of = opening.bytes, head.is_in_turn, ?need, "frame");
        self.note_sent(&frame, hold, station);
        Some(((frame, need.map(|need| (now + need.after, need.rank))), goes_on))
    }

    /// The turn that it will need next, if nothing waits now.
    fn booking(&mut self, station: &Station, host: &mut impl Host) -> Option<Need> {
        let now = station.now;
        let need = |after, bytes: usize| {
            let need = Need { rank: Rank::Normal, size: Size::at_least(0), after };
            Need { size: Size::at_least((FRAME_OVERHEAD + need.bytes() + bytes).max(KNOCK_BYTES)), ..need }
        };
        if core::mem::take(&mut self.owes_receipt) && self.terms.books {
            return Some(Need { rank: Rank::Urgent, ..need(RECEIPT_WITHIN, RECEIPT_BYTES) });
        }
        let on_beat = self
            .forecast
            .next_beat(now)
            .map(|at| need(at - now, self.forecast.bytes_within(now, at - now + self.terms.wait())));
        let lull = Some(self.forecast.lull(now)).filter(|lull| *lull < LONGEST_LULL && station.floor.is_contended(now));
        // What wakes it that often will have something by then.
        let guess = lull
            .map(|lull| need(lull.max(SHORTEST_LULL), if lull < SHORTEST_LULL { self.forecast.bytes() } else { 0 }));
        let need = on_beat.or(guess).filter(|_| self.terms.books)?;
        // The next reading will be as much an only copy as the one that is leaving.
        Some(Need { rank: if host.has_only_copy() { Rank::OnlyCopy } else { Rank::Normal }, ..need })
    }

    fn write_join(&mut self, opening: Opening, station: &mut Station, host: &mut impl Host) -> Option<Said> {
        let (joining, known) = (self.joining.as_mut()?, host.parent(self.parent));
        let shows = certificate_name(&station.own.certificate);
        // Posts and trucks have the fleet's roster.
        let is_known =
            joining.parent_knows.map_or(matches!(self.parents_role, Role::Post | Role::Truck), |it| it == shows);
        let mut join = Join {
            from: station.own.party,
            role: station.role,
            to: self.parent.node,
            is_in_turn: opening.round_ends.is_some(),
            hold: 0,
            jitter: Level::at_least(station.timing.jitter.as_millis() as u32),
            shows,
            knows: known.as_ref().map_or(0, |known| certificate_name(&known.certificate)),
            certificate: None,
            offer: None,
        };
        if let Some(known) = known.filter(|_| opening.bytes > 0) {
            joining.offer.take_if(|(_, certificate)| *certificate != known.certificate);
            let (offer, _) =
                joining.offer.get_or_insert_with(|| (Box::new(station.own.offer(&known)), known.certificate));
            let certificate = (!is_known).then(|| station.own.certificate.clone());
            let whole = Join { certificate, offer: Some(offer.message.clone()), ..join.clone() };
            let bytes = length_of(&whole);
            if bytes <= opening.bytes && host.affords_at(Lane::Urgent, station.timing.airtime(bytes)) <= station.now {
                join = whole;
            }
        }
        join.hold = self.hold(opening, length_of(&join), station);
        let datagram = station.join_seal.seal(&join.to_bytes());
        tracing::trace!(to = %self.parent.node, bytes = datagram.len(), join.is_in_turn, "join");
        self.note_sent(&datagram, join.hold, station);
        Some((datagram, Some((station.now, Rank::Normal))))
    }

    fn hold(&self, opening: Opening, bytes: usize, station: &Station) -> Hold {
        station.hold_for(match opening.round_ends {
            Some(end) => end - (station.now + station.timing.airtime(bytes)),
            None if self.terms.books => Duration::ZERO,
            None => station.timing.answer(),
        })
    }

    fn note_sent(&mut self, datagram: &[u8], hold: Hold, station: &mut Station) {
        (self.sent_at, self.sent_name) = (station.now, Some(FrameHead::name(datagram)));
        let awaits_answer = hold > 0 && station.floor.free_at() <= station.now;
        station.send(datagram.len(), if awaits_answer { LAG + station.timing.answer() } else { Duration::ZERO });
    }
}

fn length_of(join: &Join) -> usize {
    crate::seal::CallSeal::OVERHEAD + join.to_bytes().len()
}

/// The turn for what is `left` in each lane after a frame of so many bytes. It asks only for what it can pay for.
fn need_for(left: [usize; 2], extra: usize, sent: usize, station: &Station, host: &mut impl Host) -> Need {
    let (now, timing) = (station.now, station.timing);
    let rank = match left {
        [0, _] if host.has_only_copy() => Rank::OnlyCopy,
        [0, _] => Rank::Normal,
        _ => Rank::Urgent,
    };
    // A backlog gets no more of the urgent rank than fills up its frame.
    let data = extra
        + if rank == Rank::Urgent { (left[0] + left[1]).min(left[0].max(timing.frame_bytes / 2)) } else { left[1] };
    let overhead = FRAME_OVERHEAD + NOTE_BYTES + 2 * usize::from(!left.contains(&0));
    let mut bytes = overhead + data;
    if bytes > timing.frame_bytes {
        bytes = data + (overhead + 2) * data.div_ceil(timing.frame_bytes - overhead - 2);
    }
    let affords_at = |bytes| host.affords_at(rank.lane(), timing.airtime(sent) + timing.airtime_of_turn(bytes));
    let bytes = if affords_at(bytes) <= now { bytes } else { bytes.min(timing.frame_bytes) };
    Need { rank, size: Size::at_least(bytes), after: (affords_at(bytes) - now).min(LONGEST_LULL) }
}
