//! Route discovery: the destinations that this node wants a route to, and when it looks them up.
//!
//! A custodian's new need is looked up at once. Everything else waits for a *beat* of the wall clock, so that the
//! lookups of many holders merge.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A path that is 60 s old has 30 s more to deliver, so a lookup crosses it in time and leaves room for the answer.
const BEAT_MS: u64 = 60_000;
/// A copy that comes to a node on such a path has only the 30 s, and so has a message whose first lookup was lost.
const FIRST_BEAT_MS: u64 = BEAT_MS / 4;
/// Lookups that fall due this close together go out as one.
const BATCH: Duration = Duration::from_millis(100);
/// Routes are lost in bursts, and all but the first of a burst are looked up together.
const REPAIRS_APART: Duration = Duration::from_secs(2);
/// A destination is not looked up again sooner than this.
const RETRY_AFTER: Duration = Duration::from_secs(3);

/// Why a node wants a route, which decides how soon it asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// For a spare copy that every hub in reach is given too, where air is scarce. A carrier need not look while it moves.
    Shared,
    /// For a spare copy whose issuer is in reach, and would find the same routes.
    Backup,
    /// For a spare copy, whose custodian is looking too.
    Spare,
    /// For something that this node answers for on modems, but that was on no route when it came or was taken up again.
    /// It changes hands at every pass of a carrier, and a flood at each hop would find nothing that the last had not.
    Stranded,
    /// For anything else that this node answers for.
    Owed,
}

/// Why a destination is next looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Occasion {
    /// An urgent message has just been accepted.
    Urgent,
    /// This node owes something, and has lost its route or never had one.
    Repair,
    Beat,
}

#[derive(Debug)]
struct Discovery {
    /// When it began, unless it is only for a spare copy.
    owed_since: Option<Instant>,
    occasion: Occasion,
    due: Instant,
    /// Nothing but a [shared](Demand::Shared) copy has asked for it.
    is_shared: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Discoveries {
    by_destination: BTreeMap<NodeId, Discovery>,
    /// When an urgent message for each was last accepted, if that was just now.
    urgent: BTreeMap<NodeId, Instant>,
    expedited_at: Option<Instant>,
    due: Option<Instant>,
    last_sent: Instant,
    /// When the repairs last went out, or next will.
    repair_at: Instant,
    /// The wall clock less the monotonic one, within a beat.
    phase_ms: u64,
}

impl Discoveries {
    pub fn set_wall_clock(&mut self, now: Instant, unix_ms: i64) {
        let lead_ms = unix_ms.wrapping_sub_unsigned(now.as_millis());
        self.phase_ms = lead_ms.rem_euclid(BEAT_MS.cast_signed()).cast_unsigned();
    }

    pub fn begin(&mut self, destination: NodeId, demand: Demand, now: Instant) {
        let is_shared = demand == Demand::Shared;
        let is_enough = |discovery: &Discovery| demand < Demand::Stranded || discovery.owed_since.is_some();
        if let Some(known) = self.by_destination.get_mut(&destination).filter(|known| is_enough(known)) {
            known.is_shared &= is_shared;
            return;
        }
        let is_urgent = self.urgent.remove(&destination).is_some_and(|at| now - at < RETRY_AFTER);
        let discovery = match demand {
            Demand::Owed if is_urgent => {
                Discovery { owed_since: Some(now), occasion: Occasion::Urgent, due: now, is_shared }
            }
            Demand::Owed => {
                if self.repair_at < now {
                    self.repair_at = now.max(self.repair_at + REPAIRS_APART);
                }
                Discovery { owed_since: Some(now), occasion: Occasion::Repair, due: self.repair_at, is_shared }
            }
            Demand::Stranded => {
                let due = self.beat_after(now, FIRST_BEAT_MS);
                Discovery { owed_since: Some(now), occasion: Occasion::Beat, due, is_shared }
            }
            Demand::Spare | Demand::Backup | Demand::Shared => {
                let due = self.beat_after(now, if demand == Demand::Spare { FIRST_BEAT_MS } else { BEAT_MS });
                Discovery { owed_since: None, occasion: Occasion::Beat, due, is_shared }
            }
        };
        let soonest = discovery.due.max(self.last_sent + BATCH);
        self.by_destination.insert(destination, discovery);
        soonest.bring_forward(&mut self.due);
    }

    /// Makes the next [`Discoveries::begin`] for something owed urgent.
    pub fn expedite(&mut self, destination: NodeId, now: Instant) {
        // A group's tasks all come in one instant.
        if self.expedited_at.replace(now) != Some(now) {
            self.urgent.retain(|_, at| now - *at < RETRY_AFTER);
        }
        self.urgent.insert(destination, now);
        self.retry(destination, now);
    }

    /// Lets the next [`Discoveries::begin`] for something owed ask at once, unless the last has only just done so.
    pub fn retry(&mut self, destination: NodeId, now: Instant) {
        if let Some(discovery) = self.by_destination.get_mut(&destination) {
            discovery.owed_since.take_if(|since| now - *since >= RETRY_AFTER);
        }
    }

    /// Asks again for all that something is owed to.
    pub fn restart(&mut self, now: Instant) {
        let owed = self.by_destination.iter().filter(|(_, discovery)| discovery.owed_since.is_some());
        for destination in owed.map(|(&destination, _)| destination).collect::<Vec<_>>() {
            self.retry(destination, now);
            self.begin(destination, Demand::Owed, now);
        }
    }

    pub fn end(&mut self, destination: NodeId) {
        self.by_destination.remove(&destination);
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn sought(&self, now: Instant) -> impl Iterator<Item = NodeId> + '_ {
        let discoveries = self.due.is_some_and(|due| due <= now).then_some(&self.by_destination).into_iter().flatten();
        discoveries.filter(move |(_, discovery)| discovery.due <= now).map(|(&destination, _)| destination)
    }

    /// What to ask for now and how, of the destinations that are `still_wanted`. One that `is_passing` skips the shared.
    pub fn take_due(
        &mut self,
        now: Instant,
        is_passing: bool,
        mut still_wanted: impl FnMut(NodeId) -> bool,
    ) -> Vec<(Occasion, NodeId)> {
        let mut asked = Vec::new();
        if self.due.is_none_or(|due| due > now) {
            return asked;
        }
        let [first_beat, next_beat] = [FIRST_BEAT_MS, BEAT_MS].map(|period| self.beat_after(now, period));
        self.by_destination.retain(|&destination, discovery| {
            if discovery.due > now {
                return true;
            }
            if !still_wanted(destination) {
                return false;
            }
            asked.extend((!(is_passing && discovery.is_shared)).then_some((discovery.occasion, destination)));
            // A beat that follows close on the first lookup may be lost with it.
            let is_young = discovery.owed_since.is_some_and(|since| now - since < Duration::from_millis(FIRST_BEAT_MS));
            discovery.due = if discovery.occasion == Occasion::Beat && !is_young { next_beat } else { first_beat };
            discovery.occasion = Occasion::Beat;
            true
        });
        self.last_sent = now;
        self.due = self.by_destination.values().map(|discovery| discovery.due).min().map(|due| due.max(now + BATCH));
        asked
    }

    fn beat_after(&self, now: Instant, period_ms: u64) -> Instant {
        now + Duration::from_millis(period_ms - (now.as_millis() + self.phase_ms) % period_ms)
    }
}
