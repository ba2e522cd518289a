//! What a parent makes of frames and joins.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_hop::child::JOIN_STARVES_AFTER;
use embermesh_hop::handshake::HANDSHAKE_BYTES;
use embermesh_hop::meeting::{Meeting, Opened};
use embermesh_hop::station::Station;
use embermesh_hop::timing::SYNC;
use embermesh_hop::wire::{CERTIFICATE_BYTES, FrameHead, Hold, JOIN_BYTES, Join, Rank, Seat, certificate_name};
use embermesh_trust::Certificate;

use super::Parent;
use super::member::{Asked, Member, Owed, Pending, Reply};
use crate::cell::neighbours::known;
use crate::{Dialect, Lane};

/// The first turn of a meeting has room for a hello.
const FIRST_TURN_BYTES: usize = 96;
const MOST_DISOWNED: usize = 4;
/// A node whose meetings last no longer than this may be crashing. Its next join waits for twice as long each time, up to
/// so many times the first wait.
const SHORT_LIVED: Duration = Duration::from_secs(180);
const MOST_DOUBLINGS: u8 = 4;
const LEAST_WAIT: Duration = Duration::from_secs(2);

/// What a frame has brought.
pub struct Arrival {
    pub from: NodeId,
    /// It is the first of a meeting that was answered at that time.
    pub begins: Option<(Certificate, Dialect, Instant)>,
    pub records: Vec<(Lane, Vec<u8>)>,
    /// The child has left, or has broken the rules.
    pub ends: bool,
    /// How many of its frames were lost just before this one.
    skipped: u32,
    /// If it was sent in a turn, that was one before the present.
    is_late: bool,
    /// Another follows in its turn.
    goes_on: bool,
}

impl Parent {
    /// Takes any bytes that are addressed to its handle.
    pub fn handle_frame(&mut self, head: FrameHead, frame: &[u8], station: &mut Station) -> Option<Arrival> {
        let (now, name) = (station.now, FrameHead::name(frame));
        let mut is_repeat = false;
        for (_, seat) in Vec::from_iter(self.handles.range((head.from, 0)..=(head.from, Seat::MAX)).copied()) {
            let member = &mut self.members[usize::from(seat)];
            is_repeat |= member.last_name == name;
            let is_first_try = member.vigil.failures == 0;
            let Some(arrival) = member.open(frame, head.is_in_turn, station) else { continue };
            member.last_name = name;
            self.intake.handle_taken(frame.len());
            let round = self.round.as_ref().filter(|round| round.seats.last() == Some(&seat));
            let last_turn = round.and_then(|round| round.last_turn).filter(|_| head.is_in_turn && !arrival.goes_on);
            // A frame that comes before the call has left was held up in its modem.
            let has_crossed = head.is_in_turn && now < station.sending_until;
            if head.is_in_turn && arrival.is_late {
                station.handle_late_answer();
            } else if let Some(round) = self.round.as_ref().filter(|round| !round.is_timed && !round.is_lent)
                && (head.is_in_turn && !has_crossed && is_first_try && head.hold < Hold::MAX)
            {
                let allowed = station.timing.lag + station.timing.guard();
                let unused = last_turn.map(|turn| turn.saturating_sub(station.timing.airtime(frame.len())));
                let planned = unused.map_or(station.end_of(head.hold), |unused| now + unused);
                let time = planned + allowed - round.ends_at;
                station.handle_round_trip(time);
                // Amid other cells, a late answer says nothing of the modems.
                (!station.is_amid_rivals()).then(|| self.jitter.handle_round_trip(time, &mut station.timing));
            }
            let given =
                member.given.filter(|given| head.is_in_turn && given.frames(station) == 1 && !given.asked.is_lent);
            self.pace.slack +=
                station.timing.byte * given.map_or(0, |it| it.asked.bytes.saturating_sub(frame.len())) as u32;
            arrival.ends.then(|| member.unseat());
            if !head.is_in_turn {
                self.pace.heard_repeat(arrival.skipped);
            }
            match has_crossed || head.is_in_turn && arrival.is_late {
                // Its hold is that of an earlier round.
                true => self.pace.heard(true, now + SYNC),
                false if last_turn.is_some() => {
                    self.pace.heard(true, now + SYNC);
                    self.end_turns(station);
                }
                false => self.follow_hold(head.is_in_turn, head.hold, station),
            }
            (!arrival.goes_on && !has_crossed).then(|| self.end_speech(seat, station));
            return Some(arrival);
        }
        if !is_repeat && self.disowned.names.len() < MOST_DISOWNED {
            self.disowned.names.push(name);
            self.disowned.calls *= u32::from(now < self.disowned.due + SHORT_LIVED);
        }
        None
    }

