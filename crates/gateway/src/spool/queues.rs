//! When each spooled bundle goes next. After a start, everything is ready.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound;

use embermesh_bundle::{Class, NodeId};

use super::{Digest, Ticket};
use crate::routes::PeerIndex;

const PUT_BACK: u64 = 1 << 63;

/// Bundles in one lane wait for the same thing, so a lane that is stuck holds up no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Mesh(NodeId, Class),
    Peer(PeerIndex),
    /// Fragments that wait for the rest.
    Joining(Digest),
    /// The settings no longer give these a route. They stay, in case a later change does.
    Stranded,
}

#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub lane: Lane,
    /// The lowest goes first, and among equals the oldest.
    pub rank: u64,
    pub expires_ms: u64,
    pub is_task: bool,
    /// This gateway made it of a mesh message.
    pub is_export: bool,
    /// Of the bundles in one line, only the oldest can be taken.
    pub line: Option<Digest>,
}

#[derive(Clone, Copy)]
enum Stage {
    Ready,
    Waiting {
        until_ms: u64,
    },
    /// Being sent, or not yet on disk. It can be neither taken nor expired.
    Busy,
}

#[derive(Default)]
pub struct Queues {
    slots: HashMap<Ticket, (Slot, Stage)>,
    ready: BTreeSet<(Lane, u64, Ticket)>,
    waiting: BTreeSet<(u64, Ticket)>,
    expiring: BTreeSet<(u64, Ticket)>,
    lines: BTreeSet<(Digest, Ticket)>,
    paused_until_ms: HashMap<Lane, u64>,
    /// Until then, a lane gives out only bundles that have not been put back.
    resting_until_ms: HashMap<Lane, u64>,
    refusals: HashMap<Ticket, u32>,
}

impl Queues {
    /// The bundle goes nowhere until it is released. Insert those of a line in their order.
    pub fn insert(&mut self, ticket: Ticket, slot: Slot) {
        self.slots.insert(ticket, (slot, Stage::Busy));
        self.lines.extend(slot.line.map(|line| (line, ticket)));
    }

    pub fn slot(&self, ticket: Ticket) -> Option<Slot> {
        self.slots.get(&ticket).map(|&(slot, _)| slot)
    }

    pub fn release(&mut self, ticket: Ticket) {
        self.set_stage(ticket, Stage::Ready);
    }

    pub fn release_at(&mut self, ticket: Ticket, until_ms: u64) {
        self.set_stage(ticket, Stage::Waiting { until_ms });
    }

    /// It goes nowhere unless it is released, and expires at `expires_ms`.
    pub fn hold_until(&mut self, ticket: Ticket, expires_ms: u64) {
        self.set_stage(ticket, Stage::Busy);
        self.slots.entry(ticket).and_modify(|(slot, _)| slot.expires_ms = expires_ms);
        self.release_at(ticket, u64::MAX);
    }

    /// As [`Self::release_at`], and from now on it goes after those that have not been put back.
    pub fn put_back(&mut self, ticket: Ticket, until_ms: u64) {
        self.release_at(ticket, until_ms);
        self.slots.entry(ticket).and_modify(|(slot, _)| slot.rank |= PUT_BACK);
    }

    /// The same, and it also goes after those whose waits end sooner, so that they all take turns.
    pub fn put_last(&mut self, ticket: Ticket, until_ms: u64) {
        self.release_at(ticket, until_ms);
        self.slots.entry(ticket).and_modify(|(slot, _)| slot.rank = PUT_BACK | until_ms);
    }

    /// Returns how often it has now been refused.
    pub fn count_refusal(&mut self, ticket: Ticket) -> u32 {
        *self.refusals.entry(ticket).and_modify(|count| *count += 1).or_insert(1)
    }

    pub fn was_refused(&self, ticket: Ticket) -> bool {
        self.refusals.contains_key(&ticket)
    }

    /// Ends the waits of the lane's bundles that were put back or refused.
    pub fn retry(&mut self, lane: Lane) {
        let waiting = self.waiting.iter().take_while(|&&(until_ms, _)| until_ms < u64::MAX).map(|&(_, ticket)| ticket);
        let is_meant = |&ticket: &Ticket| {
            self.slot(ticket).is_some_and(|it| it.lane == lane && (it.rank >= PUT_BACK || self.was_refused(ticket)))
        };
        waiting.filter(is_meant).collect::<Vec<_>>().into_iter().for_each(|ticket| self.release(ticket));
    }

    /// The bundles that wait in line behind this one.
    pub fn behind(&self, ticket: Ticket) -> impl DoubleEndedIterator<Item = Ticket> {
        let line = self.slot(ticket).and_then(|slot| slot.line).into_iter();
        line.flat_map(move |line| self.in_line(line, Ticket(ticket.0 + 1)))
    }

    /// The bundles that this one waits in line behind.
    pub fn ahead(&self, ticket: Ticket) -> impl Iterator<Item = Ticket> {
        let line = self.slot(ticket).and_then(|slot| slot.line).into_iter();
        line.flat_map(|line| self.in_line(line, Ticket(0))).take_while(move |&earlier| earlier < ticket)
    }

