//! What a parent knows of the node in one seat, and what that node has coming.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use embermesh_hop::handshake::{Agreement, Leaf};
use embermesh_hop::meeting::{Meeting, PARCEL_OVERHEAD, PLACING_BYTES};
use embermesh_hop::station::Station;
use embermesh_hop::timing::{MIN_MTU, NEVER};
use embermesh_hop::vigil::Vigil;
use embermesh_hop::wire::{Answer, Brief, CertificateName, Entry, KNOCK_BYTES, Note, Rank, Seat, ShortTag, Welcome};
use embermesh_trust::Certificate;
use rand::Rng;

use super::pace::{LONGEST_PAUSE, Pace};
use super::schedule::{ACKNOWLEDGING_TURN, Claim, Grant};
use crate::cell::neighbours::TRIES;
use crate::{Lane, Outbound};

/// So many turns in a row may be lost by chance. Before each further one, it waits for a time that doubles so often at most.
const EAGER_TRIES: u8 = 2;
const MOST_DOUBLINGS: u8 = 6;
/// On a calm channel, longer waits would only put off the news that a child has gone, and with it the mirrors that replace it.
const CALM_DOUBLINGS: u8 = 3;
/// So many tries of a task follow each other closely on a busy channel.
const PRESSED_TRIES: u8 = 6;
const STARVING_AFTER: Duration = Duration::from_secs(120);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// An answer waits no longer than the first for a turn to go with. A reading that has waited for the second will miss the 30 s.
const PUT_OFF_FOR: Duration = Duration::from_secs(35);
const LATE_AFTER: Duration = Duration::from_secs(28);
/// In bytes.
const FEW_SIGNALS: usize = 9;
/// What a welcome takes beside its node, its seat and its answer.
const WELCOME_BYTES: usize = 2;

pub struct Member {
    pub node: NodeId,
    pub jitter: Duration,
    pub meeting: Option<Box<Meeting>>,
    /// While it lasts, the seat's turns are for the handshake. Any meeting stands, since a join may be a replay.
    pub joining: Option<Box<Joining>>,
    /// The parcel that says that their meeting is over, until it has gone.
    pub farewell: Option<Vec<u8>>,
    pub owed: Option<Owed>,
    pub asked: Option<Asked>,
    /// Its turn in the present round.
    pub given: Option<Given>,
    /// Since when it has waited to send a record that its turns have yet to bring.
    pub unfinished_since: Option<Instant>,
    /// When a call last took only a part of its backlog. The rest queues anew, or it would be the oldest claim for ever.
    served_at: Instant,
    /// Nothing goes to it before then, unless it speaks.
    pub rests_until: Instant,
    /// Since when a roll call has had a turn for it.
    pub called_at: Instant,
    /// Its turns are so far apart that no frame can be taken for one of the next.
    is_unhurried: bool,
    pub is_wary: bool,
    /// See [`Outbound::is_awaited_by`].
    awaits_data: bool,
    /// Its last frame was not in a turn, so it waits for the answer.
    pub has_knocked: bool,
    /// Such a frame may have crossed an entry, so it may have heard more than it has acknowledged.
    pub may_have_crossed: bool,
    /// Its last entry, if that was short and nothing has come since.
    pub last_short: Option<(ShortTag, Brief)>,
    /// It gets no turn for its normal lane. See [`intake`](super::intake).
    pub is_held: bool,
    pub last_name: ShortTag,
    pub vigil: Vigil,
    pub leaf: Option<Leaf>,
    /// When its last meeting began, and how many came just before that.
    pub met: Option<(Instant, u8)>,
    /// The number of the last parcel that this node sent as the child, if their meeting began the other way round.
    pub taken_over_at: Option<u64>,
}

#[derive(Default)]
pub struct Joining {
    /// The certificate that this node has for it.
    pub knows: CertificateName,
    pub pending: Option<Pending>,
}

