//! The leaf's one meeting: finding a parent, being its child, and knowing when the radio may be off.
//!
//! A parent begins nothing with a leaf, and answers each of its frames. So the leaf listens from each frame until an answer that
//! gives it no further turn. It speaks at least once in its period, to fetch what waits for it.

use alloc::vec::Vec;
use core::time::Duration;

use embermesh_bundle::{Backoff, Instant, NodeId, Role, Wire};
use embermesh_hop::child::{self, Child, Host, Step};
use embermesh_hop::duty::Duty;
use embermesh_hop::floor::Ticket;
use embermesh_hop::handshake::{Known, Leaf, Own, Party, Repertoire};
use embermesh_hop::lane::Lane;
use embermesh_hop::noise::Secrets;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{NEVER, Timing};
use embermesh_hop::vigil::Patience;
use embermesh_hop::wire::{ANSWERS_SPREAD, CALL, CUT_OFF, Call, Depth, FrameHead, Join, KNOCK_BYTES, Terms};
use embermesh_trust::{Certificate, Credentials};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use crate::Radio;

const MOST_CANDIDATES: usize = 8;
/// A leaf that has only copies and no parent searches often enough to catch a carrier's pass. Any other slows down.
const EAGER_SEARCHES: Backoff = Backoff::from_secs(1, 8);
const IDLE_SEARCHES: Backoff = Backoff::from_secs(1, 30);
/// Searches and polls each take no more than one part in this many of a duty cycle.
const EARNINGS_PART: u32 = 8;
/// A search is followed by a pause this many times as long, once the first few have failed.
const SEARCH_PART: u32 = 8;
/// A parent that has been left for another is not tried again for this long, unless the leaf has none.
const LEFT_ALONE_FOR: Duration = Duration::from_secs(90);
/// A silent parent is given up after so many tries and so many frames, and so long at least. A carrier has less time.
const TRIES: u8 = 4;
const SILENT_FRAMES: u32 = 30;
const LEAST_SILENCE: Duration = Duration::from_secs(9);
const LEAST_CARRIERS_SILENCE: Duration = Duration::from_secs(4);
/// One that is heard is given up after so many joins that it has ignored.
const IGNORED_JOINS: u8 = 8;
/// The most that a modem's driver adds to a short datagram.
const PADDING_BYTES: usize = 3;

pub enum Heard {
    /// A meeting has begun, and any former one is over. The parent's hello is no older than this.
    Met(Certificate, Instant),
    Record(Lane, Vec<u8>),
    Parted,
}

/// How much the leaf wants another parent.
#[derive(Clone, Copy, Default)]
pub struct Wish {
    /// Some of its messages are on no other disk.
    pub has_only_copy: bool,
    /// Some have no outcome yet.
    pub has_open: bool,
    /// Its parent has no way to a post that it needs, or brings nothing back.
    pub is_discontent: bool,
}

/// Writes the next record of a lane, if there is one, and says whether it is talk.
pub type Pull<'a> = &'a mut dyn FnMut(Lane, &mut Vec<u8>) -> bool;

struct Candidate {
    party: Party,
    role: Role,
    depth: Depth,
    terms: Terms,
    heard_at: Instant,
    /// How often it has been given up or left, and until when it is then passed over.
    setbacks: u8,
    left_until: Instant,
}

struct Parent {
    node: NodeId,
    role: Role,
    child: Child,
    /// One that the leaf's authority has signed.
    certificate: Option<Certificate>,
    /// Its start and counter at its last call, and its depth.
    last_call: Option<(Party, u8)>,
    depth: Depth,
    /// The leaf's last datagram has had no answer, which is due by then.
    answer_by: Instant,
    /// A call that is heard before this has crossed the leaf's last frame, and is no answer to it.
    answer_from: Instant,
    /// When the latest join began.
    joined_at: Instant,
}

#[derive(Default)]
struct Search {
    due: Instant,
    ticket: Option<Ticket>,
    /// When the last began, and until when its answers may come.
    began_at: Instant,
    until: Option<Instant>,
    times: u8,
}

pub struct Uplink {
    station: Station,
    duty: Duty,
    credentials: Credentials,
    period: Duration,
    parent: Option<Parent>,
    candidates: Vec<Candidate>,
    search: Search,
    farewell: Option<Vec<u8>>,
    deadline: Instant,
}

struct Around<'a> {
    pull: Pull<'a>,
    has_only_copy: bool,
    duty: &'a Duty,
    certificate: Option<&'a Certificate>,
}

