//! When a child speaks without a turn, and how it backs off.
//!
//! A modem reports no collisions, so a parent cannot tell a full gap from an empty one. Each child therefore widens its own
//! window. That starts as wide as the crowd for whatever all of a crowd may do at once.

use core::time::Duration;

use embermesh_bundle::{Instant, Role};

use super::{Child, Host, Step};
use crate::floor::Ticket;
use crate::handshake::HANDSHAKE_BYTES;
use crate::lane::Lane;
use crate::station::{Station, URGENT_WITHIN};
use crate::timing::{NEVER, SYNC, Timing, steps_in};
use crate::wire::{Call, JOIN_BYTES, KNOCK_BYTES, Rank, Terms};

/// A record waits this long for a turn that is booked, rather than ask for another.
const BOOKED_WITHIN: Duration = Duration::from_secs(8);
/// In real time, the least windows last no longer than the first, a first try than the second, and any than the third.
const SOON: Duration = Duration::from_millis(1500);
const FIRST_WITHIN: Duration = Duration::from_secs(12);
const ANY_WITHIN: Duration = Duration::from_secs(30);
/// These are in slots. A joiner does not know how many others are knocking, so its window may grow much further.
const LEAST_WINDOW: u32 = 4;
const WIDEST_FOR_EACH: u32 = 4;
const WIDEST_FOR_A_JOIN: u32 = 2048;
/// A window below this is tripled at each failure, and any other is doubled.
const NARROW: u32 = 16;
const MOST_REPEATS: u8 = 3;
const MOST_RAISES: u8 = 3;
/// A parent that announces such a wait is holding readings back, and is sent none unasked.
pub const HELD_FROM: Duration = Duration::from_secs(3);
/// Under a duty cycle, the search for a route can take all that is earned, and so starve the join that would end it. A join that
/// has waited this long therefore spends the reserve.
pub const JOIN_STARVES_AFTER: Duration = Duration::from_secs(300);
/// A relay may gather its claims for a minute, but asks for a turn at once for an urgent one. That is answered within the first
/// time, and served within the second.
const URGENT_ANSWER: Duration = Duration::from_secs(4);
const URGENT_TURN: Duration = Duration::from_secs(12);

pub struct Asking {
    ticket: Option<(Ticket, Rank)>,
    /// Of the last try that failed.
    window: u32,
    /// The crowd that the parent had when this child began to join.
    crowd: u32,
    /// When the datagram that awaits its answer had left, and the turn that it asks for.
    asked: Option<(Instant, Option<(Instant, Rank)>)>,
    failed: Option<u32>,
}

impl Asking {
    pub fn new(terms: Terms) -> Self {
        Self { ticket: None, window: 0, crowd: terms.crowd.get(), asked: None, failed: None }
    }

    pub fn redraw(&mut self) {
        self.ticket = None;
    }

    pub fn is_waiting(&self) -> bool {
        self.asked.is_some()
    }

    pub fn has_failed(&self) -> bool {
        self.failed.is_some()
    }

    /// If a datagram awaited that, returns the turn that it asked for, which replaces any other.
    pub fn handle_answer(&mut self) -> Option<Option<(Instant, Rank)>> {
        (self.ticket, self.failed) = (None, None);
        self.asked.take().map(|(_, turn)| turn)
    }
}

