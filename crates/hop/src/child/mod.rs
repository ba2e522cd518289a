//! What a node does toward one parent. It uses the turns that it is given, and speaks unasked only if none is coming.
//!
//! | module | job |
//! | --- | --- |
//! | `hear` | what a call means for it |
//! | `unasked` | when it speaks without a turn, and how it backs off |
//! | `join`, `speak` | what it says before it has a meeting, and in one |
//! | `need`, `forecast` | the turn that it asks for, and what it expects to have by then |
//! | `borrow` | holding a relay's rounds inside its turns |
//! | `sides` | changing sides within a meeting |
//! | `sleep`, `leaf` | when it needs its radio |

mod borrow;
mod forecast;
mod hear;
mod join;
mod leaf;
mod need;
mod sides;
mod sleep;
mod speak;
mod unasked;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Instant, Role};

pub use self::borrow::{GATHERING, Wish};
use self::forecast::Forecast;
use self::unasked::Asking;
pub use self::unasked::{HELD_FROM, JOIN_STARVES_AFTER};
use crate::handshake::{Dialect, Known, Offer, Party};
use crate::lane::Lane;
use crate::meeting::{Meeting, Trial};
use crate::station::Station;
use crate::timing::NEVER;
use crate::vigil::Vigil;
use crate::wire::{CertificateName, Handle, Level, Rank, Seat, ShortTag, Terms};

/// Where calls are close together, one or two that are lost say nothing of the parent.
const LEAST_SILENCE: Duration = Duration::from_secs(8);

/// What a child asks of the node around it.
pub trait Host {
    /// Appends one record for the parent, or nothing. Returns whether it is *talk*, which no message waits for.
    fn pull(&mut self, lane: Lane, out: &mut Vec<u8>) -> bool;
    /// Whether one of the node's own messages for the normal lane is on no other disk.
    fn has_only_copy(&mut self) -> bool;
    /// When the duty cycle lets a lane have so much airtime.
    fn affords_at(&self, lane: Lane, airtime: Duration) -> Instant;
    /// How long the duty cycle takes to earn so much. With no limit, that is no time.
    fn time_to_earn(&self, _airtime: Duration) -> Duration {
        Duration::ZERO
    }
    /// The parent's certificate, if the node has one that it vouches for.
    fn parent(&self, party: Party) -> Option<Known>;
}

pub enum Event {
    /// A meeting begins, and any former one is over. The certificate is the one that [`Host::parent`] gave.
    Up {
        certificate: Vec<u8>,
        dialect: Dialect,
    },
    Record(Lane, Vec<u8>),
    /// The parent has ended the meeting, or has broken its rules.
    Over,
}

/// What [`Child::poll`] has done.
pub enum Step {
    Sent(Vec<u8>),
    WaitUntil(Instant),
}

/// How a child leaves the channel to another cell. Its normal lane is shut meanwhile.
#[derive(Clone, Copy)]
pub struct Hushed {
    /// It uses no turn before then.
    pub silent_until: Instant,
    /// The least window of its knocks.
    pub window: u32,
}