/// A meeting that begins once a frame shows that its offer was no replay.
pub struct Pending {
    pub offer: Vec<u8>,
    pub answer: Vec<u8>,
    pub agreement: Agreement,
    pub certificate: Certificate,
    pub made_at: Instant,
}

#[derive(Clone, Copy)]
pub struct Owed {
    pub since: Instant,
    pub rank: Rank,
    pub reply: Reply,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    /// Any entry, to say that its knock has been heard.
    Heard,
    /// An acknowledgement of the last frame that it has sent.
    Short,
    Long,
}

/// A turn that it has asked for.
#[derive(Clone, Copy)]
pub struct Asked {
    pub due: Instant,
    pub rank: Rank,
    pub bytes: usize,
    pub is_lent: bool,
}

#[derive(Clone, Copy)]
pub struct Given {
    pub asked: Asked,
    at: Instant,
    /// An acknowledgement went with it.
    was_answered: bool,
    /// Its entry has made the child give up on its earlier frames.
    pub starts_afresh: bool,
    pub is_heard: bool,
}

impl Given {
    /// Whether a frame cannot be from this turn: that has had its one frame, or this leaves its call's entry `unacknowledged`.
    pub fn is_overtaken(self, unacknowledged: bool, station: &Station) -> bool {
        self.is_heard && self.frames(station) == 1 || self.was_answered && unacknowledged
    }

    pub fn frames(self, station: &Station) -> u32 {
        self.asked.bytes.div_ceil(station.timing.frame_bytes).max(1) as u32
    }
}

impl Member {
    pub fn new(node: NodeId, station: &Station) -> Self {
        Self {
            node,
            jitter: station.timing.jitter,
            meeting: None,
            joining: None,
            farewell: None,
            owed: None,
            asked: None,
            given: None,
            unfinished_since: None,
            served_at: Instant::ZERO,
            rests_until: Instant::ZERO,
            called_at: NEVER,
            is_unhurried: false,
            is_wary: false,
            awaits_data: false,
            has_knocked: false,
            may_have_crossed: false,
            last_short: None,
            is_held: false,
            last_name: ShortTag::default(),
            vigil: Vigil::new(station.now),
            leaf: None,
            met: None,
            taken_over_at: None,
        }
    }

    pub fn is_seated(&self) -> bool {
        self.meeting.is_some() || self.joining.is_some()
    }

    /// Puts it on a roll call, unless it has an urgent turn coming or is unlikely to answer.
    pub fn call_on(&mut self, now: Instant) {
        let is_awake = self.vigil.failures == 0 && self.listens_at()[Lane::Urgent as usize] <= now;
        let has_turn = self.asked.is_some_and(|asked| asked.rank == Rank::Urgent || asked.is_lent);
        self.called_at = if self.sound_meeting().is_some() && is_awake && !has_turn { now } else { NEVER };
    }

    pub fn unseat(&mut self) {
        (self.called_at, self.taken_over_at) = (NEVER, None);
        (self.meeting, self.joining, self.owed, self.asked, self.given) = (None, None, None, None, None);
    }

    /// By lane, from when it has had a claim.
    pub fn due(&self) -> [Instant; 2] {
        let (own, listens_at) = (self.own_due(), self.listens_at());
        let mut due: [Instant; 2] = std::array::from_fn(|lane| own[lane].max(listens_at[lane]));
        due[Lane::Urgent as usize] = self.called_at.min(due[Lane::Urgent as usize]);
        let owed = self.owed.map(|owed| (owed.since, owed.rank));
        // A sleeper listens for the turn that it has asked for.
        let from = self.rests_until.max(if self.is_listening() { Instant::ZERO } else { listens_at[0] });
        for (at, rank) in owed.into_iter().chain(self.turn().map(|asked| (asked.due.max(from), asked.rank))) {
            due[rank.lane() as usize] = due[rank.lane() as usize].min(at);
        }
        due
    }