impl Child {
    pub(super) fn poll_unasked(&mut self, station: &mut Station, host: &mut impl Host) -> Step {
        let (now, timing) = (station.now, station.timing);
        if let Some((left_at, _)) = self.asking.asked {
            let overdue_at = self.answer_overdue_at(left_at, station);
            if now < overdue_at {
                return Step::WaitUntil(overdue_at);
            }
            self.fail(station);
        }

        let starves_at = if self.joining.is_some() { self.sent_at + JOIN_STARVES_AFTER } else { NEVER };
        let affords_at = |rank: Rank| {
            let affords_at = |lane| host.affords_at(lane, self.stake(rank, &timing));
            affords_at(rank.lane()).min(affords_at(Lane::Urgent).max(starves_at))
        };
        let listens_at = |rank: Rank| self.vigil.listens_at[rank.lane() as usize].max(now);
        // A hub's gaps are for its children alone, and its calls drain the mesh.
        let is_at_relay = self.parents_role == Role::Sensor;
        let rested_at = |rank: Rank| if is_at_relay { station.rested_at(rank.lane()) } else { Instant::ZERO };
        // Further tries of a silent parent take only half of its earnings, so that it has savings for the next parent.
        let earned_at = match self.vigil.is_heard() || self.vigil.failures < MOST_REPEATS {
            true => Instant::ZERO,
            false => self.sent_at + 2 * host.time_to_earn(self.left_at - self.sent_at),
        };
        let reasons = self
            .reasons_to_ask(station)
            .map(|(at, rank)| (at.max(affords_at(rank)).max(rested_at(rank)).max(earned_at), rank));
        let heard = reasons.map(|(at, rank)| (at.max(listens_at(rank)), rank));
        let (at, rank) = heard.into_iter().fold((NEVER, Rank::Normal), core::cmp::min);
        if now < at {
            // A ticket may be for later than one waking lasts.
            self.asking.ticket.take_if(|_| reasons.iter().all(|(at, _)| now < *at));
            return Step::WaitUntil(at);
        }
        // What is urgent does not wait for the ticket of what is not.
        let mut ticket = self.asking.ticket.filter(|(_, drawn_for)| *drawn_for <= rank).map(|(ticket, _)| ticket);
        if ticket.is_none() {
            self.asking.window = self.window(rank, station);
        }
        let at = station.contend(&mut ticket, self.asking.window.max(self.hushed.map_or(0, |hushed| hushed.window)));
        self.asking.ticket = ticket.filter(|_| now < at).map(|ticket| (ticket, rank));
        if now < at {
            return Step::WaitUntil(at);
        }
        let is_bold = self.is_bold(rank, station);
        let Some((datagram, need)) = self.speak_unasked(is_bold, station, host) else {
            return Step::WaitUntil(NEVER);
        };
        self.asking.asked = Some((now + timing.airtime(datagram.len()) + timing.guard(), need));
        is_at_relay.then(|| station.rest_after(timing.airtime(datagram.len())));
        Step::Sent(datagram)
    }

    /// The airtime that it must have in hand for a try. A knock is of no use until it can pay for what follows too. Each
    /// failure raises that, so a parent that cannot answer gets only what other work leaves over.
    fn stake(&self, rank: Rank, timing: &Timing) -> Duration {
        let lanes = &Lane::ALL[..=rank.lane() as usize];
        let meeting = self.meeting.as_ref().filter(|_| self.joining.is_none());
        let follows = match meeting.map(|it| lanes.iter().map(|lane| it.waiting(*lane)).sum::<usize>()) {
            Some(0) => Duration::ZERO,
            Some(bytes) => timing.airtime(2 * KNOCK_BYTES + bytes),
            None => 2 * timing.airtime(JOIN_BYTES + HANDSHAKE_BYTES),
        };
        let raised = timing.frame() * u32::from(self.vigil.failures.saturating_sub(1).min(MOST_RAISES)) / 2;
        (timing.airtime(KNOCK_BYTES) + follows).min(timing.frame()) + raised
    }

    /// Whether its next try is to carry data. A knock is cheaper to lose, but needs a turn after it.
    fn is_bold(&self, rank: Rank, station: &Station) -> bool {
        // Until it has a beat to book, all of its crowd may read in the same second.
        let may_be_in_step = self.terms.books && self.forecast.is_new() && self.may_book(station);
        let is_calm = !station.floor.is_contended(station.now) && !may_be_in_step;
        let is_first = !self.asking.has_failed() && (rank == Rank::Urgent || is_calm);
        self.wish.is_none() && (is_first || self.is_cheap_to_repeat(station))
    }

    /// Whether all that it has to send takes no longer than a knock, its answer and a bare frame would.
    pub(super) fn is_cheap_to_repeat(&self, station: &Station) -> bool {
        let Some(meeting) = self.meeting.as_ref().filter(|_| self.joining.is_none()) else { return false };
        let bytes: usize = Lane::ALL.into_iter().map(|lane| meeting.waiting(lane) + meeting.in_flight(lane)).sum();
        // A crowd's open slots hold only knocks, and on a faint link only those may pass.
        !self.terms.books
            && (self.terms.wait() < HELD_FROM || meeting.waiting(Lane::Normal) + meeting.in_flight(Lane::Normal) == 0)
            && self.vigil.failures <= MOST_REPEATS
            && station.timing.airtime(KNOCK_BYTES + bytes)
                <= 3 * station.timing.airtime(KNOCK_BYTES) + 2 * station.timing.jitter
    }