pub struct Child {
    parent: Party,
    parents_role: Role,
    parents_handle: Handle,
    /// As of its last call.
    terms: Terms,
    called_at: Instant,
    /// The pace of the last call that gave it a turn. That tells of the modems' delay, as a beacon's does not.
    pub pace_of_turn: Duration,
    seat: Option<Seat>,
    meeting: Option<Box<Meeting>>,
    /// The start of the parent with which that is held, and its seat there.
    met: Option<(Party, Seat)>,
    /// While it lasts, any meeting is in doubt and says nothing.
    joining: Option<Joining>,
    turn: Option<Turn>,
    /// The turn that the parent owes it: from when, and for what.
    promised: Option<(Instant, Rank)>,
    /// How long it waited for its last turn.
    waited: Duration,
    asking: Asking,
    /// When its last frame was handed over, and when that had left.
    sent_at: Instant,
    left_at: Instant,
    sent_name: Option<ShortTag>,
    /// When a turn last emptied its normal lane, unless some of that has been lost. The same for what is acknowledged.
    emptied_at: Instant,
    acknowledged_until: Instant,
    /// Its last data went without a turn.
    was_bold: bool,
    /// All that it has in flight [rides](crate::wire::Note::rides), and awaits no answer.
    has_rider: bool,
    /// It has sent data again unasked. A short entry could be for either frame, so it asks for a long one.
    has_repeated: bool,
    /// How many frames in a row the parent has disowned.
    disowned: u8,
    /// The last short entry that it has taken, which a parent repeats when the turn that went with it is missed.
    last_short: Option<ShortTag>,
    /// Until then it takes no short entry.
    wary_until: Instant,
    /// When the last tail that was for it will be over, and its acknowledgement will have been asked for.
    tail_ends: Instant,
    /// A task has come since its last frame.
    owes_receipt: bool,
    wish: Option<Wish>,
    hushed: Option<Hushed>,
    forecast: Forecast,
    pub vigil: Vigil,
}

struct Joining {
    /// With the certificate that it is made to.
    offer: Option<(Box<Offer>, Vec<u8>)>,
    /// The certificate that the parent has for this node, once it has said.
    parent_knows: Option<CertificateName>,
}

#[derive(Clone, Copy)]
struct Turn {
    /// When its next frame is due, and how long its frames may yet be in all.
    at: Instant,
    bytes: usize,
    is_begun: bool,
    /// Its call brought data, which it is to acknowledge.
    is_reply: bool,
    /// The relay has had a chance to hold a round in it, and is to have another.
    is_lent: bool,
    may_lend: bool,
    round_ends: Instant,
    /// See [`Call::is_exchange`](crate::wire::Call::is_exchange).
    is_exchange: bool,
    /// No other follows it and nobody has booked, so the round goes on as soon as its last frame has come.
    is_last: bool,
}

impl Child {
    /// Begins to join a parent that has been heard to call.
    pub fn new(station: &Station, parent: Party, role: Role, terms: Terms) -> Self {
        Self {
            parent,
            parents_role: role,
            parents_handle: station.handle_of(parent.node),
            terms,
            called_at: station.now,
            pace_of_turn: Duration::ZERO,
            seat: None,
            meeting: None,
            met: None,
            joining: Some(Joining { offer: None, parent_knows: None }),
            turn: None,
            promised: None,
            waited: Duration::ZERO,
            asking: Asking::new(terms),

            sent_at: station.now,
            left_at: station.now,
            sent_name: None,
            emptied_at: Instant::ZERO,
            acknowledged_until: Instant::ZERO,
            was_bold: false,
            has_rider: false,
            has_repeated: false,
            disowned: 0,
            last_short: None,
            wary_until: Instant::ZERO,
            tail_ends: Instant::ZERO,
            owes_receipt: false,
            wish: None,
            hushed: None,
            forecast: Forecast::new(station.now),
            vigil: Vigil::new(station.now),
        }
    }

    pub fn is_met(&self) -> bool {
        self.meeting.is_some()
    }

    /// Whether the parent has heard it.
    pub fn has_seat(&self) -> bool {
        self.seat.is_some()
    }

    pub fn parents_handle(&self) -> Handle {
        self.parents_handle
    }

    pub fn terms(&self) -> Terms {
        self.terms
    }

    /// Before when all that its normal lane had is likely to have arrived. A parent that still calls would have said otherwise.
    pub fn handed_until(&self, station: &Station) -> Instant {
        if self.joining.is_none() && station.now < self.call_due_by(station) {
            self.emptied_at
        } else {
            self.acknowledged_until
        }
    }

    /// Whether its last data went without a turn.
    pub fn was_bold(&self) -> bool {
        self.was_bold
    }

    /// See [`Meeting::take_trials`].
    pub fn take_trials(&mut self) -> Vec<Trial> {
        self.meeting.as_mut().map(|meeting| meeting.take_trials()).unwrap_or_default()
    }