    /// By lane, from when the parent has had something for it that it does not wait for.
    pub fn own_due(&self) -> [Instant; 2] {
        let mut due = [NEVER; 2];
        if let Some(meeting) = self.sound_meeting() {
            due = Lane::ALL.map(|lane| meeting.due(lane).max(self.rests_until));
            due[Lane::Normal as usize] = due[Lane::Normal as usize].min(self.probe_at());
        }
        if let Some(asked) = self.turn().filter(|_| !self.is_listening()) {
            due[asked.rank.lane() as usize] = due[asked.rank.lane() as usize].min(asked.due.max(self.rests_until));
        }
        due
    }

    pub fn frame_limit(&self) -> Option<usize> {
        self.meeting.as_ref()?.frame_limit()
    }

    /// The turn that it has asked for, unless that is held back.
    pub fn turn(&self) -> Option<Asked> {
        let is_held = self.is_held || self.meeting.as_ref().is_some_and(|it| it.is_shut());
        self.asked.filter(|asked| !is_held || asked.rank == Rank::Urgent || self.joining.is_some())
    }

    fn is_listening(&self) -> bool {
        self.vigil.failures <= EAGER_TRIES
    }

    /// Whether it waits for an answer, or for a turn that is due `by` then.
    pub fn is_waiting(&self, by: Instant) -> bool {
        self.owed.is_some()
            || self.is_listening() && self.asked.is_some_and(|asked| asked.due <= by.min(self.vigil.heard_at))
    }

