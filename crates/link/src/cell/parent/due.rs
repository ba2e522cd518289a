//! When a parent's next call is due: in open time, or in a turn that its own parent lends it.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::child::{GATHERING, Wish};
use embermesh_hop::handshake::HANDSHAKE_BYTES;
use embermesh_hop::meeting::PARCEL_OVERHEAD;
use embermesh_hop::station::{Station, URGENT_WITHIN};
use embermesh_hop::timing::{LAG, NEVER, SYNC};
use embermesh_hop::wire::{CERTIFICATE_BYTES, FRAME_OVERHEAD, KNOCK_BYTES, PLAIN_CALL_BYTES, Rank, Terms};

use super::Parent;
use super::backlog::BLIND_SLOTS;
use super::member::Member;
use crate::Lane;
use crate::duty::Duty;

/// A call waits until its duty cycle covers so many bytes.
pub const LEAST_CALL_BYTES: usize = 3 * PLAIN_CALL_BYTES;
/// A node that has waited for another's round draws among so many slots. A hub goes first.
const WINDOW: u32 = 4;
/// What a child's answer and turn usually take in a call.
const ENTRY_BYTES: usize = 5;

impl Parent {
    /// When it may call, if it has a reason to. A beacon is one from `beacon_at`, and then draws among so many slots.
    pub fn call_at(&mut self, (beacon_at, window): (Instant, u32), duty: &Duty, station: &mut Station) -> Instant {
        let now = station.now;
        if let Some(at) = self.close_round(station).or(self.tail_at()) {
            return at;
        }
        let allowed = duty.allowed(station.timing.airtime(LEAST_CALL_BYTES));
        self.pace.follow_crowd(self.crowd(), duty, station);
        if let Some(at) = self.reply_at(station).filter(|_| allowed[Lane::Normal as usize] <= now) {
            return at;
        }
        let rested_at = Lane::ALL.map(|lane| station.rested_at(lane));
        let gate =
            |lane: usize| allowed[lane].max(rested_at[lane]).max(self.pace.free_at[lane]).max(self.pace.synced_at);
        let [urgent, normal] = self.due();
        let work_at = urgent.max(gate(Lane::Urgent as usize)).min(normal.max(gate(Lane::Normal as usize)));
        let at = work_at.min(beacon_at.max(gate(Lane::Normal as usize)));
        if now < at {
            self.ticket = None;
            return at;
        }
        let is_for_work = work_at <= now;
        let lane = is_for_work.then_some(if urgent.max(gate(0)) <= now { Lane::Urgent } else { Lane::Normal });
        // An answer at once has had room left for it.
        let is_free = if !self.pace.books { !station.floor.is_held(now) } else { station.floor.settled_at() <= now };
        if is_for_work && self.pace.is_answering(now) && is_free {
            return now;
        }
        let has_waited = now < station.floor.free_at();
        let window = match station.role {
            _ if let Some(hushed) = self.hushed => window.max(hushed),
            _ if !is_for_work => window.max(station.strain),
            Role::Sensor if lane == Some(Lane::Urgent) => {
                let window = (station.strain / 4).max(WINDOW * u32::from(has_waited));
                window.min(station.floor.slots_within(URGENT_WITHIN, now).max(2))
            }
            Role::Sensor => station.strain.max(WINDOW * u32::from(has_waited)),
            _ if station.is_hurried() && self.intake.is_pressed(now) => {
                (station.strain / 16).max(self.bursts.window).min(BLIND_SLOTS)
            }
            _ => (station.strain / 16).max(self.bursts.window),
        };
        let mut ticket = self.ticket.filter(|(_, drawn_for)| *drawn_for == lane).map(|(ticket, _)| ticket);
        let at = station.contend(&mut ticket, window);
        self.ticket = ticket.filter(|_| now < at).map(|ticket| (ticket, lane));
        if is_for_work { at } else { at.min(work_at) }
    }

    /// Keeps this node from passing on what has just come before it has answered. Those who heard that have left room only for the answer.
    pub fn leave_room_for_answer(&self, station: &mut Station) {
        if self.pace.is_answering(station.now) || self.speaker(station.now).is_some() {
            station.kept_until = self.pace.synced_at + Duration::from_micros(1);
            station.floor.close(station.now, station.kept_until);
        }
    }

    /// The round that it would hold next, if its turn comes so `late` after the time that it asks for.
    pub fn wish(&self, beacon_at: Instant, late: Duration, station: &Station) -> Option<Wish> {
        let (timing, [urgent, _]) = (&station.timing, self.due());
        let gathered = |member: &Member| {
            let is_waiting =
                member.asked.is_some_and(|asked| asked.due <= member.vigil.heard_at) || member.vigil.failures > 0;
            member.due()[Lane::Normal as usize] + if is_waiting { GATHERING / 4 } else { GATHERING }
        };
        let at = self
            .members
            .iter()
            .map(gathered)
            .fold(urgent.min(beacon_at).min(self.disowning_at() + GATHERING), Instant::min);
        let by = Some(at.max(station.now)).filter(|at| *at < NEVER)? + late;
        let mut wish = Wish {
            at,
            rank: if urgent <= at { Rank::Urgent } else { Rank::OnlyCopy },
            time: LAG + timing.guard() + 2 * SYNC,
            bytes: 0,
        };
        let mut call_bytes =
            PLAIN_CALL_BYTES + Terms::BYTES + 2 + if self.shows_certificate { CERTIFICATE_BYTES } else { 0 };
        call_bytes += if beacon_at <= by { KNOCK_BYTES } else { 0 };
        let lanes = if wish.rank == Rank::Urgent { 1 } else { 2 };
        for member in self.members.iter().filter(|member| member.due()[..lanes].iter().any(|due| *due <= by)) {
            let (asked, data) =
                (member.turn().filter(|asked| asked.due <= by).map_or(0, |asked| asked.bytes), member.data_bytes());
            let turn = if data > PARCEL_OVERHEAD { asked.max(2 * KNOCK_BYTES) } else { asked };
            wish.time +=
                if turn > 0 { timing.turn(turn.min(2 * timing.frame_bytes)) + timing.guard() } else { Duration::ZERO };
            wish.bytes += if member.joining.is_none() {
                asked.min(2 * timing.frame_bytes).saturating_sub(FRAME_OVERHEAD)
            } else {
                0
            };
            call_bytes += ENTRY_BYTES + if member.joining.is_some() { HANDSHAKE_BYTES + 2 * ENTRY_BYTES } else { 0 };
            call_bytes += if data > ENTRY_BYTES { PARCEL_OVERHEAD + 2 + data } else { 0 };
        }
        let further_calls = (call_bytes / timing.frame_bytes) as u32;
        let calls = timing.airtime(call_bytes)
            + (timing.airtime(PLAIN_CALL_BYTES + Terms::BYTES) + LAG + timing.guard()) * further_calls;
        Some(Wish { time: wish.time + calls, ..wish })
    }

    /// Pulls what is due, so that its wish can allow for that.
    pub fn pull(&mut self, station: &Station, source: &mut dyn crate::Outbound) {
        self.claims(&Lane::ALL, station, source);
    }

    /// By lane, from when it has had a reason to call.
    pub(super) fn due(&self) -> [Instant; 2] {
        let dues = self.members.iter().map(|member| member.due());
        dues.fold([NEVER, self.disowning_at()], |first, due| [first[0].min(due[0]), first[1].min(due[1])])
    }

    pub(super) fn disowning_at(&self) -> Instant {
        if self.disowned.names.is_empty() { NEVER } else { self.disowned.due }
    }
}
