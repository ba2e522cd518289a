//! Writing a call.

use std::time::Duration;

use embermesh_bundle::Wire;
use embermesh_hop::child::Step;
use embermesh_hop::seal::CallSeal;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{LAG, PAUSE, SYNC, steps_in};
use embermesh_hop::wire::{
    Answer, Beacon, Call, Depth, FAR_SEATS, FRAME_OVERHEAD, Level, PLAIN_CALL_BYTES, RIDER_BYTES, Rank, Seat, Terms,
};

use super::due::LEAST_CALL_BYTES;
use super::pace::Pace;
use super::schedule::{ACKNOWLEDGING_TURN, Claim, Room, rest, schedule};
use super::tail::head_of;
use super::{Parent, Round, thrift};
use crate::duty::Duty;
use crate::ip::FEW;
use crate::{Lane, Outbound};

/// Calls that only disown frames are so many frames apart, and that doubles so often at most.
const DISOWNING_APART: u32 = 2;
const MOST_DOUBLINGS: u32 = 8;
/// Until this share of its savings is gone, a frugal parent sends one child's data with each call.
const SPENT_FROM: f32 = 0.88;
/// After so many calls in a row for what is urgent, one is for those who are starving.
const URGENT_CALLS: u8 = 2;
/// Among more seats than this, most entries pass over many.
const MANY_SEATS: usize = 400;
/// Where no other cell has been heard for the first of these, turns are lengthened until their round takes the second.
const RIVALS_REMEMBERED: Duration = Duration::from_secs(120);
const AMPLE_ROUND: Duration = Duration::from_millis(2500);

/// What the rest of the node has to say in a call.
pub struct Heading {
    pub depth: Depth,
    /// A beacon that is due to ride on any call.
    pub beacon: Option<Beacon>,
    pub lent: Option<Lent>,
}

/// The part of a turn in which a relay may hold its round.
#[derive(Clone, Copy)]
pub struct Lent {
    pub time: Duration,
    /// The longest until its next.
    pub pace: Duration,
}