    /// Pulls what waits for it in these lanes. `entry_bytes` is what the head of an entry takes.
    pub fn claim(
        &mut self,
        lanes: &[Lane],
        (entry_bytes, pace): (usize, &Pace),
        station: &Station,
        source: &mut dyn Outbound,
    ) -> Option<Claim> {
        let (now, node, is_thrifty) = (station.now, self.node, pace.is_thrifty());
        self.is_unhurried = is_thrifty;
        let is_due = |member: &Self| lanes.iter().any(|lane| member.due()[*lane as usize] <= now);
        if is_due(self)
            && self.joining.is_none()
            && let Some(meeting) = &mut self.meeting
        {
            // While a short record waits for airtime, what follows it is left with the node, which merges receipts and signals.
            let held_up = meeting.waiting(Lane::Normal) - meeting.repeats_waiting();
            self.awaits_data = self.awaits_data && held_up > 0 || is_thrifty && source.is_awaited_by(node);
            let is_held_up = is_thrifty && !self.awaits_data && (1..station.timing.frame_bytes / 2).contains(&held_up);
            for &lane in lanes.iter().filter(|lane| **lane == Lane::Urgent || !is_held_up) {
                meeting.fill(lane, station.timing.frame_bytes, now, |out| {
                    source.pull(node, lane, out);
                    source.is_talk(out)
                });
            }
        }
        let [urgent, normal] = Some(self.due()).filter(|_| is_due(self))?;
        let asked = self.turn().filter(|asked| asked.due.max(self.rests_until) <= now);
        let mut claim = Claim {
            rank: if urgent <= now { Rank::Urgent } else { asked.map_or(Rank::Normal, |asked| asked.rank) },
            due: if urgent <= now { urgent.max(self.served_at) } else { asked.map_or(normal, |asked| asked.due) },
            turn_rank: asked.map_or(if urgent <= now { Rank::Urgent } else { Rank::Normal }, |asked| asked.rank),
            turn_due: asked.map_or(normal.min(urgent), |asked| asked.due),
            data_due: now,
            entry_bytes,
            turn_entry_bytes: 1,
            is_owed: self.owed.is_some(),
            is_awaited: false,
            is_joining: self.joining.is_some(),
            is_repeat: self.vigil.failures > 0,
            data_bytes: 0,
            data_entry_bytes: 0,
            turn_bytes: asked.map_or(0, |asked| asked.bytes),
            is_lent: asked.is_some_and(|asked| asked.is_lent),
        };
        if self.called_at <= now {
            (claim.turn_rank, claim.turn_bytes) = (Rank::Urgent, claim.turn_bytes.max(KNOCK_BYTES));
        }
        if let Some(joining) = &self.joining {
            // The welcome names its seat, and needs an entry only for a turn.
            claim.entry_bytes += WELCOME_BYTES + self.node.to_bytes().len();
            claim.turn_entry_bytes += entry_bytes + joining.pending.as_ref().map_or(0, |pending| pending.answer.len());
        } else if let Some(meeting) = &self.meeting {
            let long = 2 + PARCEL_OVERHEAD + meeting.placing_bytes(lanes);
            // A hello goes first, so that a meeting which has begun is brought into use before the next begins.
            claim.data_due =
                if meeting.waiting(Lane::Urgent) > 0 { Instant::ZERO } else { meeting.due(Lane::Normal).min(now) };
            claim.data_bytes = lanes.iter().map(|lane| meeting.waiting(*lane)).sum();
            // Until it is known what it has of the data, it can have no short entry.
            let is_needed = self.awaits_data || self.may_have_crossed && !meeting.is_settled() && !pace.replies;
            claim.is_awaited = meeting.waiting(Lane::Urgent) > 0 || is_needed && claim.data_bytes > 0;
            let answer = match (self.short_answer(), self.owed.map(|owed| owed.reply)) {
                (Some(brief), _) => brief.entry_bytes(),
                (_, Some(Reply::Short | Reply::Long)) => long,
                _ => 0,
            };
            // Signals that have piled up are left for dittos, unless they are all that it is to be told.
            let repeats = if lanes.contains(&Lane::Normal) { meeting.repeats_waiting() } else { 0 };
            let is_ditto = self.short_answer().is_some() && claim.data_bytes == repeats;
            claim.data_bytes -= if repeats > FEW_SIGNALS && repeats < claim.data_bytes { repeats } else { 0 };
            (claim.entry_bytes, claim.data_entry_bytes) = (entry_bytes + answer, long - answer);
            claim.entry_bytes += if self.lacks_seat() { WELCOME_BYTES + 2 + self.node.to_bytes().len() } else { 0 };
            // Short datagrams pass where long ones are lost, so one that is failing is only polled.
            let is_failing = self.vigil.failures > EAGER_TRIES;
            claim.data_bytes = if is_ditto || is_failing { 0 } else { claim.data_bytes };
            claim.turn_bytes = if is_failing { KNOCK_BYTES } else { claim.turn_bytes };
            claim.turn_bytes = claim.turn_bytes.max(if self.probe_at() <= now { KNOCK_BYTES } else { 0 });
        } else {
            claim.entry_bytes += 1 + self.farewell.as_ref().map_or(0, Vec::len);
        }
        Some(claim)
    }

    /// Until more than so many bytes wait in each of these lanes.
    pub fn pull(&mut self, bytes: usize, lanes: &[Lane], now: Instant, source: &mut dyn Outbound) {
        if let Some(meeting) = self.meeting.as_mut().filter(|_| self.joining.is_none()) {
            lanes.iter().for_each(|&lane| {
                meeting.fill(lane, bytes, now, |out| {
                    source.pull(self.node, lane, out);
                    source.is_talk(out)
                })
            });
        }
    }

