//! When a parent's next call is due, and writing it.

use std::time::Duration;

use embermesh_bundle::{Instant, Role, Wire};
use embermesh_hop::child::Step;
use embermesh_hop::seal::CallSeal;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{LAG, NEVER, steps_in};
use embermesh_hop::wire::{Answer, Beacon, Call, Depth, Level, PLAIN_CALL_BYTES, Seat, Terms};

use super::pace::{CROWD, Pace, ROUND};
use super::schedule::{Claim, Room, rest, schedule};
use super::{Parent, Round};
use crate::duty::Duty;
use crate::{Lane, Outbound};

/// A call waits until its duty cycle covers so many bytes.
const LEAST_CALL_BYTES: usize = 3 * PLAIN_CALL_BYTES;
/// A node that has waited for another's round draws among so many slots. A hub goes first.
const WINDOW: u32 = 4;
/// Calls that only disown frames are so many frames apart, and that doubles so often at most.
const DISOWNING_APART: u32 = 2;
const MOST_DOUBLINGS: u32 = 8;

/// What the rest of the node has to say in a call.
pub struct Heading {
    pub depth: Depth,
    /// A beacon that is due to ride on any call.
    pub beacon: Option<Beacon>,
}

impl Parent {
    /// When it may call, if it has a reason to. A beacon is one from `beacon_at`, and then draws among so many slots.
    pub fn call_at(&mut self, (beacon_at, window): (Instant, u32), duty: &Duty, station: &mut Station) -> Instant {
        let now = station.now;
        if let Some(round) = self.round.take_if(|round| round.ends_at <= now) {
            let heard =
                round.seats.iter().filter(|seat| self.members[usize::from(**seat)].close_round(station)).count();
            if !round.seats.is_empty() {
                station.handle_outcome(2 * heard >= round.seats.len());
            }
            self.pace.end_round(round.ends_at);
        }
        if let Some(round) = &self.round {
            return round.ends_at;
        }
        let allowed = duty.allowed(station.timing.airtime(LEAST_CALL_BYTES));
        let gate = |lane: usize| allowed[lane].max(self.pace.free_at[lane]).max(self.pace.synced_at);
        let [urgent, normal] = self.due();
        let work_at = urgent.max(gate(Lane::Urgent as usize)).min(normal.max(gate(Lane::Normal as usize)));
        let at = work_at.min(beacon_at.max(gate(Lane::Normal as usize)));
        if now < at {
            self.ticket = None;
            return at;
        }
        let is_for_work = work_at <= now;
        let has_waited = now < station.floor.free_at();
        let window = match station.role {
            _ if !is_for_work => window.max(station.strain),
            // An answer at once has had room left for it.
            _ if !has_waited && self.pace.is_answering(now) => 0,
            Role::Sensor => station.strain.max(WINDOW * u32::from(has_waited)),
            _ => station.strain / 4,
        };
        let mut ticket = self.ticket.filter(|(_, was_for_work)| *was_for_work == is_for_work).map(|(ticket, _)| ticket);
        let at = station.contend(&mut ticket, window);
        self.ticket = ticket.filter(|_| now < at).map(|ticket| (ticket, is_for_work));
        if is_for_work { at } else { at.min(work_at) }
    }

    /// Call it once [`Self::call_at`] has come. There may turn out to be nothing to say.
    pub fn call(&mut self, heading: Heading, duty: &Duty, station: &mut Station, source: &mut dyn Outbound) -> Step {
        let (now, timing, crowd) = (station.now, station.timing, self.crowd());
        let is_relay_in_rush = crowd > 0 && station.role == Role::Sensor && station.floor.is_contended(now);
        let books = crowd >= CROWD || is_relay_in_rush;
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
        let call_bytes = timing.frame_bytes.min(affordable[usize::from(!is_urgent)]).checked_sub(fixed);
        let jitters = seats.iter().map(|seat| self.members[usize::from(*seat)].jitter);
        let guard = timing.guard() - timing.jitter + jitters.max().unwrap_or_default();
        let pause = Pace::pause(crowd, duty, now, &timing).max(if is_relay_in_rush { ROUND } else { Duration::ZERO });
        let room =
            Room { call_bytes: call_bytes.unwrap_or(0), round: Pace::longest_round(pause, guard, &timing), guard };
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
        // A call that is full costs as little for each child as any can.
        let can_go_on = is_full && affordable[Lane::Normal as usize] >= 2 * timing.frame_bytes;
        let cycle = self.time_round(&mut call, if can_go_on { Duration::ZERO } else { pause }, guard, station);
        (call.terms.pace, call.terms.wait) = (Level::tenths(cycle.max(pause)), Level::tenths(now - oldest));
        self.pace.note_wait(cycle.max(pause) + (now - oldest), now);

        Step::Sent(self.send(&call, station))
    }

    /// By lane, from when it has had a reason to call.
    fn due(&self) -> [Instant; 2] {
        let dues = self.members.iter().map(|member| member.due());
        dues.fold([NEVER, self.disowning_at()], |first, due| [first[0].min(due[0]), first[1].min(due[1])])
    }

    fn disowning_at(&self) -> Instant {
        if self.disowned.names.is_empty() { NEVER } else { self.disowned.due }
    }

    fn claims(&mut self, lanes: &[Lane], station: &Station, source: &mut dyn Outbound) -> (Vec<Seat>, Vec<Claim>) {
        let entry_bytes = if self.members.len() <= 16 { 1 } else { 2 };
        let members = (0..).zip(&mut self.members);
        members.filter_map(|(seat, member)| Some((seat, member.claim(lanes, entry_bytes, station, source)?))).unzip()
    }

    /// Says how the round is timed, and when the next call will come. Returns how long after this one that is.
    fn time_round(&mut self, call: &mut Call, pause: Duration, guard: Duration, station: &Station) -> Duration {
        let (timing, turns) = (&station.timing, Vec::from_iter(call.entries.iter().filter_map(|entry| entry.turn)));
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

    fn send(&mut self, call: &Call, station: &mut Station) -> Vec<u8> {
        let (now, timing, datagram) = (station.now, station.timing, station.call_seal.seal(&call.to_bytes()));
        tracing::trace!(bytes = datagram.len(), %call);
        let seats = Vec::from_iter(call.turns(&timing).map(|(seat, ..)| seat));
        let follows = if seats.is_empty() { Duration::ZERO } else { timing.guard() + LAG + call.round(&timing) };
        station.send(datagram.len(), follows);
        self.round = Some(Round { ends_at: now + timing.airtime(datagram.len()) + follows, is_timed: false, seats });
        (self.counter, self.shows_certificate) = (call.counter, self.shows_certificate && call.certificate.is_none());
        if !std::mem::take(&mut self.disowned.names).is_empty() {
            self.disowned.due = now + timing.frame() * (DISOWNING_APART << self.disowned.calls.min(MOST_DOUBLINGS));
            self.disowned.calls += 1;
        }
        datagram
    }
}