impl Host for Around<'_> {
    fn pull(&mut self, lane: Lane, out: &mut Vec<u8>) -> bool {
        (self.pull)(lane, out)
    }

    fn has_only_copy(&mut self) -> bool {
        self.has_only_copy
    }

    fn affords_at(&self, lane: Lane, airtime: Duration) -> Instant {
        self.duty.allowed(airtime)[lane as usize]
    }

    fn parent(&self, party: Party) -> Option<Known> {
        self.certificate.map(|it| Known { party, certificate: it.to_bytes(), exchange_key: it.exchange_key() })
    }
}

impl Uplink {
    pub fn new(credentials: Credentials, radio: Radio, period: Duration, mut dice: ChaCha20Rng, now: Instant) -> Self {
        let timing = Timing::of_modem(radio.rate_bps, radio.mtu, radio.overhead, radio.jitter);
        let duty = Duty::new(radio.duty_cycle, Some(timing.frame()), now);
        let period = period.max(duty.time_to_earn(timing.airtime(KNOCK_BYTES)) * EARNINGS_PART);
        let own = Own {
            party: Party { node: credentials.certificate().node, incarnation: dice.random() },
            certificate: credentials.certificate().to_bytes(),
            secrets: Secrets { exchange_secret: credentials.exchange_secret(), fleet_key: credentials.fleet_key() },
            repertoire: Repertoire::PLAIN,
            leaf: Some(Leaf { period_s: u16::try_from(period.as_secs() + 1).unwrap_or(u16::MAX) }),
            dice,
        };
        let mut station = Station::new(own, Role::Sensor, timing, now);
        station.may_sleep = true;
        // A valley's leaves may all wake with the same sunrise.
        let search =
            Search { due: now + EAGER_SEARCHES.first * station.dice.random_range(0..1000) / 1000, ..Search::default() };
        Self {
            station,
            duty,
            credentials,
            period,
            parent: None,
            candidates: Vec::new(),
            search,
            farewell: None,
            deadline: now,
        }
    }

    /// A radio that has never run is given a little airtime.
    pub fn take_gift(&mut self) {
        self.duty.take_gift();
    }

