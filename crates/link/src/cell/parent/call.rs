//! Writing a call.

use std::time::Duration;

use embermesh_bundle::Wire;
use embermesh_hop::child::Step;
use embermesh_hop::seal::CallSeal;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{LAG, PAUSE, SYNC, steps_in};
use embermesh_hop::wire::{Answer, Beacon, Call, Depth, Level, Seat, Terms};

use super::due::LEAST_CALL_BYTES;
use super::pace::{CROWD, Pace};
use super::schedule::{Claim, Room, rest, schedule};
use super::{Parent, Round};
use crate::duty::Duty;
use crate::{Lane, Outbound};

/// Calls that only disown frames are so many frames apart, and that doubles so often at most.
const DISOWNING_APART: u32 = 2;
const MOST_DOUBLINGS: u32 = 8;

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
        let is_crowd = Pace::is_crowd(crowd, station) || crowd >= CROWD && duty.left(now).is_some();
        let books = is_crowd || heading.lent.is_some();
        let affordable =
            duty.in_hand(now).map(|airtime| steps_in(airtime.saturating_sub(timing.empty), timing.byte) as usize);
        let lanes = &Lane::ALL[..if affordable[Lane::Normal as usize] >= LEAST_CALL_BYTES { 2 } else { 1 }];
        let (seats, claims) = self.claims(lanes, station, source);
        let is_urgent = claims.iter().any(|claim| claim.rank.lane() == Lane::Urgent);
        let mut call = Call {
            from: station.own.party,
            counter: self.counter.wrapping_add(1),
            role: station.role,
            depth: heading.depth,
            terms: Terms { crowd: Level::at_least(crowd), books, ..Terms::default() },
            certificate: (self.shows_certificate && heading.beacon.is_none()).then(|| station.own.certificate.clone()),
            beacon: heading.beacon,
            disowned: self.disowned.names.clone(),
            welcomes: Vec::new(),
            entries: Vec::new(),
        };
        // The count of welcomes takes a byte, and so does each step of over 2,048 seats.
        let fixed = CallSeal::OVERHEAD
            + call.to_bytes().len()
            + Terms::BYTES * usize::from(crowd == 0)
            + 1
            + self.members.len() / 2048;
        let limits = seats.iter().filter_map(|seat| self.members[usize::from(*seat)].frame_limit());
        let call_bytes =
            limits.fold(timing.frame_bytes, usize::min).min(affordable[usize::from(!is_urgent)]).checked_sub(fixed);
        let jitters = seats.iter().map(|seat| self.members[usize::from(*seat)].jitter);
        let guard = timing.guard() - timing.jitter + jitters.max().unwrap_or_default();
        let pause = Pace::pause(crowd * u32::from(is_crowd), duty, now, &timing);
        let mut room = Room {
            call_bytes: call_bytes.unwrap_or(0),
            round: self.pace.longest_round(is_urgent, pause, guard, &timing),
            guard,
        };
        if let Some(lent) = heading.lent {
            let time = lent.time.checked_sub(timing.airtime(fixed) + timing.guard() + PAUSE);
            let Some(time) = time else { return Step::WaitUntil(now) };
            // The call takes what its claims need of that time, and their turns the rest.
            let wanted = claims.iter().map(Claim::call_bytes).sum();
            room.call_bytes = room.call_bytes.min(wanted).min(steps_in(time, timing.byte) as usize);
            room.round = time.saturating_sub(timing.byte * room.call_bytes as u32 + LAG + SYNC - PAUSE);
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
        let is_empty = call.entries.is_empty() && call.welcomes.is_empty();
        if call_bytes.is_none() || is_empty && call.beacon.is_none() && self.disowning_at() > now {
            // What waits is too long for what the duty cycle has in hand.
            let retry_at =
                if claims.is_empty() && call_bytes.is_some() { now } else { now + pause.max(timing.frame()) };
            self.pace.free_at = self.pace.free_at.map(|at| at.max(retry_at));
            return Step::WaitUntil(retry_at);
        }
        if lanes.len() == 1 {
            // The normal lane waits for the duty cycle, and its children must not take that for loss.
            oldest = oldest.min(self.due()[Lane::Normal as usize]);
            call.terms.is_behind = true;
        }
        // A call that is full costs as little for each child as any can.
        let can_go_on = is_full && affordable[Lane::Normal as usize] >= 2 * timing.frame_bytes;
        let cycle = match heading.lent {
            Some(lent) => {
                call.terms.guard = Level::at_least(guard.as_micros().div_ceil(1000) as u32);
                lent.pace
            }
            None => self.time_round(&mut call, if can_go_on { Duration::ZERO } else { pause }, guard, station),
        };
        (call.terms.pace, call.terms.wait) = (Level::tenths(cycle.max(pause)), Level::tenths(now - oldest));
        self.pace.note_wait(cycle.max(pause) + (now - oldest), now);

        Step::Sent(self.send(&call, heading.lent.is_some(), station))
    }

    pub(super) fn claims(
        &mut self,
        lanes: &[Lane],
        station: &Station,
        source: &mut dyn Outbound,
    ) -> (Vec<Seat>, Vec<Claim>) {
        let entry_bytes = if self.members.len() <= 16 { 1 } else { 2 };
        let members = (0..).zip(&mut self.members);
        members.filter_map(|(seat, member)| Some((seat, member.claim(lanes, entry_bytes, station, source)?))).unzip()
    }

    /// Says how the round is timed, and when the next call will come. Returns how long after this one that is.
    fn time_round(&mut self, call: &mut Call, pause: Duration, guard: Duration, station: &Station) -> Duration {
        let is_lent = |seat| self.members[usize::from(seat)].given.is_some_and(|given| given.asked.is_lent);
        let (timing, turns) = (
            &station.timing,
            Vec::from_iter(call.entries.iter().filter_map(|entry| Some((entry.turn?, is_lent(entry.seat))))),
        );
        let airtime = timing.airtime(CallSeal::OVERHEAD + call.to_bytes().len());
        let mut gap = self.pace.take_gap(call.terms.books, timing);
        if turns.is_empty() && !call.terms.books {
            (gap, call.terms.crowd) =
                (Duration::ZERO, if call.terms.crowd.get() > 2 { call.terms.crowd } else { Level::default() });
        }
        let rest = self.pace.take_rest(rest(airtime, &turns, gap, timing));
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
        let follows = if seats.is_empty() {
            if is_lent { timing.guard() + PAUSE } else { Duration::ZERO }
        } else {
            timing.guard() + if is_lent { LAG } else { timing.lag } + call.round(&timing)
        };
        station.send(datagram.len(), follows);
        self.round =
            Some(Round { ends_at: now + timing.airtime(datagram.len()) + follows, is_timed: false, is_lent, seats });
        (self.counter, self.shows_certificate) = (call.counter, self.shows_certificate && call.certificate.is_none());
        if !std::mem::take(&mut self.disowned.names).is_empty() {
            self.disowned.due = now + timing.frame() * (DISOWNING_APART << self.disowned.calls.min(MOST_DOUBLINGS));
            self.disowned.calls += 1;
        }
        datagram
    }
}