    pub fn serve(
        &mut self,
        seat: Seat,
        claim: Claim,
        grant: Grant,
        lanes: &[Lane],
        now: Instant,
    ) -> (Entry, Option<Welcome>) {
        let (short, owed) = (self.short_answer(), self.owed.take());
        if grant.data_bytes > 0 && claim.data_bytes > MIN_MTU {
            self.served_at = now;
        }
        let answer = match (&mut self.meeting, short) {
            _ if self.joining.is_some() => Answer::None,
            (None, _) => self.farewell.take().map_or(Answer::None, Answer::Long),
            (Some(meeting), Some(brief)) if grant.data_bytes == 0 => {
                Answer::Short(self.last_short.get_or_insert_with(|| (meeting.seal_short(brief, now), brief)).0, brief)
            }
            (Some(meeting), _) if grant.data_bytes > 0 || owed.is_some_and(|owed| owed.reply != Reply::Heard) => {
                let cut = meeting.cut(grant.data_bytes + meeting.placing_bytes(lanes), lanes, now);
                self.last_short = None;
                Answer::Long(meeting.seal(cut, 0, &[], Note::default()))
            }
            _ if grant.turn.is_some() && self.vigil.failures > 0 => Answer::Missed,
            _ => Answer::None,
        };
        if let Some(size) = grant.turn {
            let asked =
                Asked { due: claim.turn_due, rank: claim.turn_rank, bytes: size.bytes(), is_lent: claim.is_lent };
            if self.asked.is_some_and(|asked| asked.due <= now) {
                self.unfinished_since.get_or_insert(claim.turn_due);
            }
            self.called_at = NEVER;
            let (was_answered, starts_afresh) =
                (matches!(answer, Answer::Short(..) | Answer::Long(_)), answer != Answer::None && self.is_unhurried);
            self.given = Some(Given { asked, at: now, was_answered, starts_afresh, is_heard: false });
        }
        let welcome = self.joining.as_ref().map(|joining| {
            let answer = joining.pending.as_ref().filter(|_| grant.turn.is_some()).map(|it| it.answer.clone());
            Welcome { node: self.node, seat, knows: joining.knows, answer: answer.unwrap_or_default() }
        });
        let seating = self.lacks_seat().then(|| Welcome { node: self.node, seat, knows: 0, answer: Vec::new() });
        (Entry { seat, answer, turn: grant.turn }, welcome.or(seating))
    }

    /// A turn in which nothing came is given again. Either the call or the frame was lost, and it cannot tell which.
    /// It shrinks to one frame, unless an unused turn `can_be_cut` short. Returns whether something came.
    pub fn close_round(&mut self, (pause, replies): (Duration, bool), can_be_cut: bool, station: &mut Station) -> bool {
        let Some(given) = self.given.take().filter(|given| !given.is_heard) else { return true };
        let bytes = given.asked.bytes + PLACING_BYTES / 2;
        let is_whole = given.asked.is_lent || can_be_cut && self.vigil.failures == 0;
        let bytes = if is_whole { bytes } else { bytes.min(station.timing.frame_bytes) };
        let mut asked = Asked { bytes, ..given.asked };
        let is_pressed = self.meeting.as_ref().is_some_and(|it| it.is_pressed());
        // Only a turn can tell what became of a task, and one that is for readings may be held back.
        if asked.rank != Rank::Urgent && !asked.is_lent && is_pressed {
            (asked.rank, asked.bytes) = (Rank::Urgent, ACKNOWLEDGING_TURN);
        }
        self.asked = Some(asked);
        self.vigil.handle_failure(given.at);
        self.back_off(station);
        // Under a duty cycle, tries at the pace of frames would use up all that it earns.
        let doublings = self.vigil.failures.checked_sub(EAGER_TRIES + 1).map(|doublings| doublings.min(MOST_DOUBLINGS));
        let rest = doublings.map_or(Duration::ZERO, |doublings| (pause * (1 << doublings)).min(LONGEST_REST));
        self.rests_until = self.rests_until.max(station.now + rest);
        if replies {
            // The child is likely amid another cell's exchange, which a call at once would only spoil.
            let usual = station.timing.frame() * 2 * u32::from(self.vigil.failures.min(EAGER_TRIES + 1));
            self.rests_until = self.rests_until.max(station.now + usual.mul_f32(station.dice.random_range(0.25..1.5)));
        }
        let is_busy = station.floor.is_contended(station.now) && !station.timing.is_quick();
        if is_pressed && replies && is_busy && pause.is_zero() && self.vigil.failures <= PRESSED_TRIES {
            // A busy floor already makes a task wait for seconds.
            self.rests_until = station.now + station.timing.frame().mul_f32(station.dice.random());
        }
        // A call with a little data is likelier to have been lost than its short acknowledgement. A short entry is simply repeated.
        // Much data is cheaper to ask after.
        let flying = self.meeting.as_ref().map_or(0, |it| Lane::ALL.into_iter().map(|lane| it.in_flight(lane)).sum());
        let is_much = replies && station.timing.airtime(flying) > 2 * station.timing.airtime(KNOCK_BYTES);
        let is_resent = self.vigil.failures <= EAGER_TRIES && self.last_short.is_none() && !is_much;
        if let Some(meeting) = self.meeting.as_mut().filter(|meeting| is_resent && meeting.has_flights()) {
            // A tail that went before it may well have come, and the next frame will say.
            given.was_answered.then(|| meeting.give_up_last(station.now));
            self.may_have_crossed = true;
        }
        if given.was_answered && self.vigil.failures <= EAGER_TRIES || self.owed.is_some() {
            let reply = if self.last_short.is_some() { Reply::Short } else { Reply::Long };
            self.owed =
                Some(Owed { since: if replies { self.rests_until } else { station.now }, rank: asked.rank, reply });
        }
        false
    }