    /// A call has no word for it, though the parent would have had its datagram by then.
    pub(super) fn hear_no_answer(&mut self, call: &Call, bytes: usize, station: &mut Station) {
        let crossing = station.timing.airtime(bytes) + station.timing.guard() + station.timing.lag + 4 * SYNC;
        if !call.terms.is_behind && self.asking.asked.is_some_and(|(left_at, _)| left_at + crossing < station.now) {
            self.fail(station);
        }
    }

    /// See [`Station::notice_delay`].
    pub fn handle_delay(&mut self, left_at: Instant, delay: Duration) {
        if self.left_at == left_at {
            self.left_at = left_at + delay;
            self.asking.asked.iter_mut().for_each(|(at, _)| *at += delay);
        }
    }

    fn fail(&mut self, station: &mut Station) {
        // A parent that stays silent may be gone, which says nothing of the channel.
        if self.vigil.is_heard() {
            station.handle_outcome(false);
        }
        self.asking.asked = None;
        self.asking.failed = Some(self.asking.window);
        self.vigil.handle_failure(self.sent_at);
    }

    fn answer_overdue_at(&self, left_at: Instant, station: &Station) -> Instant {
        // A reply is seldom long, and one that is will still be in time to forestall the next try.
        let call = station.timing.longest_call() + SYNC - station.timing.frame() * u32::from(!self.terms.books) / 2;
        // The parent may be waiting for a round that this child has heard of, but not for one after another.
        let behind = if self.terms.is_behind { self.terms.wait() + self.terms.pace() } else { Duration::ZERO };
        let is_urgent = self.asking.asked.is_some_and(|(_, turn)| turn.is_some_and(|(_, rank)| rank == Rank::Urgent))
            || self.meeting.as_ref().is_some_and(|it| it.in_flight(Lane::Urgent) > 0);
        let is_prompt = is_urgent && self.parents_role == Role::Sensor;
        let pace = self.pace_at(left_at);
        let wait = if is_prompt { pace.min(URGENT_ANSWER) } else { pace + behind };
        (left_at + wait).max(station.floor.free_at().min(left_at + 16 * call)) + call
    }

    /// When the answer to a datagram that had no turn is overdue.
    pub fn answer_due_by(&self, station: &Station) -> Option<Instant> {
        self.asking.asked.map(|(left_at, _)| self.answer_overdue_at(left_at, station))
    }

    /// How long the parent may hold back the answer to what is sent `at` some time. One that takes no bookings has told only
    /// of its present round.
    fn pace_at(&self, at: Instant) -> Duration {
        let pace = self.terms.pace();
        if self.terms.books { pace } else { pace.min(self.called_at + pace - at) }
    }

    fn patience(&self, station: &Station) -> Duration {
        2 * (self.terms.wait() + self.pace_at(self.sent_at) + station.timing.longest_call())
    }

    /// When a call is overdue that the parent has owed `from` that time.
    pub(super) fn overdue_at(&self, from: Instant, station: &Station) -> Instant {
        from.max(self.sent_at) + self.patience(station) + self.terms.guard() * 16
    }