    /// Whether it, or the first in its line, waits for more than its turn.
    pub fn is_held_up(&self, ticket: Ticket) -> bool {
        let first = self.ahead(ticket).next().unwrap_or(ticket);
        self.slots.get(&first).is_some_and(|(slot, stage)| {
            matches!(stage, Stage::Waiting { .. }) || self.paused_until_ms.contains_key(&slot.lane)
        })
    }

    /// Lets the next in its line go.
    pub fn leave_line(&mut self, ticket: Ticket) {
        let Some(line) = self.slots.get_mut(&ticket).and_then(|(slot, _)| slot.line.take()) else { return };
        self.lines.remove(&(line, ticket));
        let next = self.in_line(line, Ticket(0)).next();
        if let Some(next) = next.filter(|next| matches!(self.slots[next], (_, Stage::Ready))) {
            self.release(next);
        }
    }

    pub fn pause(&mut self, lane: Lane, until_ms: u64) {
        self.paused_until_ms.insert(lane, until_ms);
    }

    /// A pause for only those that have been put back.
    pub fn rest(&mut self, lane: Lane, until_ms: u64) {
        self.resting_until_ms.insert(lane, until_ms);
    }

    pub fn remove(&mut self, ticket: Ticket) {
        self.set_stage(ticket, Stage::Busy);
        self.leave_line(ticket);
        self.slots.remove(&ticket);
        self.refusals.remove(&ticket);
    }

    /// The lane's next bundle, which is busy until it is released or removed.
    pub fn take(&mut self, lane: Lane) -> Option<Ticket> {
        let (rank, ticket) = self.ready_in(lane).next()?;
        (rank < PUT_BACK || !self.resting_until_ms.contains_key(&lane)).then(|| self.take_this(lane, ticket))?
    }

    /// The same, for any of those that are [ready](Self::ready_in).
    pub fn take_this(&mut self, lane: Lane, ticket: Ticket) -> Option<Ticket> {
        (!self.paused_until_ms.contains_key(&lane)).then(|| self.set_stage(ticket, Stage::Busy)).and(Some(ticket))
    }

    /// Each with its rank, in order.
    pub fn ready_in(&self, lane: Lane) -> impl Iterator<Item = (u64, Ticket)> + '_ {
        let from_its_start = self.ready.range((lane, 0, Ticket(0))..);
        from_its_start.take_while(move |(it, ..)| *it == lane).map(|&(_, rank, ticket)| (rank, ticket))
    }

    /// The first lane into the mesh after `last` that has a bundle ready.
    pub fn mesh_lane_after(&self, last: Option<Lane>) -> Option<Lane> {
        let from = last.map_or(Bound::Unbounded, |lane| Bound::Excluded((lane, u64::MAX, Ticket(u64::MAX))));
        self.ready
            .range((from, Bound::Unbounded))
            .next()
            .map(|&(lane, ..)| lane)
            .filter(|it| matches!(it, Lane::Mesh(..)))
    }

    /// Ends the waits and pauses that are over.
    pub fn advance(&mut self, clock_ms: u64) {
        self.paused_until_ms.retain(|_, until_ms| *until_ms > clock_ms);
        self.resting_until_ms.retain(|_, until_ms| *until_ms > clock_ms);
        while let Some(&(_, ticket)) = self.waiting.first().filter(|(until_ms, _)| *until_ms <= clock_ms) {
            self.release(ticket);
        }
    }

    pub fn first_expired(&self, clock_ms: u64) -> Option<Ticket> {
        self.expiring.first().filter(|(expires_ms, _)| *expires_ms <= clock_ms).map(|&(_, ticket)| ticket)
    }

    fn in_line(&self, line: Digest, from: Ticket) -> impl DoubleEndedIterator<Item = Ticket> {
        self.lines.range((line, from)..=(line, Ticket(u64::MAX))).map(|&(_, ticket)| ticket)
    }

    fn set_stage(&mut self, ticket: Ticket, new: Stage) {
        let line = self.slot(ticket).and_then(|slot| slot.line);
        let is_first = line.is_none_or(|line| self.in_line(line, Ticket(0)).next() == Some(ticket));
        let Some((slot, stage)) = self.slots.get_mut(&ticket) else { return };
        let (place, end) = ((slot.lane, slot.rank, ticket), (slot.expires_ms, ticket));
        match std::mem::replace(stage, new) {
            Stage::Ready => self.ready.remove(&place),
            Stage::Waiting { until_ms } => self.waiting.remove(&(until_ms, ticket)),
            Stage::Busy => self.expiring.insert(end),
        };
        match new {
            Stage::Ready => is_first && self.ready.insert(place),
            Stage::Waiting { until_ms } => self.waiting.insert((until_ms, ticket)),
            Stage::Busy => self.expiring.remove(&end),
        };
    }
}
