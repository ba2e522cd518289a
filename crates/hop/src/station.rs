//! What all the meetings on one modem share.

use core::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::busy::Busy;
use crate::floor::{Floor, Ticket};
use crate::handshake::Own;
use crate::lane::Lane;
use crate::seal::CallSeal;
use crate::timing::{LAG, Timing, steps_in};
use crate::wire::{CALL, Handle, Hold, JOIN, Terms};

const RIVALS_REMEMBERED: Duration = Duration::from_secs(20);
const RUSH_REMEMBERED: Duration = Duration::from_secs(120);
const LONGEST_LAG: Duration = Duration::from_secs(2);
/// That is more than the longest pause between calls.
const PLAN_REMEMBERED: Duration = Duration::from_secs(30);
/// A call and a round with no bookings take no longer than either.
const LONGEST_ROUND: Duration = Duration::from_millis(3200);
const ROUND_FRAMES: u32 = 14;
const LEAST_STRAIN: u32 = 4;
const MOST_STRAIN: u32 = 256;
/// Among few nodes it grows only to this much for each, since a wider window would leave the channel idle.
const STRAIN_FOR_EACH: u32 = 8;
/// A sensor under strain rests for up to so many times as long as it has had the floor. What is urgent may run up this much.
const MOST_REST: u32 = 24;
const URGENT_CREDIT: Duration = Duration::from_secs(4);
/// The window of a first urgent try lasts no longer than this in real time.
pub const URGENT_WITHIN: Duration = Duration::from_secs(2);

pub struct Station {
    pub own: Own,
    pub role: Role,
    pub handle: Handle,
    pub timing: Timing,
    pub floor: Floor,
    busy: Busy,
    planned_until: Instant,
    pub call_seal: CallSeal,
    pub join_seal: CallSeal,
    /// The latest time that the caller has given.
    pub now: Instant,
    /// The least window, in slots, of whatever it begins by itself. See [`Self::handle_outcome`].
    pub strain: u32,
    /// How many outcomes it has had, and how many of them were failures.
    pub tries: u64,
    pub failed_tries: u64,
    /// The most that this radio or any of its parents has around it.
    pub crowd: u32,
    rested_at: Instant,
    /// When it last heard that the cells around it need the air. It gives way to them for a while.
    pub crowded_at: Option<Instant>,
    /// When it last heard a cell in which it has no part.
    pub rival_heard_at: Option<Instant>,
    /// When it last heard of a round with a backlog, other than its own.
    pub backlog_heard_at: Option<Instant>,
    /// When its last datagram will have left.
    pub sending_until: Instant,
    /// Its cell and airtime, and what was to follow it.
    last_sent: (Handle, Duration, Duration),
    /// Until then it has kept the floor for a reply of its own, for which nobody else has waited.
    pub kept_until: Instant,
    pub may_sleep: bool,
    /// When it last heard a cast, or a reveille.
    pub rush_heard_at: Option<Instant>,
    /// Its radio may have been off until then, so a call that it has missed says nothing of the link.
    pub listens_since: Instant,
    lag_raised_at: Instant,
    /// For waits, and nothing secret.
    pub dice: ChaCha8Rng,
}

impl Station {
    pub fn new(mut own: Own, role: Role, timing: Timing, now: Instant) -> Self {
        let fleet_key = own.secrets.fleet_key;
        Self {
            role,
            handle: handle_of(&fleet_key, own.party.node),
            timing,
            floor: Floor::new(timing.slot(), now),
            busy: Busy::default(),
            planned_until: now,
            call_seal: CallSeal::of_kind(&fleet_key, CALL, timing.frame_bytes),
            join_seal: CallSeal::of_kind(&fleet_key, JOIN, timing.frame_bytes),
            now,
            strain: 0,
            tries: 0,
            failed_tries: 0,
            crowd: 1,
            rested_at: now,
            crowded_at: None,
            sending_until: now,
            last_sent: Default::default(),
            kept_until: now,
            may_sleep: false,
            rush_heard_at: None,
            listens_since: now,
            lag_raised_at: now,
            rival_heard_at: None,
            backlog_heard_at: None,
            dice: ChaCha8Rng::from_rng(&mut own.dice),
            own,
        }
    }

