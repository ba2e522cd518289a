//! The *tail* of a round: further calls, back to back, that hold only data.
//!
//! The first call announces them as part of its round. So the holds of the children's frames cover them too, and keep
//! quiet those who could spoil them and cannot hear the parent. With no bookings, the last of the data goes in an ordinary call, whose turns
//! collect the acknowledgements before any child begins to pass it on. Otherwise the next round collects them.

use embermesh_bundle::{Instant, Wire};
use embermesh_hop::seal::CallSeal;
use embermesh_hop::station::Station;
use embermesh_hop::timing::{NEVER, steps_in};
use embermesh_hop::wire::{Call, FRAME_OVERHEAD, Level, RIDER_BYTES, Rank, Seat, Terms};

use super::member::{Asked, Member};
use super::schedule::{ACKNOWLEDGING_TURN, Claim, Grant, LEAST_PART, Room};
use super::{Parent, ROUND};
use crate::duty::Duty;
use crate::{Lane, Outbound};

/// What a call of a tail takes beside its data, about.
const OVERHEAD_BYTES: usize = 36;
/// What the custody signals for one call take, about.
const SIGNALS_BYTES: usize = 10;
/// An acknowledgement can tell of no more parcels than this.
const MOST_UNACKNOWLEDGED: u64 = 16;
const MOST_CALLS: u32 = 12;

impl Member {
    fn takes_tail(&self, frame_bytes: usize) -> bool {
        self.meeting.as_ref().filter(|_| self.leaf.is_none()).is_some_and(|it| {
            it.unacknowledged() < MOST_UNACKNOWLEDGED && it.frame_limit().is_none_or(|limit| limit >= frame_bytes)
        })
    }
}

impl Parent {
    /// Returns how many calls it would take to send what waits for these claims, beyond the first. It pulls that much, and
    /// keeps up to half of the round for them. A short round leaves all that data to its tail, since a short call is less
    /// likely to collide, and has room for every turn.
    pub(super) fn plan_tail<'a>(
        &mut self,
        claims: impl Iterator<Item = (Seat, &'a mut Claim)>,
        room: &mut Room,
        station: &Station,
        source: &mut dyn Outbound,
    ) -> u32 {
        let each = station.timing.frame_bytes - OVERHEAD_BYTES;
        // Each call has its own rest, so a slow modem's tail may be longer than a turn.
        let frames = steps_in(ROUND, station.timing.stride()).clamp(1, MOST_CALLS) as usize;
        let (most, mut bytes) = (room.call_bytes + each * (frames - 1), 0);
        let mut tailed = Vec::new();
        for (seat, claim) in claims.filter(|(_, claim)| claim.data_bytes >= LEAST_PART) {
            let member = &mut self.members[usize::from(seat)];
            if !member.takes_tail(station.timing.frame_bytes) {
                continue;
            }
            member.pull(most.saturating_sub(bytes), &Lane::ALL, station.now, source);
            bytes += claim.data_entry_bytes + member.data_bytes();
            tailed.push(claim);
        }
        let mut calls = bytes.min(most).saturating_sub(room.call_bytes).div_ceil(each) as u32;
        if calls > 0 && room.short.is_some() {
            calls = bytes.min(most).div_ceil(each) as u32;
            for claim in tailed {
                (claim.data_bytes, claim.turn_bytes) = (0, claim.turn_bytes.max(ACKNOWLEDGING_TURN));
            }
        }
        room.call_bytes = room.call_bytes.saturating_sub(usize::from(calls > 0));
        room.tail = (station.timing.stride() * calls).min(room.round / 2);
        calls
    }

    /// Whether the present round has a tail that is not yet over.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some() || self.round.as_ref().is_some_and(|round| round.tail.is_some())
    }

    /// When the next call of the tail is due, if one is.
    pub(super) fn tail_at(&self) -> Option<Instant> {
        self.tail.as_ref().map(|(at, _)| *at)
    }

    /// Writes that call, or ends the tail if there is nothing left for it, or only the call that closes it.
    pub(super) fn call_in_tail(
        &mut self,
        duty: &Duty,
        station: &mut Station,
        source: &mut dyn Outbound,
    ) -> Option<Call> {
        let (now, (_, mut call)) = (station.now, self.tail.take()?);
        call.counter = self.counter.wrapping_add(1);
        call.terms = Terms { tail: Level::at_least(call.terms.tail.get() - 1), is_behind: true, ..call.terms };
        let affords = duty.allowed(station.timing.frame())[Lane::Normal as usize] <= now
            && station.has_room_for(station.timing.frame_bytes);
        let mut room = station.timing.frame_bytes
            - CallSeal::OVERHEAD
            - call.to_bytes().len()
            - 1
            - self.far_steps(self.members.len());
        let (seats, claims) = self.claims(&Lane::ALL, station, source);
        let takes = |(seat, claim): &(Seat, Claim)| {
            // One that has missed its turn has not cleared the air around it.
            affords
                && !claim.is_repeat
                && claim.data_bytes > 0
                && self.members[usize::from(*seat)].takes_tail(station.timing.frame_bytes)
        };
        let mut waiting = Vec::from_iter(seats.into_iter().zip(claims).filter(takes));
        let bytes: usize = waiting.iter().map(|(_, claim)| claim.data_bytes).sum();
        if !call.terms.books && bytes <= station.timing.frame_bytes - OVERHEAD_BYTES {
            return None;
        }
        // After tasks, a backlog holds up nobody whose data fits in one call.
        waiting.sort_by_key(|(_, it)| (!it.has_task(), it.data_bytes > room, it.rank != Rank::Urgent, it.due));
        for (seat, claim) in waiting {
            let overhead = claim.entry_bytes + claim.data_entry_bytes;
            let data_bytes = claim.data_bytes.min(room.saturating_sub(overhead));
            if data_bytes < claim.data_bytes.min(LEAST_PART) {
                break;
            }
            room -= overhead + data_bytes;
            let member = &mut self.members[usize::from(seat)];
            call.entries.push(member.serve(seat, claim, Grant { data_bytes, turn: None }, &Lane::ALL, now).0);
            let acknowledging = Asked { due: now, rank: claim.rank, bytes: ACKNOWLEDGING_TURN, is_lent: false };
            // The acknowledgement of a task is urgent, and a backlog that shared its turn would be too.
            let can_share =
                |asked: &Asked| call.terms.books || claim.rank != Rank::Urgent || asked.rank == Rank::Urgent;
            let mut asked = member.asked.filter(|asked| asked.due <= now && can_share(asked)).unwrap_or(acknowledging);
            if !call.terms.books {
                let bytes =
                    (asked.bytes.max(FRAME_OVERHEAD + RIDER_BYTES) + SIGNALS_BYTES).min(station.timing.frame_bytes);
                (asked.bytes, asked.rank) = (asked.bytes.max(bytes), asked.rank.min(claim.rank));
            }
            member.asked = Some(asked);
        }
        call.entries.sort_by_key(|entry| entry.seat);
        if call.entries.is_empty() {
            station.floor.amend(station.handle, now, now);
            self.pace.end_round(now, NEVER);
            return None;
        }
        self.tail = (call.terms.tail.get() > 0).then_some((now + station.timing.stride(), head_of(&call)));
        Some(call)
    }
}

/// What the calls of its tail repeat of a call.
pub fn head_of(call: &Call) -> Call {
    Call { beacon: None, certificate: None, disowned: Vec::new(), welcomes: Vec::new(), entries: Vec::new(), ..*call }
}