    /// `certificate` is the one that this node has for the joiner, and vouches for. A join takes so long to `earn`.
    pub fn handle_join(
        &mut self,
        join: &Join,
        certificate: Option<Certificate>,
        earn: Duration,
        station: &mut Station,
    ) {
        let books = self.pace.books;
        let Some(member) = self.begin_join(join.from.node, station) else { return };
        let (now, known) = (station.now, certificate.as_ref().map(|it| known(join.from, it)));
        let joining = member.joining.get_or_insert_default();
        // A child that had the answer would not be using its turn for a join.
        joining.pending.take_if(|pending| join.offer.as_ref().map_or(join.is_in_turn, |offer| *offer != pending.offer));
        joining.knows = known.as_ref().map_or(0, |known| certificate_name(&known.certificate));
        if let Some(((offer, known), certificate)) = join.offer.clone().zip(known).zip(certificate)
            && joining.pending.is_none()
        {
            let answer = station.own.answer(&known, &offer);
            joining.pending =
                answer.map(|(answer, agreement)| Pending { offer, answer, agreement, certificate, made_at: now });
            joining.knows *= u8::from(joining.pending.is_some());
        }
        let has_failed = joining.pending.is_none() && (join.is_in_turn || join.offer.is_some());
        let bytes = if joining.pending.is_some() { FIRST_TURN_BYTES } else { offer_bytes(joining.knows != join.shows) };
        let repeats = member.met.filter(|(at, _)| now < *at + SHORT_LIVED).map_or(0, |(_, repeats)| repeats);
        let held_until =
            member.met.map_or(now, |(at, _)| at + earn.max(LEAST_WAIT) * (2 << repeats.min(MOST_DOUBLINGS)));
        let due = member.asked.filter(|_| !join.is_in_turn).map_or(now, |asked| asked.due.min(now));
        // A whole crowd that has waited so long would hold up tasks and alerts.
        let is_urgent = !books && due + JOIN_STARVES_AFTER < now;
        member.asked = Some(Asked {
            due: if repeats > 0 { due.max(held_until) } else { due },
            // Whatever a node with no meeting has to send is on no other disk.
            rank: if is_urgent { Rank::Urgent } else { Rank::OnlyCopy },
            bytes,
            is_lent: false,
        });
        if join.is_in_turn && member.given.is_none() {
            station.handle_late_answer();
        }
        member.owed = (!join.is_in_turn).then_some(Owed { since: now, rank: Rank::Normal, reply: Reply::Heard });
        (member.jitter, member.given, member.rests_until) =
            (Duration::from_millis(join.jitter.get().into()), None, now);
        member.vigil.hear(now);
        if has_failed {
            member.vigil.handle_failure(Instant::ZERO);
            member.back_off(station);
        }
        // A knock may have crossed the call that shows it.
        let is_news = join.is_in_turn || self.shown_by < now;
        self.shows_certificate |= is_news && join.knows != certificate_name(&station.own.certificate);
        match join.is_in_turn {
            true => self.follow_hold(true, join.hold, station),
            false => self.pace.heard_join(join.failures, now + SYNC),
        }
        self.end_speech(self.seats[&join.from.node], station);
    }

    /// Gives a node a seat and a turn in which to join, though it has not knocked.
    pub fn invite(&mut self, node: NodeId, certificate: Option<&[u8]>, station: &Station) {
        if let Some(member) = self.begin_join(node, station) {
            member.joining.get_or_insert_default().knows = certificate.map_or(0, certificate_name);
            member.asked = Some(Asked {
                due: station.now,
                rank: Rank::Normal,
                bytes: offer_bytes(certificate.is_none()),
                is_lent: false,
            });
        }
    }

    fn begin_join(&mut self, node: NodeId, station: &Station) -> Option<&mut Member> {
        let seat = self.seat(node, station)?;
        let member = &mut self.members[usize::from(seat)];
        if member.joining.is_none() {
            member.vigil.handle_answer(station.now);
            // The toil that ended its last meeting would end the next at its first failure.
            member.vigil.toil *= u8::from(member.meeting.is_some());
            (member.farewell, member.asked, member.rests_until) = (None, None, station.now);
        }
        Some(member)
    }

    /// The children know when the round ends, since they heard the call.
    fn follow_hold(&mut self, is_in_turn: bool, hold: Hold, station: &mut Station) {
        self.pace.heard(is_in_turn, station.now + SYNC);
        if let Some(round) = self.round.as_mut().filter(|_| is_in_turn) {
            let tail = round.tail.as_ref().map_or(Duration::ZERO, |call| call.terms.tail(&station.timing));
            let told = station.now + (station.end_of(hold) - station.now).saturating_sub(tail);
            round.ends_at = match hold {
                Hold::MAX => round.ends_at.max(told),
                _ if std::mem::replace(&mut round.is_timed, true) => round.ends_at.min(told),
                _ => told,
            };
            if round.is_lent {
                round.ends_at = round.ends_at.max(self.pace.synced_at);
            } else {
                station.floor.amend(station.handle, station.now, round.ends_at + tail);
            }
        }
    }
}