impl Parent {
    /// Call it once [`Self::call_at`] has come. There may turn out to be nothing to say.
    pub fn call(&mut self, heading: Heading, duty: &Duty, station: &mut Station, source: &mut dyn Outbound) -> Step {
        let (now, timing, crowd) = (station.now, station.timing, self.crowd());
        let books_tail = self.tail.as_ref().map(|(_, head)| head.terms.books);
        match self.call_in_tail(duty, station, source) {
            Some(call) => return Step::Sent(self.send(&call, false, station)),
            None if books_tail == Some(true) => return Step::WaitUntil(now),
            None => self.is_closing = books_tail.is_some(),
        }
        self.pace.follow_crowd(crowd, duty, station);
        let speaker = self.speaker(now);
        let (is_crowd, is_reply) = (self.pace.books, speaker.is_some() || self.is_closing);
        self.speaker = None;
        let books = is_crowd || heading.lent.is_some();
        let affordable =
            duty.in_hand(now).map(|airtime| steps_in(airtime.saturating_sub(timing.empty), timing.byte) as usize);
        let is_broke = affordable[Lane::Normal as usize] < LEAST_CALL_BYTES;
        let is_starving =
            is_broke && self.pace.urgent_calls >= URGENT_CALLS && self.members.iter().any(|it| it.is_starving(now));
        let lanes = &Lane::ALL[..if is_broke && !is_starving { 1 } else { 2 }];
        self.pace.was_frugal = Pace::is_frugal(crowd, duty, now, &timing);
        self.pace.for_duty = Pace::pause_for_duty(crowd, duty, now, &timing);
        let (mut seats, mut claims) = self.claims(lanes, station, source);
        if books && heading.lent.is_none() && self.begin_roll_call(&claims, now) {
            (seats, claims) = self.claims(lanes, station, source);
        }
        let is_urgent = claims.iter().any(|claim| claim.rank.lane() == Lane::Urgent);
        if !is_urgent && !is_reply && heading.lent.is_none() && now < self.pace.free_at[Lane::Normal as usize] {
            // What woke the urgent lane was only talk.
            return Step::WaitUntil(now);
        }
        let (all_claims, owed) = (claims.len(), |claims: &[Claim]| claims.iter().filter(|claim| claim.is_owed).count());
        let all_owed = owed(&claims);
        // A node that has only copies of its own may be sending those.
        if self.pace.was_frugal && !source.has_only_copy(Lane::Normal) {
            let oldest = thrift::oldest_data(&claims, duty.spent_share(now) < SPENT_FROM, now);
            let trimmed = seats.into_iter().zip(claims).enumerate().filter_map(|(index, (seat, mut claim))| {
                let can_await_turn = self.members[usize::from(seat)].can_await_turn(now);
                thrift::trim(&mut claim, oldest == Some(index), can_await_turn).then_some((seat, claim))
            });
            (seats, claims) = trimmed.unzip();
        }
        if is_starving {
            // Tasks, and the search for their devices, may be waiting for the very joins that they keep off the air.
            claims.iter_mut().for_each(Claim::yield_data);
        }
        let mut call = Call {
            from: station.own.party,
            counter: self.counter.wrapping_add(1),
            role: station.role,
            depth: heading.depth,
            terms: Terms {
                crowd: Level::at_least(crowd),
                books,
                is_overworked: self.work.is_too_much(duty, now),
                is_behind: owed(&claims) < all_owed,
                ..Terms::default()
            },
            certificate: self.shows_certificate.then(|| station.own.certificate.clone()),
            beacon: heading.beacon,
            disowned: self.disowned.names.clone(),
            welcomes: Vec::new(),
            entries: Vec::new(),
        };
        // The count of welcomes takes a byte, and so does the usual size of a turn.
        let fixed = CallSeal::OVERHEAD
            + call.to_bytes().len()
            + Terms::BYTES * usize::from(crowd == 0)
            + 2
            + self.far_steps(claims.len());
        let limits = seats.iter().filter_map(|seat| self.members[usize::from(*seat)].frame_limit());
        let call_bytes =
            limits.fold(timing.frame_bytes, usize::min).min(affordable[usize::from(!is_urgent)]).checked_sub(fixed);
        let urgent = || claims.iter().filter(|claim| claim.rank == Rank::Urgent || is_starving);
        let for_urgent = (fixed + urgent().map(Claim::call_bytes).sum::<usize>()).min(timing.frame_bytes);
        let affords_at = duty.allowed(timing.airtime(for_urgent))[Lane::Urgent as usize];
        if is_urgent && heading.lent.is_none() && now < affords_at && !urgent().any(Claim::has_urgent_turn) {
            // A task that went in parts as they were earned would take twice the airtime, and so twice as long.
            self.pace.free_at = self.pace.free_at.map(|at| at.max(affords_at));
            return Step::WaitUntil(affords_at);
        }
        let jitters = seats.iter().map(|seat| self.members[usize::from(*seat)].jitter);
        let guard = timing.guard() - timing.jitter + jitters.fold(self.jitter.measured, Duration::max);
        let pause = Pace::pause(crowd * u32::from(is_crowd), duty, now, &timing);
        let mut room = Room {
            call_bytes: call_bytes.unwrap_or(0),
            round: self.pace.longest_round(is_urgent, pause, guard, &timing),
            guard,
            acknowledging_turn: if books { ACKNOWLEDGING_TURN } else { FRAME_OVERHEAD + RIDER_BYTES },
            byte: None,
            tail: Duration::ZERO,
            short: None,
        };
        if (station.role.is_carrier() || !books) && !self.pace.is_thrifty() {
            room.shorten(&claims, (pause, self.counter), station);
        }
        heading.lent.is_none().then(|| self.keep_bursts_for(speaker, &seats, &mut claims, station));
        let has_air = !self.pace.is_thrifty()
            && affordable[Lane::Normal as usize] >= 2 * timing.burst() as usize * timing.frame_bytes;
        self.pace.is_eager =
            has_air && !books && crowd <= FEW && Lane::ALL.iter().any(|lane| source.has_only_copy(*lane));
        let has_air = has_air && !self.is_closing;
        let waiting = seats.iter().copied().zip(&mut claims).filter(|_| has_air && heading.lent.is_none());
        let tail = self.plan_tail(waiting, &mut room, station, source);
        if self.pace.is_thrifty() && heading.lent.is_none() {
            let is_alone = station.rival_heard_at.is_none_or(|at| at + RIVALS_REMEMBERED < now);
            let span = if is_alone { (self.pace.for_duty / 3).min(AMPLE_ROUND) } else { Duration::ZERO };
            room.acknowledging_turn = thrift::level_turns(&mut claims, span, guard, &timing);
        }
        if let Some(lent) = heading.lent {
            let time = lent.time.checked_sub(timing.airtime(fixed) + timing.guard() + PAUSE);
            let Some(time) = time else { return Step::WaitUntil(now) };
            (room.round, room.byte) = (time.saturating_sub(LAG + SYNC - PAUSE), Some(timing.byte));
        }
        let (mut oldest, mut is_full) = (now, false);
        for ((&seat, &claim), grant) in seats.iter().zip(&claims).zip(schedule(&claims, room, &timing)) {
            let is_served =
                grant.map_or(!claim.is_owed && claim.turn_bytes == 0, |it| it.turn.is_some() || claim.turn_bytes == 0);
            (oldest, is_full) = (
                if is_served { oldest } else { oldest.min(claim.due) },
                is_full || !is_served || grant.unwrap_or_default().data_bytes < claim.data_bytes,
            );
            call.terms.is_behind |= claim.is_owed && grant.is_none();
            if let Some(grant) = grant {
                let (entry, welcome) = self.members[usize::from(seat)].serve(seat, claim, grant, lanes, now);
                let is_needless = welcome.is_some() && entry.turn.is_none() && entry.answer == Answer::None;
                call.entries.extend((!is_needless).then_some(entry));
                call.welcomes.extend(welcome);
            }
        }
        call.terms.calls_roll = self.is_calling_roll();
        self.widen_last_turn(&mut call, &timing);
        let is_empty = call.entries.is_empty() && call.welcomes.is_empty();
        let is_empty = is_empty && call.beacon.is_none() && call.certificate.is_none();
        if call_bytes.is_none() || is_empty && self.disowning_at() > now {
            // What waits is too long for what the duty cycle has in hand.
            let retry_at = if all_claims == 0 && call_bytes.is_some() { now } else { now + pause.max(timing.frame()) };
            let held = usize::from(!is_urgent && call_bytes.is_some());
            self.pace.free_at[held..].iter_mut().for_each(|at| *at = retry_at.max(*at));
            return Step::WaitUntil(retry_at);
        }
        if lanes.len() == 1 {
            // The normal lane waits for the duty cycle, and its children must not take that for loss.
            oldest = oldest.min(self.due()[Lane::Normal as usize]);
            call.terms.is_behind = true;
        }
        call.terms.tail = room.tail_of(&call, tail, &timing);
        let is_full = is_full || self.has_burst(&call, &timing) && !self.pace.is_thrifty();
        // A call that is full costs as little for each child as any can. So the next waits only until it can be as long.
        let wanted = (fixed + claims.iter().map(Claim::call_bytes).sum::<usize>()).min(timing.frame_bytes);
        let both = timing.airtime(CallSeal::OVERHEAD + call.to_bytes().len()) + timing.airtime(wanted);
        let saving_up = duty.time_to_earn(both.saturating_sub(duty.in_hand(now)[Lane::Normal as usize]));
        let pause = pause.max(saving_up);
        self.pace.is_behind = oldest < now;
        let cycle = match heading.lent {
            Some(lent) => {
                call.terms.guard = Level::at_least(guard.as_micros().div_ceil(1000) as u32);
                lent.pace
            }
            None => self.time_round(&mut call, if is_full { saving_up } else { pause }, guard, station),
        };
        (!is_urgent).then(|| self.open_gap_to_tasks(&call, station));
        if !books && claims.iter().any(Claim::has_task) {
            self.pace.leave_room_for_task(call.round(&timing), station);
        }
        // On a far link it waits so much longer for a round to end, and a child that did not know would give it up.
        // Amid other cells, a late answer says nothing of distance.
        let is_timed = !station.is_amid_rivals() && call.entries.iter().any(|entry| entry.turn.is_some());
        let cycle = if is_timed { cycle + (timing.lag - LAG) } else { cycle };
        let wait = (now - oldest).max(self.held_for(now));
        (call.terms.pace, call.terms.wait) = (Level::tenths(cycle.max(pause)), Level::tenths(wait));
        self.pace.note_wait(cycle.max(pause) + wait, now);

        self.pace.urgent_calls = if is_urgent && !is_starving { self.pace.urgent_calls.saturating_add(1) } else { 0 };
        Step::Sent(self.send(&call, heading.lent.is_some(), station))
    }