    /// From when it has each reason, if no turn comes first.
    pub(super) fn reasons_to_ask(&self, station: &Station) -> [(Instant, Rank); 3] {
        let (patience, overdue_at) = (self.patience(station), |from| self.overdue_at(from, station));
        let Some(meeting) = self.meeting.as_ref().filter(|_| self.joining.is_none()) else {
            return [(self.promised.map_or(Instant::ZERO, |(from, _)| overdue_at(from)), Rank::Normal); 3];
        };
        let [urgent, normal] = [Rank::Urgent, Rank::Normal].map(|rank| {
            let wished = self.wish.filter(|wish| wish.rank.lane() == rank.lane()).map_or(NEVER, |wish| wish.at);
            let due = meeting.due(rank.lane()).min(wished);
            let covers = |&(from, promised): &(Instant, Rank)| match rank {
                Rank::Urgent => promised == Rank::Urgent,
                _ => from <= due.max(self.sent_at) + BOOKED_WITHIN,
            };
            let most = match rank {
                // A parent that takes no bookings holds back only readings.
                Rank::Urgent if !self.terms.books => 2 * (self.pace_at(self.sent_at) + station.timing.longest_call()),
                Rank::Urgent if self.parents_role == Role::Sensor => URGENT_TURN,
                _ => Duration::MAX,
            };
            let overdue_at = |from: Instant| overdue_at(from).min(from.max(self.sent_at) + most);
            (self.promised.filter(covers).map_or(due, |(from, _)| overdue_at(from.max(due))), rank)
        });
        // A parent that is short of airtime answers with the next turn.
        let is_put_off = self.terms.is_behind && self.promised.is_some() && !self.was_bold;
        let doubt = match self.asking.failed {
            Some(_) => Instant::ZERO,
            None if self.seat.is_none() => Instant::ZERO,
            None if meeting.is_pressing_in_flight() && !self.terms.books && !self.has_rider => {
                self.answer_overdue_at(self.left_at, station) + station.timing.frame()
            }
            None if meeting.has_flights() && !is_put_off && !self.has_rider => overdue_at(self.sent_at),
            None => {
                let probe_at = self.vigil.probe_at().max(self.sent_at + patience);
                self.promised.map_or(probe_at, |(from, _)| probe_at.min(overdue_at(from) + BOOKED_WITHIN))
            }
        };
        let is_urgent = meeting.is_pressing_in_flight();
        let silent_until = if self.terms.calls_roll { overdue_at(self.vigil.heard_at) } else { Instant::ZERO };
        [urgent, normal, (doubt, if is_urgent { Rank::Urgent } else { Rank::Normal })]
            .map(|(at, rank)| (at.max(silent_until), rank))
    }

    fn window(&self, rank: Rank, station: &Station) -> u32 {
        let (crowd, now) = (self.terms.crowd.get(), station.now);
        // Such a carrier's children come one by one, and its pace is only the length of its last round.
        let is_passing = self.parents_role.is_carrier() && !self.terms.books;
        let (least, widest) = match rank {
            _ if self.joining.is_some() && is_passing => (LEAST_WINDOW, WIDEST_FOR_A_JOIN),
            _ if self.joining.is_some() => (crowd.max(self.asking.crowd).max(LEAST_WINDOW), WIDEST_FOR_A_JOIN),
            _ => (if self.terms.books && rank != Rank::Urgent { crowd } else { 0 }, NARROW + WIDEST_FOR_EACH * crowd),
        };
        // All who have waited for the floor would otherwise go as it opens.
        let soon = station.floor.slots_within(SOON, now).max(2);
        let waited = if now.max(station.kept_until) < station.floor.free_at() { LEAST_WINDOW.min(soon) } else { 0 };
        // No answer comes sooner than the parent's pace allows.
        let unhurried =
            if rank == Rank::Urgent || is_passing { 0 } else { steps_in(self.terms.pace() / 4, station.timing.slot()) };
        let grown = self.asking.failed.map_or(0, |last| {
            (last * if last < NARROW && soon > LEAST_WINDOW { 3 } else { 2 }).max(soon.min(2 * LEAST_WINDOW))
        });
        // Where rounds leave little open time, few need it, and a window as wide as the crowd would last for minutes.
        let [first, longest] = [FIRST_WITHIN, ANY_WITHIN].map(|span| station.floor.slots_within(span, now));
        if rank == Rank::Urgent && self.terms.books && self.terms.gap.get() > 0 && self.asking.has_failed() {
            // Each gap that it skips costs it a round. Two failures may be losses, and more are likely a crowd.
            let doublings = (2 * u32::from(self.vigil.failures.min(9))).saturating_sub(3);
            return (soon.min(self.terms.gap.get()) << doublings).min(NARROW + crowd / 3).max(station.strain / 4);
        }
        if rank == Rank::Urgent && self.parents_role == Role::Sensor && !self.terms.books && self.joining.is_none() {
            // Where others take most of the floor, a few slots last for seconds.
            let within = URGENT_WITHIN * (1 + u32::from(self.vigil.failures) / 3);
            return grown.max(waited).min(station.floor.slots_within(within, now).max(LEAST_WINDOW - 1));
        }
        let strain = if rank == Rank::Urgent { station.strain / 4 } else { station.strain };
        grown.min(widest).max(strain).min(longest.max(NARROW)).max(least.min(first)).max(waited).max(unhurried)
    }
}