    /// When a parent that has anything to answer will have called again, if it is still there.
    pub fn call_due_by(&self, station: &Station) -> Instant {
        self.vigil.heard_at + (self.terms.pace() + 2 * station.timing.longest_call()).max(LEAST_SILENCE)
    }

    /// The bytes of the normal lane that wait for a turn.
    pub fn backlog(&self) -> usize {
        self.meeting.as_ref().map_or(0, |meeting| meeting.waiting(Lane::Normal))
    }

    /// See [`Meeting::pressing_bytes`].
    pub fn pressing_bytes(&self) -> usize {
        self.meeting.as_ref().map_or(0, |it| it.pressing_bytes())
    }

    /// Says that [`Host::pull`] may have a record, which may wait until `by` for a ride.
    pub fn wake(&mut self, lane: Lane, by: Instant) {
        self.meeting.iter_mut().for_each(|meeting| meeting.wake(lane, by));
    }

    pub fn hush(&mut self, hushed: Option<Hushed>) {
        if core::mem::replace(&mut self.hushed, hushed).is_some() != hushed.is_some() {
            self.asking.redraw();
        }
        self.meeting.iter_mut().for_each(|meeting| meeting.shut(hushed.is_some()));
    }

    /// Call it after any other call, and when it says.
    pub fn poll(&mut self, station: &mut Station, host: &mut impl Host) -> Step {
        let forgets_at = self.forget_wait(station.now);
        match self.step(station, host) {
            Step::WaitUntil(at) => Step::WaitUntil(at.min(forgets_at)),
            sent => sent,
        }
    }

    /// A carrier that has stopped calling has likely gone, however long its queue was. Returns when to look again.
    fn forget_wait(&mut self, now: Instant) -> Instant {
        if !self.parents_role.is_carrier() || self.terms.wait().is_zero() || !self.is_met() {
            return NEVER;
        }
        let at = self.vigil.heard_at + self.vigil.usual_silence + 2 * self.terms.pace();
        if now < at {
            return at;
        }
        self.terms.wait = Level::default();
        NEVER
    }

    fn step(&mut self, station: &mut Station, host: &mut impl Host) -> Step {
        self.pull_what_is_due(station, host);
        match self.turn {
            Some(turn) if station.now < turn.at => Step::WaitUntil(turn.at),
            Some(turn) => match self.use_turn(turn, station, host) {
                Some(datagram) => Step::Sent(datagram),
                None => self.poll_unasked(station, host),
            },
            None => self.poll_unasked(station, host),
        }
    }

    /// Records are pulled as they come, until a turn's worth waits. Two readings that are pulled together take half as
    /// much again as they would apart, so a late turn would make the next later. Nor is a wake that is for nothing a beat.
    fn pull_what_is_due(&mut self, station: &Station, host: &mut impl Host) {
        let (now, Some(meeting)) = (station.now, &mut self.meeting) else { return };
        let frames = if station.role == Role::Sensor && !self.parents_role.is_carrier() { 4 } else { 1 };
        let before = meeting.waiting(Lane::Normal);
        for lane in Lane::ALL {
            if meeting.due(lane) <= now {
                let frames = if lane == Lane::Normal { frames } else { 1 };
                meeting.fill(lane, frames * station.timing.frame_bytes, now, |out| host.pull(lane, out));
            }
        }
        // What its own round brings is part of its wish.
        if !self.turn.is_some_and(|turn| turn.is_lent && self.wish.is_some()) {
            self.forecast.handle_pulled(meeting.waiting(Lane::Normal) - before, now);
        }
    }

    /// Starts a new handshake. The meeting stands until that has succeeded, since what led to it may be forged.
    fn rejoin(&mut self) {
        self.joining = Some(Joining { offer: None, parent_knows: None });
        (self.turn, self.promised, self.disowned) = (None, None, 0);
    }
}