    pub fn handle_of(&self, node: NodeId) -> Handle {
        handle_of(&self.own.secrets.fleet_key, node)
    }

    /// When something may go that has no turn. It draws a ticket within `window` slots if it has none.
    pub fn contend(&mut self, ticket: &mut Option<Ticket>, window: u32) -> Instant {
        let ticket = ticket.get_or_insert_with(|| self.floor.draw(self.now, window, &mut self.dice));
        self.floor.time_of(*ticket, self.now)
    }

    /// Says whether a try or a round has succeeded. Neighbouring cells cannot hear all of each other's reservations, so on a
    /// busy channel each failure slows all that a node begins, until fewer than a quarter fail.
    pub fn handle_outcome(&mut self, has_succeeded: bool) {
        (self.tries, self.failed_tries) = (self.tries + 1, self.failed_tries + u64::from(!has_succeeded));
        self.strain = match has_succeeded || !self.is_amid_rivals() {
            true => self.strain * 4 / 5,
            false => (2 * self.strain).min(STRAIN_FOR_EACH * self.crowd).clamp(LEAST_STRAIN, MOST_STRAIN),
        };
    }

    /// An answer has come after it was given up. No data sheet gives the modems' delay, so that is how it shows.
    pub fn handle_late_answer(&mut self) {
        let lag = self.timing.lag;
        if self.now - self.lag_raised_at > lag {
            (self.timing.lag, self.lag_raised_at) = ((lag * 3 / 2).min(LONGEST_LAG), self.now);
        }
    }

    /// The answer to a first try has taken this long, airtime apart. Most late answers have only waited for the floor, and any
    /// prompt one shows that the modems are not to blame. But just after a late one, it may be the answer to an earlier try.
    pub fn handle_round_trip(&mut self, time: Duration) {
        if self.now - self.lag_raised_at > 3 * self.timing.lag {
            self.timing.lag = (time * 9 / 8).clamp(LAG, self.timing.lag);
        }
    }

    /// Whether it is a carrier on a quick modem. A path through it may stand for only seconds, so what is urgent hardly backs off.
    pub fn is_hurried(&self) -> bool {
        self.role.is_carrier() && self.timing.is_quick()
    }

    /// Whether other cells keep the channel so busy that losses are likely to be collisions.
    pub fn is_amid_rivals(&self) -> bool {
        self.rival_heard_at.is_some_and(|at| self.now < at + RIVALS_REMEMBERED) && self.floor.is_contended(self.now)
    }

    /// How busy the channel is when this node uses it, in thousandths. The load leaves out casts, and is an average over
    /// time in which sleepers are silent, though they then all speak in one window.
    pub fn crowding(&self) -> u32 {
        let is_rushed = self.may_sleep || self.rush_heard_at.is_some_and(|at| self.now < at + RUSH_REMEMBERED);
        if is_rushed { 1000 } else { self.floor.load(self.now) }
    }

    /// Takes the length of a round that another node has announced or asked for.
    pub fn hear_round(&mut self, span: Duration) {
        if span + self.timing.hold_step() >= self.timing.first_frame_within(self.timing.frame_bytes) {
            self.backlog_heard_at = Some(self.now);
        }
    }

    /// Keeps the floor for a datagram that is being handed over, and for what `follows` it.
    pub fn send(&mut self, bytes: usize, follows: Duration) {
        self.send_in(self.handle, bytes, follows);
    }

    /// The same in the cell of the parent with this handle, whose next call ends the wait.
    pub fn send_in(&mut self, cell: Handle, bytes: usize, follows: Duration) {
        let airtime = self.timing.airtime(bytes);
        (self.sending_until, self.last_sent) = (self.now + airtime, (cell, airtime, follows));
        self.count_busy(self.sending_until, airtime);
        self.floor.reserve(cell, self.now, self.now + airtime + follows);
        // Others use the air while it waits for an erratic modem.
        self.floor.leave_out(follows.min(2 * (self.timing.guard() - self.timing.margin())));
        self.floor.rest(self.now, self.now, airtime * 8 / 7);
    }