fn offer_bytes(with_certificate: bool) -> usize {
    JOIN_BYTES + HANDSHAKE_BYTES + if with_certificate { CERTIFICATE_BYTES } else { 0 }
}

impl Member {
    fn open(&mut self, frame: &[u8], is_in_turn: bool, station: &Station) -> Option<Arrival> {
        let (now, mut begins) = (station.now, None);
        let opened = match self.meeting.as_mut().and_then(|it| it.open(frame, FrameHead::ADDRESS_BYTES, now)) {
            Some(opened) => opened,
            None => {
                let pending = &mut self.joining.as_mut()?.pending;
                let opened = pending.as_mut()?.agreement.meeting.open(frame, FrameHead::ADDRESS_BYTES, now)?;
                let Pending { agreement, certificate, made_at, .. } = pending.take()?;
                let former = self.met.filter(|(at, _)| now < *at + SHORT_LIVED);
                self.met = Some((now, former.map_or(0, |(_, repeats)| repeats.saturating_add(1))));
                (self.meeting, self.owed, self.taken_over_at) = (Some(Box::new(agreement.meeting)), None, None);
                self.leaf = agreement.leaf;
                begins = Some((certificate, agreement.dialect, made_at));
                opened
            }
        };
        self.joining = None;
        let Ok(opened) = opened else {
            return Some(Arrival {
                from: self.node,
                begins,
                records: Vec::new(),
                ends: true,
                skipped: 0,
                is_late: false,
                goes_on: false,
            });
        };
        // A short entry may have been passed over.
        let is_behind = |it: &Meeting| it.has_flights() || self.last_short.is_none() && it.unacknowledged() > 0;
        let is_behind = self.meeting.as_deref().is_some_and(is_behind);
        let is_late = self.given.is_none_or(|given| given.is_overtaken(is_behind, station));
        self.follow(&opened, is_in_turn, station);
        Some(Arrival {
            from: self.node,
            begins,
            ends: opened.note.leaves,
            skipped: opened.skipped,
            is_late,
            goes_on: is_in_turn && opened.note.goes_on && opened.has_data,
            records: opened.records,
        })
    }

    fn follow(&mut self, opened: &Opened, is_in_turn: bool, station: &Station) {
        let (now, note, Some(meeting)) = (station.now, opened.note, &mut self.meeting) else { return };
        // The frame has acknowledged whatever its sender had.
        self.may_have_crossed = !meeting.is_in_step() && (self.may_have_crossed || !is_in_turn);
        meeting.give_up_flights(now);
        (self.has_knocked, self.last_short) = (!is_in_turn, None);
        if !opened.has_data || opened.records.iter().any(|(lane, _)| *lane == Lane::Normal) {
            self.unfinished_since = None;
        }
        self.vigil.handle_answer(now);
        (self.is_wary, self.rests_until) = (note.is_wary, Instant::ZERO);
        let was_due = self.asked.filter(|_| !is_in_turn).map_or(now, |asked| asked.due.min(now));
        self.asked = note.need.map(|need| Asked {
            due: if need.after.is_zero() { was_due } else { now + need.after },
            rank: need.rank,
            bytes: need.size.bytes(),
            is_lent: need.is_lent,
        });
        if is_in_turn && let Some(given) = &mut self.given {
            if given.starts_afresh && given.frames(station) == 1 && !given.asked.is_lent {
                meeting.forget_missed();
            }
            // Frames that are missing from this turn will have to come again.
            let missing = meeting.missed().min(given.frames(station) - 1) as usize * station.timing.frame_bytes;
            let asked = self.asked.filter(|asked| asked.due <= now).unwrap_or(Asked {
                due: now,
                rank: Rank::Normal,
                bytes: 0,
                is_lent: false,
            });
            self.asked = if missing > 0 { Some(Asked { bytes: asked.bytes + missing, ..asked }) } else { self.asked };
            given.is_heard = true;
        }
        let is_bare_reply = is_in_turn && !opened.has_data && !note.goes_on && note.need.is_none();
        // A leaf awaits an answer to every frame.
        if (note.rides || is_bare_reply) && self.leaf.is_none() {
            // Whatever it had asked before, it now awaits nothing, and would not notice the loss of an answer with data.
            self.owed = None;
            return;
        }
        let reply = match self.owed.map(|owed| owed.reply) {
            // A turn that it has been given, and that this frame has crossed, may bring more.
            _ if opened.has_data && !note.goes_on && is_in_turn == self.given.is_some() => Reply::Short,
            _ if opened.has_data || note.goes_on => Reply::Long,
            None if is_in_turn && self.leaf.is_some() => Reply::Long,
            None if is_in_turn => return,
            None | Some(Reply::Heard) if note.need.is_some() => Reply::Heard,
            _ => Reply::Long,
        };
        let rank = self.owed.map_or(Rank::Normal, |owed| owed.rank);
        self.owed = Some(Owed { since: self.owed.map_or(now, |owed| owed.since), rank, reply });
    }
}