    pub(super) fn claims(
        &mut self,
        lanes: &[Lane],
        station: &Station,
        source: &mut dyn Outbound,
    ) -> (Vec<Seat>, Vec<Claim>) {
        let entry_bytes = if self.members.len() <= MANY_SEATS { 1 } else { 2 };
        let members = (0..).zip(&mut self.members);
        members
            .filter_map(|(seat, member): (Seat, _)| {
                // A welcome names the seat in full.
                let entry_bytes =
                    if member.joining.is_some() { seat.to_bytes().len().max(entry_bytes) } else { entry_bytes };
                Some((seat, member.claim(lanes, (entry_bytes, &self.pace), station, source)?))
            })
            .unzip()
    }

    /// The most bytes that so many entries spend on passing over seats, beyond what their claims allow for.
    pub(super) fn far_steps(&self, entries: usize) -> usize {
        let seats = self.members.len();
        seats / 128 + if seats <= MANY_SEATS { entries.min(seats / FAR_SEATS) } else { 0 }
    }

    pub(super) fn is_lent(&self, seat: Seat) -> bool {
        self.members[usize::from(seat)].given.is_some_and(|given| given.asked.is_lent)
    }

    /// Says how the round is timed, and when the next call will come. Returns how long after this one that is.
    fn time_round(&mut self, call: &mut Call, pause: Duration, guard: Duration, station: &Station) -> Duration {
        let (timing, turns) = (
            &station.timing,
            Vec::from_iter(call.entries.iter().filter_map(|entry| Some((entry.turn?, self.is_lent(entry.seat))))),
        );
        let airtime = timing.airtime(CallSeal::OVERHEAD + call.to_bytes().len());
        let mut gap = self.pace.take_gap(call.terms.books, timing).max(self.gap_for_others(call, airtime, station));
        if turns.is_empty() && !call.terms.books {
            // Only a joiner has yet to learn the crowd.
            let tells_crowd = call.terms.crowd.get() > 2 && (call.beacon.is_some() || !call.welcomes.is_empty());
            (gap, call.terms.crowd) = (Duration::ZERO, if tells_crowd { call.terms.crowd } else { Level::default() });
        }
        // The steps of an exchange follow each other closely, and the floor rests afterwards.
        let is_brief = self.pace.replies && !self.has_burst(call, timing);
        gap *= u32::from(!is_brief);
        let rest = self.pace.take_rest(rest(airtime, &turns, gap, timing)) * u32::from(!is_brief);
        match turns.len() as u32 {
            0 => gap += rest * u32::from(call.terms.books),
            count => call.terms.guard = Level::at_least(guard.max(rest / count).as_micros().div_ceil(1000) as u32),
        }
        let round = call.round(timing);
        let gap = self.pace.plan(gap.max(pause.saturating_sub(airtime + round)), timing);
        let cycle = round + timing.slot() * gap.get();
        if !turns.is_empty() || !cycle.is_zero() && self.due()[Lane::Normal as usize] <= station.now + airtime + cycle {
            call.terms.gap = gap;
        }
        cycle
    }