    /// Counts a datagram that `ends` then, and any that were lost before it.
    pub fn count_busy(&mut self, ends: Instant, airtime: Duration) {
        let began = Instant::ZERO + (ends - Instant::ZERO).saturating_sub(airtime);
        self.busy.fear_loss(began.min(self.floor.last_held()), self.lost_by(began));
        self.busy.count(ends, airtime);
        self.await_room();
    }

    /// The datagram that has just been heard had no turn, so it stands for so many `others` that have collided.
    pub fn fear_collisions(&mut self, others: u32) {
        self.busy.fear_collisions(others);
        self.await_room();
    }

    /// Takes the terms of a call that has been heard or sent.
    pub fn follow_plan(&mut self, terms: Terms) {
        self.planned_until = if terms.books { self.now + PLAN_REMEMBERED } else { self.planned_until };
    }

    /// Keeps open time shut until the radio has room for all that one datagram may set off.
    pub fn await_room(&mut self) {
        let frame = self.timing.frame();
        let follows = if self.is_planned() { frame } else { (frame * ROUND_FRAMES).min(LONGEST_ROUND).max(frame) };
        self.floor.await_room(self.now, self.busy.has_room_at(follows, Some(self.lost_by(self.now))));
    }

    /// Whether it can send so many bytes in a turn, and keep its radio under 90%. No parent knows all that its child hears.
    /// Fears do not count, since a turn that it left unused would add to them.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.busy.has_room_at(self.timing.airtime(bytes), None) <= self.now
    }

    /// Whether a parent in earshot takes bookings. Its rounds have their rests built in.
    fn is_planned(&self) -> bool {
        self.now < self.planned_until
    }

    /// A datagram that is lost takes its time too. In a round with no rests, any silence since the last one may be that.
    fn lost_by(&self, time: Instant) -> Duration {
        let silent_from = self.busy.until() + self.timing.lag + self.timing.guard();
        (time.min(self.floor.last_held()) - silent_from) * u32::from(!self.is_planned())
    }

    /// A datagram of this `airtime` has been heard. If this node took its modem to be sending meanwhile, that was in fact waiting
    /// for quiet. Returns when its own was to have left, and how much later it will.
    pub fn notice_delay(&mut self, airtime: Duration) -> Option<(Instant, Duration)> {
        let ((cell, own, follows), now, until) = (self.last_sent, self.now, self.sending_until);
        let was_held = now < until + airtime && until + LAG / 2 < now + own && !self.timing.is_erratic();
        was_held.then(|| {
            self.sending_until = now + own;
            self.count_busy(now + own, own);
            self.floor.reserve(cell, now, now + own + follows);
            (until, now + own - until)
        })
    }

    /// It has taken so much open time. A window alone would not slow it enough, since a call can take ten slots and its round fifty.
    pub fn rest_after(&mut self, time: Duration) {
        if self.role == Role::Sensor && self.crowded_at.is_some_and(|at| self.now < at + RIVALS_REMEMBERED) {
            self.rested_at = self.rested_at.max(self.now) + time * (self.strain / 2).min(MOST_REST);
        }
    }

    /// It begins nothing with another sensor for so long.
    pub fn give_way(&mut self, time: Duration) {
        if self.role == Role::Sensor {
            self.rested_at = self.rested_at.max(self.now + time);
        }
    }

    /// When it may next begin something for a lane in open time.
    pub fn rested_at(&self, lane: Lane) -> Instant {
        let credit = if lane == Lane::Urgent { URGENT_CREDIT } else { Duration::ZERO };
        Instant::ZERO + (self.rested_at - Instant::ZERO).saturating_sub(credit)
    }

    pub fn hold_for(&self, span: Duration) -> Hold {
        let step = self.timing.hold_step();
        Hold::try_from(steps_in(span + step / 2, step)).unwrap_or(Hold::MAX)
    }

    /// When the hold of a frame that has just been heard is over.
    pub fn end_of(&self, hold: Hold) -> Instant {
        self.now + self.timing.hold_step() * hold.into()
    }
}

fn handle_of(fleet_key: &[u8; 32], node: NodeId) -> Handle {
    blake3::derive_key("embermesh rounds handle", &(*fleet_key, node).to_bytes())[0]
}