    pub fn timing(&self) -> Timing {
        self.station.timing
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn advance(&mut self, now: Instant) {
        self.station.now = now;
    }

    pub fn wake(&mut self, lane: Lane) {
        self.parent.iter_mut().for_each(|parent| parent.child.wake(lane, self.station.now));
        self.deadline = self.station.now;
    }

    /// Its parent has brought signed word back.
    pub fn trust_parent(&mut self) {
        let parent = self.parent.as_ref().map(|parent| parent.node);
        self.candidates.iter_mut().filter(|it| Some(it.party.node) == parent).for_each(|it| it.setbacks = 0);
    }

    pub fn is_listening(&self) -> bool {
        self.search.until.is_some() || self.station.now < self.listens_until()
    }

    fn listens_until(&self) -> Instant {
        let Some(Parent { child, answer_by, .. }) = &self.parent else { return Instant::ZERO };
        // Whoever has failed, or is in a cell that keeps to rounds, must hear when the floor is free.
        let is_wary = child.vigil.failures > 0 || !child.is_met() || self.station.floor.was_contended(self.station.now);
        let wants_to_speak = child.wants_at(&self.station).iter().any(|at| *at <= self.station.now);
        let can_pay = self.duty.allowed(self.station.timing.frame())[Lane::Normal as usize] <= self.station.now;
        if is_wary && wants_to_speak && can_pay { NEVER } else { child.listens_until(&self.station).max(*answer_by) }
    }

    /// Takes any bytes at all.
    pub fn handle_datagram(&mut self, datagram: &mut [u8]) -> Vec<Heard> {
        let (now, bytes, timing) = (self.station.now, datagram.len(), self.station.timing);
        self.deadline = now;
        let airtime = timing.airtime(bytes.min(timing.frame_bytes));
        self.station.count_busy(now, airtime);
        self.station.floor.hear(now, airtime);
        if let (Some((left_at, delay)), Some(parent)) = (self.station.notice_delay(airtime), &mut self.parent) {
            parent.child.handle_delay(left_at, delay);
        }
        if let Some(head) = FrameHead::parse(datagram) {
            self.station.floor.reserve(head.to, now, self.station.end_of(head.hold));
        }
        let body = (datagram.first() == Some(&CALL)).then(|| self.station.call_seal.open(datagram)).flatten();
        let Some(call) = body.and_then(|body| Call::from_bytes(body).ok()) else { return Vec::new() };
        self.station.floor.amend(self.station.handle_of(call.from.node), now, now + call.round(&timing));
        self.station.follow_plan(call.terms);
        self.note_candidate(&call);
        let is_fresh = |it: &&mut Parent| it.node == call.from.node && it.last_call != Some((call.from, call.counter));
        let Some(parent) = self.parent.as_mut().filter(is_fresh) else { return Vec::new() };
        (parent.last_call, parent.depth) = (Some((call.from, call.counter)), call.depth);
        let shown = call.certificate.as_ref().and_then(|bytes| Certificate::from_bytes(bytes).ok());
        let is_new = |it: &Certificate| it.node == parent.node && parent.certificate.as_ref() != Some(it);
        parent.certificate =
            shown.filter(|it| is_new(it) && self.credentials.vouches_for(it)).or(parent.certificate.take());
        let events = parent.child.handle_call(&call, bytes, &mut self.station);
        if parent.child.is_named_in(&call) && parent.answer_from <= now {
            parent.answer_by = Instant::ZERO;
        }
        let (joined_at, mut is_over) = (parent.joined_at, false);
        let heard = events.into_iter().map(|event| match event {
            child::Event::Up { certificate, .. } => {
                Certificate::from_bytes(&certificate).map_or(Heard::Parted, |it| Heard::Met(it, joined_at))
            }
            child::Event::Record(lane, bytes) => Heard::Record(lane, bytes),
            child::Event::Over => {
                is_over = true;
                Heard::Parted
            }
        });
        let heard = heard.collect();
        is_over.then(|| self.leave(false));
        heard
    }

    /// Ends a meeting or a join that has no future. Returns whether it did.
    pub fn review(&mut self, wish: Wish) -> bool {
        let now = self.station.now;
        if self.gives_up_at() <= now {
            self.leave(false);
            return true;
        }
        let is_of_use = |it: &&Candidate| match &self.parent {
            _ if it.heard_at < self.search.began_at => false,
            None => true,
            Some(parent) => {
                let leads_somewhere =
                    it.depth != CUT_OFF || it.role != Role::Sensor && parent.depth == CUT_OFF && wish.has_open;
                wish.is_discontent && leads_somewhere && it.party.node != parent.node && it.left_until <= now
            }
        };
        let rank = |it: &&Candidate| {
            (it.depth == CUT_OFF && it.role == Role::Sensor, it.setbacks, it.depth, it.role == Role::Sensor)
        };
        let best = self.candidates.iter().filter(is_of_use).min_by_key(rank);
        // Nothing can be better than a post.
        let is_done = |until: &mut Instant| *until <= now || best.is_some_and(|it| (it.depth, it.setbacks) == (0, 0));
        let Some(&Candidate { party, role, depth, terms, .. }) = self.search.until.take_if(is_done).and(best) else {
            return false;
        };
        self.leave(true);
        tracing::debug!(parent = %party.node, "joining");
        let (child, certificate) =
            (Child::new(&self.station, party, role, terms), self.credentials.known(party.node).cloned());
        self.parent = Some(Parent {
            node: party.node,
            role,
            child,
            certificate,
            last_call: None,
            depth,
            answer_by: now,
            answer_from: now,
            joined_at: now,
        });
        true
    }

    /// Ends the meeting, and searches afresh.
    pub fn leave(&mut self, says_so: bool) {
        let (now, Some(Parent { node, child, .. })) = (self.station.now, self.parent.take()) else { return };
        tracing::debug!(parent = %node, "leaving");
        for it in self.candidates.iter_mut().filter(|it| it.party.node == node) {
            (it.setbacks, it.left_until) = (it.setbacks.saturating_add(1), now + LEFT_ALONE_FOR);
        }
        self.farewell = child.farewell(&self.station).filter(|_| says_so);
        (self.search.due, self.search.times, self.deadline) = (now, 0, now);
    }

    pub fn poll_transmit(&mut self, wish: Wish, pull: Pull) -> Option<Vec<u8>> {
        let now = self.station.now;
        self.deadline = self.gives_up_at().min(self.search.until.unwrap_or(NEVER));
        let farewell = self.farewell.take().filter(|it| self.affords_at(it.len()) <= now);
        farewell.iter().for_each(|it| self.station.send(it.len(), Duration::ZERO));
        let Some(datagram) = farewell.or_else(|| self.speak(wish, pull)).or_else(|| self.search(wish)) else {
            self.deadline = Some(self.listens_until()).filter(|at| now < *at).unwrap_or(NEVER).min(self.deadline);
            return None;
        };
        self.duty.spend(now, self.station.timing.airtime(datagram.len() + PADDING_BYTES));
        Some(datagram)
    }

    fn speak(&mut self, wish: Wish, pull: Pull) -> Option<Vec<u8>> {
        let Parent { child, certificate, answer_by, answer_from, joined_at, .. } = self.parent.as_mut()?;
        // Calls that are overheard say nothing of what waits for this leaf. Nor does an answer that is lost, so it asks again.
        let period =
            if *answer_by == Instant::ZERO || self.station.now < *answer_by { self.period } else { Duration::ZERO };
        child.vigil.usual_silence = (child.vigil.proven_at + period) - child.vigil.heard_at;
        let mut host =
            Around { pull, has_only_copy: wish.has_only_copy, duty: &self.duty, certificate: certificate.as_ref() };
        match child.poll(&mut self.station, &mut host) {
            Step::Sent(datagram) => {
                *answer_by = child.last_answer_due_by(&self.station);
                // Half allows for a radio that is faster than its settings say.
                *answer_from = self.station.now + self.station.timing.airtime(datagram.len()) / 2;
                *joined_at = if FrameHead::parse(&datagram).is_none() { self.station.now } else { *joined_at };
                Some(datagram)
            }
            Step::WaitUntil(at) => {
                self.deadline = self.deadline.min(at);
                None
            }
        }
    }

    /// Asks whoever hears it for a beacon.
    fn search(&mut self, wish: Wish) -> Option<Vec<u8>> {
        let (now, timing) = (self.station.now, self.station.timing);
        if self.search.until.is_some()
            || self.parent.as_ref().is_some_and(|it| !it.child.is_met() || !wish.is_discontent)
        {
            return None;
        }
        let due = self.search.due.max(self.affords_at(timing.frame_bytes));
        let at = if now < due { due } else { self.station.contend(&mut self.search.ticket, 2) };
        if now < at {
            self.deadline = self.deadline.min(at);
            return None;
        }
        let datagram = self.station.join_seal.seal(&Join::search(self.station.own.party).to_bytes());
        let airtime = timing.airtime(datagram.len());
        let window = airtime + timing.slot() * ANSWERS_SPREAD + timing.longest_call();
        let pace =
            if wish.has_only_copy || self.parent.is_some() && wish.has_open { EAGER_SEARCHES } else { IDLE_SEARCHES };
        let pause = pace.wait(self.search.times).max(window * u32::from(self.search.times).min(SEARCH_PART));
        let pause = pause.max(self.duty.time_to_earn(airtime) * EARNINGS_PART)
            * self.station.dice.random_range(750..1000)
            / 1000;
        let times = self.search.times.saturating_add(1);
        self.search =
            Search { due: now + window + pause, ticket: None, began_at: now, until: Some(now + window), times };
        self.station.send(datagram.len(), Duration::ZERO);
        Some(datagram)
    }

    fn affords_at(&self, bytes: usize) -> Instant {
        self.duty.allowed(self.station.timing.airtime(bytes + PADDING_BYTES))[Lane::Urgent as usize]
    }

    fn gives_up_at(&self) -> Instant {
        let Some(Parent { child, role, .. }) = &self.parent else { return NEVER };
        let (frame, terms) = (self.station.timing.frame(), child.terms());
        let least = if role.is_carrier() { LEAST_CARRIERS_SILENCE } else { LEAST_SILENCE };
        let silence =
            (frame * SILENT_FRAMES).max(least) + 5 * terms.pace() + terms.wait() + self.duty.time_to_earn(frame);
        match !child.has_seat() && child.vigil.failures >= IGNORED_JOINS {
            true => Instant::ZERO,
            false => child.vigil.give_up_at(Patience { tries: TRIES, silence }),
        }
    }

    fn note_candidate(&mut self, call: &Call) {
        let (now, &Call { from: party, role, depth, terms, .. }) = (self.station.now, call);
        let known = self.candidates.iter().position(|it| it.party.node == party.node);
        let (setbacks, left_until) =
            known.map(|index| self.candidates.remove(index)).map_or((0, now), |it| (it.setbacks, it.left_until));
        self.candidates.truncate(MOST_CANDIDATES - 1);
        self.candidates.insert(0, Candidate { party, role, depth, terms, heard_at: now, setbacks, left_until });
    }
}