    pub fn back_off(&mut self, station: &mut Station) {
        if let Some(doublings) = self.vigil.failures.checked_sub(EAGER_TRIES) {
            let is_urgent = self.asked.is_some_and(|it| it.rank == Rank::Urgent);
            let is_eager = is_urgent && (station.role == Role::Sensor || station.is_hurried());
            let doublings = if is_eager { doublings / 2 } else { doublings };
            let is_calm = self.vigil.failures <= TRIES && !station.floor.is_contended(station.now);
            let most = if is_calm { CALM_DOUBLINGS } else { MOST_DOUBLINGS };
            let longest = (station.timing.frame() + station.timing.guard()) * (1 << doublings.min(most));
            self.rests_until = station.now + longest.mul_f32(station.dice.random());
        }
    }

    pub fn is_starving(&self, now: Instant) -> bool {
        let asked = self.asked.filter(|asked| asked.rank != Rank::Urgent && self.vigil.failures == 0);
        asked.is_some_and(|asked| asked.due + STARVING_AFTER < now)
    }

    /// Whether the answer that it is owed can go with the turn that it has booked.
    pub fn can_await_turn(&self, now: Instant) -> bool {
        !self.has_knocked && self.joining.is_none() && self.asked.is_some_and(|asked| asked.due <= now + PUT_OFF_FOR)
    }

    /// When it must have another turn if what failed to come in its last is not to be late, unless that is so already.
    pub fn last_chance(&self, now: Instant) -> Option<Instant> {
        let since = self.unfinished_since.filter(|_| self.vigil.failures <= EAGER_TRIES)?;
        let is_ready = self.asked.is_some_and(|asked| asked.due <= now);
        (is_ready && now < since + LATE_AFTER).then_some(since + LONGEST_PAUSE)
    }

    /// The lane bytes that have been pulled for it.
    pub fn data_bytes(&self) -> usize {
        self.sound_meeting().map_or(0, |meeting| Lane::ALL.into_iter().map(|lane| meeting.waiting(lane)).sum())
    }

    fn sound_meeting(&self) -> Option<&Meeting> {
        self.meeting.as_deref().filter(|_| self.joining.is_none())
    }

    fn probe_at(&self) -> Instant {
        self.vigil.probe_at().max(self.rests_until)
    }

    /// What the answer that it is owed says, if that can be short.
    fn short_answer(&self) -> Option<Brief> {
        self.owed.filter(|owed| owed.reply == Reply::Short && !self.is_wary && !self.lacks_seat())?;
        let meeting = self.sound_meeting()?;
        self.last_short.map(|(_, brief)| brief).or_else(|| meeting.fits_short_entry(!self.may_have_crossed))
    }
}