    fn send(&mut self, call: &Call, is_lent: bool, station: &mut Station) -> Vec<u8> {
        let (now, timing, datagram) = (station.now, station.timing, station.call_seal.seal(&call.to_bytes()));
        tracing::trace!(bytes = datagram.len(), %call);
        let seats = Vec::from_iter(call.turns(&timing).map(|(seat, ..)| seat));
        let tail = call.terms.tail(&timing);
        let follows = if seats.is_empty() {
            if is_lent { timing.guard() + PAUSE } else { tail }
        } else {
            timing.guard() + if is_lent { LAG } else { timing.lag } + call.round(&timing)
        };
        station.follow_plan(call.terms);
        station.send(datagram.len(), follows);
        if !seats.is_empty() {
            station.floor.leave_out(tail);
        }
        let is_in_tail = seats.is_empty() && !tail.is_zero();
        if !is_lent && !is_in_tail && (!seats.is_empty() || datagram.len() > LEAST_CALL_BYTES + PLAIN_CALL_BYTES) {
            station.rest_after(timing.airtime(datagram.len()) + follows);
        }
        self.round = Some(Round {
            ends_at: now + timing.airtime(datagram.len()) + (follows - tail),
            tail: (!seats.is_empty() && !tail.is_zero()).then(|| head_of(call)),
            is_timed: false,
            is_lent,
            seats,
            began_at: now,
            last_turn: call.turns(&timing).last().filter(|_| !call.terms.books).map(|(.., turn)| turn.end - turn.start),
        });
        self.shown_by = if call.certificate.is_some() { station.sending_until } else { self.shown_by };
        (self.counter, self.shows_certificate) = (call.counter, self.shows_certificate && call.certificate.is_none());
        if !call.disowned.is_empty() {
            self.disowned.names.clear();
            self.disowned.due = now + timing.frame() * (DISOWNING_APART << self.disowned.calls.min(MOST_DOUBLINGS));
            self.disowned.calls += 1;
        }
        datagram
    }
}
